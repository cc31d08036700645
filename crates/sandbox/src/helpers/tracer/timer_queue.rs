//! The pending virtual timers of a process tree.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::os::fd::OwnedFd;
use std::sync::atomic::Ordering;

use nix::unistd::Pid;

use super::rules::TimerKind;
use super::wait_history::{Moment, Recurrence};
use crate::clock::{
    DeadlinePage, NANOSECONDS_PER_MILLISECOND, NO_DEADLINE, PageMapping, SLOT_COUNT,
    round_up_to_millisecond,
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
    pub(super) recurrence: Option<Recurrence>,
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

    /// Starts the timeout of a wait. A real one ends after its deadline, and never at it. A loop that waits until
    /// the clock has passed that would otherwise spin.
    pub(super) fn start_wait(now_ns: i64, duration_ns: i64) -> Self {
        let mut timer = Self::start(now_ns, duration_ns, 0);
        if duration_ns >= NANOSECONDS_PER_MILLISECOND {
            timer.due_ns = round_up_to_millisecond(timer.deadline_ns.saturating_add(1));
        }
        timer
    }

    fn new(deadline_ns: i64, interval_ns: i64) -> Self {
        // Nothing shows which thread an interval timer wakes, so it has no period by which to defer it.
        let recurrence = (interval_ns > 0).then_some(Recurrence::default());
        Self { deadline_ns, due_ns: round_up_to_millisecond(deadline_ns), interval_ns, recurrence }
    }
}

pub(super) struct TimerQueue {
    timers: BTreeMap<TimerId, Timer>,
    /// The timers that have no slot.
    due_order: BTreeSet<(i64, TimerId)>,
    /// The timer in each used slot of the page.
    slot_owners: Vec<Option<TimerId>>,
    /// `None` if the tree's timers are real, and the queue stays empty.
    page: Option<PageMapping<DeadlinePage>>,
}

impl TimerQueue {
    pub(super) fn new(deadline_page: Option<OwnedFd>) -> io::Result<Self> {
        let page = deadline_page.map(|page| PageMapping::new(&page, true)).transpose()?;
        Ok(Self {
            timers: BTreeMap::new(),
            due_order: BTreeSet::new(),
            slot_owners: Vec::new(),
            page,
        })
    }

    pub(super) fn get_timer(&self, id: TimerId) -> Option<Timer> {
        self.timers.get(&id).copied()
    }

    pub(super) fn set_timer(&mut self, id: TimerId, timer: Timer) {
        self.remove_timer(id);
        self.timers.insert(id, timer);
        if self.fill_slot(id, timer).is_none() {
            self.due_order.insert((timer.due_ns, id));
        }
    }

    /// Returns `None` if `timer` is not recurring or never due, or no slot is free.
    fn fill_slot(&mut self, id: TimerId, timer: Timer) -> Option<()> {
        let recurrence = timer.recurrence.filter(|_| timer.due_ns != NO_DEADLINE)?;
        let (page, owners) = (self.page.as_ref()?, &mut self.slot_owners);
        let index = owners.iter().position(Option::is_none).unwrap_or(owners.len());
        (index < SLOT_COUNT).then(|| owners.resize(owners.len().max(index + 1), None))?;
        owners[index] = Some(id);
        let slot = &page.slots[index];
        slot.deferred_due_ns.store(NO_DEADLINE, Ordering::SeqCst);
        slot.period_ms.store(recurrence.period_ms, Ordering::SeqCst);
        slot.started_at_ns.store(recurrence.started_at_ns, Ordering::SeqCst);
        slot.woken_at_ns.store(recurrence.woken_at_ns, Ordering::SeqCst);
        slot.due_ns.store(timer.due_ns, Ordering::SeqCst);
        page.used_slot_count.store(owners.len(), Ordering::SeqCst);
        Some(())
    }

    pub(super) fn remove_timer(&mut self, id: TimerId) -> Option<Timer> {
        let timer = self.timers.remove(&id)?;
        if !self.due_order.remove(&(timer.due_ns, id))
            && let Some(index) = self.slot_owners.iter().position(|&owner| owner == Some(id))
            && let Some(page) = &self.page
        {
            self.slot_owners[index] = None;
            page.slots[index].due_ns.store(NO_DEADLINE, Ordering::SeqCst);
        }
        Some(timer)
    }

    pub(super) fn remove_timers_of(&mut self, owner: Pid) {
        while let Some((&id, _)) = self.timers.range(TimerId::for_wait(owner)..).next()
            && id.owner == owner
        {
            self.remove_timer(id);
        }
    }

    /// Returns the earliest timer that is not deferred, with the time at which it is due.
    fn find_next_timer(&self) -> Option<(i64, TimerId)> {
        let slots = self.page.iter().flat_map(|page| page.slots.iter().zip(&self.slot_owners));
        let timers = slots.filter_map(|(slot, &owner)| Some((slot.get_deadline_ns(), owner?)));
        timers.chain(self.due_order.first().copied()).min()
    }

    /// Calls `fire` with each due timer and its number of expirations. A periodic timer stays if that
    /// returns true. Returns the nanoseconds until the next timer.
    pub(super) fn fire_due_timers(
        &mut self,
        now_ns: i64,
        mut fire: impl FnMut(TimerId, i64) -> bool,
    ) -> Option<i64> {
        while let Some((due_ns, id)) = self.find_next_timer()
            && due_ns <= now_ns
            && let Some(Timer { deadline_ns, interval_ns, .. }) = self.get_timer(id)
        {
            let expiration_count = 1 + (now_ns - deadline_ns).checked_div(interval_ns).unwrap_or(0);
            let is_alive = fire(id, expiration_count);
            self.remove_timer(id);
            if is_alive && interval_ns > 0 {
                let next_ns =
                    deadline_ns.saturating_add(interval_ns.saturating_mul(expiration_count));
                self.set_timer(id, Timer::new(next_ns, interval_ns));
            }
        }
        self.publish_deadline();
        self.find_next_timer().map(|(due_ns, _)| due_ns - now_ns)
    }

    pub(super) fn get_moment(&self, monotonic_ns: i64) -> Moment {
        let freeze_count =
            self.page.as_ref().map_or(0, |it| it.freeze_count.load(Ordering::SeqCst));
        Moment { monotonic_ns, freeze_count }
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
