//! The wire format of Protocol Buffers, and what can be told about a value without its schema.

use crate::CodecError;
use crate::json::to_printable_text;

/// The bytes are not a message.
pub const SYNTAX_ERROR: CodecError = CodecError::Invalid("Protocol Buffers");
/// The largest field number that the format allows.
pub const MAX_FIELD_NUMBER: u64 = (1 << 29) - 1;
/// Field numbers are stored unmasked. Bytes that would have a larger one are not taken for a message.
const MAX_NESTED_FIELD_NUMBER: u64 = 2047;
/// The magnitudes of the fixed-size values that are shown as floating-point numbers. An integer
/// with such bits is above 2^29 or 2^61.
const FLOAT_RANGE: std::ops::Range<f64> = 1e-9..1e15;

/// The low three bits of a tag. Groups are not supported.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum WireType {
    Varint = 0,
    Fixed64 = 1,
    Delimited = 2,
    Fixed32 = 5,
}

/// The value of a field, by its [`WireType`].
#[derive(Clone, Copy)]
#[allow(missing_docs)]
pub enum Value<'b> {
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

/// Appends `value` in base 128.
#[inline]
pub fn write_varint(mut value: u64, output: &mut Vec<u8>) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

/// Appends what `write_content` appends, after its length.
#[inline]
pub fn write_delimited<E>(
    output: &mut Vec<u8>,
    write_content: impl FnOnce(&mut Vec<u8>) -> Result<(), E>,
) -> Result<(), E> {
    let start = output.len();
    output.push(0);
    write_content(output)?;
    let length = output.len() - start - 1;
    output[start] = length as u8;
    if length >= 0x80 {
        let mut prefix = Vec::new();
        write_varint(length as u64, &mut prefix);
        output.splice(start..=start, prefix);
    }
    Ok(())
}

/// Reads a value that has no tag, as in a packed field.
#[inline]
pub fn read_value<'b>(bytes: &mut &'b [u8], wire_type: WireType) -> Option<Value<'b>> {
    Some(match wire_type {
        WireType::Varint => Value::Varint(read_varint(bytes)?),
        WireType::Fixed64 => Value::Fixed64(bytes.split_off(..8)?.try_into().ok()?),
        WireType::Delimited => {
            let length = read_varint(bytes)?.try_into().ok()?;
            Value::Delimited(bytes.split_off(..length)?)
        }
        WireType::Fixed32 => Value::Fixed32(bytes.split_off(..4)?.try_into().ok()?),
    })
}

/// Reads the next field's tag and value.
#[inline]
pub fn read_field<'b>(bytes: &mut &'b [u8]) -> Option<(u64, Value<'b>)> {
    let tag = read_varint(bytes).filter(|tag| (1..=MAX_FIELD_NUMBER).contains(&(tag >> 3)))?;
    let wire_type = match tag & 7 {
        0 => WireType::Varint,
        1 => WireType::Fixed64,
        2 => WireType::Delimited,
        5 => WireType::Fixed32,
        _ => return None,
    };
    Some((tag, read_value(bytes, wire_type)?))
}

/// Whether a length-delimited value of an unknown type is read as a message.
pub fn is_message(bytes: &[u8]) -> bool {
    let mut rest = bytes;
    while !rest.is_empty() {
        if read_field(&mut rest).is_none_or(|(tag, _)| tag >> 3 > MAX_NESTED_FIELD_NUMBER) {
            return false;
        }
    }
    // The tag of a string in field 1 is a line feed.
    bytes.first().is_some_and(|&first| first < b' ' || to_printable_text(bytes).is_none())
}

/// Whether a fixed-size value of an unknown type, which is `value` as a float, is read as one.
pub fn is_float(value: f64) -> bool {
    FLOAT_RANGE.contains(&value.abs())
}
