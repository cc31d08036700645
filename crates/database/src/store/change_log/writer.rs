//! Appends to one segment of the change log.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, Read, Seek, Write};
use std::sync::Arc;

use super::*;

/// Appends to one segment. Dropping it ends the log, and it must be dropped after an error.
pub struct ChangeLogWriter {
    segment: Timestamp,
    path: PathBuf,
    file: File,
    /// The records that are not in `file` yet.
    buffer: Vec<u8>,
    /// By the address of the schema, which is kept so that no other gets it.
    table_indexes: HashMap<usize, (usize, Arc<TableSchema>)>,
    /// The parts of a transaction whose commit time is not known yet, and their lengths.
    staged_parts: Option<(File, Vec<usize>)>,
}

impl SnapshotStore {
    /// Opens the segment of the generation at `segment` for appending, after creating it if needed.
    pub fn open_change_log_writer(&self, segment: Timestamp) -> Result<ChangeLogWriter> {
        let path = self.directory.join(get_segment_path(segment));
        let open = || {
            fs::create_dir_all(self.directory.join(CHANGES_DIRECTORY))?;
            let file = File::options().create(true).append(true).open(&path)?;
            file.lock().map(|()| file)
        };
        let file = open().describe_path("open", &path)?;
        self.end_paused_changes()?;
        let (buffer, table_indexes, staged_parts) = Default::default();
        Ok(ChangeLogWriter { segment, path, file, buffer, table_indexes, staged_parts })
    }
}

impl ChangeLogWriter {
    /// Keeps `changes` on disk, as the next part of the next transaction that is appended.
    pub fn stage_changes(&mut self, changes: &[LoggedChange]) -> Result<()> {
        let encoded = self.encode_changes(changes)?;
        let mut stage = || {
            let (file, lengths) = match &mut self.staged_parts {
                Some(parts) => parts,
                parts => {
                    parts.insert((tempfile::tempfile_in(self.path.with_file_name(""))?, vec![]))
                }
            };
            lengths.push(encoded.len());
            file.write_all(&encoded)
        };
        stage().map_err(|error| to_error(self.segment, error))
    }

    /// Forgets the staged parts, because their transaction will be received again.
    pub fn discard_staged_changes(&mut self) {
        self.staged_parts = None;
    }

    /// Appends the staged parts and `transaction`, unless that has no change.
    pub fn append_transaction(&mut self, transaction: &LoggedTransaction) -> Result<()> {
        let (segment, &LoggedTransaction { timestamp, time_error, .. }) =
            (self.segment, transaction);
        if let Some((mut file, lengths)) = self.staged_parts.take() {
            file.rewind().map_err(|error| to_error(segment, error))?;
            for length in lengths {
                let mut part = vec![0; length];
                file.read_exact(&mut part).map_err(|error| to_error(segment, error))?;
                let changes = part.into();
                self.append_record(&Record::Transaction { timestamp, time_error, changes })?;
                self.write_buffer()?;
            }
        }
        if transaction.changes.is_empty() {
            return Ok(());
        }
        let changes = self.encode_changes(&transaction.changes)?;
        self.append_record(&Record::Transaction { timestamp, time_error, changes })
    }

    /// Makes the appended transactions visible to readers. Each later one must have a timestamp
    /// above `complete_through`.
    pub fn publish(&mut self, complete_through: Timestamp) -> Result<()> {
        self.append_record(&Record::CompleteThrough(complete_through))?;
        self.write_buffer()
    }

    /// Ends the segment, so that its readers continue in `next`.
    pub fn link_to(mut self, next: &Self) -> Result<()> {
        self.append_record(&Record::NextSegment(next.segment))?;
        self.write_buffer()?;
        self.file.sync_all().map_err(|error| to_error(self.segment, error))
    }

    /// Flushes the segment to disk, and keeps its readers waiting for another writer. Returns the
    /// segment's timestamp.
    pub fn pause(mut self) -> Result<Timestamp> {
        self.write_buffer()?;
        let marker_path = self.path.with_extension(PAUSED_EXTENSION);
        let result: io::Result<_> = self.file.sync_all().and_then(|()| File::create(marker_path));
        result.map(|_| self.segment).map_err(|error| to_error(self.segment, error))
    }

    /// Also appends a record for each new table.
    fn encode_changes(&mut self, changes: &[LoggedChange]) -> Result<Bytes> {
        let mut stored_changes = Vec::with_capacity(changes.len());
        for LoggedChange { row, unchanged_columns } in changes {
            stored_changes.push(StoredChange {
                table_index: self.define_table(&row.table)?,
                operation: row.operation,
                old_values: &row.old_values,
                new_values: &row.new_values,
                unchanged_columns: unchanged_columns.clone(),
            });
        }
        let encoded = postcard::to_stdvec(&stored_changes);
        encoded.map(Bytes::from).map_err(|error| to_error(self.segment, error))
    }

    fn define_table(&mut self, table: &Arc<TableSchema>) -> Result<usize> {
        let address = Arc::as_ptr(table).addr();
        let mut definitions = self.table_indexes.values();
        let definition = self.table_indexes.get(&address);
        if let Some((index, _)) = definition.or_else(|| definitions.find(|entry| entry.1 == *table))
        {
            return Ok(*index);
        }
        let index = self.table_indexes.len();
        self.table_indexes.insert(address, (index, table.clone()));
        self.append_record(&Record::Table { index, table: (**table).clone() }).map(|()| index)
    }

    fn append_record(&mut self, record: &Record) -> Result<()> {
        record.encode(&mut self.buffer).map_err(|error| to_error(self.segment, error))
    }

    fn write_buffer(&mut self) -> Result<()> {
        self.file.write_all(&self.buffer).map_err(|error| to_error(self.segment, error))?;
        self.buffer.clear();
        Ok(())
    }
}
