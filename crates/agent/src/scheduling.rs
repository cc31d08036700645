//! Keeps the agent from holding a core that a gateway needs. See `journal/agent-scheduling.md`.

use std::io;

/// The shortest slice that Linux grants.
const TIME_SLICE_NANOSECONDS: u64 = 100_000;

/// Makes this thread, and those that it starts, never preempt another on wake-up and run in slices
/// of 0.1 ms. A nice value alone bounds the share of a core, not the length of one turn on it. With
/// `is_idle`, any other thread that wakes up also preempts them.
///
/// Linux before 6.12 ignores the slice. A process that was started as `SCHED_IDLE` stays so.
pub fn set_background_policy(is_idle: bool) -> io::Result<()> {
    // SAFETY: the call has no pointer arguments.
    if unsafe { libc::sched_getscheduler(0) } == libc::SCHED_IDLE {
        return Ok(());
    }
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: if is_idle { libc::SCHED_IDLE } else { libc::SCHED_BATCH } as u32,
        sched_flags: 0,
        sched_nice: rustix::process::getpriority_process(None)?,
        sched_priority: 0,
        sched_runtime: TIME_SLICE_NANOSECONDS,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: `attributes` outlives the call, and its `size` is its length.
    let result = unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
