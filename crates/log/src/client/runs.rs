//! Runs: their life cycle, commits and results.

use shadowtee_capture::{
    CaptureId, Epoch, Fingerprint, RecordHeader, RunId, ShardId, SlotTable, Timestamp,
};
use shadowtee_verdict::{RunSummary, Verdict};

use super::{LogClient, LogError};
use crate::outcomes::{decode_outcomes, encode_outcomes};
use crate::protocol::{self, EncodedCommit, Management};
use crate::{
    ActiveFingerprint, Commit, CommitOutcome, PartitionId, PartitionState, RunDrops, ShardHistory,
    TimeRange, VerdictPageToken,
};

/// Some of a run's verdicts, ordered by shard and then by commit.
#[derive(Clone, Debug)]
pub struct VerdictPage {
    /// The verdicts. A page may be empty without being the last.
    pub verdicts: Vec<Verdict>,
    /// The next page, or `None` after the last.
    pub next_page: Option<VerdictPageToken>,
}

/// What a run has committed for some captures.
#[derive(Clone, Debug, Default)]
pub struct Outcomes {
    /// A capture that was dropped has none.
    pub verdicts: Vec<Verdict>,
    /// As in [`Commit`].
    pub attachments: Vec<(CaptureId, Vec<u8>)>,
    /// Whether the cursors have passed all of the captures.
    pub is_complete: bool,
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
        self.manage_every_shard(|_| Management::ActivateFingerprint(active)).await
    }

    /// Sets [`ShardStatus::disabled_version`](crate::ShardStatus::disabled_version).
    pub async fn record_kill_switch(&self, disabled_version: Option<u64>) -> Result<(), LogError> {
        self.call(ShardId(0), protocol::MANAGE, Management::RecordKillSwitch(disabled_version))
            .await
    }

    /// Opens a run over the timestamps after `start`, through `end`. Each period of each shard is
    /// split into `partition_count` partitions. Does nothing if the run is open or was deleted.
    pub async fn open_run(
        &self,
        run: RunId,
        start: Timestamp,
        end: Option<Timestamp>,
        partition_count: u16,
    ) -> Result<(), LogError> {
        self.manage_every_shard(|shard| {
            let first_slots = self.get_topology().table.list_ownerships(shard)[0].slots;
            let partitions = first_slots.split(partition_count).collect();
            Management::OpenRun { run, start, end, partitions }
        })
        .await
    }

    /// Fences every epoch of `partition` below `epoch`.
    pub async fn raise_epoch(&self, partition: PartitionId, epoch: Epoch) -> Result<(), LogError> {
        let shard = match self.find_partition(partition).await? {
            Some((shard, _)) => shard,
            None => self.get_topology().table.initial_map().get_shard(partition.slots.first()),
        };
        self.call(shard, protocol::MANAGE, Management::RaiseEpoch(partition, epoch)).await
    }

    /// Ends each current partition of `run` in `shard` at its cursor, and begins `factor` in its slots. Does
    /// nothing unless there are `partition_count`, so a repeated call divides them once.
    pub async fn divide_partitions(
        &self,
        shard: ShardId,
        run: RunId,
        partition_count: u16,
        factor: u16,
    ) -> Result<(), LogError> {
        let change = Management::DividePartitions { run, partition_count, factor };
        self.call(shard, protocol::MANAGE, change).await
    }

    /// Ends the run at `end`, inclusive, unless it ends earlier already. A partition whose cursor
    /// is after `end` ends at its cursor.
    pub async fn set_run_end(&self, run: RunId, end: Timestamp) -> Result<(), LogError> {
        self.manage_every_shard(|_| Management::SetRunEnd(run, end)).await
    }

    /// Removes the run's cursors and summary. Its verdicts become unreadable, and leave the disk
    /// with retention.
    pub async fn delete_run(&self, run: RunId) -> Result<(), LogError> {
        self.manage_every_shard(|_| Management::DeleteRun(run)).await
    }

    /// A shard that is split after its change passes it on, and an earlier split is discovered.
    async fn manage_every_shard(
        &self,
        build_change: impl Fn(ShardId) -> Management,
    ) -> Result<(), LogError> {
        let results = self.call_every_shard(|shard| {
            let change = build_change(shard);
            async move {
                self.call(shard, protocol::MANAGE, change).await?;
                self.fetch_splits(shard).await.map(drop)
            }
        });
        results.await.into_iter().collect()
    }

    /// Returns the partition's committed state, or `None` if its run is not open. The read is
    /// linearizable.
    pub async fn get_partition(
        &self,
        partition: PartitionId,
    ) -> Result<Option<PartitionState>, LogError> {
        Ok(self.find_partition(partition).await?.map(|(_, state)| state))
    }

    async fn find_partition(
        &self,
        partition: PartitionId,
    ) -> Result<Option<(ShardId, PartitionState)>, LogError> {
        loop {
            let table = self.get_slot_table();
            match self.find_partition_in_table(partition, &table).await {
                Ok(None) if self.get_slot_table() != table => {}
                Ok(found) => return Ok(found),
                Err(error) => self.recover_from(error, &table).await?,
            }
        }
    }

    /// Asks each shard that has had all of the partition's slots, the newest first.
    async fn find_partition_in_table(
        &self,
        partition: PartitionId,
        table: &SlotTable,
    ) -> Result<Option<(ShardId, PartitionState)>, LogError> {
        let slots = partition.slots;
        let has_slots =
            |shard: &ShardId| table.list_ownerships(*shard)[0].slots.intersect(slots) == slots;
        let shards: Vec<_> = table.shards().filter(has_slots).collect();
        if shards.is_empty() {
            return Err(LogError::InvalidSlots(slots));
        }
        for &shard in shards.iter().rev() {
            let state = self.call(shard, protocol::GET_PARTITION, partition).await?;
            // Also for a partition that exists, so that no worker reads it by a revoked split.
            self.fetch_splits(shard).await?;
            if let Some(state) = state {
                return Ok(Some((shard, state)));
            }
        }
        Ok(None)
    }

    /// Commits the cursor and the outcomes atomically. After an error the outcome is unknown:
    /// repeat the same `commit`, unchanged, until there is one.
    pub async fn commit(&self, commit: &Commit) -> Result<CommitOutcome, LogError> {
        let request = EncodedCommit {
            partition: commit.partition,
            epoch: commit.epoch,
            range: TimeRange { after: commit.previous_cursor, through: commit.cursor },
            verdict_count: commit.verdicts.len() as u64,
            verdicts: encode_outcomes(&commit.verdicts, &commit.attachments)?.into(),
            summary: commit.summary.clone(),
            drops: commit.drops.clone(),
        };
        let first_timestamp = Timestamp(commit.previous_cursor.0.saturating_add(1));
        let shard =
            self.get_topology().table.get_shard(commit.partition.slots.first(), first_timestamp);
        let outcome = self.call(shard, protocol::COMMIT, request.clone()).await?;
        if outcome == CommitOutcome::UnknownPartition
            && let Some((shard, _)) = self.find_partition(commit.partition).await?
        {
            return self.call(shard, protocol::COMMIT, request).await;
        }
        Ok(outcome)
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
        let results = self.call_every_shard(|shard| async move {
            self.fetch_splits(shard).await?;
            self.get_shard_summary(shard, run).await
        });
        let mut merged = RunSummary::default();
        for result in results.await {
            result?.iter().for_each(|summary| merged.merge(summary));
        }
        Ok(merged)
    }

    /// Returns the history of each shard that this client knows of, by shard index.
    pub async fn get_shard_histories(&self) -> Result<Vec<ShardHistory>, LogError> {
        let results = self.call_every_shard(|shard| self.get_shard_history(shard));
        results.await.into_iter().collect()
    }

    /// Returns the history of `shard`.
    pub async fn get_shard_history(&self, shard: ShardId) -> Result<ShardHistory, LogError> {
        self.call(shard, protocol::GET_HISTORY, ()).await
    }

    /// Returns the drops of `run`, whose range is `range`. They are exact for as long as it is open.
    pub async fn get_run_drops(&self, run: RunId, range: TimeRange) -> Result<RunDrops, LogError> {
        let results = self.call_every_shard(|shard| async move {
            self.fetch_splits(shard).await?;
            self.call(shard, protocol::GET_DROPS, (run, range)).await
        });
        Ok(RunDrops::sum_shards(&results.await.into_iter().collect::<Result<Vec<_>, _>>()?))
    }

    /// Returns one page of the run's retained verdicts. Start with the default `page`.
    pub async fn read_verdicts(
        &self,
        run: RunId,
        page: VerdictPageToken,
    ) -> Result<VerdictPage, LogError> {
        let mut shard_count = self.get_topology().table.shard_count();
        if page.shard_index >= shard_count - 1 {
            shard_count = self.fetch_slot_table().await?.shard_count();
        }
        let shard_index = page.shard_index.min(shard_count - 1);
        let request = (run, page.entry_index);
        let response =
            self.call_read(ShardId(shard_index), protocol::READ_VERDICTS, request).await?;
        let mut verdicts = Vec::new();
        for frame in &response.payloads {
            verdicts.extend(decode_outcomes(frame)?.verdicts);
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
        captures: &[RecordHeader],
    ) -> Result<Vec<Verdict>, LogError> {
        Ok(self.find_outcomes(run, captures).await?.verdicts)
    }

    /// Like [`Self::find_verdicts`], with the attachments.
    pub async fn find_outcomes(
        &self,
        run: RunId,
        mut captures: &[RecordHeader],
    ) -> Result<Outcomes, LogError> {
        let mut outcomes = Outcomes::default();
        while let Some(&RecordHeader { slot, timestamp, .. }) = captures.first() {
            let table = self.get_slot_table();
            let shard = table.get_shard(slot, timestamp);
            let response =
                match self.call(shard, protocol::FIND_VERDICTS, (run, slot, timestamp)).await {
                    Ok(response) => response,
                    Err(error) => {
                        self.recover_from(error, &table).await?;
                        continue;
                    }
                };
            let Some(through) = response.header else { break };
            let covered;
            (covered, captures) =
                captures.split_at(captures.partition_point(|header| header.timestamp <= through));
            for frame in &response.payloads {
                let is_covered = |id| covered.iter().any(|header| header.id == id);
                let Outcomes { verdicts, attachments, .. } = decode_outcomes(frame)?;
                outcomes
                    .verdicts
                    .extend(verdicts.into_iter().filter(|it| is_covered(it.capture_id)));
                outcomes.attachments.extend(attachments.into_iter().filter(|it| is_covered(it.0)));
            }
        }
        Ok(Outcomes { is_complete: captures.is_empty(), ..outcomes })
    }
}
