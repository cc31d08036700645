//! Decodes a message's value or a stored value, whose format is usually not declared.

mod opaque;
mod pickle;

pub(super) use self::opaque::decode_opaque;
use self::opaque::{split_strings, to_text};
use self::pickle::decode_pickle;
use crate::body::{Format, decode};
use crate::value::Value;

/// Names a format other than JSON. A reader of one format cannot read the same tree in another.
const FORMAT_KEY: &str = "(format)";

fn add_format_name<'a>(mut value: Value<'a>, name: String) -> Value<'a> {
    let member = (FORMAT_KEY.into(), Value::String(name.into()));
    match &mut value {
        Value::Object(members) => members.push(member),
        _ => return Value::Object(vec![("(content)".into(), value), member]),
    }
    value
}

fn decode_structure(format: Format, bytes: &[u8]) -> Option<Value<'_>> {
    let is_structured = |value: &Value| matches!(value, Value::Object(_) | Value::Array(_));
    let value = decode(format, bytes).ok().filter(is_structured)?;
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
