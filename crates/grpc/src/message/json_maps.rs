//! Finds the maps in a message that is JSON on the wire, so that their keys are masked as data.

use jiter::{Jiter, Peek};
use shadowtee_codec::increment_depth;
use shadowtee_codec::json::visit_elements;

use crate::Result;
use crate::schema::{
    ANY_TYPE, Cardinality, Field, MessageKind, Schema, TYPE_URL_PREFIX, ValueType,
};

/// The search for the type of each `Any` may read all of it again.
const MAX_ANY_DEPTH: usize = 16;

/// What the schema says about the objects in a JSON value.
#[derive(Clone, Copy)]
pub(crate) enum ObjectType {
    /// With its index in [`Schema::messages`].
    Message(usize),
    /// With the type of its values.
    Map(ValueType),
    /// A `Struct`, an unknown field or an `Any` of an unknown type. Every object in it counts as a map.
    Undescribed,
}

impl Schema {
    /// Reads the next value of `json`, and appends the offset of each map in it to `offsets`.
    pub(crate) fn find_json_maps(
        &self,
        mut object_type: ObjectType,
        depth: usize,
        json: &mut Jiter,
        offsets: &mut Vec<usize>,
    ) -> Result<()> {
        let peek = json.peek()?;
        if !matches!(peek, Peek::Array | Peek::Object) {
            return Ok(json.known_skip(peek)?);
        }
        let (depth, offset) = (increment_depth(depth)?, json.current_index());
        if peek == Peek::Array {
            return visit_elements(json, |json| {
                self.find_json_maps(object_type, depth, json, offsets)
            });
        }
        if matches!(object_type, ObjectType::Message(ANY_TYPE)) {
            let index =
                (depth <= MAX_ANY_DEPTH).then(|| self.find_any_type(json.clone())).flatten();
            let content_type = index.map(|index| self.get_object_type(ValueType::Message(index)));
            object_type = content_type.unwrap_or(ObjectType::Undescribed);
        }
        let mut next_key = json.known_object()?;
        offsets.extend((!matches!(object_type, ObjectType::Message(_))).then_some(offset));
        while let Some(key) = next_key {
            let member_type = match object_type {
                ObjectType::Message(index) => {
                    let mut fields = self.messages[index].fields.iter();
                    let field = fields.find(|field| field.json_name == key || field.key == key);
                    field.map_or(ObjectType::Undescribed, |field| self.get_field_type(field))
                }
                ObjectType::Map(value_type) => self.get_object_type(value_type),
                ObjectType::Undescribed => object_type,
            };
            self.find_json_maps(member_type, depth, json, offsets)?;
            next_key = json.next_key()?;
        }
        Ok(())
    }

    /// Returns the index of the type that the next object names. `@type` may be any of its members.
    fn find_any_type(&self, mut json: Jiter) -> Option<usize> {
        let mut key = json.known_object().ok()??;
        while key != "@type" {
            json.next_skip().ok()?;
            key = json.next_key().ok()??;
        }
        self.message_indexes.get(json.next_str().ok()?.strip_prefix(TYPE_URL_PREFIX)?).copied()
    }

    fn get_field_type(&self, field: &Field) -> ObjectType {
        match self.get_map_types(field.value_type) {
            Some((_, [_, value_type])) if field.cardinality == Cardinality::Map => {
                ObjectType::Map(value_type)
            }
            _ => self.get_object_type(field.value_type),
        }
    }

    pub(crate) fn get_object_type(&self, value_type: ValueType) -> ObjectType {
        match value_type {
            ValueType::Message(index) if self.messages[index].kind != MessageKind::Struct => {
                ObjectType::Message(index)
            }
            _ => ObjectType::Undescribed,
        }
    }
}
