//! HTTP/2, on the `h2` crate.

mod body;
mod client;
mod convert;
mod server;

pub(crate) use client::{Connection, classify_failure};
pub(crate) use server::serve_connection;

/// Per connection of a client. A gRPC channel or a load balancer may keep many streams open.
const MAX_CLIENT_STREAM_COUNT: u32 = 4096;
/// Per connection to an upstream. Further exchanges get another connection.
const MAX_UPSTREAM_STREAM_COUNT: u32 = 128;
/// A connection's window has this much for every stream, so that a stalled one never blocks the others.
const STREAM_WINDOW_BYTES: u32 = 256 << 10;
