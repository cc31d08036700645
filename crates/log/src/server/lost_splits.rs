//! Repeats a split that a restore has removed from the parent, while the child has kept it.
//!
//! That is possible only until the parent saves a capture or closes a timestamp after the split. So
//! its leader does neither, and denies no split, before it has asked the other nodes and the child.

use std::error::Error;
use std::time::Duration;

use futures::future::join_all;
use shadowtee_capture::Split;
use shadowtee_replication::admin;
use shadowtee_rpc::{Role, Status};
use tokio::time::{Instant, sleep};

use super::shard::Shard;
use super::split_search::QUORUM_SIZE;
use crate::state::SplitStep;
use crate::{LogClient, get_group_name, protocol};

/// How long the parent waits for a child that no node has, before it takes the child's slots back.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(5);
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(100);

impl Shard {
    /// Fails while the shard may have a lost split to repeat.
    pub fn check_lost_splits(&self) -> Result<(), Status> {
        self.objects.node.split_search.check_finished()?;
        self.find_lost_split().map_or(Ok(()), |Split { child, .. }| {
            Err(Status::Unavailable(format!(
                "waiting for shard {child}, whose split a restore has removed from this shard; start \
                 its nodes, or give up its captures by starting this shard's with --trust-disk"
            )))
        })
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
            let reason = match self.repeat_split(split, log).await {
                Ok(obstacle) => obstacle.map(String::from),
                Err(error) if Instant::now() >= deadline && !self.may_have_child(split).await => {
                    Some(error.to_string())
                }
                Err(_) => None,
            };
            if let Some(reason) = reason {
                tracing::warn!(child = %split.child, reason, "cannot repeat a lost split");
                *self.abandoned_split.lock() = Some(split);
            }
            sleep(RETRY_DELAY).await;
        }
    }

    /// Whether a log node has data of the child of `split`, or the silent ones may have.
    async fn may_have_child(&self, split: Split) -> bool {
        let (node, group) = (&self.objects.node, get_group_name(split.child));
        let clients =
            node.log_nodes.iter().map(|it| node.transport.get_client(Role::Log, &it.address));
        let calls = Vec::from_iter(clients.map(|client| async move {
            client.call(admin::LIST_IDENTITIES, &(), CALL_TIMEOUT).await
        }));
        let results = join_all(calls).await;
        let mut identities = results.iter().flatten().filter_map(|it| it.get(&group));
        !node.should_trust_disk
            && (identities.any(|identity| identity.incarnation.is_some())
                || results.iter().filter(|result| result.is_err()).count() >= QUORUM_SIZE)
    }

    /// Returns why `split` can never be repeated, if that is so.
    async fn repeat_split(
        &self,
        split: Split,
        log: &LogClient,
    ) -> Result<Option<&'static str>, Box<dyn Error + Send + Sync>> {
        let mut topology = log.call(split.child, protocol::GET_TOPOLOGY, ()).await?;
        let members = topology.members.remove(&split.child);
        let Some(members) = members.filter(|_| topology.table.splits().contains(&split)) else {
            return Ok(Some("the child comes from another split"));
        };
        topology.remove_shards_from(split.child);
        self.group.wait_for_read_barrier().await?;
        if self.find_lost_split() == Some(split) {
            for step in
                [SplitStep::Plan(topology, members), SplitStep::Commit(split.child, split.after)]
            {
                match self.propose_split_step(step).await {
                    Err(Status::Rejected(_)) => return Ok(Some("the parent refuses the split")),
                    result => result?,
                }
            }
            if self.find_lost_split() == Some(split) {
                return Ok(Some("the parent has planned another split"));
            }
            tracing::warn!(parent = %self.id, child = %split.child, "repeated a lost split");
        }
        Ok(None)
    }
}
