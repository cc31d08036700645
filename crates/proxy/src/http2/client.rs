//! A multiplexed connection to an upstream.

use std::cell::Cell;
use std::future::poll_fn;
use std::io;
use std::rc::{Rc, Weak};
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use h2::client::{ResponseFuture, SendRequest};
use http::Method;
use shadowtee_capture::Scheme;

use super::body::{Incoming, Outgoing, Receiver};
use super::convert::{from_request, to_response};
use super::{MAX_UPSTREAM_STREAM_COUNT, STREAM_WINDOW_BYTES};
use crate::error::ExchangeError;
use crate::message::{
    BodySink, BodySize, BodySource, Frame, MAX_HEAD_BYTES, Request, RequestSink, Response,
    ResponseSource,
};
use crate::socket::Socket;

/// The pool holds one clone, and each exchange another.
#[derive(Clone)]
pub(crate) struct Connection(Rc<Shared>);

struct Shared {
    sender: SendRequest<Bytes>,
    /// The response heads and resets that the upstream has sent.
    answer_count: Cell<u64>,
    /// Whether a request was given up while the upstream answered none, so that it may be gone.
    is_retired: Cell<bool>,
}

pub(crate) struct RequestStream(Outgoing);

pub(crate) struct ResponseStream {
    head: ResponseFuture,
    is_head: bool,
    body: Option<Incoming>,
    connection: Weak<Shared>,
    /// The connection's `answer_count` when the request was sent.
    initial_answer_count: u64,
}

impl Connection {
    /// With `awaits_peer`, it fails with `InvalidData` unless the upstream answers in HTTP/2.
    pub async fn handshake(socket: Socket, awaits_peer: bool) -> io::Result<Self> {
        let (sender, mut connection) = h2::client::Builder::new()
            .initial_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(MAX_UPSTREAM_STREAM_COUNT * STREAM_WINDOW_BYTES)
            // Slow clients leave small frames buffered, which must not fail the other exchanges.
            .data_frame_budget(usize::MAX)
            .max_header_list_size(MAX_HEAD_BYTES as u32)
            .enable_push(false)
            .handshake(socket)
            .await
            .map_err(io::Error::other)?;
        if awaits_peer && let Some(mut ping_pong) = connection.ping_pong() {
            let has_pong = tokio::select! {
                _ = &mut connection => false,
                pong = ping_pong.ping(h2::Ping::opaque()) => pong.is_ok(),
            };
            if !has_pong {
                return Err(io::Error::new(
                    io::ErrorKind::InvalidData,
                    "the upstream lacks HTTP/2",
                ));
            }
        }
        tokio::task::spawn_local(connection);
        Ok(Self(Rc::new(Shared {
            sender,
            answer_count: Cell::new(0),
            is_retired: Cell::new(false),
        })))
    }

    /// The number of exchanges that use this pooled connection.
    pub fn count_exchanges(&self) -> usize {
        Rc::strong_count(&self.0) - 1
    }

    pub fn has_capacity(&self) -> bool {
        let max_count =
            self.0.sender.current_max_send_streams().min(MAX_UPSTREAM_STREAM_COUNT as usize);
        !self.0.is_retired.get() && self.count_exchanges() < max_count
    }

    /// Whether the upstream has neither closed the connection nor sent GOAWAY.
    pub fn is_open(&self) -> bool {
        let readiness = self.0.sender.clone().poll_ready(&mut Context::from_waker(Waker::noop()));
        !matches!(readiness, Poll::Ready(Err(_)))
    }

    pub fn send_request(
        &self,
        request: &Request,
        scheme: Scheme,
    ) -> io::Result<(RequestStream, ResponseStream)> {
        let has_ended = request.body_size == BodySize::Empty;
        let (head, stream) = self
            .0
            .sender
            .clone()
            .send_request(from_request(request, scheme)?, has_ended)
            .map_err(io::Error::other)?;
        let response = ResponseStream {
            head,
            is_head: request.method == Method::HEAD,
            body: None,
            connection: Rc::downgrade(&self.0),
            initial_answer_count: self.0.answer_count.get(),
        };
        Ok((RequestStream(Outgoing::new(stream, has_ended)), response))
    }
}

/// Classifies an `error` of [`ResponseSource::read_response`].
///
/// A stream that the upstream has not processed (RFC 9113, section 8.7) counts as a failure to connect,
/// so that it is not replayed. `h2` fails a stream with the peer's GOAWAY only if the stream's ID is
/// above that frame's last one.
pub(crate) fn classify_failure(error: io::Error) -> ExchangeError {
    match error.get_ref().and_then(|source| source.downcast_ref::<h2::Error>()) {
        Some(cause)
            if cause.is_remote()
                && (cause.is_go_away() || cause.reason() == Some(h2::Reason::REFUSED_STREAM)) =>
        {
            ExchangeError::Connect(error)
        }
        Some(cause) if cause.is_io() => ExchangeError::Closed(error),
        _ => ExchangeError::Upstream(error),
    }
}

impl BodySink for RequestStream {
    fn push_frame(&mut self, frame: Frame<'_>) {
        self.0.push_frame(frame);
    }

    async fn flush(&mut self) -> io::Result<()> {
        poll_fn(|context| self.0.poll_flush(context)).await
    }
}

impl RequestSink for RequestStream {
    async fn half_close(&mut self) -> io::Result<()> {
        Err(io::Error::new(io::ErrorKind::UnexpectedEof, "closed before the response"))
    }
}

/// A PING would be exact, but gRPC servers close a connection that gets a few of them.
impl Drop for ResponseStream {
    fn drop(&mut self) {
        if let Some(connection) = self.connection.upgrade()
            && connection.answer_count.get() == self.initial_answer_count
        {
            connection.is_retired.set(true);
        }
    }
}

impl BodySource for ResponseStream {
    fn take_frame(&mut self) -> io::Result<Option<Frame<'_>>> {
        self.body.as_mut().ok_or(io::ErrorKind::NotConnected)?.take_frame()
    }

    async fn fill(&mut self) -> io::Result<()> {
        self.body.as_mut().ok_or(io::ErrorKind::NotConnected)?.fill().await
    }
}

impl ResponseSource for ResponseStream {
    async fn read_response(&mut self) -> io::Result<Response> {
        let interim = poll_fn(|context| self.head.poll_informational(context)).await;
        if let Some(connection) = self.connection.upgrade() {
            connection.answer_count.update(|count| count + 1);
        }
        if let Some(interim) = interim {
            return to_response(&interim.map_err(io::Error::other)?.into_parts().0, false, false);
        }
        let (head, stream) = (&mut self.head).await.map_err(io::Error::other)?.into_parts();
        let response = to_response(&head, self.is_head, stream.is_end_stream())?;
        self.body = Some(Incoming::new(Receiver::new(stream), response.body_size));
        Ok(response)
    }
}
