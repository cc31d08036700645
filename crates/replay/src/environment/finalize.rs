//! Turns answered requests into verdicts once their call windows have closed.

use std::collections::BTreeSet;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::{Duration, Instant};

use shadowtee_capture::{Capture, DropReason};
use shadowtee_database::ChangeBatch;
use shadowtee_diff::{CallAnswer, ObservedCall};
use shadowtee_verdict::{Comparison, InconclusiveReason, Side, Verdict, VerdictKind};

use super::{AnsweredRequest, ComparedRequest, Environment, Instance, OpenRequest, Settlement};
use crate::ReplayError;
use crate::attribution::{CallResult, Effect};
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
            let attributed_through =
                self.attribution.borrow().get_attributed_through(instance.side);
            observed_through = observed_through.min(attributed_through.unwrap_or(observed_through));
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
        loop {
            let ChangeBatch { transactions, caught_up_at } = instance.read_committed().await?;
            if let Some(live_tables) = self.live_tables.get() {
                for transaction in &transactions {
                    live_tables.check_service_rows(
                        &self.context,
                        instance.side,
                        &transaction.changes,
                    )?;
                }
            }
            let transactions = transactions
                .into_iter()
                .map(|transaction| (transaction.committed_at, transaction.changes));
            let unattributed = self.attribution.borrow_mut().add_transactions(
                instance.side,
                transactions,
                caught_up_at,
            );
            for effect in unattributed {
                self.count_unattributed(instance.side, effect);
            }
            if caught_up_at.is_some() {
                return Ok(());
            }
        }
    }

    fn count_unattributed(&self, side: Side, effect: Effect) {
        match effect {
            Effect::Transaction(changes) => {
                let mut summary = self.context.summary.borrow_mut();
                changes
                    .iter()
                    .for_each(|row| summary.add_unattributed_rows(side, &row.table.name, 1));
            }
            Effect::Call(_, CallResult::Answered(_)) => {}
            Effect::Call(request, CallResult::Unanswered) => {
                self.context.count_refusals(side, &self.context.scrub_text(&request.authority), 1);
            }
            Effect::Call(_, CallResult::Refused(destination)) => {
                self.context.count_refusals(side, &destination, 1);
            }
        }
    }

    /// Moves the effects that attribution found for the request into `open_request.effects`.
    fn collect_effects(&self, open_request: &mut OpenRequest, request: &mut AnsweredRequest) {
        if let Some(window) = open_request.window {
            let attributed = self.attribution.borrow_mut().close_window(window);
            request.caveats.ambiguous_rows = attributed.has_ambiguous_rows;
            request.caveats.ambiguous_calls = attributed.has_ambiguous_calls;
            for (&side, effects) in Side::ALL.iter().zip(attributed.effects) {
                let mut rows = Vec::new();
                for effect in effects {
                    match effect {
                        Effect::Transaction(changes) => rows.extend(changes),
                        Effect::Call(call, CallResult::Answered(recording)) => {
                            open_request.correlated_calls.push((side, *call, recording));
                        }
                        Effect::Call(call, CallResult::Unanswered) => {
                            let answer = CallAnswer::Unanswered;
                            open_request.add_call(side, ObservedCall { request: *call, answer });
                        }
                        Effect::Call(_, CallResult::Refused(destination)) => {
                            open_request.add_refusal(side, destination);
                        }
                    }
                }
                let has_database = self.context.run.spec.database.is_some();
                open_request.effects[side as usize].rows = has_database.then_some(rows);
            }
        }
        let list_recordings = |side: Side| -> BTreeSet<_> {
            let calls = open_request.correlated_calls.iter().filter(|call| call.0 == side);
            calls.map(|(.., recording)| recording.header.id).collect()
        };
        if self.context.run.spec.control.is_some()
            && list_recordings(Side::Candidate) != list_recordings(Side::Control)
        {
            open_request.session.has_unequal_answers.set(true);
        }
        request.caveats.unequal_answers = open_request.session.has_unequal_answers.get();
        let Some(pending) = &mut request.pending else { return };
        // Production made the uncorrelated calls whose recordings either side used.
        let mut correlated_calls = std::mem::take(&mut open_request.correlated_calls);
        correlated_calls.sort_by_key(|(.., recording)| recording.header.timestamp);
        for (side, call, recording) in correlated_calls {
            let known_calls = &pending.production().calls;
            let index = known_calls.iter().position(|known| known.header.id == recording.header.id);
            let index = index.unwrap_or_else(|| pending.add_recording(Capture::clone(&recording)));
            let answer = CallAnswer::Recording(index);
            open_request.add_call(side, ObservedCall { request: call, answer });
        }
    }

    fn finalize_request(&self, mut request: AnsweredRequest) -> Option<(Sequence, Settlement)> {
        let mut open_request = self.open_requests.borrow_mut().remove(&request.capture_id)?;
        self.forget_late_caller(request.session_id, request.capture_id);
        self.collect_effects(&mut open_request, &mut request);
        let (sequence, mut caveats) = (request.sequence?, request.caveats);
        // The control makes the calls that production made, so a recording of it is missing.
        let control_calls = &open_request.effects[Side::Control as usize].calls;
        caveats.incomplete_recording |=
            control_calls.iter().any(|call| call.answer == CallAnswer::Unanswered);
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
