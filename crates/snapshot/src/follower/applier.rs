//! Applies batches of masked changes to the follower's cluster, and appends them to the change log.
//!
//! The cluster, the log and [`AppliedState`] advance together, and only between production's
//! transactions.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shadowtee_capture::Timestamp;
use shadowtee_database::replication::Lsn;
use shadowtee_database::{
    ChangeLogWriter, DatabaseError, LoggedChange, LoggedTransaction, SnapshotStore, SourceWriter,
    StatementError,
};

use super::watermark::LogTime;
use crate::build::Target;
use crate::error::{Result, SnapshotError};

/// What has been committed to the follower's cluster.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct AppliedState {
    /// Every transaction that committed before this position is applied, and no later one.
    pub(super) position: Lsn,
    /// The tables that were truncated since their file nodes were recorded.
    pub(super) truncated_tables: BTreeSet<u32>,
    /// Set in a version 1 file if the cluster may be ahead of `position`.
    #[serde(skip_serializing)]
    pub(super) is_uncertain: bool,
    pub(super) log_time: LogTime,
}

/// Whole transactions, or a part of a large one.
#[derive(Default)]
pub(super) struct Batch {
    pub(super) changes: Vec<LoggedChange>,
    pub(super) commits: Vec<Commit>,
    pub(super) truncated_tables: Vec<u32>,
    /// The position after the batch, and the cluster time through which no commit is missing there.
    /// Absent if the batch ends inside a transaction.
    pub(super) end: Option<(Lsn, Timestamp)>,
}

impl Batch {
    /// Removes the later half of the transactions, or of the changes of the only one.
    fn split_off_half(&mut self) -> Self {
        let mut commits = self.commits.split_off(self.commits.len() / 2);
        let mut change_count = self.commits.iter().map(|commit| commit.change_count).sum();
        if self.commits.is_empty() {
            change_count = self.changes.len() / 2;
            commits.iter_mut().for_each(|commit| commit.change_count -= change_count);
        }
        let end = self.commits.last().map(|commit| (commit.position, Timestamp(0)));
        let (changes, end) =
            (self.changes.split_off(change_count), std::mem::replace(&mut self.end, end));
        Self { changes, commits, truncated_tables: Vec::new(), end }
    }
}

pub(super) struct Commit {
    /// The end of its record.
    pub(super) position: Lsn,
    /// How many of the batch's changes are in this transaction.
    pub(super) change_count: usize,
    pub(super) timestamp: Timestamp,
    pub(super) time_error: Duration,
}

pub(super) struct Applier {
    /// Absent until a session needs it.
    writer: Option<SourceWriter>,
    /// Absent before the first generation, and from a failure until the next generation.
    log: Option<ChangeLogWriter>,
    pub(super) applied: AppliedState,
}

impl Applier {
    pub(super) fn new(applied: AppliedState, log: Option<ChangeLogWriter>) -> Self {
        Self { writer: None, log, applied }
    }

    pub(super) fn has_log(&self) -> bool {
        self.log.is_some()
    }

    /// Rolls back a partial transaction, and waits for a commit that was cancelled.
    pub(super) async fn disconnect(&mut self) -> Result<()> {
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
                result => {
                    if self.log_batch(batch, result.map_err(to_divergence)?) {
                        // It is sent without a suspension, so no cancellation parts it from the log.
                        self.get_writer().commit().await.map_err(to_divergence)?;
                    }
                }
            }
        }
        Ok(())
    }

    fn get_writer(&mut self) -> &mut SourceWriter {
        self.writer.as_mut().expect("a session connects the applier")
    }

    /// Returns whether `batch` ends between transactions, and so must be committed.
    fn log_batch(&mut self, batch: Batch, stored_changes: Vec<Option<LoggedChange>>) -> bool {
        let (mut stored_changes, applied) = (stored_changes.into_iter(), &mut self.applied);
        applied.truncated_tables.extend(batch.truncated_tables);
        let Some((position, complete_through)) = batch.end else {
            let changes: Vec<_> = stored_changes.flatten().collect();
            write_log(&mut self.log, |log| log.stage_changes(&changes));
            return false;
        };
        let previous_watermark = applied.log_time.complete_through;
        for &Commit { change_count, timestamp, time_error, .. } in &batch.commits {
            let transaction = LoggedTransaction {
                timestamp: applied.log_time.add_commit(timestamp, time_error),
                time_error,
                changes: stored_changes.by_ref().take(change_count).flatten().collect(),
            };
            write_log(&mut self.log, |log| log.append_transaction(&transaction));
        }
        applied.log_time.advance_to(complete_through);
        if !batch.commits.is_empty() || applied.log_time.complete_through > previous_watermark {
            write_log(&mut self.log, |log| log.publish(applied.log_time.complete_through));
        }
        applied.position = position;
        true
    }

    /// Starts the segment of the generation at `timestamp`, which has all that is applied.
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
        self.log = None;
    }

    /// Flushes the log to disk, and returns the segment in which it continues.
    pub(super) fn pause_log(&mut self) -> Result<Option<Timestamp>> {
        Ok(self.log.take().map(ChangeLogWriter::pause).transpose()?)
    }
}

/// A failure ends the log, and the follower continues for the next generation.
fn write_log(
    log: &mut Option<ChangeLogWriter>,
    write: impl FnOnce(&mut ChangeLogWriter) -> Result<(), DatabaseError>,
) {
    if let Some(Err(error)) = log.as_mut().map(write) {
        tracing::warn!("the change log ends until the next generation: {error}");
        *log = None;
    }
}

fn to_divergence(error: StatementError) -> SnapshotError {
    SnapshotError::Diverged(error.to_string())
}
