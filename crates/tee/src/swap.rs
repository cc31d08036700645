//! Whether memory that is not locked can reach a disk.

use std::fs::read_to_string;
use std::path::Path;

const CGROUP_ROOT: &str = "/sys/fs/cgroup";

/// What a user can do about a process that [`can_swap`] and cannot lock its memory.
pub const SWAP_REMEDY: &str = "give it CAP_IPC_LOCK, LimitMEMLOCK=infinity or MemorySwapMax=0, or \
                               set capture.allow_swap = true if the swap is encrypted";

/// Whether the host has swap that this process's control groups let it use.
pub fn can_swap() -> bool {
    read_to_string("/proc/swaps").is_ok_and(|swaps| swaps.lines().count() > 1)
        && !is_swap_forbidden()
}

fn is_swap_forbidden() -> bool {
    let membership = read_to_string("/proc/self/cgroup").unwrap_or_default();
    let group = membership.lines().find_map(|line| line.strip_prefix("0::/")).unwrap_or_default();
    let forbids_swap = |group: &Path| {
        read_to_string(Path::new(CGROUP_ROOT).join(group).join("memory.swap.max"))
            .is_ok_and(|limit| limit.trim() == "0")
    };
    Path::new(group).ancestors().any(forbids_swap)
}
