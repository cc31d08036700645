//! The replicas of the log and of the controller, as each node reports its own.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::{join, join_all};
use serde::{Deserialize, Serialize};
use shadowtee_config::Config;
use shadowtee_replication::{GroupIdentity, GroupStatus, Member, ReplicaPhase, admin};
use shadowtee_rpc::{Role, Transport};

/// The name of the controllers' Raft group.
pub const CONTROLLER_GROUP: &str = "controller";

/// Returns the `[controller.NAME]` nodes.
pub fn list_controllers(config: &Config) -> Vec<Member> {
    config.controllers.iter().map(|(name, node)| build_member(name, &node.address)).collect()
}

/// Returns the `[log.NAME]` nodes.
pub fn list_log_nodes(config: &Config) -> Vec<Member> {
    config.log_nodes.iter().map(|(name, node)| build_member(name, &node.address)).collect()
}

fn build_member(name: &str, address: &str) -> Member {
    Member { name: name.into(), address: address.into() }
}

/// The replicas on the nodes of one role.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReplicaListing {
    /// By node.
    pub replicas: BTreeMap<String, Vec<GroupStatus>>,
    /// The error of each node that did not answer.
    pub unreachable: BTreeMap<String, String>,
    /// Describes each group that the nodes hold for different clusters.
    #[serde(skip)]
    pub conflicts: Vec<String>,
    /// The groups that have an incarnation, and so can have data.
    #[serde(skip)]
    pub used_groups: BTreeSet<String>,
}

impl ReplicaListing {
    /// Asks `nodes`, and then the members that they name, which an old configuration lacks.
    pub async fn fetch(
        transport: &Transport,
        role: Role,
        mut nodes: Vec<Member>,
        timeout: Duration,
    ) -> Self {
        let mut listing = Self::default();
        let mut identities = BTreeMap::<String, Vec<(String, GroupIdentity)>>::new();
        while !nodes.is_empty() {
            let calls = nodes.into_iter().map(async |node| {
                let client = transport.get_client(role, &node.address);
                let statuses = client.call(admin::LIST_GROUPS, &(), timeout);
                (node.name, join(statuses, client.call(admin::LIST_IDENTITIES, &(), timeout)).await)
            });
            for (name, (result, own_identities)) in join_all(calls).await {
                match result {
                    Ok(mut statuses) => {
                        statuses.retain(|status| status.phase != ReplicaPhase::Idle);
                        for (group, identity) in own_identities.unwrap_or_default() {
                            if statuses.iter().any(|status| status.group == group) {
                                identities.entry(group).or_default().push((name.clone(), identity));
                            }
                        }
                        listing.replicas.insert(name, statuses);
                    }
                    Err(error) => drop(listing.unreachable.insert(name, error.to_string())),
                }
            }
            nodes = listing.list_members().into_values().flatten().collect();
            nodes.retain(|node| listing.iter_nodes().all(|(name, _)| *name != node.name));
            nodes.sort();
            nodes.dedup();
        }
        for (group, replicas) in &identities {
            if replicas.iter().any(|(_, identity)| identity.incarnation.is_some()) {
                listing.used_groups.insert(group.clone());
            }
            let replicas: Vec<_> = replicas.iter().map(|(name, it)| (name.as_str(), it)).collect();
            listing.conflicts.extend(GroupIdentity::describe_conflict(group, &replicas));
        }
        listing
    }

    /// Returns each group's members, according to the replica with the newest log.
    fn list_members(&self) -> BTreeMap<String, Vec<Member>> {
        let mut statuses: Vec<_> = self.replicas.values().flatten().collect();
        statuses.retain(|status| !status.members.is_empty());
        statuses.sort_by_key(|it| (it.leadership.term, it.leadership.is_leader, it.log_end_index));
        let list_own_members =
            |status: &GroupStatus| status.members.iter().map(|it| it.member.clone()).collect();
        statuses.into_iter().map(|it| (it.group.clone(), list_own_members(it))).collect()
    }

    /// Removes the replicas and the unreachable nodes that are no longer members.
    pub fn retain_members(&mut self) {
        let groups = self.list_members();
        let has_node = |members: &Vec<Member>, name: &str| members.iter().any(|it| it.name == name);
        for (name, statuses) in &mut self.replicas {
            statuses.retain(|it| groups.get(&it.group).is_none_or(|all| has_node(all, name)));
        }
        self.unreachable
            .retain(|name, _| groups.is_empty() || groups.values().any(|all| has_node(all, name)));
    }

    /// Returns each node's name, and whether it answered.
    pub fn iter_nodes(&self) -> impl Iterator<Item = (&String, bool)> {
        let unreachable_nodes = self.unreachable.keys().map(|name| (name, false));
        self.replicas.keys().map(|name| (name, true)).chain(unreachable_nodes)
    }

    /// Returns the replicas, ordered by group and then by node.
    pub fn list_replicas(&self) -> Vec<Replica<'_>> {
        let mut replicas: Vec<_> = (self.replicas.iter())
            .flat_map(|(node_name, all)| all.iter().map(|status| Replica { node_name, status }))
            .collect();
        replicas.sort_by_key(|it| (it.status.group.len(), &it.status.group, it.node_name));
        replicas
    }
}

/// One replica of a [`ReplicaListing`].
#[derive(Clone, Copy)]
pub struct Replica<'a> {
    /// The node that holds it.
    pub node_name: &'a str,
    /// What it reports.
    pub status: &'a GroupStatus,
}

impl Replica<'_> {
    /// Names the replica's part in its group, such as `follower` or `catching up`.
    pub fn describe_state(&self) -> String {
        let Self { node_name, status } = *self;
        let is_voter = status.members.iter().any(|it| it.member.name == node_name && it.is_voter);
        let state = match status.phase {
            ReplicaPhase::Consulting => "consulting peers",
            ReplicaPhase::CatchingUp => "catching up",
            _ if status.leadership.is_leader => "leader",
            _ if status.leadership.leader.is_none() => "no leader",
            _ if is_voter => "follower",
            _ => "learner",
        };
        if status.is_disk_full { format!("{state}, disk full") } else { state.into() }
    }
}
