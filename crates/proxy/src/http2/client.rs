//! A multiplexed connection to an upstream.

use std::future::poll_fn;
use std::io;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use h2::client::{ResponseFuture, SendRequest};
use http::Method;
use shadowtee_capture::Scheme;

use super::body::{Incoming, Outgoing};
use super::convert::{from_request, to_response};
use super::{CONNECTION_WINDOW_BYTES, MAX_STREAM_COUNT, STREAM_WINDOW_BYTES};
use crate::message::{
    BodySink, BodySize, BodySource, Frame, MAX_HEAD_BYTES, Request, RequestSink, Response,
    ResponseSource,
};
use crate::socket::Socket;

/// The pool holds one clone, and each exchange another.
#[derive(Clone)]
pub(crate) struct Connection(Rc<SendRequest<Bytes>>);

pub(crate) struct RequestStream(Outgoing);

pub(crate) struct ResponseStream {
    head: ResponseFuture,
    is_head: bool,
    body: Option<Incoming>,
}

impl Connection {
    pub async fn handshake(socket: Socket) -> io::Result<Self> {
        let (sender, connection) = h2::client::Builder::new()
            .initial_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .max_header_list_size(MAX_HEAD_BYTES as u32)
            .enable_push(false)
            .handshake(socket)
            .await
            .map_err(io::Error::other)?;
        tokio::task::spawn_local(connection);
        Ok(Self(Rc::new(sender)))
    }

    /// The number of exchanges that use this pooled connection.
    pub fn count_exchanges(&self) -> usize {
        Rc::strong_count(&self.0) - 1
    }

    pub fn has_capacity(&self) -> bool {
        self.count_exchanges() < self.0.current_max_send_streams().min(MAX_STREAM_COUNT as usize)
    }

    /// Whether the upstream has neither closed the connection nor sent GOAWAY.
    pub fn is_open(&self) -> bool {
        let readiness =
            SendRequest::clone(&self.0).poll_ready(&mut Context::from_waker(Waker::noop()));
        !matches!(readiness, Poll::Ready(Err(_)))
    }

    pub fn send_request(
        &self,
        request: &Request,
        scheme: Scheme,
    ) -> io::Result<(RequestStream, ResponseStream)> {
        let has_ended = request.body_size == BodySize::Empty;
        let (head, stream) = SendRequest::clone(&self.0)
            .send_request(from_request(request, scheme)?, has_ended)
            .map_err(io::Error::other)?;
        let response = ResponseStream { head, is_head: request.method == Method::HEAD, body: None };
        Ok((RequestStream(Outgoing::new(stream, has_ended)), response))
    }
}

/// Whether `error`, from [`ResponseSource::read_response`], guarantees that the upstream has not
/// processed the stream (RFC 9113, section 8.7). `h2` fails a stream with the peer's GOAWAY only if
/// the stream's ID is above that frame's last one.
pub(crate) fn is_unprocessed(error: &io::Error) -> bool {
    error.get_ref().and_then(|source| source.downcast_ref::<h2::Error>()).is_some_and(|error| {
        error.is_remote()
            && (error.is_go_away() || error.reason() == Some(h2::Reason::REFUSED_STREAM))
    })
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
        if let Some(interim) = poll_fn(|context| self.head.poll_informational(context)).await {
            return to_response(&interim.map_err(io::Error::other)?.into_parts().0, false, false);
        }
        let (head, stream) = (&mut self.head).await.map_err(io::Error::other)?.into_parts();
        let response = to_response(&head, self.is_head, stream.is_end_stream())?;
        self.body = Some(Incoming::new(stream, response.body_size));
        Ok(response)
    }
}
