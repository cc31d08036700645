//! Receives connections from the worker, each with the branch that the worker chose.
//!
//! The library is in `LD_PRELOAD`, so the postmaster calls this module's `accept` and `fork`. A
//! connection to the Unix socket in the library's directory starts with a branch index of two
//! bytes and a replica flag. If a descriptor accompanies them, it is a service's connection and
//! replaces the accepted one. Otherwise the accepted connection is the worker's own.

use core::ffi::{c_int, c_void};
use core::mem::zeroed;

use crate::connection::{self, Assignment, Role};
use crate::layout::Backend;
use crate::support::ProcessCell;
use crate::{activity, libc};

const HANDOVER_TIMEOUT_MILLISECONDS: c_int = 30_000;

/// The connection that the postmaster has accepted and has not forked a backend for yet.
static ACCEPTED: ProcessCell<Option<(Assignment, Option<&Backend>)>> = ProcessCell::new(None);

unsafe fn is_handover_socket(listener: c_int) -> bool {
    let mut address: libc::UnixAddress = zeroed();
    libc::getsockname(listener, &mut address, &mut (size_of::<libc::UnixAddress>() as u32));
    address.family == libc::AF_UNIX && connection::is_in_library_directory(&address.path)
}

/// Returns the assignment, if one arrived, and the passed descriptor or -1.
pub unsafe fn receive_assignment(socket: c_int) -> (Option<Assignment>, c_int) {
    let mut request =
        libc::PollRequest { descriptor: socket, events: libc::POLLIN, returned_events: 0 };
    // With one valid descriptor, only a signal makes `poll` fail.
    while libc::poll(&mut request, 1, HANDOVER_TIMEOUT_MILLISECONDS) < 0 {}
    let mut bytes = [0; 3];
    let mut vector = libc::IoVector { base: bytes.as_mut_ptr(), length: bytes.len() };
    let mut control = libc::DescriptorMessage { header: [0; 2], descriptor: -1 };
    let mut message = libc::Message {
        vectors: &mut vector,
        vector_count: 1,
        control: &mut control,
        control_length: size_of::<libc::DescriptorMessage>(),
        ..zeroed()
    };
    let length = libc::recvmsg(socket, &mut message, libc::MSG_DONTWAIT);
    let assignment = Assignment {
        role: if control.descriptor < 0 { Role::Worker } else { Role::Service },
        branch_index: u16::from_be_bytes([bytes[0], bytes[1]]),
        is_replica: bytes[2] != 0,
    };
    ((length == bytes.len() as isize).then_some(assignment), control.descriptor)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn accept(listener: c_int, address: *mut c_void, length: *mut u32) -> c_int {
    if let Some((_, Some(backend))) = ACCEPTED.take() {
        activity::release_backend(backend);
    }
    let mut address_length = length.as_ref().copied().unwrap_or(0);
    let mut socket = libc::accept4(listener, address, length, 0);
    if socket < 0 || !is_handover_socket(listener) {
        return socket;
    }
    let (assignment, mut passed_socket) = receive_assignment(socket);
    if passed_socket >= 0 {
        // If the service has disconnected, the backend reads the end of the worker's connection.
        // A failure of `accept` would make the postmaster sleep.
        if libc::getpeername(passed_socket, address, &mut address_length) == 0 {
            *length = address_length;
            core::mem::swap(&mut socket, &mut passed_socket);
        }
        libc::close(passed_socket);
    }
    ACCEPTED.set(assignment.and_then(|assignment| {
        let branch = assignment.find_branch()?;
        match assignment.role {
            Role::Service => Some((assignment, Some(activity::allocate_backend(branch)?))),
            _ => Some((assignment, None)),
        }
    }));
    if ACCEPTED.get().is_none() {
        libc::close(socket);
        return -1;
    }
    socket
}

#[unsafe(no_mangle)]
unsafe extern "C" fn fork() -> c_int {
    let next_fork: unsafe extern "C" fn() -> c_int =
        core::mem::transmute(libc::dlsym(libc::RTLD_NEXT, c"fork".as_ptr()));
    let process_id = next_fork();
    match (process_id, ACCEPTED.take()) {
        (0, Some((assignment, backend))) => {
            connection::set_assignment(assignment);
            if let Some(backend) = backend {
                activity::start_backend(backend);
            }
        }
        (-1, Some((_, Some(backend)))) => activity::release_backend(backend),
        _ => {}
    }
    process_id
}
