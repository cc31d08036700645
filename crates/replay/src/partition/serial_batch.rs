//! Replays some of a partition's requests again: serially, in sandboxes and a thread of their own.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use shadowtee_capture::{CaptureId, SlotRange, Timestamp};
use shadowtee_cluster::{Generation, Run};
use shadowtee_log::TimeRange;
use shadowtee_verdict::{Comparison, Verdict};
use tokio::task::LocalSet;
use tokio_util::sync::CancellationToken;

use super::Partition;
use crate::attribution::LateCommits;
use crate::context::RunContext;
use crate::error::format_error_chain;
use crate::history::{MAX_LATENCY, fetch_histories};
use crate::intake::RecordedRequest;
use crate::run_log::{RunLog, retry_call};
use crate::serial::replay_serially;
use crate::{Host, ReplayError};

/// Limits the verdicts of one batch.
pub(super) const MAX_BATCH_LENGTH: usize = 256;
/// Limits the requests that one batch executes, with those that only rebuild a session.
const MAX_REQUEST_COUNT: usize = 8192;

impl Partition {
    /// Returns a second comparison for each of `verdicts` that could be replayed again. `purpose`
    /// becomes part of the names of the service logs.
    pub(super) async fn replay_batch(
        &self,
        purpose: &str,
        verdicts: impl Iterator<Item = &Verdict>,
    ) -> HashMap<CaptureId, Comparison> {
        let batch = Batch {
            host: self.context.host.clone(),
            run: self.context.run.clone(),
            name: format!("{}-{purpose}", self.context.name),
            log: self.log.clone(),
            late_commits: self.context.late_commits.borrow().clone(),
            slots: self.assignment.slots,
            generations: (self.plan.borrow().generations.iter())
                .filter(|generation| self.is_available(generation))
                .cloned()
                .collect(),
            captures: verdicts.map(|verdict| (verdict.capture_id, verdict.timestamp)).collect(),
        };
        batch.replay_in_thread().await.unwrap_or_else(|cause| {
            tracing::warn!("a {purpose} replay failed: {cause}");
            HashMap::default()
        })
    }
}

struct Batch {
    host: Arc<Host>,
    run: Run,
    name: String,
    log: RunLog,
    late_commits: LateCommits,
    slots: SlotRange,
    generations: Vec<Generation>,
    captures: HashMap<CaptureId, Timestamp>,
}

impl Batch {
    /// The thread and its sandboxes end when this is dropped.
    async fn replay_in_thread(self) -> Result<HashMap<CaptureId, Comparison>, String> {
        let cancellation = CancellationToken::new();
        let _guard = cancellation.clone().drop_guard();
        let timeout = self.run.spec.replay.max_lag / 4;
        let thread = tokio::task::spawn_blocking(move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            runtime.map_err(|error| error.to_string())?.block_on(async {
                let replay = tokio::time::timeout(timeout, self.replay());
                match cancellation.run_until_cancelled(replay).await {
                    Some(Ok(result)) => result.map_err(|error| format_error_chain(&error)),
                    _ => Err(format!("it exceeded a quarter of max_lag ({timeout:?})")),
                }
            })
        });
        thread.await.map_err(|error| error.to_string())?
    }

    async fn replay(&self) -> Result<HashMap<CaptureId, Comparison>, ReplayError> {
        let requests = self.fetch_requests().await?;
        let context = RunContext::create(self.host.clone(), self.run.clone(), &self.name, false)?;
        context.late_commits.replace(self.late_commits.clone());
        let is_compared =
            |request: &RecordedRequest| self.captures.contains_key(&request.record.header.id);
        let replay =
            replay_serially(&context, &self.log, &self.generations, &requests, is_compared);
        let results = LocalSet::new().run_until(context.supervise(replay)).await?;
        let comparisons = results.into_iter().flatten();
        Ok(comparisons.map(|comparison| (comparison.verdict.capture_id, comparison)).collect())
    }

    /// Returns each session up to its last request in the batch, merged by timestamp. A session is left
    /// out if its start is not available, or if it would exceed [`MAX_REQUEST_COUNT`].
    async fn fetch_requests(&self) -> Result<Vec<RecordedRequest>, ReplayError> {
        let mut last_requests = HashMap::default();
        let mut captures = Vec::from_iter(&self.captures);
        captures.sort_by_key(|(_, timestamp)| **timestamp);
        for (&id, &timestamp) in captures {
            let request = self.fetch_request(id, timestamp).await?;
            last_requests.extend(request.map(|request| (request.session, request)));
        }
        let (limits, mut requests) = ((&self.run.spec.replay).into(), Vec::new());
        for (session, mut last) in last_requests {
            let cursor = last.timestamp() - Duration::from_nanos(1);
            let mut histories = fetch_histories(&self.log, limits, &[&last], cursor).await?;
            let history = histories.remove(&session).unwrap_or_default();
            if history.missing_through == Timestamp(0)
                && requests.len() + history.requests.len() < MAX_REQUEST_COUNT
            {
                self.log.fetch_calls(std::slice::from_mut(&mut last), cursor - MAX_LATENCY).await?;
                requests.extend(history.requests.into_iter().chain([last]));
            }
        }
        requests.sort_by_key(RecordedRequest::timestamp);
        Ok(requests)
    }

    async fn fetch_request(
        &self,
        id: CaptureId,
        timestamp: Timestamp,
    ) -> Result<Option<RecordedRequest>, ReplayError> {
        let range = TimeRange { after: timestamp - Duration::from_nanos(1), through: timestamp };
        let mut reader = self.log.client.create_reader(self.slots, range);
        let records = retry_call(async || reader.read_chunk().await).await?.records;
        let record = records.into_iter().find(|record| record.header.id == id);
        Ok(record.and_then(RecordedRequest::from_record))
    }
}
