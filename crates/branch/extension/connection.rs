//! Maps the shared memory, and holds the branch and role of this process.

use core::ffi::{CStr, c_int, c_void};
use core::mem::zeroed;
use core::ptr::null_mut;
use core::slice;
use core::sync::atomic::Ordering::Relaxed;

use crate::error::require_fallback;
use crate::layout::{BranchMemory, FallbackReason, Header, MEMORY_FILE_NAME};
use crate::support::ProcessCell;
use crate::{libc, pg};

/// Who is at the other end of a connection.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Role {
    /// A service, in a branch.
    Service,
    /// The worker, in a branch. Its writes are the branch's patch.
    Worker,
    /// The applier or a process of the server, outside every branch.
    Shared,
}

/// What the worker decided for a connection.
#[derive(Clone, Copy)]
pub struct Assignment {
    pub role: Role,
    pub branch_index: u16,
    /// Whether the service connected to the address of a read replica.
    pub is_replica: bool,
}

impl Assignment {
    pub fn find_branch(self) -> Option<&'static BranchMemory> {
        BRANCHES.get().get(usize::from(self.branch_index))
    }
}

/// The library's directory, with a trailing slash.
static DIRECTORY: ProcessCell<&[u8]> = ProcessCell::new(&[]);
static HEADER: ProcessCell<Option<&Header>> = ProcessCell::new(None);
static BRANCHES: ProcessCell<&[BranchMemory]> = ProcessCell::new(&[]);
static ASSIGNMENT: ProcessCell<Assignment> =
    ProcessCell::new(Assignment { role: Role::Shared, branch_index: 0, is_replica: false });
static BRANCH: ProcessCell<Option<&BranchMemory>> = ProcessCell::new(None);
static HAS_SESSION_STARTED: ProcessCell<bool> = ProcessCell::new(false);

pub fn get_header() -> &'static Header {
    HEADER.get().expect("_PG_init maps the memory")
}

#[inline]
pub fn get_branch() -> Option<&'static BranchMemory> {
    BRANCH.get()
}

pub fn get_branch_index() -> u16 {
    ASSIGNMENT.get().branch_index
}

#[inline]
pub fn get_role() -> Role {
    ASSIGNMENT.get().role
}

/// Refuses the call of `function_name` unless the connection has `role`.
pub unsafe fn require_role(role: Role, function_name: &str) {
    if get_role() != role {
        require_fallback(
            FallbackReason::UnsupportedFunction,
            format_args!("function {function_name} on a {:?} connection", get_role()),
        );
    }
}

/// Calls `action`, which must not raise an error, with the lock of `branch` held.
pub fn with_lock<T>(branch: &BranchMemory, action: impl FnOnce() -> T) -> T {
    while !branch.try_lock() {
        libc::sched_yield();
    }
    let result = action();
    branch.unlock();
    result
}

/// Maps the shared memory.
pub unsafe fn initialize() {
    // The server's child programs lack the symbols that this library needs.
    libc::unsetenv(c"LD_PRELOAD".as_ptr());
    let mut symbol: libc::SymbolInfo = zeroed();
    assert!(libc::dladdr(initialize as *const c_void, &mut symbol) != 0, "dladdr failed");
    let directory = get_directory(CStr::from_ptr(symbol.file_name).to_bytes());
    DIRECTORY.set(directory);
    let descriptor = receive_memory(directory);
    let size = libc::lseek(descriptor, 0, libc::SEEK_END) as usize;
    let protection = libc::PROT_READ | libc::PROT_WRITE;
    let header: *const Header =
        libc::mmap(null_mut(), size, protection, libc::MAP_SHARED, descriptor, 0).cast();
    assert!(header as isize != -1, "cannot map {size} bytes of shared memory");
    libc::close(descriptor);
    HEADER.set(Some(&*header));
    let branch_count = size.saturating_sub(size_of::<Header>()) / size_of::<BranchMemory>();
    BRANCHES.set(slice::from_raw_parts(header.add(1).cast(), branch_count));
}

/// Returns the descriptor of the shared memory, which the worker sends on a socket in `directory`.
unsafe fn receive_memory(directory: &[u8]) -> c_int {
    let mut address = libc::UnixAddress { family: libc::AF_UNIX, path: [0; 108] };
    let path = directory.iter().chain(MEMORY_FILE_NAME.as_bytes());
    address.path.iter_mut().zip(path).for_each(|(target, &byte)| *target = byte);
    let socket = libc::socket(libc::AF_UNIX.into(), libc::SOCK_STREAM, 0);
    let result = libc::connect(socket, &address, size_of::<libc::UnixAddress>() as u32);
    assert!(result == 0, "cannot connect to the socket {MEMORY_FILE_NAME}");
    let (_, descriptor) = crate::handover::receive_assignment(socket);
    assert!(descriptor >= 0, "the socket {MEMORY_FILE_NAME} has sent no descriptor");
    libc::close(socket);
    descriptor
}

pub fn set_assignment(assignment: Assignment) {
    ASSIGNMENT.set(assignment);
    BRANCH.set(Some(assignment.find_branch().expect("branch_index is less than branch_count")));
}

/// Selects the branch of the session's database. Only the first call has an effect: the one in the
/// transaction that initializes the backend.
pub unsafe fn start_session() {
    if HAS_SESSION_STARTED.replace(true) || get_role() != Role::Service {
        return;
    }
    if pg::am_walsender {
        let detail = format_args!("a replication connection");
        require_fallback(FallbackReason::UnsupportedStatement, detail);
    }
    if is_replica() {
        crate::notifications::install_filter();
    }
    let mut database_ids = get_header().database_ids.as_slice().iter();
    let offset = database_ids.position(|id| id.load(Relaxed) == pg::MyDatabaseId).unwrap_or(0);
    let branch_index = get_branch_index() + offset as u16;
    set_assignment(Assignment { branch_index, ..ASSIGNMENT.get() });
}

pub fn is_replica() -> bool {
    ASSIGNMENT.get().is_replica
}

/// Returns whether `path` names a file in the library's directory.
pub fn is_in_library_directory(path: &[u8]) -> bool {
    get_directory(path) == DIRECTORY.get()
}

fn get_directory(path: &[u8]) -> &[u8] {
    &path[..path.iter().rposition(|&byte| byte == b'/').map_or(0, |index| index + 1)]
}
