//! Reads from `/proc` how a tracee has created its timers.

use std::fs;
use std::str::FromStr;

use nix::unistd::Pid;

use super::rules::TimerKind;

/// The arguments of `timer_create`.
pub(super) struct PosixTimer {
    clock_id: i32,
    /// `None` for `SIGEV_NONE`.
    pub(super) signal: Option<i32>,
    pub(super) signal_value: u64,
    /// With `SIGEV_THREAD_ID`, the thread that gets the signal.
    pub(super) tid: Option<i32>,
}

/// Parses the rest of the first line that starts with `prefix`.
pub(super) fn read_proc_field<T: FromStr>(path: &str, prefix: &str) -> Option<T> {
    let bytes = fs::read(path).ok()?;
    let text = String::from_utf8_lossy(&bytes);
    text.lines().find_map(|line| line.strip_prefix(prefix))?.trim().parse().ok()
}

pub(super) fn find_posix_timer(tid: Pid, timer_id: i32) -> Option<PosixTimer> {
    let text = fs::read_to_string(format!("/proc/{tid}/timers")).ok()?;
    let first_line = format!("ID: {timer_id}");
    let mut lines = text.lines().skip_while(|&line| line != first_line);
    let mut find_field = |prefix| lines.find_map(|line| line.strip_prefix(prefix));
    let (signal, signal_value) = find_field("signal: ")?.split_once('/')?;
    let (method, target) = find_field("notify: ")?.split_once('/')?;
    Some(PosixTimer {
        clock_id: find_field("ClockID: ")?.parse().ok()?,
        signal: signal.parse().ok().filter(|_| method != "none"),
        signal_value: u64::from_str_radix(signal_value, 16).ok()?,
        tid: target.strip_prefix("tid.").and_then(|tid| tid.parse().ok()),
    })
}

/// `number` is the timer's descriptor or ID. Returns `None` if there is no such timer.
pub(super) fn find_timer_clock(tid: Pid, kind: TimerKind, number: i32) -> Option<i32> {
    match kind {
        TimerKind::Alarm => Some(libc::CLOCK_MONOTONIC),
        TimerKind::Descriptor => {
            read_proc_field(&format!("/proc/{tid}/fdinfo/{number}"), "clockid:")
        }
        TimerKind::Posix => find_posix_timer(tid, number).map(|timer| timer.clock_id),
    }
}
