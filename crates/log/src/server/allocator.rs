//! Keeps a log node's memory flat. See `journal/log-memory.md`.
#![allow(unsafe_code)]

use std::time::Duration;

const TRIM_INTERVAL: Duration = Duration::from_secs(10);

/// Makes glibc return large buffers to the kernel. By default it raises both thresholds after the
/// first large `free`.
pub(super) fn fix_allocator_thresholds() {
    #[cfg(target_env = "gnu")]
    for (parameter, byte_count) in
        [(libc::M_MMAP_THRESHOLD, 2 << 20), (libc::M_TRIM_THRESHOLD, 8 << 20)]
    {
        // SAFETY: the call has no pointer arguments, and changes only later allocation decisions.
        unsafe { libc::mallopt(parameter, byte_count) };
    }
}

/// Returns free pages to the kernel. By itself glibc frees only the end of an arena, so every arena
/// that a blocking thread has ever used stays near its peak.
pub(super) async fn run_trimming() {
    loop {
        tokio::time::sleep(TRIM_INTERVAL).await;
        #[cfg(target_env = "gnu")]
        // SAFETY: the call has no pointer arguments, and touches only free memory.
        let _ = tokio::task::spawn_blocking(|| unsafe { libc::malloc_trim(0) }).await;
    }
}
