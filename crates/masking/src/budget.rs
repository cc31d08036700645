//! Bounds the work on one capture.
//!
//! The budget belongs to the thread, because the decoders of other crates call back into this one
//! without a walker. Outside [`run_with_limits`] nothing is charged: a snapshot cannot drop a value.

use std::cell::Cell;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

use crate::error::Result;
use crate::{MAX_BODY_BYTES, MaskError};

/// The thread's CPU clock takes a system call, so it is read once for this many visited bytes.
const CLOCK_INTERVAL_BYTES: usize = 32 << 10;
/// What a step costs besides its bytes.
const STEP_BYTES: usize = 32;

/// What masking one capture may take. Past any limit, the capture is dropped as `masking_limit`.
#[derive(Clone, Copy, Debug)]
pub struct CaptureLimits {
    /// The output of every content coding of every body, part and message.
    pub max_decompressed_bytes: usize,
    /// Every part, embedded document and escaped text, and what masking adds to a value.
    pub max_nested_bytes: usize,
    /// The CPU time of the calling thread.
    pub max_cpu_time: Duration,
}

impl CaptureLimits {
    /// Admits an exchange with two bodies of [`MAX_BODY_BYTES`].
    pub const FULL: Self = Self {
        max_decompressed_bytes: 4 * MAX_BODY_BYTES,
        max_nested_bytes: MAX_BODY_BYTES,
        max_cpu_time: Duration::from_secs(20),
    };
}

#[derive(Clone, Copy)]
struct Budget {
    limits: CaptureLimits,
    decompressed_bytes: usize,
    /// The CPU time at the first reading of the clock.
    start_time: Option<Duration>,
    is_out_of_time: bool,
}

thread_local! {
    static BUDGET: Cell<Option<Budget>> = const { Cell::new(None) };
    /// The bytes that were visited since the clock was read.
    static UNTIMED_BYTES: Cell<usize> = const { Cell::new(0) };
}

/// Removes the thread's budget, also after a panic.
struct BudgetGuard;

impl Drop for BudgetGuard {
    fn drop(&mut self) {
        BUDGET.set(None);
    }
}

impl Budget {
    fn check_limits(self) -> Result<()> {
        let CaptureLimits { max_decompressed_bytes, max_cpu_time, .. } = self.limits;
        if self.decompressed_bytes > max_decompressed_bytes {
            let detail = format!("the decompressed data exceeds {max_decompressed_bytes} bytes");
            return Err(MaskError::over_limit(detail));
        }
        if self.is_out_of_time {
            let detail = format!("masking exceeds {max_cpu_time:?} of CPU time");
            return Err(MaskError::over_limit(detail));
        }
        Ok(())
    }
}

/// Runs `mask` with a budget. An exceeded limit is an error even if `mask` recovered from it.
pub(crate) fn run_with_limits<T>(
    limits: CaptureLimits,
    mask: impl FnOnce() -> Result<T>,
) -> Result<T> {
    let _guard = BudgetGuard;
    let budget = Budget { limits, decompressed_bytes: 0, start_time: None, is_out_of_time: false };
    BUDGET.set(Some(budget));
    UNTIMED_BYTES.set(0);
    let result = mask();
    update_budget(|_| {}).and(result)
}

fn update_budget(update: impl FnOnce(&mut Budget)) -> Result<()> {
    let Some(mut budget) = BUDGET.get() else { return Ok(()) };
    update(&mut budget);
    BUDGET.set(Some(budget));
    budget.check_limits()
}

/// Counts a step that visits `byte_count` bytes, and fails once the CPU time is used up.
#[inline]
pub(crate) fn count_step(byte_count: usize) -> Result<()> {
    UNTIMED_BYTES.set(UNTIMED_BYTES.get() + byte_count + STEP_BYTES);
    if UNTIMED_BYTES.get() < CLOCK_INTERVAL_BYTES { Ok(()) } else { check_cpu_time() }
}

#[cold]
fn check_cpu_time() -> Result<()> {
    update_budget(|budget| {
        let now = clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default();
        let elapsed = Duration::saturating_sub(now, *budget.start_time.get_or_insert(now));
        budget.is_out_of_time = elapsed > budget.limits.max_cpu_time;
    })?;
    UNTIMED_BYTES.set(0);
    Ok(())
}

/// Returns how many more bytes may be decompressed.
pub(crate) fn get_decompression_limit() -> usize {
    BUDGET.get().map_or(usize::MAX, |budget| {
        budget.limits.max_decompressed_bytes.saturating_sub(budget.decompressed_bytes)
    })
}

/// Counts the `byte_count` bytes that one content coding gave.
pub(crate) fn count_decompressed_bytes(byte_count: usize) -> Result<()> {
    update_budget(|budget| budget.decompressed_bytes += byte_count)?;
    count_step(byte_count)
}
