//! The host identity of sandboxed processes.

use rustix::process::{getegid, geteuid};

/// `nobody` and `nogroup`.
const UNPRIVILEGED_ID: u32 = 65534;

/// A host user and group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SandboxUser {
    /// The user ID.
    pub uid: u32,
    /// The group ID.
    pub gid: u32,
}

/// Returns the host identity of sandboxed processes: the caller's, or `nobody` if that is root.
pub fn get_sandbox_user() -> SandboxUser {
    if geteuid().is_root() {
        SandboxUser { uid: UNPRIVILEGED_ID, gid: UNPRIVILEGED_ID }
    } else {
        SandboxUser { uid: geteuid().as_raw(), gid: getegid().as_raw() }
    }
}
