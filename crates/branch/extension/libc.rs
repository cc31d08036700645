//! The parts of the C library that the extension calls, as on 64-bit Linux.

use core::ffi::{c_char, c_int, c_void};

pub const SEEK_END: c_int = 2;
pub const PROT_READ: c_int = 1;
pub const PROT_WRITE: c_int = 2;
pub const MAP_SHARED: c_int = 1;
pub const RTLD_NEXT: isize = -1;
pub const POLLIN: i16 = 1;
pub const AF_UNIX: u16 = 1;
pub const SOCK_STREAM: c_int = 1;
pub const MSG_DONTWAIT: c_int = 0x40;
pub const ETIMEDOUT: c_int = 110;
pub const FUTEX_WAIT: c_int = 0;
pub const SYS_FUTEX: i64 = if cfg!(target_arch = "x86_64") { 202 } else { 98 };
pub const SYS_SET_ROBUST_LIST: i64 = if cfg!(target_arch = "x86_64") { 273 } else { 99 };

/// `struct robust_list_head`, followed by the only entry of its circular list.
#[repr(C)]
pub struct RobustList {
    pub first_entry: usize,
    /// From the address of an entry to that of its futex.
    pub futex_offset: isize,
    pub pending_entry: usize,
    pub next_entry: usize,
}

/// `Dl_info`.
#[repr(C)]
pub struct SymbolInfo {
    pub file_name: *const c_char,
    other_fields: [*const c_void; 3],
}

/// `struct sockaddr_un`.
#[repr(C)]
pub struct UnixAddress {
    pub family: u16,
    pub path: [u8; 108],
}

/// `struct pollfd`.
#[repr(C)]
pub struct PollRequest {
    pub descriptor: c_int,
    pub events: i16,
    pub returned_events: i16,
}

/// `struct iovec`.
#[repr(C)]
pub struct IoVector {
    pub base: *mut u8,
    pub length: usize,
}

/// `struct cmsghdr`, followed by one descriptor.
#[repr(C)]
pub struct DescriptorMessage {
    pub header: [u64; 2],
    pub descriptor: c_int,
}

/// `struct msghdr`.
#[repr(C)]
pub struct Message {
    pub name: *mut c_void,
    pub name_length: u32,
    pub vectors: *mut IoVector,
    pub vector_count: usize,
    pub control: *mut DescriptorMessage,
    pub control_length: usize,
    pub flags: c_int,
}

#[link(name = "c")]
unsafe extern "C" {
    pub safe fn __errno_location() -> *mut c_int;
    pub safe fn abort() -> !;
    pub safe fn getpagesize() -> c_int;
    pub safe fn getpid() -> c_int;
    pub safe fn sched_yield() -> c_int;
    pub fn accept4(socket: c_int, address: *mut c_void, length: *mut u32, flags: c_int) -> c_int;
    pub fn atexit(function: extern "C" fn()) -> c_int;
    pub fn close(descriptor: c_int) -> c_int;
    pub fn connect(socket: c_int, address: *const UnixAddress, length: u32) -> c_int;
    pub fn dladdr(address: *const c_void, info: *mut SymbolInfo) -> c_int;
    pub fn dlsym(handle: isize, name: *const c_char) -> *const c_void;
    pub fn epoll_pwait(
        epoll: c_int,
        events: *mut c_void,
        capacity: c_int,
        timeout_milliseconds: c_int,
        signal_mask: *const c_void,
    ) -> c_int;
    pub fn getpeername(socket: c_int, address: *mut c_void, length: *mut u32) -> c_int;
    pub fn getsockname(socket: c_int, address: *mut UnixAddress, length: *mut u32) -> c_int;
    pub fn lseek(descriptor: c_int, offset: i64, whence: c_int) -> i64;
    pub fn mmap(
        address: *mut c_void,
        length: usize,
        protection: c_int,
        flags: c_int,
        descriptor: c_int,
        offset: i64,
    ) -> *mut c_void;
    pub fn mprotect(address: usize, length: usize, protection: c_int) -> c_int;
    pub fn poll(requests: *mut PollRequest, count: u64, timeout_milliseconds: c_int) -> c_int;
    pub fn recvmsg(socket: c_int, message: *mut Message, flags: c_int) -> isize;
    pub fn socket(domain: c_int, kind: c_int, protocol: c_int) -> c_int;
    pub fn syscall(number: i64, ...) -> i64;
    pub fn unsetenv(name: *const c_char) -> c_int;
}
