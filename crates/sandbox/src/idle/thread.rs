//! Reads the scheduler state of one thread.

use std::os::fd::OwnedFd;
use std::sync::{LazyLock, Once};
use std::time::Instant;

use rustix::io::{Errno, Result, pread};

use super::proc_file::{PREFIX_BYTES, ProcFile, open_file};
use super::short_sleep::{
    POLLER_SLEEP_COUNT, TIMESPEC_BYTES, UNTRACED_SLEEP_DURATION, find_duration_address,
    is_short_duration,
};

/// Since Linux 5.16, `wchan` names a function only for a thread that is on no run queue and is not
/// being woken. It costs a third of `stat`.
static IS_WCHAN_EXACT: LazyLock<bool> = LazyLock::new(|| {
    let release = std::fs::read_to_string("/proc/sys/kernel/osrelease").unwrap_or_default();
    release.split(['.', '-']).map_while(|part| part.parse::<u32>().ok()).ge([5, 16])
});

/// What `wchan` shows for the common waits, by kernel release. Each is interruptible and is no `nanosleep`.
const WAIT_FUNCTIONS: [&[u8]; 10] = [
    b"do_epoll_wait",
    b"ep_poll",
    b"__futex_wait",
    b"futex_do_wait",
    b"futex_wait_queue",
    b"do_sys_poll",
    b"do_select",
    b"__do_sys_pause",
    b"__ia32_sys_pause",
    b"do_sigtimedwait",
];

pub(super) enum ThreadState {
    /// It runs, waits for a CPU, for a disk or for the tracer, or is stopped.
    Awake,
    /// It is marked as asleep, but is still on a CPU or a run queue, or is in a short sleep.
    Pausing,
    Blocked,
}

pub(super) struct Thread {
    stat: ProcFile,
    schedstat: ProcFile,
    wchan: Option<ProcFile>,
    /// Opened for the first reading, which most threads never need.
    syscall: Option<ProcFile>,
    /// The text of `schedstat`: run time, wait time and the number of time slices.
    counters: [u8; PREFIX_BYTES],
    /// When `counters` was first read with its value.
    changed_at: Instant,
    /// Whether it has been found blocked since `changed_at`, so that it cannot run without a new time slice.
    pub(super) has_left_cpu: bool,
    /// Whether it has run since the tree was last idle.
    pub(super) is_active: bool,
    /// How many times in a row the tree has become idle without it having run.
    pub(super) inactive_count: usize,
    pub(super) is_zombie: bool,
    /// How many different short sleeps in a row the checks have found it in.
    short_sleep_count: u32,
    /// `counters` during the last of them.
    short_sleep_counters: [u8; PREFIX_BYTES],
}

impl Thread {
    pub(super) fn open(proc_directory: &OwnedFd, directory: &str) -> Result<Self> {
        let open_file = |name| ProcFile::open(proc_directory, format!("{directory}/{name}"));
        Ok(Self {
            stat: open_file("stat")?,
            schedstat: open_file("schedstat")?,
            wchan: IS_WCHAN_EXACT.then(|| open_file("wchan").ok()).flatten(),
            syscall: None,
            counters: [0; PREFIX_BYTES],
            changed_at: Instant::now(),
            has_left_cpu: false,
            is_active: true,
            inactive_count: 0,
            is_zombie: false,
            short_sleep_count: 0,
            short_sleep_counters: [0; PREFIX_BYTES],
        })
    }

    /// Fails if the thread has ended.
    pub(super) fn record_counters(&mut self, proc_directory: &OwnedFd) -> Result<()> {
        let counters = self.schedstat.read_prefix(proc_directory)?;
        if counters != self.counters {
            (self.counters, self.changed_at, self.is_active) = (counters, Instant::now(), true);
            self.has_left_cpu = false;
        }
        Ok(())
    }

    pub(super) fn are_counters_unchanged(&mut self, proc_directory: &OwnedFd) -> bool {
        let is_unchanged = self.schedstat.read_prefix(proc_directory) == Ok(self.counters);
        if !is_unchanged {
            self.inactive_count = 0;
        }
        is_unchanged
    }

    pub(super) fn mark_idle(&mut self) {
        let was_active = std::mem::take(&mut self.is_active);
        self.inactive_count = if was_active { 0 } else { self.inactive_count.saturating_add(1) };
    }

    /// Returns the name of the function in which it waits, padded with zeros, if it has left its run queue.
    /// `None` is inconclusive.
    fn read_wait_function(&self, proc_directory: &OwnedFd) -> Option<[u8; PREFIX_BYTES]> {
        let text = self.wchan.as_ref()?.read_prefix(proc_directory).ok();
        text.filter(|text| !matches!(text[0], b'0' | 0))
    }

    fn read_state_letter(&self, proc_directory: &OwnedFd) -> Option<u8> {
        let text = self.stat.read_prefix(proc_directory).ok()?;
        // The state follows the name, which may contain parentheses. Later fields contain none.
        text.get(text.iter().rposition(|&byte| byte == b')')? + 2).copied()
    }

    /// False is inconclusive.
    pub(super) fn is_awake(&self, proc_directory: &OwnedFd) -> bool {
        !matches!(self.read_state_letter(proc_directory), Some(b'S' | b'Z') | None)
    }

    pub(super) fn read_state(
        &mut self,
        proc_directory: &OwnedFd,
        id: (u32, u32),
        has_virtual_timers: bool,
    ) -> ThreadState {
        let function = self.read_wait_function(proc_directory);
        let name = function.as_ref().and_then(|text| text.split(|&byte| byte == 0).next());
        // A thread that has not run is either in the same sleep or runnable.
        if name.is_some() && !self.is_active {
            return ThreadState::Blocked;
        }
        if name.is_some_and(|name| WAIT_FUNCTIONS.contains(&name)) {
            self.short_sleep_count = 0;
            return ThreadState::Blocked;
        }
        match self.read_state_letter(proc_directory) {
            Some(letter @ (b'S' | b'Z')) => self.is_zombie = letter == b'Z',
            _ => return ThreadState::Awake,
        }
        let is_blocked = !self.is_active
            || has_virtual_timers && name.is_some()
            || self.is_blocked(proc_directory, id, has_virtual_timers);
        if is_blocked { ThreadState::Blocked } else { ThreadState::Pausing }
    }

    /// The kernel returns `syscall` only once the thread has left its CPU and its run queue.
    fn is_blocked(
        &mut self,
        proc_directory: &OwnedFd,
        (pid, tid): (u32, u32),
        has_virtual_timers: bool,
    ) -> bool {
        let format_path = |name| format!("{pid}/task/{tid}/{name}");
        let file = match &self.syscall {
            Some(file) => Ok(file),
            None => ProcFile::open(proc_directory, format_path("syscall"))
                .map(|file| &*self.syscall.insert(file)),
        };
        let text = match file.and_then(|file| file.read_prefix(proc_directory)) {
            Ok(text) if !text.starts_with(b"running") => text,
            // The worker may not trace this process, so the thread must outlast any short sleep.
            Err(Errno::ACCESS | Errno::PERM) => {
                warn_about_untraced_process();
                return self.changed_at.elapsed() >= UNTRACED_SLEEP_DURATION;
            }
            _ => return false,
        };
        let is_short_sleep = |address| {
            let mut timespec = [0; TIMESPEC_BYTES];
            let memory = open_file(proc_directory, &format_path("mem"));
            memory.and_then(|memory| pread(memory, &mut timespec, address)).is_ok()
                && is_short_duration(timespec)
        };
        if has_virtual_timers
            || !find_duration_address(&String::from_utf8_lossy(&text)).is_some_and(is_short_sleep)
        {
            self.short_sleep_count = 0;
            return true;
        }
        if std::mem::replace(&mut self.short_sleep_counters, self.counters) != self.counters {
            self.short_sleep_count = self.short_sleep_count.saturating_add(1);
        }
        self.short_sleep_count >= POLLER_SLEEP_COUNT
    }
}

fn warn_about_untraced_process() {
    static WARNING: Once = Once::new();
    WARNING.call_once(|| {
        tracing::warn!(
            "cannot trace a sandboxed process, so its threads count as idle only after \
             {UNTRACED_SLEEP_DURATION:?} of sleep; give a worker that is root CAP_SYS_PTRACE, and keep \
             the service dumpable"
        );
    });
}
