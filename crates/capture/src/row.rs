//! Rows that a service wrote to its shadow database.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// A value in PostgreSQL's text form, or `None` for NULL. Times are in UTC and ISO style, and
/// booleans are `true` and `false`.
pub type ColumnValue = Option<String>;

/// Returns `content` with an escape for each byte that is not UTF-8.
///
/// An `SQL_ASCII` database can hold any bytes. Replacing them would make different values equal.
pub fn escape_invalid_utf8(content: &[u8]) -> Cow<'_, str> {
    str::from_utf8(content).map(Cow::Borrowed).unwrap_or_else(|_| {
        let chunks = content.utf8_chunks();
        chunks.map(|chunk| format!("{}{}", chunk.valid(), chunk.invalid().escape_ascii())).collect()
    })
}

/// One column of a table.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ColumnSchema {
    /// The unquoted name.
    pub name: String,
    /// The SQL name of the type without modifiers, such as `bigint`, `timestamp with time zone` or
    /// `text[]`. For a domain, the name of its base type.
    pub type_name: String,
    /// Whether the column is part of the primary key.
    pub is_key: bool,
    /// Whether the column is part of a foreign key.
    pub is_foreign_key: bool,
    /// Whether the database generates its values: an identity column, or a default that calls a
    /// sequence or a random function.
    pub is_generated: bool,
    /// Whether the change is an insert whose value here came from the column's sequence, and not
    /// from elsewhere in the service.
    #[serde(skip)]
    pub is_sequence_value: bool,
    /// Whether the change is an update that adds to this column's integer, whatever that was before.
    #[serde(skip)]
    pub is_counter: bool,
    /// For a foreign key, the unquoted name of the table that it references.
    #[serde(skip)]
    pub referenced_table: Option<String>,
    /// What an insert that omits the column stores, if that is known to be a constant.
    #[serde(skip)]
    pub default_value: Option<ColumnValue>,
}

/// The shape of a table at the time of a change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TableSchema {
    /// The unquoted name of the schema.
    pub schema: String,
    /// The unquoted name of the table. For a partition, the name of its root table.
    pub name: String,
    /// The columns, in the order of a change's values.
    pub columns: Vec<ColumnSchema>,
    /// The partition that a shadow database has reported the change for, as `SCHEMA.NAME`.
    #[serde(skip)]
    pub partition_name: Option<String>,
    /// Whether a shadow database has a placeholder for one of production's constraints on the table.
    #[serde(skip)]
    pub has_unenforced_constraint: bool,
}

/// What a statement did to a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RowOperation {
    /// Has new values only.
    Insert,
    /// Has old and new values.
    Update,
    /// Has old values only.
    Delete,
    /// Removed every row of the table. Has no values.
    Truncate,
    /// Stands for changes of the table that are not reported: those past the size limit of a
    /// transaction, or the content of a large object. Has no values.
    Omitted,
}

/// One committed change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowChange {
    /// The table.
    pub table: Arc<TableSchema>,
    /// The kind of change.
    pub operation: RowOperation,
    /// The row before the change, one value per column, or empty if there was no row.
    pub old_values: Vec<ColumnValue>,
    /// The row after the change, one value per column, or empty if there is no row.
    pub new_values: Vec<ColumnValue>,
}

impl RowChange {
    /// Creates a change of `table` as a whole.
    pub fn without_values(table: Arc<TableSchema>, operation: RowOperation) -> Self {
        Self { table, operation, old_values: Vec::new(), new_values: Vec::new() }
    }

    /// Returns about how many bytes of memory it holds, without its table.
    pub fn estimate_size(&self) -> usize {
        let values = self.old_values.iter().chain(&self.new_values);
        let sizes = values.map(|value| size_of_val(value) + value.as_ref().map_or(0, String::len));
        size_of::<Self>() + sizes.sum::<usize>()
    }

    /// Whether it updates the primary key, or any column of a table without one.
    pub fn changes_identity(&self) -> bool {
        let has_key = self.table.columns.iter().any(|column| column.is_key);
        let values = self.old_values.iter().zip(&self.new_values);
        let mut columns = self.table.columns.iter().zip(values);
        columns.any(|(column, (old, new))| old != new && (column.is_key || !has_key))
    }
}

/// The ID of a committed transaction, and what it wrote.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TransactionIdentity {
    /// The low 32 bits of its ID.
    pub id: u32,
    /// A hash of the set of its tables.
    pub table_hash: u64,
    /// A hash of the table and the primary key of each row that it inserted or updated.
    pub row_hashes: BTreeSet<u64>,
}

impl TransactionIdentity {
    /// Describes the transaction with `id` and `rows`.
    pub fn new(id: u32, rows: &[RowChange]) -> Self {
        let hasher = BuildHasherDefault::<DefaultHasher>::default();
        let tables = BTreeSet::from_iter(rows.iter().map(|row| &row.table.name));
        let row_hashes = rows.iter().filter_map(|row| {
            let values = row.table.columns.iter().zip(&row.new_values);
            let key = Vec::from_iter(values.filter(|it| it.0.is_key).map(|it| it.1));
            (!key.is_empty()).then(|| hasher.hash_one((&row.table.name, key)))
        });
        Self { id, row_hashes: row_hashes.collect(), table_hash: hasher.hash_one(tables) }
    }
}
