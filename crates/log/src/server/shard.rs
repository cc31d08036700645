//! One replica of a shard, and the requests that go to its replicated state.

use std::borrow::Cow;
use std::sync::Arc;

use bytes::Bytes;
use shadowtee_capture::{DictionaryId, ProducerId, RunId, ShardId, ShardMap, SlotRange, Split};
use shadowtee_config::{Config, StorageConfig};
use shadowtee_replication::{
    Group, Leadership, ProposeError, RestoreError, SpaceAllocation, StateMachine,
};
use shadowtee_rpc::Status;
use shadowtee_verdict::RunSummary;
use tokio::sync::{Notify, RwLock, watch};

use super::indexer::IndexProgress;
use super::losses::Losses;
use super::node_clock::NodeClock;
use super::objects::ShardObjects;
use super::read_cache::ReadCache;
use super::tiering::TierProblems;
use crate::batch::decode_batch;
use crate::command::Command;
use crate::index::{Index, estimate_span_bytes};
use crate::protocol::{EncodedCommit, Management};
use crate::state::{Applied, ExpectedProducers, NO_POLICY_REASON, Screening, ShardState};
use crate::tier::TierReader;
use crate::{AppendHeader, AppendReply, CommitOutcome, ExitReport, PartitionId, PartitionState};

pub(super) struct Shard {
    pub id: ShardId,
    pub initial_map: ShardMap,
    pub storage: StorageConfig,
    /// How far before the closed timestamp a live run can search for a new session's earlier requests.
    pub session_search_time: std::time::Duration,
    pub group: Group<ShardState>,
    pub leadership: watch::Receiver<Leadership>,
    pub clock: Arc<NodeClock>,
    pub index: Arc<RwLock<Index>>,
    pub index_progress: watch::Sender<IndexProgress>,
    /// Makes the indexer run before its next interval.
    pub index_demand: Notify,
    /// Why the indexer's last pass failed.
    pub index_error: parking_lot::Mutex<Option<String>>,
    /// The disk space for the index's rows in memory.
    pub index_allocation: parking_lot::Mutex<SpaceAllocation>,
    /// The same for the appends that this leader has applied and not indexed yet.
    pub append_allocations: parking_lot::Mutex<Vec<SpaceAllocation>>,
    pub losses: parking_lot::Mutex<Losses>,
    pub read_cache: ReadCache,
    /// Locked before the state.
    pub expected_producers: parking_lot::Mutex<ExpectedProducers>,
    /// Why this leader's last step of a split failed.
    pub split_error: parking_lot::Mutex<Option<String>>,
    /// A lost split that this replica has failed to repeat.
    pub abandoned_split: parking_lot::Mutex<Option<Split>>,
    pub objects: Arc<ShardObjects>,
    pub tier: TierReader,
    pub tier_problems: parking_lot::Mutex<TierProblems>,
}

impl StateMachine for ShardState {
    type Reply = Applied;

    fn apply(&mut self, index: u64, entry: Bytes) -> Applied {
        // Only a leader encodes entries, so this fails only after a downgrade.
        // Skipping the entry would make this replica diverge.
        let (command, batch) = Command::decode(&entry)
            .unwrap_or_else(|error| panic!("entry {index} of shard {}: {error}", self.shard));
        ShardState::apply(self, index, command, batch)
    }

    fn snapshot(&self) -> Bytes {
        self.encode_snapshot()
    }

    fn restore(&mut self, snapshot: Bytes) -> Result<(), RestoreError> {
        *self = Self::decode_snapshot(&snapshot)?;
        Ok(())
    }

    fn get_incarnation(&self) -> Option<u64> {
        self.first_timeline
    }
}

/// The error for a reply other than the one that the command yields when it succeeds.
fn reject(applied: Applied) -> Status {
    match applied {
        Applied::Rejected(reason) => Status::Rejected(reason),
        other => Status::Rejected(format!("unexpected reply {other:?}")),
    }
}

impl Shard {
    pub fn new(
        id: ShardId,
        config: &Config,
        group: Group<ShardState>,
        index: Index,
        clock: Arc<NodeClock>,
        objects: Arc<ShardObjects>,
    ) -> Self {
        Self {
            id,
            initial_map: config.cluster.shard_map(),
            storage: config.storage.clone(),
            session_search_time: config.replay.idle_timeout + config.replay.max_lag,
            leadership: group.watch_leadership(),
            index_allocation: group.allocate_space(0).into(),
            append_allocations: Default::default(),
            group,
            clock,
            index: Arc::new(RwLock::new(index)),
            index_progress: watch::Sender::default(),
            index_demand: Notify::new(),
            index_error: Default::default(),
            losses: Default::default(),
            read_cache: ReadCache::default(),
            expected_producers: Default::default(),
            split_error: Default::default(),
            abandoned_split: Default::default(),
            tier: TierReader::new(objects.clone(), objects.node.section_cache.clone()),
            objects,
            tier_problems: Default::default(),
        }
    }

    /// Returns the slots that the shard had before its first split.
    fn get_first_slots(&self, state: &ShardState) -> SlotRange {
        let origin = state.slot_table().get_origin(self.id);
        origin.map_or_else(|| self.initial_map.get_slots(self.id), |origin| origin.slots)
    }

    /// Fails unless this replica believes that it leads. It does not contact a quorum.
    pub fn check_leader(&self) -> Result<(), Status> {
        let leadership = self.leadership.borrow();
        if leadership.is_leader {
            return Ok(());
        }
        Err(ProposeError::NotLeader { leader: leadership.leader.clone() }.into())
    }

    /// Proposes a small command that should succeed on a full disk too, and has no reply.
    pub async fn propose(&self, command: Command) -> Result<(), Status> {
        let entry = command.encode(&[]);
        let applied = match command {
            Command::Purge(_) | Command::Tier(_) => self.group.propose_purge(entry).await,
            _ => self.group.propose_from_reserve(entry).await,
        };
        match applied? {
            Applied::Done => Ok(()),
            other => Err(reject(other)),
        }
    }

    pub fn check_leader_with_time(&self) -> Result<(), Status> {
        self.check_leader()?;
        if self.group.read_state(|state| state.timeline == 0) {
            return Err(Status::Unavailable("the shard has no cluster time yet".into()));
        }
        self.check_lost_splits()
    }

    pub async fn expect_producers(self: Arc<Self>, ids: Vec<ProducerId>) -> Result<(), Status> {
        self.check_leader_with_time()?;
        let (now, mut expected) =
            (self.group.read_state(|state| state.now), self.expected_producers.lock());
        ids.into_iter().for_each(|id| _ = expected.entry(id).or_insert(now));
        Ok(())
    }

    pub async fn report_exit(self: Arc<Self>, report: ExitReport) -> Result<(), Status> {
        self.check_leader_with_time()?;
        if self.group.read_state(|state| state.is_retired(report.producer)) {
            return Ok(());
        }
        self.propose(Command::ReportExit(Box::new(report))).await
    }

    pub async fn append(
        &self,
        mut header: AppendHeader,
        batch: Bytes,
    ) -> Result<AppendReply, Status> {
        self.check_leader_with_time()?;
        // The agent would discard its queue for a group that may be a duplicate of the real one.
        if self.group.read_state(|state| {
            state.active_fingerprint.is_none() && state.is_successor_of(header.known_timeline)
        }) {
            return Err(Status::Unavailable(NO_POLICY_REASON.into()));
        }
        let origin = self.group.read_state(|state| state.slot_table().get_origin(self.id).copied());
        if header.origin_time.is_some_and(|time| origin.is_none_or(|split| split.after != time)) {
            // The parent tells the agent.
            return Err(Status::Unavailable("the append is for a split that was undone".into()));
        }
        // A retired producer has no record left, and can only repeat its final report.
        let is_final = header.report.as_ref().is_some_and(|report| report.is_final);
        if is_final && self.group.read_state(|state| state.is_retired(header.producer)) {
            return Ok(AppendReply { next_sequence: header.first_sequence, ..Default::default() });
        }
        let lost_dictionary_ids = self.find_lost_dictionaries(&batch).await?;
        let (mut screened, mut allocation) = (Cow::Borrowed(&batch[..]), None);
        let last_split_time =
            self.group.read_state(|state| state.slot_table().get_last_split_time(self.id));
        if header.last_split_time != last_split_time {
            // The state machine ignores the append, and its reply says why.
            screened = Cow::Borrowed(&[]);
            (header.inbound_sequence, header.complete_through) = Default::default();
        } else if !batch.is_empty() {
            let screening =
                self.build_screening(&header)?.with_lost_dictionaries(lost_dictionary_ids);
            let index_bytes = estimate_span_bytes(decode_batch(&batch).count());
            let has_space = self.group.can_store_command(batch.len() + index_bytes as usize);
            if !has_space && self.group.is_yielding_leadership() {
                return Err(Status::Unavailable(
                    "the leader is out of disk space, and hands over".into(),
                ));
            }
            allocation = has_space.then(|| self.group.allocate_space(index_bytes));
            let screening = if has_space { screening } else { screening.with_full_disk() };
            screened = screening.screen(&batch).map_err(Status::Rejected)?;
        }
        // On a full disk the entry has only the report and the refusals.
        let header = AppendHeader { received_bytes: batch.len(), ..header };
        let entry = Command::Append(Box::new(header)).encode(&screened);
        let applied = self.group.propose_from_reserve(entry).await?;
        self.append_allocations.lock().extend(allocation);
        match applied {
            Applied::Append(reply) => Ok(reply),
            other => Err(reject(other)),
        }
    }

    fn build_screening(&self, header: &AppendHeader) -> Result<Screening, Status> {
        let clock = self.clock.take_sample()?;
        let screening = self.group.read_state(|state| {
            state.build_screening(
                header.stamp,
                self.get_first_slots(state),
                clock.timeline,
                clock.time,
            )
        });
        screening.map_err(|reason| Status::Unavailable(reason.into()))
    }

    pub async fn commit(self: Arc<Self>, commit: EncodedCommit) -> Result<CommitOutcome, Status> {
        match self.group.propose(Command::Commit(Box::new(commit)).encode(&[])).await? {
            Applied::Commit(outcome) => Ok(outcome),
            other => Err(reject(other)),
        }
    }

    pub async fn manage(self: Arc<Self>, change: Management) -> Result<(), Status> {
        if let Management::OpenRun { partitions, .. } = &change {
            let mut partitions = partitions.clone();
            partitions.sort();
            let first_slots = self.group.read_state(|state| self.get_first_slots(state));
            let end = partitions.iter().try_fold(first_slots.start, |start, slots| {
                (slots.start == start && slots.end > start).then_some(slots.end)
            });
            if end != Some(first_slots.end) {
                return Err(Status::Rejected(format!(
                    "the partitions {partitions:?} do not cover the slots {first_slots} exactly once"
                )));
            }
        }
        self.propose(Command::Manage(change)).await
    }

    pub async fn get_partition(
        self: Arc<Self>,
        id: PartitionId,
    ) -> Result<Option<PartitionState>, Status> {
        self.read_latest(|state| state.get_partition(id)).await
    }

    pub async fn get_summary(self: Arc<Self>, run: RunId) -> Result<Option<RunSummary>, Status> {
        self.read_latest(|state| state.runs.get(&run).map(|run| run.summary.clone())).await
    }

    /// Any replica that has the dictionary answers, because a dictionary never changes.
    pub async fn get_dictionary(
        self: Arc<Self>,
        id: DictionaryId,
    ) -> Result<Option<Bytes>, Status> {
        let find = |state: &ShardState| {
            let found = state.dictionaries.iter().find(|(dictionary, _)| dictionary.id == id);
            found.map(|(_, bytes)| bytes.clone())
        };
        match self.group.read_state(find) {
            Some(dictionary) => Ok(Some(dictionary)),
            None => self.read_latest(find).await,
        }
    }

    /// Reads the state linearizably.
    pub async fn read_latest<T>(&self, read: impl FnOnce(&ShardState) -> T) -> Result<T, Status> {
        self.group.wait_for_read_barrier().await?;
        Ok(self.group.read_state(read))
    }
}
