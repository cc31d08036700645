//! The clock that the tee and the agent share.

use rustix::time::{ClockId, clock_gettime};
use shadowtee_capture::MonotonicTime;

/// Reads `CLOCK_MONOTONIC`, the clock of a capture's `started_at` and `responded_at`.
#[inline]
pub fn read_monotonic_clock() -> MonotonicTime {
    let time = clock_gettime(ClockId::Monotonic);
    MonotonicTime(time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64)
}
