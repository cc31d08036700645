//! The duties of PID 1, for a node that is a container's entry point.
//!
//! The orphans of a sandbox become children of PID 1. A node cannot reap them without taking the exit
//! statuses of its own children, so it runs as the child of a process that does nothing else.

use std::process::{Command, ExitCode};

use anyhow::Context;
use rustix::process::{Pid, Signal, WaitOptions, kill_process, wait};
use tokio::signal::unix::{SignalKind, signal};

/// A shell's convention for a process that a signal ended.
const SIGNAL_STATUS_OFFSET: i32 = 128;

/// Runs this process's command line in a child, and returns the child's status.
#[tokio::main(flavor = "current_thread")]
pub async fn run_as_child() -> anyhow::Result<ExitCode> {
    let mut child_exits = signal(SignalKind::child())?;
    let mut terminations = signal(SignalKind::terminate())?;
    let mut interrupts = signal(SignalKind::interrupt())?;
    let child = Command::new(std::env::current_exe()?).args(std::env::args_os().skip(1)).spawn();
    let child_pid = Pid::from_child(&child.context("cannot start the node below PID 1")?);
    loop {
        while let Some((pid, status)) = wait(WaitOptions::NOHANG)? {
            if pid == child_pid {
                let signal_status = status.terminating_signal().map(|it| it + SIGNAL_STATUS_OFFSET);
                let code = status.exit_status().or(signal_status).unwrap_or(1);
                return Ok(ExitCode::from(code as u8));
            }
        }
        tokio::select! {
            _ = child_exits.recv() => {}
            _ = terminations.recv() => kill_process(child_pid, Signal::TERM)?,
            _ = interrupts.recv() => kill_process(child_pid, Signal::INT)?,
        }
    }
}
