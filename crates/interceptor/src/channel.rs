//! Length-prefixed postcard frames on a unix socket, with one write for all frames that are ready.

use std::io::{self, Write};
use std::marker::PhantomData;
use std::os::unix::net::UnixStream;
use std::sync::Arc;

use futures::StreamExt;
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::AsyncWriteExt;
use tokio::net::unix::pipe;
use tokio::sync::{Notify, watch};
use tokio_util::codec::{FramedRead, LengthDelimitedCodec};
use tokio_util::task::AbortOnDropHandle;

const MAX_FRAME_BYTES: usize = 512 << 20;
const BUFFER_BYTES: usize = 64 << 10;

/// Splits a socket. The connection closes when the receiver is dropped.
pub(crate) fn open_channel<T>(writer: UnixStream) -> io::Result<(Arc<Sender>, Receiver<T>)> {
    writer.set_nonblocking(true)?;
    // Unlike tokio's `UnixStream`, this is not polled for writability, which would wake the process
    // each time that its peer reads.
    let reader = pipe::Receiver::from_owned_fd_unchecked(writer.try_clone()?.into())?;
    let (written_sender, written_count) = watch::channel(0);
    let sender = Arc::new(Sender { queue: Mutex::default(), ready: Notify::new(), written_count });
    let task = tokio::spawn(write_frames(sender.clone(), writer, written_sender));
    let codec = LengthDelimitedCodec::builder().max_frame_length(MAX_FRAME_BYTES).new_codec();
    let frames = FramedRead::with_capacity(reader, codec, BUFFER_BYTES);
    Ok((
        sender,
        Receiver { frames, _writer_task: AbortOnDropHandle::new(task), message: PhantomData },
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
        queue.bytes.extend_from_slice(&[0; 4]);
        postcard::to_io(message, &mut queue.bytes).expect("messages have known lengths");
        let length = (queue.bytes.len() - start - 4) as u32;
        queue.bytes[start..start + 4].copy_from_slice(&length.to_be_bytes());
        queue.frame_count += 1;
        self.ready.notify_one();
        queue.frame_count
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

pub(crate) struct Receiver<T> {
    frames: FramedRead<pipe::Receiver, LengthDelimitedCodec>,
    _writer_task: AbortOnDropHandle<()>,
    message: PhantomData<fn() -> T>,
}

impl<T: DeserializeOwned> Receiver<T> {
    /// Returns `None` if the peer closed the channel or sent a malformed frame. Cancel safe.
    pub(crate) async fn receive(&mut self) -> Option<T> {
        postcard::from_bytes(&self.frames.next().await?.ok()?).ok()
    }
}
