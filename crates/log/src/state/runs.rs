//! Runs: cursors, epochs, outcomes, and the effect of retention on them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shadowtee_capture::{DropCounts, DropReason, Epoch, RunId, SlotRange, Split, Timestamp};
use shadowtee_verdict::RunSummary;

use super::ShardState;
use crate::command::{Purge, PurgedRanges};
use crate::protocol::{EncodedCommit, Management};
use crate::topology::check_partition_count;
use crate::{
    CommitOutcome, MIN_DIVIDED_SLOT_COUNT, PartitionId, PartitionState, PartitionStatus, RunStatus,
    TimeRange,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Run {
    start: Timestamp,
    end: Option<Timestamp>,
    partitions: BTreeMap<SlotRange, Partition>,
    /// The run's inbound captures that retention purged while the run was open, and the tiered ones
    /// through `ShardState::counted_through`.
    pub(super) counted_saved: u64,
    compared_count: u64,
    dropped: DropCounts,
    pub summary: RunSummary,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Partition {
    epoch: Epoch,
    cursor: Timestamp,
    /// Recognizes a retry.
    last_commit: Option<(Epoch, TimeRange)>,
}

impl Run {
    fn new(start: Timestamp, end: Option<Timestamp>) -> Self {
        Self {
            start,
            end,
            partitions: BTreeMap::new(),
            counted_saved: 0,
            compared_count: 0,
            dropped: DropCounts::default(),
            summary: RunSummary::default(),
        }
    }

    pub(super) fn get_range(&self) -> TimeRange {
        TimeRange { after: self.start, through: self.end.unwrap_or(Timestamp::MAX) }
    }
}

impl PartitionState {
    /// Returns the timestamps after `after`, through the partition's end.
    pub(crate) fn get_range_after(&self, after: Timestamp) -> TimeRange {
        TimeRange { after, through: self.end.unwrap_or(Timestamp::MAX) }
    }
}

impl ShardState {
    pub fn get_partition(&self, id: PartitionId) -> Option<PartitionState> {
        let run = self.runs.get(&id.run)?;
        let Partition { epoch, cursor, .. } = *run.partitions.get(&id.slots)?;
        let end = Some(self.get_partition_range(id).through).filter(|&end| end < Timestamp::MAX);
        Some(PartitionState { epoch, cursor, end: end.or(run.end).map(|end| end.max(cursor)) })
    }

    fn get_period(&self, id: PartitionId) -> TimeRange {
        self.splits.partition_periods.get(&id).copied().unwrap_or(TimeRange::ALL)
    }

    /// Returns the timestamps of the open run `id.run` that are in the period of the partition.
    fn get_partition_range(&self, id: PartitionId) -> TimeRange {
        self.get_period(id).intersect(self.runs[&id.run].get_range())
    }

    /// Iterates over the partitions of the open `run`, each with the timestamp after which it starts.
    fn iter_partitions(
        &self,
        run: RunId,
    ) -> impl Iterator<Item = (PartitionId, Timestamp, PartitionState)> {
        self.runs[&run].partitions.keys().filter_map(move |&slots| {
            let id = PartitionId { run, slots };
            Some((id, self.get_partition_range(id).after, self.get_partition(id)?))
        })
    }

    /// Returns the status of the open run `id` without the retained captures, which only the index
    /// can count: `saved` is `Run::counted_saved`, and `pending` is 0.
    pub fn get_partial_run_status(&self, id: RunId) -> RunStatus {
        let run = &self.runs[&id];
        let partitions = self.iter_partitions(id).map(|(id, start, state)| PartitionStatus {
            slots: id.slots,
            state,
            pending: 0,
            period: self.get_period(id),
            start,
        });
        RunStatus {
            start: run.start,
            end: run.end,
            saved: run.counted_saved,
            compared: run.compared_count,
            dropped: run.dropped.clone(),
            partitions: partitions.collect(),
        }
    }

    pub(super) fn apply_management(&mut self, change: Management) -> Result<(), String> {
        match change {
            Management::ActivateFingerprint(new) => self.activate_fingerprint(new),
            Management::RecordKillSwitch(version) => self.disabled_version = version,
            Management::OpenRun { run, start, end, partitions } => {
                self.open_run(run, start, end, &partitions)?;
            }
            Management::RaiseEpoch(id, epoch) => {
                let run = self.runs.get_mut(&id.run);
                match run.and_then(|run| run.partitions.get_mut(&id.slots)) {
                    Some(partition) => partition.epoch = partition.epoch.max(epoch),
                    None if self.deleted_runs.contains(&id.run) => {}
                    None => return Err(format!("run {} has no partition {}", id.run, id.slots)),
                }
            }
            Management::DividePartitions { run, partition_count, factor } => {
                self.divide_partitions(run, partition_count, factor)?;
            }
            Management::SetRunEnd(id, end) => match self.runs.get_mut(&id) {
                Some(run) => run.end = Some(run.end.map_or(end, |current| current.min(end))),
                None if self.deleted_runs.contains(&id) => {}
                None => return Err(format!("run {id} is not open")),
            },
            Management::DeleteRun(id) => {
                self.runs.remove(&id);
                self.splits.partition_periods.retain(|partition, _| partition.run != id);
                self.counted_through.retain(|partition, _| partition.run != id);
                self.purged_run_starts.remove(&id);
                self.deleted_runs.insert(id);
            }
        }
        Ok(())
    }

    fn open_run(
        &mut self,
        id: RunId,
        start: Timestamp,
        end: Option<Timestamp>,
        partitions: &[SlotRange],
    ) -> Result<(), String> {
        if let Some(run) = self.runs.get(&id).filter(|run| run.start != start) {
            return Err(format!("run {id} is already open with start {}, not {start}", run.start));
        }
        if self.runs.contains_key(&id) || self.deleted_runs.contains(&id) {
            return Ok(());
        }
        let table = self.slot_table();
        if table.splits().iter().all(|split| ![split.parent, split.child].contains(&self.shard)) {
            self.runs.insert(id, Run::new(start, end));
            self.add_partitions(id, partitions.iter().copied(), TimeRange::ALL);
            return Ok(());
        }
        let ownerships = table.list_ownerships(self.shard);
        check_partition_count(ownerships[ownerships.len() - 1].slots, partitions.len())?;
        self.runs.insert(id, Run::new(start, end));
        for ownership in ownerships {
            self.add_partitions(
                id,
                ownership.slots.split(partitions.len() as u16),
                ownership.into(),
            );
        }
        Ok(())
    }

    fn add_partitions(
        &mut self,
        run: RunId,
        partitions: impl Iterator<Item = SlotRange>,
        period: TimeRange,
    ) {
        for slots in partitions {
            let id = PartitionId { run, slots };
            if period != TimeRange::ALL {
                self.splits.partition_periods.insert(id, period);
            }
            let range = self.get_partition_range(id);
            let cursor = self.purged_through.min(range.through).max(range.after);
            if cursor > range.after {
                self.purged_run_starts.insert(run, self.purged_through);
            }
            let partition = Partition { epoch: Epoch(0), cursor, last_commit: None };
            self.runs.entry(run).and_modify(|run| _ = run.partitions.insert(slots, partition));
        }
    }

    /// Returns the partitions of `run` that no split has ended, ordered by slot.
    pub(super) fn list_current_partitions(&self, run: RunId) -> Vec<PartitionId> {
        let ids = self.iter_partitions(run).map(|(id, ..)| id);
        ids.filter(|&id| self.get_period(id).through == Timestamp::MAX).collect()
    }

    /// All current partitions are divided, so that those of a later split are narrower than every earlier one.
    fn divide_partitions(
        &mut self,
        run: RunId,
        partition_count: u16,
        factor: u16,
    ) -> Result<(), String> {
        let is_open = self.runs.contains_key(&run);
        let ids = if is_open { self.list_current_partitions(run) } else { Vec::new() };
        if ids.len() != usize::from(partition_count) {
            return Ok(());
        }
        let max_factor = ids.iter().map(|id| id.slots.slot_count() / MIN_DIVIDED_SLOT_COUNT).min();
        let max_factor = max_factor.unwrap_or(0);
        if !(2..=max_factor).contains(&factor) {
            return Err(format!("factor is {factor}, and must be from 2 to {max_factor}"));
        }
        for id in ids {
            let cursor = self.runs[&run].partitions[&id.slots].cursor;
            let ended_period = TimeRange { through: cursor, ..self.get_period(id) };
            self.splits.partition_periods.insert(id, ended_period);
            let period = TimeRange { after: cursor, ..TimeRange::ALL };
            self.add_partitions(run, id.slots.split(factor), period);
        }
        Ok(())
    }

    /// Ends every partition at `split`, and begins as many in this shard and in `child`.
    pub(super) fn split_runs(&mut self, split: Split, child: &mut Self) {
        let period = TimeRange { after: split.after, ..TimeRange::ALL };
        for run in Vec::from_iter(self.runs.keys().copied()) {
            let ended_ids = self.list_current_partitions(run);
            for &id in &ended_ids {
                let ended_period = TimeRange { through: split.after, ..self.get_period(id) };
                self.splits.partition_periods.insert(id, ended_period);
            }
            let kept_slots = SlotRange { start: ended_ids[0].slots.start, end: split.slots.start };
            self.add_partitions(run, kept_slots.split(ended_ids.len() as u16), period);
            child.runs.insert(run, Run::new(self.runs[&run].start, self.runs[&run].end));
            child.add_partitions(run, split.slots.split(ended_ids.len() as u16), period);
        }
    }

    pub(super) fn apply_commit(&mut self, commit: &EncodedCommit) -> Result<CommitOutcome, String> {
        let result = self.try_commit(commit);
        if result != Ok(None) {
            self.exclusions.insert(self.applied_index, super::Exclusion::default());
        }
        Ok(result?.unwrap_or(CommitOutcome::Committed))
    }

    /// Returns `None` if it applied `commit`, and otherwise the answer to the worker.
    fn try_commit(&mut self, commit: &EncodedCommit) -> Result<Option<CommitOutcome>, String> {
        let end = self.get_partition(commit.partition).and_then(|state| state.end);
        let Some(run) = self.runs.get_mut(&commit.partition.run) else {
            return Ok(Some(CommitOutcome::UnknownPartition));
        };
        let Some(partition) = run.partitions.get_mut(&commit.partition.slots) else {
            return Ok(Some(CommitOutcome::UnknownPartition));
        };
        let TimeRange { after, through } = commit.range;
        if partition.last_commit == Some((commit.epoch, commit.range)) {
            return Ok(Some(CommitOutcome::Committed));
        }
        if commit.epoch < partition.epoch {
            return Ok(Some(CommitOutcome::Fenced(partition.epoch)));
        }
        if after != partition.cursor {
            return Ok(Some(CommitOutcome::CursorMismatch(partition.cursor)));
        }
        if let Some(end) = end.filter(|&end| through > end) {
            return Ok(Some(CommitOutcome::PastEnd(end)));
        }
        if through <= after || through > self.closed {
            return Err(format!(
                "cursor {through} must be after previous_cursor {after}, and not after the closed \
                 timestamp {}",
                self.closed
            ));
        }
        let last_commit = Some((commit.epoch, commit.range));
        *partition = Partition { epoch: commit.epoch, cursor: through, last_commit };
        run.compared_count += commit.verdict_count;
        run.dropped.merge(&commit.drops);
        run.summary.merge(&commit.summary);
        Ok(None)
    }

    /// Returns each partition, with the timestamp after which its run has not counted its captures.
    pub(super) fn list_partitions(
        &self,
    ) -> impl Iterator<Item = (PartitionId, Timestamp, PartitionState)> {
        let partitions = self.runs.keys().flat_map(|&run| self.iter_partitions(run));
        partitions.map(|(id, start, state)| {
            (id, self.counted_through.get(&id).copied().unwrap_or(start), state)
        })
    }

    /// Returns what a purge through `through` would remove from each partition that it affects.
    pub fn get_purged_ranges(&self, through: Timestamp) -> Vec<PurgedRanges> {
        let purged = TimeRange { after: self.purged_through, through };
        let mut ranges = Vec::new();
        for (partition, counted_through, state) in self.list_partitions() {
            let saved = state.get_range_after(counted_through).intersect(purged);
            if !saved.is_empty() {
                // The same for every cursor past the purge, so such commits do not conflict.
                let after = state.cursor.clamp(saved.after, saved.through);
                ranges.push(PurgedRanges {
                    partition,
                    saved,
                    pending: TimeRange { after, ..saved },
                });
            }
        }
        ranges
    }

    pub(super) fn apply_purge(&mut self, purge: Purge) -> Result<(), String> {
        self.purge_captures(purge)?;
        let runs = self.runs.values_mut().filter(|run| run.start < self.purged_through);
        runs.for_each(|run| run.summary.expire_values(self.purged_through));
        Ok(())
    }

    pub(super) fn purge_captures(&mut self, purge: Purge) -> Result<(), String> {
        let counted_ranges = purge.counts.iter().map(|(ranges, _)| *ranges);
        if !counted_ranges.eq(self.get_purged_ranges(purge.through)) {
            return Err("a run changed after the leader counted its captures".into());
        }
        for (ranges, counts) in purge.counts {
            let run = self.runs.get_mut(&ranges.partition.run).expect("the ranges are current");
            run.counted_saved += counts.saved;
            run.dropped.add(DropReason::RetentionExpired, counts.pending);
            run.partitions.entry(ranges.partition.slots).and_modify(|partition| {
                partition.cursor = partition.cursor.max(ranges.pending.through);
            });
        }
        self.purged_through = self.purged_through.max(purge.through);
        self.catalog.purge(self.purged_through);
        self.gaps.untraced.purge(self.purged_through);
        self.gaps.unreported.purge(self.purged_through);
        self.release_entries(purge.first_retained_index);
        Ok(())
    }
}
