//! Decides which of a request's executions gives its verdict, and settles it.

use shadowtee_diff::{Caveat, Effect, Measuring, Observation, Reexecution};
use shadowtee_verdict::{InconclusiveReason, Side, Stage, VerdictKind};

use super::Partition;
use super::settlement::{ComparedRequest, Settlement};
use super::triage::{Need, Suspect};
use crate::concurrent::{
    Contention, EffectState, ScreenedRequest, get_other_side, take_lacking_side, take_racing_side,
};
use crate::exclusive::LaneResult;
use crate::routes::{hash_rows, list_targets};

/// Whether a side has an effect on one of the targets of `contention` in the round that decides `result`.
fn has_target(result: &Reexecution, contention: &Contention) -> bool {
    let effects = result.get_deciding_round().list_observations().flat_map(|side| &side.effects);
    effects.flat_map(list_targets).any(|target| contention.effect.targets.contains(&target))
}

/// Iterates over the differing effects of both sides that the lane of `screened` lacks. They name
/// it, or else no request while it took another path than production.
fn list_unreached<'a>(
    screened: &'a ScreenedRequest,
    lane_result: &'a Reexecution,
) -> impl Iterator<Item = &'a Contention> {
    screened.contentions.iter().filter(|found| {
        (found.is_only_link(screened.route)
            || found.is_unlinked() && !screened.screening.is_reproduced())
            && !found.effect.is_surplus()
            && !has_target(lane_result, found)
    })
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
        let has_unpatched_rows = suspect.lacks_own_rows;
        let needs_session = match self.get_final_verdict(&reexecution) {
            VerdictKind::Mismatch => {
                (has_unpatched_rows || suspect.lacks_own_writes)
                    && self.is_unconfirmed_mismatch(&reexecution, screened)
                    || suspect.lacks_skipped_write()
                    || has_unpatched_rows && screened.session.has_write_without_lane.get()
            }
            // The cause may be what the session left in memory, or in a row that no patch restores.
            VerdictKind::Match => {
                let side = reexecution.find_unreproduced_side(comparator, &screened.screening);
                side == Some(Side::Candidate)
                    || has_unpatched_rows && screened.screening.do_sides_differ()
                    || (suspect.lacks_own_writes
                        && need == Need::Suspicion
                        && screened.may_differ())
                    || self.plan_row_check(screened, &reexecution)
            }
            VerdictKind::Inconclusive(_) => {
                reexecution.record_failure(comparator);
                if need != Need::Suspicion && !reexecution.has_unexplained_deviation() {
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

    /// Whether `reexecution` is a mismatch that the concurrent replay, which has all of the session's
    /// writes, has not shown.
    pub(super) fn is_unconfirmed_mismatch(
        &self,
        reexecution: &Reexecution,
        screened: &ScreenedRequest,
    ) -> bool {
        self.get_final_verdict(reexecution) == VerdictKind::Mismatch
            && !reexecution.is_shown_by(&screened.screening)
    }

    /// Returns the lane's `second` result, which followed the session's earlier writes, if it clears the `first`.
    /// Those writes can also restore what another writer has changed since, such as a cached row.
    pub(super) fn select_lane_result(
        &self,
        first: LaneResult,
        second: Option<LaneResult>,
    ) -> LaneResult {
        let is_cleared = |LaneResult { reexecution, .. }: &LaneResult| {
            self.get_final_verdict(reexecution) == VerdictKind::Match
                && first.reexecution.is_control_repeated_by(&self.context.comparator, reexecution)
        };
        second.filter(is_cleared).unwrap_or(first)
    }

    /// Whether to replay the session of a request that matches in a lane, and whose rows differed in the
    /// concurrent replay. The cause is usually a race, but may be in a cookie or in memory. Or only the
    /// snapshot's rows lead to that write.
    fn plan_row_check(&self, screened: &ScreenedRequest, lane_result: &Reexecution) -> bool {
        let mut routes = self.context.routes.borrow_mut();
        let checks = &mut routes.get_mut(screened.route).row_checks;
        let is_unpaired = |found: &Contention| {
            found.effect.state.get() == EffectState::Unpaired && found.lateness.is_zero()
        };
        (!screened.is_first && screened.may_write() && screened.contentions.iter().any(is_unpaired)
            || list_unreached(screened, lane_result).next().is_some())
            && checks.try_acquire()
    }

    /// Returns the verdict of `reexecution`, in which an accepted mismatch is a match.
    fn get_final_verdict(&self, reexecution: &Reexecution) -> VerdictKind {
        match reexecution.is_accepted(&self.context.comparator) {
            true => VerdictKind::Match,
            false => reexecution.get_verdict(&self.context.comparator),
        }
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

    /// Whether the control's writes in a session replay stand for what the lane of `suspect` had of its
    /// session when it mismatched. A patch may be outdated, which they would not show.
    pub(super) fn needs_own_row_trial(&self, suspect: &Suspect) -> bool {
        let is_mismatch = |result| self.get_final_verdict(result) == VerdictKind::Mismatch;
        self.context.run.spec.control.is_some()
            && suspect.lacks_own_rows
            && !(suspect.had_patches || suspect.lacks_own_writes)
            && suspect.lane_result.as_ref().is_some_and(is_mismatch)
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
        // The noise that it has shown may have hidden that the concurrent replay had production's order.
        if result.as_ref().is_ok_and(|result| !result.is_reproduced())
            && !suspect.keeps_response_order
            && suspect.update_response_order(comparator)
        {
            return self.session_replays.push(suspect);
        }
        let Some(mut lane_result) = suspect.lane_result.take() else {
            return self.weigh_only_session_result(*suspect, need, result);
        };
        let has_unpatched_rows = suspect.lacks_own_rows && !suspect.matches_without_own_rows;
        let lane_verdict = self.get_final_verdict(&lane_result);
        // The concurrent replay has confirmed the verdict, but only this one has all of the session's values.
        if lane_verdict == Mismatch && lane_result.is_shown_by(&suspect.screened.screening) {
            let (result, stage) = match result {
                Ok(result)
                    if self.get_final_verdict(&result) == Mismatch
                        && result.includes_blame_of(&lane_result) =>
                {
                    (result, Stage::Session)
                }
                _ => (lane_result, Stage::PointInTime),
            };
            return self.settle_reexecuted(*suspect, need, result, stage);
        }
        // A match clears the lane's difference only if its state led the control to the same place.
        let is_cleared = result.as_ref().is_ok_and(|result| {
            lane_verdict == Mismatch
                && self.get_final_verdict(result) == Match
                && lane_result.is_control_repeated_by(comparator, result)
        });
        let is_decisive =
            |result: &Reexecution| match (lane_verdict, self.get_final_verdict(result)) {
                (Mismatch, Mismatch) => true,
                // A lane that lacks a store's writes may also have differed for other writers' rows.
                (Mismatch, Match) => is_cleared && has_unpatched_rows,
                // Only production's own path shows what the candidate would have done there.
                (_, Mismatch) => {
                    result.is_reproduced()
                        || lane_verdict == Match && has_unpatched_rows
                        || self.context.run.spec.control.is_none() && lane_verdict != Match
                }
                (Mismatch, _) => false,
                (_, Inconclusive(reason)) => reason == InconclusiveReason::NotReproduced,
                (Match, _) => false,
                (_, Match) => !lane_result.has_unexplained_deviation(),
            };
        if let Some(result) = result.as_ref().ok().filter(|result| result.are_sides_equal()) {
            let unreached = list_unreached(&suspect.screened, &lane_result);
            unreached.filter(|found| has_target(result, found)).for_each(Contention::excuse);
        }
        let was_useful = result.as_ref().is_ok_and(is_decisive);
        match (lane_verdict, self.context.routes.borrow_mut().get_mut(suspect.screened.route)) {
            (Inconclusive(_), history) => history.session_replays.record_attempt(was_useful),
            (Match, history) => history.row_checks.record_attempt(was_useful),
            (Mismatch, _) => {}
        }
        match result {
            // It confirms the lane, which also has what needs other writers' rows.
            Ok(result)
                if !result.is_reproduced()
                    && !result.is_accepted(comparator)
                    && lane_result.includes_blame_of(&result) =>
            {
                self.settle_reexecuted(*suspect, need, lane_result, Stage::PointInTime);
            }
            Ok(result) if is_decisive(&result) => {
                self.settle_reexecuted(*suspect, need, result, Stage::Session);
            }
            result => {
                let reason = match (lane_verdict, result) {
                    (Mismatch, Err(InconclusiveReason::Budget)) => Some(InconclusiveReason::Budget),
                    (Mismatch, _) if self.context.run.spec.control.is_none() => {
                        Some(InconclusiveReason::State)
                    }
                    (Mismatch, _) => Some(InconclusiveReason::NotReproduced),
                    (Match, Err(reason)) => Some(reason),
                    (Match, Ok(result)) => (suspect.lacks_own_writes
                        && !(result.are_sides_equal() || result.is_accepted(comparator)))
                    .then_some(InconclusiveReason::State),
                    _ => None,
                };
                reason.into_iter().for_each(|reason| lane_result.withhold_verdict(reason));
                self.settle_reexecuted(*suspect, need, lane_result, Stage::PointInTime);
            }
        }
    }

    /// Settles a `suspect` for which no lane has a result.
    fn weigh_only_session_result(
        &self,
        mut suspect: Suspect,
        need: Need,
        result: Result<Reexecution, InconclusiveReason>,
    ) {
        let mut result = match result {
            Ok(result) => result,
            Err(reason) => return self.settle_screened(suspect, Some(reason)),
        };
        let needs_lane =
            self.context.routes.borrow_mut().get_mut(suspect.screened.route).needs_lane;
        match self.get_final_verdict(&result) {
            // The session's rows do not show what only a lane has shown.
            VerdictKind::Match if suspect.has_unfinished_deviation => {
                result.withhold_verdict(InconclusiveReason::SandboxFailed);
            }
            VerdictKind::Match if needs_lane => result.withhold_verdict(InconclusiveReason::State),
            // The concurrent replay has reproduced production, and these rounds have nothing against it.
            VerdictKind::Inconclusive(_)
                if need != Need::Suspicion && !result.has_unexplained_deviation() =>
            {
                return self.settle_screened(suspect, None);
            }
            // The request had production's status where it had other sessions' rows to write to.
            VerdictKind::Mismatch
                if need != Need::Suspicion
                    && self.lacks_written_row(&suspect.screened, &result) =>
            {
                return self.settle_screened(suspect, None);
            }
            // Its first pass had other sessions' memory without their rows, and it was a suspect only
            // for noise that has been measured since.
            VerdictKind::Inconclusive(InconclusiveReason::Nondeterministic)
                if result.are_sides_equal()
                    && self
                        .context
                        .comparator
                        .is_screened_match(&mut suspect.screened.screening)
                    && !suspect.screened.may_differ() =>
            {
                return self.settle_screened(suspect, None);
            }
            _ => {}
        }
        self.settle_reexecuted(suspect, need, result, Stage::Session);
    }

    /// Whether only the candidate refuses a write for which the control finds no row in a session replay,
    /// although that has the inputs of the concurrent replay.
    fn lacks_written_row(&self, screened: &ScreenedRequest, result: &Reexecution) -> bool {
        let round = result.get_deciding_round();
        let [status, expected] = [&round.candidate, round.get_reference().1]
            .map(|side| side.outcome.response().map(|response| response.status));
        self.context.routes.borrow().has_paired_effect
            && self.context.run.spec.database.is_some()
            && screened.may_write()
            && screened.slow_calls.is_empty()
            && !(screened.needs_other_signature || screened.is_overtaken_by_retry)
            && !round.has_reference_rows()
            && status != expected
    }

    /// Call it for a request whose effects are not compared.
    pub(super) fn excuse_possible_effects(&self, screened: &ScreenedRequest) {
        let mut routes = self.context.routes.borrow_mut();
        let (is_known, history) = (routes.is_known(screened.route), routes.get_mut(screened.route));
        let may_own = |it: &&Contention| {
            it.is_write || it.is_related(history) || !is_known && it.lateness.is_zero()
        };
        screened.contentions.iter().filter(may_own).for_each(Contention::excuse);
    }

    /// Settles a request with the result of the concurrent replay: a match, unless there is a `reason`.
    pub(super) fn settle_screened(&self, suspect: Suspect, reason: Option<InconclusiveReason>) {
        if reason.is_none() && !suspect.screened.slow_calls.is_empty() {
            let (screened, mut routes) = (&suspect.screened, self.context.routes.borrow_mut());
            routes.get_mut(screened.route).tested_latencies.add_calls(&screened.slow_calls);
        }
        // An inconclusive verdict says itself that the request's effects were not compared.
        if reason.is_some() {
            self.excuse_possible_effects(&suspect.screened);
        }
        let ScreenedRequest { sequence, screening, contentions, refusals, follows_failure, .. } =
            suspect.screened;
        // Production's own process may have ended on it, if the control's has too.
        let crashes = contentions.iter().filter(|it| {
            it.effect.is_crash && !it.effect.is_surplus() && !screening.is_comparable()
        });
        crashes.for_each(|found| found.effect.is_explained.set(true));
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
        // Its differences would be those of a state without the session's own write.
        if stage == Stage::PointInTime
            && suspect.lacks_skipped_write()
            && self.get_final_verdict(&reexecution) != VerdictKind::Match
        {
            return self.settle_screened(suspect, Some(InconclusiveReason::Budget));
        }
        let (comparator, mut screened) = (&self.context.comparator, suspect.screened);
        let mut routes = self.context.routes.borrow_mut();
        screened.contentions.retain(|found| !found.effect.is_one_sided_job(&routes));
        let history = routes.get_mut(screened.route);
        reexecution.list_explained_rounds().iter().for_each(|round| history.add_surplus(round));
        let round = reexecution.get_deciding_round();
        history.count_targets(round);
        let effects = round.list_observations().flat_map(|side| &side.effects);
        let rows = foldhash::HashSet::from_iter(effects.flat_map(hash_rows));
        let is_screened_match = comparator.is_screened_match(&mut screened.screening);
        let verdict = self.get_final_verdict(&reexecution);
        let are_sides_equal = verdict == VerdictKind::Match && reexecution.are_sides_equal();
        let mut lone_side = reexecution.find_unreproduced_side(comparator, &screened.screening);
        if lone_side == screened.deduplicating_side {
            lone_side = lone_side.map(get_other_side);
        }
        let lacks_other_rows = stage == Stage::Session
            && self.context.run.spec.database.is_some()
            && !screened.follows_late_work
            && (!screened.follows_write || screened.screening.has_call_deviation())
            && !screened.session.has_unanswered_request.get();
        // Only the concurrent replay had other sessions' writes, such as a filled cache. That may be
        // a race only if the control has such differences too.
        let has_unreached_effect =
            screened.list_own_effects().any(|found| !has_target(&reexecution, found));
        // A write that does nothing alone may lack the row of the other request that its effect names.
        let has_unreached_effect = has_unreached_effect
            || history.has_unlogged_access
                && round.list_observations().all(|side| side.effects.is_empty())
                && screened.contentions.iter().any(Contention::is_linked_write);
        let is_unreproduced = (history.has_unlogged_access || lacks_other_rows)
            && !history.has_unreproduced_control
            && (lone_side == Some(Side::Candidate) || has_unreached_effect)
            && verdict == VerdictKind::Match;
        let mut surplus_side = None;
        for contention in &screened.contentions {
            let effect = &*contention.effect;
            // That the request failed with its process does not make it the cause.
            if effect.is_crash {
                let has_failed = |side: Side| {
                    round
                        .list_observations()
                        .nth(side as usize)
                        .is_some_and(Observation::has_failed)
                };
                // An inconclusive verdict would not tell the gate that the candidate alone crashes.
                let is_reported =
                    !matches!(verdict, VerdictKind::Inconclusive(_)) || has_failed(Side::Control);
                effect.is_explained.update(|was| was || has_failed(effect.side) && is_reported);
                continue;
            }
            let has_target = has_target(&reexecution, contention);
            let has_row = effect.rows.iter().any(|row| rows.contains(row));
            if !(has_row
                || contention.is_linked
                || effect.is_explained.get()
                || effect.is_surplus())
                && is_screened_match
                && are_sides_equal
                && effect.is_other_write(round, comparator)
            {
                continue;
            }
            let is_surplus = effect.is_surplus();
            // A request that matches alone may have had one effect more in a race, if that names it or its
            // row, or if the state decides whether its route has that effect.
            let is_own_surplus = is_surplus
                && contention.lateness <= history.settle_time
                && (has_target && contention.is_linked
                    || has_row
                    || history.has_conditional_effect(&effect.targets));
            let is_reproduced = history.has_surplus(effect.side, &effect.targets);
            if is_own_surplus && !is_reproduced && is_screened_match && !effect.is_explained.get() {
                surplus_side = surplus_side
                    .or(Some(effect.side).filter(|_| !effect.is_expected_write(round, comparator)));
            }
            if is_reproduced
                || is_own_surplus
                || has_target && !(is_surplus && reexecution.is_reproduced())
            {
                effect.is_explained.set(true);
            } else if !is_screened_match
                && (!is_surplus && contention.is_related(history)
                    || screened.screening.do_sides_differ()
                        && (contention.is_write || contention.is_related(history)))
            {
                // It took another path in the concurrent replay, and may have had the effect there.
                contention.excuse();
            }
        }
        let (contentions, raced_rows) = (&screened.contentions, &mut history.raced_rows);
        lone_side = lone_side.or(surplus_side);
        if verdict == VerdictKind::Match && lone_side.is_none() {
            lone_side = take_racing_side(contentions, round, comparator, raced_rows);
        }
        if are_sides_equal && lone_side.is_none() {
            lone_side = take_lacking_side(contentions, round, comparator, raced_rows);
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
        // A difference that the concurrent replay lacks may have been caused by the latency.
        let has_deviation =
            verdict == VerdictKind::Mismatch || reexecution.has_unexplained_deviation();
        if !has_deviation || screened.may_differ() {
            history.tested_latencies.add_calls(&screened.slow_calls);
        }
        let has_effect_deviation = reexecution.has_effect_deviation();
        let is_cleared = verdict == VerdictKind::Match
            || verdict == VerdictKind::Mismatch
            || reexecution.has_unexplained_deviation();
        reexecution
            .caveats
            .extend(is_unreproduced.then_some(Caveat::Unverified(InconclusiveReason::State)));
        let mut comparison =
            reexecution.finish(comparator, &mut screened.session.identifiers.borrow_mut());
        screened.screening.copy_measurements(&mut comparison);
        comparison.stage = stage;
        if is_cleared && !screened.has_artificial_race && !screened.shares_failure {
            history.has_unreproduced_control |= lone_side == Some(Side::Control);
            comparison.unreproduced_sides.extend(lone_side);
        }
        if comparison.verdict.kind == VerdictKind::Mismatch {
            history.is_always_verified |= need != Need::Suspicion;
            history.needs_lane |= need != Need::Suspicion && stage == Stage::PointInTime;
            history.has_effect_mismatch |= has_effect_deviation;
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
