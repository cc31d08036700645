//! From the wire format to JSON.

use std::fmt::{Debug, Write};

use shadowtee_codec::json::{check_size, write_integer, write_string};
use shadowtee_codec::protobuf_wire::{
    SYNTAX_ERROR, Value, WireType, is_float, is_message, read_field, read_value,
};
use shadowtee_codec::{CodecError, increment_depth};
use smallvec::SmallVec;
use time::OffsetDateTime;
use time::format_description::well_known::Rfc3339;

use super::{Document, FIXED32_SUFFIX, FIXED64_SUFFIX, format_bytes};
use crate::Result;
use crate::schema::{
    Cardinality, Field, MessageKind, MessageType, Schema, TYPE_URL_PREFIX, UNKNOWN_TYPE, ValueType,
};

/// Bounds the memory that sorting the fields of a message, and of those around it, takes.
const MAX_FIELD_COUNT: usize = 1 << 20;
/// The copies of the parts of a document's messages, which may be nested in each other.
const MAX_MERGED_BYTES: usize = 32 << 20;

/// One occurrence of a field on the wire.
#[derive(Clone, Copy)]
struct Occurrence<'s, 'b> {
    number: u64,
    /// `None` if the schema lacks the number, or gives it another wire type.
    field: Option<&'s Field>,
    value: Value<'b>,
}

type Occurrences<'s, 'b> = SmallVec<[Occurrence<'s, 'b>; 12]>;

struct Decoder<'s, 'd> {
    schema: &'s Schema,
    document: &'d mut Document,
    /// The fields of the messages that are being written.
    open_field_count: usize,
}

impl Schema {
    /// Appends the JSON of the message `bytes`, whose type has `type_index`.
    pub(crate) fn decode_message(
        &self,
        type_index: usize,
        bytes: &[u8],
        document: &mut Document,
    ) -> Result<()> {
        Decoder { schema: self, document, open_field_count: 0 }
            .write_message(type_index, bytes, 0)?;
        check_size(&document.json)
    }
}

impl Occurrence<'_, '_> {
    fn get_sort_key(&self) -> (u64, bool) {
        (self.number, self.field.is_none())
    }
}

impl Field {
    fn accepts_wire_type(&self, wire_type: u64) -> bool {
        wire_type == self.value_type.get_wire_type() as u64
            || (wire_type == WireType::Delimited as u64
                && matches!(self.cardinality, Cardinality::Repeated | Cardinality::Packed))
    }
}

/// Adds the fields of `bytes` in the order of their numbers. Of a `oneof`, the last member counts.
/// Returns how many it read.
#[inline]
fn read_occurrences<'s, 'b>(
    message: &'s MessageType,
    mut bytes: &'b [u8],
    open_field_count: usize,
    occurrences: &mut Occurrences<'s, 'b>,
) -> Result<usize> {
    let mut member_count = 0;
    while !bytes.is_empty() {
        let (tag, value) = read_field(&mut bytes).ok_or(SYNTAX_ERROR)?;
        let field = message.find_field(tag >> 3).filter(|field| field.accepts_wire_type(tag & 7));
        member_count += usize::from(field.is_some_and(|field| field.oneof_id.is_some()));
        if open_field_count + occurrences.len() >= MAX_FIELD_COUNT {
            return Err(CodecError::OverLimit("1,048,576 fields in a message and its parents"));
        }
        occurrences.push(Occurrence { number: tag >> 3, field, value });
    }
    let field_count = occurrences.len();
    if member_count > 1 {
        remove_replaced_members(occurrences);
    }
    if !occurrences.is_sorted_by_key(Occurrence::get_sort_key) {
        occurrences.sort_by_key(Occurrence::get_sort_key);
    }
    Ok(field_count)
}

/// Removes each member of a `oneof` that another member follows.
fn remove_replaced_members(occurrences: &mut Occurrences) {
    // For each `oneof`, the last member's number, until another member is found before it.
    let mut last_numbers = SmallVec::<[(u64, Option<u64>); 4]>::new();
    occurrences.reverse();
    occurrences.retain(|Occurrence { number, field, .. }| {
        let Some(id) = field.and_then(|field| field.oneof_id) else { return true };
        let Some((_, last_number)) = last_numbers.iter_mut().find(|entry| entry.0 == id) else {
            last_numbers.push((id, Some(*number)));
            return true;
        };
        last_number.take_if(|last_number| last_number != number);
        last_number.is_some()
    });
    occurrences.reverse();
}

fn get_default_value(value_type: ValueType) -> Value<'static> {
    match value_type.get_wire_type() {
        WireType::Varint => Value::Varint(0),
        WireType::Fixed32 => Value::Fixed32([0; 4]),
        WireType::Fixed64 => Value::Fixed64([0; 8]),
        WireType::Delimited => Value::Delimited(&[]),
    }
}

fn get_bits(value: Value) -> u64 {
    match value {
        Value::Varint(bits) => bits,
        Value::Fixed32(bytes) => u32::from_le_bytes(bytes).into(),
        Value::Fixed64(bytes) => u64::from_le_bytes(bytes),
        Value::Delimited(content) => content.len() as u64,
    }
}

fn is_default_value(value_type: ValueType, value: Value) -> bool {
    match value_type {
        ValueType::Int32 | ValueType::Uint32 | ValueType::Sint32 | ValueType::Enum(_) => {
            get_bits(value) as u32 == 0
        }
        _ => get_bits(value) == 0,
    }
}

fn get_content<'b>(occurrence: &Occurrence<'_, 'b>) -> &'b [u8] {
    if let Value::Delimited(content) = occurrence.value { content } else { &[] }
}

/// JSON has no number for NaN and the infinities, so they are strings.
pub(super) fn write_float(value: impl Debug + Into<f64> + Copy, json: &mut String) {
    let quote = if value.into().is_finite() { "" } else { "\"" };
    _ = write!(json, "{quote}{value:?}{quote}");
}

/// Returns `None` for a timestamp that RFC 3339 cannot express.
fn format_timestamp(occurrences: &[Occurrence]) -> Option<String> {
    let mut parts = [0; 2];
    for occurrence in occurrences {
        *parts.get_mut(occurrence.field?.number as usize - 1)? = get_bits(occurrence.value) as i64;
    }
    let time = OffsetDateTime::from_unix_timestamp(parts[0]).ok()?;
    time.replace_nanosecond((parts[1] as i32).try_into().ok()?).ok()?.format(&Rfc3339).ok()
}

impl Decoder<'_, '_> {
    fn write_message(&mut self, type_index: usize, bytes: &[u8], depth: usize) -> Result<()> {
        let (message, depth) = (&self.schema.messages[type_index], increment_depth(depth)?);
        let mut occurrences = Occurrences::new();
        let outer_field_count = self.open_field_count;
        let field_count = read_occurrences(message, bytes, outer_field_count, &mut occurrences)?;
        if message.kind == MessageKind::Timestamp
            && let Some(text) = format_timestamp(&occurrences)
        {
            write_string(&text, &mut self.document.json);
            return Ok(());
        }
        self.open_field_count += field_count;
        if !message.implicit_boolean_keys.is_empty() {
            let entry = (self.document.json.len(), message.implicit_boolean_keys.clone());
            self.document.implicit_booleans.push(entry);
        }
        self.document.json.push('{');
        if message.kind != MessageKind::Any || !self.write_known_any(&occurrences, depth)? {
            let is_same_field = |left: &Occurrence, right: &Occurrence| {
                left.number == right.number && right.field.is_some()
            };
            for group in occurrences.chunk_by(is_same_field) {
                match group[0].field {
                    Some(field) => self.write_field(field, group, depth)?,
                    None => self.write_unknown_field(&group[0], depth)?,
                }
            }
        }
        self.close_container('}');
        self.open_field_count = outer_field_count;
        Ok(())
    }

    /// Writes an `Any` as one member that is named after its type, so that a rule for a field of one
    /// type does not apply to another. Returns false if the schema lacks the type.
    fn write_known_any(&mut self, occurrences: &[Occurrence], depth: usize) -> Result<bool> {
        let (type_url, content) = match occurrences {
            [type_url] => (type_url, &[][..]),
            [type_url, Occurrence { number: 2, value: Value::Delimited(content), .. }] => {
                (type_url, *content)
            }
            _ => return Ok(false),
        };
        let url = str::from_utf8(get_content(type_url)).ok().filter(|_| type_url.field.is_some());
        let name = url.and_then(|url| url.strip_prefix(TYPE_URL_PREFIX));
        // A name without a package could not be told from the key of a field.
        let name = name.filter(|name| name.contains('.')).unwrap_or_default();
        let Some(&type_index) = self.schema.message_indexes.get(name) else { return Ok(false) };
        self.write_key(&name.replace('.', "/"));
        self.write_message(type_index, content, depth).map(|()| true)
    }

    #[inline]
    fn write_key(&mut self, key: &str) {
        let json = &mut self.document.json;
        json.push('"');
        json.push_str(key);
        json.push_str("\":");
    }

    /// Every value is followed by a comma, so this removes the last one.
    #[inline]
    fn close_container(&mut self, bracket: char) {
        let json = &mut self.document.json;
        if json.ends_with(',') {
            json.pop();
        }
        json.push(bracket);
    }

    #[inline]
    fn end_value(&mut self) -> Result<()> {
        self.document.json.push(',');
        check_size(&self.document.json)
    }

    fn write_field(&mut self, field: &Field, group: &[Occurrence], depth: usize) -> Result<()> {
        let (value_type, wire_type) = (field.value_type, field.value_type.get_wire_type());
        let is_empty_pack = |occurrence: &Occurrence| {
            wire_type != WireType::Delimited && matches!(occurrence.value, Value::Delimited([]))
        };
        match field.cardinality {
            Cardinality::Implicit if is_default_value(value_type, group[group.len() - 1].value) => {
                return Ok(());
            }
            Cardinality::Implicit | Cardinality::Optional => {
                self.write_key(&field.key);
                self.write_singular_value(value_type, group, depth)?;
            }
            Cardinality::Map => {
                self.write_key(&field.key);
                self.write_map(value_type, group, increment_depth(depth)?)?;
            }
            _ if group.iter().all(is_empty_pack) => return Ok(()),
            Cardinality::Repeated | Cardinality::Packed => {
                self.write_key(&field.key);
                self.write_list(value_type, group, increment_depth(depth)?)?;
            }
        }
        self.end_value()
    }

    /// The last scalar of `group` counts, and messages are merged.
    #[inline]
    fn write_singular_value(
        &mut self,
        value_type: ValueType,
        group: &[Occurrence],
        depth: usize,
    ) -> Result<()> {
        if let (ValueType::Message(type_index), [_, _, ..]) = (value_type, group) {
            let merged = Vec::from_iter(group.iter().flat_map(get_content).copied());
            self.document.merged_byte_count += merged.len();
            if self.document.merged_byte_count > MAX_MERGED_BYTES {
                return Err(CodecError::OverLimit("32 MiB of merged messages"));
            }
            return self.write_message(type_index, &merged, depth);
        }
        let value = group.last().map_or(get_default_value(value_type), |last| last.value);
        self.write_value(value_type, value, depth)
    }

    fn write_list(
        &mut self,
        value_type: ValueType,
        group: &[Occurrence],
        depth: usize,
    ) -> Result<()> {
        let wire_type = value_type.get_wire_type();
        self.document.json.push('[');
        for occurrence in group {
            match occurrence.value {
                Value::Delimited(mut packed) if wire_type != WireType::Delimited => {
                    while !packed.is_empty() {
                        let value = read_value(&mut packed, wire_type).ok_or(SYNTAX_ERROR)?;
                        self.write_value(value_type, value, depth)?;
                        self.end_value()?;
                    }
                }
                value => {
                    self.write_value(value_type, value, depth)?;
                    self.end_value()?;
                }
            }
        }
        self.close_container(']');
        Ok(())
    }

    fn write_map(
        &mut self,
        entry_type: ValueType,
        group: &[Occurrence],
        depth: usize,
    ) -> Result<()> {
        let (entry_message, [key_type, value_type]) =
            self.schema.get_map_types(entry_type).ok_or(SYNTAX_ERROR)?;
        self.document.map_offsets.push(self.document.json.len());
        self.document.json.push('{');
        for entry in group {
            let mut parts = Occurrences::new();
            let outer_field_count = self.open_field_count;
            self.open_field_count +=
                read_occurrences(entry_message, get_content(entry), outer_field_count, &mut parts)?;
            // A map discards the unknown fields of its entries.
            parts.retain(|part| part.field.is_some_and(|field| field.number <= 2));
            let (keys, values) = parts.split_at(parts.partition_point(|part| part.number == 1));
            let quote = if key_type == ValueType::String { "" } else { "\"" };
            self.document.json.push_str(quote);
            self.write_singular_value(key_type, keys, depth)?;
            self.document.json.extend([quote, ":"]);
            self.write_singular_value(value_type, values, depth)?;
            self.open_field_count = outer_field_count;
            self.end_value()?;
        }
        self.close_container('}');
        Ok(())
    }

    #[inline]
    fn write_value(&mut self, value_type: ValueType, value: Value, depth: usize) -> Result<()> {
        let (json, bits) = (&mut self.document.json, get_bits(value));
        let content = if let Value::Delimited(content) = value { content } else { &[] };
        let decode_zigzag = |bits: u64| (bits >> 1) as i64 ^ -((bits & 1) as i64);
        match value_type {
            ValueType::Message(type_index) => {
                return self.write_message(type_index, content, depth);
            }
            ValueType::String => {
                let text = str::from_utf8(content);
                write_string(
                    text.map_err(|_| CodecError::Invalid("UTF-8 in a string field"))?,
                    json,
                )
            }
            ValueType::Bytes => write_string(&format_bytes(content), json),
            ValueType::Double => write_float(f64::from_bits(bits), json),
            ValueType::Float => {
                self.document.float_offsets.push(json.len());
                write_float(f32::from_bits(bits as u32), json)
            }
            ValueType::Int32 | ValueType::Sfixed32 => write_integer(bits as i32, json),
            ValueType::Int64 | ValueType::Sfixed64 => write_integer(bits as i64, json),
            ValueType::Uint32 | ValueType::Fixed32 => write_integer(bits as u32, json),
            ValueType::Uint64 | ValueType::Fixed64 => write_integer(bits, json),
            ValueType::Sint32 => write_integer(decode_zigzag(u64::from(bits as u32)), json),
            ValueType::Sint64 => write_integer(decode_zigzag(bits), json),
            ValueType::Bool => json.push_str(if bits == 0 { "false" } else { "true" }),
            ValueType::Enum(index) => {
                let (values, number) = (&self.schema.enums[index].values, bits as i32);
                match values.get(values.partition_point(|value| value.0 < number)) {
                    Some((found, name)) if *found == number => write_string(name, json),
                    _ => write_integer(number, json),
                }
            }
        }
        Ok(())
    }

    fn write_unknown_field(&mut self, occurrence: &Occurrence, depth: usize) -> Result<()> {
        let (suffix, value_type) = match occurrence.value {
            Value::Varint(_) => ("", ValueType::Int64),
            Value::Fixed32(bytes) if is_float(f32::from_le_bytes(bytes).into()) => {
                (FIXED32_SUFFIX, ValueType::Float)
            }
            Value::Fixed32(_) => (FIXED32_SUFFIX, ValueType::Sfixed32),
            Value::Fixed64(bytes) if is_float(f64::from_le_bytes(bytes)) => {
                (FIXED64_SUFFIX, ValueType::Double)
            }
            Value::Fixed64(_) => (FIXED64_SUFFIX, ValueType::Sfixed64),
            Value::Delimited(content) if is_message(content) => {
                ("", ValueType::Message(UNKNOWN_TYPE))
            }
            Value::Delimited(_) => ("", ValueType::Bytes),
        };
        let json = &mut self.document.json;
        json.push_str("\"f");
        write_integer(occurrence.number, json);
        json.extend([suffix, "\":"]);
        self.write_value(value_type, occurrence.value, depth)?;
        self.end_value()
    }
}
