//! The one message on the agent's socket, with which a tee passes its segment.
//!
//! It is the layout version and the chunk count as little-endian `u32`s, then the tee's name. The
//! connection then stays open, so that each side sees the other's exit. The agent's further messages are
//! probes, which the tee reads and discards.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::Path;

use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use rustix::net::{
    self, AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, SocketAddrUnix, SocketFlags, SocketType,
};

use crate::memory::{LAYOUT_VERSION, Segment};

const MAX_MESSAGE_BYTES: usize = 256;
pub(crate) const SOCKET_FLAGS: SocketFlags = SocketFlags::CLOEXEC.union(SocketFlags::NONBLOCK);

pub(crate) fn create_socket() -> io::Result<OwnedFd> {
    Ok(net::socket_with(AddressFamily::UNIX, SocketType::SEQPACKET, SOCKET_FLAGS, None)?)
}

/// Calls `operation` with an address for `path`, which may exceed the 108 bytes of `sun_path`.
pub(crate) fn with_address(
    path: &Path,
    operation: impl FnOnce(&SocketAddrUnix) -> rustix::io::Result<()>,
) -> io::Result<()> {
    match (SocketAddrUnix::new(path), path.parent(), path.file_name()) {
        (Err(Errno::NAMETOOLONG), Some(parent), Some(file_name)) => {
            let directory =
                rustix::fs::open(parent, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
            let alias = Path::new("/proc/self/fd").join(directory.as_raw_fd().to_string());
            Ok(operation(&SocketAddrUnix::new(alias.join(file_name))?)?)
        }
        (address, ..) => Ok(operation(&address?)?),
    }
}

/// Connects to the socket at `path` without blocking.
pub(crate) fn connect(path: &Path) -> io::Result<OwnedFd> {
    let socket = create_socket()?;
    with_address(path, |address| net::connect(&socket, address))?;
    Ok(socket)
}

pub(crate) fn send_segment(socket: &OwnedFd, segment: &Segment, name: &str) -> io::Result<()> {
    let mut message = [LAYOUT_VERSION.to_le_bytes(), segment.chunk_count().to_le_bytes()].concat();
    message.extend(name.bytes().take(MAX_MESSAGE_BYTES - message.len()));
    let files = [segment.file()];
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut control = SendAncillaryBuffer::new(&mut space);
    control.push(SendAncillaryMessage::ScmRights(&files));
    net::sendmsg(socket, &[IoSlice::new(&message)], &mut control, SendFlags::NOSIGNAL)?;
    Ok(())
}

/// Returns a tee's segment and name. Fails with `WouldBlock` if the message has not arrived, and
/// with `UnexpectedEof` if the peer closed the connection without one.
pub(crate) fn receive_segment(socket: &OwnedFd) -> io::Result<(Segment, String)> {
    let mut buffer = [0; MAX_MESSAGE_BYTES];
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let slices = &mut [IoSliceMut::new(&mut buffer)];
    let length = net::recvmsg(socket, slices, &mut control, RecvFlags::CMSG_CLOEXEC)?.bytes;
    let file = control.drain().find_map(|message| match message {
        RecvAncillaryMessage::ScmRights(mut files) => files.next(),
        _ => None,
    });
    let mut message = &buffer[..length];
    let mut take_number = || {
        let (number, rest) = message.split_first_chunk().ok_or(io::ErrorKind::UnexpectedEof)?;
        message = rest;
        io::Result::Ok(u32::from_le_bytes(*number))
    };
    let version = take_number()?;
    if version != LAYOUT_VERSION {
        return Err(io::Error::other(format!(
            "the tee has layout version {version} and this agent has {LAYOUT_VERSION}; install the \
             same release for both"
        )));
    }
    let chunk_count = take_number()?;
    let file = file.ok_or_else(|| io::Error::other("the message has no file descriptor"))?;
    Ok((Segment::open(file, chunk_count)?, String::from_utf8_lossy(message).into_owned()))
}

/// Sends a probe, and returns whether about six earlier ones are unread. Does not block.
pub(crate) fn has_unread_probes(socket: &OwnedFd) -> bool {
    // The kernel raises this to its minimum, which the overhead of a few messages fills.
    _ = net::sockopt::set_socket_send_buffer_size(socket, 0);
    net::send(socket, &[0], SendFlags::DONTWAIT | SendFlags::NOSIGNAL) == Err(Errno::AGAIN)
}

/// Whether the peer has closed `socket`. Does not block.
pub(crate) fn is_closed(socket: &OwnedFd) -> bool {
    let result = net::recv(socket, &mut [0; 1], RecvFlags::DONTWAIT);
    matches!(result, Ok((_, 0)) | Err(Errno::CONNRESET))
}
