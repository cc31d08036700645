//! Reads the scheduler state of one process tree from the `/proc` of its outer PID namespace.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::fs::{AtFlags, statat};
use rustix::io::{Errno, Result};

use super::proc_file::{list_ids, list_process_ids, open_file};
use super::thread::{Thread, ThreadState};
use crate::clock::TreeTimers;

/// `.` and `..`, which a `task` directory's link count includes.
const BASE_LINK_COUNT: usize = 2;
/// A snapshot starts with the stored counters of a thread that has been inactive for this many idle checks. That
/// saves a reading in each check, and costs a further check when the thread runs.
const DORMANT_CHECK_COUNT: usize = 128;

/// A process ID and a thread ID.
type ThreadId = (u32, u32);

pub(crate) struct ProcessTree {
    proc_directory: Arc<OwnedFd>,
    members: Members,
    /// Present if the timers are virtual.
    timers: Option<Arc<TreeTimers>>,
    /// The tracer's count of started and ended threads before `threads` was compared with the kernel's list.
    listed_event_count: Option<u64>,
    /// The threads of lower process IDs are not read. With virtual timers, those are the tracer and
    /// bubblewrap until a thread starts or ends. Any other work of the tracer shows as a stopped thread or a
    /// due deadline.
    first_checked_pid: u32,
    threads: BTreeMap<ThreadId, Thread>,
    /// Whether no thread can have started or ended since `threads` was compared with the kernel's list.
    is_list_current: bool,
    last_busy_thread: Option<ThreadId>,
    /// Whether its owner waits for the command's exit.
    pub(crate) is_awaited: Arc<AtomicBool>,
}

enum Members {
    /// All processes except bubblewrap's two, which only wait for the command. The tracer is among
    /// them, because a parent learns of its child's exit only after the tracer has.
    Namespace { bubblewrap_pids: [u32; 2] },
    /// One process without its children, or `None` once it has ended.
    Process(Option<u32>),
}

impl ProcessTree {
    pub(crate) fn for_namespace(
        proc_directory: Arc<OwnedFd>,
        is_traced: bool,
        timers: Option<Arc<TreeTimers>>,
    ) -> Self {
        let members =
            Members::Namespace { bubblewrap_pids: if is_traced { [2, 3] } else { [1, 2] } };
        Self::new(proc_directory, members, timers)
    }

    pub(crate) fn for_process(proc_directory: Arc<OwnedFd>, pid: u32) -> Self {
        Self::new(proc_directory, Members::Process(Some(pid)), None)
    }

    fn new(
        proc_directory: Arc<OwnedFd>,
        members: Members,
        timers: Option<Arc<TreeTimers>>,
    ) -> Self {
        Self {
            proc_directory,
            members,
            timers,
            listed_event_count: None,
            first_checked_pid: 0,
            threads: BTreeMap::new(),
            is_list_current: false,
            last_busy_thread: None,
            is_awaited: Arc::default(),
        }
    }

    /// Saves a full pass while one thread does a long piece of work.
    pub(super) fn is_last_busy_thread_awake(&mut self) -> bool {
        let thread = self.last_busy_thread.and_then(|id| self.threads.get(&id));
        let is_awake = thread.is_some_and(|thread| thread.is_awake(&self.proc_directory));
        self.last_busy_thread.take_if(|_| !is_awake);
        is_awake
    }

    /// Starts a snapshot. Returns false if a thread is still on a CPU, or threads are being created or are ending.
    pub(super) fn record_counters(&mut self) -> bool {
        // The list is checked after the counters are read: a thread that creates another one later
        // changes its own counters. The second attempt has an updated list.
        for _ in 0..2 {
            self.threads.retain(|&(pid, _), thread| {
                let is_alive = pid < self.first_checked_pid
                    || self.is_list_current && thread.inactive_count >= DORMANT_CHECK_COUNT
                    || thread.record_counters(&self.proc_directory).is_ok();
                self.is_list_current &= is_alive && (self.timers.is_some() || !thread.is_active);
                is_alive
            });
            // Stolen time is subtracted from the run time, so the rest of a time slice may change no counter.
            if !self.are_selected_threads_blocked(|thread| !thread.has_left_cpu) {
                return false;
            }
            let event_count = self.timers.as_deref().map(TreeTimers::get_thread_event_count);
            self.is_list_current &= event_count == self.listed_event_count;
            if self.is_list_current {
                return !self.is_ending();
            }
            let has_all_counters = std::mem::take(&mut self.first_checked_pid) == 0;
            if self.add_new_threads() == Ok(false) && has_all_counters {
                (self.is_list_current, self.listed_event_count) = (true, event_count);
                return !self.is_ending();
            }
        }
        false
    }

    /// A command's exit is an effect, so with virtual timers its tree is busy until the owner has seen that.
    fn is_ending(&self) -> bool {
        let Members::Namespace { bubblewrap_pids } = self.members else { return false };
        self.timers.is_some()
            && self.is_awaited.load(Ordering::Relaxed)
            && self.threads.keys().all(|&(pid, _)| pid <= bubblewrap_pids[1])
    }

    /// Returns false if a thread is awake, is still on a CPU or a run queue, or is in a short sleep.
    pub(super) fn are_threads_blocked(&mut self) -> bool {
        if !self.are_selected_threads_blocked(|_| true) {
            return false;
        }
        // The tracer or bubblewrap may be about to reap it.
        if self.first_checked_pid > 0 && self.has_zombie() {
            self.first_checked_pid = 0;
            return false;
        }
        true
    }

    fn are_selected_threads_blocked(&mut self, is_selected: impl Fn(&Thread) -> bool) -> bool {
        let (has_virtual_timers, mut are_blocked) = (self.timers.is_some(), true);
        // The active threads are the likeliest to be awake.
        for is_active in [true, false] {
            let threads = (self.threads.range_mut((self.first_checked_pid, 0)..))
                .filter(|(_, thread)| thread.is_active == is_active && is_selected(thread));
            for (&id, thread) in threads {
                match thread.read_state(&self.proc_directory, id, has_virtual_timers) {
                    ThreadState::Blocked => thread.has_left_cpu = true,
                    // Each check must count the short sleeps of all threads.
                    ThreadState::Pausing => are_blocked = false,
                    ThreadState::Awake => {
                        (self.last_busy_thread, thread.inactive_count) = (Some(id), 0);
                        return false;
                    }
                }
            }
        }
        are_blocked
    }

    fn has_zombie(&self) -> bool {
        self.threads.values().any(|thread| thread.is_zombie)
    }

    pub(super) fn are_counters_unchanged(&mut self) -> bool {
        // One pass finds all dormant threads that have run.
        let threads = self.threads.range_mut((self.first_checked_pid, 0)..);
        threads.fold(true, |all, (_, thread)| {
            all & thread.are_counters_unchanged(&self.proc_directory)
        })
    }

    pub(super) fn mark_idle(&mut self) {
        self.threads.values_mut().for_each(Thread::mark_idle);
        if let Members::Namespace { bubblewrap_pids: [_, last_helper_pid] } = self.members
            && self.timers.is_some()
            && self.threads.last_key_value().is_some_and(|(&(pid, _), _)| pid > last_helper_pid)
            && !self.has_zombie()
        {
            self.first_checked_pid = last_helper_pid + 1;
        }
    }

    /// Returns the resident bytes of its processes that no file backs. A page that they share counts for each.
    pub(super) fn measure_memory(&self) -> u64 {
        let pids = match self.members {
            Members::Namespace { .. } => list_process_ids(&self.proc_directory).unwrap_or_default(),
            Members::Process(pid) => Vec::from_iter(pid),
        };
        let count_pages = |pid| {
            let file = open_file(&self.proc_directory, &format!("{pid}/statm")).ok()?;
            let text = std::io::read_to_string(std::fs::File::from(file)).ok()?;
            let mut counts = text.split(' ').skip(1).map_while(|count| count.parse::<u64>().ok());
            let (resident_count, file_count) = (counts.next()?, counts.next()?);
            resident_count.checked_sub(file_count)
        };
        pids.into_iter().filter_map(count_pages).sum::<u64>() * rustix::param::page_size() as u64
    }

    fn list_processes(&mut self) -> Result<Vec<u32>> {
        let bubblewrap_pids = match &mut self.members {
            Members::Namespace { bubblewrap_pids } => *bubblewrap_pids,
            Members::Process(pid) => {
                pid.take_if(|pid| {
                    self.threads.is_empty()
                        && statat(&self.proc_directory, pid.to_string(), AtFlags::empty()).err()
                            == Some(Errno::NOENT)
                });
                return Ok(Vec::from_iter(*pid));
            }
        };
        let mut pids = list_process_ids(&self.proc_directory)?;
        // Until the command runs, bubblewrap's own work is what keeps the tree busy.
        // With virtual timers, it must also have passed on the command's exit.
        if self.timers.is_none() && pids.iter().any(|&pid| pid > bubblewrap_pids[1]) {
            pids.retain(|pid| !bubblewrap_pids.contains(pid));
            self.threads.retain(|(pid, _), _| !bubblewrap_pids.contains(pid));
        }
        Ok(pids)
    }

    /// Returns whether there were any.
    fn add_new_threads(&mut self) -> Result<bool> {
        let mut has_new_threads = false;
        for pid in self.list_processes()? {
            let path = format!("{pid}/task");
            let link_count = statat(&self.proc_directory, &path, AtFlags::empty())?.st_nlink;
            let known_count = self.threads.range((pid, 0)..=(pid, u32::MAX)).count();
            // A process that has just ended has no threads, and may have left a child.
            if known_count > 0 && link_count as usize == BASE_LINK_COUNT + known_count {
                continue;
            }
            has_new_threads = true;
            for tid in list_ids(&open_file(&self.proc_directory, &path)?)? {
                if let Entry::Vacant(entry) = self.threads.entry((pid, tid)) {
                    entry.insert(Thread::open(&self.proc_directory, &format!("{path}/{tid}"))?);
                }
            }
        }
        Ok(has_new_threads)
    }
}

#[cfg(test)]
mod tests {
    use std::fs::{self, File};

    use super::*;

    #[test]
    fn a_thread_that_falls_asleep_during_a_snapshot_is_busy_although_its_counters_are_unchanged() {
        let directory = tempfile::tempdir().unwrap();
        let write_state = |letter: &str, function: &str, syscall: &str| {
            let stat = format!("7 (service) {letter} 1");
            let files = [
                ("stat", &*stat),
                ("wchan", function),
                ("syscall", syscall),
                ("schedstat", "9 9 9"),
            ];
            for (name, text) in files {
                fs::write(directory.path().join("7/task/7").join(name), text).unwrap();
            }
        };
        fs::create_dir_all(directory.path().join("7/task/7")).unwrap();
        write_state("R", "0", "running");
        let proc_directory = Arc::new(File::open(directory.path()).unwrap().into());
        // A directory's link count depends on the file system, so the tree does not list its threads.
        let mut tree = ProcessTree::new(proc_directory, Members::Process(None), None);
        tree.threads.insert((7, 7), Thread::open(&tree.proc_directory, "7/task/7").unwrap());
        let mut is_idle = || {
            let has_started = tree.record_counters();
            write_state("S", "ep_poll", "232 0x3 0x0 0x1");
            has_started && tree.are_threads_blocked() && tree.are_counters_unchanged()
        };
        assert!(!is_idle());
        assert!(is_idle());
    }
}
