//! HTTP/2 without TLS, for gRPC. Like an HTTP/1.1 connection, each has one request at a time, so a
//! service with several processes uses them all.

use std::io;

use bytes::Bytes;
use http::header::TE;
use http::{HeaderMap, Uri};
use http_body_util::{BodyExt, Full, Limited};
use hyper::client::conn::http2::{Builder, SendRequest};
use hyper_util::rt::{TokioExecutor, TokioIo};
use shadowtee_capture::{Headers, Response};
use tokio::net::TcpStream;
use tokio_util::task::AbortOnDropHandle;

use super::request::InvalidRequest;

const MAX_BODY_BYTES: usize = 64 << 20;
const MAX_HEAD_BYTES: u32 = 64 << 10;

pub(super) type Http2Request = http::Request<Full<Bytes>>;

pub(crate) struct Http2Connection {
    sender: SendRequest<Full<Bytes>>,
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
    builder.header(TE, "trailers").body(Full::new(body)).map_err(|_| InvalidRequest)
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
    pub(super) async fn send_request(&mut self, request: &Http2Request) -> io::Result<Response> {
        let response = self.sender.send_request(request.clone()).await.map_err(io::Error::other)?;
        let (head, body) = response.into_parts();
        let body = Limited::new(body, MAX_BODY_BYTES).collect().await.map_err(io::Error::other)?;
        Ok(Response {
            status: head.status.as_u16(),
            headers: convert_fields(&head.headers),
            trailers: body.trailers().map(convert_fields).unwrap_or_default(),
            body: body.to_bytes(),
        })
    }
}

fn convert_fields(fields: &HeaderMap) -> Headers {
    fields.iter().collect()
}
