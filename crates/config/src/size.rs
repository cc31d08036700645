//! Sizes on their way to another node.

use bytesize::ByteSize;
use serde::{Serialize, Serializer};

/// Serializes `size` as its usual text, or as a number of bytes if that text is rounded.
pub(crate) fn serialize_exactly<S: Serializer>(
    size: &ByteSize,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    match size.to_string().parse() == Ok(*size) {
        true => size.serialize(serializer),
        false => size.as_u64().serialize(serializer),
    }
}
