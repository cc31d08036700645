//! The Raft groups of one process.
#![allow(unused_variables)]

use std::path::Path;

use shadowtee_rpc::{Router, Transport};

use crate::{Group, Member, StartError, StateMachine};

/// The settings of one group.
#[derive(Clone, Debug)]
pub struct GroupOptions {
    /// Identifies the group on every node, and names its subdirectory.
    pub name: String,
    /// The members with which the group forms, once all of them have started with an empty disk.
    /// Afterwards they are only the peers to ask for the current membership.
    pub initial_members: Vec<Member>,
    /// A segment is sealed at this size. Disk space is freed in whole segments.
    pub segment_bytes: u64,
}

impl GroupOptions {
    /// Returns the default settings.
    pub fn new(name: impl Into<String>, initial_members: Vec<Member>) -> Self {
        Self { name: name.into(), initial_members, segment_bytes: 64 << 20 }
    }
}

/// The Raft groups of one process. All members of a group have the role of `transport`.
#[derive(Clone)]
pub struct Node {}

impl Node {
    /// Creates and locks `directory`, where the node called `name` stores its groups.
    pub fn open(name: &str, directory: &Path, transport: &Transport) -> Result<Self, StartError> {
        todo!()
    }

    /// Adds the methods that peers call. They also serve groups that start later.
    pub fn add_methods(&self, router: &mut Router) {
        todo!()
    }

    /// Opens a group's store and restores `state_machine`, which must be in its initial state. It
    /// does not wait for peers: the group forms or rejoins in the background.
    pub async fn start_group<S: StateMachine>(
        &self,
        options: GroupOptions,
        state_machine: S,
    ) -> Result<Group<S>, StartError> {
        todo!()
    }

    /// Hands over leaderships and stops all groups.
    pub async fn shutdown(&self) {
        todo!()
    }
}
