//! Rows for the engine's unit tests.

use std::sync::Arc;

use shadowtee_capture::{ColumnSchema, RowChange, RowOperation, TableSchema};

/// Returns the table `items (id integer PRIMARY KEY, stock integer, status text)`.
pub(super) fn create_table() -> Arc<TableSchema> {
    let columns = [("id", "integer"), ("stock", "integer"), ("status", "text")];
    let columns = columns.map(|(name, type_name)| ColumnSchema {
        name: name.into(),
        type_name: type_name.into(),
        is_key: name == "id",
        ..ColumnSchema::default()
    });
    let (schema, name) = ("public".into(), "items".into());
    Arc::new(TableSchema { schema, name, columns: columns.into(), ..TableSchema::default() })
}

/// Each row is its values with spaces between them, or empty if there is no row.
pub(super) fn create_change(old_row: &str, new_row: &str) -> RowChange {
    let operation = match (old_row, new_row) {
        ("", _) => RowOperation::Insert,
        (_, "") => RowOperation::Delete,
        _ => RowOperation::Update,
    };
    let [old_values, new_values] =
        [old_row, new_row].map(|row| row.split_whitespace().map(|it| Some(it.into())).collect());
    RowChange { table: create_table(), operation, old_values, new_values }
}
