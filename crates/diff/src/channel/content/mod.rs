//! Decodes a message's value or a stored value, whose format is usually not declared.

mod opaque;
mod pickle;

use base64::prelude::{BASE64_STANDARD, Engine};

pub(super) use self::opaque::decode_opaque;
use self::opaque::{split_strings, to_text};
use self::pickle::decode_pickle;
use crate::body::{Format, decode, parse_owned_json};
use crate::value::Value;

/// Names a format other than JSON. A reader of one format cannot read the same tree in another.
const FORMAT_KEY: &str = "(format)";
const BASE64_KEY: &str = "(base64)";

fn add_format_name<'a>(mut value: Value<'a>, name: String) -> Value<'a> {
    let member = (FORMAT_KEY.into(), Value::String(name.into()));
    match &mut value {
        Value::Object(members) => members.push(member),
        _ => return Value::Object(vec![("(content)".into(), value), member]),
    }
    value
}

/// Returns the JSON object or array that `text` encodes in Base64.
fn decode_base64_json(text: &str) -> Option<Value<'static>> {
    // The first digits of an encoded `{` and `[`.
    let bytes = text.starts_with(['e', 'W']).then(|| BASE64_STANDARD.decode(text).ok())??;
    parse_owned_json(str::from_utf8(&bytes).ok()?).ok()
}

/// Decodes the strings in `value` that are Base64 of JSON, as the body in a queue's envelope is. Noise in one of their
/// values then covers no other.
fn expand_base64(value: &mut Value) {
    match value {
        Value::Array(elements) => elements.iter_mut().for_each(expand_base64),
        Value::Object(members) => members.iter_mut().for_each(|it| expand_base64(&mut it.1)),
        Value::String(text) => {
            if let Some(content) = decode_base64_json(text) {
                *value = Value::Object(vec![(BASE64_KEY.into(), content)]);
            }
        }
        _ => {}
    }
}

fn decode_structure(format: Format, bytes: &[u8]) -> Option<Value<'_>> {
    let is_structured = |value: &Value| matches!(value, Value::Object(_) | Value::Array(_));
    let mut value = decode(format, bytes).ok().filter(is_structured)?;
    expand_base64(&mut value);
    Some(if format == Format::Json { value } else { add_format_name(value, format!("{format:?}")) })
}

pub(super) fn decode_content<'a>(content_type: Option<&str>, bytes: &'a [u8]) -> Value<'a> {
    if let Some(value) = decode_pickle(bytes) {
        return add_format_name(value, "Pickle".into());
    }
    let declared = content_type.map(Format::from_content_type);
    let formats: &[Format] = match (&declared, bytes.trim_ascii_start().first()) {
        (Some(format), _) if !matches!(format, Format::Text | Format::Binary) => &[*format],
        (_, Some(b'{' | b'[')) => &[Format::Json],
        (_, Some(b'<')) => &[Format::Xml],
        _ if to_text(bytes).is_some() => &[],
        _ => &[Format::MessagePack, Format::Protobuf],
    };
    let value = formats.iter().find_map(|&format| decode_structure(format, bytes));
    // A short Avro record can have only printable bytes.
    let is_avro = content_type.is_some_and(|name| name.contains("avro"));
    value.unwrap_or_else(|| if is_avro { split_strings(bytes) } else { decode_opaque(bytes) })
}
