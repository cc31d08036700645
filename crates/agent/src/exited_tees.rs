//! Reports the counters of tees that exited while no agent held their shared memory.

use std::path::PathBuf;
use std::time::Duration;

use futures::future::join_all;
use shadowtee_capture::ShardId;
use shadowtee_log::{ExitReport, LogClient};
use shadowtee_tee::{CounterFile, CounterRecord};

const RETRY_DELAY: Duration = Duration::from_millis(200);

/// Sends the content of `file` to every shard, and then removes it.
pub(crate) async fn report_exit(
    log: LogClient,
    node_name: String,
    agent_socket: PathBuf,
    file: CounterFile,
) {
    let record = &file.record;
    let copied = record.counters.inbound.copied;
    if copied > 0 || record.counters.calls.copied > 0 || !record.is_final {
        let shards = log.shard_map().shards();
        join_all(shards.map(|shard| send_report(&log, shard, &node_name, record))).await;
        tracing::info!(tee = record.name, copied, "reported a tee that exited without an agent");
    }
    CounterFile::remove(&agent_socket, record.producer);
}

async fn send_report(log: &LogClient, shard: ShardId, node_name: &str, record: &CounterRecord) {
    let (inbound, calls) = (&record.counters.inbound, &record.counters.calls);
    loop {
        let report = ExitReport {
            producer: record.producer,
            node_name: node_name.into(),
            tee_name: record.name.clone(),
            tee_age: record.started_at.elapsed().unwrap_or_default(),
            copied: inbound.copied,
            dropped: inbound.dropped.clone(),
            ineligible: inbound.ineligible.clone(),
            calls_copied: calls.copied,
            calls_dropped: calls.dropped.clone(),
            is_exact: record.is_final,
        };
        if log.report_exit(shard, report).await.is_ok() {
            return;
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}
