//! What agents and workers report, and what they get back.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shadowtee_capture::{Epoch, Fingerprint, GenerationId, RunId, SlotRange, Timestamp};

use crate::{Generation, PartitionActivity, Run, Settings, WorkerId};

/// How often agents and workers report.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(500);
/// A node that has not reported for this long is lost, and a worker's partitions are reassigned.
pub const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(6);

/// An agent's report.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AgentHeartbeat {
    /// The node's name.
    pub name: String,
    /// Chosen at random when the process starts.
    #[serde(default)]
    pub incarnation: u64,
    /// The version of the settings that the agent has applied, or 0.
    pub settings_version: u64,
    /// The version of the last settings that the agent received, if their kill switch is on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub disabled_version: Option<u64>,
    /// The [`VersionedSettings::policy_time`] of the policy that it masks with.
    #[serde(default)]
    pub policy_time: Timestamp,
    /// The fingerprint that the agent computed from those settings and its key.
    pub fingerprint: Option<Fingerprint>,
    /// The number of tees that are attached and copying.
    pub tee_count: u32,
    /// Current problems, one sentence each. `status` shows them.
    pub problems: Vec<String>,
    /// The fields that no rule of the policy selects, as `ROUTE: SELECTOR`. They are sent when they
    /// change, and now and then for a new leader.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unclassified_fields: Vec<String>,
}

/// The snapshot node's report.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SnapshotHeartbeat {
    /// Chosen at random when the process starts.
    pub incarnation: u64,
    /// What the process is doing.
    pub state: SnapshotState,
    /// Absent until the process could become the active node.
    #[serde(default)]
    pub candidacy: Option<SnapshotCandidacy>,
}

/// What the controller needs to choose the active snapshot node.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SnapshotCandidacy {
    /// Its host and data directory.
    pub name: String,
    /// Whether this process has ever been the active node.
    pub was_active: bool,
    /// The last epoch in which it can no longer write the change log.
    pub resigned_epoch: Option<u64>,
    /// Whether it is active and cannot continue the change log, as without a route to production or with an old key.
    #[serde(default)]
    pub is_blocked: bool,
}

/// The stage of a snapshot node's process.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SnapshotState {
    /// It is running.
    Running {
        /// Why its last step failed.
        problem: Option<String>,
    },
    /// It is exiting because of an error.
    Failed {
        /// The error.
        error: String,
    },
    /// It is exiting because it was told to.
    Stopped,
}

/// Settings that are newer than an agent's.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct VersionedSettings {
    /// Rises with every change, starting at 1.
    pub version: u64,
    /// The settings.
    pub settings: Settings,
    /// When their fingerprint was applied, or 0 if an earlier release did that. Unlike `version`, it orders the
    /// policies of controllers that were restored or recreated.
    #[serde(default)]
    pub policy_time: Timestamp,
}

/// A worker's report.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WorkerHeartbeat {
    /// The process.
    pub worker: WorkerId,
    /// How many partitions it has processors and memory for.
    #[serde(default)]
    pub partition_capacity: u64,
    /// Each partition that the worker holds.
    pub partitions: Vec<PartitionStatus>,
    /// Current problems that concern no single partition, one sentence each.
    pub problems: Vec<String>,
}

/// A partition that a worker owns, and the epoch under which it commits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Assignment {
    /// The run.
    pub run: RunId,
    /// The partition.
    pub slots: SlotRange,
    /// The log has already fenced every lower epoch.
    pub epoch: Epoch,
}

/// A worker's view of one of its partitions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartitionStatus {
    /// The partition.
    pub assignment: Assignment,
    /// What the worker is doing with it.
    pub phase: PartitionPhase,
    /// The generations on which it has sandboxes.
    pub generations: Vec<GenerationId>,
    /// The name of the overlay backend in use.
    pub overlay_backend: Option<String>,
    /// Why some or all requests run on private databases instead of branches.
    #[serde(default)]
    pub private_database_cause: Option<String>,
    /// Whether an overlay has exceeded its quota, so that a new generation is needed.
    pub is_over_quota: bool,
    /// The requests that it has settled.
    #[serde(default)]
    pub activity: PartitionActivity,
}

impl std::fmt::Display for PartitionStatus {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let phase = match self.phase {
            PartitionPhase::Starting => "starting",
            PartitionPhase::Replaying => "replaying",
            PartitionPhase::Finished => "finished",
            PartitionPhase::Failed(_) => "failed",
        };
        write!(formatter, "run {}, slots {}: {phase}", self.assignment.run, self.assignment.slots)?;
        self.overlay_backend
            .iter()
            .try_for_each(|backend| write!(formatter, " on a {backend} overlay"))?;
        self.private_database_cause
            .iter()
            .try_for_each(|cause| write!(formatter, ", with private databases because {cause}"))
    }
}

/// What a worker is doing with a partition.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PartitionPhase {
    /// Its sandboxes are starting.
    Starting,
    /// It is replaying.
    Replaying,
    /// Its cursor has reached the end of the run.
    Finished,
    /// It cannot proceed, for this scrubbed reason. After a delay the controller assigns the
    /// partition again under a new epoch.
    Failed(String),
}

/// Everything that a worker should be doing. It stops any partition that is not listed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct WorkerPlan {
    /// The worker's partitions.
    pub assignments: Vec<Assignment>,
    /// The runs of those partitions. A run's `end` may appear while it is being replayed.
    pub runs: Vec<Run>,
    /// Every generation, oldest first.
    pub generations: Vec<Generation>,
}
