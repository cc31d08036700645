//! HTTP to a sandboxed service, with a pool of persistent connections.
//!
//! An HTTP/1.1 request is one write and usually one read on the calling task. `journal/replay-speed.md` has
//! the comparison with hyper's client.

mod conversation;
mod http2;
mod request;
#[cfg(test)]
mod tests;

use std::cell::RefCell;
use std::time::{Duration, Instant};

use shadowtee_capture::{Failure, Outcome, Response, Turn};
use shadowtee_proxy::{ClientConnection, IdleConnection, IdlePool};
use tokio::net::TcpStream;

pub(crate) use self::conversation::Conversation;
use self::http2::{Http2Connection, Http2Request};
use self::request::Message;
pub(crate) use self::request::WireRequest;

/// A request is never retried, so a connection must not be reused while the server may be closing
/// it. Common servers keep an idle connection for 2 s or longer.
const MAX_IDLE_TIME: Duration = Duration::from_secs(1);
/// A server that closes after each response does so within this time.
const PROBE_DURATION: Duration = Duration::from_millis(500);

pub(crate) enum Connection {
    /// Its first request selects the HTTP version.
    New(TcpStream),
    Http1(Box<ClientConnection>),
    Http2(Http2Connection),
}

pub(crate) struct ConnectionPool {
    idle: RefCell<IdlePool<Box<ClientConnection>>>,
    /// With the time of the last response, oldest first.
    idle_http2: RefCell<Vec<(Http2Connection, Instant)>>,
}

impl Default for ConnectionPool {
    fn default() -> Self {
        let idle = RefCell::new(IdlePool::new(MAX_IDLE_TIME, PROBE_DURATION));
        Self { idle, idle_http2: RefCell::default() }
    }
}

impl ConnectionPool {
    /// Returns an idle connection for `request`, if the server keeps connections open and has not
    /// closed this one.
    pub fn take_connection(&self, request: &WireRequest, now: Instant) -> Option<Connection> {
        match request.message {
            Message::Http1 { .. } => {
                self.idle.borrow_mut().take_connection(now).map(Connection::Http1)
            }
            Message::Http2(_) => {
                let mut idle = self.idle_http2.borrow_mut();
                let found = std::iter::from_fn(|| idle.pop()).find(|entry| is_reusable(entry, now));
                found.map(|(connection, _)| Connection::Http2(connection))
            }
        }
    }

    /// Sends `request` once and reads the whole response. Without a `conversation`, its turns are ignored.
    pub async fn send_request(
        &self,
        connection: Connection,
        request: &WireRequest,
        conversation: Option<&Conversation>,
    ) -> Outcome {
        let response = match &request.message {
            Message::Http1 { bytes, is_head } => self.send_http1(connection, bytes, *is_head).await,
            Message::Http2(message) => {
                let turns = conversation.map(|it| (it, &request.turns[..]));
                Box::pin(self.send_http2(connection, message, turns)).await
            }
        };
        response.map_or(Outcome::Failure(Failure::Reset), Outcome::Response)
    }

    async fn send_http1(
        &self,
        connection: Connection,
        bytes: &[u8],
        is_head: bool,
    ) -> Option<Response> {
        let mut connection = match connection {
            Connection::New(stream) => Box::new(ClientConnection::new(stream)),
            Connection::Http1(connection) => connection,
            Connection::Http2(_) => return None,
        };
        let was_reused = connection.is_reused();
        let Ok(response) = connection.send_request(bytes, is_head).await else {
            if connection.is_reused() && !was_reused {
                self.idle.borrow_mut().record_close(1);
            }
            return None;
        };
        if connection.is_keep_alive() {
            self.idle.borrow_mut().put_connection(connection, Instant::now());
        }
        Some(response)
    }

    async fn send_http2(
        &self,
        connection: Connection,
        request: &Http2Request,
        turns: Option<(&Conversation, &[Turn])>,
    ) -> Option<Response> {
        let mut connection = match connection {
            Connection::New(stream) => Http2Connection::start(stream).await.ok()?,
            Connection::Http2(connection) => connection,
            Connection::Http1(_) => return None,
        };
        let response = connection.send_request(request, turns).await.ok()?;
        self.idle_http2.borrow_mut().push((connection, Instant::now()));
        Some(response)
    }

    /// Closes the connections that are too old to be reused.
    pub fn close_stale_connections(&self) {
        let now = Instant::now();
        self.idle.borrow_mut().evict_connections(now);
        self.idle_http2.borrow_mut().retain(|entry| is_reusable(entry, now));
    }
}

fn is_reusable((connection, idle_since): &(Http2Connection, Instant), now: Instant) -> bool {
    connection.is_open() && now.saturating_duration_since(*idle_since) < MAX_IDLE_TIME
}
