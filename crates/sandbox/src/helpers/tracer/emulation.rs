//! Answers reads of the clocks. For a tree whose timers are real, also converts deadlines from the
//! virtual to the real wall clock.

use std::io;

use libc::user_regs_struct as Registers;
use nix::errno::Errno;
use nix::sys::ptrace;
use nix::time::ClockId;
use nix::unistd::Pid;

use super::rules::{ClockCall, TimerKind, WALL_CLOCKS};
use super::time_format::{TimeFormat, select_time_ns};
use super::timer_files::find_timer_clock;
use super::tracee::{
    answer_syscall, get_argument, get_argument_mut, read_input, write_optional_output,
    write_output, write_words,
};
use crate::clock::{ClockReader, ClockReading, read_host_clock_ns};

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

pub(super) fn answer_clock_call(
    call: ClockCall,
    tid: Pid,
    registers: Registers,
    now: ClockReading,
) -> io::Result<()> {
    let [first, second] = [0, 1].map(|index| get_argument(&registers, index));
    let timeval = TimeFormat::Timeval.encode(now.wall_ns);
    let result = match call {
        ClockCall::ClockGettime => {
            let timespec = TimeFormat::Timespec.encode(select_time_ns(now, first as i32));
            write_output(tid, second, &timespec).map(|()| 0)
        }
        ClockCall::Gettimeofday => write_optional_output(tid, first, &timeval)
            .and_then(|()| write_optional_output(tid, second, &[0]))
            .map(|()| 0),
        ClockCall::Time => write_optional_output(tid, first, &timeval[..1]).map(|()| timeval[0]),
    };
    answer_syscall(tid, registers, result)
}

/// The argument at `index` points to the deadline.
pub(super) fn translate_wait(
    index: u8,
    tid: Pid,
    registers: Registers,
    now: ClockReading,
) -> io::Result<Option<ReplacedArgument>> {
    let is_tai = registers.orig_rax as i64 == libc::SYS_clock_nanosleep
        && get_argument(&registers, 0) as i32 == libc::CLOCK_TAI;
    let lag_ns = read_real_time_ns(is_tai) - now.wall_ns;
    translate_deadline(tid, registers, index, TIMESPEC_WORD_COUNT, lag_ns)
}

pub(super) fn translate_timer(
    kind: TimerKind,
    tid: Pid,
    registers: Registers,
    clock: &ClockReader,
) -> io::Result<Option<ReplacedArgument>> {
    let clock_id = find_timer_clock(tid, kind, get_argument(&registers, 0) as i32);
    if !clock_id.is_some_and(|clock_id| WALL_CLOCKS.contains(&clock_id)) {
        return Ok(None);
    }
    let lag_ns = read_real_time_ns(clock_id == Some(libc::CLOCK_TAI)) - clock.read_time().wall_ns;
    translate_deadline(tid, registers, 2, 2 * TIMESPEC_WORD_COUNT, lag_ns)
}

fn read_real_time_ns(is_tai: bool) -> i64 {
    read_host_clock_ns(if is_tai { ClockId::CLOCK_TAI } else { ClockId::CLOCK_REALTIME })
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
fn shift_timespec(timespec: [i64; 2], lag_ns: i64) -> Option<[i64; 2]> {
    let time_ns = TimeFormat::Timespec.decode(timespec)?;
    let shifted_ns = time_ns.saturating_add(lag_ns).max(1);
    (1..i64::MAX).contains(&time_ns).then(|| TimeFormat::Timespec.encode(shifted_ns))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::NANOSECONDS_PER_SECOND;

    #[test]
    fn shifts_only_valid_and_finite_deadlines() {
        assert_eq!(shift_timespec([10, 900_000_000], 200_000_000), Some([11, 100_000_000]));
        assert_eq!(shift_timespec([10, 0], -20 * NANOSECONDS_PER_SECOND), Some([0, 1]));
        assert_eq!(
            shift_timespec([9_000_000_000, 0], i64::MAX),
            Some(TimeFormat::Timespec.encode(i64::MAX))
        );
        for timespec in [[0, 0], [-1, 0], [1, -1], [1, NANOSECONDS_PER_SECOND], [i64::MAX, 0]] {
            assert_eq!(shift_timespec(timespec, 1), None, "{timespec:?}");
        }
    }
}
