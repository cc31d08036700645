//! The life cycle of runs and their partitions.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shadowtee_capture::{Epoch, RunId, SlotRange, SlotTable, Timestamp};
use shadowtee_cluster::{
    Acceptance, Assignment, Partition, Run, RunChange, RunRequest, RunState, WorkerId,
};
use shadowtee_log::{TimeRange, check_partition_count};

use super::{Reply, State};
use crate::fingerprints::RangeMasking;

/// A request to start a run, with what the leader read from the log.
#[derive(Debug, Serialize, Deserialize)]
pub struct NewRun {
    /// Makes a repeated request return the same run.
    pub request_id: u64,
    pub request: RunRequest,
    pub now: Timestamp,
    #[serde(alias = "shard_map")]
    pub slot_table: SlotTable,
    /// The highest run ID that any shard has or had.
    pub last_log_run_id: RunId,
    /// Retention has purged captures through this timestamp on some shard.
    #[serde(default)]
    pub purged_through: Timestamp,
    /// Formats 1 and 2 lack it, and their runs have the first version of a policy.
    pub masking: Option<RangeMasking>,
    /// Whether the controller has chosen the request's `sandboxes_per_shard`.
    #[serde(default)]
    pub is_partition_count_automatic: bool,
}

impl State {
    /// Returns the run `id`, or the newest run.
    pub fn find_run(&self, id: Option<RunId>) -> Result<&Run, String> {
        match id {
            Some(id) => self.runs.get(&id).ok_or_else(|| describe_unknown_run(id)),
            None => self
                .runs
                .values()
                .next_back()
                .ok_or_else(|| "there is no run: use `shadowtee run start`".into()),
        }
    }

    /// Returns the run's ID.
    pub(super) fn start_run(&mut self, new_run: NewRun) -> Reply {
        let NewRun {
            request_id,
            request: RunRequest { spec, start, end },
            now,
            slot_table,
            last_log_run_id,
            purged_through,
            masking,
            is_partition_count_automatic,
        } = new_run;
        if let Some(id) = self.run_requests.get(&request_id) {
            return Ok(id.0);
        }
        let start = match start {
            Some(start) if start < purged_through => {
                // `--from` is given in milliseconds.
                let earliest_start = purged_through + Duration::from_millis(1);
                return Err(format!(
                    "the run's start is {start}, but retention has purged captures through \
                     {purged_through}: to replay the rest, use `--from {earliest_start}`"
                ));
            }
            Some(start) => start,
            None => self.get_default_start(spec.database.is_some(), now)?.max(purged_through),
        };
        if let Some(end) = end.filter(|&end| end <= start) {
            return Err(format!("the run's end, {end}, is not after its start, {start}"));
        }
        let policy = match masking {
            Some(masking) => self.find_newest_policy(start, end, masking)?.clone(),
            None => self.find_policy(start, end)?.clone(),
        };
        if spec.database.is_some() {
            let oldest = self
                .iter_generations(policy.fingerprint)
                .next()
                .ok_or_else(describe_missing_snapshot)?;
            if start < oldest.timestamp {
                return Err(format!(
                    "the run's start, {start}, precedes the oldest snapshot, which already contains the writes \
                     of earlier requests: start after {}",
                    oldest.timestamp
                ));
            }
        }
        for ownership in slot_table.iter_ownerships().filter(|it| it.after > Timestamp(0)) {
            check_partition_count(ownership.slots, spec.replay.sandboxes_per_shard.into())?;
        }
        let id = RunId(self.last_run_id.max(last_log_run_id).0 + 1);
        let mut run = Run {
            id,
            spec,
            policy,
            start,
            end,
            is_live: end.is_none(),
            accepted_rules: Vec::new(),
            acceptances: Vec::new(),
            withdrawn_routes: self.withdrawn_routes.clone(),
            state: RunState::Running,
            partitions: Vec::new(),
        };
        run.partitions = build_partitions(&run, &slot_table);
        self.last_run_id = id;
        self.run_requests.insert(request_id, id);
        self.runs.insert(id, run);
        self.automatic_runs.extend(is_partition_count_automatic.then_some(id));
        Ok(id.0)
    }

    fn get_default_start(&self, has_database: bool, now: Timestamp) -> Result<Timestamp, String> {
        let (policy, policy_start) = self.get_active_policy()?;
        let start = if has_database {
            self.iter_generations(policy.fingerprint)
                .last()
                .ok_or_else(describe_missing_snapshot)?
                .timestamp
        } else {
            now
        };
        Ok(start.max(policy_start))
    }

    pub(super) fn change_run(
        &mut self,
        id: RunId,
        change: RunChange,
        now: Timestamp,
    ) -> Result<(), String> {
        if self.deleted_runs.contains(&id) && matches!(change, RunChange::Delete) {
            return Ok(());
        }
        let reads_verdicts = |run: &&Run| run.is_running() && run.spec.mismatches_of == Some(id);
        if let (RunChange::Delete, Some(other)) = (&change, self.runs.values().find(reads_verdicts))
        {
            return Err(format!("run {} is replaying the mismatches of run {id}", other.id));
        }
        let run = self.get_run_mut(id)?;
        let end = run.end.unwrap_or(Timestamp::MAX).min(now).max(run.start);
        match change {
            RunChange::Stop => run.end = Some(end),
            RunChange::Cancel if run.is_running() => {
                (run.end, run.state) = (Some(end), RunState::Cancelled)
            }
            RunChange::Cancel => {}
            RunChange::Accept(rule) if run.accepted_rules.contains(&rule) => {}
            RunChange::Accept(rule) => {
                rule.validate("rule").map_err(|error| error.to_string())?;
                run.accepted_rules.push(rule);
            }
            RunChange::Revoke(rule) => run.accepted_rules.retain(|accepted| *accepted != rule),
            RunChange::AcceptDifference(new) => {
                new.validate()?;
                let mut known = run.acceptances.iter();
                if !known.any(|it| it.covers(&new.location, new.kind, new.status_change.as_deref()))
                {
                    run.acceptances.push(new);
                }
            }
            RunChange::RevokeAcceptance(location, kind, status_change, time) => {
                let is_named =
                    |it: &Acceptance| it.covers(&location, kind, status_change.as_deref());
                let mut named = run.acceptances.iter().filter(|it| is_named(it));
                named.try_for_each(|it| it.check_revocation(time))?;
                run.acceptances.retain(|it| !is_named(it));
            }
            RunChange::Delete => {
                self.runs.remove(&id);
                self.automatic_runs.remove(&id);
                self.omission_history.ended_runs.remove(&id);
                self.run_requests.retain(|_, run| *run != id);
                self.deleted_runs.insert(id);
            }
        }
        Ok(())
    }

    pub(super) fn assign_partition(
        &mut self,
        previous: Assignment,
        epoch: Epoch,
        owner: WorkerId,
    ) -> Result<(), String> {
        let partition = find_partition(self.get_run_mut(previous.run)?, previous.slots)?;
        if partition.epoch != previous.epoch {
            return Err(format!(
                "the partition has epoch {}, not {}",
                partition.epoch, previous.epoch
            ));
        }
        (partition.epoch, partition.owner) = (epoch, Some(owner));
        Ok(())
    }

    pub(super) fn split_partitions(&mut self, id: RunId, table: &SlotTable) -> Result<(), String> {
        let run = self.get_run_mut(id)?;
        if run.is_running() {
            run.partitions = build_partitions(run, table);
        }
        Ok(())
    }

    pub(super) fn update_partitions(
        &mut self,
        id: RunId,
        periods: &[(SlotRange, TimeRange)],
    ) -> Result<(), String> {
        let run = self.get_run_mut(id)?;
        if run.is_running() {
            run.partitions = merge_periods(run, periods);
        }
        Ok(())
    }

    /// `build` gets the run without partitions, and returns its new ones.
    pub(super) fn reset_partitions(
        &mut self,
        id: RunId,
        build: impl FnOnce(&Run) -> Vec<Partition>,
    ) -> Result<(), String> {
        let run = self.get_run_mut(id)?;
        if run.is_running() {
            // The restored log has lower epochs than the previous owners, which must be fenced.
            let epoch = run.partitions.drain(..).map(|it| it.epoch).max().unwrap_or(Epoch(0));
            run.partitions = build(run);
            run.partitions.iter_mut().for_each(|partition| partition.epoch = epoch);
            if run.partitions.is_empty() {
                run.state = RunState::Finished;
            }
        }
        Ok(())
    }

    pub(super) fn finish_partition(&mut self, id: RunId, slots: SlotRange) -> Result<(), String> {
        let run = self.get_run_mut(id)?;
        find_partition(run, slots)?.is_finished = true;
        if run.is_running() && run.partitions.iter().all(|partition| partition.is_finished) {
            run.state = RunState::Finished;
        }
        Ok(())
    }

    fn get_run_mut(&mut self, id: RunId) -> Result<&mut Run, String> {
        self.runs.get_mut(&id).ok_or_else(|| describe_unknown_run(id))
    }

    /// Iterates over the partitions that need a worker, each with its current assignment.
    pub fn iter_open_partitions(&self) -> impl Iterator<Item = (Assignment, Option<&WorkerId>)> {
        self.runs.values().filter(|run| run.is_running()).flat_map(|run| {
            run.iter_due_partitions().map(|partition| {
                let assignment =
                    Assignment { run: run.id, slots: partition.slots, epoch: partition.epoch };
                (assignment, partition.owner.as_ref())
            })
        })
    }
}

/// Returns the partitions of `run` with those that `table` adds or ends. An outdated table changes nothing.
pub(super) fn build_partitions(run: &Run, table: &SlotTable) -> Vec<Partition> {
    // An outdated table lacks the end of an ownership that a split ended before `run.start`.
    let is_outdated = |&(slots, period): &(SlotRange, TimeRange)| {
        let mut others = run.partitions.iter();
        run.partitions.iter().all(|known| known.slots != slots)
            && others.any(|it| it.get_period().after > period.after && it.slots.overlaps(slots))
    };
    let periods = table.iter_ownerships().flat_map(|ownership| {
        let parts = ownership.slots.split(run.spec.replay.sandboxes_per_shard);
        parts.map(move |slots| (slots, ownership.into()))
    });
    merge_periods(run, &Vec::from_iter(periods.filter(|period| !is_outdated(period))))
}

/// Returns the partitions of `run` with those that `periods` add or end. One outside the run's range is not added.
pub fn merge_periods(run: &Run, periods: &[(SlotRange, TimeRange)]) -> Vec<Partition> {
    let mut partitions = run.partitions.clone();
    let indexes: BTreeMap<_, _> = partitions.iter().map(|it| it.slots).zip(0..).collect();
    for &(slots, period) in periods {
        let after = Some(period.after).filter(|&after| after > Timestamp(0));
        let through = Some(period.through).filter(|&through| through < Timestamp::MAX);
        if let Some(&index) = indexes.get(&slots) {
            let partition: &mut Partition = &mut partitions[index];
            partition.through = partition.through.or(through);
        } else if !run.get_range().intersect(period).is_empty() {
            let (epoch, owner, is_finished) = (Epoch(0), None, false);
            partitions.push(Partition { slots, after, through, epoch, owner, is_finished });
        }
    }
    partitions
}

fn find_partition(run: &mut Run, slots: SlotRange) -> Result<&mut Partition, String> {
    let partition = run.partitions.iter_mut().find(|partition| partition.slots == slots);
    partition.ok_or_else(|| format!("run {} has no partition {slots}", run.id))
}

fn describe_unknown_run(id: RunId) -> String {
    format!("there is no run {id}: see `shadowtee run list`")
}

fn describe_missing_snapshot() -> String {
    "no snapshot was masked with the run's key and policy: use `shadowtee snapshot create`".into()
}
