//! The proxy between real sockets.

mod frames;
mod framing;
mod harness;
mod http2;
mod http2_isolation;
mod lifecycle;
mod recorder;
#[path = "../../../tee/tests/support/mod.rs"]
mod support;
mod transparency;
mod upstream_closes;
