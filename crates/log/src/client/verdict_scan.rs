//! Reads the verdicts of a range of capture time, without reading the rest of the run.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::try_join_all;
use shadowtee_capture::{RunId, ShardId, SlotRange};
use shadowtee_verdict::Verdict;

use super::{LogClient, LogError};
use crate::{TimeRange, VerdictPageToken, protocol};

/// The pages of a run's commits that can have verdicts of some partitions in a time range.
pub struct VerdictScan {
    client: LogClient,
    run: RunId,
    range: TimeRange,
    /// The next entry index and the last one, for each shard that has more pages.
    entry_indexes: BTreeMap<ShardId, (u64, u64)>,
}

impl LogClient {
    /// Returns a scan of the verdicts of `run` on the captures in `range`. Each of `partitions` has
    /// its slots, and the period between the splits that begin and end it.
    ///
    /// The scan may also return verdicts of other partitions of the same shards.
    pub async fn scan_verdicts(
        &self,
        run: RunId,
        partitions: impl IntoIterator<Item = (SlotRange, TimeRange)>,
        range: TimeRange,
    ) -> Result<VerdictScan, LogError> {
        let table = &self.fetch_slot_table().await?;
        let parts = partitions.into_iter().map(|(slots, period)| (slots, period.intersect(range)));
        let lookups = parts.filter(|(_, part)| !part.is_empty()).map(|(slots, part)| async move {
            let (slot, first_time) = (slots.first(), part.after + Duration::from_nanos(1));
            let shard = table.get_shard(slot, first_time);
            let find_commit = |time| self.call(shard, protocol::FIND_COMMIT, (run, slot, time));
            let (first, last) =
                tokio::try_join!(find_commit(first_time), find_commit(part.through))?;
            Ok::<_, LogError>(first.map(|first| (shard, first, last.unwrap_or(u64::MAX))))
        });
        let mut entry_indexes = BTreeMap::new();
        for (shard, first, last) in try_join_all(lookups).await?.into_iter().flatten() {
            let known = entry_indexes.entry(shard).or_insert((first, last));
            *known = (first.min(known.0), last.max(known.1));
        }
        Ok(VerdictScan { client: self.clone(), run, range, entry_indexes })
    }
}

impl VerdictScan {
    /// Returns some verdicts in the order of their commits, with their shard, or `None` after the last.
    pub async fn read_page(&mut self) -> Result<Option<(ShardId, Vec<Verdict>)>, LogError> {
        let Some((&shard, &(entry_index, last_index))) = self.entry_indexes.first_key_value()
        else {
            return Ok(None);
        };
        let token = VerdictPageToken { shard_index: shard.0, entry_index };
        let mut page = self.client.read_verdicts(self.run, token).await?;
        match page.next_page.filter(|next| next.shard() == shard && next.entry_index <= last_index)
        {
            Some(next) => self.entry_indexes.insert(shard, (next.entry_index, last_index)),
            None => self.entry_indexes.remove(&shard),
        };
        page.verdicts.retain(|verdict| self.range.contains(verdict.timestamp));
        Ok(Some((shard, page.verdicts)))
    }
}
