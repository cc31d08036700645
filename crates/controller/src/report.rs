//! Assembles a run's report from the shards.

use shadowtee_capture::{DropReason, RunId, Timestamp};
use shadowtee_cluster::{ReportLedger, Run, RunReport};
use shadowtee_log::{Ledger, PartitionId, ShardStatus, sum_ledgers};
use shadowtee_rpc::Status;

use crate::reconcile::find_partition;
use crate::state::Omissions;
use crate::{Controller, convert_log_error};

impl Controller {
    pub(crate) async fn get_report(&self, id: Option<RunId>) -> Result<RunReport, Status> {
        let run = self.get_run(id).await?;
        let shards = self.read_every_shard().await?;
        let find_problems = async {
            if !run.is_running() {
                return Ok(Vec::new());
            }
            let shards = std::future::ready(shards.iter().cloned().map(Ok).collect());
            Ok::<_, Status>(self.collect_status(shards, Some(run.id)).await?.problems)
        };
        let (summary, problems) = tokio::join!(self.log.get_run_summary(run.id), find_problems);
        let (summary, problems) = (summary.map_err(convert_log_error)?, problems?);
        let mut ledgers = sum_ledgers(&shards);

        let created_at = shards.iter().map(|shard| shard.health.now).max().unwrap_or_default();
        let closed_end = run.end.filter(|&end| shards.iter().all(|it| it.health.closed >= end));
        let closing_lag = self.config.storage.closing_lag;
        let dropped_before_saving = self.group.read_state(|state| match closed_end {
            Some(end) => state.drop_history.count_between(run.start, end, closing_lag),
            None => state.drop_history.count_since(run.start, &ledgers.estimate_drops()),
        });
        let in_flight = if closed_end.is_some() { 0 } else { ledgers.cluster.in_flight };
        let run_ledger = ledgers.runs.remove(&run.id).unwrap_or_default();
        let mut ledger = ReportLedger::new(&run_ledger, &dropped_before_saving, in_flight);
        let estimate = ledger.dropped.get(DropReason::GatewayLost);
        ledger.gateway_lost_bound =
            Some(sum_lost_bounds(&run, &ledgers).max(estimate)).filter(|&bound| bound > 0);
        let Omissions { masking_drops, dropped_call_count, unclassified_fields } =
            self.get_omissions(&run);
        Ok(RunReport {
            created_at,
            replayed_until: find_earliest_cursor(&run, &shards),
            ledger,
            problems,
            masking_drops,
            dropped_call_count,
            unclassified_fields,
            run,
            summary,
        })
    }

    pub(crate) fn get_omissions(&self, run: &Run) -> Omissions {
        let fields = self.registry.lock().list_unclassified_fields(run.policy.fingerprint);
        let closing_lag = self.config.storage.closing_lag;
        self.group
            .read_state(|state| state.omission_history.get_omissions(run, fields, closing_lag))
    }
}

/// Sums `gateway_lost` over the producers that fell silent within the range of `run`.
fn sum_lost_bounds(run: &Run, ledger: &Ledger) -> u64 {
    let range = run.start..=run.end.unwrap_or(Timestamp::MAX);
    let producers = ledger.producers.values().filter(|it| range.contains(&it.complete_through));
    producers.map(|producer| producer.ledger.dropped.get(DropReason::GatewayLost)).sum()
}

/// Returns the time through which every capture of `run` is settled.
pub fn find_earliest_cursor(run: &Run, shards: &[ShardStatus]) -> Timestamp {
    let cursors = run.partitions.iter().filter_map(|partition| {
        let state = find_partition(shards, PartitionId { run: run.id, slots: partition.slots });
        let cursor =
            state.map_or(run.start.max(partition.after.unwrap_or_default()), |it| it.cursor);
        let is_succeeded = partition
            .through
            .is_some_and(|through| through <= cursor && run.end.is_none_or(|end| through < end));
        (!is_succeeded).then_some(cursor)
    });
    cursors.min().unwrap_or(run.start)
}
