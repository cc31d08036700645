//! The JSON side of the binary codecs.

use std::borrow::Cow;

use jiter::{JiterError, NumberInt};

use crate::CodecError;

/// The JSON that a codec got back is not what it had decoded.
pub const STRUCTURE_ERROR: CodecError = CodecError::Invalid("replacement for a decoded field");

/// A byte of a binary format can become several of JSON.
const MAX_JSON_BYTES: usize = 32 << 20;

/// Fails once the decoded `json` exceeds its limit.
#[inline]
pub fn check_size(json: &str) -> Result<(), CodecError> {
    (json.len() <= MAX_JSON_BYTES)
        .then_some(())
        .ok_or(CodecError::OverLimit("32 MiB of decoded messages"))
}

impl From<JiterError> for CodecError {
    fn from(_: JiterError) -> Self {
        STRUCTURE_ERROR
    }
}

/// Appends `text` as a JSON string.
#[inline]
pub fn write_string(text: &str, json: &mut String) {
    let needs_escape = |byte: u8| (byte < b' ') | (byte == b'"') | (byte == b'\\');
    if text.bytes().fold(false, |found, byte| found | needs_escape(byte)) {
        return json.push_str(&serde_json::Value::from(text).to_string());
    }
    json.push('"');
    json.push_str(text);
    json.push('"');
}

/// Appends `value` as a JSON number.
#[inline]
pub fn write_integer(value: impl itoa::Integer, json: &mut String) {
    json.push_str(itoa::Buffer::new().format(value));
}

/// Returns `bytes` as text if they have no control characters other than white space.
pub fn to_printable_text(bytes: &[u8]) -> Option<&str> {
    let is_control = |byte: u8| (byte < b' ') & !matches!(byte, b'\t' | b'\n' | b'\r');
    let has_control = bytes.iter().fold(false, |found, &byte| found | is_control(byte));
    str::from_utf8(bytes).ok().filter(|_| !has_control)
}

/// Writes printable `bytes` as text, so that they get the token of that text, and any others in
/// hexadecimal.
pub(crate) fn write_bytes(bytes: &[u8], json: &mut String) {
    match to_printable_text(bytes) {
        Some(text) => write_string(text, json),
        None => write_string(&hex::encode(bytes), json),
    }
}

/// Inverts [`write_bytes`] for the `replacement` of `original`. A redacted value is always text.
pub(crate) fn parse_bytes<'r>(original: &[u8], replacement: &'r str) -> Cow<'r, [u8]> {
    let decoded = to_printable_text(original).is_none().then(|| hex::decode(replacement).ok());
    decoded.flatten().map_or(replacement.as_bytes().into(), Cow::Owned)
}

/// Reads the next JSON number.
pub(crate) fn read_number<T: std::str::FromStr>(json: &mut jiter::Jiter) -> Result<T, CodecError> {
    let text = str::from_utf8(json.next_number_bytes()?).ok();
    text.and_then(|text| text.parse().ok()).ok_or(STRUCTURE_ERROR)
}

/// Like [`read_number`], and faster for the usual integer.
#[inline]
pub(crate) fn read_integer(json: &mut jiter::Jiter) -> Result<i128, CodecError> {
    match json.next_int()? {
        NumberInt::Int(value) => Ok(value.into()),
        NumberInt::BigInt(value) => value.try_into().map_err(|_| STRUCTURE_ERROR),
    }
}

/// Calls `visit` to read each element of the next JSON array.
#[inline]
pub fn visit_elements(
    json: &mut jiter::Jiter,
    mut visit: impl FnMut(&mut jiter::Jiter) -> Result<(), CodecError>,
) -> Result<(), CodecError> {
    let mut has_element = json.next_array()?.is_some();
    while has_element {
        visit(json)?;
        has_element = json.array_step()?.is_some();
    }
    Ok(())
}
