//! Tells the log how long the host had no agent. A gateway that started and ended in that time left
//! no other trace of its requests. See `journal/session-gaps.md`.

use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use shadowtee_capture::ShardId;
use shadowtee_log::{AppendHeader, LogClient, LogError};
use tokio::time::sleep;

use crate::agent::APPEND_TIMEOUT;
use crate::every_shard::send_to_every_shard;

/// A running tee connects within 50 ms.
const RECONNECTION_TIMEOUT: Duration = Duration::from_secs(1);
const TOUCH_INTERVAL: Duration = Duration::from_secs(1);

/// Reports the time since `path` was last modified, unless a gateway was running throughout, and
/// then keeps `path` current. Never returns.
pub(crate) async fn track_downtime(log: LogClient, path: &Path, has_resumed_gateway: &AtomicBool) {
    let log = log.with_timeout(APPEND_TIMEOUT);
    if let Ok(stopped_at) = path.metadata().and_then(|metadata| metadata.modified()) {
        sleep(RECONNECTION_TIMEOUT).await;
        if !has_resumed_gateway.load(Relaxed) {
            send_to_every_shard(&log, |shard| report_downtime(&log, shard, stopped_at)).await;
            tracing::info!("no gateway outlived the last agent; its downtime is an untraced gap");
        }
    }
    loop {
        if let Err(error) = tokio::fs::write(path, "").await {
            tracing::warn!(path = %path.display(), %error, "cannot record that the agent is running");
        }
        sleep(TOUCH_INTERVAL).await;
    }
}

async fn report_downtime(
    log: &LogClient,
    shard: ShardId,
    stopped_at: SystemTime,
) -> Result<(), LogError> {
    let agent_downtime = Some(stopped_at.elapsed().unwrap_or_default());
    let header = AppendHeader { agent_downtime, ..AppendHeader::default() };
    log.append(shard, header, Bytes::new()).await.map(drop)
}
