//! The partitioning of sessions into slots, and of slots into shards.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The number of slots that sessions hash to.
pub const SLOT_COUNT: u16 = 4096;

/// One of [`SLOT_COUNT`] hash buckets of sessions.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(try_from = "u16")]
pub struct Slot(u16);

impl Slot {
    /// Maps a uniform hash to a slot.
    pub fn from_hash(hash: u64) -> Self {
        Self((hash % u64::from(SLOT_COUNT)) as u16)
    }

    /// The slot's index, below [`SLOT_COUNT`].
    pub fn index(self) -> u16 {
        self.0
    }
}

impl TryFrom<u16> for Slot {
    type Error = String;

    fn try_from(index: u16) -> Result<Self, String> {
        if index < SLOT_COUNT {
            Ok(Self(index))
        } else {
            Err(format!("slot index {index} is not below {SLOT_COUNT}"))
        }
    }
}

/// The slots with an index in `start..end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SlotRange {
    /// The first slot index.
    pub start: u16,
    /// One past the last slot index.
    pub end: u16,
}

impl SlotRange {
    /// Every slot.
    pub const ALL: Self = Self { start: 0, end: SLOT_COUNT };

    /// Whether `slot` is in the range.
    pub fn contains(self, slot: Slot) -> bool {
        (self.start..self.end).contains(&slot.0)
    }

    /// The number of slots.
    pub fn slot_count(self) -> u16 {
        self.end.saturating_sub(self.start)
    }

    /// Returns the slots that are in both ranges.
    pub fn intersect(self, other: Self) -> Self {
        Self { start: self.start.max(other.start), end: self.end.min(other.end) }
    }

    /// Whether a slot is in both ranges.
    pub fn overlaps(self, other: Self) -> bool {
        self.intersect(other).slot_count() > 0
    }

    /// The first slot of a range that is not empty.
    pub fn first(self) -> Slot {
        Slot::from_hash(self.start.into())
    }

    /// Splits the range into `part_count` adjacent ranges whose lengths differ by at most 1.
    pub fn split(self, part_count: u16) -> impl Iterator<Item = Self> {
        (0..part_count).map(move |part_index| self.get_part(part_index, part_count))
    }

    fn get_part(self, part_index: u16, part_count: u16) -> Self {
        let length = u32::from(self.end - self.start);
        let get_boundary = |index: u16| {
            self.start + (length * u32::from(index)).div_ceil(part_count.into()) as u16
        };
        Self { start: get_boundary(part_index), end: get_boundary(part_index + 1) }
    }
}

impl From<Slot> for SlotRange {
    fn from(slot: Slot) -> Self {
        Self { start: slot.0, end: slot.0 + 1 }
    }
}

impl fmt::Display for SlotRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}..{}", self.start, self.end)
    }
}

/// The index of a log shard, which is one Raft group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ShardId(pub u16);

impl fmt::Display for ShardId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Maps equal, consecutive slot ranges to shards, as a [`SlotTable`](crate::SlotTable) does before
/// its first split.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardMap {
    /// The number of shards, from 1 to [`SLOT_COUNT`].
    pub shard_count: u16,
}

impl ShardMap {
    /// Returns the shard that stores `slot`.
    pub fn get_shard(self, slot: Slot) -> ShardId {
        ShardId((u32::from(slot.0) * u32::from(self.shard_count) / u32::from(SLOT_COUNT)) as u16)
    }

    /// Returns the slots that `shard` stores.
    pub fn get_slots(self, shard: ShardId) -> SlotRange {
        SlotRange::ALL.get_part(shard.0, self.shard_count)
    }

    /// Every shard, in order.
    pub fn shards(self) -> impl Iterator<Item = ShardId> {
        (0..self.shard_count).map(ShardId)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_slot_is_in_the_range_of_exactly_its_shard() {
        for shard_count in [1, 2, 3, 7, 8, 100] {
            let map = ShardMap { shard_count };
            for slot in (0..SLOT_COUNT).map(Slot) {
                let owners: Vec<_> =
                    map.shards().filter(|&shard| map.get_slots(shard).contains(slot)).collect();
                assert_eq!(owners, [map.get_shard(slot)]);
            }
        }
    }

    #[test]
    fn deserialization_rejects_a_slot_out_of_range() {
        assert_eq!(serde_json::from_str::<Slot>("4095").unwrap(), Slot(4095));
        assert!(serde_json::from_str::<Slot>("4096").is_err());
    }
}
