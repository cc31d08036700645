//! Divides the reserved disk space, so that a full replica can always purge.
//!
//! | Free space below | What stops |
//! |---|---|
//! | The reserve | Ordinary commands, if this affects the leader or a majority |
//! | Half of it | Likewise, every command that does not free space. A follower takes entries only if the group cannot commit without it, and copies no segment. |
//!
//! The rest is for elections, purges, the files that replace entries, and checkpoints.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::future::join_all;
use tokio::time::Instant;

use crate::proposals::Priority;
use crate::protocol::FetchRequest;
use crate::replica::Replica;
use crate::store::get_record_bytes;
use crate::types::Entry;

/// The reserve is this, or an eighth of the file system.
const MAX_RESERVED_BYTES: u64 = 256 << 20;
const POLL_INTERVAL: Duration = Duration::from_millis(200);
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// A leader that has entries to send and commits nothing for this long lacks a quorum.
const COMMIT_STALL_DURATION: Duration = Duration::from_secs(1);

/// The latest measurement of a file system, less the entries since and the allocations.
#[derive(Default)]
pub(crate) struct DiskSpace {
    free_bytes: AtomicU64,
    /// 0 until the first measurement.
    reserved_bytes: AtomicU64,
    /// The sum of the [`SpaceAllocation`]s.
    allocated_bytes: AtomicU64,
    /// The size of the largest command that would have used the reserve, or 0 once that fits.
    refused_bytes: AtomicU64,
}

/// Disk space for a file that is yet to be written. Entries cannot use it until this is dropped.
pub struct SpaceAllocation {
    space: Arc<DiskSpace>,
    byte_count: u64,
}

impl SpaceAllocation {
    pub(crate) fn new(space: Arc<DiskSpace>, byte_count: u64) -> Self {
        let mut allocation = Self { space, byte_count: 0 };
        allocation.resize(byte_count);
        allocation
    }

    /// Changes the size. Released space counts as free from the next measurement on.
    pub fn resize(&mut self, byte_count: u64) {
        let previous_count = std::mem::replace(&mut self.byte_count, byte_count);
        self.space
            .allocated_bytes
            .fetch_add(byte_count.wrapping_sub(previous_count), Ordering::SeqCst);
        self.space.consume(byte_count.saturating_sub(previous_count));
    }
}

impl Drop for SpaceAllocation {
    fn drop(&mut self) {
        self.resize(0);
    }
}

impl DiskSpace {
    pub fn update(&self, free_bytes: u64, total_bytes: u64) {
        self.free_bytes.store(free_bytes, Ordering::SeqCst);
        self.reserved_bytes.store(MAX_RESERVED_BYTES.min(total_bytes / 8), Ordering::SeqCst);
        if !self.is_below(1, self.refused_bytes.load(Ordering::SeqCst)) {
            self.refused_bytes.store(0, Ordering::SeqCst);
        }
    }

    pub fn get_allocated_bytes(&self) -> u64 {
        self.allocated_bytes.load(Ordering::SeqCst)
    }

    pub fn consume(&self, byte_count: u64) {
        let subtract = |free_bytes: u64| Some(free_bytes.saturating_sub(byte_count));
        let _ = self.free_bytes.try_update(Ordering::SeqCst, Ordering::SeqCst, subtract);
    }

    /// Whether writing `byte_count` bytes leaves less than the reserve divided by `divisor`.
    fn is_below(&self, divisor: u64, byte_count: u64) -> bool {
        let limit = self.reserved_bytes.load(Ordering::SeqCst) / divisor;
        self.free_bytes.load(Ordering::SeqCst).saturating_sub(byte_count) < limit
    }

    pub fn can_store_entries(&self, byte_count: u64) -> bool {
        !self.is_below(2, byte_count)
    }

    /// Whether a file of `byte_count` bytes leaves room for a checkpoint.
    pub fn can_store_file(&self, byte_count: u64) -> bool {
        !self.is_below(8, byte_count)
    }

    /// Whether a command of `byte_count` bytes leaves the reserve. A refusal is remembered.
    fn admit_command(&self, byte_count: u64) -> bool {
        let is_refused = self.is_below(1, byte_count);
        // One that exceeds the reserve of a small disk may never fit, here or on a successor.
        if is_refused && byte_count <= self.reserved_bytes.load(Ordering::SeqCst) {
            self.refused_bytes.fetch_max(byte_count, Ordering::SeqCst);
        }
        !is_refused
    }

    pub fn is_low(&self) -> bool {
        self.is_below(1, 0)
    }
}

impl Replica {
    /// Whether this replica and a quorum have more than their reserved disk space.
    pub fn has_disk_space(&self) -> bool {
        let is_any_full = self.follower_conditions.lock().values().any(|it| it.is_disk_full);
        let has_space = |id| id == self.node_id || !self.get_follower_condition(id).is_disk_full;
        !self.store.is_disk_full()
            && (!is_any_full || self.get_membership().has_quorum(has_space))
            && self.has_reserve_space()
    }

    /// Whether this replica would refuse commands as the leader. Refusals keep a disk just above its
    /// reserve, so it need not be full.
    pub fn is_short_of_space(&self) -> bool {
        self.store.is_disk_full() || self.store.space.refused_bytes.load(Ordering::SeqCst) > 0
    }

    /// Whether this replica leads without disk space, and a follower that has some will take over.
    pub fn is_yielding_leadership(&self) -> bool {
        self.is_short_of_space()
            && self.raft.get().is_some_and(|raft| !self.list_successors(raft).is_empty())
    }

    /// Whether this replica and a quorum have half of their reserve.
    fn has_reserve_space(&self) -> bool {
        self.has_own_reserve_space() && !self.is_quorum_exhausted.load(Ordering::Relaxed)
    }

    /// Whether a command of `byte_count` bytes fits, after those that are already proposed.
    pub fn can_store_command(&self, priority: Priority, byte_count: usize) -> bool {
        let byte_count = (byte_count + self.proposals.get_queued_bytes()) as u64;
        match priority {
            Priority::Ordinary => {
                self.store.space.admit_command(byte_count) && self.has_disk_space()
            }
            Priority::Reserve => {
                self.has_reserve_space() && self.store.space.can_store_entries(byte_count)
            }
            Priority::Purge => !self.store.is_stalled(),
        }
    }

    pub fn has_own_reserve_space(&self) -> bool {
        !self.store.is_stalled() && self.store.space.can_store_entries(0)
    }

    /// Whether a follower may store `entries`, which came with the leader's `commit_end_index`.
    pub fn can_store_entries(&self, entries: &[Entry], commit_end_index: u64) -> bool {
        let mut last_commit = self.last_commit.lock();
        if last_commit.0 != commit_end_index {
            *last_commit = (commit_end_index, Instant::now());
        }
        let Some(last_entry) = entries.last() else { return true };
        let byte_count = entries.iter().map(get_record_bytes).sum::<usize>() as u64;
        let is_needed = last_entry.id.index >= commit_end_index
            && last_commit.1.elapsed() >= COMMIT_STALL_DURATION;
        is_needed || self.store.space.can_store_entries(byte_count)
    }

    /// While a disk is full, tells the leader whether a quorum can go on, and a follower what to purge.
    pub async fn watch_full_disks(&self) {
        loop {
            self.schedule.create_timer(POLL_INTERVAL).await;
            let leadership = self.leadership.borrow().clone();
            let is_any_full = self.follower_conditions.lock().values().any(|it| it.is_disk_full);
            let is_exhausted = leadership.is_leader && is_any_full && !self.poll_reserves().await;
            self.is_quorum_exhausted.store(is_exhausted, Ordering::Relaxed);
            // The follower may be unable to store the entry that announces the purge.
            if let Some(leader) = leadership.leader.filter(|_| !leadership.is_leader)
                && self.store.is_disk_full()
                && let request = (FetchRequest { range: 0..0, max_bytes: 0 })
                && let Ok(response) = self.request_entries(&leader, request, CALL_TIMEOUT).await
            {
                let index = response.header.first_index.min(self.get_applied_end_index());
                self.purge_index.fetch_max(index, Ordering::Relaxed);
            }
        }
    }

    /// Returns false if every quorum of the members that answer has one without half of its reserve.
    async fn poll_reserves(&self) -> bool {
        let membership = self.get_membership();
        let peers = membership.members.iter().filter(|(id, _)| **id != self.node_id);
        let calls = peers.map(|(id, peer)| async move {
            let result = self.call_peer(peer, self.methods.has_reserve, (), CALL_TIMEOUT).await;
            result.unwrap_or(false).then_some(*id)
        });
        let ids: BTreeSet<u64> = join_all(calls).await.into_iter().flatten().collect();
        membership.has_quorum(|id| id == self.node_id || ids.contains(&id))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refusal_is_remembered_until_it_fits_unless_it_exceeds_the_reserve() {
        let (space, total_bytes) = (DiskSpace::default(), 8000);
        let get_refused_bytes = || space.refused_bytes.load(Ordering::SeqCst);
        space.update(1100, total_bytes);
        assert!(space.admit_command(100) && !space.admit_command(1001));
        assert_eq!(get_refused_bytes(), 0);
        assert!(!space.admit_command(500));
        for (free_bytes, expected_bytes) in [(1499, 500), (1500, 0)] {
            space.update(free_bytes, total_bytes);
            assert_eq!(get_refused_bytes(), expected_bytes);
        }
    }
}
