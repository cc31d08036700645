//! Folds the changes of one request into one net change for each row.

use std::borrow::Cow;
use std::collections::HashMap;

use shadowtee_capture::{ColumnValue, RowChange, RowOperation, TableSchema};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The net effect of a request on one row.
#[derive(Clone, Copy)]
pub(super) struct Row<'a> {
    pub(super) table: &'a TableSchema,
    pub(super) operation: RowOperation,
    pub(super) old_values: &'a [ColumnValue],
    pub(super) new_values: &'a [ColumnValue],
}

impl<'a> Row<'a> {
    /// The last values that the row had.
    pub(super) fn values(&self) -> &'a [ColumnValue] {
        if self.operation == RowOperation::Delete { self.old_values } else { self.new_values }
    }

    pub(super) fn get_value(&self, index: usize) -> Option<&'a str> {
        self.values().get(index)?.as_deref()
    }

    pub(super) fn get_old_value(&self, index: usize) -> Option<&'a str> {
        self.old_values.get(index)?.as_deref()
    }

    pub(super) fn get_group(&self) -> (&'a str, &'a str, RowOperation) {
        (&self.table.schema, &self.table.name, self.operation)
    }
}

/// Returns the table's name, with its schema unless that is `public`.
pub(crate) fn format_table_name(table: &TableSchema) -> Cow<'_, str> {
    match table.schema.as_str() {
        "public" => Cow::from(&table.name),
        schema => format!("{schema}.{}", table.name).into(),
    }
}

/// Hashes the primary key, or every column of a table without one.
pub(super) fn hash_key(table: &TableSchema, values: &[ColumnValue]) -> u64 {
    let has_key = table.columns.iter().any(|column| column.is_key);
    let key = table.columns.iter().zip(values).filter(|(column, _)| column.is_key || !has_key);
    let parts = key.map(|(_, value)| value.as_deref().unwrap_or("\0"));
    let parts = parts.chain([table.schema.as_str(), table.name.as_str()]);
    parts.fold(0, |hash, part| xxh3_64_with_seed(part.as_bytes(), hash))
}

/// Folds `changes` into one net change for each row, sorted by table and operation.
pub(super) fn fold_changes(changes: &[RowChange]) -> Vec<Row<'_>> {
    let mut rows = Vec::<Option<Row>>::with_capacity(changes.len());
    let mut indexes_by_key = HashMap::<u64, usize>::new();
    for change in changes {
        let RowChange { table, operation, old_values, new_values } = change;
        let mut row = Row { table, operation: *operation, old_values, new_values };
        if changes.len() > 1 {
            let earlier_index = match operation {
                RowOperation::Update | RowOperation::Delete => {
                    indexes_by_key.remove(&hash_key(table, old_values))
                }
                _ => None,
            };
            if let Some(earlier) = earlier_index.and_then(|index| rows[index].take()) {
                row.old_values = earlier.old_values;
                match (earlier.operation, operation) {
                    (RowOperation::Insert, RowOperation::Delete) => continue,
                    (RowOperation::Insert, _) => row.operation = RowOperation::Insert,
                    _ => {}
                }
            }
            if !new_values.is_empty() {
                indexes_by_key.insert(hash_key(table, new_values), rows.len());
            }
        }
        rows.push(Some(row));
    }
    let mut rows: Vec<_> = rows.into_iter().flatten().collect();
    rows.sort_by_key(Row::get_group);
    rows
}
