//! Converts gRPC, gRPC-Web and Connect calls to one JSON form, and back.
//!
//! Captures are masked, stored and compared in that form, so only the two ends of a replay handle
//! frames and Protocol Buffers. `docs/grpc.md` describes the form.

mod call;
mod message;
mod schema;

pub use call::{
    Call, DETAILS_FIELD, DecodedMessage, Decompress, MESSAGE_FIELD, get_status_name,
    has_error_after_headers, is_protocol_field, list_message_ends, parse_timeout,
};
pub use message::{Document, is_unknown_key};
pub use schema::{DescriptorError, Schema, merge_descriptor_sets};

type Result<T> = std::result::Result<T, shadowtee_codec::CodecError>;
