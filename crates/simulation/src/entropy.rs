//! Replaces libc's `getrandom` in a process that runs one seed. That also seeds what no API
//! exposes: hash map order, Tokio's wake-up order and openraft's election timeouts.
#![allow(unsafe_code)]

use std::cell::Cell;
use std::ffi::{c_uint, c_void};

use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};

thread_local! {
    static CALL_COUNT: Cell<u64> = const { Cell::new(0) };
}

/// # Safety
/// `buffer` must be valid for writes of `length` bytes.
#[unsafe(no_mangle)]
unsafe extern "C" fn getrandom(buffer: *mut c_void, length: usize, flags: c_uint) -> isize {
    let Some(seed) = crate::seeds::get_selected_seed().filter(|_| length > 0) else {
        // SAFETY: the arguments are the caller's, with the system call's own contract.
        return unsafe { libc::syscall(libc::SYS_getrandom, buffer, length, flags) as isize };
    };
    let mut bytes = vec![0; length];
    let call_index = CALL_COUNT.replace(CALL_COUNT.get() + 1);
    SmallRng::seed_from_u64(seed.rotate_left(32) ^ call_index).fill_bytes(&mut bytes);
    // SAFETY: `buffer` is valid for `length` bytes and cannot overlap the new vector.
    unsafe { buffer.cast::<u8>().copy_from_nonoverlapping(bytes.as_ptr(), length) };
    length as isize
}
