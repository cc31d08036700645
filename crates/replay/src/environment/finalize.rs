//! Turns answered requests into verdicts once their call windows have closed.

use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;
use std::time::{Duration, Instant};

use shadowtee_capture::DropReason;
use shadowtee_database::ChangeBatch;
use shadowtee_diff::CallAnswer;
use shadowtee_verdict::{
    Channel, Comparison, Disposition, InconclusiveReason, Side, Suspect, UncomparedKind,
    VerdictKind,
};

use super::{AnsweredRequest, ComparedRequest, Environment, Instance, OpenRequest, Settlement};
use crate::ReplayError;
use crate::attribution::Dispute;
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
            observed_through = observed_through.min(self.record_delays(instance));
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
        let mut settlements: Vec<_> =
            due_requests.filter_map(|request| self.finalize_request(request)).collect();
        for ((sequence, mut request), is_ambiguous) in
            self.disputed_matches.borrow_mut().take_decided()
        {
            if is_ambiguous {
                request.comparison.verdict.kind =
                    VerdictKind::Inconclusive(InconclusiveReason::AmbiguousRows);
            }
            settlements.push((sequence, Settlement::Compared(request)));
        }
        Ok(settlements)
    }

    /// Attributes what both databases have committed. Success also proves that they are running.
    pub async fn read_rows(&self) -> Result<(), ReplayError> {
        let reads = self.get_instances().iter().map(|instance| self.read_instance_rows(instance));
        futures::future::try_join_all(reads).await.map(drop)
    }

    async fn read_instance_rows(&self, instance: &Instance) -> Result<(), ReplayError> {
        loop {
            let ChangeBatch { transactions, caught_up_at } = instance.read_committed().await?;
            let transactions = transactions
                .into_iter()
                .map(|transaction| (transaction.committed_at, transaction.changes));
            let unattributed = self.attribution.borrow_mut().add_transactions(
                instance.side,
                transactions,
                caught_up_at,
            );
            for row in unattributed {
                let mut summary = self.context.summary.borrow_mut();
                let kind = UncomparedKind::UnownedRows;
                summary.add_uncompared_effect(instance.side, kind, &row.table.name, 1);
            }
            if caught_up_at.is_some() {
                return Ok(());
            }
        }
    }

    /// Notes the delays of the side's interceptor. Returns the time before which there are no others.
    fn record_delays(&self, instance: &Instance) -> Instant {
        let (delays, complete_through) = instance.take_delays();
        let mut stalls = self.context.stalls.borrow_mut();
        delays.into_iter().for_each(|delay| stalls.record_delay(delay));
        complete_through
    }

    /// Moves the rows that attribution found for the request into `open_request.effects`.
    /// Returns the disputes in which the request is a contender, and the time of its late commits.
    fn collect_rows(
        &self,
        open_request: &mut OpenRequest,
    ) -> (Vec<Rc<Dispute>>, Option<Range<Instant>>) {
        let Some(window) = open_request.window else { return Default::default() };
        let attributed = self.attribution.borrow_mut().close_window(window);
        open_request.effects[Side::Candidate as usize].ambiguous_tables =
            attributed.ambiguous_tables;
        open_request
            .session
            .has_unordered_commits
            .update(|is_set| is_set || attributed.has_unordered_commits);
        open_request.last_effect_at = open_request.last_effect_at.max(attributed.last_committed_at);
        for (effects, rows) in open_request.effects.iter_mut().zip(attributed.rows) {
            effects.rows = Some(rows);
        }
        (attributed.disputes, attributed.late_commit_times)
    }

    /// Returns `None` if the request needs no verdict, or cannot be compared.
    fn compare_request(
        &self,
        open_request: &OpenRequest,
        request: &mut AnsweredRequest,
    ) -> Option<Comparison> {
        let (mut pending, mut caveats) = (request.pending.take()?, request.caveats);
        let causes =
            self.add_timing_caveats(&mut caveats, open_request, request, pending.candidate());
        let [candidate, control] = &open_request.effects;
        // The control makes the calls that production made, so a recording of it is missing.
        caveats.incomplete_recording |=
            control.calls.iter().any(|call| call.answer == CallAnswer::Unanswered);
        let decode_exchange =
            || self.context.decode_record(&request.record).map(|capture| capture.exchange);
        pending.restore_messages(&open_request.effects, decode_exchange).ok()?;
        let control = self.context.run.spec.control.is_some().then_some(control);
        let state = &mut open_request.session.comparison_state.borrow_mut();
        let attribution = self.attribution.borrow();
        let rows = attribution.list_concurrent_rows(request.sent_at..request.answered_at);
        let finish =
            || self.context.comparator.finish(state, pending, candidate, control, rows, caveats);
        let comparison = catch_unwind(AssertUnwindSafe(finish)).ok()?;
        self.record_timing_effects(open_request, causes, &comparison.verdict);
        Some(comparison)
    }

    fn finalize_request(&self, mut request: AnsweredRequest) -> Option<(Sequence, Settlement)> {
        let capture_id = request.record.header.id;
        let mut open_request = self.open_requests.borrow_mut().remove(&capture_id)?;
        self.forget_late_caller(request.session_id, capture_id);
        let (disputes, late_commit_times) = self.collect_rows(&mut open_request);
        self.close_correlation(&mut open_request, &mut request);
        open_request.add_partial_answer_caveats(&mut request.caveats);
        let comparison = self.compare_request(&open_request, &mut request);
        let overtaken_interval = open_request.late_calls.find_overtaken_interval();
        for interval in late_commit_times.into_iter().chain(overtaken_interval) {
            open_request.session.add_task_interval(interval, request.answered_at);
        }
        let rows = open_request.effects.each_mut().map(|side| side.rows.take().unwrap_or_default());
        if let Some(ended_at) = open_request.last_effect_at {
            self.attribution.borrow_mut().retain_rows(request.sent_at..ended_at, rows);
        }
        let sequence = request.sequence?;
        let Some(comparison) = comparison else {
            return Some((sequence, Settlement::Dropped(DropReason::Unreplayable)));
        };
        if comparison.verdict.differences.iter().any(|difference| {
            (difference.channel, &difference.disposition)
                == (Channel::Rows, &Disposition::Unattributed(Suspect::Replay))
        }) {
            disputes.iter().for_each(|dispute| dispute.mark_difference());
        }
        let refusals = (Side::ALL.iter().zip(open_request.effects))
            .flat_map(|(&side, effects)| effects.refusals.into_iter().map(move |to| (side, to)))
            .chain(open_request.correlation.into_refusals())
            .collect();
        let request = Box::new(ComparedRequest { comparison, refusals });
        if request.comparison.verdict.kind == VerdictKind::Match && !disputes.is_empty() {
            self.disputed_matches.borrow_mut().push((sequence, request), disputes);
            return None;
        }
        Some((sequence, Settlement::Compared(request)))
    }
}
