//! Derives from one of production's transactions the one that undoes it.

use shadowtee_capture::{RowChange, RowOperation};

use crate::{LoggedChange, LoggedTransaction};

impl LoggedTransaction {
    /// Whether each change has its row images.
    pub fn is_reversible(&self) -> bool {
        let mut operations = self.changes.iter().map(|change| change.row.operation);
        !operations
            .any(|operation| matches!(operation, RowOperation::Truncate | RowOperation::Omitted))
    }

    /// Returns the transaction that undoes this one, if that is reversible.
    pub fn to_reversed(&self) -> Self {
        let changes =
            self.changes.iter().rev().cloned().map(|LoggedChange { row, unchanged_columns }| {
                let operation = match row.operation {
                    RowOperation::Insert => RowOperation::Delete,
                    RowOperation::Delete => RowOperation::Insert,
                    operation => operation,
                };
                let (old_values, new_values) = (row.new_values, row.old_values);
                LoggedChange {
                    row: RowChange { table: row.table, operation, old_values, new_values },
                    unchanged_columns,
                }
            });
        Self { changes: changes.collect(), ..*self }
    }
}
