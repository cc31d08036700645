//! What a replica must learn before it takes part, when its disk may have lost data.
//!
//! Raft assumes that a replica remembers its votes and the entries that it acknowledged. Every such
//! promise was made to a peer that had already stored the term, or submitted the entry. So the
//! highest term and the most up-to-date log among all other voters bound everything forgotten. The
//! replica adopts that term, and votes as though it had that log until it really does.
//!
//! This module is the pure decision. `model` checks it exhaustively.

#[cfg(test)]
mod model;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::types::{LogId, Membership, get_end_index};

/// What a replica has on its disk, whatever its phase.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct PeerReport {
    pub term: u64,
    pub last_id: Option<LogId>,
    /// See [`Store::lost_id`](crate::store::Store::lost_id).
    pub lost_id: Option<LogId>,
    pub membership: Option<(LogId, Membership)>,
    /// The membership with which this replica would form the group.
    pub initial_membership: Membership,
    /// Whether this process has finished consulting its peers.
    pub has_joined: bool,
    /// Whether an operator has accepted the loss of the entries that no replica has.
    pub accepts_loss: bool,
}

/// An upper bound on what a replica may have promised and forgotten.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Floor {
    pub term: u64,
    pub last_id: Option<LogId>,
}

impl Floor {
    pub fn from_reports(reports: &BTreeMap<u64, PeerReport>) -> Self {
        Self {
            term: reports.values().map(|report| report.term).max().unwrap_or(0),
            last_id: reports.values().filter_map(|report| report.last_id).max(),
        }
    }

    /// Whether a log that ends at `last_id` may receive this replica's vote. The replica's own log
    /// must also pass before it may be a candidate.
    pub fn admits(&self, last_id: Option<LogId>) -> bool {
        last_id >= self.last_id
    }
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Decision {
    /// More reports are needed, from some or all of these nodes.
    Wait(Vec<u64>),
    /// Every node is empty, but this one would form the group with other members.
    Mismatch(u64),
    /// No node has entries, but this one knows that the group once had a leader.
    Orphaned(u64),
    /// No node has more than the first entry, so the group is new.
    Form,
    Join(Floor),
}

/// Returns the newest membership in `reports`.
pub(crate) fn find_membership(reports: &BTreeMap<u64, PeerReport>) -> Option<&Membership> {
    let memberships = reports.values().filter_map(|report| report.membership.as_ref());
    memberships.max_by_key(|(id, _)| *id).map(|(_, membership)| membership)
}

/// Returns the last entry that a quorum has synced, and so may have acknowledged, if no log in
/// `reports` reaches it any more.
pub(crate) fn find_lost_commit(reports: &BTreeMap<u64, PeerReport>) -> Option<LogId> {
    let (membership, floor) = (find_membership(reports)?, Floor::from_reports(reports));
    let has_quorum = |entry_id: &LogId| {
        membership.has_quorum(|id| reports.get(&id).is_some_and(|it| it.lost_id >= Some(*entry_id)))
    };
    let lost_ids = reports.values().filter_map(|report| report.lost_id);
    lost_ids.filter(has_quorum).max().filter(|id| Some(*id) > floor.last_id)
}

/// Whether a replica whose marker matches its disk may join without the voters that are silent.
///
/// A marker can be restored together with its disk. So a quorum of replicas that have all just
/// started cannot rule out that only a silent voter has the newest entries.
pub(crate) fn has_running_quorum(own_id: u64, reports: &BTreeMap<u64, PeerReport>) -> bool {
    find_membership(reports).is_some_and(|membership| {
        membership.has_quorum(|id| reports.contains_key(&id))
            && reports
                .iter()
                .any(|(&id, it)| id != own_id && it.has_joined && membership.is_voter(id))
    })
}

/// Decides from the `reports` that were requested after this process started, its own included.
/// `known_ids` are all nodes in the configuration.
pub(crate) fn decide_rejoin(
    own_id: u64,
    known_ids: &[u64],
    reports: &BTreeMap<u64, PeerReport>,
) -> Decision {
    let is_silent = |id: &u64| !reports.contains_key(id);
    let Some(membership) = find_membership(reports) else {
        // One empty disk is a loss; only all of them together are a new group.
        let founder_ids = reports[&own_id].initial_membership.members.keys();
        let ids = known_ids.iter().chain(founder_ids.filter(|id| !known_ids.contains(id)));
        let silent_ids: Vec<u64> = ids.copied().filter(is_silent).collect();
        if !silent_ids.is_empty() {
            return Decision::Wait(silent_ids);
        }
        if let Some((id, _)) = reports.iter().find(|(_, report)| report.term > 0) {
            return Decision::Orphaned(*id);
        }
        let own_voters = &reports[&own_id].initial_membership.voter_sets;
        let mismatch =
            reports.iter().find(|(_, peer)| peer.initial_membership.voter_sets != *own_voters);
        return mismatch.map_or(Decision::Form, |(id, _)| Decision::Mismatch(*id));
    };
    let voter_ids = membership.members.keys().copied().filter(|id| membership.is_voter(*id));
    let mut required_ids: Vec<u64> = voter_ids.collect();
    // A sole voter has no other voter to report a later membership that its disk has lost.
    if required_ids == [own_id] {
        required_ids = known_ids.to_vec();
    }
    let silent_ids: Vec<u64> = required_ids.into_iter().filter(is_silent).collect();
    // A node that a quorum does not know as a voter has never counted toward a decision alone.
    let is_outsider = !membership.is_voter(own_id) && membership.has_quorum(|id| !is_silent(&id));
    if !silent_ids.is_empty() && !is_outsider {
        return Decision::Wait(silent_ids);
    }
    let (floor, own) = (Floor::from_reports(reports), &reports[&own_id]);
    // Peers that have formed the group and held no election are as good as empty.
    let is_new = floor.term == 0
        && get_end_index(floor.last_id) == 1
        && own.last_id.is_none()
        && *membership == own.initial_membership;
    if is_new { Decision::Form } else { Decision::Join(floor) }
}
