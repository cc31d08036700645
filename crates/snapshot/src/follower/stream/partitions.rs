//! Logs the removal of a partition's rows.

use std::sync::Arc;
use std::time::Duration;

use shadowtee_capture::{ColumnSchema, RowChange, RowOperation, TableSchema, Timestamp};
use shadowtee_database::LoggedChange;
use shadowtee_masking::{Action, ColumnType};
use tokio_postgres::SimpleQueryMessage;

use super::DatabaseStream;
use super::migrate::to_divergence;
use crate::build::TableDigest;
use crate::error::{Result, SchemaConflict, SnapshotError};
use crate::follower::batch::{Batch, Commit};
use crate::follower::migration::Migration;

/// The removal of more rows than this with their partitions is not logged, so it ends the log.
const MAX_REMOVED_ROW_COUNT: usize = 100_000;
/// The same holds if the removal would be logged earlier than it happened by more than this.
const MAX_REMOVAL_LAG: Duration = Duration::from_secs(10);

impl DatabaseStream {
    /// Logs the deletion of the rows of each dropped partition, which leave their root without a row change.
    pub(super) async fn remove_partition_rows(&mut self, migration: &Migration) -> Result<()> {
        let mut changes = Vec::new();
        for table in
            migration.dropped_tables.values().filter(|it| it.is_partition() && it.has_storage)
        {
            let is_masked = |column: &String| {
                let ((schema, name), column_type) =
                    (&table.root_name, ColumnType::Text { max_length: None });
                self.builder.masker.create_column_masker(schema, name, column, column_type).action()
                    != Action::Keep
            };
            let has_root =
                migration.dropped_tables.values().all(|other| other.name != table.root_name);
            if has_root && table.partition_key.iter().any(is_masked) {
                return Err(to_divergence(format_args!(
                    "masking has moved the rows of {}",
                    table.quote_name()
                )));
            } else if has_root && changes.len() <= MAX_REMOVED_ROW_COUNT {
                changes.extend(self.list_deletions(table).await?);
            }
        }
        let (applied, change_count) = (&self.applier.applied, changes.len());
        let Some(id) = applied.last_commit.filter(|_| change_count > 0) else { return Ok(()) };
        let (timestamp, end) =
            (applied.log_time.complete_through, Some((applied.position, Timestamp(0))));
        let time_error = self.builder.read_clock().await?.duration_since(timestamp);
        if change_count > MAX_REMOVED_ROW_COUNT || time_error > MAX_REMOVAL_LAG {
            tracing::warn!(
                "the change log ends, because production has removed a partition with its rows"
            );
            self.applier.end_log();
            return Ok(());
        }
        let commits = vec![Commit { id, change_count, timestamp, time_error: Duration::ZERO }];
        let batch = Batch { changes, commits, truncated_tables: Vec::new(), end };
        self.applier.apply_batch(batch).await.map_err(|error| match error {
            SnapshotError::SchemaChanged(SchemaConflict::Mismatch(reason)) => to_divergence(reason),
            error => error,
        })?;
        self.applier.wait_for_log().await;
        Ok(())
    }

    /// Returns a deletion for each of the follower's rows in `table`, but stops soon after the limit.
    async fn list_deletions(&self, table: &TableDigest) -> Result<Vec<LoggedChange>> {
        let query =
            format!("SELECT * FROM {} LIMIT {}", table.quote_name(), MAX_REMOVED_ROW_COUNT + 1);
        let client = self.target.connect().await.map_err(SnapshotError::from_connection)?;
        let messages = client.simple_query(&query).await;
        let messages = messages.map_err(|error| SnapshotError::from_statement(error.into()))?;
        let (mut schema, mut changes) = (None, Vec::new());
        for message in &messages {
            let SimpleQueryMessage::Row(row) = message else { continue };
            let schema = schema.get_or_insert_with(|| {
                let names = row.columns().iter().map(|column| column.name().to_owned());
                let columns = names.map(|name| ColumnSchema {
                    is_key: table.key.contains(&name),
                    name,
                    ..Default::default()
                });
                let (schema, name) = table.name.clone();
                Arc::new(TableSchema {
                    schema,
                    name,
                    columns: columns.collect(),
                    ..Default::default()
                })
            });
            let old_values = (0..row.len()).map(|index| row.get(index).map(String::from)).collect();
            let row = RowChange {
                old_values,
                ..RowChange::without_values(schema.clone(), RowOperation::Delete)
            };
            changes.push(LoggedChange { row, unchanged_columns: Vec::new() });
        }
        Ok(changes)
    }
}
