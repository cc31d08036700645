//! The methods with which an operator inspects and changes groups.

use std::collections::BTreeMap;

use shadowtee_rpc::{Method, Role};

use crate::{GroupIdentity, GroupStatus, Member};

/// Returns the status of every replica on a node.
pub const LIST_GROUPS: Method<(), Vec<GroupStatus>> =
    Method::new("raft.list_groups", &[Role::Admin, Role::Controller, Role::Log]).idempotent();

/// Returns the identity of every replica on a node, by group.
pub const LIST_IDENTITIES: Method<(), BTreeMap<String, GroupIdentity>> =
    Method::new("raft.list_identities", &[Role::Admin, Role::Controller, Role::Log]).idempotent();

/// Calls [`Group::change_members`](crate::Group::change_members) on the named group's leader. The
/// response is `None` once the change is complete, and until then says what it is waiting for.
pub const CHANGE_MEMBERS: Method<(String, Vec<Member>), Option<String>> =
    Method::new("raft.change_members", &[Role::Admin]).idempotent();
