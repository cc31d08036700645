//! Lets another writer continue a database's change log.
//!
//! The successor creates its own segment, and then seals the earlier ones, which fences their writers. It
//! continues from the last checkpoint. A reader that has passed that checkpoint skips what is repeated.

use std::collections::VecDeque;

use shadowtee_cluster::Generation;
use shadowtee_log::{FILE_BLOCK_BYTES, FileClient, FileError};

use super::reader::SegmentReader;
use super::*;
use crate::store::upload::retry_while_unavailable;

/// A point between production's transactions, and what a writer needs to continue there.
#[derive(Clone, Debug, Default)]
pub struct Checkpoint {
    /// The last argument of [`ChangeLogWriter::append_context`] before it.
    pub context: Bytes,
    /// The argument of [`ChangeLogWriter::append_checkpoint`].
    pub progress: Bytes,
    /// How many transactions precede it, from where its reader has started.
    pub(super) transaction_count: u64,
}

/// Reads the log nodes' copy of a database's change log up to its last checkpoint.
pub struct ChangeLogTail {
    store: SnapshotStore,
    client: FileClient,
    /// Finds the checkpoints ahead of `reader`, so that no large transaction is held in memory.
    scanner: SegmentReader,
    reader: SegmentReader,
    /// What `reader` has returned beyond the last checkpoint.
    queue: VecDeque<LoggedTransaction>,
    returned_count: u64,
    has_ended: bool,
    /// The segment that this tail has created, which it must not read.
    successor: Option<Segment>,
}

impl SnapshotStore {
    /// Returns a tail of the transactions of this store's database that follow `generation`.
    pub fn open_change_log_tail(&self, generation: &Generation) -> Result<ChangeLogTail> {
        let reader = self.open_segment_reader(generation)?.without_local_copy();
        let client = reader.replicas.clone();
        let client = client.ok_or_else(|| to_error(reader.segment(), "there is no log node"))?;
        let mut scanner = reader.clone();
        scanner.decodes_changes = false;
        Ok(ChangeLogTail {
            store: self.clone(),
            client,
            scanner,
            reader,
            queue: VecDeque::new(),
            returned_count: 0,
            has_ended: false,
            successor: None,
        })
    }
}

impl ChangeLogTail {
    /// Returns further transactions. None means that all before the next migration or the log's
    /// last checkpoint have been returned. Cancel safe, and it can be called again after an error.
    pub async fn read_transactions(&mut self) -> Result<Vec<LoggedTransaction>> {
        let mut is_at_end = false;
        while self.count_due_transactions() == 0 && self.scanner.migrations.is_empty() && !is_at_end
        {
            let batch = self.scanner.read_batch().await?;
            (is_at_end, self.has_ended) = (batch.transactions.is_empty(), batch.has_ended);
        }
        if self.count_due_transactions() > 0 && self.queue.is_empty() {
            let batch = self.reader.read_batch().await?;
            if batch.transactions.is_empty() {
                self.has_ended |= batch.has_ended;
                return Err(to_error(self.reader.segment(), "it ends before its checkpoint"));
            }
            self.queue = batch.transactions.into();
        }
        let count = self.queue.len().min(self.count_due_transactions() as usize);
        self.returned_count += count as u64;
        Ok(self.queue.drain(..count).collect())
    }

    fn count_due_transactions(&self) -> u64 {
        let migration_count = self.scanner.migrations.front().map(|migration| migration.0);
        let count = migration_count.or(self.checkpoint().map(|it| it.transaction_count));
        count.unwrap_or(0).saturating_sub(self.returned_count)
    }

    /// Returns the argument of [`ChangeLogWriter::append_migration`] that follows the returned transactions.
    pub fn take_migration(&mut self) -> Option<String> {
        Some(self.scanner.migrations.pop_front_if(|it| it.0 <= self.returned_count)?.1)
    }

    /// The last checkpoint that has been read.
    pub fn checkpoint(&self) -> Option<&Checkpoint> {
        self.scanner.checkpoint.as_ref()
    }

    /// Whether the log has ended, so that nobody can continue it.
    pub fn has_ended(&self) -> bool {
        self.has_ended
    }

    /// Makes `epoch` the only one whose writes succeed. Call it at the end of the log. Returns true if it has
    /// done so in an earlier call, and the log has not moved to a later generation meanwhile.
    pub async fn fence_writers(&mut self, epoch: u64) -> Result<bool> {
        let (client, current) = (&self.client, self.scanner.segment().clone());
        if let Some(successor) = &self.successor {
            if successor.timestamp == current.timestamp {
                return Ok(true);
            }
            seal_segment(client, successor, 0).await?;
        }
        let index = epoch.saturating_sub(self.scanner.first_epoch).max(current.index + 1);
        let (successor, mut header) = (current.with_index(index), Vec::new());
        Record::Epoch(epoch).encode(&mut header).map_err(|error| to_error(&successor, error))?;
        let (name, header) = (successor.format_replica_name(), Bytes::from(header));
        retry_while_unavailable(|| client.write_block(&name, 0, header.clone(), 0)).await?;
        // In this order, a reader finds a successor after each sealed segment.
        for index in (current.index..index).rev() {
            seal_segment(client, &current.with_index(index), 0).await?;
        }
        self.scanner.end_segment = Some(successor.clone());
        self.successor = Some(successor);
        Ok(false)
    }

    /// Opens the segment that continues the log after the last checkpoint, for the writer of `epoch`.
    /// [`fence_writers`](Self::fence_writers) must have returned true. Returns `None` if the log has no
    /// checkpoint to start at.
    pub async fn open_successor(&self, epoch: u64) -> Result<Option<ChangeLogWriter>> {
        let successor = self.successor.clone().expect("the earlier writers are fenced");
        let count = self.checkpoint().and_then(|it| self.scanner.find_segment_count(it));
        let Some(count) = count else { return Ok(None) };
        if let Some((segment, length)) = &self.scanner.last_written_end {
            self.replicate_last_block(segment, *length).await?;
        }
        let mut writer = self.store.open_segment_writer(successor, epoch)?;
        writer.append_continuation(count)?;
        Ok(Some(writer))
    }

    /// The last write before `length` may have reached only a minority of the replicas.
    async fn replicate_last_block(&self, segment: &Segment, length: u64) -> Result<()> {
        let (name, index) = (segment.format_replica_name(), (length - 1) / FILE_BLOCK_BYTES);
        let mut content = Vec::new();
        while let remaining_length @ 1.. = length - index * FILE_BLOCK_BYTES - content.len() as u64
        {
            let offset = length - remaining_length;
            let read = || self.client.read_chunk(&name, offset, remaining_length as u32);
            match retry_while_unavailable(read).await?.bytes {
                bytes if bytes.is_empty() => return Err(FileError::Missing(name).into()),
                bytes => content.extend_from_slice(&bytes),
            }
        }
        seal_segment(&self.client, segment, length).await?;
        let content = Bytes::from(content);
        retry_while_unavailable(|| self.client.write_block(&name, index, content.clone(), 0)).await
    }
}

async fn seal_segment(client: &FileClient, segment: &Segment, length: u64) -> Result<()> {
    let name = segment.format_replica_name();
    retry_while_unavailable(|| client.seal_file(&name, length)).await
}
