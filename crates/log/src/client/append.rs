//! What an agent needs: appends, dictionaries and the clock.

use std::time::Duration;

use bytes::Bytes;
use shadowtee_capture::{DictionaryId, ShardId};
use shadowtee_rpc::WithPayloads;
use tokio::time::Instant;

use super::{LogClient, LogError};
use crate::clock::read_monotonic_clock;
use crate::{AppendHeader, AppendReply, ClockEstimate, protocol};

/// A paused leader costs an append or a clock sample this long, which is about one election.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(1);
/// An attempt gets additional time for its bytes at this rate per second.
const MIN_THROUGHPUT: f64 = (1 << 20) as f64;
/// The first sample of a round wakes both ends, so the others have shorter round trips.
const MIN_SAMPLE_COUNT: usize = 3;
/// On a busy host few samples are fast. These limit the samples and the duration of a round.
const ROUND_LIMITS: (usize, Duration) = (24, Duration::from_millis(100));
const FIRST_ROUND_LIMITS: (usize, Duration) = (400, Duration::from_millis(400));

impl LogClient {
    /// Appends `batch`, which [`encode_record`](crate::encode_record) built. After an error the
    /// outcome is unknown; send the same records again, in batches of any size.
    pub async fn append(
        &self,
        shard: ShardId,
        header: AppendHeader,
        batch: Bytes,
    ) -> Result<AppendReply, LogError> {
        let transfer_time = Duration::from_secs_f64(batch.len() as f64 / MIN_THROUGHPUT);
        let leader = &self.shared.leaders[usize::from(shard.0)];
        let leader = leader.with_silence_timeout(ATTEMPT_TIMEOUT + transfer_time);
        let request = WithPayloads { header: (shard, header), payloads: vec![batch] };
        let result = leader.call(protocol::APPEND, &request, self.timeout + transfer_time).await;
        result.map_err(|error| LogError::Call { shard, error })
    }

    /// Returns the compression dictionary `id`, if the log has it.
    pub async fn get_dictionary(&self, id: DictionaryId) -> Result<Option<Bytes>, LogError> {
        self.call(ShardId(0), protocol::GET_DICTIONARY, id).await
    }

    /// Measures this host's offset to cluster time. `previous` is the estimate in use, which the
    /// result continues without a step unless it was far off.
    pub async fn measure_clock(
        &self,
        previous: Option<ClockEstimate>,
    ) -> Result<ClockEstimate, LogError> {
        let reference = self.shared.leaders[0].with_attempt_timeout(ATTEMPT_TIMEOUT);
        let (max_count, max_duration) = previous.map_or(FIRST_ROUND_LIMITS, |_| ROUND_LIMITS);
        let (mut samples, mut first_reply_at) = (Vec::new(), None);
        loop {
            let sent_at = read_monotonic_clock();
            let result = reference.call(protocol::GET_REFERENCE_TIME, &(), self.timeout).await;
            let sample = result.map_err(|error| LogError::Call { shard: ShardId(0), error })?;
            samples.push((sample, sent_at, read_monotonic_clock()));
            let estimate = ClockEstimate::refine(previous, &samples).expect("there is a sample");
            let elapsed = first_reply_at.get_or_insert_with(Instant::now).elapsed();
            let is_exhausted = samples.len() >= max_count || elapsed >= max_duration;
            let is_done = is_exhausted || !estimate.needs_more_samples(previous);
            if is_done && samples.len() >= MIN_SAMPLE_COUNT {
                return Ok(estimate);
            }
        }
    }
}
