//! Keeps the memory of a node that runs for weeks flat under glibc's allocator. See
//! `journal/log-memory.md` and `journal/soak.md`.
#![allow(unsafe_code)]

use std::time::Duration;

const TRIM_INTERVAL: Duration = Duration::from_secs(10);

/// Sizes in bytes that glibc would otherwise raise after the first large `free`.
pub struct Thresholds {
    /// An allocation of this size is a mapping of its own.
    pub mmap_bytes: i32,
    /// This much free space at the end of an arena is returned to the kernel.
    pub trim_bytes: i32,
    /// An arena grows by this much more than it needs.
    pub padding_bytes: i32,
}

/// Fixes the thresholds of the whole process.
pub fn set_thresholds(thresholds: &Thresholds) {
    #[cfg(target_env = "gnu")]
    for (parameter, byte_count) in [
        (libc::M_MMAP_THRESHOLD, thresholds.mmap_bytes),
        (libc::M_TRIM_THRESHOLD, thresholds.trim_bytes),
        (libc::M_TOP_PAD, thresholds.padding_bytes),
    ] {
        // SAFETY: the call has no pointer arguments, and changes only later allocation decisions.
        unsafe { libc::mallopt(parameter, byte_count) };
    }
}

/// Limits the arenas of the threads that start later. Trimming spares the end of an arena, and by
/// default every thread that overlaps with all earlier ones adds one, up to eight per core.
pub fn limit_arena_count(arena_count: i32) {
    #[cfg(target_env = "gnu")]
    // SAFETY: the call has no pointer arguments, and changes only later allocation decisions.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, arena_count)
    };
}

/// Returns free pages to the kernel, and never ends. By itself glibc frees only the end of an arena,
/// so every arena that a thread has ever used stays near its peak.
pub async fn run_trimming() {
    loop {
        tokio::time::sleep(TRIM_INTERVAL).await;
        #[cfg(target_env = "gnu")]
        // SAFETY: the call has no pointer arguments, and touches only free memory.
        let _ = tokio::task::spawn_blocking(|| unsafe { libc::malloc_trim(0) }).await;
    }
}
