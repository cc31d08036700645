//! The JSON side of the binary codecs.

use jiter::JiterError;

use crate::CodecError;

/// The JSON that a codec got back is not what it had decoded.
pub const STRUCTURE_ERROR: CodecError = CodecError::Invalid("replacement for a decoded field");

impl From<JiterError> for CodecError {
    fn from(_: JiterError) -> Self {
        STRUCTURE_ERROR
    }
}

pub fn write_string(text: &str, json: &mut String) {
    let needs_escape = |byte: u8| (byte < b' ') | (byte == b'"') | (byte == b'\\');
    if text.bytes().fold(false, |found, byte| found | needs_escape(byte)) {
        return json.push_str(&serde_json::Value::from(text).to_string());
    }
    json.push('"');
    json.push_str(text);
    json.push('"');
}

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
pub fn write_bytes(bytes: &[u8], json: &mut String) {
    match to_printable_text(bytes) {
        Some(text) => write_string(text, json),
        None => write_string(&hex::encode(bytes), json),
    }
}

/// Inverts [`write_bytes`] for the `replacement` of `original`. A redacted value is always text.
pub fn parse_bytes(original: &[u8], replacement: &str) -> Vec<u8> {
    let decoded = to_printable_text(original).is_none().then(|| hex::decode(replacement).ok());
    decoded.flatten().unwrap_or_else(|| replacement.into())
}

/// Reads the next JSON number.
pub fn read_number<T: std::str::FromStr>(json: &mut jiter::Jiter) -> Result<T, CodecError> {
    let text = str::from_utf8(json.next_number_bytes()?).ok();
    text.and_then(|text| text.parse().ok()).ok_or(STRUCTURE_ERROR)
}
