//! The state that all parts of one replica share.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use shadowtee_rpc::{
    CallError, Client, Message, Method, Schedule, Status, Transport, WithPayloads,
};
use tokio::sync::{Notify, watch};
use tokio::time::Instant;

use crate::applier::Machine;
use crate::proposals::ProposalQueue;
use crate::protocol::{
    Addressed, FetchRequest, FetchResponse, FollowerCondition, Methods, Request,
};
use crate::rejoin::{Floor, PeerReport};
use crate::snapshot_transfer::SnapshotBuffer;
use crate::store::Store;
use crate::types::{Entry, Membership, Raft, get_node_id};
use crate::{
    ExternalStorage, GroupOptions, GroupStatus, Leadership, Member, MemberStatus, ProposeError,
    ReadError, ReplicaPhase,
};

const PARTITION_TIMEOUT: Duration = Duration::from_secs(1);
/// A fetch ends when the peer has sent nothing for this long, or after `MAX_TRANSFER_DURATION`.
pub(crate) const FETCH_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_TRANSFER_DURATION: Duration = Duration::from_mins(5);

pub(crate) struct Replica {
    pub options: GroupOptions,
    /// Shared by the replicas of the node.
    pub schedule: Schedule,
    pub node_id: u64,
    pub is_preferred_leader: bool,
    pub transport: Transport,
    pub methods: Methods,
    pub store: Arc<Store>,
    pub machine: Machine,
    pub proposals: ProposalQueue,
    /// Unset while the replica consults its peers.
    pub raft: OnceLock<Raft>,
    /// Set until the replica has caught up.
    pub floor: Mutex<Option<Floor>>,
    /// Whether the peers did not count this node as a voter when it last consulted them.
    pub is_outsider: AtomicBool,
    /// Whether a newer membership than this replica's own excludes it.
    pub is_removed: AtomicBool,
    /// See [`Group::declare_unused`](crate::Group::declare_unused).
    pub is_unused: AtomicBool,
    pub external_storage: OnceLock<Weak<dyn ExternalStorage>>,
    pub leadership: watch::Sender<Leadership>,
    /// Wakes the supervisor before its next tick.
    pub state_changed: Notify,
    /// The index before which the user no longer needs entries.
    pub purge_index: AtomicU64,
    pub is_installing_snapshot: AtomicBool,
    pub snapshot_buffer: SnapshotBuffer,
    /// Until then this replica starts no election, because a slow disk is delaying the last one.
    pub election_pause_end: Mutex<Instant>,
    /// By node ID: what each follower's last response said.
    pub follower_conditions: Mutex<BTreeMap<u64, FollowerCondition>>,
    /// The end of the committed entries when this replica first heard from a leader.
    pub first_commit_end_index: OnceLock<u64>,
    /// Whether [`Replica::count_missing_entries`] was 0 when the supervisor last called it.
    pub is_complete: AtomicBool,
    /// The end of the committed entries that a leader last stated, and when it first did.
    pub last_commit: Mutex<(u64, Instant)>,
    /// Whether this replica leads, and no quorum has half of its reserved disk space.
    pub is_quorum_exhausted: AtomicBool,
    /// The peer that is asked first for entries.
    pub fetch_peer_id: AtomicU64,
}

impl Replica {
    pub fn get_raft(&self) -> Result<&Raft, Status> {
        self.raft.get().ok_or_else(|| Status::Unavailable("consulting the other replicas".into()))
    }

    pub fn get_phase(&self) -> ReplicaPhase {
        let is_member = self.get_membership().members.contains_key(&self.node_id);
        let floor = *self.floor.lock();
        match (self.raft.get(), floor) {
            (None, _) => ReplicaPhase::Consulting,
            _ if self.is_removed.load(Ordering::Relaxed) => ReplicaPhase::Idle,
            _ if !is_member && self.is_outsider.load(Ordering::Relaxed) => ReplicaPhase::Idle,
            (_, Some(_)) => ReplicaPhase::CatchingUp,
            (_, None) => ReplicaPhase::Active,
        }
    }

    /// Returns the newest membership in the log, committed or not.
    pub fn get_membership(&self) -> Membership {
        let tail = self.store.tail.lock();
        tail.outline.membership().map(|(_, membership)| membership.clone()).unwrap_or_default()
    }

    pub fn get_follower_condition(&self, node_id: u64) -> FollowerCondition {
        self.follower_conditions.lock().get(&node_id).copied().unwrap_or_default()
    }

    pub fn get_applied_end_index(&self) -> u64 {
        *self.machine.applied_end_index.borrow()
    }

    /// Returns `member` with the address that this node's configuration has for it, if any, so
    /// that a node can move without a membership change.
    pub fn resolve_member(&self, member: &Member) -> Member {
        self.options
            .list_known_nodes()
            .find(|known| known.name == member.name)
            .unwrap_or(member)
            .clone()
    }

    /// Whether this replica has heard from neither a quorum nor a leader for so long that the others
    /// may have held an election.
    pub fn is_partitioned(&self) -> bool {
        self.raft.get().is_none_or(|raft| {
            let metrics = raft.metrics();
            let metrics = metrics.borrow_watched();
            let is_alone = metrics.membership_config.voter_ids().eq([self.node_id]);
            let mut times =
                [metrics.last_quorum_acked, metrics.last_leader_contact].into_iter().flatten();
            !is_alone && times.all(|time| openraft::Instant::elapsed(&*time) > PARTITION_TIMEOUT)
        })
    }

    pub fn build_not_leader_error(&self) -> ProposeError {
        let leader = self.leadership.borrow().leader.clone();
        ProposeError::NotLeader {
            leader: leader.filter(|it| get_node_id(&it.name) != self.node_id),
        }
    }

    pub fn build_request<T>(&self, node_id: u64, body: T, payloads: Vec<Bytes>) -> Request<T> {
        WithPayloads {
            header: Addressed { group: self.options.name.clone(), node_id, body },
            payloads,
        }
    }

    /// Returns the client of the connection that all groups share for small messages.
    pub fn get_peer_client(&self, peer: &Member) -> Client {
        self.transport.get_client(self.transport.role(), &self.resolve_member(peer).address)
    }

    pub async fn call_peer<T, Response: Message>(
        &self,
        peer: &Member,
        method: Method<Request<T>, Response>,
        body: T,
        timeout: Duration,
    ) -> Result<Response, CallError>
    where
        Request<T>: Message,
    {
        let request = self.build_request(get_node_id(&peer.name), body, Vec::new());
        self.get_peer_client(peer).call(method, &request, timeout).await
    }

    /// Like [`Replica::call_peer`], for a response that may take long on a slow link.
    pub async fn fetch_from_peer<T, Response: Message>(
        &self,
        peer: &Member,
        method: Method<Request<T>, Response>,
        body: T,
    ) -> Result<Response, CallError>
    where
        Request<T>: Message,
    {
        let request = self.build_request(get_node_id(&peer.name), body, Vec::new());
        let call = self.get_peer_client(peer).start_call(method, &request, FETCH_TIMEOUT).await?;
        call.receive_response_until(Instant::now() + MAX_TRANSFER_DURATION).await
    }

    pub async fn request_entries(
        &self,
        peer: &Member,
        body: FetchRequest,
        timeout: Duration,
    ) -> Result<WithPayloads<FetchResponse>, CallError> {
        let request = self.build_group_request(get_node_id(&peer.name), body, Vec::new());
        let call =
            self.get_peer_client(peer).start_call(self.methods.fetch, &request, timeout).await?;
        call.receive_response_until(Instant::now() + MAX_TRANSFER_DURATION).await
    }

    /// Describes the log as submitted so far, which may not be durable or repaired yet.
    pub fn describe_log(&self) -> PeerReport {
        let initial_membership = Membership::from_voters(&self.options.initial_members);
        let lost_id = *self.store.lost_id.lock();
        let tail = self.store.tail.lock();
        let (last_id, membership) = (tail.outline.last_id, tail.outline.membership().cloned());
        PeerReport {
            term: tail.vote.term,
            last_id,
            lost_id,
            membership,
            initial_membership,
            has_joined: self.raft.get().is_some(),
            accepts_loss: self.options.should_trust_disk,
        }
    }

    /// Describes the log as submitted so far, once that is durable. A leader replicates entries
    /// before its own fsync, so reporting only what is already durable would hide some.
    pub async fn build_report(&self) -> PeerReport {
        let _ = self.store.detached_ids.subscribe().wait_for(Vec::is_empty).await.map(drop);
        let report = self.describe_log();
        self.store.flush().await;
        PeerReport { term: self.store.tail.lock().vote.term, ..report }
    }

    /// Reads about `max_bytes` from the start of `range`, from a peer if necessary. The first entry
    /// must be committed or held locally.
    pub async fn read_entries(
        &self,
        range: Range<u64>,
        max_bytes: usize,
    ) -> Result<Vec<Entry>, ReadError> {
        let check_retained = || match self.store.first_index() {
            first_index if range.start < first_index => Err(ReadError::Purged { first_index }),
            _ => Ok(()),
        };
        check_retained()?;
        let entries = self.store.read_entries(range.clone(), max_bytes).await;
        if !entries.is_empty() {
            return Ok(entries);
        }
        check_retained()?;
        self.fetch_entries(range, max_bytes).await
    }

    async fn fetch_entries(
        &self,
        range: Range<u64>,
        max_bytes: usize,
    ) -> Result<Vec<Entry>, ReadError> {
        let mut peers: Vec<_> = self.get_membership().members.into_iter().collect();
        peers.retain(|(id, _)| *id != self.node_id);
        peers.sort_by_key(|(id, _)| *id != self.fetch_peer_id.load(Ordering::Relaxed));
        let mut first_indexes = Vec::new();
        for (id, peer) in &peers {
            let request = FetchRequest { range: range.clone(), max_bytes };
            let Ok(WithPayloads { header, payloads }) =
                self.request_entries(peer, request, FETCH_TIMEOUT).await
            else {
                continue;
            };
            match header.entries.join_entries(range.start, payloads) {
                Ok(entries) if !entries.is_empty() => {
                    self.fetch_peer_id.store(*id, Ordering::Relaxed);
                    return Ok(entries);
                }
                _ => first_indexes.push(header.first_index),
            }
        }
        // Nobody has a copy, and a user has declared the entry expired on some replica.
        let is_unanimous = first_indexes.len() == peers.len();
        match first_indexes.into_iter().filter(|first| *first > range.start).min() {
            Some(first_index) if is_unanimous => {
                self.purge_index.fetch_max(first_index, Ordering::Relaxed);
                Err(ReadError::Purged { first_index })
            }
            None if is_unanimous => Err(ReadError::Lost { index: range.start }),
            _ => Err(ReadError::Unavailable { index: range.start }),
        }
    }

    /// Counts the entries in gaps, in damaged segments, missing from the external storage, and
    /// committed while this replica was down or full. Readiness, status, leadership and member changes all
    /// take a replica for complete only if this is 0.
    pub fn count_missing_entries(&self) -> u64 {
        // Read first: applying an entry or a checkpoint can add to the other terms.
        let unapplied_count = (self.first_commit_end_index.get())
            .map_or(0, |end_index| end_index.saturating_sub(self.get_applied_end_index()));
        let ranges =
            self.store.list_gaps().into_iter().chain(self.store.archive.list_damaged_segments());
        let external_count = self.get_external_storage().map_or(0, |it| it.count_missing_entries());
        let gap_count = ranges.map(|range| range.end - range.start).sum::<u64>();
        gap_count + external_count + unapplied_count.max(self.count_unstored_entries())
    }

    /// Counts the committed entries for which this replica has had no disk space.
    fn count_unstored_entries(&self) -> u64 {
        if self.has_own_reserve_space() {
            return 0;
        }
        let (commit_end_index, _) = *self.last_commit.lock();
        let stored_end_index = self.store.archive.list_segments().last().map_or(0, |it| it.end);
        commit_end_index.saturating_sub(stored_end_index.max(self.store.get_checkpoint_end_index()))
    }

    fn get_external_storage(&self) -> Option<Arc<dyn ExternalStorage>> {
        self.external_storage.get()?.upgrade()
    }

    pub fn get_status(&self) -> GroupStatus {
        let log_end_index = self.store.tail.lock().outline.end_index();
        let matched_ids =
            self.raft.get().and_then(|raft| raft.metrics().borrow_watched().replication.clone());
        let membership = self.get_membership();
        let mut members: Vec<_> = (membership.members.iter())
            .map(|(id, member)| MemberStatus {
                member: self.resolve_member(member),
                is_voter: membership.is_voter(*id),
                lag_entry_count: matched_ids.as_ref().and_then(|ids| ids.get(id)).map(|matched| {
                    log_end_index.saturating_sub(matched.map_or(0, |id| id.index + 1))
                }),
            })
            .collect();
        members.sort_by(|left, right| left.member.cmp(&right.member));
        let leadership = self.leadership.borrow().clone();
        let cached_bytes = self.store.tail.lock().get_cached_bytes() as u64;
        GroupStatus {
            group: self.options.name.clone(),
            phase: self.get_phase(),
            leadership,
            members,
            first_index: self.store.first_index(),
            applied_end_index: self.get_applied_end_index(),
            log_end_index,
            stored_bytes: self.store.archive.get_stored_bytes()
                + self.get_external_storage().map_or(0, |it| it.get_stored_bytes()),
            cached_bytes,
            missing_entry_count: self.count_missing_entries(),
            corruption_count: self.store.get_corruption_count(),
            is_disk_full: self.is_short_of_space(),
        }
    }
}
