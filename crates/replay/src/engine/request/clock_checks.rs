//! Finds the differences that only the virtual clock causes, because it goes back or stands still.

use std::time::Duration;

use foldhash::HashSet;
use shadowtee_diff::{Observation, Reexecution, Round};
use shadowtee_verdict::{InconclusiveReason, VerdictKind};

use super::{Outcome, RequestReplay};
use crate::ReplayError;
use crate::engine::Engine;
use crate::engine::pair::{Execution, PairInput};
use crate::engine::pool::AllowedHistory;
use crate::engine::search::View;
use crate::engine::window::WindowPlan;

fn has_server_error(side: &Observation) -> bool {
    side.outcome.response().is_none_or(|response| response.status >= 500)
}

/// Whether a side has answered with a server error that production did not have.
fn has_unexpected_error(round: &Round) -> bool {
    let production = round.production.capture.exchange.outcome.response();
    production.is_some_and(|response| response.status < 500)
        && round
            .list_observations()
            .any(|it| it.outcome.response().is_some() && has_server_error(it))
}

/// Whether `outcomes` have one status, and the same words in their bodies. A term with a digit may be a time or an ID.
fn is_same_error(outcomes: [&shadowtee_capture::Outcome; 2]) -> bool {
    let [first, other] = outcomes.map(|outcome| {
        let response = outcome.response()?;
        let terms = response.body.split(|&byte| !byte.is_ascii_alphanumeric() && byte != b'-');
        let words = terms.filter(|term| !term.is_empty() && !term.iter().any(u8::is_ascii_digit));
        Some((response.status, Vec::from_iter(words)))
    });
    first == other
}

fn has_no_server_error(round: &Round) -> bool {
    !round.list_observations().any(has_server_error)
}

/// Whether `side` has written several rows of one table, whose times are equal on a clock that stands still.
fn may_have_tied_rows(side: &Observation) -> bool {
    let mut tables = HashSet::default();
    side.effects.iter().flat_map(|it| it.as_rows()).any(|row| !tables.insert(&row.table.name))
}

impl RequestReplay<'_> {
    /// Replaces an `execution` that has failed because the wall clock went back, as a generator of Snowflake IDs does.
    /// The request's further executions then get a clock that only moves forward too.
    pub(super) async fn rule_out_clock_reset(
        &self,
        view: &View,
        execution: Execution,
    ) -> Result<Execution, ReplayError> {
        if !self.engine.context.run.spec.replay.virtual_clock
            || !execution.had_clock_reset
            || !has_unexpected_error(&execution.round)
            || !self.use_route(|it| it.clock_reset_checks.try_acquire())
        {
            return Ok(execution);
        }
        let is_caused_by_reset = self.does_clock_reset_cause_error(view, &execution.round).await?;
        self.use_route(|it| it.clock_reset_checks.record_attempt(is_caused_by_reset));
        if !is_caused_by_reset {
            return Ok(execution);
        }
        self.window.update(|plan| WindowPlan { has_forward_clock: true, ..plan });
        self.execute_again(view, 0, AllowedHistory::Any).await
    }

    /// Whether the same processes fail as in `failed` after their clock has gone back, and not once it has caught up. New ones
    /// would not tell the clock from what the old ones remember.
    async fn does_clock_reset_cause_error(
        &self,
        view: &View,
        failed: &Round,
    ) -> Result<bool, ReplayError> {
        let Engine { pool, production, .. } = self.engine;
        let lease = pool.lease_spare_pair(production, AllowedHistory::Any, self.subject).await?;
        let get_latest_time =
            || lease.pair.executors.iter().map(|it| it.latest_time.get()).fold(view.time, Ord::max);
        let execute_at = async |time, gap| {
            let window = WindowPlan { gap, ..self.window.get() };
            let input = PairInput { time, window, ..self.build_input(view, 0) };
            Box::pin(lease.pair.execute(input)).await.map(|execution| execution.round)
        };
        // An error in every second or third request does not follow this pattern. Nor does a rate limit, since no
        // time passes before the second execution.
        let mut gap = Some(Duration::ZERO);
        for is_reset in [false, false, true, true, false] {
            let has_expected_result = match is_reset {
                true => {
                    let round = execute_at(view.time, None).await?;
                    let mut sides = failed.list_observations().zip(round.list_observations());
                    sides.all(|(first, other)| {
                        !has_server_error(first) || is_same_error([&first.outcome, &other.outcome])
                    })
                }
                false => has_no_server_error(&execute_at(get_latest_time(), gap.take()).await?),
            };
            if !has_expected_result {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Withholds a mismatch that is gone while the clocks run, as when the candidate orders its rows by their times.
    pub(super) async fn rule_out_frozen_clock(
        &self,
        rounds: &mut Reexecution,
        best: &Outcome,
    ) -> Result<(), ReplayError> {
        let (comparator, round) = (&self.engine.context.comparator, &best.execution.round);
        if round.virtual_latencies.is_none()
            || !may_have_tied_rows(&round.candidate)
            || rounds.get_verdict(comparator) != VerdictKind::Mismatch
            || !has_no_server_error(round)
            || !self.use_route(|it| it.frozen_clock_checks.try_acquire())
        {
            return Ok(());
        }
        // A running clock makes the comparison of times tolerant, which must not be what removes the difference.
        let tolerant = Round {
            is_clock_exact: false,
            virtual_latencies: None,
            virtual_duration: None,
            ..round.clone()
        };
        let (plan, mut is_caused) =
            (self.window.get(), comparator.count_regressions(&tolerant) > 0);
        // The frozen execution shows that a spare pair has the difference at all.
        for has_running_clock in [true, false] {
            if is_caused {
                self.window.set(WindowPlan { has_running_clock, ..plan });
                let other = self.execute_again(&best.view, 0, AllowedHistory::Any).await?.round;
                is_caused = comparator.measure_distance(&other) <= best.distance
                    && (comparator.count_regressions(&other) == 0) == has_running_clock;
            }
        }
        self.window.set(plan);
        self.use_route(|it| it.frozen_clock_checks.record_attempt(is_caused));
        if is_caused {
            rounds.withhold_verdict(InconclusiveReason::Clock);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use shadowtee_capture::{Outcome, Response};

    use super::is_same_error;

    #[test]
    fn a_clock_reset_explains_only_the_error_that_it_causes() {
        let respond = |status, body: &'static str| {
            Outcome::Response(Response { status, body: body.into(), ..Response::default() })
        };
        let reset = respond(500, "Clock moved backwards by 12 ms (7f3a-ab)");
        for (status, body, expected) in [
            (500, "Clock moved backwards by 4980 ms (cd-19e2)", true),
            (500, "Division by zero", false),
            (503, "Clock moved backwards by 12 ms (7f3a-ab)", false),
        ] {
            assert_eq!(
                is_same_error([&respond(status, body), &reset]),
                expected,
                "{status} {body}"
            );
        }
    }
}
