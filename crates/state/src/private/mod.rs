//! A whole server in the executor's sandbox, whose writes are undone. It can do what a branch cannot.

mod large_objects;
mod position;

use std::cell::Cell;
use std::path::Path;
use std::sync::Arc;

use futures::future::{OptionFuture, join_all};
use shadowtee_capture::{RowChange, TableSchema};
use shadowtee_database::{
    DatabaseCommits, PatchOperation, ServerMonitor, ShadowDatabase, SqlContext, UndoableDatabase,
};
use shadowtee_sandbox::Sandbox;
use tokio::sync::Mutex;
use tokio_postgres::Client;

pub(crate) use self::large_objects::is_large_object_table;
use self::large_objects::{LargeObjects, load_object};
use self::position::Position;
use crate::error::Result;
use crate::follower::Follower;
use crate::patches::{PatchLoader, SchemaPrefix};
use crate::router::DatabaseRouter;
use crate::sequences::{
    ReservedRange, ReservedRanges, count_drawn_values, read_reserved_ranges, set_sequences,
};
use crate::server::{Usage, add_default_partitions};
use crate::startup::{STARTUP_SEQUENCE_OFFSET, is_repeatable};
use crate::{BranchCommits, BranchSpec, State, StateError, StateServerSpec};

/// A standby has the rows when a call returns, and an abandoned transaction blocks no call for long.
const SESSION_SETTINGS: &str = "SET synchronous_commit = remote_apply; SET lock_timeout = '1s'";

pub(crate) struct PrivateBranch {
    sessions: Mutex<Sessions>,
    /// As of the last call of `take_commits`.
    has_open_write: Cell<bool>,
    /// The backends that had such a transaction then.
    writer_ids: Cell<Vec<i32>>,
    abandoned_write_count: Cell<u32>,
    monitor: ServerMonitor,
    pub usage: Arc<Usage>,
    /// Any of them may have been read.
    logged_tables: Vec<Arc<TableSchema>>,
    /// Is `None` once it has been discarded.
    server: Cell<Option<ShadowDatabase>>,
}

struct Sessions {
    databases: Vec<Database>,
    position: Position,
    sequence_offset: u64,
    /// Present if a migration can make production's changes draw from a sequence.
    applier_offset: Option<u64>,
    /// The next reset keeps the service's writes if it cannot repeat them.
    is_starting: bool,
}

struct Database {
    rows: UndoableDatabase,
    /// The change stream reports its writes, so they are undone too.
    client: Client,
    prefix: SchemaPrefix,
    patch_loader: PatchLoader,
    sequences: ReservedRanges,
    large_objects: LargeObjects,
}

impl Database {
    fn can_undo_writes(&self) -> bool {
        self.rows.can_undo_writes() && self.large_objects.can_undo_changes()
    }
}

impl PrivateBranch {
    pub async fn start(
        spec: &StateServerSpec,
        follower: Arc<Follower>,
        sandbox: &Sandbox,
        directory: &Path,
    ) -> Result<Self> {
        let server = ShadowDatabase::start(sandbox, &spec.image, directory).await?;
        add_default_partitions(spec, &server).await?;
        let mut databases = Vec::new();
        for database in server.list_databases() {
            let (prefix, client) =
                (SchemaPrefix::new(database), database.connect_as_admin().await?);
            let rows = UndoableDatabase::open(database, prefix.0.clone()).await?;
            rows.open_sessions(database).await?;
            client.batch_execute(SESSION_SETTINGS).await.describe_sql("configure a session")?;
            let sequences = read_reserved_ranges(&client).await?;
            let patch_loader = PatchLoader::create(&client, prefix.clone()).await?;
            let mut large_objects = LargeObjects::default();
            large_objects.read_changes(&client).await?;
            databases.push(Database {
                rows,
                client,
                prefix,
                patch_loader,
                sequences,
                large_objects,
            });
        }
        let mut sessions = Sessions {
            databases,
            position: Position::new(
                follower,
                spec.change_log.clone(),
                DatabaseRouter::new(&spec.image),
            ),
            sequence_offset: 0,
            applier_offset: (!spec.image.migration_effects().is_empty()).then_some(0),
            is_starting: true,
        };
        match sessions.move_to(sessions.position.get_first_state()).await {
            // A reset reports it.
            Err(StateError::ChangeRefused { .. }) => {}
            result => result?,
        }
        let tables = spec.image.list_logged_tables().into_iter();
        let to_table =
            |(schema, name)| Arc::new(TableSchema { schema, name, ..TableSchema::default() });
        Ok(Self {
            usage: Usage::measure(&server.get_monitor(), spec).await?,
            logged_tables: tables.map(to_table).collect(),
            sessions: Mutex::new(sessions),
            has_open_write: Cell::new(false),
            writer_ids: Cell::default(),
            abandoned_write_count: Cell::default(),
            monitor: server.get_monitor(),
            server: Cell::new(Some(server)),
        })
    }

    /// Stays on the current state.
    pub async fn begin_startup(&self) -> Result<()> {
        let mut sessions = self.sessions.lock().await;
        let (state, sequence_offset) = (sessions.position.state(), STARTUP_SEQUENCE_OFFSET);
        let spec = BranchSpec { state, sequence_offset, ..BranchSpec::default() };
        // A service that has restarted by itself may have executed its DDL already.
        sessions.is_starting = true;
        let result = sessions.reset(&spec, &[]).await;
        sessions.is_starting = true;
        self.check_storage(result)
    }

    pub async fn reset(&self, spec: &BranchSpec, startup_patch: &[PatchOperation]) -> Result<()> {
        self.check_storage(self.sessions.lock().await.reset(spec, startup_patch).await)
    }

    /// Whether a reset can undo the commits that have been taken, and return to `state`.
    pub async fn can_reset(&self, state: State) -> bool {
        let sessions = self.sessions.lock().await;
        (sessions.is_starting || sessions.databases.iter().all(Database::can_undo_writes))
            && !sessions.position.has_passed_irreversibly(state)
    }

    pub async fn discard(&self) {
        OptionFuture::from(self.server.take().map(ShadowDatabase::discard)).await;
    }

    pub async fn take_commits(&self) -> Result<BranchCommits> {
        let mut sessions = self.sessions.lock().await;
        let read = async {
            // In this order, a transaction that commits meanwhile is open or reported.
            self.has_open_write.set(sessions.databases[0].rows.has_uncommitted_write().await?);
            let has_lost_writer = self.update_writers(&sessions.databases[0]).await?;
            let commits = sessions.take_commits().await?;
            let is_abandoned = has_lost_writer && commits.transactions.is_empty();
            self.abandoned_write_count.update(|count| count + u32::from(is_abandoned));
            Ok(commits)
        };
        let commits = self.check_storage(read.await)?;
        Ok(BranchCommits { read_tables: self.logged_tables.clone(), ..commits })
    }

    /// Updates `writer_ids`, and returns whether one of their backends has exited.
    async fn update_writers(&self, database: &Database) -> Result<bool> {
        let old_ids = self.writer_ids.take();
        if old_ids.is_empty() && !self.has_open_write.get() {
            return Ok(false);
        }
        let query = "SELECT pid, backend_xid IS NOT NULL FROM pg_stat_get_activity(NULL)";
        let rows =
            database.client.query_typed(query, &[]).await.describe_sql("list the backends")?;
        self.writer_ids.set(rows.iter().filter(|row| row.get(1)).map(|row| row.get(0)).collect());
        Ok(old_ids.iter().any(|&id| rows.iter().all(|row| row.get::<_, i32>(0) != id)))
    }

    pub async fn has_triggers(&self) -> bool {
        let sessions = self.sessions.lock().await;
        let results = join_all(sessions.databases.iter().map(|it| it.rows.has_triggers())).await;
        results.into_iter().any(|result| result.unwrap_or(true))
    }

    pub async fn apply_with_triggers(&self, operations: &[PatchOperation]) -> Result<()> {
        for Database { rows, client, patch_loader, .. } in &mut self.sessions.lock().await.databases
        {
            if rows.has_triggers().await.unwrap_or(true) {
                patch_loader.apply_with_triggers(client, operations, None).await?;
            }
        }
        Ok(())
    }

    pub async fn list_deletes(
        &self,
        table: &Arc<TableSchema>,
        max_bytes: usize,
    ) -> Result<Option<Vec<RowChange>>> {
        let mut deletes = Vec::new();
        for Database { client, patch_loader, .. } in &mut self.sessions.lock().await.databases {
            deletes.push(patch_loader.list_deletes(client, table, max_bytes).await?);
        }
        Ok(deletes.into_iter().collect::<Option<Vec<_>>>().map(|deletes| deletes.concat()))
    }

    pub async fn sample_false_values(&self) -> Result<Vec<RowChange>> {
        let mut rows = Vec::new();
        for Database { prefix, client, .. } in &self.sessions.lock().await.databases {
            prefix.sample_false_values(client, &mut rows).await?;
        }
        Ok(rows)
    }

    pub async fn has_sleeping_statement(&self) -> bool {
        let query = "SELECT FROM pg_stat_get_activity(NULL) WHERE wait_event = 'PgSleep'";
        let sessions = self.sessions.lock().await;
        sessions.databases[0]
            .client
            .query_typed(query, &[])
            .await
            .is_ok_and(|rows| !rows.is_empty())
    }

    pub fn has_open_write(&self) -> bool {
        self.has_open_write.get()
    }

    pub fn count_abandoned_writes(&self) -> u32 {
        self.abandoned_write_count.get()
    }

    fn check_storage<T>(&self, result: Result<T>) -> Result<T> {
        self.monitor.find_storage_failure().map_or(result, |cause| Err(StateError::Storage(cause)))
    }
}

impl Drop for PrivateBranch {
    /// Deleting a large overlay must not block the other executors.
    fn drop(&mut self) {
        let server = self.server.take();
        if let Ok(runtime) = tokio::runtime::Handle::try_current() {
            runtime.spawn_blocking(move || drop(server));
        }
    }
}

impl Sessions {
    async fn reset(&mut self, spec: &BranchSpec, startup_patch: &[PatchOperation]) -> Result<()> {
        if let Some((early_state, _)) = spec.early_view {
            return Err(StateError::StateUnavailable(early_state));
        }
        self.read_commits().await?;
        let is_starting = std::mem::take(&mut self.is_starting);
        for Database { rows, client, sequences, large_objects, .. } in &mut self.databases {
            if is_starting {
                large_objects.set_baseline();
            }
            large_objects.undo_changes(client).await?;
            if is_starting && !(rows.can_undo_writes() && is_repeatable(&rows.get_written_rows())) {
                rows.clear_writes();
                // DDL may have created and dropped sequences.
                let old_ranges = std::mem::replace(sequences, read_reserved_ranges(client).await?);
                for (id, range) in sequences {
                    *range = old_ranges.get(id).copied().unwrap_or(*range);
                }
            }
            rows.keep_startup_schema();
            rows.undo_writes().await?;
        }
        self.sequence_offset = spec.sequence_offset;
        self.move_to(spec.state).await?;
        for Database { client, patch_loader, sequences, .. } in &mut self.databases {
            set_sequences(client, sequences, |range| range.get_value(spec.sequence_offset)).await?;
            patch_loader.load_patches(client, startup_patch, spec, &[]).await?;
            let objects = spec.patch.iter().filter(|it| is_large_object_table(it.table()));
            for object in objects.filter(|it| patch_loader.find_schema(it.table()).is_some()) {
                load_object(client, object).await?;
            }
        }
        if !spec.patch.is_empty() || spec.true_column.is_some() || !startup_patch.is_empty() {
            self.read_commits().await?;
        }
        self.databases.iter_mut().for_each(|it| it.large_objects.changed_ids.clear());
        Ok(())
    }

    async fn move_to(&mut self, state: State) -> Result<()> {
        let databases = Vec::from_iter(self.databases.iter().map(|database| &database.rows));
        let Some(offset) = self.applier_offset.filter(|_| state > self.position.state()) else {
            return self.position.move_to(&databases, state).await;
        };
        let get_value = |range: ReservedRange| range.get_applier_value(offset);
        for Database { client, sequences, .. } in &self.databases {
            set_sequences(client, sequences, get_value).await?;
        }
        let result = self.position.move_to(&databases, state).await;
        for Database { client, sequences, .. } in &self.databases {
            let count = count_drawn_values(client, sequences, get_value).await?;
            self.applier_offset = self.applier_offset.max(Some(offset + count));
            set_sequences(client, sequences, |range| range.get_value(0)).await?;
        }
        result
    }

    async fn read_commits(&mut self) -> Result<DatabaseCommits> {
        let mut commits = DatabaseCommits::default();
        for Database { rows, client, large_objects, .. } in &mut self.databases {
            rows.read_commits(&mut commits).await?;
            if rows.remove_large_object_markers(&mut commits) {
                commits.events.extend(large_objects.read_changes(client).await?);
            }
        }
        Ok(commits)
    }

    async fn take_commits(&mut self) -> Result<BranchCommits> {
        let mut drawn_sequence_count = 0;
        for Database { client, sequences, .. } in &self.databases {
            let count =
                count_drawn_values(client, sequences, |it| it.get_value(self.sequence_offset));
            drawn_sequence_count = drawn_sequence_count.max(count.await?);
        }
        let DatabaseCommits { transactions, events, schema_changes } = self.read_commits().await?;
        let mut objects = Vec::new();
        for Database { client, prefix, large_objects, .. } in &mut self.databases {
            objects.extend(large_objects.take_rows(client, &prefix.0).await?);
        }
        Ok(BranchCommits {
            transactions,
            large_objects: objects,
            events,
            schema_changes,
            drawn_sequence_count,
            ..BranchCommits::new(self.position.state())
        })
    }
}
