//! A shard's replicated state. It does no I/O, reads no clock and holds no capture.

mod append;
mod closing;
mod drop_history;
mod exit;
mod fingerprints;
mod flow;
mod runs;
mod split;
mod tier;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shadowtee_capture::{ProducerId, RunId, ShardId, Timestamp};

pub(crate) use self::append::{Exclusion, FUTURE_TOLERANCE, NO_POLICY_REASON, Screening};
use self::closing::ClosingWindow;
pub(crate) use self::closing::ExpectedProducers;
use self::drop_history::DropHistory;
use self::flow::FlowControl;
use self::runs::Run;
use self::split::SplitState;
pub(crate) use self::split::SplitStep;
use crate::command::{Command, DecodeError, Tick, decode_versioned, encode_versioned};
use crate::gap::LATE_GAP_MARGIN;
use crate::protocol::AppendReply;
use crate::tier::Catalog;
use crate::{
    ActiveDictionary, ActiveFingerprint, CommitOutcome, FingerprintPeriod, PartitionId,
    ProducerActivity, ProducerStatus, RetiredProducers, ShardGaps, ShardHealth, ShardStatus,
    TierStatus, TimeRange,
};

/// From version 2, a run's summary has a version of its own. Version 3 appends the fields from
/// `splits` on, and version 4 `disabled_version`.
const SNAPSHOT_VERSION: u8 = 4;

/// About seven months of daily restarts of 300 gateways.
const MAX_RETIRED_ID_COUNT: usize = 1 << 16;

/// The result of a [`Command`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Applied {
    Done,
    Append(AppendReply),
    Commit(CommitOutcome),
    /// The command changed nothing, for this reason.
    Rejected(String),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ShardState {
    pub shard: ShardId,
    /// The index of the last applied command.
    pub applied_index: u64,
    pub timeline: u64,
    /// The timeline of the first tick. A log that replaces a removed one starts a later timeline.
    pub first_timeline: Option<u64>,
    pub now: Timestamp,
    pub closed: Timestamp,
    closing_window: ClosingWindow,
    /// The newest saved timestamp.
    newest: Timestamp,
    /// `newest` when the timeline began. Later captures must sort after it.
    timeline_floor: Timestamp,
    pub purged_through: Timestamp,
    pub first_retained_index: u64,
    pub active_fingerprint: Option<ActiveFingerprint>,
    pub producers: BTreeMap<ProducerId, ProducerStatus>,
    flow: FlowControl,
    retired: RetiredProducers,
    pub gaps: ShardGaps,
    /// The retained entries that the index must filter: appends with records that
    /// were not saved, and commits that were not applied.
    pub exclusions: BTreeMap<u64, Exclusion>,
    pub runs: BTreeMap<RunId, Run>,
    deleted_runs: BTreeSet<RunId>,
    /// The compression dictionaries, oldest first. Other shards copy shard 0's.
    pub dictionaries: Vec<(ActiveDictionary, Bytes)>,
    /// A snapshot of version 1 ends before this field.
    activity: BTreeMap<ProducerId, ProducerActivity>,
    pub splits: SplitState,
    pub catalog: Catalog,
    /// The timestamp through which each partition's tiered captures are in its run's count.
    counted_through: BTreeMap<PartitionId, Timestamp>,
    drop_history: DropHistory,
    /// For each run whose start was purged before it was opened, the purge's timestamp.
    purged_run_starts: BTreeMap<RunId, Timestamp>,
    /// The most recently retired producers, oldest first.
    retired_ids: VecDeque<ProducerId>,
    fingerprint_periods: Vec<FingerprintPeriod>,
    disabled_version: Option<u64>,
}

impl ShardState {
    pub fn new(shard: ShardId) -> Self {
        Self {
            shard,
            applied_index: 0,
            timeline: 0,
            first_timeline: None,
            now: Timestamp(0),
            closed: Timestamp(0),
            closing_window: ClosingWindow::default(),
            newest: Timestamp(0),
            timeline_floor: Timestamp(0),
            purged_through: Timestamp(0),
            first_retained_index: 0,
            active_fingerprint: None,
            producers: BTreeMap::new(),
            flow: FlowControl::default(),
            retired: RetiredProducers::default(),
            gaps: ShardGaps::default(),
            exclusions: BTreeMap::new(),
            runs: BTreeMap::new(),
            deleted_runs: BTreeSet::new(),
            dictionaries: Vec::new(),
            activity: BTreeMap::new(),
            splits: SplitState::default(),
            catalog: Catalog::default(),
            counted_through: BTreeMap::new(),
            drop_history: DropHistory::default(),
            purged_run_starts: BTreeMap::new(),
            retired_ids: VecDeque::new(),
            fingerprint_periods: Vec::new(),
            disabled_version: None,
        }
    }

    /// Applies the command in the entry at `index`.
    pub fn apply(&mut self, index: u64, command: Command, batch: &[u8]) -> Applied {
        self.applied_index = index;
        let result = match command {
            Command::Append(header) => Ok(Applied::Append(self.apply_append(*header, batch))),
            Command::Tick(tick) => {
                self.apply_tick(tick);
                Ok(Applied::Done)
            }
            Command::Commit(commit) => self.apply_commit(&commit).map(Applied::Commit),
            Command::Manage(change) => self.apply_management(change).map(|()| Applied::Done),
            Command::PurgeCaptures(purge) => self.purge_captures(purge).map(|()| Applied::Done),
            Command::Purge(purge) => self.apply_purge(purge).map(|()| Applied::Done),
            Command::Split(step) => self.apply_split_step(*step).map(|()| Applied::Done),
            Command::Tier(change) => self.apply_tier_change(*change).map(|()| Applied::Done),
            Command::Retire(retired) => {
                if retired.step == self.retired.step + 1 {
                    self.producers.retain(|id, _| !retired.latest.contains(id));
                    self.activity.retain(|id, _| !retired.latest.contains(id));
                    self.splits.moved_drop_counts.retain(|id, _| !retired.latest.contains(id));
                    self.drop_history.counted_through.retain(|id, _| !retired.latest.contains(id));
                    self.retired_ids.extend(&retired.latest);
                    self.retired_ids
                        .drain(..self.retired_ids.len().saturating_sub(MAX_RETIRED_ID_COUNT));
                    self.retired = *retired;
                }
                Ok(Applied::Done)
            }
            Command::ReportExit(report) => {
                self.apply_exit(*report);
                Ok(Applied::Done)
            }
            Command::AddDictionary(dictionary, bytes) => {
                match self.dictionaries.iter_mut().find(|(known, _)| known.id == dictionary.id) {
                    Some((known, _)) => {
                        // Any saved record may use the dictionary.
                        known.expires_at =
                            known.expires_at.min(dictionary.expires_at.max(self.newest));
                    }
                    None if bytes.is_empty() => {}
                    None => self.dictionaries.push((dictionary, bytes)),
                }
                Ok(Applied::Done)
            }
            Command::PurgeDictionaries(through) => {
                self.dictionaries.retain(|(dictionary, _)| dictionary.expires_at > through);
                Ok(Applied::Done)
            }
        };
        result.unwrap_or_else(Applied::Rejected)
    }

    /// Whether the final counters of `producer` are in the retired sum. Only the leader checks it,
    /// because a replica that was upgraded knows only the producers that were retired since.
    pub fn is_retired(&self, producer: ProducerId) -> bool {
        !self.producers.contains_key(&producer) && self.retired_ids.contains(&producer)
    }

    fn apply_tick(&mut self, tick: Tick) {
        if tick.timeline > self.timeline {
            self.timeline = tick.timeline;
            self.first_timeline.get_or_insert(tick.timeline);
            self.timeline_floor = self.newest;
            self.now = tick.now;
            self.closing_window = ClosingWindow::default();
        }
        let (previous_closed, previous_now) = (self.closed, self.now);
        self.closed = self.closed.max(tick.closed);
        if tick.timeline == self.timeline {
            self.now = self.now.max(tick.now);
            self.closing_window.add_tick(self.now, self.closed);
            self.close_drop_samples();
        }
        // The closed timestamp stands still during an outage, so an outage fences no producer.
        let mut active_count = 0;
        for producer in self.producers.values_mut().filter(|producer| !producer.is_fenced) {
            producer.is_fenced = producer.last_seen + tick.producer_timeout < self.closed;
            if producer.report.is_final {
                continue;
            }
            active_count += u64::from(!producer.is_fenced);
            if producer.complete_through < self.closed && !producer.report.is_from_recorder() {
                let after = producer.complete_through.max(previous_closed);
                let gaps = &mut self.gaps;
                let ranges =
                    if producer.is_fenced { &mut gaps.untraced } else { &mut gaps.unreported };
                ranges.insert(TimeRange { after, through: self.closed + LATE_GAP_MARGIN });
            }
        }
        self.flow.add_tick(self.now.duration_since(previous_now), active_count);
    }

    /// Returns the status without the retained captures, which `Index::complete_status` adds.
    pub fn get_partial_status(&self, health: ShardHealth) -> ShardStatus {
        let Self { now, closed, purged_through, .. } = *self;
        ShardStatus {
            shard: self.shard,
            health: ShardHealth { now, closed, purged_through, ..health },
            active_fingerprint: self.active_fingerprint,
            disabled_version: self.disabled_version,
            producers: self.producers.clone(),
            activity: self.activity.clone(),
            tier: TierStatus {
                through: self.catalog.through,
                stored_bytes: self.catalog.objects().iter().map(|object| object.length).sum(),
                ..TierStatus::default()
            },
            retired: self.retired.clone(),
            runs: self.runs.keys().map(|&id| (id, self.get_partial_run_status(id))).collect(),
        }
    }

    pub fn encode_snapshot(&self) -> Bytes {
        encode_versioned(SNAPSHOT_VERSION, self, 0).into()
    }

    pub fn decode_snapshot(snapshot: &[u8]) -> Result<Self, DecodeError> {
        // The extra bytes are the empty fields that an earlier version lacks, and are not read otherwise.
        Ok(decode_versioned(SNAPSHOT_VERSION, &[snapshot, &[0; 32]].concat())?.0)
    }
}
