//! From JSON to the wire format. Masking and identifier mapping keep the JSON type of a leaf, but not
//! its validity, so each leaf becomes the nearest value of its field's type.

use jiter::{Jiter, Peek};
use shadowtee_codec::increment_depth;
use shadowtee_codec::json::{STRUCTURE_ERROR, visit_elements};
use shadowtee_codec::protobuf_wire::{WireType, write_delimited, write_varint};
use time::OffsetDateTime;
use time::format_description::well_known::Rfc3339;
use xxhash_rust::xxh3::xxh3_64;

use super::{parse_bytes, parse_unknown_key};
use crate::Result;
use crate::schema::{
    Cardinality, EnumType, Field, MessageKind, Schema, TYPE_URL_PREFIX, UNKNOWN_TYPE, ValueType,
};

struct Encoder<'s, 'j, 't> {
    schema: &'s Schema,
    json: &'j mut Jiter<'t>,
}

/// What a key of an object names.
enum Member<'s> {
    Known(&'s Field),
    /// With its number, and its wire type if that has a fixed size.
    Unknown(u64, Option<WireType>),
    /// The content of an `Any`, with the URL and index of its type.
    Any(String, usize),
}

impl Schema {
    /// Appends the next value of `json` as a message whose type has `type_index`.
    pub(crate) fn encode_message(
        &self,
        type_index: usize,
        json: &mut Jiter,
        output: &mut Vec<u8>,
    ) -> Result<()> {
        Encoder { schema: self, json }.write_message(type_index, 0, output)
    }

    /// Keys are in the order of the fields, so the search starts at `next_index`.
    #[inline]
    fn find_member(
        &self,
        type_index: usize,
        key: &str,
        next_index: &mut usize,
    ) -> Option<Member<'_>> {
        let message = &self.messages[type_index];
        let mut indexes = (*next_index..message.fields.len()).chain(0..*next_index);
        if let Some(index) = indexes.find(|&index| message.fields[index].key == key) {
            *next_index = index + 1;
            return Some(Member::Known(&message.fields[index]));
        }
        if let Some((number, wire_type)) = parse_unknown_key(key) {
            return Some(Member::Unknown(number, wire_type));
        }
        let name = (message.kind == MessageKind::Any).then(|| key.replace('/', "."))?;
        let type_index = *self.message_indexes.get(&name)?;
        Some(Member::Any([TYPE_URL_PREFIX, &name].concat(), type_index))
    }
}

impl EnumType {
    /// The token of a name selects one of the values other than 0, which stands for none.
    fn find_number(&self, name: &str) -> i32 {
        let named = self.values.iter().find(|value| value.1 == name);
        let found = named.or_else(|| {
            let mut others = self.values.iter().filter(|value| value.0 != 0);
            others
                .nth(xxh3_64(name.as_bytes()).checked_rem(others.clone().count() as u64)? as usize)
        });
        found.map_or(0, |value| value.0)
    }
}

#[inline]
fn write_tag(number: u64, wire_type: WireType, output: &mut Vec<u8>) {
    write_varint(number << 3 | wire_type as u64, output);
}

fn write_bytes(content: &[u8], output: &mut Vec<u8>) {
    write_varint(content.len() as u64, output);
    output.extend_from_slice(content);
}

fn parse_integer(text: &str) -> i128 {
    text.parse().unwrap_or_else(|_| text.parse::<f64>().unwrap_or_default() as i128)
}

/// A redacted timestamp is the epoch.
fn write_timestamp(text: &str, output: &mut Vec<u8>) {
    let time = OffsetDateTime::parse(text, &Rfc3339).unwrap_or(OffsetDateTime::UNIX_EPOCH);
    for (number, value) in [(1, time.unix_timestamp()), (2, time.nanosecond().into())] {
        if value != 0 {
            write_tag(number, WireType::Varint, output);
            write_varint(value as u64, output);
        }
    }
}

impl Schema {
    /// Appends the value whose string, number or literal is `text`. `is_string` is whether it was quoted.
    #[inline]
    fn write_scalar(
        &self,
        value_type: ValueType,
        text: &str,
        is_string: bool,
        output: &mut Vec<u8>,
    ) {
        let encode_zigzag = |value: i64| (value << 1 ^ value >> 63) as u64;
        let bits = match value_type {
            ValueType::String => return write_bytes(text.as_bytes(), output),
            ValueType::Bytes | ValueType::Message(_) => {
                return write_bytes(&parse_bytes(text), output);
            }
            ValueType::Double => text.parse().unwrap_or(f64::NAN).to_bits(),
            ValueType::Float => text.parse().unwrap_or(f32::NAN).to_bits().into(),
            ValueType::Bool => u64::from(text == "true"),
            ValueType::Enum(index) if is_string => self.enums[index].find_number(text) as u64,
            ValueType::Int32 | ValueType::Enum(_) => parse_integer(text) as i32 as u64,
            ValueType::Uint32 => u64::from(parse_integer(text) as u32),
            ValueType::Sint32 => encode_zigzag((parse_integer(text) as i32).into()),
            ValueType::Sint64 => encode_zigzag(parse_integer(text) as i64),
            _ => parse_integer(text) as u64,
        };
        match value_type.get_wire_type() {
            WireType::Fixed32 => output.extend((bits as u32).to_le_bytes()),
            WireType::Fixed64 => output.extend(bits.to_le_bytes()),
            _ => write_varint(bits, output),
        }
    }
}

impl Encoder<'_, '_, '_> {
    fn write_message(
        &mut self,
        type_index: usize,
        depth: usize,
        output: &mut Vec<u8>,
    ) -> Result<()> {
        let (schema, depth, mut next_index) = (self.schema, increment_depth(depth)?, 0);
        if schema.messages[type_index].kind == MessageKind::Timestamp
            && self.json.peek()? == Peek::String
        {
            write_timestamp(self.json.known_str()?, output);
            return Ok(());
        }
        let mut next_key = self.json.next_object()?;
        while let Some(key) = next_key {
            match schema.find_member(type_index, key, &mut next_index).ok_or(STRUCTURE_ERROR)? {
                Member::Known(field) => self.write_field(field, depth, output)?,
                Member::Unknown(number, wire_type) => {
                    self.write_unknown_field(number, wire_type, depth, output)?
                }
                Member::Any(type_url, type_index) => {
                    write_tag(1, WireType::Delimited, output);
                    write_bytes(type_url.as_bytes(), output);
                    self.write_tagged_value(2, ValueType::Message(type_index), depth, output)?;
                }
            }
            next_key = self.json.next_key()?;
        }
        Ok(())
    }

    fn write_field(&mut self, field: &Field, depth: usize, output: &mut Vec<u8>) -> Result<()> {
        let (number, value_type) = (field.number, field.value_type);
        match field.cardinality {
            Cardinality::Implicit | Cardinality::Optional => {
                self.write_tagged_value(number, value_type, depth, output)
            }
            Cardinality::Repeated => {
                self.visit_elements(|it| it.write_tagged_value(number, value_type, depth, output))
            }
            Cardinality::Packed => {
                write_tag(number, WireType::Delimited, output);
                write_delimited(output, |output| {
                    self.visit_elements(|it| it.write_value(value_type, depth, output))
                })
            }
            Cardinality::Map => self.write_map(field, depth, output),
        }
    }

    fn visit_elements(&mut self, mut visit: impl FnMut(&mut Encoder) -> Result<()>) -> Result<()> {
        visit_elements(self.json, |json| visit(&mut Encoder { schema: self.schema, json }))
    }

    fn write_map(&mut self, field: &Field, depth: usize, output: &mut Vec<u8>) -> Result<()> {
        let (_, [key_type, value_type]) =
            self.schema.get_map_types(field.value_type).ok_or(STRUCTURE_ERROR)?;
        let mut next_key = self.json.next_object()?.map(str::to_owned);
        while let Some(key) = next_key {
            write_tag(field.number, WireType::Delimited, output);
            write_delimited(output, |output| {
                write_tag(1, key_type.get_wire_type(), output);
                self.schema.write_scalar(key_type, &key, true, output);
                self.write_tagged_value(2, value_type, depth, output)
            })?;
            next_key = self.json.next_key()?.map(str::to_owned);
        }
        Ok(())
    }

    fn write_unknown_field(
        &mut self,
        number: u64,
        wire_type: Option<WireType>,
        depth: usize,
        output: &mut Vec<u8>,
    ) -> Result<()> {
        let value_type = match self.json.peek()? {
            Peek::Object => ValueType::Message(UNKNOWN_TYPE),
            Peek::String => ValueType::Bytes,
            _ => {
                let text = read_number(self.json)?;
                let value_type = match (wire_type, text.contains(['.', 'e', 'E'])) {
                    (Some(WireType::Fixed32), true) => ValueType::Float,
                    (Some(WireType::Fixed32), false) => ValueType::Sfixed32,
                    (Some(_), true) => ValueType::Double,
                    (Some(_), false) => ValueType::Sfixed64,
                    (None, _) => ValueType::Int64,
                };
                write_tag(number, value_type.get_wire_type(), output);
                self.schema.write_scalar(value_type, text, false, output);
                return Ok(());
            }
        };
        self.write_tagged_value(number, value_type, depth, output)
    }

    #[inline]
    fn write_tagged_value(
        &mut self,
        number: u64,
        value_type: ValueType,
        depth: usize,
        output: &mut Vec<u8>,
    ) -> Result<()> {
        write_tag(number, value_type.get_wire_type(), output);
        self.write_value(value_type, depth, output)
    }

    fn write_value(
        &mut self,
        value_type: ValueType,
        depth: usize,
        output: &mut Vec<u8>,
    ) -> Result<()> {
        if let ValueType::Message(type_index) = value_type {
            return write_delimited(output, |output| self.write_message(type_index, depth, output));
        }
        let peek = self.json.peek()?;
        let text = match peek {
            Peek::String => self.json.known_str()?,
            Peek::True | Peek::False => ["false", "true"][usize::from(self.json.known_bool(peek)?)],
            _ => read_number(self.json)?,
        };
        self.schema.write_scalar(value_type, text, peek == Peek::String, output);
        Ok(())
    }
}

fn read_number<'j>(json: &'j mut Jiter) -> Result<&'j str> {
    str::from_utf8(json.next_number_bytes()?).map_err(|_| STRUCTURE_ERROR)
}
