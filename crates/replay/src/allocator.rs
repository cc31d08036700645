//! Tunes glibc's allocator for a worker that runs for weeks.

/// Above a chunk of the log, and below the 16 MiB buffer of a FUSE thread.
const MMAP_THRESHOLD_BYTES: i32 = 8 << 20;
const TRIM_THRESHOLD_BYTES: i32 = 16 << 20;
const GROWTH_STEP_BYTES: i32 = 1 << 20;

/// Fixes the size from which an allocation is a mapping of its own.
///
/// By default, freeing the first FUSE thread's buffer raises that size. Each later buffer is then
/// zeroed in a per-thread arena, which keeps it resident, and the worker grows by 16 MiB for every
/// thread of every overlay. See `journal/soak.md`.
#[allow(unsafe_code)]
pub(crate) fn configure_allocator() {
    for (parameter, value) in [
        (libc::M_MMAP_THRESHOLD, MMAP_THRESHOLD_BYTES),
        (libc::M_TRIM_THRESHOLD, TRIM_THRESHOLD_BYTES),
        (libc::M_TOP_PAD, GROWTH_STEP_BYTES),
    ] {
        // SAFETY: `mallopt` takes no pointer, and holds the allocator's lock while it stores a value.
        unsafe { libc::mallopt(parameter, value) };
    }
}
