//! The log's RPC methods and their messages.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shadowtee_capture::{
    CaptureId, DictionaryId, DropCounts, Epoch, Fingerprint, ProducerId, RecordHeader, RunId,
    SessionId, ShardId, Slot, SlotRange, Split, Timestamp,
};
use shadowtee_replication::Member;
use shadowtee_rpc::{Method, Role, WithPayloads};
use shadowtee_verdict::RunSummary;

use crate::clock::Handover;
use crate::drops::ShardDrops;
use crate::tier::{ObjectId, ObjectInfo};
use crate::topology::Topology;
use crate::{
    ActiveFingerprint, CommitOutcome, ExitReport, PartitionId, PartitionState, ProducerReport,
    RetiredProducers, SessionGap, ShardGaps, ShardHistory, ShardStatus, TimeRange,
};

const READERS: &[Role] = &[Role::Worker, Role::Controller, Role::Admin];
const OBSERVERS: &[Role] = &[Role::Worker, Role::Controller, Role::Admin];
const STATUS_READERS: &[Role] = &[Role::Worker, Role::Controller, Role::Admin, Role::Log];
const MANAGERS: &[Role] = &[Role::Controller, Role::Admin];

/// Starts the refusal of a read that reaches past a split.
pub(crate) const MOVED_PREFIX: &str = "a split moved the slots";

/// A method that the leader of the named shard executes.
pub(crate) type ShardMethod<Request, Response> = Method<(ShardId, Request), Response>;

/// Answered by any node that has cluster time.
pub(crate) const GET_TIME: Method<(), TimeSample> =
    Method::new("log.get_time", &Role::ALL).idempotent();
/// Answered by the leader of shard 0, whose clock defines cluster time.
pub(crate) const GET_REFERENCE_TIME: Method<(), TimeSample> =
    Method::new("log.get_reference_time", &Role::ALL).idempotent();
/// Answered by a node that has just measured a reference.
pub(crate) const GET_RELAYED_TIME: Method<(), TimeSample> =
    Method::new("log.get_relayed_time", &Role::ALL).idempotent();
/// Returns `None` unless the shard's leader defines cluster time in place of shard 0's.
pub(crate) const GET_FALLBACK_TIME: ShardMethod<(), Option<TimeSample>> =
    Method::new("log.get_fallback_time", &Role::ALL).idempotent();
/// Returns the node's monotonic clock in nanoseconds, or `None` if it has cluster time.
pub(crate) const OFFER_TIME: Method<Option<TimeOffer>, Option<u64>> =
    Method::new("log.offer_time", &[Role::Agent]).idempotent();
/// Returns the node's wall clock, which matters only for the start of a timeline.
pub(crate) const GET_WALL_TIME: Method<(), Timestamp> =
    Method::new("log.get_wall_time", &[Role::Log]).idempotent();
/// The only payload is the batch.
pub(crate) const APPEND: Method<WithPayloads<AppendRequest>, AppendResponse> =
    Method::new("log.append", &[Role::Agent]).idempotent();
pub(crate) const REPORT_EXIT: ShardMethod<ExitReport, ()> =
    Method::new("log.report_exit", &[Role::Agent]).idempotent();
pub(crate) const GET_DICTIONARY: ShardMethod<DictionaryId, Option<Bytes>> =
    Method::new("log.get_dictionary", &Role::ALL).idempotent();
pub(crate) const READ: ShardMethod<ReadRequest, RecordPage> =
    Method::new("log.read", READERS).idempotent();
pub(crate) const LOOK_UP: ShardMethod<LookupRequest, RecordPage> =
    Method::new("log.look_up", READERS).idempotent();
pub(crate) const GET_PARTITION: ShardMethod<PartitionId, Option<PartitionState>> =
    Method::new("log.get_partition", OBSERVERS).idempotent();
pub(crate) const COMMIT: ShardMethod<EncodedCommit, CommitOutcome> =
    Method::new("log.commit", &[Role::Worker, Role::Controller]).idempotent();
pub(crate) const MANAGE: ShardMethod<Management, ()> =
    Method::new("log.manage", MANAGERS).idempotent();
/// Names the producers that only other shards have heard of.
pub(crate) const EXPECT_PRODUCERS: ShardMethod<Vec<ProducerId>, ()> =
    Method::new("log.expect_producers", MANAGERS).idempotent();
pub(crate) const RETIRE: ShardMethod<RetiredProducers, ()> =
    Method::new("log.retire", &[Role::Log]).idempotent();
/// Answered by any node. It may lack the latest splits, and any other unless the flag is set.
pub(crate) const GET_KNOWN_TOPOLOGY: Method<(), (bool, Topology)> =
    Method::new("log.get_known_topology", &Role::ALL).idempotent();
/// Returns the group of each shard that is not only planned, once the log node runs a replica of each.
pub const CHECK_SHARDS: Method<(), Vec<String>> =
    Method::new("log.check_shards", &[Role::Admin, Role::Log]).idempotent();
pub(crate) const GET_TOPOLOGY: ShardMethod<(), Topology> =
    Method::new("log.get_topology", &Role::ALL).idempotent();
pub(crate) const SPLIT: ShardMethod<(Topology, Vec<Member>), Option<String>> =
    Method::new("log.split", &[Role::Admin]).idempotent();
/// Returns the first dictionary that is not among the IDs and expires after the timestamp.
pub(crate) const FIND_DICTIONARY: ShardMethod<
    (Vec<DictionaryId>, Timestamp),
    Option<StoredDictionary>,
> = Method::new("log.find_dictionary", &[Role::Log]).idempotent();
/// Lowers the expiries of a shard's copies to those of the request, and returns all its copies.
pub(crate) const LIMIT_DICTIONARIES: ShardMethod<Vec<ActiveDictionary>, Vec<ActiveDictionary>> =
    Method::new("log.limit_dictionaries", &[Role::Log]).idempotent();
pub(crate) const ACTIVATE: ShardMethod<Option<Bytes>, ()> =
    Method::new("log.activate", &[Role::Log]).idempotent();
pub(crate) const GET_STATUS: ShardMethod<(), (ShardStatus, Topology)> =
    Method::new("log.get_status", STATUS_READERS).idempotent();
pub(crate) const GET_SUMMARY: ShardMethod<RunId, Option<RunSummary>> =
    Method::new("log.get_summary", OBSERVERS).idempotent();
pub(crate) const GET_HISTORY: ShardMethod<(), ShardHistory> =
    Method::new("log.get_history", OBSERVERS).idempotent();
pub(crate) const GET_DROPS: ShardMethod<(RunId, TimeRange), ShardDrops> =
    Method::new("log.get_drops", OBSERVERS).idempotent();
/// Takes the lowest entry index to return. Returns compressed verdict lists and the next index.
pub(crate) const READ_VERDICTS: ShardMethod<(RunId, u64), WithPayloads<Option<u64>>> =
    Method::new("log.read_verdicts", OBSERVERS).idempotent();
/// Returns the entry index of the commit that [`FIND_VERDICTS`] would return.
pub(crate) const FIND_COMMIT: ShardMethod<(RunId, Slot, Timestamp), Option<u64>> =
    Method::new("log.find_commit", OBSERVERS).idempotent();
/// Returns the compressed verdicts of the slot's first commit that ends at or after the timestamp,
/// and the end of that commit. If no such commit has verdicts, returns only the slot's cursor, provided
/// that it has reached the timestamp.
pub(crate) const FIND_VERDICTS: ShardMethod<
    (RunId, Slot, Timestamp),
    WithPayloads<Option<Timestamp>>,
> = Method::new("log.find_verdicts", OBSERVERS).idempotent();
/// Returns the compressed outcomes of the run's next commits.
pub(crate) const FOLLOW_COMMITS: ShardMethod<(RunId, CommitPosition), WithPayloads<CommitPage>> =
    Method::new("log.follow_commits", &[Role::Worker, Role::Admin]).idempotent();
/// Answered by any replica: a range of its copy of an object, unverified.
pub(crate) const READ_OBJECT: ShardMethod<(ObjectId, Range<u64>), Bytes> =
    Method::new("log.read_object", &[Role::Log]).idempotent();
/// Answered by any replica, once it can read the object without a peer.
pub(crate) const ACQUIRE_OBJECT: ShardMethod<ObjectInfo, ()> =
    Method::new("log.acquire_object", &[Role::Log]).idempotent();
/// Answered by any replica that has a copy of every object through the timestamp.
pub(crate) const CHECK_COPIES: ShardMethod<Timestamp, ()> =
    Method::new("log.check_copies", &[Role::Log]).idempotent();
/// Succeeds if the named node may delete its copies of the objects.
pub(crate) const CHECK_REPLICAS: ShardMethod<String, ()> =
    Method::new("log.check_replicas", &[Role::Log]).idempotent();

/// The masking and the time scale under which records were built.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// The masker's fingerprint.
    pub fingerprint: Fingerprint,
    /// The [timeline](crate::ClockEstimate::timeline) of the timestamps.
    pub timeline: u64,
}

/// Describes a batch of consecutive records of one producer for one shard. It may be empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AppendHeader {
    /// The tee process.
    pub producer: ProducerId,
    /// The highest [`AppendReply::timeline`] that the producer has received.
    pub known_timeline: Option<u64>,
    /// The stamp of every record.
    pub stamp: Stamp,
    /// The number of records that the producer queued for this shard before the batch.
    pub first_sequence: u64,
    /// The number of inbound requests that it queued for this shard, through the batch.
    pub inbound_sequence: u64,
    /// Every request that the tee had finished or dropped by this time is in the sequence through
    /// the batch, or in `untraced_drop_count`. Each such drop is in this report or an earlier one.
    pub complete_through: Timestamp,
    /// The cumulative number of the shard's possible drops that have no [`SessionGap`].
    pub untraced_drop_count: u64,
    /// The time since the tee started, in which the drops of its first append happened.
    pub tee_age: Duration,
    /// Says only that a host had no agent for this long. Such a header belongs to no producer.
    pub agent_downtime: Option<Duration>,
    /// The size of the batch before the leader replaced refused records. The leader sets it.
    pub received_bytes: usize,
    /// The producer's counters. A committed report grants the lease that it requests.
    pub report: Option<ProducerReport>,
    /// The time of the shard's latest split that the producer has applied to the batch, or 0. The
    /// wire and the entry have it after the header, from version 3.
    #[serde(skip)]
    pub last_split_time: Timestamp,
    /// The time of the split that added the shard, if the sequence numbers count from that split.
    /// Only the leader checks it.
    #[serde(skip)]
    pub origin_time: Option<Timestamp>,
}

/// An [`AppendHeader`], and the fields that its stored form lacks.
#[derive(Serialize, Deserialize)]
pub(crate) struct AppendRequest {
    pub shard: ShardId,
    pub header: AppendHeader,
    pub last_split_time: Timestamp,
    pub origin_time: Option<Timestamp>,
}

/// A shard's committed answer to an append.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AppendReply {
    /// Every record before this sequence number is saved or counted as dropped.
    pub next_sequence: u64,
    /// The batch was ignored because the producer is fenced. It must be repeated with a report.
    pub is_fenced: bool,
    /// The producer's share of the bytes that may be in flight to the shard. It limits the next batch.
    pub max_batch_bytes: usize,
    /// The compression dictionary for new records. Only shard 0's counts.
    pub dictionary: Option<ActiveDictionary>,
    /// The shard's timeline.
    pub timeline: u64,
    /// The append was ignored because the producer's counters belong to a log that was removed.
    pub is_from_previous_log: bool,
    /// The append was ignored because a restore has undone the producer's last split of the shard.
    pub has_undone_split: bool,
    /// All splits of the shard, if the append was ignored because the producer has others.
    pub splits: Vec<Split>,
    /// Rises when the shard drops a request from before a split without a gap that the split's child
    /// can see. The producer adds it to [`AppendHeader::untraced_drop_count`] of the descendants.
    pub moved_drop_count: u64,
}

impl AppendReply {
    /// Whether the append was ignored because the producer and the shard have different splits.
    pub fn has_other_splits(&self) -> bool {
        self.has_undone_split || !self.splits.is_empty()
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct AppendResponse {
    pub reply: AppendReply,
    /// Set if the producer's splits of the shard differ from the shard's own.
    pub topology: Option<Topology>,
}

/// A dictionary that agents may compress with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ActiveDictionary {
    /// The dictionary.
    pub id: DictionaryId,
    /// No later record may use it, because it is purged with the records up to this timestamp.
    pub expires_at: Timestamp,
}

/// A dictionary with its content.
pub(crate) type StoredDictionary = (ActiveDictionary, Bytes);

/// One reading of a node's cluster clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TimeSample {
    /// Times are comparable only within one timeline.
    pub timeline: u64,
    /// Identifies the reference within the timeline.
    pub handover: Handover,
    pub time: Timestamp,
    /// The node's monotonic clock at `time`, in nanoseconds.
    pub monotonic_time: u64,
    /// The bound on the distance of `time` from the reference's, in nanoseconds.
    pub error: u64,
}

/// An agent's estimate of cluster time at one reading of a log node's monotonic clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TimeOffer {
    /// Its error leaves out the agent's drift since `measured_at`.
    pub sample: TimeSample,
    /// When the agent last measured a reference.
    pub measured_at: Timestamp,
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
    /// The context-free calls whose header has this slot, which is a hash of their route.
    ContextFreeRoute(Slot),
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
    /// In timestamp order.
    pub session_gaps: Vec<SessionGap>,
    pub shard_gaps: ShardGaps,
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

impl EncodedCommit {
    /// Whether it has a verdict or an attachment.
    pub fn has_outcomes(&self) -> bool {
        self.verdict_count > 0 || !crate::outcomes::is_empty(&self.verdicts)
    }
}

/// The controller's changes to a shard. Each is idempotent.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Management {
    ActivateFingerprint(ActiveFingerprint),
    /// `partitions` cover the shard's first slots. Each later period gets as many.
    OpenRun {
        run: RunId,
        start: Timestamp,
        end: Option<Timestamp>,
        partitions: Vec<SlotRange>,
    },
    RaiseEpoch(PartitionId, Epoch),
    SetRunEnd(RunId, Timestamp),
    DeleteRun(RunId),
    /// Sets [`ShardStatus::disabled_version`].
    RecordKillSwitch(Option<u64>),
    /// Ends each current partition of `run` at its cursor, and begins `factor` in its slots. Does nothing
    /// unless the shard has `partition_count` current partitions.
    DividePartitions {
        run: RunId,
        partition_count: u16,
        factor: u16,
    },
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

/// Where [`FOLLOW_COMMITS`] starts.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum CommitPosition {
    /// At the first commit that covers a later timestamp.
    After(Timestamp),
    EntryIndex(u64),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct CommitPage {
    pub next_index: u64,
    /// The shard's partitions, if the page has the last of their commits.
    pub partitions: Option<Vec<(SlotRange, PartitionState)>>,
}
