//! What executing requests alone has shown about each route. It decides only what time is spent on.

use std::time::Duration;

use foldhash::{HashMap, HashSet};
use shadowtee_capture::{Capture, RecordHeader, Timestamp};
use shadowtee_diff::{Effect, Round, format_table_name, to_unix_seconds};
use shadowtee_verdict::Side;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::background::{BackgroundJobs, hash_value};
use crate::exclusive::{AddedColumns, OmittedTables};
use crate::intake::RecordedRequest;
use crate::slow_calls::TestedLatencies;
use crate::stub_writes::UncorrelatedStubWrites;

/// Further routes share one entry.
const MAX_ROUTE_COUNT: usize = 1 << 14;
const MAX_TARGET_COUNT: usize = 256;
/// After this many executions, a route is not expected to have effects on any other target.
const MIN_KNOWN_EXECUTION_COUNT: u64 = 32;
/// How many of a route's first matches are executed again: without lanes, of those with a value that
/// only equal inputs can check, and with lanes, since a stale row can make both sides skip a branch.
const FIRST_VERIFICATION_COUNTS: [u64; 2] = [32, 256];
/// One in this many matches is executed again, after a route's first ones.
const VERIFICATION_INTERVAL: u64 = 100;
/// A route that lanes have not reproduced gets another attempt after this much recorded time.
const LANE_RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// A route's settle time exceeds its latest effect by a quarter and by this much.
const SETTLE_MARGIN: Duration = Duration::from_millis(20);

/// Returns how long to wait for an effect that has once come `delay` after the response.
pub(crate) fn add_wait_margin(delay: Duration) -> Duration {
    delay + delay / 4 + SETTLE_MARGIN
}

/// A hash of a method and a route template.
pub(crate) type RouteKey = u64;

pub(crate) fn get_route_key(capture: &Capture) -> RouteKey {
    xxh3_64_with_seed(capture.route.as_bytes(), xxh3_64(capture.exchange.request.method.as_bytes()))
}

/// Returns the tables, the provider, the refused destination or the store write's label of `effect`.
pub(crate) fn list_targets(effect: &Effect) -> Vec<String> {
    let mut targets: Vec<_> = match effect {
        Effect::Transaction(rows) => rows.iter().map(|row| format_table_name(&row.table)).collect(),
        Effect::Call(call) => {
            return vec![format!("{} {}", call.request.method, call.request.authority)];
        }
        Effect::Write(write) => return vec![write.format_label()],
        Effect::Refusal(destination) => return vec![destination.clone()],
    };
    targets.sort_unstable();
    targets.dedup();
    targets.into_iter().map(String::from).collect()
}

/// Returns a hash of the table and the key of each row in `effect`.
pub(crate) fn hash_rows(effect: &Effect) -> impl Iterator<Item = u64> {
    effect.as_rows().iter().map(|row| {
        let values = if row.new_values.is_empty() { &row.old_values } else { &row.new_values };
        let key = row.table.columns.iter().zip(values).filter(|(column, _)| column.is_key);
        hash_value((&row.table.name, Vec::from_iter(key.map(|(_, value)| value))))
    })
}

/// Skips ever more attempts once several in a row were useless.
#[derive(Debug, Default)]
pub(crate) struct Backoff {
    failure_count: u32,
    skipped_count: u64,
}

impl Backoff {
    const MAX_FREE_COUNT: u32 = 4;
    const MAX_EXPONENT: u32 = 12;

    /// Returns whether to make the next attempt.
    pub fn try_acquire(&mut self) -> bool {
        let exponent =
            self.failure_count.saturating_sub(Self::MAX_FREE_COUNT).min(Self::MAX_EXPONENT);
        self.skipped_count = (self.skipped_count + 1) % (1 << exponent);
        self.skipped_count == 0
    }

    pub fn record_attempt(&mut self, was_useful: bool) {
        self.failure_count = if was_useful { 0 } else { self.failure_count.saturating_add(1) };
    }
}

#[derive(Debug, Default)]
pub(crate) struct RouteHistory {
    /// How many of its requests have been executed alone.
    pub execution_count: u64,
    /// How many of those were accepted writes whose path the concurrent replay had not taken.
    pub unobserved_write_count: u64,
    /// How many of its matches are or have been executed again: without lanes, and in one.
    verification_counts: [u64; 2],
    /// The second of recorded time at which it was last offered a match for a lane.
    selected_at_seconds: i64,
    targets: HashSet<String>,
    /// How many of its requests the control has answered without an error when executed alone, and in
    /// how many of those it had each target.
    success_count: u64,
    target_counts: HashMap<String, u64>,
    /// The targets on which a side has had more effects than the other in one round.
    surplus_targets: HashSet<(Side, Vec<String>)>,
    /// The last of its requests that was queued for a lane.
    pub last_lane_request: Option<RecordedRequest>,
    /// Hashes of the rows on which one of its requests has been counted for a race.
    pub raced_rows: HashSet<u64>,
    /// How long after its response a request is awaited.
    pub settle_time: Duration,
    pub tested_latencies: TestedLatencies,
    /// The longest time from one of its requests to a Kafka message, once an execution has awaited one.
    producer_delay: Option<Duration>,
    /// The longest time from an execution's first Kafka message to its last, once one has published.
    message_span: Option<Duration>,
    /// Whether the concurrent replay has missed one of its mismatches.
    pub is_always_verified: bool,
    /// Whether only a lane has shown that mismatch, so that a match on other rows proves nothing.
    pub needs_lane: bool,
    /// Whether its control has differed alone under concurrency, and not when executed alone.
    pub has_unreproduced_control: bool,
    /// Whether the candidate has written a row differently for one of its requests.
    pub has_patches: bool,
    /// Whether it has had a mismatch in a call or a row.
    pub has_effect_mismatch: bool,
    /// Whether one of its executions may have used a named store.
    pub has_unlogged_access: bool,
    /// Waiting longer than `settle_time`, because the request may own a late effect: any, and one that names
    /// no request in progress.
    pub long_waits: [Backoff; 2],
    /// How many of its executions have waited until a later commit of production that names the request.
    pub awaited_commit_count: u32,
    /// Trying more than the likeliest states.
    pub wide_searches: Backoff,
    /// Executing it in a lane, which it has made unusable or which did not reproduce it.
    lane_executions: Backoff,
    /// The recorded time of its last request that got a lane, and whether a lane has ever been of use.
    lane_attempt_at: Timestamp,
    has_useful_lane: bool,
    /// Replaying its session after no state of production reproduced it.
    pub session_replays: Backoff,
    /// The same after it matched in a lane, because its rows differed in the concurrent replay.
    pub row_checks: Backoff,
    /// Of repeating a session replay's match on the control's writes.
    pub own_row_trials: Backoff,
    /// Held by the lane that restarts services for it. What that shows usually serves the others too.
    pub restart_lock: std::sync::Arc<tokio::sync::Mutex<()>>,
}

impl RouteHistory {
    pub fn add_effect(&mut self, effect: &Effect) {
        if self.targets.len() < MAX_TARGET_COUNT {
            self.targets.extend(list_targets(effect));
        }
    }

    pub fn has_any_target(&self, targets: &[String]) -> bool {
        targets.iter().any(|target| self.targets.contains(target))
    }

    /// Counts the control's targets in the `round` that decided a request.
    pub fn count_targets(&mut self, round: &Round) {
        let (_, control) = round.get_reference();
        if control.outcome.response().is_some_and(|response| response.status < 400) {
            self.success_count += 1;
            for target in HashSet::from_iter(control.effects.iter().flat_map(list_targets)) {
                if self.target_counts.len() < MAX_TARGET_COUNT
                    || self.target_counts.contains_key(&target)
                {
                    *self.target_counts.entry(target).or_default() += 1;
                }
            }
        }
    }

    /// Whether only some of its requests have effects on `targets`, so that their order can decide how many do.
    pub fn has_conditional_effect(&self, targets: &[String]) -> bool {
        let is_conditional = |target| {
            self.target_counts.get(target).is_some_and(|&count| count < self.success_count)
        };
        targets.iter().any(is_conditional)
    }

    /// Call it only for a round whose differences are known to be its request's.
    pub fn add_surplus(&mut self, round: &Round) {
        let mut balances = HashMap::<_, i64>::default();
        for (observation, sign) in round.list_observations().zip([1, -1]) {
            for effect in &observation.effects {
                *balances.entry(list_targets(effect)).or_default() += sign;
            }
        }
        for (targets, balance) in balances {
            if balance != 0 && self.surplus_targets.len() < MAX_TARGET_COUNT {
                let side = if balance > 0 { Side::Candidate } else { Side::Control };
                self.surplus_targets.insert((side, targets));
            }
        }
    }

    /// Whether `side` has had more effects on `targets` than the other, in a request that ran alone.
    pub fn has_surplus(&self, side: Side, targets: &[String]) -> bool {
        !self.surplus_targets.is_empty() && self.surplus_targets.contains(&(side, targets.to_vec()))
    }

    pub fn add_late_effect(&mut self, delay: Duration, call_window: Duration) {
        self.settle_time = self.settle_time.max(add_wait_margin(delay).min(call_window));
    }

    /// Returns whether the match with `header` is executed again.
    pub fn select_for_verification(&mut self, header: &RecordHeader, has_lanes: bool) -> bool {
        let count = &mut self.verification_counts[usize::from(has_lanes)];
        // Other writers keep changing the rows, so each second allows one further match in a lane.
        let seconds = to_unix_seconds(header.timestamp);
        if has_lanes && seconds > self.selected_at_seconds {
            *count = count.saturating_sub(seconds.abs_diff(self.selected_at_seconds));
            self.selected_at_seconds = seconds;
        }
        let is_allowed = *count < FIRST_VERIFICATION_COUNTS[usize::from(has_lanes)];
        *count += u64::from(is_allowed);
        is_allowed
            || self.is_always_verified
            || xxh3_64(&header.id.0).is_multiple_of(VERIFICATION_INTERVAL)
    }

    /// Returns whether its request at `timestamp` is executed in a lane. The cause of useless executions may
    /// have passed, and it never concerned a match of a route that lanes can reproduce.
    pub fn try_acquire_lane(&mut self, timestamp: Timestamp, is_verification: bool) -> bool {
        let is_allowed = self.lane_executions.try_acquire()
            || is_verification && self.has_useful_lane
            || timestamp > self.lane_attempt_at + LANE_RETRY_INTERVAL;
        if is_allowed {
            self.lane_attempt_at = self.lane_attempt_at.max(timestamp);
        }
        is_allowed
    }

    pub fn record_lane_attempt(&mut self, was_useful: bool) {
        self.has_useful_lane |= was_useful;
        self.lane_executions.record_attempt(was_useful);
    }

    /// Lets another match replace a selected one that was not executed.
    pub fn cancel_verification(&mut self, has_lanes: bool) {
        let count = &mut self.verification_counts[usize::from(has_lanes)];
        *count = count.saturating_sub(1);
    }
}

#[derive(Debug, Default)]
pub(crate) struct Routes {
    histories: HashMap<RouteKey, RouteHistory>,
    pub background_jobs: BackgroundJobs,
    /// The kinds of transaction that each side has had in the concurrent replay.
    pub concurrent_writes: [BackgroundJobs; 2],
    pub stub_writes: UncorrelatedStubWrites,
    pub added_columns: AddedColumns,
    pub omitted_tables: OmittedTables,
    /// Looking for a background job, because a sandbox had an effect between two requests.
    pub background_probes: Backoff,
    /// Whether the concurrent replay has paired a transaction, or an effect with a derived value.
    pub has_paired_effect: bool,
    /// The latest such delay of any route. Routes usually share a producer.
    producer_delay: Duration,
}

impl Routes {
    fn limit_key(&self, route: RouteKey) -> RouteKey {
        if self.histories.len() < MAX_ROUTE_COUNT || self.histories.contains_key(&route) {
            route
        } else {
            0
        }
    }

    pub fn get_mut(&mut self, route: RouteKey) -> &mut RouteHistory {
        self.histories.entry(self.limit_key(route)).or_default()
    }

    fn get(&self, route: RouteKey) -> Option<&RouteHistory> {
        self.histories.get(&self.limit_key(route))
    }

    /// Forgets the settle times, which may be those of a background job that has just been found.
    pub fn reset_settle_times(&mut self) {
        self.producer_delay = Duration::ZERO;
        for history in self.histories.values_mut() {
            (history.producer_delay, history.message_span) = (None, None);
        }
        for history in self.histories.values_mut().filter(|history| !history.settle_time.is_zero())
        {
            (history.settle_time, history.execution_count) = (Duration::ZERO, 0);
        }
    }

    /// Returns how long an execution of `route` waits for its first Kafka message. Nothing tells a
    /// producer's `linger.ms`, so each route waits for all of `call_window` once.
    pub fn get_producer_wait(
        &self,
        route: RouteKey,
        may_write: bool,
        call_window: Duration,
    ) -> Duration {
        match self.get(route).and_then(|history| history.producer_delay) {
            Some(delay) if delay.is_zero() && !may_write => Duration::ZERO,
            Some(delay) => add_wait_margin(delay.max(self.producer_delay)).min(call_window),
            None => call_window,
        }
    }

    /// Records the time from a request of `route` to its last message, or that it had none.
    pub fn record_producer_delay(&mut self, route: RouteKey, delay: Option<Duration>) {
        self.producer_delay = delay.unwrap_or(self.producer_delay);
        let known = self.get_mut(route).producer_delay.get_or_insert_default();
        *known = delay.unwrap_or_default().max(*known);
    }

    /// Returns how long an execution of `route` waits for further Kafka messages after its first.
    pub fn get_next_message_wait(&self, route: RouteKey, call_window: Duration) -> Duration {
        let span = self.get(route).and_then(|history| history.message_span);
        span.map_or(call_window, add_wait_margin)
    }

    /// Records the time from an execution's first message, or its response if that was later, to its last.
    pub fn record_message_span(&mut self, route: RouteKey, span: Duration) {
        let known = &mut self.get_mut(route).message_span;
        *known = Some(span).max(*known);
    }

    pub fn get_settle_time(&self, route: RouteKey) -> Duration {
        self.get(route).map_or(Duration::ZERO, |history| history.settle_time)
    }

    /// Whether requests of `route` have had effects on all of `targets`.
    pub fn has_targets(&self, route: RouteKey, targets: &[String]) -> bool {
        self.get(route)
            .is_some_and(|history| targets.iter().all(|target| history.targets.contains(target)))
    }

    /// As [`RouteHistory::has_patches`].
    pub fn has_patches(&self, route: RouteKey) -> bool {
        self.get(route).is_some_and(|history| history.has_patches)
    }

    /// As [`RouteHistory::has_surplus`].
    pub fn has_surplus(&self, route: RouteKey, side: Side, targets: &[String]) -> bool {
        self.get(route).is_some_and(|history| history.has_surplus(side, targets))
    }

    /// Whether enough of its requests have been executed alone to know its usual targets.
    pub fn is_known(&self, route: RouteKey) -> bool {
        self.get(route).is_some_and(|history| history.execution_count >= MIN_KNOWN_EXECUTION_COUNT)
    }
}

#[cfg(test)]
mod tests {
    use shadowtee_capture::{CaptureId, CaptureKind, Slot};

    use super::*;

    #[test]
    fn a_route_awaits_a_message_once_and_then_for_the_measured_delay() {
        let (mut routes, window) = (Routes::default(), Duration::from_secs(5));
        let waits = [true, false].map(|may_write| routes.get_producer_wait(1, may_write, window));
        assert_eq!(waits, [window; 2]);
        routes.record_producer_delay(1, None);
        assert_eq!(routes.get_producer_wait(1, false, window), Duration::ZERO);
        assert_eq!(routes.get_producer_wait(1, true, window), SETTLE_MARGIN);
        routes.record_producer_delay(2, Some(Duration::from_secs(2)));
        for route in [1, 2] {
            assert_eq!(routes.get_producer_wait(route, true, window), Duration::from_millis(2520));
        }
    }

    #[test]
    fn a_route_awaits_a_second_message_once_and_then_for_the_longest_measured_span() {
        let (mut routes, window) = (Routes::default(), Duration::from_secs(5));
        routes.record_producer_delay(1, Some(Duration::from_secs(1)));
        assert_eq!(routes.get_next_message_wait(1, window), window);
        for (span_ms, expected_ms) in [(0, 20), (2000, 2520), (0, 2520)] {
            routes.record_message_span(1, Duration::from_millis(span_ms));
            assert_eq!(routes.get_next_message_wait(1, window).as_millis(), expected_ms);
        }
    }

    #[test]
    fn useless_lane_executions_skip_neither_later_requests_nor_the_matches_of_a_reproduced_route() {
        let (mut history, now) = (RouteHistory::default(), Timestamp(0));
        (0..100).for_each(|_| history.record_lane_attempt(false));
        assert!(!history.try_acquire_lane(now, true));
        let later = now + LANE_RETRY_INTERVAL * 2;
        assert_eq!([(); 2].map(|()| history.try_acquire_lane(later, false)), [true, false]);
        (0..100).for_each(|index| history.record_lane_attempt(index == 0));
        assert_eq!([true, false].map(|it| history.try_acquire_lane(later, it)), [true, false]);
    }

    #[test]
    fn a_verification_that_was_not_executed_or_is_long_ago_allows_another() {
        let mut history = RouteHistory::default();
        let count_selected = |history: &mut RouteHistory, seconds| {
            let header = RecordHeader {
                timestamp: Timestamp(0) + Duration::from_secs(seconds),
                clock_error_us: 0,
                id: CaptureId::default(),
                slot: Slot::default(),
                kind: CaptureKind::ContextFreeCall,
            };
            (0..1000).filter(|_| history.select_for_verification(&header, true)).count()
        };
        assert_eq!(count_selected(&mut history, 100), 256);
        history.cancel_verification(true);
        assert_eq!(count_selected(&mut history, 100), 1);
        assert_eq!(count_selected(&mut history, 130), 30);
    }
}
