//! A Kafka broker that hands over what is published, and keeps nothing.
//!
//! A [`Broker`] turns each request frame into a [`Reply`], and does no I/O. Every topic exists, and
//! every partition is empty to a consumer.

mod batch;
mod broker;
mod compression;
mod consumers;
mod legacy;
mod producers;
mod topics;

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::broker::Broker;
pub use self::topics::Topics;

/// The longest request frame, without its length.
pub const MAX_FRAME_BYTES: usize = 16 << 20;
/// The limit on the decoded messages of one request, and on those of all open transactions.
pub const MAX_MESSAGE_BYTES: usize = 64 << 20;

/// A record that a producer has published.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Message {
    /// The topic's name.
    pub topic: String,
    /// The partition that the producer chose.
    pub partition: i32,
    /// The producer's timestamp. A message of a legacy format has `None`.
    pub timestamp_ms: Option<i64>,
    /// The key.
    pub key: Option<Bytes>,
    /// The headers in order. A name may repeat.
    pub headers: Vec<(String, Option<Bytes>)>,
    /// The value, or `None` for a tombstone.
    pub value: Option<Bytes>,
}

/// Why a request, or a batch in it, is refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RequestError {
    /// It cannot be decoded.
    #[error("the request is malformed")]
    Malformed,
    /// The broker does not offer its API, version or SASL mechanism.
    #[error("the request's API, version or SASL mechanism is unsupported")]
    Unsupported,
    /// It exceeds [`MAX_FRAME_BYTES`] or [`MAX_MESSAGE_BYTES`].
    #[error("the request exceeds MAX_FRAME_BYTES or MAX_MESSAGE_BYTES")]
    TooLarge,
}

/// The result of one request.
#[derive(Debug, Default)]
pub struct Reply {
    /// The response frame with its length. It is empty if the client expects none.
    pub frame: Bytes,
    /// How long to wait before sending it, as for a fetch that finds nothing.
    pub delay: Duration,
    /// The messages that the request made visible, in order.
    pub messages: Vec<Message>,
    /// Set if the response refuses the request or a part of it.
    pub refusal: Option<RequestError>,
    /// Whether the connection's next frame is a SASL token instead of a request, as it is after version 0
    /// of SaslHandshake. [`Reply::accept_token`] answers that frame.
    pub is_token_next: bool,
}

impl Reply {
    /// Returns the reply to any SASL token: an empty frame, which ends a successful authentication.
    pub fn accept_token() -> Self {
        Self { frame: Bytes::from_static(&[0; size_of::<u32>()]), ..Self::default() }
    }
}
