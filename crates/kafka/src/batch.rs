//! Decodes a record batch. The protocol library reads its header and checks its CRC. The records are
//! read here, because the library keeps only the last of the headers that have one name.

use bytes::{Buf, Bytes};
use kafka_protocol::records::{BatchDecodeInfo, RecordBatchDecoder};

use crate::compression::decompress_records;
use crate::{Message, RequestError};

const BATCH_HEADER_BYTES: usize = 61;
/// What a message or a header counts against the limit, besides its content.
pub(crate) const ITEM_OVERHEAD_BYTES: usize = 128;

pub(crate) struct Batch {
    pub header: BatchDecodeInfo,
    pub messages: Vec<Message>,
    /// What the messages count against the limit.
    pub byte_count: usize,
}

/// Decodes the one batch in `bytes`, and subtracts its size from `available_bytes`. Each message gets
/// the topic and the partition of `template`.
pub(crate) fn decode_batch(
    template: &Message,
    bytes: &Bytes,
    available_bytes: &mut usize,
) -> Result<Batch, RequestError> {
    let mut rest = bytes.clone();
    let headers = RecordBatchDecoder::decode_batch_info(&mut rest).unwrap_or_default();
    let [header] = <[_; 1]>::try_from(headers).or(Err(RequestError::Malformed))?;
    if !rest.is_empty() || header.control || header.record_count == 0 {
        return Err(RequestError::Malformed);
    }
    // A failed batch leaves no budget, so one request cannot decompress up to the limit many times.
    let initial_bytes = std::mem::take(available_bytes);
    let records = bytes.slice(BATCH_HEADER_BYTES..);
    let records = decompress_records(records, header.compression, initial_bytes)?;
    let mut reader = RecordReader { bytes: records, available_bytes: initial_bytes };
    reader.reserve_bytes(reader.bytes.len())?;
    let messages =
        (0..header.record_count).map(|_| reader.read_message(template, header.min_timestamp));
    let messages = messages.collect::<Result<_, _>>()?;
    if !reader.bytes.is_empty() {
        return Err(RequestError::Malformed);
    }
    *available_bytes = reader.available_bytes;
    Ok(Batch { header, messages, byte_count: initial_bytes - reader.available_bytes })
}

pub(crate) fn reserve_bytes(
    available_bytes: &mut usize,
    byte_count: usize,
) -> Result<(), RequestError> {
    *available_bytes = available_bytes.checked_sub(byte_count).ok_or(RequestError::TooLarge)?;
    Ok(())
}

struct RecordReader {
    bytes: Bytes,
    available_bytes: usize,
}

impl RecordReader {
    fn reserve_bytes(&mut self, byte_count: usize) -> Result<(), RequestError> {
        reserve_bytes(&mut self.available_bytes, byte_count)
    }

    /// Reads a zigzag varint.
    fn read_integer(&mut self) -> Result<i64, RequestError> {
        let mut value = 0_u64;
        for shift in (0..u64::BITS).step_by(7) {
            let byte = self.bytes.try_get_u8().or(Err(RequestError::Malformed))?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok((value >> 1).cast_signed() ^ -(value & 1).cast_signed());
            }
        }
        Err(RequestError::Malformed)
    }

    /// Reads a count of bytes or items that follow. It is `None` for a null value.
    fn read_length(&mut self) -> Result<Option<usize>, RequestError> {
        match self.read_integer()? {
            -1 => Ok(None),
            length if (0..=self.bytes.len() as i64).contains(&length) => Ok(Some(length as usize)),
            _ => Err(RequestError::Malformed),
        }
    }

    fn read_bytes(&mut self) -> Result<Option<Bytes>, RequestError> {
        Ok(self.read_length()?.map(|length| self.bytes.split_to(length)))
    }

    fn read_message(
        &mut self,
        template: &Message,
        base_timestamp_ms: i64,
    ) -> Result<Message, RequestError> {
        self.reserve_bytes(ITEM_OVERHEAD_BYTES + template.topic.len())?;
        let length = self.read_length()?.ok_or(RequestError::Malformed)?;
        let following_length = self.bytes.len() - length;
        // The attributes and the offset are not compared.
        self.bytes.try_get_u8().or(Err(RequestError::Malformed))?;
        let timestamp_ms = Some(base_timestamp_ms.saturating_add(self.read_integer()?));
        self.read_integer()?;
        let (key, value, mut headers) = (self.read_bytes()?, self.read_bytes()?, Vec::new());
        for _ in 0..self.read_length()?.ok_or(RequestError::Malformed)? {
            self.reserve_bytes(ITEM_OVERHEAD_BYTES)?;
            let name = self.read_bytes()?.and_then(|name| String::from_utf8(name.to_vec()).ok());
            headers.push((name.ok_or(RequestError::Malformed)?, self.read_bytes()?));
        }
        if self.bytes.len() != following_length {
            return Err(RequestError::Malformed);
        }
        Ok(Message { timestamp_ms, key, headers, value, ..template.clone() })
    }
}
