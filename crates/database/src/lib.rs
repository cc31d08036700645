//! Stock PostgreSQL inside a sandbox.
//!
//! A worker gets a generation's [`Snapshot`] from the [`SnapshotStore`], opens it as a
//! [`DatabaseImage`], and starts one [`ShadowDatabase`] on that image in each sandbox. A
//! [`ChangeStream`] reports the rows that the service writes there, and a [`RowWriter`] undoes them
//! or applies production's from a [`ChangeLogReader`]. To run a migration once for
//! many sandboxes, run it on one shadow database and [`freeze`](ShadowDatabase::freeze) that.
//!
//! This crate never connects to production.

mod changes;
pub mod decoding;
mod error;
mod false_values;
mod library;
mod logical;
mod migration;
mod programs;
pub mod replication;
mod reversal;
mod server;
mod server_log;
mod setup;
mod shadow;
mod spool;
mod standby;
mod store;
mod undo;
mod vacuum;
mod writer;

pub use crate::changes::{
    CatalogTable, ChangeBatch, ChangeStream, DatabaseEvent, Transaction, mark_transaction_ids,
};
pub use crate::error::{DatabaseError, SqlContext, describe_sql_error, is_server_failure};
pub use crate::false_values::{set_column_to_true, visit_false_values};
pub use crate::library::ServerLibrary;
pub use crate::logical::LogicalDatabase;
pub use crate::migration::{MigrationEffect, MigrationObserver};
pub use crate::programs::{Programs, find_programs};
pub use crate::server::{
    ADMIN_OPTIONS, ADMIN_ROLE, BACKUP_LABEL_FILE, Connector, DEFAULT_PORT, Server, ServerSpec,
    TEXT_FORMAT_OPTIONS, create_admin_config, get_file_owner, initialize_cluster,
};
pub use crate::server_log::ConnectionCount;
pub use crate::setup::SetupSession;
pub use crate::shadow::{DatabaseImage, ServerMonitor, ShadowDatabase};
pub use crate::store::{
    ChangeLogBatch, ChangeLogDescription, ChangeLogReader, ChangeLogTail, ChangeLogUploader,
    ChangeLogWriter, Checkpoint, ClusterDescription, ExtractSelection, LoggedChange,
    LoggedTransaction, Manifest, ManifestFile, PartialSnapshot, Segment, Snapshot,
    SnapshotDescription, SnapshotExtract, SnapshotStore, SnapshotUploader,
};
pub use crate::undo::{DatabaseCommits, UndoableDatabase};
pub use crate::vacuum::{FOREIGN_ANCESTORS_QUERY, vacuum_database};
pub use crate::writer::{
    Assignment, FoundRows, PatchOperation, PatchWriter, Precedence, RowLookup, RowWriter,
    SourceWriter, StatementError, StoredRows, TriggerName, list_triggers,
};

/// Puts every schema on the search path of a session, and returns the path.
pub const SEARCH_PATH_STATEMENT: &str = include_str!("search_path.sql");

/// Returns `name` as an SQL identifier.
pub fn quote_identifier(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

/// Returns what precedes the schema of a table of the database `name` in the merged change log.
fn format_schema_prefix(name: Option<&str>) -> String {
    name.map(|name| format!("{name}:")).unwrap_or_default()
}

/// Runs `work` on a thread that may block.
pub async fn run_blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await {
        Ok(result) => result,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down and will drop this future.
        Err(_) => std::future::pending().await,
    }
}

/// The comment of a snapshot's placeholder for one of production's constraints. Earlier snapshots have
/// it on the table.
pub const UNENFORCED_CONSTRAINT_COMMENT: &str = "shadowtee: unenforced constraint";
