//! Executes two requests in one executor, on one schedule.
//!
//! The clocks are frozen, so a request stops at each timer. It also stops at each recorded call and database
//! statement, since these take virtual time here. Meanwhile the other request runs.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::{Duration, Instant};

use shadowtee_capture::{Failure, Outcome, Timestamp};
use shadowtee_diff::{Effect, Production, Trial};
use shadowtee_redis::CommandSequence;
use shadowtee_state::{Branch, BranchSpec};
use tokio_util::sync::CancellationToken;

use super::sample::RaceSample;
use super::schedule::{MAX_STEP_COUNT, STATEMENT_LATENCY, Schedule};
use crate::ReplayError;
use crate::context::RunContext;
use crate::engine::executor::Executor;
use crate::engine::keys::KeyView;
use crate::engine::timeline::Timeline;
use crate::engine::window::WindowPlan;
use crate::instance::OpenRequest;
use crate::instance::store::redis::Proxy;

/// Further statements of a trial are not held.
const MAX_HELD_STATEMENT_COUNT: usize = 1024;
/// Requests that wait this long for no virtual timer are deadlocked. PostgreSQL detects its own sooner.
const STALL_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(2);
/// A preempted request continues after this much virtual time, since the other may wait for its lock. No lock and no
/// client's timeout should expire that soon.
const PREEMPTION_TIMEOUT: Duration = Duration::from_millis(20);

/// What all trials of two requests start with.
pub(super) struct TrialInput<'a> {
    pub samples: [&'a RaceSample; 2],
    /// Each request's own recordings are followed by the other's, which it may need in another order.
    pub productions: [Production; 2],
    /// Indexed by side.
    pub branches: [BranchSpec; 2],
    pub keys: &'a KeyView,
    pub time: Timestamp,
    pub window: WindowPlan,
}

pub(super) struct TrialResult {
    pub trial: Trial,
    /// As in [`super::schedule::list_offsets`]. They are exact only on a serial schedule.
    pub step_times: [Vec<Duration>; 2],
    /// Whether the branch had the requested rows.
    pub has_state: bool,
    /// Those of each Redis store until the responses.
    pub redis_sequences: Vec<CommandSequence>,
    /// Whether a message to Redis was held.
    pub was_preempted: bool,
}

/// How far one request has got.
#[derive(Default)]
struct Progress {
    start: CancellationToken,
    /// It is also set if the request cannot be sent.
    sent: CancellationToken,
    has_ended: Cell<bool>,
    /// In virtual time.
    latency: Cell<Duration>,
}

/// Moves the virtual time, releases the statements, and starts the second request.
struct Driver<'a> {
    executor: &'a Executor,
    input: &'a TrialInput<'a>,
    progress: &'a [Progress; 2],
    timeline: Timeline<'a>,
    /// When each held statement is released.
    release_times: VecDeque<Duration>,
    released_count: usize,
    is_redis_paused: bool,
    was_preempted: bool,
    /// The request that was sent last, and when.
    current: (usize, Duration),
    call_count: usize,
    step_times: [Vec<Duration>; 2],
}

impl Driver<'_> {
    fn list_branches(&self) -> &[Branch] {
        &self.executor.instance.stores.branches
    }

    fn hold_statements(&self, is_enabled: bool) {
        self.list_branches().iter().for_each(|branch| branch.hold_statements(is_enabled));
    }

    fn list_proxies(&self) -> impl Iterator<Item = &Proxy> {
        self.executor
            .instance
            .stores
            .list_redis_stores()
            .into_iter()
            .filter_map(|it| it.get_proxy())
    }

    async fn pause_redis_writes(&mut self, is_paused: bool) -> Result<(), ReplayError> {
        let instance = &self.executor.instance;
        if std::mem::replace(&mut self.is_redis_paused, is_paused) != is_paused {
            for store in instance.stores.list_redis_stores() {
                store.pause_writes(is_paused).await.map_err(|it| instance.to_store_error(it))?;
            }
        }
        Ok(())
    }

    async fn send_request(&mut self, index: usize) {
        self.current = (index, self.timeline.elapsed);
        self.record_step();
        self.progress[index].start.cancel();
        self.progress[index].sent.cancelled().await;
    }

    fn record_step(&mut self) {
        let (times, start) = (&mut self.step_times[self.current.0], self.current.1);
        times.truncate(MAX_STEP_COUNT - 1);
        times.push(self.timeline.elapsed - start);
    }

    /// Takes account of the calls and statements that have begun since the executor was last idle.
    fn record_new_steps(&mut self) {
        let recorder = &self.executor.instance.recorder;
        let ids = self.input.productions.iter().map(|it| it.capture.header.id);
        let call_count = ids.map(|id| recorder.use_request(id, |it| it.effects.len())).sum();
        if std::mem::replace(&mut self.call_count, call_count) < call_count {
            self.record_step();
        }
        let held_count: u32 = self.list_branches().iter().map(Branch::count_held_statements).sum();
        self.release_times.resize(held_count as usize, self.timeline.elapsed + STATEMENT_LATENCY);
    }

    fn release_statement(&mut self) {
        self.release_times.pop_front();
        self.record_step();
        self.released_count += 1;
        self.list_branches().iter().any(Branch::release_statement);
        if self.released_count == MAX_HELD_STATEMENT_COUNT {
            self.hold_statements(false);
        }
    }

    /// Returns once both requests have ended, or after `timeout` in virtual or in real time.
    async fn run(&mut self, schedule: Schedule, timeout: Duration) -> Result<(), ReplayError> {
        let (first, progress) = (schedule.get_first_index(), self.progress);
        let (deadline, mut advanced_at) = (Instant::now() + timeout, Instant::now());
        if schedule == Schedule::Simultaneous {
            self.pause_redis_writes(true).await?;
            progress[1 - first].start.cancel();
        } else if let Schedule::Preempted(passed_count) = schedule {
            self.list_proxies().for_each(|proxy| proxy.hold_message(passed_count));
        }
        self.send_request(first).await;
        while Instant::now() < deadline && !progress.iter().all(|it| it.has_ended.get()) {
            if self.current.0 == first && schedule == Schedule::Simultaneous {
                self.send_request(1 - first).await;
            }
            let timer_delay = self.timeline.wait_for_next_step().await;
            self.record_new_steps();
            let elapsed = self.timeline.elapsed;
            let is_preempted = self.list_proxies().any(Proxy::is_holding);
            self.was_preempted |= is_preempted;
            let send_time = match schedule.get_delay() {
                _ if self.current.0 != first => None,
                None => (is_preempted || progress[first].has_ended.get()).then_some(elapsed),
                time => time,
            };
            let [send_delay, release_delay] = [send_time, self.release_times.front().copied()]
                .map(|time| Some(time?.saturating_sub(elapsed)));
            let resume_delay = is_preempted.then(|| match progress[1 - first].has_ended.get() {
                true => Duration::ZERO,
                false => (self.current.1 + PREEMPTION_TIMEOUT).saturating_sub(elapsed),
            });
            match [timer_delay, send_delay, release_delay, resume_delay].into_iter().flatten().min()
            {
                _ if progress.iter().all(|it| it.has_ended.get()) => break,
                _ if send_delay == Some(Duration::ZERO) => {
                    // No message of the second request is held.
                    self.list_proxies()
                        .filter(|it| !it.is_holding())
                        .for_each(Proxy::release_message);
                    self.record_step();
                    self.send_request(1 - first).await;
                }
                _ if resume_delay == Some(Duration::ZERO) => {
                    self.list_proxies().for_each(Proxy::release_message);
                }
                _ if self.is_redis_paused && release_delay.is_none() => {
                    self.pause_redis_writes(false).await?;
                }
                _ if release_delay == Some(Duration::ZERO) => self.release_statement(),
                Some(delay) if elapsed.saturating_add(delay) > timeout => break,
                Some(delay) => self.timeline.advance(delay).await,
                None if advanced_at.elapsed() > STALL_TIMEOUT => break,
                None => {
                    tokio::time::sleep(POLL_INTERVAL).await;
                    continue;
                }
            }
            advanced_at = Instant::now();
        }
        self.record_step();
        self.pause_redis_writes(false).await
    }
}

impl TrialInput<'_> {
    fn create_request(&self, index: usize) -> OpenRequest {
        let Production { capture, calls } = &self.productions[index];
        let identifiers = self.samples[index].input.identifiers.clone();
        OpenRequest::new(capture, calls.clone(), Rc::new(RefCell::new(identifiers)))
    }

    /// Executes both requests in `executor`.
    pub async fn run_trial(
        &self,
        context: &RunContext,
        executor: &Executor,
        schedule: Schedule,
    ) -> Result<TrialResult, ReplayError> {
        let (instance, settings) = (&executor.instance, &context.run.spec.replay);
        let (side, ids) =
            (instance.side as usize, self.productions.each_ref().map(|it| it.capture.header.id));
        let state_error = executor.prepare_stores(self.branches[side].clone(), self.time).await?;
        instance.recorder.open_request(ids[1], self.create_request(1), false);
        instance.recorder.open_request(ids[0], self.create_request(0), true);
        executor.keys.load_view(instance, self.keys).await?;
        let (progress, stop) = (<[Progress; 2]>::default(), CancellationToken::new());
        let mut driver = Driver {
            executor,
            input: self,
            progress: &progress,
            timeline: Timeline::start(executor, ids[0], self.time),
            release_times: VecDeque::new(),
            released_count: 0,
            is_redis_paused: false,
            was_preempted: false,
            current: Default::default(),
            call_count: 0,
            step_times: Default::default(),
        };
        let send = async |index: usize| {
            let Progress { start, sent, has_ended, latency } = &progress[index];
            if stop.run_until_cancelled(start.cancelled()).await.is_none() {
                return Ok(Outcome::Failure(Failure::Timeout));
            }
            let timeout = async {
                sent.cancel();
                stop.cancelled().await;
            };
            let (_, encoded) = &self.samples[index].input.prepared.sides[side];
            let start_time = instance.sandbox().read_timers().now;
            let result = instance.send_request_until(encoded, timeout).await;
            latency.set(instance.sandbox().read_timers().now.saturating_sub(start_time));
            has_ended.set(true);
            sent.cancel();
            result.map(|observation| observation.outcome)
        };
        let drive = async {
            driver.hold_statements(true);
            let latency: Duration = self.productions.iter().map(|it| it.capture.latency).sum();
            let result = driver.run(schedule, settings.request_timeout + latency).await;
            driver.hold_statements(false);
            driver.list_proxies().for_each(Proxy::release_message);
            stop.cancel();
            result
        };
        let (first, second, result) = futures::join!(send(0), send(1), drive);
        result?;
        let (outcomes, Driver { mut timeline, step_times, was_preempted, .. }) =
            ([first?, second?], driver);
        ids.iter().for_each(|&id| instance.recorder.record_response(id));
        timeline.run_window(self.window, settings.call_window).await?;
        let Timeline { effects: mut writes, report, .. } = timeline;
        writes.extend(instance.take_crash());
        instance.stores.fold_effects(&mut writes);
        let is_call = |effect: &Effect| effect.as_call().is_some() || effect.as_refusal().is_some();
        writes.retain(|effect| !is_call(effect));
        let calls = ids.map(|id| {
            instance.recorder.close_request(id).effects.into_iter().filter(is_call).collect()
        });
        executor.keys.take_activity(instance)?;
        executor.take_unowned_effects();
        // A request that has not ended may keep its thread and its locks.
        if outcomes.iter().any(|outcome| outcome.failure() == Some(Failure::Timeout)) {
            instance.restart();
        }
        // A transaction that an earlier execution left open is no reason for a private database.
        if let Some(cause) = report.unsupported.as_ref().filter(|_| !report.has_stale_transaction) {
            instance.restart();
            return Err(context.to_fallback_error(cause));
        }
        let has_state =
            state_error.is_none() && report.view_error.is_none() && report.unsupported.is_none();
        let latencies = progress.each_ref().map(|it| it.latency.get());
        Ok(TrialResult {
            trial: Trial { outcomes, calls, writes, latencies },
            step_times,
            has_state,
            redis_sequences: (instance.stores.list_redis_stores().iter())
                .map(|store| store.prompt_sequence.take())
                .collect(),
            was_preempted,
        })
    }
}
