//! The table of system calls that block with a timeout.

use super::rules::Condition::{self, Bits, NonZero, Pointer};
use super::time_format::TimeFormat::{self, Timespec, Timeval};

const SYS_FUTEX_WAIT: i64 = 455;
const SYS_IO_PGETEVENTS: i64 = 333;

#[derive(Clone, Copy)]
pub(super) struct TimedCall {
    pub(super) timeout_index: u8,
    /// What the argument points to. Without it, the argument is a number of milliseconds.
    pub(super) format: Option<TimeFormat>,
    pub(super) origin: Origin,
    /// The call fails with this at its timeout, or returns 0 if it is 0.
    pub(super) timeout_errno: i32,
    pub(super) kind: CallKind,
}

pub(super) const POLL_CALL: TimedCall = TimedCall {
    timeout_index: 2,
    format: None,
    origin: Origin::Now,
    timeout_errno: 0,
    kind: CallKind::Restartable,
};

/// What a timeout counts from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Origin {
    Now,
    MonotonicClock,
    WallClock,
}

/// How a call continues after a signal.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum CallKind {
    /// As it does without a timeout.
    Plain,
    /// It fails with `EINTR` if a handler runs, and otherwise restarts with the same deadline.
    Restartable,
    /// The same, and it waits for nothing else. If it is relative, the argument after the timeout
    /// receives the remaining time.
    Sleep,
    /// It always writes the remaining time to its timeout, with which it restarts.
    Ppoll,
    /// The same, and it clears its sets at the timeout.
    Select,
}

/// Returns each system call's number, with the conditions under which it has such a timeout.
pub(super) fn list_timed_calls() -> Vec<(i64, Vec<Condition>, TimedCall)> {
    use CallKind::*;
    use Origin::*;
    use libc::{EAGAIN, ETIMEDOUT, FUTEX_CLOCK_REALTIME};

    let mut calls = Vec::new();
    let mut add_call =
        |syscall, conditions: &[Condition], timeout_index, format, origin, timeout_errno, kind| {
            let has_timeout: &[_] = match format {
                Some(_) => &[Pointer(timeout_index)],
                None => &[
                    NonZero(timeout_index),
                    Bits { index: timeout_index, mask: i32::MIN, value: 0 },
                ],
            };
            let call = TimedCall { timeout_index, format, origin, timeout_errno, kind };
            calls.push((syscall, [has_timeout, conditions].concat(), call));
        };
    for (syscall, index, format, errno, kind) in [
        (libc::SYS_epoll_wait, 3, None, 0, Plain),
        (libc::SYS_epoll_pwait, 3, None, 0, Plain),
        (libc::SYS_epoll_pwait2, 3, Some(Timespec), 0, Plain),
        (libc::SYS_poll, POLL_CALL.timeout_index, None, 0, POLL_CALL.kind),
        (libc::SYS_ppoll, 2, Some(Timespec), 0, Ppoll),
        (libc::SYS_select, 4, Some(Timeval), 0, Select),
        (libc::SYS_pselect6, 4, Some(Timespec), 0, Select),
        (libc::SYS_nanosleep, 0, Some(Timespec), 0, Sleep),
        (libc::SYS_rt_sigtimedwait, 2, Some(Timespec), EAGAIN, Plain),
        (libc::SYS_semtimedop, 3, Some(Timespec), EAGAIN, Plain),
        (libc::SYS_io_getevents, 4, Some(Timespec), 0, Plain),
        (SYS_IO_PGETEVENTS, 4, Some(Timespec), 0, Restartable),
    ] {
        add_call(syscall, &[], index, format, Now, errno, kind);
    }
    // The other clocks cannot be slept on, or only with a capability.
    for (clock_id, clock_origin) in [
        (libc::CLOCK_REALTIME, WallClock),
        (libc::CLOCK_TAI, WallClock),
        (libc::CLOCK_MONOTONIC, MonotonicClock),
        (libc::CLOCK_BOOTTIME, MonotonicClock),
    ] {
        for origin in [Now, clock_origin] {
            let conditions =
                [Condition::equals(0, clock_id), Condition::is_absolute(origin != Now)];
            add_call(libc::SYS_clock_nanosleep, &conditions, 2, Some(Timespec), origin, 0, Sleep);
        }
    }
    for (value, origin, kind) in [
        (libc::FUTEX_WAIT, Now, Restartable),
        (libc::FUTEX_WAIT_BITSET, MonotonicClock, Restartable),
        (libc::FUTEX_WAIT_BITSET | FUTEX_CLOCK_REALTIME, WallClock, Restartable),
        (libc::FUTEX_WAIT_REQUEUE_PI, MonotonicClock, Plain),
        (libc::FUTEX_WAIT_REQUEUE_PI | FUTEX_CLOCK_REALTIME, WallClock, Plain),
        (libc::FUTEX_LOCK_PI2, MonotonicClock, Plain),
        (libc::FUTEX_LOCK_PI2 | FUTEX_CLOCK_REALTIME, WallClock, Plain),
        (libc::FUTEX_LOCK_PI, WallClock, Plain),
    ] {
        let operation = Bits { index: 1, mask: !libc::FUTEX_PRIVATE_FLAG, value };
        add_call(libc::SYS_futex, &[operation], 3, Some(Timespec), origin, ETIMEDOUT, kind);
    }
    for (syscall, index) in [(libc::SYS_futex_waitv, 3), (SYS_FUTEX_WAIT, 4)] {
        for (clock_id, origin) in
            [(libc::CLOCK_REALTIME, WallClock), (libc::CLOCK_MONOTONIC, MonotonicClock)]
        {
            let conditions = [Condition::equals(index + 1, clock_id)];
            add_call(syscall, &conditions, index, Some(Timespec), origin, ETIMEDOUT, Plain);
        }
    }
    for syscall in [libc::SYS_mq_timedsend, libc::SYS_mq_timedreceive] {
        add_call(syscall, &[], 4, Some(Timespec), WallClock, ETIMEDOUT, Plain);
    }
    calls
}
