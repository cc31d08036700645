//! Messages with file descriptors between the worker and a helper, on a blocking unix socket.

use std::io::{self, IoSlice, IoSliceMut, Read, Write};
use std::mem::MaybeUninit;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;

use rustix::io::retry_on_intr;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, sendmsg,
};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub(crate) const MAX_DESCRIPTOR_COUNT: usize = 16;
const ANCILLARY_BYTES: usize = rustix::cmsg_space!(ScmRights(MAX_DESCRIPTOR_COUNT));

/// A helper's answer to a request. The error is a complete message.
pub(crate) type HelperReply<T> = Result<T, String>;

/// Sends a length that carries `descriptors`, then the postcard encoding of `message`.
pub(crate) fn send_message(
    mut socket: &UnixStream,
    message: &impl Serialize,
    descriptors: &[BorrowedFd<'_>],
) -> io::Result<()> {
    let encoded = postcard::to_stdvec(message).map_err(io::Error::other)?;
    let length = (encoded.len() as u32).to_le_bytes();
    let mut space = [MaybeUninit::uninit(); ANCILLARY_BYTES];
    let mut ancillary = SendAncillaryBuffer::new(&mut space);
    if !descriptors.is_empty() && !ancillary.push(SendAncillaryMessage::ScmRights(descriptors)) {
        return Err(io::Error::other("too many descriptors for one message"));
    }
    let slices = [IoSlice::new(&length)];
    let sent_count =
        retry_on_intr(|| sendmsg(socket, &slices, &mut ancillary, SendFlags::NOSIGNAL))?;
    socket.write_all(&[&length[sent_count..], &encoded].concat())
}

/// Reads exactly one message. The descriptors are close-on-exec.
pub(crate) fn receive_message<T: DeserializeOwned>(
    mut socket: &UnixStream,
) -> io::Result<(T, Vec<OwnedFd>)> {
    let mut length = [0; 4];
    let mut space = [MaybeUninit::uninit(); ANCILLARY_BYTES];
    let mut ancillary = RecvAncillaryBuffer::new(&mut space);
    let received = retry_on_intr(|| {
        recvmsg(
            socket,
            &mut [IoSliceMut::new(&mut length)],
            &mut ancillary,
            RecvFlags::CMSG_CLOEXEC,
        )
    })?;
    let mut descriptors = Vec::new();
    for message in ancillary.drain() {
        if let RecvAncillaryMessage::ScmRights(received_descriptors) = message {
            descriptors.extend(received_descriptors);
        }
    }
    if received.flags.contains(rustix::net::ReturnFlags::CTRUNC) {
        return Err(io::Error::other("the limit on open files (ulimit -n) is reached"));
    }
    socket.read_exact(&mut length[received.bytes..])?;
    let mut encoded = vec![0; u32::from_le_bytes(length) as usize];
    socket.read_exact(&mut encoded)?;
    Ok((postcard::from_bytes(&encoded).map_err(io::Error::other)?, descriptors))
}
