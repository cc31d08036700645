//! Tells the worker which backends serve a service, and whether any still has work to do.

use core::ffi::{c_int, c_void};
use core::mem::offset_of;
use core::ptr::null;
use core::sync::atomic::AtomicU32;
use core::sync::atomic::Ordering::SeqCst;

use crate::layout::{Backend, BranchMemory};
use crate::support::ProcessCell;
use crate::{costs, libc, pg};

static BACKEND: ProcessCell<Option<&Backend>> = ProcessCell::new(None);

/// Replaces a pending connection with a busy backend. Only the postmaster calls this.
pub fn allocate_backend(branch: &BranchMemory) -> Option<&Backend> {
    let find_free_backend = || {
        // A starting backend gets its process ID before it first becomes idle.
        let mut backends = branch.backends.as_slice().iter();
        backends.find(|backend| {
            backend.is_busy.load(SeqCst) == 0 && backend.process_id.load(SeqCst) == 0
        })
    };
    let backend = find_free_backend()
        .or_else(|| branch.backends.push(|_| {}).and_then(|_| find_free_backend()));
    if let Some(backend) = backend {
        backend.is_busy.store(1, SeqCst);
    }
    branch.pending_connection_count.fetch_sub(1, SeqCst);
    backend
}

pub fn release_backend(backend: &Backend) {
    backend.is_busy.store(0, SeqCst);
    backend.process_id.store(0, SeqCst);
}

/// Registers the current process, which has just been forked.
pub unsafe fn start_backend(backend: &'static Backend) {
    extern "C" fn handle_exit() {
        if let Some(backend) = BACKEND.take() {
            release_backend(backend);
        }
    }
    publish_process_id(&backend.process_id);
    BACKEND.set(Some(backend));
    libc::atexit(handle_exit);
}

/// Stores this process's ID in `word`, as a robust futex: if it is still there when the process ends, the kernel
/// replaces it before it closes the sockets. This replaces the C library's list, which PostgreSQL does not use.
pub unsafe fn publish_process_id(word: &'static AtomicU32) {
    word.store(libc::getpid() as u32, SeqCst);
    // SAFETY: the struct consists of integers.
    static LIST: ProcessCell<libc::RobustList> = unsafe { ProcessCell::zeroed() };
    let (list, head_bytes) = (LIST.as_ptr(), offset_of!(libc::RobustList, next_entry));
    let entry = list as usize + head_bytes;
    list.write(libc::RobustList {
        first_entry: entry,
        futex_offset: (word.as_ptr() as usize).wrapping_sub(entry) as isize,
        pending_entry: 0,
        next_entry: list as usize,
    });
    assert!(
        libc::syscall(libc::SYS_SET_ROBUST_LIST, list, head_bytes) == 0,
        "set_robust_list failed"
    );
}

/// A lock wait is busy for this long, in which `deadlock_timeout` expires.
const DEADLOCK_CHECK_MILLISECONDS: c_int = 20;

/// Returns whether the backend waits for a transaction ID, an upsert's token or an advisory lock, which
/// are its branch's own.
unsafe fn is_lock_wait() -> bool {
    let event = *pg::my_wait_event_info;
    event == pg::PG_WAIT_LOCK | pg::LOCKTAG_TRANSACTION
        || event == pg::PG_WAIT_LOCK | pg::LOCKTAG_SPECULATIVE_TOKEN
        || event == pg::PG_WAIT_LOCK | pg::LOCKTAG_ADVISORY
}

/// Returns whether only the service can end the current wait. `pg_sleep` ends in real time, so it counts
/// as a slow statement does.
unsafe fn is_idle_wait() -> bool {
    *pg::my_wait_event_info & 0xff00_0000 == pg::PG_WAIT_CLIENT || is_lock_wait()
}

/// Replaces the C library's function, in which a backend waits for sockets, locks and timers.
#[unsafe(no_mangle)]
unsafe extern "C" fn epoll_wait(
    epoll: c_int,
    events: *mut c_void,
    capacity: c_int,
    timeout: c_int,
) -> c_int {
    let wait = |timeout| libc::epoll_pwait(epoll, events, capacity, timeout, null());
    if timeout == 0 || BACKEND.get().is_none() || !is_idle_wait() {
        return wait(timeout);
    }
    if timeout < 0 && is_lock_wait() {
        let event_count = wait(DEADLOCK_CHECK_MILLISECONDS);
        if event_count != 0 {
            return event_count;
        }
    }
    run_idle(|| wait(timeout))
}

/// Calls `wait` while the backend does not count as busy.
pub fn run_idle<T>(wait: impl FnOnce() -> T) -> T {
    let Some(backend) = BACKEND.get() else { return wait() };
    costs::flush_row_count();
    backend.is_busy.store(0, SeqCst);
    let result = wait();
    backend.is_busy.store(1, SeqCst);
    result
}
