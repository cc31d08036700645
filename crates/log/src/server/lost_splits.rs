//! Repeats a split that a restore has removed from the parent, while the child has kept it.
//!
//! That is possible only until the parent saves a capture or closes a timestamp after the split. So
//! its leader does neither, and denies no split, before it has asked the other nodes and the child.

use std::error::Error;
use std::sync::atomic::Ordering;
use std::time::Duration;

use shadowtee_capture::Split;
use shadowtee_rpc::Status;
use tokio::time::{Instant, sleep};

use super::shard::Shard;
use crate::state::SplitStep;
use crate::{LogClient, protocol};

/// How long the parent waits for the child, before it takes the child's slots back.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(100);

impl Shard {
    /// Fails while the shard may have a lost split to repeat.
    pub fn check_lost_splits(&self) -> Result<(), Status> {
        if self.objects.node.has_polled_peers.load(Ordering::Acquire)
            && self.find_lost_split().is_none()
        {
            return Ok(());
        }
        Err(Status::Unavailable("the shard is comparing its splits with the other nodes'".into()))
    }

    fn find_lost_split(&self) -> Option<Split> {
        let topology = self.objects.node.log.get_topology();
        let split = self.group.read_state(|state| state.find_lost_split(&topology.table))?;
        (*self.abandoned_split.lock() != Some(split)).then_some(split)
    }

    /// Returns once each lost split is repeated or abandoned, or this replica no longer leads.
    pub async fn repeat_lost_splits(&self, log: &LogClient) {
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        while let Some(split) = self.find_lost_split()
            && self.check_leader().is_ok()
        {
            match self.repeat_split(split, log).await {
                Err(error) if Instant::now() >= deadline => {
                    tracing::warn!(child = %split.child, %error, "cannot repeat a lost split");
                    *self.abandoned_split.lock() = Some(split);
                }
                _ => sleep(RETRY_DELAY).await,
            }
        }
    }

    async fn repeat_split(
        &self,
        split: Split,
        log: &LogClient,
    ) -> Result<(), Box<dyn Error + Send + Sync>> {
        let mut topology = log.call(split.child, protocol::GET_TOPOLOGY, ()).await?;
        let members = (topology.members.remove(&split.child))
            .filter(|_| topology.table.splits().contains(&split))
            .ok_or("the child comes from another split")?;
        topology.remove_shards_from(split.child);
        self.group.wait_for_read_barrier().await?;
        if self.find_lost_split() == Some(split) {
            self.propose_split_step(SplitStep::Plan(topology, members)).await?;
            self.propose_split_step(SplitStep::Commit(split.child, split.after)).await?;
            if self.find_lost_split() == Some(split) {
                return Err("the parent has planned another split".into());
            }
            tracing::warn!(parent = %self.id, child = %split.child, "repeated a lost split");
        }
        Ok(())
    }
}
