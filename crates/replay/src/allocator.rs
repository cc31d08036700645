//! The worker's allocator settings.

use shadowtee_allocator::Thresholds;

/// `mmap_bytes` is above a chunk of the log, and below the 16 MiB buffer of a FUSE thread.
///
/// By default, freeing the first FUSE thread's buffer raises that size. Each later buffer is then
/// zeroed in a per-thread arena, which keeps it resident, and the worker grows by 16 MiB for every
/// thread of every overlay.
///
/// `trim_bytes` is what each arena can keep of a burst, since periodic trimming spares an arena's
/// end. See `journal/soak.md`.
pub(crate) const THRESHOLDS: Thresholds =
    Thresholds { mmap_bytes: 8 << 20, trim_bytes: 2 << 20, padding_bytes: 1 << 20 };
