//! Reads the verdicts in a run's commits.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use shadowtee_capture::{RunId, Slot, Timestamp};
use shadowtee_rpc::{Status, WithPayloads};

use super::read::report_damage;
use super::shard::Shard;
use crate::command::Command;
use crate::index::Index;
use crate::protocol::EncodedCommit;

const MAX_COMMITS_PER_PAGE: usize = 64;
/// Verdicts compress well, so a page of them is smaller than a page of records.
const VERDICT_PAGE_BYTES: usize = 512 << 10;

/// The entries that can hold a run's commits.
struct CommitBounds {
    run: RunId,
    entry_indexes: Range<u64>,
    purged_through: Timestamp,
}

impl Shard {
    pub async fn read_verdicts(
        self: Arc<Self>,
        (run, first_index): (RunId, u64),
    ) -> Result<WithPayloads<Option<u64>>, Status> {
        let mut page = WithPayloads::<Option<u64>>::default();
        let Some(bounds) = self.get_commit_bounds(run).await? else { return Ok(page) };
        for entry_index in self.list_commits(&bounds, first_index).await? {
            page.header = Some(entry_index + 1);
            page.payloads.push(self.read_commit(entry_index).await?.verdicts);
            if page.payloads.iter().map(Bytes::len).sum::<usize>() >= VERDICT_PAGE_BYTES {
                break;
            }
        }
        Ok(page)
    }

    /// The ranges of one partition's commits increase, so this is a binary search over entries.
    pub async fn find_verdicts(
        self: Arc<Self>,
        (run, slot, timestamp): (RunId, Slot, Timestamp),
    ) -> Result<WithPayloads<Option<Timestamp>>, Status> {
        let mut page = WithPayloads::default();
        let Some(bounds) = self.get_commit_bounds(run).await? else { return Ok(page) };
        let Range { mut start, mut end } = bounds.entry_indexes;
        while start < end {
            let middle = start.midpoint(end);
            match self.find_partition_commit(&bounds, slot, middle..end).await? {
                Some((entry_index, commit)) if commit.range.through < timestamp => {
                    start = entry_index + 1;
                }
                Some((_, EncodedCommit { range, verdicts, .. })) => {
                    page = WithPayloads { header: Some(range.through), payloads: vec![verdicts] };
                    end = if range.after < timestamp { start } else { middle };
                }
                None => end = middle,
            }
        }
        Ok(page)
    }

    /// Returns the first commit among `entry_indexes` by the partition of `slot`, and its index.
    async fn find_partition_commit(
        self: &Arc<Self>,
        bounds: &CommitBounds,
        slot: Slot,
        mut entry_indexes: Range<u64>,
    ) -> Result<Option<(u64, EncodedCommit)>, Status> {
        loop {
            let mut commit_indexes = self.list_commits(bounds, entry_indexes.start).await?;
            commit_indexes.retain(|index| entry_indexes.contains(index));
            if commit_indexes.is_empty() {
                return Ok(None);
            }
            for entry_index in commit_indexes {
                let commit = self.read_commit(entry_index).await?;
                if commit.partition.slots.contains(slot) {
                    return Ok(Some((entry_index, commit)));
                }
                entry_indexes.start = entry_index + 1;
            }
        }
    }

    /// Returns `None` if the shard does not have `run`.
    async fn get_commit_bounds(&self, run: RunId) -> Result<Option<CommitBounds>, Status> {
        let bounds = self.read_latest(|state| {
            state.runs.contains_key(&run).then(|| CommitBounds {
                run,
                entry_indexes: state.first_retained_index..state.applied_index + 1,
                purged_through: state.purged_through,
            })
        });
        let Some(bounds) = bounds.await? else { return Ok(None) };
        self.catch_up_index(bounds.entry_indexes.end - 1).await?;
        Ok(Some(bounds))
    }

    /// Returns the indexes of the next commits from `first_index`.
    async fn list_commits(
        self: &Arc<Self>,
        bounds: &CommitBounds,
        first_index: u64,
    ) -> Result<Vec<u64>, Status> {
        let (run, first_index) = (bounds.run, first_index.max(bounds.entry_indexes.start));
        let find = move |index: &Index| index.find_commits(run, first_index, MAX_COMMITS_PER_PAGE);
        self.query_index(bounds.purged_through, find).await
    }

    async fn read_commit(&self, entry_index: u64) -> Result<EncodedCommit, Status> {
        let entries = self.read_entries(entry_index, entry_index).await?;
        match Command::decode(&entries[0].command) {
            Ok((Command::Commit(commit), _)) => Ok(*commit),
            _ => Err(report_damage(entry_index)),
        }
    }
}
