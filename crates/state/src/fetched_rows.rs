//! The rows that an execution has fetched, which decide whether an update of a patch can matter to it.
//!
//! An update of unindexed columns changes neither which rows a scan fetches nor which keys conflict. So it has no
//! effect on an execution that does not fetch its row.

use std::hash::BuildHasher;
use std::sync::Arc;

use foldhash::quality::FixedState;
use shadowtee_capture::{ColumnSchema, ColumnValue, TableSchema};
use shadowtee_database::PatchOperation;

/// Equal values of these types have equal texts.
const KEY_TYPES: [&str; 6] = ["smallint", "integer", "bigint", "uuid", "text", "character varying"];

/// What identifies the rows of one table, and which of its columns no scan depends on.
#[derive(Debug)]
pub(crate) struct TableLayout {
    pub table: Arc<TableSchema>,
    pub unindexed_columns: Vec<String>,
}

/// All rows that an execution has fetched from some tables. Nothing is known about the other tables.
#[derive(Clone, Debug, Default)]
pub struct FetchedRows {
    /// Each with the hashes of the rows' keys.
    pub(crate) tables: Vec<(Arc<TableLayout>, Vec<u64>)>,
}

fn list_key_columns(table: &TableSchema) -> impl Iterator<Item = &ColumnSchema> {
    table.columns.iter().filter(|column| column.is_key)
}

pub(crate) fn hash_key(table: &TableSchema, values: &[ColumnValue]) -> u64 {
    let key = table.columns.iter().zip(values).filter(|(column, _)| column.is_key);
    key.fold(0, |hash, (_, value)| FixedState::default().hash_one((hash, value)))
}

impl TableLayout {
    /// Returns the hash of the key of the row that `operation` updates, if that is a row of this table, and only
    /// an execution that fetches it can notice.
    pub fn hash_updated_key(&self, operation: &PatchOperation) -> Option<u64> {
        let PatchOperation::Update { table, old_values, assignments } = operation else {
            return None;
        };
        let list_names = |table| list_key_columns(table).map(|column| &column.name);
        let mut names = assignments.iter().map(|&(index, _)| &table.columns[index].name);
        let is_local = (&table.name, &table.schema) == (&self.table.name, &self.table.schema)
            && names.all(|name| self.unindexed_columns.contains(name))
            && list_names(table).next().is_some()
            && list_names(table).eq(list_names(&self.table))
            && list_key_columns(&self.table).all(|it| KEY_TYPES.contains(&&*it.type_name));
        is_local.then(|| hash_key(table, old_values))
    }
}

impl FetchedRows {
    /// Adds the tables of the same execution in another database.
    pub fn extend(&mut self, other: Self) {
        self.tables.extend(other.tables);
    }

    /// Whether the execution would have been the same with and without `operation` in its patch.
    pub fn is_independent_of(&self, operation: &PatchOperation) -> bool {
        self.tables.iter().any(|(layout, keys)| {
            layout.hash_updated_key(operation).is_some_and(|key| !keys.contains(&key))
        })
    }
}
