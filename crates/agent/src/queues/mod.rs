//! One producer's queues as its shards see them: the outbox, and the routing that is committed with it.

#[cfg(test)]
mod tests;

use std::ops::DerefMut;

use shadowtee_capture::{
    CaptureKind, DropReason, MonotonicTime, ShardId, ShardMap, Split, Timestamp,
};
use shadowtee_log::{RecordPosition, Stamp, iter_records};

use crate::encoder::EncodeError;
use crate::outbox::{Batch, Outbox};
use crate::report::Accounts;
use crate::routing::{Routing, is_inbound};

pub(crate) const FULL_QUEUE_ERROR: EncodeError =
    EncodeError { reason: DropReason::LogUnavailable, route: None };

/// The effect of a shard's reply on its queue.
#[derive(Default)]
pub(crate) struct Acknowledgement {
    /// When the oldest removed record was queued.
    pub oldest_enqueued_at: Option<MonotonicTime>,
    /// Whether records left for other queues, so that the last report is outdated.
    pub has_redirected: bool,
}

impl<Region: DerefMut<Target = [u8]>> Outbox<Region, Accounts> {
    /// Returns whether the committed queues belong to a cluster that was created with `shard_map`.
    pub fn check_shard_map(&mut self, shard_map: ShardMap) -> bool {
        let routing = &mut self.state.routing;
        if routing.table.shard_count() > 0 {
            return routing.table.initial_map() == shard_map;
        }
        // The outbox is new, or has version 1.
        *routing = Routing::new(shard_map.into());
        self.get_inbound_counts().len() == usize::from(shard_map.shard_count)
    }

    /// Stages `record` for each of its shards. Returns false if the first of them has no room.
    pub fn stage_record(&mut self, position: RecordPosition, record: &[u8]) -> bool {
        let routing = &self.state.routing;
        if let Some(slot) = position.slot {
            let shard = routing.table.get_shard(slot, position.timestamp);
            return self.stage_for_shard(shard, position, record);
        }
        // A call that goes to every shard is counted by its fate in shard 0.
        let shards: Vec<_> = routing.iter_broadcast_shards(position.timestamp).collect();
        let results: Vec<_> =
            shards.iter().map(|&it| self.stage_for_shard(it, position, record)).collect();
        results[0]
    }

    fn stage_for_shard(&mut self, shard: ShardId, position: RecordPosition, record: &[u8]) -> bool {
        let is_staged = self.stage(shard.0.into(), record, is_inbound(position));
        if !is_staged && position.kind.is_none() {
            self.count_untraced_drop(shard);
        }
        is_staged
    }

    fn count_untraced_drop(&mut self, shard: ShardId) {
        *self.state.untraced_drop_counts.entry(shard.0.into()).or_default() += 1;
    }

    /// Returns the drops of `shard` that have no gap, without those of the tee.
    pub fn count_untraced_drops(&self, shard: ShardId) -> u64 {
        let own_count = self.state.untraced_drop_counts.get(&shard.0.into());
        own_count.unwrap_or(&0) + self.state.routing.count_inherited_drops(shard)
    }

    /// Queues the staged records. Every request that the tee had finished by `complete_through` must
    /// have been staged.
    pub fn enqueue_records(
        &mut self,
        stamp: Stamp,
        now: MonotonicTime,
        complete_through: Timestamp,
    ) {
        self.enqueue_staged(stamp, now, |accounts, shard_index| {
            accounts.routing.limit_complete_through(ShardId(shard_index as u16), complete_through)
        });
    }

    /// Returns the next batch of `shard`. Its `complete_through` is set.
    pub fn build_batch(
        &self,
        shard: ShardId,
        max_bytes: usize,
        complete_through: Timestamp,
    ) -> Batch {
        let (routing, mut batch) =
            (&self.state.routing, self.read_batch(shard.0.into(), max_bytes));
        routing.remove_moved_records(shard, &mut batch);
        batch
            .complete_through
            .get_or_insert(routing.limit_complete_through(shard, complete_through));
        batch
    }

    /// Returns the number of inbound requests that each shard has received or will, by shard index.
    pub fn count_enqueued_requests(&self) -> Vec<u64> {
        self.state.routing.subtract_redirected(self.get_inbound_counts())
    }

    /// Routes by `split` from now on, and commits. Its parent must have settled none of the records
    /// in its queue, and must not settle any that were sent before. Returns whether it is new.
    pub fn add_split(&mut self, split: Split) -> bool {
        let queued = self.get_sequences(split.parent.0.into());
        if !self.state.routing.add_split(split, queued) {
            return false;
        }
        self.add_queues(usize::from(split.child.0) + 1);
        // The child has inherited the parent's count, and reacts only to a higher one.
        let counts = &mut self.state.untraced_drop_counts;
        if let Some(&count) = counts.get(&split.parent.0.into()) {
            counts.insert(split.child.0.into(), count);
        }
        self.commit();
        true
    }

    /// Undoes the splits of `parent` that are not in `kept_splits`, and commits. The queued records of
    /// the removed shards go to `parent`, and the requests that they had settled count as `log_lost`.
    pub fn remove_splits(&mut self, parent: ShardId, kept_splits: &[Split], now: MonotonicTime) {
        let enqueued_counts = self.count_enqueued_requests();
        let removed_shards = self.state.routing.remove_splits(parent, kept_splits);
        let shard_indexes = removed_shards.iter().map(|shard| usize::from(shard.0));
        for shard_index in shard_indexes.clone() {
            let mut lost_count = enqueued_counts[shard_index];
            while self.get_queued_bytes(shard_index) > 0 {
                let batch = self.read_batch(shard_index, 0);
                let mut end_sequence = batch.first_sequence;
                for (position, record) in iter_records(&batch.records) {
                    end_sequence += 1;
                    lost_count -= u64::from(is_inbound(position));
                    // `parent` has its own copy of a call without a slot.
                    if position.slot.is_some() {
                        self.redirect_record(parent, position, record);
                    }
                }
                self.enqueue_records(batch.stamp, now, Timestamp(0));
                self.acknowledge(shard_index, end_sequence);
            }
            if lost_count > 0 {
                self.state.count_lost_requests(lost_count);
                self.count_untraced_drop(parent);
            }
            self.state.untraced_drop_counts.remove(&shard_index);
        }
        let last_shard = self.state.routing.table.shards().last().unwrap_or(parent);
        self.remove_queues(shard_indexes, usize::from(last_shard.0) + 1);
        self.commit();
    }

    /// Removes the records that `shard` has settled before its `next_sequence`, and commits.
    pub fn settle_records(
        &mut self,
        shard: ShardId,
        next_sequence: u64,
        now: MonotonicTime,
    ) -> Acknowledgement {
        let (shard_index, mut result) = (usize::from(shard.0), Acknowledgement::default());
        while self.state.routing.has_unrouted_records(shard) {
            let batch = self.read_batch(shard_index, 0);
            let segment = self.state.routing.divide_segment(shard, &batch);
            if segment.next_sequence > next_sequence {
                return result;
            }
            for &(new_shard, position, record) in &segment.transfers {
                self.redirect_record(new_shard, position, record);
            }
            self.enqueue_records(batch.stamp, now, batch.complete_through.unwrap_or_default());
            let enqueued_at = self.acknowledge(shard_index, segment.end_sequence);
            self.state.routing.finish_segment(shard, &segment);
            self.commit();
            result.oldest_enqueued_at = result.oldest_enqueued_at.or(enqueued_at);
            result.has_redirected = true;
        }
        let end_sequence = self.state.routing.get_queue_sequence(shard, next_sequence);
        if let Some(enqueued_at) = self.acknowledge(shard_index, end_sequence) {
            self.commit();
            result.oldest_enqueued_at.get_or_insert(enqueued_at);
        }
        result
    }

    fn redirect_record(&mut self, shard: ShardId, position: RecordPosition, record: &[u8]) {
        match (self.stage_for_shard(shard, position, record), position.kind) {
            (false, Some(CaptureKind::Inbound { .. })) => {
                self.state.count_drop(true, FULL_QUEUE_ERROR);
                self.count_untraced_drop(shard);
            }
            (false, Some(CaptureKind::Call { .. })) => {
                self.state.count_drop(false, FULL_QUEUE_ERROR)
            }
            _ => {}
        }
    }
}
