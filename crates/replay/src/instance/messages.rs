//! Presents a Kafka message as a store write.

use std::ops::Range;

use bytes::{Buf, Bytes};
use shadowtee_diff::{StoreWrite, WriteValue};
use shadowtee_kafka::Message;

/// The header names by which CloudEvents and Spring declare a value's media type.
const CONTENT_TYPE_HEADERS: [&str; 2] = ["content-type", "contentType"];
/// The years 1973 to 5138. A present time in seconds or microseconds is outside this range.
const PLAUSIBLE_TIMESTAMPS_MS: Range<i64> = 100_000_000_000..100_000_000_000_000;

/// Removes the prefix of Confluent's serializers from `value`, and returns it as `ID` or `ID/0`. It is
/// a zero byte and a schema's ID, and for a Protocol Buffers schema's first message another zero byte.
fn take_schema_prefix(value: &mut Bytes) -> Option<String> {
    let [0, id @ .., next_byte] = *value.first_chunk::<6>()? else { return None };
    // A 64-bit integer has the same start.
    let id = Some(u32::from_be_bytes(id)).filter(|&id| id > 0 && value.len() > size_of::<u64>())?;
    let (length, suffix) = if next_byte == 0 { (6, "/0") } else { (5, "") };
    value.advance(length);
    Some(format!("{id}{suffix}"))
}

pub(super) fn build_write(cluster: &str, message: Message) -> StoreWrite {
    let Message { topic, partition, timestamp_ms, key, headers, value } = message;
    let content_type = headers.iter().find_map(|(name, value)| {
        let is_content_type =
            CONTENT_TYPE_HEADERS.iter().any(|known| name.eq_ignore_ascii_case(known));
        Some(String::from_utf8_lossy(value.as_ref().filter(|_| is_content_type)?).into_owned())
    });
    let mut parts = Vec::new();
    // A negative timestamp leaves it to the broker.
    if timestamp_ms.is_some_and(|it| it >= 0 && !PLAUSIBLE_TIMESTAMPS_MS.contains(&it)) {
        parts.push(("timestamp".into(), Bytes::from("not in milliseconds").into()));
    }
    let value = value.map_or(WriteValue::Null, |mut bytes| {
        let schema = take_schema_prefix(&mut bytes);
        // The decoder still recognizes the other formats that have this prefix.
        let content_type = content_type.or_else(|| schema.as_ref().map(|_| "avro/binary".into()));
        parts.extend(schema.map(|schema| ("schema".into(), Bytes::from(schema).into())));
        WriteValue::from_content(content_type, bytes)
    });
    let headers =
        headers.into_iter().map(|(name, value)| (name, value.map_or(WriteValue::Null, Into::into)));
    parts.extend([
        ("headers".into(), WriteValue::Headers(headers.collect())),
        ("value".into(), value),
    ]);
    StoreWrite {
        source: cluster.into(),
        operation: "produce".into(),
        target: topic,
        key,
        order_group: partition.cast_unsigned().into(),
        parts,
        is_no_op: false,
    }
}
