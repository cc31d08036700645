//! A shard's health and ledger terms.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shadowtee_capture::{Fingerprint, ProducerId, RunId, ShardId, Timestamp};

use crate::{ProducerActivity, ProducerStatus, RetiredProducers, RunStatus};

/// One shard's state, read from its leader. [`sum_ledgers`](crate::sum_ledgers) adds the shards.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardStatus {
    /// The shard.
    pub shard: ShardId,
    /// Leadership, time and space.
    pub health: ShardHealth,
    /// The only fingerprint whose captures the shard saves.
    pub active_fingerprint: Option<ActiveFingerprint>,
    /// The version of the controller's settings, if they disable copying. Only shard 0 has it.
    pub disabled_version: Option<u64>,
    /// The terms of the cluster's ledger.
    pub producers: BTreeMap<ProducerId, ProducerStatus>,
    /// The request rates of `producers`.
    pub activity: BTreeMap<ProducerId, ProducerActivity>,
    /// The second storage tier.
    pub tier: TierStatus,
    /// The terms of the producers that are no longer listed.
    pub retired: RetiredProducers,
    /// The terms of each run's ledger.
    pub runs: BTreeMap<RunId, RunStatus>,
}

/// The spans that a shard has moved from its Raft log into objects.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TierStatus {
    /// The retained captures at or before this timestamp are in objects.
    pub through: Timestamp,
    /// The size of one copy of the objects.
    pub stored_bytes: u64,
    /// Whether the tiered captures of some run could only be estimated.
    pub has_estimated_counts: bool,
    /// Why the leader cannot write, read or delete objects, and the entries that are lost.
    pub problems: Vec<String>,
}

/// A masking fingerprint and the version of the settings that activated it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ActiveFingerprint {
    /// Only a higher version replaces this fingerprint.
    pub version: u64,
    /// The fingerprint.
    pub fingerprint: Fingerprint,
}

/// The operational state of a shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardHealth {
    /// The name of the leader's node.
    pub leader: String,
    /// The cluster time of the shard's latest tick.
    pub now: Timestamp,
    /// No more captures are saved at or before this timestamp.
    pub closed: Timestamp,
    /// The oldest retained capture that is closed.
    pub oldest: Option<Timestamp>,
    /// Retention has purged the captures at or before this timestamp.
    pub purged_through: Timestamp,
    /// The size of the leader's log.
    pub stored_bytes: u64,
    /// Whether captures are being dropped as `log_full`.
    pub is_full: bool,
    /// Every replica, the leader included.
    pub replicas: Vec<ReplicaStatus>,
}

/// One replica, as its leader sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    /// The name of the replica's node.
    pub node_name: String,
    /// How many of the leader's entries the replica lacks, or `None` if it has not answered.
    pub lag_entry_count: Option<u64>,
}
