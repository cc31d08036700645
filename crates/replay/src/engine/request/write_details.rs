//! Completes the reported writes of an execution with what a patch needs besides: the rows of a truncated table, large
//! objects, and the effects of a migration's triggers on production's version of them.

use std::cell::OnceCell;

use foldhash::HashMap;
use shadowtee_capture::{RowChange, RowOperation};
use shadowtee_diff::{EffectSelection, Round, RowDifference};
use shadowtee_state::BranchSpec;
use shadowtee_verdict::Side;

use super::overwrites::Overwrite;
use super::{Outcome, RequestReplay};
use crate::ReplayError;
use crate::engine::SessionMemory;
use crate::engine::patch::{
    AppliedTransaction, MAX_PATCH_BYTES, TableId, get_change, has_key, identify_row,
    identify_table, mark_counter_columns, split_update, subtract_trigger_effects,
};
use crate::engine::pool::AllowedHistory;

/// The most bytes of a table's rows that a patch deletes for a truncation. It needs several times as many for those.
const MAX_TRUNCATED_BYTES: usize = MAX_PATCH_BYTES / 8;

/// What [`RequestReplay::inspect_writes`] has found.
#[derive(Default)]
pub(in crate::engine) struct WriteDetails {
    /// Indexed by side. The deletes of the rows that each truncated table had before the execution, if those are known.
    truncated_rows: [OnceCell<HashMap<TableId, Vec<RowChange>>>; 2],
    /// Each with the index of its counterpart in the control's effects.
    applied_transactions: OnceCell<Vec<(usize, AppliedTransaction)>>,
    pub(super) overwrites: Vec<Overwrite>,
}

impl Outcome {
    fn list_truncations(&self, side: Side) -> impl Iterator<Item = &RowChange> {
        let rows = self.execution.round.get_observation(side).list_rows();
        rows.filter(|row| row.operation == RowOperation::Truncate)
    }

    fn find_truncated_rows(&self, side: Side, change: &RowChange) -> Option<&[RowChange]> {
        let tables = self.execution.write_details.truncated_rows[side as usize].get();
        tables
            .filter(|_| change.operation == RowOperation::Truncate)?
            .get(&identify_table(&change.table))
            .map(Vec::as_slice)
    }

    /// Returns `rows` of `side` with deletes in the place of each table's last truncation and its earlier changes.
    pub(super) fn expand_truncations<'a>(
        &'a self,
        side: Side,
        rows: impl Iterator<Item = &'a RowChange>,
    ) -> Vec<&'a RowChange> {
        let mut expanded = Vec::<&RowChange>::new();
        for row in rows {
            let Some(deletes) = self.find_truncated_rows(side, row) else {
                expanded.push(row);
                continue;
            };
            expanded.retain(|other| identify_table(&other.table) != identify_table(&row.table));
            expanded.extend(deletes);
        }
        expanded
    }
}

/// Whether the rows before the changes of both sides agree in all of the control's columns.
fn has_equal_old_values(control: &RowChange, candidate: &RowChange) -> bool {
    let candidate_values = candidate.table.columns.iter().zip(&candidate.old_values);
    control.table.columns.iter().zip(&control.old_values).all(|(column, value)| {
        candidate_values.clone().all(|other| other.0.name != column.name || other.1 == value)
    })
}

impl RequestReplay<'_> {
    /// Prepares `outcome` for [`Self::record_writes`]. It does no I/O unless the sides have written different rows, or
    /// have truncated a table.
    pub(super) async fn inspect_writes(&self, outcome: &Outcome) -> Result<(), ReplayError> {
        let Outcome { execution, counterparts, .. } = outcome;
        let Round { candidate, control, .. } = &execution.round;
        if !counterparts.pairs.is_empty() && !candidate.list_rows().eq(control.list_rows()) {
            let transactions = Box::pin(self.apply_counterparts(outcome)).await?;
            _ = execution.write_details.applied_transactions.set(transactions);
        }
        self.inspect_truncations(outcome).await?;
        self.test_counters(outcome).await
    }

    /// Prepares `outcome` for [`Self::record_own_writes`].
    pub(super) async fn inspect_truncations(&self, outcome: &Outcome) -> Result<(), ReplayError> {
        for &side in Side::ALL {
            if outcome.list_truncations(side).next().is_some() {
                let rows = Box::pin(self.read_truncated_rows(outcome, side)).await?;
                _ = outcome.execution.write_details.truncated_rows[side as usize].set(rows);
            }
        }
        Ok(())
    }

    async fn read_truncated_rows(
        &self,
        outcome: &Outcome,
        side: Side,
    ) -> Result<HashMap<TableId, Vec<RowChange>>, ReplayError> {
        let (engine, mut tables) = (self.engine, HashMap::default());
        // Production's rows represent a truncation of both sides.
        let is_represented = |change: &&RowChange| {
            let is_same =
                |it: &RowChange| identify_table(&it.table) == identify_table(&change.table);
            self.has_states
                && self.log_end.is_none()
                && engine.production.read_history(|history| history.is_logged(&change.table))
                && Side::ALL.iter().all(|&side| outcome.list_truncations(side).any(is_same))
        };
        let changes =
            Vec::from_iter(outcome.list_truncations(side).filter(|it| !is_represented(it)));
        if changes.is_empty() {
            return Ok(tables);
        }
        let lease = engine
            .pool
            .lease_spare_pair(&engine.production, AllowedHistory::Any, self.subject)
            .await?;
        let executor = &lease.pair.executors[side as usize];
        let spec = std::mem::take(&mut self.build_input(&outcome.view, 0).branches[side as usize]);
        if executor.prepare_stores(spec, outcome.view.time).await?.is_some() {
            return Ok(tables);
        }
        for RowChange { table, .. } in changes {
            let mut deletes = Some(Vec::new());
            for branch in &executor.instance.stores.branches {
                let rows = branch.list_deletes(table, MAX_TRUNCATED_BYTES).await;
                let rows = rows.map_err(|error| engine.context.convert_state_error(side, error))?;
                deletes = deletes.zip(rows).map(|(left, right)| [left, right].concat());
            }
            tables.extend(deletes.map(|deletes| (identify_table(table), deletes)));
        }
        Ok(tables)
    }

    /// Applies production's transactions of `outcome` to a branch of the candidate, if that has triggers for them.
    async fn apply_counterparts(
        &self,
        outcome: &Outcome,
    ) -> Result<Vec<(usize, AppliedTransaction)>, ReplayError> {
        let (engine, side, mut transactions) = (self.engine, Side::Candidate, Vec::new());
        let (serving_pair, mut has_triggers) = (engine.pool.list_pairs().swap_remove(0), false);
        for branch in &serving_pair.executors[side as usize].instance.stores.branches {
            has_triggers |= branch.has_triggers().await;
        }
        if !has_triggers {
            return Ok(transactions);
        }
        let lease = engine
            .pool
            .lease_spare_pair(&engine.production, AllowedHistory::Any, self.subject)
            .await?;
        let executor = &lease.pair.executors[side as usize];
        let spec = BranchSpec { state: outcome.view.state, ..BranchSpec::default() };
        executor.prepare_stores(spec, outcome.view.time).await?;
        executor.set_database_time(outcome.view.time);
        for &(effect_index, index) in &outcome.counterparts.pairs {
            let logged = engine.production.read_history(|it| it.get_transaction(index).cloned());
            let rows = logged.iter().flat_map(|it| &it.changes).map(|change| &change.row);
            let rows = rows.filter(|row| row.operation != RowOperation::Truncate);
            let (logged_rows, mut written_rows) = (Vec::from_iter(rows.cloned()), Vec::new());
            for branch in &executor.instance.stores.branches {
                let rows = branch.apply_with_triggers(logged_rows.clone()).await;
                written_rows
                    .extend(rows.map_err(|it| engine.context.convert_state_error(side, it))?);
            }
            transactions.push((effect_index, AppliedTransaction { logged_rows, written_rows }));
        }
        Ok(transactions)
    }

    /// Returns the large objects that `side` has written in `outcome`. Production's row has another OID for a new one,
    /// so that is there under both.
    pub(super) fn list_large_objects(&self, outcome: &Outcome, side: Side) -> Vec<RowChange> {
        let Outcome { execution, counterparts, .. } = outcome;
        let mut objects = execution.large_objects[side as usize].clone();
        let control_objects = &execution.large_objects[Side::Control as usize];
        let find_logged_id = |id| {
            self.engine.production.read_history(|history| {
                counterparts.pairs.iter().find_map(|&(effect_index, index)| {
                    let logged = history.get_transaction(index)?.changes.iter();
                    let rows = execution.round.control.effects[effect_index].as_rows();
                    rows.iter().zip(logged).find_map(|(row, logged)| {
                        let column = row.new_values.iter().position(|value| value == id)?;
                        let is_same =
                            identify_table(&row.table) == identify_table(&logged.row.table);
                        logged.row.new_values.get(column).filter(|_| is_same)?.clone()
                    })
                })
            })
        };
        let [own, control] = [&execution.large_objects[side as usize], control_objects]
            .map(|objects| objects.iter().filter(|it| it.operation == RowOperation::Insert));
        for (object, control) in own.zip(control) {
            let id = &control.new_values[0];
            if let Some(logged_id) = find_logged_id(id).filter(|it| Some(it) != id.as_ref()) {
                let mut copy = object.clone();
                copy.new_values[0] = Some(logged_id);
                objects.insert(0, copy);
            }
        }
        objects
    }

    /// Returns what a patch of `session` needs for `differences`, which are those of the `effects` of `outcome`.
    pub(super) fn complete_differences(
        &self,
        session: &SessionMemory,
        (outcome, effects): (&Outcome, &EffectSelection),
        mut differences: Vec<RowDifference>,
    ) -> Vec<RowDifference> {
        let applied =
            outcome.execution.write_details.applied_transactions.get().into_iter().flatten();
        let applied = applied.filter(|it| effects.contains(Side::Control, it.0)).map(|it| &it.1);
        let applied = Vec::from_iter(applied);
        if !applied.is_empty() {
            differences = subtract_trigger_effects(differences, &applied);
        }
        // A table's other changes are those after its last truncation.
        differences.sort_by_key(|it| get_change(it).operation != RowOperation::Truncate);
        let differences = differences.into_iter().flat_map(|difference| {
            match get_change(&difference).operation {
                RowOperation::Truncate => self.expand_truncation(session, outcome, difference),
                _ => Vec::from_iter(self.remove_unpatched_delete(outcome, difference)),
            }
        });
        let mut differences = Vec::from_iter(differences);
        if !differences.is_empty() {
            self.use_dependence(|it| {
                for difference in &mut differences {
                    let table = get_change(difference).table.clone();
                    mark_counter_columns(difference, |name| it.counters.is_counter(&table, name));
                }
            });
        }
        differences
    }

    /// Returns the deletes for the truncation in `difference`, or that itself if its rows are not known.
    fn expand_truncation(
        &self,
        session: &SessionMemory,
        outcome: &Outcome,
        difference: RowDifference,
    ) -> Vec<RowDifference> {
        let (side, wrap): (_, fn(_) -> _) = match difference {
            RowDifference::Missing(_) => (Side::Control, RowDifference::Missing),
            RowDifference::Extra(_) => (Side::Candidate, RowDifference::Extra),
            RowDifference::Columns { candidate, .. } => {
                let (shared, table) =
                    (self.engine.shared_rows.borrow(), identify_table(&candidate.table));
                let own = &session.differences;
                let mut resets = HashMap::from_iter(own.patch.list_resets(table));
                let shared = shared.patches[Side::Candidate as usize].list_resets(table);
                resets.extend(shared.filter(|it| !own.private_rows.contains(&it.0)));
                return resets.into_values().flatten().collect();
            }
        };
        match outcome.find_truncated_rows(side, get_change(&difference)) {
            Some(deletes) => deletes.iter().cloned().map(wrap).collect(),
            None => vec![difference],
        }
    }

    /// In a table without a key, a patch replaces production's row with the candidate's. If both sides change a row
    /// that it has not replaced, there is no such replacement to end.
    fn remove_unpatched_delete(
        &self,
        outcome: &Outcome,
        difference: RowDifference,
    ) -> Option<RowDifference> {
        match difference {
            RowDifference::Columns { control, candidate, indexes }
                if !has_key(&candidate.table)
                    && candidate.operation != RowOperation::Insert
                    && has_equal_old_values(&control, &candidate) =>
            {
                let [old_row, new_row] = split_update(candidate.clone());
                let patch = &self.rows.patches[Side::Candidate as usize];
                if patch.has_extra_row(identify_row(&old_row), self.get_position(&outcome.view)) {
                    return Some(RowDifference::Columns { control, candidate, indexes });
                }
                let [_, control] = split_update(control);
                let has_difference = !indexes.is_empty();
                has_difference.then_some(RowDifference::Columns {
                    control,
                    candidate: new_row,
                    indexes,
                })
            }
            difference => Some(difference),
        }
    }
}
