//! Reads what the service's statements have cost.

use std::sync::atomic::Ordering::Relaxed;

use crate::Extension;

/// The executions of one statement since its branch was reset. Only statements that use a table count.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StatementCost {
    /// A hash of `text`.
    pub hash: u64,
    /// The abbreviated statement, without comments and with `?` for its values.
    pub text: String,
    /// The number of its `Query` and `Bind` messages.
    pub execution_count: u64,
    /// The rows that scans returned for it, before any filter.
    pub row_count: u64,
    /// Whether it writes or locks the rows that it finds, even if it has found none.
    pub may_write: bool,
    /// How many transactions whose first write it made have been aborted by a disconnect.
    pub abandoned_write_count: u32,
}

impl Extension {
    /// Lists the statements in the order of their first executions. A busy backend's rows may be missing.
    pub fn list_statement_costs(&self, index: usize) -> impl Iterator<Item = StatementCost> {
        self.get_branch_memory(index).statements.as_slice().iter().map(|counters| StatementCost {
            hash: counters.hash.load(Relaxed),
            text: crate::summary::read_text(counters.text.as_slice()),
            execution_count: counters.execution_count.load(Relaxed),
            row_count: counters.row_count.load(Relaxed),
            may_write: counters.may_write.load(Relaxed) != 0,
            abandoned_write_count: counters.abandoned_write_count.load(Relaxed),
        })
    }
}
