//! Keeps a session's next request behind the work that its previous ones left running.
//!
//! A replay skips the user's think time. Without this wait, a request that saw the result of a
//! background task in production would overtake that task. See `journal/background-tasks.md`.

use std::ops::Range;
use std::time::{Duration, Instant};

use shadowtee_capture::{Capture, CaptureId, SessionId, Timestamp};
use shadowtee_diff::{Production, is_safe_method};
use shadowtee_verdict::Side;
use tokio::time::sleep_until;

use super::{Environment, Execution, OpenRequest};
use crate::attribution::RouteKey;
use crate::session::Session;

const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// A side may make a call this much later than production did.
pub(super) const LATENESS_MARGIN: Duration = Duration::from_millis(100);
/// The least time that a task gets to store what its call returned.
const MIN_COMPLETION_MARGIN: Duration = Duration::from_millis(10);
/// How much of production's think time is reproduced after a late call.
const MAX_THINK_TIME: Duration = Duration::from_millis(100);
/// The same for a paced request, which also waits after a request without late calls.
const MAX_PACED_THINK_TIME: Duration = Duration::from_secs(1);

/// How one request relates to the background tasks of its session.
pub(super) struct LateCallState {
    pub route: RouteKey,
    pub is_safe_method: bool,
    /// Whether a background task may have had another state before this request than in production.
    pub is_early: bool,
    /// When either side last made a call for this request.
    pub last_call_at: Option<Instant>,
    /// When the session continued although one of this request's calls was outstanding.
    overtaken_at: Option<Instant>,
}

impl LateCallState {
    /// Returns the time in which the session continued while a call was slow, and not omitted.
    pub fn find_overtaken_interval(&self) -> Option<Range<Instant>> {
        let (overtaken_at, called_at) = self.overtaken_at.zip(self.last_call_at)?;
        (overtaken_at < called_at).then(|| overtaken_at..called_at + LATENESS_MARGIN)
    }
}

/// How far the sides are with the calls that production made in some interval.
#[derive(PartialEq)]
enum Progress {
    NoCall,
    Outstanding,
    /// `timestamp` is that of the last of them in production, and `called_at` the slower side's time.
    Made {
        timestamp: Timestamp,
        called_at: Instant,
    },
}

/// An answered request for which production may have made a call after the response.
#[derive(Clone)]
pub(super) struct LateCaller {
    capture_id: CaptureId,
    route: RouteKey,
    timestamp: Timestamp,
    answered_at: Instant,
}

impl LateCaller {
    pub fn new(
        production: &Production,
        route: RouteKey,
        has_uncorrelated_calls: bool,
    ) -> Option<Self> {
        let header = &production.capture.header;
        let is_late = |call: &Capture| call.header.timestamp > header.timestamp;
        (has_uncorrelated_calls || production.calls.last().is_some_and(is_late)).then(|| Self {
            capture_id: header.id,
            route,
            timestamp: header.timestamp,
            answered_at: Instant::now(),
        })
    }

    /// Returns when to stop waiting for a call that may be omitted, and that preceded `next_started_at`.
    fn get_short_deadline(&self, next_started_at: Timestamp) -> Instant {
        self.answered_at + next_started_at.duration_since(self.timestamp) + LATENESS_MARGIN
    }

    /// Returns when the task has probably stored the answer to its call. It gets as long again as it
    /// took to make the call, up to `LATENESS_MARGIN` or to how much slower it was than production.
    fn estimate_completion(&self, timestamp: Timestamp, called_at: Instant) -> Instant {
        let delay = called_at.duration_since(self.answered_at);
        let lateness = delay.saturating_sub(timestamp.duration_since(self.timestamp));
        let margin = delay.clamp(MIN_COMPLETION_MARGIN, LATENESS_MARGIN).max(lateness);
        called_at + margin.min(MAX_PACED_THINK_TIME)
    }
}

impl Environment {
    /// Waits for the background tasks that preceded the request of `execution` in production.
    pub(super) async fn wait_for_session_tasks(&self, execution: &Execution) -> LateCallState {
        let (capture, route) = (&execution.production.capture, execution.get_route_key());
        let started_at = capture.header.timestamp - capture.latency;
        let is_paced = execution.is_paced || self.paced_routes.borrow().contains(&route);
        let is_safe_method = is_safe_method(&capture.exchange.request.method);
        // Without a control, nothing shows whether production's read saw the commit.
        let is_unverifiable = is_safe_method
            && self.context.run.spec.control.is_none()
            && self.is_near_late_commit(&execution.session, started_at);
        if let Some(deadline) =
            self.take_commit_deadline(&execution.session, started_at, is_safe_method)
        {
            Box::pin(sleep_until(deadline.into())).await;
        }
        let is_early = self.late_callers.borrow().contains_key(&execution.session_id) && {
            let is_paced = is_paced || self.mismatching_routes.borrow().contains(&route);
            Box::pin(self.wait_for_session_calls(execution.session_id, started_at, is_paced)).await
        };
        if is_paced && let Some((timestamp, answered_at)) = execution.session.last_write.get() {
            let think_time = started_at.duration_since(timestamp).min(MAX_PACED_THINK_TIME);
            Box::pin(sleep_until((answered_at + think_time).into())).await;
        }
        LateCallState {
            route,
            is_safe_method,
            is_early: is_early || is_unverifiable,
            last_call_at: None,
            overtaken_at: None,
        }
    }

    /// Whether production may have committed a late transaction of `session` after `started_at`.
    fn is_near_late_commit(&self, session: &Session, started_at: Timestamp) -> bool {
        session.last_answer.get().is_some_and(|(route, timestamp, _)| {
            let wait_time = self.context.late_commits.borrow().get_wait_time(route);
            Some(started_at.duration_since(timestamp)) < wait_time
        })
    }

    /// Returns until when a request that production started at `started_at` waits for the late
    /// commits of `session`.
    fn take_commit_deadline(
        &self,
        session: &Session,
        started_at: Timestamp,
        is_safe_method: bool,
    ) -> Option<Instant> {
        let late_commits = self.context.late_commits.borrow();
        let answer @ (route, timestamp, answered_at) = session.last_answer.take()?;
        // This read probably preceded the commit in production too.
        if is_safe_method
            && started_at.duration_since(timestamp) < late_commits.get_mean_delay(route)?
        {
            session.last_answer.set(Some(answer));
            return None;
        }
        Some(answered_at + late_commits.get_wait_time(route)?)
    }

    /// Waits for the session's late calls before `started_at` and then for production's think time,
    /// and forgets the requests that have no later call. Returns whether the think time was cut short.
    async fn wait_for_session_calls(
        &self,
        session: SessionId,
        started_at: Timestamp,
        is_paced: bool,
    ) -> bool {
        let mut callers = self.late_callers.borrow_mut().remove(&session).unwrap_or_default();
        let mut is_early = false;
        for caller in &callers {
            let deadline = match self.call_omitting_routes.borrow().contains(&caller.route) {
                true => caller.get_short_deadline(started_at),
                false => caller.answered_at + self.context.run.spec.replay.call_window,
            };
            let Progress::Made { timestamp, called_at } =
                self.wait_for_late_calls(caller, started_at, deadline).await
            else {
                continue;
            };
            let think_time = started_at.duration_since(timestamp).min(MAX_PACED_THINK_TIME);
            let wait_time = if is_paced { think_time } else { think_time.min(MAX_THINK_TIME) };
            sleep_until((caller.estimate_completion(timestamp, called_at) + wait_time).into())
                .await;
            // Without a control, nothing else shows that the wait was long enough.
            is_early |= called_at.elapsed() < think_time
                || (!is_paced && self.context.run.spec.control.is_none());
        }
        let later_times = started_at..Timestamp::MAX;
        callers.retain(|caller| self.get_call_progress(caller, &later_times) != Progress::NoCall);
        if !callers.is_empty() {
            self.late_callers.borrow_mut().insert(session, callers);
        }
        is_early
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
            return Progress::Outstanding;
        }
        let timestamps = request.recordings.iter().map(|call| call.header.timestamp);
        let last_timestamp = timestamps.filter(|timestamp| times.contains(timestamp)).max();
        match last_timestamp.zip(request.late_calls.last_call_at) {
            Some((timestamp, called_at)) => Progress::Made { timestamp, called_at },
            None => Progress::NoCall,
        }
    }

    /// Waits until both sides have made the calls of `caller` that production made before
    /// `started_at`, or until `deadline`.
    async fn wait_for_late_calls(
        &self,
        caller: &LateCaller,
        started_at: Timestamp,
        deadline: Instant,
    ) -> Progress {
        let times = caller.timestamp..started_at;
        let window_end = caller.answered_at + self.context.run.spec.replay.call_window;
        let mut progress = self.get_call_progress(caller, &times);
        while progress == Progress::Outstanding {
            if Instant::now() >= deadline.min(window_end) {
                if let Some(request) = self.open_requests.borrow_mut().get_mut(&caller.capture_id) {
                    request.late_calls.overtaken_at.get_or_insert_with(Instant::now);
                }
                break;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
            progress = self.get_call_progress(caller, &times);
            if Instant::now() >= window_end && !matches!(progress, Progress::Made { .. }) {
                self.call_omitting_routes.borrow_mut().insert(caller.route);
            }
        }
        progress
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
