//! One side of an environment: a sandbox with its database and its service.

use std::cell::{Cell, RefCell};
use std::fmt::Display;
use std::rc::{Rc, Weak};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use shadowtee_capture::{Failure, Outcome};
use shadowtee_cluster::{Generation, NamedService};
use shadowtee_config::ServiceConfig;
use shadowtee_database::ChangeBatch;
use shadowtee_interceptor::Delay;
use shadowtee_sandbox::{Sandbox, SandboxError, SandboxSpec, Service};
use shadowtee_verdict::Side;
use tokio::time::{sleep, timeout, timeout_at};
use tokio_util::task::AbortOnDropHandle;

use super::Environment;
use super::database::InstanceDatabase;
use super::service_log::ServiceLog;
use crate::ReplayError;
use crate::context::RunContext;
use crate::error::format_error_chain;
use crate::http_client::{Connection, ConnectionPool, WireRequest, wrap_stream};

const RECONNECT_DELAY: Duration = Duration::from_millis(20);
/// A database that needs longer to report its commits has stalled the service's requests too.
const MIN_DATABASE_STALL: Duration = Duration::from_secs(3);
/// The kernel records no more destinations.
const MAX_DISCOUNTED_COUNT: usize = 8192;
const DATABASE_TIMEOUT: Duration = Duration::from_mins(2);

/// How a side answered a request.
pub(super) struct TimedOutcome {
    pub outcome: Outcome,
    pub latency: Duration,
    pub ended_at: Instant,
}

/// What is needed to create a sandbox for one side.
pub(super) struct Launcher<'a> {
    pub context: &'a Rc<RunContext>,
    pub environment: Weak<Environment>,
    pub side: Side,
    pub service: &'a NamedService,
}

/// A sandbox whose calls are being answered.
pub(super) struct ServedSandbox {
    _tasks: [AbortOnDropHandle<()>; 2],
    pub sandbox: Rc<Sandbox>,
}

impl Launcher<'_> {
    /// Returns the service's configuration, with the keys that sign replayed tokens.
    pub fn build_service_config(&self) -> ServiceConfig {
        let mut config = self.service.config.clone();
        if let Some(signer) = &self.context.signer {
            signer.configure_service(&mut config);
        }
        config
    }

    pub async fn create_sandbox(&self) -> Result<ServedSandbox, ReplayError> {
        let (context, side) = (self.context.clone(), self.side);
        let run = &context.run.spec;
        let mut spec = SandboxSpec {
            egress: run.egress.clone(),
            database_addresses: run.database.iter().flat_map(|to| to.addresses.clone()).collect(),
            replica_addresses: run
                .database
                .iter()
                .flat_map(|to| to.replica_addresses.clone())
                .collect(),
            service: Some(self.service.config.clone()),
            ..context.host.sandbox_spec.clone()
        };
        spec.egress
            .stubs
            .splice(..0, context.signer.iter().flat_map(|signer| signer.build_stubs()));
        let (sandbox, mut events) =
            Sandbox::create(spec).await.map_err(|error| self.to_startup_error(&error))?;
        let sandbox = Rc::new(sandbox);

        let environment = self.environment.clone();
        let event_task = context.spawn(async move {
            while let Some(event) = events.receive().await {
                environment.upgrade().inspect(|environment| environment.handle_event(side, event));
            }
            Err(ReplayError::Environment { side, cause: "the interceptor has ended".into() })
        });
        let monitored_sandbox = sandbox.clone();
        let monitor_task = self.context.spawn(async move {
            Err(to_environment_error(&context, side, &monitored_sandbox.wait_for_failure().await))
        });
        Ok(ServedSandbox {
            _tasks: [event_task, monitor_task].map(AbortOnDropHandle::new),
            sandbox,
        })
    }

    pub fn to_startup_error(&self, error: &dyn std::error::Error) -> ReplayError {
        ReplayError::Startup {
            side: self.side,
            service: self.service.name.clone(),
            cause: self.context.scrub_text(&format_error_chain(error)),
        }
    }
}

fn to_environment_error(context: &RunContext, side: Side, cause: &dyn Display) -> ReplayError {
    ReplayError::Environment { side, cause: context.scrub_text(&cause.to_string()) }
}

/// Dropping it kills the service, then the database, then the sandbox.
pub(crate) struct Instance {
    pub(super) side: Side,
    context: Rc<RunContext>,
    connections: ConnectionPool,
    service: Service,
    service_log: RefCell<ServiceLog>,
    logged_crash_count: Cell<u64>,
    /// By destination, the kernel's refusals that are reported with a request.
    attributed_refusal_counts: RefCell<HashMap<String, u64>>,
    database: Option<InstanceDatabase>,
    sandbox: ServedSandbox,
}

impl Instance {
    pub(super) async fn start(
        launcher: Launcher<'_>,
        generation: Option<&Generation>,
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
        let log_path = context.host.get_log_path(&format!("{}-{side}", context.name));
        Ok(Self {
            side,
            connections: ConnectionPool::default(),
            service,
            service_log: RefCell::new(ServiceLog::new(log_path)),
            logged_crash_count: Cell::new(0),
            attributed_refusal_counts: RefCell::default(),
            context,
            database,
            sandbox,
        })
    }

    /// Waits for the restart of a service that has crashed.
    pub(super) async fn wait_until_ready(&self) -> Result<(), ReplayError> {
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

    /// Sends `request` at most once. Only a failure of the sandbox is an error.
    pub(super) async fn send_request(
        &self,
        request: &WireRequest,
        request_timeout: Duration,
    ) -> Result<TimedOutcome, ReplayError> {
        let mut started_at = Instant::now();
        let mut connection = self.connections.take_connection(started_at);
        if connection.is_none() {
            connection = Box::pin(self.connect(request_timeout)).await?;
            started_at = Instant::now();
        }
        let outcome = match connection {
            Some(connection) => {
                let deadline = (started_at + request_timeout).into();
                let outcome =
                    timeout_at(deadline, self.connections.send_request(connection, request));
                outcome.await.unwrap_or(Outcome::Failure(Failure::Timeout))
            }
            None => Outcome::Failure(Failure::ConnectFailed),
        };
        let ended_at = Instant::now();
        Ok(TimedOutcome { outcome, latency: ended_at - started_at, ended_at })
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
                    return Err(to_environment_error(&self.context, self.side, &error));
                }
            }
            sleep(RECONNECT_DELAY).await;
        }
        Ok(None)
    }

    /// Returns the transactions since the last call. Success also proves that the wall clock has not
    /// been stepped.
    pub(super) async fn read_committed(&self) -> Result<ChangeBatch, ReplayError> {
        let batch = match &self.database {
            Some(database) => self.read_database(database).await?,
            None => ChangeBatch { transactions: Vec::new(), caught_up_at: Some(Instant::now()) },
        };
        self.context.check_wall_clock().map(|()| batch)
    }

    async fn read_database(&self, database: &InstanceDatabase) -> Result<ChangeBatch, ReplayError> {
        let to_error = |cause: &dyn Display| to_environment_error(&self.context, self.side, cause);
        let started_at = Instant::now();
        let result = timeout(DATABASE_TIMEOUT, database.read_committed()).await.map_err(|_| {
            to_error(&format_args!("the database did not answer within {DATABASE_TIMEOUT:?}"))
        })?;
        if let Some(cause) = database.find_storage_failure().await {
            return Err(ReplayError::Storage {
                side: self.side,
                cause: self.context.scrub_text(&cause),
            });
        }
        if started_at.elapsed() > MIN_DATABASE_STALL {
            self.context.stalls.borrow_mut().record_stall(started_at..Instant::now());
        }
        result.map_err(|error| to_error(&error))
    }

    /// Returns the interceptor's new delays, and the time before which there are no others.
    pub(super) fn take_delays(&self) -> (Vec<Delay>, Instant) {
        self.sandbox.sandbox.take_delays()
    }

    /// Stores the service's output, and closes idle connections.
    pub(super) fn run_maintenance(&self) {
        self.connections.close_stale_connections();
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

    /// Keeps a packet that is reported with a request from being counted again.
    pub(super) fn discount_refusal(&self, destination: String) {
        let mut counts = self.attributed_refusal_counts.borrow_mut();
        if counts.len() < MAX_DISCOUNTED_COUNT || counts.contains_key(&destination) {
            *counts.entry(destination).or_default() += 1;
        }
    }

    /// Adds what the kernel refused and the database's connections to the summary, and measures the
    /// overlay. It takes several milliseconds.
    pub(super) async fn collect_statistics(&self) -> Result<(), ReplayError> {
        let to_error = |cause: &dyn Display| to_environment_error(&self.context, self.side, cause);
        let refusals = self.sandbox.sandbox.take_kernel_refusals().await;
        for refusal in refusals.map_err(|error| to_error(&error))? {
            let destination = self.context.scrub_text(&refusal.destination);
            let mut counts = self.attributed_refusal_counts.borrow_mut();
            let attributed_count = counts.get_mut(&refusal.destination).map_or(0, |count| {
                let attributed_count = refusal.count.min(*count);
                *count -= attributed_count;
                attributed_count
            });
            self.context.count_refusals(self.side, &destination, refusal.count - attributed_count);
        }
        if let Some(database) = &self.database {
            for connections in
                database.update_statistics().await.map_err(|error| to_error(&error))?
            {
                let [role, name] = [&connections.role, &connections.database]
                    .map(|text| self.context.scrub_text(text));
                let mut summary = self.context.summary.borrow_mut();
                summary.add_database_connections(
                    self.side,
                    &format!("{role}@{name}"),
                    connections.count,
                );
            }
        }
        Ok(())
    }

    pub fn get_database(&self) -> Option<&InstanceDatabase> {
        self.database.as_ref()
    }
}

impl Drop for Instance {
    fn drop(&mut self) {
        self.run_maintenance();
    }
}
