//! Finds and signals the descendants of a process that a test started.

use std::fs;
use std::os::fd::OwnedFd;
use std::process::Child;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

/// Kills its process when a test fails.
pub struct ChildGuard(pub Child);

impl Drop for ChildGuard {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// A process, held by a pidfd so that a reused PID is never signalled.
pub struct ProcessHandle {
    /// The process ID.
    pub pid: u32,
    /// The arguments, each followed by a space.
    pub command_line: String,
    pidfd: OwnedFd,
}

impl ProcessHandle {
    fn open(pid: u32) -> Option<Self> {
        let pidfd = pidfd_open(Pid::from_raw(pid as i32)?, PidfdFlags::empty()).ok()?;
        let command_line =
            fs::read_to_string(format!("/proc/{pid}/cmdline")).ok()?.replace('\0', " ");
        Some(Self { pid, command_line, pidfd })
    }

    /// Sends `signal`. Panics if the process is gone.
    pub fn send_signal(&self, signal: Signal) {
        assert!(self.try_send_signal(signal), "{} is gone", self.command_line);
    }

    /// Sends `signal`. Returns false if the process is gone.
    pub fn try_send_signal(&self, signal: Signal) -> bool {
        pidfd_send_signal(&self.pidfd, signal).is_ok()
    }

    /// Whether the process has exited.
    pub fn has_exited(&self) -> bool {
        poll(&mut [PollFd::new(&self.pidfd, PollFlags::IN)], Some(&Timespec::default())).unwrap()
            > 0
    }
}

/// Returns the process with `root_pid`, then its descendants.
pub fn list_process_tree(root_pid: u32) -> Vec<ProcessHandle> {
    let mut tree: Vec<_> = ProcessHandle::open(root_pid).into_iter().collect();
    let mut index = 0;
    while let Some(parent) = tree.get(index) {
        let tasks =
            fs::read_dir(format!("/proc/{}/task", parent.pid)).into_iter().flatten().flatten();
        let children: String =
            tasks.flat_map(|task| fs::read_to_string(task.path().join("children"))).collect();
        tree.extend(
            children.split_whitespace().filter_map(|pid| ProcessHandle::open(pid.parse().ok()?)),
        );
        index += 1;
    }
    tree
}

/// Returns the first process in the tree of `root_pid` whose command line has `command_prefix`.
pub fn find_process(root_pid: u32, command_prefix: &str) -> Option<ProcessHandle> {
    list_process_tree(root_pid)
        .into_iter()
        .find(|process| process.command_line.starts_with(command_prefix))
}
