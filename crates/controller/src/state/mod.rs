//! The replicated metadata. Applying a command is deterministic and does no I/O.

mod drop_history;
mod generations;
mod machine;
mod omissions;
mod runs;
mod settings;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use shadowtee_capture::{
    DropCounts, Epoch, GenerationId, RunId, ShardId, SlotRange, SlotTable, Timestamp,
};
use shadowtee_cluster::{
    Assignment, AuditEntry, Generation, Run, RunChange, Settings, SettingsChange,
    VersionedSettings, WithdrawnRoutes, WorkerId,
};
use shadowtee_log::TimeRange;

use self::drop_history::DropHistory;
pub use self::omissions::Omissions;
use self::omissions::{OmissionHistory, OmissionSample};
use self::runs::build_partitions;
pub use self::runs::{NewRun, merge_periods};
use self::settings::PolicyPeriod;
use crate::snapshot_election::SnapshotAssignment;

const MAX_AUDIT_ENTRY_COUNT: usize = 1000;
/// Begins the audit entry of a new run, until the state machine has assigned the run's ID.
pub const NEW_RUN_ACTION: &str = "started a run";

/// Everything that the controllers agree on.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct State {
    pub settings: Option<VersionedSettings>,
    /// The settings version that activated the fingerprint of `settings`, if that is an earlier one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    fingerprint_version: Option<u64>,
    /// The last settings version that turned the kill switch off.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    enabled_version: Option<u64>,
    /// Oldest first. The last one belongs to `settings`.
    policy_periods: Vec<PolicyPeriod>,
    #[serde(default, skip_serializing_if = "WithdrawnRoutes::is_empty")]
    withdrawn_routes: WithdrawnRoutes,
    /// Ordered by timestamp.
    pub generations: Vec<Generation>,
    /// In the order of their removal. The snapshot node deletes their files.
    #[serde(default, skip_serializing_if = "VecDeque::is_empty")]
    pub removed_generations: VecDeque<Generation>,
    last_generation_id: GenerationId,
    pub runs: BTreeMap<RunId, Run>,
    /// The runs that started with a `replay.sandboxes_per_shard` of 0. A live one can get more partitions.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub automatic_runs: BTreeSet<RunId>,
    last_run_id: RunId,
    /// The run that each [`NewRun::request_id`] started.
    run_requests: BTreeMap<u64, RunId>,
    pub deleted_runs: BTreeSet<RunId>,
    drop_history: DropHistory,
    #[serde(default)]
    pub omission_history: OmissionHistory,
    /// Whether a snapshot node has sent heartbeats, and was not stopped since.
    #[serde(default)]
    pub has_snapshot_node: bool,
    /// The names of the log nodes that last held each shard.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub shard_members: BTreeMap<ShardId, BTreeSet<String>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub snapshot_assignment: Option<SnapshotAssignment>,
    /// Oldest first.
    pub audit_log: VecDeque<AuditEntry>,
}

/// A change of [`State`]. Commands are stored as JSON in the Raft log.
#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Command {
    /// Before the command was proposed, `closed_timestamp` was closed on every shard, and
    /// `log_version` was the highest settings version on any.
    ChangeSettings {
        change: SettingsChange,
        closed_timestamp: Timestamp,
        log_version: u64,
        /// Whether the log or an agent had another fingerprint from settings that the controllers have lost.
        #[serde(default)]
        has_lost_fingerprint: bool,
        /// Becomes [`VersionedSettings::policy_time`] if the command activates a fingerprint.
        #[serde(default)]
        policy_time: Timestamp,
    },
    /// What format 1 has instead of `ChangeSettings`.
    ApplySettings {
        settings: Settings,
        closed_timestamp: Timestamp,
        log_version: u64,
    },
    /// At `timestamp`, every shard accepted only the fingerprint of settings `version`.
    ConfirmPolicy {
        version: u64,
        timestamp: Timestamp,
    },
    AddGeneration(Generation),
    /// `cursors` has the earliest cursor of each run.
    RemoveGeneration {
        id: GenerationId,
        cursors: BTreeMap<RunId, Timestamp>,
    },
    StartRun(Box<NewRun>),
    ChangeRun {
        run: RunId,
        change: RunChange,
        now: Timestamp,
    },
    /// Refused unless the partition still has `previous.epoch`. The log has `epoch` already.
    AssignPartition {
        previous: Assignment,
        epoch: Epoch,
        owner: WorkerId,
    },
    /// Ends and adds partitions of `run`, so that they have the `periods` that the log has.
    UpdatePartitions {
        run: RunId,
        periods: Vec<(SlotRange, TimeRange)>,
    },
    /// Replaces the partitions of `run` with unfinished ones for `periods`, after a restore of the log.
    ReplacePartitions {
        run: RunId,
        periods: Vec<(SlotRange, TimeRange)>,
    },
    /// What formats up to 4 have instead of `UpdatePartitions`.
    SplitPartitions {
        run: RunId,
        slot_table: SlotTable,
    },
    /// What formats up to 4 have instead of `ReplacePartitions`.
    ResetPartitions {
        run: RunId,
        slot_table: SlotTable,
    },
    FinishPartition {
        run: RunId,
        slots: SlotRange,
    },
    /// Adds the entry to the audit log if the command succeeds, unless it leaves its run as it was.
    Audited(AuditEntry, Box<Command>),
    /// The cluster's cumulative drops before saving. The new ones happened after `earliest`. Only
    /// formats 1 and 2 have it.
    RecordDrops {
        timestamp: Timestamp,
        drops: DropCounts,
        #[serde(default)]
        earliest: Option<Timestamp>,
    },
    /// Like `RecordDrops`, for the drops of calls and the masker's drops by route.
    RecordOmissions {
        timestamp: Timestamp,
        sample: OmissionSample,
        earliest: Option<Timestamp>,
    },
    /// Fixes the omissions of a run that has ended.
    FreezeOmissions(RunId, Omissions),
    /// Sets [`State::has_snapshot_node`].
    RecordSnapshotNode(bool),
    /// Sets one entry of [`State::shard_members`].
    RecordShardMembers(ShardId, BTreeSet<String>),
    /// Removes these names from [`State::shard_members`].
    ForgetLogNodes(BTreeSet<String>),
    /// Has no effect unless its epoch follows that of [`State::snapshot_assignment`].
    AssignSnapshotNode(SnapshotAssignment),
}

/// The ID that a command assigned (0 if none), or the reason why it changed nothing.
pub type Reply = Result<u64, String>;

impl Command {
    /// Returns the run that the command changes, or that an earlier attempt at it has started.
    fn get_changed_run(&self, state: &State) -> Option<RunId> {
        match self {
            Self::ChangeRun { run, .. } => Some(*run),
            Self::StartRun(new_run) => state.run_requests.get(&new_run.request_id).copied(),
            _ => None,
        }
    }
}

impl State {
    pub fn execute(&mut self, command: Command) -> Reply {
        match command {
            Command::ApplySettings { settings, closed_timestamp, log_version } => {
                return self.apply_settings(
                    settings,
                    closed_timestamp,
                    log_version,
                    false,
                    Timestamp(0),
                );
            }
            Command::ChangeSettings {
                change,
                closed_timestamp,
                log_version,
                has_lost_fingerprint,
                policy_time,
            } => {
                let active = self.settings.as_ref().map(|active| &active.settings);
                return self.apply_settings(
                    change.apply_to(active)?,
                    closed_timestamp,
                    log_version,
                    has_lost_fingerprint,
                    policy_time,
                );
            }
            Command::Audited(mut entry, command) => {
                let run = command.get_changed_run(self);
                let previous = run.map(|id| self.runs.get(&id).cloned());
                let previous_routes = self.list_context_free_routes();
                let id = self.execute(*command)?;
                self.record_withdrawn_routes(previous_routes, entry.time);
                if run.is_some_and(|id| Some(self.runs.get(&id).cloned()) == previous) {
                    return Ok(id);
                }
                if let Some(details) = entry.action.strip_prefix(NEW_RUN_ACTION) {
                    entry.action = format!("started run {id}{details}");
                }
                if self.audit_log.len() == MAX_AUDIT_ENTRY_COUNT {
                    self.audit_log.pop_front();
                }
                self.audit_log.push_back(entry);
                return Ok(id);
            }
            Command::AddGeneration(generation) => return self.add_generation(generation),
            Command::StartRun(new_run) => return self.start_run(*new_run),
            Command::ConfirmPolicy { version, timestamp } => {
                self.confirm_policy(version, timestamp)
            }
            Command::RemoveGeneration { id, cursors } => self.remove_generation(id, &cursors)?,
            Command::ChangeRun { run, change, now } => self.change_run(run, change, now)?,
            Command::AssignPartition { previous, epoch, owner } => {
                self.assign_partition(previous, epoch, owner)?
            }
            Command::SplitPartitions { run, slot_table } => {
                self.split_partitions(run, &slot_table)?
            }
            Command::ResetPartitions { run, slot_table } => {
                self.reset_partitions(run, |run| build_partitions(run, &slot_table))?
            }
            Command::UpdatePartitions { run, periods } => self.update_partitions(run, &periods)?,
            Command::ReplacePartitions { run, periods } => {
                self.reset_partitions(run, |run| merge_periods(run, &periods))?
            }
            Command::FinishPartition { run, slots } => self.finish_partition(run, slots)?,
            Command::RecordOmissions { timestamp, sample, earliest } => {
                self.omission_history.record(timestamp, sample, earliest)
            }
            Command::FreezeOmissions(run, omissions) => {
                self.find_run(Some(run))?;
                self.omission_history.ended_runs.entry(run).or_insert(omissions);
            }
            Command::RecordSnapshotNode(exists) => self.has_snapshot_node = exists,
            Command::RecordShardMembers(shard, names) => {
                _ = self.shard_members.insert(shard, names)
            }
            Command::ForgetLogNodes(names) => {
                self.shard_members.values_mut().for_each(|members| *members = &*members - &names)
            }
            Command::AssignSnapshotNode(next) => {
                if next.epoch == self.snapshot_assignment.as_ref().map_or(0, |it| it.epoch) + 1 {
                    self.snapshot_assignment = Some(next);
                }
            }
            Command::RecordDrops { timestamp, drops, earliest } => {
                self.drop_history.record(timestamp, drops, earliest)
            }
        }
        Ok(0)
    }
}
