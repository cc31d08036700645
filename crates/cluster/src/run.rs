//! Runs and their partitions.

use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer, Serialize};
use shadowtee_capture::{Epoch, RunId, SlotRange, Timestamp};
use shadowtee_config::{
    CompareConfig, CompareRule, DatabaseConfig, EgressConfig, ReplayConfig, ServiceConfig,
};
use shadowtee_log::TimeRange;
use shadowtee_verdict::{DifferenceKind, Location, OVERFLOW_KEY};

use crate::{ActivePolicy, WithdrawnRoutes};

/// A `[service.NAME]` section.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NamedService {
    /// The section's name, which reports show as the version.
    pub name: String,
    /// The section.
    pub config: ServiceConfig,
}

/// How fast saved captures are replayed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Pace {
    /// As fast as the candidate allows.
    #[default]
    Maximum,
    /// This multiple of the recorded pace.
    Multiple(f64),
}

/// What a run replays against. It is a copy of the configuration at `run start`, so a later edit
/// of the file does not affect the run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RunSpec {
    /// The service under test.
    pub candidate: NamedService,
    /// The service that production runs. Only a run that an earlier release stored can lack it.
    pub control: Option<NamedService>,
    /// How fast to replay.
    pub pace: Pace,
    /// If set, only the sessions that had a mismatch in this earlier run are replayed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mismatches_of: Option<RunId>,
    /// The earlier run whose range is replayed. The UI compares the results with it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub range_of: Option<RunId>,
    /// `[replay]`
    #[serde(deserialize_with = "deserialize_replay_config")]
    pub replay: ReplayConfig,
    /// `[egress]`
    pub egress: EgressConfig,
    /// `[database]`, without its `source_url`.
    pub database: Option<DatabaseConfig>,
    /// `[compare]`
    pub compare: CompareConfig,
}

/// Skips the removed settings that the stored runs of earlier releases have.
fn deserialize_replay_config<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<ReplayConfig, D::Error> {
    let mut settings = serde_json::Map::deserialize(deserializer)?;
    settings.retain(|key, _| !["max_lanes", "reorder_window"].contains(&key.as_str()));
    ReplayConfig::deserialize(settings).map_err(serde::de::Error::custom)
}

impl RunSpec {
    /// The refusal of a new run without a control.
    pub const NO_CONTROL_MESSAGE: &str = "a run needs a control: add a [service.NAME] section for the \
        version that production runs, and set replay.control = \"NAME\"";

    /// Iterates over the `environment` of each service, those of `[egress]` included.
    pub fn iter_environments_mut(&mut self) -> impl Iterator<Item = &mut BTreeMap<String, String>> {
        self.iter_services_mut().flat_map(ServiceConfig::iter_environments_mut)
    }

    /// Iterates over the `command` of each process of those services, and over each `migration_command`.
    pub fn iter_commands_mut(&mut self) -> impl Iterator<Item = &mut Vec<String>> {
        self.iter_services_mut().flat_map(|service| {
            let commands = service.processes.values_mut().map(|process| &mut process.command);
            commands.chain([&mut service.command, &mut service.migration_command])
        })
    }

    fn iter_services_mut(&mut self) -> impl Iterator<Item = &mut ServiceConfig> {
        let sides = [&mut self.candidate].into_iter().chain(&mut self.control);
        sides.map(|side| &mut side.config).chain(self.egress.services.values_mut())
    }
}

/// A request to start a run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RunRequest {
    /// What to replay against.
    pub spec: RunSpec,
    /// Default: the newest generation's timestamp, or the current time without a database.
    pub start: Option<Timestamp>,
    /// Absent for a live run.
    pub end: Option<Timestamp>,
}

/// A request to replay the range of an earlier run with the stored settings of a run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplayRequest {
    /// A repeated request with the same ID starts no second run.
    pub request_id: u64,
    /// The run whose range is replayed. It must have ended.
    pub range_of: RunId,
    /// The run whose [`RunSpec`] is used.
    pub spec_of: RunId,
    /// Whether the control of `spec_of` replaces its candidate.
    #[serde(default)]
    pub is_control_candidate: bool,
    /// Whether only the sessions that had a mismatch in `range_of` are replayed.
    pub is_mismatches_only: bool,
    /// Whom the audit log names beside the caller.
    pub user: String,
}

/// A replay of the inbound captures with `start < timestamp <= end`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Run {
    /// Assigned by the controller.
    pub id: RunId,
    /// What it replays against.
    pub spec: RunSpec,
    /// The policy that masked its captures and generations.
    pub policy: ActivePolicy,
    /// The start of the range.
    pub start: Timestamp,
    /// The end of the range. A live run has none until it is stopped.
    pub end: Option<Timestamp>,
    /// Whether the run started without an end. Only such a run sheds sessions past `max_lag`.
    pub is_live: bool,
    /// The `accept` rules that the UI of release 0.1.0 added. They affect only the run's report.
    pub accepted_rules: Vec<CompareRule>,
    /// The differences that were accepted for this run, each once. They affect only its report.
    #[serde(default)]
    pub acceptances: Vec<Acceptance>,
    /// The routes that are no longer context-free. It is updated while the run is running.
    #[serde(default, skip_serializing_if = "WithdrawnRoutes::is_empty")]
    pub withdrawn_routes: WithdrawnRoutes,
    /// Whether workers still have work on it.
    pub state: RunState,
    /// They cover each slot and timestamp of the run once, each inside one period of one shard.
    pub partitions: Vec<Partition>,
}

impl Run {
    /// Whether workers still have work on it.
    pub fn is_running(&self) -> bool {
        self.state == RunState::Running
    }

    /// Returns its state for a reader. A live run that was stopped is `finishing` until it has finished.
    pub fn describe_state(&self) -> String {
        let is_finishing = self.is_running() && self.is_live && self.end.is_some();
        if is_finishing { "finishing".into() } else { self.state.to_string() }
    }

    /// Returns the timestamps of its captures.
    pub fn get_range(&self) -> TimeRange {
        TimeRange { after: self.start, through: self.end.unwrap_or(Timestamp::MAX) }
    }

    /// Iterates over the unfinished partitions that wait for no partition from before a split.
    pub fn iter_due_partitions(&self) -> impl Iterator<Item = &Partition> {
        let iter_unfinished = || self.partitions.iter().filter(|partition| !partition.is_finished);
        iter_unfinished().filter(move |partition| {
            partition.after.is_none()
                || iter_unfinished().all(|other| {
                    other.after >= partition.after || !other.slots.overlaps(partition.slots)
                })
        })
    }

    /// Returns the inclusive end of the partition `slots`: that of the run, or an earlier split.
    pub fn get_partition_end(&self, slots: SlotRange) -> Option<Timestamp> {
        let partition = self.partitions.iter().find(|partition| partition.slots == slots);
        partition.and_then(|partition| partition.through).into_iter().chain(self.end).min()
    }
}

/// The decision that one kind of difference at one location is intended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acceptance {
    /// The route, channel and field. They are no patterns, and cover nothing inside the field.
    pub location: Location,
    /// How the candidate may differ.
    pub kind: DifferenceKind,
    /// For a status, its only accepted change, such as `200 to 201`. An acceptance that was stored
    /// without one covers every status.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub status_change: Option<String>,
    /// Why the difference is intended.
    pub reason: String,
    /// Who accepted it.
    pub approver: String,
    /// When it was accepted.
    pub time: Timestamp,
}

impl Acceptance {
    const MAX_TEXT_BYTES: usize = 1000;

    /// Whether this is about `kind` at `location`.
    pub fn covers(
        &self,
        location: &Location,
        kind: DifferenceKind,
        status_change: Option<&str>,
    ) -> bool {
        self.location == *location
            && self.kind == kind
            && self.status_change.as_deref().is_none_or(|accepted| Some(accepted) == status_change)
    }

    /// Fails if a revocation names another acceptance of this difference by its `expected_time`.
    pub fn check_revocation(&self, expected_time: Option<Timestamp>) -> Result<(), String> {
        let Self { reason, approver, time, .. } = self;
        match expected_time.filter(|expected_time| expected_time != time) {
            None => Ok(()),
            Some(expected_time) => Err(format!(
                "Nothing was revoked. The acceptance of {expected_time} was replaced at {time} by \
                 {approver}, with the reason “{reason}”."
            )),
        }
    }

    /// Checks the requirements that the types cannot express.
    pub fn validate(&self) -> Result<(), String> {
        let max_bytes = Self::MAX_TEXT_BYTES;
        if self.reason.trim().is_empty() {
            Err("an acceptance needs a reason".into())
        } else if self.reason.len().max(self.approver.len()) > max_bytes {
            Err(format!("the reason and the approver may each have {max_bytes} bytes at most"))
        } else if self.location.field == OVERFLOW_KEY || self.location.route == OVERFLOW_KEY {
            Err(format!(
                "{OVERFLOW_KEY} stands for differences that the report does not show, so it cannot be \
                 accepted: add `accept` rules for the others, and replay the range again"
            ))
        } else {
            Ok(())
        }
    }
}

/// A change to an existing run.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RunChange {
    /// Ends a live run's range at the current time. Its pending captures are still replayed.
    Stop,
    /// Stops replaying at once.
    Cancel,
    /// Removes the run and its verdicts.
    Delete,
    /// Adds an `accept` rule to [`Run::accepted_rules`].
    Accept(CompareRule),
    /// Removes a rule from [`Run::accepted_rules`].
    Revoke(CompareRule),
    /// Adds to [`Run::acceptances`], unless the difference is accepted already.
    AcceptDifference(Acceptance),
    /// Removes the acceptance of this difference and change of status. It is refused if a timestamp is
    /// given, and is not the acceptance's [`time`](Acceptance::time).
    RevokeAcceptance(
        Location,
        DifferenceKind,
        #[serde(default)] Option<String>,
        #[serde(default)] Option<Timestamp>,
    ),
}

/// The progress of a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RunState {
    /// Some partition has not reached the end of the range.
    Running,
    /// Every capture in the range is compared or dropped.
    Finished,
    /// The run was ended early. The rest of its captures stay pending.
    Cancelled,
}

impl std::fmt::Display for RunState {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(match self {
            Self::Running => "running",
            Self::Finished => "finished",
            Self::Cancelled => "cancelled",
        })
    }
}

/// The unit of assignment, fencing and progress.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Partition {
    /// Identifies the partition within its run.
    pub slots: SlotRange,
    /// The time of the split that began the partition, if one did.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub after: Option<Timestamp>,
    /// The time of the split that ends it, if one does.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub through: Option<Timestamp>,
    /// Rises with every assignment.
    pub epoch: Epoch,
    /// The worker process that replays it.
    pub owner: Option<WorkerId>,
    /// Whether the log's cursor has reached the partition's end.
    pub is_finished: bool,
}

impl Partition {
    /// Returns the timestamps between the splits that begin and end it.
    pub fn get_period(&self) -> TimeRange {
        let through = self.through.unwrap_or(Timestamp::MAX);
        TimeRange { after: self.after.unwrap_or_default(), through }
    }
}

/// One worker process. A restarted worker has lost its overlays, so it is another owner.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct WorkerId {
    /// The node's name.
    pub name: String,
    /// Chosen at random when the process starts.
    pub incarnation: u64,
}
