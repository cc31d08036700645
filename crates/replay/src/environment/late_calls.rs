//! Keeps a session's next request behind the work that its previous ones left running.
//!
//! A replay skips the user's think time. Without this wait, a request that saw the result of a
//! background task in production would overtake that task.

use std::ops::Range;
use std::rc::Rc;
use std::time::{Duration, Instant};

use shadowtee_capture::{Capture, CaptureId, SessionId, Timestamp};
use shadowtee_diff::Production;
use shadowtee_verdict::Side;

use super::{Environment, OpenRequest};

const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// A task gets as long to store what its call returned as it took to make it, within these limits.
const MIN_COMPLETION_DELAY: Duration = Duration::from_millis(10);
const MAX_COMPLETION_DELAY: Duration = Duration::from_millis(100);
/// A side may make a call this much later than production did.
pub(super) const LATENESS_MARGIN: Duration = Duration::from_millis(100);

/// How one request relates to the late calls of its session.
#[derive(Default)]
pub(super) struct LateCallState {
    /// Whether production made an earlier request's late call just before this request. Nothing shows
    /// when a side has finished the task that made it.
    pub follows_late_call: bool,
    /// Whether it was sent before the candidate made a late call that preceded it in production.
    pub overtook_late_call: bool,
    pub sent_at: Option<Instant>,
    pub last_candidate_call_at: Option<Instant>,
    /// When the session continued although one of its own calls was outstanding.
    overtaken_at: Option<Instant>,
}

/// How far the sides are with the calls that production made in some interval.
#[derive(PartialEq)]
enum Progress {
    NoCall,
    Outstanding,
    Made,
}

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
    /// Returns whether production made one since the session's previous request.
    pub(super) async fn wait_for_session_calls(&self, session: SessionId, next: &Capture) -> bool {
        let mut callers = self.late_callers.borrow_mut().remove(&session).unwrap_or_default();
        let mut follows_late_call = false;
        for caller in &callers {
            follows_late_call |= self.wait_for_late_calls(caller, next).await;
        }
        let later_times = next.header.timestamp - next.latency..Timestamp::MAX;
        callers.retain(|caller| self.get_call_progress(caller, &later_times) != Progress::NoCall);
        if !callers.is_empty() {
            self.late_callers.borrow_mut().insert(session, callers);
        }
        follows_late_call
    }

    /// Marks the requests that the session sent while a call of `request` was slow, and not omitted.
    pub(super) fn mark_overtaking_requests(&self, request: &OpenRequest) {
        let state = &request.late_calls;
        let Some((overtaken_at, called_at)) = state.overtaken_at.zip(state.last_candidate_call_at)
        else {
            return;
        };
        for other in self.open_requests.borrow_mut().values_mut() {
            let is_early =
                |sent_at| (overtaken_at..called_at + MAX_COMPLETION_DELAY).contains(&sent_at);
            other.late_calls.overtook_late_call |= Rc::ptr_eq(&other.session, &request.session)
                && other.late_calls.sent_at.is_some_and(is_early);
        }
    }

    fn has_outstanding_call(
        &self,
        request: &OpenRequest,
        side: Side,
        times: &Range<Timestamp>,
    ) -> bool {
        let is_due = |recording: &Capture| times.contains(&recording.header.timestamp);
        let mut recordings = request.recordings.iter().enumerate();
        recordings.any(|(index, call)| is_due(call) && !request.has_used_recording(side, index))
            || self.find_unused_recordings(request, side).iter().any(|call| is_due(call))
    }

    fn get_call_progress(&self, caller: &LateCaller, times: &Range<Timestamp>) -> Progress {
        let open_requests = self.open_requests.borrow();
        let Some(request) = open_requests.get(&caller.capture_id) else { return Progress::NoCall };
        let mut sides = self.get_instances().iter().map(|instance| instance.side);
        if sides.any(|side| self.has_outstanding_call(request, side, times)) {
            Progress::Outstanding
        } else if request.recordings.iter().any(|call| times.contains(&call.header.timestamp)) {
            Progress::Made
        } else {
            Progress::NoCall
        }
    }

    /// Waits until both sides have made the calls of `previous` that preceded `next` in production,
    /// but little longer than production's interval between the two. Returns whether there were any.
    async fn wait_for_late_calls(&self, previous: &LateCaller, next: &Capture) -> bool {
        let next_started_at = next.header.timestamp - next.latency;
        let call_window = self.context.run.spec.replay.call_window;
        let interval = next_started_at.duration_since(previous.timestamp) + LATENESS_MARGIN;
        let deadline = previous.answered_at + interval.min(call_window);
        let (times, start_time) = (previous.timestamp..next_started_at, Instant::now());
        loop {
            match self.get_call_progress(previous, &times) {
                Progress::NoCall => return false,
                Progress::Made => {
                    tokio::time::sleep(
                        start_time.elapsed().clamp(MIN_COMPLETION_DELAY, MAX_COMPLETION_DELAY),
                    )
                    .await;
                    return true;
                }
                Progress::Outstanding if Instant::now() < deadline => {
                    tokio::time::sleep(POLL_INTERVAL).await;
                }
                Progress::Outstanding => {
                    if let Some(request) =
                        self.open_requests.borrow_mut().get_mut(&previous.capture_id)
                    {
                        request.late_calls.overtaken_at.get_or_insert_with(Instant::now);
                    }
                    return true;
                }
            }
        }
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
