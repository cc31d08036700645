//! Keeps the agent from holding a core that a gateway needs. See `journal/agent-scheduling.md`.

use std::cell::Cell;
use std::io;
use std::time::{Duration, Instant};

/// The shortest slice that Linux grants.
const TIME_SLICE: Duration = Duration::from_micros(100);

thread_local! {
    /// When this thread last yielded. `None` unless it has `SCHED_IDLE`.
    static YIELDED_AT: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Yields the core if this thread has `SCHED_IDLE` and its slice is over. Linux notices the end of a
/// slice only at a timer tick or a wake-up, so a gateway that is already runnable would wait up to 4 ms.
pub fn yield_expired_slice() {
    if YIELDED_AT.get().is_some_and(|yielded_at| yielded_at.elapsed() >= TIME_SLICE) {
        std::thread::yield_now();
        YIELDED_AT.set(Some(Instant::now()));
    }
}

/// Makes this thread, and those that it starts, never preempt another on wake-up and run in slices
/// of 0.1 ms. A nice value alone bounds the share of a core, not the length of one turn on it. With
/// `is_idle`, any other thread that wakes up also preempts them.
///
/// Linux before 6.12 ignores the slice. A process that was started as `SCHED_IDLE` stays so.
pub fn set_background_policy(is_idle: bool) -> io::Result<()> {
    // SAFETY: the call has no pointer arguments.
    let was_idle = unsafe { libc::sched_getscheduler(0) } == libc::SCHED_IDLE;
    YIELDED_AT.set((is_idle || was_idle).then(Instant::now));
    if was_idle {
        return Ok(());
    }
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: if is_idle { libc::SCHED_IDLE } else { libc::SCHED_BATCH } as u32,
        sched_flags: 0,
        sched_nice: rustix::process::getpriority_process(None)?,
        sched_priority: 0,
        sched_runtime: TIME_SLICE.as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: `attributes` outlives the call, and its `size` is its length.
    let result = unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
