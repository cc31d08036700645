//! Selects the transactions of an execution that its session keeps.
//!
//! Production's rows stand for what both sides wrote alike. If production did not commit a transaction, they lack that
//! part of it, so the session must not get the rest either.

use foldhash::HashSet;
use shadowtee_diff::{Caveat, Effect, EffectSelection};
use shadowtee_verdict::{InconclusiveReason, Side};

use super::state_search::has_production_failed_alone;
use super::{Outcome, RequestReplay};
use crate::engine::patch::{TableId, identify_table};

fn list_tables(effect: &Effect) -> HashSet<TableId> {
    effect.as_rows().iter().map(|row| identify_table(&row.table)).collect()
}

/// Returns for each of the `candidate`'s transactions the index in `control` of the one that it belongs to: the next
/// with a common table, or else that of its predecessor. Each transaction is the set of its tables.
fn match_transactions(candidate: &[HashSet<TableId>], control: &[HashSet<TableId>]) -> Vec<usize> {
    let mut next_index = 0;
    let find_index = |tables: &HashSet<TableId>| {
        let offset = control[next_index..].iter().position(|other| !other.is_disjoint(tables));
        next_index += offset.map_or(0, |offset| offset + 1);
        next_index.saturating_sub(1)
    };
    candidate.iter().map(find_index).collect()
}

impl RequestReplay<'_> {
    /// Lists the indexes of the control's effects that are transactions which production has not committed.
    fn list_uncommitted_effects(&self, outcome: &Outcome) -> Vec<usize> {
        let Outcome { view, execution, counterparts, .. } = outcome;
        // A log that has stopped also lacks transactions that production has committed.
        if !counterparts.own.has_unmatched_write || self.log_end.is_some() {
            return Vec::new();
        }
        let round = &execution.round;
        let [expected_status, status] =
            [&round.production.capture.exchange.outcome, &round.control.outcome]
                .map(|outcome| outcome.response().map(|response| response.status));
        let end = self.subject.get_end() + self.engine.context.run.spec.replay.call_window;
        self.engine.production.read_history(|history| {
            // A transaction without a counterpart may also be one whose rows masking has changed.
            let is_uncommitted = |&(index, effect): &(usize, &Effect)| {
                let mut rows = effect.as_rows().iter().filter(|row| history.is_logged(&row.table));
                let Some(row) = rows.find(|row| row.old_values != row.new_values) else {
                    return false;
                };
                let mut commits =
                    history.list_transactions_on(&row.table, view.state..history.find_state(end));
                counterparts.pairs.iter().all(|pair| pair.0 != index)
                    && (status != expected_status
                        || index < execution.own_effect_count
                            && commits.all(|it| counterparts.pairs.iter().any(|pair| pair.1 == it)))
            };
            round.control.effects.iter().enumerate().filter(is_uncommitted).map(|it| it.0).collect()
        })
    }

    /// Makes the Redis writes of `outcome` visible to later requests, unless production has failed before its commit.
    /// They may then be a cache of rows that later requests lack, and so may the service's memory.
    pub(super) fn publish_committed_keys(&mut self, outcome: &Outcome) {
        let round = &outcome.execution.round;
        let failed_indexes = has_production_failed_alone(round)
            .then(|| self.list_uncommitted_effects(outcome))
            .filter(|indexes| !indexes.is_empty());
        let Some(indexes) = failed_indexes else { return self.publish_keys(&outcome.execution) };
        let tables = indexes.into_iter().flat_map(|it| list_tables(&round.control.effects[it]));
        self.session.borrow_mut().uncommitted_tables.extend(tables);
        self.key_writer = None;
    }

    /// Returns a caveat if the candidate may have answered from what it remembers of such a write of the session: only
    /// the control has read its table.
    pub(super) fn check_remembered_write(&self, outcome: &Outcome) -> Option<Caveat> {
        let (execution, session) = (&outcome.execution, self.session.borrow());
        let mut tables = execution.reads.tables.iter().map(|table| identify_table(table));
        let is_remembered = tables.any(|id| {
            session.uncommitted_tables.contains(&id)
                && execution.candidate_tables.iter().all(|table| identify_table(table) != id)
        });
        is_remembered.then_some(Caveat::Unequal(InconclusiveReason::State))
    }

    /// Returns `effects` without the transactions of `outcome` that production has not committed, on either side.
    pub(super) fn select_committed_effects(
        &self,
        outcome: &Outcome,
        effects: &EffectSelection,
    ) -> EffectSelection {
        let uncommitted = self.list_uncommitted_effects(outcome);
        if uncommitted.is_empty() {
            return effects.clone();
        }
        let [candidate, control] = [Side::Candidate, Side::Control].map(|side| {
            let all = outcome.execution.round.get_observation(side).effects.iter();
            let transactions = all.map(list_tables).enumerate().filter(|it| !it.1.is_empty());
            transactions.unzip::<_, _, Vec<_>, Vec<_>>()
        });
        let owners = [match_transactions(&candidate.1, &control.1), (0..control.0.len()).collect()];
        EffectSelection::Indexes(
            [(Side::Candidate, &candidate.0), (Side::Control, &control.0)].map(
                |(side, indexes)| {
                    let indexes = indexes.iter().zip(&owners[side as usize]);
                    let indexes = indexes.filter(|it| !uncommitted.contains(&control.0[*it.1]));
                    indexes.map(|it| *it.0).filter(|&index| effects.contains(side, index)).collect()
                },
            ),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_transaction_belongs_to_the_next_with_a_common_table_or_to_its_predecessor() {
        let match_lists = |candidate: &[&[TableId]], control: &[&[TableId]]| {
            let [candidate, control] = [candidate, control]
                .map(|side| Vec::from_iter(side.iter().map(|it| it.iter().copied().collect())));
            match_transactions(&candidate, &control)
        };
        assert_eq!(match_lists(&[&[1, 9], &[1, 9], &[2]], &[&[1], &[1], &[2]]), [0, 1, 2]);
        assert_eq!(match_lists(&[&[9], &[1], &[9], &[2], &[9]], &[&[1], &[2]]), [0, 0, 0, 1, 1]);
        assert_eq!(match_lists(&[&[2]], &[&[1], &[2]]), [1]);
    }
}
