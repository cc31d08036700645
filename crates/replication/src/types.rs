//! openraft's type parameters, and the serializable forms of its values. Stored and transmitted
//! formats use only the latter, so they do not depend on the openraft version.

use std::any::Any;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use bytes::Bytes;
use crc_fast::CrcAlgorithm;
use openraft::EntryPayload;
use openraft::type_config::alias;
use openraft::vote::RaftLeaderId;
use openraft::vote::leader_id_std::{CommittedLeaderId, LeaderId};
use serde::{Deserialize, Serialize};

use crate::Member;
use crate::proposals::Responder;

openraft::declare_raft_types!(
    pub(crate) Types:
        D = Command,
        R = Option<Box<dyn Any + Send + Sync>>,
        Node = Member,
        LeaderId = LeaderId<u64, u64>,
        Responder<T> = Responder<T>,
);

pub(crate) type Raft = openraft::Raft<Types, crate::applier::Applier>;
pub(crate) type RaftLogId = alias::LogIdOf<Types>;
pub(crate) type RaftVote = alias::VoteOf<Types>;
pub(crate) type RaftEntry = alias::EntryOf<Types>;
pub(crate) type RaftMembership = alias::MembershipOf<Types>;

/// The user's bytes in a log entry.
#[derive(Clone)]
pub(crate) struct Command(pub Bytes);

impl fmt::Display for Command {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} bytes", self.0.len())
    }
}

impl fmt::Debug for Command {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// Returns the Raft ID of the node called `name`. It is never [`Vote::NOBODY`].
pub(crate) fn get_node_id(name: &str) -> u64 {
    crc_fast::checksum(CrcAlgorithm::Crc64Nvme, name.as_bytes()).max(1)
}

/// Identifies an entry. The order is Raft's "more up to date".
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct LogId {
    pub term: u64,
    pub index: u64,
}

/// Returns the index after `last`, or 0 for an empty log.
pub(crate) fn get_end_index(last: Option<LogId>) -> u64 {
    last.map_or(0, |id| id.index + 1)
}

impl From<RaftLogId> for LogId {
    fn from(id: RaftLogId) -> Self {
        Self { term: id.leader_id.term, index: id.index }
    }
}

impl From<LogId> for RaftLogId {
    fn from(id: LogId) -> Self {
        Self::new(CommittedLeaderId::new(id.term), id.index)
    }
}

/// A replica's term and the node that it supports in that term.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Vote {
    pub term: u64,
    pub node_id: u64,
    /// Whether that node is known to have won the election.
    pub is_elected: bool,
}

impl Vote {
    /// A vote for this ID uses up a term without supporting any candidate.
    pub const NOBODY: u64 = 0;
}

impl From<RaftVote> for Vote {
    fn from(vote: RaftVote) -> Self {
        let node_id = *vote.leader_id.node_id();
        Self { term: vote.leader_id.term, node_id, is_elected: vote.committed }
    }
}

impl From<Vote> for RaftVote {
    fn from(vote: Vote) -> Self {
        Self { leader_id: LeaderId::new(vote.term, vote.node_id), committed: vote.is_elected }
    }
}

/// A group's voters and learners.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Membership {
    /// One set, or two during a change. A quorum is a majority of each.
    pub voter_sets: Vec<BTreeSet<u64>>,
    pub members: BTreeMap<u64, Member>,
}

impl Membership {
    pub fn from_voters(voters: &[Member]) -> Self {
        let members: BTreeMap<_, _> =
            voters.iter().map(|member| (get_node_id(&member.name), member.clone())).collect();
        Self { voter_sets: vec![members.keys().copied().collect()], members }
    }

    pub fn is_voter(&self, node_id: u64) -> bool {
        self.voter_sets.iter().any(|voters| voters.contains(&node_id))
    }

    pub fn has_one_voter(&self) -> bool {
        self.members.keys().filter(|id| self.is_voter(**id)).count() == 1
    }

    /// Returns whether the voters for which `is_included` holds form a quorum.
    pub fn has_quorum(&self, is_included: impl Fn(u64) -> bool) -> bool {
        self.voter_sets
            .iter()
            .all(|voters| 2 * voters.iter().filter(|id| is_included(**id)).count() > voters.len())
    }
}

impl From<&RaftMembership> for Membership {
    fn from(membership: &RaftMembership) -> Self {
        let members = membership.nodes().map(|(id, member)| (*id, member.clone())).collect();
        Self { voter_sets: membership.get_joint_config().clone(), members }
    }
}

impl From<Membership> for RaftMembership {
    fn from(membership: Membership) -> Self {
        Self::new(membership.voter_sets, membership.members).expect("every voter is a member")
    }
}

/// What an entry's payload is. The discriminants are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum EntryKind {
    Blank = 0,
    Command = 1,
    Membership = 2,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Entry {
    pub id: LogId,
    pub kind: EntryKind,
    pub payload: Bytes,
}

/// The payload of a blank entry that replaces one whose loss an operator has accepted.
const LOST_PAYLOAD: &[u8] = b"lost";

impl Entry {
    pub fn from_lost_id(id: LogId) -> Self {
        Self { id, kind: EntryKind::Blank, payload: Bytes::from_static(LOST_PAYLOAD) }
    }

    /// Such an entry must never be applied.
    pub fn is_lost(&self) -> bool {
        self.kind == EntryKind::Blank && self.payload == LOST_PAYLOAD
    }

    /// Returns an entry without effect that replaces one which no replica's state reflects. Unlike a
    /// lost entry, it is replicated and applied.
    pub fn from_skipped_id(id: LogId) -> Self {
        Self { id, kind: EntryKind::Command, payload: Bytes::new() }
    }

    pub fn from_membership(id: LogId, membership: &Membership) -> Self {
        let payload = postcard::to_stdvec(membership).expect("a membership is serializable");
        Self { id, kind: EntryKind::Membership, payload: payload.into() }
    }

    pub fn get_membership(&self) -> Option<Membership> {
        (self.kind == EntryKind::Membership)
            .then(|| postcard::from_bytes(&self.payload).expect("a checksummed entry is valid"))
    }
}

/// Returns the entries before the first lost one.
pub(crate) fn take_until_lost(mut entries: Vec<Entry>) -> Vec<Entry> {
    entries.truncate(entries.iter().position(Entry::is_lost).unwrap_or(entries.len()));
    entries
}

impl From<RaftEntry> for Entry {
    fn from(entry: RaftEntry) -> Self {
        let id = entry.log_id.into();
        match entry.payload {
            EntryPayload::Blank => Self { id, kind: EntryKind::Blank, payload: Bytes::new() },
            EntryPayload::Normal(Command(payload)) => {
                Self { id, kind: EntryKind::Command, payload }
            }
            EntryPayload::Membership(membership) => {
                Self::from_membership(id, &(&membership).into())
            }
        }
    }
}

impl From<Entry> for RaftEntry {
    fn from(entry: Entry) -> Self {
        let payload = match (entry.get_membership(), entry.kind) {
            (Some(membership), _) => EntryPayload::Membership(membership.into()),
            (None, EntryKind::Command) => EntryPayload::Normal(Command(entry.payload)),
            (None, _) => EntryPayload::Blank,
        };
        Self { log_id: entry.id.into(), payload }
    }
}

/// The terms and memberships of a log, without its entries.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LogOutline {
    pub last_id: Option<LogId>,
    /// The first entry of each term.
    term_starts: Vec<LogId>,
    memberships: Vec<(LogId, Membership)>,
}

impl LogOutline {
    pub fn end_index(&self) -> u64 {
        get_end_index(self.last_id)
    }

    pub fn membership(&self) -> Option<&(LogId, Membership)> {
        self.memberships.last()
    }

    pub fn list_founder_names(&self) -> BTreeSet<String> {
        let members = self.memberships.first().into_iter().flat_map(|(_, it)| it.members.values());
        members.map(|member| member.name.clone()).collect()
    }

    /// Returns the last entry of each term.
    pub fn list_term_ends(&self) -> Vec<LogId> {
        let to_end = |pair: &[LogId]| LogId { term: pair[0].term, index: pair[1].index - 1 };
        self.term_starts.windows(2).map(to_end).chain(self.last_id).collect()
    }

    pub fn push_entry(&mut self, entry: &Entry) {
        if self.last_id.is_none_or(|last| last.term != entry.id.term) {
            self.term_starts.push(entry.id);
        }
        self.memberships.extend(entry.get_membership().map(|membership| (entry.id, membership)));
        self.last_id = Some(entry.id);
    }

    /// Removes the entries from `end_index` on.
    pub fn truncate(&mut self, end_index: u64) {
        if end_index < self.end_index() {
            self.last_id = end_index.checked_sub(1).and_then(|index| self.get_id(index));
            self.term_starts.retain(|id| id.index < end_index);
            self.memberships.retain(|(id, _)| id.index < end_index);
        }
    }

    pub fn get_id(&self, index: u64) -> Option<LogId> {
        let term_count = self.term_starts.partition_point(|id| id.index <= index);
        let term = self.term_starts[..term_count].last()?.term;
        (index < self.end_index()).then_some(LogId { term, index })
    }

    /// Returns the first entry of `other` at whose index this log has a different entry.
    pub fn find_conflict(&self, other: &Self) -> Option<LogId> {
        let starts = self.term_starts.iter().chain(&other.term_starts);
        starts
            .filter_map(|start| {
                let (own_id, other_id) = (self.get_id(start.index)?, other.get_id(start.index)?);
                (own_id != other_id).then_some(other_id)
            })
            .min()
    }
}
