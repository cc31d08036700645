//! Decides how a request's call window passes in virtual time. It does no I/O.
//!
//! A whole window moves the clock much faster than production's moved, which empties caches. So most requests only
//! advance it to the next capture. The `open_windows` of a pair account for the chains of timers that have not finished.

use std::time::Duration;

use foldhash::HashSet;

use super::timer_effects::Shape;
use crate::routes::add_wait_margin;

/// A route's first requests visit every deadline, which shows how late its effects are.
const MEASURED_REQUEST_COUNT: u32 = 2;
/// The first writes of a route get whole windows, which show the late work of more of its paths on their own branches.
const WHOLE_WINDOW_WRITE_COUNT: u32 = 8;
/// Jobs are observed for this many call windows.
pub(super) const JOB_WINDOW_COUNT: u32 = 24;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct WindowPlan {
    /// It ends this long after the response.
    pub length: Duration,
    /// Until this long after the response, it neither jumps nor ends at `gap`.
    pub exact_time: Duration,
    /// The time from the request to the next capture. It replaces `length`, unless the request has work pending.
    pub gap: Option<Duration>,
    /// Whether even the timers of idle pollers fire on time, which shows the pollers that are not really idle.
    pub is_measured: bool,
    /// Whether its request is not expected to have late work, so that the pollers of jobs need not run.
    pub is_quiet: bool,
    /// Whether no request has preceded it, so that it shows the service's pollers.
    pub is_after_start: bool,
    /// Whether the clocks run in real time until the response, so that a reported duration varies.
    pub has_running_clock: bool,
    /// Whether the service first starts again, before the request's time, so that its clock never goes back.
    pub has_forward_clock: bool,
}

impl WindowPlan {
    pub fn create_exact(length: Duration) -> Self {
        Self { exact_time: length, ..Self::create_whole(length) }
    }

    /// The window may jump once it has had many steps.
    fn create_whole(length: Duration) -> Self {
        Self {
            length,
            exact_time: Duration::ZERO,
            gap: None,
            is_measured: false,
            is_quiet: false,
            is_after_start: false,
            has_running_clock: false,
            has_forward_clock: false,
        }
    }

    /// A service may still be starting once it is ready.
    pub fn for_startup(call_window: Duration) -> Self {
        Self { is_after_start: true, ..Self::create_exact(call_window) }
    }

    pub fn for_jobs(call_window: Duration) -> Self {
        Self::create_whole(call_window * JOB_WINDOW_COUNT)
    }

    /// Like [`Self::for_jobs`], but it ends one call window after the jobs with at most `period` have run.
    pub fn for_job_period(period: Option<Duration>, call_window: Duration) -> Self {
        let length = Self::for_jobs(call_window).length;
        Self::create_whole(period.map_or(length, |period| length.min(period + call_window)))
    }

    /// Lets `idle_time` pass between two requests.
    pub fn for_idle_time(idle_time: Duration) -> Self {
        Self::create_whole(idle_time)
    }

    /// Gives a job that has just run on the other side the time to run.
    pub fn for_extension(call_window: Duration) -> Self {
        Self::create_whole(call_window)
    }

    pub fn is_exact(&self) -> bool {
        self.exact_time >= self.length
    }

    /// Returns the plan that is also exact until an effect with `delay`.
    pub fn cover_delay(self, delay: Duration) -> Self {
        Self { exact_time: self.exact_time.max(add_wait_margin(delay)).min(self.length), ..self }
    }
}

/// What a route's requests have done after a timer, in all partitions on the host.
#[derive(Default)]
pub(crate) struct RouteTiming {
    /// Only finished executions count.
    request_count: u32,
    max_delay: Duration,
    /// Whether any has had an effect after a timer.
    pub(super) has_late_work: bool,
    /// The timer effects that it has had for no other request's sake: their shapes, and whether they were paired.
    /// The hash of a late statement counts as a paired shape.
    pub(super) own_shapes: HashSet<(Shape, bool)>,
}

impl RouteTiming {
    pub(super) fn count_request(&mut self) {
        self.request_count = self.request_count.saturating_add(1);
    }

    /// Plans the first execution of one of its requests.
    pub(super) fn plan_window(&self, call_window: Duration) -> WindowPlan {
        if self.request_count < MEASURED_REQUEST_COUNT {
            return WindowPlan { is_measured: true, ..WindowPlan::create_exact(call_window) };
        }
        self.get_usual_plan(call_window)
    }

    /// Whether a request's window may pass on later requests' branches.
    pub(super) fn may_follow_captures(&self, may_write: bool) -> bool {
        !self.has_late_work && (!may_write || self.request_count >= WHOLE_WINDOW_WRITE_COUNT)
    }

    /// Records the timer `shapes` and late `statements` of an execution that no other request explains.
    pub(super) fn add_own_shapes(&mut self, shapes: Vec<(Shape, bool)>, statements: &[u64]) {
        let statements = statements.iter().filter(|_| self.has_late_work).map(|&hash| (hash, true));
        self.own_shapes.extend(shapes.into_iter().chain(statements));
    }

    /// Plans an execution of one of its requests on a spare pair.
    pub(super) fn plan_repetition(&self, call_window: Duration) -> WindowPlan {
        let is_quiet = self.request_count > 0 && !self.has_late_work;
        WindowPlan { is_quiet, ..self.get_usual_plan(call_window) }
    }

    fn get_usual_plan(&self, call_window: Duration) -> WindowPlan {
        WindowPlan::create_whole(call_window).cover_delay(self.max_delay)
    }

    /// Records that an exact window had an effect of its request with `delay`.
    pub(super) fn record_delay(&mut self, delay: Duration) {
        self.max_delay = self.max_delay.max(delay);
    }
}
