//! HTTP/1.1 and HTTP/1.0. `journal/proxy.md` says why this is not hyper.
//!
//! Ambiguous framing is refused, and framing is always written anew, so the proxy and its upstream
//! cannot disagree about where a message ends.

mod client;
mod head;
mod pool;
mod reader;
mod server;
mod writer;

pub use client::ClientConnection;
pub use pool::{IdleConnection, IdlePool};
pub(crate) use reader::Reader;
pub(crate) use server::serve_connection;
pub(crate) use writer::Writer;

use crate::socket::Socket;

pub(crate) struct Connection {
    pub reader: Reader,
    pub writer: Writer,
    /// For a connection to an upstream: the `Client::id` of its last request.
    pub last_client_id: u64,
}

impl Connection {
    pub fn new(socket: Socket) -> Self {
        Self { reader: Reader::new(socket.clone()), writer: Writer::new(socket), last_client_id: 0 }
    }

    /// Frees the buffers that a large body has grown.
    pub fn shrink_buffers(&mut self) {
        self.reader.shrink_buffer();
        self.writer.shrink_buffer();
    }
}

impl IdleConnection for Box<Connection> {
    fn is_silent(&mut self) -> bool {
        self.reader.confirm_silence()
    }

    fn count_requests(&self) -> u64 {
        self.reader.count_requests()
    }
}
