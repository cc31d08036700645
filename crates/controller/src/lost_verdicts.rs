//! Settles the requests of a finished run whose verdicts a restore of the log has removed.
//!
//! The run is not reopened: its paths may hold a later build by now, whose matches would replace the
//! lost mismatches. The requests count as `log_lost`, which fails the run's gate. The restore may have removed
//! their captures too, so the run's summary also gets a marker.

use shadowtee_capture::{DropCounts, DropReason, RunId};
use shadowtee_cluster::{RunReport, RunState};
use shadowtee_log::{Commit, PartitionId, PartitionStatus, ShardStatus};
use shadowtee_rpc::Status;
use shadowtee_verdict::RunSummary;

use crate::{Controller, convert_log_error};

/// The marker, as a key of `rule_usage` that is no rule's name.
const RESTORE_KEY: &str = "\0restored log";

/// Replaces the marker in the summary of `report` by a `lost_verdict_count`, which is also set before the marker
/// is committed.
pub(crate) fn report_lost_verdicts(mut report: RunReport) -> RunReport {
    let is_unsettled = report.run.state == RunState::Finished
        && report.run.end.is_some_and(|end| report.replayed_until < end);
    if report.summary.rule_usage.remove(RESTORE_KEY).is_some() || is_unsettled {
        report.ledger.lost_verdict_count.get_or_insert(0);
    }
    report
}

/// Returns the commit that finishes `partition`, once its pending requests can no longer change.
fn build_commit(shard: &ShardStatus, run: RunId, partition: &PartitionStatus) -> Option<Commit> {
    let PartitionStatus { slots, state, pending, .. } = *partition;
    let end = state.end.filter(|&end| state.cursor < end && end <= shard.health.closed)?;
    // The count of tiered captures is an estimate while their objects cannot be read.
    if state.cursor < shard.tier.through && shard.tier.has_estimated_counts {
        return None;
    }
    let mut drops = DropCounts::default();
    drops.add(DropReason::LogLost, pending);
    Some(Commit {
        attachments: Vec::new(),
        partition: PartitionId { run, slots },
        epoch: state.epoch,
        previous_cursor: state.cursor,
        cursor: end,
        verdicts: Vec::new(),
        summary: RunSummary { rule_usage: [(RESTORE_KEY.into(), 1)].into(), ..Default::default() },
        drops,
    })
}

impl Controller {
    pub(crate) async fn settle_lost_verdicts(&self, shards: &[ShardStatus]) -> Result<(), Status> {
        let mut commits = Vec::new();
        self.group.read_state(|state| {
            for run in state.runs.values().filter(|run| run.state == RunState::Finished) {
                for shard in shards {
                    let status = shard
                        .runs
                        .get(&run.id)
                        .filter(|it| (it.start, it.end) == (run.start, run.end));
                    let partitions = status.iter().flat_map(|status| &status.partitions);
                    commits.extend(partitions.filter_map(|it| build_commit(shard, run.id, it)));
                }
            }
        });
        for commit in commits {
            // If `shards` preceded the worker's last commit, the log refuses this one for its cursor.
            self.log.commit(&commit).await.map_err(convert_log_error)?;
        }
        Ok(())
    }
}
