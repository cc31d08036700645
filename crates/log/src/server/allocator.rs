//! Keeps a log node's memory flat. See `journal/log-index.md`.

/// Makes glibc return large buffers to the kernel.
///
/// By default it raises both thresholds after the first large `free`. Each thread that then writes an
/// index span or serves a read leaves several MiB in its own arena.
#[allow(unsafe_code)]
pub(super) fn fix_allocator_thresholds() {
    #[cfg(target_env = "gnu")]
    for (parameter, byte_count) in
        [(libc::M_MMAP_THRESHOLD, 2 << 20), (libc::M_TRIM_THRESHOLD, 8 << 20)]
    {
        // SAFETY: the call has no pointer arguments, and changes only later allocation decisions.
        unsafe { libc::mallopt(parameter, byte_count) };
    }
}
