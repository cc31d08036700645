//! Reads the captures that verdicts are about.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use shadowtee_capture::{CaptureId, Record, ShardId, Timestamp};
use shadowtee_verdict::Verdict;

use super::{LogClient, LogError, Reader};
use crate::TimeRange;

/// Verdicts further apart than this are joined with their captures by separate reads.
const MAX_JOIN_GAP: Duration = Duration::from_secs(5);

/// The result of [`LogClient::join_verdicts`].
pub struct VerdictJoin {
    unjoined: BTreeMap<(Timestamp, CaptureId), Verdict>,
    readers: VecDeque<Reader>,
}

impl LogClient {
    /// Starts joining `verdicts`, which must all be from `shard`, with their captures.
    pub fn join_verdicts(&self, shard: ShardId, verdicts: Vec<Verdict>) -> VerdictJoin {
        let unjoined: BTreeMap<_, _> = verdicts
            .into_iter()
            .map(|verdict| ((verdict.timestamp, verdict.capture_id), verdict))
            .collect();
        let timestamps: Vec<_> = unjoined.keys().map(|key| key.0).collect();
        let chunks = timestamps.chunk_by(|&earlier, &later| later <= earlier + MAX_JOIN_GAP);
        let readers = chunks.map(|chunk| {
            let (after, through) = (chunk[0] - Duration::from_nanos(1), chunk[chunk.len() - 1]);
            self.create_shard_reader(shard, TimeRange { after, through })
        });
        VerdictJoin { unjoined, readers: readers.collect() }
    }
}

impl VerdictJoin {
    /// Returns the next pairs in timestamp order, or `None` after the last.
    pub async fn read_pairs(&mut self) -> Result<Option<Vec<(Verdict, Record)>>, LogError> {
        self.readers.pop_front_if(|reader| reader.is_finished());
        let Some(reader) = self.readers.front_mut() else { return Ok(None) };
        let pairs = reader.read_chunk().await?.records.into_iter().filter_map(|record| {
            Some((self.unjoined.remove(&(record.header.timestamp, record.header.id))?, record))
        });
        Ok(Some(pairs.collect()))
    }

    /// After the last pair, returns the verdicts whose captures retention has purged.
    pub fn into_purged(self) -> Vec<Verdict> {
        self.unjoined.into_values().collect()
    }
}
