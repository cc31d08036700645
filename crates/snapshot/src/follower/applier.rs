//! Applies batches of masked changes to the follower's cluster, and appends them to the change log.
//!
//! The cluster, the log and [`AppliedState`] advance together, and only between production's
//! transactions.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shadowtee_capture::Timestamp;
use shadowtee_database::replication::Lsn;
use shadowtee_database::{
    ChangeLogWriter, DatabaseError, LoggedTransaction, Segment, SnapshotStore, SourceWriter,
    StatementError, StoredRows,
};
use tokio::task::JoinHandle;

use super::batch::{Batch, Commit};
use super::overlap::CommitId;
use super::watermark::LogTime;
use crate::build::TargetDatabase;
use crate::error::{Result, SchemaConflict, SnapshotError};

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

impl AppliedState {
    /// Returns the progress of a checkpoint. The format version is that of the checkpoint's context.
    fn encode(&self) -> Bytes {
        let fields = (self.position, self.last_commit, &self.truncated_tables, self.log_time);
        postcard::to_stdvec(&fields).expect("postcard encodes any commit time after 1970").into()
    }

    pub(super) fn decode(encoded: &[u8]) -> Option<Self> {
        let (position, last_commit, truncated_tables, log_time) =
            postcard::from_bytes(encoded).ok()?;
        Some(Self { position, last_commit, truncated_tables, is_uncertain: false, log_time })
    }
}

pub(super) struct Applier {
    /// Absent until a session needs it.
    writer: Option<SourceWriter>,
    /// Absent before the first generation, and from a failure until the next generation.
    log: Option<ChangeLogWriter>,
    /// Has `log`, while it appends one batch and the next is applied.
    log_task: Option<JoinHandle<(Option<ChangeLogWriter>, LogTime)>>,
    pub(super) applied: AppliedState,
    /// The log has published what it will ever have of the transactions before this position.
    pub(super) logged_position: Lsn,
    /// The cluster time through which this process has applied every commit.
    pub(super) complete_through: Timestamp,
}

impl Applier {
    pub(super) fn new(applied: AppliedState, log: Option<ChangeLogWriter>) -> Self {
        let (logged_position, complete_through) = (applied.position, Timestamp(0));
        Self { writer: None, log, log_task: None, applied, logged_position, complete_through }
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
        self.logged_position = self.applied.position;
    }

    /// Rolls back a partial transaction, and waits for a commit that was cancelled.
    pub(super) async fn disconnect(&mut self) -> Result<()> {
        self.wait_for_log().await;
        if let Some(writer) = &mut self.writer {
            writer.roll_back().await.map_err(SnapshotError::from_statement)?;
        }
        self.writer = None;
        self.log.iter_mut().for_each(ChangeLogWriter::discard_staged_changes);
        Ok(())
    }

    /// Prepares for the transactions that follow the applied position.
    pub(super) async fn connect(&mut self, target: &TargetDatabase) -> Result<()> {
        self.disconnect().await?;
        let connect =
            async { Result::<_>::Ok(SourceWriter::create(target.connect().await?).await?) };
        self.writer = Some(connect.await.map_err(SnapshotError::from_connection)?);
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
                // Production may have dropped the constraint or column that refuses it.
                Err(error)
                    if error.is_schema_conflict()
                        || matches!(error, StatementError::RowCount { .. }) =>
                {
                    // The transactions before it are applied with the schema that they had.
                    if batch.commits.len() < 2 || matches!(error, StatementError::Incompatible(_)) {
                        let conflict = SchemaConflict::Mismatch(error.to_string());
                        return Err(SnapshotError::SchemaChanged(conflict));
                    }
                    stack.extend([batch.split_off_half(), batch])
                }
                result => {
                    self.finish_batch(batch, result.map_err(SnapshotError::from_statement)?).await?
                }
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
        let (end, mut log, mut applied) = (batch.end, self.log.take(), self.applied.clone());
        self.log_task = Some(tokio::task::spawn_blocking(move || {
            if let Some(Err(error)) =
                log.as_mut().map(|log| log_batch(log, &mut applied, batch, rows))
            {
                // The follower continues for the next generation.
                tracing::warn!("the follower stops appending to its change log: {error}");
                log = None;
            }
            (log, applied.log_time)
        }));
        let Some((position, complete_through)) = end else { return Ok(()) };
        self.complete_through = self.complete_through.max(complete_through);
        self.applied.position = position;
        self.get_writer().commit().await.map_err(SnapshotError::from_statement)
    }

    /// Starts the segment of the generation at `timestamp`, which has all that is applied. The
    /// log must have been waited for.
    pub(super) fn start_segment(
        &mut self,
        store: &SnapshotStore,
        timestamp: Timestamp,
        context: Bytes,
    ) -> Result<()> {
        let mut next = store.open_change_log_writer(timestamp)?;
        publish_context(&mut next, context, &self.applied)?;
        self.log.take().map_or(Ok(()), |previous| previous.link_to(&next))?;
        self.log = Some(next);
        Ok(())
    }

    /// Gives the later checkpoints `context`. The log must have been waited for.
    pub(super) fn log_context(&mut self, context: Bytes) {
        self.write_to_log(|log, applied| publish_context(log, context, applied));
    }

    /// Records that the follower has executed `script`. The log must have been waited for.
    pub(super) fn log_migration(&mut self, script: &str) {
        self.write_to_log(|log, _| log.append_migration(script));
    }

    fn write_to_log(
        &mut self,
        write: impl FnOnce(&mut ChangeLogWriter, &AppliedState) -> Result<(), DatabaseError>,
    ) {
        if let Some(Err(error)) = self.log.as_mut().map(|log| write(log, &self.applied)) {
            tracing::warn!("the follower stops appending to its change log: {error}");
            self.log = None;
        }
    }

    /// The log must have been waited for.
    pub(super) fn get_log_timestamp(&self) -> Option<Timestamp> {
        self.log.as_ref().map(|log| log.segment().timestamp)
    }

    pub(super) fn end_log(&mut self) {
        (self.log, self.log_task) = (None, None);
    }

    /// Flushes the log to disk, and returns the segment in which it continues.
    pub(super) fn pause_log(&mut self) -> Result<Option<Segment>> {
        Ok(self.log.take().map(ChangeLogWriter::pause).transpose()?)
    }
}

fn publish_checkpoint(
    log: &mut ChangeLogWriter,
    applied: &AppliedState,
) -> Result<(), DatabaseError> {
    log.append_checkpoint(applied.encode())?;
    log.publish(applied.log_time.complete_through)
}

fn publish_context(
    log: &mut ChangeLogWriter,
    context: Bytes,
    applied: &AppliedState,
) -> Result<(), DatabaseError> {
    log.append_context(context)?;
    publish_checkpoint(log, applied)
}

/// `applied` has the position and the log time before `batch`, and gets those after it.
fn log_batch(
    log: &mut ChangeLogWriter,
    applied: &mut AppliedState,
    batch: Batch,
    rows: StoredRows,
) -> Result<(), DatabaseError> {
    let mut changes = rows.decode(batch.changes);
    let Some((position, complete_through)) = batch.end else {
        return log.stage_changes(&changes.flatten().collect::<Vec<_>>());
    };
    let (previous_watermark, time) = (applied.log_time.complete_through, &mut applied.log_time);
    for &Commit { change_count, timestamp, time_error, .. } in &batch.commits {
        let (timestamp, time_error) = time.add_commit(timestamp, time_error);
        log.append_transaction(&LoggedTransaction {
            timestamp,
            time_error,
            changes: changes.by_ref().take(change_count).flatten().collect(),
        })?;
    }
    time.advance_to(complete_through);
    let has_news = !batch.commits.is_empty() || time.complete_through > previous_watermark;
    // Production's slot is confirmed up to the position, so a successor must find it in a checkpoint.
    let has_moved = std::mem::replace(&mut applied.position, position) != position;
    if has_news || has_moved { publish_checkpoint(log, applied) } else { Ok(()) }
}
