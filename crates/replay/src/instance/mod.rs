//! One side of a replay: a sandbox with its stores and its service.

mod branches;
mod clock_lag;
mod email;
mod images;
mod launcher;
mod messages;
mod recorder;
mod service_log;
pub(crate) mod store;
mod stores;

use std::cell::{Cell, RefCell};
use std::fmt::Display;
use std::rc::{Rc, Weak};
use std::time::{Duration, Instant};

use futures::future::{TryFutureExt, join_all, try_join_all};
use shadowtee_capture::{Failure, Outcome, Timestamp};
use shadowtee_cluster::Generation;
use shadowtee_diff::{Effect, Observation, StoreWrite};
use shadowtee_sandbox::{Sandbox, SandboxError, Service};
use shadowtee_state::StateServer;
use shadowtee_verdict::{Side, UncomparedKind};
use tokio::time::{sleep, timeout, timeout_at};

pub(crate) use self::images::ImageCache;
use self::launcher::{Launcher, ServedSandbox};
pub(crate) use self::recorder::{EffectRecorder, OpenRequest};
use self::service_log::ServiceLog;
use self::store::{Commits, Store, StoreError};
pub(crate) use self::stores::{SideImages, Stores};
use crate::ReplayError;
use crate::content_coding::mark_unaccepted_coding;
use crate::context::{RunContext, to_system_time};
use crate::http_client::{Connection, ConnectionPool, Conversation, WireRequest};
use crate::rpc::decode_response;

/// A sandbox that is busy for longer has a thread that never sleeps.
pub(crate) const IDLE_TIMEOUT: Duration = Duration::from_secs(1);
const RECONNECT_DELAY: Duration = Duration::from_millis(20);
const CLOCK_STEP_MARGIN: Duration = Duration::from_secs(1);
const STORE_TIMEOUT: Duration = Duration::from_mins(2);
const STORE_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// Dropping it kills the service, then the stores, then the sandbox.
pub(crate) struct Instance {
    pub side: Side,
    context: Rc<RunContext>,
    /// Replaced with the service, so that no connection to a killed process is reused.
    connections: RefCell<Rc<ConnectionPool>>,
    /// The two-way streams in progress.
    conversations: RefCell<Vec<Weak<Conversation>>>,
    service: Service,
    service_log: RefCell<ServiceLog>,
    logged_crash_count: Cell<u64>,
    /// How many of the service's crashes [`Self::take_crash`] has returned.
    taken_crash_count: Cell<u64>,
    /// How often [`Self::restart`] has been called.
    restart_count: Cell<u64>,
    /// When the service last responded or was restarted.
    alive_at: Cell<Instant>,
    pub recorder: Rc<EffectRecorder>,
    pub stores: Stores,
    /// The latest time that the clock has shown since the last execution started, until it was last set.
    latest_time: Cell<Timestamp>,
    /// How far the wall clock is behind the latest time that the service may expect from its monotonic clock.
    clock_lag: Cell<Duration>,
    /// Whether a timer has fired while the sandbox was idle, and it has been busy since.
    is_woken_by_timer: Cell<bool>,
    /// Whether the stores have a baseline.
    has_baseline: Cell<bool>,
    /// Whether the last wait for the stores ended with an uncommitted write, such as a held lock.
    has_lasting_write: Cell<bool>,
    sandbox: ServedSandbox,
}

/// Starts one `side`, with a branch of each of `state_servers`.
pub(crate) async fn start_executor_instance(
    context: &Rc<RunContext>,
    generation: Option<&Generation>,
    state_servers: &[StateServer],
    start_time: Timestamp,
    side: Side,
) -> Result<Instance, ReplayError> {
    let launcher = Launcher { state_servers, ..Launcher::new(context, side, start_time) };
    Box::pin(Instance::start(launcher, generation)).await
}

/// Opens the stores of `generation`. The migration of `side` runs at `time`, unless the worker has its result.
pub(crate) async fn load_side_images(
    context: &Rc<RunContext>,
    generation: &Generation,
    time: Timestamp,
    side: Side,
) -> Result<SideImages, ReplayError> {
    let config =
        context.run.spec.database.as_ref().expect("only a run with a database has generations");
    Box::pin(SideImages::load(&Launcher::new(context, side, time), config, generation)).await
}

impl Instance {
    async fn start(
        launcher: Launcher<'_>,
        generation: Option<&Generation>,
    ) -> Result<Self, ReplayError> {
        let (context, side) = (launcher.context.clone(), launcher.side);
        let sandbox = launcher.create_sandbox(context.run.spec.replay.virtual_clock).await?;
        let mut config = launcher.build_service_config();
        let mut stores = Stores::default();
        if let Some((database_config, generation)) =
            context.run.spec.database.as_ref().zip(generation)
        {
            let start = Stores::start(&launcher, &sandbox.sandbox, database_config, generation);
            stores = Box::pin(start).await?;
            config.migration_command.clear();
            let egress = &context.run.spec.egress;
            let has_uncaptured_target = egress.has_message_sink()
                || !egress.stubs.is_empty()
                || !database_config.redis_stores.is_empty();
            if side == Side::Control && has_uncaptured_target {
                Box::pin(stores.load_cleared_booleans(&launcher)).await?;
            }
        }
        let start = Service::start(&sandbox.sandbox, &config, Vec::new());
        let start = start.map_err(|error| launcher.to_startup_error(&error));
        let service = stores.watch_startup(&context, start).await?;
        if let Some(digest) = service.image_digest() {
            context.summary.borrow_mut().add_image_digest(side, digest);
        }
        let log_path = context.host.get_log_path(&format!("{}-{side}", context.name));
        Ok(Self {
            side,
            connections: RefCell::default(),
            conversations: RefCell::default(),
            clock_lag: Cell::default(),
            is_woken_by_timer: Cell::default(),
            service,
            service_log: RefCell::new(ServiceLog::new(log_path)),
            logged_crash_count: Cell::new(0),
            taken_crash_count: Cell::new(0),
            restart_count: Cell::new(0),
            alive_at: Cell::new(Instant::now()),
            recorder: launcher.recorder,
            context,
            stores,
            latest_time: Cell::default(),
            has_baseline: Cell::new(false),
            has_lasting_write: Cell::new(false),
            sandbox,
        })
    }

    pub fn sandbox(&self) -> &Sandbox {
        &self.sandbox.sandbox
    }

    pub fn get_service(&self) -> &Service {
        &self.service
    }

    pub fn to_error(&self, cause: &dyn Display) -> ReplayError {
        ReplayError::Environment {
            side: self.side,
            cause: self.context.scrub_output(self.side, &cause.to_string()),
        }
    }

    pub fn to_store_error(&self, error: StoreError) -> ReplayError {
        match error {
            StoreError::Storage(cause) => {
                ReplayError::Storage { side: self.side, cause: self.context.scrub_text(&cause) }
            }
            StoreError::Failed(cause) => self.to_error(&cause),
        }
    }

    /// Awaits `call` on every store at once.
    async fn call_stores<'a, T, F: Future<Output = Result<T, StoreError>>>(
        &'a self,
        call: impl FnMut(&'a dyn Store) -> F,
    ) -> Result<Vec<T>, ReplayError> {
        let calls = Box::pin(timeout(STORE_TIMEOUT, try_join_all(self.stores.iter().map(call))));
        let result = calls.await.map_err(|_| {
            self.to_error(&format_args!("the database did not answer within {STORE_TIMEOUT:?}"))
        })?;
        result.map_err(|error| self.to_store_error(error))
    }

    /// Makes the sandbox's clock show `time`, and then run until `ceiling`.
    pub fn set_clock(&self, time: Timestamp, ceiling: Option<Timestamp>) {
        let now = self.read_clock();
        self.latest_time.update(|latest| latest.max(now));
        self.clock_lag.update(|lag| (now + lag).duration_since(time));
        self.sandbox.sandbox.set_clock(to_system_time(time), ceiling.map(to_system_time));
    }

    /// Stops the clock at `time` for a request that is executed alone, and prepares the stores for it.
    pub async fn start_execution(&self, time: Timestamp) -> Result<(), ReplayError> {
        self.set_clock(time, Some(time));
        // The clock kept running between its last reading and the step.
        let latest_time = self.latest_time.take() + CLOCK_STEP_MARGIN;
        self.call_stores(|store| store.start_execution(latest_time)).await.map(drop)
    }

    pub fn read_clock(&self) -> Timestamp {
        self.sandbox.sandbox.read_clock().into()
    }

    /// Returns false if a process of the sandbox is still busy after [`IDLE_TIMEOUT`], or if a store that has
    /// a baseline still has an uncommitted write.
    pub async fn wait_until_idle(&self) -> bool {
        let deadline = Instant::now() + IDLE_TIMEOUT;
        let get_remaining_time = || deadline.saturating_duration_since(Instant::now());
        let mut is_quiescent = false;
        while self.sandbox.sandbox.wait_until_idle(get_remaining_time()).await {
            self.is_woken_by_timer.set(false);
            // An idle service may be waiting for the worker's next message.
            let conversations = self.list_conversations();
            if !conversations.is_empty() && !std::mem::take(&mut is_quiescent) {
                let checks = conversations.iter().map(|it| it.check_quiescence());
                is_quiescent = !join_all(checks).await.contains(&false);
                if get_remaining_time().is_zero() {
                    break;
                }
                continue;
            }
            if self.stores.has_sleeping_statement().await {
                if get_remaining_time().is_zero() {
                    break;
                }
                sleep(STORE_POLL_INTERVAL).await;
                continue;
            }
            // The next `read_commits` reports a failed store.
            let is_idle = !self.has_baseline.get()
                || !self.call_stores(Store::is_idle).await.unwrap_or_default().contains(&false);
            if is_idle || self.has_lasting_write.get() || get_remaining_time().is_zero() {
                self.has_lasting_write.set(!is_idle);
                return is_idle;
            }
            sleep(STORE_POLL_INTERVAL).await;
        }
        false
    }

    fn list_conversations(&self) -> Vec<Rc<Conversation>> {
        let mut conversations = self.conversations.borrow_mut();
        conversations.retain(|conversation| conversation.strong_count() > 0);
        conversations.iter().filter_map(Weak::upgrade).collect()
    }

    fn start_conversation(&self) -> Rc<Conversation> {
        let (sandbox, started_at) = (self.sandbox().clone(), Instant::now());
        let conversation = Rc::new(match self.context.run.spec.replay.virtual_clock {
            true => Conversation::new(self.side, move || sandbox.read_timers().now),
            false => Conversation::new(self.side, move || started_at.elapsed()),
        });
        self.conversations.borrow_mut().push(Rc::downgrade(&conversation));
        conversation
    }

    /// Returns the virtual time until a timer of the sandbox is due, or a turn of a two-way stream times out.
    pub fn get_next_deadline(&self) -> Option<Duration> {
        let timeouts = self.list_conversations().into_iter().filter_map(|it| it.find_timeout());
        timeouts.chain(self.sandbox().get_next_deadline()).min()
    }

    /// Kills the service, which then starts again on the same overlay.
    pub fn restart(&self) {
        // A service may wait for the wall clock as it starts.
        self.set_clock(self.read_clock(), None);
        self.clock_lag.take();
        self.alive_at.set(Instant::now());
        self.service.restart();
        self.restart_count.update(|count| count + 1);
        self.connections.replace(Rc::default());
    }

    /// Returns how often the service has lost its memory, for any reason.
    pub fn count_restarts(&self) -> u64 {
        self.restart_count.get() + self.service.get_status().crash_count
    }

    /// Returns the end of the service's process as an effect, if it has crashed since the last call.
    pub fn take_crash(&self) -> Option<Effect> {
        let status = self.service.get_status();
        // A service may end by design, as after a number of requests.
        let is_planned = status.last_exit.is_some_and(|exit| exit.success());
        (self.taken_crash_count.replace(status.crash_count) < status.crash_count && !is_planned)
            .then(|| Effect::Write(StoreWrite::from_crash().into()))
    }

    /// Whether calls may be waiting for the interceptor.
    pub fn is_stalled(&self) -> bool {
        self.sandbox.sandbox.is_interceptor_stalled()
    }

    pub fn is_ready(&self) -> bool {
        self.service.get_status().is_ready
    }

    /// Waits for the restart of a service that has crashed.
    pub async fn wait_until_ready(&self) -> Result<(), ReplayError> {
        if self.is_ready() {
            return Ok(());
        }
        let service = self.context.get_service(self.side);
        let startup_timeout = service.config.startup_timeout;
        let wait = async {
            tokio::select! {
                result = timeout(startup_timeout * 2, self.service.wait_until_ready()) => Ok(result),
                error = self.sandbox.sandbox.wait_for_failure() => Err(self.to_error(&error)),
            }
        };
        Box::pin(wait).await?.map_err(|_| {
            let cause = format!(
                "it crashed and was not ready again within twice startup_timeout \
                 ({startup_timeout:?}); see {}",
                self.service_log.borrow().path().display()
            );
            ReplayError::Restart { side: self.side, service: service.name.clone(), cause }
        })
    }

    /// Sends `request` once, and returns the outcome without any effect. The response is awaited until `timeout`
    /// resolves, which is first polled once the request is being sent. A service that has answered nothing by
    /// then is restarted. Only a failure of the sandbox is an error.
    pub async fn send_request_until(
        &self,
        request: &WireRequest,
        timeout: impl Future<Output = ()>,
    ) -> Result<Observation, ReplayError> {
        let request_timeout = self.context.run.spec.replay.request_timeout;
        let mut started_at = Instant::now();
        let connections = self.connections.borrow().clone();
        let mut connection = connections.take_connection(request, started_at);
        if connection.is_none() {
            connection = Box::pin(self.connect(request_timeout)).await?;
            started_at = if connection.is_some() { Instant::now() } else { started_at };
        }
        let conversation = (!request.turns.is_empty()).then(|| self.start_conversation());
        let mut outcome = match connection {
            Some(connection) => tokio::select! {
                biased;
                outcome = connections.send_request(connection, request, conversation.as_deref()) => outcome,
                () = timeout => Outcome::Failure(Failure::Timeout),
            },
            None => Outcome::Failure(Failure::ConnectFailed),
        };
        let ended_at = Instant::now();
        match &mut outcome {
            Outcome::Response(response) => {
                self.alive_at.set(ended_at);
                mark_unaccepted_coding(&request.accepted_codings, &mut response.headers);
                decode_response(request.call.as_ref(), response);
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
            if !self.is_ready() {
                self.wait_until_ready().await?;
                deadline = Instant::now() + connect_timeout;
            }
            match timeout_at(deadline.into(), self.service.connect()).await {
                Ok(Ok(stream)) => return Ok(Some(Connection::New(stream))),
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
    pub async fn read_commits(&self) -> Result<Vec<Effect>, ReplayError> {
        self.collect_effects(self.call_stores(Store::read_commits).await?)
    }

    /// Returns the effects of `stores`, and adds to the summary what no comparison covers.
    pub fn collect_effects(&self, stores: Vec<Commits>) -> Result<Vec<Effect>, ReplayError> {
        let mut effects = Vec::new();
        for commits in stores {
            for statement in &commits.schema_changes {
                self.count_uncompared(UncomparedKind::SchemaChange, statement, 1);
            }
            effects.extend(commits.effects);
        }
        for row in effects.iter().flat_map(Effect::as_rows) {
            if self.side == Side::Control {
                self.context.count_cleared_columns(row);
            } else if row.table.has_unenforced_constraint && !row.new_values.is_empty() {
                let name = shadowtee_masking::format_table_name(&row.table.schema, &row.table.name);
                self.count_uncompared(UncomparedKind::UnenforcedConstraint, &name, 1);
            }
        }
        for effect in &mut effects {
            // Field names and the summary show the target.
            if let Effect::Write(write) = effect {
                self.context.count_cleared_sources(self.side, || write.list_false_fields());
                std::sync::Arc::make_mut(write).target = self.context.scrub_text(&write.target);
            }
        }
        self.sandbox.failure.get().map_or(Ok(effects), |cause| Err(self.to_error(cause)))
    }

    /// Makes the stores' current state the one that later changes are relative to.
    pub async fn set_baseline(&self) -> Result<(), ReplayError> {
        self.collect_effects(self.call_stores(Store::set_baseline).await?)?;
        self.has_baseline.set(true);
        Ok(())
    }

    fn count_uncompared(&self, kind: UncomparedKind, name: &str, count: u64) {
        let name = self.context.scrub_text(name);
        self.context.summary.borrow_mut().add_uncompared_effect(self.side, kind, &name, count);
    }

    /// Stores the service's output, and closes idle connections.
    pub fn run_maintenance(&self) {
        self.connections.borrow().close_stale_connections();
        let mut service_log = self.service_log.borrow_mut();
        service_log.append(self.service.take_log_lines(), |line| {
            self.context.scrub_output(self.side, line)
        });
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

    /// Adds the traffic to sandbox services since the last call to the summary. Returns whether there was any.
    pub async fn count_service_traffic(&self) -> Result<bool, ReplayError> {
        if self.context.run.spec.egress.services.is_empty() {
            return Ok(false);
        }
        let traffic = self.sandbox.sandbox.take_service_traffic().await;
        let traffic = traffic.map_err(|error| self.to_error(&error))?;
        for (name, byte_count) in &traffic {
            self.count_uncompared(UncomparedKind::ServiceTraffic, name, *byte_count);
        }
        Ok(traffic.iter().any(|(_, byte_count)| *byte_count > 0))
    }

    /// Adds the packets that the kernel has refused since the last call, and that are no effects, to the summary.
    async fn count_kernel_refusals(&self) -> Result<(), ReplayError> {
        let refusals = self.sandbox.sandbox.take_kernel_refusals().await;
        for refusal in refusals.map_err(|error| self.to_error(&error))? {
            let refusal_count = self.recorder.discount_packets(&refusal.destination, refusal.count);
            let destination = self.context.scrub_text(&refusal.destination);
            self.context.count_refusals(self.side, &destination, refusal_count);
        }
        Ok(())
    }

    /// Measures the overlay, and adds to the summary what the sandbox has counted. It takes several
    /// milliseconds.
    pub async fn collect_statistics(&self) -> Result<(), ReplayError> {
        self.count_service_traffic().await?;
        let connection_counts = self.call_stores(Store::update_statistics).await?;
        if self.recorder.is_counted.get() {
            self.count_kernel_refusals().await?;
            self.context.count_connections(self.side, &connection_counts.concat());
        }
        Ok(())
    }

    /// Adds to the summary what no later attempt would count again for the requests that have been executed.
    pub async fn prepare_commit(&self) -> Result<(), ReplayError> {
        self.count_service_traffic().await?;
        // The first packets of a flood have events, so the counters of a quiet sandbox need not be read.
        if self.recorder.is_counted.get() && self.recorder.has_refused_packets.get() {
            self.count_kernel_refusals().await?;
        }
        Ok(())
    }
}

impl Drop for Instance {
    fn drop(&mut self) {
        self.run_maintenance();
    }
}
