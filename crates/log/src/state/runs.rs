//! Runs: cursors, epochs, outcomes, and the effect of retention on them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shadowtee_capture::{DropCounts, DropReason, Epoch, RunId, SlotRange, Timestamp};
use shadowtee_verdict::RunSummary;

use super::ShardState;
use crate::command::{Purge, PurgedRanges};
use crate::protocol::{EncodedCommit, Management};
use crate::{CommitOutcome, PartitionId, PartitionState, PartitionStatus, RunStatus, TimeRange};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Run {
    start: Timestamp,
    end: Option<Timestamp>,
    partitions: BTreeMap<SlotRange, Partition>,
    /// The run's inbound captures that retention purged while the run was open.
    purged_count: u64,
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
    fn get_partition_state(&self, partition: &Partition) -> PartitionState {
        let Partition { epoch, cursor, .. } = *partition;
        PartitionState { epoch, cursor, end: self.end.map(|end| end.max(cursor)) }
    }

    /// Returns the run's status without the retained captures, which only the index can count:
    /// `saved` has the purged captures alone, and `pending` is 0.
    pub fn get_partial_status(&self) -> RunStatus {
        let partitions = self.partitions.iter().map(|(&slots, partition)| PartitionStatus {
            slots,
            state: self.get_partition_state(partition),
            pending: 0,
        });
        RunStatus {
            start: self.start,
            end: self.end,
            saved: self.purged_count,
            compared: self.compared_count,
            dropped: self.dropped.clone(),
            partitions: partitions.collect(),
        }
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
        Some(run.get_partition_state(run.partitions.get(&id.slots)?))
    }

    pub(super) fn apply_management(&mut self, change: Management) -> Result<(), String> {
        match change {
            Management::ActivateFingerprint(new) => {
                if self.active_fingerprint.is_none_or(|active| active.version < new.version) {
                    self.active_fingerprint = Some(new);
                }
            }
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
            Management::SetRunEnd(id, end) => match self.runs.get_mut(&id) {
                Some(run) => run.end = Some(run.end.map_or(end, |current| current.min(end))),
                None if self.deleted_runs.contains(&id) => {}
                None => return Err(format!("run {id} is not open")),
            },
            Management::DeleteRun(id) => {
                self.runs.remove(&id);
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
        let cursor = self.purged_through.min(end.unwrap_or(Timestamp::MAX)).max(start);
        let partition = Partition { epoch: Epoch(0), cursor, last_commit: None };
        let run = Run {
            start,
            end,
            partitions: partitions.iter().map(|&slots| (slots, partition.clone())).collect(),
            purged_count: 0,
            compared_count: 0,
            dropped: DropCounts::default(),
            summary: RunSummary::default(),
        };
        self.runs.insert(id, run);
        Ok(())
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
        if let Some(end) = run.end.filter(|&end| through > end) {
            return Ok(Some(CommitOutcome::PastEnd(end.max(partition.cursor))));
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

    /// Returns what a purge through `through` would remove from each partition that it affects.
    pub fn get_purged_ranges(&self, through: Timestamp) -> Vec<PurgedRanges> {
        let purged = TimeRange { after: self.purged_through, through };
        let mut ranges = Vec::new();
        for (&id, run) in &self.runs {
            for (&slots, partition) in &run.partitions {
                let state = run.get_partition_state(partition);
                let saved = state.get_range_after(run.start).intersect(purged);
                if !saved.is_empty() {
                    // The same for every cursor past the purge, so such commits do not conflict.
                    let after = state.cursor.clamp(saved.after, saved.through);
                    let partition = PartitionId { run: id, slots };
                    ranges.push(PurgedRanges {
                        partition,
                        saved,
                        pending: TimeRange { after, ..saved },
                    });
                }
            }
        }
        ranges
    }

    pub(super) fn apply_purge(&mut self, purge: Purge) -> Result<(), String> {
        let counted_ranges = purge.counts.iter().map(|(ranges, _)| *ranges);
        if !counted_ranges.eq(self.get_purged_ranges(purge.through)) {
            return Err("a run changed after the leader counted its captures".into());
        }
        for (ranges, counts) in purge.counts {
            let run = self.runs.get_mut(&ranges.partition.run).expect("the ranges are current");
            run.purged_count += counts.saved;
            run.dropped.add(DropReason::RetentionExpired, counts.pending);
            run.partitions.entry(ranges.partition.slots).and_modify(|partition| {
                partition.cursor = partition.cursor.max(ranges.pending.through);
            });
        }
        self.purged_through = self.purged_through.max(purge.through);
        self.first_retained_index = self.first_retained_index.max(purge.first_retained_index);
        self.gaps.untraced.purge(self.purged_through);
        self.gaps.unreported.purge(self.purged_through);
        self.exclusions = self.exclusions.split_off(&self.first_retained_index);
        Ok(())
    }
}
