//! Versions 0 to 2 of Produce and their message sets, which the protocol library has dropped.
//! librdkafka compresses only if a broker offers them, and clients that are pinned to Kafka 0.10 send them.

use bytes::{Buf, BufMut, Bytes};
use kafka_protocol::messages::{ProduceRequest, ProduceResponse};
use kafka_protocol::protocol::Decodable;
use kafka_protocol::records::Compression;
use twox_hash::XxHash32;

use crate::batch::{ITEM_OVERHEAD_BYTES, reserve_bytes};
use crate::compression::decompress_records;
use crate::{Message, RequestError};

/// The first version of Produce that the protocol library has.
pub(crate) const FIRST_BATCH_VERSION: i16 = 3;
/// Where both a message set and a record batch have the number of their format.
const MAGIC_INDEX: usize = 16;
/// The flags and the block size of an LZ4 frame, which its header's checksum follows.
const LZ4_DESCRIPTOR: std::ops::Range<usize> = 4..6;

pub(crate) fn is_message_set(records: &[u8]) -> bool {
    matches!(records.get(MAGIC_INDEX), Some(0 | 1))
}

/// These versions differ from version 3 only in lacking its first field, the transactional ID.
pub(crate) fn decode_request(body: &[u8]) -> Result<ProduceRequest, RequestError> {
    let mut body = Bytes::from([&(-1_i16).to_be_bytes(), body].concat());
    ProduceRequest::decode(&mut body, FIRST_BATCH_VERSION).or(Err(RequestError::Malformed))
}

pub(crate) fn encode_response(response: &ProduceResponse, version: i16, output: &mut Vec<u8>) {
    output.put_u32(response.responses.len() as u32);
    for topic in &response.responses {
        output.put_u16(topic.name.len() as u16);
        output.put_slice(topic.name.as_bytes());
        output.put_u32(topic.partition_responses.len() as u32);
        for partition in &topic.partition_responses {
            output.put_i32(partition.index);
            output.put_i16(partition.error_code);
            output.put_i64(partition.base_offset);
            if version >= 2 {
                output.put_i64(partition.log_append_time_ms);
            }
        }
    }
    if version >= 1 {
        output.put_i32(response.throttle_time_ms);
    }
}

fn split_prefix(bytes: &mut Bytes, length: usize) -> Result<Bytes, RequestError> {
    (length <= bytes.len()).then(|| bytes.split_to(length)).ok_or(RequestError::Malformed)
}

fn read_nullable_bytes(bytes: &mut Bytes) -> Result<Option<Bytes>, RequestError> {
    match split_prefix(bytes, size_of::<i32>())?.get_i32() {
        -1 => Ok(None),
        length => split_prefix(bytes, length as usize).map(Some),
    }
}

/// Format 0 computes the checksum of an LZ4 header over the wrong bytes (KIP-57).
fn correct_lz4_checksum(frame: Bytes) -> Result<Bytes, RequestError> {
    let mut frame = Vec::from(frame);
    let has_content_size = frame.get(LZ4_DESCRIPTOR.start).is_some_and(|flags| flags & 0x08 != 0);
    let end = LZ4_DESCRIPTOR.end + if has_content_size { size_of::<u64>() } else { 0 };
    let header = frame.get_mut(LZ4_DESCRIPTOR.start..=end).and_then(|it| it.split_last_mut());
    let (checksum, descriptor) = header.ok_or(RequestError::Malformed)?;
    *checksum = (XxHash32::oneshot(0, descriptor) >> 8) as u8;
    Ok(frame.into())
}

/// Decodes the messages in `bytes`, and subtracts their size from `available_bytes`. Each gets the topic
/// and the partition of `template`. A compressed message wraps a set, unless `is_wrapped`.
pub(crate) fn decode_message_set(
    template: &Message,
    mut bytes: Bytes,
    is_wrapped: bool,
    available_bytes: &mut usize,
) -> Result<Vec<Message>, RequestError> {
    let mut messages = Vec::new();
    while !bytes.is_empty() {
        let _offset = split_prefix(&mut bytes, size_of::<i64>())?;
        let mut fields = read_nullable_bytes(&mut bytes)?.ok_or(RequestError::Malformed)?;
        reserve_bytes(available_bytes, ITEM_OVERHEAD_BYTES + template.topic.len() + fields.len())?;
        let checksum = split_prefix(&mut fields, size_of::<u32>())?.get_u32();
        let is_intact = crc32fast::hash(&fields) == checksum;
        let (true, &[magic @ (0 | 1), attributes]) = (is_intact, &*split_prefix(&mut fields, 2)?)
        else {
            return Err(RequestError::Malformed);
        };
        let _timestamp = split_prefix(&mut fields, usize::from(magic) * size_of::<i64>())?;
        let (key, value) = (read_nullable_bytes(&mut fields)?, read_nullable_bytes(&mut fields)?);
        let (compression, set) = match (attributes & 0x07, value) {
            _ if !fields.is_empty() => return Err(RequestError::Malformed),
            (0, value) => {
                messages.push(Message { key, value, ..template.clone() });
                continue;
            }
            _ if is_wrapped => return Err(RequestError::Malformed),
            (1, Some(set)) => (Compression::Gzip, set),
            (2, Some(set)) => (Compression::Snappy, set),
            (3, Some(set)) if magic == 0 => (Compression::Lz4, correct_lz4_checksum(set)?),
            (3, Some(set)) => (Compression::Lz4, set),
            _ => return Err(RequestError::Malformed),
        };
        let set = decompress_records(set, compression, *available_bytes)?;
        messages.extend(decode_message_set(template, set, true, available_bytes)?);
    }
    if messages.is_empty() { Err(RequestError::Malformed) } else { Ok(messages) }
}
