//! What an agent needs: appends, exit reports and dictionaries.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use shadowtee_capture::{DictionaryId, ShardId, Timestamp};
use shadowtee_rpc::{CallError, LeaderClient, Status, WithPayloads};
use tokio::time::{Instant, sleep};

use super::{LogClient, LogError};
use crate::protocol::{self, AppendRequest, AppendResponse};
use crate::{AppendHeader, AppendReply, ExitReport};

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
        let shard_client = self.get_shard_client(shard);
        let leader = shard_client.leader.with_silence_timeout(ATTEMPT_TIMEOUT + transfer_time);
        let is_accepting = &shard_client.is_accepting;
        let finish_attempt = |result: Result<AppendReply, _>| {
            if !is_accepting.swap(result.is_ok(), Relaxed) && result.is_ok() {
                tracing::info!(%shard, "a shard accepts appends");
            }
            result.map_err(|error| LogError::Call { shard, error })
        };
        let (start, first_sequence) = (Instant::now(), header.first_sequence);
        if batch.is_empty() {
            return finish_attempt(self.send_append(&leader, shard, header, None).await);
        }
        loop {
            if !is_accepting.load(Relaxed) {
                let probe = AppendHeader {
                    inbound_sequence: 0,
                    complete_through: Timestamp(0),
                    ..header.clone()
                };
                let reply = finish_attempt(self.send_append(&leader, shard, probe, None).await)?;
                let is_ignored = reply.is_from_previous_log || reply.has_other_splits();
                if reply.next_sequence > first_sequence || is_ignored {
                    return Ok(reply);
                }
            }
            let records = Some((batch.clone(), self.timeout + transfer_time));
            match finish_attempt(self.send_append(&leader, shard, header.clone(), records).await) {
                Err(error) if error.is_transient() && start.elapsed() < self.timeout => {
                    sleep(RESEND_DELAY).await;
                }
                result => return result,
            }
        }
    }

    /// With `records`, makes one attempt within their timeout. Without, searches for the leader.
    async fn send_append(
        &self,
        leader: &LeaderClient,
        shard: ShardId,
        header: AppendHeader,
        records: Option<(Bytes, Duration)>,
    ) -> Result<AppendReply, CallError> {
        let (batch, attempt_timeout) = records.unzip();
        let AppendHeader { last_split_time, origin_time, .. } = header;
        let header = AppendRequest { shard, header, last_split_time, origin_time };
        let request = WithPayloads { header, payloads: Vec::from_iter(batch) };
        let earlier = self.get_topology();
        let AppendResponse { reply, topology } = match attempt_timeout {
            Some(timeout) => leader.call_once(protocol::APPEND, &request, timeout).await?,
            None => leader.call(protocol::APPEND, &request, self.timeout).await?,
        };
        if let Some(topology) = topology {
            let result = self.merge_shard_topology(shard, &earlier, &topology);
            result.map_err(|error| Status::Rejected(error.to_string()))?;
        }
        if reply.is_from_previous_log {
            self.reset_topology();
        }
        Ok(reply)
    }

    /// Settles, on `shard`, a producer whose tee exited without an agent. It can be repeated.
    pub async fn report_exit(&self, shard: ShardId, report: ExitReport) -> Result<(), LogError> {
        self.call(shard, protocol::REPORT_EXIT, report).await
    }

    /// Returns the compression dictionary `id`, if the log has it. Only shard 0 can say that it does
    /// not, but any shard's copy serves while shard 0 is down.
    pub async fn get_dictionary(&self, id: DictionaryId) -> Result<Option<Bytes>, LogError> {
        let find_copy = async {
            sleep(ATTEMPT_TIMEOUT).await;
            let shards = self.get_slot_table().shards().skip(1);
            let calls = shards.map(|shard| self.call(shard, protocol::GET_DICTIONARY, id));
            let mut calls: FuturesUnordered<_> = calls.collect();
            while let Some(result) = calls.next().await {
                if let Ok(Some(dictionary)) = result {
                    return Some(dictionary);
                }
            }
            None
        };
        tokio::select! {
            result = self.call(ShardId(0), protocol::GET_DICTIONARY, id) => result,
            Some(dictionary) = find_copy => Ok(Some(dictionary)),
        }
    }
}
