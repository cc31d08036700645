//! HTTP/2 without TLS, for gRPC. Like an HTTP/1.1 connection, each has one request at a time, so a
//! service with several processes uses them all.

use std::convert::Infallible;
use std::io;

use bytes::Bytes;
use futures::channel::mpsc;
use http::header::TE;
use http::{HeaderMap, Uri};
use http_body_util::{BodyExt, Either, Full, Limited, StreamBody};
use hyper::body::Frame;
use hyper::client::conn::http2::{Builder, SendRequest};
use hyper_util::rt::{TokioExecutor, TokioIo};
use shadowtee_capture::{Headers, Response, STALLED_STREAM_HEADER, Turn};
use shadowtee_grpc::list_message_ends;
use tokio::net::TcpStream;
use tokio_util::task::AbortOnDropHandle;

use super::Conversation;
use super::request::InvalidRequest;

const MAX_BODY_BYTES: usize = 64 << 20;
const MAX_HEAD_BYTES: u32 = 64 << 10;

pub(super) type Http2Request = http::Request<Bytes>;
type FrameQueue = mpsc::UnboundedReceiver<Result<Frame<Bytes>, Infallible>>;
type RequestBody = Either<Full<Bytes>, StreamBody<FrameQueue>>;

pub(crate) struct Http2Connection {
    sender: SendRequest<RequestBody>,
    _task: AbortOnDropHandle<hyper::Result<()>>,
}

/// Builds a request with `fields`, which must be end-to-end ones.
pub(super) fn build_request(
    method: &str,
    authority: &str,
    target: &str,
    fields: &Headers,
    body: Bytes,
) -> Result<Http2Request, InvalidRequest> {
    let uri = Uri::builder().scheme("http").authority(authority).path_and_query(target).build();
    let builder = http::Request::builder().method(method).uri(uri.map_err(|_| InvalidRequest)?);
    let builder = fields.iter().fold(builder, |builder, (name, value)| builder.header(name, value));
    builder.header(TE, "trailers").body(body).map_err(|_| InvalidRequest)
}

impl Http2Connection {
    pub(super) async fn start(stream: TcpStream) -> io::Result<Self> {
        let mut builder = Builder::new(TokioExecutor::new());
        let handshake =
            builder.max_header_list_size(MAX_HEAD_BYTES).handshake(TokioIo::new(stream));
        let (sender, connection) = handshake.await.map_err(io::Error::other)?;
        Ok(Self { sender, _task: AbortOnDropHandle::new(tokio::spawn(connection)) })
    }

    pub(super) fn is_open(&self) -> bool {
        !self.sender.is_closed()
    }

    /// Fails if the response is incomplete, or if its body exceeds 64 MiB.
    pub(super) async fn send_request(
        &mut self,
        request: &Http2Request,
        turns: Option<(&Conversation, &[Turn])>,
    ) -> io::Result<Response> {
        let Some((conversation, turns)) = turns else {
            let request = request.clone().map(|body| Either::Left(Full::new(body)));
            return self.read_response(request, |_| {}).await;
        };
        let (sender, queue) = mpsc::unbounded();
        let send = move |part: Bytes| {
            if !part.is_empty() {
                _ = sender.unbounded_send(Ok(Frame::data(part)));
            }
        };
        let upload = async {
            conversation.send_turns(request.body(), turns, send).await;
            std::future::pending().await
        };
        let mut counted_length = 0;
        let count_messages = |body: &[u8]| {
            let ends = Vec::from_iter(list_message_ends(&body[counted_length..]));
            counted_length += ends.last().unwrap_or(&0);
            conversation.record_part(ends.len());
        };
        let head = request.clone().map(|_| Either::Right(StreamBody::new(queue)));
        let mut response = tokio::select! {
            biased;
            result = self.read_response(head, count_messages) => result?,
            result = upload => result,
        };
        if conversation.has_stalled() {
            response.headers.push(STALLED_STREAM_HEADER, b"true");
        }
        Ok(response)
    }

    /// Calls `observe` with the body whenever that has grown.
    async fn read_response(
        &mut self,
        request: http::Request<RequestBody>,
        mut observe: impl FnMut(&[u8]),
    ) -> io::Result<Response> {
        let response = self.sender.send_request(request).await.map_err(io::Error::other)?;
        let (head, frames) = response.into_parts();
        let mut frames = Limited::new(frames, MAX_BODY_BYTES);
        let (mut body, mut trailers) = (Vec::new(), Headers::default());
        while let Some(frame) = frames.frame().await {
            let frame = frame.map_err(io::Error::other)?;
            if let Some(data) = frame.data_ref() {
                body.extend_from_slice(data);
                observe(&body);
            } else if let Some(fields) = frame.trailers_ref() {
                trailers = convert_fields(fields);
            }
        }
        let (status, headers) = (head.status.as_u16(), convert_fields(&head.headers));
        Ok(Response { status, headers, body: body.into(), trailers })
    }
}

fn convert_fields(fields: &HeaderMap) -> Headers {
    fields.iter().collect()
}
