//! Appends to one segment of the change log.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, Read, Seek, Write};
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;

use super::*;

/// Each record is a state, and is held in memory whole. This is twice the size to which a side's transaction is compared.
const MAX_TRANSACTION_BYTES: usize = 32 << 20;

/// Concatenates `lists` in postcard, each of which is its length and then its elements.
fn join_lists(lists: Vec<Bytes>) -> postcard::Result<Bytes> {
    let lists = lists.iter().map(|list| postcard::take_from_bytes::<usize>(list));
    let lists = lists.collect::<postcard::Result<Vec<_>>>()?;
    let mut joined = postcard::to_stdvec(&lists.iter().map(|list| list.0).sum::<usize>())?;
    lists.iter().for_each(|list| joined.extend_from_slice(list.1));
    Ok(joined.into())
}

/// Appends to one segment. Dropping it ends the log, and it must be dropped after an error. An error of its disk
/// [abandons](SnapshotStore::abandon_change_log) the log instead.
pub struct ChangeLogWriter {
    store: SnapshotStore,
    segment: Segment,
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
    /// Opens the first segment of the generation at `timestamp` for appending, after creating it if needed.
    pub fn open_change_log_writer(&self, timestamp: Timestamp) -> Result<ChangeLogWriter> {
        self.open_segment_writer(self.get_first_segment(timestamp), self.epoch)
    }

    /// Opens `segment` for appending. If it does not exist, it is created for the writer of `epoch`.
    pub fn open_segment_writer(&self, segment: Segment, epoch: u64) -> Result<ChangeLogWriter> {
        let path = self.directory.join(segment.get_path());
        let open = || {
            fs::create_dir_all(self.directory.join(CHANGES_DIRECTORY))?;
            let file = File::options().create(true).append(true).open(&path)?;
            file.lock()?;
            io::Result::Ok((file.metadata()?.len(), file))
        };
        let (length, file) = open().describe_path("open", &path)?;
        self.end_paused_changes()?;
        let (buffer, table_indexes, staged_parts) = Default::default();
        let store = self.clone();
        let mut writer =
            ChangeLogWriter { store, segment, path, file, buffer, table_indexes, staged_parts };
        if length == 0 {
            writer.append_record(&Record::Epoch(epoch))?;
            writer.write_buffer()?;
        }
        Ok(writer)
    }
}

impl ChangeLogWriter {
    /// The segment that it appends to.
    pub fn segment(&self) -> &Segment {
        &self.segment
    }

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
        stage().map_err(|error| self.abandon_log(error))
    }

    /// Forgets the staged parts, because their transaction will be received again.
    pub fn discard_staged_changes(&mut self) {
        self.staged_parts = None;
    }

    /// Appends the staged parts and `transaction` as one record, unless they have no change. A record ends with the
    /// part that reaches [`MAX_TRANSACTION_BYTES`].
    pub fn append_transaction(&mut self, transaction: &LoggedTransaction) -> Result<()> {
        let (mut parts, mut byte_count) = (Vec::new(), 0);
        if let Some((mut file, lengths)) = self.staged_parts.take() {
            file.rewind().map_err(|error| self.abandon_log(error))?;
            for length in lengths {
                let mut part = vec![0; length];
                file.read_exact(&mut part).map_err(|error| self.abandon_log(error))?;
                parts.push(part.into());
                byte_count += length;
                if byte_count >= MAX_TRANSACTION_BYTES {
                    self.append_parts(transaction, std::mem::take(&mut parts))?;
                    self.write_buffer()?;
                    byte_count = 0;
                }
            }
        }
        if !transaction.changes.is_empty() {
            parts.push(self.encode_changes(&transaction.changes)?);
        }
        self.append_parts(transaction, parts)
    }

    /// Appends one record with the times of `transaction` and the encoded changes of all `parts`, if there is any.
    fn append_parts(&mut self, transaction: &LoggedTransaction, parts: Vec<Bytes>) -> Result<()> {
        let changes = match &parts[..] {
            [] => return Ok(()),
            [part] => part.clone(),
            _ => join_lists(parts).map_err(|error| to_error(&self.segment, error))?,
        };
        let &LoggedTransaction { timestamp, time_error, .. } = transaction;
        self.append_record(&Record::Transaction { timestamp, time_error, changes })
    }

    /// Sets the [`Checkpoint::context`] of the checkpoints that follow.
    pub fn append_context(&mut self, context: Bytes) -> Result<()> {
        self.append_record(&Record::Context(context))
    }

    /// Lets another writer continue the log here, with `progress`.
    pub fn append_checkpoint(&mut self, progress: Bytes) -> Result<()> {
        self.append_record(&Record::Checkpoint(progress))
    }

    /// Makes a standby execute `script` here. An empty one must precede transactions that another writer would
    /// not log at the same point.
    pub fn append_migration(&mut self, script: &str) -> Result<()> {
        self.append_record(&Record::Migration(script.into()))
    }

    pub(super) fn append_continuation(&mut self, transaction_count: u64) -> Result<()> {
        self.append_record(&Record::Continuation { transaction_count })
    }

    /// Makes the appended transactions visible to readers. Each later one must have a timestamp
    /// above `complete_through`.
    pub fn publish(&mut self, complete_through: Timestamp) -> Result<()> {
        self.append_record(&Record::CompleteThrough(complete_through))?;
        self.write_buffer()
    }

    /// Ends the segment, so that its readers continue in `next`.
    pub fn link_to(mut self, next: &Self) -> Result<()> {
        self.append_record(&Record::NextSegment(next.segment.timestamp))?;
        self.write_buffer()?;
        self.file.sync_all().map_err(|error| self.abandon_log(error))
    }

    /// Flushes the segment to disk, and keeps its readers waiting for another writer. Returns the
    /// segment.
    pub fn pause(mut self) -> Result<Segment> {
        self.write_buffer()?;
        let marker_path = self.path.with_extension(PAUSED_EXTENSION);
        let flush = || -> io::Result<()> {
            self.file.sync_all()?;
            File::create(marker_path)?;
            File::open(self.path.with_file_name(""))?.sync_all()
        };
        flush().map(|()| self.segment.clone()).map_err(|error| self.abandon_log(error))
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
        encoded.map(Bytes::from).map_err(|error| to_error(&self.segment, error))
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
        record.encode(&mut self.buffer).map_err(|error| to_error(&self.segment, error))
    }

    fn write_buffer(&mut self) -> Result<()> {
        if self.file.metadata().is_ok_and(|metadata| metadata.nlink() == 0) {
            return Err(to_error(&self.segment, "it has been deleted"));
        }
        self.file.write_all(&self.buffer).map_err(|error| self.abandon_log(error))?;
        self.buffer.clear();
        Ok(())
    }

    fn abandon_log(&self, cause: io::Error) -> DatabaseError {
        let error = to_error(&self.segment, cause);
        self.store.abandon_change_log(&error);
        error
    }
}
