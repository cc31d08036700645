//! Reads the scheduler state of one process tree from the `/proc` of its outer PID namespace.

use std::collections::BTreeMap;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::sync::{LazyLock, Once};
use std::time::Instant;

use rustix::fs::{AtFlags, Mode, OFlags, RawDir, SeekFrom, openat, seek, statat};
use rustix::io::{Errno, Result, pread};
use rustix::process::{Resource, getrlimit};
use tokio::sync::{Semaphore, SemaphorePermit};

use super::short_sleep::{
    POLLER_SLEEP_COUNT, TIMESPEC_BYTES, UNTRACED_SLEEP_DURATION, find_duration_address,
    is_short_duration,
};

/// One permit for each descriptor that stays open, in all sandboxes together. Further files are opened
/// for each read, so services with many threads cannot exhaust the worker's descriptors.
static DESCRIPTOR_PERMITS: LazyLock<Semaphore> = LazyLock::new(|| {
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    Semaphore::new((limit / 4).min(MAX_OPEN_DESCRIPTOR_COUNT) as usize)
});
/// The kernel keeps a page for each.
const MAX_OPEN_DESCRIPTOR_COUNT: u64 = 16_384;
/// The directory offset in `/proc` at which the processes follow the kernel's own entries.
const FIRST_PROCESS_OFFSET: u64 = 256;
/// `.` and `..`, which a `task` directory's link count includes.
const BASE_LINK_COUNT: usize = 2;
/// Holds `schedstat`, `stat` up to the state, and `syscall` up to the third argument.
const PREFIX_BYTES: usize = 64;

/// A process ID and a thread ID.
type ThreadId = (u32, u32);

pub(crate) struct ProcessTree {
    proc_directory: OwnedFd,
    /// The processes up to this ID are bubblewrap's and the tracer. They only act on behalf of a
    /// thread that is stopped or has ended.
    last_helper_pid: u32,
    threads: BTreeMap<ThreadId, Thread>,
    last_busy_thread: Option<ThreadId>,
}

struct Thread {
    stat: ProcFile,
    schedstat: ProcFile,
    /// The text of `schedstat`: run time, wait time and the number of time slices.
    counters: [u8; PREFIX_BYTES],
    /// When `counters` was first read with its value.
    changed_at: Instant,
    /// Whether it has run since the tree was last idle.
    is_active: bool,
    /// How many different short sleeps in a row the checks have found it in.
    short_sleep_count: u32,
    /// `counters` during the last of them.
    short_sleep_counters: [u8; PREFIX_BYTES],
}

struct ProcFile {
    path: String,
    descriptor: Option<(OwnedFd, SemaphorePermit<'static>)>,
}

impl ProcessTree {
    pub(crate) fn new(proc_directory: OwnedFd, is_traced: bool) -> Self {
        let last_helper_pid = 2 + u32::from(is_traced);
        Self { proc_directory, last_helper_pid, threads: BTreeMap::new(), last_busy_thread: None }
    }

    /// Saves a full pass while one thread does a long piece of work.
    pub(super) fn is_last_busy_thread_awake(&mut self) -> bool {
        let thread = self.last_busy_thread.and_then(|id| self.threads.get(&id));
        let is_awake =
            thread.is_some_and(|thread| thread.is_asleep(&self.proc_directory) == Ok(false));
        self.last_busy_thread.take_if(|_| !is_awake);
        is_awake
    }

    /// Starts a snapshot. Returns false if threads are being created or are ending.
    pub(super) fn record_counters(&mut self) -> bool {
        // The list is checked after the counters are read: a thread that creates another one later
        // changes its own counters. The second attempt has an updated list.
        for _ in 0..2 {
            let mut ended_threads = Vec::new();
            for (&id, thread) in &mut self.threads {
                match thread.schedstat.read_prefix(&self.proc_directory) {
                    Ok(counters) if counters == thread.counters => {}
                    Ok(counters) => {
                        (thread.counters, thread.changed_at) = (counters, Instant::now());
                        thread.is_active = true;
                    }
                    Err(_) => ended_threads.push(id),
                }
            }
            for id in ended_threads {
                self.threads.remove(&id);
            }
            if self.add_new_threads() == Ok(false) {
                return true;
            }
        }
        false
    }

    pub(super) fn are_threads_asleep(&mut self) -> bool {
        for (&id, thread) in &self.threads {
            if thread.is_asleep(&self.proc_directory) != Ok(true) {
                self.last_busy_thread = Some(id);
                return false;
            }
        }
        true
    }

    /// Returns false if an active thread is still on a CPU or a run queue, or is in a short sleep.
    pub(super) fn are_active_threads_blocked(&mut self) -> bool {
        let mut are_blocked = true;
        for (&(pid, tid), thread) in self.threads.iter_mut().filter(|(_, thread)| thread.is_active)
        {
            are_blocked &= thread.is_blocked(&self.proc_directory, &format!("{pid}/task/{tid}"));
        }
        are_blocked
    }

    pub(super) fn are_counters_unchanged(&self) -> bool {
        for thread in self.threads.values() {
            if thread.schedstat.read_prefix(&self.proc_directory) != Ok(thread.counters) {
                return false;
            }
        }
        true
    }

    pub(super) fn mark_idle(&mut self) {
        self.threads.values_mut().for_each(|thread| thread.is_active = false);
    }

    /// Returns whether there were any.
    fn add_new_threads(&mut self) -> Result<bool> {
        seek(&self.proc_directory, SeekFrom::Start(FIRST_PROCESS_OFFSET))?;
        let mut pids = list_ids(&self.proc_directory)?;
        // Until the command runs, the helpers' own work is what keeps the tree busy.
        if pids.iter().any(|&pid| pid > self.last_helper_pid) {
            pids.retain(|&pid| pid > self.last_helper_pid);
            self.threads.retain(|&(pid, _), _| pid > self.last_helper_pid);
        }
        let mut has_new_threads = false;
        for pid in pids {
            let path = format!("{pid}/task");
            let link_count = statat(&self.proc_directory, &path, AtFlags::empty())?.st_nlink;
            let known_count = self.threads.range((pid, 0)..=(pid, u32::MAX)).count();
            // A process that has just ended has no threads, and may have left a child.
            if known_count > 0 && link_count as usize == BASE_LINK_COUNT + known_count {
                continue;
            }
            has_new_threads = true;
            for tid in list_ids(&open_file(&self.proc_directory, &path)?)? {
                if !self.threads.contains_key(&(pid, tid)) {
                    let thread = self.open_thread(&format!("{path}/{tid}"))?;
                    self.threads.insert((pid, tid), thread);
                }
            }
        }
        Ok(has_new_threads)
    }

    fn open_thread(&self, directory: &str) -> Result<Thread> {
        Ok(Thread {
            stat: ProcFile::open(&self.proc_directory, format!("{directory}/stat"))?,
            schedstat: ProcFile::open(&self.proc_directory, format!("{directory}/schedstat"))?,
            counters: [0; PREFIX_BYTES],
            changed_at: Instant::now(),
            is_active: true,
            short_sleep_count: 0,
            short_sleep_counters: [0; PREFIX_BYTES],
        })
    }
}

impl Thread {
    /// A thread that runs, waits for a CPU, for a disk or for the tracer, or is stopped, is not.
    fn is_asleep(&self, proc_directory: &OwnedFd) -> Result<bool> {
        let text = self.stat.read_prefix(proc_directory)?;
        // The state follows the name, which may contain parentheses. Later fields contain none.
        let name_end = text.iter().rposition(|&byte| byte == b')').ok_or(Errno::INVAL)?;
        Ok(matches!(text.get(name_end + 2), Some(b'S' | b'Z')))
    }

    /// The kernel returns `syscall` only once the thread has left its CPU and its run queue.
    fn is_blocked(&mut self, proc_directory: &OwnedFd, directory: &str) -> bool {
        let file = ProcFile { path: format!("{directory}/syscall"), descriptor: None };
        let text = match file.read_prefix(proc_directory) {
            Ok(text) if !text.starts_with(b"running") => text,
            // The worker may not trace this process, so the thread must outlast any short sleep.
            Err(Errno::ACCESS | Errno::PERM) => {
                warn_about_untraced_process();
                return self.changed_at.elapsed() >= UNTRACED_SLEEP_DURATION
                    && self.is_asleep(proc_directory) == Ok(true);
            }
            _ => return false,
        };
        let is_short_sleep = |address| {
            let mut timespec = [0; TIMESPEC_BYTES];
            let memory = open_file(proc_directory, &format!("{directory}/mem"));
            memory.and_then(|memory| pread(memory, &mut timespec, address)).is_ok()
                && is_short_duration(timespec)
        };
        if !find_duration_address(&String::from_utf8_lossy(&text)).is_some_and(is_short_sleep) {
            self.short_sleep_count = 0;
            return true;
        }
        if std::mem::replace(&mut self.short_sleep_counters, self.counters) != self.counters {
            self.short_sleep_count = self.short_sleep_count.saturating_add(1);
        }
        self.short_sleep_count >= POLLER_SLEEP_COUNT
    }
}

impl ProcFile {
    fn open(proc_directory: &OwnedFd, path: String) -> Result<Self> {
        let descriptor = match DESCRIPTOR_PERMITS.try_acquire() {
            Ok(permit) => Some((open_file(proc_directory, &path)?, permit)),
            Err(_) => None,
        };
        Ok(Self { path, descriptor })
    }

    fn read_prefix(&self, proc_directory: &OwnedFd) -> Result<[u8; PREFIX_BYTES]> {
        let mut text = [0; PREFIX_BYTES];
        match &self.descriptor {
            Some((descriptor, _)) => pread(descriptor, &mut text, 0),
            None => pread(open_file(proc_directory, &self.path)?, &mut text, 0),
        }?;
        Ok(text)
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

fn open_file(directory: &OwnedFd, path: &str) -> Result<OwnedFd> {
    openat(directory, path, OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty())
}

/// Returns the numeric names in `directory`, from its current offset.
fn list_ids(directory: &OwnedFd) -> Result<Vec<u32>> {
    let mut buffer = [MaybeUninit::uninit(); 4096];
    let (mut entries, mut ids) = (RawDir::new(directory, &mut buffer), Vec::new());
    while let Some(entry) = entries.next() {
        ids.extend(entry?.file_name().to_str().ok().and_then(|name| name.parse::<u32>().ok()));
    }
    Ok(ids)
}
