//! Protocol Buffers messages as JSON that can be encoded again with the schema alone.
//!
//! Equal messages have equal JSON, whatever the order, packing and explicit defaults on the wire.
//! Only map entries keep their order.

mod decode;
mod encode;
mod json_maps;

use std::borrow::Cow;
use std::sync::Arc;

use shadowtee_codec::json::to_printable_text;
use shadowtee_codec::protobuf_wire::{MAX_FIELD_NUMBER, WireType};

/// Starts bytes that are written in hexadecimal.
const HEX_PREFIX: char = '#';
const FIXED32_SUFFIX: &str = "_fixed32";
const FIXED64_SUFFIX: &str = "_fixed64";

/// Messages as JSON.
#[derive(Debug, Default)]
pub struct Document {
    /// The text.
    pub json: String,
    /// The offset in `json` of the opening brace of each map, in ascending order.
    pub map_offsets: Vec<usize>,
    /// The offset in `json` of each `float`, in ascending order.
    float_offsets: Vec<usize>,
    /// The offset of each message that has booleans which are absent if false, and their keys, in
    /// ascending order of offsets.
    implicit_booleans: Vec<(usize, Arc<[String]>)>,
    /// Whether it was JSON on the wire. Otherwise the other objects have only the keys of a schema and
    /// field numbers.
    pub is_verbatim: bool,
    /// The bytes that were copied to merge the parts of its messages.
    merged_byte_count: usize,
}

impl Document {
    /// If the number at `offset` of `json` is a `float`, rounds its replacement `output[start..]` to what
    /// encoding and decoding it gives. A token can have more digits than that type holds.
    pub fn round_float(&self, offset: usize, output: &mut String, start: usize) {
        if self.float_offsets.binary_search(&offset).is_ok()
            && let Ok(value) = output[start..].parse::<f32>()
        {
            output.truncate(start);
            decode::write_float(value, output);
        }
    }

    /// Returns the keys of the booleans that the message at `offset` of `json` has only if they are true.
    pub fn get_implicit_boolean_keys(&self, offset: usize) -> &[String] {
        let index = self.implicit_booleans.binary_search_by_key(&offset, |entry| entry.0);
        index.map_or(&[], |index| &self.implicit_booleans[index].1)
    }
}

/// Whether `key` is that of a field that the schema lacks, such as `f7` or `f7_fixed64`.
#[inline]
pub fn is_unknown_key(key: &str) -> bool {
    matches!(key.as_bytes(), [b'f', b'1'..=b'9', ..]) && parse_unknown_key(key).is_some()
}

/// Returns the number of an unknown field, and its wire type if that has a fixed size.
fn parse_unknown_key(key: &str) -> Option<(u64, Option<WireType>)> {
    let suffixes = [(FIXED32_SUFFIX, WireType::Fixed32), (FIXED64_SUFFIX, WireType::Fixed64)];
    let rest = key.strip_prefix('f')?;
    let (digits, wire_type) = (suffixes.into_iter())
        .find_map(|(suffix, wire_type)| Some((rest.strip_suffix(suffix)?, Some(wire_type))))
        .unwrap_or((rest, None));
    let number = digits.parse().ok().filter(|number| (1..=MAX_FIELD_NUMBER).contains(number))?;
    Some((number, wire_type))
}

/// Returns printable `bytes` as text, so that they get the token of that text, and any others as `#`
/// and hexadecimal digits.
pub(crate) fn format_bytes(bytes: &[u8]) -> Cow<'_, str> {
    match to_printable_text(bytes).filter(|text| !text.starts_with(HEX_PREFIX)) {
        Some(text) => text.into(),
        None => format!("{HEX_PREFIX}{}", hex::encode(bytes)).into(),
    }
}

/// Inverts [`format_bytes`].
pub(crate) fn parse_bytes(text: &str) -> Cow<'_, [u8]> {
    let decoded = text.strip_prefix(HEX_PREFIX).and_then(|digits| hex::decode(digits).ok());
    decoded.map_or(text.as_bytes().into(), Cow::Owned)
}
