//! HTTP/1.1 to a sandboxed service, with a pool of persistent connections.
//!
//! A request is one write and usually one read on the calling task. `journal/replay-speed.md` has
//! the comparison with hyper's client.

mod request;
mod response;
#[cfg(test)]
mod tests;

use std::cell::RefCell;
use std::io::ErrorKind;
use std::time::{Duration, Instant};

use shadowtee_capture::{Failure, Outcome};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

pub(crate) use self::request::{InvalidRequest, WireRequest};
use self::response::ResponseReader;

/// A request is never retried, so a connection must not be reused while the server may be closing
/// it. Common servers keep an idle connection for 2 s or longer.
const MAX_IDLE_TIME: Duration = Duration::from_secs(1);

pub(crate) type Connection = Box<ResponseReader<TcpStream>>;

pub(crate) fn wrap_stream(stream: TcpStream) -> Connection {
    Box::new(ResponseReader::new(stream))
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
        std::iter::from_fn(|| idle.pop()).find_map(|(connection, last_used_at)| {
            // Without a pending event, `try_read` makes no system call.
            let is_usable = now.duration_since(last_used_at) <= MAX_IDLE_TIME
                && (connection.stream.try_read(&mut [0]))
                    .is_err_and(|error| error.kind() == ErrorKind::WouldBlock);
            is_usable.then_some(connection)
        })
    }

    /// Sends `request` once and reads the whole response.
    pub async fn send_request(&self, mut connection: Connection, request: &WireRequest) -> Outcome {
        // A server may answer and close before it has read a large body.
        let is_written = connection.stream.write_all(&request.bytes).await.is_ok();
        let Some((response, is_reusable)) = connection.read_response(request.is_head).await else {
            return Outcome::Failure(Failure::Reset);
        };
        if is_written && is_reusable {
            self.idle.borrow_mut().push((connection, Instant::now()));
        }
        Outcome::Response(response)
    }

    /// Closes the connections that are too old to be reused.
    pub fn close_stale_connections(&self) {
        self.idle.borrow_mut().retain(|(_, last_used_at)| last_used_at.elapsed() <= MAX_IDLE_TIME);
    }
}
