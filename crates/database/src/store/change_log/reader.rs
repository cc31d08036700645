//! Reads the change log, on this machine or from the snapshot node.

use std::collections::HashMap;
use std::fs::{File, TryLockError};
use std::io;
use std::sync::Arc;

use shadowtee_cluster::Generation;
use shadowtee_rpc::{Client, Method, Role, Router, Status, WithPayloads};

use super::*;
use crate::run_blocking;
use crate::store::transfer::{CHUNK_BYTES, ChunkRequest, read_chunk};

/// The answer's header says whether the segment can grow.
const READ_SEGMENT: Method<SegmentPosition, WithPayloads<bool>> =
    Method::new("snapshot.read_segment", &[Role::Worker, Role::Admin]).idempotent();
/// Requests wait for a read, so it is not retried.
const READ_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Serialize, Deserialize)]
struct SegmentPosition {
    segment: Timestamp,
    offset: u64,
}

/// Lets other machines read the segments in `store_directory`.
pub(in crate::store) fn add_read_method(router: &mut Router, store_directory: &PathBuf) {
    router.add_with_state(READ_SEGMENT, store_directory, |directory, position| async move {
        let result = run_blocking(move || read_segment(&directory, position)).await;
        result.map_err(|error| Status::Rejected(error.to_string()))
    });
}

fn read_segment(directory: &Path, position: SegmentPosition) -> io::Result<WithPayloads<bool>> {
    let request =
        ChunkRequest { path: get_segment_path(position.segment), offset: position.offset };
    let path = directory.join(&request.path);
    let file = match File::open(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            return Ok(WithPayloads { header: false, payloads: Vec::new() });
        }
        result => result?,
    };
    // This precedes the read, so that a segment that cannot grow is read whole. The shared lock keeps
    // a new writer from removing the marker meanwhile.
    let can_grow = match file.try_lock_shared() {
        Ok(()) => path.with_extension(PAUSED_EXTENSION).try_exists()?,
        Err(TryLockError::WouldBlock) => true,
        Err(TryLockError::Error(error)) => return Err(error),
    };
    Ok(WithPayloads { header: can_grow, payloads: vec![read_chunk(directory, &request)?] })
}

enum Source {
    /// A store's directory on this machine.
    Directory(PathBuf),
    Server(Client),
}

/// Returns each transaction that a generation lacks once, in commit order.
pub struct ChangeLogReader {
    source: Source,
    /// Where `buffer` ends.
    position: SegmentPosition,
    buffer: BytesMut,
    tables: HashMap<usize, Arc<TableSchema>>,
    /// What the next call returns.
    batch: ChangeLogBatch,
}

impl SnapshotStore {
    /// Returns a reader of the transactions that follow `generation`.
    pub fn open_change_log_reader(&self, generation: &Generation) -> Result<ChangeLogReader> {
        let segment = generation.timestamp;
        let source = match &generation.server_address {
            _ if self.directory.join(get_segment_path(segment)).exists() => {
                Source::Directory(self.directory.clone())
            }
            None => Source::Directory(generation.directory.with_file_name("")),
            Some(address) => Source::Server(
                self.create_client(address).map_err(|error| to_error(segment, error))?,
            ),
        };
        let (buffer, tables, batch) = Default::default();
        let position = SegmentPosition { segment, offset: 0 };
        Ok(ChangeLogReader { source, position, buffer, tables, batch })
    }
}

impl ChangeLogReader {
    /// Returns about 1 MiB of further transactions at most. It does not wait for the follower: a
    /// batch without transactions is at the current end of the log. A missing segment or a damaged
    /// record ends the log. Cancel safe, and it can be called again after an error.
    pub async fn read_batch(&mut self) -> Result<ChangeLogBatch> {
        let mut is_at_end = false;
        while !is_at_end && !self.batch.has_ended && self.batch.transactions.is_empty() {
            let WithPayloads { header: can_grow, mut payloads } = self.read_chunk().await?;
            let (chunk, segment) = (payloads.pop().unwrap_or_default(), self.position.segment);
            self.position.offset += chunk.len() as u64;
            self.buffer.extend_from_slice(&chunk);
            if let Err(reason) = self.decode_records() {
                tracing::warn!("{}", to_error(segment, reason));
                self.batch.has_ended = true;
            }
            is_at_end = (chunk.len() as u64) < CHUNK_BYTES && self.position.segment == segment;
            self.batch.has_ended |= is_at_end && !can_grow;
        }
        let transactions = std::mem::take(&mut self.batch.transactions);
        Ok(ChangeLogBatch { transactions, ..self.batch })
    }

    async fn read_chunk(&self) -> Result<WithPayloads<bool>> {
        let position = self.position;
        let result = match &self.source {
            Source::Directory(directory) => {
                let directory = directory.clone();
                let result = run_blocking(move || read_segment(&directory, position)).await;
                result.map_err(|error| error.to_string())
            }
            Source::Server(client) => {
                let result = client.call(READ_SEGMENT, &position, READ_TIMEOUT).await;
                result.map_err(|error| error.to_string())
            }
        };
        result.map_err(|reason| to_error(position.segment, reason))
    }

    /// Moves the complete records from `buffer` into `batch`.
    fn decode_records(&mut self) -> Result<(), String> {
        while let Some(payload) = take_payload(&mut self.buffer)? {
            let record = match &payload[..] {
                [FORMAT_VERSION, record @ ..] => postcard::from_bytes(record),
                [STATEMENT_FORMAT_VERSION, ..] => {
                    self.batch.has_ended = true;
                    return Ok(());
                }
                _ => return Err(format!("a record does not have format version {FORMAT_VERSION}")),
            };
            match record.map_err(|error| error.to_string())? {
                Record::Table { index, table } => drop(self.tables.insert(index, Arc::new(table))),
                Record::Transaction { timestamp, time_error, changes } => {
                    let changes = self.decode_changes(&changes)?;
                    self.batch.transactions.push(LoggedTransaction {
                        timestamp,
                        time_error,
                        changes,
                    });
                }
                Record::CompleteThrough(timestamp) => self.batch.complete_through = timestamp,
                Record::NextSegment(segment) => {
                    self.position = SegmentPosition { segment, offset: 0 };
                    self.buffer.clear();
                }
            }
        }
        Ok(())
    }

    fn decode_changes(&self, encoded: &[u8]) -> Result<Vec<LoggedChange>, String> {
        let changes: Vec<StoredChange> =
            postcard::from_bytes(encoded).map_err(|error| error.to_string())?;
        let convert = |change: StoredChange| {
            let StoredChange { table_index, operation, old_values, new_values, unchanged_columns } =
                change;
            let table = self.tables.get(&table_index).ok_or("a change has an undefined table")?;
            let row = RowChange { table: table.clone(), operation, old_values, new_values };
            Ok(LoggedChange { row, unchanged_columns })
        };
        changes.into_iter().map(convert).collect()
    }
}
