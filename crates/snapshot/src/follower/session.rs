//! One replication connection, and the session that applies its changes.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use shadowtee_database::decoding::{Message, parse_message};
use shadowtee_database::replication::{Lsn, ReplicationConnection, ReplicationEvent};
use shadowtee_database::{DatabaseError, MaskedStatement, StatementError, StatementExecutor};
use tokio_util::sync::CancellationToken;

use super::live_tables::LiveTableLog;
use super::statements::StatementBuilder;
use crate::Source;
use crate::build::Target;
use crate::error::{Result, SnapshotError};

/// Changes are sent to the follower's cluster in pipelined batches of this size.
const BATCH_BYTES: usize = 256 << 10;
/// Many of production's transactions are applied as one, for at most this long.
const COMMIT_INTERVAL: Duration = Duration::from_millis(500);
const IDLE_INTERVAL: Duration = Duration::from_millis(50);
/// The server answers each status, so this much silence means that the connection is broken.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(120);
const CATCH_UP_IDLE_TIMEOUT: Duration = Duration::from_secs(2);

/// What has been committed to the follower's cluster.
#[derive(Clone, Debug, Default, serde::Serialize, serde::Deserialize)]
pub(super) struct AppliedState {
    /// Every transaction that committed before this position is applied, and no later one.
    pub(super) position: Lsn,
    /// The tables that were truncated since their file nodes were recorded.
    pub(super) truncated_tables: BTreeSet<u32>,
    /// A commit was cancelled or failed, so the cluster may be ahead of `position`.
    pub(super) is_uncertain: bool,
}

/// Dropping it rolls back what it has not committed.
pub(super) struct Session {
    connection: ReplicationConnection,
    executor: StatementExecutor,
    batch: Vec<MaskedStatement>,
    batch_bytes: usize,
    /// The position after the last complete transaction that was received.
    received_position: Lsn,
    last_event_at: Instant,
}

/// When [`Session::apply_changes`] returns. It returns only between production's transactions.
pub(super) enum StopCondition<'a> {
    Cancelled(&'a CancellationToken),
    /// The position is reached, or the server has had nothing to send for a while. The server's
    /// flush position can be in the middle of a record that it cannot decode yet.
    Reached(Lsn),
}

impl Session {
    pub(super) async fn open(
        source: &Source,
        slot_name: &str,
        target: &Target,
        position: Lsn,
    ) -> Result<Self> {
        let mut connection = source.connect_for_replication().await?;
        connection.start_streaming(slot_name, position, false).await?;
        Ok(Self {
            connection,
            executor: StatementExecutor::create(target.connect().await?).await?,
            batch: Vec::new(),
            batch_bytes: 0,
            received_position: position,
            last_event_at: Instant::now(),
        })
    }

    /// After an error or a cancellation, the session must be dropped.
    pub(super) async fn apply_changes(
        &mut self,
        builder: &mut StatementBuilder,
        applied: &mut AppliedState,
        log: &mut LiveTableLog,
        stop: &StopCondition<'_>,
    ) -> Result<()> {
        let (mut is_in_transaction, mut committed_at) = (false, Instant::now());
        let mut progressed_at = Instant::now();
        self.connection.queue_status(applied.position, true);
        loop {
            let previous_position = self.received_position;
            match tokio::time::timeout(IDLE_INTERVAL, self.connection.read_event()).await {
                Ok(event) => {
                    self.last_event_at = Instant::now();
                    self.handle_event(event?, builder, applied, log, &mut is_in_transaction)
                        .await?;
                }
                Err(_) if self.last_event_at.elapsed() > SILENCE_TIMEOUT => {
                    return Err(DatabaseError::Replication(format!(
                        "production has sent nothing for {SILENCE_TIMEOUT:?}"
                    ))
                    .into());
                }
                Err(_) => {}
            }
            if is_in_transaction {
                continue;
            }
            if self.received_position > previous_position {
                progressed_at = Instant::now();
            }
            let is_stopped = match stop {
                StopCondition::Cancelled(token) => token.is_cancelled(),
                StopCondition::Reached(position) => {
                    self.received_position >= *position
                        || self.last_event_at.saturating_duration_since(progressed_at)
                            > CATCH_UP_IDLE_TIMEOUT
                }
            };
            if is_stopped || committed_at.elapsed() >= COMMIT_INTERVAL {
                self.commit(applied).await?;
                committed_at = Instant::now();
            }
            if is_stopped {
                return Ok(());
            }
        }
    }

    async fn handle_event(
        &mut self,
        event: ReplicationEvent,
        builder: &mut StatementBuilder,
        applied: &mut AppliedState,
        log: &mut LiveTableLog,
        is_in_transaction: &mut bool,
    ) -> Result<()> {
        let (position, content) = match event {
            ReplicationEvent::Data { position, content } => (position, content),
            ReplicationEvent::Keepalive { position, requests_reply } => {
                if !*is_in_transaction {
                    self.received_position = self.received_position.max(position);
                }
                if requests_reply {
                    self.connection.queue_status(applied.position, false);
                }
                return Ok(());
            }
        };
        // Only the content of another application's logical message can be invalid UTF-8.
        let text = String::from_utf8_lossy(&content);
        let statement = match parse_message(&text)
            .map_err(|error| SnapshotError::Diverged(error.to_string()))?
        {
            Message::Begin => {
                *is_in_transaction = true;
                log.begin_transaction();
                None
            }
            Message::Commit { time, .. } => {
                log.commit_transaction(position, time);
                (*is_in_transaction, self.received_position) = (false, position);
                None
            }
            Message::Marker { .. } => None,
            Message::Row(row) => {
                let statement = builder.convert_row(&row).map_err(SnapshotError::Diverged)?;
                if let Some(statement) = statement.as_ref().filter(|_| builder.is_live(&row.table))
                {
                    log.add_statement(statement, content.len());
                }
                statement
            }
            Message::Truncate(mut names) => {
                let (statement, oids) =
                    builder.convert_truncation(&names).map_err(SnapshotError::Diverged)?;
                applied.truncated_tables.extend(oids);
                names.retain(|name| builder.is_live(name));
                if let Ok((Some(statement), _)) = builder.convert_truncation(&names) {
                    log.add_statement(&statement, content.len());
                }
                statement
            }
        };
        if let Some(statement) = statement {
            self.batch_bytes += statement.text.len() + content.len();
            self.batch.push(statement);
        }
        if self.batch_bytes >= BATCH_BYTES {
            self.execute_batch().await?;
            // The server disconnects a silent client, even during one long transaction.
            self.connection.queue_status(applied.position, false);
        }
        Ok(())
    }

    async fn execute_batch(&mut self) -> Result<()> {
        self.executor.execute(&self.batch).await.map_err(to_divergence)?;
        self.batch.clear();
        self.batch_bytes = 0;
        Ok(())
    }

    async fn commit(&mut self, applied: &mut AppliedState) -> Result<()> {
        self.execute_batch().await?;
        applied.is_uncertain = true;
        self.executor.commit().await.map_err(to_divergence)?;
        (applied.position, applied.is_uncertain) = (self.received_position, false);
        self.connection.queue_status(applied.position, true);
        Ok(self.connection.flush().await?)
    }
}

fn to_divergence(error: StatementError) -> SnapshotError {
    SnapshotError::Diverged(error.to_string())
}
