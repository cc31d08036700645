//! Emulates the timers that run while their process does: `alarm`, `setitimer`, POSIX timers and
//! timerfds. The kernel's timers stay disarmed.
//!
//! The tracer keeps no timerfd open, because a closed one must leave its epoll sets. It recognizes one
//! by a tag in the disarmed timer's interval: the process and descriptor through which it was last set.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};

use libc::user_regs_struct as Registers;
use nix::errno::Errno;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use rustix::process::{PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};
use rustix::time::{Itimerspec, TimerfdTimerFlags, Timespec, timerfd_gettime, timerfd_settime};

use super::rules::{TimerKind, list_virtual_clocks};
use super::syscalls::{TimerSignal, set_expiration_count};
use super::time_format::{TimeFormat, select_time_ns};
use super::timer_files::{find_posix_timer, find_timer_clock, read_proc_field};
use super::timer_queue::{Timer, TimerId, TimerQueue};
use super::tracee::{
    answer_syscall, get_argument, skip_syscall, write_optional_output, write_output,
};
use crate::clock::{ClockReading, NANOSECONDS_PER_SECOND};

/// In `itimerspec` and `itimerval`, the value follows the interval.
const VALUE_OFFSET: u64 = size_of::<libc::timespec>() as u64;

/// A system call on a timer, at its entry.
pub(super) struct TimerCall<'a> {
    pub(super) tid: Pid,
    pub(super) registers: Registers,
    pub(super) now: ClockReading,
    pub(super) timers: &'a mut TimerQueue,
}

impl TimerCall<'_> {
    pub(super) fn set_alarm(mut self) -> io::Result<()> {
        let id = self.find_timer_id(TimerKind::Alarm, libc::ITIMER_REAL)?;
        let seconds = i64::from(get_argument(&self.registers, 0) as u32);
        let [_, _, old_seconds, old_nanoseconds] = self.encode_setting(id, TimeFormat::Timespec);
        self.replace_timer(id, (seconds > 0).then_some((seconds * NANOSECONDS_PER_SECOND, 0)));
        // The kernel rounds to the nearest second, but returns 0 only if no alarm was pending.
        let rounds_up =
            old_nanoseconds >= if old_seconds == 0 { 1 } else { NANOSECONDS_PER_SECOND / 2 };
        skip_syscall(self.tid, self.registers, old_seconds + i64::from(rounds_up))
    }

    pub(super) fn set_timer(mut self, kind: TimerKind) -> io::Result<()> {
        let Some((id, clock_id)) = self.find_virtual_timer(kind)? else { return Ok(()) };
        let [second, third, fourth] = [1, 2, 3].map(|index| get_argument(&self.registers, index));
        let (flags, new_address, old_address) = match kind {
            TimerKind::Alarm => (0, second, third),
            _ => (second as i32, third, fourth),
        };
        let origin_ns =
            if flags & libc::TIMER_ABSTIME == 0 { 0 } else { select_time_ns(self.now, clock_id) };
        let setting = match self.read_setting(kind, new_address) {
            Ok((value_ns, interval_ns)) => {
                (value_ns > 0).then_some((value_ns - origin_ns, interval_ns))
            }
            Err(errno) => return answer_syscall(self.tid, self.registers, Err(errno)),
        };
        let old_id = match id.interval_timer {
            Some((TimerKind::Descriptor, number)) => {
                let it_interval =
                    Timespec { tv_sec: id.owner.as_raw().into(), tv_nsec: number.into() };
                let tag = Itimerspec { it_interval, it_value: Timespec::default() };
                let timerfd = copy_descriptor(id.owner, number)?;
                decode_tag(timerfd_settime(timerfd, TimerfdTimerFlags::empty(), &tag)?)
            }
            _ => id,
        };
        let old_setting = self.encode_setting(old_id, get_format(kind));
        self.timers.remove_timer(old_id);
        self.replace_timer(id, setting);
        let result = write_optional_output(self.tid, old_address, &old_setting);
        answer_syscall(self.tid, self.registers, result.map(|()| 0))
    }

    pub(super) fn get_timer(self, kind: TimerKind) -> io::Result<()> {
        let Some((mut id, _)) = self.find_virtual_timer(kind)? else { return Ok(()) };
        if let Some((TimerKind::Descriptor, number)) = id.interval_timer {
            id = decode_tag(timerfd_gettime(copy_descriptor(id.owner, number)?)?);
        }
        let setting = self.encode_setting(id, get_format(kind));
        let result = write_output(self.tid, get_argument(&self.registers, 1), &setting);
        answer_syscall(self.tid, self.registers, result.map(|()| 0))
    }

    /// Returns the timer in argument 0 and its clock. The kernel handles one that does not exist or
    /// measures CPU time.
    fn find_virtual_timer(&self, kind: TimerKind) -> io::Result<Option<(TimerId, i32)>> {
        let number = get_argument(&self.registers, 0) as i32;
        let clock_id = find_timer_clock(self.tid, kind, number)
            .filter(|clock_id| list_virtual_clocks(true).contains(clock_id));
        clock_id.map(|clock_id| Ok((self.find_timer_id(kind, number)?, clock_id))).transpose()
    }

    fn find_timer_id(&self, kind: TimerKind, number: i32) -> io::Result<TimerId> {
        let pid = read_proc_field(&format!("/proc/{}/status", self.tid), "Tgid:");
        let owner = Pid::from_raw(pid.ok_or(Errno::ESRCH)?);
        Ok(TimerId { owner, interval_timer: Some((kind, number)) })
    }

    /// Returns the value and the interval, in nanoseconds.
    fn read_setting(&self, kind: TimerKind, address: u64) -> nix::Result<(i64, i64)> {
        if kind == TimerKind::Alarm && address == 0 {
            return Ok((0, 0));
        }
        let read_field =
            |offset| get_format(kind).read_time_ns(self.tid, address.wrapping_add(offset));
        Ok((read_field(VALUE_OFFSET)?, read_field(0)?))
    }

    /// `setting` has the nanoseconds until the first expiration and between later ones.
    fn replace_timer(&mut self, id: TimerId, setting: Option<(i64, i64)>) {
        self.timers.remove_timer(id);
        if let Some((duration_ns, interval_ns)) = setting {
            self.timers
                .set_timer(id, Timer::start(self.now.monotonic_ns, duration_ns, interval_ns));
        }
    }

    /// Returns the interval and the remaining time, which is zero only for a disarmed timer.
    fn encode_setting(&self, id: TimerId, format: TimeFormat) -> [i64; 4] {
        let Some(timer) = self.timers.get_timer(id) else { return [0; 4] };
        let remaining_ns = (timer.deadline_ns - self.now.monotonic_ns).max(format.get_unit_ns());
        let [interval, value] =
            [timer.interval_ns, remaining_ns].map(|time_ns| format.encode(time_ns));
        [interval[0], interval[1], value[0], value[1]]
    }
}

/// Delivers `expiration_count` expirations of a timer. Returns false if it no longer exists.
pub(super) fn notify_owner(
    owner: Pid,
    kind: TimerKind,
    number: i32,
    expiration_count: i64,
) -> io::Result<bool> {
    match kind {
        TimerKind::Alarm => Ok(kill(owner, Signal::SIGALRM).is_ok()),
        TimerKind::Posix => {
            let Some(timer) = find_posix_timer(owner, number) else { return Ok(false) };
            let overrun_count = (expiration_count - 1).try_into().unwrap_or(i32::MAX);
            if let Some(signal) = timer.signal {
                // It fails if the thread has ended, or has a full queue of signals.
                let _ = TimerSignal::new(signal, number, overrun_count, timer.signal_value)
                    .send(owner, timer.tid);
            }
            Ok(true)
        }
        TimerKind::Descriptor => {
            let id = TimerId { owner, interval_timer: Some((kind, number)) };
            let Some(timerfd) = (copy_descriptor(owner, number).ok())
                .filter(|timerfd| timerfd_gettime(timerfd).map(decode_tag) == Ok(id))
            else {
                return Ok(false);
            };
            let path = format!("/proc/self/fdinfo/{}", timerfd.as_raw_fd());
            let unread_count: u64 = read_proc_field(&path, "ticks:").unwrap_or(0);
            set_expiration_count(
                &timerfd,
                unread_count.saturating_add(expiration_count.unsigned_abs()),
            )?;
            Ok(true)
        }
    }
}

fn get_format(kind: TimerKind) -> TimeFormat {
    if kind == TimerKind::Alarm { TimeFormat::Timeval } else { TimeFormat::Timespec }
}

fn decode_tag(Itimerspec { it_interval, .. }: Itimerspec) -> TimerId {
    let interval_timer = Some((TimerKind::Descriptor, it_interval.tv_nsec as i32));
    TimerId { owner: Pid::from_raw(it_interval.tv_sec as i32), interval_timer }
}

fn copy_descriptor(pid: Pid, number: i32) -> io::Result<OwnedFd> {
    let pid = rustix::process::Pid::from_raw(pid.as_raw()).ok_or(Errno::ESRCH)?;
    Ok(pidfd_getfd(pidfd_open(pid, PidfdFlags::empty())?, number, PidfdGetfdFlags::empty())?)
}
