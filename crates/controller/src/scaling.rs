//! The steps of the leader's loop that measure the partitions' load, and divide those that fall behind.

use std::collections::BTreeMap;
use std::time::Instant;

use shadowtee_cluster::{Assignment, Pace, Partition};
use shadowtee_log::ShardStatus;
use shadowtee_rpc::Status;

use crate::load::LoadSample;
use crate::partition_count::choose_division_factor;
use crate::{Controller, convert_log_error};

impl Controller {
    /// Gives more partitions to the shards in which a live run falls behind.
    pub(crate) async fn divide_partitions(&self, shards: &[ShardStatus]) -> Result<(), Status> {
        let mut divisions = Vec::new();
        self.group.read_state(|state| {
            let capacity = self.registry.lock().sum_partition_capacities(Instant::now());
            let spare_count = capacity.saturating_sub(state.iter_open_partitions().count() as u64);
            let monitor = self.load.lock();
            let runs = state.automatic_runs.iter().filter_map(|id| state.runs.get(id));
            let live_runs = Vec::from_iter(runs.filter(|run| run.end.is_none()));
            // Slots are spread evenly, so the other shards will soon need as many.
            let shard_count = usize::from(self.log.get_slot_table().shard_count());
            for (run, shard) in
                live_runs.iter().flat_map(|run| shards.iter().map(move |it| (run, it)))
            {
                let partitions =
                    || shard.runs.get(&run.id).into_iter().flat_map(|it| &it.partitions);
                let loads = partitions().filter(|it| !it.state.is_finished()).map(|it| {
                    let assignment =
                        Assignment { run: run.id, slots: it.slots, epoch: it.state.epoch };
                    Some((
                        it.slots,
                        monitor.get_load(assignment).filter(|_| it.state.end.is_none())?,
                    ))
                });
                let Some(loads) = loads.collect::<Option<Vec<_>>>() else { continue };
                let max_count = (capacity / (shard_count * live_runs.len()) as u64)
                    .min(loads.len() as u64 + spare_count);
                if let Some(factor) = choose_division_factor(&loads, max_count) {
                    divisions.push((shard.shard, run.id, loads.len() as u16, factor));
                }
            }
        });
        for (shard, run, partition_count, factor) in divisions {
            self.group.wait_for_read_barrier().await?;
            tracing::info!(%run, %shard, partition_count, factor, "dividing partitions");
            let result = self.log.divide_partitions(shard, run, partition_count, factor).await;
            result.map_err(convert_log_error)?;
            self.changed.notify_one();
        }
        Ok(())
    }

    /// Samples the partitions that an available worker is replaying at maximum pace.
    pub(crate) fn record_load(&self, shards: &[ShardStatus]) {
        self.group.read_state(|state| {
            let (registry, now) = (self.registry.lock(), Instant::now());
            let workers = registry.list_available_workers(now);
            let mut samples = Vec::new();
            for run in
                state.runs.values().filter(|it| it.is_running() && it.spec.pace == Pace::Maximum)
            {
                let known: BTreeMap<_, _> =
                    run.partitions.iter().map(|it| (it.slots, it)).collect();
                for shard in shards {
                    let partitions =
                        shard.runs.get(&run.id).into_iter().flat_map(|it| &it.partitions);
                    samples.extend(partitions.filter_map(|status| {
                        let Partition { slots, epoch, ref owner, .. } =
                            **known.get(&status.slots)?;
                        let owner = owner.as_ref().filter(|owner| workers.contains(owner))?;
                        let assignment = Assignment { run: run.id, slots, epoch };
                        let activity = registry.get_activity(owner, assignment)?;
                        let call_window = run.spec.replay.call_window;
                        let sample =
                            LoadSample::new(status, &shard.health, call_window, activity, now);
                        Some((assignment, owner, sample))
                    }));
                }
            }
            self.load.lock().record_samples(samples, now);
        });
    }
}
