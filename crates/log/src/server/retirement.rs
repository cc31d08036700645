//! Folds producers that have exited into one sum, so that the state does not grow with restarts.
//!
//! Shard 0 commits each step first, and the others copy it. A step begins only when every shard has
//! the previous one.

use std::sync::Arc;
use std::time::Duration;

use shadowtee_capture::ShardId;
use shadowtee_rpc::Status;
use tokio::time::sleep;

use super::shard::Shard;
use crate::command::Command;
use crate::{LogClient, LogError, RetiredProducers, ShardStatus, protocol};

/// The ledger lists a producer by name for this long after its exit, or for `retention_age`.
const MAX_LISTING_DURATION: Duration = Duration::from_hours(1);
/// This many steps run in that time.
const STEP_COUNT: u32 = 4;

impl Shard {
    pub async fn retire_producers(
        self: Arc<Self>,
        retired: RetiredProducers,
    ) -> Result<(), Status> {
        self.propose(Command::Retire(Box::new(retired))).await
    }

    pub async fn run_retirement(self: Arc<Self>, log: LogClient) {
        let listing_duration = MAX_LISTING_DURATION.min(self.storage.retention_age);
        loop {
            self.wait_for_leadership().await;
            sleep(listing_duration / STEP_COUNT).await;
            let Ok(shards) = log.get_shard_statuses().await else { continue };
            if let Err(error) = self.purge_dictionaries(&log, &shards).await {
                tracing::debug!(%error, "postponed the purge of dictionaries");
            }
            if let Err(error) = advance_retirement(&log, &shards, listing_duration).await {
                tracing::debug!(%error, "postponed the retirement of producers");
            }
        }
    }
}

async fn advance_retirement(
    log: &LogClient,
    shards: &[ShardStatus],
    listing_duration: Duration,
) -> Result<(), LogError> {
    let current = &shards[0].retired;
    for status in shards.iter().filter(|status| status.retired.step < current.step) {
        log.call(status.shard, protocol::RETIRE, current.clone()).await?;
    }
    let cutoff = shards[0].health.now - listing_duration;
    match RetiredProducers::build_next_step(shards, cutoff) {
        Some(next) => log.call(ShardId(0), protocol::RETIRE, next).await,
        None => Ok(()),
    }
}
