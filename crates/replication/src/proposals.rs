//! Admits commands and hands them to Raft in batches.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use openraft::raft::ClientWriteResult;
use parking_lot::Mutex;
use shadowtee_rpc::Schedule;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, oneshot};

use crate::replica::Replica;
use crate::types::{Command, Raft, Types};
use crate::{MAX_COMMAND_BYTES, ProposeError};

/// The most that may be proposed and not yet applied.
const MAX_PENDING_BYTES: usize = 64 << 20;

/// What a proposal occupies besides its command.
const PROPOSAL_OVERHEAD_BYTES: usize = 512;

/// Delivers the outcome of a write. It holds the write's share of [`MAX_PENDING_BYTES`] for as long
/// as Raft holds the write, even if the proposer has given up.
pub(crate) struct Responder<T> {
    sender: oneshot::Sender<T>,
    _permit: OwnedSemaphorePermit,
}

impl<T: Send + 'static> openraft::raft::responder::Responder<Types, T> for Responder<T> {
    fn on_complete(self, result: T) {
        let _ = self.sender.send(result);
    }
}

/// How much of the reserved disk space a command may use.
#[derive(Clone, Copy)]
pub(crate) enum Priority {
    Ordinary,
    Reserve,
    Purge,
}

pub(crate) type Outcome = ClientWriteResult<Types>;

pub(crate) struct ProposalQueue {
    writes: Mutex<Vec<(Command, Option<Responder<Outcome>>)>>,
    write_queued: Notify,
    free_bytes: Arc<Semaphore>,
}

impl ProposalQueue {
    pub fn new() -> Self {
        let free_bytes = Arc::new(Semaphore::new(MAX_PENDING_BYTES));
        Self { writes: Mutex::default(), write_queued: Notify::new(), free_bytes }
    }

    /// The size of the proposals that are not applied yet. Some may be on disk already.
    pub fn get_queued_bytes(&self) -> usize {
        MAX_PENDING_BYTES - self.free_bytes.available_permits()
    }

    /// Hands the queued writes to Raft, at most once per `interval`, until Raft stops. The groups
    /// of one `schedule` share their wake-ups and file system commits.
    pub async fn forward_writes(&self, raft: &Raft, schedule: Schedule, interval: Duration) {
        loop {
            self.write_queued.notified().await;
            let writes = std::mem::take(&mut *self.writes.lock());
            if !writes.is_empty() && raft.write_many(writes).await.is_err() {
                return;
            }
            if !interval.is_zero() {
                schedule.create_timer(interval).await;
            }
        }
    }
}

impl Replica {
    pub fn start_proposal(
        &self,
        command: Bytes,
        priority: Priority,
    ) -> Result<oneshot::Receiver<Outcome>, ProposeError> {
        assert!(!command.is_empty(), "an empty command stands for a lost entry");
        if command.len() > MAX_COMMAND_BYTES {
            return Err(ProposeError::TooLarge { length: command.len() });
        }
        if !self.leadership.borrow().is_leader {
            return Err(self.build_not_leader_error());
        }
        if !self.can_store_command(priority, command.len()) {
            return Err(ProposeError::DiskFull);
        }
        let queue = &self.proposals;
        let cost = (command.len() + PROPOSAL_OVERHEAD_BYTES) as u32;
        let permit = queue.free_bytes.clone().try_acquire_many_owned(cost).ok();
        let permit =
            permit.filter(|_| !self.store.has_backlog()).ok_or(ProposeError::Overloaded)?;
        let (sender, receiver) = oneshot::channel();
        queue.writes.lock().push((Command(command), Some(Responder { sender, _permit: permit })));
        queue.write_queued.notify_one();
        Ok(receiver)
    }
}
