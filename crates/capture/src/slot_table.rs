//! Which shard stores a slot at which time. See `journal/shard-splits.md`.

use serde::{Deserialize, Serialize};

use crate::{ShardId, ShardMap, Slot, SlotRange, Timestamp};

/// A shard with fewer slots than twice this is not split.
const MIN_SLOT_COUNT: u16 = 16;

/// `child` stores the records of `slots` with a timestamp after `after`. `parent` keeps the earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Split {
    /// The shard that had `slots`, which are the upper half of its range.
    pub parent: ShardId,
    /// The shard that the split added. Its index is higher than that of every earlier shard.
    pub child: ShardId,
    /// The slots that moved.
    pub slots: SlotRange,
    /// The last timestamp that `parent` stores for `slots`.
    pub after: Timestamp,
}

impl Split {
    /// Whether the split takes the record of `slot` at `timestamp` from its parent.
    pub fn moves(&self, slot: Slot, timestamp: Timestamp) -> bool {
        self.slots.contains(slot) && timestamp > self.after
    }
}

/// `shard` stores the records of exactly `slots` with `after < timestamp <= through`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ownership {
    /// The shard.
    pub shard: ShardId,
    /// Its slots in this period.
    pub slots: SlotRange,
    /// 0, or the time of the split that began the period.
    pub after: Timestamp,
    /// The time of the shard's next split, or [`Timestamp::MAX`].
    pub through: Timestamp,
}

/// The shards with which a cluster was created, and the splits since. Splits are only ever added,
/// so an outdated table is correct up to the first split that it lacks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotTable {
    /// The name makes the JSON of a [`ShardMap`] a valid table.
    #[serde(rename = "shard_count")]
    initial_shard_count: u16,
    /// Ordered by child, and therefore by time along each line of descent.
    #[serde(default)]
    splits: Vec<Split>,
}

impl From<ShardMap> for SlotTable {
    fn from(map: ShardMap) -> Self {
        Self { initial_shard_count: map.shard_count, splits: Vec::new() }
    }
}

impl SlotTable {
    /// The mapping before the first split.
    pub fn initial_map(&self) -> ShardMap {
        ShardMap { shard_count: self.initial_shard_count }
    }

    /// Every split, oldest first. Their number is the table's version.
    pub fn splits(&self) -> &[Split] {
        &self.splits
    }

    /// The number of shards.
    pub fn shard_count(&self) -> u16 {
        self.initial_shard_count + self.splits.len() as u16
    }

    /// Every shard, in order.
    pub fn shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        let children: Vec<_> = self.splits.iter().map(|split| split.child).collect();
        self.initial_map().shards().chain(children)
    }

    /// Adds `split`, unless the table has its child. Returns whether it did.
    pub fn add_split(&mut self, split: Split) -> bool {
        let result = self.splits.binary_search_by_key(&split.child, |known| known.child);
        result.map_err(|index| self.splits.insert(index, split)).is_err()
    }

    /// Returns the shard that stores the record of `slot` at `timestamp`.
    pub fn get_shard(&self, slot: Slot, timestamp: Timestamp) -> ShardId {
        let last_move = self.splits.iter().rfind(|split| split.moves(slot, timestamp));
        last_move.map_or_else(|| self.initial_map().get_shard(slot), |split| split.child)
    }

    /// Returns the split that added `shard`.
    pub fn get_origin(&self, shard: ShardId) -> Option<&Split> {
        self.splits.iter().find(|split| split.child == shard)
    }

    /// Iterates over the splits of `parent`, oldest first.
    pub fn iter_splits(&self, parent: ShardId) -> impl Iterator<Item = &Split> {
        self.splits.iter().filter(move |split| split.parent == parent)
    }

    /// Iterates over the split that added `shard`, the one that added its parent, and so on.
    pub fn iter_ancestry(&self, shard: ShardId) -> impl Iterator<Item = &Split> {
        std::iter::successors(self.get_origin(shard), |split| self.get_origin(split.parent))
    }

    /// Returns the time of the latest split of `parent`, or 0.
    pub fn get_last_split_time(&self, parent: ShardId) -> Timestamp {
        self.iter_splits(parent).last().map_or(Timestamp(0), |split| split.after)
    }

    /// Returns the periods of `shard`, oldest first. There is at least one.
    pub fn list_ownerships(&self, shard: ShardId) -> Vec<Ownership> {
        let (slots, after) = match self.get_origin(shard) {
            Some(origin) => (origin.slots, origin.after),
            None => (self.initial_map().get_slots(shard), Timestamp(0)),
        };
        let mut current = Ownership { shard, slots, after, through: Timestamp::MAX };
        let mut ownerships = Vec::new();
        for split in self.iter_splits(shard) {
            ownerships.push(Ownership { through: split.after, ..current });
            (current.slots.end, current.after) = (split.slots.start, split.after);
        }
        ownerships.push(current);
        ownerships
    }

    /// Iterates over the periods of all shards. They cover each slot and timestamp once.
    pub fn iter_ownerships(&self) -> impl Iterator<Item = Ownership> {
        self.shards().flat_map(|shard| self.list_ownerships(shard))
    }

    /// Iterates over the latest period of each shard.
    pub fn iter_current_ownerships(&self) -> impl Iterator<Item = Ownership> {
        self.iter_ownerships().filter(|ownership| ownership.through == Timestamp::MAX)
    }

    /// Returns the split that follows this table, without its time: that of the first shard with
    /// the most slots. Returns `None` if that shard has too few.
    pub fn plan_split(&self) -> Option<Split> {
        let widest = (self.iter_current_ownerships())
            .min_by_key(|ownership| std::cmp::Reverse(ownership.slots.slot_count()))?;
        let slots = widest.slots.split(2).last()?;
        let (parent, child) = (widest.shard, ShardId(self.shard_count()));
        let split = Split { parent, child, slots, after: Timestamp(0) };
        (slots.slot_count() >= MIN_SLOT_COUNT).then_some(split)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SLOT_COUNT;

    fn build_table(initial_count: u16, shard_count: u16) -> SlotTable {
        let mut table = SlotTable::from(ShardMap { shard_count: initial_count });
        while table.shard_count() < shard_count {
            let after = Timestamp(10 * u64::from(table.shard_count()));
            assert!(table.add_split(Split { after, ..table.plan_split().unwrap() }));
        }
        table
    }

    #[test]
    fn each_slot_and_timestamp_is_in_exactly_one_ownership() {
        for (initial_count, shard_count) in [(1, 1), (1, 8), (3, 7)] {
            let table = build_table(initial_count, shard_count);
            let ownerships: Vec<_> = table.iter_ownerships().collect();
            for slot in (0..SLOT_COUNT).map(|index| Slot::from_hash(index.into())) {
                for timestamp in (1..=9).flat_map(|tens| [tens * 10, tens * 10 + 1]).map(Timestamp)
                {
                    let owners = ownerships.iter().filter(|it| {
                        it.slots.contains(slot) && it.after < timestamp && timestamp <= it.through
                    });
                    assert!(owners.map(|it| it.shard).eq([table.get_shard(slot, timestamp)]));
                }
            }
        }
    }

    #[test]
    fn a_doubling_halves_every_shard_until_the_limit() {
        let table = build_table(2, 4);
        assert!(table.iter_current_ownerships().map(|it| it.slots.slot_count()).eq([1024; 4]));
        assert_eq!(build_table(2, 256).plan_split(), None);
    }

    #[test]
    fn the_json_of_a_shard_map_is_a_table_without_splits() {
        let json = serde_json::to_string(&ShardMap { shard_count: 3 }).unwrap();
        assert_eq!(serde_json::from_str::<SlotTable>(&json).unwrap(), build_table(3, 3));
    }
}
