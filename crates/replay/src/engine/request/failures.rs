//! Notices a candidate that crashes or hangs where the control does not.
//!
//! A leak needs many requests, so no further round repeats such a failure, and the request gets no mismatch.

use std::cell::Cell;
use std::pin::pin;
use std::time::{Duration, Instant};

use shadowtee_capture::{Failure, Outcome};
use shadowtee_diff::StoreWrite;
use shadowtee_verdict::{Side, UncomparedKind};
use tokio::time::sleep;

use super::RequestReplay;
use crate::ReplayError;
use crate::context::RunContext;
use crate::engine::Engine;
use crate::engine::open_windows::OpenWindow;
use crate::engine::pair::Execution;
use crate::engine::pool::AllowedHistory;
use crate::engine::production::MAX_PROBE_AGE;
use crate::engine::search::View;

/// A server or a worker that takes this long to answer has stalled.
const MIN_STALL_TIME: Duration = Duration::from_secs(1);
/// How often an execution is repeated because a side timed out during a stall.
const MAX_REPETITION_COUNT: usize = 3;

impl Engine {
    /// Returns once a server, an interceptor or this process has stalled. `probe_start` has the start of a probe
    /// while that is waiting for its answer.
    async fn wait_for_stall(&self, probe_start: &Cell<Option<Instant>>) {
        let interval = self.context.run.spec.replay.request_timeout / 2;
        loop {
            let due_at = Instant::now() + interval;
            sleep(interval).await;
            probe_start.set(Some(due_at));
            // Thousands of requests can be waiting for an executor, and they share their probes.
            let is_healthy =
                self.production.confirm_health(MAX_PROBE_AGE.min(interval / 8)).await.is_ok();
            let pairs = self.pool.list_pairs();
            let mut executors = pairs.iter().flat_map(|pair| &pair.executors);
            if !is_healthy
                || due_at.elapsed() >= MIN_STALL_TIME
                || executors.any(|it| it.instance.is_stalled())
            {
                return;
            }
            probe_start.set(None);
        }
    }
}

impl RequestReplay<'_> {
    /// Returns the results of `execute_first`, and whether the candidate alone has failed in it by its own fault.
    pub(super) async fn execute_watched(
        &mut self,
        view: &View,
        held_byte_count: Option<usize>,
    ) -> Result<(Execution, Option<OpenWindow>, bool), ReplayError> {
        let (engine, session, mut repetition_count) = (self.engine, self.session, 0);
        loop {
            let (mut first, probe_start) =
                (pin!(self.execute_first(view, held_byte_count)), Default::default());
            let ((execution, open_window), has_stalled) = tokio::select! {
                biased;
                () = engine.wait_for_stall(&probe_start) => (first.await?, true),
                execution = &mut first => {
                    (execution?, probe_start.get().is_some_and(|it| it.elapsed() >= MIN_STALL_TIME))
                }
            };
            engine.check_serving_processes(session);
            let round = &execution.round;
            let [is_timeout, is_control_timeout] = [&round.candidate, &round.control]
                .map(|side| side.outcome == Outcome::Failure(Failure::Timeout));
            // The session would otherwise continue without that side's writes.
            if has_stalled
                && (is_timeout || is_control_timeout)
                && repetition_count < MAX_REPETITION_COUNT
            {
                repetition_count += 1;
                continue;
            }
            let has_failed = round.candidate.has_failed()
                && !round.control.has_failed()
                && !(is_timeout && has_stalled);
            return Ok((execution, open_window, has_failed));
        }
    }

    /// Returns a repetition of `best` without the candidate's failure, if that has one and does not recur. The session
    /// would otherwise continue without the candidate's writes.
    pub(super) async fn repeat_failed_outcome(
        &mut self,
        best: &super::Outcome,
    ) -> Result<Option<super::Outcome>, ReplayError> {
        let round = &best.execution.round;
        if !round.candidate.has_failed() || round.control.has_failed() || self.revision.is_some() {
            return Ok(None);
        }
        let execution = self.execute_again(&best.view, 0, AllowedHistory::Any).await?;
        let other = self.assess_execution(best.view.clone(), execution).1;
        if other.execution.round.candidate.has_failed() || other.distance > best.distance {
            return Ok(None);
        }
        self.publish_committed_keys(&other);
        Ok(Some(other))
    }
}

impl RunContext {
    /// Counts an end of the process of `side` that no verdict shows, which fails the gate.
    pub fn count_crash(&self, side: Side) {
        let (kind, label) = (UncomparedKind::UnownedWrite, StoreWrite::from_crash().format_label());
        self.summary.borrow_mut().add_uncompared_effect(side, kind, &label, 1);
    }
}
