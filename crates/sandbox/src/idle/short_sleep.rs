//! Recognizes the short sleeps in which a runtime waits for its own threads.
//!
//! The JVM's VM thread sleeps for up to 1 ms at a time until the other threads have stopped at a
//! safepoint. Go's monitor sleeps for up to 10 ms before it takes the runnable goroutines from a thread
//! that blocks in a system call. Nothing wakes either, so every thread can be asleep with work pending.

use std::time::Duration;

const MAX_DURATION: Duration = Duration::from_millis(10);
/// A thread whose system call cannot be read is in no short sleep once it has slept for this long.
pub(super) const UNTRACED_SLEEP_DURATION: Duration = Duration::from_millis(25);
/// A thread that is found in this many short sleeps in a row is a poller, which counts as asleep.
pub(super) const POLLER_SLEEP_COUNT: u32 = 50;
pub(super) const TIMESPEC_BYTES: usize = size_of::<libc::timespec>();

/// Returns the address of the duration, if `syscall_text` from `/proc` shows a relative sleep.
pub(super) fn find_duration_address(syscall_text: &str) -> Option<u64> {
    let mut words = syscall_text.split(' ');
    let number = words.next()?.parse().ok()?;
    let mut parse_argument = || u64::from_str_radix(words.next()?.strip_prefix("0x")?, 16).ok();
    match (number, parse_argument()?, parse_argument()?, parse_argument()?) {
        (libc::SYS_nanosleep, address, _, _) => Some(address),
        (libc::SYS_clock_nanosleep, _, flags, address) if flags as i32 == 0 => Some(address),
        _ => None,
    }
}

pub(super) fn is_short_duration(timespec: [u8; TIMESPEC_BYTES]) -> bool {
    let (fields, _) = timespec.as_chunks();
    let [seconds, nanoseconds] = [fields[0], fields[1]].map(u64::from_ne_bytes);
    seconds == 0 && Duration::from_nanos(nanoseconds) <= MAX_DURATION
}
