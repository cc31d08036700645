//! What a shard knows about a run.

use serde::{Deserialize, Serialize};
use shadowtee_capture::{CaptureId, DropCounts, Epoch, Ownership, RunId, SlotRange, Timestamp};
use shadowtee_verdict::{RunSummary, Verdict};

/// The timestamps `t` with `after < t <= through`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeRange {
    /// The exclusive lower bound.
    pub after: Timestamp,
    /// The inclusive upper bound.
    pub through: Timestamp,
}

impl TimeRange {
    /// Every timestamp that a capture can have.
    pub const ALL: Self = Self { after: Timestamp(0), through: Timestamp::MAX };

    /// Whether `timestamp` is in the range.
    pub fn contains(self, timestamp: Timestamp) -> bool {
        self.after < timestamp && timestamp <= self.through
    }

    /// Whether the range contains no timestamp.
    pub fn is_empty(self) -> bool {
        self.through <= self.after
    }

    /// Returns the timestamps that are in both ranges.
    pub fn intersect(self, other: Self) -> Self {
        Self { after: self.after.max(other.after), through: self.through.min(other.through) }
    }
}

impl From<Ownership> for TimeRange {
    fn from(Ownership { after, through, .. }: Ownership) -> Self {
        Self { after, through }
    }
}

/// A division leaves each partition at least this many slots. Partitions are identified by their slots, so
/// later shard splits need narrower ones.
pub const MIN_DIVIDED_SLOT_COUNT: u16 = 16;

/// One slot range of a run: the unit of assignment, epoch and cursor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PartitionId {
    /// The run.
    pub run: RunId,
    /// The slots, all in one shard. A split or a division ends the partition, and its successors have fewer.
    pub slots: SlotRange,
}

/// The committed progress of a partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartitionState {
    /// The highest epoch that was raised or committed. It starts at 0.
    pub epoch: Epoch,
    /// Every inbound capture of the run at or before this timestamp has an outcome. It starts at
    /// the run's start, or at the split that began the partition.
    pub cursor: Timestamp,
    /// The inclusive end: that of the run, or the shard's next split. `None` while there is neither.
    pub end: Option<Timestamp>,
}

impl PartitionState {
    /// Whether every capture of the partition has an outcome.
    pub fn is_finished(&self) -> bool {
        self.end.is_some_and(|end| self.cursor >= end)
    }
}

/// The outcomes of the partition's inbound captures with `previous_cursor < timestamp <= cursor`.
#[derive(Clone, Debug)]
pub struct Commit {
    /// The partition.
    pub partition: PartitionId,
    /// The worker's epoch.
    pub epoch: Epoch,
    /// The committed cursor that this commit continues from.
    pub previous_cursor: Timestamp,
    /// The new cursor: after `previous_cursor`, closed, and not after the run's end.
    pub cursor: Timestamp,
    /// One verdict for each compared capture.
    pub verdicts: Vec<Verdict>,
    /// What the partition's next owner needs to know about some of those captures. The log does not read it.
    pub attachments: Vec<(CaptureId, Vec<u8>)>,
    /// The summary of `verdicts` alone.
    pub summary: RunSummary,
    /// The captures without a verdict.
    pub drops: DropCounts,
}

/// The log's decision on a [`Commit`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CommitOutcome {
    /// This call, or an earlier attempt at it, was applied exactly once.
    Committed,
    /// Not applied: the partition has this higher epoch.
    Fenced(Epoch),
    /// Not applied: the partition has this cursor, usually because retention moved it.
    CursorMismatch(Timestamp),
    /// Not applied: the new cursor is after this end of the run.
    PastEnd(Timestamp),
    /// Not applied: the run was deleted or never opened.
    UnknownPartition,
}

/// One shard's part of a run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunStatus {
    /// The run covers the timestamps after this one.
    pub start: Timestamp,
    /// The run's inclusive end, or `None` while the run is live.
    pub end: Option<Timestamp>,
    /// The inbound captures saved in the run's time range, counted in the shard's index.
    pub saved: u64,
    /// The number of committed verdicts.
    pub compared: u64,
    /// The committed drops, and the pending captures that retention purged.
    pub dropped: DropCounts,
    /// The shard's partitions, ordered by slot.
    pub partitions: Vec<PartitionStatus>,
}

/// One partition of a [`RunStatus`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartitionStatus {
    /// The partition's slots.
    pub slots: SlotRange,
    /// Its epoch and cursor.
    pub state: PartitionState,
    /// The run's inbound captures after the cursor, counted in the shard's index.
    pub pending: u64,
    /// The timestamps between the splits or divisions that begin and end it.
    pub period: TimeRange,
    /// The partition covers the timestamps after this one. Only the shard's index needs it.
    #[serde(skip)]
    pub(crate) start: Timestamp,
}
