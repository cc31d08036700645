//! Stands in for everything outside a sandbox.
//!
//! The [`server`] runs inside the sandbox's network namespace. It answers DNS, terminates TLS and
//! HTTP, and forwards each call to the worker, which receives it from [`InterceptorEvents`],
//! selects a recording with [`find_recording`] or [`ContextFreeRecordings`], and responds.
//!
//! This crate opens no socket: it only accepts on listeners that it is given. It knows neither the
//! masking key nor the log.

mod authority;
mod channel;
mod context_free;
mod destinations;
mod events;
mod matching;
mod protocol;
pub mod server;
mod similarity;

pub use authority::{CertificateAuthority, ServerCertificate};
pub use context_free::ContextFreeRecordings;
pub use destinations::{
    DECLARED_NETWORK, Destinations, KafkaCluster, SmtpServer, UNDECLARED_NETWORK, UndeclaredNames,
};
pub use events::{EventBacklog, InterceptorEvent, InterceptorEvents, PendingCall, Responder};
pub use matching::{find_recording, has_same_route, select_route};
pub use protocol::{Email, Refusal, RefusalReason, format_packet_destination};
pub use similarity::{FeatureCache, Features, Similarity};
