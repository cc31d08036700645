//! What requests cost. Arrays of two are indexed by side.
//!
//! The `meter` measures every execution. A request that is clearly more expensive on the candidate is repeated
//! on other processes, until one such request has been confirmed for its route and metric.

mod connection_leaks;
mod meter;

use std::collections::BTreeMap;

use foldhash::{HashMap, HashSet};
use shadowtee_state::StatementCost;
use shadowtee_verdict::{CostMetric, MetricSummary};

pub(super) use self::connection_leaks::{LeakHistory, LeakTest, get_connection_surplus};
pub(super) use self::meter::{CostMeter, SideCost, list_statements};
use super::pair::Execution;
use crate::routes::{Backoff, RouteKey};

const MAX_BACKGROUND_HASH_COUNT: usize = 1 << 16;

/// What an engine's requests have shown about one metric of one route.
#[derive(Default)]
pub(super) struct MetricHistory {
    summary: MetricSummary,
    /// Whether a confirmation is running or has succeeded.
    is_claimed: bool,
    attempts: Backoff,
}

impl MetricHistory {
    /// Adds `request`, and returns whether to confirm its increase. Call [`Self::record_attempt`] afterwards.
    pub fn add_request(&mut self, metric: CostMetric, request: &MetricSummary) -> bool {
        self.summary.merge(request);
        let is_due = request.increase_count > 0
            && !self.is_claimed
            && (metric.is_exact() || self.summary.has_net_increase(metric))
            && self.attempts.try_acquire();
        self.is_claimed |= is_due;
        is_due
    }

    pub fn record_attempt(&mut self, is_confirmed: bool) {
        self.is_claimed = is_confirmed;
        self.attempts.record_attempt(is_confirmed);
    }
}

#[derive(Default)]
pub(super) struct CostProfile {
    /// The statements that have run outside a request. A job may also run them while a request waits.
    background_hashes: HashSet<u64>,
    histories: HashMap<(RouteKey, CostMetric), MetricHistory>,
    pub leak_histories: HashMap<RouteKey, LeakHistory>,
}

/// Whether the candidate has an increase in each of `executions`, and its least value exceeds the control's
/// greatest. For n executions whose values are independent and have one distribution, the second condition
/// alone has a probability of at most 1 / C(2n, n).
pub(super) fn is_consistent_increase(metric: CostMetric, executions: &[[u64; 2]]) -> bool {
    let list_values = |side: usize| executions.iter().map(move |values| values[side]);
    executions.iter().all(|&values| metric.is_increase(values))
        && list_values(0).min() > list_values(1).max()
}

fn get_statement_value(metric: CostMetric, statement: &StatementCost) -> u64 {
    if metric == CostMetric::RowsRead { statement.row_count } else { statement.execution_count }
}

impl CostProfile {
    pub fn get_history(&mut self, route: RouteKey, metric: CostMetric) -> &mut MetricHistory {
        self.histories.entry((route, metric)).or_default()
    }

    pub fn learn_background_statements(&mut self, execution: &Execution) {
        if self.background_hashes.len() < MAX_BACKGROUND_HASH_COUNT {
            self.background_hashes
                .extend(execution.costs.iter().flat_map(|it| &it.background_hashes));
        }
    }

    /// Lists the statements of the side with `index` that are certainly the request's own.
    fn list_own_statements<'a>(
        &self,
        execution: &'a Execution,
        index: usize,
    ) -> Option<impl Iterator<Item = &'a StatementCost>> {
        let has_waited = execution.costs.iter().any(|cost| cost.has_waited);
        let statements = execution.costs[index].statements.as_ref()?.iter();
        Some(statements.filter(move |it| !has_waited || !self.background_hashes.contains(&it.hash)))
    }

    /// Returns `None` unless both sides have a value, and have answered with one status.
    pub fn get_values(&self, metric: CostMetric, execution: &Execution) -> Option<[u64; 2]> {
        let observations = [&execution.round.candidate, &execution.round.control];
        let statuses = observations.map(|it| it.outcome.response().map(|it| it.status));
        let get_value = |index: usize| match metric {
            CostMetric::Statements | CostMetric::RowsRead => {
                let statements = self.list_own_statements(execution, index)?;
                Some(statements.map(|it| get_statement_value(metric, it)).sum())
            }
            CostMetric::Calls => {
                Some(observations[index].effects.iter().filter_map(|it| it.as_call()).count() as u64)
            }
            CostMetric::CpuTime => Some(execution.costs[index].cpu_time?.as_micros() as u64),
        };
        (statuses[0]? == statuses[1]?).then_some([get_value(0)?, get_value(1)?])
    }

    /// Returns the text and values of the statement with the largest increase, if `metric` concerns statements.
    pub fn find_largest_increase<'a>(
        &self,
        metric: CostMetric,
        execution: &'a Execution,
    ) -> Option<(&'a str, [u64; 2])> {
        if !matches!(metric, CostMetric::Statements | CostMetric::RowsRead) {
            return None;
        }
        let mut values = BTreeMap::<&str, [u64; 2]>::new();
        for index in 0..2 {
            for statement in self.list_own_statements(execution, index)? {
                values.entry(&statement.text).or_default()[index] +=
                    get_statement_value(metric, statement);
            }
        }
        values
            .into_iter()
            .max_by_key(|(_, [candidate, control])| candidate.saturating_sub(*control))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_increase_is_consistent_only_if_the_sides_values_are_disjoint() {
        let cases: [(&[_], _); 3] = [
            (&[[21, 1], [30, 2]], true),
            (&[[21, 1], [2, 1]], false),
            (&[[21, 1], [100, 21]], false),
        ];
        for (executions, expected) in cases {
            let actual = is_consistent_increase(CostMetric::Statements, executions);
            assert_eq!(actual, expected, "{executions:?}");
        }
    }

    #[test]
    fn failed_confirmations_become_rare_and_a_successful_one_is_the_last() {
        let (metric, mut history) = (CostMetric::Statements, MetricHistory::default());
        let request = MetricSummary::from_request(metric, [21, 1]);
        let mut count_attempts = |is_confirmed| {
            let mut attempt_count = 0;
            for _ in 0..10_000 {
                if history.add_request(metric, &request) {
                    history.record_attempt(is_confirmed);
                    attempt_count += 1;
                }
            }
            attempt_count
        };
        assert!((5..20).contains(&count_attempts(false)));
        assert_eq!(count_attempts(true), 1);
    }
}
