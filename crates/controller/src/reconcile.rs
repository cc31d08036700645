//! The leader's loop, which brings the log and the assignments in line with the metadata.
//!
//! Each pass compares what is with what should be, and every step is idempotent or fenced. So a
//! pass may fail anywhere, and a deposed leader's last pass is harmless.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use futures::future::join_all;
use shadowtee_capture::{Epoch, SlotRange};
use shadowtee_cluster::{Assignment, Run, RunChange, WorkerId};
use shadowtee_log::{
    Ledger, LogError, PartitionId, PartitionState, ShardStatus, TimeRange, get_segment_duration,
    sum_ledgers,
};
use shadowtee_rpc::Status;

use crate::fingerprints::has_lost_fingerprint;
use crate::placement::{PlacedPartition, plan_moves, plan_relief};
use crate::registry::Registry;
use crate::state::{Command, merge_periods};
use crate::{Controller, convert_log_error};

const INTERVAL: Duration = Duration::from_millis(250);
/// More than the clock error of any capture that the log accepts.
const CLOCK_MARGIN: Duration = Duration::from_secs(1);

impl Controller {
    pub(crate) async fn reconcile_forever(&self) {
        loop {
            if self.group.watch_leadership().borrow().is_leader {
                self.reconcile().await;
            } else {
                *self.registry.lock() = Registry::default();
                *self.progress.lock() = Default::default();
                *self.load.lock() = Default::default();
            }
            drop(tokio::time::timeout(INTERVAL, self.changed.notified()).await);
        }
    }

    /// Replaces the applied entries with a checkpoint, so that they do not keep what was deleted.
    pub(crate) async fn purge_entries_forever(&self) {
        loop {
            tokio::time::sleep(get_segment_duration(&self.config.storage)).await;
            self.group.purge_before(u64::MAX);
        }
    }

    async fn reconcile(&self) {
        let results = self.read_shards().await;
        let has_every_shard = results.iter().all(Result::is_ok);
        // An activation goes to every shard.
        let may_activate =
            !results.iter().any(|it| matches!(it, Err(LogError::UnconfirmedShard { .. })));
        let shards: Vec<_> = results.into_iter().flatten().collect();
        let ledger = has_every_shard.then(|| sum_ledgers(&shards));
        self.record_progress(&shards, ledger.as_ref());
        self.record_load(&shards);
        let results = tokio::join!(
            self.activate_fingerprint(if may_activate { &shards } else { &[] }, has_every_shard),
            self.synchronize_runs(&shards, has_every_shard),
            self.assign_partitions(&shards),
            self.divide_partitions(&shards),
            async { self.log.announce_producers(&shards).await.map_err(convert_log_error) },
            self.freeze_omissions(&shards, has_every_shard),
            self.record_shard_members(&shards),
            self.settle_lost_verdicts(&shards),
            self.synchronize_kill_switch(&shards),
        );
        for error in <[_; 9]>::from(results).into_iter().filter_map(Result::err) {
            tracing::warn!(%error, "reconciliation failed and will be repeated");
        }
    }

    async fn activate_fingerprint(
        &self,
        shards: &[ShardStatus],
        has_every_shard: bool,
    ) -> Result<(), Status> {
        let active = self.group.read_state(|state| {
            // After a restore, only an `apply` of the policy file may replace the log's fingerprint.
            let activation = state.get_fingerprint_activation()?;
            let is_lost = shards.iter().any(|shard| has_lost_fingerprint(shard, activation));
            let active = state.settings.as_ref().filter(|_| !is_lost)?;
            Some((active.version, active.settings.policy.fingerprint, state.is_policy_confirmed()))
        });
        let Some((version, fingerprint, is_confirmed)) = active else { return Ok(()) };
        let is_current = |shard: &ShardStatus| {
            shard.active_fingerprint.is_some_and(|active| active.version >= version)
        };
        if !shards.iter().all(is_current) {
            self.log.activate_fingerprint(fingerprint, version).await.map_err(convert_log_error)?;
        } else if !has_every_shard {
            return Ok(());
        }
        if !is_confirmed {
            let timestamp = self.get_cluster_time().await? + CLOCK_MARGIN;
            self.propose(Command::ConfirmPolicy { version, timestamp }).await?;
        }
        Ok(())
    }

    /// Opens, ends and deletes runs in the log, and records the partitions that it has finished.
    async fn synchronize_runs(
        &self,
        shards: &[ShardStatus],
        has_every_shard: bool,
    ) -> Result<(), Status> {
        let (runs, deleted_runs) = self.group.read_state(|state| {
            let lacks_end = |run: &Run| {
                shards
                    .iter()
                    .any(|shard| shard.runs.get(&run.id).is_none_or(|status| status.end != run.end))
            };
            let runs = state.runs.values().filter(|run| run.is_running() || lacks_end(run));
            (runs.cloned().collect::<Vec<_>>(), state.deleted_runs.clone())
        });
        for run in &runs {
            let statuses = || shards.iter().map(|shard| shard.runs.get(&run.id));
            let has_every_part = has_every_shard && statuses().all(|status| status.is_some());
            let log_partitions: BTreeMap<_, _> = statuses()
                .flatten()
                .flat_map(|it| &it.partitions)
                .map(|it| (it.slots, (it.period, it.state.is_finished())))
                .collect();
            let periods = Vec::from_iter(log_partitions.iter().map(|(&slots, it)| (slots, it.0)));
            if has_every_part && run.is_running() && is_ahead_of_log(run, &log_partitions) {
                self.propose(Command::ReplacePartitions { run: run.id, periods }).await?;
                continue;
            }
            // This comes first, or else the run would finish with the partitions that a split ends.
            if run.is_running() && merge_periods(run, &periods) != run.partitions {
                self.propose(Command::UpdatePartitions { run: run.id, periods }).await?;
                continue;
            }
            if statuses().any(|status| status.is_none()) {
                // Controllers that were restored may have a run that was deleted after the backup.
                let histories = self.log.get_shard_histories().await.unwrap_or_default();
                if histories.iter().any(|history| history.deleted_runs.contains(&run.id)) {
                    let (change, now) = (RunChange::Delete, run.start);
                    self.propose(Command::ChangeRun { run: run.id, change, now }).await?;
                    continue;
                }
                self.log
                    .open_run(run.id, run.start, run.end, run.spec.replay.sandboxes_per_shard)
                    .await
                    .map_err(convert_log_error)?;
                self.changed.notify_one();
            }
            if let Some(end) =
                run.end.filter(|_| statuses().flatten().any(|status| status.end != run.end))
            {
                self.log.set_run_end(run.id, end).await.map_err(convert_log_error)?;
            }
            let unfinished = run.partitions.iter().filter(|partition| !partition.is_finished);
            let (finished_slots, open_slots): (Vec<_>, Vec<_>) = (unfinished.map(|it| it.slots))
                .partition(|slots| matches!(log_partitions.get(slots), Some((_, true))));
            // A shard that has not answered may have partitions that the run lacks, so the run must not finish.
            if has_every_part || !open_slots.is_empty() {
                for slots in finished_slots {
                    self.propose(Command::FinishPartition { run: run.id, slots }).await?;
                }
            }
        }
        for &run in deleted_runs
            .iter()
            .filter(|run| shards.iter().any(|shard| shard.runs.contains_key(run)))
        {
            self.log.delete_run(run).await.map_err(convert_log_error)?;
        }
        Ok(())
    }

    async fn assign_partitions(&self, shards: &[ShardStatus]) -> Result<(), Status> {
        let get_log_state = |assignment: Assignment| {
            find_partition(shards, PartitionId { run: assignment.run, slots: assignment.slots })
        };
        let moves: Vec<_> = self.group.read_state(|state| {
            let (mut registry, now) = (self.registry.lock(), Instant::now());
            let mut load = self.load.lock();
            registry.prune(now, |run| state.runs.get(&run).is_some_and(Run::is_running));
            let ended_runs = &state.omission_history.ended_runs;
            registry.prune_last_failures(|run| {
                state.runs.contains_key(&run) && !ended_runs.contains_key(&run)
            });
            let is_ending = |run: &Run| {
                let ids =
                    run.partitions.iter().map(|it| PartitionId { run: run.id, slots: it.slots });
                let mut states = ids.filter_map(|id| find_partition(shards, id));
                run.end.is_some() && states.any(|state| state.is_finished())
            };
            let running = state.runs.values().filter(|run| run.is_running());
            let ending_runs =
                Vec::from_iter(running.filter(|run| is_ending(run)).map(|run| run.id));
            let partitions: Vec<_> = state
                .iter_open_partitions()
                .filter(|&(assignment, _)| {
                    get_log_state(assignment).is_none_or(|state| !state.is_finished())
                })
                .map(|(assignment, owner)| PlacedPartition {
                    assignment,
                    owner,
                    // A higher epoch in the log is an assignment that was never committed here.
                    needs_restart: registry.needs_restart(assignment, now)
                        || get_log_state(assignment)
                            .is_some_and(|state| state.epoch > assignment.epoch),
                    is_replaying: owner.is_some_and(|owner| {
                        registry.get_settled_count(owner, assignment).is_some()
                    }),
                    is_run_ending: ending_runs.contains(&assignment.run),
                    // With a database, a move costs more than it gains: see `journal/partition-scaling.md`.
                    backlog_time: (load.get_load(assignment))
                        .filter(|_| state.runs[&assignment.run].spec.database.is_none())
                        .map(|it| it.estimate_backlog_time()),
                })
                .collect();
            let workers = registry.list_available_workers(now);
            let is_lost = |worker: &WorkerId| registry.is_lost(worker);
            let is_slow = |worker: &WorkerId| load.is_slow(worker);
            let mut moves = plan_moves(&partitions, &workers, is_lost, is_slow);
            if moves.is_empty() {
                for (source, assignment, target) in plan_relief(&partitions, &workers, is_slow) {
                    load.record_relief(source, target, now);
                    moves.push((assignment, target));
                }
            }
            moves.into_iter().map(|(assignment, owner)| (assignment, owner.clone())).collect()
        });
        let assignments = moves.into_iter().filter_map(|(previous, owner)| {
            let epoch = Epoch(get_log_state(previous)?.epoch.max(previous.epoch).0 + 1);
            Some(self.assign_partition(previous, epoch, owner))
        });
        join_all(assignments).await.into_iter().collect()
    }

    /// Fences the previous owner in the log before any worker can learn of the new epoch.
    async fn assign_partition(
        &self,
        previous: Assignment,
        epoch: Epoch,
        owner: WorkerId,
    ) -> Result<(), Status> {
        let Assignment { run, slots, .. } = previous;
        self.group.wait_for_read_barrier().await?;
        self.log.raise_epoch(PartitionId { run, slots }, epoch).await.map_err(convert_log_error)?;
        tracing::info!(%run, %slots, %epoch, worker = owner.name, "assigning partition");
        self.propose(Command::AssignPartition { previous, epoch, owner }).await.map(drop)
    }

    fn record_progress(&self, shards: &[ShardStatus], ledger: Option<&Ledger>) {
        self.group.read_state(|state| {
            let runs: Vec<_> = state.runs.values().filter(|run| run.is_running()).collect();
            let (registry, now) = (self.registry.lock(), Instant::now());
            let get_settled_count = |run: &Run, slots: SlotRange| {
                let partition = run.partitions.iter().find(|partition| partition.slots == slots)?;
                let assignment = Assignment { run: run.id, slots, epoch: partition.epoch };
                registry.get_settled_count(partition.owner.as_ref()?, assignment)
            };
            let (mut progress, closing_lag) =
                (self.progress.lock(), self.config.storage.closing_lag);
            progress.record_cursors(shards, &runs, closing_lag, get_settled_count, now);
            ledger.into_iter().for_each(|ledger| progress.record_ledger(ledger, &runs, now));
        });
    }

    /// Fixes the unclassified fields and the last failure of the runs that have ended.
    async fn freeze_omissions(
        &self,
        shards: &[ShardStatus],
        has_every_shard: bool,
    ) -> Result<(), Status> {
        let closed =
            shards.iter().map(|shard| shard.health.closed).min().filter(|_| has_every_shard);
        let runs = self.group.read_state(|state| {
            let runs = state.runs.values().filter(|run| !run.is_running() && run.end <= closed);
            let ended_runs = &state.omission_history.ended_runs;
            Vec::from_iter(runs.filter(|run| !ended_runs.contains_key(&run.id)).cloned())
        });
        for run in runs {
            self.propose(Command::FreezeOmissions(run.id, self.build_omissions(&run))).await?;
        }
        Ok(())
    }
}

/// Whether a restore has undone a split or a division of `run`, or the last commit of a finished partition.
/// `log_partitions` has the period of each partition of every shard, and whether it is finished.
pub(crate) fn is_ahead_of_log(
    run: &Run,
    log_partitions: &BTreeMap<SlotRange, (TimeRange, bool)>,
) -> bool {
    run.partitions.iter().any(|partition| {
        log_partitions.get(&partition.slots).is_none_or(|&(period, is_finished)| {
            period.after != partition.get_period().after
                || partition.through.is_some_and(|through| through != period.through)
                || partition.is_finished && !is_finished
        })
    })
}

pub(crate) fn find_partition(shards: &[ShardStatus], id: PartitionId) -> Option<PartitionState> {
    let mut partitions =
        shards.iter().filter_map(|shard| shard.runs.get(&id.run)).flat_map(|run| &run.partitions);
    partitions.find(|partition| partition.slots == id.slots).map(|partition| partition.state)
}
