//! Reads the verdicts in a run's commits.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use shadowtee_capture::{RunId, Slot, Timestamp};
use shadowtee_rpc::{Status, WithPayloads};

use super::read::report_damage;
use super::shard::Shard;
use crate::PartitionStatus;
use crate::command::Command;
use crate::index::Index;
use crate::outcomes::remove_verdicts;
use crate::protocol::{CommitPage, CommitPosition, EncodedCommit};
use crate::tier::{Catalog, StoredCommit, TierError, run_blocking};

pub(super) const MAX_COMMITS_PER_PAGE: usize = 64;
/// Verdicts compress well, so a page of them is smaller than a page of records.
const VERDICT_PAGE_BYTES: usize = 512 << 10;

/// The entries that can hold a run's commits.
struct CommitBounds {
    run: RunId,
    entry_indexes: Range<u64>,
    /// The commits before this entry are in `catalog`.
    first_log_index: u64,
    log_start: Timestamp,
    catalog: Catalog,
    /// Their cursors at the end of `entry_indexes`.
    partitions: Vec<PartitionStatus>,
}

impl CommitBounds {
    /// Returns the timestamp through which every request of `slot` has an outcome. After a split, a slot has
    /// several partitions.
    fn get_cursor(&self, slot: Slot) -> Option<Timestamp> {
        let states = self.partitions.iter().filter(|it| it.slots.contains(slot)).map(|it| it.state);
        let unfinished_cursors = states.clone().filter(|it| !it.is_finished()).map(|it| it.cursor);
        unfinished_cursors.min().or_else(|| states.map(|it| it.cursor).max())
    }
}

/// A commit in the Raft log, which is read on demand, or one from an object.
enum FoundCommit {
    InLog(u64),
    Tiered(StoredCommit),
}

impl FoundCommit {
    fn entry_index(&self) -> u64 {
        match self {
            Self::InLog(entry_index) | Self::Tiered(StoredCommit { entry_index, .. }) => {
                *entry_index
            }
        }
    }
}

impl Shard {
    pub async fn read_verdicts(
        self: Arc<Self>,
        (run, first_index): (RunId, u64),
    ) -> Result<WithPayloads<Option<u64>>, Status> {
        let mut page = WithPayloads::<Option<u64>>::default();
        let Some(bounds) = self.get_commit_bounds(run).await? else { return Ok(page) };
        for found in self.list_commits(&bounds, first_index).await? {
            page.header = Some(found.entry_index() + 1);
            page.payloads.extend(self.load_commit(found).await?.map(|commit| commit.verdicts));
            if page.payloads.iter().map(Bytes::len).sum::<usize>() >= VERDICT_PAGE_BYTES {
                break;
            }
        }
        Ok(page)
    }

    pub async fn follow_commits(
        self: Arc<Self>,
        (run, position): (RunId, CommitPosition),
    ) -> Result<WithPayloads<CommitPage>, Status> {
        let mut page = WithPayloads::<CommitPage>::default();
        let Some(bounds) = self.get_commit_bounds(run).await? else {
            page.header.partitions = Some(Vec::new());
            return Ok(page);
        };
        page.header.next_index = match position {
            CommitPosition::EntryIndex(entry_index) => entry_index,
            CommitPosition::After(timestamp) => self.seek_commits(&bounds, timestamp).await?,
        };
        let commits = self.list_commits(&bounds, page.header.next_index).await?;
        let is_last_page = commits.is_empty()
            || commits.len() < MAX_COMMITS_PER_PAGE && matches!(commits[0], FoundCommit::InLog(_));
        for found in commits {
            if page.payloads.iter().map(Bytes::len).sum::<usize>() >= VERDICT_PAGE_BYTES {
                return Ok(page);
            }
            page.header.next_index = found.entry_index() + 1;
            let commit = self.load_commit(found).await?;
            page.payloads.extend(commit.and_then(|commit| remove_verdicts(commit.verdicts)));
        }
        let partitions = bounds.partitions.iter().map(|it| (it.slots, it.state));
        page.header.partitions = is_last_page.then(|| partitions.collect());
        Ok(page)
    }

    /// Returns an entry index that precedes no commit of a timestamp after `after`.
    async fn seek_commits(
        self: &Arc<Self>,
        bounds: &CommitBounds,
        after: Timestamp,
    ) -> Result<u64, Status> {
        let mut entry_index = bounds.entry_indexes.end;
        for PartitionStatus { slots, state, start, .. } in &bounds.partitions {
            let timestamp = Timestamp(after.max(*start).0.saturating_add(1));
            if state.cursor >= timestamp
                && let Some(commit) = self.search_commit(bounds, slots.first(), timestamp).await?
            {
                entry_index = entry_index.min(commit.entry_index);
            }
        }
        Ok(entry_index)
    }

    pub async fn find_verdicts(
        self: Arc<Self>,
        (run, slot, timestamp): (RunId, Slot, Timestamp),
    ) -> Result<WithPayloads<Option<Timestamp>>, Status> {
        self.check_ownership(slot.into(), timestamp)?;
        let Some(bounds) = self.get_commit_bounds(run).await? else {
            return Ok(WithPayloads::default());
        };
        Ok(match self.search_commit(&bounds, slot, timestamp).await? {
            Some(StoredCommit { range, verdicts, .. }) => {
                WithPayloads { header: Some(range.through), payloads: vec![verdicts] }
            }
            // The index omits commits without verdicts or attachments.
            None => {
                let header = bounds.get_cursor(slot).filter(|&cursor| cursor >= timestamp);
                WithPayloads { header, payloads: Vec::new() }
            }
        })
    }

    pub async fn find_commit_index(
        self: Arc<Self>,
        (run, slot, timestamp): (RunId, Slot, Timestamp),
    ) -> Result<Option<u64>, Status> {
        self.check_ownership(slot.into(), timestamp)?;
        let Some(bounds) = self.get_commit_bounds(run).await? else { return Ok(None) };
        Ok(self.search_commit(&bounds, slot, timestamp).await?.map(|commit| commit.entry_index))
    }

    /// Returns the first commit for `slot` that ends at or after `timestamp`. The ranges of one partition's
    /// commits increase, so this is a binary search over entries.
    async fn search_commit(
        self: &Arc<Self>,
        bounds: &CommitBounds,
        slot: Slot,
        timestamp: Timestamp,
    ) -> Result<Option<StoredCommit>, Status> {
        let (Range { mut start, mut end }, mut found) = (bounds.entry_indexes.clone(), None);
        while start < end {
            let middle = start.midpoint(end);
            match self.find_partition_commit(bounds, slot, middle..end).await? {
                Some(commit) if commit.range.through < timestamp => {
                    start = commit.entry_index + 1;
                }
                Some(commit) => {
                    end = if commit.range.after < timestamp { start } else { middle };
                    found = Some(commit);
                }
                None => end = middle,
            }
        }
        Ok(found)
    }

    /// Returns the first commit among `entry_indexes` by the partition of `slot`.
    async fn find_partition_commit(
        self: &Arc<Self>,
        bounds: &CommitBounds,
        slot: Slot,
        mut entry_indexes: Range<u64>,
    ) -> Result<Option<StoredCommit>, Status> {
        loop {
            let mut commits = self.list_commits(bounds, entry_indexes.start).await?;
            commits.retain(|found| entry_indexes.contains(&found.entry_index()));
            if commits.is_empty() {
                return Ok(None);
            }
            for found in commits {
                entry_indexes.start = found.entry_index() + 1;
                let commit = self.load_commit(found).await?;
                if commit.as_ref().is_some_and(|commit| commit.partition.slots.contains(slot)) {
                    return Ok(commit);
                }
            }
        }
    }

    /// Returns `None` if the shard does not have `run`.
    async fn get_commit_bounds(&self, run: RunId) -> Result<Option<CommitBounds>, Status> {
        let bounds = self.read_latest(|state| {
            let oldest = state.catalog.objects().first();
            let first_index =
                oldest.map_or(state.first_retained_index, |it| it.entry_indexes.start);
            state.runs.contains_key(&run).then(|| CommitBounds {
                run,
                entry_indexes: first_index..state.applied_index + 1,
                first_log_index: state.first_retained_index,
                log_start: state.get_log_start(),
                catalog: state.catalog.clone(),
                partitions: state.get_partial_run_status(run).partitions,
            })
        });
        let Some(bounds) = bounds.await? else { return Ok(None) };
        self.catch_up_index(bounds.entry_indexes.end - 1).await?;
        Ok(Some(bounds))
    }

    /// Returns the next commits from `first_index`.
    async fn list_commits(
        self: &Arc<Self>,
        bounds: &CommitBounds,
        first_index: u64,
    ) -> Result<Vec<FoundCommit>, Status> {
        let CommitBounds { run, ref catalog, .. } = *bounds;
        let tiered =
            self.tier.find_commits(catalog, run, first_index, MAX_COMMITS_PER_PAGE).await?;
        if !tiered.is_empty() {
            return Ok(tiered.into_iter().map(FoundCommit::Tiered).collect());
        }
        let first_index = first_index.max(bounds.first_log_index);
        let find =
            move |index: &Index| index.find_commits(Some(run), first_index, MAX_COMMITS_PER_PAGE);
        Ok(self
            .query_index(bounds.log_start, find)
            .await?
            .into_iter()
            .map(FoundCommit::InLog)
            .collect())
    }

    /// Returns the commit with its verdicts compressed.
    async fn load_commit(&self, found: FoundCommit) -> Result<Option<StoredCommit>, Status> {
        let commit = match found {
            FoundCommit::InLog(entry_index) => return self.read_commit(entry_index).await,
            FoundCommit::Tiered(commit) => commit,
        };
        let compress = move || {
            let frame =
                zstd::bulk::compress(&commit.verdicts, 1).map_err(TierError::from_format)?;
            Ok(StoredCommit { verdicts: frame.into(), ..commit })
        };
        Ok(Some(run_blocking(compress).await?))
    }

    /// Reads the commit at `entry_index` of the Raft log, unless it is lost.
    pub(super) async fn read_commit(
        &self,
        entry_index: u64,
    ) -> Result<Option<StoredCommit>, Status> {
        let entries = self.read_entries(entry_index, entry_index).await?;
        if entries[0].command.is_empty() {
            self.losses.lock().add_entry(entry_index);
            return Ok(None);
        }
        let Ok((Command::Commit(commit), _)) = Command::decode(&entries[0].command) else {
            return Err(report_damage(entry_index));
        };
        let EncodedCommit { partition, range, verdicts, .. } = *commit;
        Ok(Some(StoredCommit { entry_index, partition, range, verdicts }))
    }
}
