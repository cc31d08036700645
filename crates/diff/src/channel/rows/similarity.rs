//! How near two rows are, which decides the rows that correspond.

use foldhash::HashMap;
use shadowtee_capture::{ColumnSchema, RowOperation};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::fold::Row;
use super::{is_generated_column, is_identifying_column, list_common_columns};
use crate::pair::Pair;

/// Times and children only break ties between rows that are otherwise equally near.
const VALUE_WEIGHT: usize = 1 << 12;
/// How many levels of references tell equal rows apart.
const MAX_DESCENDANT_DEPTH: usize = 3;

fn is_timestamp(column: &ColumnSchema) -> bool {
    column.type_name.starts_with("timestamp")
}

fn hash_value(column: &ColumnSchema, value: Option<&str>) -> u64 {
    xxh3_64_with_seed(value.unwrap_or("\0").as_bytes(), xxh3_64(column.name.as_bytes()))
}

impl<'a> Row<'a> {
    /// Iterates over the columns and their values, with whether the value is a new key of this row.
    fn list_values(&self) -> impl Iterator<Item = (&'a ColumnSchema, Option<&'a str>, bool)> {
        let (table, is_insert) = (self.table, self.operation == RowOperation::Insert);
        table.columns.iter().zip(self.values()).map(move |(column, value)| {
            (column, value.as_deref(), is_insert && is_generated_column(table, column))
        })
    }

    fn list_new_keys(&self) -> impl Iterator<Item = &'a str> {
        self.list_values().filter_map(|(_, value, is_new_key)| value.filter(|_| is_new_key))
    }

    /// Hashes each part that is usually equal on both sides when two rows correspond. `parent_keys` is empty, or a
    /// result of [`find_parent_keys`].
    pub(super) fn list_features(&self, parent_keys: &[Option<&TableKeys>]) -> Vec<u64> {
        let content = self.list_values().enumerate().filter(|(_, (.., is_new_key))| !is_new_key);
        let features = content.map(|(index, (column, value, _))| {
            let counterpart = || parent_keys.get(index).copied()??.get(value?);
            hash_value(column, counterpart().map(String::as_str).or(value))
        });
        features.chain([self.children_hash]).collect()
    }
}

/// The new keys of one table: the actual execution's by the reference's.
pub(super) type TableKeys = HashMap<String, String>;

/// Returns for each foreign key of the reference's `rows` the one of `tables` that has the most of its values.
pub(super) fn find_parent_keys<'k>(
    rows: &[Row],
    tables: &'k [TableKeys],
) -> Vec<Option<&'k TableKeys>> {
    let columns = rows.first().into_iter().flat_map(|row| row.table.columns.iter().enumerate());
    let find_table = |(index, column): (usize, &ColumnSchema)| {
        let values = || rows.iter().filter_map(|row| row.get_value(index));
        let tables = tables.iter().filter(|_| column.is_foreign_key);
        tables.max_by_key(|keys| values().filter(|&value| keys.contains_key(value)).count())
    };
    columns.map(find_table).collect()
}

/// Sets the `children_hash` of each inserted row among `rows`, the net changes of one execution.
pub(super) fn hash_children(rows: &mut [Row]) {
    if !rows.iter().any(|row| row.table.columns.iter().any(|column| column.is_foreign_key)) {
        return;
    }
    for _ in 0..MAX_DESCENDANT_DEPTH {
        let keys = rows.iter().flat_map(Row::list_new_keys);
        let mut hashes: HashMap<&str, u64> = keys.map(|key| (key, 0)).collect();
        for row in &*rows {
            let (mut content_hash, mut references) = (row.children_hash, Vec::new());
            for (column, value, is_new_key) in row.list_values() {
                match value.filter(|value| column.is_foreign_key && hashes.contains_key(value)) {
                    Some(key) => references.push((column, key)),
                    None if is_new_key || is_timestamp(column) => {}
                    None => content_hash = content_hash.wrapping_add(hash_value(column, value)),
                }
            }
            for (column, key) in references {
                let hash = xxh3_64_with_seed(column.name.as_bytes(), content_hash);
                hashes.entry(key).and_modify(|sum| *sum = sum.wrapping_add(hash));
            }
        }
        for row in &mut *rows {
            row.children_hash =
                row.list_new_keys().map(|key| hashes[key]).fold(0, u64::wrapping_add);
        }
    }
}

impl Pair<'_> {
    pub(super) fn compute_distance(&self, reference: &Row, actual: &Row) -> usize {
        let mut distance = usize::from(reference.children_hash != actual.children_hash);
        for (column, left, right) in list_common_columns(reference.table, actual.table) {
            let values = (reference.get_value(left), actual.get_value(right));
            distance += self.compute_value_distance(reference, column, values);
            let old_values = (reference.get_old_value(left), actual.get_old_value(right));
            if reference.operation == RowOperation::Update
                && old_values != values
                && is_identifying_column(reference.table, column)
            {
                distance += self.compute_value_distance(reference, column, old_values);
            }
        }
        distance
    }

    fn compute_value_distance(
        &self,
        reference: &Row,
        column: &ColumnSchema,
        (left, right): (Option<&str>, Option<&str>),
    ) -> usize {
        let is_insert = reference.operation == RowOperation::Insert;
        let texts = left.zip(right);
        let is_mapped = texts.and_then(|(left, right)| self.check_key(left, right));
        let is_translation = |(left, right): (&str, &str)| {
            !self.moved_keys.is_empty()
                && left != right
                && self.moved_keys.translate_text(left) == right
        };
        VALUE_WEIGHT
            * match () {
                () if is_mapped == Some(true) || texts.is_some_and(is_translation) => 0,
                () if left == right => usize::from(column.is_foreign_key && is_mapped.is_some()),
                () if is_insert && is_generated_column(reference.table, column) => 0,
                () if is_timestamp(column) => {
                    let is_near =
                        texts.and_then(|(left, right)| self.scope.compare_times(left, right));
                    return if is_near == Some(true) { 2 } else { 4 };
                }
                () if column.is_key && !is_insert => 1000,
                () if column.is_foreign_key => 1,
                () => 2,
            }
    }
}
