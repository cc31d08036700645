//! The log's RPC methods and their messages.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shadowtee_capture::{
    CaptureId, DropCounts, Epoch, RecordHeader, RunId, SessionId, ShardId, Slot, SlotRange,
    Timestamp,
};
use shadowtee_rpc::{Method, Role, WithPayloads};
use shadowtee_verdict::RunSummary;

use crate::{
    ActiveFingerprint, CommitOutcome, PartitionId, PartitionState, ShardStatus, TimeRange,
};

const READERS: &[Role] = &[Role::Worker, Role::Admin];
const OBSERVERS: &[Role] = &[Role::Worker, Role::Controller, Role::Admin];
const MANAGERS: &[Role] = &[Role::Controller, Role::Admin];

/// A method that the leader of the named shard executes.
pub(crate) type ShardMethod<Request, Response> = Method<(ShardId, Request), Response>;

/// Answered by any node that has cluster time.
pub(crate) const GET_TIME: Method<(), TimeSample> =
    Method::new("log.get_time", &Role::ALL).idempotent();
pub(crate) const READ: ShardMethod<ReadRequest, RecordPage> =
    Method::new("log.read", READERS).idempotent();
pub(crate) const LOOK_UP: ShardMethod<LookupRequest, RecordPage> =
    Method::new("log.look_up", READERS).idempotent();
pub(crate) const GET_PARTITION: ShardMethod<PartitionId, Option<PartitionState>> =
    Method::new("log.get_partition", OBSERVERS).idempotent();
pub(crate) const COMMIT: ShardMethod<EncodedCommit, CommitOutcome> =
    Method::new("log.commit", &[Role::Worker]).idempotent();
pub(crate) const MANAGE: ShardMethod<Management, ()> =
    Method::new("log.manage", MANAGERS).idempotent();
pub(crate) const GET_STATUS: ShardMethod<(), ShardStatus> =
    Method::new("log.get_status", OBSERVERS).idempotent();
pub(crate) const GET_SUMMARY: ShardMethod<RunId, Option<RunSummary>> =
    Method::new("log.get_summary", OBSERVERS).idempotent();
/// Takes the lowest entry index to return. Returns compressed verdict lists and the next index.
pub(crate) const READ_VERDICTS: ShardMethod<(RunId, u64), WithPayloads<Option<u64>>> =
    Method::new("log.read_verdicts", OBSERVERS).idempotent();

/// One reading of a node's cluster clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TimeSample {
    /// Times are comparable only within one timeline.
    pub timeline: u64,
    pub time: Timestamp,
    /// The node's monotonic clock at `time`, in nanoseconds.
    pub monotonic_time: u64,
    /// The bound on the error of `time`, in nanoseconds.
    pub error: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ReadRequest {
    pub slots: SlotRange,
    pub range: TimeRange,
}

/// What a record can be looked up by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum LookupKey {
    Session(Slot, SessionId),
    Parent(Slot, CaptureId),
    ContextFree,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LookupRequest {
    pub keys: Vec<LookupKey>,
    pub range: TimeRange,
    /// If set, only this many of the newest records are returned.
    pub newest_count: Option<u32>,
}

/// Records in `(timestamp, id)` order.
pub(crate) type RecordPage = WithPayloads<PageHeader>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PageHeader {
    pub headers: Vec<RecordHeader>,
    /// The page has every retained match from the start of the range through this timestamp.
    pub through: Timestamp,
    pub closed: Timestamp,
    pub now: Timestamp,
    pub purged_through: Timestamp,
}

/// A [`Commit`](crate::Commit) as it is sent and stored.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct EncodedCommit {
    pub partition: PartitionId,
    pub epoch: Epoch,
    pub range: TimeRange,
    pub verdict_count: u64,
    /// A zstd frame of the postcard-encoded verdicts.
    pub verdicts: Bytes,
    pub summary: RunSummary,
    pub drops: DropCounts,
}

/// The controller's changes to a shard. Each is idempotent.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Management {
    ActivateFingerprint(ActiveFingerprint),
    OpenRun { run: RunId, start: Timestamp, end: Option<Timestamp>, partitions: Vec<SlotRange> },
    RaiseEpoch(PartitionId, Epoch),
    SetRunEnd(RunId, Timestamp),
    DeleteRun(RunId),
}

/// A position in a run's verdicts. The default is the first page.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VerdictPageToken {
    pub(crate) shard_index: u16,
    pub(crate) entry_index: u64,
}

impl VerdictPageToken {
    /// The shard from which the page comes.
    pub fn shard(self) -> ShardId {
        ShardId(self.shard_index)
    }
}
