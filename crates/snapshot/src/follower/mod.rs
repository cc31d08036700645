//! A masked cluster that follows production through logical decoding.
//!
//! A generation is a copy of its files, so production's tables are read only once. The follower
//! never repairs itself: whatever it cannot follow makes it [diverge](SnapshotError::Diverged), and
//! it is loaded again.

mod live_tables;
mod session;
pub(crate) mod slot;
mod statements;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use shadowtee_capture::{Fingerprint, Timestamp};
use shadowtee_database::{
    LiveTable, PartialSnapshot, Programs, SqlContext, get_file_owner, run_blocking,
};
use shadowtee_overlay::{
    CopyMethod, OwnedDirectory, PathContext, check_free_space, copy_directory, get_directory_size,
};
use tokio_util::sync::CancellationToken;

use self::live_tables::{LiveTableLog, LogPosition, select_live_tables};
use self::session::{AppliedState, Session, StopCondition};
use self::statements::StatementBuilder;
use crate::build::{LoadedCluster, SourceView, Target, compute_definition_digest};
use crate::error::{Result, SnapshotError};
use crate::schema::DatabaseSchema;
use crate::{SnapshotBuilder, Source};

const DATA_DIRECTORY: &str = "data";
const SCRATCH_DIRECTORY: &str = "scratch";
/// Exists only while the cluster is cleanly stopped and on disk.
const STATE_FILE: &str = "state.json";
const STATE_FORMAT_VERSION: u32 = 1;
const RECONNECT_INTERVAL: Duration = Duration::from_secs(1);
const MAX_SCHEMA_CHECK_INTERVAL: Duration = Duration::from_mins(5);

/// What identifies the follower's content.
#[derive(Clone, Serialize, Deserialize)]
struct State {
    format_version: u32,
    fingerprint: Fingerprint,
    major_version: u32,
    /// Of production's schema, roles and parameters.
    definition_digest: u64,
    /// The file node of each copied table. A rewrite changes it, and is not in the WAL stream.
    file_nodes: BTreeMap<u32, u32>,
    settings: BTreeMap<String, String>,
    applied: AppliedState,
    /// Present only in the file.
    log_position: Option<LogPosition>,
}

pub(crate) struct Follower {
    builder: SnapshotBuilder,
    source: Source,
    state: State,
    statements: StatementBuilder,
    log: LiveTableLog,
    session: Option<Session>,
    /// Whether the current outage has been logged.
    is_disconnected: bool,
    schema_checked_at: Instant,
    target: Target,
    storage: OwnedDirectory,
}

/// A stopped copy of the follower's cluster.
pub(crate) struct ClusterCopy {
    pub(crate) partial: PartialSnapshot,
    pub(crate) programs: Programs,
    pub(crate) settings: BTreeMap<String, String>,
    pub(crate) timestamp: Timestamp,
    pub(crate) live_tables: Vec<LiveTable>,
}

impl Follower {
    /// Checks that production can be followed safely.
    pub(crate) async fn check_preconditions(builder: &SnapshotBuilder) -> Result<()> {
        let view = SourceView::open(&Source::new(&builder.config)?, None).await?;
        let schema = DatabaseSchema::read(&view.client).await?;
        select_live_tables(builder, &schema)?;
        slot::check_preconditions(&view.client, &builder.select_tables(&schema)?).await
    }

    /// Creates the slot and copies every table. If it fails, the caller drops the slot.
    pub(crate) async fn load(builder: &SnapshotBuilder) -> Result<Self> {
        Self::check_preconditions(builder).await?;
        slot::drop_slot(&builder.config).await?;
        let source = Source::new(&builder.config)?;
        let programs = builder.select_programs(&source).await?;
        let directory = builder.store.get_follower_directory();
        let storage = run_blocking(move || {
            drop(OwnedDirectory::adopt(directory.clone()));
            OwnedDirectory::create(&directory)
        })
        .await?;
        let target = start_target(builder, &source, programs, storage.path()).await?;

        let mut connection = source.connect_for_replication().await?;
        let slot = connection.create_slot(&builder.config.snapshot.slot_name, false).await?;
        let view = SourceView::open(&source, Some(&slot.snapshot_name)).await?;
        drop(connection);
        let definition_digest = compute_definition_digest(&view, &target.programs).await?;
        let LoadedCluster { target, schema, settings, .. } =
            builder.load_cluster(view, target).await?;
        // Each generation then vacuums only the pages that have changed.
        target.vacuum(builder.config.snapshot.stream_count).await?;
        let state = State {
            format_version: STATE_FORMAT_VERSION,
            fingerprint: builder.masker.fingerprint(),
            major_version: target.programs.major_version,
            definition_digest,
            file_nodes: list_file_nodes(builder, &schema)?,
            settings,
            applied: AppliedState { position: slot.position, ..AppliedState::default() },
            log_position: None,
        };
        Self::new(builder, source, state, &schema, target, storage)
    }

    /// Continues from where [`stop`](Self::stop) left the follower, if it did.
    pub(crate) async fn resume(builder: &SnapshotBuilder) -> Result<Option<Self>> {
        let directory = builder.store.get_follower_directory();
        let state_path = directory.join(STATE_FILE);
        let Ok(encoded) = std::fs::read(&state_path) else { return Ok(None) };
        let source = Source::new(&builder.config)?;
        let programs = builder.select_programs(&source).await?;
        let view = SourceView::open(&source, None).await?;
        let schema = DatabaseSchema::read(&view.client).await?;
        drop(view);
        let state = serde_json::from_slice(&encoded).ok().filter(|state: &State| {
            (state.format_version, state.fingerprint, state.major_version)
                == (STATE_FORMAT_VERSION, builder.masker.fingerprint(), programs.major_version)
        });
        let Some(state) = state else { return Ok(None) };
        std::fs::remove_file(&state_path)
            .and_then(|()| flush_path(&directory))
            .describe_path("remove", &state_path)?;
        let storage = OwnedDirectory::adopt(directory);
        let mut target = start_target(builder, &source, programs, storage.path()).await?;
        target.stop().await?;
        target.restart().await?;
        // If the schema has changed meanwhile, the check before the next generation finds that.
        Self::new(builder, source, state, &schema, target, storage).map(Some)
    }

    fn new(
        builder: &SnapshotBuilder,
        source: Source,
        mut state: State,
        schema: &DatabaseSchema,
        target: Target,
        storage: OwnedDirectory,
    ) -> Result<Self> {
        let (tables, live_tables) =
            (builder.select_tables(schema)?, select_live_tables(builder, schema)?);
        let statements = StatementBuilder::new(schema, &tables, &live_tables, &builder.masker);
        let log = LiveTableLog::new(&builder.store, live_tables, state.log_position.take())?;
        let schema_checked_at = Instant::now();
        Ok(Self {
            builder: builder.clone(),
            source,
            state,
            statements,
            log,
            session: None,
            is_disconnected: false,
            schema_checked_at,
            target,
            storage,
        })
    }

    pub(crate) fn fingerprint(&self) -> Fingerprint {
        self.state.fingerprint
    }

    /// Whether overlays get no changes of the live tables until the next generation.
    pub(crate) fn is_log_interrupted(&self) -> bool {
        self.log.is_interrupted()
    }

    /// Applies changes until `stop` is cancelled, and reconnects meanwhile. It fails only by
    /// diverging.
    pub(crate) async fn follow(&mut self, stop: &CancellationToken) -> Result<()> {
        let check_interval =
            self.builder.config.snapshot.get_min_interval().min(MAX_SCHEMA_CHECK_INTERVAL);
        loop {
            let mut result = self.apply_changes(&StopCondition::Cancelled(stop)).await;
            if result.is_ok() && self.schema_checked_at.elapsed() >= check_interval {
                result = self.check_schema(false).await;
            }
            match result {
                Ok(()) | Err(SnapshotError::Diverged(_)) => {
                    self.is_disconnected = false;
                    return result;
                }
                Err(_) if self.is_disconnected => {}
                Err(error) => tracing::warn!("the follower will reconnect: {error}"),
            }
            self.is_disconnected = true;
            if stop.run_until_cancelled(tokio::time::sleep(RECONNECT_INTERVAL)).await.is_none() {
                return Ok(());
            }
        }
    }

    async fn apply_changes(&mut self, stop: &StopCondition<'_>) -> Result<()> {
        let mut session = match self.session.take() {
            Some(session) => session,
            None => self.open_session().await?,
        };
        self.log.update_clock_offset(&self.builder, &self.source).await;
        session
            .apply_changes(&mut self.statements, &mut self.state.applied, &mut self.log, stop)
            .await?;
        self.session = Some(session);
        Ok(())
    }

    async fn open_session(&self) -> Result<Session> {
        if self.state.applied.is_uncertain {
            return Err(SnapshotError::Diverged("a commit was interrupted".into()));
        }
        let (slot_name, position) =
            (&self.builder.config.snapshot.slot_name, self.state.applied.position);
        let confirmed_position =
            slot::read_confirmed_position(&self.source.connect().await?, slot_name).await?;
        // The server would skip what somebody else has consumed.
        if confirmed_position.is_none_or(|confirmed_position| confirmed_position > position) {
            return Err(SnapshotError::Diverged(format!(
                "the replication slot {slot_name} is lost"
            )));
        }
        let result = self.target.connect().await;
        result
            .map_err(|error| SnapshotError::Diverged(format!("its server has failed: {error}")))?;
        Session::open(&self.source, slot_name, &self.target, position).await
    }

    /// With `catches_up`, the follower also applies everything that precedes the check.
    async fn check_schema(&mut self, catches_up: bool) -> Result<()> {
        let diverge = |reason: &str| Err(SnapshotError::Diverged(reason.into()));
        if catches_up {
            self.catch_up().await?;
        }
        let view = SourceView::open(&self.source, None).await?;
        if compute_definition_digest(&view, &self.target.programs).await?
            != self.state.definition_digest
        {
            return diverge("production's schema has changed");
        }
        let file_nodes =
            list_file_nodes(&self.builder, &DatabaseSchema::read(&view.client).await?)?;
        drop(view);
        if !file_nodes.keys().eq(self.state.file_nodes.keys()) {
            return diverge("the set of copied tables has changed");
        }
        if file_nodes != self.state.file_nodes {
            // A truncation changes the file node too, and is in the stream.
            self.catch_up().await?;
            let truncated_tables = &mut self.state.applied.truncated_tables;
            let mut changed_tables =
                file_nodes.iter().filter(|(oid, node)| self.state.file_nodes[oid] != **node);
            if !changed_tables.all(|(oid, _)| truncated_tables.contains(oid)) {
                return diverge("production has rewritten a table");
            }
            // A table that was truncated again after the check must stay in the set.
            let current_nodes = self.read_file_nodes().await?;
            self.state
                .applied
                .truncated_tables
                .retain(|oid| current_nodes.get(oid) != file_nodes.get(oid));
            self.state.file_nodes = file_nodes;
        }
        self.schema_checked_at = Instant::now();
        Ok(())
    }

    async fn read_file_nodes(&self) -> Result<BTreeMap<u32, u32>> {
        let view = SourceView::open(&self.source, None).await?;
        list_file_nodes(&self.builder, &DatabaseSchema::read(&view.client).await?)
    }

    /// Applies what production has committed so far.
    async fn catch_up(&mut self) -> Result<()> {
        let query = "SELECT (CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() \
                                  ELSE pg_current_wal_flush_lsn() END)::text";
        let row = self.source.connect().await?.query_one(query, &[]).await;
        let position =
            row.describe_sql("read production's WAL position")?.get::<_, &str>(0).parse()?;
        match self.apply_changes(&StopCondition::Reached(position)).await {
            // The session may have been idle for longer than the server allows.
            Err(SnapshotError::Database(_)) => {
                self.apply_changes(&StopCondition::Reached(position)).await
            }
            result => result,
        }
    }

    /// Catches up and copies the cluster, which is stopped meanwhile.
    pub(crate) async fn copy_cluster(&mut self) -> Result<ClusterCopy> {
        self.check_schema(true).await?;
        // Read after the last commit was applied, so a request that starts later has no write here.
        let timestamp = self.builder.read_clock().await?;
        self.session = None;
        self.log.start_segment(timestamp, self.state.applied.position)?;
        let (store, data_directory) =
            (self.builder.store.clone(), self.target.data_directory.clone());
        let copy = async {
            self.target.stop().await?;
            run_blocking(move || {
                let partial = store.create_partial()?;
                check_free_space(store.directory(), get_directory_size(&data_directory)?)?;
                copy_directory(
                    &data_directory,
                    &partial.get_data_directory(),
                    None,
                    CopyMethod::Copy,
                    get_file_owner(),
                )?;
                Result::<_>::Ok(partial)
            })
            .await
        };
        let partial = copy.await;
        let result = self.target.restart().await;
        result
            .map_err(|error| SnapshotError::Diverged(format!("its server has failed: {error}")))?;
        let (programs, settings) = (self.target.programs.clone(), self.state.settings.clone());
        let live_tables = self.log.tables().to_vec();
        Ok(ClusterCopy { partial: partial?, programs, settings, timestamp, live_tables })
    }

    /// Stops the cluster and keeps it, and the slot, for [`resume`](Self::resume).
    pub(crate) async fn stop(mut self) -> Result<()> {
        self.session = None;
        self.target.stop().await?;
        let Self { target, storage, mut state, log, .. } = self;
        drop(target);
        run_blocking(move || {
            state.log_position = log.close()?;
            let state_path = storage.path().join(STATE_FILE);
            let save = || {
                shadowtee_overlay::flush_directory(storage.path())
                    .map_err(std::io::Error::other)?;
                std::fs::write(&state_path, serde_json::to_vec(&state)?)?;
                flush_path(&state_path)
            };
            save().describe_path("write", &state_path)?;
            storage.keep();
            Ok(())
        })
        .await
    }

    /// Kills the cluster and deletes it.
    pub(crate) async fn discard(self) {
        let Self { target, storage, .. } = self;
        drop(target);
        run_blocking(move || drop(storage)).await;
    }
}

async fn start_target(
    builder: &SnapshotBuilder,
    source: &Source,
    programs: Programs,
    directory: &Path,
) -> Result<Target> {
    let [data_directory, scratch_directory]: [PathBuf; 2] =
        [DATA_DIRECTORY, SCRATCH_DIRECTORY].map(|name| directory.join(name));
    builder.create_target(source, programs, &data_directory, &scratch_directory).await
}

fn list_file_nodes(
    builder: &SnapshotBuilder,
    schema: &DatabaseSchema,
) -> Result<BTreeMap<u32, u32>> {
    Ok(builder.select_tables(schema)?.iter().map(|table| (table.oid, table.file_node)).collect())
}

fn flush_path(path: &Path) -> std::io::Result<()> {
    std::fs::File::open(path)?.sync_all()
}
