//! What the launcher does while its process tree runs: forward signals and limit memory.
//!
//! The launcher's `/proc` is that of the outer PID namespace, so it lists exactly the tree.

use std::fs::{self, File};
use std::io::Read;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use futures::stream::{BoxStream, SelectAll, StreamExt};
use rustix::process::{Signal, pidfd_send_signal};
use shadowtee_config::ResourceLimits;
use tokio::process::{Child, Command};
use tokio::signal::unix::{SignalKind, signal};

use crate::cgroup::has_exceeded_memory;
use crate::error::{Result, SetupContext};
use crate::idle::list_process_ids;

/// The launcher passes these on to the command.
pub(crate) const FORWARDED_SIGNALS: [Signal; 4] =
    [Signal::HUP, Signal::INT, Signal::QUIT, Signal::TERM];
/// Makes the launcher kill the tree, and exit once it has ended.
pub(crate) const KILL_REQUEST_SIGNAL: Signal = Signal::USR1;
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(5);
const MAX_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// The next check comes before the limit can be reached at this many bytes per second.
const MAX_ALLOCATION_RATE: f64 = 32e9;
/// The checks take at most one part in this many of a CPU, unless they are the longest interval apart.
const CHECK_DUTY_RATIO: u32 = 20;
/// A tree's first processes are bubblewrap's or the tracer.
const HELPER_COUNT: u32 = 2;
/// The command's PID in the inner namespace, where bubblewrap's reaper is 1.
const COMMAND_PID: &str = "2";

pub(super) struct Supervisor {
    child: Child,
    signals: SelectAll<BoxStream<'static, Signal>>,
    limits: Option<ResourceLimits>,
    /// Of the tree's cgroup, if it has one.
    memory_events: Option<File>,
}

impl Supervisor {
    pub(super) fn spawn(
        command: std::process::Command,
        limits: Option<ResourceLimits>,
        memory_events: Option<File>,
    ) -> Result<Self> {
        let mut signals = SelectAll::new();
        for number in FORWARDED_SIGNALS.into_iter().chain([KILL_REQUEST_SIGNAL]) {
            let mut listener =
                signal(SignalKind::from_raw(number.as_raw())).describe("handle signals")?;
            let stream = futures::stream::poll_fn(move |context| listener.poll_recv(context));
            signals.push(stream.map(move |()| number).boxed());
        }
        let child = Command::from(command).spawn().describe_with_fix(
            "start bwrap with a new /proc",
            "In a container, leave /proc unmasked (--security-opt systempaths=unconfined)",
        )?;
        Ok(Self { child, signals, limits, memory_events })
    }

    pub(super) async fn run(mut self) -> Result<ExitCode> {
        let mut memory_limit = self.limits.map(|limits| limits.memory_bytes);
        let mut check_interval = MIN_CHECK_INTERVAL;
        loop {
            let must_kill = tokio::select! {
                status = self.child.wait() => {
                    let status = status.describe("wait for bwrap")?;
                    let has_exceeded = self.memory_events.as_ref().is_some_and(has_exceeded_memory);
                    memory_limit.filter(|_| has_exceeded).inspect(report_memory_kill);
                    let code = status.code().or(status.signal().map(|signal| 128 + signal));
                    return Ok(ExitCode::from(code.unwrap_or(1) as u8));
                }
                Some(signal) = self.signals.next() => signal == KILL_REQUEST_SIGNAL || !forward_signal(signal),
                () = tokio::time::sleep(check_interval), if memory_limit.is_some() => {
                    let exceeded_limit = memory_limit.take_if(|limit| {
                        check_memory(limit.as_u64()).map(|interval| check_interval = interval).is_none()
                    });
                    if let Some(limit) = exceeded_limit {
                        // The message comes second, because a full pipe would block it.
                        let _ = self.child.start_kill();
                        report_memory_kill(&limit);
                    }
                    false
                }
            };
            if must_kill {
                let _ = self.child.start_kill();
            }
        }
    }
}

fn report_memory_kill(limit: &impl std::fmt::Display) {
    shadowtee_logging::print_diagnostic!(
        "shadowtee: killed for exceeding limits.memory_bytes ({limit})"
    );
}

/// Returns the directories of the processes that follow the first [`HELPER_COUNT`].
fn list_processes() -> impl Iterator<Item = PathBuf> {
    let pids = File::open("/proc").ok().and_then(|file| list_process_ids(&file.into()).ok());
    let pids = pids.into_iter().flatten().filter(|&pid| pid > HELPER_COUNT);
    pids.map(|pid| format!("/proc/{pid}").into())
}

/// Reads a file of `/proc`, whose process name need not be UTF-8.
fn read_proc_file(path: &Path) -> Option<String> {
    // Such a file reports a size of 0, for which `fs::read` starts with several short reads.
    let mut bytes = Vec::with_capacity(4096);
    File::open(path).ok()?.take(u64::MAX).read_to_end(&mut bytes).ok()?;
    Some(String::from_utf8_lossy(&bytes).into_owned())
}

fn get_field<'a>(text: &'a str, name: &str) -> Option<&'a str> {
    text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':'))
}

/// Returns false if the command has not started yet.
fn forward_signal(signal: Signal) -> bool {
    let is_command = |directory: &PathBuf| {
        let status = read_proc_file(&directory.join("status")).unwrap_or_default();
        get_field(&status, "NSpid").and_then(|pids| pids.split_whitespace().nth(1))
            == Some(COMMAND_PID)
    };
    let directory =
        list_processes().find(is_command).and_then(|directory| File::open(directory).ok());
    directory.is_some_and(|directory| pidfd_send_signal(directory, signal).is_ok())
}

/// Returns the time until the next check, or `None` if the tree exceeds the limit.
///
/// Resident sizes are cheap to read but count pages that forked processes share many times, so an
/// excess is confirmed with proportional sizes.
fn check_memory(limit_bytes: u64) -> Option<Duration> {
    let start_time = Instant::now();
    let read_resident =
        |directory: &Path| sum_fields(&directory.join("status"), ["RssAnon", "RssShmem", "VmSwap"]);
    let read_proportional = |directory: &Path| {
        sum_fields(&directory.join("smaps_rollup"), ["Pss_Anon", "Pss_Shmem", "SwapPss"])
            .or_else(|| read_resident(directory))
    };
    let get_free_bytes = |read_bytes: &dyn Fn(&Path) -> Option<u64>| {
        // After the main thread has exited, only the other threads' files show the process's memory.
        let read_process = |directory: PathBuf| {
            read_bytes(&directory).or_else(|| {
                let mut threads = fs::read_dir(directory.join("task")).ok()?.flatten();
                threads.find_map(|thread| read_bytes(&thread.path()))
            })
        };
        limit_bytes.checked_sub(list_processes().filter_map(read_process).sum())
    };
    let free_bytes =
        get_free_bytes(&read_resident).or_else(|| get_free_bytes(&read_proportional))?;
    let interval = Duration::from_secs_f64(free_bytes as f64 / MAX_ALLOCATION_RATE);
    let interval = interval.max(start_time.elapsed() * CHECK_DUTY_RATIO);
    Some(interval.clamp(MIN_CHECK_INTERVAL, MAX_CHECK_INTERVAL))
}

/// Returns the total, in bytes, of fields that are given in kB.
fn sum_fields(path: &Path, names: [&str; 3]) -> Option<u64> {
    let text = read_proc_file(path)?;
    let parse_field = |name| get_field(&text, name)?.split_whitespace().next()?.parse::<u64>().ok();
    Some(names.into_iter().map(parse_field).sum::<Option<u64>>()? * 1024)
}
