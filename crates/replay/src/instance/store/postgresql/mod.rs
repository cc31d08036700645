//! PostgreSQL as a store: a server on an overlay, whose rows are read by logical decoding.

mod database;

use std::cell::Cell;
use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::future::try_join_all;
use shadowtee_capture::RowChange;
use shadowtee_config::DatabaseConfig;
use shadowtee_database::{
    ChangeLogDescription, ConnectionCount, DatabaseError, DatabaseImage, LoggedTransaction,
    MigrationEffect, MigrationObserver, SequenceValues, ShadowDatabase, Snapshot, SqlContext,
    StatementError,
};
use shadowtee_diff::RowPatch;
use shadowtee_masking::{Masker, qualify_schema};
use shadowtee_sandbox::Sandbox;
use tokio::sync::Mutex;

use self::database::Database;
pub(crate) use self::database::MAX_WRITE_ATTEMPT_COUNT;
use super::{Commits, SavedWrites, Store, StoreError, StoreImage, StoreMigration};

/// After its change stream has failed, how long to wait for the server's own account of why.
const EXIT_TIMEOUT: Duration = Duration::from_secs(1);

impl From<DatabaseError> for StoreError {
    fn from(error: DatabaseError) -> Self {
        Self::from_cause(error)
    }
}

impl From<StatementError> for StoreError {
    fn from(error: StatementError) -> Self {
        Self::Failed(error.to_string())
    }
}

/// A stopped PostgreSQL cluster.
#[derive(Clone)]
pub struct PostgresqlImage {
    image: DatabaseImage,
    quota_bytes: u64,
    /// Executed in each copy before its changes are observed. Empty except in an experiment.
    pub setup_sql: String,
}

impl PostgresqlImage {
    /// Opens the server of `snapshot` whose first database is `config`, for copies whose directories are
    /// on the filesystem of `work_directory`.
    pub async fn open(
        snapshot: &Snapshot,
        config: &DatabaseConfig,
        work_directory: &Path,
    ) -> Result<Self, StoreError> {
        let image = DatabaseImage::open(snapshot, config, work_directory).await?;
        Ok(Self { image, quota_bytes: config.overlay_quota.as_u64(), setup_sql: String::new() })
    }
}

#[async_trait(?Send)]
impl StoreImage for PostgresqlImage {
    async fn start_copy(
        &self,
        sandbox: &Sandbox,
        directory: &Path,
    ) -> Result<Box<dyn Store>, StoreError> {
        let server = ShadowDatabase::start(sandbox, &self.image, directory).await?;
        if !self.setup_sql.is_empty() {
            let result = server
                .get_first_database()
                .connect_as_admin()
                .await?
                .batch_execute(&self.setup_sql)
                .await;
            result.describe_sql("unmask an experiment's columns")?;
        }
        let (size, mut databases) = (server.get_size().await?, Vec::new());
        for database in server.list_databases() {
            databases.push(Database::open(database).await?);
        }
        Ok(Box::new(PostgresqlStore {
            databases,
            server: Some(Mutex::new(server)),
            image: self.image.clone(),
            max_size: size.saturating_add(self.quota_bytes),
            size: Cell::new(size),
        }))
    }

    async fn start_migration(
        &self,
        sandbox: &Sandbox,
        directory: &Path,
    ) -> Result<Box<dyn StoreMigration>, StoreError> {
        let server = ShadowDatabase::start(sandbox, &self.image, directory).await?;
        let observer = MigrationObserver::start(&server).await?;
        Ok(Box::new(PostgresqlMigration { server, observer, base: self.clone() }))
    }

    fn migration_effects(&self) -> &[MigrationEffect] {
        self.image.migration_effects()
    }
}

struct PostgresqlMigration {
    server: ShadowDatabase,
    observer: MigrationObserver,
    base: PostgresqlImage,
}

#[async_trait(?Send)]
impl StoreMigration for PostgresqlMigration {
    async fn freeze(self: Box<Self>) -> Result<Arc<dyn StoreImage>, StoreError> {
        let image = self.server.freeze_migration(self.observer).await?;
        Ok(Arc::new(PostgresqlImage { image, ..self.base }))
    }
}

pub(crate) struct PostgresqlStore {
    /// Only the first can have a change log.
    databases: Vec<Database>,
    /// Is `None` only while this is dropped.
    server: Option<Mutex<ShadowDatabase>>,
    image: DatabaseImage,
    /// The size at which the overlay has grown by its quota.
    max_size: u64,
    size: Cell<u64>,
}

impl PostgresqlStore {
    /// Present if production's later changes to the first database are logged.
    pub fn change_log(&self) -> Option<&ChangeLogDescription> {
        self.image.change_log().map(|change_log| &**change_log)
    }

    pub fn get_overlay_backend(&self) -> String {
        self.image.overlay_backend().to_string()
    }

    /// Applies production's `transactions` to the baseline. The same transaction undoes the first
    /// database's writes that have been read.
    pub async fn apply_logged(
        &self,
        transactions: &[LoggedTransaction],
    ) -> Result<(), StatementError> {
        self.databases[0].apply_logged(transactions).await
    }

    /// Lets the next undo succeed if all DDL since the baseline has also preceded that.
    pub fn keep_startup_schema(&self) {
        self.databases.iter().for_each(Database::keep_startup_schema);
    }

    /// Whether only `reverse_applied` can undo `transaction`, because a migration has added a trigger, or a
    /// column to a table that it deletes from.
    pub async fn needs_stored_rows(
        &self,
        transaction: &LoggedTransaction,
    ) -> Result<bool, StatementError> {
        self.databases[0].needs_stored_rows(transaction).await
    }

    /// Like `apply_logged`, and keeps what it writes under `label`. It forgets those below `oldest_label`.
    pub async fn apply_reversibly(
        &self,
        transaction: &LoggedTransaction,
        label: usize,
        oldest_label: usize,
    ) -> Result<(), StatementError> {
        self.databases[0].apply_reversibly(transaction, label, oldest_label).await
    }

    /// Undoes the last call of `apply_reversibly` that has not been undone, which had `label`.
    pub async fn reverse_applied(&self, label: usize) -> Result<(), StoreError> {
        self.databases[0].reverse_applied(label).await
    }

    /// Writes those of `rows` that are this server's until the next undo.
    pub async fn write_rows(&self, rows: &[RowChange]) -> Result<(), StatementError> {
        for database in &self.databases {
            database.write_rows(database.select_rows(rows)).await?;
        }
        Ok(())
    }

    /// Writes the candidate's value of `patch`, if that is this server's. `read_commits` reports that.
    pub async fn apply_patch(&self, patch: &RowPatch) -> Result<(), DatabaseError> {
        try_join_all(self.databases.iter().map(|database| database.apply_patch(patch)))
            .await
            .map(drop)
    }

    /// Returns the sequences under names that no other server of the run has.
    pub async fn read_sequences(&self) -> Result<SequenceValues, DatabaseError> {
        let mut values = SequenceValues::new();
        for database in &self.databases {
            database.read_sequences(&mut values).await?;
        }
        Ok(values)
    }

    /// Moves the sequences to `step_count` increments past `values`.
    pub async fn set_sequences(
        &self,
        values: &SequenceValues,
        step_count: i64,
    ) -> Result<(), DatabaseError> {
        let calls =
            self.databases.iter().map(|database| database.set_sequences(values, step_count));
        try_join_all(calls).await.map(drop)
    }

    fn get_server(&self) -> &Mutex<ShadowDatabase> {
        self.server.as_ref().expect("the server is taken only on drop")
    }
}

#[async_trait(?Send)]
impl Store for PostgresqlStore {
    async fn read_commits(&self) -> Result<Commits, StoreError> {
        let (mut commits, mut result) = (Commits::default(), Ok(()));
        for database in &self.databases {
            if result.is_ok() {
                result = database.read_commits(&mut commits).await;
            }
        }
        let mut server = self.get_server().lock().await;
        if let Err(error) = result {
            let exit = tokio::time::timeout(EXIT_TIMEOUT, server.wait_for_exit()).await;
            result = Err(exit.unwrap_or(error));
        }
        match server.find_storage_failure() {
            Some(cause) => Err(StoreError::Storage(cause)),
            None => Ok(result.map(|()| commits)?),
        }
    }

    async fn set_baseline(&self) -> Result<Commits, StoreError> {
        let server = self.get_server().lock().await;
        for (database, connector) in self.databases.iter().zip(server.list_databases()) {
            database.open_sessions(connector).await?;
        }
        drop(server);
        let commits = self.read_commits().await?;
        self.databases.iter().for_each(Database::clear_writes);
        Ok(commits)
    }

    fn has_unlogged_access(&self) -> bool {
        self.databases.iter().any(Database::is_named)
    }

    fn has_writes(&self) -> bool {
        self.databases.iter().any(Database::has_writes)
    }

    async fn undo_writes(&self) -> Result<(), StoreError> {
        for database in &self.databases {
            database.undo_writes().await?;
        }
        Ok(())
    }

    fn save_writes(&self) -> SavedWrites {
        let rows = Vec::from_iter(self.databases.iter().map(Database::get_written_rows));
        SavedWrites { row_count: rows.iter().map(Vec::len).sum(), content: Box::new(rows) }
    }

    async fn redo_writes(&self, writes: SavedWrites) -> Result<(), StoreError> {
        for (database, rows) in self.databases.iter().zip(writes.into_content::<Vec<_>>()) {
            database.write_rows(rows).await.map_err(StoreError::from_cause)?;
        }
        Ok(())
    }

    async fn is_idle(&self) -> Result<bool, StoreError> {
        Ok(!self.databases[0].has_uncommitted_write().await?)
    }

    async fn list_cleared_booleans(
        &self,
        mut masker: Masker,
    ) -> Result<BTreeSet<String>, StoreError> {
        let (server, mut paths) = (self.get_server().lock().await, BTreeSet::new());
        for database in server.list_databases() {
            let add_paths = |mut row: RowChange| {
                if let Some(name) = database.name {
                    Arc::make_mut(&mut row.table).schema = qualify_schema(name, &row.table.schema);
                }
                paths.extend(masker.list_cleared_columns(&row));
            };
            database.visit_false_values(add_paths).await?;
        }
        Ok(paths)
    }

    async fn update_statistics(&self) -> Result<Vec<ConnectionCount>, StoreError> {
        let server = self.get_server().lock().await;
        self.size.set(server.get_size().await?);
        Ok(server.take_connection_counts())
    }

    fn is_over_quota(&self) -> bool {
        self.size.get() > self.max_size
    }
}

impl Drop for PostgresqlStore {
    /// Deleting a large overlay must not block the requests of the other generations.
    fn drop(&mut self) {
        let server = self.server.take();
        tokio::task::spawn_blocking(move || drop(server));
    }
}
