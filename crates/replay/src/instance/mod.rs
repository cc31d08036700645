//! One side of a replay: a sandbox with its database and its service.

mod database;
mod images;
mod launcher;
mod recorder;
mod service_log;

use std::cell::{Cell, RefCell};
use std::fmt::Display;
use std::rc::Rc;
use std::time::{Duration, Instant};

use shadowtee_capture::{Failure, Outcome, RowChange, Timestamp};
use shadowtee_cluster::Generation;
use shadowtee_diff::Observation;
use shadowtee_sandbox::{SandboxError, Service};
use shadowtee_verdict::{Side, UncomparedKind};
use tokio::time::{sleep, timeout, timeout_at};

pub(crate) use self::database::InstanceDatabase;
pub(crate) use self::images::ImageCache;
use self::launcher::{Launcher, ServedSandbox};
pub(crate) use self::recorder::{EffectRecorder, OpenRequest, UnownedEffect};
use self::service_log::ServiceLog;
use crate::ReplayError;
use crate::content_coding::decode_body;
use crate::context::{RunContext, to_system_time};
use crate::http_client::{Connection, ConnectionPool, WireRequest, wrap_stream};

const RECONNECT_DELAY: Duration = Duration::from_millis(20);
const DATABASE_TIMEOUT: Duration = Duration::from_mins(2);

/// What a pair of instances is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    /// It executes each request once, so the summary counts what it does outside any request.
    Concurrent,
    /// It executes requests alone. Its output goes to the log with this suffix.
    Exclusive(&'static str),
}

/// The transactions that a service has committed.
#[derive(Default)]
pub(crate) struct Commits {
    /// The rows of each, in commit order.
    pub transactions: Vec<Vec<RowChange>>,
    pub has_schema_change: bool,
}

/// Dropping it kills the service, then the database, then the sandbox.
pub(crate) struct Instance {
    pub side: Side,
    context: Rc<RunContext>,
    purpose: Purpose,
    /// Replaced with the service, so that no connection to a killed process is reused.
    connections: RefCell<Rc<ConnectionPool>>,
    service: Service,
    service_log: RefCell<ServiceLog>,
    logged_crash_count: Cell<u64>,
    /// When the service last responded or was restarted.
    alive_at: Cell<Instant>,
    pub recorder: Rc<EffectRecorder>,
    pub database: Option<InstanceDatabase>,
    sandbox: ServedSandbox,
}

/// Starts the candidate, and then the control if the run has one. Their clocks start at `start_time`.
pub(crate) async fn start_instances(
    context: &Rc<RunContext>,
    generation: Option<&Generation>,
    start_time: Timestamp,
    purpose: Purpose,
) -> Result<Vec<Instance>, ReplayError> {
    let sides = Side::ALL.iter().filter(|&&side| context.get_service(side).is_some());
    let startups =
        sides.map(|&side| start_instance(context, generation, start_time, purpose, side));
    Box::pin(futures::future::try_join_all(startups)).await
}

/// Starts a `side` that the run has.
pub(crate) async fn start_instance(
    context: &Rc<RunContext>,
    generation: Option<&Generation>,
    start_time: Timestamp,
    purpose: Purpose,
    side: Side,
) -> Result<Instance, ReplayError> {
    let service = context.get_service(side).expect("the side has a service");
    let recorder =
        Rc::new(EffectRecorder::new(context.clone(), side, purpose == Purpose::Concurrent));
    let launcher = Launcher { context, recorder, side, service, start_time };
    Box::pin(Instance::start(launcher, generation, purpose)).await
}

impl Instance {
    async fn start(
        launcher: Launcher<'_>,
        generation: Option<&Generation>,
        purpose: Purpose,
    ) -> Result<Self, ReplayError> {
        let (context, side) = (launcher.context.clone(), launcher.side);
        let sandbox = launcher.create_sandbox().await?;
        let mut config = launcher.build_service_config();
        let mut database = None;
        if let Some((database_config, generation)) =
            context.run.spec.database.as_ref().zip(generation)
        {
            let start =
                InstanceDatabase::start(&launcher, &sandbox.sandbox, database_config, generation);
            database = Some(Box::pin(start).await?);
            config.migration_command.clear();
        }
        let service = Service::start(&sandbox.sandbox, &config, Vec::new()).await;
        let service = service.map_err(|error| launcher.to_startup_error(&error))?;
        if let Some(digest) = service.image_digest() {
            context.summary.borrow_mut().add_image_digest(side, digest);
        }
        let suffix = if let Purpose::Exclusive(suffix) = purpose { suffix } else { "" };
        let log_path = context.host.get_log_path(&format!("{}{suffix}-{side}", context.name));
        Ok(Self {
            side,
            purpose,
            connections: RefCell::default(),
            service,
            service_log: RefCell::new(ServiceLog::new(log_path)),
            logged_crash_count: Cell::new(0),
            alive_at: Cell::new(Instant::now()),
            recorder: launcher.recorder,
            context,
            database,
            sandbox,
        })
    }

    pub fn to_error(&self, cause: &dyn Display) -> ReplayError {
        ReplayError::Environment {
            side: self.side,
            cause: self.context.scrub_text(&cause.to_string()),
        }
    }

    /// Makes the sandbox's clock show `time`, and then run until `ceiling`.
    pub fn set_clock(&self, time: Timestamp, ceiling: Option<Timestamp>) {
        self.sandbox.sandbox.set_clock(to_system_time(time), ceiling.map(to_system_time));
    }

    pub fn read_clock(&self) -> Timestamp {
        self.sandbox.sandbox.read_clock().into()
    }

    /// Returns false if a process of the sandbox is still busy after `timeout`.
    pub async fn wait_until_idle(&self, timeout: Duration) -> bool {
        self.sandbox.sandbox.wait_until_idle(timeout).await
    }

    /// Kills the service, which then starts again on the same overlay.
    pub fn restart(&self) {
        // A service may wait for the wall clock as it starts.
        self.set_clock(self.read_clock(), None);
        self.alive_at.set(Instant::now());
        self.service.restart();
        self.connections.replace(Rc::default());
    }

    /// Waits for the restart of a service that has crashed.
    pub async fn wait_until_ready(&self) -> Result<(), ReplayError> {
        if self.service.get_status().is_ready {
            return Ok(());
        }
        let service = self.context.get_service(self.side).expect("the side has a service");
        let startup_timeout = service.config.startup_timeout;
        Box::pin(timeout(startup_timeout * 2, self.service.wait_until_ready())).await.map_err(
            |_| {
                let cause = format!(
                    "it crashed and was not ready again within twice startup_timeout \
                 ({startup_timeout:?}); see {}",
                    self.service_log.borrow().path().display()
                );
                ReplayError::Restart { side: self.side, service: service.name.clone(), cause }
            },
        )
    }

    /// Sends `request` once, and returns the outcome without any effect. A service that has answered
    /// nothing for `request_timeout` is restarted. Only a failure of the sandbox is an error.
    pub async fn send_request(&self, request: &WireRequest) -> Result<Observation, ReplayError> {
        let request_timeout = self.context.run.spec.replay.request_timeout;
        let mut started_at = Instant::now();
        let connections = self.connections.borrow().clone();
        let mut connection = connections.take_connection(started_at);
        if connection.is_none() {
            connection = Box::pin(self.connect(request_timeout)).await?;
            started_at = if connection.is_some() { Instant::now() } else { started_at };
        }
        let mut outcome = match connection {
            Some(connection) => {
                let deadline = (started_at + request_timeout).into();
                let outcome = timeout_at(deadline, connections.send_request(connection, request));
                outcome.await.unwrap_or(Outcome::Failure(Failure::Timeout))
            }
            None => Outcome::Failure(Failure::ConnectFailed),
        };
        let ended_at = Instant::now();
        match &mut outcome {
            Outcome::Response(response) => {
                self.alive_at.set(ended_at);
                decode_body(&mut response.headers, &mut response.body);
            }
            Outcome::Failure(Failure::Timeout | Failure::ConnectFailed)
                if self.alive_at.get() <= started_at =>
            {
                tracing::warn!(
                    "restarting the {}, which answered nothing for request_timeout",
                    self.side
                );
                self.restart();
            }
            _ => {}
        }
        Ok(Observation { outcome, latency: ended_at - started_at, effects: Vec::new() })
    }

    /// Returns `None` if the service runs but accepts no connection for `connect_timeout`.
    async fn connect(&self, connect_timeout: Duration) -> Result<Option<Connection>, ReplayError> {
        let mut deadline = Instant::now() + connect_timeout;
        while Instant::now() < deadline {
            if !self.service.get_status().is_ready {
                self.wait_until_ready().await?;
                deadline = Instant::now() + connect_timeout;
            }
            match timeout_at(deadline.into(), self.service.connect()).await {
                Ok(Ok(stream)) => return Ok(Some(wrap_stream(stream))),
                Ok(Err(SandboxError::Connect { .. })) | Err(_) => {}
                Ok(Err(error)) => {
                    return Err(self.to_error(&error));
                }
            }
            sleep(RECONNECT_DELAY).await;
        }
        Ok(None)
    }

    /// Returns what was committed since the last call. Success also proves that the sandbox works.
    pub async fn read_commits(&self) -> Result<Commits, ReplayError> {
        let mut commits = Commits::default();
        if let Some(database) = &self.database {
            Box::pin(self.read_database(database, &mut commits)).await?;
        }
        self.sandbox.failure.get().map_or(Ok(commits), |cause| Err(self.to_error(cause)))
    }

    async fn read_database(
        &self,
        database: &InstanceDatabase,
        commits: &mut Commits,
    ) -> Result<(), ReplayError> {
        loop {
            let result =
                timeout(DATABASE_TIMEOUT, database.read_committed()).await.map_err(|_| {
                    self.to_error(&format_args!(
                        "the database did not answer within {DATABASE_TIMEOUT:?}"
                    ))
                })?;
            if let Some(cause) = database.find_storage_failure().await {
                return Err(ReplayError::Storage {
                    side: self.side,
                    cause: self.context.scrub_text(&cause),
                });
            }
            let batch = result.map_err(|error| self.to_error(&error))?;
            for transaction in batch.transactions {
                for statement in &transaction.schema_changes {
                    commits.has_schema_change = true;
                    self.count_uncompared(UncomparedKind::SchemaChange, statement, 1);
                }
                commits
                    .transactions
                    .extend(Some(transaction.changes).filter(|rows| !rows.is_empty()));
            }
            if batch.is_caught_up {
                return Ok(());
            }
        }
    }

    fn count_uncompared(&self, kind: UncomparedKind, name: &str, count: u64) {
        let name = self.context.scrub_text(name);
        self.context.summary.borrow_mut().add_uncompared_effect(self.side, kind, &name, count);
    }

    /// Stores the service's output, and closes idle connections.
    pub fn run_maintenance(&self) {
        self.connections.borrow().close_stale_connections();
        let mut service_log = self.service_log.borrow_mut();
        service_log.append(self.service.take_log_lines(), |line| self.context.scrub_text(line));
        let status = self.service.get_status();
        if self.logged_crash_count.replace(status.crash_count) < status.crash_count {
            let exit =
                status.last_exit.map_or("unknown status".into(), |status| status.to_string());
            tracing::warn!(
                "the {} ended ({exit}); see {}",
                self.side,
                service_log.path().display()
            );
        }
    }

    /// Measures the overlay, and adds to the summary what the sandbox has counted. It takes several
    /// milliseconds.
    pub async fn collect_statistics(&self) -> Result<(), ReplayError> {
        let sandbox = &self.sandbox.sandbox;
        for (name, byte_count) in
            sandbox.take_service_traffic().await.map_err(|error| self.to_error(&error))?
        {
            self.count_uncompared(UncomparedKind::ServiceTraffic, &name, byte_count);
        }
        let connection_counts = match &self.database {
            Some(database) => {
                database.update_statistics().await.map_err(|error| self.to_error(&error))?
            }
            None => Vec::new(),
        };
        if self.purpose != Purpose::Concurrent {
            return Ok(());
        }
        for refusal in
            sandbox.take_kernel_refusals().await.map_err(|error| self.to_error(&error))?
        {
            let refusal_count = self.recorder.discount_packets(&refusal.destination, refusal.count);
            let destination = self.context.scrub_text(&refusal.destination);
            self.context.count_refusals(self.side, &destination, refusal_count);
        }
        for connections in connection_counts {
            let [role, name] = [&connections.role, &connections.database]
                .map(|text| self.context.scrub_text(text));
            let mut summary = self.context.summary.borrow_mut();
            summary.add_database_connections(
                self.side,
                &format!("{role}@{name}"),
                connections.count,
            );
        }
        Ok(())
    }
}

impl Drop for Instance {
    fn drop(&mut self) {
        self.run_maintenance();
    }
}
