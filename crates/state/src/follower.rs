//! Reads the change log into the history as far as it is needed, and removes what no hold keeps.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use shadowtee_capture::Timestamp;
use shadowtee_database::{ChangeLogBatch, ChangeLogReader, LoggedTransaction};
use tokio::sync::{mpsc, watch};
use tokio::time::{sleep, timeout};

use crate::holds::Holds;
use crate::{ChangeHistory, Coverage, State};

/// Nothing further is read while the history has this size.
const MAX_HISTORY_BYTES: usize = 1 << 30;
const STALL_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
const MIN_REMOVAL_INTERVAL: Duration = Duration::from_millis(20);

pub(crate) struct Follower {
    history: RwLock<ChangeHistory>,
    pub holds: Arc<Holds>,
    /// The latest time that anybody has waited for.
    requested_time: watch::Sender<Timestamp>,
    /// Changes with the history, and while the applier catches up with that.
    pub progress: watch::Sender<()>,
}

/// The follower's end of the connection to an applier, which closes both channels when it stops.
pub(crate) struct ApplierLink {
    /// Gets each transaction before the history can remove it.
    pub transactions: mpsc::UnboundedSender<Arc<LoggedTransaction>>,
    pub applied_state: watch::Receiver<State>,
}

impl Follower {
    pub fn new(history: ChangeHistory) -> Self {
        let (holds, requested_time, progress) = Default::default();
        Self { history: RwLock::new(history), holds, requested_time, progress }
    }

    pub fn read_history<T>(&self, read: impl FnOnce(&ChangeHistory) -> T) -> T {
        read(&self.history.read_recursive())
    }

    pub async fn wait_for_history(&self, through: Timestamp) -> Coverage {
        let mut progress = self.progress.subscribe();
        loop {
            let (at, has_ended) = self.read_history(|it| (it.complete_through(), it.has_ended()));
            if at >= through {
                return Coverage::Complete;
            } else if has_ended {
                return Coverage::Ended { at };
            }
            self.requested_time.send_modify(|time| *time = through.max(*time));
            if timeout(STALL_TIMEOUT, progress.changed()).await.is_err() {
                return Coverage::Stalled { at };
            }
        }
    }

    /// Never returns.
    pub async fn follow_log(&self, reader: Option<ChangeLogReader>, applier: Option<ApplierLink>) {
        let reading = async {
            if let Some(reader) = reader {
                self.read_log(reader, applier).await;
            }
        };
        tokio::join!(reading, self.follow_holds());
    }

    async fn follow_holds(&self) {
        loop {
            self.holds.changed.notified().await;
            self.update_history(|_| {});
            sleep(MIN_REMOVAL_INTERVAL).await;
        }
    }

    async fn read_log(&self, mut reader: ChangeLogReader, mut applier: Option<ApplierLink>) {
        let (mut progress, mut requests) =
            (self.progress.subscribe(), self.requested_time.subscribe());
        let mut has_failed = false;
        while !self.read_history(ChangeHistory::has_ended) {
            let complete_through = self.read_history(ChangeHistory::complete_through);
            _ = requests.wait_for(|&time| time > complete_through).await;
            let has_capacity = || self.read_history(ChangeHistory::byte_count) < MAX_HISTORY_BYTES;
            _ = progress.wait_for(|()| has_capacity()).await;
            let batch = match reader.read_batch().await {
                Ok(batch) => batch,
                Err(error) => {
                    if !std::mem::replace(&mut has_failed, true) {
                        tracing::warn!("{error}");
                    }
                    sleep(RETRY_INTERVAL).await;
                    continue;
                }
            };
            has_failed = false;
            let (first_state, is_at_end) =
                (self.read_history(ChangeHistory::first_state), batch.transactions.is_empty());
            self.add_batch(batch, applier.as_ref());
            if let Some(applier) = &mut applier {
                // This bounds the transactions that have left the history and wait for the applier.
                _ = applier.applied_state.wait_for(|&state| state >= first_state).await;
            }
            if is_at_end {
                sleep(POLL_INTERVAL).await;
            }
        }
    }

    fn add_batch(&self, batch: ChangeLogBatch, applier: Option<&ApplierLink>) {
        self.update_history(|history| {
            let first_index = history.last_state();
            history.add_unindexed(batch);
            let Some(applier) = applier else { return };
            for transaction in (first_index..).map_while(|index| history.get_transaction(index)) {
                _ = applier.transactions.send(transaction.clone());
            }
        });
    }

    fn update_history(&self, update: impl FnOnce(&mut ChangeHistory)) {
        let get_extent = |it: &ChangeHistory| {
            (it.first_state(), it.last_state(), it.complete_through(), it.has_ended())
        };
        let mut history = self.history.write();
        let old_extent = get_extent(&history);
        update(&mut history);
        self.holds.remove_unheld(|horizon| history.remove_through(horizon));
        history.update_index();
        let has_changed = get_extent(&history) != old_extent;
        drop(history);
        if has_changed {
            self.progress.send_replace(());
        }
    }
}
