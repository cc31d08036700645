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
    /// A hash of the rows that refer to this one, if it was inserted.
    pub(super) children_hash: u64,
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

    /// Whether it is an update that left every value as it was.
    pub(super) fn is_unchanged(&self) -> bool {
        self.operation == RowOperation::Update && self.old_values == self.new_values
    }

    /// Returns the field of a difference in the whole row.
    pub(super) fn format_field(&self) -> String {
        let operation = format!("{:?}", self.operation).to_lowercase();
        format!("{} {operation}", format_table_name(self.table))
    }

    pub(super) fn get_group(&self) -> (&'a str, &'a str, RowOperation) {
        (&self.table.schema, &self.table.name, self.operation)
    }
}

/// Returns the table's name, with its schema unless that is `public`.
pub fn format_table_name(table: &TableSchema) -> Cow<'_, str> {
    match table.schema.as_str() {
        "public" => Cow::from(&table.name),
        schema => format!("{schema}.{}", table.name).into(),
    }
}

/// Hashes the primary key, or every column of a table without one.
fn hash_key(table: &TableSchema, values: &[ColumnValue]) -> u64 {
    let has_key = table.columns.iter().any(|column| column.is_key);
    let key = table.columns.iter().zip(values).filter(|(column, _)| column.is_key || !has_key);
    let parts = key.map(|(_, value)| value.as_deref().unwrap_or("\0"));
    let parts = parts.chain([table.schema.as_str(), table.name.as_str()]);
    parts.fold(0, |hash, part| xxh3_64_with_seed(part.as_bytes(), hash))
}

/// Folds `changes` into one net change for each row, sorted by table and operation. Without
/// `has_old_images`, any old value outside a row's key may be missing.
pub(super) fn fold_changes<'a>(
    changes: impl Iterator<Item = &'a RowChange>,
    has_old_images: bool,
) -> Vec<Row<'a>> {
    let mut rows = Vec::<Option<Row>>::new();
    // The last change of each key. A table without a key can have equal rows.
    let mut indexes_by_key = HashMap::<u64, Vec<usize>>::new();
    for RowChange { table, operation, old_values, new_values } in changes {
        let mut row =
            Row { table, operation: *operation, old_values, new_values, children_hash: 0 };
        if *operation == RowOperation::Truncate {
            let is_removed = |earlier: &mut Row| {
                let is_same_partition = table.partition_name.is_some()
                    && earlier.table.partition_name == table.partition_name;
                earlier.operation != RowOperation::Omitted
                    && (is_same_partition
                        || (&earlier.table.schema, &earlier.table.name)
                            == (&table.schema, &table.name))
            };
            rows.iter_mut().for_each(|earlier| _ = earlier.take_if(is_removed));
        }
        let is_insert = *operation == RowOperation::Insert;
        let identity = if is_insert { new_values } else { old_values };
        // Only an insert follows a delete, and nothing else precedes an insert.
        let is_predecessor = |&index: &usize| {
            rows[index].is_some_and(|earlier| {
                // Under a deferrable constraint, two rows may have one key until the commit.
                let differs = |(new, old): (&ColumnValue, &ColumnValue)| {
                    new != old && (has_old_images || (new.is_some() && old.is_some()))
                };
                let is_other_row = !is_insert
                    && earlier.new_values.len() == row.old_values.len()
                    && earlier.new_values.iter().zip(row.old_values).any(differs);
                (earlier.operation == RowOperation::Delete) == is_insert && !is_other_row
            })
        };
        let indexes = indexes_by_key.get_mut(&hash_key(table, identity));
        let earlier_index = indexes
            .and_then(|indexes| Some(indexes.remove(indexes.iter().rposition(is_predecessor)?)));
        if let Some(earlier) = earlier_index.and_then(|index| rows[index].take()) {
            row.old_values = earlier.old_values;
            row.operation = match (earlier.operation, *operation) {
                (RowOperation::Insert, RowOperation::Delete) => continue,
                (RowOperation::Insert, _) => RowOperation::Insert,
                (RowOperation::Delete, _) => RowOperation::Update,
                (_, operation) => operation,
            };
        }
        if !row.values().is_empty() {
            indexes_by_key.entry(hash_key(table, row.values())).or_default().push(rows.len());
        }
        rows.push(Some(row));
    }
    let mut rows: Vec<_> = rows.into_iter().flatten().collect();
    rows.sort_by_key(Row::get_group);
    rows
}
