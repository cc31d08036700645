//! The slot table, and where the shards that splits added were formed.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shadowtee_capture::{ShardId, SlotRange, SlotTable};
use shadowtee_replication::Member;

/// Everything in it is committed by some shard and changes only by a restore, so copies can be merged
/// in any order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Topology {
    pub table: SlotTable,
    /// The first replicas of each added shard. A shard that `table` lacks is only planned.
    pub members: BTreeMap<ShardId, Vec<Member>>,
}

impl Topology {
    pub fn includes(&self, other: &Self) -> bool {
        self.table.splits().len() >= other.table.splits().len()
            && self.members.len() >= other.members.len()
    }

    /// Iterates over the shards of `table`, and then the planned ones.
    pub fn iter_replicated_shards(&self) -> impl Iterator<Item = ShardId> {
        self.table.initial_map().shards().chain(self.members.keys().copied())
    }

    /// Removes the added shard `first_shard` and all later ones.
    pub fn remove_shards_from(&mut self, first_shard: ShardId) {
        let mut table = SlotTable::from(self.table.initial_map());
        let kept_splits = self.table.splits().iter().filter(|split| split.child < first_shard);
        kept_splits.for_each(|&split| _ = table.add_split(split));
        self.table = table;
        self.members.split_off(&first_shard);
    }

    pub fn merge(&mut self, other: &Self) {
        other.table.splits().iter().for_each(|&split| _ = self.table.add_split(split));
        self.members.extend(other.members.clone());
    }
}

/// Fails unless a shard that a split left with `slots` can have `partition_count` partitions.
///
/// A partition is identified by its slots, so those after a split must differ from those before it.
pub fn check_partition_count(slots: SlotRange, partition_count: usize) -> Result<(), String> {
    let max_count = usize::from(slots.slot_count() / 2);
    if partition_count <= max_count {
        return Ok(());
    }
    Err(format!(
        "replay.sandboxes_per_shard is {partition_count}, and the limit for a split shard with the \
         slots {slots} is {max_count}"
    ))
}
