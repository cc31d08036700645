//! A replica's periodic duties: publishing leadership, checkpoints and retention.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use openraft::ServerState;
use openraft::async_runtime::WatchReceiver;
use shadowtee_rpc::Schedule;
use tokio::time::{Instant, sleep, timeout};

use crate::Leadership;
use crate::replica::Replica;
use crate::types::Raft;

pub(crate) const TICK_INTERVAL: Duration = Duration::from_millis(50);
const PANIC_CHECK_INTERVAL: Duration = Duration::from_millis(600);
const STORAGE_INTERVAL: Duration = Duration::from_millis(200);

/// A follower stops redirecting clients to a leader that has been silent for this long.
const LEADER_HINT_LIFETIME: Duration = Duration::from_millis(500);

/// Checkpoints cost at most the inverse of this in write volume.
const MIN_LOG_BYTES_PER_CHECKPOINT_BYTE: u64 = 32;

impl Replica {
    /// Runs the replica until Raft fails, and then aborts the node.
    pub async fn run(self: Arc<Self>) {
        let reason = match self.start_raft().await {
            Ok(raft) => {
                let background_work = async {
                    tokio::join!(
                        biased;
                        self.catch_up(raft),
                        self.proposals.forward_writes(raft, self.schedule, self.options.commit_interval),
                        self.place_leader(raft), self.detect_removal(),
                        self.check_reachability(raft), self.watch_full_disks(),
                    );
                    std::future::pending().await
                };
                tokio::select! {
                    biased;
                    reason = self.publish_leadership(raft) => reason,
                    reason = wait_for_panic(raft, self.schedule) => reason,
                    reason = background_work => reason,
                }
            }
            Err(reason) => reason,
        };
        self.store.disk.abort_node(&format!("Raft failed in {}: {reason}", self.options.name));
    }

    /// Returns the error with which Raft stopped.
    async fn publish_leadership(&self, raft: &Raft) -> String {
        let metrics = raft.metrics();
        loop {
            let applied_term = self.machine.outline.lock().last_id.map(|id| id.term);
            let leadership = {
                let metrics = metrics.borrow_watched();
                if let Err(error) = &metrics.running_state {
                    return error.to_string();
                }
                let is_in_contact = metrics.state == ServerState::Leader
                    || metrics.last_leader_contact.is_some_and(|time| {
                        openraft::Instant::elapsed(&*time) < LEADER_HINT_LIFETIME
                    });
                let leader_id = metrics.current_leader.filter(|_| is_in_contact);
                let leader = leader_id.and_then(|id| metrics.membership_config.get_node(&id));
                Leadership {
                    term: metrics.current_term,
                    leader: leader.map(|member| self.resolve_member(member)),
                    is_leader: metrics.state == ServerState::Leader
                        && applied_term == Some(metrics.current_term),
                }
            };
            if leadership != *self.leadership.borrow() {
                let Leadership { term, leader, is_leader } = &leadership;
                let leader = leader.as_ref().map(|member| member.name.as_str());
                tracing::info!(term, leader, is_leader, "the leadership changed");
                self.leadership.send_replace(leadership);
            }
            tokio::select! {
                biased;
                // Lets Raft publish the metrics that go with the change.
                () = self.state_changed.notified() => sleep(Duration::from_millis(1)).await,
                () = self.schedule.create_timer(TICK_INTERVAL) => {}
            }
        }
    }

    /// Expires cached entries, watches free space, takes checkpoints and deletes what the user has
    /// purged.
    pub async fn maintain_storage(self: Arc<Self>) {
        let (mut expiries, mut open_segment) = (VecDeque::new(), (None, Instant::now()));
        loop {
            let now = Instant::now();
            expiries.push_back((now + self.options.cache_duration, self.get_applied_end_index()));
            while let Some((_, end_index)) = expiries.pop_front_if(|(time, _)| *time <= now) {
                self.store.tail.lock().evict_before(end_index);
            }
            self.is_complete.store(self.count_missing_entries() == 0, Ordering::Relaxed);
            self.store.refresh_free_space().await;
            let purge_index = self.purge_index.load(Ordering::Relaxed);
            if let Some(raft) = self.raft.get() {
                if self.get_applied_end_index() > 0
                    && let Err(error) = self.store.save_origin(self.machine.get_incarnation()).await
                {
                    tracing::debug!(%error, "cannot record the group's origin yet");
                }
                let applied_id = self.machine.outline.lock().last_id;
                if let Some(id) = applied_id
                    && let Err(error) = self.store.save_commit_hint(id).await
                {
                    tracing::debug!(%error, "cannot record the committed entry yet");
                }
                let open_index = self.store.archive.find_open_segment();
                if open_segment.0 != open_index {
                    open_segment = (open_index, now);
                }
                // Only sealed segments are deleted.
                let is_old = now - open_segment.1 >= self.options.segment_duration;
                if open_index.is_some_and(|index| is_old || index < purge_index)
                    && !self.store.is_stalled()
                {
                    let _ = timeout(STORAGE_INTERVAL, self.store.seal_open_segment()).await;
                }
                let is_removed = self.is_removed.load(Ordering::Relaxed);
                let release_index = match is_removed {
                    true => self.get_applied_end_index(),
                    false => self
                        .store
                        .archive
                        .round_down_to_segment(purge_index.min(self.get_applied_end_index())),
                };
                self.release_entries(raft, release_index).await;
                if is_removed && let Err(error) = self.store.evict_segments().await {
                    tracing::error!(%error, "cannot delete the segments of a removed replica");
                }
            }
            if let Err(error) = self.store.purge_before(purge_index).await {
                tracing::error!(%error, purge_index, "cannot purge segments");
            }
            self.schedule.create_timer(STORAGE_INTERVAL).await;
        }
    }

    /// Takes a checkpoint if one is due or if it releases the entries before `purge_index`.
    async fn release_entries(&self, raft: &Raft, purge_index: u64) {
        let state_bytes = self.store.get_checkpoint_state_bytes() as u64;
        let interval_bytes = self
            .options
            .checkpoint_interval_bytes
            .max(MIN_LOG_BYTES_PER_CHECKPOINT_BYTE * state_bytes);
        let is_due = self.machine.bytes_since_checkpoint.load(Ordering::Relaxed) >= interval_bytes;
        let needs_checkpoint = is_due || purge_index > self.store.get_checkpoint_end_index();
        // Raft does not take requests while it waits for a stalled disk, which purging may cure.
        let _ = timeout(STORAGE_INTERVAL, async {
            if needs_checkpoint {
                let _ = raft.trigger().snapshot().await;
            }
            if purge_index > self.store.get_purgeable_end_index() {
                let _ = raft.trigger().purge_log(purge_index - 1).await;
            }
        })
        .await;
    }
}

/// A panic in one of Raft's tasks leaves its metrics unchanged; only a request reveals it.
async fn wait_for_panic(raft: &Raft, schedule: Schedule) -> String {
    loop {
        schedule.create_timer(PANIC_CHECK_INTERVAL).await;
        if let Err(error) = raft.with_state_machine(|_| Box::pin(async {})).await {
            return error.to_string();
        }
    }
}
