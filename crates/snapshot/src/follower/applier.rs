//! Applies batches of masked changes to the follower's cluster, and appends them to the change log.
//!
//! The cluster, the log and [`AppliedState`] advance together, and only between production's
//! transactions.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use shadowtee_capture::Timestamp;
use shadowtee_database::replication::Lsn;
use shadowtee_database::{
    ChangeLogWriter, DatabaseError, LoggedTransaction, SnapshotStore, SourceWriter, StatementError,
    StoredRows,
};
use tokio::task::JoinHandle;

use super::batch::{Batch, Commit};
use super::overlap::CommitId;
use super::watermark::LogTime;
use crate::build::Target;
use crate::error::{Result, SnapshotError};

/// What has been committed to the follower's cluster.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct AppliedState {
    /// Every transaction that committed before this position is applied, and no later one.
    pub(super) position: Lsn,
    /// The last of those, or the slot's first position. A file before version 3 lacks it.
    pub(super) last_commit: Option<CommitId>,
    /// The tables that were truncated since their file nodes were recorded.
    pub(super) truncated_tables: BTreeSet<u32>,
    /// Set in a version 1 file if the cluster may be ahead of `position`.
    #[serde(skip_serializing)]
    pub(super) is_uncertain: bool,
    pub(super) log_time: LogTime,
}

pub(super) struct Applier {
    /// Absent until a session needs it.
    writer: Option<SourceWriter>,
    /// Absent before the first generation, and from a failure until the next generation.
    log: Option<ChangeLogWriter>,
    /// Has `log`, while it appends one batch and the next is applied.
    log_task: Option<JoinHandle<(Option<ChangeLogWriter>, LogTime)>>,
    pub(super) applied: AppliedState,
    /// The cluster time through which this process has applied every commit.
    pub(super) complete_through: Timestamp,
}

impl Applier {
    pub(super) fn new(applied: AppliedState, log: Option<ChangeLogWriter>) -> Self {
        Self { writer: None, log, log_task: None, applied, complete_through: Timestamp(0) }
    }

    pub(super) fn has_log(&self) -> bool {
        self.log.is_some() || self.log_task.is_some()
    }

    /// Waits until every applied batch is logged. Cancel safe.
    pub(super) async fn wait_for_log(&mut self) {
        if let Some(task) = &mut self.log_task {
            (self.log, self.applied.log_time) = task.await.expect("logging does not panic");
            self.log_task = None;
        }
    }

    /// Rolls back a partial transaction, and waits for a commit that was cancelled.
    pub(super) async fn disconnect(&mut self) -> Result<()> {
        self.wait_for_log().await;
        if let Some(writer) = &mut self.writer {
            writer.roll_back().await.map_err(to_divergence)?;
        }
        self.writer = None;
        self.log.iter_mut().for_each(ChangeLogWriter::discard_staged_changes);
        Ok(())
    }

    /// Prepares for the transactions that follow the applied position.
    pub(super) async fn connect(&mut self, target: &Target) -> Result<()> {
        self.disconnect().await?;
        let connect =
            async { Result::<_>::Ok(SourceWriter::create(target.connect().await?).await?) };
        let to_error = |error| SnapshotError::Diverged(format!("its server has failed: {error}"));
        self.writer = Some(connect.await.map_err(to_error)?);
        Ok(())
    }

    /// After a cancellation, call [`connect`](Self::connect) or [`disconnect`](Self::disconnect).
    pub(super) async fn apply_batch(&mut self, batch: Batch) -> Result<()> {
        let mut stack = vec![batch];
        while let Some(mut batch) = stack.pop() {
            match self.get_writer().apply_changes(&batch.changes).await {
                Err(StatementError::ImagesTooLarge) => {
                    stack.extend([batch.split_off_half(), batch])
                }
                result => self.finish_batch(batch, result.map_err(to_divergence)?).await?,
            }
        }
        Ok(())
    }

    fn get_writer(&mut self) -> &mut SourceWriter {
        self.writer.as_mut().expect("a session connects the applier")
    }

    /// Logs the applied `batch`, and commits it unless it ends inside a transaction.
    async fn finish_batch(&mut self, mut batch: Batch, rows: StoredRows) -> Result<()> {
        self.wait_for_log().await;
        // Nothing suspends from here until the commit is sent, so no cancellation parts it from the log.
        self.applied.truncated_tables.extend(batch.truncated_tables.drain(..));
        self.applied.last_commit =
            batch.commits.last().map(|it| it.id).or(self.applied.last_commit);
        let (end, mut log, mut time) = (batch.end, self.log.take(), self.applied.log_time);
        self.log_task = Some(tokio::task::spawn_blocking(move || {
            if let Some(Err(error)) = log.as_mut().map(|log| log_batch(log, &mut time, batch, rows))
            {
                // The follower continues for the next generation.
                tracing::warn!("the change log ends until the next generation: {error}");
                log = None;
            }
            (log, time)
        }));
        let Some((position, complete_through)) = end else { return Ok(()) };
        self.complete_through = self.complete_through.max(complete_through);
        self.applied.position = position;
        self.get_writer().commit().await.map_err(to_divergence)
    }

    /// Starts the segment of the generation at `timestamp`, which has all that is applied. The
    /// log must have been waited for.
    pub(super) fn start_segment(
        &mut self,
        store: &SnapshotStore,
        timestamp: Timestamp,
    ) -> Result<()> {
        let mut next = store.open_change_log_writer(timestamp)?;
        next.publish(self.applied.log_time.complete_through)?;
        self.log.take().map_or(Ok(()), |previous| previous.link_to(&next))?;
        self.log = Some(next);
        Ok(())
    }

    pub(super) fn end_log(&mut self) {
        (self.log, self.log_task) = (None, None);
    }

    /// Flushes the log to disk, and returns the segment in which it continues.
    pub(super) fn pause_log(&mut self) -> Result<Option<Timestamp>> {
        Ok(self.log.take().map(ChangeLogWriter::pause).transpose()?)
    }
}

fn log_batch(
    log: &mut ChangeLogWriter,
    time: &mut LogTime,
    batch: Batch,
    rows: StoredRows,
) -> Result<(), DatabaseError> {
    let mut changes = rows.decode(batch.changes);
    let Some((_, complete_through)) = batch.end else {
        return log.stage_changes(&changes.flatten().collect::<Vec<_>>());
    };
    let previous_watermark = time.complete_through;
    for &Commit { change_count, timestamp, time_error, .. } in &batch.commits {
        log.append_transaction(&LoggedTransaction {
            timestamp: time.add_commit(timestamp, time_error),
            time_error,
            changes: changes.by_ref().take(change_count).flatten().collect(),
        })?;
    }
    time.advance_to(complete_through);
    let has_news = !batch.commits.is_empty() || time.complete_through > previous_watermark;
    if has_news { log.publish(time.complete_through) } else { Ok(()) }
}

fn to_divergence(error: StatementError) -> SnapshotError {
    SnapshotError::Diverged(error.to_string())
}
