//! Assembles a run's report from the shards.

use shadowtee_capture::{RunId, Timestamp};
use shadowtee_cluster::{ReportLedger, Run, RunReport};
use shadowtee_log::{ShardStatus, sum_ledgers};
use shadowtee_rpc::Status;

use crate::{Controller, convert_log_error};

impl Controller {
    pub(crate) async fn get_report(&self, id: Option<RunId>) -> Result<RunReport, Status> {
        let run = self.get_run(id).await?;
        let shards = self.read_every_shard().await?;
        let summary = self.log.get_run_summary(run.id).await.map_err(convert_log_error)?;
        let mut ledgers = sum_ledgers(&shards);

        let created_at = shards.iter().map(|shard| shard.health.now).max().unwrap_or_default();
        let closed_at = run
            .end
            .map(|end| end + self.config.storage.closing_lag)
            .filter(|&time| time <= created_at);
        let dropped_before_saving = self.group.read_state(|state| {
            let history = &state.drop_history;
            let drops = closed_at
                .map_or_else(|| ledgers.cluster.dropped.clone(), |time| history.get_at(time));
            history.count_since(run.start, &drops)
        });
        let in_flight = if closed_at.is_some() { 0 } else { ledgers.cluster.in_flight };
        let run_ledger = ledgers.runs.remove(&run.id).unwrap_or_default();
        Ok(RunReport {
            created_at,
            replayed_until: find_earliest_cursor(&run, &shards),
            ledger: ReportLedger::new(&run_ledger, &dropped_before_saving, in_flight),
            cluster_ledger: ledgers.cluster,
            unclassified_fields: self
                .registry
                .lock()
                .list_unclassified_fields(run.policy.fingerprint),
            run,
            summary,
        })
    }
}

/// Returns the time through which every capture of `run` is settled.
pub fn find_earliest_cursor(run: &Run, shards: &[ShardStatus]) -> Timestamp {
    let get_shard_cursor = |shard: &ShardStatus| {
        shard.runs.get(&run.id)?.partitions.iter().map(|partition| partition.state.cursor).min()
    };
    shards
        .iter()
        .map(|shard| get_shard_cursor(shard).unwrap_or(run.start))
        .min()
        .unwrap_or(run.start)
}
