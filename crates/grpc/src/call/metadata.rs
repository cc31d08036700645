//! The header and trailer fields of a call.

use base64::Engine;
use base64::alphabet::STANDARD;
use base64::engine::general_purpose::STANDARD_NO_PAD;
use base64::engine::{DecodePaddingMode, GeneralPurpose, GeneralPurposeConfig};
use http::HeaderName;
use percent_encoding::{AsciiSet, CONTROLS};
use shadowtee_capture::Headers;
use shadowtee_codec::CodecError;

use super::status::{STATUS_FIELD, is_status_field};
use crate::Result;
use crate::message::{format_bytes, parse_bytes};

/// What `grpc-message` escapes besides non-ASCII bytes. A field's value cannot end in a space.
pub(super) const ESCAPED_BYTES: &AsciiSet = &CONTROLS.add(b'%').add(b' ');
const BINARY_SUFFIX: &str = "-bin";
/// The limit on a block of fields, and on a status frame. Each value of a list repeats the name.
pub(super) const MAX_METADATA_BYTES: usize = 1 << 20;
pub(super) const METADATA_SIZE_ERROR: CodecError = CodecError::OverLimit("1 MiB of metadata");
/// Decoded bodies are sent again without compression, and none is asked for.
const TRANSPORT_FIELDS: [&str; 7] = [
    "connect-accept-encoding",
    "connect-content-encoding",
    "content-encoding",
    "content-length",
    "grpc-accept-encoding",
    "grpc-encoding",
    "te",
];
pub(super) const LENIENT_BASE64: GeneralPurpose = GeneralPurpose::new(
    &STANDARD,
    GeneralPurposeConfig::new()
        .with_decode_padding_mode(DecodePaddingMode::Indifferent)
        .with_decode_allow_trailing_bits(true),
);

/// Whether the protocol defines the field `name`, and `value` is the short number that it specifies.
pub fn is_protocol_field(name: &str, value: &str) -> bool {
    let (digits, max_length) = match name {
        STATUS_FIELD | "connect-protocol-version" | "grpc-previous-rpc-attempts" | "x-grpc-web" => {
            (value, 2)
        }
        "grpc-timeout" => (value.strip_suffix(['H', 'M', 'S', 'm', 'u', 'n']).unwrap_or(""), 8),
        "connect-timeout-ms" | "grpc-retry-pushback-ms" => (value.trim_start_matches('-'), 8),
        _ => return false,
    };
    (1..=max_length).contains(&digits.len()) && digits.bytes().all(|byte| byte.is_ascii_digit())
}

pub(super) fn decode_base64(text: &[u8]) -> Result<Vec<u8>> {
    let decoded = LENIENT_BASE64.decode(text.trim_ascii());
    decoded.map_err(|_| CodecError::Invalid("base64 in binary metadata"))
}

/// Appends `fields` to `decoded`, with binary values as text, and without the status and the fields
/// that describe the transport.
pub(super) fn decode_fields<'f>(
    fields: impl Iterator<Item = (&'f str, &'f [u8])>,
    decoded: &mut Headers,
) -> Result<()> {
    for (name, value) in fields {
        if is_status_field(name) || TRANSPORT_FIELDS.contains(&name) {
            continue;
        }
        if !name.ends_with(BINARY_SUFFIX) {
            decoded.push(name, value);
            continue;
        }
        for item in value.split(|&byte| byte == b',') {
            push_field(name, format_bytes(&decode_base64(item)?).as_bytes(), decoded)?;
        }
    }
    Ok(())
}

/// Inverts [`decode_fields`].
pub(super) fn encode_fields(fields: &Headers, encoded: &mut Headers) {
    for (name, value) in fields.iter().filter(|field| !is_status_field(field.0)) {
        if name.ends_with(BINARY_SUFFIX) {
            let text = String::from_utf8_lossy(value);
            encoded.push(name, STANDARD_NO_PAD.encode(parse_bytes(&text)).as_bytes());
        } else {
            encoded.push(name, value);
        }
    }
}

/// Appends a trailer that was found in a body, where no HTTP parser has checked its `name`.
pub(super) fn push_trailer(name: &[u8], value: &[u8], trailers: &mut Headers) -> Result<()> {
    let name = HeaderName::from_bytes(name).map_err(|_| CodecError::Invalid("trailer name"))?;
    push_field(name.as_str(), value.trim_ascii(), trailers)
}

fn push_field(name: &str, value: &[u8], fields: &mut Headers) -> Result<()> {
    fields.push(name, value);
    (fields.as_bytes().len() <= MAX_METADATA_BYTES).then_some(()).ok_or(METADATA_SIZE_ERROR)
}

/// Appends the lines of gRPC-Web's last frame to `trailers`.
pub(super) fn parse_trailer_lines(content: &[u8], trailers: &mut Headers) -> Result<()> {
    let lines = content.split(|&byte| byte == b'\n').map(<[u8]>::trim_ascii);
    lines.filter(|line| !line.is_empty()).try_for_each(|line| {
        let colon_index = line.iter().position(|&byte| byte == b':');
        let (name, value) = line.split_at(colon_index.ok_or(CodecError::Invalid("trailer line"))?);
        push_trailer(name, &value[1..], trailers)
    })
}
