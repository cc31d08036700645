//! Converts between nanoseconds and the kernel's structures.

use nix::errno::Errno;
use nix::unistd::Pid;

use super::rules::WALL_CLOCKS;
use super::tracee::read_input;
use crate::clock::{ClockReading, NANOSECONDS_PER_SECOND};

#[derive(Clone, Copy)]
pub(super) enum TimeFormat {
    Timespec,
    Timeval,
}

impl TimeFormat {
    pub(super) fn get_unit_ns(self) -> i64 {
        match self {
            Self::Timespec => 1,
            Self::Timeval => 1000,
        }
    }

    pub(super) fn encode(self, time_ns: i64) -> [i64; 2] {
        [time_ns / NANOSECONDS_PER_SECOND, time_ns % NANOSECONDS_PER_SECOND / self.get_unit_ns()]
    }

    /// Returns `None` for an invalid value, and `i64::MAX` for one that is too large.
    pub(super) fn decode(self, [seconds, fraction]: [i64; 2]) -> Option<i64> {
        // `select` carries excess microseconds into the seconds.
        let is_normalized = matches!(self, Self::Timeval) || fraction < NANOSECONDS_PER_SECOND;
        let fraction_ns = fraction.saturating_mul(self.get_unit_ns());
        (seconds >= 0 && fraction >= 0 && is_normalized)
            .then(|| seconds.saturating_mul(NANOSECONDS_PER_SECOND).saturating_add(fraction_ns))
    }

    /// Reads a system call's input. Fails with `EFAULT` or `EINVAL` where the kernel would.
    pub(super) fn read_time_ns(self, tid: Pid, address: u64) -> nix::Result<i64> {
        let words = read_input(tid, address, 2)?;
        self.decode([words[0], words[1]].map(u64::cast_signed)).ok_or(Errno::EINVAL)
    }
}

/// Returns what the virtual clock `clock_id` shows.
pub(super) fn select_time_ns(now: ClockReading, clock_id: i32) -> i64 {
    if WALL_CLOCKS.contains(&clock_id) { now.wall_ns } else { now.monotonic_ns }
}
