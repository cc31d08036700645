//! Explores every interleaving of a small three-node Raft in which any node may reboot, and node 0
//! may come back with an empty or an old disk. Rejoin decisions come from the production code.
//!
//! A request and its handling are one step, but the sender remembers the response and acts on it in
//! a later step. So votes and acknowledgements outlive the disk that gave them.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use stateright::{Checker, Model, Property};

use super::{Decision, Floor, PeerReport, decide_rejoin};
use crate::Member;
use crate::types::{LogId, Membership};

const REPLICA_COUNT: usize = 3;
const VICTIM: usize = 0;
const MAX_TERM: u8 = 2;
const MAX_LOG_LENGTH: usize = 2;

/// `SHADOWTEE_MODEL_REBOOTS` raises this bound.
static MAX_REBOOT_COUNT: LazyLock<u8> = LazyLock::new(|| {
    std::env::var("SHADOWTEE_MODEL_REBOOTS").map_or(1, |text| text.parse().unwrap())
});

const NO_LOSS: &str = "a new leader has every committed entry";
const ONE_LEADER: &str = "a term has one leader";
const RECOVERY: &str = "a node that lost a committed entry leads again";

/// The protocol, or the protocol with one part removed.
#[derive(Clone, Copy, PartialEq)]
enum Variant {
    Complete,
    PlainRaft,
    ConsultsOnePeer,
    IgnoresTerm,
    IgnoresLog,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    term: u8,
    voted_for: Option<usize>,
    /// The term of each entry.
    log: Vec<u8>,
}

impl Disk {
    fn get_last_id(&self) -> Option<LogId> {
        Some(LogId { term: (*self.log.last()?).into(), index: self.log.len() as u64 })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Role {
    Consulting { reports: [Option<(u8, Option<LogId>)>; REPLICA_COUNT] },
    Follower,
    Candidate { has_vote: bool },
    Leader { acknowledged_length: usize },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Node {
    disk: Disk,
    role: Role,
    floor: Floor,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    nodes: [Node; REPLICA_COUNT],
    /// What the victim's disk will be after its next loss.
    backup: Disk,
    reboot_count: u8,
    /// The committed log, and the term in which it was committed.
    committed: (Vec<u8>, u8),
    led_terms: [bool; MAX_TERM as usize + 1],
    has_lost_entry: bool,
    has_two_leaders: bool,
    has_victim_forgotten: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Campaign(usize),
    RequestVote { candidate: usize, voter: usize },
    BecomeLeader(usize),
    Propose(usize),
    Replicate { leader: usize, follower: usize, length: usize },
    Commit(usize),
    TakeBackup,
    Reboot { node: usize, loses_disk: bool },
    Consult { node: usize, peer: usize },
}

impl Node {
    /// Adopts a higher term. Returns false if this node ignores a message of `term`.
    fn receive_message(&mut self, term: u8) -> bool {
        if matches!(self.role, Role::Consulting { .. }) {
            return false;
        }
        if term > self.disk.term {
            (self.disk.term, self.disk.voted_for, self.role) = (term, None, Role::Follower);
        }
        term == self.disk.term
    }
}

impl Variant {
    /// Returns the floor, if `reports` suffice.
    fn decide(self, node: usize, reports: &[Option<(u8, Option<LogId>)>]) -> Option<Floor> {
        let ids: Vec<u64> = (0..REPLICA_COUNT as u64).collect();
        let members = ids.iter().map(|id| (*id, Member::default())).collect();
        let membership = Membership { voter_sets: vec![ids.iter().copied().collect()], members };
        let membership = Some((LogId { term: 0, index: 0 }, membership));
        let build_report = |(term, last_id): (u8, _)| PeerReport {
            term: term.into(),
            last_id,
            membership: membership.clone(),
            ..PeerReport::default()
        };
        let reports: BTreeMap<_, _> = ids
            .iter()
            .zip(reports)
            .filter_map(|(id, it)| Some((*id, build_report((*it)?))))
            .collect();
        match (self, decide_rejoin(node as u64, &ids, &reports)) {
            (Self::ConsultsOnePeer, _) => Some(Floor::from_reports(&reports)),
            (Self::IgnoresTerm, Decision::Join(floor)) => Some(Floor { term: 0, ..floor }),
            (Self::IgnoresLog, Decision::Join(floor)) => Some(Floor { last_id: None, ..floor }),
            (_, Decision::Join(floor)) => Some(floor),
            _ => None,
        }
    }

    /// Returns `None` if `action` is not enabled.
    fn apply_action(self, state: &mut State, action: Action) -> Option<()> {
        let nodes = &mut state.nodes;
        match action {
            Action::Campaign(index) => {
                let Node { disk, role, floor } = &mut nodes[index];
                let is_eligible = matches!(role, Role::Follower | Role::Candidate { .. });
                (is_eligible && disk.term < MAX_TERM && floor.admits(disk.get_last_id()))
                    .then_some(())?;
                (disk.term, disk.voted_for) = (disk.term + 1, Some(index));
                *role = Role::Candidate { has_vote: false };
            }
            Action::RequestVote { candidate, voter } => {
                let [requester, voter] = nodes.get_disjoint_mut([candidate, voter]).ok()?;
                let Role::Candidate { has_vote } = &mut requester.role else { return None };
                let last_id = requester.disk.get_last_id();
                (voter.floor.admits(last_id) && voter.receive_message(requester.disk.term))
                    .then_some(())?;
                if last_id >= voter.disk.get_last_id()
                    && *voter.disk.voted_for.get_or_insert(candidate) == candidate
                {
                    *has_vote = true;
                }
            }
            Action::BecomeLeader(index) => {
                let Node { disk, role, .. } = &mut nodes[index];
                (*role == Role::Candidate { has_vote: true }).then_some(())?;
                *role = Role::Leader { acknowledged_length: 0 };
                state.has_two_leaders |=
                    std::mem::replace(&mut state.led_terms[disk.term as usize], true);
            }
            Action::Propose(index) => {
                let Node { disk, role: Role::Leader { .. }, .. } = &mut nodes[index] else {
                    return None;
                };
                (disk.log.len() < MAX_LOG_LENGTH).then(|| disk.log.push(disk.term))?;
            }
            Action::Replicate { leader, follower, length } => {
                let [leader, follower] = nodes.get_disjoint_mut([leader, follower]).ok()?;
                let Role::Leader { acknowledged_length } = &mut leader.role else { return None };
                let entries = leader.disk.log.get(..length)?;
                follower.receive_message(leader.disk.term).then_some(())?;
                follower.role = Role::Follower;
                if !follower.disk.log.starts_with(entries) {
                    follower.disk.log = entries.to_vec();
                }
                *acknowledged_length = length.max(*acknowledged_length);
            }
            Action::Commit(index) => {
                let Node { disk, role: Role::Leader { acknowledged_length }, .. } = &nodes[index]
                else {
                    return None;
                };
                let entries = &disk.log[..*acknowledged_length];
                (entries.last() == Some(&disk.term) && !state.committed.0.starts_with(entries))
                    .then_some(())?;
                state.has_lost_entry |= !entries.starts_with(&state.committed.0);
                state.committed = (entries.to_vec(), disk.term);
            }
            Action::TakeBackup => {
                (state.reboot_count < *MAX_REBOOT_COUNT)
                    .then(|| state.backup = nodes[VICTIM].disk.clone())?;
            }
            Action::Reboot { node: index, loses_disk } => {
                (state.reboot_count < *MAX_REBOOT_COUNT).then(|| state.reboot_count += 1)?;
                let node = &mut nodes[index];
                if loses_disk {
                    node.disk = state.backup.clone();
                    state.has_victim_forgotten |= !node.disk.log.starts_with(&state.committed.0);
                }
                let mut reports = [None; REPLICA_COUNT];
                reports[index] = Some((node.disk.term, node.disk.get_last_id()));
                node.role = if self == Self::PlainRaft {
                    Role::Follower
                } else {
                    Role::Consulting { reports }
                };
                node.floor = Floor::default();
            }
            Action::Consult { node: index, peer } => {
                let [node, peer_node] = nodes.get_disjoint_mut([index, peer]).ok()?;
                let Role::Consulting { reports } = &mut node.role else { return None };
                reports[peer].get_or_insert((peer_node.disk.term, peer_node.disk.get_last_id()));
                if let Some(floor) = self.decide(index, reports) {
                    if floor.term > node.disk.term.into() {
                        (node.disk.term, node.disk.voted_for) =
                            (floor.term as u8, Some(REPLICA_COUNT));
                    }
                    (node.role, node.floor) = (Role::Follower, Floor { term: 0, ..floor });
                }
            }
        }
        Some(())
    }
}

impl Model for Variant {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let node = Node { disk: Disk::default(), role: Role::Follower, floor: Floor::default() };
        vec![State {
            nodes: std::array::repeat(node),
            backup: Disk::default(),
            reboot_count: 0,
            committed: (Vec::new(), 0),
            led_terms: Default::default(),
            has_lost_entry: false,
            has_two_leaders: false,
            has_victim_forgotten: false,
        }]
    }

    fn actions(&self, _state: &State, actions: &mut Vec<Action>) {
        actions.extend([Action::TakeBackup, Action::Reboot { node: VICTIM, loses_disk: true }]);
        for node in 0..REPLICA_COUNT {
            let steps = [Action::Campaign, Action::BecomeLeader, Action::Propose, Action::Commit];
            actions.extend(steps.map(|step| step(node)));
            actions.push(Action::Reboot { node, loses_disk: false });
            for peer in (0..REPLICA_COUNT).filter(|peer| *peer != node) {
                actions.push(Action::RequestVote { candidate: node, voter: peer });
                actions.push(Action::Consult { node, peer });
                let lengths = 0..=MAX_LOG_LENGTH;
                actions.extend(lengths.map(|length| Action::Replicate {
                    leader: node,
                    follower: peer,
                    length,
                }));
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        self.apply_action(&mut state, action)?;
        for Node { disk, role, floor } in &mut state.nodes {
            if floor.admits(disk.get_last_id()) {
                *floor = Floor::default();
            }
            let (committed_log, commit_term) = &state.committed;
            let is_later_leader = matches!(role, Role::Leader { .. }) && disk.term > *commit_term;
            state.has_lost_entry |= is_later_leader && !disk.log.starts_with(committed_log);
        }
        if state.reboot_count == *MAX_REBOOT_COUNT {
            state.backup = Disk::default();
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let no_loss = Property::always(NO_LOSS, |_, state: &State| !state.has_lost_entry);
        let one_leader = Property::always(ONE_LEADER, |_, state: &State| !state.has_two_leaders);
        let recovery = Property::sometimes(RECOVERY, |_, state: &State| {
            state.has_victim_forgotten && matches!(state.nodes[VICTIM].role, Role::Leader { .. })
        });
        match self {
            Self::Complete => vec![no_loss, one_leader, recovery],
            Self::IgnoresTerm => vec![one_leader],
            _ => vec![no_loss],
        }
    }
}

#[test]
fn protocol_is_safe_in_every_reachable_state() {
    let checker = Variant::Complete.checker().threads(4).spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn every_part_of_the_protocol_is_necessary() {
    for (variant, property) in [
        (Variant::PlainRaft, NO_LOSS),
        (Variant::ConsultsOnePeer, NO_LOSS),
        (Variant::IgnoresLog, NO_LOSS),
        (Variant::IgnoresTerm, ONE_LEADER),
    ] {
        let path = variant.checker().spawn_bfs().join().assert_any_discovery(property);
        println!("violates \"{property}\": {:?}", path.into_actions());
    }
}
