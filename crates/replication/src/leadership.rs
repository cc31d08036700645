//! Moves the leadership to the preferred leader, and away from a replica that cannot serve.

use std::collections::VecDeque;
use std::sync::atomic::Ordering;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use shadowtee_rpc::CallError;
use tokio::time::Instant;

use crate::replica::Replica;
use crate::supervisor::TICK_INTERVAL;
use crate::types::Raft;
use crate::{Leadership, ReplicaPhase};

/// How long the preferred leader must be healthy before it is given the leadership.
const BALANCE_DELAY: Duration = Duration::from_secs(5);

/// A successor has the minimum election timeout to store the leader's last entry, or the group has no
/// leader until an election. So the preferred leader may trail the quorum by at most this many ticks.
const MAX_LAG_TICK_COUNT: usize = 5;

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// The leader hands over after this many probes in a row in which no successor could connect to it.
const MAX_FAILED_PROBE_COUNT: u32 = 3;

impl Replica {
    pub async fn place_leader(&self, raft: &Raft) {
        let (mut unready_time, mut applied_end_indexes) = (Instant::now(), VecDeque::new());
        loop {
            let Leadership { term, is_leader, .. } = *self.leadership.borrow();
            if term == 0
                && (self.is_preferred_leader || self.options.initial_members.len() == 1)
                && self.get_phase() == ReplicaPhase::Active
            {
                // The first election need not wait for a timeout.
                let _ = raft.trigger().elect(true).await;
            }
            applied_end_indexes.truncate(MAX_LAG_TICK_COUNT);
            let earlier_end_index = applied_end_indexes.back().copied().unwrap_or(0);
            applied_end_indexes.push_front(self.get_applied_end_index());
            let successor_ids = if is_leader { self.list_successors(raft) } else { Vec::new() };
            // Only the leader serves reads, so it should not need its peers for them.
            let is_unfit = self.is_short_of_space() || !self.is_complete.load(Ordering::Relaxed);
            let successor_id = match is_unfit {
                true => successor_ids.first().copied(),
                false if self.is_preferred_leader => None,
                false => successor_ids.into_iter().find(|id| {
                    self.get_follower_condition(*id).is_preferred_leader
                        && get_matched_end_index(raft, *id) >= earlier_end_index
                }),
            };
            let delay = if is_unfit { BALANCE_DELAY / 5 } else { BALANCE_DELAY };
            match successor_id {
                Some(id) if unready_time.elapsed() >= delay => {
                    let _ = raft.trigger().transfer_leader(id).await;
                    unready_time = Instant::now();
                }
                Some(_) => {}
                None => unready_time = Instant::now(),
            }
            self.schedule.create_timer(TICK_INTERVAL).await;
        }
    }

    /// Hands over if this replica leads and accepts no connections. Heartbeats use the leader's own
    /// connections, so no follower would campaign.
    pub async fn check_reachability(&self, raft: &Raft) {
        let mut failure_count = 0;
        loop {
            self.schedule.create_timer(PROBE_INTERVAL).await;
            let is_leader = self.leadership.borrow().is_leader;
            let is_unreachable = is_leader && self.is_unreachable(raft).await;
            failure_count = if is_unreachable { failure_count + 1 } else { 0 };
            if failure_count >= MAX_FAILED_PROBE_COUNT {
                tracing::warn!("no follower can connect to this node; handing over the leadership");
                self.hand_over_leadership(|_| true).await;
            }
        }
    }

    async fn is_unreachable(&self, raft: &Raft) -> bool {
        let (successor_ids, members) = (self.list_successors(raft), self.get_membership().members);
        for peer in successor_ids.iter().filter_map(|id| members.get(id)) {
            let call =
                self.call_peer(peer, self.methods.can_connect, self.node_id, 2 * PROBE_TIMEOUT);
            if !matches!(call.await, Ok(false)) {
                return false;
            }
        }
        !successor_ids.is_empty()
    }

    /// A member that is connected and slow to answer counts as reachable.
    pub async fn can_connect(&self, member_id: u64) -> bool {
        let Some(member) = self.get_membership().members.remove(&member_id) else { return true };
        let result = self.call_peer(&member, self.methods.has_reserve, (), PROBE_TIMEOUT).await;
        !matches!(result, Err(CallError::Unreachable { .. } | CallError::ConnectionLost { .. }))
    }
}

/// Returns the end of the entries that the follower `node_id` has acknowledged.
fn get_matched_end_index(raft: &Raft, node_id: u64) -> u64 {
    let metrics = raft.metrics();
    let metrics = metrics.borrow_watched();
    let matched_id = metrics.replication.as_ref().and_then(|ids| *ids.get(&node_id)?);
    matched_id.map_or(0, |id| id.index + 1)
}
