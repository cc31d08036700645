//! Measures cluster time, and offers it to a log that has lost it. See `journal/cluster-time.md`.

use std::ops::ControlFlow;
use std::time::Duration;

use futures::future::{join, join_all};
use shadowtee_capture::{MonotonicTime, ShardId};
use shadowtee_rpc::{CallError, Client, Status};
use tokio::time::sleep;

use super::append::ATTEMPT_TIMEOUT;
use super::{LogClient, LogError};
use crate::ClockEstimate;
use crate::clock::{SamplingRound, read_monotonic_clock};
use crate::protocol::{self, TimeSample};

/// Limits the search for a fallback reference, and each call of an offer.
const PROBE_TIMEOUT: Duration = Duration::from_millis(500);

/// The leader of a shard other than 0, which defines cluster time while it finds no lower one.
#[derive(Clone, Copy, Debug)]
pub struct FallbackReference {
    /// The shard.
    pub shard: ShardId,
    sample: TimeSample,
    sent_at: MonotonicTime,
    received_at: MonotonicTime,
}

impl FallbackReference {
    /// Returns `estimate` with an error bound that also holds against this reference.
    pub fn widen_estimate(&self, estimate: ClockEstimate) -> ClockEstimate {
        estimate.widen(self.sample, self.sent_at, self.received_at)
    }
}

impl LogClient {
    /// Measures this host's offset to the reference that leads `shard`, and refines `previous` with
    /// it. Without `previous`, it may sample for up to `max_first_duration` while round trips are slow.
    pub async fn measure_clock(
        &self,
        shard: ShardId,
        previous: Option<ClockEstimate>,
        max_first_duration: Duration,
    ) -> Result<ClockEstimate, LogError> {
        let round = SamplingRound::new(previous, max_first_duration);
        let result = run_round(round, || self.sample_reference(shard)).await;
        result.map_err(|error| LogError::Call { shard, error })
    }

    /// Like [`LogClient::measure_clock`], against the leader of shard 0, or else the first fallback
    /// reference, or else a node that reaches one of them.
    pub async fn measure_any_clock(
        &self,
        previous: Option<ClockEstimate>,
        max_first_duration: Duration,
    ) -> Result<ClockEstimate, LogError> {
        let error = match self.measure_clock(ShardId(0), previous, max_first_duration).await {
            Ok(estimate) => return Ok(estimate),
            Err(error) => error,
        };
        let probes = self.shared.nodes.iter().map(sample_relay);
        let (fallbacks, samples) =
            join(self.find_fallback_references(None), join_all(probes)).await;
        if let Some(fallback) = fallbacks.first() {
            return self.measure_clock(fallback.shard, previous, max_first_duration).await;
        }
        let Some(index) = samples.iter().position(Result::is_ok) else { return Err(error) };
        let round = SamplingRound::new(previous, max_first_duration);
        run_round(round, || sample_relay(&self.shared.nodes[index])).await.or(Err(error))
    }

    async fn sample_reference(&self, shard: ShardId) -> Result<TimeSample, CallError> {
        let leader = self.get_shard_client(shard).leader.with_attempt_timeout(ATTEMPT_TIMEOUT);
        if shard == ShardId(0) {
            return leader.call(protocol::GET_REFERENCE_TIME, &(), self.timeout).await;
        }
        let sample = leader.call(protocol::GET_FALLBACK_TIME, &(shard, ()), self.timeout).await?;
        let message = "its leader does not define cluster time";
        sample.ok_or_else(|| CallError::Status(Status::Unavailable(message.into())))
    }

    /// Returns the fallback references among the leaders of the shards before `end`, in order.
    pub async fn find_fallback_references(&self, end: Option<ShardId>) -> Vec<FallbackReference> {
        let client = self.with_timeout(PROBE_TIMEOUT);
        let shards = self.get_slot_table().shards().skip(1).take_while(|&shard| Some(shard) != end);
        let probes = shards.map(async |shard| {
            // The first call may include the search for the leader.
            client.sample_reference(shard).await.ok()?;
            let sent_at = read_monotonic_clock();
            let sample = client.sample_reference(shard).await.ok()?;
            Some(FallbackReference { shard, sample, sent_at, received_at: read_monotonic_clock() })
        });
        join_all(probes).await.into_iter().flatten().collect()
    }

    /// Gives `estimate` to each log node that has no cluster time, as after its reboot.
    pub async fn offer_time(&self, estimate: ClockEstimate) {
        let offers = self.shared.nodes.iter().map(async |node| {
            let exchange =
                async |offer| node.call(protocol::OFFER_TIME, &offer, PROBE_TIMEOUT).await;
            // The first call may include the handshake.
            exchange(None).await.ok()??;
            let sent_at = read_monotonic_clock();
            let node_time = MonotonicTime(exchange(None).await.ok()??);
            exchange(Some(estimate.build_offer(node_time, sent_at, read_monotonic_clock())))
                .await
                .ok()
        });
        join_all(offers).await;
    }
}

async fn sample_relay(node: &Client) -> Result<TimeSample, CallError> {
    node.call(protocol::GET_RELAYED_TIME, &(), PROBE_TIMEOUT).await
}

async fn run_round<F: Future<Output = Result<TimeSample, CallError>>>(
    mut round: SamplingRound,
    take_sample: impl Fn() -> F,
) -> Result<ClockEstimate, CallError> {
    loop {
        let sent_at = read_monotonic_clock();
        let sample = take_sample().await?;
        match round.add_sample(sample, sent_at, read_monotonic_clock()) {
            ControlFlow::Break(estimate) => return Ok(estimate),
            ControlFlow::Continue(delay) if !delay.is_zero() => sleep(delay).await,
            ControlFlow::Continue(_) => {}
        }
    }
}
