//! Stands in for everything outside a sandbox.
//!
//! The [`server`] runs inside the sandbox's network namespace. It answers DNS, terminates TLS and
//! HTTP, and forwards each call to the worker, which receives it from [`InterceptorEvents`],
//! selects a recording with [`find_recording`] or [`SharedRecordings`], and responds.
//!
//! This crate opens no socket: it only accepts on listeners that it is given. It knows neither the
//! masking key nor the log.

mod authority;
mod channel;
mod destinations;
mod events;
mod matching;
mod pool;
mod protocol;
pub mod server;
mod shared;
mod similarity;

pub use authority::{CertificateAuthority, ServerCertificate};
pub use destinations::{DECLARED_NETWORK, Destinations, UNDECLARED_NETWORK, UndeclaredNames};
pub use events::{InterceptorEvent, InterceptorEvents, PendingCall, Responder};
pub use matching::find_recording;
pub use protocol::{Refusal, RefusalReason};
pub use shared::SharedRecordings;
