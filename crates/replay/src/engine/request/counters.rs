//! Finds the integer columns to which a route adds, as opposed to those that it assigns.
//!
//! One write cannot show that: 1 to 2 is a step of a counter, or the next value of an enum. So the request is
//! executed again with another old value. Only a counter's new value moves by as much.

use foldhash::HashMap;
use shadowtee_capture::{RowChange, RowOperation, TableSchema};
use shadowtee_diff::Round;
use shadowtee_state::{Assignment, PatchOperation};
use shadowtee_verdict::Side;

use super::{Outcome, RequestReplay};
use crate::ReplayError;
use crate::engine::patch::{
    RowId, TableId, has_key, identify_row, identify_table, subtract_values,
};
use crate::engine::pool::AllowedHistory;
use crate::engine::search::View;

/// A route's further requests are not tested once this many have had the same result for a column, and none another.
const TEST_COUNT: u8 = 3;

#[derive(Default)]
struct TestResults {
    /// Indexed by whether the column was a counter.
    counts: [u8; 2],
    is_counter: bool,
}

/// What the tests of one route have shown, by table and by the name of a column.
#[derive(Default)]
pub(super) struct CounterColumns(HashMap<TableId, HashMap<String, TestResults>>);

impl CounterColumns {
    fn find_results(&self, table: TableId, column: &str) -> Option<&TestResults> {
        self.0.get(&table)?.get(column)
    }

    /// Returns the result of the last test.
    pub fn is_counter(&self, table: &TableSchema, column: &str) -> bool {
        self.find_results(identify_table(table), column).is_some_and(|it| it.is_counter)
    }

    fn needs_test(&self, table: TableId, column: &str) -> bool {
        self.find_results(table, column)
            .is_none_or(|it| !(it.counts.contains(&0) && it.counts.contains(&TEST_COUNT)))
    }

    fn record_result(&mut self, table: TableId, column: &str, is_counter: bool) {
        let results = self.0.entry(table).or_default().entry(column.into()).or_default();
        let count = &mut results.counts[usize::from(is_counter)];
        (*count, results.is_counter) = (TEST_COUNT.min(*count + 1), is_counter);
    }
}

/// What one side's updates have done to one integer.
#[derive(Clone, Copy)]
struct IntegerWrite<'r> {
    first_update: &'r RowChange,
    index: usize,
    sum: i128,
}

impl IntegerWrite<'_> {
    fn get_values(&self) -> (Option<&String>, i128) {
        (self.first_update.old_values[self.index].as_ref(), self.sum)
    }

    fn create_shift(&self, step: &str) -> PatchOperation {
        let RowChange { table, old_values, .. } = self.first_update.clone();
        let assignments = vec![(self.index, Assignment::Increment(step.into()))];
        PatchOperation::Update { table, old_values, assignments }
    }
}

/// Returns by row and by the name of its column each integer that `round` has changed. A value is indexed by side.
fn list_integer_writes(round: &Round) -> HashMap<(RowId, &str), [Option<IntegerWrite<'_>>; 2]> {
    let mut writes = HashMap::<_, [Option<IntegerWrite>; 2]>::default();
    for &side in Side::ALL {
        let mut inserted_ids = foldhash::HashSet::default();
        for row in round.get_observation(side).list_rows().filter(|row| has_key(&row.table)) {
            let id = identify_row(row);
            if row.operation == RowOperation::Insert {
                inserted_ids.insert(id);
            }
            for (index, column) in row.table.columns.iter().enumerate() {
                if let Some(step) = subtract_values(row, index)
                    && step != 0
                    && !inserted_ids.contains(&id)
                {
                    let write = &mut writes.entry((id, &*column.name)).or_default()[side as usize];
                    write.get_or_insert(IntegerWrite { first_update: row, index, sum: 0 }).sum +=
                        step;
                }
            }
        }
    }
    writes
}

impl RequestReplay<'_> {
    /// Tests the columns in which the sides of `outcome` have updated an integer differently.
    pub(super) async fn test_counters(&self, outcome: &Outcome) -> Result<(), ReplayError> {
        let Outcome { view, execution, .. } = outcome;
        let round = &execution.round;
        let [candidate, control] = [&round.candidate, &round.control]
            .map(|side| side.list_rows().filter(|row| row.operation == RowOperation::Update));
        if candidate.eq(control) || !self.engine.production.has_change_log() {
            return Ok(());
        }
        let mut columns = HashMap::default();
        for (cell, writes) in list_integer_writes(round) {
            let [candidate, control] = writes.each_ref().map(|it| Some(it.as_ref()?.get_values()));
            if let Some(write) = writes[0].or(writes[1]).filter(|_| candidate != control) {
                let table = identify_table(&write.first_update.table);
                columns.insert((table, cell.1), (cell, writes));
            }
        }
        for ((table, column), (cell, writes)) in columns {
            if self.use_dependence(|it| it.counters.needs_test(table, column)) {
                let is_counter = Box::pin(self.is_counter(view, cell, writes)).await?;
                self.use_dependence(|it| it.counters.record_result(table, column, is_counter));
            }
        }
        Ok(())
    }

    /// Whether the `writes` of the integer `cell` add as much to another old value.
    async fn is_counter(
        &self,
        view: &View,
        cell: (RowId, &str),
        writes: [Option<IntegerWrite<'_>>; 2],
    ) -> Result<bool, ReplayError> {
        let (engine, view) = (self.engine, View { early_view: None, ..view.clone() });
        // A constraint or the service may refuse a value beyond a limit.
        for step in ["1", "-1"] {
            let mut input = self.build_input(&view, 0);
            for (branch, write) in input.branches.iter_mut().zip(writes) {
                branch.patch.extend(write.map(|write| write.create_shift(step)));
            }
            let (pool, production) = (&engine.pool, &engine.production);
            let other = pool.execute_on_spare_pair(production, AllowedHistory::Any, input).await?;
            let others = list_integer_writes(&other.round).remove(&cell).unwrap_or_default();
            let mut sides = writes.iter().zip(others).filter_map(|it| Some(((*it.0)?, it.1)));
            if !other.has_refused_patch && sides.clone().all(|(_, other)| other.is_some()) {
                return Ok(sides.all(|(write, other)| other.is_some_and(|it| it.sum == write.sum)));
            }
        }
        Ok(false)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::engine::fixtures::create_table;

    #[test]
    fn a_column_is_tested_until_its_results_agree_and_for_ever_if_they_do_not() {
        let (mut columns, table) = (CounterColumns::default(), create_table());
        let id = identify_table(&table);
        columns.record_result(id, "status", false);
        for _ in 0..TEST_COUNT {
            assert!(columns.needs_test(id, "stock"));
            for column in ["stock", "status"] {
                columns.record_result(id, column, true);
            }
        }
        assert!(columns.is_counter(&table, "stock") && !columns.needs_test(id, "stock"));
        assert!(columns.needs_test(id, "status") && !columns.is_counter(&table, "id"));
    }
}
