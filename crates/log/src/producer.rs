//! What a producer reports, and what a shard counts about it.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shadowtee_capture::{DropCounts, Fingerprint, IneligibleReason, ProducerId, Timestamp};

/// The smallest lease. It covers a burst from idle until the next renewal.
pub const MIN_LEASE_SIZE: u64 = 16_384;
/// A shard adds this to a report's version when it applies an [`ExitReport`].
pub(crate) const EXIT_VERSION: u64 = 1 << 62;
/// A request rate is measured over at least this long.
const MIN_RATE_INTERVAL: Duration = Duration::from_millis(800);

/// A producer's cumulative counters at one instant. Unless noted, they count inbound requests.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProducerReport {
    /// Increases with each report. The ledger uses the highest version on any shard.
    pub version: u64,
    /// The name of the agent.
    pub node_name: String,
    /// The name of the gateway, recorder or other process that contains the tee.
    pub tee_name: String,
    /// The agent's masking fingerprint, once it has a policy.
    pub fingerprint: Option<Fingerprint>,
    /// The lease that this report requests: a bound on `copied` minus the `no_lease` drops.
    pub lease_limit: u64,
    /// The eligible requests that the tee saw.
    pub copied: u64,
    /// The drops in the tee and in the agent.
    pub dropped: DropCounts,
    /// The requests that were still being copied, or were in the ring.
    pub in_tee: u64,
    /// The requests that the agent queued for each shard, by shard index.
    pub enqueued: Vec<u64>,
    /// The requests that were not eligible.
    pub ineligible: BTreeMap<IneligibleReason, u64>,
    /// The outbound calls that the tee saw.
    pub calls_copied: u64,
    /// The outbound calls that the tee or the agent dropped.
    pub calls_dropped: DropCounts,
    /// The masker's drops of requests and calls, by `METHOD template`.
    pub masking_drops: BTreeMap<String, DropCounts>,
    /// Whether the tee has exited and every record was acknowledged, so no counter can change.
    pub is_final: bool,
}

impl ProducerReport {
    /// Whether the tee has seen only outbound calls.
    pub fn is_from_recorder(&self) -> bool {
        self.copied == 0 && self.calls_copied > 0
    }

    pub(crate) fn is_from_exit(&self) -> bool {
        self.version >= EXIT_VERSION
    }
}

/// The last counters of a tee that exited while no agent held its shared memory.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExitReport {
    /// The tee process.
    pub producer: ProducerId,
    /// The name of the agent that found the counters.
    pub node_name: String,
    /// The tee's name.
    pub tee_name: String,
    /// The time since the tee started.
    pub tee_age: Duration,
    /// The eligible requests that the tee saw.
    pub copied: u64,
    /// The requests that the tee dropped.
    pub dropped: DropCounts,
    /// The requests that were not eligible.
    pub ineligible: BTreeMap<IneligibleReason, u64>,
    /// The outbound calls that the tee saw.
    pub calls_copied: u64,
    /// The outbound calls that the tee dropped.
    pub calls_dropped: DropCounts,
    /// False if the tee was killed, so that the counters may lack its last requests.
    pub is_exact: bool,
}

/// What a shard has measured about a producer, for estimating the requests that it never reported.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProducerActivity {
    /// The eligible requests per second, until its latest report.
    pub request_rate: u64,
    /// The time and the `copied` count at which the next measurement starts.
    sample: Option<(Timestamp, u64)>,
    /// When a later tee with the same agent and name first reported.
    pub replaced_at: Option<Timestamp>,
}

impl ProducerActivity {
    pub(crate) fn record_report(&mut self, now: Timestamp, copied: u64) {
        self.replaced_at = None;
        let (sampled_at, sampled_count) = *self.sample.get_or_insert((now, copied));
        let elapsed = now.duration_since(sampled_at);
        if elapsed >= MIN_RATE_INTERVAL {
            let count = u128::from(copied.saturating_sub(sampled_count));
            self.request_rate = (count * 1000).div_ceil(elapsed.as_millis()) as u64;
            self.sample = Some((now, copied));
        }
    }

    pub(crate) fn estimate_requests(&self, duration: Duration) -> u64 {
        (u128::from(self.request_rate) * duration.as_millis() / 1000) as u64
    }
}

/// What a shard decided about the records that it received.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReceivedCounts {
    /// The number of saved records.
    pub saved: u64,
    /// The refused records.
    pub dropped: DropCounts,
}

/// One shard's view of a producer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProducerStatus {
    /// The newest report that reached this shard.
    pub report: ProducerReport,
    /// The sequence number of the next record. Records below it are duplicates.
    pub next_sequence: u64,
    /// How many inbound requests the agent had queued for this shard, through the last record.
    pub inbound_sequence: u64,
    /// The inbound requests.
    pub inbound: ReceivedCounts,
    /// The outbound calls. A call without a parent is counted in shard 0 only.
    pub calls: ReceivedCounts,
    /// The highest [`AppendHeader::complete_through`](crate::AppendHeader::complete_through).
    pub complete_through: Timestamp,
    /// The highest [`AppendHeader::untraced_drop_count`](crate::AppendHeader::untraced_drop_count).
    pub untraced_drop_count: u64,
    /// When the shard last applied an append or the exit of this producer.
    pub last_seen: Timestamp,
    /// Whether the producer was silent for `storage.producer_timeout`. The shard refuses its
    /// records until it reports again.
    pub is_fenced: bool,
}
