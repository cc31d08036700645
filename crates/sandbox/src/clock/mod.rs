//! A sandbox's virtual clocks: a page that the worker writes and sandboxed processes read.
//!
//! Both derive from the host's `CLOCK_MONOTONIC`, so a step of the host's wall clock has no effect.

#[allow(unsafe_code)]
mod mapping;
mod timers;

use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, SeqCst};
use std::sync::atomic::{AtomicI64, fence};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use nix::time::ClockId;
use parking_lot::Mutex;
use rustix::fs::SealFlags;

pub(crate) use self::mapping::PageMapping;
pub(crate) use self::timers::*;
pub use self::timers::{RecurringTimer, TimerSnapshot};
use crate::error::{Result, SandboxError, SetupContext};
use crate::weak_list::WeakList;

pub(crate) const PAGE_NAME: &str = "shadowtee-clock";
pub(crate) const NANOSECONDS_PER_SECOND: i64 = 1_000_000_000;
pub(crate) const NANOSECONDS_PER_MILLISECOND: i64 = 1_000_000;
/// The year 2255. It leaves the clock years to run before 64-bit nanoseconds overflow.
const MAX_TIME_NS: i64 = 9_000_000_000 * NANOSECONDS_PER_SECOND;
/// Completes every error of the virtual clock.
pub(crate) const REAL_CLOCK_FIX: &str =
    "Set replay.virtual_clock = false to run services on the real clock";

/// The shared page. The code in each process's vDSO reads it too.
#[repr(C)]
pub(crate) struct ClockPage {
    /// A sequence lock over the other fields: it is odd while they change.
    pub(crate) sequence: AtomicI64,
    /// The monotonic time while it stands still, and otherwise 0.
    pub(crate) frozen_ns: AtomicI64,
    /// From the host's monotonic time to the virtual one, while that runs.
    pub(crate) monotonic_offset_ns: AtomicI64,
    /// From the virtual monotonic time to the wall time.
    pub(crate) wall_offset_ns: AtomicI64,
    /// The wall clock stops here.
    pub(crate) ceiling_ns: AtomicI64,
}

impl ClockPage {
    /// The result is valid only if no field changes meanwhile.
    fn compute_time(&self) -> ClockReading {
        // Only relaxed loads are defined on read-only memory.
        let monotonic_ns = match self.frozen_ns.load(Relaxed) {
            0 => {
                read_host_clock_ns(ClockId::CLOCK_MONOTONIC)
                    + self.monotonic_offset_ns.load(Relaxed)
            }
            frozen_ns => frozen_ns,
        };
        let wall_ns = monotonic_ns + self.wall_offset_ns.load(Relaxed);
        ClockReading { monotonic_ns, wall_ns: wall_ns.min(self.ceiling_ns.load(Relaxed)) }
    }

    fn is_frozen(&self) -> bool {
        self.frozen_ns.load(Relaxed) != 0
    }
}

/// Both clocks at one instant.
#[derive(Clone, Copy)]
pub(crate) struct ClockReading {
    pub(crate) monotonic_ns: i64,
    /// Since the Unix epoch.
    pub(crate) wall_ns: i64,
}

/// A view of the page.
pub(crate) struct ClockReader(PageMapping<ClockPage>);

#[cfg_attr(not(target_arch = "x86_64"), allow(dead_code))]
impl ClockReader {
    pub(crate) fn map(descriptor: &OwnedFd) -> io::Result<Self> {
        PageMapping::new(descriptor, false).map(Self)
    }

    pub(crate) fn read_time(&self) -> ClockReading {
        loop {
            let sequence = self.0.sequence.load(Relaxed) & !1;
            fence(Acquire);
            let reading = self.0.compute_time();
            fence(Acquire);
            if self.0.sequence.load(Relaxed) == sequence {
                return reading;
            }
            std::thread::yield_now();
        }
    }

    pub(crate) fn is_frozen(&self) -> bool {
        self.0.is_frozen()
    }
}

/// Owns the only writable mapping of the page.
pub(crate) struct VirtualClock {
    /// Sealed: it can be neither written, resized nor mapped for writing.
    pub(crate) descriptor: Arc<OwnedFd>,
    /// Of each process tree that has virtual timers.
    pub(crate) timers: WeakList<TreeTimers>,
    reader: ClockReader,
    write_lock: Mutex<()>,
}

impl VirtualClock {
    pub(crate) fn create(start_time: SystemTime) -> Result<Self> {
        if !cfg!(target_arch = "x86_64") {
            let architecture = std::env::consts::ARCH;
            return Err(SandboxError::Setup(format!(
                "the virtual clock needs x86-64, but this host is {architecture}. {REAL_CLOCK_FIX}"
            )));
        }
        let (mapping, descriptor) = PageMapping::create(PAGE_NAME, SealFlags::FUTURE_WRITE)
            .describe("create the virtual clock's page")?;
        let clock = Self {
            descriptor: Arc::new(descriptor),
            timers: WeakList::default(),
            reader: ClockReader(mapping),
            write_lock: Mutex::new(()),
        };
        clock.set_time(start_time, None);
        Ok(clock)
    }

    /// `update` gets a reading that no process has exceeded.
    fn update_page(&self, update: impl FnOnce(&ClockPage, ClockReading)) {
        let (page, _guard) = (&self.reader.0, self.write_lock.lock());
        page.sequence.fetch_add(1, SeqCst);
        update(page, page.compute_time());
        page.sequence.fetch_add(1, SeqCst);
    }

    pub(crate) fn set_time(&self, time: SystemTime, ceiling: Option<SystemTime>) {
        let convert_time =
            |time: SystemTime| to_nanoseconds(time.duration_since(UNIX_EPOCH).unwrap_or_default());
        self.update_page(|page, now| {
            page.wall_offset_ns.store(convert_time(time) - now.monotonic_ns, SeqCst);
            page.ceiling_ns.store(ceiling.map_or(i64::MAX, convert_time), SeqCst);
        });
    }

    pub(crate) fn read_time(&self) -> SystemTime {
        UNIX_EPOCH + Duration::from_nanos(self.reader.read_time().wall_ns.unsigned_abs())
    }

    pub(crate) fn freeze_time(&self) {
        self.update_page(|page, now| {
            if !page.is_frozen() {
                page.frozen_ns.store(round_up_to_millisecond(now.monotonic_ns), SeqCst);
            }
        });
        self.timers.list_items().iter().for_each(|timers| timers.count_freeze());
        self.fire_due_timers();
    }

    pub(crate) fn resume_time(&self) {
        self.update_page(|page, now| {
            if page.is_frozen() {
                let offset_ns = now.monotonic_ns - read_host_clock_ns(ClockId::CLOCK_MONOTONIC);
                page.monotonic_offset_ns.store(offset_ns, SeqCst);
                page.frozen_ns.store(0, SeqCst);
            }
        });
        self.defer_timers(|_| false);
        self.timers.list_items().iter().for_each(|timers| timers.wake_tracer());
    }

    pub(crate) fn advance_time(&self, step: Duration) {
        self.update_page(|page, now| {
            let latest_ns = now.monotonic_ns + page.wall_offset_ns.load(SeqCst).max(0);
            let field = if page.is_frozen() { &page.frozen_ns } else { &page.monotonic_offset_ns };
            field.fetch_add(to_nanoseconds(step).min(MAX_TIME_NS - latest_ns).max(0), SeqCst);
        });
        self.fire_due_timers();
    }

    pub(crate) fn get_next_deadline(&self) -> Option<Duration> {
        let trees = self.timers.list_items();
        let deadline_ns = trees.iter().map(|timers| timers.get_deadline_ns()).min()?;
        let remaining_ns = deadline_ns.saturating_sub(self.reader.read_time().monotonic_ns);
        (deadline_ns != NO_DEADLINE).then(|| to_duration(remaining_ns))
    }

    pub(crate) fn read_timers(&self) -> TimerSnapshot {
        let now = to_duration(self.reader.read_time().monotonic_ns);
        let mut snapshot = TimerSnapshot { now, ..TimerSnapshot::default() };
        self.timers.list_items().iter().for_each(|timers| timers.add_to_snapshot(&mut snapshot));
        snapshot
    }

    pub(crate) fn defer_timers(&self, is_deferred: impl Fn(&RecurringTimer) -> bool) {
        self.timers.list_items().iter().for_each(|timers| timers.defer_timers(&is_deferred));
    }

    /// Wakes each tracer that has a due timer. Returns whether there was one.
    pub(crate) fn fire_due_timers(&self) -> bool {
        let (mut trees, now) = (self.timers.list_items(), self.reader.read_time());
        trees.retain(|timers| timers.get_deadline_ns() <= now.monotonic_ns);
        trees.iter().for_each(|timers| timers.wake_tracer());
        !trees.is_empty()
    }
}

fn to_nanoseconds(duration: Duration) -> i64 {
    duration.as_nanos().min(MAX_TIME_NS as u128) as i64
}

/// An event loop that truncates its timeout to milliseconds would spin on a clock that stood between two.
pub(crate) fn round_up_to_millisecond(time_ns: i64) -> i64 {
    time_ns.saturating_add((-time_ns).rem_euclid(NANOSECONDS_PER_MILLISECOND))
}

pub(crate) fn read_host_clock_ns(clock: ClockId) -> i64 {
    let time = clock.now().expect("every supported kernel has this clock");
    time.tv_sec() * NANOSECONDS_PER_SECOND + time.tv_nsec()
}
