//! What a service has written as it started, which its process may rely on in every later state.

use shadowtee_capture::{RowChange, RowOperation};
use shadowtee_database::{Assignment, PatchOperation};

/// Each reset writes the rows again.
pub(crate) const MAX_STARTUP_ROW_COUNT: usize = 1000;
/// A start draws from this offset of each sequence's reserved range, which no session's writes reach.
pub(crate) const STARTUP_SEQUENCE_OFFSET: u64 = 1 << 27;

/// Whether a reset can write `rows` again.
pub(crate) fn is_repeatable(rows: &[RowChange]) -> bool {
    let has_values =
        |row: &RowChange| !matches!(row.operation, RowOperation::Truncate | RowOperation::Omitted);
    rows.len() <= MAX_STARTUP_ROW_COUNT && rows.iter().all(has_values)
}

/// Converts inserts, updates and deletes. An update has no effect on a column that lacks its old value.
pub fn convert_rows(rows: Vec<RowChange>) -> Vec<PatchOperation> {
    let mut operations = Vec::new();
    for RowChange { table, operation, old_values, new_values } in rows {
        operations.push(match operation {
            RowOperation::Insert => PatchOperation::Upsert { table, values: new_values },
            RowOperation::Delete => PatchOperation::Delete { table, old_values },
            _ => {
                let columns = old_values.iter().cloned().zip(new_values).enumerate();
                let assignments = (columns.filter(|(_, (old, new))| old != new))
                    .map(|(index, (expected, value))| {
                        (index, Assignment::Replace { expected, value })
                    })
                    .collect();
                PatchOperation::Update { table, old_values, assignments }
            }
        });
    }
    operations
}
