//! Stock Redis or Valkey inside a sandbox.
//!
//! A snapshot is a file of [`Entry`] values, which is independent of any server's release. A
//! [`ShadowRedis`] is loaded from it, and its [`CommandStream`] reports what a service writes there.
//!
//! This crate never opens a connection to production.

mod blocked_clients;
mod command_sequence;
mod command_table;
mod conditional_writes;
mod details;
mod entry;
mod file;
mod monitor;
mod reader;
mod server;
mod stream;
mod stream_ids;

use shadowtee_overlay::OverlayError;
use shadowtee_sandbox::SandboxError;

pub use crate::blocked_clients::{BlockedClients, ClockTimes};
pub use crate::command_sequence::CommandSequence;
pub use crate::conditional_writes::is_poll_command;
pub use crate::entry::{Entry, Key, PendingEntry, Stream, Value};
pub use crate::file::{SnapshotFile, SnapshotWriter};
pub use crate::reader::{ExpirySource, KeyReader, MAX_ENTRY_BYTES, RateLimiter, Unreadable};
pub use crate::server::{ShadowRedis, find_program, read_info_field};
pub use crate::stream::{Command, CommandBatch, CommandStream, WriteOutcome};

/// A failure of a snapshot file or of a server. It contains no key and no value.
#[derive(Debug, thiserror::Error)]
pub enum RedisError {
    /// A file or directory failed.
    #[error(transparent)]
    Storage(#[from] OverlayError),
    /// The sandbox failed.
    #[error(transparent)]
    Sandbox(#[from] SandboxError),
    /// The server is missing, has ended, or has refused a command.
    #[error("{0}")]
    Server(String),
}

impl From<redis::RedisError> for RedisError {
    /// A server's message can quote a key, and a conversion's message a value.
    fn from(error: redis::RedisError) -> Self {
        let is_transport_error = error.is_io_error() || error.is_timeout();
        let (kind, code) = (error.kind(), error.code().map(String::from));
        let pipeline_code = || Some(error.clone().into_server_errors()?.first()?.1.code().into());
        Self::Server(match code.or_else(pipeline_code) {
            Some(code) => format!("the server answered with the error {code}"),
            None if is_transport_error => format!("the connection failed: {error}"),
            None => format!("a command failed: {kind:?}"),
        })
    }
}

impl From<redis::ParsingError> for RedisError {
    fn from(_: redis::ParsingError) -> Self {
        Self::Server("the server's reply has an unexpected type".into())
    }
}

type Result<T, E = RedisError> = std::result::Result<T, E>;
