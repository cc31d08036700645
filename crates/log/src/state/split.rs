//! Moves half of a shard's slots to a new shard, from a timestamp on. See `journal/shard-splits.md`.
//!
//! The parent's state machine decides the timestamp, and forks the child's first state in the same
//! step. No stored record moves.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shadowtee_capture::{ProducerId, ShardId, SlotTable, Split, Timestamp};
use shadowtee_replication::Member;

use super::ShardState;
use crate::gap::LATE_GAP_MARGIN;
use crate::topology::{Topology, check_partition_count};
use crate::{PartitionId, ProducerStatus, TimeRange};

/// The steps of a split, in order. Each is idempotent.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum SplitStep {
    /// On the parent: log nodes start the group of the split that follows this topology's table.
    Plan(Topology, Vec<Member>),
    /// On the parent, once the child has a leader: its slots move after this timestamp at the earliest.
    Commit(ShardId, Timestamp),
    /// On the child: it continues from this snapshot.
    Activate(Bytes),
    /// On the parent: the child is active.
    Finish(ShardId),
}

/// Its default is encoded as zero bytes only, which is how earlier snapshots are extended.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct SplitState {
    /// As of the latest split in which the shard took part, and empty before the first.
    pub topology: Topology,
    /// The first snapshot of each child that may not be active yet.
    pub child_snapshots: BTreeMap<ShardId, Bytes>,
    /// The period of each partition that a split or a division began or ended.
    pub(super) partition_periods: BTreeMap<PartitionId, TimeRange>,
    /// Rises with each append that lost a request of a session which a child may continue.
    pub(super) moved_drop_counts: BTreeMap<ProducerId, u64>,
}

impl ShardState {
    pub fn slot_table(&self) -> &SlotTable {
        &self.splits.topology.table
    }

    /// Returns the split of this shard that is planned and not committed.
    pub fn get_planned_split(&self) -> Option<Split> {
        let Topology { table, members } = &self.splits.topology;
        let is_planned = members.contains_key(&ShardId(table.shard_count()));
        is_planned.then(|| table.plan_split()).flatten()
    }

    pub(super) fn apply_split_step(&mut self, step: SplitStep) -> Result<(), String> {
        match step {
            SplitStep::Plan(topology, members) => return self.plan_split(topology, members),
            SplitStep::Commit(child, after) => {
                if let Some(split) = self.get_planned_split().filter(|split| split.child == child) {
                    return self.commit_split(Split { after, ..split });
                }
            }
            SplitStep::Activate(snapshot) if self.timeline == 0 => {
                let state = Self::decode_snapshot(&snapshot).map_err(|error| error.to_string())?;
                *self = Self { applied_index: self.applied_index, ..state };
            }
            SplitStep::Activate(_) => {}
            SplitStep::Finish(child) => _ = self.splits.child_snapshots.remove(&child),
        }
        Ok(())
    }

    fn plan_split(&mut self, mut topology: Topology, members: Vec<Member>) -> Result<(), String> {
        let split = topology.table.plan_split().filter(|split| split.parent == self.shard);
        let split = split.ok_or("the slot table has no next split of this shard")?;
        if !self.splits.topology.members.contains_key(&split.child) {
            self.check_partition_counts(split)?;
            topology.members.insert(split.child, members);
            self.splits.topology = topology;
        }
        Ok(())
    }

    fn check_partition_counts(&self, split: Split) -> Result<(), String> {
        self.runs.keys().try_for_each(|&run| {
            check_partition_count(split.slots, self.list_current_partitions(run).len())
                .map_err(|reason| format!("delete run {run} first: its {reason}"))
        })
    }

    /// Returns the first split of this shard in `table` that the state lacks, if it can still be
    /// committed at its timestamp.
    pub fn find_lost_split(&self, table: &SlotTable) -> Option<Split> {
        let later_splits = table.splits().strip_prefix(self.slot_table().splits())?;
        let split = *later_splits.iter().find(|split| split.parent == self.shard)?;
        (self.timeline > 0 && self.get_accepted_through() < split.after).then_some(split)
    }

    /// No record or gap that the shard has accepted is after this timestamp.
    fn get_accepted_through(&self) -> Timestamp {
        self.newest.max(self.closed + LATE_GAP_MARGIN)
    }

    fn commit_split(&mut self, split: Split) -> Result<(), String> {
        self.check_partition_counts(split)?;
        let ownerships = self.slot_table().list_ownerships(self.shard);
        let period_start = ownerships[ownerships.len() - 1].after;
        let latest = self.get_accepted_through().max(period_start);
        let split = Split { after: split.after.max(Timestamp(latest.0 + 1)), ..split };
        self.splits.topology.table.add_split(split);
        let mut child = self.fork_child(split.child);
        self.split_runs(split, &mut child);
        self.splits.child_snapshots.insert(split.child, child.encode_snapshot());
        Ok(())
    }

    /// The child inherits the producers, so it waits for those that do not know of it yet.
    fn fork_child(&self, child: ShardId) -> Self {
        let producers = self.producers.iter().filter(|(_, producer)| !producer.report.is_final);
        let producers = producers.map(|(&id, producer)| {
            let (next_sequence, inbound_sequence, inbound, calls) = Default::default();
            (
                id,
                ProducerStatus {
                    next_sequence,
                    inbound_sequence,
                    inbound,
                    calls,
                    ..producer.clone()
                },
            )
        });
        Self {
            timeline: self.timeline,
            first_timeline: self.first_timeline,
            now: self.now,
            closed: self.closed,
            closing_window: self.closing_window.clone(),
            // The child has nothing this old, and must not keep dictionaries or snapshots for it.
            purged_through: self.closed,
            active_fingerprint: self.active_fingerprint,
            producers: producers.collect(),
            flow: self.flow.clone(),
            retired: self.retired.clone(),
            retired_ids: self.retired_ids.clone(),
            fingerprint_periods: self.fingerprint_periods.clone(),
            gaps: self.gaps.clone(),
            deleted_runs: self.deleted_runs.clone(),
            activity: self.activity.clone(),
            drop_history: self.drop_history.fork_child(),
            splits: SplitState { topology: self.splits.topology.clone(), ..SplitState::default() },
            ..Self::new(child)
        }
    }
}
