//! Summarizes a request's cost, and repeats the request to confirm an increase.

use shadowtee_diff::format_route;
use shadowtee_verdict::{
    ConfirmedIncrease, CostMetric, LEAKED_CONNECTION_PREFIX, MetricSummary, RequestCost, Side,
    UncomparedKind,
};

use super::repetition::MAX_SHORT_SESSION_LENGTH;
use super::{Outcome, RequestReplay};
use crate::ReplayError;
use crate::engine::costs::{LeakTest, get_connection_surplus, is_consistent_increase};
use crate::engine::pair::Execution;
use crate::engine::pool::AllowedHistory;

/// A confirmation uses a pair that is likely running, and then this many that have not executed the request.
/// Those rule out a choice that each process makes once.
const FURTHER_PAIR_COUNT: usize = 5;
/// Each pair executes the request this often, after an execution that fills its caches.
const MEASUREMENTS_PER_PAIR: usize = 2;

fn get_control_status(execution: &Execution) -> Option<u16> {
    execution.round.control.outcome.response().map(|response| response.status)
}

impl RequestReplay<'_> {
    pub(super) async fn check_cost(&self, outcome: &Outcome) -> Result<RequestCost, ReplayError> {
        let (profile, route, execution) =
            (&self.engine.costs, self.subject.route, &outcome.execution);
        profile.borrow_mut().learn_background_statements(execution);
        let is_cold = execution.costs.iter().any(|cost| cost.is_cold);
        let mut metrics = Vec::with_capacity(CostMetric::ALL.len());
        for &metric in CostMetric::ALL.iter().filter(|metric| metric.is_exact() || !is_cold) {
            let Some(values) = profile.borrow().get_values(metric, execution) else { continue };
            let mut summary = MetricSummary::from_request(metric, values);
            if profile.borrow_mut().get_history(route, metric).add_request(metric, &summary) {
                let result = Box::pin(self.confirm_increase(metric, outcome)).await;
                let is_confirmed = matches!(result, Ok(Some(_)));
                profile.borrow_mut().get_history(route, metric).record_attempt(is_confirmed);
                summary.confirmed_increase = result?.map(Box::new);
            }
            metrics.push((metric, summary));
        }
        let surplus = if is_cold { 0 } else { get_connection_surplus(execution) };
        if profile.borrow_mut().leak_histories.entry(route).or_default().add_request(surplus) {
            let result = Box::pin(self.check_connection_leak(outcome)).await;
            let histories = &mut profile.borrow_mut().leak_histories;
            histories.entry(route).or_default().record_attempt(matches!(result, Ok(true)));
            result?;
        }
        let latencies = [execution.round.candidate.latency, execution.round.control.latency];
        Ok(RequestCost { metrics, latencies, is_cold })
    }

    /// Repeats the request while the candidate's open connections grow. Returns whether they leak, and counts that as
    /// an uncompared effect.
    async fn check_connection_leak(&self, first: &Outcome) -> Result<bool, ReplayError> {
        let (engine, mut test) = (self.engine, LeakTest::default());
        let lease = engine
            .pool
            .lease_spare_pair(&engine.production, AllowedHistory::Any, self.subject)
            .await?;
        let is_leak = loop {
            let execution = lease.pair.execute(self.build_input(&first.view, 0)).await?;
            if let Some(is_leak) = test.add_execution(get_connection_surplus(&execution)) {
                break is_leak;
            }
        };
        if is_leak {
            // All executors share the server's limit of connections.
            lease.pair.restart_services();
            let route = format_route(&self.subject.production.capture);
            engine.context.summary.borrow_mut().add_uncompared_effect(
                Side::Candidate,
                UncomparedKind::UnownedWrite,
                &format!("{LEAKED_CONNECTION_PREFIX}{route}"),
                test.max_surplus as u64,
            );
        }
        Ok(is_leak)
    }

    async fn confirm_increase(
        &self,
        metric: CostMetric,
        first: &Outcome,
    ) -> Result<Option<ConfirmedIncrease>, ReplayError> {
        let measure = async |allowed| self.measure_on_spare_pair(metric, first, allowed).await;
        let (mut last, mut values) = self.measure_on_pairs(metric, first, measure).await?;
        if values.is_none() && self.may_need_session(metric, first, &last).await? {
            let measure = async |allowed| self.measure_with_history(first, allowed).await;
            let check = async {
                let (last, values) = self.measure_on_pairs(metric, first, measure).await?;
                Ok(values.map(|values| (last, Some(values))))
            };
            (last, values) =
                self.check_history(("cost", metric), check).await?.unwrap_or((last, None));
        }
        let (context, profile) = (&self.engine.context, self.engine.costs.borrow());
        let scrub_statement =
            |(text, values)| (context.scrub_output(Side::Candidate, text), values);
        Ok(values.map(|values| ConfirmedIncrease {
            request_id: self.subject.production.capture.header.id,
            values,
            statement: profile.find_largest_increase(metric, &last).map(scrub_statement),
        }))
    }

    /// Calls `measure` for each pair of a confirmation. Returns the last execution, and its values if all
    /// executions have the increase.
    async fn measure_on_pairs(
        &self,
        metric: CostMetric,
        first: &Outcome,
        measure: impl AsyncFn(AllowedHistory) -> Result<Vec<Execution>, ReplayError>,
    ) -> Result<(Execution, Option<[u64; 2]>), ReplayError> {
        let (profile, mut executions, mut last_values) = (&self.engine.costs, Vec::new(), None);
        let further_pairs = [AllowedHistory::OtherRequests; FURTHER_PAIR_COUNT];
        for allowed in [AllowedHistory::Any].into_iter().chain(further_pairs) {
            executions.extend(measure(allowed).await?);
            let all_executions = [&first.execution].into_iter().chain(&executions);
            // A side without a value has no increase.
            let get_values = |it| profile.borrow().get_values(metric, it).unwrap_or_default();
            let values = Vec::from_iter(all_executions.map(get_values));
            last_values =
                values.last().copied().filter(|_| is_consistent_increase(metric, &values));
            if last_values.is_none() {
                break;
            }
        }
        Ok((executions.pop().expect("each pair has an execution"), last_values))
    }

    /// Whether `other` may lack the increase of `first` because its pair lacks the session's earlier requests.
    async fn may_need_session(
        &self,
        metric: CostMetric,
        first: &Outcome,
        other: &Execution,
    ) -> Result<bool, ReplayError> {
        let comparator = &self.engine.context.comparator;
        // An inexact metric also has increases by chance.
        let is_unexplained = metric.is_exact()
            || !comparator.is_control_repeated(&other.round, &first.execution.round);
        // Every later verdict waits for the repetition, and any other request of the route can confirm an increase.
        let max_length = if metric.is_exact() { usize::MAX } else { MAX_SHORT_SESSION_LENGTH };
        Ok(is_unexplained
            && (1..=max_length)
                .contains(&self.engine.fetch_earlier_requests(self.subject).await?.len()))
    }

    /// Like [`Self::measure_on_spare_pair`], but each execution follows the session's earlier requests.
    async fn measure_with_history(
        &self,
        first: &Outcome,
        allowed: AllowedHistory,
    ) -> Result<Vec<Execution>, ReplayError> {
        let count = MEASUREMENTS_PER_PAIR + 1;
        let mut executions = self.repeat_with_history((&first.view, 0), allowed, count).await?;
        let mut profile = self.engine.costs.borrow_mut();
        executions.iter().for_each(|execution| profile.learn_background_statements(execution));
        Ok(executions.split_off(1))
    }

    /// Returns the measured executions of one pair with the `allowed` history.
    async fn measure_on_spare_pair(
        &self,
        metric: CostMetric,
        first: &Outcome,
        allowed: AllowedHistory,
    ) -> Result<Vec<Execution>, ReplayError> {
        let (engine, view, mut executions) = (self.engine, &first.view, Vec::new());
        let lease = engine.pool.lease_spare_pair(&engine.production, allowed, self.subject).await?;
        for _ in 0..=MEASUREMENTS_PER_PAIR {
            let execution = lease.pair.execute(self.build_input(view, 0)).await?;
            engine.costs.borrow_mut().learn_background_statements(&execution);
            executions.push(execution);
        }
        drop(lease);
        executions.remove(0);
        // The service keeps the request's session in memory, or remembers the request.
        if get_control_status(&executions[0]) != get_control_status(&first.execution) {
            return Ok(vec![Box::pin(self.execute_with_history(view, 0, allowed)).await?]);
        }
        if metric == CostMetric::Calls {
            for execution in &mut executions {
                self.remove_job_effects(view, execution).await?;
            }
        }
        Ok(executions)
    }
}
