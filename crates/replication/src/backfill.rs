//! Copies missing and corrupt segments from peers, and looks for corruption in idle ones.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::ReadError;
use crate::replica::Replica;
use crate::store::get_record_bytes;
use crate::types::Entry;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const RETRY_DELAY: Duration = Duration::from_secs(1);
pub(crate) const COPY_BATCH_BYTES: usize = 1 << 20;

/// Where the entries come from that this replica lacks.
#[derive(Clone, Copy)]
pub(crate) enum Source {
    /// The entries that the members have applied.
    Committed,
    /// The logs that have entries in common with this one, while Raft does not run.
    CommonLog,
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum CopyError {
    #[error(transparent)]
    Read(#[from] ReadError),
    #[error(transparent)]
    Write(#[from] io::Error),
}

impl Replica {
    pub async fn repair_segments(self: Arc<Self>) {
        self.repair_log_end().await;
        let (mut scrub_time, mut scrub_index) = (Instant::now() + self.options.scrub_interval, 0);
        let mut attempt_count = 0;
        loop {
            let applied_end_index = self.get_applied_end_index();
            let damaged_ranges = self.store.archive.list_damaged_segments();
            if damaged_ranges.last().is_some_and(|range| !self.store.archive.is_sealed(range.start))
            {
                self.store.seal_open_segment().await;
                continue;
            }
            let repairs = damaged_ranges.into_iter().filter(|range| range.end <= applied_end_index);
            // Only a member has a leader; a removed replica's gaps are intended.
            let should_backfill =
                self.leadership.borrow().leader.is_some() && !self.store.is_disk_full();
            let gaps = self.store.list_gaps().into_iter().filter(|_| should_backfill);
            let tasks: Vec<_> = (repairs.map(|range| (range, u64::MAX)))
                .chain(gaps.map(|range| (range, self.store.segment_bytes)))
                .collect();
            // Rotating keeps one range that nobody can supply from blocking the others.
            if let Some((range, max_bytes)) = tasks.get(attempt_count % tasks.len().max(1)).cloned()
            {
                match self.copy_segment(range.clone(), max_bytes, Source::Committed).await {
                    Ok(()) => continue,
                    Err(CopyError::Read(ReadError::Purged { .. })) => {
                        self.discard_if_damaged(range).await
                    }
                    Err(error) => {
                        tracing::warn!(%error, ?range, "cannot copy entries from a peer yet");
                        sleep(RETRY_DELAY).await;
                    }
                }
                attempt_count += 1;
            }
            if Instant::now() >= scrub_time {
                scrub_index = self.scrub_segment(scrub_index).await;
                scrub_time = Instant::now() + self.options.scrub_interval;
            }
            self.schedule.create_timer(POLL_INTERVAL).await;
        }
    }

    /// Deletes a damaged segment whose corrupt entry has expired and so cannot be repaired. Its
    /// retained entries become a gap, which is backfilled.
    async fn discard_if_damaged(&self, range: Range<u64>) {
        if self.store.archive.list_damaged_segments().contains(&range)
            && range.end <= self.store.get_purgeable_end_index()
            && let Err(error) =
                self.store.run_job(move |store| store.archive.delete_before(range.end)).await
        {
            tracing::warn!(%error, "cannot delete an expired, damaged segment");
        }
    }

    /// Reads the start of `range`. Only [`Source::CommonLog`] can return nothing.
    async fn read_from_source(
        &self,
        range: Range<u64>,
        source: Source,
    ) -> Result<Vec<Entry>, ReadError> {
        if let Source::CommonLog = source {
            let entries = self.store.read_entries(range.clone(), COPY_BATCH_BYTES).await;
            return Ok(if entries.is_empty() {
                self.fetch_common_entries(range).await
            } else {
                entries
            });
        }
        match self.read_entries(range, COPY_BATCH_BYTES).await {
            // Neither Raft nor recovery reads a purgeable entry again.
            Err(ReadError::Lost { index })
                if self.options.should_trust_disk
                    && index < self.store.get_purgeable_end_index() =>
            {
                tracing::error!(index, "no replica has this entry; accepting its loss");
                let id = self.store.tail.lock().outline.get_id(index);
                Ok(vec![Entry::from_lost_id(id.ok_or(ReadError::Lost { index })?)])
            }
            result => result,
        }
    }

    /// Writes one segment with the entries of `range`, or its first `max_bytes`.
    pub async fn copy_segment(
        &self,
        range: Range<u64>,
        max_bytes: u64,
        source: Source,
    ) -> Result<(), CopyError> {
        let result = self.write_segment(range, max_bytes, source).await;
        if result.is_err() {
            self.store.run_job(|store| store.archive.remove_temporary_segment()).await;
        }
        result
    }

    async fn write_segment(
        &self,
        mut range: Range<u64>,
        max_bytes: u64,
        source: Source,
    ) -> Result<(), CopyError> {
        let first_index = range.start;
        let mut entries = self.read_from_source(range.clone(), source).await?;
        let mut builder = self
            .store
            .run_job(move |store| store.archive.create_temporary_segment(first_index))
            .await?;
        loop {
            if entries.is_empty() {
                // After the end of the log, nothing that follows a missing entry is kept.
                let is_in_log = range.start < self.store.tail.lock().outline.end_index();
                builder.skip_to(if is_in_log { range.start + 1 } else { range.end });
            }
            let byte_count = entries.iter().map(get_record_bytes).sum::<usize>() as u64;
            if matches!(source, Source::Committed)
                && !self.store.space.can_store_entries(byte_count)
            {
                return Err(io::Error::from(io::ErrorKind::StorageFull).into());
            }
            self.store.space.consume(byte_count);
            builder = self
                .store
                .run_job(move |_| builder.append_entries(&entries).map(|()| builder))
                .await?;
            range.start = builder.range().end;
            if range.is_empty() || builder.length() >= max_bytes {
                break;
            }
            entries = self.read_from_source(range.clone(), source).await?;
        }
        tracing::debug!(range = ?builder.range(), "copied a segment");
        let seal = move |store: &crate::store::Store| {
            store.archive.seal_segment(&builder)?;
            // A purge may have passed this segment while it was being copied.
            store.archive.delete_before(store.first_index())
        };
        Ok(self.store.run_job(seal).await?)
    }

    /// Verifies the first segment from `index` on, and returns where to continue next time.
    async fn scrub_segment(&self, index: u64) -> u64 {
        let segments = self.store.archive.list_segments();
        let Some(mut range) = segments.into_iter().find(|range| range.start >= index) else {
            return 0;
        };
        while !range.is_empty() {
            let rest = range.clone();
            let read = move |store: &crate::store::Store| {
                store.archive.read_entries(rest, COPY_BATCH_BYTES).len()
            };
            match self.store.run_job(read).await {
                0 => break,
                entry_count => range.start += entry_count as u64,
            }
        }
        range.end
    }
}
