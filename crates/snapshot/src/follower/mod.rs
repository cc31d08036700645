//! A masked cluster that follows production through logical decoding.
//!
//! A generation is a copy of its files, so production's tables are read only once. The follower
//! never repairs itself: whatever it cannot follow makes it [diverge](SnapshotError::Diverged), and
//! it is loaded again.

mod applier;
mod backup;
mod batch;
mod changes;
mod overlap;
pub(crate) mod preconditions;
mod sampler;
mod session;
pub(crate) mod slot;
mod table_versions;
mod watermark;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shadowtee_capture::{Fingerprint, Timestamp};
use shadowtee_database::replication::{Lsn, WalIdentity};
use shadowtee_database::{
    ChangeLogDescription, PartialSnapshot, Programs, SqlContext, list_triggers, run_blocking,
};
use shadowtee_overlay::{OwnedDirectory, PathContext};
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;

use self::applier::{AppliedState, Applier};
use self::backup::Backup;
use self::changes::ChangeMasker;
use self::overlap::{CommitId, Overlap, create_restore_error};
use self::sampler::Sampler;
use self::session::{Session, StopCondition};
use self::table_versions::{TableVersions, VersionChecker, read_table_versions};
use crate::build::{LoadedCluster, SourceView, Target, compute_definition_digest, select_tables};
use crate::error::{Result, SnapshotError};
use crate::schema::DatabaseSchema;
use crate::{SnapshotBuilder, Source};

const DATA_DIRECTORY: &str = "data";
const SCRATCH_DIRECTORY: &str = "scratch";
/// Exists only while the cluster is cleanly stopped and on disk.
const STATE_FILE: &str = "state.json";
const STATE_FORMAT_VERSION: u32 = 3;
const RECONNECT_INTERVAL: Duration = Duration::from_secs(1);
/// For how long the stream may fail at one position while production accepts connections. Production
/// takes up to 10 s to release the slot of a broken connection.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);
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
    /// Versions 1 and 2 lack it.
    #[serde(default)]
    table_versions: TableVersions,
    settings: BTreeMap<String, String>,
    /// Version 1 lacks it.
    wal_identity: Option<WalIdentity>,
    /// Current only in the file.
    applied: AppliedState,
    /// Where the change log continues. Present only in a file, from version 2.
    log_segment: Option<Timestamp>,
}

/// What a schema check compares.
struct Definitions {
    digest: u64,
    file_nodes: BTreeMap<u32, u32>,
}

impl Definitions {
    async fn read(
        builder: &SnapshotBuilder,
        view: &SourceView,
        programs: &Programs,
    ) -> Result<Self> {
        let schema = DatabaseSchema::read(&view.client).await?;
        let tables = select_tables(&builder.config, &schema)?;
        let digest = compute_definition_digest(view, &tables, programs, &builder.masker).await?;
        Ok(Self { digest, file_nodes: list_file_nodes(builder, &schema)? })
    }
}

pub(crate) struct Follower {
    builder: SnapshotBuilder,
    source: Source,
    state: State,
    masker: Arc<Mutex<ChangeMasker>>,
    applier: Applier,
    logged_tables: Vec<(String, String)>,
    session: Option<Session>,
    /// Whether the current outage has been logged.
    is_disconnected: bool,
    /// What had been applied when the stream last failed, and since when it fails there.
    stall: Option<((Lsn, Timestamp), Instant)>,
    schema_checked_at: Instant,
    /// Runs beside the stream, which a large schema would hold up.
    schema_check: Option<JoinHandle<Result<Definitions>>>,
    target: Target,
    storage: OwnedDirectory,
}

/// A copy of the follower's cluster.
pub(crate) struct ClusterCopy {
    pub(crate) partial: PartialSnapshot,
    pub(crate) programs: Programs,
    pub(crate) settings: BTreeMap<String, String>,
    pub(crate) timestamp: Timestamp,
    pub(crate) change_log: ChangeLogDescription,
}

impl Follower {
    /// Creates the slot and copies every table. If it fails, the caller drops the slot.
    pub(crate) async fn load(builder: &SnapshotBuilder) -> Result<Self> {
        slot::drop_recorded_slot(builder).await?;
        slot::drop_slot(&builder.config, &builder.config.snapshot.slot_name).await?;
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
        let wal_identity = Some(connection.identify_system().await?);
        builder.store.create_slot_marker(&builder.config.snapshot.slot_name)?;
        let slot = connection.create_slot(&builder.config.snapshot.slot_name, false).await?;
        let view = SourceView::open(&source, Some(&slot.snapshot_name)).await?;
        drop(connection);
        let definitions = Definitions::read(builder, &view, &target.programs).await?;
        let (schema, table_versions) = read_tables(builder, &view).await?;
        let LoadedCluster { mut target, settings, .. } = builder.load_cluster(view, target).await?;
        // Each generation then vacuums only the pages that have changed.
        target.vacuum(builder.config.snapshot.stream_count).await?;
        target.restart_as_follower().await?;
        let state = State {
            format_version: STATE_FORMAT_VERSION,
            fingerprint: builder.masker.fingerprint(),
            major_version: target.programs.major_version,
            definition_digest: definitions.digest,
            file_nodes: definitions.file_nodes,
            table_versions,
            settings,
            applied: AppliedState {
                position: slot.position,
                last_commit: Some(CommitId {
                    position: slot.position,
                    time: std::time::UNIX_EPOCH,
                }),
                ..AppliedState::default()
            },
            wal_identity,
            log_segment: None,
        };
        Self::new(builder, source, state, &schema, target, storage)
    }

    /// Continues from where [`stop`](Self::stop) left the follower, if it did. Also returns the
    /// timestamp of the generation whose change log it continues. Dropping the future can lose the
    /// follower, and cancelling `stop` does not.
    pub(crate) async fn resume(
        builder: &SnapshotBuilder,
        stop: &CancellationToken,
    ) -> Result<Option<(Self, Option<Timestamp>)>> {
        let directory = builder.store.get_follower_directory();
        let state_path = directory.join(STATE_FILE);
        let Ok(encoded) = std::fs::read(&state_path) else { return Ok(None) };
        let source = Source::new(&builder.config)?;
        let read_production = async {
            let programs = builder.select_programs(&source).await?;
            let tables = read_tables(builder, &SourceView::open(&source, None).await?).await?;
            Result::<_>::Ok((programs, tables))
        };
        let result = stop.run_until_cancelled(read_production).await;
        let (programs, (schema, table_versions)) = result.ok_or(SnapshotError::Cancelled)??;
        let slot_name = &builder.store.read_slot_name(&builder.config)?;
        let state = serde_json::from_slice(&encoded).ok().filter(|state: &State| {
            (1..=STATE_FORMAT_VERSION).contains(&state.format_version)
                && !state.applied.is_uncertain
                && *slot_name == builder.config.snapshot.slot_name
                && state.table_versions == table_versions
                && (state.fingerprint, state.major_version)
                    == (builder.masker.fingerprint(), programs.major_version)
        });
        let Some(state) = state else { return Ok(None) };
        builder.store.create_slot_marker(&builder.config.snapshot.slot_name)?;
        std::fs::remove_file(&state_path)
            .and_then(|()| flush_path(&directory))
            .describe_path("remove", &state_path)?;
        let storage = OwnedDirectory::adopt(directory);
        let mut target = start_target(builder, &source, programs, storage.path()).await?;
        target.restart_as_follower().await?;
        let log_segment = state.log_segment;
        let mut follower = Self::new(builder, source, state, &schema, target, storage)?;
        // The schema or the release may have changed meanwhile.
        follower.schema_check = Some(tokio::spawn(follower.read_definitions()));
        Ok(Some((follower, log_segment)))
    }

    fn new(
        builder: &SnapshotBuilder,
        source: Source,
        mut state: State,
        schema: &DatabaseSchema,
        target: Target,
        storage: OwnedDirectory,
    ) -> Result<Self> {
        let tables = select_tables(&builder.config, schema)?;
        let root_names: BTreeSet<_> = tables.iter().map(|table| &table.root_name).collect();
        let log =
            state.log_segment.take().map(|segment| builder.store.open_change_log_writer(segment));
        Ok(Self {
            builder: builder.clone(),
            source,
            masker: Arc::new(Mutex::new(ChangeMasker::new(schema, &tables, &builder.masker))),
            applier: Applier::new(state.applied.clone(), log.transpose()?),
            logged_tables: root_names
                .iter()
                .map(|name| (name.schema.clone(), name.name.clone()))
                .collect(),
            state,
            session: None,
            is_disconnected: false,
            stall: None,
            schema_checked_at: Instant::now(),
            schema_check: None,
            target,
            storage,
        })
    }

    /// Whether overlays get no changes until the next generation.
    pub(crate) fn is_log_interrupted(&self) -> bool {
        !self.applier.has_log()
    }

    /// Applies changes while `future` runs. The first result is an error only if the follower has
    /// diverged, which ends its log at once.
    pub(crate) async fn follow_during<T>(
        &mut self,
        future: impl Future<Output = T>,
    ) -> (Result<()>, T) {
        let stop = CancellationToken::new();
        let run_future = async {
            let _stop_guard = stop.drop_guard_ref();
            future.await
        };
        let follow = async { self.follow(&stop).await.inspect_err(|_| self.applier.end_log()) };
        tokio::join!(follow, run_future)
    }

    /// Applies changes until `stop` is cancelled, and reconnects meanwhile.
    async fn follow(&mut self, stop: &CancellationToken) -> Result<()> {
        loop {
            let result = match self.apply_changes(&StopCondition::Cancelled(stop)).await {
                Ok(()) => self.poll_schema_check().await,
                Err(error) => Err(self.check_stall(error).await),
            };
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

    /// Returns `error`, or a divergence if reconnecting does not get past it.
    async fn check_stall(&mut self, error: SnapshotError) -> SnapshotError {
        // An outage of production or of the cluster ends by itself.
        if !matches!(error, SnapshotError::Database(_) | SnapshotError::Connect { .. })
            || self.source.connect().await.is_err()
        {
            self.stall = None;
            return error;
        }
        let progress = (self.applier.applied.position, self.applier.complete_through);
        self.stall.take_if(|stall| stall.0 != progress);
        match self.stall.get_or_insert((progress, Instant::now())).1.elapsed() > STALL_TIMEOUT {
            true => {
                SnapshotError::Diverged(format!("it has failed for {STALL_TIMEOUT:?}: {error}"))
            }
            false => error,
        }
    }

    async fn apply_changes(&mut self, stop: &StopCondition<'_>) -> Result<()> {
        let mut session = match self.session.take() {
            Some(session) => session,
            None => self.open_session().await?,
        };
        session.apply_changes(&self.masker, &mut self.applier, stop).await?;
        self.session = Some(session);
        Ok(())
    }

    async fn open_session(&mut self) -> Result<Session> {
        self.applier.connect(&self.target).await?;
        let (slot_name, position) =
            (&self.builder.config.snapshot.slot_name, self.applier.applied.position);
        let mut connection = self.source.connect_for_replication().await?;
        let identity = connection.identify_system().await?;
        // A promoted standby can have the slot and lack transactions that the follower has.
        if *self.state.wal_identity.get_or_insert_with(|| identity.clone()) != identity {
            return Err(create_restore_error());
        }
        let client = self.source.connect().await?;
        let confirmed_position = slot::read_confirmed_position(&client, slot_name).await?;
        // The server would skip what somebody else has consumed.
        let Some(confirmed_position) = confirmed_position.filter(|&it| it <= position) else {
            return Err(SnapshotError::Diverged(format!(
                "the replication slot {slot_name} is lost"
            )));
        };
        let last_commit = self.applier.applied.last_commit;
        let start = if last_commit.is_some() { confirmed_position } else { position };
        let sampler = Sampler::start(&self.builder, &self.source).await?;
        let version_checker = VersionChecker::create(client, &self.state.table_versions).await?;
        connection.start_streaming(slot_name, start, false).await?;
        let overlap = Overlap::new(start, position, last_commit);
        Session::create(connection, sampler, version_checker, overlap, position).await
    }

    /// Starts a schema check if one is due, and evaluates one that has ended.
    async fn poll_schema_check(&mut self) -> Result<()> {
        if let Some(task) = self.schema_check.take_if(|task| task.is_finished()) {
            self.schema_checked_at = Instant::now();
            return self
                .check_definitions(task.await.expect("a schema check does not panic")?)
                .await;
        }
        let interval =
            self.builder.config.snapshot.get_min_interval().min(MAX_SCHEMA_CHECK_INTERVAL);
        if self.schema_check.is_none() && self.schema_checked_at.elapsed() >= interval {
            self.schema_check = Some(tokio::spawn(self.read_definitions()));
        }
        Ok(())
    }

    fn read_definitions(&self) -> impl Future<Output = Result<Definitions>> + use<> {
        let (builder, source, programs) =
            (self.builder.clone(), self.source.clone(), self.target.programs.clone());
        let followed_identity = self.state.wal_identity.clone();
        async move {
            // After a switchover, the open stream can still come from the former primary. Production may
            // have no WAL sender to spare for this connection, which must not prevent the schema check.
            if let Some(followed_identity) = followed_identity
                && let Ok(mut connection) = source.connect_for_replication().await
                && connection.identify_system().await? != followed_identity
            {
                return Err(create_restore_error());
            }
            Definitions::read(&builder, &SourceView::open(&source, None).await?, &programs).await
        }
    }

    async fn check_definitions(&mut self, definitions: Definitions) -> Result<()> {
        let diverge = |reason: &str| Err(SnapshotError::Diverged(reason.into()));
        let Definitions { digest, file_nodes } = definitions;
        if digest != self.state.definition_digest {
            return diverge("production's schema has changed");
        }
        if !file_nodes.keys().eq(self.state.file_nodes.keys()) {
            return diverge("the set of copied tables has changed");
        }
        if file_nodes != self.state.file_nodes {
            // A truncation changes the file node too, and is in the stream. So are the rows of a
            // rewrite that follows it.
            self.catch_up().await?;
            let truncated_tables = &self.applier.applied.truncated_tables;
            let mut changed_tables =
                file_nodes.iter().filter(|(oid, node)| self.state.file_nodes[oid] != **node);
            if !changed_tables.all(|(oid, _)| truncated_tables.contains(oid)) {
                return diverge("production has rewritten a table");
            }
            // A table that was truncated again after the check must stay in the set.
            let current_nodes = self.read_file_nodes().await?;
            self.applier
                .applied
                .truncated_tables
                .retain(|oid| current_nodes.get(oid) != file_nodes.get(oid));
            self.state.file_nodes = file_nodes;
        }
        Ok(())
    }

    async fn read_file_nodes(&self) -> Result<BTreeMap<u32, u32>> {
        let view = SourceView::open(&self.source, None).await?;
        list_file_nodes(&self.builder, &DatabaseSchema::read(&view.client).await?)
    }

    /// Applies what production has committed so far.
    async fn catch_up(&mut self) -> Result<()> {
        let stop = StopCondition::CaughtUp(Instant::now());
        match self.apply_changes(&stop).await {
            // The session may have been idle for longer than the server allows.
            Err(SnapshotError::Database(_)) => self.apply_changes(&stop).await,
            result => result,
        }
    }

    /// Catches up and copies the cluster. It keeps following for all but a moment.
    pub(crate) async fn copy_cluster(&mut self) -> Result<ClusterCopy> {
        let backup = Backup::connect(&self.target).await;
        let backup = backup
            .map_err(|error| SnapshotError::Diverged(format!("its server has failed: {error}")))?;
        // The copy would otherwise have to replay the WAL of a backlog.
        self.catch_up().await?;
        let (result, partial) =
            self.follow_during(backup.copy_data(self.builder.store.clone())).await;
        let partial = result.and(partial)?;

        self.schema_check.take().inspect(JoinHandle::abort);
        self.schema_checked_at = Instant::now();
        let (result, definitions) = self.follow_during(self.read_definitions()).await;
        self.check_definitions(result.and(definitions)?).await?;
        let triggers = list_triggers(&self.target.connect().await?).await;
        let triggers = triggers.describe_sql("list the follower's triggers")?;
        self.catch_up().await?;
        // Read after the last commit was applied, so a request that starts later has no write here.
        let timestamp = self.builder.read_clock().await?;
        let end = backup.stop().await?;
        self.applier.start_segment(&self.builder.store, timestamp)?;

        let (result, partial) = self.follow_during(backup.copy_wal(partial, end)).await;
        Ok(ClusterCopy {
            partial: result.and(partial)?,
            programs: self.target.programs.clone(),
            settings: self.state.settings.clone(),
            timestamp,
            change_log: ChangeLogDescription { tables: self.logged_tables.clone(), triggers },
        })
    }

    /// Stops the cluster and keeps it, and the slot, for [`resume`](Self::resume).
    pub(crate) async fn stop(mut self) -> Result<()> {
        self.session = None;
        self.applier.disconnect().await?;
        self.target.stop().await?;
        let Self { target, storage, mut state, mut applier, .. } = self;
        drop(target);
        run_blocking(move || {
            state.log_segment = applier.pause_log()?;
            (state.format_version, state.applied) = (STATE_FORMAT_VERSION, applier.applied);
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

async fn read_tables(
    builder: &SnapshotBuilder,
    view: &SourceView,
) -> Result<(DatabaseSchema, TableVersions)> {
    let schema = DatabaseSchema::read(&view.client).await?;
    let tables = select_tables(&builder.config, &schema)?;
    let versions = read_table_versions(&view.client, &schema, &tables).await?;
    Ok((schema, versions))
}

fn list_file_nodes(
    builder: &SnapshotBuilder,
    schema: &DatabaseSchema,
) -> Result<BTreeMap<u32, u32>> {
    Ok(select_tables(&builder.config, schema)?
        .iter()
        .map(|table| (table.oid, table.file_node))
        .collect())
}

fn flush_path(path: &Path) -> std::io::Result<()> {
    std::fs::File::open(path)?.sync_all()
}
