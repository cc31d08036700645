//! Presents bytes in an unknown encoding, such as Avro.
//!
//! Nothing says where one of their values ends, so noise in one must not cover its neighbors. Only a
//! string with a known extent is a field of its own. All other bytes must be equal.

use std::ops::Range;

use shadowtee_masking::is_uuid;

use crate::value::Value;

const UUID_LENGTH: usize = 36;
/// A shorter string follows a byte with its length by chance.
const MIN_STRING_LENGTH: usize = 8;
/// Further strings are compared as bytes.
const MAX_STRING_COUNT: usize = 64;
/// Ruby's `Marshal` adds this to a short length.
const MARSHAL_OFFSET: usize = 5;

/// Returns `bytes` if they are UTF-8 without control characters other than white space.
pub(super) fn to_text(bytes: &[u8]) -> Option<&str> {
    let is_control = |byte: &u8| byte.is_ascii_control() && !byte.is_ascii_whitespace();
    str::from_utf8(bytes).ok().filter(|_| !bytes.iter().any(is_control))
}

/// Returns the range of a string without spaces that follows its length at the start of `bytes`.
fn find_prefixed_string(bytes: &[u8]) -> Option<Range<usize>> {
    let (prefix, rest) = bytes.split_first().map(|(&prefix, rest)| (usize::from(prefix), rest))?;
    let is_member = |byte: &&u8| byte.is_ascii_alphanumeric() || b"_-.:+/=@".contains(byte);
    let run_length = rest.iter().take(prefix + 1).take_while(is_member).count();
    let length = match prefix.checked_sub(run_length) {
        Some(0 | MARSHAL_OFFSET) => run_length,
        // Avro doubles a length, and the next value can start with a letter or a digit.
        _ if prefix < 0x80 && prefix.is_multiple_of(2) && prefix / 2 <= run_length => prefix / 2,
        _ => 0,
    };
    (length >= MIN_STRING_LENGTH).then_some(1..1 + length)
}

fn find_string(bytes: &[u8]) -> Option<Range<usize>> {
    let has_uuid_at = |start: usize| {
        let text = bytes.get(start..start + UUID_LENGTH).and_then(|text| str::from_utf8(text).ok());
        text.is_some_and(is_uuid)
    };
    (0..bytes.len()).find_map(|index| {
        let uuid_start = (index..=index + 1).find(|&start| has_uuid_at(start));
        uuid_start.map(|start| start..start + UUID_LENGTH).or_else(|| {
            find_prefixed_string(&bytes[index..])
                .map(|range| index + range.start..index + range.end)
        })
    })
}

/// Returns text as a string, and other `bytes` as [`split_strings`] does.
pub(crate) fn decode_opaque(bytes: &[u8]) -> Value<'_> {
    to_text(bytes).map_or_else(|| split_strings(bytes), |text| Value::String(text.into()))
}

/// Returns the members `bytes1`, `text1`, `bytes2` and so on, or `bytes` itself if it has no string.
pub(super) fn split_strings(mut bytes: &[u8]) -> Value<'_> {
    let (mut members, mut number) = (Vec::new(), 1);
    while number <= MAX_STRING_COUNT
        && let Some(range) = find_string(bytes)
    {
        members.push((format!("bytes{number}").into(), Value::Binary(&bytes[..range.start])));
        members.push((format!("text{number}").into(), Value::from_bytes(&bytes[range.clone()])));
        (bytes, number) = (&bytes[range.end..], number + 1);
    }
    if members.is_empty() {
        return Value::Binary(bytes);
    }
    members.push((format!("bytes{number}").into(), Value::Binary(bytes)));
    Value::Object(members)
}
