//! Keeps a session's next request behind the work that its previous ones left running.
//!
//! A replay skips the user's think time. Without this wait, a request that saw the result of a
//! background task in production would overtake that task.

use std::ops::Range;
use std::time::{Duration, Instant};

use shadowtee_capture::{Capture, CaptureId, SessionId, Timestamp};
use shadowtee_diff::Production;

use super::{Environment, Instance};

const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// The time for a task to store what its call returned.
const COMPLETION_DELAY: Duration = Duration::from_millis(10);

/// An answered request for which production may have made a call after the response.
#[derive(Clone)]
pub(super) struct LateCaller {
    capture_id: CaptureId,
    timestamp: Timestamp,
    answered_at: Instant,
}

impl LateCaller {
    pub fn new(production: &Production, has_uncorrelated_calls: bool) -> Option<Self> {
        let header = &production.capture.header;
        let is_late = |call: &Capture| call.header.timestamp > header.timestamp;
        (has_uncorrelated_calls || production.calls.last().is_some_and(is_late)).then(|| Self {
            capture_id: header.id,
            timestamp: header.timestamp,
            answered_at: Instant::now(),
        })
    }
}

impl Environment {
    /// Waits for the late calls of the session's requests, and forgets those that have no later one.
    pub(super) async fn wait_for_session_calls(&self, session: SessionId, next: &Capture) {
        let mut callers = self.late_callers.borrow_mut().remove(&session).unwrap_or_default();
        for caller in &callers {
            self.wait_for_late_calls(caller, next).await;
        }
        let later_times = next.header.timestamp - next.latency..Timestamp::MAX;
        callers.retain(|caller| self.has_outstanding_call(caller, &later_times));
        if !callers.is_empty() {
            self.late_callers.borrow_mut().insert(session, callers);
        }
    }

    /// Whether a side has yet to make a call that production made for `caller` within `times`.
    fn has_outstanding_call(&self, caller: &LateCaller, times: &Range<Timestamp>) -> bool {
        let open_requests = self.open_requests.borrow();
        let Some(request) = open_requests.get(&caller.capture_id) else { return false };
        let is_due = |recording: &Capture| times.contains(&recording.header.timestamp);
        self.get_instances().iter().any(|&Instance { side, .. }| {
            let mut recordings = request.recordings.iter().enumerate();
            recordings.any(|(index, call)| is_due(call) && !request.has_used_recording(side, index))
                || self.find_unused_recordings(request, side).iter().any(|call| is_due(call))
        })
    }

    /// Waits until both sides have made the calls of `previous` that preceded `next` in production,
    /// but no longer than production's interval between the two requests.
    async fn wait_for_late_calls(&self, previous: &LateCaller, next: &Capture) {
        let next_started_at = next.header.timestamp - next.latency;
        let call_window = self.context.run.spec.replay.call_window;
        let deadline = previous.answered_at
            + next_started_at.duration_since(previous.timestamp).min(call_window);
        let has_outstanding_call =
            || self.has_outstanding_call(previous, &(previous.timestamp..next_started_at));
        if !has_outstanding_call() {
            return;
        }
        while has_outstanding_call() && Instant::now() < deadline {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        tokio::time::sleep_until(deadline.min(Instant::now() + COMPLETION_DELAY).into()).await;
    }

    /// Does what `wait_for_late_calls` does, for the requests of every session.
    pub(super) async fn wait_for_all_late_calls(&self, next: &Capture) {
        let callers: Vec<_> = self.late_callers.borrow().values().flatten().cloned().collect();
        let waits = callers.iter().map(|caller| self.wait_for_late_calls(caller, next));
        futures::future::join_all(waits).await;
    }

    pub(super) fn forget_late_caller(&self, session: SessionId, capture_id: CaptureId) {
        let mut late_callers = self.late_callers.borrow_mut();
        let Some(callers) = late_callers.get_mut(&session) else { return };
        callers.retain(|caller| caller.capture_id != capture_id);
        if callers.is_empty() {
            late_callers.remove(&session);
        }
    }
}
