//! Runs: their life cycle, commits and results.

use futures::future::try_join_all;
use shadowtee_capture::{
    Epoch, Fingerprint, FormatError, RecordHeader, RunId, ShardId, SlotRange, Timestamp,
};
use shadowtee_verdict::{RunSummary, Verdict};

use super::{LogClient, LogError};
use crate::protocol::{self, EncodedCommit, Management};
use crate::{
    ActiveFingerprint, Commit, CommitOutcome, PartitionId, PartitionState, TimeRange,
    VerdictPageToken,
};

const VERDICT_COMPRESSION_LEVEL: i32 = 1;

/// Some of a run's verdicts, ordered by shard and then by commit.
#[derive(Clone, Debug)]
pub struct VerdictPage {
    /// The verdicts. A page may be empty without being the last.
    pub verdicts: Vec<Verdict>,
    /// The next page, or `None` after the last.
    pub next_page: Option<VerdictPageToken>,
}

impl LogClient {
    /// Makes every shard refuse captures with another fingerprint. A shard ignores the call if it
    /// has `version` or a higher one already.
    pub async fn activate_fingerprint(
        &self,
        fingerprint: Fingerprint,
        version: u64,
    ) -> Result<(), LogError> {
        let active = ActiveFingerprint { version, fingerprint };
        self.manage_every_shard(Management::ActivateFingerprint(active)).await
    }

    /// Opens a run over the timestamps after `start`, through `end`. `partitions` must cover every
    /// slot once, each inside one shard. Does nothing if the run is open or was deleted.
    pub async fn open_run(
        &self,
        run: RunId,
        start: Timestamp,
        end: Option<Timestamp>,
        partitions: &[SlotRange],
    ) -> Result<(), LogError> {
        let mut partitions_by_shard = vec![Vec::new(); self.shard_map().shard_count.into()];
        for &slots in partitions {
            partitions_by_shard[usize::from(self.find_shard(slots)?.0)].push(slots);
        }
        let calls =
            self.shard_map().shards().zip(partitions_by_shard).map(|(shard, partitions)| {
                self.call(
                    shard,
                    protocol::MANAGE,
                    Management::OpenRun { run, start, end, partitions },
                )
            });
        try_join_all(calls).await.map(drop)
    }

    /// Fences every epoch of `partition` below `epoch`.
    pub async fn raise_epoch(&self, partition: PartitionId, epoch: Epoch) -> Result<(), LogError> {
        let shard = self.find_shard(partition.slots)?;
        self.call(shard, protocol::MANAGE, Management::RaiseEpoch(partition, epoch)).await
    }

    /// Ends the run at `end`, inclusive, unless it ends earlier already. A partition whose cursor
    /// is after `end` ends at its cursor.
    pub async fn set_run_end(&self, run: RunId, end: Timestamp) -> Result<(), LogError> {
        self.manage_every_shard(Management::SetRunEnd(run, end)).await
    }

    /// Removes the run's cursors and summary. Its verdicts become unreadable, and leave the disk
    /// with retention.
    pub async fn delete_run(&self, run: RunId) -> Result<(), LogError> {
        self.manage_every_shard(Management::DeleteRun(run)).await
    }

    async fn manage_every_shard(&self, change: Management) -> Result<(), LogError> {
        let shards = self.shard_map().shards();
        let calls = shards.map(|shard| self.call(shard, protocol::MANAGE, change.clone()));
        try_join_all(calls).await.map(drop)
    }

    /// Returns the partition's committed state, or `None` if its run is not open. The read is
    /// linearizable.
    pub async fn get_partition(
        &self,
        partition: PartitionId,
    ) -> Result<Option<PartitionState>, LogError> {
        self.call(self.find_shard(partition.slots)?, protocol::GET_PARTITION, partition).await
    }

    /// Commits the cursor and the outcomes atomically. After an error the outcome is unknown:
    /// repeat the same `commit`, unchanged, until there is one.
    pub async fn commit(&self, commit: &Commit) -> Result<CommitOutcome, LogError> {
        let request = EncodedCommit {
            partition: commit.partition,
            epoch: commit.epoch,
            range: TimeRange { after: commit.previous_cursor, through: commit.cursor },
            verdict_count: commit.verdicts.len() as u64,
            verdicts: encode_verdicts(&commit.verdicts)?.into(),
            summary: commit.summary.clone(),
            drops: commit.drops.clone(),
        };
        self.call(self.find_shard(commit.partition.slots)?, protocol::COMMIT, request).await
    }

    /// Returns the merged summary of the run's partitions in `shard`, or `None` if it is not open.
    pub async fn get_shard_summary(
        &self,
        shard: ShardId,
        run: RunId,
    ) -> Result<Option<RunSummary>, LogError> {
        self.call(shard, protocol::GET_SUMMARY, run).await
    }

    /// Returns the merged summary of the whole run. It is empty if the run is not open.
    pub async fn get_run_summary(&self, run: RunId) -> Result<RunSummary, LogError> {
        let calls = self.shard_map().shards().map(|shard| self.get_shard_summary(shard, run));
        let mut merged = RunSummary::default();
        try_join_all(calls).await?.iter().flatten().for_each(|summary| merged.merge(summary));
        Ok(merged)
    }

    /// Returns one page of the run's retained verdicts. Start with the default `page`.
    pub async fn read_verdicts(
        &self,
        run: RunId,
        page: VerdictPageToken,
    ) -> Result<VerdictPage, LogError> {
        let shard_count = self.shard_map().shard_count;
        let shard_index = page.shard_index.min(shard_count - 1);
        let request = (run, page.entry_index);
        let response = self.call(ShardId(shard_index), protocol::READ_VERDICTS, request).await?;
        let mut verdicts = Vec::new();
        for frame in &response.payloads {
            verdicts.extend(decode_verdicts(frame)?);
        }
        let next_page = match response.header {
            Some(entry_index) => Some(VerdictPageToken { shard_index, entry_index }),
            None => (shard_index + 1 < shard_count)
                .then_some(VerdictPageToken { shard_index: shard_index + 1, entry_index: 0 }),
        };
        Ok(VerdictPage { verdicts, next_page })
    }

    /// Returns the run's verdicts on `captures`, which must have one slot and be in timestamp order.
    pub async fn find_verdicts(
        &self,
        run: RunId,
        mut captures: &[RecordHeader],
    ) -> Result<Vec<Verdict>, LogError> {
        let mut verdicts = Vec::new();
        while let Some(&RecordHeader { slot, timestamp, .. }) = captures.first() {
            let shard = self.shard_map().get_shard(slot);
            let response =
                self.call(shard, protocol::FIND_VERDICTS, (run, slot, timestamp)).await?;
            let Some(through) = response.header else { break };
            let covered;
            (covered, captures) =
                captures.split_at(captures.partition_point(|header| header.timestamp <= through));
            for frame in &response.payloads {
                let is_covered = |verdict: &Verdict| {
                    covered.iter().any(|header| header.id == verdict.capture_id)
                };
                verdicts.extend(decode_verdicts(frame)?.into_iter().filter(is_covered));
            }
        }
        Ok(verdicts)
    }
}

fn encode_verdicts(verdicts: &[Verdict]) -> Result<Vec<u8>, FormatError> {
    Ok(zstd::bulk::compress(&postcard::to_stdvec(verdicts)?, VERDICT_COMPRESSION_LEVEL)?)
}

fn decode_verdicts(frame: &[u8]) -> Result<Vec<Verdict>, FormatError> {
    Ok(postcard::from_bytes(&zstd::decode_all(frame)?)?)
}
