//! Requests between nodes: framed, pipelined and multiplexed over TCP, with mutual TLS and a role
//! check on every method.
//!
//! ```
//! use std::time::Duration;
//! use shadowtee_rpc::{Method, Role, Router, Transport};
//!
//! const DOUBLE: Method<u32, u32> = Method::new("example.double", &[Role::Admin]).idempotent();
//!
//! # #[tokio::main] async fn main() -> Result<(), Box<dyn std::error::Error>> {
//! let mut router = Router::new();
//! router.add(DOUBLE, |number, _caller| async move { Ok(number * 2) });
//! let listener = Transport::new(Role::Log, None)?.bind("127.0.0.1:0").await?;
//! let server = listener.serve(router);
//!
//! let address = server.local_address().to_string();
//! let client = Transport::new(Role::Admin, None)?.get_client(Role::Log, &address);
//! assert_eq!(client.call(DOUBLE, &21, Duration::from_secs(30)).await?, 42);
//! # Ok(()) }
//! ```
//!
//! All timers are Tokio's and all sockets come from a [`Network`], so the crate runs unchanged in
//! a simulator.

mod client;
mod credentials;
mod error;
mod frame;
mod handshake;
mod leader;
mod message;
mod method;
mod network;
mod outbox;
mod role;
mod schedule;
mod server;
mod transport;

pub use crate::client::{Client, PendingCall};
pub use crate::credentials::{Credentials, CredentialsError, write_credentials_directory};
pub use crate::error::{BindError, CallError, Status};
pub use crate::frame::MAX_MESSAGE_BYTES;
pub use crate::leader::LeaderClient;
pub use crate::message::{CodecError, Message, WithPayloads};
pub use crate::method::Method;
pub use crate::network::{Acceptor, Network, Stream, TcpNetwork};
pub use crate::role::Role;
pub use crate::schedule::Schedule;
pub use crate::server::{Caller, Listener, Router, Server};
pub use crate::transport::Transport;
