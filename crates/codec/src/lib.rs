//! The syntax that masking, comparison and the tee share: media types, routes and body formats.
//!
//! Nothing here knows a policy or a key. A binary format is a [`BodyCodec`], which presents a body
//! as JSON, so that selectors, comparison and identifier mapping need no code of their own for it.

pub mod event_stream;
pub mod graphql;
pub mod image;
pub mod json;
mod media_type;
mod message_pack;
mod protobuf;
pub mod protobuf_wire;
pub mod route;

pub use media_type::{Format, RpcFormat, RpcProtocol};

/// The deepest nesting that is decoded.
pub const MAX_DEPTH: usize = 256;

/// A body that a codec refuses. It contains no value from the body.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CodecError {
    /// The body is not valid in the named format.
    #[error("invalid {0}")]
    Invalid(&'static str),
    /// The body exceeds the described limit.
    #[error("the body exceeds the limit of {0}")]
    OverLimit(&'static str),
}

/// Returns the depth of a value inside one at `depth`.
#[inline]
pub fn increment_depth(depth: usize) -> Result<usize, CodecError> {
    (depth < MAX_DEPTH).then_some(depth + 1).ok_or(CodecError::OverLimit("256 levels of nesting"))
}

/// Converts between a binary format and JSON.
pub trait BodyCodec {
    /// Returns `body` as a JSON document.
    fn decode(&self, body: &[u8]) -> Result<String, CodecError>;

    /// Returns `body` with the keys and leaves of `json`, which must have the structure that
    /// [`Self::decode`] gave it. Types that JSON lacks are taken from `body`.
    fn encode(&self, body: &[u8], json: &str) -> Result<Vec<u8>, CodecError>;
}
