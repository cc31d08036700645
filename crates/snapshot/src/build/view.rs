//! One transaction snapshot of production, and the transactions that read from it.

use std::sync::Arc;

use shadowtee_config::DatabaseConfig;
use shadowtee_database::{SEARCH_PATH_STATEMENT, SqlContext};
use tokio_postgres::Client;

use crate::Source;
use crate::error::{Result, SnapshotError};
use crate::source::LockMonitor;
use crate::source::standby::wait_for_replay;

const BEGIN_STATEMENT: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ";
/// Exports the snapshot, unless `$1` is true and it has a running transaction.
///
/// A standby keeps every running transaction ID in a snapshot's `subxip`, which the export omits if the
/// snapshot is `suboverflowed`. An importer takes those transactions for aborted, and sets hint bits that
/// hide their rows on the standby permanently. No SQL function shows `suboverflowed`.
const EXPORT_QUERY: &str = "SELECT pg_export_snapshot() FROM txid_current_snapshot() AS snapshot \
    WHERE NOT $1 OR txid_snapshot_xmin(snapshot) = txid_snapshot_xmax(snapshot)";

/// A session in production that holds a transaction snapshot open.
pub(crate) struct SourceView {
    pub(crate) source: Source,
    pub(crate) client: Arc<Client>,
    /// Absent if the snapshot is not exported, so that only `client` can read from it.
    snapshot_name: Option<String>,
}

/// The statements around one read from a [`SourceView`].
pub(super) struct ReadStatements {
    pub(super) begin: String,
    /// Releases the read's locks.
    pub(super) end: &'static str,
}

fn format_import_statement(snapshot_name: &str) -> String {
    format!("{BEGIN_STATEMENT}; SET TRANSACTION SNAPSHOT '{snapshot_name}'")
}

impl SourceView {
    /// Takes a snapshot that has production's commits so far, also if the source is a standby.
    pub(crate) async fn open_current(config: &DatabaseConfig) -> Result<Self> {
        wait_for_replay(config).await?;
        Self::open(&Source::new(config)?, None).await
    }

    /// Imports the snapshot `slot_snapshot_name` of a replication slot, or takes a new one.
    pub(crate) async fn open(source: &Source, slot_snapshot_name: Option<&str>) -> Result<Self> {
        let client = source.connect().await?;
        let action = "start a transaction in production";
        // Read before the snapshot is taken, because a promotion can follow that.
        let row = client.query_one("SELECT pg_is_in_recovery()", &[]).await.describe_sql(action)?;
        // A slot's snapshot has its running transaction IDs in `xip`, also on a standby.
        let is_taken_in_recovery = slot_snapshot_name.is_none() && row.get(0);
        let statement = slot_snapshot_name.map_or(BEGIN_STATEMENT.into(), format_import_statement);
        client.batch_execute(&statement).await.describe_sql(action)?;
        let row = client.query_opt(EXPORT_QUERY, &[&is_taken_in_recovery]).await;
        let snapshot_name =
            row.describe_sql("export a snapshot of production")?.map(|row| row.get(0));
        Ok(Self { source: source.clone(), client: client.into(), snapshot_name })
    }

    /// Whether several sessions can read at once.
    pub(super) fn is_exported(&self) -> bool {
        self.snapshot_name.is_some()
    }

    /// Awaits `read`. Its error becomes [`SnapshotError::SessionEnded`] if the snapshot is not exported
    /// and the session of `client` has ended.
    pub(super) async fn detect_session_end<T>(
        &self,
        read: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let error = match read.await {
            Ok(output) => return Ok(output),
            Err(error) => error,
        };
        if self.is_exported() || self.client.batch_execute("").await.is_ok() {
            return Err(error);
        }
        Err(SnapshotError::SessionEnded(error.to_string()))
    }

    /// Starts a monitor whose sessions can execute the [`ReadStatements`].
    pub(super) async fn start_monitor(&self) -> Result<LockMonitor> {
        let monitor = LockMonitor::start(&self.source).await?;
        match self.is_exported() {
            true => Ok(monitor),
            false => monitor.restrict_to_session(self.client.clone()).await,
        }
    }

    pub(super) fn format_read_statements(&self) -> ReadStatements {
        match &self.snapshot_name {
            Some(name) => ReadStatements { begin: format_import_statement(name), end: "COMMIT" },
            None => ReadStatements {
                begin: format!("SAVEPOINT shadowtee_read; {SEARCH_PATH_STATEMENT}"),
                end: "ROLLBACK TO shadowtee_read; RELEASE shadowtee_read",
            },
        }
    }
}
