//! Decides which screened requests are executed again.

use std::time::Duration;

use shadowtee_capture::Timestamp;
use shadowtee_diff::{Comparator, Reexecution};
use shadowtee_verdict::InconclusiveReason;

use super::Partition;
use super::session_queue::Order;
use crate::concurrent::{Contention, EffectState, ScreenedRequest};
use crate::exclusive::{LaneResult, Subject};
use crate::intake::RecordedRequest;
use crate::routes::add_wait_margin;

/// A few executions of each writing route wait this long, to find its late effects.
const PROBE_WAIT: Duration = Duration::from_millis(250);
/// The same where the concurrent replay has not shown them, until the route has had `FULL_PROBE_COUNT` of those.
const LANE_PROBE_WAIT: Duration = Duration::from_millis(2500);
const FULL_PROBE_COUNT: u64 = 256;

fn is_power_of(count: u64, base: u64) -> bool {
    count == base.pow(count.ilog(base))
}

/// A request that waits to be executed again.
pub(super) struct Suspect {
    pub screened: ScreenedRequest,
    /// Whether it is executed again even if the concurrent replay shows a match.
    pub is_verified: bool,
    /// Its execution in a lane, if that leaves the verdict open.
    pub lane_result: Option<Reexecution>,
    /// The request of its route that was queued for a lane before it, if its sides may have differed.
    pub predecessor: Option<RecordedRequest>,
    /// Whether a lane has failed while it executed the request.
    pub has_failed_lane: bool,
    /// Whether the sides have differed in a lane that then failed.
    pub has_unfinished_deviation: bool,
    /// Whether it follows every write of its session that it overlaps.
    pub is_ordered_by_end: bool,
    /// Whether a session replay executes it before every request that production answered later.
    pub keeps_response_order: bool,
    /// The time of the patches from a first execution that is to be repeated.
    pub provisional_commit: Option<Timestamp>,
    /// Whether its lane used a store that lacks the writes of the session's earlier requests.
    pub lacks_own_writes: bool,
    /// Its result without those writes, while it waits for a lane that executes them first.
    pub first_lane_result: Option<Box<LaneResult>>,
    /// Whether its lane may have lacked a row that the candidate wrote for those requests.
    pub lacks_own_rows: bool,
    /// Whether its lane had other such rows, as patches.
    pub had_patches: bool,
    /// Whether its session replay also matched on the control's writes.
    pub matches_without_own_rows: bool,
}

/// Why a request is executed again.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Need {
    /// The concurrent replay shows a match, but that is not relied on for this request.
    Verification,
    Suspicion,
}

impl Suspect {
    pub fn new(screened: ScreenedRequest) -> Self {
        let is_ordered_by_end = !screened.may_write();
        Self {
            screened,
            is_ordered_by_end,
            keeps_response_order: false,
            provisional_commit: None,
            is_verified: false,
            lane_result: None,
            predecessor: None,
            has_failed_lane: false,
            has_unfinished_deviation: false,
            lacks_own_writes: false,
            first_lane_result: None,
            lacks_own_rows: false,
            had_patches: false,
            matches_without_own_rows: false,
        }
    }

    /// Sets and returns `keeps_response_order`. The concurrent replay has that order.
    pub fn update_response_order(&mut self, comparator: &Comparator) -> bool {
        comparator.update_screening(&mut self.screened.screening);
        self.keeps_response_order =
            !self.screened.may_write() && self.screened.screening.is_reproduced();
        self.keeps_response_order
    }

    /// Whether its lane may have lacked the rows of a write that was over budget.
    pub fn lacks_skipped_write(&self) -> bool {
        self.lacks_own_rows && self.screened.session.has_skipped_write.get()
    }

    pub fn get_order(&self) -> Order {
        let ScreenedRequest { request, started_at, sequence, .. } = &self.screened;
        let time = if self.is_ordered_by_end { request.timestamp() } else { *started_at };
        (time, sequence.unwrap_or_default())
    }
}

impl Partition {
    /// Settles `screened`, or queues it. `has_change_log` is about its session's generation.
    pub(super) fn route_screened(&self, screened: ScreenedRequest, has_change_log: bool) {
        let has_lanes = has_change_log && self.context.run.spec.replay.max_lanes > 0;
        if screened.sequence.is_none() {
            self.excuse_possible_effects(&screened);
            // Production's rows stand for a request that precedes the run, but lack a new column.
            let has_other_columns = (screened.contentions.iter())
                .any(|found| found.effect.state.get() == EffectState::PairedWithOtherColumns);
            if screened.request.timestamp() <= self.context.run.start && !has_other_columns {
                return;
            }
            // It was compared before this attempt. A lane can only restore its patches.
            // The concurrent replay does not show them where it lacks the row.
            let routes = self.context.routes.borrow();
            let may_have_patches = screened.may_write()
                && (!routes.is_known(screened.route) || routes.has_patches(screened.route));
            if !has_lanes || !(screened.may_need_patches() || may_have_patches) {
                return screened.record_missing_patches();
            }
        }
        match self.triage(Box::new(Suspect::new(screened)), has_lanes) {
            Some((mut suspect, _)) if has_lanes => {
                let (screened, mut routes) = (&suspect.screened, self.context.routes.borrow_mut());
                let last_request = &mut routes.get_mut(screened.route).last_lane_request;
                suspect.predecessor = last_request
                    .replace(screened.request.clone())
                    .filter(|_| screened.may_differ());
                self.lanes.push(suspect);
            }
            Some((suspect, _)) => self.session_replays.push(suspect),
            None => {}
        }
    }

    /// Returns why `suspect` has to be executed again, by all that has been learned so far. If it does
    /// not, or is over budget, it is settled.
    pub(super) fn triage(
        &self,
        mut suspect: Box<Suspect>,
        has_lanes: bool,
    ) -> Option<(Box<Suspect>, Need)> {
        let (context, screened) = (&self.context, &mut suspect.screened);
        if !screened.screening.is_comparable() {
            self.settle_screened(*suspect, Some(InconclusiveReason::ProductionFailed));
            return None;
        }
        let header = screened.request.record.header;
        let mut routes = context.routes.borrow_mut();
        let has_contention = |state| {
            (screened.contentions.iter()).any(|found| {
                found.effect.state.get() == state && found.is_plausible(screened.route, &routes)
            })
        };
        // A write may replace a row in which the session has a value that production lacks.
        let may_outdate_patch = screened.may_write()
            && (screened.session.patches.borrow().list_tables())
                .any(|table| routes.has_targets(screened.route, &[table]));
        let has_other_columns = may_outdate_patch
            || has_contention(EffectState::PairedWithOtherColumns)
            || (has_lanes && routes.has_patches(screened.route));
        let is_suspected = suspect.has_unfinished_deviation
            || has_contention(EffectState::Unpaired)
            || screened.may_lack_call
            || !context.comparator.is_screened_match(&mut screened.screening);
        if is_suspected {
            let unpaired = screened.contentions.iter().map(|found| &found.effect);
            let unpaired = unpaired.filter(|effect| effect.state.get() == EffectState::Unpaired);
            tracing::debug!(
                "suspect {}, with unpaired effects on {:?}",
                context.scrub_text(&screened.screening.to_string()),
                std::collections::BTreeSet::from_iter(unpaired.map(|effect| &effect.targets))
            );
        }
        // The pairing of effects checks no derived value, nor their order, nor whose they are.
        let may_be_unchecked = screened.screening.has_derived_value()
            || (routes.has_paired_effect
                || routes.stub_writes.has_any
                || context.has_store_writes.get())
                && screened.may_write();
        let history = routes.get_mut(screened.route);
        // Where the concurrent replay has missed a mismatch, its match is no verdict at any lag.
        // Nor is it where a late effect may have had no contender, because the settle time was unknown.
        let is_suspected = is_suspected
            || (has_lanes && history.is_always_verified)
            || history.needs_lane
            || (history.has_effect_mismatch && history.settle_time > screened.settle_time * 2);
        suspect.is_verified = suspect.is_verified
            || has_other_columns
            || suspect.first_lane_result.is_some()
            || screened.is_overtaken_by_retry
            || screened.needs_other_signature
            || screened.sequence.is_none()
            || (!is_suspected
                && (has_lanes || may_be_unchecked)
                && history.select_for_verification(&header, has_lanes));
        let has_untested_latency =
            screened.slow_calls.iter().any(|call| history.tested_latencies.is_untested(call));
        let need = match (is_suspected, suspect.is_verified || has_untested_latency) {
            (true, _) => Some(Need::Suspicion),
            (false, is_verified) => is_verified.then_some(Need::Verification),
        };
        let is_over_budget = self.is_over_budget(screened);
        if need == Some(Need::Verification) && is_over_budget {
            history.cancel_verification(has_lanes);
        }
        drop(routes);
        if let Some(need) = need.filter(|_| !is_over_budget) {
            return Some((suspect, need));
        }
        if is_suspected || has_other_columns {
            screened.record_missing_patches();
            screened.session.has_unpatched_rows.update(|had_them| had_them || has_other_columns);
            let is_skipped_write = has_other_columns || screened.may_need_patches();
            screened.session.has_skipped_write.update(|had_one| had_one || is_skipped_write);
        }
        self.settle_screened(*suspect, need.map(|_| InconclusiveReason::Budget));
        None
    }

    /// Whether a live run has fallen too far behind to execute `screened` again.
    pub(super) fn is_over_budget(&self, screened: &ScreenedRequest) -> bool {
        let (run, lag) = (&self.context.run, self.get_lag(screened.request.timestamp()));
        let max_lag = (run.spec.replay.max_lag / 2).saturating_add(screened.initial_lag);
        let max_lag = max_lag.min(self.context.host.retention_age / 4);
        run.is_live && lag > run.spec.replay.call_window + max_lag
    }

    /// Returns how long each round of `suspect` waits, because it is known to have made a call that late.
    pub(super) fn plan_min_wait(&self, suspect: &Suspect) -> Duration {
        let screened = &suspect.screened;
        let delay = screened.call_delay.filter(|_| screened.screening.has_call_deviation());
        let wait = delay.map_or(Duration::ZERO, |delay| add_wait_margin(delay) + PROBE_WAIT);
        wait.min(self.context.run.spec.replay.call_window)
    }

    /// As [`Self::plan_first_wait`], for a lane. Only a lane can show the late effects of a path that needs
    /// other writers' rows.
    pub(super) fn plan_lane_wait(&self, suspect: &Suspect, subject: &Subject) -> Duration {
        let (screened, wait) = (&suspect.screened, self.plan_first_wait(suspect));
        let response = subject.production.capture.exchange.outcome.response();
        if !(screened.may_write()
            && screened.screening.has_other_path()
            && response.is_some_and(|response| response.status < 400))
        {
            return wait;
        }
        let mut routes = self.context.routes.borrow_mut();
        let count = &mut routes.get_mut(screened.route).unobserved_write_count;
        *count += 1;
        let call_window = self.context.run.spec.replay.call_window;
        match is_power_of(*count, 16) {
            true if *count >= FULL_PROBE_COUNT => call_window,
            true => wait.max(LANE_PROBE_WAIT.min(call_window)),
            false => wait,
        }
    }

    /// Counts an execution of `suspect`, and returns how long the first round waits for late effects.
    pub(super) fn plan_first_wait(&self, suspect: &Suspect) -> Duration {
        let screened = &suspect.screened;
        let mut routes = self.context.routes.borrow_mut();
        let plausible =
            screened.contentions.iter().filter(|found| found.is_plausible(screened.route, &routes));
        // An effect that was read just after the response may have come from a short timer.
        let surplus = plausible.clone().filter(|found| found.effect.is_surplus());
        let short_wait = (surplus.map(|found| found.max_delay).max())
            .map_or(Duration::ZERO, |delay| add_wait_margin(delay).min(PROBE_WAIT));
        let is_likeliest_owner = plausible.clone().any(Contention::is_only_late_link);
        let lateness = plausible.map(|found| found.lateness).max().unwrap_or_default();
        let history = routes.get_mut(screened.route);
        history.execution_count += 1;
        let is_probe = screened.may_write() && is_power_of(history.execution_count, 4);
        let long_waits = &mut history.long_waits[usize::from(is_likeliest_owner)];
        let wait = match lateness > history.settle_time && long_waits.try_acquire() {
            true => {
                // A batch plans all of its waits at once, so each is useless until it finds an effect.
                long_waits.record_attempt(false);
                lateness + lateness / 4 + PROBE_WAIT
            }
            false if is_probe => PROBE_WAIT,
            false => short_wait,
        };
        wait.min(self.context.run.spec.replay.call_window)
    }
}
