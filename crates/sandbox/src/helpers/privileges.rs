//! Gives up root, and ties a helper's life to the worker's.

use rustix::process::{
    DumpableBehavior, Gid, Pid, Signal, Uid, geteuid, getppid, set_dumpable_behavior,
    set_parent_process_death_signal,
};
use rustix::thread::{set_thread_groups, set_thread_res_gid, set_thread_res_uid};

use super::WorkerSocket;
use crate::error::{Result, SandboxError, SetupContext};
use crate::get_sandbox_user;

/// Changes to the sandbox user if this process is root. Otherwise a sandboxed process would be
/// the host's uid 0 for file access.
pub(super) fn drop_root() -> Result<()> {
    if !geteuid().is_root() {
        return Ok(());
    }
    let user = get_sandbox_user();
    let (uid, gid) = (Uid::from_raw(user.uid), Gid::from_raw(user.gid));
    set_thread_groups(&[])
        .and_then(|()| set_thread_res_gid(gid, gid, gid))
        .and_then(|()| set_thread_res_uid(uid, uid, uid))
        .describe_with_fix(
            format_args!("change from root to uid {}", user.uid),
            "Run shadowtee as an ordinary user, or give it CAP_SETUID and CAP_SETGID",
        )
}

/// Lets this process write its own files in `/proc`, which a change of uid forbids.
pub(super) fn reclaim_proc_files() -> Result<()> {
    set_dumpable_behavior(DumpableBehavior::Dumpable).describe("make the process dumpable")
}

/// Asks for `SIGKILL` when the worker dies. A change of credentials cancels the request, so this
/// comes after the last one.
pub(super) fn bind_to_worker(worker: &WorkerSocket) -> Result<()> {
    set_parent_process_death_signal(Some(Signal::KILL)).describe("set the parent-death signal")?;
    let peer = rustix::net::sockopt::socket_peercred(&worker.0).describe("identify the worker")?;
    if Pid::as_raw(getppid()) != peer.pid.as_raw_pid() {
        return Err(SandboxError::Broken("the worker has exited".into()));
    }
    Ok(())
}
