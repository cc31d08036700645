//! The handle of one replica.

use std::marker::PhantomData;
use std::ops::Range;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use openraft::errors::ClientWriteError;
use parking_lot::RwLock;
use shadowtee_rpc::Schedule;
use tokio::sync::{oneshot, watch};
use tokio::time::{Instant, timeout};

use crate::proposals::{Outcome, Priority};
use crate::replica::Replica;
use crate::types::EntryKind;
use crate::{
    ExternalStorage, GroupStatus, Leadership, Member, MembershipError, Node, ProposeError,
    ReadError, SpaceAllocation, StateMachine,
};

const CONTACT_CHECK_INTERVAL: Duration = Duration::from_millis(250);
const PROPOSAL_TIMEOUT: Duration = Duration::from_secs(5);

/// The longest command.
pub const MAX_COMMAND_BYTES: usize = 48 << 20;

/// A committed command.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LogEntry {
    /// The index that [`StateMachine::apply`] received.
    pub index: u64,
    /// The command, or nothing if [`GroupOptions::should_trust_disk`](crate::GroupOptions) has
    /// accepted the loss of the entry.
    pub command: Bytes,
}

/// A command that is in the leader's queue.
pub struct Proposal<S> {
    replica: Arc<Replica>,
    receiver: oneshot::Receiver<Outcome>,
    state_type: PhantomData<fn() -> S>,
}

impl<S: StateMachine> Proposal<S> {
    /// Waits until the command is on the disks of a quorum and applied here, for at most 5 s, and
    /// only while this replica is in contact with a quorum or a new leader.
    pub async fn wait_for_reply(mut self) -> Result<S::Reply, ProposeError> {
        let deadline = Instant::now() + PROPOSAL_TIMEOUT;
        let outcome = loop {
            let outcome = timeout(CONTACT_CHECK_INTERVAL, &mut self.receiver).await;
            if outcome.is_ok() || Instant::now() >= deadline || self.replica.is_partitioned() {
                break outcome;
            }
        };
        match outcome {
            Ok(Ok(Ok(response))) => {
                let reply = response.data.and_then(|reply| reply.downcast().ok());
                Ok(*reply.expect("a command has a reply of its state machine's type"))
            }
            Ok(Ok(Err(ClientWriteError::ForwardToLeader(_)))) => {
                Err(self.replica.build_not_leader_error())
            }
            _ => Err(ProposeError::OutcomeUnknown),
        }
    }
}

/// This node's replica of a group. Clones are handles to the same replica.
pub struct Group<S> {
    pub(crate) replica: Arc<Replica>,
    pub(crate) state: Arc<RwLock<S>>,
    /// Keeps the replica's tasks running.
    pub(crate) _node: Node,
}

impl<S> Clone for Group<S> {
    fn clone(&self) -> Self {
        Self { replica: self.replica.clone(), state: self.state.clone(), _node: self._node.clone() }
    }
}

impl<S: StateMachine> Group<S> {
    /// Replicates `command`, which must not be empty, and returns the state machine's reply.
    pub async fn propose(&self, command: Bytes) -> Result<S::Reply, ProposeError> {
        self.start_proposal(command)?.wait_for_reply().await
    }

    /// Queues `command` without waiting. Commands enter the log in the order of these calls.
    pub fn start_proposal(&self, command: Bytes) -> Result<Proposal<S>, ProposeError> {
        self.queue_command(command, Priority::Ordinary)
    }

    /// Like [`Group::propose`], but may use half of the reserved disk space. It is for the few small
    /// commands that should go on when the disk is full.
    pub async fn propose_from_reserve(&self, command: Bytes) -> Result<S::Reply, ProposeError> {
        self.queue_command(command, Priority::Reserve)?.wait_for_reply().await
    }

    /// Like [`Group::propose`], but may use all disk space. `command` must lead to a purge.
    pub async fn propose_purge(&self, command: Bytes) -> Result<S::Reply, ProposeError> {
        self.queue_command(command, Priority::Purge)?.wait_for_reply().await
    }

    /// Returns false if this replica or, as far as a leader knows, a quorum is down to its reserved
    /// disk space, so that only [`Group::propose_from_reserve`] can succeed.
    pub fn has_disk_space(&self) -> bool {
        self.replica.has_disk_space()
    }

    /// Whether [`Group::propose`] would find disk space for a command of `byte_count` bytes.
    pub fn can_store_command(&self, byte_count: usize) -> bool {
        self.replica.can_store_command(Priority::Ordinary, byte_count)
    }

    /// Whether this replica leads without disk space, and a follower that has some will take over.
    pub fn is_yielding_leadership(&self) -> bool {
        self.replica.is_yielding_leadership()
    }

    /// Whether this replica can store a file of `byte_count` bytes that leads to a purge. Such a file
    /// may use most of the reserved disk space.
    pub fn can_store_file(&self, byte_count: u64) -> bool {
        !self.replica.store.is_stalled() && self.replica.store.space.can_store_file(byte_count)
    }

    /// Sets `byte_count` bytes of this replica's free disk space aside, whether or not it has them.
    pub fn allocate_space(&self, byte_count: u64) -> SpaceAllocation {
        SpaceAllocation::new(self.replica.store.space.clone(), byte_count)
    }

    fn queue_command(
        &self,
        command: Bytes,
        priority: Priority,
    ) -> Result<Proposal<S>, ProposeError> {
        let receiver = self.replica.start_proposal(command, priority)?;
        Ok(Proposal { replica: self.replica.clone(), receiver, state_type: PhantomData })
    }

    /// Confirms with a quorum that this replica is the leader, and waits until its state machine
    /// has applied everything committed before the call.
    pub async fn wait_for_read_barrier(&self) -> Result<(), ProposeError> {
        self.replica.wait_for_read_barrier().await.map(drop)
    }

    /// Calls `read` with the local state machine, which may be stale unless
    /// [`Group::wait_for_read_barrier`] came first. Applying waits while `read` runs.
    pub fn read_state<T>(&self, read: impl FnOnce(&S) -> T) -> T {
        read(&self.state.read())
    }

    /// Returns a receiver of this replica's view of the leader.
    pub fn watch_leadership(&self) -> watch::Receiver<Leadership> {
        self.replica.leadership.subscribe()
    }

    /// Returns a receiver of the exclusive end of the applied indexes.
    pub fn watch_applied_end_index(&self) -> watch::Receiver<u64> {
        self.replica.machine.applied_end_index.subscribe()
    }

    /// Reads the applied commands in `range`, on any replica. It stops at about `max_bytes`, but
    /// returns at least one command unless the applied part of `range` has none. Entries that are
    /// corrupt or missing here are read from a peer.
    pub async fn read_entries(
        &self,
        range: Range<u64>,
        max_bytes: usize,
    ) -> Result<Vec<LogEntry>, ReadError> {
        let mut range = range.start..range.end.min(self.replica.get_applied_end_index());
        let mut commands = Vec::new();
        while commands.is_empty() && !range.is_empty() {
            let entries = self.replica.read_entries(range.clone(), max_bytes).await?;
            range.start += entries.len() as u64;
            commands.extend(entries.into_iter().filter_map(|entry| {
                let command = match entry.kind {
                    EntryKind::Command => entry.payload,
                    _ => entry.is_lost().then(Bytes::new)?,
                };
                Some(LogEntry { index: entry.id.index, command })
            }));
        }
        Ok(commands)
    }

    /// Lets this replica delete the applied entries before `index`. It checkpoints the state machine
    /// and deletes whole segments, in the background. Call it on every replica.
    pub fn purge_before(&self, index: u64) {
        let index = index.min(self.replica.get_applied_end_index());
        self.replica.purge_index.fetch_max(index, Ordering::Relaxed);
    }

    /// Returns the lowest end that the log has had since the previous call, if it was cut or has just
    /// been opened. What the user derived from later entries, in any earlier process, is invalid.
    pub fn take_truncation_index(&self) -> Option<u64> {
        let index = self.replica.store.truncation_index.swap(u64::MAX, Ordering::Relaxed);
        (index < u64::MAX).then_some(index)
    }

    /// Whether the restart marker showed that this replica's disk was not replaced or restored
    /// since the previous process.
    pub fn is_disk_current(&self) -> bool {
        self.replica.store.is_current
    }

    /// Declares that the group had committed no command at some time since this replica started. The
    /// replica then forms or joins it with a majority, if another member stays silent.
    pub fn declare_unused(&self) {
        self.replica.is_unused.store(true, Ordering::Relaxed);
    }

    /// Includes `storage` in this replica's status. Call it once, before the node serves requests.
    pub fn set_external_storage(&self, storage: Weak<dyn ExternalStorage>) {
        self.replica.external_storage.get_or_init(|| storage);
    }

    /// Returns the lowest index from which this replica's segments hold at most `max_bytes`, or the
    /// start of its newest segment.
    pub fn find_retention_index(&self, max_bytes: u64) -> u64 {
        let store = &self.replica.store;
        store.archive.find_retention_index(max_bytes).unwrap_or_else(|| store.first_index())
    }

    /// The schedule of the node's periodic work.
    pub fn schedule(&self) -> Schedule {
        self.replica.schedule
    }

    /// Returns this replica's state and counters.
    pub fn get_status(&self) -> GroupStatus {
        self.replica.get_status()
    }

    /// Makes `voters` the group's only members. New ones join as learners, and nobody is promoted or
    /// removed until all of `voters` hold every retained entry. Call it on the leader, and again after
    /// an error that is not [`MembershipError::Invalid`].
    pub async fn change_members(&self, voters: &[Member]) -> Result<(), MembershipError> {
        self.replica.change_members(voters).await
    }
}
