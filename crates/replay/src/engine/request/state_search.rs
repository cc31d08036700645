//! Executes the attempts of a [`StateSearch`], and keeps a verdict from resting on a state that production did not have.

use std::cell::RefCell;
use std::time::Duration;

use shadowtee_diff::{Caveat, OTHER_PATH_DISTANCE, Reexecution, Round, is_safe_method};
use shadowtee_state::ChangeHistory;
use shadowtee_verdict::{InconclusiveReason, VerdictKind};

use super::{Outcome, RequestReplay};
use crate::ReplayError;
use crate::engine::commits::{CommitSearch, Counterparts, list_skipped_draws};
use crate::engine::pair::Execution;
use crate::engine::pool::AllowedHistory;
use crate::engine::search::{Attempt, SearchRequest, StateSearch, View, has_committed_by};
use crate::engine::words::list_texts;
use crate::engine::{Engine, SessionMemory};

/// A search makes further attempts only on a route where those have recently found a state.
const NARROW_ATTEMPT_COUNT: usize = 4;
/// A write that production lacks gets this many executions to be omitted, and this many to be made again.
const MAX_EQUAL_DRAW_COUNT: usize = 8;
const MAX_DRAW_COUNT: usize = 32;

/// Whether production's request failed and the control's did not fail alike. A client may then have repeated it at once.
pub(super) fn has_production_failed_alone(round: &Round) -> bool {
    let [expected_status, status] =
        [&round.production.capture.exchange.outcome, &round.control.outcome]
            .map(|outcome| outcome.response().map(|response| response.status));
    expected_status.is_some_and(|it| it >= 400) && status != expected_status
}

impl RequestReplay<'_> {
    fn get_clock_error(&self) -> Duration {
        Duration::from_micros(self.subject.production.capture.header.clock_error_us.into())
    }

    pub(super) fn create_search(&self) -> StateSearch {
        self.create_search_in(self.engine)
    }

    /// Uses the change history of `engine`.
    pub(super) fn create_search_in(&self, engine: &Engine) -> StateSearch {
        let (subject, capture) = (self.subject, &self.subject.production.capture);
        let has_safe_method = is_safe_method(&capture.exchange.request.method);
        let texts = if has_safe_method { Vec::new() } else { list_texts(&subject.production) };
        let claims = &self.session.borrow().claims;
        let min_state = claims.find_min_state(subject.get_start());
        let request = SearchRequest {
            interval: subject.get_start()..subject.get_end(),
            clock_error: self.get_clock_error(),
            min_state,
            claimed_indexes: claims.list_others(capture.header.id, min_state),
            has_safe_method,
            has_succeeded: capture.exchange.outcome.response().is_some_and(|it| it.status < 400),
            values: &Vec::from_iter(texts.iter().map(|text| &**text)),
        };
        engine.production.read_history(|history| StateSearch::new(history, &request))
    }

    /// Keeps the other requests of `session` from taking the transactions of `outcome` for their own.
    pub(super) fn claim_commits(
        &self,
        session: &mut SessionMemory,
        history: &ChangeHistory,
        outcome: &Outcome,
    ) {
        let (id, end) = (self.subject.production.capture.header.id, self.subject.get_end());
        let (commits, latest_time) = (&outcome.counterparts.own, end + self.get_clock_error());
        let mut indexes = commits.indexes.clone();
        if has_production_failed_alone(&outcome.execution.round) {
            // A wrong claim would keep its retry from every state before that retry's own commit.
            let earliest_time = end - self.get_clock_error();
            indexes.retain(|&index| {
                history
                    .get_transaction(index)
                    .is_some_and(|it| it.timestamp + it.time_error <= earliest_time)
            });
        } else if outcome.distance >= OTHER_PATH_DISTANCE || commits.has_unmatched_write {
            // Production took another path. A commit after its response is then a later request's.
            indexes.retain(|&index| has_committed_by(history, index, latest_time));
        }
        if !indexes.is_empty() {
            session.claims.add_claims(history, (id, &indexes), [end, latest_time]);
        }
    }

    fn find_counterparts(&self, view: &View, execution: &Execution) -> Counterparts {
        let (context, round, session) =
            (&self.engine.context, &execution.round, self.session.borrow());
        if !(self.has_states || self.log_end.is_some()) || !round.has_control_rows() {
            return Counterparts::default();
        }
        let end = self.subject.get_end();
        let window_end = self.log_end.unwrap_or(end + context.run.spec.replay.call_window);
        let has_failed = has_production_failed_alone(round);
        let mut updated_columns = self.engine.updated_columns.borrow_mut();
        self.engine.production.read_history(|history| {
            let mut indexes = view.state..history.find_state(window_end);
            if has_failed {
                let start = history.find_state(self.subject.get_start() - self.get_clock_error());
                indexes = indexes.start.max(start)..indexes.end.min(history.find_state(end));
            }
            CommitSearch {
                comparator: &context.comparator,
                masker: &context.masker,
                columns: RefCell::new(updated_columns.entry(self.subject.route).or_default()),
                history,
                round,
                indexes,
                claimed_indexes: &session
                    .claims
                    .list_others(round.production.capture.header.id, view.state),
                likely_indexes: if has_failed { &[] } else { &view.key_sources },
                needs_equal_keys: has_failed,
                own_keys: session.own_values.list_own_keys(),
            }
            .find_counterparts(|index| {
                index < execution.own_effect_count && !execution.job_indexes.contains(&index)
            })
        })
    }

    /// Compares the control's part of `execution` with what production did.
    pub(super) fn assess_execution(&self, view: View, execution: Execution) -> (Attempt, Outcome) {
        let (comparator, round) = (&self.engine.context.comparator, &execution.round);
        let mut counterparts = self.find_counterparts(&view, &execution);
        // Production may have committed it after `log_end`.
        counterparts.own.has_unmatched_write &= self.has_states;
        counterparts.own.skipped_draws = list_skipped_draws(round, &execution.reads.drawn_keys);
        let distance = comparator.measure_distance(round);
        let mut attempt = Attempt {
            view: view.clone(),
            distance,
            commits: counterparts.own.clone(),
            reads: execution.reads.clone(),
            ..Attempt::default()
        };
        if distance > 0 {
            attempt.changed_values = comparator.list_changed_values(round);
            attempt.unreproduced_fields = comparator.hash_unreproduced_fields(round);
        }
        if !attempt.is_reproduced() {
            attempt.regressions = comparator.list_regressions(round);
        }
        tracing::trace!(
            "request {} has distance {distance} and {:?} on {view:?}",
            round.production.capture.header.id,
            attempt.commits
        );
        (attempt, Outcome { view, execution, counterparts, distance })
    }

    /// Starts `search` with an `execution` on `view`, and returns its best attempt.
    pub(super) async fn search_state(
        &self,
        search: &mut StateSearch,
        view: View,
        execution: Execution,
    ) -> Result<Outcome, ReplayError> {
        let (attempt, mut best) = self.assess_execution(view, execution);
        search.add_attempt(attempt);
        self.make_attempts(search, &mut best).await?;
        let mut doubts = self.engine.production.read_history(|it| search.list_doubts(it));
        doubts.retain(|&doubt| {
            self.use_route(|it| it.doubt_checks.entry(doubt).or_default().try_acquire())
        });
        if !doubts.is_empty() {
            let doubted_view = best.view.clone();
            search.pursue_doubts(doubts.clone());
            self.make_attempts(search, &mut best).await?;
            for doubt in doubts {
                self.use_route(|it| {
                    it.doubt_checks
                        .entry(doubt)
                        .or_default()
                        .record_attempt(best.view != doubted_view)
                });
            }
        }
        Ok(best)
    }

    /// Executes the request on another `view` than that of `best`.
    pub(super) async fn execute_attempt(
        &self,
        view: &View,
        best: &Outcome,
    ) -> Result<Execution, ReplayError> {
        let mut execution = self.execute_again(view, 0, AllowedHistory::Any).await?;
        // The process has answered from what it cached on another state.
        if execution.reads.tables.is_empty() && !best.execution.reads.tables.is_empty() {
            execution = self.execute_again(view, 0, AllowedHistory::OtherRoutes).await?;
        }
        Box::pin(self.rule_out_memory(best, view, execution)).await
    }

    /// Executes the views that `search` proposes, and keeps its `best` attempt.
    async fn make_attempts(
        &self,
        search: &mut StateSearch,
        best: &mut Outcome,
    ) -> Result<(), ReplayError> {
        let (was_reproduced, mut is_wide) = (search.is_reproduced(), false);
        while let Some(view) = self.engine.production.read_history(|it| search.propose_view(it)) {
            if search.attempt_count() == NARROW_ATTEMPT_COUNT && !search.is_reproduced() {
                is_wide = self.use_route(|route| route.wide_searches.try_acquire());
                if !is_wide {
                    break;
                }
            }
            let execution = self.execute_attempt(&view, best).await?;
            let (attempt, outcome) = self.assess_execution(view, execution);
            if search.add_attempt(attempt) {
                *best = outcome;
            }
        }
        if is_wide || (!was_reproduced && search.is_reproduced()) {
            self.use_route(|route| route.wide_searches.record_attempt(search.is_reproduced()));
        }
        Ok(())
    }

    /// Whether a state is readable that certainly has none of the request's own commits.
    fn has_first_state(&self) -> bool {
        let subject = self.subject;
        is_safe_method(&subject.production.capture.exchange.request.method)
            || self.engine.production.check_retention(subject.get_start()..subject.get_end())
    }

    /// Whether `best` lacks only a counterpart of a write that the control makes at random. It must then reproduce
    /// production on the same view, and make that write again afterwards, which a process that remembers the request does not.
    async fn is_write_random(&self, best: &Outcome) -> Result<bool, ReplayError> {
        if best.distance > 0
            || !best.counterparts.own.has_unmatched_write
            || !self.use_route(|it| it.random_write_checks.try_acquire())
        {
            return Ok(false);
        }
        let count_rows = |execution: &Execution| execution.round.control.list_rows().count();
        let (mut is_reproduced, mut is_random, mut count) = (false, false, 0);
        while !is_random
            && count < if is_reproduced { MAX_DRAW_COUNT } else { MAX_EQUAL_DRAW_COUNT }
        {
            let execution = self.execute_on_spare_pair(&best.view, 0, AllowedHistory::Any).await?;
            let has_fewer_rows = count_rows(&execution) < count_rows(&best.execution);
            let (attempt, _) = self.assess_execution(best.view.clone(), execution);
            is_random = is_reproduced && attempt.commits.has_unmatched_write;
            is_reproduced |= has_fewer_rows && attempt.is_reproduced();
            count += 1;
        }
        self.use_route(|it| it.random_write_checks.record_attempt(is_random));
        Ok(is_random)
    }

    /// Returns what the result `best` of `search` leaves open about the state, whatever further rounds show.
    pub(super) async fn list_state_caveats(
        &self,
        search: &StateSearch,
        best: &Outcome,
    ) -> Result<Vec<Caveat>, ReplayError> {
        let is_verified =
            || self.engine.production.read_history(|it| search.are_writes_verified(it));
        let is_unverified = self.has_states
            && !(self.has_first_state()
                && (is_verified() || Box::pin(self.is_write_random(best)).await?))
            || self.has_write_that_production_lacks(best).await?
            || self.lacks_write_of_production(best);
        Ok(Vec::from_iter(is_unverified.then_some(Caveat::Unverified(InconclusiveReason::State))))
    }

    /// Makes the verdict of `rounds` inconclusive if another one may hold on the state that `search` has not found. A
    /// difference still fails the gate, because the sides had it on equal rows of production.
    pub(super) fn check_state_support(
        &self,
        rounds: &mut Reexecution,
        search: &StateSearch,
        best: &Outcome,
    ) {
        if !self.has_states {
            return;
        }
        let (comparator, production) = (&self.engine.context.comparator, &self.engine.production);
        let is_found = rounds.is_reproduced() && !best.counterparts.own.has_unmatched_write;
        if !is_found && !production.read_history(|it| search.list_unsettled_fields(it).is_empty()) {
            rounds.add_caveats(vec![Caveat::Unverified(InconclusiveReason::State)]);
        }
        if rounds.get_verdict(comparator) != VerdictKind::Mismatch || rounds.is_accepted(comparator)
        {
            return;
        }
        let is_supported = || {
            let fields = comparator.list_regressions(rounds.get_deciding_round());
            fields.is_empty()
                || production
                    .read_history(|it| fields.iter().any(|field| search.supports_blame(it, field)))
        };
        let may_be_retry = best.counterparts.own.indexes.is_empty() && !self.has_first_state();
        if may_be_retry || !(is_found || is_supported()) {
            rounds.withhold_verdict(InconclusiveReason::NotReproduced);
        }
    }
}
