//! HTTP/1.1 to a sandboxed service, with a pool of persistent connections.

use std::cell::RefCell;
use std::time::{Duration, Instant};

use bytes::Bytes;
use http::header::{self, HeaderMap, HeaderName, HeaderValue};
use http_body_util::{BodyExt, Full, Limited};
use hyper::client::conn::http1::{SendRequest, handshake};
use hyper_util::rt::TokioIo;
use shadowtee_capture::{
    BAGGAGE_HEADER, CallContext, Failure, Headers, Outcome, Request, Response,
};
use tokio::net::TcpStream;

/// A request is never retried, so a connection must not be reused while the server may be closing
/// it. Common servers keep an idle connection for 2 s or longer.
const MAX_IDLE_TIME: Duration = Duration::from_secs(1);
/// A longer response counts as a reset connection.
const MAX_RESPONSE_BYTES: usize = 64 << 20;

/// Fields that describe one connection, or framing that the client sets itself.
const CONNECTION_HEADERS: [&str; 7] = [
    "connection",
    "content-length",
    "expect",
    "keep-alive",
    "proxy-connection",
    "transfer-encoding",
    "upgrade",
];

pub(crate) type WireRequest = http::Request<Full<Bytes>>;

/// Converts `request` and adds `context` to its baggage. Fails if it is not valid HTTP.
pub(crate) fn build_wire_request(
    request: &Request,
    context: CallContext,
) -> Result<WireRequest, http::Error> {
    let mut headers = HeaderMap::with_capacity(16);
    let authority = if request.authority.is_empty() { "localhost" } else { &request.authority };
    headers.insert(header::HOST, HeaderValue::from_str(authority)?);
    let mut baggage = context.to_string().into_bytes();
    for (name, value) in request.headers.iter() {
        if name == BAGGAGE_HEADER {
            let other_members = CallContext::strip_from_baggage(value);
            if !other_members.is_empty() {
                baggage.push(b',');
                baggage.extend(other_members);
            }
        } else if !CONNECTION_HEADERS.contains(&name) {
            let name = HeaderName::from_bytes(name.as_bytes())?;
            headers.try_append(name, HeaderValue::from_bytes(value)?)?;
        }
    }
    headers.try_insert(BAGGAGE_HEADER, HeaderValue::try_from(baggage)?)?;
    if !request.body.is_empty() || matches!(request.method.as_str(), "POST" | "PUT" | "PATCH") {
        headers.try_insert(header::CONTENT_LENGTH, request.body.len().into())?;
    }
    let builder = http::Request::builder().method(request.method.as_str()).uri(&request.target);
    let mut wire_request = builder.body(Full::new(request.body.clone()))?;
    *wire_request.headers_mut() = headers;
    Ok(wire_request)
}

pub(crate) struct Connection(SendRequest<Full<Bytes>>);

impl Connection {
    /// Must be called in a `LocalSet`.
    pub async fn open(stream: TcpStream) -> Option<Self> {
        stream.set_nodelay(true).ok()?;
        let (sender, connection) = handshake(TokioIo::new(stream)).await.ok()?;
        tokio::task::spawn_local(connection);
        Some(Self(sender))
    }
}

#[derive(Default)]
pub(crate) struct ConnectionPool {
    /// Each idle connection and when it was last used, most recent last.
    idle: RefCell<Vec<(Connection, Instant)>>,
}

impl ConnectionPool {
    /// Returns an idle connection that can take a request.
    pub async fn take_connection(&self) -> Option<Connection> {
        loop {
            let (mut connection, last_used_at) = self.idle.borrow_mut().pop()?;
            if last_used_at.elapsed() > MAX_IDLE_TIME {
                self.idle.borrow_mut().clear();
                return None;
            }
            if connection.0.ready().await.is_ok() {
                return Some(connection);
            }
        }
    }

    /// Sends `request` once and reads the whole response. Returns the request if the connection
    /// closed before any of it was written.
    pub async fn send_request(
        &self,
        mut connection: Connection,
        request: WireRequest,
    ) -> Result<Outcome, Box<WireRequest>> {
        let (head, body) = match connection.0.try_send_request(request).await {
            Ok(response) => response.into_parts(),
            Err(mut error) => {
                return match error.take_message() {
                    Some(request) => Err(Box::new(request)),
                    None => Ok(Outcome::Failure(Failure::Reset)),
                };
            }
        };
        let Ok(body) = Limited::new(body, MAX_RESPONSE_BYTES).collect().await else {
            return Ok(Outcome::Failure(Failure::Reset));
        };
        self.idle.borrow_mut().push((connection, Instant::now()));
        Ok(Outcome::Response(Response {
            status: head.status.as_u16(),
            headers: to_headers(&head.headers),
            trailers: body.trailers().map(to_headers).unwrap_or_default(),
            // A slice of the connection's read buffer would keep all of that buffer allocated.
            body: Bytes::copy_from_slice(&body.to_bytes()),
        }))
    }

    /// Closes the connections that are too old to be reused.
    pub fn close_stale_connections(&self) {
        self.idle.borrow_mut().retain(|(_, last_used_at)| last_used_at.elapsed() <= MAX_IDLE_TIME);
    }
}

fn to_headers(map: &HeaderMap) -> Headers {
    let byte_count = map.iter().map(|(name, value)| name.as_str().len() + value.len() + 8).sum();
    let mut headers = Headers::with_capacity(byte_count);
    map.iter().for_each(|(name, value)| headers.push(name.as_str(), value.as_bytes()));
    headers
}
