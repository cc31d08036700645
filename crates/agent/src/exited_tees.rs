//! Reports the counters of tees that exited while no agent held their shared memory.

use std::path::PathBuf;

use shadowtee_log::{ExitReport, LogClient};
use shadowtee_tee::{CounterFile, CounterRecord};

use crate::every_shard::send_to_every_shard;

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
        send_to_every_shard(&log, |shard| log.report_exit(shard, build_report(&node_name, record)))
            .await;
        tracing::info!(tee = record.name, copied, "reported a tee that exited without an agent");
    }
    CounterFile::remove(&agent_socket, record.producer);
}

fn build_report(node_name: &str, record: &CounterRecord) -> ExitReport {
    let (inbound, calls) = (&record.counters.inbound, &record.counters.calls);
    ExitReport {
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
    }
}
