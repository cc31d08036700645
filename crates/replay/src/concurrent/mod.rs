//! The first stage: both sides execute many sessions at once, on one overlay each.
//!
//! It can only show that a request matches. Whatever else it sees makes the request a suspect, which
//! the `exclusive` stage executes again.

mod contention;
mod no_op_removals;
mod overtaking;
mod paired_transactions;
mod pool;
mod startup;
mod windows;

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;
use std::time::{Duration, Instant};

use futures::FutureExt;
use shadowtee_capture::{Capture, DropReason, Failure, Outcome, Timestamp};
use shadowtee_cluster::Generation;
use shadowtee_diff::{
    CallAnswer, Effect, KeyMap, Observation, Production, Screening, is_safe_method,
};
use shadowtee_verdict::{InconclusiveReason, Side};

pub(crate) use self::contention::{
    Contention, EffectState, get_other_side, take_lacking_side, take_racing_side,
};
use self::overtaking::Overtaking;
use self::pool::{EffectPool, get_uncompared_kind};
use self::windows::WindowId;
use crate::ReplayError;
use crate::context::RunContext;
use crate::credentials::{AssumedSignature, SignatureChoice};
use crate::instance::{Instance, OpenRequest, Purpose, Stores, UnownedEffect, start_instances};
use crate::intake::RecordedRequest;
use crate::recordings::RecordingSearch;
use crate::routes::{RouteKey, add_wait_margin, get_route_key, list_targets};
use crate::scheduler::Sequence;
use crate::session::Session;
use crate::slow_calls::{SlowCall, list_slow_calls};
use crate::values::{Values, Words};

/// The clock stops this far past the newest request, so that a slow replay does not run ahead of it.
const MAX_CLOCK_LEAD: Duration = Duration::from_secs(1);
/// One stall of an interceptor fails its sandbox sooner. On an overloaded host, they may never end.
const MAX_STALL_WAIT: Duration = Duration::from_secs(20);
/// How long after a request's failure the end of its process can be reported.
const MAX_EXIT_DELAY: Duration = Duration::from_secs(1);
/// A write waits at most this long for work that its session's earlier requests have left running.
const MAX_LATE_WORK_WAIT: Duration = Duration::from_millis(250);
/// An estimate of what a request occupies in the pool and in the recorders.
const OPEN_REQUEST_BYTES: usize = 2 * size_of::<OpenRequest>() + 128;

/// A request that both sides have answered.
pub(crate) struct ScreenedRequest {
    /// `None` for a request that only rebuilds its session's state.
    pub sequence: Option<Sequence>,
    pub request: RecordedRequest,
    pub session: Rc<Session>,
    pub route: RouteKey,
    /// When production received it.
    pub started_at: Timestamp,
    /// Whether it is a write that overlapped an earlier answered request of its route, and so ran second here.
    pub is_overtaken_by_retry: bool,
    /// Whether no earlier request of its session has been executed.
    pub is_first: bool,
    pub screening: Screening,
    pub contentions: Vec<Contention>,
    pub refusals: Vec<(Side, String)>,
    /// Why the session's earlier requests may not rebuild its state.
    pub discontinuity: Option<InconclusiveReason>,
    /// Whether it may have overtaken work that an earlier request of its session left running.
    pub follows_late_work: bool,
    /// Whether it overlapped such work, or a related write that it did not overlap in production. The
    /// faster side then differs more often, through no fault of its own.
    pub has_artificial_race: bool,
    /// The side that omitted one of its calls, which both sides made for a related request. Only the
    /// other side has then made it twice.
    pub deduplicating_side: Option<Side>,
    /// Whether a write of its session was answered less than `call_window` before, and may have such work.
    pub follows_write: bool,
    /// When production answered the last write of its session, if that preceded its start.
    pub previous_write_at: Timestamp,
    /// Its route's settle time when it was answered.
    pub settle_time: Duration,
    /// Whether production may have made a call without context for it that nothing compares.
    pub may_lack_call: bool,
    /// Whether another signature may explain production's refusal too, which a control can show.
    pub needs_other_signature: bool,
    pub slow_calls: Vec<SlowCall>,
    /// Whether a side may have been executing an earlier request of its session, or have lost that one.
    pub follows_failure: bool,
    /// Whether it lacks a response together with an earlier request, so that both have one cause.
    pub shares_failure: bool,
    /// How long after its response it made its last call, if it made one that late.
    pub call_delay: Option<Duration>,
    /// The part of its lag that the run began with.
    pub initial_lag: Duration,
}

impl ScreenedRequest {
    /// Whether the candidate may have written a row for it that the control wrote differently.
    pub fn may_need_patches(&self) -> bool {
        self.contentions.iter().any(|found| {
            found.effect.state.get() != EffectState::Paired
                && (self.may_write() || found.is_linked && found.lateness.is_zero())
        })
    }

    /// Whether the sides may have differed from each other.
    pub fn may_differ(&self) -> bool {
        let is_unpaired = |found: &Contention| found.effect.state.get() == EffectState::Unpaired;
        self.screening.do_sides_differ() || self.contentions.iter().any(is_unpaired)
    }

    /// Iterates over the unpaired effects that name it, and no request of another route in progress.
    pub fn list_own_effects(&self) -> impl Iterator<Item = &Contention> {
        self.contentions.iter().filter(|found| self.may_write() && found.is_only_link(self.route))
    }

    /// Call it if no lane executes the request.
    pub fn record_missing_patches(&self) {
        let may_outdate_patch =
            self.may_write() && self.session.patches.borrow().list_tables().next().is_some();
        if may_outdate_patch || self.may_need_patches() {
            self.session.has_unpatched_rows.set(true);
            self.session.has_write_without_lane.set(true);
        }
    }

    pub fn may_write(&self) -> bool {
        !is_safe_method(self.screening.route().split(' ').next().unwrap_or_default())
    }
}

struct AnsweredRequest {
    screened: ScreenedRequest,
    window: WindowId,
    sent_at: Instant,
    answered_at: Instant,
    /// How many effects each side had when it was screened.
    effect_counts: [usize; 2],
}

/// The candidate and the control on one generation, and the requests that they have in common.
pub(crate) struct Environment {
    context: Rc<RunContext>,
    /// The candidate, then the control if the run has one.
    instances: Vec<Instance>,
    /// In order of `answered_at`, which is also session order.
    answered_requests: RefCell<VecDeque<AnsweredRequest>>,
    overtaking: RefCell<Overtaking<ScreenedRequest>>,
    pool: RefCell<EffectPool>,
    keys: RefCell<KeyMap>,
    /// When the last read of the databases began.
    read_at: Cell<Instant>,
    /// Whether a request has been sent since the last maintenance.
    has_sent_request: Cell<bool>,
    in_flight_count: Cell<usize>,
    /// When the last call window of the requests so far ends, on the sandboxes' clock.
    last_window_end: Cell<Timestamp>,
    /// Until when its effects wait for their counterparts, since it has had no session.
    flush_deadline: Cell<Option<Instant>>,
    /// When a side last gave a request no response.
    failed_at: Cell<Option<Instant>>,
    /// When an interceptor was last seen to be stalled.
    stalled_at: Cell<Option<Instant>>,
    /// When the worker or a store last ended a pause that can make a service exceed `request_timeout`.
    resumed_at: Cell<Option<Instant>>,
    /// The profile's version at the last retry of pairing, and the earliest time of the next.
    next_retry: Cell<(u64, Instant)>,
}

impl Environment {
    /// Starts both sides and waits until they are ready.
    pub async fn start(
        context: Rc<RunContext>,
        generation: Option<&Generation>,
    ) -> Result<Rc<Self>, ReplayError> {
        let (read_at, start_time) = (Cell::new(Instant::now()), context.replay_position.get());
        let instances =
            start_instances(&context, generation, start_time, Purpose::Concurrent).await?;
        let startups = startup::read_startup_transactions(&context, generation, &instances).await?;
        // Starting took time that production's service did not spend here.
        instances
            .iter()
            .for_each(|instance| instance.set_clock(start_time, Some(start_time + MAX_CLOCK_LEAD)));
        let pool = EffectPool::new(context.run.spec.replay.call_window, context.summary.clone());
        let environment = Rc::new(Self {
            context,
            instances,
            answered_requests: RefCell::default(),
            overtaking: RefCell::default(),
            pool: RefCell::new(pool),
            keys: RefCell::default(),
            read_at,
            has_sent_request: Cell::new(false),
            in_flight_count: Cell::new(0),
            last_window_end: Cell::default(),
            flush_deadline: Cell::default(),
            failed_at: Cell::default(),
            stalled_at: Cell::default(),
            resumed_at: Cell::default(),
            next_retry: Cell::new((0, Instant::now())),
        });
        for (&side, effects) in Side::ALL.iter().zip(startups) {
            for effect in effects {
                let interval = environment.read_at.get()..Instant::now();
                environment.add_effect(side, UnownedEffect::new(effect, interval));
            }
        }
        Ok(environment)
    }

    pub fn list_stores(&self) -> impl Iterator<Item = &Stores> {
        self.instances.iter().map(|instance| &instance.stores)
    }

    /// Whether production's changes after this generation are logged.
    pub fn has_change_log(&self) -> bool {
        self.list_stores().any(|stores| stores.find_followed_database().is_some())
    }

    /// Whether no service is restarting.
    pub fn is_ready(&self) -> bool {
        self.instances.iter().all(Instance::is_ready)
    }

    pub async fn wait_until_ready(&self) -> Result<(), ReplayError> {
        for instance in &self.instances {
            instance.wait_until_ready().await?;
        }
        Ok(())
    }

    /// Fails if a store has failed after `delay`, or a service does not start again.
    pub async fn check_health(&self, delay: Duration) -> Result<(), ReplayError> {
        tokio::time::sleep(delay).await;
        self.read_effects().await?;
        self.wait_until_ready().await
    }

    /// Stores the services' output, and keeps time passing for a request that waits for it, or whose timer
    /// may. Call it several times a second.
    pub fn run_maintenance(&self) {
        self.retry_pairing();
        let is_idle = !self.has_sent_request.take();
        let is_waiting = is_idle && self.in_flight_count.get() > 0;
        for instance in &self.instances {
            instance.run_maintenance();
            if is_waiting {
                instance.set_clock(instance.read_clock(), None);
            } else if is_idle && instance.read_clock() < self.last_window_end.get() {
                instance.set_clock(instance.read_clock(), Some(self.last_window_end.get()));
            }
        }
    }

    /// Updates the summary and the overlay sizes. Call it every few seconds.
    pub async fn collect_statistics(&self) -> Result<(), ReplayError> {
        let collections = self.instances.iter().map(Instance::collect_statistics);
        futures::future::try_join_all(collections).await.map(drop)
    }

    /// Call it before verdicts are committed, since no later attempt repeats their requests' traffic.
    pub async fn count_service_traffic(&self) -> Result<(), ReplayError> {
        let counts = self.instances.iter().map(Instance::count_service_traffic);
        futures::future::try_join_all(counts).await.map(drop)
    }

    /// Adds the effects that no request has to the summary. Call it when the last request is settled.
    pub async fn flush_effects(&self) {
        let deadline = self.pool.borrow_mut().end_requests(Instant::now());
        if let Some(deadline) = deadline {
            tokio::time::sleep_until(deadline.into()).await;
        }
        self.pool.borrow_mut().flush(Instant::now(), self.context.replay_position.get());
    }

    /// As [`Self::flush_effects`], but returns false in place of waiting. Call it while there is no session.
    pub fn try_flush_effects(&self) -> bool {
        let (mut pool, now) = (self.pool.borrow_mut(), Instant::now());
        let deadline = self.flush_deadline.get().or_else(|| pool.end_requests(now)).unwrap_or(now);
        self.flush_deadline.set(Some(deadline));
        if deadline <= now {
            pool.flush(now, self.context.replay_position.get());
        }
        deadline <= now
    }

    /// The cursor must stay before this timestamp, until an effect is paired, explained or reported.
    pub fn find_oldest_possible_owner(&self) -> Option<Timestamp> {
        self.pool.borrow_mut().find_oldest_possible_owner()
    }

    fn advance_clock(&self, capture: &Capture) {
        let start = capture.header.timestamp - capture.latency;
        let lead = MAX_CLOCK_LEAD + capture.latency;
        let time = self.instances[0].read_clock().max(start);
        self.instances
            .iter()
            .for_each(|instance| instance.set_clock(time, Some(time.max(start + lead))));
        self.has_sent_request.set(true);
        let window_end = capture.header.timestamp + self.context.run.spec.replay.call_window;
        self.last_window_end.update(|end| end.max(window_end));
    }

    /// Sends the request to each side, once, and waits for the responses. `production` is its decoded
    /// form. Returns the memory that it holds until its verdict, or the reason why it was not sent.
    pub async fn execute(
        &self,
        request: RecordedRequest,
        production: Production,
        session: &Rc<Session>,
        sequence: Option<Sequence>,
        initial_lag: Duration,
    ) -> Result<Result<usize, DropReason>, ReplayError> {
        let (context, capture) = (&self.context, &production.capture);
        let Some(prepared) = context.prepare_request(
            capture,
            &mut session.identifiers.borrow_mut(),
            SignatureChoice::Likeliest,
        ) else {
            return Ok(Err(DropReason::Unreplayable));
        };
        let is_write = !is_safe_method(&capture.exchange.request.method);
        let is_awaited = |end: &Instant| {
            is_write
                && end
                    .checked_duration_since(Instant::now())
                    .is_some_and(|wait| wait <= MAX_LATE_WORK_WAIT)
        };
        if let Some(end) = session.late_work_ends_at.get().filter(is_awaited) {
            Box::pin(tokio::time::sleep_until(end.into())).await;
        }
        // The requests that are ready are sent in a row, so that a service wakes once for them all.
        tokio::task::yield_now().await;
        self.wait_until_ready().await?;
        let (id, route) = (capture.header.id, get_route_key(capture));
        context.decode_uncorrelated_recordings(capture.header.timestamp);
        self.advance_clock(capture);
        if self.flush_deadline.take().is_some() {
            self.pool.borrow_mut().ended_at = None;
        }
        let (timestamp, sent_at) = (capture.header.timestamp, Instant::now());
        let window = self.pool.borrow_mut().windows.open_window(
            route,
            request.session,
            timestamp - capture.latency..timestamp,
            is_write,
            sent_at,
        );
        let mut sends =
            self.instances.iter().zip(&prepared.sides).map(|(instance, (_, encoded))| {
                let open_request = OpenRequest::new(
                    capture,
                    production.calls.clone(),
                    session.identifiers.clone(),
                );
                instance.recorder.open_request(id, open_request, false);
                instance
                    .send_request(encoded)
                    .inspect(move |_| instance.recorder.record_response(id))
            });
        let (candidate, control) = (sends.next().expect("a run has a candidate"), sends.next());
        self.in_flight_count.update(|count| count + 1);
        let (candidate, control) =
            futures::join!(candidate, futures::future::OptionFuture::from(control));
        self.in_flight_count.update(|count| count - 1);
        let (mut candidate, mut control, answered_at) =
            (candidate?, control.transpose()?, Instant::now());

        let (mut values, mut effect_counts) = (Values::default(), [0; 2]);
        let has_unowned_effects = context.run.spec.database.is_some()
            || !context.run.spec.egress.kafka_clusters.is_empty()
            || context.has_store_writes.get()
            || context.has_uncorrelated_calls.get();
        let observations = [&mut candidate].into_iter().chain(&mut control);
        for ((instance, observation), (sent, _)) in
            self.instances.iter().zip(observations).zip(&prepared.sides)
        {
            observation.effects = instance.recorder.use_request(id, |open| open.effects.clone());
            effect_counts[instance.side as usize] = observation.effects.len();
            if has_unowned_effects {
                values.add_request(sent, Words::Identifiers);
                values.add_response(observation.outcome.response(), Words::Identifiers);
            }
        }
        let mut byte_count =
            OPEN_REQUEST_BYTES + size_of::<AnsweredRequest>() + values.byte_count();
        self.pool.borrow_mut().windows.record_answer(window, answered_at, values);
        let has_extra_call = |side: &Observation| {
            side.list_calls().any(|call| call.answer == CallAnswer::Unanswered)
        };
        if has_extra_call(&candidate) && control.as_ref().is_some_and(has_extra_call) {
            self.pool.borrow_mut().windows.record_extra_call(window);
        }

        let call_window = context.run.spec.replay.call_window;
        let follows_late_work = timestamp < session.last_late_work_at.get() + call_window;
        let has_artificial_race = session.late_work_ends_at.get() > Some(sent_at);
        let call_delay =
            production.calls.last().map(|it| it.header.timestamp.duration_since(timestamp));
        let work_time =
            call_delay.filter(|delay| !delay.is_zero()).map(add_wait_margin).unwrap_or_default();
        let work_time = work_time.max(context.routes.borrow().get_settle_time(route));
        if !work_time.is_zero() {
            session.last_late_work_at.set(timestamp);
            session.late_work_ends_at.update(|end| end.max(Some(answered_at + work_time)));
        }
        let last_write_at = session.last_write_at.get();
        let follows_write = timestamp < last_write_at + call_window;
        if is_write {
            session.last_write_at.set(timestamp);
        }
        let (started_at, previous) =
            (timestamp - capture.latency, session.last_answer.replace((timestamp, route)));
        let is_overtaken = started_at < previous.0 && is_write;
        let follows_failure = session.has_unanswered_request.get();
        let mut outcomes = [&candidate].into_iter().chain(&control).map(|side| &side.outcome);
        let has_timeout = outcomes.clone().any(|it| *it == Outcome::Failure(Failure::Timeout));
        let has_failed = outcomes.any(|outcome| outcome.response().is_none());
        session.has_unanswered_request.set(follows_failure || has_failed);
        // A pause or a crash fails all requests in flight. Other timeouts are a case each.
        let has_own_timeout = has_timeout && !self.has_stalled_since(sent_at);
        let shares_failure = has_failed && !has_own_timeout && self.failed_at.get() > Some(sent_at);
        if has_failed && !shares_failure {
            self.failed_at.set(Some(answered_at));
        }
        let discontinuity = session.check_continuity(request.continuity, capture.latency);
        let may_lack_call = control.is_none() && context.has_uncorrelated_calls.get() && {
            let search = RecordingSearch::for_request(capture, call_window, Words::Identifiers);
            context.uncorrelated_recordings.borrow().has_related_recording(&search, |_| true)
        };
        // The recordings, and the calls that the sides make in their place.
        byte_count += production.calls.iter().map(Capture::estimate_size).sum::<usize>() * 2;
        let slow_calls = list_slow_calls(&production);
        production.calls.iter().chain([capture]).for_each(|it| context.count_cleared_fields(it));
        let screening = catch_unwind(AssertUnwindSafe(|| {
            let identifiers = &mut session.identifiers.borrow_mut();
            context.comparator.screen_request(identifiers, production, &candidate, control.as_ref())
        }));
        let Ok(screening) = screening else {
            self.instances.iter().for_each(|instance| drop(instance.recorder.close_request(id)));
            self.pool.borrow_mut().windows.close_window(window);
            return Ok(Err(DropReason::Unreplayable));
        };
        byte_count += screening.estimate_size() - size_of::<Screening>() + request.byte_count();
        if is_overtaken {
            self.overtaking.borrow_mut().add_overtaken(request.session, started_at);
        }
        let screened = ScreenedRequest {
            sequence,
            request,
            session: session.clone(),
            route,
            started_at,
            is_overtaken_by_retry: is_overtaken && previous.1 == route,
            is_first: previous.0 == Timestamp::default(),
            screening,
            contentions: Vec::new(),
            refusals: Vec::new(),
            discontinuity,
            follows_late_work,
            has_artificial_race,
            deduplicating_side: None,
            follows_write,
            previous_write_at: Some(last_write_at)
                .filter(|&it| it <= started_at)
                .unwrap_or_default(),
            settle_time: context.routes.borrow().get_settle_time(route),
            may_lack_call,
            slow_calls,
            needs_other_signature: control.is_some()
                && prepared.assumed_signature.and_then(AssumedSignature::get_alternative).is_some(),
            follows_failure,
            shares_failure,
            call_delay: None,
            initial_lag,
        };
        let answered = AnsweredRequest { screened, window, sent_at, answered_at, effect_counts };
        self.answered_requests.borrow_mut().push_back(answered);
        Ok(Ok(byte_count))
    }

    /// Reads both sides' unowned effects into the pool. Success also proves that the sides work.
    pub async fn read_effects(&self) -> Result<(), ReplayError> {
        let previous_read_at = self.read_at.replace(Instant::now());
        let reads = self.instances.iter().map(Instance::read_commits);
        let commits = futures::future::try_join_all(reads).await?;
        let interval = previous_read_at..Instant::now();
        if interval.end - interval.start > self.context.run.spec.replay.request_timeout / 2 {
            self.resumed_at.set(Some(interval.end));
        }
        // The requests in flight can fail before the end of their process is known.
        let failed_at = self.failed_at.get().filter(|&time| time + MAX_EXIT_DELAY > interval.start);
        let exit_start = failed_at.map_or(interval.start, |time| time.min(interval.start));
        for (instance, commits) in self.instances.iter().zip(commits) {
            let hang = instance.take_hang(|time| self.has_stalled_since(time));
            let effects = commits.into_iter().chain(instance.take_crash().or(hang));
            let transactions = effects.map(|effect| {
                let start = if effect.is_crash() { exit_start } else { interval.start };
                UnownedEffect::new(effect, start..interval.end)
            });
            // The keys of paired transactions explain values in the other effects.
            for unowned in transactions.chain(instance.recorder.take_unowned_effects()) {
                self.add_effect(instance.side, unowned);
            }
        }
        Ok(())
    }

    /// Whether a service may have waited for the worker, a store or an interceptor since `time`.
    fn has_stalled_since(&self, time: Instant) -> bool {
        self.resumed_at.get().max(self.stalled_at.get()) >= Some(time)
            || self.read_at.get().elapsed() > self.context.run.spec.replay.request_timeout / 2
    }

    fn add_effect(&self, side: Side, unowned: UnownedEffect) {
        let context = &self.context;
        if self.instances.len() == 1
            && unowned.effect.as_call().is_none()
            && let Some(kind) = get_uncompared_kind(&unowned.effect)
        {
            // Without a control, rows and store writes have no reference.
            for target in list_targets(&unowned.effect) {
                context.summary.borrow_mut().add_uncompared_effect(side, kind, &target, 1);
            }
            return;
        }
        if !unowned.effect.as_rows().is_empty() {
            context.routes.borrow_mut().concurrent_writes[side as usize]
                .add_effect(&unowned.effect);
        }
        self.pool.borrow_mut().add_effect(side, unowned, &mut |sides| self.pair_effects(sides));
    }

    fn pair_effects(&self, [candidate, control]: [&UnownedEffect; 2]) -> Option<EffectState> {
        let context = &self.context;
        if let Effect::Refusal(destination) = &candidate.effect {
            Side::ALL.iter().for_each(|&side| context.count_refusals(side, destination, 1));
            return Some(EffectState::Paired);
        }
        // A request's call that production made after `call_window` cannot have a recording.
        let has_closed_owners = candidate.has_closed_owner && control.has_closed_owner;
        if candidate.effect.as_call().is_some()
            && candidate.recording.is_none()
            && !has_closed_owners
        {
            return None;
        }
        let pairing = context.comparator.pair_effects(
            &mut self.keys.borrow_mut(),
            [&candidate.effect, &control.effect],
            candidate.recording.as_deref(),
            context.replay_position.get(),
        )?;
        let has_rows = !candidate.effect.as_rows().is_empty();
        context.routes.borrow_mut().has_paired_effect |= pairing.has_derived_value || has_rows;
        let mut summary = context.summary.borrow_mut();
        summary.add_schema_changes(&pairing.schema_changes);
        summary.add_rule_usage(&pairing.used_rules);
        // A later request of the session may read such a column in a lane.
        let has_other_value = pairing.has_added_value || !pairing.used_rules.is_empty();
        Some(match has_other_value && has_rows && self.has_change_log() {
            true => EffectState::PairedWithOtherColumns,
            false => EffectState::Paired,
        })
    }

    /// Pairs old effects again if the profile has grown. That takes at most a tenth of the time.
    fn retry_pairing(&self) {
        let ((old_version, due_at), now) = (self.next_retry.get(), Instant::now());
        let version = self.context.comparator.profile_version();
        if version != old_version && now >= due_at {
            self.pool.borrow_mut().retry_pairing(&mut |sides| self.pair_effects(sides));
            self.next_retry.set((version, now + now.elapsed() * 10));
        }
    }

    /// Returns the requests whose call windows have closed, in their sessions' order.
    pub async fn close_requests(&self) -> Result<Vec<ScreenedRequest>, ReplayError> {
        let observed_through = Instant::now();
        self.read_effects().await?;
        let (context, mut pool) = (&self.context, self.pool.borrow_mut());
        pool.assign_contenders(
            observed_through,
            context.replay_position.get(),
            &context.routes.borrow(),
        );
        let mut answered_requests = self.answered_requests.borrow_mut();
        if self.instances.iter().any(Instance::is_stalled) {
            self.stalled_at.set(Some(observed_through));
        }
        // The calls that waited for a stalled interceptor still name their requests.
        let call_window = context.run.spec.replay.call_window;
        let has_all_calls =
            self.stalled_at.get().is_none_or(|time| time + call_window < observed_through);
        let due_count = answered_requests.partition_point(|request| {
            (has_all_calls || request.answered_at + call_window + MAX_STALL_WAIT < observed_through)
                && pool.is_window_complete(request.answered_at, observed_through)
        });
        let due_requests = answered_requests.drain(..due_count);
        let close_request = |AnsweredRequest {
                                 mut screened,
                                 window,
                                 sent_at,
                                 answered_at,
                                 effect_counts,
                             }| {
            screened.has_artificial_race |=
                screened.screening.do_sides_differ() && pool.windows.is_reordered(window);
            screened.has_artificial_race |= screened.session.last_call_at.get() > Some(sent_at);
            screened.deduplicating_side = (screened.screening.find_side_without_call())
                .filter(|_| pool.windows.has_repeated_call(window));
            screened.contentions = pool.windows.close_window(window);
            let mut effects = [Vec::new(), Vec::new()];
            for Instance { side, recorder, .. } in &self.instances {
                let request = recorder.close_request(screened.request.record.header.id);
                let delay =
                    request.last_call_at.and_then(|time| time.checked_duration_since(answered_at));
                screened.session.last_call_at.update(|time| time.max(request.last_call_at));
                screened.call_delay = screened.call_delay.max(delay);
                effects[*side as usize] = request.effects;
                let refusals = effects[*side as usize].iter().filter_map(Effect::as_refusal);
                screened.refusals.extend(refusals.map(|destination| (*side, destination.into())));
            }
            if effects.each_ref().map(Vec::len) != effect_counts {
                let (identifiers, screening) =
                    (&mut screened.session.identifiers.borrow_mut(), &mut screened.screening);
                let control = self.instances.get(1).map(|_| &*effects[1]);
                context.comparator.screen_late_calls(identifiers, screening, &effects[0], control);
            }
            screened
        };
        let (mut closed, mut overtaking) = (Vec::new(), self.overtaking.borrow_mut());
        for screened in due_requests.map(close_request) {
            let interval = screened.started_at..screened.request.timestamp();
            overtaking.close_request(screened.request.session, interval, screened, &mut closed);
        }
        Ok(closed)
    }
}
