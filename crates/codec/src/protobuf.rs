//! Protocol Buffers without a schema. A message is an object with the key `fN` for field number
//! N, and a repeated field is a repeated key.
//!
//! The wire format does not say what a length-delimited field is. Printable text is a string, what
//! parses as a message is one, and anything else is bytes. Every value is a leaf that the policy
//! decides on, so a wrong reading can make a masked message invalid, but exposes no value.

use jiter::{Jiter, Peek};

use crate::json::{
    STRUCTURE_ERROR, check_size, parse_bytes, read_integer, read_number, write_bytes, write_integer,
};
use crate::protobuf_wire::{
    SYNTAX_ERROR, Value, is_float, is_message, read_field, write_delimited, write_varint,
};
use crate::{BodyCodec, CodecError, increment_depth};

type Result<T> = std::result::Result<T, CodecError>;

pub struct Protobuf;

fn decode_message(mut bytes: &[u8], depth: usize, json: &mut String) -> Result<()> {
    json.push('{');
    while !bytes.is_empty() {
        let (tag, value) = read_field(&mut bytes).ok_or(SYNTAX_ERROR)?;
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
        check_size(json)?;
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
        let field = read_field(&mut bytes).filter(|_| has_member);
        let (tag, value) = field.ok_or(STRUCTURE_ERROR)?;
        write_varint(tag, output);
        match value {
            Value::Varint(_) => write_varint(read_integer(json)? as u64, output),
            Value::Fixed32(bits) => {
                output.extend(match is_float(f32::from_le_bytes(bits).into()) {
                    true => read_number::<f32>(json)?.to_le_bytes(),
                    false => (read_integer(json)? as i32).to_le_bytes(),
                })
            }
            Value::Fixed64(bits) => output.extend(match is_float(f64::from_le_bytes(bits)) {
                true => read_number::<f64>(json)?.to_le_bytes(),
                false => (read_integer(json)? as i64).to_le_bytes(),
            }),
            Value::Delimited(original) => write_delimited(output, |output| match json.peek()? {
                Peek::Object => encode_message(original, increment_depth(depth)?, json, output),
                _ => {
                    output.extend_from_slice(&parse_bytes(original, json.next_str()?));
                    Ok(())
                }
            })?,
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
