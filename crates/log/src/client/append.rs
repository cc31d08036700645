//! What an agent needs: appends, exit reports and dictionaries.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use shadowtee_capture::{DictionaryId, ShardId, Timestamp};
use shadowtee_rpc::WithPayloads;
use tokio::time::{Instant, sleep};

use super::{LogClient, LogError};
use crate::{AppendHeader, AppendReply, ExitReport, protocol};

/// A paused leader costs an append or a clock sample this long, which is about one election.
pub(super) const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(1);
/// Limits the resends to a leader that accepts an empty append but refuses records.
const RESEND_DELAY: Duration = Duration::from_millis(100);
/// An attempt gets additional time for its bytes at this rate per second.
const MIN_THROUGHPUT: f64 = (1 << 20) as f64;

impl LogClient {
    /// Appends `batch`, which [`encode_record`](crate::encode_record) built. The reply may cover only
    /// the start of the batch, and after an error the outcome is unknown. Send the remaining records
    /// again, in batches of any size.
    ///
    /// Records go only to a node that has just accepted an append. After a failure, an append without
    /// records finds the leader. It queues behind the earlier attempt and reports that one's outcome,
    /// so records that are merely slow are never sent twice.
    pub async fn append(
        &self,
        shard: ShardId,
        header: AppendHeader,
        batch: Bytes,
    ) -> Result<AppendReply, LogError> {
        let transfer_time = Duration::from_secs_f64(batch.len() as f64 / MIN_THROUGHPUT);
        let leader = &self.shared.leaders[usize::from(shard.0)];
        let leader = leader.with_silence_timeout(ATTEMPT_TIMEOUT + transfer_time);
        let is_accepting = &self.shared.are_accepting[usize::from(shard.0)];
        let finish_attempt = |result: Result<AppendReply, _>| {
            if !is_accepting.swap(result.is_ok(), Relaxed) && result.is_ok() {
                tracing::info!(%shard, "a shard accepts appends");
            }
            result.map_err(|error| LogError::Call { shard, error })
        };
        let (start, first_sequence) = (Instant::now(), header.first_sequence);
        let has_records = !batch.is_empty();
        let request = WithPayloads { header: (shard, header), payloads: vec![batch] };
        if !has_records {
            return finish_attempt(leader.call(protocol::APPEND, &request, self.timeout).await);
        }
        loop {
            if !is_accepting.load(Relaxed) {
                let header = AppendHeader {
                    inbound_sequence: 0,
                    complete_through: Timestamp(0),
                    ..request.header.1.clone()
                };
                let probe = WithPayloads { header: (shard, header), payloads: Vec::new() };
                let reply =
                    finish_attempt(leader.call(protocol::APPEND, &probe, self.timeout).await)?;
                if reply.next_sequence > first_sequence || reply.is_from_previous_log {
                    return Ok(reply);
                }
            }
            let timeout = self.timeout + transfer_time;
            match finish_attempt(leader.call_once(protocol::APPEND, &request, timeout).await) {
                Err(error) if error.is_transient() && start.elapsed() < self.timeout => {
                    sleep(RESEND_DELAY).await;
                }
                result => return result,
            }
        }
    }

    /// Settles, on `shard`, a producer whose tee exited without an agent. It can be repeated.
    pub async fn report_exit(&self, shard: ShardId, report: ExitReport) -> Result<(), LogError> {
        self.call(shard, protocol::REPORT_EXIT, report).await
    }

    /// Returns the compression dictionary `id`, if the log has it.
    pub async fn get_dictionary(&self, id: DictionaryId) -> Result<Option<Bytes>, LogError> {
        self.call(ShardId(0), protocol::GET_DICTIONARY, id).await
    }
}
