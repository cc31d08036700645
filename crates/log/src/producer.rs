//! What a producer reports, and what a shard counts about it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shadowtee_capture::{DropCounts, Fingerprint, IneligibleReason, Timestamp};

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
    /// When the shard last applied an append of this producer.
    pub last_seen: Timestamp,
    /// Whether the producer was silent for `storage.producer_timeout`. The shard refuses its
    /// records until it reports again.
    pub is_fenced: bool,
}
