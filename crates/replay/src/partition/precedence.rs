//! Decides which of a request's executions gives its verdict, and settles it.

use shadowtee_diff::{Caveat, Effect, Measuring, Reexecution};
use shadowtee_verdict::{InconclusiveReason, Side, Stage, VerdictKind};

use super::Partition;
use super::settlement::{ComparedRequest, Settlement};
use super::triage::{Need, Suspect};
use crate::concurrent::{Contention, EffectState, ScreenedRequest};
use crate::routes::list_targets;

/// Whether the sides may have differed from each other in the concurrent replay.
fn may_differ(screened: &ScreenedRequest) -> bool {
    let is_unpaired = |found: &Contention| found.effect.state.get() == EffectState::Unpaired;
    screened.screening.do_sides_differ() || screened.contentions.iter().any(is_unpaired)
}

impl Partition {
    /// Settles `suspect` with its `lane_result`, or returns it if its session has to be replayed too.
    pub(super) fn weigh_lane_result(
        &self,
        mut suspect: Box<Suspect>,
        need: Need,
        reexecution: Reexecution,
    ) -> Option<Box<Suspect>> {
        let (comparator, screened) = (&self.context.comparator, &suspect.screened);
        let has_unpatched_rows = screened.session.has_unpatched_rows.get();
        let needs_session = match reexecution.get_verdict(comparator) {
            VerdictKind::Mismatch => has_unpatched_rows || suspect.lacks_own_writes,
            // The cause may be what the session left in memory, or in a row that no patch restores.
            VerdictKind::Match => {
                screened.screening.find_lone_side() == Some(Side::Candidate)
                    || has_unpatched_rows && screened.screening.do_sides_differ()
                    || (suspect.lacks_own_writes && need == Need::Suspicion && may_differ(screened))
            }
            VerdictKind::Inconclusive(_) => {
                reexecution.record_failure(comparator);
                if need != Need::Suspicion {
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
        // A lane that lacks some of the candidate's writes shows no mismatch.
        let is_void =
            has_unpatched_rows && reexecution.get_verdict(comparator) == VerdictKind::Mismatch;
        suspect.is_lane_void = is_void;
        suspect.lane_result = (!is_void).then_some(reexecution);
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
            // The missing request explains it better than any noise.
            _ if suspect.screened.discontinuity == Some(InconclusiveReason::SessionGap) => {
                Measuring::Never
            }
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
                    Inconclusive(_) if need != Need::Suspicion => {
                        self.settle_screened(*suspect, None)
                    }
                    _ => {
                        self.settle_reexecuted(*suspect, need, result, Stage::Session);
                    }
                },
                Err(reason) => {
                    self.settle_screened(*suspect, (need == Need::Suspicion).then_some(reason))
                }
            };
        };
        let lane_verdict = lane_result.get_verdict(comparator);
        let is_decisive =
            |result: &Reexecution| match (lane_verdict, result.get_verdict(comparator)) {
                (Mismatch, Mismatch) => true,
                // The lane may have differed for its missing writes, or for other writers' rows.
                (Mismatch, Match) => false,
                // Only production's own path shows what the candidate would have done there.
                (_, Mismatch) => {
                    result.is_reproduced()
                        || lane_verdict == Match
                            && suspect.screened.session.has_unpatched_rows.get()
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
                let caveat = match lane_verdict {
                    Mismatch => Some(Caveat::Unequal(InconclusiveReason::State)),
                    Match
                        if suspect.lacks_own_writes
                            && !result.is_ok_and(|it| it.are_sides_equal()) =>
                    {
                        Some(Caveat::Unverified(InconclusiveReason::State))
                    }
                    _ => None,
                };
                if let Some(caveat) = caveat {
                    lane_result.caveats.insert(0, caveat);
                    lane_result.update_decision(comparator);
                }
                self.settle_reexecuted(*suspect, need, lane_result, Stage::PointInTime);
            }
        }
    }

    /// Settles a request with the result of the concurrent replay: a match, unless there is a `reason`.
    pub(super) fn settle_screened(&self, suspect: Suspect, reason: Option<InconclusiveReason>) {
        let ScreenedRequest { sequence, screening, contentions, refusals, follows_failure, .. } =
            suspect.screened;
        // An inconclusive verdict says itself that the request's effects were not compared.
        contentions.iter().filter(|_| reason.is_some()).for_each(Contention::excuse);
        let mut comparison = self.context.comparator.conclude_screening(screening, reason);
        if follows_failure && reason.is_some() {
            // They were not observed on the session's state, and would mislead.
            comparison.verdict.differences.clear();
        }
        self.settle_request(
            sequence,
            Settlement::Compared(Box::new(ComparedRequest { comparison, refusals })),
        );
    }

    fn settle_reexecuted(
        &self,
        suspect: Suspect,
        need: Need,
        mut reexecution: Reexecution,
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
        // Only the concurrent replay had other sessions' writes, such as a filled cache.
        let is_unreproduced = history.has_unlogged_access
            && screened.screening.find_lone_side() == Some(Side::Candidate)
            && reexecution.get_verdict(comparator) == VerdictKind::Match;
        reexecution
            .caveats
            .extend(is_unreproduced.then_some(Caveat::Unverified(InconclusiveReason::State)));
        let mut comparison =
            reexecution.finish(comparator, &mut screened.session.identifiers.borrow_mut());
        screened.screening.copy_measurements(&mut comparison);
        comparison.stage = stage;
        match comparison.verdict.kind {
            kind if (kind == VerdictKind::Match || is_unreproduced)
                && comparison.verdict.differences.is_empty()
                && !screened.follows_late_work =>
            {
                comparison.unreproduced_sides.extend(screened.screening.find_lone_side());
            }
            VerdictKind::Mismatch => {
                history.is_always_verified |= need != Need::Suspicion;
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
