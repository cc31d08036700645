//! Length-prefixed postcard frames on a unix socket, with one write for all frames that are ready.

use std::io::{self, Write};
use std::marker::PhantomData;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use rustix::buffer::spare_capacity;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::AsyncWriteExt;
use tokio::net::unix::pipe;
use tokio::sync::{Notify, watch};
use tokio_util::task::AbortOnDropHandle;

const LENGTH_BYTES: usize = size_of::<u32>();
const MAX_FRAME_BYTES: usize = 512 << 20;
const BUFFER_BYTES: usize = 64 << 10;

/// Splits a socket. The connection closes when the receiver is dropped.
pub(crate) fn open_channel<T>(writer: UnixStream) -> io::Result<(Arc<Sender>, Receiver<T>)> {
    writer.set_nonblocking(true)?;
    // Unlike tokio's `UnixStream`, this is not polled for writability, which would wake the process
    // each time that its peer reads.
    let socket = pipe::Receiver::from_owned_fd_unchecked(writer.try_clone()?.into())?;
    let (written_sender, written_count) = watch::channel(0);
    let sender = Arc::new(Sender { queue: Mutex::default(), ready: Notify::new(), written_count });
    let task = tokio::spawn(write_frames(sender.clone(), writer, written_sender));
    Ok((
        sender,
        Receiver {
            inbox: Arc::new(Inbox { socket, has_buffered_frames: AtomicBool::new(false) }),
            buffer: Vec::new(),
            frame_start: 0,
            _writer_task: AbortOnDropHandle::new(task),
            message: PhantomData,
        },
    ))
}

/// The server bounds the queues of both ends: it holds a byte permit for each frame until the frame
/// is written or answered, and the worker sends only answers.
pub(crate) struct Sender {
    queue: Mutex<Queue>,
    ready: Notify,
    written_count: watch::Receiver<u64>,
}

#[derive(Default)]
struct Queue {
    bytes: Vec<u8>,
    frame_count: u64,
}

impl Sender {
    /// Queues `message` and returns its sequence number. It is discarded if the channel is closed.
    pub(crate) fn send(&self, message: &impl Serialize) -> u64 {
        if self.written_count.has_changed().is_err() {
            return 0;
        }
        let mut queue = self.queue.lock();
        let start = queue.bytes.len();
        queue.bytes.extend_from_slice(&[0; LENGTH_BYTES]);
        postcard::to_io(message, &mut queue.bytes).expect("messages have known lengths");
        let length = (queue.bytes.len() - start - LENGTH_BYTES) as u32;
        queue.bytes[start..start + LENGTH_BYTES].copy_from_slice(&length.to_be_bytes());
        queue.frame_count += 1;
        self.ready.notify_one();
        queue.frame_count
    }

    /// Whether every queued frame is in the socket.
    pub(crate) fn is_flushed(&self) -> bool {
        self.queue.lock().frame_count == *self.written_count.borrow()
    }

    /// Waits until the frame with `sequence_number` is in the socket, or the channel is closed.
    pub(crate) async fn wait_until_written(&self, sequence_number: u64) {
        let _ = self.written_count.clone().wait_for(|&count| count >= sequence_number).await;
    }
}

async fn write_frames(sender: Arc<Sender>, writer: UnixStream, written: watch::Sender<u64>) {
    let mut buffer = Vec::new();
    loop {
        sender.ready.notified().await;
        let frame_count = {
            let mut queue = sender.queue.lock();
            std::mem::swap(&mut queue.bytes, &mut buffer);
            queue.frame_count
        };
        if write_bytes(&writer, &buffer).await.is_err() {
            return;
        }
        written.send_replace(frame_count);
        buffer.clear();
        buffer.shrink_to(BUFFER_BYTES);
    }
}

async fn write_bytes(mut socket: &UnixStream, bytes: &[u8]) -> io::Result<()> {
    let written_count = match socket.write(bytes) {
        Ok(written_count) if written_count == bytes.len() => return Ok(()),
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => 0,
        result => result?,
    };
    let mut writer = pipe::Sender::from_owned_fd_unchecked(socket.try_clone()?.into())?;
    writer.write_all(&bytes[written_count..]).await
}

/// The part of a [`Receiver`] that other tasks may inspect.
pub(crate) struct Inbox {
    socket: pipe::Receiver,
    /// Set from a read until `receive` is called with no complete frame left.
    has_buffered_frames: AtomicBool,
}

impl Inbox {
    /// Whether the receiver's owner has taken every frame and has asked for the next.
    pub(crate) fn is_empty(&self) -> bool {
        rustix::io::ioctl_fionread(&self.socket) == Ok(0)
            && !self.has_buffered_frames.load(Ordering::SeqCst)
    }
}

pub(crate) struct Receiver<T> {
    pub(crate) inbox: Arc<Inbox>,
    buffer: Vec<u8>,
    /// The index in `buffer` of the next frame.
    frame_start: usize,
    _writer_task: AbortOnDropHandle<()>,
    message: PhantomData<fn() -> T>,
}

impl<T: DeserializeOwned> Receiver<T> {
    /// Returns `None` if the peer closed the channel or sent a malformed frame. Cancel safe.
    pub(crate) async fn receive(&mut self) -> Option<T> {
        loop {
            let unread = &self.buffer[self.frame_start..];
            let length = unread.first_chunk().map_or(0, |length| u32::from_be_bytes(*length));
            let frame_length = LENGTH_BYTES + length as usize;
            if let Some(message) = unread.get(LENGTH_BYTES..frame_length) {
                self.frame_start += frame_length;
                return postcard::from_bytes(message).ok();
            }
            if frame_length > MAX_FRAME_BYTES {
                return None;
            }
            self.buffer.drain(..std::mem::take(&mut self.frame_start));
            let capacity = frame_length.max(BUFFER_BYTES);
            self.buffer.shrink_to(capacity);
            self.buffer.reserve_exact(capacity - self.buffer.len());
            self.read_bytes().await.ok()?;
        }
    }

    /// Appends to `buffer`. A short read has emptied the socket, so no second one has to find that out.
    async fn read_bytes(&mut self) -> io::Result<()> {
        let Inbox { socket, has_buffered_frames } = &*self.inbox;
        has_buffered_frames.store(false, Ordering::SeqCst);
        socket.readable().await?;
        has_buffered_frames.store(true, Ordering::SeqCst);
        let result = socket.try_io(|| {
            match rustix::io::read(socket, spare_capacity(&mut self.buffer))? {
                0 => Err(io::ErrorKind::UnexpectedEof.into()),
                _ if self.buffer.len() == self.buffer.capacity() => Ok(()),
                // Reporting `WouldBlock` clears the readiness.
                _ => Err(io::ErrorKind::WouldBlock.into()),
            }
        });
        match result {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(()),
            result => result,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn frames_of_any_size_arrive_in_order_before_the_end() {
        let (left, right) = UnixStream::pair().unwrap();
        let (sender, own_receiver) = open_channel::<()>(left).unwrap();
        let (_, mut receiver) = open_channel::<bytes::Bytes>(right).unwrap();
        let lengths = (BUFFER_BYTES - 9..BUFFER_BYTES).chain([0, 3 << 20, 1]).chain(0..1000);
        let messages: Vec<bytes::Bytes> =
            lengths.map(|length| vec![length as u8; length].into()).collect();
        let send = async {
            for batch in messages.chunks(7) {
                let numbers = batch.iter().map(|message| sender.send(message));
                sender.wait_until_written(numbers.max().unwrap()).await;
            }
            drop(own_receiver);
        };
        let receive = async {
            for message in &messages {
                assert!(receiver.receive().await.as_ref() == Some(message), "{}", message.len());
            }
            assert_eq!(receiver.receive().await, None);
        };
        tokio::join!(send, receive);
    }
}
