//! Finds the differences that only a skipped poller causes, as in a service that checks its worker's heartbeat.

use super::RequestReplay;
use crate::ReplayError;
use crate::engine::Engine;
use crate::engine::pair::{Execution, PairInput};
use crate::engine::pool::AllowedHistory;
use crate::engine::search::View;
use crate::engine::window::WindowPlan;
use crate::routes::hash_value;

/// A difference must come and go with the skipping this often, so that it is hardly a random one.
const ALTERNATION_COUNT: usize = 3;

impl RequestReplay<'_> {
    /// Returns how far the control is from production in `execution`, plus how far the candidate is from the control.
    fn count_deviations(&self, Execution { round, .. }: &Execution) -> usize {
        let comparator = &self.engine.context.comparator;
        comparator.measure_distance(round) + comparator.count_regressions(round)
    }

    /// Replaces an `execution` that deviates because a poller was overdue. No poller is skipped after that.
    pub(super) async fn rule_out_skipped_jobs(
        &self,
        view: &View,
        execution: Execution,
    ) -> Result<Execution, ReplayError> {
        let Engine { context, pool, production, .. } = self.engine;
        let count =
            if execution.had_overdue_poller { self.count_deviations(&execution) } else { 0 };
        if count == 0 {
            return Ok(execution);
        }
        let (periods, round) = (&context.measurements.poller_periods, &execution.round);
        let fields = context.comparator.list_side_differences(round);
        let status = round.control.outcome.response().map(|response| response.status);
        let kind = hash_value((self.subject.route, fields, status));
        if periods.lock().is_independent(kind) {
            return Ok(execution);
        }
        let lease = pool.lease_spare_pair(production, AllowedHistory::Any, self.subject).await?;
        let plan = WindowPlan { is_quiet: true, ..self.window.get() };
        let execute = async |window, sends_request| {
            let input =
                PairInput { window, sends_request, ..self.build_input(view, round.input_id) };
            Box::pin(lease.pair.execute(input)).await
        };
        let mut alternation_count = 0;
        let mut punctual = loop {
            execute(WindowPlan::for_extension(plan.length), false).await?;
            let punctual = execute(plan, true).await?;
            let punctual_count = self.count_deviations(&punctual);
            if punctual_count >= count {
                periods.lock().record_independence(kind);
                return Ok(execution);
            } else if periods.lock().are_jobs_needed {
                break punctual;
            }
            // The request itself may have made its pollers run.
            execute(plan, false).await?;
            let is_caused = self.count_deviations(&execute(plan, true).await?) > punctual_count;
            alternation_count += 1;
            if periods.lock().are_jobs_needed || is_caused && alternation_count == ALTERNATION_COUNT
            {
                break punctual;
            } else if !is_caused {
                periods.lock().record_independence(kind);
                return Ok(execution);
            }
        };
        drop(lease);
        periods.lock().are_jobs_needed = true;
        punctual.round.input_id = round.input_id;
        self.remove_job_effects(view, &mut punctual).await?;
        Ok(punctual)
    }
}
