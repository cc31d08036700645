//! Answers reads of the wall clock, and converts deadlines from the virtual to the real clock.

use std::{fs, io};

use libc::user_regs_struct as Registers;
use nix::errno::Errno;
use nix::sys::ptrace;
use nix::time::ClockId;
use nix::unistd::Pid;

use super::rules::{Action, TimerKind, WALL_CLOCKS};
use super::tracee::{
    get_argument, get_argument_mut, read_input, skip_syscall, write_output, write_words,
};
use crate::clock::{ClockReader, NANOSECONDS_PER_SECOND, read_host_clock_ns};

/// The bytes below the stack pointer that a function may use.
const RED_ZONE_BYTES: u64 = 128;
const TIMESPEC_WORD_COUNT: usize = 2;

/// A system call argument to restore when the call returns.
pub(super) struct ReplacedArgument {
    index: u8,
    value: u64,
}

impl ReplacedArgument {
    pub(super) fn restore(self, tid: Pid) -> io::Result<()> {
        let mut registers = ptrace::getregs(tid)?;
        *get_argument_mut(&mut registers, self.index) = self.value;
        Ok(ptrace::setregs(tid, registers)?)
    }
}

pub(super) fn apply_action(
    action: Action,
    tid: Pid,
    registers: Registers,
    clock: &ClockReader,
) -> io::Result<Option<ReplacedArgument>> {
    let time_ns = clock.read_time_ns();
    let [seconds, nanoseconds] = split_seconds(time_ns);
    let write_optional_output = |index, words: &[i64]| match get_argument(&registers, index) {
        0 => Ok(()),
        address => write_output(tid, address, words),
    };
    let result = match action {
        Action::AnswerClockGettime => {
            write_output(tid, get_argument(&registers, 1), &[seconds, nanoseconds]).map(|()| 0)
        }
        Action::AnswerGettimeofday => write_optional_output(0, &[seconds, nanoseconds / 1000])
            .and_then(|()| write_optional_output(1, &[0]))
            .map(|()| 0),
        Action::AnswerTime => write_optional_output(0, &[seconds]).map(|()| seconds),
        Action::TranslateDeadline(index) => {
            let is_tai = registers.orig_rax as i64 == libc::SYS_clock_nanosleep
                && get_argument(&registers, 0) as i32 == libc::CLOCK_TAI;
            let lag_ns = read_real_time_ns(is_tai) - time_ns;
            return translate_deadline(tid, registers, index, TIMESPEC_WORD_COUNT, lag_ns);
        }
        Action::TranslateTimer(kind) => {
            let clock_id = find_timer_clock(tid, kind, get_argument(&registers, 0) as i32);
            if !clock_id.is_some_and(|clock_id| WALL_CLOCKS.contains(&clock_id)) {
                return Ok(None);
            }
            let lag_ns =
                read_real_time_ns(clock_id == Some(libc::CLOCK_TAI)) - clock.read_time_ns();
            return translate_deadline(tid, registers, 2, 2 * TIMESPEC_WORD_COUNT, lag_ns);
        }
    };
    let return_value = match result {
        Err(Errno::EFAULT) => -i64::from(libc::EFAULT),
        result => result?,
    };
    skip_syscall(tid, registers, return_value)?;
    Ok(None)
}

fn read_real_time_ns(is_tai: bool) -> i64 {
    read_host_clock_ns(if is_tai { ClockId::CLOCK_TAI } else { ClockId::CLOCK_REALTIME })
}

fn split_seconds(time_ns: i64) -> [i64; 2] {
    [time_ns / NANOSECONDS_PER_SECOND, time_ns % NANOSECONDS_PER_SECOND]
}

/// The argument at `index` points to `word_count` words, which end with the deadline. The kernel gets
/// a copy, because callers reuse the original when they retry.
fn translate_deadline(
    tid: Pid,
    mut registers: Registers,
    index: u8,
    word_count: usize,
    lag_ns: i64,
) -> io::Result<Option<ReplacedArgument>> {
    let address = get_argument(&registers, index);
    // The kernel reports an invalid pointer or value itself.
    let mut words = match read_input(tid, address, word_count) {
        Err(Errno::EFAULT) => return Ok(None),
        result => result?,
    };
    let Some(deadline) = words.last_chunk_mut() else { return Ok(None) };
    let Some(real_deadline) = shift_timespec(deadline.map(u64::cast_signed), lag_ns) else {
        return Ok(None);
    };
    *deadline = real_deadline.map(i64::cast_unsigned);
    let copy_offset = RED_ZONE_BYTES + size_of_val(&words[..]) as u64;
    let copy_address = registers.rsp.wrapping_sub(copy_offset) & !7;
    write_words(tid, copy_address, &words)?;
    *get_argument_mut(&mut registers, index) = copy_address;
    ptrace::setregs(tid, registers)?;
    Ok(Some(ReplacedArgument { index, value: address }))
}

/// Returns `None` for a value that is invalid, that means "never", or that is 0, which disarms a timer.
fn shift_timespec([seconds, nanoseconds]: [i64; 2], lag_ns: i64) -> Option<[i64; 2]> {
    if seconds < 0 || !(0..NANOSECONDS_PER_SECOND).contains(&nanoseconds) {
        return None;
    }
    let time_ns = seconds.checked_mul(NANOSECONDS_PER_SECOND)?.checked_add(nanoseconds)?;
    (time_ns > 0).then(|| split_seconds(time_ns.saturating_add(lag_ns).max(1)))
}

fn find_timer_clock(tid: Pid, kind: TimerKind, timer_id: i32) -> Option<i32> {
    let (path, first_line, prefix) = match kind {
        TimerKind::Descriptor => (format!("/proc/{tid}/fdinfo/{timer_id}"), None, "clockid:"),
        TimerKind::Posix => {
            (format!("/proc/{tid}/timers"), Some(format!("ID: {timer_id}")), "ClockID:")
        }
    };
    let text = fs::read_to_string(path).ok()?;
    let mut lines =
        text.lines().skip_while(|line| first_line.as_ref().is_some_and(|first| first != line));
    lines.find_map(|line| line.strip_prefix(prefix))?.trim().parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shifts_only_valid_and_finite_deadlines() {
        assert_eq!(shift_timespec([10, 900_000_000], 200_000_000), Some([11, 100_000_000]));
        assert_eq!(shift_timespec([10, 0], -20 * NANOSECONDS_PER_SECOND), Some([0, 1]));
        assert_eq!(shift_timespec([9_000_000_000, 0], i64::MAX), Some(split_seconds(i64::MAX)));
        for timespec in [[0, 0], [-1, 0], [1, -1], [1, NANOSECONDS_PER_SECOND], [i64::MAX, 0]] {
            assert_eq!(shift_timespec(timespec, 1), None, "{timespec:?}");
        }
    }
}
