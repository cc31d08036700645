//! The messages and methods of a descriptor set, as tables for the decoder and the encoder.

use std::sync::Arc;

use foldhash::HashMap;
use prost_reflect::prost::Message;
use prost_reflect::prost_types::FileDescriptorSet;
use prost_reflect::{DescriptorPool, FieldDescriptor, Kind, MessageDescriptor};
use shadowtee_codec::protobuf_wire::WireType;

use crate::message::is_unknown_key;

/// The index of the message type without fields, for a method that the schema lacks.
pub(crate) const UNKNOWN_TYPE: usize = 0;
/// The index of `google.protobuf.Any`, which status details need in every schema.
pub(crate) const ANY_TYPE: usize = 1;
pub(crate) const TYPE_URL_PREFIX: &str = "type.googleapis.com/";

/// A descriptor set that cannot be used.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct DescriptorError(String);

/// The message types and methods of a descriptor set. The default has no method.
#[derive(Debug)]
pub struct Schema {
    pub(crate) messages: Vec<MessageType>,
    pub(crate) enums: Vec<EnumType>,
    /// The index in `messages` of each full name.
    pub(crate) message_indexes: HashMap<String, usize>,
    /// By `SERVICE/METHOD`.
    methods: HashMap<String, Method>,
}

/// The request's or the response's part of a method.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Payload {
    pub type_index: usize,
    pub is_stream: bool,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Method {
    pub request: Payload,
    pub response: Payload,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum MessageKind {
    #[default]
    Ordinary,
    Any,
    Timestamp,
    /// `Struct`, `Value` or `ListValue`, which are any JSON in the JSON encoding.
    Struct,
}

#[derive(Debug, Default)]
pub(crate) struct MessageType {
    pub kind: MessageKind,
    /// Ordered by number.
    pub fields: Vec<Field>,
    /// The keys of the booleans that are absent if they are false.
    pub implicit_boolean_keys: Arc<[String]>,
}

#[derive(Debug)]
pub(crate) struct EnumType {
    /// Ordered by number. An alias comes after the first name of its number.
    pub values: Vec<(i32, String)>,
}

#[derive(Debug)]
pub(crate) struct Field {
    pub number: u64,
    pub key: String,
    pub json_name: String,
    pub value_type: ValueType,
    pub cardinality: Cardinality,
    /// The number of the first member of its `oneof`, if that has several.
    pub oneof_id: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Cardinality {
    /// The default value is the same as none.
    Implicit,
    Optional,
    Repeated,
    Packed,
    Map,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ValueType {
    Double,
    Float,
    Int32,
    Int64,
    Uint32,
    Uint64,
    Sint32,
    Sint64,
    Fixed32,
    Fixed64,
    Sfixed32,
    Sfixed64,
    Bool,
    String,
    Bytes,
    /// With its index in [`Schema::enums`].
    Enum(usize),
    /// With its index in [`Schema::messages`].
    Message(usize),
}

impl ValueType {
    pub fn get_wire_type(self) -> WireType {
        match self {
            Self::Double | Self::Fixed64 | Self::Sfixed64 => WireType::Fixed64,
            Self::Float | Self::Fixed32 | Self::Sfixed32 => WireType::Fixed32,
            Self::String | Self::Bytes | Self::Message(_) => WireType::Delimited,
            _ => WireType::Varint,
        }
    }
}

impl MessageType {
    #[inline]
    pub fn find_field(&self, number: u64) -> Option<&Field> {
        let dense = self.fields.get(number as usize - 1).filter(|field| field.number == number);
        dense.or_else(|| {
            let index = self.fields.binary_search_by_key(&number, |field| field.number);
            index.ok().map(|index| &self.fields[index])
        })
    }
}

/// Returns one descriptor set with the files of all `sets`, without their comments.
pub fn merge_descriptor_sets(sets: &[Vec<u8>]) -> Result<Vec<u8>, DescriptorError> {
    let mut merged = FileDescriptorSet::default();
    for set in sets {
        let set = FileDescriptorSet::decode(&set[..]).map_err(to_error)?;
        for mut file in set.file {
            file.source_code_info = None;
            if merged.file.iter().all(|known| known.name != file.name) {
                merged.file.push(file);
            }
        }
    }
    merged.file.sort_by(|left, right| left.name.cmp(&right.name));
    Ok(merged.encode_to_vec())
}

fn to_error(cause: impl ToString) -> DescriptorError {
    DescriptorError(cause.to_string())
}

impl Default for Schema {
    fn default() -> Self {
        // `value` is read as an unknown field if the schema lacks its type.
        let type_url = Field {
            number: 1,
            key: "type_url".into(),
            json_name: "typeUrl".into(),
            value_type: ValueType::String,
            cardinality: Cardinality::Implicit,
            oneof_id: None,
        };
        let any =
            MessageType { kind: MessageKind::Any, fields: vec![type_url], ..Default::default() };
        Self {
            messages: vec![MessageType::default(), any],
            enums: Vec::new(),
            message_indexes: HashMap::from_iter([("google.protobuf.Any".into(), ANY_TYPE)]),
            methods: HashMap::default(),
        }
    }
}

impl Schema {
    /// Compiles an encoded `FileDescriptorSet`, which must include its imports.
    pub fn compile(descriptor_set: &[u8]) -> Result<Self, DescriptorError> {
        let set = FileDescriptorSet::decode(descriptor_set).map_err(to_error)?;
        if let Some(file) = set.file.iter().find(|file| file.syntax() == "editions") {
            return Err(to_error(format!("{} uses editions, not proto2 or proto3", file.name())));
        }
        let pool = DescriptorPool::from_file_descriptor_set(set).map_err(to_error)?;
        let mut schema = Self::default();
        let is_new = |message: &MessageDescriptor| message.full_name() != "google.protobuf.Any";
        let messages = Vec::from_iter(pool.all_messages().filter(is_new));
        let names = messages.iter().map(|message| message.full_name().to_owned());
        schema.message_indexes.extend(names.zip(schema.messages.len()..));
        let mut enum_indexes = HashMap::default();
        for descriptor in pool.all_enums() {
            let mut values =
                Vec::from_iter(descriptor.values().map(|it| (it.number(), it.name().to_owned())));
            values.sort_by_key(|value| value.0);
            enum_indexes.insert(descriptor.full_name().to_owned(), schema.enums.len());
            schema.enums.push(EnumType { values });
        }
        for message in &messages {
            let compiled = schema.compile_message(message, &enum_indexes);
            schema.messages.push(compiled);
        }
        for service in pool.services() {
            for method in service.methods() {
                let create_payload = |message: MessageDescriptor, is_stream| Payload {
                    type_index: schema.message_indexes[message.full_name()],
                    is_stream,
                };
                let request = create_payload(method.input(), method.is_client_streaming());
                let response = create_payload(method.output(), method.is_server_streaming());
                let name = format!("{}/{}", service.full_name(), method.name());
                schema.methods.insert(name, Method { request, response });
            }
        }
        Ok(schema)
    }

    fn compile_message(
        &self,
        message: &MessageDescriptor,
        enum_indexes: &HashMap<String, usize>,
    ) -> MessageType {
        let compile_field = |field: FieldDescriptor| {
            let members = field.containing_oneof().into_iter().flat_map(|oneof| {
                Vec::from_iter(oneof.fields().map(|member| u64::from(member.number())))
            });
            let members = Vec::from_iter(members);
            Field {
                number: field.number().into(),
                // The name `f7` would be taken for an unknown field.
                key: [field.name(), if is_unknown_key(field.name()) { "_" } else { "" }].concat(),
                json_name: field.json_name().into(),
                value_type: self.convert_kind(field.kind(), enum_indexes),
                cardinality: match field {
                    _ if field.is_map() => Cardinality::Map,
                    _ if field.is_list() && field.is_packed() => Cardinality::Packed,
                    _ if field.is_list() => Cardinality::Repeated,
                    _ if field.supports_presence() => Cardinality::Optional,
                    _ => Cardinality::Implicit,
                },
                oneof_id: members.first().copied().filter(|_| members.len() > 1),
            }
        };
        let mut fields = Vec::from_iter(message.fields().map(compile_field));
        fields.sort_by_key(|field| field.number);
        let kind = match message.full_name() {
            "google.protobuf.Timestamp" => MessageKind::Timestamp,
            "google.protobuf.Struct" | "google.protobuf.Value" | "google.protobuf.ListValue" => {
                MessageKind::Struct
            }
            _ => MessageKind::Ordinary,
        };
        let booleans = fields.iter().filter(|field| {
            (field.value_type, field.cardinality) == (ValueType::Bool, Cardinality::Implicit)
        });
        let implicit_boolean_keys = booleans.map(|field| field.key.clone()).collect();
        MessageType { kind, fields, implicit_boolean_keys }
    }

    fn convert_kind(&self, kind: Kind, enum_indexes: &HashMap<String, usize>) -> ValueType {
        match kind {
            Kind::Double => ValueType::Double,
            Kind::Float => ValueType::Float,
            Kind::Int32 => ValueType::Int32,
            Kind::Int64 => ValueType::Int64,
            Kind::Uint32 => ValueType::Uint32,
            Kind::Uint64 => ValueType::Uint64,
            Kind::Sint32 => ValueType::Sint32,
            Kind::Sint64 => ValueType::Sint64,
            Kind::Fixed32 => ValueType::Fixed32,
            Kind::Fixed64 => ValueType::Fixed64,
            Kind::Sfixed32 => ValueType::Sfixed32,
            Kind::Sfixed64 => ValueType::Sfixed64,
            Kind::Bool => ValueType::Bool,
            Kind::String => ValueType::String,
            Kind::Bytes => ValueType::Bytes,
            Kind::Enum(descriptor) => ValueType::Enum(enum_indexes[descriptor.full_name()]),
            Kind::Message(message) => ValueType::Message(self.message_indexes[message.full_name()]),
        }
    }

    /// Returns the method that the last two segments of `path` name, and those segments.
    pub(crate) fn find_method(&self, path: &str) -> Option<(&str, Method)> {
        if self.methods.is_empty() {
            return None;
        }
        let (start, _) = path.rmatch_indices('/').nth(1)?;
        let (name, method) = self.methods.get_key_value(&path[start + 1..])?;
        Some((name, *method))
    }

    /// Returns the entry type `value_type` of a map, and the types of its keys and values.
    pub(crate) fn get_map_types(
        &self,
        value_type: ValueType,
    ) -> Option<(&MessageType, [ValueType; 2])> {
        let ValueType::Message(index) = value_type else { return None };
        let entry = &self.messages[index];
        Some((entry, [entry.find_field(1)?.value_type, entry.find_field(2)?.value_type]))
    }
}
