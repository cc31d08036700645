//! The pending virtual timers of a process tree.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::os::fd::OwnedFd;
use std::sync::atomic::Ordering;

use nix::unistd::Pid;

use super::rules::TimerKind;
use crate::clock::{
    DeadlinePage, NANOSECONDS_PER_MILLISECOND, NO_DEADLINE, PageMapping, round_up_to_millisecond,
};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct TimerId {
    /// The thread that waits, or the process that has the interval timer.
    pub(super) owner: Pid,
    /// With its descriptor or ID. `None` is the timeout of a wait.
    pub(super) interval_timer: Option<(TimerKind, i32)>,
}

impl TimerId {
    pub(super) fn for_wait(tid: Pid) -> Self {
        Self { owner: tid, interval_timer: None }
    }
}

/// Its times are on the virtual monotonic clock.
#[derive(Clone, Copy)]
pub(super) struct Timer {
    /// What the program asked for.
    pub(super) deadline_ns: i64,
    /// When it fires: `deadline_ns`, possibly rounded up.
    pub(super) due_ns: i64,
    /// 0 unless it is periodic.
    pub(super) interval_ns: i64,
}

impl Timer {
    /// `duration_ns` is negative for a deadline that has passed.
    pub(super) fn start(now_ns: i64, duration_ns: i64, interval_ns: i64) -> Self {
        let mut timer = Self::new(now_ns.saturating_add(duration_ns), interval_ns);
        // Rounding would multiply the duration of a series of very short waits.
        if duration_ns < NANOSECONDS_PER_MILLISECOND {
            timer.due_ns = timer.deadline_ns;
        }
        timer
    }

    fn new(deadline_ns: i64, interval_ns: i64) -> Self {
        Self { deadline_ns, due_ns: round_up_to_millisecond(deadline_ns), interval_ns }
    }
}

pub(super) struct TimerQueue {
    timers: BTreeMap<TimerId, Timer>,
    due_order: BTreeSet<(i64, TimerId)>,
    /// `None` if the tree's timers are real, and the queue stays empty.
    page: Option<PageMapping<DeadlinePage>>,
}

impl TimerQueue {
    pub(super) fn new(deadline_page: Option<OwnedFd>) -> io::Result<Self> {
        let page = deadline_page.map(|page| PageMapping::new(&page, true)).transpose()?;
        Ok(Self { timers: BTreeMap::new(), due_order: BTreeSet::new(), page })
    }

    pub(super) fn get_timer(&self, id: TimerId) -> Option<Timer> {
        self.timers.get(&id).copied()
    }

    pub(super) fn set_timer(&mut self, id: TimerId, timer: Timer) {
        self.remove_timer(id);
        self.timers.insert(id, timer);
        self.due_order.insert((timer.due_ns, id));
    }

    pub(super) fn remove_timer(&mut self, id: TimerId) -> Option<Timer> {
        let timer = self.timers.remove(&id)?;
        self.due_order.remove(&(timer.due_ns, id));
        Some(timer)
    }

    pub(super) fn remove_timers_of(&mut self, owner: Pid) {
        while let Some((&id, _)) = self.timers.range(TimerId::for_wait(owner)..).next()
            && id.owner == owner
        {
            self.remove_timer(id);
        }
    }

    /// Calls `fire` with each due timer and its number of expirations. A periodic timer stays if that
    /// returns true. Returns the nanoseconds until the next timer.
    pub(super) fn fire_due_timers(
        &mut self,
        now_ns: i64,
        mut fire: impl FnMut(TimerId, i64) -> bool,
    ) -> Option<i64> {
        while let Some(&(due_ns, id)) = self.due_order.first()
            && due_ns <= now_ns
            && let Some(Timer { deadline_ns, interval_ns, .. }) = self.remove_timer(id)
        {
            let expiration_count = 1 + (now_ns - deadline_ns).checked_div(interval_ns).unwrap_or(0);
            if fire(id, expiration_count) && interval_ns > 0 {
                let next_ns =
                    deadline_ns.saturating_add(interval_ns.saturating_mul(expiration_count));
                self.set_timer(id, Timer::new(next_ns, interval_ns));
            }
        }
        self.publish_deadline();
        self.due_order.first().map(|(due_ns, _)| due_ns - now_ns)
    }

    /// Tells the worker's idle check that a thread has started or ended.
    pub(super) fn count_thread_event(&self) {
        if let Some(page) = &self.page {
            page.thread_event_count.fetch_add(1, Ordering::SeqCst);
        }
    }

    pub(super) fn publish_deadline(&self) {
        if let Some(page) = &self.page {
            let due_ns = self.due_order.first().map_or(NO_DEADLINE, |&(due_ns, _)| due_ns);
            page.deadline_ns.store(due_ns, Ordering::SeqCst);
        }
    }
}
