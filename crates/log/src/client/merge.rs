//! Reads all shards in one order.

use futures::future::try_join_all;
use shadowtee_capture::{Record, ShardId, Timestamp};

use super::{LogClient, LogError, Reader};
use crate::TimeRange;

/// Reads every record of a time range once, in `(timestamp, id)` order across shards.
pub struct MergedReader {
    client: LogClient,
    /// Each shard's reader, and the timestamp through which it has returned everything.
    readers: Vec<(Reader, Timestamp)>,
    /// Records after the position of the slowest reader.
    buffered: Vec<Record>,
    range: TimeRange,
    purged_through: Option<Timestamp>,
    is_shard_count_checked: bool,
}

impl LogClient {
    /// Creates a reader of all shards.
    pub fn create_merged_reader(&self, range: TimeRange) -> MergedReader {
        let (client, readers, buffered) = (self.clone(), Vec::new(), Vec::new());
        let mut reader = MergedReader {
            client,
            readers,
            buffered,
            range,
            purged_through: None,
            is_shard_count_checked: false,
        };
        reader.add_new_shards();
        reader
    }
}

impl MergedReader {
    /// The client learns of a split before the parent's reader passes it.
    fn add_new_shards(&mut self) {
        let table = self.client.get_slot_table();
        for shard in table.shards().skip(self.readers.len()) {
            let start = table.get_origin(shard).map_or(Timestamp(0), |origin| origin.after);
            let range = TimeRange {
                after: self.range.after.max(start.min(self.range.through)),
                ..self.range
            };
            self.readers.push((self.client.create_shard_reader(shard, range), range.after));
        }
    }

    /// Returns the next records, possibly none, or `None` once the whole range has closed and was
    /// returned. After an error or a cancellation, discard the reader.
    pub async fn read_records(&mut self) -> Result<Option<Vec<Record>>, LogError> {
        if self.range.is_empty() {
            return Ok(None);
        }
        if !std::mem::replace(&mut self.is_shard_count_checked, true) {
            self.client.fetch_splits(ShardId(0)).await?;
        }
        let slowest = self.readers.iter_mut().filter(|(_, through)| *through == self.range.after);
        let reads = slowest.map(|(reader, through)| async move {
            reader.read_chunk().await.inspect(|chunk| *through = chunk.through)
        });
        for chunk in try_join_all(reads).await? {
            self.buffered.extend(chunk.records);
            self.purged_through = self.purged_through.max(chunk.purged_through);
        }
        self.add_new_shards();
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
