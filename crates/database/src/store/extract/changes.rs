//! Copies the changes of an extract's tables to a segment of their own.

use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::Arc;

use shadowtee_overlay::PathContext;

use super::*;
use crate::error::Result;
use crate::store::change_log::CHANGES_DIRECTORY;
use crate::{ChangeLogReader, SnapshotStore, format_schema_prefix};

impl SnapshotStore {
    /// Returns a store in `directory` that uses no log node.
    pub(super) fn create_local_store(&self, directory: PathBuf) -> Self {
        Self { directory, replicas: None, ..self.clone() }
    }

    /// Returns the file of this store's database that starts the log of the generation at `timestamp`.
    pub(super) fn get_first_segment_path(&self, timestamp: Timestamp) -> PathBuf {
        self.directory.join(CHANGES_DIRECTORY).join(self.get_first_segment(timestamp).to_string())
    }
}

impl SnapshotExtract {
    /// Returns a segment with the changes of `complete_tables` that `reader` has in `range`, which starts at its
    /// generation. It is written in `store`. An omitted table that has a change gets a size of at least 1.
    pub(super) async fn copy_changes(
        &mut self,
        mut reader: ChangeLogReader,
        store: &SnapshotStore,
        range: RangeInclusive<Timestamp>,
        budget: &mut SizeBudget,
    ) -> Result<Bytes> {
        let (start, through) = range.into_inner();
        let (mut writer, path) =
            (store.open_change_log_writer(start)?, store.get_first_segment_path(start));
        let prefix_length = format_schema_prefix(store.database.as_deref()).len();
        let mut counted_bytes = 0;
        loop {
            let batch = reader.read_batch().await?;
            let is_last = batch.transactions.is_empty() || batch.complete_through >= through;
            for mut transaction in
                batch.transactions.into_iter().filter(|it| it.timestamp <= through)
            {
                transaction.changes.retain_mut(|change| {
                    let table = &mut change.row.table;
                    let name = Self::format_table_name(&table.schema, &table.name);
                    if let Some(size) = self.omitted_tables.get_mut(&name) {
                        *size = (*size).max(1);
                    }
                    if prefix_length > 0 {
                        Arc::make_mut(table).schema.drain(..prefix_length);
                    }
                    self.complete_tables.contains(&name)
                });
                writer.append_transaction(&transaction)?;
            }
            writer.publish(batch.complete_through.min(through))?;
            let byte_count = path.metadata().describe_path("read", &path)?.len();
            budget
                .add_bytes("production's changes since the snapshot", byte_count - counted_bytes)?;
            counted_bytes = byte_count;
            if is_last {
                return Ok(std::fs::read(&path).describe_path("read", &path)?.into());
            }
        }
    }
}
