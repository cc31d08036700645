//! Replaces the timeout of a blocking system call with a virtual timer.
//!
//! The kernel runs the call without a timeout. When the timer is due, the tracer interrupts the thread,
//! and turns the interruption into the call's result for a timeout.

use std::io;
use std::ops::RangeInclusive;

use libc::user_regs_struct as Registers;
use nix::errno::Errno;
use nix::sys::ptrace;
use nix::unistd::Pid;

use super::timed_calls::{CallKind, Origin, POLL_CALL, TimedCall};
use super::timer_queue::{Timer, TimerId, TimerQueue};
use super::tracee::{get_argument, get_argument_mut, write_optional_output};
use super::wait_history::{CallSite, Moment, WaitHistory};
use crate::clock::{ClockReading, NANOSECONDS_PER_MILLISECOND, NO_DEADLINE};

/// Makes the kernel fail the call with `EINTR` if a handler runs, and otherwise call `restart_syscall`.
const ERESTART_RESTARTBLOCK: i64 = 516;
/// The kernel's internal errors for an interrupted call, which only a tracer sees.
const RESTART_ERRORS: RangeInclusive<i64> = 512..=ERESTART_RESTARTBLOCK;
const EINTR: i64 = libc::EINTR as i64;

pub(super) struct Wait {
    call: TimedCall,
    /// As the program set them for the call.
    registers: Registers,
    duration_ns: i64,
    timer: Timer,
}

pub(super) fn get_call_site(registers: &Registers) -> CallSite {
    (registers.rip, registers.rsp)
}

impl Wait {
    /// Returns `None` if the kernel will not block, because the timeout is zero or invalid.
    pub(super) fn read(
        call: TimedCall,
        tid: Pid,
        registers: Registers,
        now: ClockReading,
    ) -> io::Result<Option<Self>> {
        let argument = get_argument(&registers, call.timeout_index);
        let time_ns = match call.format.map(|format| format.read_time_ns(tid, argument)) {
            None => i64::from(argument as i32) * NANOSECONDS_PER_MILLISECOND,
            // The other calls would sleep for the kernel's timer slack, in real time.
            Some(Ok(0)) if call.timeout_errno == 0 && call.kind != CallKind::Sleep => {
                return Ok(None);
            }
            Some(Err(Errno::EFAULT | Errno::EINVAL)) => return Ok(None),
            Some(result) => result?,
        };
        // A deadline on the wall clock becomes a duration, so a later step of that clock does not move it.
        let duration_ns = match call.origin {
            _ if time_ns == NO_DEADLINE => NO_DEADLINE,
            Origin::Now => time_ns,
            Origin::MonotonicClock => time_ns - now.monotonic_ns,
            Origin::WallClock => time_ns - now.wall_ns,
        };
        let timer = Timer::start_wait(now.monotonic_ns, duration_ns);
        Ok(Some(Self { call, registers, duration_ns, timer }))
    }

    /// Makes a `poll` with a timeout of zero wait for a millisecond.
    pub(super) fn for_spinning_poll(registers: Registers, now_ns: i64) -> Self {
        let duration_ns = NANOSECONDS_PER_MILLISECOND;
        Self {
            call: POLL_CALL,
            registers,
            duration_ns,
            timer: Timer::start(now_ns, duration_ns, 0),
        }
    }

    fn get_site(&self) -> CallSite {
        get_call_site(&self.registers)
    }

    /// Whether a `restart_syscall` with `registers` continues this call.
    pub(super) fn is_same_call(&self, registers: &Registers) -> bool {
        (registers.rip, registers.rsp) == (self.registers.rip, self.registers.rsp)
            && (0..6)
                .all(|index| get_argument(registers, index) == get_argument(&self.registers, index))
    }

    /// Starts the timer and removes the timeout, at the call's entry.
    pub(super) fn enter_call(
        &self,
        tid: Pid,
        timers: &mut TimerQueue,
        (history, now): (&mut WaitHistory, Moment),
    ) -> io::Result<()> {
        let mut registers = self.registers;
        if self.call.kind == CallKind::Sleep {
            registers.orig_rax = libc::SYS_pause as u64;
        }
        let no_timeout = if self.call.format.is_some() { 0 } else { u64::MAX };
        *get_argument_mut(&mut registers, self.call.timeout_index) = no_timeout;
        ptrace::setregs(tid, registers)?;
        let recurrence = history.record_entry(self.get_site(), self.duration_ns, now);
        timers.set_timer(TimerId::for_wait(tid), Timer { recurrence, ..self.timer });
        Ok(())
    }

    /// Restores the arguments and sets the result, at the call's exit. Returns whether
    /// `restart_syscall` may follow.
    pub(super) fn exit_call(
        &self,
        tid: Pid,
        (history, now): (&mut WaitHistory, Moment),
    ) -> io::Result<bool> {
        use CallKind::*;
        let TimedCall { kind, origin, timeout_index, timeout_errno, .. } = self.call;
        let kernel_result = ptrace::getregs(tid)?.rax.cast_signed();
        let is_interrupted = kernel_result == -EINTR || RESTART_ERRORS.contains(&-kernel_result);
        let now_ns = now.monotonic_ns;
        let is_due = self.timer.due_ns <= now_ns;
        match is_interrupted && is_due {
            true => history.record_expiry(self.get_site(), self.duration_ns, now),
            false => history.record_event(self.get_site(), now),
        }
        let is_written = match kind {
            Ppoll | Select => self.write_remaining_time(tid, timeout_index, now_ns)?,
            Sleep if origin == Origin::Now && !is_due => {
                self.write_remaining_time(tid, timeout_index + 1, now_ns)?
            }
            _ => true,
        };
        let result = match kind {
            _ if !is_interrupted => kernel_result,
            // It restarts with a timeout of zero, so the kernel clears its sets.
            Select if is_written => kernel_result,
            Select => -EINTR,
            _ if is_due => -i64::from(timeout_errno),
            _ if !is_written => -EINTR,
            Restartable | Sleep => -ERESTART_RESTARTBLOCK,
            Plain | Ppoll => kernel_result,
        };
        ptrace::setregs(tid, Registers { rax: result.cast_unsigned(), ..self.registers })?;
        Ok(result == -ERESTART_RESTARTBLOCK)
    }

    /// Returns false if the argument at `index` points to memory that is not writable.
    fn write_remaining_time(&self, tid: Pid, index: u8, now_ns: i64) -> io::Result<bool> {
        let Some(format) = self.call.format else { return Ok(true) };
        let remaining_time = format.encode((self.timer.deadline_ns - now_ns).max(0));
        match write_optional_output(tid, get_argument(&self.registers, index), &remaining_time) {
            Err(Errno::EFAULT) => Ok(false),
            result => Ok(result.map(|()| true)?),
        }
    }
}
