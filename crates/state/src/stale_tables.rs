//! The tables whose changes a shared server omits, because its schema has refused one.

use std::sync::Arc;

use shadowtee_capture::TableSchema;
use shadowtee_database::{LoggedChange, LoggedTransaction};

use crate::State;

/// A table that has none of production's changes from one transaction on.
#[derive(Clone, Debug)]
pub struct StaleTable {
    /// The table as production has it.
    pub table: Arc<TableSchema>,
    /// The index of the refused transaction, which is also the last state that has production's rows.
    pub index: State,
    /// The server's message, without any value.
    pub reason: String,
    /// Whether the schema may lack the table or one of its columns, so that another table may have the data.
    pub may_have_moved: bool,
}

fn has_same_name(first: &TableSchema, second: &TableSchema) -> bool {
    (&first.schema, &first.name) == (&second.schema, &second.name)
}

impl StaleTable {
    /// Whether `table` is this one, with any columns.
    pub fn is_table(&self, table: &TableSchema) -> bool {
        has_same_name(&self.table, table)
    }
}

/// Lists each table that `transaction` changes once.
pub(crate) fn list_tables(transaction: &LoggedTransaction) -> Vec<Arc<TableSchema>> {
    let mut tables = Vec::<Arc<TableSchema>>::new();
    for LoggedChange { row, .. } in &transaction.changes {
        if !tables.iter().any(|table| has_same_name(table, &row.table)) {
            tables.push(row.table.clone());
        }
    }
    tables
}

/// Returns `transaction` without its changes of `stale_tables`.
pub(crate) fn omit_changes(
    transaction: &Arc<LoggedTransaction>,
    stale_tables: &[StaleTable],
) -> Arc<LoggedTransaction> {
    let is_stale =
        |it: &LoggedChange| stale_tables.iter().any(|stale| stale.is_table(&it.row.table));
    if !transaction.changes.iter().any(is_stale) {
        return transaction.clone();
    }
    let changes = transaction.changes.iter().filter(|it| !is_stale(it)).cloned().collect();
    Arc::new(LoggedTransaction { changes, ..**transaction })
}
