//! Reads the change log, from this machine's copy as far as that reaches, and otherwise from the log nodes.

use std::collections::{HashMap, VecDeque};
use std::fs::{File, TryLockError};
use std::io;
use std::sync::Arc;
use std::time::Instant;

use shadowtee_cluster::Generation;
use shadowtee_log::{FileChunk, FileClient, FileError};
use shadowtee_rpc::{Client, Method, Role, Router, Status, WithPayloads};

use super::projection::ProjectedTable;
use super::*;
use crate::run_blocking;
use crate::store::replicas::ReplicaName;
use crate::store::transfer::{CHUNK_BYTES, ChunkRequest, read_chunk};

/// The answer's header says whether the segment can grow.
const READ_SEGMENT: Method<SegmentPosition, WithPayloads<bool>> =
    Method::new("snapshot.read_segment", &[Role::Worker, Role::Admin]).idempotent();
/// Requests wait for a read, so it is not retried.
const READ_TIMEOUT: Duration = Duration::from_secs(2);
/// A copy on this machine that has not grown for this long may belong to a writer that is fenced.
const LOCAL_IDLE_TIMEOUT: Duration = Duration::from_secs(1);
/// A successor's transactions are compared with this many that its predecessor has written after its checkpoint.
const MAX_COMPARED_COUNT: usize = 1 << 14;

#[derive(Clone, Serialize, Deserialize)]
struct SegmentPosition {
    segment: Segment,
    offset: u64,
}

/// Lets other machines read the segments in `store_directory`.
pub(in crate::store) fn add_read_method(router: &mut Router, store_directory: &PathBuf) {
    router.add_with_state(READ_SEGMENT, store_directory, |directory, position| async move {
        let result = run_blocking(move || read_segment(&directory, &position)).await;
        result.map_err(|error| Status::Rejected(error.to_string()))
    });
}

fn read_segment(directory: &Path, position: &SegmentPosition) -> io::Result<WithPayloads<bool>> {
    let request = ChunkRequest { path: position.segment.get_path(), offset: position.offset };
    let path = directory.join(&request.path);
    let file = match File::open(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            return Ok(WithPayloads { header: false, payloads: Vec::new() });
        }
        result => result?,
    };
    // This precedes the read, so that a segment that cannot grow is read whole.
    let can_grow = can_segment_grow(&file, &path)?;
    Ok(WithPayloads { header: can_grow, payloads: vec![read_chunk(directory, &request)?] })
}

/// Whether the segment `file` at `path` has a writer, or is paused.
pub(super) fn can_segment_grow(file: &File, path: &Path) -> io::Result<bool> {
    // The shared lock keeps a new writer from removing the marker meanwhile.
    match file.try_lock_shared() {
        Ok(()) => path.with_extension(PAUSED_EXTENSION).try_exists(),
        Err(TryLockError::WouldBlock) => Ok(true),
        Err(TryLockError::Error(error)) => Err(error),
    }
}

/// Bytes of one copy of a segment.
struct Chunk {
    bytes: Bytes,
    /// Whether the copy has no further bytes at present.
    is_last: bool,
    can_grow: bool,
}

impl Chunk {
    const END: Self = Self { bytes: Bytes::new(), is_last: true, can_grow: false };

    /// Converts a result of [`read_segment`]. Returns `None` if the segment is missing.
    fn from_response(mut response: WithPayloads<bool>) -> Option<Self> {
        let bytes = response.payloads.pop()?;
        Some(Self { is_last: (bytes.len() as u64) < CHUNK_BYTES, bytes, can_grow: response.header })
    }
}

/// Reads the consecutive segments of one database.
#[derive(Clone)]
pub(super) struct SegmentReader {
    /// A store's directory on this machine, until a segment in it is missing or damaged.
    directory: Option<PathBuf>,
    /// When the copy in `directory` last had new bytes, or the replicas were last asked for them.
    checked_at: Instant,
    pub(super) replicas: Option<FileClient>,
    /// The snapshot node, for a segment of an earlier release that it has yet to upload.
    server: Option<Client>,
    /// Whether it waits for a segment that the snapshot node may still upload.
    awaits_uploads: bool,
    /// Where `buffer` ends.
    position: SegmentPosition,
    buffer: BytesMut,
    tables: HashMap<usize, Option<ProjectedTable>>,
    /// What the next call returns.
    batch: ChangeLogBatch,
    /// How many `Transaction` records precede the generation's first segment, precede `buffer`, and have
    /// been returned. A continuation can set the second back.
    generation_count: u64,
    decoded_count: u64,
    returned_count: u64,
    /// The number of changes in each of the last returned transactions, from the newest.
    change_counts: VecDeque<usize>,
    /// That of the last returned transaction.
    last_timestamp: Timestamp,
    context: Bytes,
    /// Precedes the schema of each table.
    pub(super) schema_prefix: String,
    /// That of the generation. The changes lose the tables and columns that it lacks.
    pub(super) description: Option<Arc<ChangeLogDescription>>,
    /// The last migration's `decoded_count`.
    migration_count: Option<u64>,
    /// Each script with its `decoded_count`: those after the last checkpoint, and those before it.
    pending_migrations: Vec<(u64, String)>,
    pub(super) migrations: VecDeque<(u64, String)>,
    /// If false, each transaction is returned without its changes.
    pub(super) decodes_changes: bool,
    /// The reader waits at the end of this segment's predecessor.
    pub(super) end_segment: Option<Segment>,
    /// The epoch of the generation's first segment.
    pub(super) first_epoch: u64,
    pub(super) checkpoint: Option<Checkpoint>,
    /// The segment of the last checkpoint record, and an offset in it that follows that record.
    pub(super) last_written_end: Option<(Segment, u64)>,
}

impl SnapshotStore {
    pub(super) fn open_segment_reader(&self, generation: &Generation) -> Result<SegmentReader> {
        let segment = self.get_first_segment(generation.timestamp);
        let address = generation.server_address.as_ref();
        let original = address.is_none().then(|| generation.directory.with_file_name(""));
        self.create_segment_reader(segment, original, address)
    }

    /// Returns a checkpoint at the start of `segment`, which needs no generation.
    pub async fn read_first_checkpoint(&self, segment: &Segment) -> Result<Option<Checkpoint>> {
        let mut reader = self.create_segment_reader(segment.clone(), None, None)?;
        (reader.decodes_changes, reader.awaits_uploads) = (false, false);
        reader.read_batch().await?;
        Ok(reader.checkpoint)
    }

    /// `original` is a further directory that can have `segment`, and `address` a snapshot node.
    fn create_segment_reader(
        &self,
        segment: Segment,
        original: Option<PathBuf>,
        address: Option<&String>,
    ) -> Result<SegmentReader> {
        let mut directories = [self.directory.clone()].into_iter().chain(original);
        let replicas = self.replicas.as_ref().map(|connector| connector.get_client());
        let server = address.map(|address| self.create_client(address));
        Ok(SegmentReader {
            directory: directories.find(|it| it.join(segment.get_path()).exists()),
            checked_at: Instant::now(),
            replicas: replicas.transpose().map_err(|error| to_error(&segment, error))?,
            server: server.transpose().map_err(|error| to_error(&segment, error))?,
            awaits_uploads: true,
            position: SegmentPosition { segment, offset: 0 },
            buffer: BytesMut::new(),
            tables: HashMap::new(),
            batch: ChangeLogBatch::default(),
            generation_count: 0,
            decoded_count: 0,
            returned_count: 0,
            change_counts: VecDeque::new(),
            last_timestamp: Timestamp(0),
            context: Bytes::new(),
            schema_prefix: String::new(),
            description: None,
            migration_count: None,
            pending_migrations: Vec::new(),
            migrations: VecDeque::new(),
            decodes_changes: true,
            end_segment: None,
            first_epoch: 0,
            checkpoint: None,
            last_written_end: None,
        })
    }
}

impl SegmentReader {
    pub(super) fn without_local_copy(self) -> Self {
        Self { directory: None, server: None, awaits_uploads: false, ..self }
    }

    pub(super) fn segment(&self) -> &Segment {
        &self.position.segment
    }

    /// Returns how many `Transaction` records of the current generation precede `checkpoint`, unless the
    /// records that were read since the last continuation do not reach it.
    pub(super) fn find_segment_count(&self, checkpoint: &Checkpoint) -> Option<u64> {
        let count = Some(checkpoint.transaction_count).filter(|&it| it <= self.decoded_count)?;
        count.checked_sub(self.generation_count)
    }

    /// See [`ChangeLogReader::read_batch`].
    pub(super) async fn read_batch(&mut self) -> Result<ChangeLogBatch> {
        let mut is_at_end = false;
        while !is_at_end && !self.batch.has_ended && self.batch.transactions.is_empty() {
            let segment = &self.position.segment.clone();
            let chunk = self.read_chunk().await.map_err(|reason| to_error(segment, reason))?;
            let is_sealed = chunk.bytes.is_empty() && !chunk.can_grow;
            if is_sealed && let Some(successor) = self.find_successor().await? {
                is_at_end = self.end_segment.as_ref() == Some(&successor);
                if !is_at_end {
                    self.move_to(successor);
                }
                continue;
            }
            self.position.offset += chunk.bytes.len() as u64;
            self.buffer.extend_from_slice(&chunk.bytes);
            let damage = self.decode_records().err();
            damage.iter().for_each(|reason| tracing::warn!("{}", to_error(segment, reason)));
            is_at_end = chunk.is_last && self.position.segment == *segment;
            self.batch.has_ended |= damage.is_some() || is_at_end && !chunk.can_grow;
            // The log's copy has the same offsets, and may have the record that this one has lost.
            if self.batch.has_ended
                && !self.buffer.is_empty()
                && self.replicas.is_some()
                && self.directory.take().is_some()
            {
                self.position.offset -= self.buffer.split().len() as u64;
                (self.batch.has_ended, is_at_end) = (false, false);
            }
        }
        let transactions = std::mem::take(&mut self.batch.transactions);
        Ok(ChangeLogBatch { transactions, ..self.batch })
    }

    fn move_to(&mut self, segment: Segment) {
        self.position = SegmentPosition { segment, offset: 0 };
        self.buffer.clear();
    }

    /// Returns the segment that continues the current one, which is sealed.
    async fn find_successor(&self) -> Result<Option<Segment>> {
        let Some(replicas) = &self.replicas else { return Ok(None) };
        let successor = self.segment().with_index(self.segment().index + 1);
        match replicas.read_chunk(&successor.format_replica_name(), u64::MAX, 0).await {
            Ok(_) => Ok(Some(successor)),
            Err(FileError::Missing(_)) => Ok(None),
            Err(error) => Err(to_error(&successor, error)),
        }
    }

    async fn read_chunk(&mut self) -> Result<Chunk, String> {
        let local_chunk = match self.read_local_chunk().await? {
            Some(chunk) if self.replicas.is_none() => return Ok(chunk),
            // After a power loss or a restore of this disk, the log's copy is longer.
            Some(chunk) if !chunk.bytes.is_empty() => {
                self.checked_at = Instant::now();
                return Ok(Chunk { can_grow: true, ..chunk });
            }
            Some(chunk) if chunk.can_grow && self.checked_at.elapsed() < LOCAL_IDLE_TIMEOUT => {
                return Ok(chunk);
            }
            local_chunk => local_chunk,
        };
        let result = self.read_replicated_chunk().await;
        self.checked_at = Instant::now();
        match (result, local_chunk, &self.server) {
            (Ok(Some(chunk)), ..) => Ok(chunk),
            (_, Some(chunk), _) if chunk.can_grow => Ok(chunk),
            (Err(error), ..) => Err(error.to_string()),
            (Ok(None), Some(_), _) => Ok(Chunk::END),
            (Ok(None), None, server) => {
                if let Some(server) = server {
                    let response = server.call(READ_SEGMENT, &self.position, READ_TIMEOUT).await;
                    if let Some(chunk) =
                        Chunk::from_response(response.map_err(|it| it.to_string())?)
                    {
                        return Ok(chunk);
                    }
                }
                match self.is_segment_lost().await.map_err(|error| error.to_string())? {
                    true => Ok(Chunk::END),
                    false => Err("the log nodes lack it until the snapshot node uploads it".into()),
                }
            }
        }
    }

    /// Whether the current segment, which the log nodes have lacked, will never be uploaded. The snapshot node
    /// uploads all of its segments before a snapshot, so a later snapshot proves that it has no copy.
    async fn is_segment_lost(&self) -> Result<bool, FileError> {
        let Some(replicas) = self.replicas.as_ref().filter(|_| self.awaits_uploads) else {
            return Ok(true);
        };
        let files = replicas.list_files().await?;
        if let Some(info) = files.get(&self.segment().format_replica_name()) {
            let offset = self.position.offset;
            let is_damaged = (info.readable_length..info.state.length).contains(&offset);
            return Ok(info.state.is_deleted() || info.state.is_sealed && is_damaged);
        }
        Ok(files
            .keys()
            .filter_map(|name| ReplicaName::parse(name))
            .any(|name| matches!(name, ReplicaName::Snapshot(it) if it > self.segment().timestamp)))
    }

    /// Returns `None` if the log nodes lack the bytes.
    async fn read_replicated_chunk(&self) -> Result<Option<Chunk>, FileError> {
        let Some(replicas) = &self.replicas else { return Ok(None) };
        let (name, offset) = (self.segment().format_replica_name(), self.position.offset);
        match replicas.read_chunk(&name, offset, CHUNK_BYTES as u32).await {
            Ok(FileChunk { bytes, state }) => {
                // A sealed segment may have a successor.
                let is_last = bytes.is_empty()
                    || !state.is_sealed && offset + bytes.len() as u64 >= state.length;
                Ok(Some(Chunk { can_grow: !state.is_sealed || !bytes.is_empty(), bytes, is_last }))
            }
            Err(FileError::Missing(_)) => Ok(None),
            Err(error) => Err(error),
        }
    }

    async fn read_local_chunk(&mut self) -> Result<Option<Chunk>, String> {
        let (Some(directory), position) = (self.directory.clone(), self.position.clone()) else {
            return Ok(None);
        };
        let response = run_blocking(move || read_segment(&directory, &position)).await;
        let chunk = Chunk::from_response(response.map_err(|error| error.to_string())?);
        self.directory.take_if(|_| chunk.is_none());
        Ok(chunk)
    }

    /// Moves the complete records from `buffer` into `batch`. A damaged record stays in `buffer`.
    fn decode_records(&mut self) -> Result<(), String> {
        while let Some(payload) = take_payload(&mut self.buffer)? {
            let result = self.decode_record(&payload);
            // The record is intact, so no other copy would get past it.
            if result.is_err() || self.batch.has_ended {
                self.buffer.clear();
                return result;
            }
        }
        Ok(())
    }

    fn decode_record(&mut self, payload: &[u8]) -> Result<(), String> {
        let record = match payload {
            [MIN_FORMAT_VERSION..=FORMAT_VERSION, record @ ..] => postcard::from_bytes(record),
            [STATEMENT_FORMAT_VERSION, ..] => {
                self.batch.has_ended = true;
                return Ok(());
            }
            _ => return Err(format!("a record's format version is not 1 to {FORMAT_VERSION}")),
        };
        match record.map_err(|error| error.to_string())? {
            Record::Table { index, table } => {
                let table =
                    ProjectedTable::new(table, self.description.as_deref(), &self.schema_prefix);
                self.tables.insert(index, table);
            }
            Record::Transaction { timestamp, time_error, changes } => {
                self.add_transaction(timestamp, time_error, &changes)?;
            }
            Record::CompleteThrough(timestamp) => {
                self.batch.complete_through = self.batch.complete_through.max(timestamp);
            }
            Record::NextSegment(timestamp) => {
                (self.generation_count, self.first_epoch) = (self.decoded_count, 0);
                self.move_to(Segment { timestamp, ..self.segment().with_index(0) });
            }
            Record::Epoch(epoch) if self.segment().index == 0 => self.first_epoch = epoch,
            Record::Epoch(_) => {}
            Record::Continuation { transaction_count } => {
                self.decoded_count = self.generation_count + transaction_count;
                if self.decoded_count > self.returned_count {
                    return Err("the transactions before its first one are missing".into());
                }
                self.pending_migrations.clear();
                self.check_repetition()?;
            }
            Record::Migration(script) => {
                self.migration_count = Some(self.decoded_count);
                // Any other one leaves the transactions that follow as the predecessor has logged them.
                if script.is_empty() {
                    self.check_repetition()?;
                }
                self.pending_migrations.push((self.decoded_count, script));
            }
            Record::Context(context) => self.context = context,
            Record::Checkpoint(progress) => self.add_checkpoint(progress),
        }
        Ok(())
    }

    /// Two writers log the same transactions, except around a migration.
    fn check_repetition(&self) -> Result<(), String> {
        match self.decoded_count < self.returned_count
            && self.migration_count >= Some(self.decoded_count)
        {
            true => Err("its schema has changed among the transactions that it repeats".into()),
            false => Ok(()),
        }
    }

    fn add_transaction(
        &mut self,
        mut timestamp: Timestamp,
        time_error: Duration,
        encoded: &[u8],
    ) -> Result<(), String> {
        self.decoded_count += 1;
        let (change_count, _) =
            postcard::take_from_bytes::<usize>(encoded).map_err(|error| error.to_string())?;
        if let Some(age) = self.returned_count.checked_sub(self.decoded_count) {
            // Releases split a large transaction differently.
            return match self.change_counts.get(age as usize).is_none_or(|&it| it == change_count) {
                true => Ok(()),
                false => Err("a transaction that it repeats has other changes".into()),
            };
        }
        self.change_counts.truncate(MAX_COMPARED_COUNT - 1);
        self.change_counts.push_front(change_count);
        // A successor does not know the times that its predecessor has written after the checkpoint.
        if self.segment().index > 0 {
            let min_timestamp = self.batch.complete_through + Duration::from_nanos(1);
            timestamp = timestamp.max(self.last_timestamp).max(min_timestamp);
        }
        let changes = if self.decodes_changes { self.decode_changes(encoded)? } else { Vec::new() };
        self.batch.transactions.push(LoggedTransaction { timestamp, time_error, changes });
        (self.returned_count, self.last_timestamp) = (self.decoded_count, timestamp);
        Ok(())
    }

    fn add_checkpoint(&mut self, progress: Bytes) {
        let (context, transaction_count) = (self.context.clone(), self.decoded_count);
        if self.checkpoint.as_ref().is_none_or(|it| it.transaction_count <= transaction_count) {
            self.checkpoint = Some(Checkpoint { context, progress, transaction_count });
        }
        let migrations = self.pending_migrations.drain(..).filter(|_| !self.decodes_changes);
        self.migrations.extend(migrations);
        let end = self.position.offset - self.buffer.len() as u64;
        self.last_written_end = Some((self.segment().clone(), end));
    }

    fn decode_changes(&self, encoded: &[u8]) -> Result<Vec<LoggedChange>, String> {
        let changes: Vec<StoredChange> =
            postcard::from_bytes(encoded).map_err(|error| error.to_string())?;
        let convert = |change: StoredChange| match self.tables.get(&change.table_index) {
            Some(table) => Some(Ok(table.as_ref()?.convert_change(change))),
            None => Some(Err("a change has an undefined table".into())),
        };
        changes.into_iter().filter_map(convert).collect()
    }
}
