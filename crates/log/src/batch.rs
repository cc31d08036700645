//! The encoding of consecutive records, on the wire and in a log entry.
//!
//! A record is a tag from 0 to 3 (its kind), then in little-endian order: timestamp (8 bytes), ID
//! (16), slot (2), call slot (2), session or parent (16), clock error (4), payload length (4),
//! and the payload. A refusal is a tag from 4 to 7 (its class) and the reason's index. A gap is the
//! tag 8, or 9 in place of a late request, then timestamp, slot and session.

use shadowtee_capture::{
    CaptureId, CaptureKind, DictionaryId, DropReason, Record, RecordHeader, SessionId, Slot,
    Timestamp,
};
use shadowtee_masking::MaskedCapture;

use crate::SessionGap;

const FIRST_REFUSAL_TAG: u8 = 4;
const FIRST_GAP_TAG: u8 = 8;
const CACHE_LINE_BYTES: usize = 64;
const PREFETCH_BYTES: usize = 32 << 10;
/// Loading a larger record costs more than one cache miss.
const MAX_PREFETCHED_RECORD_BYTES: usize = 1 << 10;

/// Appends `capture` to `batch`. This is the only public encoder of the log's records, so only
/// what has passed the masker can be appended.
pub fn encode_record(capture: &MaskedCapture, batch: &mut Vec<u8>) {
    BatchItem::from_record(capture.record()).append_to(batch);
}

/// Appends `gap` to `batch`. It has a sequence number, and is not counted in the ledger.
pub fn encode_gap(gap: SessionGap, batch: &mut Vec<u8>) {
    BatchItem::Gap { gap, replaces_late_request: false }.append_to(batch);
}

/// What decides the shards of an encoded record or gap, and how the ledger counts it.
#[derive(Clone, Copy, Debug)]
pub struct RecordPosition {
    /// Its timestamp.
    pub timestamp: Timestamp,
    /// `None` for a call without a parent, which every shard gets.
    pub slot: Option<Slot>,
    /// `None` for a gap.
    pub kind: Option<CaptureKind>,
}

impl From<RecordHeader> for RecordPosition {
    fn from(RecordHeader { timestamp, slot, kind, .. }: RecordHeader) -> Self {
        let slot = (RecordClass::from(kind) != RecordClass::Broadcast).then_some(slot);
        Self { timestamp, slot, kind: Some(kind) }
    }
}

impl From<SessionGap> for RecordPosition {
    fn from(SessionGap { timestamp, slot, .. }: SessionGap) -> Self {
        Self { timestamp, slot: Some(slot), kind: None }
    }
}

/// Iterates over what [`encode_record`] and [`encode_gap`] appended to `batch`, with the encodings.
pub fn iter_records(batch: &[u8]) -> impl Iterator<Item = (RecordPosition, &[u8])> {
    let mut rest = batch;
    decode_batch(batch).map_while(move |(item, length)| {
        let position = match item {
            BatchItem::Record(header, _) => header.into(),
            BatchItem::Gap { gap, .. } => gap.into(),
            BatchItem::Refused(..) => return None,
        };
        Some((position, rest.split_off(..length)?))
    })
}

/// One sequence number of a batch, borrowed from its encoding.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum BatchItem<'a> {
    Record(RecordHeader, &'a [u8]),
    /// The leader's two-byte replacement of a record, so refused data never reaches a disk.
    Refused(RecordClass, DropReason),
    Gap {
        gap: SessionGap,
        replaces_late_request: bool,
    },
}

/// What the ledger counts a record as.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum RecordClass {
    Inbound,
    Call,
    /// A call without a parent, which every shard gets.
    Broadcast,
    /// A [`SessionGap`], which the ledger does not count.
    Gap,
}

impl From<CaptureKind> for RecordClass {
    fn from(kind: CaptureKind) -> Self {
        match kind {
            CaptureKind::Inbound { .. } => Self::Inbound,
            CaptureKind::Call { .. } => Self::Call,
            CaptureKind::ContextFreeCall | CaptureKind::UncorrelatedCall => Self::Broadcast,
        }
    }
}

fn take<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    bytes.split_off(..N)?.try_into().ok()
}

fn take_slot(bytes: &mut &[u8]) -> Option<Slot> {
    u16::from_le_bytes(take(bytes)?).try_into().ok()
}

impl<'a> BatchItem<'a> {
    pub fn from_record(record: &'a Record) -> Self {
        Self::Record(record.header, &record.payload)
    }

    /// The item's position in the shard. A refusal has none.
    pub fn get_position(&self) -> Option<(Timestamp, Slot)> {
        match self {
            Self::Record(header, _) => Some((header.timestamp, header.slot)),
            Self::Gap { gap, .. } => Some((gap.timestamp, gap.slot)),
            Self::Refused(..) => None,
        }
    }

    pub fn get_dictionary_id(&self) -> Option<DictionaryId> {
        let Self::Record(_, payload) = self else { return None };
        Record::get_payload_dictionary_id(payload)
    }

    pub fn get_class(&self) -> RecordClass {
        match *self {
            Self::Record(header, _) => header.kind.into(),
            Self::Gap { .. } => RecordClass::Gap,
            Self::Refused(class, _) => class,
        }
    }

    pub fn append_to(&self, batch: &mut Vec<u8>) {
        let (header, payload) = match *self {
            Self::Record(header, payload) => (header, payload),
            Self::Refused(class, reason) => {
                return batch.extend([FIRST_REFUSAL_TAG + class as u8, reason as u8]);
            }
            Self::Gap { gap, replaces_late_request } => {
                batch.push(FIRST_GAP_TAG + u8::from(replaces_late_request));
                batch.extend(gap.timestamp.0.to_le_bytes());
                batch.extend(gap.slot.index().to_le_bytes());
                return batch.extend(gap.session.0);
            }
        };
        let (tag, call_slot, key) = match header.kind {
            CaptureKind::Inbound { session, call_slot } => (0, call_slot, session.0),
            CaptureKind::Call { parent } => (1, Slot::default(), parent.0),
            CaptureKind::ContextFreeCall => (2, Slot::default(), [0; 16]),
            CaptureKind::UncorrelatedCall => (3, Slot::default(), [0; 16]),
        };
        batch.push(tag);
        batch.extend(header.timestamp.0.to_le_bytes());
        batch.extend(header.id.0);
        batch.extend(header.slot.index().to_le_bytes());
        batch.extend(call_slot.index().to_le_bytes());
        batch.extend(key);
        batch.extend(header.clock_error_us.to_le_bytes());
        batch.extend((payload.len() as u32).to_le_bytes());
        batch.extend_from_slice(payload);
    }

    /// Removes the first item from `bytes`. Returns `None` if it is malformed.
    pub fn take(bytes: &mut &'a [u8]) -> Option<Self> {
        let [tag] = take(bytes)?;
        if let Some(flag @ (0 | 1)) = tag.checked_sub(FIRST_GAP_TAG) {
            let timestamp = Timestamp(u64::from_le_bytes(take(bytes)?));
            let gap =
                SessionGap { timestamp, slot: take_slot(bytes)?, session: SessionId(take(bytes)?) };
            return Some(Self::Gap { gap, replaces_late_request: flag == 1 });
        }
        if let Some(class_index) = tag.checked_sub(FIRST_REFUSAL_TAG) {
            let classes =
                [RecordClass::Inbound, RecordClass::Call, RecordClass::Broadcast, RecordClass::Gap];
            let [reason_index] = take(bytes)?;
            let reason = DropReason::ALL.get(usize::from(reason_index))?;
            return Some(Self::Refused(*classes.get(usize::from(class_index))?, *reason));
        }
        let (timestamp, id) =
            (Timestamp(u64::from_le_bytes(take(bytes)?)), CaptureId(take(bytes)?));
        let (slot, call_slot, key) = (take_slot(bytes)?, take_slot(bytes)?, take(bytes)?);
        let kind = match tag {
            0 => CaptureKind::Inbound { session: SessionId(key), call_slot },
            1 => CaptureKind::Call { parent: CaptureId(key) },
            2 => CaptureKind::ContextFreeCall,
            _ => CaptureKind::UncorrelatedCall,
        };
        let clock_error_us = u32::from_le_bytes(take(bytes)?);
        let length = u32::from_le_bytes(take(bytes)?) as usize;
        Some(Self::Record(
            RecordHeader { timestamp, clock_error_us, id, slot, kind },
            bytes.split_off(..length)?,
        ))
    }
}

/// Iterates over each item of `batch` and its encoded length, up to the first malformed one.
///
/// Each header is a cache miss whose address depends on the previous header. So after a small
/// record, the following bytes are loaded in sequence, which overlaps their misses.
pub(crate) fn decode_batch(mut batch: &[u8]) -> impl Iterator<Item = (BatchItem<'_>, usize)> {
    let mut unloaded_length = batch.len();
    std::iter::from_fn(move || {
        let length_before = batch.len();
        let item = BatchItem::take(&mut batch)?;
        let length = length_before - batch.len();
        if length <= MAX_PREFETCHED_RECORD_BYTES && batch.len() <= unloaded_length {
            unloaded_length = batch.len().saturating_sub(PREFETCH_BYTES);
            let lines = batch[..batch.len() - unloaded_length].iter().step_by(CACHE_LINE_BYTES);
            std::hint::black_box(lines.fold(0, |sum, byte| sum ^ byte));
        }
        Some((item, length))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_kind_and_refusal_survives_a_round_trip() {
        let kinds = [
            CaptureKind::Inbound { session: SessionId([3; 16]), call_slot: Slot::from_hash(4095) },
            CaptureKind::Call { parent: CaptureId([4; 16]) },
            CaptureKind::ContextFreeCall,
            CaptureKind::UncorrelatedCall,
        ];
        let (timestamp, id, slot) = (Timestamp(1 << 60), CaptureId([2; 16]), Slot::from_hash(300));
        let mut items = Vec::new();
        for kind in kinds {
            items.push(BatchItem::Record(
                RecordHeader { timestamp, clock_error_us: 70_000, id, slot, kind },
                b"payload",
            ));
            items.extend(
                DropReason::ALL.iter().map(|&reason| BatchItem::Refused(kind.into(), reason)),
            );
        }
        let gap = SessionGap { timestamp, slot, session: SessionId([5; 16]) };
        items.extend(
            [false, true]
                .map(|replaces_late_request| BatchItem::Gap { gap, replaces_late_request }),
        );
        items.push(BatchItem::Refused(RecordClass::Gap, DropReason::LogFull));
        let mut batch = Vec::new();
        items.iter().for_each(|item| item.append_to(&mut batch));
        assert!(decode_batch(&batch).map(|(item, _)| item).eq(items));
    }
}
