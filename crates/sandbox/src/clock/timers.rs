//! The worker's view of the virtual timers of one process tree, which its tracer keeps.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicI64, AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use rustix::fs::{Mode, OFlags, SealFlags, openat};
use rustix::io::Errno;
use rustix::process::{Signal, pidfd_send_signal};

use super::PageMapping;

pub(crate) const NO_DEADLINE: i64 = i64::MAX;
/// Makes a tracer read the clock again. The stops of its tracees raise the same signal, so it waits
/// for both with one system call.
pub(crate) const TRACER_SIGNAL: Signal = Signal::CHILD;

/// A tree's further recurring timers count as single ones.
pub(crate) const SLOT_COUNT: usize = 256;

/// The pending timers of an idle sandbox. All times are on its monotonic clock.
#[derive(Clone, Debug, Default)]
pub struct TimerSnapshot {
    /// The current time.
    pub now: Duration,
    /// The earliest of the timers that are not recurring, such as a call's timeout.
    pub single_due_at: Option<Duration>,
    /// In no order.
    pub recurring_timers: Vec<RecurringTimer>,
}

/// An interval timer, or a wait at the call site of its thread's last expired one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RecurringTimer {
    /// When it fires, unless it is deferred.
    pub due_at: Duration,
    /// The wait's duration, if the last expired one had it too.
    pub period: Option<Duration>,
    /// When the wait began.
    pub started_at: Duration,
    /// When the thread may last have been given a timer, by anything but its own timeout.
    pub woken_at: Duration,
}

/// A [`RecurringTimer`] in the shared page.
#[repr(C)]
pub(crate) struct TimerSlot {
    /// [`NO_DEADLINE`] if the slot is free.
    pub(crate) due_ns: AtomicI64,
    pub(crate) period_ms: AtomicI64,
    pub(crate) started_at_ns: AtomicI64,
    pub(crate) woken_at_ns: AtomicI64,
    /// The worker writes it. The timer does not fire while it equals `due_ns`.
    pub(crate) deferred_due_ns: AtomicI64,
}

pub(super) fn to_duration(time_ns: i64) -> Duration {
    Duration::from_nanos(time_ns.max(0).unsigned_abs())
}

impl TimerSlot {
    /// Returns [`NO_DEADLINE`] if the slot is free or its timer is deferred.
    pub(crate) fn get_deadline_ns(&self) -> i64 {
        let due_ns = self.due_ns.load(Ordering::SeqCst);
        if due_ns == self.deferred_due_ns.load(Ordering::SeqCst) { NO_DEADLINE } else { due_ns }
    }

    fn read_timer(&self) -> Option<RecurringTimer> {
        let [due_ns, period_ms, started_at_ns, woken_at_ns] =
            [&self.due_ns, &self.period_ms, &self.started_at_ns, &self.woken_at_ns]
                .map(|field| field.load(Ordering::SeqCst));
        (due_ns != NO_DEADLINE).then(|| RecurringTimer {
            due_at: to_duration(due_ns),
            period: (period_ms > 0).then(|| Duration::from_millis(period_ms.unsigned_abs())),
            started_at: to_duration(started_at_ns),
            woken_at: to_duration(woken_at_ns),
        })
    }
}

/// The page that a tracer shares with the worker. No sandboxed process can map it.
#[repr(C)]
pub(crate) struct DeadlinePage {
    /// The earliest deadline outside `slots`, on the virtual monotonic clock. Like them, it includes a wait
    /// before its thread blocks, and a due timer until its thread is runnable.
    pub(crate) deadline_ns: AtomicI64,
    /// How many threads have started or ended. A thread is counted before its creator continues, unless
    /// that has passed `CLONE_UNTRACED`.
    pub(crate) thread_event_count: AtomicU64,
    /// The worker writes it.
    pub(crate) freeze_count: AtomicU64,
    /// How many of the first `slots` have ever been used.
    pub(crate) used_slot_count: AtomicUsize,
    pub(crate) slots: [TimerSlot; SLOT_COUNT],
}

impl DeadlinePage {
    pub(crate) fn create() -> io::Result<(PageMapping<Self>, OwnedFd)> {
        let (page, descriptor) =
            PageMapping::<Self>::create("shadowtee-deadline", SealFlags::empty())?;
        page.deadline_ns.store(NO_DEADLINE, Ordering::SeqCst);
        Ok((page, descriptor))
    }

    pub(crate) fn get_used_slots(&self) -> &[TimerSlot] {
        &self.slots[..self.used_slot_count.load(Ordering::SeqCst).min(SLOT_COUNT)]
    }

    /// Returns the earliest deadline of the timers that are not deferred.
    pub(crate) fn get_deadline_ns(&self) -> i64 {
        let deadlines = self.get_used_slots().iter().map(TimerSlot::get_deadline_ns);
        deadlines.fold(self.deadline_ns.load(Ordering::SeqCst), i64::min)
    }
}

pub(crate) struct TreeTimers {
    page: PageMapping<DeadlinePage>,
    /// The tracer's directory in `/proc`, unless the tree ended before it was opened.
    tracer: Option<OwnedFd>,
}

impl TreeTimers {
    /// `proc_directory` is that of the tree's outer PID namespace.
    pub(crate) fn new(
        page: PageMapping<DeadlinePage>,
        proc_directory: &OwnedFd,
    ) -> io::Result<Self> {
        match openat(proc_directory, "1", OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty()) {
            Err(Errno::NOENT | Errno::SRCH) => Ok(Self { page, tracer: None }),
            tracer => Ok(Self { page, tracer: Some(tracer?) }),
        }
    }

    pub(super) fn get_deadline_ns(&self) -> i64 {
        self.page.get_deadline_ns()
    }

    pub(super) fn add_to_snapshot(&self, snapshot: &mut TimerSnapshot) {
        let deadline_ns = self.page.deadline_ns.load(Ordering::SeqCst);
        let due_at = (deadline_ns != NO_DEADLINE).then(|| to_duration(deadline_ns));
        snapshot.single_due_at = snapshot.single_due_at.into_iter().chain(due_at).min();
        let slots = self.page.get_used_slots().iter();
        snapshot.recurring_timers.extend(slots.filter_map(TimerSlot::read_timer));
    }

    pub(super) fn defer_timers(&self, is_deferred: impl Fn(&RecurringTimer) -> bool) {
        for slot in self.page.get_used_slots() {
            let due_at = slot.read_timer().filter(&is_deferred).map(|timer| timer.due_at);
            let due_ns = due_at.map_or(NO_DEADLINE, |due_at| due_at.as_nanos() as i64);
            slot.deferred_due_ns.store(due_ns, Ordering::SeqCst);
        }
    }

    pub(super) fn count_freeze(&self) {
        self.page.freeze_count.fetch_add(1, Ordering::SeqCst);
    }

    pub(crate) fn get_thread_event_count(&self) -> u64 {
        self.page.thread_event_count.load(Ordering::SeqCst)
    }

    pub(super) fn wake_tracer(&self) {
        let result = self.tracer.as_ref().map(|tracer| pidfd_send_signal(tracer, TRACER_SIGNAL));
        // A tracer that was killed has left its last deadline behind.
        if matches!(result, None | Some(Err(Errno::SRCH))) {
            self.page.deadline_ns.store(NO_DEADLINE, Ordering::SeqCst);
            self.page.used_slot_count.store(0, Ordering::SeqCst);
        }
    }
}
