//! Consecutive records and gaps, compressed together.
//!
//! Headers are stored as columns. Payloads are decompressed, ordered by route so that similar ones
//! are adjacent, and compressed as one frame.

use std::collections::HashMap;
use std::hash::Hash;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shadowtee_capture::{
    CaptureId, CaptureKind, PayloadEncoder, ProducerId, Record, RecordHeader, SessionId, Slot,
    SlotRange, Timestamp,
};

use super::object::{compress_value, decompress_value};
use super::{TierError, run_blocking};
use crate::SessionGap;
use crate::batch::{BatchItem, RecordClass};

/// A record or a gap of a block.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Item {
    /// A record with its decompressed payload.
    Decompressed(RecordHeader, Bytes),
    /// A record as it was saved, because it is large or cannot be decompressed.
    Verbatim(Record),
    Gap(SessionGap),
}

impl Item {
    /// Returns the item for its header alone: the payload may be decompressed.
    pub fn as_batch_item(&self) -> BatchItem<'_> {
        match self {
            Self::Decompressed(header, payload) => BatchItem::Record(*header, payload),
            Self::Verbatim(record) => BatchItem::from_record(record),
            Self::Gap(gap) => BatchItem::Gap { gap: *gap, replaces_late_request: false },
        }
    }

    pub fn get_position(&self) -> (Timestamp, Slot) {
        self.as_batch_item().get_position().expect("an item is never a refusal")
    }

    pub fn is_inbound_in(&self, slots: SlotRange) -> bool {
        self.as_batch_item().get_class() == RecordClass::Inbound
            && slots.contains(self.get_position().1)
    }

    pub fn is_read_by(&self, slots: SlotRange) -> bool {
        self.as_batch_item().get_class() == RecordClass::Broadcast
            || slots.contains(self.get_position().1)
    }

    /// The memory that the item holds, in bytes.
    pub fn get_size(&self) -> usize {
        match self.as_batch_item() {
            BatchItem::Record(_, payload) => size_of::<Self>() + payload.len(),
            _ => size_of::<Self>(),
        }
    }
}

/// Converts `items` to what a client expects.
pub(crate) async fn encode_items(
    items: Vec<Item>,
) -> Result<(Vec<Record>, Vec<SessionGap>), TierError> {
    if items.is_empty() {
        return Ok(Default::default());
    }
    run_blocking(move || {
        let mut encoder = PayloadEncoder::with_fastest_level().map_err(TierError::from_format)?;
        let (mut records, mut gaps) = (Vec::with_capacity(items.len()), Vec::new());
        for item in items {
            match item {
                Item::Decompressed(header, payload) => {
                    let payload = encoder.compress(&payload).map_err(TierError::from_format)?;
                    records.push(Record { header, payload });
                }
                Item::Verbatim(record) => records.push(record),
                Item::Gap(gap) => gaps.push(gap),
            }
        }
        Ok((records, gaps))
    })
    .await
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Tag {
    Inbound,
    /// An inbound record whose call slot differs from its slot.
    InboundWithCallSlot,
    Call,
    ContextFreeCall,
    UncorrelatedCall,
    Gap,
}

/// A column that stores each distinct value once.
#[derive(Serialize, Deserialize)]
struct DictionaryColumn<T> {
    values: Vec<T>,
    /// 0 for the next unused value, and otherwise the distance back from it.
    references: Vec<u32>,
}

impl<T: Copy + Eq + Hash> DictionaryColumn<T> {
    fn encode(rows: Vec<T>) -> Self {
        let (mut values, mut indexes) = (Vec::new(), HashMap::new());
        let references = rows.into_iter().map(|row| {
            let next_index = values.len() as u32;
            let index = *indexes.entry(row).or_insert(next_index);
            values.extend((index == next_index).then_some(row));
            next_index - index
        });
        Self { references: references.collect(), values }
    }

    fn decode(&self) -> impl Iterator<Item = T> {
        let mut next_index = 0_usize;
        self.references.iter().map_while(move |&reference| {
            let index = next_index.checked_sub(reference as usize)?;
            next_index += usize::from(reference == 0);
            self.values.get(index).copied()
        })
    }
}

/// Capture IDs, each as its producer and the distance from that producer's previous ID.
#[derive(Serialize, Deserialize)]
struct IdColumn {
    producers: DictionaryColumn<ProducerId>,
    sequence_deltas: Vec<i64>,
}

impl IdColumn {
    fn encode(ids: &[CaptureId]) -> Self {
        let mut sequences = HashMap::new();
        let sequence_deltas = ids.iter().map(|id| {
            let previous = sequences.insert(id.producer(), id.sequence()).unwrap_or(0);
            id.sequence().wrapping_sub(previous).cast_signed()
        });
        let producers = DictionaryColumn::encode(ids.iter().map(|id| id.producer()).collect());
        Self { producers, sequence_deltas: sequence_deltas.collect() }
    }

    fn decode(&self) -> impl Iterator<Item = CaptureId> {
        let mut sequences = HashMap::<ProducerId, u64>::new();
        self.producers.decode().zip(&self.sequence_deltas).map(move |(producer, &delta)| {
            let sequence = sequences.entry(producer).or_default();
            *sequence = sequence.wrapping_add_signed(delta);
            CaptureId::new(producer, *sequence)
        })
    }
}

/// Each column has a row for each item that has such a value.
#[derive(Serialize, Deserialize)]
struct Columns {
    tags: Vec<Tag>,
    timestamp_deltas: Vec<u64>,
    /// A record's ID, and after a call's, its parent.
    ids: IdColumn,
    sessions: DictionaryColumn<(Slot, SessionId)>,
    /// The slots of calls, and the call slots of [`Tag::InboundWithCallSlot`].
    slots: Vec<Slot>,
    clock_errors: Vec<u32>,
    /// Payloads are stored in the order of their groups. Group 0 has the verbatim ones.
    groups: Vec<u32>,
    /// In the order of the payloads.
    payload_lengths: Vec<u32>,
}

fn list_payload_order(groups: &[u32]) -> Vec<usize> {
    let mut order: Vec<_> = (0..groups.len()).collect();
    order.sort_by_key(|&index| groups[index]);
    order
}

/// Encodes `items`, which must be in timestamp order.
pub(super) fn encode_block(items: &[Item]) -> Result<Vec<u8>, TierError> {
    let (mut tags, mut timestamp_deltas, mut ids, mut sessions) = (vec![], vec![], vec![], vec![]);
    let (mut slots, mut clock_errors, mut groups, mut payloads) = (vec![], vec![], vec![], vec![]);
    let (mut previous_timestamp, mut groups_by_route) = (0, HashMap::new());
    for item in items {
        let timestamp = item.get_position().0.0;
        timestamp_deltas.push(timestamp - std::mem::replace(&mut previous_timestamp, timestamp));
        let (header, payload, group) = match item {
            Item::Gap(gap) => {
                tags.push(Tag::Gap);
                sessions.push((gap.slot, gap.session));
                continue;
            }
            Item::Verbatim(record) => (record.header, &record.payload, 0),
            Item::Decompressed(header, payload) => {
                let next_group = groups_by_route.len() as u32 + 1;
                let route = shadowtee_capture::get_payload_route(payload);
                (*header, payload, *groups_by_route.entry(route).or_insert(next_group))
            }
        };
        ids.push(header.id);
        clock_errors.push(header.clock_error_us);
        groups.push(group);
        payloads.push(&payload[..]);
        let (tag, slot) = match header.kind {
            CaptureKind::Inbound { session, call_slot } => {
                sessions.push((header.slot, session));
                match call_slot == header.slot {
                    true => (Tag::Inbound, None),
                    false => (Tag::InboundWithCallSlot, Some(call_slot)),
                }
            }
            CaptureKind::Call { parent } => {
                ids.push(parent);
                (Tag::Call, Some(header.slot))
            }
            CaptureKind::ContextFreeCall => (Tag::ContextFreeCall, Some(header.slot)),
            CaptureKind::UncorrelatedCall => (Tag::UncorrelatedCall, Some(header.slot)),
        };
        tags.push(tag);
        slots.extend(slot);
    }
    let payloads: Vec<_> = list_payload_order(&groups).into_iter().map(|i| payloads[i]).collect();
    let columns = Columns {
        tags,
        timestamp_deltas,
        ids: IdColumn::encode(&ids),
        sessions: DictionaryColumn::encode(sessions),
        slots,
        clock_errors,
        groups,
        payload_lengths: payloads.iter().map(|payload| payload.len() as u32).collect(),
    };
    let frames = [compress_value(&columns)?, compress_value(&Bytes::from(payloads.concat()))?];
    postcard::to_stdvec(&frames.map(Bytes::from)).map_err(TierError::from_format)
}

/// Reverses [`encode_block`]. The payloads share one allocation.
pub(super) fn decode_block(bytes: &[u8]) -> Result<Vec<Item>, TierError> {
    let [columns, payloads]: [&[u8]; 2] =
        postcard::from_bytes(bytes).map_err(TierError::from_format)?;
    build_items(&decompress_value(columns)?, decompress_value(payloads)?)
        .ok_or_else(|| TierError::from_format("a column of a block is too short"))
}

fn build_items(columns: &Columns, mut payload_bytes: Bytes) -> Option<Vec<Item>> {
    let mut payloads = vec![Bytes::new(); columns.groups.len()];
    for (index, &length) in
        list_payload_order(&columns.groups).into_iter().zip(&columns.payload_lengths)
    {
        let length = Some(length as usize).filter(|&length| length <= payload_bytes.len())?;
        payloads[index] = payload_bytes.split_to(length);
    }
    let mut records = payloads.into_iter().zip(&columns.groups).zip(&columns.clock_errors);
    let (mut ids, mut sessions) = (columns.ids.decode(), columns.sessions.decode());
    let (mut slots, mut timestamp) = (columns.slots.iter().copied(), Timestamp(0));
    let mut items = Vec::with_capacity(columns.tags.len());
    for (&tag, &delta) in columns.tags.iter().zip(&columns.timestamp_deltas) {
        timestamp = Timestamp(timestamp.0.checked_add(delta)?);
        if let Tag::Gap = tag {
            let (slot, session) = sessions.next()?;
            items.push(Item::Gap(SessionGap { timestamp, slot, session }));
            continue;
        }
        let id = ids.next()?;
        let (slot, kind) = match tag {
            Tag::Call => (slots.next()?, CaptureKind::Call { parent: ids.next()? }),
            Tag::ContextFreeCall => (slots.next()?, CaptureKind::ContextFreeCall),
            Tag::UncorrelatedCall => (slots.next()?, CaptureKind::UncorrelatedCall),
            _ => {
                let (slot, session) = sessions.next()?;
                let call_slot = if let Tag::Inbound = tag { slot } else { slots.next()? };
                (slot, CaptureKind::Inbound { session, call_slot })
            }
        };
        let ((payload, &group), &clock_error_us) = records.next()?;
        let header = RecordHeader { timestamp, clock_error_us, id, slot, kind };
        items.push(match group {
            0 => Item::Verbatim(Record { header, payload }),
            _ => Item::Decompressed(header, payload),
        });
    }
    Some(items)
}
