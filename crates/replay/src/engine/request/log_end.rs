//! The writes that a request makes after the change log has ended or stalled, or without one.
//!
//! The log has a prefix of the request's transactions, which may be empty. Each side keeps the others in its session's
//! patch. Their differences are logged all the same, and take effect on rows that have production's version of them.

use std::cell::RefCell;

use foldhash::HashSet;
use shadowtee_capture::{ColumnSchema, RowChange, RowOperation};
use shadowtee_diff::{EffectSelection, RowDifference};
use shadowtee_state::State;
use shadowtee_verdict::Side;

use super::{Outcome, RequestReplay};
use crate::engine::SessionMemory;
use crate::engine::differences::{Date, DatedDifference, generates_key, get_position_after};
use crate::engine::patch::{Position, get_change, identify_row, split_difference};

pub(super) fn is_number(column: &ColumnSchema) -> bool {
    matches!(&*column.type_name, "smallint" | "integer" | "bigint" | "numeric")
}

/// Returns `change` as other sessions see it without a change log. Every request may change a counter or a time,
/// and sharing those would execute all requests in series.
fn get_shared_part(change: &RowChange) -> Option<RowChange> {
    let mut shared = change.clone();
    let values = shared.new_values.iter_mut().zip(&change.old_values);
    for ((new, old), column) in values.zip(&change.table.columns) {
        if is_number(column) || column.is_key || column.type_name.starts_with("time") {
            new.clone_from(old);
        }
    }
    let is_shared = matches!(change.operation, RowOperation::Update | RowOperation::Delete);
    (is_shared && shared.old_values != shared.new_values).then_some(shared)
}

impl Outcome {
    /// Lists the indexes of the effects of `side` that change rows.
    fn list_transactions(&self, side: Side) -> Vec<usize> {
        let effects = self.execution.round.get_observation(side).effects.iter().enumerate();
        effects.filter(|it| !it.1.as_rows().is_empty()).map(|it| it.0).collect()
    }
}

impl RequestReplay<'_> {
    /// Returns for each side how many of the transactions of `outcome` precede `log_end`.
    fn count_logged_transactions(&self, outcome: &Outcome) -> [usize; 2] {
        let session = self.session.borrow();
        if let Some(&counts) = session.differences.partial_requests.get(&self.subject.get_end()) {
            return counts;
        }
        let count_prompt = |side| {
            let indexes = outcome.list_transactions(side).into_iter();
            indexes
                .take_while(|&it| self.has_states && !outcome.execution.is_late_effect(side, it))
                .count()
        };
        // A stalled log may have continued meanwhile.
        let last_state = self.engine.production.limit_state(State::MAX, self.log_end);
        let last_paired =
            outcome.counterparts.pairs.iter().filter(|it| it.1 < last_state).map(|it| it.0).max();
        let indexes = outcome.list_transactions(Side::Control);
        let paired_count = indexes.partition_point(|&index| Some(index) <= last_paired);
        let control_count = paired_count.max(count_prompt(Side::Control));
        match control_count == indexes.len() && (self.has_states || control_count > 0) {
            true => [usize::MAX; 2],
            false => [paired_count.max(count_prompt(Side::Candidate)), control_count],
        }
    }

    /// Splits the `effects` of `outcome` into those that production's rows represent, and the others.
    pub(super) fn split_at_log_end(
        &self,
        outcome: &Outcome,
        effects: &EffectSelection,
    ) -> [EffectSelection; 2] {
        let none = EffectSelection::Indexes(Default::default());
        let counts = match self.log_end {
            Some(_) => self.count_logged_transactions(outcome),
            None => [if self.has_states { usize::MAX } else { 0 }; 2],
        };
        match counts {
            [usize::MAX, _] => [effects.clone(), none],
            [0, 0] => [none, effects.clone()],
            _ => [true, false].map(|is_logged| {
                EffectSelection::Indexes([Side::Candidate, Side::Control].map(|side| {
                    let indexes = outcome.list_transactions(side).into_iter().enumerate();
                    let indexes = indexes.filter(|it| (it.0 < counts[side as usize]) == is_logged);
                    indexes.map(|it| it.1).filter(|&index| effects.contains(side, index)).collect()
                }))
            }),
        }
    }

    /// Lets `session` remember where the log has stopped within `outcome`. A repetition cannot find that out, since the
    /// transactions before `log_end` are not retained.
    pub(super) fn record_log_end(&self, session: &RefCell<SessionMemory>, outcome: &Outcome) {
        if self.log_end.is_none() || self.engine.production.source.is_fixed {
            return;
        }
        let counts = self.count_logged_transactions(outcome);
        let differences = &mut session.borrow_mut().differences;
        differences.log_end = differences.log_end.or(self.log_end);
        if counts != [if self.has_states { usize::MAX } else { 0 }; 2] {
            differences.partial_requests.insert(self.subject.get_end(), counts);
        }
    }

    /// Dates `differences` after `log_end`. Production's counterparts of their writes are not known.
    pub(super) fn defer_differences(&self, differences: &mut [(Position, DatedDifference)]) {
        let interval = self.subject.get_start()..self.subject.get_end();
        let date = Date::for_unlogged_write(self.log_end.unwrap_or_default(), interval);
        for (_, dated) in differences {
            dated.date = date;
            dated.is_keyed = matches!(dated.difference, RowDifference::Extra(_))
                || !generates_key(get_change(&dated.difference));
        }
    }

    /// Lets other sessions see the updates and deletes in the unlogged `effects` of `outcome`, except those of rows that
    /// `session` has inserted. With shared differences they see them whole, since those may mirror any column.
    /// Call it before `session` gets those writes.
    pub(super) fn share_unlogged_updates(
        &self,
        session: &SessionMemory,
        (outcome, effects): (&Outcome, &EffectSelection),
        has_passed: bool,
    ) {
        let [_, effects] = &self.split_at_log_end(outcome, effects);
        let list_updates = |side| {
            let inserts = effects
                .list_rows(&outcome.execution.round, side)
                .filter(|it| it.operation == RowOperation::Insert);
            let inserted_ids = HashSet::from_iter(inserts.map(identify_row));
            let rows = effects.list_rows(&outcome.execution.round, side);
            rows.filter(move |row| {
                !inserted_ids.contains(&identify_row(row)) && !session.has_inserted(side, row)
            })
        };
        let parts = Vec::from_iter(list_updates(Side::Control).filter_map(get_shared_part));
        if parts.is_empty() {
            return;
        }
        let differences = self.list_differences(session, (outcome, effects), has_passed);
        let shared = Vec::from_iter(
            differences.iter().filter(|it| it.1.is_shared).map(|it| &it.1.difference),
        );
        let has_passed = shared.len() == differences.len();
        let Position { state, time } = self.get_position(&outcome.view);
        let position = (get_position_after(state, time), session.differences.log_end);
        for &side in Side::ALL {
            let updates = match shared.is_empty() {
                true => parts.clone(),
                false => {
                    list_updates(if has_passed { side } else { Side::Control }).cloned().collect()
                }
            };
            // The candidate's own updates have its added columns, and those of a regression are not shared.
            let further = shared.iter().filter(|difference| match difference {
                RowDifference::Extra(change) => change.operation == RowOperation::Insert,
                RowDifference::Columns { .. } => !has_passed,
                RowDifference::Missing(_) => false,
            });
            let further = further.filter(|_| side == Side::Candidate).map(|&it| it.clone());
            let updates = updates.into_iter().map(RowDifference::Extra).flat_map(split_difference);
            for difference in updates.chain(further) {
                self.engine.shared_rows.borrow_mut().add_unlogged_write(
                    side,
                    position,
                    &difference,
                );
            }
        }
    }
}
