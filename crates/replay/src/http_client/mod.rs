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
use shadowtee_proxy::ClientConnection;
use tokio::net::TcpStream;

pub(crate) use self::request::{InvalidRequest, WireRequest};

/// A request is never retried, so a connection must not be reused while the server may be closing
/// it. Common servers keep an idle connection for 2 s or longer.
const MAX_IDLE_TIME: Duration = Duration::from_secs(1);

pub(crate) type Connection = Box<ClientConnection>;

pub(crate) fn wrap_stream(stream: TcpStream) -> Connection {
    Box::new(ClientConnection::new(stream))
}

#[derive(Default)]
pub(crate) struct ConnectionPool {
    /// Each idle connection and when it was last used, most recent last.
    idle: RefCell<Vec<(Connection, Instant)>>,
}

impl ConnectionPool {
    /// Returns an idle connection that the server has not closed.
    pub fn take_connection(&self, now: Instant) -> Option<Connection> {
        let mut idle = self.idle.borrow_mut();
        std::iter::from_fn(|| idle.pop()).find_map(|(mut connection, last_used_at)| {
            let is_fresh = now.duration_since(last_used_at) <= MAX_IDLE_TIME;
            (is_fresh && connection.is_reusable()).then_some(connection)
        })
    }

    /// Sends `request` once and reads the whole response.
    pub async fn send_request(&self, mut connection: Connection, request: &WireRequest) -> Outcome {
        let Ok(response) = connection.send_request(&request.bytes, request.is_head).await else {
            return Outcome::Failure(Failure::Reset);
        };
        if connection.is_reusable() {
            self.idle.borrow_mut().push((connection, Instant::now()));
        }
        Outcome::Response(response)
    }

    /// Closes the connections that are too old to be reused.
    pub fn close_stale_connections(&self) {
        self.idle.borrow_mut().retain(|(_, last_used_at)| last_used_at.elapsed() <= MAX_IDLE_TIME);
    }
}
