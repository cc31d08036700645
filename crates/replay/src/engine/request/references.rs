//! Finds the values in a request's writes that are valid only on its engine, and adds them to its differences.

use std::cell::RefCell;

use shadowtee_capture::{ColumnSchema, RowChange, RowOperation, TableSchema, Timestamp};
use shadowtee_database::RowLookup;
use shadowtee_diff::{Caveat, EffectSelection, RowDifference};
use shadowtee_verdict::{InconclusiveReason, Side};

use super::log_end::is_number;
use super::{Outcome, RequestReplay};
use crate::ReplayError;
use crate::engine::differences::references::{
    RowReference, Source, find_key, is_identifier, is_stable,
};
use crate::engine::differences::{Date, DatedDifference, generates_key};
use crate::engine::patch::{get_change, identify_row, identify_table};
use crate::engine::{Engine, SessionMemory};

/// An engine forgets the migration's values that it has looked up once they are this many.
const MAX_MIGRATED_VALUE_COUNT: usize = 1 << 16;

fn is_same_target(left: &RowChange, right: &RowChange) -> bool {
    left.operation == right.operation && identify_table(&left.table) == identify_table(&right.table)
}

impl Outcome {
    /// Whether `column` of the candidate's `table` has a type for random values, and the control has not used it.
    fn is_added_uuid(&self, table: &TableSchema, column: &ColumnSchema) -> bool {
        let execution = &self.execution;
        let mut tables = execution
            .reads
            .tables
            .iter()
            .chain(execution.round.control.list_rows().map(|it| &it.table));
        column.type_name == "uuid"
            && match tables.find(|it| identify_table(it) == identify_table(table)) {
                Some(original) => original.columns.iter().all(|it| it.name != column.name),
                None => true,
            }
    }
}

impl RequestReplay<'_> {
    /// Lets `session` remember the rows that the control has inserted in the unlogged `effects` of `outcome`.
    pub(super) fn record_insertions(
        &self,
        session: &RefCell<SessionMemory>,
        outcome: &Outcome,
        effects: &EffectSelection,
    ) {
        let (round, mut session) = (&outcome.execution.round, session.borrow_mut());
        let mut candidate_rows = Vec::from_iter(effects.list_rows(round, Side::Candidate));
        candidate_rows.retain(|row| row.operation == RowOperation::Insert);
        let inserts = effects
            .list_rows(round, Side::Control)
            .filter(|row| row.operation == RowOperation::Insert);
        for (index, control) in inserts.enumerate() {
            let candidate = candidate_rows.iter().position(|it| is_same_target(it, control));
            let rows = [candidate.map(|index| candidate_rows.remove(index)), Some(control)];
            if let Some(reference) =
                RowReference::for_insertion(rows, (self.subject.get_end(), index))
            {
                session.differences.insertions.add_reference(reference);
            }
        }
    }

    /// The session has kept the writes of `outcome`, which repeats a request on rows that have production's version of
    /// them. Deletes the rows that production has inserted for it, and subtracts what it has added to numbers again.
    pub(super) async fn undo_writes_of_production(
        &self,
        outcome: &Outcome,
    ) -> Result<(), ReplayError> {
        let (Engine { resolver, production, .. }, round) = (self.engine, &outcome.execution.round);
        let is_logged = |row: &&RowChange| production.read_history(|it| it.is_logged(&row.table));
        let inserts = round
            .control
            .list_rows()
            .filter(is_logged)
            .filter(|it| it.operation == RowOperation::Insert);
        let mut deletes = Vec::from_iter(inserts.filter_map(|insert| {
            let (table, old_values) = (insert.table.clone(), insert.new_values.clone());
            let mut difference = RowDifference::Extra(RowChange {
                old_values,
                ..RowChange::without_values(table, RowOperation::Delete)
            });
            let references =
                self.session.borrow().differences.insertions.list_references(&mut difference);
            let key = insert.new_values[find_key(&insert.table)?].as_ref()?;
            let dated = DatedDifference::new(Date::Commit(Timestamp::MAX), difference, false);
            references
                .iter()
                .any(|it| it.aliases.contains(key))
                .then_some(DatedDifference { references, ..dated })
        }));
        resolver.resolve_differences(production, &mut deletes).await?;
        let (mut session, rows) =
            (self.session.borrow_mut(), (&self.rows.patches, self.get_position(&outcome.view)));
        for &side in Side::ALL {
            for dated in deletes.iter().filter(|it| it.is_keyed) {
                session.add_write(side, get_change(&dated.difference), rows);
            }
            let updates = round
                .get_observation(side)
                .list_rows()
                .filter(|it| it.operation == RowOperation::Update);
            let updates = Vec::from_iter(
                updates.filter(is_logged).filter(|it| !session.has_inserted(side, it)),
            );
            for update in updates.into_iter().rev() {
                let mut inverse =
                    RowChange { old_values: update.new_values.clone(), ..update.clone() };
                for (index, column) in update.table.columns.iter().enumerate() {
                    if is_number(column) && !is_identifier(column) {
                        inverse.new_values[index].clone_from(&update.old_values[index]);
                    }
                }
                session.add_write(side, &inverse, rows);
            }
        }
        Ok(())
    }

    /// Looks up the UUIDs that the candidate has written to added columns among those that it can have read from its
    /// migration's rows. Each worker's migration draws other ones.
    pub(super) async fn find_migrated_values(&self, outcome: &Outcome) -> Result<(), ReplayError> {
        let (engine, execution) = (self.engine, &outcome.execution);
        let known = &engine.resolver.migrated_values;
        if engine.difference_feed.is_none() {
            return Ok(());
        }
        let mut written = Vec::new();
        for row in execution.round.candidate.list_rows() {
            for (index, (column, value)) in
                row.table.columns.iter().zip(&row.new_values).enumerate()
            {
                let is_new = row.old_values.get(index) != Some(value) && !column.is_generated;
                let value =
                    value.as_ref().filter(|_| is_new && outcome.is_added_uuid(&row.table, column));
                written.extend(
                    value
                        .filter(|it| !known.borrow().0.contains_key(*it))
                        .map(|it| (&row.table.name, &column.name, it)),
                );
            }
        }
        for table in execution.candidate_tables.iter().filter(|_| !written.is_empty()) {
            for (index, column) in
                table.columns.iter().enumerate().filter(|it| !it.1.is_foreign_key)
            {
                let is_selected = |other: usize| match column.is_key {
                    true => is_stable(&table.columns[other]),
                    false => table.columns[other].is_key,
                };
                let values =
                    written.iter().filter(|it| (it.0, it.1) != (&table.name, &column.name));
                let mut references = Vec::from_iter(values.map(|it| {
                    let mut row = vec![None; table.columns.len()];
                    row[index] = Some(it.2.clone());
                    RowReference::new(Source::Migration, (table, &row), index, is_selected)
                }));
                references.retain(|it| it.values.len() > 1 && outcome.is_added_uuid(table, column));
                let Some(RowReference { table, .. }) = references.first() else { continue };
                let rows = Vec::from_iter(references.iter().map(|it| &it.values[..]));
                let lookup = RowLookup { table, rows: &rows, indexes: &[0], limit: 1 };
                for row in
                    engine.production.find_rows(Side::Candidate, &lookup).await?.iter().flatten()
                {
                    if known.borrow().0.len() >= MAX_MIGRATED_VALUE_COUNT {
                        known.take();
                    }
                    known.borrow_mut().add_reference(RowReference::new(
                        Source::Migration,
                        (table, row),
                        0,
                        |_| true,
                    ));
                }
            }
        }
        Ok(())
    }

    /// Gives `dated`, which is a difference of `outcome`, the references that its values need.
    pub(super) fn add_references(
        &self,
        session: &SessionMemory,
        outcome: &Outcome,
        dated: &mut DatedDifference,
    ) {
        let mut references = session.differences.insertions.list_references(&mut dated.difference);
        for reference in &mut references {
            let mut pairs = session.identifiers.messages.list_values(Side::Control);
            reference.known_value =
                pairs.find(|it| it.1 == reference.aliases[0]).map(|it| it.0.into());
        }
        let change = get_change(&dated.difference);
        let key = find_key(&change.table).and_then(|index| change.new_values.get(index)?.as_ref());
        dated.is_keyed |= generates_key(change)
            && references.iter().any(|it| key.is_some_and(|key| it.aliases.contains(key)));
        references.extend(self.refer_to_backfilled_row(session, outcome, &dated.difference));
        references.extend(
            self.engine.resolver.migrated_values.borrow().list_references(&mut dated.difference),
        );
        dated.references = references;
    }

    /// Refers to the generated key of the row that `difference` changes, if the migration has inserted that.
    fn refer_to_backfilled_row(
        &self,
        session: &SessionMemory,
        outcome: &Outcome,
        difference: &RowDifference,
    ) -> Option<RowReference> {
        let RowDifference::Extra(change @ RowChange { table, old_values, .. }) = difference else {
            return None;
        };
        let key = find_key(table)
            .filter(|&key| table.columns[key].is_generated && !old_values.is_empty())?;
        let (production, patch) =
            (&self.engine.production, &self.rows.patches[Side::Candidate as usize]);
        let is_backfilled = production.has_table(Side::Candidate, table)
            && !production.has_table(Side::Control, table)
            && !patch.has_extra_row(identify_row(change), self.get_position(&outcome.view))
            && !session.has_inserted(Side::Candidate, change);
        let is_selected = |index| is_stable(&table.columns[index]);
        is_backfilled
            .then(|| RowReference::new(Source::Migration, (table, old_values), key, is_selected))
    }

    /// Returns a caveat if the candidate has read a table in which a loaded row may contradict its migration's rows.
    pub(super) fn check_uncertain_rows(&self, outcome: &Outcome) -> Option<Caveat> {
        let (rows, patch) = (
            self.engine.resolver.uncertain_rows.borrow(),
            &self.rows.patches[Side::Candidate as usize],
        );
        let tables = outcome.execution.candidate_tables.iter().filter(|_| !rows.is_empty());
        let mut tables = tables.map(|table| identify_table(table));
        let is_uncertain = tables
            .any(|table| patch.list_row_ids().into_iter().any(|id| rows.contains(&(table, id))));
        is_uncertain.then_some(Caveat::Unequal(InconclusiveReason::State))
    }
}
