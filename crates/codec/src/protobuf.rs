//! Protocol Buffers without a schema. A message is an object with the key `fN` for field number
//! N, and a repeated field is a repeated key.
//!
//! The wire format does not say what a length-delimited field is. Printable text is a string, what
//! parses as a message is one, and anything else is bytes. Every value is a leaf that the policy
//! decides on, so a wrong reading can make a masked message invalid, but exposes no value.

use jiter::{Jiter, Peek};

use crate::json::{
    STRUCTURE_ERROR, parse_bytes, read_number, to_printable_text, write_bytes, write_integer,
};
use crate::{BodyCodec, CodecError, increment_depth};

const SYNTAX_ERROR: CodecError = CodecError::Invalid("Protocol Buffers");
const MAX_FIELD_NUMBER: u64 = (1 << 29) - 1;
/// Field numbers are stored unmasked. Bytes that would have a larger one are not taken for a message.
const MAX_NESTED_FIELD_NUMBER: u64 = 2047;
/// The magnitudes of the fixed-size values that are shown as floating-point numbers. An integer
/// with such bits is above 2^29 or 2^61.
const FLOAT_RANGE: std::ops::Range<f64> = 1e-9..1e15;

type Result<T> = std::result::Result<T, CodecError>;

pub struct Protobuf;

#[derive(Clone, Copy)]
enum Value<'b> {
    Varint(u64),
    Fixed32([u8; 4]),
    Fixed64([u8; 8]),
    Delimited(&'b [u8]),
}

#[inline]
fn read_varint(bytes: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for shift in (0..64).step_by(7) {
        let byte = *bytes.split_off_first()?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return (shift < 63 || byte <= 1).then_some(value);
        }
    }
    None
}

fn write_varint(mut value: u64, output: &mut Vec<u8>) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

/// Reads the next field's tag and value. Groups are not supported.
#[inline]
fn read_field<'b>(bytes: &mut &'b [u8], max_number: u64) -> Option<(u64, Value<'b>)> {
    let tag = read_varint(bytes).filter(|tag| (1..=max_number).contains(&(tag >> 3)))?;
    let value = match tag & 7 {
        0 => Value::Varint(read_varint(bytes)?),
        1 => Value::Fixed64(bytes.split_off(..8)?.try_into().ok()?),
        2 => {
            let length = read_varint(bytes)?.try_into().ok()?;
            Value::Delimited(bytes.split_off(..length)?)
        }
        5 => Value::Fixed32(bytes.split_off(..4)?.try_into().ok()?),
        _ => return None,
    };
    Some((tag, value))
}

fn is_message(bytes: &[u8]) -> bool {
    let mut rest = bytes;
    while !rest.is_empty() {
        if read_field(&mut rest, MAX_NESTED_FIELD_NUMBER).is_none() {
            return false;
        }
    }
    // The tag of a string in field 1 is a line feed.
    bytes.first().is_some_and(|&first| first < b' ' || to_printable_text(bytes).is_none())
}

fn is_float(value: f64) -> bool {
    FLOAT_RANGE.contains(&value.abs())
}

fn decode_message(mut bytes: &[u8], depth: usize, json: &mut String) -> Result<()> {
    json.push('{');
    while !bytes.is_empty() {
        let (tag, value) = read_field(&mut bytes, MAX_FIELD_NUMBER).ok_or(SYNTAX_ERROR)?;
        json.extend(["\"f", itoa::Buffer::new().format(tag >> 3), "\":"]);
        match value {
            Value::Varint(value) => write_integer(value as i64, json),
            Value::Fixed32(bits) => match f32::from_le_bytes(bits) {
                value if is_float(value.into()) => json.push_str(&format!("{value:?}")),
                _ => write_integer(i32::from_le_bytes(bits), json),
            },
            Value::Fixed64(bits) => match f64::from_le_bytes(bits) {
                value if is_float(value) => json.push_str(&format!("{value:?}")),
                _ => write_integer(i64::from_le_bytes(bits), json),
            },
            Value::Delimited(content) if is_message(content) => {
                decode_message(content, increment_depth(depth)?, json)?
            }
            Value::Delimited(content) => write_bytes(content, json),
        }
        json.extend((!bytes.is_empty()).then_some(','));
    }
    json.push('}');
    Ok(())
}

fn encode_message(
    mut bytes: &[u8],
    depth: usize,
    json: &mut Jiter,
    output: &mut Vec<u8>,
) -> Result<()> {
    let mut has_member = json.next_object()?.is_some();
    while !bytes.is_empty() {
        let field = read_field(&mut bytes, MAX_FIELD_NUMBER).filter(|_| has_member);
        let (tag, value) = field.ok_or(STRUCTURE_ERROR)?;
        write_varint(tag, output);
        match value {
            Value::Varint(_) => write_varint(read_number::<i128>(json)? as u64, output),
            Value::Fixed32(bits) => {
                output.extend(match is_float(f32::from_le_bytes(bits).into()) {
                    true => read_number::<f32>(json)?.to_le_bytes(),
                    false => (read_number::<i128>(json)? as i32).to_le_bytes(),
                })
            }
            Value::Fixed64(bits) => output.extend(match is_float(f64::from_le_bytes(bits)) {
                true => read_number::<f64>(json)?.to_le_bytes(),
                false => (read_number::<i128>(json)? as i64).to_le_bytes(),
            }),
            Value::Delimited(original) => {
                let mut content = Vec::new();
                match json.peek()? {
                    Peek::Object => {
                        content.reserve(original.len());
                        encode_message(original, increment_depth(depth)?, json, &mut content)?
                    }
                    _ => content = parse_bytes(original, json.next_str()?),
                }
                write_varint(content.len() as u64, output);
                output.extend(content);
            }
        }
        has_member = json.next_key()?.is_some();
    }
    Ok(())
}

impl BodyCodec for Protobuf {
    fn decode(&self, body: &[u8]) -> Result<String> {
        let mut json = String::with_capacity(2 * body.len());
        decode_message(body, 0, &mut json).map(|()| json)
    }

    fn encode(&self, body: &[u8], json: &str) -> Result<Vec<u8>> {
        let (mut json, mut output) = (Jiter::new(json.as_bytes()), Vec::with_capacity(body.len()));
        encode_message(body, 0, &mut json, &mut output)?;
        json.finish()?;
        Ok(output)
    }
}
