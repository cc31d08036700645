//! Decides which screened requests are executed again, and which execution gives the verdict.

use std::time::Duration;

use shadowtee_diff::{Effect, Measuring, Reexecution, is_safe_method};
use shadowtee_verdict::{InconclusiveReason, Side, Stage, VerdictKind};

use super::Partition;
use super::settlement::{ComparedRequest, Settlement};
use crate::concurrent::{Contention, EffectState, ScreenedRequest};
use crate::routes::list_targets;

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
    /// Whether it is executed again even if the concurrent replay shows a match.
    pub is_verified: bool,
    /// Its execution in a lane, if that leaves the verdict open.
    pub lane_result: Option<Reexecution>,
    /// Whether a lane has failed while it executed the request.
    pub has_failed_lane: bool,
}

/// Why a request is executed again.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Need {
    /// The concurrent replay shows a match.
    Verification,
    Suspicion,
}

impl Suspect {
    pub fn new(screened: ScreenedRequest) -> Self {
        Self { screened, is_verified: false, lane_result: None, has_failed_lane: false }
    }
}

fn may_write(screened: &ScreenedRequest) -> bool {
    !is_safe_method(screened.screening.route().split(' ').next().unwrap_or_default())
}

impl Partition {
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
        let has_other_columns = has_contention(EffectState::PairedWithOtherColumns);
        let is_suspected = has_contention(EffectState::Unpaired)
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
        let may_have_derived_value = screened.screening.has_derived_value()
            || routes.has_derived_effect && may_write(screened);
        let history = routes.get_mut(screened.route);
        // Where the concurrent replay has missed a mismatch, its match is no verdict at any lag.
        // Nor is it where a late effect may have had no contender, because the settle time was unknown.
        let is_suspected = is_suspected
            || (has_lanes && history.is_always_verified)
            || (history.has_effect_mismatch && history.settle_time > screened.settle_time * 2);
        suspect.is_verified = suspect.is_verified
            || has_other_columns
            || match has_lanes {
                _ if is_suspected => false,
                true => history.select_for_verification(id, LANE_VERIFICATION_COUNT),
                false => {
                    may_have_derived_value
                        && history.select_for_verification(id, SESSION_VERIFICATION_COUNT)
                }
            };
        drop(routes);
        let need = if is_suspected { Need::Suspicion } else { Need::Verification };
        if (is_suspected || suspect.is_verified) && !self.is_over_budget(timestamp, need) {
            return Some((suspect, need));
        }
        if has_other_columns || (is_suspected && !screened.contentions.is_empty()) {
            screened.session.has_unpatched_rows.set(true);
        }
        self.settle_unexecuted(*suspect, need, InconclusiveReason::Budget);
        None
    }

    /// Whether a live run is too far behind to execute the request at `timestamp` again.
    pub(super) fn is_over_budget(
        &self,
        timestamp: shadowtee_capture::Timestamp,
        need: Need,
    ) -> bool {
        let run = &self.context.run;
        let divisor = if need == Need::Suspicion { 2 } else { 8 };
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
            may_write(screened) && count.is_power_of_two() && count.ilog2().is_multiple_of(2);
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

    /// Settles `suspect` with its `lane_result`, or returns it if its session has to be replayed too.
    pub(super) fn weigh_lane_result(
        &self,
        mut suspect: Box<Suspect>,
        need: Need,
        reexecution: Reexecution,
    ) -> Option<Box<Suspect>> {
        let (comparator, screened) = (&self.context.comparator, &suspect.screened);
        let needs_session = match reexecution.get_verdict(comparator) {
            VerdictKind::Mismatch => screened.session.has_unpatched_rows.get(),
            // The cause may be what the session left in memory, or in a row that no patch restores.
            VerdictKind::Match => screened.screening.find_lone_side() == Some(Side::Candidate),
            VerdictKind::Inconclusive(_) => {
                reexecution.record_failure(comparator);
                if need == Need::Verification {
                    self.settle_screened(*suspect, None);
                    return None;
                }
                true
            }
        };
        if !needs_session {
            self.settle_reexecuted(*suspect, need, reexecution, Stage::PointInTime);
            return None;
        }
        suspect.lane_result = Some(reexecution);
        Some(suspect)
    }

    /// Settles `suspect` with its inconclusive lane result if replaying sessions does not help its route.
    pub(super) fn check_session_backoff(&self, mut suspect: Box<Suspect>) -> Option<Box<Suspect>> {
        let route = suspect.screened.route;
        let is_skipped = |result: &mut Reexecution| {
            matches!(result.get_verdict(&self.context.comparator), VerdictKind::Inconclusive(_))
                && !self.context.routes.borrow_mut().get_mut(route).session_replays.try_acquire()
        };
        let Some(result) = suspect.lane_result.take_if(is_skipped) else { return Some(suspect) };
        self.settle_reexecuted(*suspect, Need::Suspicion, result, Stage::PointInTime);
        None
    }

    /// Returns whether the session replay of `suspect` spends restarts on the control.
    pub(super) fn plan_measuring(&self, suspect: &Suspect) -> Measuring {
        match &suspect.lane_result {
            None => Measuring::IfDue,
            Some(result) if result.is_measuring() && !result.is_reproduced() => Measuring::Always,
            Some(_) => Measuring::Never,
        }
    }

    /// Settles `suspect` after the replay of its session.
    pub(super) fn weigh_session_result(
        &self,
        mut suspect: Box<Suspect>,
        need: Need,
        result: Result<Reexecution, InconclusiveReason>,
    ) {
        use VerdictKind::{Inconclusive, Match, Mismatch};
        let comparator = &self.context.comparator;
        let Some(mut lane_result) = suspect.lane_result.take() else {
            return match result {
                Ok(result) => match result.get_verdict(comparator) {
                    Inconclusive(_) if need == Need::Verification => {
                        self.settle_screened(*suspect, None)
                    }
                    _ => {
                        self.settle_reexecuted(*suspect, need, result, Stage::Session);
                    }
                },
                Err(reason) => self.settle_unexecuted(*suspect, need, reason),
            };
        };
        let lane_verdict = lane_result.get_verdict(comparator);
        let is_decisive =
            |result: &Reexecution| match (lane_verdict, result.get_verdict(comparator)) {
                (Mismatch, Mismatch) => false,
                // Only production's own path shows what the candidate would have done there.
                (_, Mismatch) => {
                    result.is_reproduced()
                        || self.context.run.spec.control.is_none() && lane_verdict != Match
                }
                (Match, _) | (_, Inconclusive(_)) => false,
                (_, Match) => true,
            };
        if matches!(lane_verdict, Inconclusive(_)) {
            let mut routes = self.context.routes.borrow_mut();
            routes
                .get_mut(suspect.screened.route)
                .session_replays
                .record_attempt(result.as_ref().is_ok_and(is_decisive));
        }
        match result {
            Ok(result) if is_decisive(&result) => {
                self.settle_reexecuted(*suspect, need, result, Stage::Session);
            }
            result => {
                if lane_verdict == Mismatch
                    && !result.is_ok_and(|result| result.get_verdict(comparator) == Mismatch)
                {
                    lane_result
                        .caveats
                        .insert(0, shadowtee_diff::Caveat::Unequal(InconclusiveReason::State));
                    lane_result.update_decision(comparator);
                }
                self.settle_reexecuted(*suspect, need, lane_result, Stage::PointInTime);
            }
        }
    }

    /// Settles a request that could not be executed again, for `reason`.
    pub(super) fn settle_unexecuted(
        &self,
        suspect: Suspect,
        need: Need,
        reason: InconclusiveReason,
    ) {
        self.settle_screened(suspect, (need == Need::Suspicion).then_some(reason));
    }

    /// Settles a request with the result of the concurrent replay: a match, unless there is a `reason`.
    fn settle_screened(&self, suspect: Suspect, reason: Option<InconclusiveReason>) {
        let ScreenedRequest { sequence, screening, contentions, refusals, .. } = suspect.screened;
        // An inconclusive verdict says itself that the request's effects were not compared.
        contentions.iter().filter(|_| reason.is_some()).for_each(Contention::excuse);
        let comparison = self.context.comparator.conclude_screening(screening, reason);
        self.settle_request(
            sequence,
            Settlement::Compared(Box::new(ComparedRequest { comparison, refusals })),
        );
    }

    fn settle_reexecuted(
        &self,
        suspect: Suspect,
        need: Need,
        reexecution: Reexecution,
        stage: Stage,
    ) {
        let (comparator, mut screened) = (&self.context.comparator, suspect.screened);
        let mut routes = self.context.routes.borrow_mut();
        let history = routes.get_mut(screened.route);
        let round = reexecution.get_deciding_round();
        let targets: Vec<_> = round
            .list_observations()
            .flat_map(|side| &side.effects)
            .flat_map(list_targets)
            .collect();
        let is_screened_match = comparator.is_screened_match(&mut screened.screening);
        for contention in &screened.contentions {
            if contention.effect.targets.iter().any(|target| targets.contains(target)) {
                contention.effect.is_explained.set(true);
            } else if !is_screened_match {
                // It took another path in the concurrent replay, and may have had the effect there.
                contention.excuse();
            }
        }
        let mut refusals = Vec::new();
        for (&side, observation) in Side::ALL.iter().zip(round.list_observations()) {
            refusals.extend(
                observation
                    .effects
                    .iter()
                    .filter_map(Effect::as_refusal)
                    .map(|to| (side, to.to_owned())),
            );
        }
        let has_effect_deviation = reexecution.has_effect_deviation();
        let mut comparison =
            reexecution.finish(comparator, &mut screened.session.identifiers.borrow_mut());
        screened.screening.copy_measurements(&mut comparison);
        comparison.stage = stage;
        match comparison.verdict.kind {
            VerdictKind::Match
                if comparison.verdict.differences.is_empty() && !screened.follows_late_work =>
            {
                comparison.unreproduced_sides.extend(screened.screening.find_lone_side());
            }
            VerdictKind::Mismatch => {
                history.is_always_verified |= need == Need::Verification;
                history.has_effect_mismatch |= has_effect_deviation;
            }
            _ => {}
        }
        // Each attempt is counted once, although both stages have seen it.
        refusals.retain(|refusal| !screened.refusals.contains(refusal));
        refusals.extend(screened.refusals);
        self.settle_request(
            screened.sequence,
            Settlement::Compared(Box::new(ComparedRequest { comparison, refusals })),
        );
    }
}
