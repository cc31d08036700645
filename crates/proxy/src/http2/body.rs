//! The two directions of a stream's body, with flow control.

use std::cell::{RefCell, RefMut};
use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::rc::Rc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use h2::{RecvStream, SendStream};

use super::convert::{to_fields, to_header_map};
use crate::message::{BodySize, BodySource, Fields, Frame};

/// How long the last bytes of a body with a length wait for the end of the stream.
const END_TIMEOUT: Duration = Duration::from_millis(50);

/// The receiving side of a stream. Its clones share the stream.
#[derive(Clone)]
pub(super) struct Receiver(Rc<RefCell<ReceiverState>>);

struct ReceiverState {
    stream: RecvStream,
    /// The DATA that [`Receiver::coalesce_frames`] has taken. The stream's window bounds it.
    buffer: BytesMut,
    /// How the DATA after `buffer` ended.
    end: Option<Result<(), h2::Error>>,
}

impl Receiver {
    pub fn new(stream: RecvStream) -> Self {
        Self(Rc::new(RefCell::new(ReceiverState { stream, buffer: BytesMut::new(), end: None })))
    }

    /// Moves the DATA frames that are not being read into one buffer. `h2` needs about 256 bytes
    /// for each frame that it holds, and closes a connection that has too many small ones.
    ///
    /// The task that reads the body must poll this, after the reader.
    pub async fn coalesce_frames(&self) -> Infallible {
        poll_fn(|context| {
            let state = &mut *self.0.borrow_mut();
            while state.end.is_none() {
                match ready!(state.stream.poll_data(context)) {
                    Some(Ok(data)) => state.buffer.extend_from_slice(&data),
                    end => state.end = Some(end.transpose().map(drop)),
                }
            }
            Poll::Pending
        })
        .await
    }

    fn poll_data(&self, context: &mut Context<'_>) -> Poll<Result<Option<Bytes>, h2::Error>> {
        let state = &mut *self.0.borrow_mut();
        if !state.buffer.is_empty() {
            return Poll::Ready(Ok(Some(std::mem::take(&mut state.buffer).freeze())));
        }
        state.end.take_if(|end| end.is_err()).transpose()?;
        state.stream.poll_data(context).map(Option::transpose)
    }

    fn borrow_stream(&self) -> RefMut<'_, RecvStream> {
        RefMut::map(self.0.borrow_mut(), |state| &mut state.stream)
    }
}

pub(super) struct Incoming {
    receiver: Receiver,
    /// The last DATA. Its window is released only after it has been forwarded.
    data: Bytes,
    is_data_taken: bool,
    /// What `Content-Length` still promises. At zero, the body ends for an HTTP/1.1 receiver.
    remaining: Option<u64>,
    trailers: Option<Fields>,
    has_ended: bool,
}

impl Incoming {
    pub fn new(receiver: Receiver, body_size: BodySize) -> Self {
        let remaining = if let BodySize::Known(length) = body_size { Some(length) } else { None };
        let has_ended = body_size == BodySize::Empty;
        Self {
            receiver,
            data: Bytes::new(),
            is_data_taken: true,
            remaining,
            trailers: None,
            has_ended,
        }
    }

    /// Receives DATA or the end of the stream.
    async fn receive(&mut self) -> Result<Option<Bytes>, h2::Error> {
        let data = poll_fn(|context| self.receiver.poll_data(context)).await?;
        if data.is_none() {
            let trailers = poll_fn(|context| self.receiver.borrow_stream().poll_trailers(context));
            self.trailers = trailers.await?.as_ref().map(to_fields);
        }
        self.has_ended = data.is_none() || self.receiver.borrow_stream().is_end_stream();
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
        let byte_count = std::mem::take(&mut self.data).len();
        let _ = self.receiver.borrow_stream().flow_control().release_capacity(byte_count);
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
