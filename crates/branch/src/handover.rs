//! The worker's side of the protocol in `extension/handover.rs`.

use std::io::{self, ErrorKind, IoSlice};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::path::Path;
use std::time::Duration;

use rustix::fs::{Mode, OFlags};
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags};
use tokio::net::UnixStream;

const FULL_BACKLOG_RETRY_INTERVAL: Duration = Duration::from_millis(5);

/// Connects to the socket at `path`, which may exceed the length of a socket address. It follows no
/// symbolic link there, because the server can write to the directory.
pub(crate) async fn connect(path: &Path) -> io::Result<UnixStream> {
    let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let socket_file = rustix::fs::open(path, flags, Mode::empty())?;
    loop {
        match UnixStream::connect(format!("/proc/self/fd/{}", socket_file.as_raw_fd())).await {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                tokio::time::sleep(FULL_BACKLOG_RETRY_INTERVAL).await;
            }
            result => return result,
        }
    }
}

/// Assigns `service_connection`, or without one `stream` itself, to a branch. The stream is new, so
/// its buffer has room.
pub(crate) fn send_assignment(
    stream: &impl AsFd,
    branch_index: usize,
    service_connection: Option<BorrowedFd>,
    is_replica: bool,
) -> io::Result<()> {
    let [high_byte, low_byte] = (branch_index as u16).to_be_bytes();
    let bytes = [high_byte, low_byte, is_replica.into()];
    let mut control_bytes = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut control = SendAncillaryBuffer::new(&mut control_bytes);
    if service_connection.is_some() {
        control.push(SendAncillaryMessage::ScmRights(service_connection.as_slice()));
    }
    rustix::net::sendmsg(stream, &[IoSlice::new(&bytes)], &mut control, SendFlags::NOSIGNAL)?;
    Ok(())
}
