//! Keeps a replica's index up to date with its applied entries.

use std::sync::Arc;
use std::time::Duration;

use shadowtee_capture::Timestamp;
use shadowtee_replication::ReadError;
use shadowtee_rpc::Status;
use tokio::time::timeout;

use super::shard::Shard;
use super::{RETENTION_STEP_COUNT, get_retention_step};
use crate::index::{Index, SpanError, SpanLimits};

/// The indexer runs this often, and on demand. Running for every entry would cost a wake-up each.
const INDEX_INTERVAL: Duration = Duration::from_millis(200);
const READ_BYTES: usize = 1 << 20;
/// These bound the tail's memory, and how much of the log a restart reads again.
const MAX_SPAN_ROW_COUNT: usize = 1 << 18;
const MAX_SPAN_ENTRY_BYTES: u64 = 256 << 20;
/// An index that trails the applied entries by more than this is being rebuilt.
const MAX_INDEX_LAG: u64 = 4096;
/// A request waits at most this long for the index, so that it ends before the client's attempt.
pub(super) const INDEX_WAIT: Duration = Duration::from_secs(1);

/// How much of the log the index covers.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct IndexProgress {
    pub next_index: u64,
    pub closed: Timestamp,
}

impl Shard {
    pub async fn run_indexer(self: Arc<Self>) {
        loop {
            let error = self.update_index().await.err().map(|error| error.to_string());
            let previous_error = std::mem::replace(&mut *self.index_error.lock(), error.clone());
            if let (None, Some(error)) = (previous_error, error) {
                tracing::warn!(shard = %self.id, %error, "indexing is stalled; retrying");
            }
            self.read_cache.expire_entries();
            tokio::select! {
                () = self.index_demand.notified() => {}
                () = self.group.schedule().create_timer(INDEX_INTERVAL) => {}
            }
        }
    }

    /// Indexes the entries that are applied now, and follows the state's purges.
    async fn update_index(&self) -> Result<(), Box<dyn std::error::Error + Send + Sync>> {
        // These appends are applied, so `index_allocation` covers them after this update.
        let _allocations = std::mem::take(&mut *self.append_allocations.lock());
        let (end_index, log_start, first_retained_index) = self.group.read_state(|state| {
            (state.applied_index + 1, state.get_log_start(), state.first_retained_index)
        });
        self.group.purge_before(first_retained_index);
        let mut index = self.index.write().await;
        if let Some(end_index) = self.group.take_truncation_index() {
            index.truncate(end_index)?;
        }
        index.purge(log_start, first_retained_index);
        index.skip_to(first_retained_index);
        let mut first_index = index.next_index();
        self.publish_progress(&index);
        drop(index);

        let mut write_result = Ok(());
        while first_index < end_index {
            let entries = match self.group.read_entries(first_index..end_index, READ_BYTES).await {
                // The state will apply the purge before the next update.
                Err(ReadError::Purged { .. }) => break,
                result => result?,
            };
            let exclusions = self.group.read_state(|state| {
                let get_exclusion = |index| state.exclusions.get(&index).copied();
                let exclusions = entries.iter().map(|entry| get_exclusion(entry.index));
                // A purge removes exclusions, so they may be incomplete for these entries.
                (state.first_retained_index <= first_index).then(|| exclusions.collect::<Vec<_>>())
            });
            let mut index = self.index.clone().write_owned().await;
            let Some(exclusions) = exclusions.filter(|_| index.next_index() == first_index) else {
                break;
            };
            if entries.is_empty() {
                break;
            }
            for (entry, exclusion) in entries.iter().zip(exclusions) {
                if entry.command.is_empty() {
                    self.losses.lock().add_entry(entry.index);
                    index.skip_to(entry.index + 1);
                } else {
                    index.add_entry(entry.index, &entry.command, exclusion)?;
                }
            }
            first_index = index.next_index();
            self.publish_progress(&index);
            // Without disk space the tail stays in memory, and remains readable.
            if write_result.is_ok() && index.is_tail_full(self.get_span_limits()) {
                let index = index.downgrade();
                let result = tokio::task::spawn_blocking(move || index.write_tail()).await?;
                let mut index = self.index.write().await;
                write_result = result.map(|span| index.replace_tail(span));
                self.publish_progress(&index);
            }
        }
        Ok(write_result?)
    }

    /// Counts the applied entries that the index lacks, beyond its usual lag.
    pub fn count_index_backlog(&self) -> u64 {
        let (first_index, end_index) =
            self.group.read_state(|state| (state.first_retained_index, state.applied_index + 1));
        let next_index = self.index_progress.borrow().next_index.max(first_index);
        end_index.saturating_sub(next_index + MAX_INDEX_LAG)
    }

    fn publish_progress(&self, index: &Index) {
        let progress = IndexProgress { next_index: index.next_index(), closed: index.closed() };
        self.index_progress.send_replace(progress);
        self.index_allocation.lock().resize(index.estimate_unwritten_bytes());
    }

    fn get_span_limits(&self) -> SpanLimits {
        let retention_step =
            self.storage.retention_bytes.as_u64() / u64::from(RETENTION_STEP_COUNT);
        SpanLimits {
            row_count: MAX_SPAN_ROW_COUNT,
            entry_bytes: MAX_SPAN_ENTRY_BYTES.min(retention_step),
            duration: get_retention_step(&self.storage).min(self.storage.tier_after),
        }
    }

    /// Waits up to [`INDEX_WAIT`] for `condition`, and returns whether it holds.
    pub async fn wait_for_index(&self, condition: impl Fn(&IndexProgress) -> bool) -> bool {
        let mut progress = self.index_progress.subscribe();
        timeout(INDEX_WAIT, progress.wait_for(condition)).await.is_ok()
    }

    /// Waits until the index covers the entry at `applied_index`.
    pub async fn catch_up_index(&self, applied_index: u64) -> Result<(), Status> {
        self.index_demand.notify_one();
        if applied_index == 0 || self.wait_for_index(|found| found.next_index > applied_index).await
        {
            return Ok(());
        }
        Err(Status::Unavailable(match &*self.index_error.lock() {
            Some(error) => format!("the shard's index is stalled: {error}"),
            None => "the shard's index is catching up".into(),
        }))
    }

    /// Runs `query` on a blocking thread. It may read only timestamps after `log_start`, which
    /// the caller took from the leader's state. A damaged index is rebuilt in the background.
    pub async fn query_index<T: Send + 'static>(
        &self,
        log_start: Timestamp,
        query: impl FnOnce(&Index) -> Result<T, SpanError> + Send + 'static,
    ) -> Result<T, Status> {
        let index = self.index.clone().read_owned().await;
        // The index drops what is tiered, so its answer could lack records and commits.
        if self.group.read_state(|state| state.catalog.through) > log_start {
            return Err(Status::Unavailable("a span was tiered during the request".into()));
        }
        let (current_start, first_index) =
            self.group.read_state(|state| (state.get_log_start(), state.first_retained_index));
        let (rebuild_after, reason) = if index.covers(log_start, first_index) {
            match tokio::task::spawn_blocking(move || query(&index)).await {
                Ok(Ok(value)) => return Ok(value),
                Ok(Err(error)) => (error.after, error.to_string()),
                Err(error) => return Err(Status::Unavailable(error.to_string())),
            }
        } else if index.covers(current_start, first_index) {
            return Err(Status::Unavailable("retention advanced during the request".into()));
        } else {
            drop(index);
            (Timestamp(0), "the oldest index file is missing".into())
        };
        tracing::warn!(shard = %self.id, reason, "rebuilding the index from the log");
        let mut index = self.index.write().await;
        index.rewind(rebuild_after);
        self.publish_progress(&index);
        self.index_demand.notify_one();
        Err(Status::Unavailable(reason))
    }
}
