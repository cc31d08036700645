//! The messages between the replicas of a group.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shadowtee_rpc::{Method, Role, Status, WithPayloads};

use crate::GroupIdentity;
use crate::rejoin::PeerReport;
use crate::types::{Entry, EntryKind, LogId, LogOutline, Vote};

/// A request for one of a node's groups.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Addressed<T> {
    pub group: String,
    /// The node that the sender expects at this address.
    pub node_id: u64,
    pub body: T,
}

pub(crate) type Request<T> = WithPayloads<Addressed<T>>;

/// A method whose request is valid only within the sender's group.
pub(crate) type GroupMethod<Body, Response> = Method<Request<(GroupIdentity, Body)>, Response>;

/// The methods of the nodes with one role, which only nodes with that role may call.
pub(crate) struct Methods {
    pub append: GroupMethod<AppendRequest, AppendResponse>,
    pub vote: GroupMethod<VoteRequest, VoteResponse>,
    /// The payloads are from `snapshot_transfer::split_snapshot`.
    pub install: GroupMethod<InstallRequest, Vote>,
    pub take_over: Method<Request<TakeOverRequest>, ()>,
    pub report: Method<Request<()>, PeerReport>,
    pub fetch: GroupMethod<FetchRequest, WithPayloads<FetchResponse>>,
    /// Returns the number of retained entries that the replica lacks.
    pub count_missing: Method<Request<()>, u64>,
    pub fetch_common: Method<Request<CommonRequest>, WithPayloads<(PeerReport, EntryHeaders)>>,
    /// The payload is a part of the snapshot that precedes that of `install`.
    pub add_chunk: Method<Request<ChunkRequest>, ()>,
    /// Returns whether the replica has half of its reserved disk space.
    pub has_reserve: Method<Request<()>, bool>,
    /// Returns whether the replica's node can connect to the member with this ID.
    pub can_connect: Method<Request<u64>, bool>,
}

impl Methods {
    pub fn new(role: Role) -> Self {
        Self {
            append: Method::new("raft.append", &[role]),
            vote: Method::new("raft.vote", &[role]),
            install: Method::new("raft.install", &[role]),
            take_over: Method::new("raft.take_over", &[role]),
            report: Method::new("raft.report", &[role]),
            fetch: Method::new("raft.fetch", &[role]),
            count_missing: Method::new("raft.count_missing", &[role]),
            fetch_common: Method::new("raft.fetch_common", &[role]),
            add_chunk: Method::new("raft.add_chunk", &[role]),
            has_reserve: Method::new("raft.has_reserve", &[role]),
            can_connect: Method::new("raft.can_connect", &[role]),
        }
    }
}

/// Consecutive entries, whose payloads travel beside the message.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct EntryHeaders(Vec<(u64, EntryKind)>);

impl EntryHeaders {
    pub fn split_entries(entries: impl IntoIterator<Item = Entry>) -> (Self, Vec<Bytes>) {
        let (headers, payloads) =
            entries.into_iter().map(|entry| ((entry.id.term, entry.kind), entry.payload)).unzip();
        (Self(headers), payloads)
    }

    pub fn join_entries(
        self,
        first_index: u64,
        payloads: Vec<Bytes>,
    ) -> Result<Vec<Entry>, Status> {
        if self.0.len() != payloads.len() {
            let message = format!("{} entries have {} payloads", self.0.len(), payloads.len());
            return Err(Status::Rejected(message));
        }
        let parts = self.0.into_iter().zip(payloads).zip(first_index..);
        Ok(parts
            .map(|(((term, kind), payload), index)| Entry {
                id: LogId { term, index },
                kind,
                payload,
            })
            .collect())
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct AppendRequest {
    pub vote: Vote,
    pub previous_id: Option<LogId>,
    pub committed_id: Option<LogId>,
    pub entries: EntryHeaders,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct AppendResponse {
    pub outcome: AppendOutcome,
    pub condition: FollowerCondition,
}

/// What a follower tells its leader about itself in every response.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct FollowerCondition {
    pub is_disk_full: bool,
    /// False while it catches up after a rejoin, or lacks retained entries or disk space.
    pub may_campaign: bool,
    /// Each node speaks only for itself, so differing configurations cannot pass the leadership back
    /// and forth.
    pub is_preferred_leader: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum AppendOutcome {
    Durable(Option<LogId>),
    Conflict {
        id: LogId,
        hint: Option<Vec<LogId>>,
    },
    HigherVote(Vote),
    /// The entries were not accepted, because earlier ones are waiting for the disk.
    Busy,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct VoteRequest {
    pub is_pre_vote: bool,
    pub vote: Vote,
    pub last_id: Option<LogId>,
    pub transferred_from: Option<Vote>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct VoteResponse {
    pub vote: Vote,
    pub is_granted: bool,
    pub last_id: Option<LogId>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct InstallRequest {
    pub vote: Vote,
    pub outline: LogOutline,
}

/// `vote` and `last_id` are those of the [`InstallRequest`] that will follow.
#[derive(Serialize, Deserialize)]
pub(crate) struct ChunkRequest {
    pub vote: Vote,
    pub last_id: Option<LogId>,
    pub offset: usize,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct TakeOverRequest {
    pub vote: Vote,
    pub successor_id: u64,
    pub last_id: Option<LogId>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct FetchRequest {
    pub range: Range<u64>,
    pub max_bytes: usize,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct FetchResponse {
    /// The first index that the peer retains.
    pub first_index: u64,
    /// Committed entries from the start of the requested range, if the peer has them.
    pub entries: EntryHeaders,
}

/// Asks for the entries from the start of `range` that the peer's log has in common with the sender's,
/// committed or not.
#[derive(Serialize, Deserialize)]
pub(crate) struct CommonRequest {
    pub identity: GroupIdentity,
    /// The last entry of each term in the sender's log.
    pub term_ends: Vec<LogId>,
    pub range: Range<u64>,
}
