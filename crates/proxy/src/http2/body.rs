//! The two directions of a stream's body, with flow control.

use std::io;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use h2::{RecvStream, SendStream};

use super::convert::{to_fields, to_header_map};
use crate::message::{BodySize, BodySource, Fields, Frame};

/// How long the last bytes of a body with a length wait for the end of the stream.
const END_TIMEOUT: Duration = Duration::from_millis(50);

pub(super) struct Incoming {
    stream: RecvStream,
    /// The last DATA frame. Its window is released only after it has been forwarded.
    data: Bytes,
    is_data_taken: bool,
    /// What `Content-Length` still promises. At zero, the body ends for an HTTP/1.1 receiver.
    remaining: Option<u64>,
    trailers: Option<Fields>,
    has_ended: bool,
}

impl Incoming {
    pub fn new(stream: RecvStream, body_size: BodySize) -> Self {
        let remaining = if let BodySize::Known(length) = body_size { Some(length) } else { None };
        let has_ended = body_size == BodySize::Empty;
        Self {
            stream,
            data: Bytes::new(),
            is_data_taken: true,
            remaining,
            trailers: None,
            has_ended,
        }
    }

    /// Receives DATA or the end of the stream.
    async fn receive(&mut self) -> Result<Option<Bytes>, h2::Error> {
        let data = self.stream.data().await.transpose()?;
        if data.is_none() {
            self.trailers = self.stream.trailers().await?.as_ref().map(to_fields);
        }
        self.has_ended = data.is_none() || self.stream.is_end_stream();
        Ok(data)
    }
}

impl BodySource for Incoming {
    fn take_frame(&mut self) -> io::Result<Option<Frame<'_>>> {
        if !std::mem::replace(&mut self.is_data_taken, true) {
            return Ok(Some(Frame::Data(&self.data)));
        }
        Ok(self.has_ended.then(|| Frame::End(self.trailers.take())))
    }

    async fn fill(&mut self) -> io::Result<()> {
        let _ = self.stream.flow_control().release_capacity(std::mem::take(&mut self.data).len());
        self.data = self.receive().await.map_err(io::Error::other)?.unwrap_or_default();
        self.remaining = self.remaining.map(|length| length.saturating_sub(self.data.len() as u64));
        // Set before the next wait, which a retry may cancel.
        self.is_data_taken = self.data.is_empty();
        // The last bytes wait for the end, so that a complete body is never seen before its copy.
        if self.remaining == Some(0) && !self.has_ended && !self.is_data_taken {
            let result = tokio::time::timeout(END_TIMEOUT, self.receive()).await;
            result.unwrap_or(Ok(None)).map_err(io::Error::other)?;
        }
        Ok(())
    }
}

#[derive(Default)]
pub(super) struct Outgoing {
    /// `None` until the head is sent.
    pub stream: Option<SendStream<Bytes>>,
    buffer: BytesMut,
    /// The end of the body, if it has been pushed and not sent.
    end: Option<Option<Fields>>,
    has_ended: bool,
}

impl Outgoing {
    /// `has_ended` is whether the head ended the stream.
    pub fn new(stream: SendStream<Bytes>, has_ended: bool) -> Self {
        Self { stream: Some(stream), has_ended, ..Self::default() }
    }

    pub fn push_frame(&mut self, frame: Frame<'_>) {
        match frame {
            _ if self.has_ended => {}
            Frame::Data(bytes) => self.buffer.extend_from_slice(bytes),
            Frame::End(trailers) => self.end = Some(trailers),
        }
    }

    pub fn poll_flush(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let Some(stream) = &mut self.stream else { return Poll::Ready(Ok(())) };
        while !self.buffer.is_empty() {
            stream.reserve_capacity(self.buffer.len());
            if stream.capacity() == 0 {
                let capacity = ready!(stream.poll_capacity(context));
                capacity.ok_or(io::ErrorKind::ConnectionReset)?.map_err(io::Error::other)?;
                continue;
            }
            let data = self.buffer.split_to(self.buffer.len().min(stream.capacity())).freeze();
            self.has_ended =
                self.buffer.is_empty() && self.end.take_if(|end| end.is_none()).is_some();
            stream.send_data(data, self.has_ended).map_err(io::Error::other)?;
        }
        let result = match self.end.take() {
            None => return Poll::Ready(Ok(())),
            Some(None) => stream.send_data(Bytes::new(), true),
            Some(Some(trailers)) => stream.send_trailers(to_header_map(&trailers)?),
        };
        self.has_ended = true;
        Poll::Ready(result.map_err(io::Error::other))
    }
}
