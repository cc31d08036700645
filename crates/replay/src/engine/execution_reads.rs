//! Decides which operations of a patch can change an execution.

use shadowtee_state::{FetchedRows, PatchOperation};
use shadowtee_verdict::Side;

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

impl Execution {
    pub fn list_reads(&self) -> ExecutionReads {
        ExecutionReads { tables: self.list_read_tables(), fetched_rows: self.fetched_rows.clone() }
    }
}
