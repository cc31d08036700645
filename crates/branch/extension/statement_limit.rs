//! Holds a branch's statements until the worker releases them, so that it can interleave two requests.

use core::ptr::null;
use core::sync::atomic::Ordering::SeqCst;

use crate::layout::BranchMemory;
use crate::{activity, libc};

/// A worker that has ended releases nothing, so a statement continues after this many seconds.
const TIMEOUT: [i64; 2] = [60, 0];

/// Waits until the statement with `index` is released, or the branch is reset.
pub unsafe fn wait_for_release(branch: &BranchMemory, index: u32) {
    let generation = branch.generation.load(SeqCst);
    loop {
        let number = branch.first_held_number.load(SeqCst);
        if number == 0 || index + 1 < number || generation != branch.generation.load(SeqCst) {
            return;
        }
        let (address, unused) = (branch.first_held_number.as_ptr(), null::<u32>());
        let has_timed_out = activity::run_idle(|| {
            libc::syscall(libc::SYS_FUTEX, address, libc::FUTEX_WAIT, number, &TIMEOUT, unused) != 0
                && *libc::__errno_location() == libc::ETIMEDOUT
        });
        if has_timed_out {
            return;
        }
    }
}
