//! The channels. Each builds the trees that a pair compares.

mod calls;
mod content;
mod credential;
mod graphql;
mod message;
mod random_targets;
mod response;
mod rows;
mod writes;

pub use self::calls::get_idempotency_key;
pub(crate) use self::calls::{
    Calls, SHARED_CALL_SUFFIX, build_tree as build_call_tree, format_label, list_changed_terms,
};
pub(crate) use self::graphql::normalize_graphql;
pub use self::message::{
    CALL_ENCODING, INVALID_SIGNATURE, UNACCEPTED_ENCODING, UNRETRYABLE_ERROR, VERIFIED_SIGNATURE,
};
pub(crate) use self::message::{
    is_call_marker, is_request_count, is_sequence_marker, is_side_only_field,
    is_unaccepted_encoding,
};
pub(crate) use self::rows::RowVersions;
pub use self::rows::{OwnColumn, OwnRow, OwnRows, RowDifference, format_table_name};
pub(crate) use self::writes::{are_stream_ids_near, build_write_members};
