//! Notices a transaction that has written or locked rows, and that the candidate alone leaves open.
//!
//! In production, a later request on that connection would commit it. On a branch it fails after the next reset,
//! so no round shows its rows.

use foldhash::{HashMap, HashSet};
use shadowtee_state::Branch;
use shadowtee_verdict::{Side, UncomparedKind};

use super::costs::list_statements;
use super::executor::{Executor, SideResult};
use super::pair::ExecutorPair;
use super::timer_effects::compute_shape;
use super::window::{JOB_WINDOW_COUNT, WindowPlan};
use crate::ReplayError;
use crate::context::RunContext;
use crate::routes::RouteKey;
use crate::subject::Subject;

impl Executor {
    pub fn has_open_write(&self) -> bool {
        self.instance.stores.branches.iter().any(Branch::has_open_write)
    }

    pub fn count_abandoned_writes(&self) -> u32 {
        self.instance.stores.branches.iter().map(Branch::count_abandoned_writes).sum()
    }

    /// Returns those counts by the hash of each transaction's first write. A private database reports none.
    fn count_abandoned_statements(&self) -> HashMap<u64, u32> {
        let mut counts = HashMap::default();
        for statement in list_statements(&self.instance) {
            *counts.entry(statement.hash).or_default() += statement.abandoned_write_count;
        }
        counts
    }

    /// Whether the service has not ended such a transaction of its last execution, which had `result`. A pool that
    /// closes an idle connection has not, since in production another request can take that connection first.
    fn has_unfinished_write(&self, result: &SideResult) -> bool {
        self.has_open_write()
            || result.prompt_abandoned_count.is_some_and(|it| self.count_abandoned_writes() > it)
    }
}

impl ExecutorPair {
    /// Returns whether the candidate alone has such a transaction after the execution with the results `sides`, and
    /// counts it as an uncompared effect. `route` is `None` if only timers have fired.
    pub async fn check_open_write(
        &self,
        context: &RunContext,
        subject: &Subject,
        route: Option<RouteKey>,
        sides: &mut [SideResult; 2],
    ) -> Result<bool, ReplayError> {
        let [candidate, control] = &self.executors;
        if !candidate.has_unfinished_write(&sides[Side::Candidate as usize])
            || control.has_unfinished_write(&sides[Side::Control as usize])
            || sides
                .iter()
                .any(|side| side.observation.has_failed() || side.report.unsupported.is_some())
        {
            return Ok(false);
        }
        // The sides' jobs are not in phase, so one in progress gets `request_timeout` to commit.
        let (settings, side) = (&context.run.spec.replay, &mut sides[Side::Candidate as usize]);
        let mut shapes = HashSet::from_iter(side.observation.effects.iter().map(compute_shape));
        let mut run_window = async |side: &mut SideResult, plan| {
            let effects = Box::pin(candidate.run_timers(side.end_time, plan)).await?;
            side.end_time = side.end_time + settings.call_window;
            side.keys.append(candidate.keys.take_activity(&candidate.instance)?);
            let new_effects = effects.into_iter().filter(|it| shapes.insert(compute_shape(it)));
            side.observation.effects.extend(new_effects);
            Ok::<_, ReplayError>(())
        };
        let deadline = side.end_time + settings.request_timeout;
        while side.end_time < deadline && candidate.has_open_write() {
            run_window(side, WindowPlan::create_exact(settings.call_window)).await?;
            if !candidate.has_unfinished_write(side) {
                return Ok(false);
            }
        }
        // A job that ends its transactions by disconnecting does so again without a request, with the same statement.
        if !candidate.has_open_write() {
            let (abandoned_count, statement_counts) =
                (candidate.count_abandoned_writes(), candidate.count_abandoned_statements());
            for _ in 0..JOB_WINDOW_COUNT {
                run_window(side, WindowPlan::for_extension(settings.call_window)).await?;
                let new_counts = candidate.count_abandoned_statements();
                let unrepeated =
                    statement_counts.iter().filter(|it| new_counts.get(it.0) == Some(it.1));
                if candidate.count_abandoned_writes() > abandoned_count
                    && Some(unrepeated.map(|it| it.1).sum()) <= side.prompt_abandoned_count
                {
                    return Ok(false);
                }
            }
        }
        let capture = &subject.production.capture;
        let owner = match route {
            Some(_) => format!("{} {}", capture.exchange.request.method, capture.route),
            None => "a job".into(),
        };
        let name = format!("a transaction left open by {owner}");
        let mut summary = context.summary.borrow_mut();
        summary.add_uncompared_effect(Side::Candidate, UncomparedKind::UnownedWrite, &name, 1);
        Ok(true)
    }
}
