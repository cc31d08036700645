//! Logs the masked changes of `database.snapshot.live_tables`, for workers to apply to overlays.

use std::time::{Duration, Instant, SystemTime};

use serde::{Deserialize, Serialize};
use shadowtee_capture::Timestamp;
use shadowtee_database::replication::Lsn;
use shadowtee_database::{
    ChangeLogWriter, LiveTable, LoggedTransaction, MaskedStatement, SnapshotStore, SqlContext,
};

use crate::error::{Result, SnapshotError};
use crate::schema::{ConstraintKind, DatabaseSchema, QualifiedName};
use crate::{SnapshotBuilder, Source};

/// A transaction is held in memory here and in each partition. A larger one ends the log.
const MAX_TRANSACTION_BYTES: usize = 32 << 20;
const CLOCK_SAMPLE_COUNT: usize = 3;
const CLOCK_SAMPLE_INTERVAL: Duration = Duration::from_secs(10);
/// The follower does not read the slot while it samples the clocks.
const CLOCK_TIMEOUT: Duration = Duration::from_secs(1);

/// Returns the tables that `database.snapshot.live_tables` names, without their partitions.
pub(super) fn select_live_tables(
    builder: &SnapshotBuilder,
    schema: &DatabaseSchema,
) -> Result<Vec<LiveTable>> {
    let refuse =
        |problem| SnapshotError::Refused(format!("database.snapshot.live_tables {problem}"));
    let (patterns, copied_tables) =
        (&builder.config.snapshot.live_tables, builder.select_tables(schema)?);
    for pattern in patterns {
        if !copied_tables.iter().any(|table| table.root_name.matches(pattern)) {
            return Err(refuse(format!("has {pattern:?}, which matches no copied table")));
        }
    }
    let is_live = |name: &QualifiedName| {
        let table = schema.tables.iter().find(|table| table.name == *name);
        table.is_some_and(|table| patterns.iter().any(|pattern| table.root_name.matches(pattern)))
    };
    let mut live_tables = Vec::new();
    for table in schema.tables.iter().filter(|table| is_live(&table.name)) {
        for constraint in &table.constraints {
            if let ConstraintKind::ForeignKey { table: parent, .. } = &constraint.kind
                && !is_live(parent)
            {
                return Err(refuse(format!(
                    "has {} but not {parent}, which its foreign key {} references, so overlays \
                     would get rows without a parent",
                    table.name, constraint.name
                )));
            }
        }
        if !table.is_partition() {
            let QualifiedName { schema, name } = table.name.clone();
            live_tables.push(LiveTable { schema, name });
        }
    }
    Ok(live_tables)
}

/// Where a cleanly stopped follower continues its log.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct LogPosition {
    tables: Vec<LiveTable>,
    segment: Timestamp,
    logged_position: Lsn,
}

/// Appends each of production's transactions once, although a reconnection repeats some.
pub(super) struct LiveTableLog {
    tables: Vec<LiveTable>,
    store: SnapshotStore,
    /// Absent before the first generation, and from a failure until the next generation.
    writer: Option<ChangeLogWriter>,
    /// The end of the last transaction that was appended.
    logged_position: Lsn,
    /// The statements of the transaction that is being received.
    statements: Vec<MaskedStatement>,
    transaction_bytes: usize,
    /// Cluster time minus production's wall clock, in nanoseconds.
    clock_offset: i64,
    clock_sampled_at: Option<Instant>,
}

impl LiveTableLog {
    /// Continues at `position` if it is of the same `tables`.
    pub(super) fn new(
        store: &SnapshotStore,
        tables: Vec<LiveTable>,
        position: Option<LogPosition>,
    ) -> Result<Self> {
        let position = position.filter(|position| position.tables == tables);
        let writer = position.as_ref().map(|at| store.open_change_log_writer(at.segment));
        Ok(Self {
            tables,
            store: store.clone(),
            writer: writer.transpose()?,
            logged_position: position.map(|position| position.logged_position).unwrap_or_default(),
            statements: Vec::new(),
            transaction_bytes: 0,
            clock_offset: 0,
            clock_sampled_at: None,
        })
    }

    pub(super) fn tables(&self) -> &[LiveTable] {
        &self.tables
    }

    /// Whether overlays get no further changes until the next generation.
    pub(super) fn is_interrupted(&self) -> bool {
        self.writer.is_none() && !self.tables.is_empty()
    }

    /// Measures the offset of production's clock, unless that was done recently. An error in it
    /// changes only when overlays get a change, so a failure keeps the previous offset.
    pub(super) async fn update_clock_offset(&mut self, builder: &SnapshotBuilder, source: &Source) {
        let is_recent = |time: Instant| time.elapsed() < CLOCK_SAMPLE_INTERVAL;
        if self.writer.is_none() || self.clock_sampled_at.is_some_and(is_recent) {
            return;
        }
        let measure = async {
            let (client, mut offset) = (source.connect().await?, i64::MAX);
            for _ in 0..CLOCK_SAMPLE_COUNT {
                let row = client.query_one("SELECT clock_timestamp()", &[]).await;
                let time: SystemTime = row.describe_sql("read production's clock")?.get(0);
                // The cluster's clock is read second, so each sample is an upper bound.
                let cluster_time = builder.read_clock().await?;
                offset = offset.min(cluster_time.0.wrapping_sub(Timestamp::from(time).0) as i64);
            }
            Result::<_>::Ok(offset)
        };
        if let Ok(Ok(offset)) = tokio::time::timeout(CLOCK_TIMEOUT, measure).await {
            self.clock_offset = offset;
        }
        self.clock_sampled_at = Some(Instant::now());
    }

    pub(super) fn begin_transaction(&mut self) {
        (self.statements, self.transaction_bytes) = (Vec::new(), 0);
    }

    /// `byte_count` is the size of the decoded change.
    pub(super) fn add_statement(&mut self, statement: &MaskedStatement, byte_count: usize) {
        self.transaction_bytes += statement.text.len() + byte_count;
        if self.writer.is_some() && self.transaction_bytes <= MAX_TRANSACTION_BYTES {
            self.statements.push(statement.clone());
        }
    }

    /// `position` is the end of the commit record, and `time` is on production's clock.
    pub(super) fn commit_transaction(&mut self, position: Lsn, time: SystemTime) {
        let statements = std::mem::take(&mut self.statements);
        let Some(writer) = &mut self.writer else { return };
        if self.transaction_bytes == 0 || position <= self.logged_position {
            return;
        }
        self.logged_position = position;
        let timestamp = Timestamp(Timestamp::from(time).0.saturating_add_signed(self.clock_offset));
        let result = match self.transaction_bytes {
            ..=MAX_TRANSACTION_BYTES => writer
                .append_transaction(LoggedTransaction { timestamp, statements })
                .map_err(|error| error.to_string()),
            byte_count => Err(format!(
                "a transaction changed {byte_count} bytes, and the limit is {MAX_TRANSACTION_BYTES}"
            )),
        };
        if let Err(reason) = result {
            tracing::warn!("live_tables are not updated until the next generation: {reason}");
            self.writer = None;
        }
    }

    /// Starts the segment of the generation at `timestamp`, which has every transaction before
    /// `applied_position`.
    pub(super) fn start_segment(
        &mut self,
        timestamp: Timestamp,
        applied_position: Lsn,
    ) -> Result<()> {
        if self.tables.is_empty() {
            return Ok(());
        }
        let next = self.store.open_change_log_writer(timestamp)?;
        // If the log is ahead of the generation, the previous segment's readers would get some
        // transactions twice.
        let previous = self.writer.take().filter(|_| self.logged_position <= applied_position);
        previous.map_or(Ok(()), |previous| previous.link_to(&next))?;
        (self.writer, self.logged_position) = (Some(next), applied_position);
        Ok(())
    }

    /// Flushes the log to disk, and returns where it continues.
    pub(super) fn close(self) -> Result<Option<LogPosition>> {
        let Self { tables, writer: Some(writer), logged_position, .. } = self else {
            return Ok(None);
        };
        writer.flush()?;
        Ok(Some(LogPosition { tables, segment: writer.segment(), logged_position }))
    }
}
