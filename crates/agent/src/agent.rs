//! The agent's main loop: one thread that polls the tees and drives the appends.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use shadowtee_capture::{Fingerprint, ProducerId, ShardId, Timestamp};
use shadowtee_cluster::{AgentHeartbeat, ControllerClient, HEARTBEAT_INTERVAL, Settings};
use shadowtee_config::{Config, SessionKey, StorageConfig};
use shadowtee_log::{ActiveDictionary, LogClient};
use shadowtee_masking::{Key, KeyError, Policy};
use shadowtee_rpc::{CredentialsError, Role, Transport};
use shadowtee_tee::{
    CounterFile, SWAP_REMEDY, ShedController, TeeListener, TeeReader, read_monotonic_clock,
};

use crate::control::Control;
use crate::encoder::Encoder;
use crate::exited_tees::report_exit;
use crate::gateways::GatewayTracker;
use crate::large::LargeCaptureThread;
use crate::producer::{Append, AppendResult, Producer};
use crate::report::Occasion;

/// A wake-up with cold caches costs as much as several captures, and nothing waits for a capture
/// before the closing lag has passed. See `journal/agent-cpu.md`.
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(100);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// The poll interval shrinks while a poll finds a ring fuller than this.
const TARGET_FILL_RATIO: f64 = 1.0 / 16.0;
/// The tees of one host share this much memory for unacknowledged records.
const MAX_QUEUED_BYTES: usize = 64 << 20;
/// This part is divided evenly. Any tee may use the rest, since one record can exceed an even share.
const GUARANTEED_QUEUE_BYTES: usize = MAX_QUEUED_BYTES / 4;
/// Small queues are sent this often, or ten times per closing lag.
const MAX_FLUSH_INTERVAL: Duration = Duration::from_millis(500);
const MAX_HEARTBEAT_INTERVAL: Duration = Duration::from_secs(5);
/// After this long, an append is rebuilt with the newest report.
pub(crate) const APPEND_TIMEOUT: Duration = Duration::from_secs(3);
/// Each report of an exited tee keeps a file open.
const MAX_EXIT_REPORT_COUNT: usize = 64;
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(3);

/// An agent cannot start or continue.
#[derive(Debug, thiserror::Error)]
pub enum AgentError {
    /// The configuration has no such node.
    #[error("the configuration has no [agent.{0}] section")]
    UnknownNode(String),
    /// The masking key is unusable.
    #[error(transparent)]
    Key(#[from] KeyError),
    /// The agent's certificate is unusable.
    #[error(transparent)]
    Credentials(#[from] CredentialsError),
    /// The socket or the data directory is unusable.
    #[error("cannot use {}: {error}", path.display())]
    Path {
        /// The socket or directory.
        path: PathBuf,
        /// The cause.
        error: io::Error,
    },
    /// The control thread did not start, or panicked.
    #[error("the agent's control thread failed: {0}")]
    ControlThread(io::Error),
    /// The thread for large captures did not start.
    #[error("cannot start the agent's second masking thread: {0}")]
    MaskingThread(io::Error),
}

enum Event {
    Append(ProducerId, AppendResult),
    Dictionary(Option<Bytes>, Timestamp),
    ExitReported,
}

/// One host's agent.
pub struct Agent {
    name: String,
    key: Key,
    storage: StorageConfig,
    log: LogClient,
    control: Control,
    gateways: GatewayTracker,
    listener: TeeListener,
    socket_path: PathBuf,
    /// The reports of exited tees that are in `events`.
    exit_report_count: usize,
    producers: BTreeMap<ProducerId, Producer>,
    /// Tees whose state this agent cannot continue, and why.
    refused_tees: Vec<(TeeReader, String)>,
    settings: Option<(u64, Arc<Settings>)>,
    encoder: Option<Encoder>,
    policy_error: Option<String>,
    /// The dictionary that is in use or being fetched.
    dictionary: Option<ActiveDictionary>,
    shed_controller: ShedController,
    /// The sum over the producers at the last drain.
    load_bound_queue_count: usize,
    events: FuturesUnordered<BoxFuture<'static, Event>>,
    poll_interval: Duration,
    flushed_at: Instant,
}

impl Agent {
    /// Loads the key and binds the socket of `[agent.NAME]`.
    pub fn start(config: &Config, name: &str) -> Result<Self, AgentError> {
        if !config.agents.contains_key(name) {
            return Err(AgentError::UnknownNode(name.into()));
        }
        let key = Key::load(&config.masking.key_file)?;
        let (path, directory) =
            (config.get_agent_socket(name), config.get_node_directory("agent", name));
        let listener =
            TeeListener::bind(&path).map_err(|error| AgentError::Path { path, error })?;
        std::fs::create_dir_all(&directory)
            .map_err(|error| AgentError::Path { path: directory.clone(), error })?;
        let create_transport =
            || Transport::new(Role::Agent, config.cluster.credentials_directory.as_deref());
        let control_transport = create_transport()?;
        let controller = ControllerClient::new(config, &control_transport);
        let time_source = LogClient::new(&control_transport, config);
        let max_clock_wait = config.storage.closing_lag / 4;
        let (gateways, gateway_reporter) = GatewayTracker::new(config);
        Ok(Self {
            name: name.into(),
            key,
            storage: config.storage.clone(),
            log: LogClient::new(&create_transport()?, config).with_timeout(APPEND_TIMEOUT),
            control: Control::start(
                name,
                controller,
                gateway_reporter,
                time_source,
                &directory,
                max_clock_wait,
            )
            .map_err(AgentError::ControlThread)?,
            gateways,
            listener,
            socket_path: config.get_agent_socket(name),
            exit_report_count: 0,
            producers: BTreeMap::new(),
            refused_tees: Vec::new(),
            settings: None,
            encoder: None,
            policy_error: None,
            dictionary: None,
            shed_controller: ShedController::default(),
            load_bound_queue_count: 0,
            events: FuturesUnordered::new(),
            poll_interval: MIN_POLL_INTERVAL,
            flushed_at: Instant::now(),
        })
    }

    /// Runs until `shutdown` completes, and then for up to 3 s while records or reports are unsent.
    /// It needs a current-thread runtime and nothing else.
    pub async fn run(mut self, shutdown: impl Future<Output = ()>) -> Result<(), AgentError> {
        let large_thread = LargeCaptureThread::start().map_err(AgentError::MaskingThread)?;
        self.events.push(self.log.clone().follow_topology().map(|never| match never {}).boxed());
        tokio::select! {
            result = self.serve(&large_thread, false) => return result,
            () = shutdown => {}
        }
        tokio::time::timeout(SHUTDOWN_TIMEOUT, self.serve(&large_thread, true))
            .await
            .unwrap_or(Ok(()))
    }

    async fn serve(
        &mut self,
        large_thread: &LargeCaptureThread,
        is_stopping: bool,
    ) -> Result<(), AgentError> {
        let mut published_at = Instant::now();
        loop {
            self.apply_settings()?;
            self.accept_tees();
            if let Some((_, settings)) = &self.settings
                && settings.capture.session_key.iter().any(SessionKey::is_cookie)
            {
                self.gateways.update_tees(self.producers.values().map(|producer| &producer.reader));
            }
            let interval = self.drain_tees(large_thread);
            self.send_due_appends(is_stopping);
            if published_at.elapsed() >= HEARTBEAT_INTERVAL {
                published_at = Instant::now();
                self.publish_heartbeat();
                self.report_exited_tees();
            }
            if is_stopping
                && !interval.is_zero()
                && self.producers.values().all(Producer::is_flushed)
            {
                return Ok(());
            }
            if interval.is_zero() {
                tokio::task::yield_now().await;
                while let Some(Some(event)) = self.events.next().now_or_never() {
                    self.handle_event(event);
                }
                continue;
            }
            let mut timer = std::pin::pin!(tokio::time::sleep(interval));
            loop {
                tokio::select! {
                    Some(event) = self.events.next() => self.handle_event(event),
                    () = &mut timer => break,
                }
            }
        }
    }

    fn apply_settings(&mut self) -> Result<(), AgentError> {
        let to_error = |error| AgentError::ControlThread(io::Error::other(error));
        if !self.control.settings.has_changed().map_err(to_error)? {
            return Ok(());
        }
        let received = self.control.settings.borrow_and_update().clone();
        let Some((version, settings)) = received else { return Ok(()) };
        match Policy::parse_stored(&settings.policy.text) {
            Ok(policy) => {
                let (max_clock_error, session_key) =
                    (self.storage.max_clock_error, settings.capture.session_key.clone());
                self.encoder = Some(Encoder::new(&self.key, &policy, max_clock_error, session_key));
                (self.policy_error, self.dictionary) = (None, None);
            }
            Err(error) => {
                self.policy_error = Some(format!("cannot use the active policy: {error}"))
            }
        }
        tracing::info!(version, fingerprint = ?self.get_fingerprint(), "applied settings");
        if self.get_fingerprint() != Some(settings.policy.fingerprint) {
            tracing::error!(
                active = %settings.policy.fingerprint,
                "the log will refuse this agent's captures: it has another masking key or release"
            );
        }
        self.settings = Some((version, settings));
        Ok(())
    }

    fn get_fingerprint(&self) -> Option<Fingerprint> {
        self.encoder.as_ref().map(|encoder| encoder.masker().fingerprint())
    }

    fn accept_tees(&mut self) {
        self.refused_tees.retain_mut(|(reader, _)| !reader.poll_exit());
        // A shard must hear from an idle producer before it fences it, and before it closes the
        // timestamps since the last append.
        let (shard_map, closing_lag) =
            (self.log.get_slot_table().initial_map(), self.storage.closing_lag);
        let silence_limit = self.storage.producer_timeout.min(closing_lag);
        let heartbeat_interval = MAX_HEARTBEAT_INTERVAL.min(silence_limit / 4);
        while let Ok(permit) = self.control.new_tees.try_reserve() {
            let reader = match self.listener.accept() {
                Ok(Some(reader)) => reader,
                Ok(None) => return,
                Err(error) => return tracing::warn!(%error, "cannot accept a tee"),
            };
            let id = reader.producer();
            tracing::info!(tee = reader.name(), producer = %id, "a tee connected");
            permit.send(reader.create_config_writer());
            self.producers.remove(&id);
            self.shed_controller.forget_pressure();
            match Producer::attach(reader, shard_map, closing_lag, heartbeat_interval) {
                Ok(producer) => {
                    self.control.has_resumed_gateway.fetch_or(producer.is_known_gateway(), Relaxed);
                    self.producers.insert(id, producer);
                }
                Err(refused) => self.refused_tees.push(*refused),
            }
        }
    }

    fn report_exited_tees(&mut self) {
        let files = CounterFile::list(&self.socket_path).into_iter().filter_map(CounterFile::claim);
        let files: Vec<_> = files.take(MAX_EXIT_REPORT_COUNT - self.exit_report_count).collect();
        // A tee that connected before it exited has left its shared memory in the socket.
        self.accept_tees();
        for file in files {
            if !self.producers.contains_key(&file.record.producer) {
                let report = report_exit(
                    self.log.clone(),
                    self.name.clone(),
                    self.socket_path.clone(),
                    file,
                );
                self.events.push(report.map(|()| Event::ExitReported).boxed());
                self.exit_report_count += 1;
            }
        }
    }

    /// Drains each tee once, and returns how long to wait before the next time.
    fn drain_tees(&mut self, large_thread: &LargeCaptureThread) -> Duration {
        let clock = *self.control.clock.borrow();
        let is_synchronized = self.is_clock_synchronized();
        let (mut fill_ratio, mut has_more) = (0.0, false);
        let guaranteed_bytes = GUARANTEED_QUEUE_BYTES / self.producers.len().max(1);
        let get_claimed_bytes =
            |producer: &Producer| producer.get_used_bytes().max(guaranteed_bytes);
        let mut claimed_bytes: usize = self.producers.values().map(get_claimed_bytes).sum();
        for producer in self.producers.values_mut() {
            producer.reader.poll_exit();
            // Captures wait for a better clock estimate for as long as they can afford to.
            let is_due =
                is_synchronized || producer.reader.get_backlog_age() > self.storage.closing_lag / 4;
            if let (Some(encoder), Some(clock), true) = (&mut self.encoder, &clock, is_due) {
                fill_ratio = producer.reader.get_fill_ratio().max(fill_ratio);
                claimed_bytes -= get_claimed_bytes(producer);
                let capacity = MAX_QUEUED_BYTES.saturating_sub(claimed_bytes).max(guaranteed_bytes);
                has_more |= producer.drain(encoder, large_thread, clock, capacity);
                claimed_bytes += get_claimed_bytes(producer);
            } else {
                self.shed_controller.forget_pressure();
            }
        }
        let now = Instant::now();
        // A queue that starts to count as pressure is not a rise in it.
        let counts = self.producers.values().map(|producer| producer.count_load_bound_queues(now));
        let previous_count = std::mem::replace(&mut self.load_bound_queue_count, counts.sum());
        if self.load_bound_queue_count > previous_count {
            self.shed_controller.forget_pressure();
        }
        let pressures = self.producers.values().map(|producer| producer.get_pressure(now));
        let keep_ratio = self.shed_controller.update(now, pressures.fold(0.0, f64::max));
        self.producers.values().for_each(|producer| producer.set_keep_ratio(keep_ratio));

        let factor = if fill_ratio > TARGET_FILL_RATIO { 0.5 } else { 1.25 };
        let max_interval = MAX_POLL_INTERVAL.min(self.storage.closing_lag / 10);
        self.poll_interval =
            self.poll_interval.mul_f64(factor).clamp(MIN_POLL_INTERVAL, max_interval);
        if has_more { Duration::ZERO } else { self.poll_interval }
    }

    fn is_clock_synchronized(&self) -> bool {
        let error =
            self.control.clock.borrow().map(|clock| clock.get_error(read_monotonic_clock()));
        error.is_some_and(|error| error <= self.storage.max_clock_error)
    }

    fn send_due_appends(&mut self, is_stopping: bool) {
        let now = Instant::now();
        let flush_interval = MAX_FLUSH_INTERVAL.min(self.storage.closing_lag / 10);
        let is_flush = is_stopping || now.duration_since(self.flushed_at) >= flush_interval;
        if is_flush {
            self.flushed_at = now;
        }
        let occasion = match (is_stopping, is_flush) {
            (true, _) => Occasion::Shutdown,
            (false, true) => Occasion::Flush,
            (false, false) => Occasion::Poll,
        };
        let (fingerprint, slot_table) = (self.get_fingerprint(), self.log.get_slot_table());
        for (id, _) in self.producers.extract_if(.., |_, producer| producer.is_complete()) {
            CounterFile::remove(&self.socket_path, id);
        }
        for producer in self.producers.values_mut() {
            producer.follow_splits(&slot_table);
            producer.update_report(&self.name, fingerprint, now, occasion);
            let shards = producer.list_shards().into_iter();
            let appends = shards.filter_map(|shard| producer.start_append(shard, now, is_flush));
            self.events.extend(appends.map(|append| send_append(&self.log, append)));
        }
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Append(id, result) => {
                let shard = result.shard;
                if let (ShardId(0), Ok(reply)) = (shard, &result.reply) {
                    self.fetch_dictionary(reply.dictionary);
                }
                let fingerprint = self.get_fingerprint();
                let Some(producer) = self.producers.get_mut(&id) else { return };
                let (now, has_succeeded) = (Instant::now(), result.reply.is_ok());
                let was_reset = producer.was_reset();
                producer.finish_append(result, now);
                if producer.was_reset() && !was_reset {
                    CounterFile::remove(&self.socket_path, id);
                }
                if producer.needs_report() {
                    producer.update_report(&self.name, fingerprint, now, Occasion::Poll);
                }
                if has_succeeded && let Some(append) = producer.start_append(shard, now, false) {
                    self.events.push(send_append(&self.log, append));
                }
            }
            Event::ExitReported => self.exit_report_count -= 1,
            Event::Dictionary(dictionary, expires_at) => match (&mut self.encoder, dictionary) {
                (Some(encoder), Some(dictionary)) => encoder.set_dictionary(dictionary, expires_at),
                _ => self.dictionary = None,
            },
        }
    }

    fn fetch_dictionary(&mut self, active: Option<ActiveDictionary>) {
        match (std::mem::replace(&mut self.dictionary, active), active) {
            (previous, Some(ActiveDictionary { id, expires_at })) if previous != active => {
                let log = self.log.clone();
                let fetch = async move {
                    Event::Dictionary(log.get_dictionary(id).await.ok().flatten(), expires_at)
                };
                self.events.push(fetch.boxed());
            }
            // The dictionary has expired, or the log was recreated without it.
            (Some(_), None) => self.control.settings.mark_changed(),
            _ => {}
        }
    }

    fn publish_heartbeat(&self) {
        let mut problems: Vec<_> = self.policy_error.iter().cloned().collect();
        let readers = self.producers.values().map(|producer| &producer.reader);
        let paused_readers = readers.clone().filter(|reader| reader.probe_pause());
        problems.extend(
            paused_readers.map(|reader| format!("the process of tee {} is paused", reader.name())),
        );
        problems.extend(readers.filter(|reader| reader.is_blocked_by_swap()).map(|reader| {
            let name = reader.name();
            format!(
                "tee {name} copies nothing, as its ring could be swapped to disk; {SWAP_REMEDY}"
            )
        }));
        if !self.is_clock_synchronized() {
            problems.push("its clock is not synchronized with the log".into());
        }
        problems
            .extend(self.producers.values().find_map(Producer::get_append_error).map(Into::into));
        let refusals = self.refused_tees.iter();
        problems
            .extend(refusals.map(|(reader, reason)| format!("tee {}: {reason}", reader.name())));
        for problem in &problems {
            if !self.control.heartbeat.borrow().problems.contains(problem)
                && self.settings.is_some()
            {
                tracing::warn!("{problem}");
            }
        }
        let fields =
            self.encoder.as_ref().map(|encoder| encoder.masker().get_unclassified_fields());
        let fields = fields.unwrap_or_default();
        let incarnation = self.control.heartbeat.borrow().incarnation;
        self.control.heartbeat.send_replace(AgentHeartbeat {
            incarnation,
            name: self.name.clone(),
            settings_version: self.settings.as_ref().map_or(0, |(version, _)| *version),
            // The control thread sets these two.
            disabled_version: None,
            policy_time: Default::default(),
            fingerprint: self.get_fingerprint(),
            tee_count: self.producers.values().filter(|producer| producer.is_copying()).count()
                as u32,
            problems,
            unclassified_fields: fields
                .iter()
                .map(|field| format!("{}: {}", field.route, field.selector))
                .collect(),
        });
    }
}

fn send_append(log: &LogClient, append: Append) -> BoxFuture<'static, Event> {
    let (log, Append { tee, shard, header, batch }) = (log.clone(), append);
    let producer = header.producer;
    let report_version = header.report.as_ref().map(|report| report.version);
    Box::pin(async move {
        let reply = log.append(shard, header, batch).await;
        Event::Append(tee, AppendResult { producer, shard, report_version, reply })
    })
}
