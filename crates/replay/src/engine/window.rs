//! Decides how a request's call window passes in virtual time. It does no I/O.
//!
//! Visiting every deadline is exact, but a service that polls has dozens in each window. A jump fires all
//! pending timers at once, so it finishes one link of every chain of timers. Both move the clock much faster
//! than production's moved, which empties caches. So most requests only advance it to the next capture. The
//! `open_windows` of a pair account for the chains that have not finished.

use std::time::Duration;

use foldhash::HashSet;

use super::timer_effects::Shape;
use crate::routes::add_wait_margin;

/// A route's first requests visit every deadline, which shows how late its effects are.
const MEASURED_REQUEST_COUNT: u32 = 2;
/// The first writes of a route get jumps, which show the late work of more of its paths on their own branches.
const JUMPING_WRITE_COUNT: u32 = 8;
/// A late write must see its request's earlier ones, so it has to happen before the branch is reset.
const WRITE_JUMP_COUNT: u32 = 3;
const READ_JUMP_COUNT: u32 = 1;
/// A service with timers is idle for at most this many call windows between two requests.
const MAX_IDLE_JUMP_COUNT: u32 = 720;
/// Jobs are observed for this many call windows.
const JOB_JUMP_COUNT: u32 = 24;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct WindowPlan {
    /// It ends once every chain of timers that is this long has finished.
    pub length: Duration,
    /// Every deadline is visited until this long after the response.
    pub exact_time: Duration,
    /// How many jumps of `call_window` may follow.
    pub jump_count: u32,
    /// The time from the request to the next capture. It replaces the jumps, unless the request has work pending.
    pub gap: Option<Duration>,

    /// Whether no request has preceded it, so that it shows the service's pollers.
    pub is_after_start: bool,
    /// Whether the clocks run in real time until the response, so that a reported duration varies.
    pub has_running_clock: bool,
}

impl WindowPlan {
    pub fn create_exact(length: Duration) -> Self {
        Self { exact_time: length, ..Self::create_jumps(length, 0) }
    }

    fn create_jumps(length: Duration, jump_count: u32) -> Self {
        Self {
            length,
            exact_time: Duration::ZERO,
            jump_count,
            gap: None,

            is_after_start: false,
            has_running_clock: false,
        }
    }

    /// A service may still be starting once it is ready.
    pub fn for_startup(call_window: Duration) -> Self {
        Self { is_after_start: true, ..Self::create_exact(call_window) }
    }

    pub fn for_jobs(call_window: Duration) -> Self {
        Self::create_jumps(call_window * JOB_JUMP_COUNT, JOB_JUMP_COUNT)
    }

    /// Lets `idle_time` pass between two requests.
    pub fn for_idle_time(idle_time: Duration, call_window: Duration) -> Self {
        let jump_count = idle_time.div_duration_f64(call_window).ceil() as u32;
        Self::create_jumps(idle_time, jump_count.min(MAX_IDLE_JUMP_COUNT))
    }

    /// Gives a job that has just run on the other side the time to run.
    pub fn for_extension(call_window: Duration) -> Self {
        Self::create_jumps(call_window, 1)
    }

    pub fn is_exact(&self) -> bool {
        self.exact_time >= self.length
    }

    /// Returns the plan that also visits every deadline until an effect with `delay`.
    pub fn cover_delay(self, delay: Duration) -> Self {
        Self { exact_time: self.exact_time.max(add_wait_margin(delay)).min(self.length), ..self }
    }
}

/// What a route's requests have done after a timer.
#[derive(Default)]
pub(super) struct RouteTiming {
    request_count: u32,
    max_delay: Duration,
    /// Whether any has had an effect after a timer, even if a jump hid its delay.
    pub has_late_work: bool,
    /// The timer effects that it has had for no other request's sake: their shapes, and whether they were paired.
    /// The hash of a late statement counts as a paired shape.
    pub own_shapes: HashSet<(Shape, bool)>,
}

impl RouteTiming {
    /// Plans the first execution of one of its requests.
    pub fn plan_window(&mut self, call_window: Duration, may_write: bool) -> WindowPlan {
        self.request_count = self.request_count.saturating_add(1);
        if self.request_count <= MEASURED_REQUEST_COUNT {
            return WindowPlan::create_exact(call_window);
        }
        self.get_usual_plan(call_window, may_write)
    }

    /// Whether a request's window may pass on later requests' branches.
    pub fn may_follow_captures(&self, may_write: bool) -> bool {
        !self.has_late_work && (!may_write || self.request_count > JUMPING_WRITE_COUNT)
    }

    /// Records the timer `shapes` and late `statements` of an execution that no other request explains.
    pub fn add_own_shapes(&mut self, shapes: Vec<(Shape, bool)>, statements: &[u64]) {
        let statements = statements.iter().filter(|_| self.has_late_work).map(|&hash| (hash, true));
        self.own_shapes.extend(shapes.into_iter().chain(statements));
    }

    pub fn get_usual_plan(&self, call_window: Duration, may_write: bool) -> WindowPlan {
        let jump_count = if may_write { WRITE_JUMP_COUNT } else { READ_JUMP_COUNT };
        WindowPlan::create_jumps(call_window, jump_count).cover_delay(self.max_delay)
    }

    /// Records that an exact window had an effect of its request with `delay`.
    pub fn record_delay(&mut self, delay: Duration) {
        self.max_delay = self.max_delay.max(delay);
    }
}
