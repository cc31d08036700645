//! The index's entry for one saved record, and the queries over rows.

use shadowtee_capture::{CaptureKind, Slot, SlotRange, Timestamp};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::batch::{BatchItem, RecordClass};
use crate::protocol::LookupKey;

pub(super) const ROW_SIZE: usize = 24;
const SLOT_MASK: u16 = 0x0fff;
const INBOUND_FLAG: u16 = 1 << 15;
/// The record is a call without a parent, which every reader of the shard gets.
const BROADCAST_FLAG: u16 = 1 << 14;

/// Where a record is stored, and what is needed to select it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Row {
    pub timestamp: Timestamp,
    /// Below 2^48.
    pub entry_index: u64,
    /// The record's byte offset in its entry.
    pub offset: u32,
    pub length: u32,
    slot_and_flags: u16,
}

impl Row {
    /// Returns the row and the key hash of `item`, unless it is a refusal.
    pub fn new(
        item: &BatchItem,
        entry_index: u64,
        offset: usize,
        length: usize,
    ) -> Option<(Self, u32)> {
        let (timestamp, slot) = item.get_position()?;
        let flags = match item.get_class() {
            RecordClass::Inbound => INBOUND_FLAG,
            RecordClass::Call | RecordClass::Gap => 0,
            RecordClass::Broadcast => BROADCAST_FLAG,
        };
        let (offset, length, slot_and_flags) = (offset as u32, length as u32, slot.index() | flags);
        let hash = LookupKey::get_hash(LookupKey::from_item(item));
        Some((Self { timestamp, entry_index, offset, length, slot_and_flags }, hash))
    }

    /// Returns the row's record or gap, or `None` if `entry` lacks it.
    pub fn decode_item(self, entry: &[u8]) -> Option<BatchItem<'_>> {
        let mut bytes = entry.get(self.offset as usize..)?.get(..self.length as usize)?;
        let item = BatchItem::take(&mut bytes)?;
        (item.get_position()?.0 == self.timestamp).then_some(item)
    }

    pub fn slot(self) -> Slot {
        Slot::from_hash((self.slot_and_flags & SLOT_MASK).into())
    }

    pub fn is_inbound(self) -> bool {
        self.slot_and_flags & INBOUND_FLAG != 0
    }

    pub fn is_inbound_in(self, slots: SlotRange) -> bool {
        self.is_inbound() && slots.contains(self.slot())
    }

    pub fn is_read_by(self, slots: SlotRange) -> bool {
        self.slot_and_flags & BROADCAST_FLAG != 0 || slots.contains(self.slot())
    }

    pub(super) fn encode(self) -> [u8; ROW_SIZE] {
        let words = [
            self.timestamp.0,
            self.entry_index << 16 | u64::from(self.slot_and_flags),
            u64::from(self.offset) << 32 | u64::from(self.length),
        ];
        let mut bytes = [0; ROW_SIZE];
        bytes.copy_from_slice(words.map(u64::to_le_bytes).as_flattened());
        bytes
    }

    pub(super) fn decode(bytes: &[u8; ROW_SIZE]) -> Self {
        let get_word = |index: usize| u64::from_le_bytes(bytes.as_chunks().0[index]);
        Self {
            timestamp: Timestamp(get_word(0)),
            entry_index: get_word(1) >> 16,
            slot_and_flags: get_word(1) as u16,
            offset: (get_word(2) >> 32) as u32,
            length: get_word(2) as u32,
        }
    }
}

impl LookupKey {
    /// Returns the key that finds `item`. An uncorrelated call has none.
    pub(crate) fn from_item(item: &BatchItem) -> Option<Self> {
        let header = match item {
            BatchItem::Record(header, _) => header,
            BatchItem::Gap { gap, .. } => return Some(Self::Session(gap.slot, gap.session)),
            BatchItem::Refused(..) => return None,
        };
        match header.kind {
            CaptureKind::Inbound { session, .. } => Some(Self::Session(header.slot, session)),
            CaptureKind::Call { parent } => Some(Self::Parent(header.slot, parent)),
            CaptureKind::ContextFreeCall => Some(Self::ContextFree),
            CaptureKind::UncorrelatedCall => None,
        }
    }

    pub(crate) fn get_slot(self) -> Option<Slot> {
        match self {
            Self::Session(slot, _) | Self::Parent(slot, _) => Some(slot),
            Self::ContextFree | Self::ContextFreeRoute(_) => None,
        }
    }

    /// The hash that the index stores. Matches are confirmed against the record's header.
    pub(crate) fn get_hash(key: Option<Self>) -> u32 {
        match key {
            Some(Self::Session(_, session)) => xxh3_64_with_seed(&session.0, 0) as u32,
            Some(Self::Parent(_, parent)) => xxh3_64_with_seed(&parent.0, 1) as u32,
            Some(Self::ContextFree | Self::ContextFreeRoute(_)) => 1,
            None => 0,
        }
    }
}

/// A set of key hashes that rejects most others with one bit test.
pub(crate) struct KeySet {
    sorted_hashes: Vec<u32>,
    filter: Box<[u64; 1024]>,
    /// The slots of the keys for context-free routes, which all have one hash.
    sorted_route_slots: Vec<u16>,
}

impl KeySet {
    pub fn new(keys: &[LookupKey]) -> Self {
        let mut sorted_hashes: Vec<_> =
            keys.iter().map(|&key| LookupKey::get_hash(Some(key))).collect();
        sorted_hashes.sort_unstable();
        sorted_hashes.dedup();
        let mut filter = Box::new([0; 1024]);
        for &hash in &sorted_hashes {
            filter[usize::from(hash as u16 / 64)] |= 1 << (hash % 64);
        }
        let route_slots = keys.iter().filter_map(|key| match key {
            LookupKey::ContextFreeRoute(slot) => Some(slot.index()),
            _ => None,
        });
        let mut sorted_route_slots = Vec::from_iter(route_slots);
        sorted_route_slots.sort_unstable();
        Self { sorted_hashes, filter, sorted_route_slots }
    }

    /// Whether a key names the context-free route with `slot`, or none names any route.
    pub fn admits_route(&self, slot: Slot) -> bool {
        let slots = &self.sorted_route_slots;
        slots.is_empty() || slots.binary_search(&slot.index()).is_ok()
    }

    pub fn contains(&self, hash: u32) -> bool {
        self.filter[usize::from(hash as u16 / 64)] & 1 << (hash % 64) != 0
            && self.sorted_hashes.binary_search(&hash).is_ok()
    }

    pub fn hashes(&self) -> &[u32] {
        &self.sorted_hashes
    }
}
