//! Assembles a run's report from the shards.

use std::collections::BTreeMap;

use shadowtee_capture::{DropCounts, DropReason, RunId, Timestamp};
use shadowtee_cluster::{ReportLedger, Run, RunReport, RunState};
use shadowtee_log::{
    ClusterLedger, DropScope, Ledger, PartitionId, RunDrops, ScopedDrops, ShardStatus, TimeRange,
    sum_ledgers,
};
use shadowtee_rpc::Status;

use crate::lost_verdicts::report_lost_verdicts;
use crate::reconcile::find_partition;
use crate::state::Omissions;
use crate::{Controller, convert_log_error};

impl Controller {
    pub(crate) async fn get_report(&self, id: Option<RunId>) -> Result<RunReport, Status> {
        let run = self.get_run(id).await?;
        let range = run.get_range();
        // Read first, so that the statuses have every drop that it has.
        let mut drops = self.log.get_run_drops(run.id, range).await.map_err(convert_log_error)?;
        let shards = self.read_every_shard().await?;
        drops.add_partial_reports(&shards, self.config.cluster.shard_count.into(), range);
        let read_health = async {
            if !run.is_running() {
                return Ok((Vec::new(), None));
            }
            let shards = std::future::ready(shards.iter().cloned().map(Ok).collect());
            let mut status = self.collect_status(shards, Some(run.id)).await?;
            Ok::<_, Status>((status.problems, status.runs.pop()))
        };
        let (summary, health) = tokio::join!(self.log.get_run_summary(run.id), read_health);
        let (summary, (mut problems, progress)) = (summary.map_err(convert_log_error)?, health?);
        let ledgers = sum_ledgers(&shards);

        let created_at = shards.iter().map(|shard| shard.health.now).max().unwrap_or_default();
        let closed = shards.iter().map(|shard| shard.health.closed).min().unwrap_or_default();
        let mut scopes = self.count_drops(range, &drops, &ledgers.cluster);
        let request_drops = scopes.remove(&DropScope::Requests).unwrap_or_default();
        let call_drops = scopes.remove(&DropScope::Calls).unwrap_or_default();
        let route_drops = scopes.into_iter().filter_map(|(scope, drops)| match scope {
            DropScope::Route(route) if drops.total() > 0 => Some((route, drops)),
            _ => None,
        });
        let omissions =
            self.group.read_state(|state| state.omission_history.ended_runs.get(&run.id).cloned());
        let omissions = omissions.unwrap_or_else(|| self.build_omissions(&run));
        problems.extend(omissions.failure.map(|reason| format!("run {}: {reason}", run.id)));
        Ok(report_lost_verdicts(RunReport {
            created_at,
            replayed_until: find_earliest_cursor(&run, &shards),
            ledger: ReportLedger {
                purged_through: drops.purged_through,
                ..build_ledger(&run, &ledgers, request_drops, closed)
            },
            problems,
            progress,
            masking_drops: omissions.masking_drops.unwrap_or(BTreeMap::from_iter(route_drops)),
            dropped_call_count: omissions.dropped_call_count.unwrap_or(call_drops.total()),
            unclassified_fields: omissions.unclassified_fields,
            run,
            summary,
        }))
    }

    pub(crate) fn build_omissions(&self, run: &Run) -> Omissions {
        let fields = self.group.read_state(|state| state.find_unclassified_fields(run).cloned());
        let registry = self.registry.lock();
        let mut partitions = run.partitions.iter().filter(|_| run.state == RunState::Cancelled);
        let failure = partitions.find_map(|it| registry.get_last_failure(run.id, it.slots));
        Omissions {
            unclassified_fields: fields
                .unwrap_or_else(|| registry.list_unclassified_fields(run.policy.fingerprint)),
            failure: failure.map(String::from),
            ..Omissions::default()
        }
    }

    /// Returns the drops in `range`. The log has no time for the first drops of an upgraded
    /// cluster, so these come from the controller's history.
    fn count_drops(
        &self,
        range: TimeRange,
        drops: &RunDrops,
        totals: &ClusterLedger,
    ) -> ScopedDrops {
        let (mut scopes, closing_lag) = (drops.in_range.clone(), self.config.storage.closing_lag);
        for (scope, mut undated) in totals.list_scoped_drops() {
            drops.dated.get(&scope).into_iter().for_each(|dated| undated = undated.subtract(dated));
            let earlier_drops = self.group.read_state(|state| {
                Some(state.find_drop_history(&scope)?.count_between(range, closing_lag, &undated))
            });
            scopes.entry(scope).or_default().merge(&earlier_drops.unwrap_or_default());
        }
        scopes
    }
}

/// Joins the ledger of `run` with `drops`, and with what its producers have not delivered.
fn build_ledger(
    run: &Run,
    ledgers: &Ledger,
    mut drops: DropCounts,
    closed: Timestamp,
) -> ReportLedger {
    let range = run.get_range();
    let closed_range = TimeRange { through: range.through.min(closed), ..range };
    let producers = ledgers.producers.values();
    let unreported_estimate = producers.map(|it| it.estimate_unreported(closed_range)).sum();
    let mut lost_bound = 0;
    for producer in ledgers.producers.values().filter(|it| it.is_incomplete_in(range)) {
        drops.add(DropReason::GatewayLost, producer.gateway_lost_estimate);
        lost_bound += producer.ledger.dropped.get(DropReason::GatewayLost);
    }
    let in_flight = if range.through <= closed { 0 } else { ledgers.cluster.in_flight };
    let run_ledger = ledgers.runs.get(&run.id).cloned().unwrap_or_default();
    ReportLedger {
        gateway_lost_bound: Some(lost_bound).filter(|&bound| bound > 0),
        unreported_estimate: Some(unreported_estimate).filter(|&estimate| estimate > 0),
        ..ReportLedger::new(&run_ledger, &drops, in_flight)
    }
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
