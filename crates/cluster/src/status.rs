//! The health of the cluster.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shadowtee_capture::{DropCounts, Fingerprint, Timestamp};
use shadowtee_log::ShardHealth;

use crate::{AgentHeartbeat, Assignment, ReplicaListing, RunProgress, WorkerHeartbeat};

/// What the controllers' leader knows about every node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterStatus {
    /// The name of the controller that answered.
    pub controller: String,
    /// The version of the active settings, or 0.
    pub settings_version: u64,
    /// The fingerprint that every shard accepts, if there is one.
    pub fingerprint: Option<Fingerprint>,
    /// False while the kill switch in `[capture]` is on.
    pub is_capture_enabled: bool,
    /// Each shard's health, or `None` if it has no reachable leader.
    pub shards: Vec<Option<ShardHealth>>,
    /// The members of the controllers' group.
    pub controllers: ReplicaListing,
    /// The members of the shards.
    pub log_nodes: ReplicaListing,
    /// Each agent that has reported to this leader.
    pub agents: Vec<NodeStatus<AgentHeartbeat>>,
    /// Each worker that has reported to this leader.
    pub workers: Vec<NodeStatus<WorkerHeartbeat>>,
    /// The [name](crate::SnapshotCandidacy::name) of each snapshot node that is running, active or not.
    #[serde(default)]
    pub snapshot_nodes: Vec<String>,
    /// The progress of each running run. Empty unless every shard has a leader.
    #[serde(default)]
    pub runs: Vec<RunProgress>,
    /// The partitions that have not replayed since they last failed.
    pub failures: Vec<PartitionFailure>,
    /// The fields that agents saw and the active policy does not classify, as `ROUTE: SELECTOR`.
    pub unclassified_fields: Vec<String>,
    /// The captures that agents could not mask, by `METHOD template`.
    pub masking_drops: BTreeMap<String, DropCounts>,
    /// Everything that is wrong, one sentence each, starting with the node or shard concerned.
    pub problems: Vec<String>,
    /// The `problems` that concern an agent, a worker, a controller or the log.
    pub node_problems: Vec<String>,
}

/// A node's last heartbeat.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus<Heartbeat> {
    /// Whether it arrived within [`HEARTBEAT_TIMEOUT`](crate::HEARTBEAT_TIMEOUT).
    pub is_alive: bool,
    /// Its content.
    #[serde(flatten)]
    pub heartbeat: Heartbeat,
}

/// A partition that a worker could not replay.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartitionFailure {
    /// The latest assignment that failed.
    pub assignment: Assignment,
    /// The number of consecutive assignments that failed.
    pub attempt_count: u32,
    /// The latest reason.
    pub reason: String,
}

/// One change that an administrator made.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AuditEntry {
    /// The leader's wall clock.
    pub time: Timestamp,
    /// The interface and the address that the request came from.
    pub actor: String,
    /// What changed.
    pub action: String,
}
