//! The handle of one replica.
#![allow(unused_variables)]

use std::ops::Range;

use bytes::Bytes;
use tokio::sync::watch;

use crate::{GroupStatus, Leadership, ProposeError, ReadError, StateMachine};

/// The longest command.
pub const MAX_COMMAND_BYTES: usize = 48 << 20;

/// A committed command.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LogEntry {
    /// The index that [`StateMachine::apply`] received.
    pub index: u64,
    /// The command.
    pub command: Bytes,
}

/// A command that has its place in the leader's queue.
pub struct Proposal<S>(std::marker::PhantomData<S>);

impl<S: StateMachine> Proposal<S> {
    /// Waits until the command is on the disks of a quorum and applied here, for at most 5 s.
    pub async fn wait_for_reply(self) -> Result<S::Reply, ProposeError> {
        todo!()
    }
}

/// This node's replica of a group. Clones are handles to the same replica.
pub struct Group<S>(std::marker::PhantomData<S>);

impl<S> Clone for Group<S> {
    fn clone(&self) -> Self {
        todo!()
    }
}

impl<S: StateMachine> Group<S> {
    /// Replicates `command` and returns the state machine's reply.
    pub async fn propose(&self, command: Bytes) -> Result<S::Reply, ProposeError> {
        self.start_proposal(command)?.wait_for_reply().await
    }

    /// Queues `command` without waiting. Commands enter the log in the order of these calls.
    pub fn start_proposal(&self, command: Bytes) -> Result<Proposal<S>, ProposeError> {
        todo!()
    }

    /// Confirms with a quorum that this replica is the leader, and waits until its state machine
    /// has applied everything committed before the call.
    pub async fn wait_for_read_barrier(&self) -> Result<(), ProposeError> {
        todo!()
    }

    /// Calls `read` with the local state machine, which may be stale unless
    /// [`Group::wait_for_read_barrier`] came first. Applying waits while `read` runs.
    pub fn read_state<T>(&self, read: impl FnOnce(&S) -> T) -> T {
        todo!()
    }

    /// Returns a receiver of this replica's view of the leader.
    pub fn watch_leadership(&self) -> watch::Receiver<Leadership> {
        todo!()
    }

    /// Returns a receiver of the exclusive end of the applied indexes.
    pub fn watch_applied_end_index(&self) -> watch::Receiver<u64> {
        todo!()
    }

    /// Reads the applied commands in `range`, on any replica. It stops at about `max_bytes`, but
    /// returns at least one command unless the applied part of `range` has none. Entries that are
    /// corrupt or missing here are read from a peer.
    pub async fn read_entries(
        &self,
        range: Range<u64>,
        max_bytes: usize,
    ) -> Result<Vec<LogEntry>, ReadError> {
        todo!()
    }

    /// Lets this replica delete the applied entries before `index`. It checkpoints the state machine
    /// and deletes whole segments, in the background. Call it on every replica.
    pub fn purge_before(&self, index: u64) {
        todo!()
    }

    /// Returns the lowest index from which this replica's segments hold at most `max_bytes`, or the
    /// start of its newest segment.
    pub fn find_retention_index(&self, max_bytes: u64) -> u64 {
        todo!()
    }

    /// Returns this replica's state and counters.
    pub fn get_status(&self) -> GroupStatus {
        todo!()
    }
}
