//! What a replica reports about itself and its group.

use serde::{Deserialize, Serialize};

/// A node that holds, or will hold, a replica of a group.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Member {
    /// The node's name in the configuration.
    pub name: String,
    /// `HOST:PORT` of the node's RPC server.
    pub address: String,
}

/// A replica's view of who leads its group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leadership {
    /// The Raft term.
    pub term: u64,
    /// The leader of `term`, if it is known.
    pub leader: Option<Member>,
    /// Whether this replica is the leader and has applied every entry of earlier terms. A deposed
    /// leader learns of it late; only a read barrier or a proposal proves leadership.
    pub is_leader: bool,
}

/// How far a replica takes part in its group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReplicaPhase {
    /// Its disk may have lost data, so it waits for its peers' state. It neither votes nor
    /// acknowledges entries.
    #[default]
    Consulting,
    /// It accepts entries, but does not vote until it has those that it may have lost.
    CatchingUp,
    /// It takes part fully.
    Active,
    /// It is not a member, and waits to be added.
    Idle,
}

/// One member, as its group's leader sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberStatus {
    /// The node.
    pub member: Member,
    /// False while it is a learner.
    pub is_voter: bool,
    /// The number of the leader's entries that it has not acknowledged. Only a leader knows this.
    pub lag_entry_count: Option<u64>,
}

/// A replica's state and counters. Every `_end_index` is exclusive.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupStatus {
    /// The group's name.
    pub group: String,
    /// This replica's phase.
    pub phase: ReplicaPhase,
    /// This replica's view of the leader.
    pub leadership: Leadership,
    /// The current membership.
    pub members: Vec<MemberStatus>,
    /// The first retained index.
    pub first_index: u64,
    /// The end of the entries that the state machine has applied.
    pub applied_end_index: u64,
    /// The end of the log.
    pub log_end_index: u64,
    /// The size of this replica's segments and external storage.
    pub stored_bytes: u64,
    /// The size of the entries in memory.
    pub cached_bytes: u64,
    /// Retained entries that this replica has yet to copy from a peer, to apply after an absence, or
    /// to add to its external storage.
    pub missing_entry_count: u64,
    /// Corrupt segments and files found since the process started.
    pub corruption_count: u64,
    /// Whether this replica refuses entries for lack of disk space.
    pub is_disk_full: bool,
}
