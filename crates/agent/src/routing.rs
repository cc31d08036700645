//! Decides the shards of one producer's records, and follows splits. See `journal/shard-splits.md`.
//!
//! A parent's queue may hold records that a split has moved. They are left out of its batches, and go
//! to the child's queue in the commit that removes their segment. The shard's sequence numbers
//! therefore count only the records that stay.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shadowtee_capture::{CaptureKind, ShardId, SlotTable, Split, Timestamp};
use shadowtee_log::{RecordPosition, iter_records};

use crate::outbox::Batch;

/// What has left one queue for the queues of its children.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Redirected {
    record_count: u64,
    inbound_count: u64,
    /// That of the last segment whose records were redirected.
    complete_through: Timestamp,
}

/// Its default is encoded as zero bytes only, which is how an outbox of version 1 is extended.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Routing {
    /// Has a split only once the outcome of every earlier append to its parent is known.
    pub table: SlotTable,
    /// By child, while its parent's queue has records from before the table had the split: the
    /// queue's sequence number after them.
    unrouted_ends: BTreeMap<ShardId, u64>,
    redirected: BTreeMap<ShardId, Redirected>,
    /// The highest `AppendReply::moved_drop_count` of each shard.
    pub moved_drop_counts: BTreeMap<ShardId, u64>,
}

/// The oldest segment of a queue, divided between its shard and others.
pub(crate) struct DividedSegment<'a> {
    /// The shard's sequence number after the records that stay.
    pub next_sequence: u64,
    /// The queue's sequence number after the segment.
    pub end_sequence: u64,
    /// Each record that goes to another queue. A call without a parent also stays.
    pub transfers: Vec<(ShardId, RecordPosition, &'a [u8])>,
    redirected: Redirected,
}

pub(crate) fn is_inbound(position: RecordPosition) -> bool {
    matches!(position.kind, Some(CaptureKind::Inbound { .. }))
}

impl Routing {
    pub fn new(table: SlotTable) -> Self {
        Self { table, ..Self::default() }
    }

    /// Routes new records by `split`. Its parent's queue has the sequence numbers `queued`.
    pub fn add_split(&mut self, split: Split, queued: std::ops::Range<u64>) -> bool {
        let is_new = self.table.add_split(split);
        if is_new && !queued.is_empty() {
            self.unrouted_ends.insert(split.child, queued.end);
        }
        is_new
    }

    /// Removes the splits of `parent` that are not in `kept_splits`, and those of their descendants.
    /// Returns the shards that they had added.
    pub fn remove_splits(&mut self, parent: ShardId, kept_splits: &[Split]) -> Vec<ShardId> {
        let (removed, kept): (Vec<Split>, _) = self.table.splits().iter().partition(|split| {
            let mut ancestry = self.table.iter_ancestry(split.child);
            ancestry.any(|it| it.parent == parent && !kept_splits.contains(it))
        });
        self.table = self.table.initial_map().into();
        kept.into_iter().for_each(|split| _ = self.table.add_split(split));
        for Split { child, .. } in &removed {
            self.unrouted_ends.remove(child);
            self.redirected.remove(child);
            self.moved_drop_counts.remove(child);
        }
        removed.into_iter().map(|split| split.child).collect()
    }

    /// Iterates over the shards that get a call without a parent at `timestamp`, in order.
    pub fn iter_broadcast_shards(&self, timestamp: Timestamp) -> impl Iterator<Item = ShardId> {
        let splits = self.table.splits().iter().filter(move |split| split.after < timestamp);
        self.table.initial_map().shards().chain(splits.map(|split| split.child))
    }

    /// Whether the queue of `shard` has records from before one of its splits was added.
    pub fn has_unrouted_records(&self, shard: ShardId) -> bool {
        self.table.iter_splits(shard).any(|split| self.unrouted_ends.contains_key(&split.child))
    }

    fn get_redirected(&self, shard: ShardId) -> Redirected {
        self.redirected.get(&shard).copied().unwrap_or_default()
    }

    /// Returns the shard to which a split has moved the record, if it is not `shard`.
    fn find_new_shard(&self, shard: ShardId, position: RecordPosition) -> Option<ShardId> {
        Some(self.table.get_shard(position.slot?, position.timestamp)).filter(|&new| new != shard)
    }

    /// Converts `batch` from the queue of `shard` to what the shard must receive.
    pub fn remove_moved_records(&self, shard: ShardId, batch: &mut Batch) {
        let Redirected { record_count, mut inbound_count, .. } = self.get_redirected(shard);
        if self.has_unrouted_records(shard) {
            let mut kept_records = Vec::with_capacity(batch.records.len());
            for (position, record) in iter_records(&batch.records) {
                match self.find_new_shard(shard, position) {
                    Some(_) => inbound_count += u64::from(is_inbound(position)),
                    None => kept_records.extend_from_slice(record),
                }
            }
            batch.records = kept_records;
        }
        batch.first_sequence -= record_count;
        batch.inbound_sequence = batch.inbound_sequence.saturating_sub(inbound_count);
    }

    /// Converts a sequence number of `shard` to that of its queue, if nothing in that is unrouted.
    pub fn get_queue_sequence(&self, shard: ShardId, sequence: u64) -> u64 {
        sequence.saturating_add(self.get_redirected(shard).record_count)
    }

    /// Divides `segment`, which is the oldest in the queue of `shard`.
    pub fn divide_segment<'a>(&self, shard: ShardId, segment: &'a Batch) -> DividedSegment<'a> {
        let lacks_segment = |child: ShardId| {
            let mut ancestry = self.table.iter_ancestry(child);
            let split = ancestry.find(|split| split.parent == shard);
            split.is_some_and(|split| self.unrouted_ends.contains_key(&split.child))
        };
        let (mut redirected, mut transfers) = (self.get_redirected(shard), Vec::new());
        let mut end_sequence = segment.first_sequence;
        for (position, record) in iter_records(&segment.records) {
            end_sequence += 1;
            if let Some(new_shard) = self.find_new_shard(shard, position) {
                redirected.record_count += 1;
                redirected.inbound_count += u64::from(is_inbound(position));
                transfers.push((new_shard, position, record));
            } else if position.slot.is_none() {
                let children = self.iter_broadcast_shards(position.timestamp);
                let children = children.filter(|&child| lacks_segment(child));
                transfers.extend(children.map(|child| (child, position, record)));
            }
        }
        redirected.complete_through =
            segment.complete_through.unwrap_or(redirected.complete_through);
        let next_sequence = end_sequence - redirected.record_count;
        DividedSegment { next_sequence, end_sequence, transfers, redirected }
    }

    /// Records that the segment has left the queue of `shard`.
    pub fn finish_segment(&mut self, shard: ShardId, segment: &DividedSegment) {
        self.redirected.insert(shard, segment.redirected);
        for split in self.table.iter_splits(shard) {
            if self.unrouted_ends.get(&split.child).is_some_and(|&end| end <= segment.end_sequence)
            {
                self.unrouted_ends.remove(&split.child);
            }
        }
    }

    /// Lowers `complete_through` while records of `shard` may still be in the queue of an ancestor.
    pub fn limit_complete_through(&self, shard: ShardId, complete_through: Timestamp) -> Timestamp {
        let ancestry = self.table.iter_ancestry(shard);
        let unrouted = ancestry.filter(|split| self.unrouted_ends.contains_key(&split.child));
        let limits = unrouted.map(|split| self.get_redirected(split.parent).complete_through);
        limits.fold(complete_through, Timestamp::min)
    }

    /// Converts the inbound requests that were ever in each queue to those that its shard receives.
    pub fn subtract_redirected(&self, mut inbound_counts: Vec<u64>) -> Vec<u64> {
        for (shard, redirected) in &self.redirected {
            inbound_counts[usize::from(shard.0)] -= redirected.inbound_count;
        }
        inbound_counts
    }

    /// Counts the drops in the ancestors of `shard` that may affect its sessions.
    pub fn count_inherited_drops(&self, shard: ShardId) -> u64 {
        let ancestry = self.table.iter_ancestry(shard);
        ancestry.filter_map(|split| self.moved_drop_counts.get(&split.parent)).sum()
    }
}
