//! Preloaded into a server on a FUSE overlay, to read unchanged blocks straight from the base.
//!
//! A FUSE read wakes two threads on other cores, which costs many times the read itself. Everything
//! that this library does not recognize or cannot do still goes to the mount, which has the same
//! bytes. It keeps no state for a descriptor of the server, so it need not see `open`, `close` or
//! `fork`.
//!
//! `build.rs` compiles it with `--cfg embedded`. It is also a Cargo example, so that it is linted.
#![allow(unsafe_code, unexpected_cfgs)]
#![cfg_attr(embedded, no_std)]

mod block_map;

use core::ffi::{c_char, c_int, c_uint, c_void};
use core::sync::atomic::{
    AtomicI32, AtomicPtr, AtomicU8, AtomicU64, AtomicUsize, Ordering::Relaxed,
};
use core::{ptr, slice};

use crate::block_map::{MAP_PATH, MOUNT_VARIABLE, find_base_path};

const AT_FDCWD: c_int = -100;
const AT_EMPTY_PATH: c_int = 0x1000;
/// Uses the kernel's cached attributes, so that `statx` makes no FUSE request.
const AT_STATX_DONT_SYNC: c_int = 0x4000;
const STATX_INO: c_uint = 0x100;
const O_RDONLY_CLOEXEC: c_int = 0o2000000;
const F_DUPFD_CLOEXEC: c_int = 1030;
/// Cached descriptors start here, far above the server's own. They take none of its budget, and if
/// something closes one, reads of it fail, since the number is not reused for another file.
const FIRST_CACHED_DESCRIPTOR: c_int = 8192;
const SEEK_END: c_int = 2;
const PROT_READ: c_int = 1;
const MAP_SHARED: c_int = 1;
/// `struct statx` as 64-bit words, and the indexes of `stx_ino` and of `stx_dev_{major,minor}`.
type Status = [u64; 32];
const STATX_INO_WORD: usize = 4;
const STATX_DEV_WORD: usize = 17;

/// `struct iovec`
#[repr(C)]
pub struct Buffer {
    address: *mut c_void,
    length: usize,
}

// The `64` variants are separate symbols for the functions that this library replaces.
#[link(name = "c")]
unsafe extern "C" {
    fn pread64(descriptor: c_int, address: *mut c_void, length: usize, offset: i64) -> isize;
    fn preadv64(descriptor: c_int, buffers: *const Buffer, count: c_int, offset: i64) -> isize;
    fn statx(
        base: c_int,
        path: *const c_char,
        flags: c_int,
        mask: c_uint,
        to: *mut Status,
    ) -> c_int;
    fn open(path: *const c_char, flags: c_int, ...) -> c_int;
    fn close(descriptor: c_int) -> c_int;
    fn fcntl(descriptor: c_int, command: c_int, ...) -> c_int;
    fn lseek64(descriptor: c_int, offset: i64, whence: c_int) -> i64;
    fn mmap64(
        at: *mut c_void,
        length: usize,
        prot: c_int,
        flags: c_int,
        fd: c_int,
        offset: i64,
    ) -> *mut c_void;
    fn getenv(name: *const c_char) -> *const c_char;
}

// Set before `main`. `MAP_LENGTH` stays 0 if that fails.
static MAP_ADDRESS: AtomicPtr<AtomicU8> = AtomicPtr::new(ptr::dangling_mut());
static MAP_LENGTH: AtomicUsize = AtomicUsize::new(0);
static MOUNT_DEVICE: AtomicU64 = AtomicU64::new(0);
/// By inode number, a descriptor of the base file, or 0. None is ever closed.
static BASE_DESCRIPTORS: [AtomicI32; 1 << 16] = [const { AtomicI32::new(0) }; _];

#[used]
#[unsafe(link_section = ".init_array")]
static CONSTRUCTOR: extern "C" fn() = open_map;

extern "C" fn open_map() {
    let mut status: Status = [0; _];
    // SAFETY: the strings end with NUL, `status` has the size of `struct statx`, and the mapping is
    // new and never removed.
    unsafe {
        let mount_path = getenv(MOUNT_VARIABLE.as_ptr());
        if mount_path.is_null()
            || statx(AT_FDCWD, mount_path, AT_STATX_DONT_SYNC, STATX_INO, &raw mut status) != 0
        {
            return;
        }
        let descriptor @ 0.. = open(MAP_PATH.as_ptr(), O_RDONLY_CLOEXEC) else { return };
        let length = lseek64(descriptor, 0, SEEK_END) as usize;
        let address = mmap64(ptr::null_mut(), length, PROT_READ, MAP_SHARED, descriptor, 0);
        close(descriptor);
        if address as isize != -1 {
            MOUNT_DEVICE.store(status[STATX_DEV_WORD], Relaxed);
            MAP_ADDRESS.store(address.cast(), Relaxed);
            MAP_LENGTH.store(length, Relaxed);
        }
    }
}

/// Calls `read` with a descriptor of the base file, if that has the `length` bytes at `offset` of
/// `descriptor`. Returns `None` unless it has read them all.
fn read_from_base(
    descriptor: c_int,
    offset: i64,
    length: usize,
    read: impl Fn(c_int) -> isize,
) -> Option<isize> {
    let start = u64::try_from(offset).ok()?;
    let (range, mut status): (_, Status) = (start..start.checked_add(length as u64)?, [0; _]);
    let flags = AT_EMPTY_PATH | AT_STATX_DONT_SYNC;
    // SAFETY: as in `open_map`. The map is empty or that mapping, and is only loaded from, one byte
    // at a time. Each path in it ends with NUL.
    unsafe {
        if statx(descriptor, c"".as_ptr(), flags, STATX_INO, &raw mut status) != 0
            || status[STATX_DEV_WORD] != MOUNT_DEVICE.load(Relaxed)
        {
            return None;
        }
        let map = slice::from_raw_parts(MAP_ADDRESS.load(Relaxed), MAP_LENGTH.load(Relaxed));
        let path = find_base_path(map, status[STATX_INO_WORD], range)?;
        let cached = BASE_DESCRIPTORS.get(status[STATX_INO_WORD] as usize);
        let read_length = if let Some(base @ 1..) = cached.map(|cached| cached.load(Relaxed)) {
            read(base)
        } else {
            let base @ 0.. = open(path.as_ptr().cast(), O_RDONLY_CLOEXEC) else { return None };
            if let Some(cached) = cached {
                cached.store(fcntl(base, F_DUPFD_CLOEXEC, FIRST_CACHED_DESCRIPTOR).max(0), Relaxed);
            }
            let read_length = read(base);
            close(base);
            read_length
        };
        (read_length == length as isize).then_some(read_length)
    }
}

/// # Safety
/// The arguments must be valid for the C library's `pread`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn pread(
    descriptor: c_int,
    address: *mut c_void,
    length: usize,
    offset: i64,
) -> isize {
    // SAFETY: the caller's arguments are passed on.
    let read = |descriptor| unsafe { pread64(descriptor, address, length, offset) };
    read_from_base(descriptor, offset, length, read).unwrap_or_else(|| read(descriptor))
}

/// # Safety
/// The arguments must be valid for the C library's `preadv`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn preadv(
    descriptor: c_int,
    buffers: *const Buffer,
    count: c_int,
    offset: i64,
) -> isize {
    // SAFETY: the caller's arguments are passed on.
    let read = |descriptor| unsafe { preadv64(descriptor, buffers, count, offset) };
    // SAFETY: `buffers` has `count` elements.
    let lengths = (0..count).map(|index| unsafe { (*buffers.add(index as usize)).length });
    let length = lengths.fold(0, usize::saturating_add);
    read_from_base(descriptor, offset, length, read).unwrap_or_else(|| read(descriptor))
}

#[cfg(embedded)]
#[panic_handler]
fn abort_on_panic(_: &core::panic::PanicInfo<'_>) -> ! {
    unsafe extern "C" {
        safe fn abort() -> !;
    }
    abort()
}
