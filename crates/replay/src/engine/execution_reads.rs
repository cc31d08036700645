//! Decides which rows can change an execution.

use shadowtee_capture::RowOperation;
use shadowtee_diff::Round;
use shadowtee_state::{FetchedRows, PatchOperation};
use shadowtee_verdict::{CostMetric, RequestCost, Side};

use super::pair::Execution;
use super::patch::{TableId, identify_table};

/// What the sides of one execution have read.
pub(super) struct ExecutionReads {
    /// Those of both sides.
    tables: Vec<TableId>,
    /// Indexed by side.
    fetched_rows: [FetchedRows; 2],
}

impl ExecutionReads {
    /// Whether `side` may have done something else with `operation` in its patch than without.
    pub fn may_depend_on(&self, side: Side, operation: &PatchOperation) -> bool {
        self.tables.contains(&identify_table(operation.table()))
            && !self.fetched_rows[side as usize].is_independent_of(operation)
    }
}

/// Whether a side of `round`, which had `cost`, has scanned a row, or may have sent another statement than one insert
/// for each transaction.
pub(super) fn may_read_rows(round: &Round, cost: &RequestCost) -> bool {
    let get_totals = |metric| Some(cost.metrics.iter().find(|it| it.0 == metric)?.1.totals);
    let transaction_counts = [&round.candidate, &round.control]
        .map(|side| side.effects.iter().filter(|it| !it.as_rows().is_empty()).count() as u64);
    let mut rows = round.list_observations().flat_map(|side| side.list_rows());
    get_totals(CostMetric::RowsRead) != Some([0, 0])
        || get_totals(CostMetric::Statements) != Some(transaction_counts)
        || rows.any(|row| row.operation != RowOperation::Insert)
}

impl Execution {
    pub fn list_reads(&self) -> ExecutionReads {
        ExecutionReads { tables: self.list_read_tables(), fetched_rows: self.fetched_rows.clone() }
    }
}
