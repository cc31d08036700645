//! A part of a snapshot and of its change log, in a form that another machine can restore.
//!
//! An extract has the whole schema as SQL, and all rows of the selected tables. Every other table is empty
//! after a restore. See `journal/test-files.md`.

mod changes;
mod dump;
mod restore;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shadowtee_capture::Timestamp;

/// What [`SnapshotStore::create_extract`](super::SnapshotStore::create_extract) copies. Tables are named
/// `SCHEMA.TABLE`, or `DATABASE:SCHEMA.TABLE` in a named database. A partition belongs to its root.
pub struct ExtractSelection {
    /// The tables to copy. `None`, or a name that the snapshot lacks, selects all.
    pub tables: Option<BTreeSet<String>>,
    /// A table that is larger on disk is omitted.
    pub max_table_bytes: u64,
    /// The limit on the rows, changes and Redis stores together.
    pub max_total_bytes: u64,
    /// The change log is copied through this time.
    pub through: Timestamp,
}

/// Its postcard encoding is a part of the format of test files.
#[derive(Default, Serialize, Deserialize)]
pub struct SnapshotExtract {
    /// The [`SnapshotDescription`](super::SnapshotDescription) as JSON.
    description: String,
    servers: Vec<ServerExtract>,
    /// One segment for each followed database, by its configured name.
    change_logs: Vec<(Option<String>, Bytes)>,
    redis_stores: Vec<(String, Bytes)>,
    /// The relations that have the snapshot's rows after a restore.
    pub complete_tables: BTreeSet<String>,
    /// The size on disk of each table that has rows which the extract lacks.
    pub omitted_tables: BTreeMap<String, u64>,
}

#[derive(Serialize, Deserialize)]
struct ServerExtract {
    /// The configured name of its first database.
    name: Option<String>,
    role_script: String,
    databases: Vec<DatabaseExtract>,
}

#[derive(Default, Serialize, Deserialize)]
struct DatabaseExtract {
    /// Its name in production.
    name: String,
    /// Executed in another database, each in its own transaction.
    creation_statements: Vec<String>,
    schema_script: String,
    tables: Vec<TableRows>,
    /// Sets the sequences and fills the materialized views.
    final_script: String,
}

#[derive(Serialize, Deserialize)]
struct TableRows {
    quoted_name: String,
    /// The quoted columns in parentheses. It is empty if there is none.
    column_list: String,
    /// In the text format of `COPY`.
    rows: Bytes,
}

impl SnapshotExtract {
    /// Returns the name of a table as [`ExtractSelection::tables`] has it.
    pub fn format_table_name(schema: &str, name: &str) -> String {
        format!("{schema}.{name}")
    }
}

/// The bytes that an extract may still take.
struct SizeBudget {
    max_bytes: u64,
    used_bytes: u64,
}

impl SizeBudget {
    fn add_bytes(&mut self, source: &str, byte_count: u64) -> crate::error::Result<()> {
        self.used_bytes += byte_count;
        if self.used_bytes <= self.max_bytes {
            return Ok(());
        }
        let max_mebibytes = self.max_bytes >> 20;
        Err(crate::DatabaseError::Extract(format!(
            "the exported rows exceed the limit of {max_mebibytes} MiB at {source}"
        )))
    }
}
