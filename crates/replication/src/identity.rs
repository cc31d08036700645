//! Tells apart two groups of one name.
//!
//! Raft takes entries with equal terms and indexes for equal, which holds only within one group. So a
//! replica's identity is compared when it is added, when it starts with a disk that the marker does not
//! vouch for, and with every request that carries a vote or entries.

use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shadowtee_rpc::{CallError, Status};

use crate::protocol::Request;
use crate::replica::Replica;
use crate::{Member, admin};

const CALL_TIMEOUT: Duration = Duration::from_secs(5);

/// What a replica knows about the origin of its group. The default is that of an empty replica.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupIdentity {
    /// The names of the members in the group's first entry.
    pub founder_names: BTreeSet<String>,
    /// From [`StateMachine::get_incarnation`](crate::StateMachine::get_incarnation).
    pub incarnation: Option<u64>,
}

impl GroupIdentity {
    /// Whether the two replicas are known to belong to different groups.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        let (own_names, other_names) = (&self.founder_names, &other.founder_names);
        (!own_names.is_empty() && !other_names.is_empty() && own_names != other_names)
            || self.incarnation.zip(other.incarnation).is_some_and(|(own, other)| own != other)
    }

    /// Names the first two of `replicas` that belong to different groups, and the remedy.
    pub fn describe_conflict(group: &str, replicas: &[(&str, &Self)]) -> Option<String> {
        replicas.iter().find_map(|(name, identity)| {
            let (other_name, other) = replicas.iter().find(|it| identity.conflicts_with(it.1))?;
            Some(format!(
                "{name} and {other_name} hold {group} of different clusters ({identity}; {other}); \
                 stop the nodes of the unintended one, delete their data, and start them with a \
                 configuration that also lists the current members"
            ))
        })
    }
}

impl fmt::Display for GroupIdentity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "formed by {}", Vec::from_iter(self.founder_names.clone()).join(", "))?;
        self.incarnation.map_or(Ok(()), |value| write!(formatter, " as {value:016x}"))
    }
}

impl Replica {
    pub fn get_identity(&self) -> GroupIdentity {
        let founder_names = self.store.tail.lock().outline.list_founder_names();
        let incarnation = self.machine.get_incarnation().or(self.store.get_incarnation());
        GroupIdentity { founder_names, incarnation }
    }

    /// Fails if a request with `identity` comes from another group.
    pub fn check_sender(&self, identity: &GroupIdentity) -> Result<(), Status> {
        let identities = [("the sender", identity), ("this node", &self.get_identity())];
        let conflict = GroupIdentity::describe_conflict(&self.options.name, &identities);
        conflict.map_or(Ok(()), |conflict| Err(Status::Rejected(conflict)))
    }

    /// Builds the request of a [`GroupMethod`](crate::protocol::GroupMethod).
    pub fn build_group_request<Body>(
        &self,
        node_id: u64,
        body: Body,
        payloads: Vec<Bytes>,
    ) -> Request<(GroupIdentity, Body)> {
        self.build_request(node_id, (self.get_identity(), body), payloads)
    }

    /// Aborts the node if a Raft request from `sender_id` shows that another group counts this node as
    /// a member, while this replica's group has never had a second one. Refusing only the request
    /// would leave this replica serving clients as the leader of that group's name.
    pub fn abort_if_group_is_duplicate(&self, sender_id: u64) {
        let floor = self.floor.lock().unwrap_or_default();
        let is_duplicate = {
            let outline = &self.store.tail.lock().outline;
            // Below the floor, the disk may have lost the later memberships.
            floor.admits(outline.last_id)
                && outline.membership().is_some_and(|(id, membership)| {
                    id.index == 0 && membership.members.keys().eq([&self.node_id])
                })
        };
        if is_duplicate && sender_id != self.node_id && self.raft.get().is_some() {
            self.store.disk.abort_node(&format!(
                "this node is the only member of its {0}, but other nodes hold a {0} that has it as a \
                 member; if theirs is the intended one, delete this node's data and start it with a \
                 configuration that lists them, and otherwise stop them",
                self.options.name
            ));
        }
    }

    pub async fn fetch_identity(&self, peer: &Member) -> Result<GroupIdentity, CallError> {
        let client = self.get_peer_client(peer);
        let mut identities = client.call(admin::LIST_IDENTITIES, &(), CALL_TIMEOUT).await?;
        Ok(identities.remove(&self.options.name).unwrap_or_default())
    }
}
