//! Follows one database through its replication slot.

mod migrate;
mod partitions;
mod schema;
mod script;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use shadowtee_capture::Timestamp;
use shadowtee_database::replication::{Lsn, ReplicationConnection};
use shadowtee_database::{
    ChangeLogDescription, ChangeLogWriter, DatabaseError, Programs, SqlContext, list_triggers,
};
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;

use self::schema::Definitions;
pub(super) use self::schema::SourceTables;
use super::applier::{AppliedState, Applier};
use super::changes::ChangeMasker;
use super::confirmation::{self, Confirmation};
use super::history::{SchemaHistory, Step};
use super::overlap::{CommitId, Overlap, create_restore_error};
use super::sampler::Sampler;
use super::session::{Session, StopCondition};
use super::state::{MIN_OBJECTS_VERSION, STATE_FORMAT_VERSION, State};
use super::table_versions::VersionChecker;
use super::{slot, slot_records};
use crate::build::{SourceView, Target, TargetDatabase, select_tables};
use crate::error::{Result, SnapshotError};
use crate::schema::{DatabaseSchema, Table};
use crate::{SnapshotBuilder, Source, list_follow_problems};

const RECONNECT_INTERVAL: Duration = Duration::from_secs(1);
/// A stream that has failed at one position for this long is reported, and checked for a permanent cause.
/// Production takes up to 10 s to release the slot of a broken connection.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);

/// Creates the slot of the database of `builder`, and copies its tables into `target`.
pub(super) async fn load_database(
    builder: &SnapshotBuilder,
    target: &mut Target,
) -> Result<(State, SourceTables)> {
    let source = Source::new(&builder.config)?;
    let mut connection = source.connect_for_replication().await?;
    let wal_identity = Some(connection.identify_system().await?);
    slot_records::add_record(&builder.store, &builder.config, &wal_identity)?;
    confirmation::forget_position(&builder.store);
    let slot = connection.create_slot(&builder.config.snapshot.slot_name, false).await?;
    confirmation::record_position(&builder.store, slot.position);
    let view = SourceView::open(&source, Some(&slot.snapshot_name)).await?;
    drop(connection);
    let definitions = Definitions::read(builder, &view, &target.programs).await?;
    let tables = SourceTables::read(builder, &view).await?;
    target.database_name = source.database_name().into();
    let settings = builder.load_database(view, target).await?;
    // Each generation then vacuums only the pages that have changed.
    target.vacuum(builder.config.snapshot.stream_count).await?;
    let last_commit = Some(CommitId { position: slot.position, time: std::time::UNIX_EPOCH });
    let state = State {
        format_version: STATE_FORMAT_VERSION,
        fingerprint: builder.masker.fingerprint(),
        major_version: target.programs.major_version,
        definition_digest: definitions.digest,
        file_nodes: definitions.file_nodes,
        table_versions: tables.versions.clone(),
        settings,
        applied: AppliedState { position: slot.position, last_commit, ..AppliedState::default() },
        wal_identity,
        log_segment: None,
        log_segment_index: 0,
        further_states: BTreeMap::new(),
        objects: Some(definitions.objects),
        layout_digest: Some(tables.compute_layout_digest()),
        history: SchemaHistory::default(),
        slot_records: Vec::new(),
    };
    Ok((state, tables))
}

/// A series of failures of the stream between which nothing was applied.
struct Stall {
    /// What had been applied.
    progress: (Lsn, Timestamp),
    started_at: Instant,
    last_error: String,
    /// When the cause was last checked, or else `started_at`.
    checked_at: Instant,
}

pub(super) struct DatabaseStream {
    builder: SnapshotBuilder,
    source: Source,
    state: State,
    masker: Arc<Mutex<ChangeMasker>>,
    applier: Applier,
    /// The columns of each logged table, by its schema and name.
    logged_tables: BTreeMap<(String, String), Vec<String>>,
    /// Whether `masker` is for a schema that the follower may not have.
    needs_migration: bool,
    /// The deferred drops that the next migration makes at once, because a change does not fit without them.
    abandoned_steps: BTreeSet<Step>,
    session: Option<Session>,
    /// Whether the current outage has been logged.
    is_disconnected: bool,
    stall: Option<Stall>,
    /// Whether another process has saved its state, and no schema check has passed since.
    is_unverified: bool,
    schema_checked_at: Instant,
    /// Runs beside the stream, which a large schema would hold up.
    schema_check: Option<JoinHandle<Result<Definitions>>>,
    /// Why the database no longer has production's content.
    divergence: Option<String>,
    target: TargetDatabase,
    programs: Programs,
}

impl DatabaseStream {
    pub(super) fn new(
        builder: &SnapshotBuilder,
        mut state: State,
        tables: &SourceTables,
        target: &Target,
        log: Option<ChangeLogWriter>,
    ) -> Result<Self> {
        let source = Source::new(&builder.config)?;
        // Its digests are not comparable. Its release had another masking algorithm, so the first check reloads.
        state.objects.take_if(|_| state.format_version < MIN_OBJECTS_VERSION);
        let has_changed = state.layout_digest != Some(tables.compute_layout_digest())
            || state.table_versions != tables.versions
            || !state.history.transition.is_empty();
        let mut stream = Self {
            needs_migration: state.objects.is_some() && has_changed,
            abandoned_steps: BTreeSet::new(),
            builder: builder.clone(),
            target: target.select_database(source.database_name()),
            programs: target.programs.clone(),
            source,
            masker: Arc::default(),
            applier: Applier::new(state.applied.clone(), log),
            logged_tables: BTreeMap::new(),
            state: State { format_version: STATE_FORMAT_VERSION, log_segment: None, ..state },
            session: None,
            is_disconnected: false,
            stall: None,
            is_unverified: false,
            schema_checked_at: Instant::now(),
            schema_check: None,
            divergence: None,
        };
        stream.load_tables(tables);
        Ok(stream)
    }

    /// Masks the changes that follow as those of `schema`.
    fn load_tables(&mut self, SourceTables { schema, .. }: &SourceTables) {
        let (mut tables, history) =
            (select_tables(&self.builder.config, schema), &self.state.history);
        tables.retain(|table| !history.detached_oids.contains(&table.oid));
        self.masker.lock().load_tables(schema, &tables, &self.builder.masker, history);
        let describe = |table: &&Table| {
            let columns = table.columns.iter().map(|column| column.name.clone()).collect();
            ((table.root_name.schema.clone(), table.root_name.name.clone()), columns)
        };
        self.logged_tables = tables.iter().map(describe).collect();
    }

    /// Like [`new`](Self::new), for a state that was saved earlier.
    pub(super) fn resume(
        builder: &SnapshotBuilder,
        state: State,
        tables: &SourceTables,
        target: &Target,
        log: Option<ChangeLogWriter>,
    ) -> Result<Self> {
        confirmation::record_position(&builder.store, state.applied.position);
        let mut stream = Self::new(builder, state, tables, target, log)?;
        stream.log_context();
        stream.is_unverified = true;
        // The schema or the release may have changed meanwhile.
        stream.schema_check = Some(tokio::spawn(stream.read_definitions()));
        Ok(stream)
    }

    /// Returns what a successor needs besides the applied position.
    fn encode_context(&mut self) -> Bytes {
        self.state.slot_records = slot_records::list_records(&self.builder.store);
        self.state.encode()
    }

    /// The log must have been waited for.
    fn log_context(&mut self) {
        let context = self.encode_context();
        self.applier.log_context(context);
    }

    pub(super) fn is_unverified(&self) -> bool {
        self.is_unverified
    }

    /// Returns the last error of a stream that has applied nothing for `STALL_TIMEOUT`.
    pub(super) fn describe_stall(&self) -> Option<String> {
        let stall = self.stall.as_ref().filter(|it| it.progress == self.get_progress())?;
        (stall.started_at.elapsed() > STALL_TIMEOUT).then(|| self.add_name(&stall.last_error))
    }

    fn get_progress(&self) -> (Lsn, Timestamp) {
        (self.applier.applied.position, self.applier.complete_through)
    }

    fn add_name(&self, reason: &str) -> String {
        self.get_name().map(|name| format!("in {name}, ")).unwrap_or_default() + reason
    }

    pub(super) fn get_name(&self) -> Option<String> {
        self.builder.config.name.clone()
    }

    pub(super) fn get_settings(&self) -> BTreeMap<String, String> {
        self.state.settings.clone()
    }

    pub(super) fn get_log_timestamp(&self) -> Option<Timestamp> {
        self.applier.get_log_timestamp()
    }

    pub(super) fn is_log_interrupted(&self) -> bool {
        !self.applier.has_log()
    }

    pub(super) fn is_generation_outdated(&self) -> bool {
        self.state.history.is_generation_outdated
    }

    pub(super) fn is_generation_incompatible(&self) -> bool {
        self.state.history.is_generation_incompatible
    }

    pub(super) fn check_divergence(&self) -> Result<()> {
        self.divergence.clone().map_or(Ok(()), |reason| Err(SnapshotError::Diverged(reason)))
    }

    /// Decides what `result` means for the log. A divergence ends it. After a failure of the follower itself, the
    /// next epoch continues it, unless a healthy server has failed twice at one change. Any other error is retried.
    pub(super) fn record_divergence<T>(&mut self, result: Result<T>) -> Result<T> {
        let reason = match &result {
            _ if self.divergence.is_some() => return result,
            Err(SnapshotError::Diverged(reason)) => self.add_name(reason),
            Err(SnapshotError::FollowerFailed { cause, is_server_healthy: true })
                if self.record_statement_failure(cause) =>
            {
                self.add_name(&format!("a change has failed again after a rebuild: {cause}"))
            }
            Err(SnapshotError::FollowerFailed { cause, .. }) => {
                let reason = self.add_name(&format!("its server has failed: {cause}"));
                if self.applier.has_log() {
                    self.builder
                        .store
                        .abandon_change_log(format_args!("the follower is lost: {reason}"));
                }
                reason
            }
            _ => return result,
        };
        self.divergence = Some(reason);
        self.applier.end_log();
        result
    }

    /// Returns whether the previous follower has failed at the same change with `cause`.
    fn record_statement_failure(&self, cause: &str) -> bool {
        let position = self.applier.applied.position;
        let failure = (position, cause.to_owned());
        let previous = self.builder.store.replace_statement_failure(self.get_name(), failure);
        // A change of the schema has no position: the stream advances until the first schema check finds it.
        previous.is_some_and(|(previous_position, previous_cause)| {
            previous_cause == cause && (previous_position == position || self.is_unverified)
        })
    }

    /// Applies changes until `stop` is cancelled, and reconnects meanwhile. Only the follower's loss is an error.
    pub(super) async fn follow(&mut self, stop: &CancellationToken) -> Result<()> {
        self.check_divergence()?;
        loop {
            let result = match self.apply_changes(&StopCondition::Cancelled(stop)).await {
                Ok(()) => Box::pin(self.poll_schema_check()).await,
                Err(error) => Err(self.check_stall(error).await),
            };
            match result {
                Ok(()) | Err(SnapshotError::Diverged(_) | SnapshotError::FollowerFailed { .. }) => {
                    (self.is_disconnected, self.stall) = (false, None);
                    return self.record_divergence(result);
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

    /// Returns `error`, or a divergence if production cannot decode a change or no longer meets a precondition.
    async fn check_stall(&mut self, error: SnapshotError) -> SnapshotError {
        // An outage of the cluster has problems of its own in `status`.
        if error.is_follower_lost()
            || matches!(error, SnapshotError::UnconfirmedPolicy | SnapshotError::Clock(_))
        {
            self.stall = None;
            return error;
        }
        let (progress, now) = (self.get_progress(), Instant::now());
        self.stall.take_if(|stall| stall.progress != progress);
        let stall = Stall { progress, started_at: now, checked_at: now, last_error: String::new() };
        let stall = self.stall.get_or_insert(stall);
        stall.last_error = error.to_string();
        if now - stall.checked_at <= STALL_TIMEOUT {
            return error;
        }
        stall.checked_at = now;
        let problem = match error {
            SnapshotError::Database(DatabaseError::Decoding(_)) => Some(error.to_string()),
            _ => {
                let problems = list_follow_problems(&self.builder.config, &self.builder.masker);
                problems.await.unwrap_or_default().into_iter().next()
            }
        };
        problem.map_or(error, |problem| {
            SnapshotError::Diverged(format!("it has failed for {STALL_TIMEOUT:?}: {problem}"))
        })
    }

    async fn apply_changes(&mut self, stop: &StopCondition<'_>) -> Result<()> {
        if self.needs_migration {
            Box::pin(self.migrate_schema(None)).await?;
        }
        loop {
            let mut session = match self.session.take() {
                Some(session) => session,
                None => self.open_session().await?,
            };
            match session.apply_changes(&self.masker, &mut self.applier, stop).await {
                Err(SnapshotError::SchemaChanged(conflict)) => {
                    drop(session);
                    Box::pin(self.migrate_schema(Some(conflict))).await?;
                }
                result => return result.map(|()| self.session = Some(session)),
            }
        }
    }

    /// Fails unless the server of `connection` has every transaction that the follower has applied.
    async fn check_timeline(&mut self, connection: &mut ReplicationConnection) -> Result<()> {
        let identity = connection.identify_system().await?;
        let followed = self.state.wal_identity.get_or_insert_with(|| identity.clone());
        if *followed == identity {
            return Ok(());
        }
        // A promoted standby can have the slot and lack transactions that the follower has.
        let (applied, is_related) = (&mut self.applier.applied, followed.system == identity.system);
        let end = match is_related {
            true => connection.find_timeline_end(&identity.timeline, &followed.timeline).await?,
            false => None,
        };
        let end =
            end.filter(|&end| applied.last_commit.is_some_and(|commit| commit.position <= end));
        applied.position = applied.position.min(end.ok_or_else(create_restore_error)?);
        *followed = identity;
        self.applier.wait_for_log().await;
        self.log_context();
        Ok(())
    }

    async fn open_session(&mut self) -> Result<Session> {
        self.applier.connect(&self.target).await?;
        // A node that has lost its assignment stops here, and does not take the slot for lost.
        let sampler = Sampler::start(&self.builder, &self.source).await?;
        let mut connection = self.source.connect_for_replication().await?;
        self.check_timeline(&mut connection).await?;
        let (slot_name, position) =
            (&self.builder.config.snapshot.slot_name, self.applier.applied.position);
        let client = self.source.connect().await?;
        let confirmed_position = slot::read_confirmed_position(&client, slot_name).await?;
        // The server would skip what somebody else has consumed.
        let Some(confirmed_position) = confirmed_position.filter(|&it| it <= position) else {
            return Err(slot::create_loss_error(slot_name));
        };
        let last_commit = self.applier.applied.last_commit;
        let start = if last_commit.is_some() { confirmed_position } else { position };
        let version_checker = VersionChecker::create(client, &self.state).await?;
        connection.start_streaming(slot_name, start, false).await?;
        let overlap = Overlap::new(start, position, last_commit);
        let confirmation = Confirmation::new(self.builder.store.clone());
        Session::create(connection, sampler, version_checker, overlap, confirmation, position).await
    }

    /// Applies what production has committed so far.
    pub(super) async fn catch_up(&mut self) -> Result<()> {
        self.check_divergence()?;
        let stop = StopCondition::CaughtUp(Instant::now());
        let result = match self.apply_changes(&stop).await {
            // The session may have been idle for longer than the server allows.
            Err(SnapshotError::Database(_) | SnapshotError::Promoted) => {
                self.apply_changes(&stop).await
            }
            result => result,
        };
        self.record_divergence(result)
    }

    /// Returns what the log of a generation with the follower's current schema covers.
    pub(super) async fn describe_log(&self) -> Result<ChangeLogDescription> {
        let triggers = list_triggers(&self.target.connect().await?).await;
        let triggers = triggers.describe_sql("list the follower's triggers")?;
        let (tables, columns) = self.logged_tables.clone().into_iter().unzip();
        Ok(ChangeLogDescription { tables, columns, triggers })
    }

    /// Continues the log in the segment of the generation at `timestamp`, which has all that is applied.
    pub(super) fn start_segment(&mut self, timestamp: Timestamp) -> Result<()> {
        let history = &mut self.state.history;
        history.is_generation_outdated = !history.transition.deferred_steps.is_empty();
        history.is_generation_incompatible = false;
        let context = self.encode_context();
        self.applier.start_segment(&self.builder.store, timestamp, context)
    }

    pub(super) async fn disconnect(&mut self) -> Result<()> {
        self.session = None;
        self.check_divergence()?;
        self.applier.disconnect().await
    }

    /// Flushes the log to disk. Returns the database's name and what the state file needs.
    pub(super) fn pause(mut self) -> Result<(Option<String>, State)> {
        let (segment, name) = (self.applier.pause_log()?, self.get_name());
        let (log_segment, index) =
            segment.map(|segment| (segment.timestamp, segment.index)).unzip();
        let (applied, log_segment_index) = (self.applier.applied, index.unwrap_or(0));
        Ok((name, State { applied, log_segment, log_segment_index, ..self.state }))
    }
}

fn list_file_nodes(builder: &SnapshotBuilder, schema: &DatabaseSchema) -> BTreeMap<u32, u32> {
    select_tables(&builder.config, schema)
        .iter()
        .map(|table| (table.oid, table.file_node))
        .collect()
}
