//! Decides which screened requests are executed again.

use std::time::Duration;

use shadowtee_capture::Timestamp;
use shadowtee_diff::Reexecution;
use shadowtee_verdict::InconclusiveReason;

use super::Partition;
use super::session_queue::Order;
use crate::concurrent::{Contention, EffectState, ScreenedRequest};

/// How many of a route's first matches are executed again in a lane. A stale row can make both sides
/// skip a branch that the response does not show.
const LANE_VERIFICATION_COUNT: u64 = 256;
/// The same without lanes, of the matches with a value that only equal inputs can check.
const SESSION_VERIFICATION_COUNT: u64 = 32;
/// A few executions of each writing route wait this long, to find its late effects.
const PROBE_WAIT: Duration = Duration::from_millis(250);

/// A request that waits to be executed again.
pub(super) struct Suspect {
    pub screened: ScreenedRequest,
    /// Why it is executed again even if the concurrent replay shows a match.
    pub verification: Option<Need>,
    /// Its execution in a lane, if that leaves the verdict open.
    pub lane_result: Option<Reexecution>,
    /// Whether a lane has failed while it executed the request.
    pub has_failed_lane: bool,
    /// Whether a lane has shown a mismatch, but without all of the session's writes.
    pub is_lane_void: bool,
    /// Whether it follows every write of its session that it overlaps.
    pub is_ordered_by_end: bool,
    /// The time of the patches from a first execution that is to be repeated.
    pub provisional_commit: Option<Timestamp>,
    /// Whether its lane used a store that lacks the writes of the session's earlier requests.
    pub lacks_own_writes: bool,
}

/// Why a request is executed again.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Need {
    /// The concurrent replay shows a match, and this is one of a random few.
    Sample,
    /// It shows a match, but too little is known about the route or the request to rely on that.
    Verification,
    Suspicion,
}

impl Suspect {
    pub fn new(screened: ScreenedRequest) -> Self {
        let is_ordered_by_end = !screened.may_write();
        Self {
            screened,
            is_ordered_by_end,
            provisional_commit: None,
            verification: None,
            lane_result: None,
            has_failed_lane: false,
            is_lane_void: false,
            lacks_own_writes: false,
        }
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
            screened.contentions.iter().for_each(Contention::excuse);
            // Production's rows stand for a request that precedes the run.
            if screened.request.timestamp() <= self.context.run.start {
                return;
            }
            // It was compared before this attempt. A lane can only restore its patches.
            if !has_lanes || !screened.may_need_patches() {
                return screened.record_missing_patches();
            }
        }
        match self.triage(Box::new(Suspect::new(screened)), has_lanes) {
            Some((suspect, _)) if has_lanes => self.lanes.push(suspect),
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
        let (id, timestamp) = (screened.request.record.header.id, screened.request.timestamp());
        let mut routes = context.routes.borrow_mut();
        let has_contention = |state| {
            (screened.contentions.iter()).any(|found| {
                found.effect.state.get() == state && found.is_plausible(screened.route, &routes)
            })
        };
        // A write may replace a row in which the session has a value of a column that production lacks.
        let may_outdate_patch = screened.may_write()
            && (screened.session.patches.borrow().list_extended_tables())
                .any(|table| routes.has_targets(screened.route, &[table]));
        let has_other_columns =
            may_outdate_patch || has_contention(EffectState::PairedWithOtherColumns);
        let is_suspected = suspect.is_lane_void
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
        // The pairing of effects checks neither a derived value nor the order of store writes.
        let may_be_unchecked = screened.screening.has_derived_value()
            || (routes.has_derived_effect || context.has_store_writes.get())
                && screened.may_write();
        let history = routes.get_mut(screened.route);
        // Where the concurrent replay has missed a mismatch, its match is no verdict at any lag.
        // Nor is it where a late effect may have had no contender, because the settle time was unknown.
        let is_suspected = is_suspected
            || (has_lanes && history.is_always_verified)
            || (history.has_effect_mismatch && history.settle_time > screened.settle_time * 2);
        let mut select_match = |first_count| {
            let is_first = history.select_for_verification(id, first_count)?;
            Some(if is_first { Need::Verification } else { Need::Sample })
        };
        suspect.verification = suspect.verification.or_else(|| match has_lanes {
            _ if has_other_columns || screened.is_overtaken_by_retry => Some(Need::Verification),
            _ if is_suspected => None,
            true => select_match(LANE_VERIFICATION_COUNT),
            false if may_be_unchecked => select_match(SESSION_VERIFICATION_COUNT),
            false => None,
        });
        drop(routes);
        let need = if is_suspected { Some(Need::Suspicion) } else { suspect.verification };
        if let Some(need) = need.filter(|&need| !self.is_over_budget(timestamp, need)) {
            return Some((suspect, need));
        }
        if is_suspected || has_other_columns {
            screened.record_missing_patches();
        }
        self.settle_screened(*suspect, is_suspected.then_some(InconclusiveReason::Budget));
        None
    }

    /// Whether a live run is too far behind to execute the request at `timestamp` again.
    pub(super) fn is_over_budget(&self, timestamp: Timestamp, need: Need) -> bool {
        let run = &self.context.run;
        let divisor = if need == Need::Sample { 8 } else { 2 };
        let max_lag = run.spec.replay.max_lag.min(self.context.host.retention_age / 2);
        run.is_live && self.get_lag(timestamp) > run.spec.replay.call_window + max_lag / divisor
    }

    /// Counts an execution of `suspect`, and returns how long the first round waits for late effects.
    pub(super) fn plan_first_wait(&self, suspect: &Suspect) -> Duration {
        let screened = &suspect.screened;
        let mut routes = self.context.routes.borrow_mut();
        let plausible =
            screened.contentions.iter().filter(|found| found.is_plausible(screened.route, &routes));
        let lateness = plausible.map(|found| found.lateness).max().unwrap_or_default();
        let history = routes.get_mut(screened.route);
        history.execution_count += 1;
        let count = history.execution_count;
        let is_probe =
            screened.may_write() && count.is_power_of_two() && count.ilog2().is_multiple_of(2);
        let wait = match lateness > history.settle_time && history.long_waits.try_acquire() {
            true => {
                // A batch plans all of its waits at once, so each is useless until it finds an effect.
                history.long_waits.record_attempt(false);
                lateness + lateness / 4 + PROBE_WAIT
            }
            false if is_probe => PROBE_WAIT,
            false => Duration::ZERO,
        };
        wait.min(self.context.run.spec.replay.call_window)
    }
}
