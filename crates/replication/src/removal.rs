//! Finds out that this replica is no longer a member, so that it deletes its entries.

use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use tokio::time::timeout;

use crate::replica::Replica;
use crate::types::LogId;

const REMOVAL_CHECK_INTERVAL: Duration = Duration::from_secs(3);

impl Replica {
    /// Prepares the log of a replica that was removed while it was down, before Raft starts.
    ///
    /// Only applied entries are deleted, and no leader will announce a commit to this replica again. So
    /// Raft applies the entries through the commit hint, and the later ones are truncated.
    pub async fn truncate_if_removed(&self) {
        if !self.is_outsider.load(Ordering::Relaxed) || !self.ask_if_removed().await {
            return;
        }
        self.mark_removed();
        let outline = self.store.tail.lock().outline.clone();
        // An earlier membership could make this replica a quorum again.
        let membership_id = outline.membership().map(|(id, _)| *id);
        let applied_id = self.machine.outline.lock().last_id;
        let kept_id = membership_id.max(applied_id).max(self.get_commit_after_removal());
        if kept_id < outline.last_id {
            self.store.truncate_after(kept_id).await;
        }
    }

    /// Returns an entry of this log that is known to be committed, if this replica is removed.
    pub fn get_commit_after_removal(&self) -> Option<LogId> {
        let id = self.store.commit_hint.get_id()?;
        let is_in_log = self.store.tail.lock().outline.get_id(id.index) == Some(id);
        (is_in_log && self.is_removed.load(Ordering::Relaxed)).then_some(id)
    }

    fn mark_removed(&self) {
        tracing::info!("this node is no longer a member; deleting its segments");
        self.is_removed.store(true, Ordering::Relaxed);
    }

    /// Keeps `is_removed` up to date. The leader does not tell a node that it has been removed, so a
    /// replica without a leader asks its peers.
    pub async fn detect_removal(&self) {
        let mut leadership = self.leadership.subscribe();
        loop {
            let _ = leadership.wait_for(|it| it.leader.is_none()).await;
            while timeout(
                REMOVAL_CHECK_INTERVAL,
                leadership.wait_for(|it| it.leader.is_some()).map(drop),
            )
            .await
            .is_err()
            {
                if !self.is_removed.load(Ordering::Relaxed) && self.ask_if_removed().await {
                    self.mark_removed();
                }
            }
            self.is_removed.store(false, Ordering::Relaxed);
        }
    }

    /// Whether the newest membership among the replicas of this group excludes this node.
    async fn ask_if_removed(&self) -> bool {
        let own = self.store.tail.lock().outline.membership().cloned();
        let Some((own_id, own)) = own else { return false };
        let peers = own.members.values().chain(self.options.list_known_nodes());
        let responses =
            join_all(peers.map(|peer| self.request_report(peer.clone(), Duration::ZERO))).await;
        let own_identity = self.get_identity();
        let memberships = responses.into_iter().filter_map(|(_, response)| {
            let (report, identity) = response?;
            report.membership.filter(|_| !own_identity.conflicts_with(&identity))
        });
        memberships
            .max_by_key(|(id, _)| *id)
            .is_some_and(|(id, newest)| id >= own_id && !newest.members.contains_key(&self.node_id))
    }
}
