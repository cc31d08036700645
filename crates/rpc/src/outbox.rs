//! A connection's send queue, bounded in bytes and written in batches.

use std::io::{self, IoSlice};

use bytes::{Bytes, BytesMut};
use parking_lot::Mutex;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::sync::{Notify, Semaphore};

use crate::frame::{Body, Header};

/// A larger frame is admitted once the queue is empty.
const CAPACITY_BYTES: usize = 8 << 20;

/// Shorter chunks are copied next to their frame header instead of getting an `IoSlice`.
const MAX_COPIED_CHUNK_BYTES: usize = 512;

pub(crate) struct Outbox {
    queue: Mutex<Queue>,
    free_bytes: Semaphore,
    frame_queued: Notify,
}

#[derive(Default)]
struct Queue {
    chunks: Vec<Bytes>,
    /// Copied bytes that follow `chunks`.
    tail: BytesMut,
    reserved_bytes: usize,
}

impl Queue {
    fn seal_tail(&mut self) {
        if !self.tail.is_empty() {
            self.chunks.push(self.tail.split().freeze());
        }
    }
}

/// The connection is closed and the frame was not queued.
pub(crate) struct Closed;

impl Outbox {
    pub fn new() -> Self {
        let free_bytes = Semaphore::new(CAPACITY_BYTES);
        Self { queue: Mutex::default(), free_bytes, frame_queued: Notify::new() }
    }

    /// Waits for capacity and queues a frame. If the future is dropped, nothing was queued.
    pub async fn push_frame(&self, tag: u32, call_id: u64, body: Body) -> Result<(), Closed> {
        let reserved_bytes = body.frame_length().min(CAPACITY_BYTES);
        self.free_bytes.acquire_many(reserved_bytes as u32).await.map_err(|_| Closed)?.forget();
        let mut queue = self.queue.lock();
        queue.reserved_bytes += reserved_bytes;
        Header { length: body.length, tag, call_id }.write_to(&mut queue.tail);
        for chunk in body.chunks {
            if chunk.len() <= MAX_COPIED_CHUNK_BYTES {
                queue.tail.extend_from_slice(&chunk);
            } else {
                queue.seal_tail();
                queue.chunks.push(chunk);
            }
        }
        drop(queue);
        self.frame_queued.notify_one();
        Ok(())
    }

    pub fn close(&self) {
        self.free_bytes.close();
    }

    /// Writes queued frames to `writer` until it fails.
    pub async fn write_frames(&self, mut writer: impl AsyncWrite + Unpin) -> io::Error {
        let mut chunks = Vec::new();
        loop {
            self.frame_queued.notified().await;
            let reserved_bytes = {
                let mut queue = self.queue.lock();
                queue.seal_tail();
                std::mem::swap(&mut queue.chunks, &mut chunks);
                std::mem::take(&mut queue.reserved_bytes)
            };
            if let Err(error) = write_chunks(&mut writer, &chunks).await {
                return error;
            }
            chunks.clear();
            self.free_bytes.add_permits(reserved_bytes);
        }
    }
}

async fn write_chunks(writer: &mut (impl AsyncWrite + Unpin), chunks: &[Bytes]) -> io::Result<()> {
    let mut slices: Vec<IoSlice> = chunks.iter().map(|chunk| IoSlice::new(chunk)).collect();
    let mut remaining_slices = slices.as_mut_slice();
    while !remaining_slices.is_empty() {
        match writer.write_vectored(remaining_slices).await? {
            0 => return Err(io::ErrorKind::WriteZero.into()),
            length => IoSlice::advance_slices(&mut remaining_slices, length),
        }
    }
    writer.flush().await
}
