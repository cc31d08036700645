//! Turns answered requests into verdicts once their call windows have closed.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::{Duration, Instant};

use shadowtee_capture::DropReason;
use shadowtee_verdict::{Comparison, InconclusiveReason, Side, Verdict, VerdictKind};

use super::{AnsweredRequest, ComparedRequest, Environment, Instance, Settlement};
use crate::ReplayError;
use crate::scheduler::Sequence;

/// A verdict waits at least this long, so that a failure of the sandbox is noticed before the
/// candidate is blamed for it.
const MIN_VERDICT_DELAY: Duration = Duration::from_millis(100);

impl Environment {
    /// Returns the results of the requests whose call windows have closed.
    pub async fn finalize_requests(&self) -> Result<Vec<(Sequence, Settlement)>, ReplayError> {
        let mut observed_through = Instant::now();
        self.read_rows().await?;
        for instance in self.get_instances() {
            if instance.get_database().is_some() {
                let attributed_through =
                    self.attribution.borrow().get_attributed_through(instance.side);
                let Some(attributed_through) = attributed_through else { return Ok(Vec::new()) };
                observed_through = observed_through.min(attributed_through);
            }
        }
        let delay = self.context.run.spec.replay.call_window.max(MIN_VERDICT_DELAY);
        self.context.stalls.borrow_mut().record_tick(Instant::now());
        let is_due = |request: &mut AnsweredRequest| {
            self.context.stalls.borrow().get_deadline(request.answered_at, delay)
                <= observed_through
        };
        let mut answered_requests = self.answered_requests.borrow_mut();
        let due_requests = std::iter::from_fn(|| answered_requests.pop_front_if(is_due));
        Ok(due_requests.filter_map(|request| self.finalize_request(request)).collect())
    }

    /// Attributes what both databases have committed. Success also proves that they are running.
    pub async fn read_rows(&self) -> Result<(), ReplayError> {
        let reads = self.get_instances().iter().map(|instance| self.read_instance_rows(instance));
        futures::future::try_join_all(reads).await.map(drop)
    }

    async fn read_instance_rows(&self, instance: &Instance) -> Result<(), ReplayError> {
        while let Some(batch) = instance.read_committed().await? {
            let transactions = (batch.transactions.into_iter())
                .map(|transaction| (transaction.committed_at, transaction.changes));
            let unattributed = self.attribution.borrow_mut().add_transactions(
                instance.side,
                transactions,
                batch.caught_up_at,
            );
            let mut summary = self.context.summary.borrow_mut();
            for change in unattributed {
                summary.add_unattributed_rows(instance.side, &change.table.name, 1);
            }
            if batch.caught_up_at.is_some() {
                break;
            }
        }
        Ok(())
    }

    fn finalize_request(&self, request: AnsweredRequest) -> Option<(Sequence, Settlement)> {
        let mut open_request = self.open_requests.borrow_mut().remove(&request.capture_id)?;
        let mut caveats = request.caveats;
        if let Some(window) = open_request.window {
            let rows = self.attribution.borrow_mut().close_window(window);
            caveats.ambiguous_rows = rows.is_ambiguous;
            for (effects, changes) in open_request.effects.iter_mut().zip(rows.changes) {
                effects.rows = Some(changes);
            }
        }
        let sequence = request.sequence?;
        let [candidate, control] = &open_request.effects;
        let comparison = request.pending.and_then(|pending| {
            let control = self.context.run.spec.control.is_some().then_some(control);
            let state = &mut open_request.session.comparison_state.borrow_mut();
            let finish =
                || self.context.comparator.finish(state, pending, candidate, control, caveats);
            catch_unwind(AssertUnwindSafe(finish)).ok()
        });
        let Some(mut comparison) = comparison else {
            return Some((sequence, Settlement::Dropped(DropReason::Unreplayable)));
        };
        let was_stalled =
            self.context.stalls.borrow().overlaps(request.sent_at..request.answered_at);
        if was_stalled && comparison.verdict.kind == VerdictKind::Mismatch {
            let kind = VerdictKind::Inconclusive(InconclusiveReason::SandboxFailed);
            comparison =
                Comparison::from(Verdict { kind, differences: Vec::new(), ..comparison.verdict });
        }
        let refusals = (Side::ALL.iter().zip(open_request.effects))
            .flat_map(|(&side, effects)| effects.refusals.into_iter().map(move |to| (side, to)))
            .collect();
        Some((sequence, Settlement::Compared(Box::new(ComparedRequest { comparison, refusals }))))
    }
}
