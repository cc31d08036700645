//! Finds a process of a tree by the PID that it sees itself.

use std::fs::File;
use std::io::{self, Read};
use std::os::fd::OwnedFd;
use std::sync::Arc;

use super::ProcessTree;
use super::proc_file::{list_ids, open_file};

/// The processes of one [`Process`](crate::Process), for
/// [`Sandbox::watch_process_in`](crate::Sandbox::watch_process_in). Clones are cheap.
#[derive(Clone)]
pub struct ProcessTable {
    /// Of the tree's outer PID namespace.
    proc_directory: Arc<OwnedFd>,
}

impl ProcessTable {
    pub(crate) fn new(proc_directory: Arc<OwnedFd>) -> Self {
        Self { proc_directory }
    }

    pub(crate) fn find_process(&self, inner_pid: u32) -> io::Result<ProcessTree> {
        let pids = list_ids(&open_file(&self.proc_directory, ".")?)?;
        // Callers look for a process that has just started.
        let pid = pids.into_iter().rfind(|&pid| self.read_inner_pid(pid) == Some(inner_pid));
        Ok(ProcessTree::for_process(
            self.proc_directory.clone(),
            pid.ok_or(io::ErrorKind::NotFound)?,
        ))
    }

    fn read_inner_pid(&self, pid: u32) -> Option<u32> {
        let mut status = Vec::new();
        let mut file = File::from(open_file(&self.proc_directory, &format!("{pid}/status")).ok()?);
        file.read_to_end(&mut status).ok()?;
        let status = String::from_utf8_lossy(&status);
        let pids = status.lines().find_map(|line| line.strip_prefix("NSpid:"))?;
        pids.split_whitespace().nth(1)?.parse().ok()
    }
}
