//! HTTP/2, on the `h2` crate.

mod body;
mod client;
mod convert;
mod server;

pub(crate) use client::{Connection, is_unprocessed};
pub(crate) use server::serve_connection;

/// Per connection, in both directions.
const MAX_STREAM_COUNT: u32 = 128;
const STREAM_WINDOW_BYTES: u32 = 256 << 10;
/// Enough for every stream, so that a stalled one never blocks the others.
const CONNECTION_WINDOW_BYTES: u32 = MAX_STREAM_COUNT * STREAM_WINDOW_BYTES;
