//! Reads all shards in one order.

use futures::future::try_join_all;
use shadowtee_capture::{Record, Timestamp};

use super::{LogClient, LogError, Reader};
use crate::TimeRange;

/// Reads every record of a time range once, in `(timestamp, id)` order across shards.
pub struct MergedReader {
    /// Each shard's reader, and the timestamp through which it has returned everything.
    readers: Vec<(Reader, Timestamp)>,
    /// Records after the position of the slowest reader.
    buffered: Vec<Record>,
    range: TimeRange,
    purged_through: Option<Timestamp>,
}

impl LogClient {
    /// Creates a reader of all shards.
    pub fn create_merged_reader(&self, range: TimeRange) -> MergedReader {
        let slot_ranges = self.shard_map().shards().map(|shard| self.shard_map().get_slots(shard));
        let readers = slot_ranges.map(|slots| (self.create_reader(slots, range), range.after));
        MergedReader {
            readers: readers.collect(),
            buffered: Vec::new(),
            range,
            purged_through: None,
        }
    }
}

impl MergedReader {
    /// Returns the next records, possibly none, or `None` once the whole range has closed and was
    /// returned. After an error or a cancellation, discard the reader.
    pub async fn read_records(&mut self) -> Result<Option<Vec<Record>>, LogError> {
        if self.range.is_empty() {
            return Ok(None);
        }
        let slowest = self.readers.iter_mut().filter(|(_, through)| *through == self.range.after);
        let reads = slowest.map(|(reader, through)| async move {
            reader.read_chunk().await.inspect(|chunk| *through = chunk.through)
        });
        for chunk in try_join_all(reads).await? {
            self.buffered.extend(chunk.records);
            self.purged_through = self.purged_through.max(chunk.purged_through);
        }
        let positions = self.readers.iter().map(|&(_, through)| through);
        self.range.after = positions.min().unwrap_or(self.range.through);
        self.buffered.sort_by_key(|record| (record.header.timestamp, record.header.id));
        let count =
            self.buffered.partition_point(|record| record.header.timestamp <= self.range.after);
        let mut records: Vec<_> = self.buffered.drain(..count).collect();
        // A call without a parent is stored in every shard.
        records.dedup_by_key(|record| record.header.id);
        Ok(Some(records))
    }

    /// Set if retention had purged part of the range in some shard, through this timestamp.
    pub fn purged_through(&self) -> Option<Timestamp> {
        self.purged_through
    }
}
