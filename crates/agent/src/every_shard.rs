//! Delivers a report that belongs to no running producer to every shard.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use shadowtee_capture::ShardId;
use shadowtee_log::{LogClient, LogError};
use tokio::time::sleep;

const RETRY_DELAY: Duration = Duration::from_millis(200);

/// Repeats `send` for each shard until it succeeds. A shard that is split afterwards passes the
/// report on to its child, and the children of earlier splits get it from here.
pub(crate) async fn send_to_every_shard<F>(log: &LogClient, send: impl Fn(ShardId) -> F)
where
    F: Future<Output = Result<(), LogError>>,
{
    let send = &send;
    let deliver = |shard| async move {
        while send(shard).await.is_err() {
            sleep(RETRY_DELAY).await;
        }
        loop {
            match log.fetch_splits(shard).await {
                Ok(splits) => return splits,
                Err(_) => sleep(RETRY_DELAY).await,
            }
        }
    };
    let first_shards = log.get_slot_table().initial_map().shards();
    let mut deliveries: FuturesUnordered<_> = first_shards.map(deliver).collect();
    while let Some(splits) = deliveries.next().await {
        deliveries.extend(splits.iter().map(|split| deliver(split.child)));
    }
}
