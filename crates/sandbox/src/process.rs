//! A running process tree.

use std::io;
use std::os::fd::OwnedFd;
use std::process::ExitStatus;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::process::{Pid, Signal, kill_process};
use tokio::io::AsyncReadExt;
use tokio::net::unix::pipe;
use tokio::process::{Child, ChildStderr, ChildStdout};

use crate::SandboxError;
use crate::cgroup::Cgroup;
use crate::clock::TreeTimers;
use crate::helpers::{FORWARDED_SIGNALS, KILL_REQUEST_SIGNAL};
use crate::idle::{IdleWatch, ProcessTable};
use crate::image::Image;

const MAX_HELPER_OUTPUT_BYTES: u64 = 8192;
const HELPER_OUTPUT_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(1);

/// A command and all its descendants. They are killed when the command exits, when this handle is
/// dropped, and when the calling process dies.
///
/// The command blocks once a pipe is full, so read its output or drop the pipes.
pub struct Process {
    pub(crate) launcher: Child,
    pub(crate) stdin: Option<pipe::Sender>,
    pub(crate) fuse_device: Option<OwnedFd>,
    pub(crate) table: ProcessTable,
    pub(crate) _timers: Option<Arc<TreeTimers>>,
    pub(crate) idle_watch: Option<IdleWatch>,
    /// Shared with the watched tree.
    pub(crate) is_awaited: Arc<AtomicBool>,
    pub(crate) _image: Option<Arc<Image>>,
    pub(crate) _cgroup: Option<Cgroup>,
}

impl Process {
    /// Takes standard input, if `ProcessSpec::pipes_stdin` was set.
    pub fn take_stdin(&mut self) -> Option<pipe::Sender> {
        self.stdin.take()
    }

    /// Takes standard output.
    pub fn take_stdout(&mut self) -> Option<ChildStdout> {
        self.launcher.stdout.take()
    }

    /// Takes standard error.
    pub fn take_stderr(&mut self) -> Option<ChildStderr> {
        self.launcher.stderr.take()
    }

    /// Takes the `/dev/fuse` descriptor of a [`DataSource::Fuse`](crate::DataSource::Fuse). The
    /// command starts once it is served.
    pub fn take_fuse_device(&mut self) -> Option<OwnedFd> {
        self.fuse_device.take()
    }

    /// Returns a handle through which another sandbox can watch single processes of this tree.
    pub fn get_process_table(&self) -> ProcessTable {
        self.table.clone()
    }

    /// Sends `HUP`, `INT`, `QUIT` or `TERM` to the command, or `KILL` to the whole tree. Does nothing
    /// after [`wait`](Self::wait) has returned.
    pub fn send_signal(&self, signal: Signal) -> io::Result<()> {
        let signal = match signal {
            Signal::KILL => KILL_REQUEST_SIGNAL,
            _ if FORWARDED_SIGNALS.contains(&signal) => signal,
            _ => return Err(io::Error::other(format!("{signal:?} is not forwarded to a sandbox"))),
        };
        let pid = self.launcher.id().and_then(|id| Pid::from_raw(id as i32));
        Ok(pid.map_or(Ok(()), |pid| kill_process(pid, signal))?)
    }

    /// Waits until the whole tree has ended. A command that signal N killed has status 128 + N.
    /// Cancel safe.
    pub async fn wait(&mut self) -> io::Result<ExitStatus> {
        self.is_awaited.store(true, Ordering::Relaxed);
        let status = self.launcher.wait().await;
        self.idle_watch = None;
        status
    }

    /// Kills the whole tree and waits until it has ended.
    pub async fn kill(&mut self) -> io::Result<()> {
        self.send_signal(Signal::KILL)?;
        self.wait().await.map(drop)
    }

    /// Returns the start of a helper's standard error.
    pub(crate) async fn read_helper_output(&mut self) -> String {
        let mut output = Vec::new();
        if let Some(stderr) = self.take_stderr() {
            let mut stderr = stderr.take(MAX_HELPER_OUTPUT_BYTES);
            let _ =
                tokio::time::timeout(HELPER_OUTPUT_TIMEOUT, stderr.read_to_end(&mut output)).await;
        }
        String::from_utf8_lossy(&output).trim().into()
    }

    /// Replaces `error` with the helper's own account of why it did not start, if it gave one.
    pub(crate) async fn explain_helper_failure(mut self, error: SandboxError) -> SandboxError {
        match self.read_helper_output().await {
            output if output.is_empty() => error,
            output => SandboxError::Setup(format!("cannot start a sandboxed process: {output}")),
        }
    }
}
