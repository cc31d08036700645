//! HTTP/1.1 to a sandboxed service, with a pool of persistent connections.
//!
//! A request is one write and usually one read on the calling task. `journal/replay-speed.md` has
//! the comparison with hyper's client.

mod request;
#[cfg(test)]
mod tests;

use std::cell::RefCell;
use std::time::{Duration, Instant};

use shadowtee_capture::{Failure, Outcome};
use shadowtee_proxy::{ClientConnection, IdleConnection, IdlePool};
use tokio::net::TcpStream;

pub(crate) use self::request::WireRequest;

/// A request is never retried, so a connection must not be reused while the server may be closing
/// it. Common servers keep an idle connection for 2 s or longer.
const MAX_IDLE_TIME: Duration = Duration::from_secs(1);
/// A server that closes after each response does so within this time.
const PROBE_DURATION: Duration = Duration::from_millis(500);

pub(crate) type Connection = Box<ClientConnection>;

pub(crate) fn wrap_stream(stream: TcpStream) -> Connection {
    Box::new(ClientConnection::new(stream))
}

pub(crate) struct ConnectionPool {
    idle: RefCell<IdlePool<Connection>>,
}

impl Default for ConnectionPool {
    fn default() -> Self {
        Self { idle: RefCell::new(IdlePool::new(MAX_IDLE_TIME, PROBE_DURATION)) }
    }
}

impl ConnectionPool {
    /// Returns an idle connection, if the server keeps connections open and has not closed this one.
    pub fn take_connection(&self, now: Instant) -> Option<Connection> {
        self.idle.borrow_mut().take_connection(now)
    }

    /// Sends `request` once and reads the whole response.
    pub async fn send_request(&self, mut connection: Connection, request: &WireRequest) -> Outcome {
        let was_reused = connection.is_reused();
        let Ok(response) = connection.send_request(&request.bytes, request.is_head).await else {
            if connection.is_reused() && !was_reused {
                self.idle.borrow_mut().record_close();
            }
            return Outcome::Failure(Failure::Reset);
        };
        if connection.is_keep_alive() {
            self.idle.borrow_mut().put_connection(connection, Instant::now());
        }
        Outcome::Response(response)
    }

    /// Closes the connections that are too old to be reused.
    pub fn close_stale_connections(&self) {
        self.idle.borrow_mut().evict_connections(Instant::now());
    }
}
