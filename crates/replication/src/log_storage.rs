//! The store as openraft sees it. openraft's "purge" only releases entries: they stay on disk until
//! the user purges them.

use std::fmt::Debug;
use std::io;
use std::ops::{Bound, Range, RangeBounds};
use std::sync::Weak;
use std::time::Duration;

use futures::{Stream, StreamExt, TryStreamExt, stream};
use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{LogState, RaftLogReader};
use tokio::time::Instant;

use crate::ReadError;
use crate::applier::upgrade_replica;
use crate::replica::Replica;
use crate::types::{Entry, RaftEntry, RaftLogId, RaftVote, Types, take_until_lost};

/// The size of an append request, and of a read for the state machine.
pub(crate) const READ_BATCH_BYTES: usize = 1 << 20;

const UNREADABLE_ENTRY_RETRY_DELAY: Duration = Duration::from_millis(200);

/// An election needs this many votes saved in sequence: the candidate's, a voter's, and both again
/// once the candidate has won.
const VOTE_WRITES_PER_ELECTION: u32 = 4;

/// Reads the start of `range`, and aborts the node if that is corrupt, unapplied and not available
/// from a peer. It may be the only copy, or purged elsewhere, and only recovery can take it back.
async fn read_or_abort(replica: &Replica, range: Range<u64>) -> Result<Vec<Entry>, ReadError> {
    let (index, store) = (range.start, &replica.store);
    let result = replica.read_entries(range, READ_BATCH_BYTES).await.map(take_until_lost);
    if result.as_ref().is_ok_and(Vec::is_empty) {
        return Err(ReadError::Lost { index });
    }
    result.inspect_err(|_| {
        let is_damaged = store.archive.list_damaged_segments().iter().any(|it| it.contains(&index));
        if is_damaged && index >= replica.get_applied_end_index() {
            store.disk.abort_node(&format!("the unapplied entry {index} is corrupt"));
        }
    })
}

#[derive(Clone)]
pub(crate) struct LogStorage(pub Weak<Replica>);

impl LogStorage {
    /// Resolves `bounds` against the entries that exist.
    fn clamp_range(&self, bounds: impl RangeBounds<u64>) -> Range<u64> {
        let log_end_index =
            self.0.upgrade().map_or(0, |it| it.store.tail.lock().outline.end_index());
        let start = match bounds.start_bound() {
            Bound::Included(index) => *index,
            Bound::Excluded(index) => index + 1,
            Bound::Unbounded => 0,
        };
        let end = match bounds.end_bound() {
            Bound::Included(index) => index + 1,
            Bound::Excluded(index) => *index,
            Bound::Unbounded => log_end_index,
        };
        start..end.min(log_end_index)
    }

    /// Reads the start of `range`. An entry that no replica can supply is waited for, because
    /// skipping it would be wrong and failing would stop Raft.
    async fn read_batch(&self, range: Range<u64>) -> io::Result<Vec<Entry>> {
        loop {
            match read_or_abort(&*upgrade_replica(&self.0)?, range.clone()).await {
                Ok(entries) => return Ok(entries),
                Err(error) => tracing::error!(%error, "Raft is waiting for an entry"),
            }
            tokio::time::sleep(UNREADABLE_ENTRY_RETRY_DELAY).await;
        }
    }

    fn stream_entries(self, range: Range<u64>) -> impl Stream<Item = io::Result<RaftEntry>> {
        stream::try_unfold((self, range), |(storage, range)| async move {
            if range.is_empty() {
                return io::Result::Ok(None);
            }
            let entries = storage.read_batch(range.clone()).await?;
            let rest = range.start + entries.len() as u64..range.end;
            Ok(Some((stream::iter(entries).map(|entry| Ok(entry.into())), (storage, rest))))
        })
        .try_flatten()
    }
}

impl RaftLogReader<Types> for LogStorage {
    async fn entries_stream<Bounds: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        bounds: Bounds,
    ) -> impl Stream<Item = io::Result<RaftEntry>> + Send {
        self.clone().stream_entries(self.clamp_range(bounds))
    }

    async fn try_get_log_entries<Bounds: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        bounds: Bounds,
    ) -> io::Result<Vec<RaftEntry>> {
        self.entries_stream(bounds).await.try_collect().await
    }

    /// Replication tolerates an empty result and asks again.
    async fn limited_get_log_entries(
        &mut self,
        start: u64,
        end: u64,
    ) -> io::Result<Vec<RaftEntry>> {
        let entries = read_or_abort(&*upgrade_replica(&self.0)?, start..end).await;
        Ok(entries.unwrap_or_default().into_iter().map(Into::into).collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<RaftVote>> {
        let vote = upgrade_replica(&self.0)?.store.tail.lock().vote;
        Ok((vote.term > 0).then(|| vote.into()))
    }
}

impl RaftLogStorage<Types> for LogStorage {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let replica = upgrade_replica(&self.0)?;
        let tail = replica.store.tail.lock();
        Ok(LogState {
            last_purged_log_id: tail.released_id.map(Into::into),
            last_log_id: tail.last_id().map(Into::into),
        })
    }

    async fn read_committed(&mut self) -> io::Result<Option<RaftLogId>> {
        Ok(upgrade_replica(&self.0)?.get_commit_after_removal().map(Into::into))
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &RaftVote) -> io::Result<()> {
        let replica = upgrade_replica(&self.0)?;
        let start_time = Instant::now();
        replica.store.save_vote((*vote).into()).await;
        let pause = (start_time.elapsed() * VOTE_WRITES_PER_ELECTION).min(Duration::from_secs(10));
        *replica.election_pause_end.lock() = start_time + pause;
        replica.state_changed.notify_one();
        Ok(())
    }

    async fn append<Entries>(
        &mut self,
        entries: Entries,
        callback: IOFlushed<Types>,
    ) -> io::Result<()>
    where
        Entries: IntoIterator<Item = RaftEntry> + Send,
    {
        let entries = entries.into_iter().map(Into::into).collect();
        upgrade_replica(&self.0)?.store.append_entries(entries, || callback.io_completed(Ok(())));
        Ok(())
    }

    async fn truncate_after(&mut self, last_id: Option<RaftLogId>) -> io::Result<()> {
        upgrade_replica(&self.0)?.store.truncate_after(last_id.map(Into::into)).await;
        Ok(())
    }

    async fn purge(&mut self, id: RaftLogId) -> io::Result<()> {
        upgrade_replica(&self.0)?.store.tail.lock().released_id = Some(id.into());
        Ok(())
    }
}
