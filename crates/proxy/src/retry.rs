//! The part of a request body that has been forwarded, kept for another attempt.

use std::cell::Cell;

use crate::message::{BodySink, Fields, Frame};

/// The limit on all buffers of one event loop.
const MAX_THREAD_BYTES: usize = 32 << 20;

thread_local! {
    static THREAD_BYTE_COUNT: Cell<usize> = const { Cell::new(0) };
}

/// The default value keeps nothing.
#[derive(Default)]
pub(crate) struct RetryBuffer {
    /// `None` once the request cannot be sent again.
    max_bytes: Option<usize>,
    data: Vec<u8>,
    trailers: Option<Fields>,
}

impl RetryBuffer {
    pub fn new(max_bytes: usize) -> Self {
        Self { max_bytes: Some(max_bytes), data: Vec::new(), trailers: None }
    }

    /// Whether the buffer has every frame that the client has sent.
    pub fn is_complete(&self) -> bool {
        self.max_bytes.is_some()
    }

    pub fn record_frame(&mut self, frame: &Frame<'_>) {
        let Some(max_bytes) = self.max_bytes else { return };
        match frame {
            Frame::Data(bytes) => {
                let thread_byte_count = THREAD_BYTE_COUNT.get() + bytes.len();
                if self.data.len() + bytes.len() > max_bytes || thread_byte_count > MAX_THREAD_BYTES
                {
                    return *self = Self::default();
                }
                THREAD_BYTE_COUNT.set(thread_byte_count);
                self.data.extend_from_slice(bytes);
            }
            Frame::End(Some(trailers)) => self.trailers = Some(trailers.clone()),
            Frame::End(None) => {}
        }
    }

    /// Pushes the recorded frames. Returns whether they end the body. A source repeats its end, but
    /// not its trailers.
    pub fn push_frames(&self, sink: &mut impl BodySink) -> bool {
        if !self.data.is_empty() {
            sink.push_frame(Frame::Data(&self.data));
        }
        if self.trailers.is_some() {
            sink.push_frame(Frame::End(self.trailers.clone()));
        }
        self.trailers.is_some()
    }
}

impl Drop for RetryBuffer {
    fn drop(&mut self) {
        THREAD_BYTE_COUNT.set(THREAD_BYTE_COUNT.get() - self.data.len());
    }
}
