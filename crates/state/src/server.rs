//! The handle of a state server, and the thread that runs it.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use futures::future::{OptionFuture, join};
use parking_lot::Mutex;
use shadowtee_capture::{RowChange, TableSchema, Timestamp};
use shadowtee_database::{
    ChangeLogDescription, ConnectionCount, DatabaseImage, FoundRows, MigrationEffect, RowLookup,
    ServerMonitor, ShadowDatabase,
};
use shadowtee_overlay::OwnedDirectory;
use shadowtee_sandbox::Sandbox;
use tokio::sync::{OnceCell, oneshot};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::branch::BranchKind;
use crate::error::Result;
use crate::follower::Follower;
use crate::private::PrivateBranch;
use crate::shared::{ServerProcess, SharedBranch, SharedServer};
use crate::{Branch, ChangeHistory, Coverage, HistoryHold, StateError, StateServerSpec};

/// A server that does not answer for this long is replaced.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(15);

/// Production's recent states on one image, for all threads of a worker.
///
/// Clones share the server. After the last clone and branch have been dropped, its own thread stops it
/// and deletes its files.
#[derive(Clone)]
pub struct StateServer {
    handle: Arc<Handle>,
    has_private_branches: bool,
}

struct Handle {
    spec: StateServerSpec,
    follower: Arc<Follower>,
    /// Absent if every branch is private.
    shared: Option<Arc<SharedServer>>,
    _shared_usage: Option<Arc<Usage>>,
    /// One for each running PostgreSQL.
    usages: Mutex<Vec<Weak<Usage>>>,
    private_branch_count: AtomicUsize,
    false_values: OnceCell<Vec<RowChange>>,
    /// When [`StateServer::confirm_health`] began its last successful connection. It is locked during one.
    probed_at: tokio::sync::Mutex<Option<Instant>>,
    _shutdown: DropGuard,
}

/// Measures one PostgreSQL against its quota.
pub(crate) struct Usage {
    monitor: ServerMonitor,
    max_size: u64,
}

impl Usage {
    pub async fn measure(monitor: &ServerMonitor, spec: &StateServerSpec) -> Result<Arc<Self>> {
        let max_size = monitor.get_size().await?.saturating_add(spec.image.quota_bytes());
        Ok(Arc::new(Self { monitor: monitor.clone(), max_size }))
    }
}

/// The result of [`StateServer::take_statistics`]. It includes the open private databases.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ServerStatistics {
    /// The services' connections since the last call.
    pub connection_counts: Vec<ConnectionCount>,
    /// Whether an overlay has grown by more than `database.overlay_quota`.
    pub is_over_quota: bool,
}

impl StateServer {
    /// Starts the server. Fails with [`StateError::Unsupported`] if its release cannot have branches.
    pub async fn start(spec: StateServerSpec) -> Result<Self> {
        Self::start_thread(spec, true).await
    }

    /// Only reads the change log. Each of its branches is a private database.
    pub async fn start_without_branches(spec: StateServerSpec) -> Result<Self> {
        Self::start_thread(spec, false).await
    }

    async fn start_thread(mut spec: StateServerSpec, has_branches: bool) -> Result<Self> {
        spec.directory = std::path::absolute(&spec.directory)?;
        spec.change_log = spec.change_log.filter(|_| !spec.image.list_followed_names().is_empty());
        let describe = |_| ChangeLogDescription {
            tables: spec.image.list_logged_tables(),
            ..Default::default()
        };
        let history = ChangeHistory::new(
            spec.generation_timestamp,
            spec.change_log.as_ref().map(describe).as_ref(),
        );
        let (follower, shutdown) = (Arc::new(Follower::new(history)), CancellationToken::new());
        let (sender, receiver) = oneshot::channel();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let arguments = (spec.clone(), follower.clone(), shutdown.clone());
        std::thread::Builder::new().name("state-server".into()).spawn(move || {
            let (spec, follower, shutdown) = arguments;
            runtime.block_on(run_server(&spec, &follower, has_branches, sender, &shutdown));
        })?;
        let _shutdown = shutdown.drop_guard();
        let error = |_| StateError::Failed("the state server's thread has panicked".into());
        let shared = receiver.await.map_err(error)??;
        let usage = match &shared {
            Some(server) => Some(Usage::measure(&server.monitor, &spec).await?),
            None => None,
        };
        let handle = Arc::new(Handle {
            spec,
            follower,
            shared,
            usages: Mutex::new(usage.iter().map(Arc::downgrade).collect()),
            _shared_usage: usage,
            private_branch_count: AtomicUsize::new(0),
            false_values: OnceCell::new(),
            probed_at: Default::default(),
            _shutdown,
        });
        Ok(Self { handle, has_private_branches: !has_branches })
    }

    /// Returns a handle of the same server, each of whose branches is a whole PostgreSQL in the executor's
    /// sandbox. That executes what a branch reports as unsupported.
    ///
    /// - It keeps the DDL that the service executes as it starts.
    /// - A reset after further DDL or a truncation fails with [`StateError::Irreversible`].
    /// - It ignores `generated_keys`, and an `early_view` is unavailable.
    /// - It does not observe reads, so it reports no statement, every logged table and only its own state.
    /// - [`Branch::has_open_write`] is as of the last call of [`Branch::take_commits`].
    pub fn to_private(&self) -> Self {
        Self { handle: self.handle.clone(), has_private_branches: true }
    }

    /// The image that has state 0.
    pub fn image(&self) -> &DatabaseImage {
        &self.handle.spec.image
    }

    pub(crate) fn false_values(&self) -> &OnceCell<Vec<RowChange>> {
        &self.handle.false_values
    }

    /// Keeps the states from the time `from` on available. Returns `None` if they are gone. The states
    /// before the oldest hold are removed, so add a hold before waiting for the history.
    pub fn hold_history(&self, from: Timestamp) -> Option<HistoryHold> {
        self.handle.follower.holds.add_hold(from)
    }

    /// Reads the log until the history has every transaction `through` that time, the log ends, or nothing
    /// has progressed for 10 s. Cancel safe.
    pub async fn wait_for_history(&self, through: Timestamp) -> Result<Coverage> {
        let coverage = self.handle.follower.wait_for_history(through).await;
        self.check_health().map(|()| coverage)
    }

    /// Calls `read` while the history cannot change.
    pub fn read_history<T>(&self, read: impl FnOnce(&ChangeHistory) -> T) -> T {
        self.handle.follower.read_history(read)
    }

    /// Whether [`Self::find_rows`] can read `table`. A server without branches cannot read any.
    pub fn has_table(&self, table: &TableSchema) -> bool {
        self.handle.shared.as_ref().is_some_and(|server| server.find_catalog(table).is_some())
    }

    /// Executes `lookup` on the newest state. One that times out, or does not fit its table, finds nothing.
    pub async fn find_rows(&self, lookup: &RowLookup<'_>) -> Result<FoundRows> {
        let Some(server) = &self.handle.shared else { return Ok(Vec::new()) };
        let state = self.read_history(ChangeHistory::last_state);
        self.check_result(server.find_rows(lookup, state).await).await
    }

    /// Serves a new branch at production's addresses in `sandbox`, which must have the certificate
    /// authority of [`StateServerSpec::sandbox`]. Until its first reset, it has the oldest state.
    pub async fn open_branch(&self, sandbox: &Sandbox) -> Result<Branch> {
        let kind = match self.handle.shared.as_ref().filter(|_| !self.has_private_branches) {
            Some(server) => {
                let first_state = self.read_history(ChangeHistory::first_state);
                let result = SharedBranch::open(server, sandbox, first_state).await;
                BranchKind::Shared(self.check_result(result).await?)
            }
            None => {
                let branch = self.start_private_database(sandbox).await?;
                BranchKind::Private(RefCell::new(Rc::new(branch)))
            }
        };
        Ok(Branch::new(kind, self.clone()))
    }

    pub(crate) async fn start_private_database(&self, sandbox: &Sandbox) -> Result<PrivateBranch> {
        let Handle { spec, follower, private_branch_count, .. } = &*self.handle;
        let number = private_branch_count.fetch_add(1, Ordering::Relaxed);
        let directory = spec.directory.join(format!("private-{number}"));
        let branch = PrivateBranch::start(spec, follower.clone(), sandbox, &directory).await?;
        let mut usages = self.handle.usages.lock();
        usages.retain(|usage| usage.strong_count() > 0);
        usages.push(Arc::downgrade(&branch.usage));
        Ok(branch)
    }

    /// It walks directories, so call it every few seconds at most.
    pub async fn take_statistics(&self) -> Result<ServerStatistics> {
        let usages = Vec::from_iter(self.handle.usages.lock().iter().filter_map(Weak::upgrade));
        let mut statistics = ServerStatistics::default();
        for usage in usages {
            statistics.is_over_quota |= usage.monitor.get_size().await? > usage.max_size;
            statistics.connection_counts.extend(usage.monitor.take_connection_counts());
        }
        Ok(statistics)
    }

    /// Fails once a failure of the shared server or its disk has been noticed. It must then be replaced.
    pub fn check_health(&self) -> Result<()> {
        self.handle.shared.as_deref().map_or(Ok(()), SharedServer::check_health)
    }

    /// Fails if a service can have noticed that a process of the shared server was killed, so call it before
    /// committing verdicts. It also waits for the server to accept a connection, unless the server has accepted
    /// one within `max_probe_age`. A connection takes several milliseconds of CPU time.
    pub async fn confirm_health(&self, max_probe_age: Duration) -> Result<()> {
        let Some(server) = &self.handle.shared else { return Ok(()) };
        let (called_at, mut probed_at) = (Instant::now(), self.handle.probed_at.lock().await);
        // The postmaster logs any other process's death before it ends the services' connections.
        self.check_result(Ok(())).await?;
        let is_recent = |time| called_at.checked_duration_since(time) < Some(max_probe_age);
        if probed_at.is_some_and(is_recent) && !server.has_killed_process() {
            return Ok(());
        }
        let started_at = Instant::now();
        match tokio::time::timeout(CONNECT_TIMEOUT, server.monitor.check_connection()).await {
            Ok(Ok(())) => *probed_at = Some(started_at),
            Ok(Err(error)) => server.record_failure(error.into()),
            Err(_) => server.record_failure(StateError::Failed(format!(
                "the database accepted no connection within {CONNECT_TIMEOUT:?}"
            ))),
        }
        self.check_result(Ok(())).await
    }

    /// Replaces `result` with the shared server's failure, if there has been one.
    pub(crate) async fn check_result<T>(&self, result: Result<T>) -> Result<T> {
        if let Some(server) = &self.handle.shared {
            server.monitor.wait_for_log().await;
        }
        self.check_health().and(result)
    }
}

/// Lets `server` take the rows of the partitions that production adds. If a migration has altered or removed
/// anything, a missing partition may be its mistake, which must stay visible.
pub(crate) async fn add_default_partitions(
    spec: &StateServerSpec,
    server: &ShadowDatabase,
) -> Result<()> {
    let is_change = |effect: &MigrationEffect| matches!(effect, MigrationEffect::SchemaChange(_));
    if spec.change_log.is_some() && !spec.image.migration_effects().iter().any(is_change) {
        for database in server.list_databases() {
            database.add_default_partitions().await?;
        }
    }
    Ok(())
}

async fn run_server(
    spec: &StateServerSpec,
    follower: &Follower,
    has_branches: bool,
    started: oneshot::Sender<Result<Option<Arc<SharedServer>>>>,
    shutdown: &CancellationToken,
) {
    let start = async {
        let directory = OwnedDirectory::create(&spec.directory)?;
        let reader = spec.change_log.as_ref().map(|open_reader| open_reader()).transpose()?;
        let process = if has_branches { Some(ServerProcess::start(spec).await?) } else { None };
        Ok((directory, reader, process.unzip()))
    };
    let (_directory, reader, (mut process, link)) = match start.await {
        Ok(parts) => parts,
        Err(error) => return drop(started.send(Err(error))),
    };
    _ = started.send(Ok(process.as_ref().map(|process| process.server.clone())));
    let applying = OptionFuture::from(process.as_mut().map(|process| process.run(follower)));
    shutdown.run_until_cancelled(join(follower.follow_log(reader, link), applying)).await;
    OptionFuture::from(process.map(ServerProcess::discard)).await;
}
