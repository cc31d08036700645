//! Keeps a session's next request behind the work that its previous one left running.
//!
//! A replay skips the user's think time. Without this wait, a request that saw the result of a
//! background task in production would overtake that task.

use std::time::{Duration, Instant};

use shadowtee_capture::{Capture, CaptureId, SessionId, Timestamp};
use shadowtee_diff::Production;

use super::Environment;

const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// The time for a task to store what its call returned.
const COMPLETION_DELAY: Duration = Duration::from_millis(10);

/// An answered request for which production made a call after the response.
#[derive(Clone)]
pub(super) struct LateCaller {
    capture_id: CaptureId,
    timestamp: Timestamp,
    answered_at: Instant,
}

impl LateCaller {
    pub fn new(production: &Production) -> Option<Self> {
        let header = &production.capture.header;
        (production.calls.last()?.header.timestamp > header.timestamp).then(|| Self {
            capture_id: header.id,
            timestamp: header.timestamp,
            answered_at: Instant::now(),
        })
    }
}

impl Environment {
    /// Waits until both sides have made the calls of `previous` that preceded `next` in production,
    /// but no longer than production's interval between the two requests.
    pub(super) async fn wait_for_late_calls(&self, previous: LateCaller, next: &Capture) {
        let next_started_at = next.header.timestamp - next.latency;
        let call_window = self.context.run.spec.replay.call_window;
        let deadline = previous.answered_at
            + next_started_at.duration_since(previous.timestamp).min(call_window);
        let has_outstanding_call = || {
            let open_requests = self.open_requests.borrow();
            let Some(request) = open_requests.get(&previous.capture_id) else { return false };
            request.recordings.iter().enumerate().any(|(index, recording)| {
                (previous.timestamp..next_started_at).contains(&recording.header.timestamp)
                    && (self.get_instances().iter())
                        .any(|instance| !request.has_used_recording(instance.side, index))
            })
        };
        if !has_outstanding_call() {
            return;
        }
        while has_outstanding_call() && Instant::now() < deadline {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        tokio::time::sleep_until(deadline.min(Instant::now() + COMPLETION_DELAY).into()).await;
    }

    /// Does what `wait_for_late_calls` does, for the latest request of every session.
    pub(super) async fn wait_for_all_late_calls(&self, next: &Capture) {
        let callers: Vec<_> = self.late_callers.borrow().values().cloned().collect();
        let waits = callers.into_iter().map(|caller| self.wait_for_late_calls(caller, next));
        futures::future::join_all(waits).await;
    }

    pub(super) fn forget_late_caller(&self, session: SessionId, capture_id: CaptureId) {
        let mut late_callers = self.late_callers.borrow_mut();
        if late_callers.get(&session).is_some_and(|caller| caller.capture_id == capture_id) {
            late_callers.remove(&session);
        }
    }
}
