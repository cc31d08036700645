//! Runs the user's state machine for openraft.

use std::any::Any;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias::{SnapshotMetaOf, SnapshotOf, StoredMembershipOf};
use openraft::{RaftSnapshotBuilder, StoredMembership};
use parking_lot::{Mutex, RwLock};
use tokio::sync::watch;

use crate::replica::Replica;
use crate::store::{Checkpoint, Store, get_record_bytes};
use crate::types::{Entry, EntryKind, LogOutline, RaftLogId, Types};
use crate::{RestoreError, StateMachine};

/// What applying an entry costs beyond its bytes, when deciding on the next checkpoint.
const ENTRY_COST_BYTES: usize = 1024;

/// A [`StateMachine`] without its type, so that the Raft code is compiled once.
pub(crate) trait ErasedStateMachine: Send + Sync + 'static {
    fn apply(&self, index: u64, command: Bytes) -> Box<dyn Any + Send + Sync>;
    fn snapshot(&self) -> Bytes;
    fn restore(&self, snapshot: Bytes) -> Result<(), RestoreError>;
    fn get_incarnation(&self) -> Option<u64>;
}

impl<S: StateMachine> ErasedStateMachine for RwLock<S> {
    fn apply(&self, index: u64, command: Bytes) -> Box<dyn Any + Send + Sync> {
        Box::new(self.write().apply(index, command))
    }

    fn snapshot(&self) -> Bytes {
        self.read().snapshot()
    }

    fn restore(&self, snapshot: Bytes) -> Result<(), RestoreError> {
        self.write().restore(snapshot)
    }

    fn get_incarnation(&self) -> Option<u64> {
        self.read().get_incarnation()
    }
}

/// The user's state machine and how far it has applied the log.
pub(crate) struct Machine {
    state: Arc<dyn ErasedStateMachine>,
    pub outline: Mutex<LogOutline>,
    pub applied_end_index: watch::Sender<u64>,
    pub bytes_since_checkpoint: AtomicU64,
}

impl Machine {
    pub fn new(state: Arc<dyn ErasedStateMachine>) -> Self {
        let applied_end_index = watch::Sender::new(0);
        Self {
            state,
            outline: Mutex::default(),
            applied_end_index,
            bytes_since_checkpoint: 0.into(),
        }
    }

    pub fn get_incarnation(&self) -> Option<u64> {
        self.state.get_incarnation()
    }

    pub fn restore_checkpoint(&self, checkpoint: Checkpoint) -> Result<(), RestoreError> {
        let end_index = checkpoint.outline.end_index();
        if end_index > 0 {
            self.state.restore(checkpoint.state)?;
            *self.outline.lock() = checkpoint.outline;
            self.applied_end_index.send_replace(end_index);
        }
        Ok(())
    }
}

pub(crate) fn build_snapshot(checkpoint: Checkpoint) -> SnapshotOf<Types, Checkpoint> {
    let last_log_id = checkpoint.outline.last_id.map(Into::into);
    let last_membership = get_stored_membership(&checkpoint.outline);
    let meta = SnapshotMetaOf::<Types> { last_log_id, last_membership };
    SnapshotOf::<Types, Checkpoint> { meta, snapshot: checkpoint }
}

fn get_stored_membership(outline: &LogOutline) -> StoredMembershipOf<Types> {
    outline.membership().cloned().map_or_else(Default::default, |(id, membership)| {
        StoredMembership::new(Some(id.into()), membership.into())
    })
}

/// Holds the replica weakly, because the replica owns the Raft instance that owns this.
pub(crate) struct Applier(pub Weak<Replica>);

pub(crate) fn upgrade_replica(replica: &Weak<Replica>) -> io::Result<Arc<Replica>> {
    replica.upgrade().ok_or_else(|| io::Error::other("the replica has stopped"))
}

impl RaftStateMachine<Types> for Applier {
    type SnapshotData = Checkpoint;
    type SnapshotBuilder = CheckpointWriter;

    async fn applied_state(
        &mut self,
    ) -> io::Result<(Option<RaftLogId>, StoredMembershipOf<Types>)> {
        let replica = upgrade_replica(&self.0)?;
        let outline = replica.machine.outline.lock();
        Ok((outline.last_id.map(Into::into), get_stored_membership(&outline)))
    }

    async fn apply<Entries>(&mut self, mut entries: Entries) -> io::Result<()>
    where
        Entries: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let replica = upgrade_replica(&self.0)?;
        let machine = &replica.machine;
        while let Some((entry, responder)) = entries.try_next().await? {
            let entry = Entry::from(entry);
            machine.outline.lock().push_entry(&entry);
            let cost = get_record_bytes(&entry) + ENTRY_COST_BYTES;
            machine.bytes_since_checkpoint.fetch_add(cost as u64, Ordering::Relaxed);
            let reply = (entry.kind == EntryKind::Command && !entry.payload.is_empty())
                .then(|| machine.state.apply(entry.id.index, entry.payload));
            if reply.is_none() {
                replica.state_changed.notify_one();
            }
            // Published before the reply, so that a proposer can read its own entry.
            machine.applied_end_index.send_if_modified(|end_index| {
                *end_index = entry.id.index + 1;
                machine.applied_end_index.receiver_count() > 0
            });
            if let Some(responder) = responder {
                responder.send(reply);
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> CheckpointWriter {
        CheckpointWriter(upgrade_replica(&self.0).ok().map(|replica| {
            replica.machine.bytes_since_checkpoint.store(0, Ordering::Relaxed);
            let outline = replica.machine.outline.lock().clone();
            (replica.store.clone(), Checkpoint { outline, state: replica.machine.state.snapshot() })
        }))
    }

    async fn install_snapshot(
        &mut self,
        _meta: &SnapshotMetaOf<Types>,
        checkpoint: Checkpoint,
    ) -> io::Result<()> {
        let replica = upgrade_replica(&self.0)?;
        replica.store.save_checkpoint(checkpoint.clone()).await;
        replica.machine.restore_checkpoint(checkpoint).map_err(io::Error::other)
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<Types, Checkpoint>>> {
        let checkpoint = upgrade_replica(&self.0)?.store.get_checkpoint();
        Ok(checkpoint.outline.last_id.is_some().then(|| build_snapshot(checkpoint)))
    }
}

/// A checkpoint that has been taken and is yet to be stored.
pub(crate) struct CheckpointWriter(Option<(Arc<Store>, Checkpoint)>);

impl RaftSnapshotBuilder<Types> for CheckpointWriter {
    type SnapshotData = Checkpoint;

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Types, Checkpoint>> {
        let (store, checkpoint) = self.0.take().ok_or(io::ErrorKind::Interrupted)?;
        store.save_checkpoint(checkpoint.clone()).await;
        Ok(build_snapshot(checkpoint))
    }
}
