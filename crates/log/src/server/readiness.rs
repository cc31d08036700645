//! Confirms which shards the log has, and that the node runs a replica of each.
//!
//! A node with an empty or old disk does not know the shards that splits have added, and so cannot
//! report that it lacks their entries. After a restore, it may know of splits that were undone.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shadowtee_rpc::Status;
use tokio::time::sleep;

use super::shard_set::ShardSet;
use crate::{LogClient, get_group_name};

const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(2);
const VERIFICATION_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub(super) struct ShardDiscovery {
    log: LogClient,
    shards: ShardSet,
    /// Why the node may not know every split that preceded its start.
    obstacle: Arc<Mutex<Option<String>>>,
}

impl ShardDiscovery {
    pub fn new(log: &LogClient, shards: ShardSet) -> Self {
        let obstacle = Arc::new(Mutex::new(Some("not every shard has answered".into())));
        Self { log: log.with_timeout(ATTEMPT_TIMEOUT), shards, obstacle }
    }

    /// Asks every shard for its splits, and from then on one parent at a time. Never returns.
    pub async fn verify_splits(self) {
        while let Err(error) = self.log.fetch_slot_table().await {
            *self.obstacle.lock() = Some(error.to_string());
            sleep(RETRY_DELAY).await;
        }
        *self.obstacle.lock() = None;
        for round_index in 0_usize.. {
            sleep(VERIFICATION_INTERVAL).await;
            let table = self.log.get_slot_table();
            if let Some(split_index) = round_index.checked_rem(table.splits().len()) {
                _ = self.log.fetch_splits(table.splits()[split_index].parent).await;
            }
            // A node that is lost between the plan and the commit must not block the split for good.
            if let Some(planned) = table.plan_split()
                && let Ok(child) = self.shards.find_shard(planned.child)
                && let Ok(splits) = self.log.fetch_splits(planned.parent).await
                && splits.iter().all(|split| split.child != planned.child)
            {
                child.group.declare_unused();
            }
        }
    }

    /// Returns the groups of the shards that can have captures. It fails until all are running.
    pub fn list_groups(&self) -> Result<Vec<String>, Status> {
        if let Some(obstacle) = &*self.obstacle.lock() {
            return Err(Status::Unavailable(format!("cannot list the log's shards: {obstacle}")));
        }
        let get_group = |id| match self.shards.find_shard(id) {
            Ok(_) => Ok(get_group_name(id)),
            Err(_) => {
                Err(Status::Unavailable(format!("the replica of shard {id} has not started")))
            }
        };
        self.log.get_slot_table().shards().map(get_group).collect()
    }
}
