//! The tiered part of each run's ledger.
//!
//! The state counts the tiered captures that a partition has passed. So only a run that has yet to
//! replay some depends on the store, for its ledger as for its progress.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use shadowtee_capture::{RunId, Timestamp};
use shadowtee_rpc::Status;

use super::shard::Shard;
use crate::command::{Command, TierChange};
use crate::tier::{Catalog, ObjectInfo, TierError};
use crate::{PartitionId, PartitionStatus, RunStatus, ShardStatus, TimeRange};

const COUNTING_INTERVAL: Duration = Duration::from_secs(1);
/// A status request waits this long for the store.
const COUNT_TIMEOUT: Duration = Duration::from_millis(500);

impl Shard {
    pub async fn run_counting(self: Arc<Self>) {
        loop {
            self.wait_for_leadership().await;
            self.group.schedule().create_timer(COUNTING_INTERVAL).await;
            if let Err(error) = self.propose_counts().await {
                tracing::debug!(shard = %self.id, %error, "postponed counting tiered captures");
            }
        }
    }

    async fn propose_counts(&self) -> Result<(), Status> {
        let (catalog, ranges) = self.group.read_state(|state| {
            (state.catalog.clone(), state.list_uncounted_ranges(state.catalog.through))
        });
        let mut counts = Vec::new();
        for (id, range) in ranges {
            if let Ok(count) = self.tier.count_inbound(&catalog, id.slots, range).await {
                counts.push((id, range, count));
            }
        }
        if counts.is_empty() {
            return Ok(());
        }
        self.propose(Command::Tier(Box::new(TierChange { object: None, counts }))).await
    }

    /// Counts the tiered captures that the run `id` has passed, although some are in damaged
    /// objects. Each was compared or dropped, so the run's ledger gives their exact total.
    pub(super) async fn propose_damaged_counts(&self, id: RunId) -> Result<(), Status> {
        let (status, catalog, uncounted_ranges) = self.get_untiered_status().await?;
        let Some(run) = status.runs.get(&id) else { return Ok(()) };
        let pending_count: u64 = run.partitions.iter().map(|partition| partition.pending).sum();
        let mut remaining_count =
            (run.compared + run.dropped.total() + pending_count).saturating_sub(run.saved);
        let (mut counts, mut damaged_ranges) = (Vec::new(), Vec::new());
        for (partition, range) in uncounted_ranges.into_iter().filter(|(it, _)| it.run == id) {
            match self.tier.count_inbound(&catalog, partition.slots, range).await {
                Ok(count) => {
                    remaining_count = remaining_count.saturating_sub(count);
                    counts.push((partition, range, count));
                }
                Err(TierError::Damaged { .. }) => damaged_ranges.push((partition, range)),
                Err(error) => return Err(error.into()),
            }
        }
        // The state keeps only the run's sum, so the first damaged range takes all of it.
        for (partition, range) in damaged_ranges {
            counts.push((partition, range, std::mem::take(&mut remaining_count)));
        }
        self.propose(Command::Tier(Box::new(TierChange { object: None, counts }))).await
    }

    /// Counts the tiered captures of the partition `id` in `range`, which it has not passed. A
    /// damaged object contributes the partition's share of its `inbound_count`.
    pub(super) async fn count_expiring(
        &self,
        catalog: &Catalog,
        id: PartitionId,
        range: TimeRange,
    ) -> Result<u64, TierError> {
        let run = self.group.read_state(|state| {
            state.runs.contains_key(&id.run).then(|| state.get_partial_run_status(id.run))
        });
        let partitions = run.map(|run| run.partitions).unwrap_or_default();
        let start = partitions.iter().find(|it| it.slots == id.slots).map(|it| it.start);
        let partition_count = start.map(|start| count_partitions(&partitions, start));
        let estimate = |object: &ObjectInfo| Some(object.inbound_count.div_ceil(partition_count?));
        self.tier.count_or_estimate_inbound(catalog, id.slots, range, estimate).await
    }

    /// Adds the tiered captures to `status`. `uncounted_ranges` and `catalog` are from its state.
    pub(super) async fn add_tiered_counts(
        &self,
        status: &mut ShardStatus,
        catalog: &Catalog,
        uncounted_ranges: &[(PartitionId, TimeRange)],
    ) {
        let retained = TimeRange { after: status.health.purged_through, through: catalog.through };
        let oldest = catalog.get_objects(retained).iter().find_map(|object| object.oldest);
        status.health.oldest = oldest.map(|it| it.max(retained.after)).or(status.health.oldest);
        let counts = status.runs.iter_mut().map(async |(&id, run)| {
            let count = self.count_run(id, run.clone(), retained, catalog, uncounted_ranges);
            match tokio::time::timeout(COUNT_TIMEOUT, count).await {
                Ok(Ok(counted)) => {
                    *run = counted;
                    None
                }
                _ => {
                    estimate_run(run, retained, catalog);
                    Some(format!(
                        "run {id} has an estimated ledger until its tiered captures are read"
                    ))
                }
            }
        });
        let problems = join_all(counts.collect::<Vec<_>>()).await;
        status.tier.has_estimated_counts = problems.iter().any(Option::is_some);
        status.tier.problems.extend(problems.into_iter().flatten());
    }

    async fn count_run(
        &self,
        id: RunId,
        mut run: RunStatus,
        retained: TimeRange,
        catalog: &Catalog,
        uncounted_ranges: &[(PartitionId, TimeRange)],
    ) -> Result<RunStatus, TierError> {
        for (partition, range) in uncounted_ranges.iter().filter(|(it, _)| it.run == id) {
            run.saved += self.tier.count_inbound(catalog, partition.slots, *range).await?;
        }
        for partition in &mut run.partitions {
            let range = partition.state.get_range_after(partition.state.cursor).intersect(retained);
            let count = self.tier.count_inbound(catalog, partition.slots, range).await?;
            partition.pending += count;
            run.saved += count;
        }
        Ok(run)
    }
}

/// Counts the `partitions` that share the shard just after `start`. The result is at least 1.
fn count_partitions(partitions: &[PartitionStatus], start: Timestamp) -> u64 {
    let time = start + Duration::from_nanos(1);
    partitions.iter().filter(|partition| partition.period.contains(time)).count().max(1) as u64
}

/// Takes each partition's share of the objects that it has not passed as pending.
fn estimate_run(run: &mut RunStatus, retained: TimeRange, catalog: &Catalog) {
    run.saved = run.compared + run.dropped.total();
    let partitions = run.partitions.clone();
    for partition in &mut run.partitions {
        let range = partition.state.get_range_after(partition.state.cursor).intersect(retained);
        let count: u64 = catalog.get_objects(range).iter().map(|object| object.inbound_count).sum();
        partition.pending += count.div_ceil(count_partitions(&partitions, partition.start));
        run.saved += partition.pending;
    }
}
