//! What the tree of a Protocol Buffers message without a schema lacks.

use shadowtee_codec::protobuf_wire::{self, read_field};

use crate::value::Value;

/// Adds `FIELD.(wire type)` for each fixed-size field of `message`, which was decoded from `bytes`.
pub(super) fn add_wire_types(message: &mut Value, mut bytes: &[u8]) {
    let Value::Object(members) = message else { return };
    let (fields, mut wire_types) = (std::iter::from_fn(|| read_field(&mut bytes)), Vec::new());
    for ((key, value), (_, field)) in members.iter_mut().zip(fields) {
        let name = match field {
            protobuf_wire::Value::Varint(_) => continue,
            protobuf_wire::Value::Fixed32(_) => "fixed32",
            protobuf_wire::Value::Fixed64(_) => "fixed64",
            protobuf_wire::Value::Delimited(content) => {
                add_wire_types(value, content);
                continue;
            }
        };
        wire_types.push((format!("{key}.(wire type)").into(), Value::String(name.into())));
    }
    members.append(&mut wire_types);
}
