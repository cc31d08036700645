//! Searches the rows of stored snapshots, as PostgreSQL prints them.
//!
//! A search of the files misses what PostgreSQL compresses, splits between pages, or stores in binary.

use std::path::Path;
use std::pin::pin;

use futures::{StreamExt, TryStreamExt};
use shadowtee_config::DatabaseConfig;
use shadowtee_database::{
    DatabaseError, DatabaseImage, LogicalDatabase, ShadowDatabase, Snapshot, SqlContext,
};
use shadowtee_overlay::PathContext;
use shadowtee_sandbox::{Sandbox, SandboxSpec};

use crate::{AuditError, Scanner};

const BATCH_BYTES: usize = 1 << 20;
/// The quoted names of the tables and populated materialized views, without the system's.
const TABLES_QUERY: &str = "SELECT oid::regclass::text FROM pg_class \
    WHERE relkind IN ('r', 'm') AND relispopulated AND oid >= 16384 ORDER BY 1";
/// Unlike the text format, this escapes no backslash. The quote is a byte that text rarely has.
const COPY_OPTIONS: &str = r"FORMAT csv, DELIMITER E'\t', QUOTE E'\x01'";

impl Scanner {
    /// Searches every table of the snapshots at or under `root`, each through a server in a sandbox.
    /// Returns the number of snapshots.
    pub async fn scan_snapshots(
        &mut self,
        root: &Path,
        config: &DatabaseConfig,
    ) -> Result<u64, AuditError> {
        let mut snapshot_count = 0;
        // `scan_path` reports the entries that cannot be read.
        let entries = walkdir::WalkDir::new(root).sort_by_file_name().into_iter().flatten();
        for entry in entries.filter(|entry| Snapshot::is_at(entry.path())) {
            match self.scan_snapshot(entry.path(), config).await {
                Ok(()) => snapshot_count += 1,
                // A running cluster removes snapshots.
                Err(_) if !entry.path().exists() => {}
                Err(source) => return Err(AuditError::Rows { path: entry.into_path(), source }),
            }
        }
        Ok(snapshot_count)
    }

    async fn scan_snapshot(
        &mut self,
        directory: &Path,
        config: &DatabaseConfig,
    ) -> Result<(), DatabaseError> {
        let absolute_directory = directory.canonicalize().describe_path("open", directory)?;
        let snapshot = Snapshot::open(&absolute_directory)?;
        // A Redis store's file has its values as they are, so `scan_path` covers it.
        let description = &snapshot.manifest().description;
        let unnamed = description.cluster.iter().map(|_| None);
        for name in unnamed.chain(description.named_clusters.keys().cloned().map(Some)) {
            let mut servers = config.list_servers().into_iter().flatten();
            let config = servers
                .find(|server| server.name == name)
                .unwrap_or_else(|| DatabaseConfig { name, ..config.clone() });
            let work_directory = tempfile::tempdir()
                .describe_path("create a directory in", &std::env::temp_dir())?;
            let image = DatabaseImage::open(&snapshot, &config, work_directory.path()).await?;
            let (sandbox, _) = Sandbox::create(SandboxSpec::default()).await?;
            let overlay_directory = work_directory.path().join("overlay");
            let server = ShadowDatabase::start(&sandbox, &image, &overlay_directory).await?;
            for database in server.list_databases() {
                self.scan_database(directory, database).await?;
            }
            server.discard().await;
        }
        Ok(())
    }

    async fn scan_database(
        &mut self,
        directory: &Path,
        database: LogicalDatabase<'_>,
    ) -> Result<(), DatabaseError> {
        let client = database.connect_as_admin().await?;
        let prefix = database.name.map(|name| format!("{name}:")).unwrap_or_default();
        for row in client.query(TABLES_QUERY, &[]).await.describe_sql("list the tables")? {
            let table: &str = row.get(0);
            let statement = format!("COPY (TABLE ONLY {table}) TO STDOUT ({COPY_OPTIONS})");
            let rows = client.copy_out(&statement).await.describe_sql(format!("read {table}"))?;
            let (mut rows, mut first_row) = (pin!(rows.fuse()), 1);
            loop {
                let (mut batch, mut row_count) = (Vec::new(), 0);
                while batch.len() < BATCH_BYTES
                    && let Some(row) =
                        rows.try_next().await.describe_sql(format!("read {table}"))?
                {
                    batch.extend_from_slice(&row);
                    row_count += 1;
                }
                if row_count == 0 {
                    break;
                }
                let location =
                    format!("{}, table {prefix}{table} from row {first_row}", directory.display());
                self.scan_bytes(&location, &batch);
                first_row += row_count;
            }
        }
        Ok(())
    }
}
