//! One replica's durable state: its vote, its log segments and its checkpoint.

mod archive;
mod checkpoint;
mod commit_hint;
mod envelope;
mod marker;
mod origin;
mod recovery;
mod segment;
mod sole_copy;
mod tail;
mod writer;

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use crc_fast::{CrcAlgorithm, Digest};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot, watch};

use self::archive::Archive;
pub(crate) use self::checkpoint::Checkpoint;
use self::commit_hint::CommitHint;
use self::origin::{Origin, OriginFiles};
pub(crate) use self::segment::get_record_bytes;
use self::tail::Tail;
use self::writer::{DISK_FULL_RETRY_DELAY, Operation, Request};
use crate::GroupOptions;
use crate::disk::{Directory, Disk, File, is_out_of_space, run_job};
use crate::space::DiskSpace;
use crate::types::{Entry, LogId, Vote, get_end_index};

/// A replica accepts no entries while this much is waiting for its disk.
const MAX_UNWRITTEN_BYTES: usize = 64 << 20;

fn compute_checksum(parts: &[&[u8]]) -> u32 {
    let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
    parts.iter().for_each(|part| digest.update(part));
    digest.finalize() as u32
}

pub(crate) struct Store {
    pub disk: Arc<dyn Disk>,
    pub archive: Archive,
    pub tail: Mutex<Tail>,
    pub segment_bytes: u64,
    pub space: Arc<DiskSpace>,
    /// The last ID of each term among the intact entries that a corrupt or missing one separates from
    /// the log. Until [`Store::discard_detached_entries`], the end of the log is undecided.
    pub detached_ids: watch::Sender<Vec<LogId>>,
    /// The lowest end that the log has had since the user last asked.
    pub truncation_index: AtomicU64,
    pub commit_hint: CommitHint,
    /// Whether the marker showed at the start that the disk has everything that was acknowledged.
    pub is_current: bool,
    /// The last entry that this replica had synced, if recovery did not find the log intact through
    /// it. Such an entry was not torn by a crash. It is cleared once the replica has caught up.
    pub lost_id: Mutex<Option<LogId>>,
    node_id: u64,
    origin_files: OriginFiles,
    directory: Arc<dyn Directory>,
    checkpoint: Mutex<Checkpoint>,
    checkpoint_lock: tokio::sync::Mutex<()>,
    /// Read-locked by every running job.
    job_lock: Arc<tokio::sync::RwLock<()>>,
    retention_file: Arc<dyn File>,
    first_index: AtomicU64,
    /// Bounded by [`Store::has_backlog`], which the sources of entries check.
    requests: Mutex<Vec<Request>>,
    request_queued: Notify,
    is_stalled: AtomicBool,
    startup_corruption_count: u64,
}

impl Store {
    /// Recovers a store. Returns it, and the future that executes its writes.
    pub async fn open(
        disk: Arc<dyn Disk>,
        options: GroupOptions,
        node_id: u64,
    ) -> io::Result<(Arc<Self>, impl Future<Output = ()>)> {
        let job_disk = disk.clone();
        let writer =
            run_job(&*disk, move || recovery::recover_store(job_disk, &options, node_id)).await?;
        Ok((writer.store.clone(), writer.run()))
    }

    /// Runs `job`, which may block on I/O.
    pub async fn run_job<T: Send + 'static>(
        self: &Arc<Self>,
        job: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let (store, guard) = (self.clone(), self.job_lock.clone().read_owned().await);
        run_job(&*self.disk, move || {
            let _guard = guard;
            job(&store)
        })
        .await
    }

    /// Waits until no job or write is running, and lets no further job start.
    pub async fn close(&self) {
        self.flush().await;
        std::mem::forget(self.job_lock.write().await);
    }

    fn submit(&self, operation: Operation, on_durable: impl FnOnce() + Send + 'static) {
        self.requests.lock().push((operation, Box::new(on_durable)));
        self.request_queued.notify_one();
    }

    async fn execute(&self, operation: Operation) {
        let (sender, receiver) = oneshot::channel();
        self.submit(operation, move || {
            let _ = sender.send(());
        });
        if receiver.await.is_err() {
            // The writer has failed, and the node is aborting.
            std::future::pending::<()>().await;
        }
    }

    /// Makes `entries` readable at once, and calls `on_durable` after their fsync.
    pub fn append_entries(&self, entries: Vec<Entry>, on_durable: impl FnOnce() + Send + 'static) {
        if entries.is_empty() {
            return self.submit(Operation::Barrier, on_durable);
        }
        // Submitted under the lock, so that a barrier covers every entry that was seen in the tail.
        let mut tail = self.tail.lock();
        tail.push_entries(&entries);
        self.space.consume(entries.iter().map(get_record_bytes).sum::<usize>() as u64);
        self.submit(Operation::Append(entries), on_durable);
    }

    pub async fn save_vote(&self, vote: Vote) {
        self.execute(Operation::SaveVote(vote)).await;
        self.tail.lock().vote = vote;
    }

    pub async fn truncate_after(&self, last_id: Option<LogId>) {
        self.tail.lock().truncate_after(last_id);
        self.truncation_index.fetch_min(get_end_index(last_id), Ordering::Relaxed);
        self.execute(Operation::TruncateAfter(last_id)).await;
    }

    /// Extends the log with the detached entries that now follow it, and returns its end.
    pub async fn attach_entries(self: &Arc<Self>) -> u64 {
        let outline = self.tail.lock().outline.clone();
        let outline = self.run_job(|store| recovery::verify_entries(&store.archive, outline)).await;
        let end_index = outline.end_index();
        self.tail.lock().outline = outline;
        end_index
    }

    pub async fn discard_detached_entries(&self) {
        let last_id = self.tail.lock().outline.last_id;
        self.truncate_after(last_id).await;
        self.detached_ids.send_replace(Vec::new());
    }

    /// Returns the last ID of each term in the log and among the detached entries.
    pub fn list_term_ends(&self) -> Vec<LogId> {
        let detached_ids = self.detached_ids.borrow().clone();
        [self.tail.lock().outline.list_term_ends(), detached_ids].concat()
    }

    /// Whether the newest membership in the log has no other voter than this replica.
    pub fn is_sole_voter(&self) -> bool {
        (self.tail.lock().outline.membership())
            .is_some_and(|(_, it)| it.has_one_voter() && it.is_voter(self.node_id))
    }

    /// Whether this node has ever applied an entry of the group.
    pub fn has_formed(&self) -> bool {
        self.origin_files.get_origin().has_formed
    }

    pub fn get_incarnation(&self) -> Option<u64> {
        self.origin_files.get_origin().incarnation
    }

    /// Records that the group has formed, and its `incarnation` once that is known.
    pub async fn save_origin(self: &Arc<Self>, incarnation: Option<u64>) -> io::Result<()> {
        let incarnation = incarnation.or(self.get_incarnation());
        if self.origin_files.get_origin() == (Origin { has_formed: true, incarnation }) {
            return Ok(());
        }
        self.run_job(move |store| store.origin_files.save(incarnation)).await
    }

    /// Records that `id` is committed, unless the hint is already a later entry of this log.
    pub async fn save_commit_hint(self: &Arc<Self>, id: LogId) -> io::Result<()> {
        let is_in_log = |hint: LogId| self.tail.lock().outline.get_id(hint.index) == Some(hint);
        if self.commit_hint.get_id().is_some_and(|hint| hint >= id && is_in_log(hint)) {
            return Ok(());
        }
        self.run_job(move |store| store.commit_hint.save(id)).await
    }

    /// Waits until everything submitted so far is durable.
    pub async fn flush(&self) {
        self.execute(Operation::Barrier).await;
    }

    pub async fn seal_open_segment(&self) {
        self.execute(Operation::Seal).await;
    }

    /// Declares, once everything submitted so far is durable, that the disk is current.
    pub async fn enable_marker(&self) {
        self.execute(Operation::EnableMarker).await;
    }

    /// Reads about `max_bytes` from the start of `range`. The result is empty if this replica has no
    /// intact copy of the first entry.
    pub async fn read_entries(self: &Arc<Self>, range: Range<u64>, max_bytes: usize) -> Vec<Entry> {
        let entries = self.tail.lock().get_entries(&range, max_bytes);
        if !entries.is_empty() || range.is_empty() {
            return entries;
        }
        self.run_job(move |store| store.archive.read_entries(range, max_bytes)).await
    }

    pub fn get_checkpoint(&self) -> Checkpoint {
        self.checkpoint.lock().clone()
    }

    pub fn get_checkpoint_state_bytes(&self) -> usize {
        self.checkpoint.lock().state.len()
    }

    pub fn get_checkpoint_end_index(&self) -> u64 {
        self.checkpoint.lock().outline.end_index()
    }

    /// Stores `checkpoint`, unless a newer one exists. Waits for as long as the disk is full.
    pub async fn save_checkpoint(self: &Arc<Self>, checkpoint: Checkpoint) {
        let _guard = self.checkpoint_lock.lock().await;
        let last_id = checkpoint.outline.last_id;
        if last_id <= self.checkpoint.lock().outline.last_id {
            return;
        }
        // Entries below a checkpoint count as committed, so pending truncations must finish first.
        self.flush().await;
        loop {
            let copy = checkpoint.clone();
            match self.run_job(move |store| copy.write(&*store.directory)).await {
                Ok(()) => break,
                Err(error) if is_out_of_space(&error) => {
                    tokio::time::sleep(DISK_FULL_RETRY_DELAY).await;
                }
                Err(error) => {
                    self.disk.abort_node(&format!("cannot write a checkpoint: {error}"));
                    return std::future::pending().await;
                }
            }
        }
        if self.tail.lock().outline.last_id < last_id {
            // The checkpoint came from a peer. Sealing lets the gap be backfilled.
            self.seal_open_segment().await;
            self.execute(Operation::SkipTo(last_id)).await;
            let mut tail = self.tail.lock();
            if tail.outline.last_id < last_id {
                tail.outline = checkpoint.outline.clone();
            }
        }
        *self.checkpoint.lock() = checkpoint;
    }

    /// The first retained index.
    pub fn first_index(&self) -> u64 {
        self.first_index.load(Ordering::Relaxed)
    }

    /// Returns the end of the entries that neither Raft nor recovery needs any more.
    pub fn get_purgeable_end_index(&self) -> u64 {
        let released_end_index = get_end_index(self.tail.lock().released_id);
        released_end_index.min(self.get_checkpoint_end_index())
    }

    /// Deletes the whole segments before `index`, as far as they are purgeable.
    pub async fn purge_before(self: &Arc<Self>, index: u64) -> io::Result<()> {
        let index = self.archive.round_down_to_segment(index.min(self.get_purgeable_end_index()));
        if self.first_index.fetch_max(index, Ordering::Relaxed) >= index {
            return Ok(());
        }
        self.run_job(move |store| {
            let saved = envelope::write_value(&*store.retention_file, &index);
            let saved = saved.and_then(|()| store.retention_file.sync());
            store.archive.delete_before(index).and(saved)
        })
        .await
    }

    /// Deletes the purgeable entries without purging them, so that they are backfilled if this
    /// replica becomes a member again.
    pub async fn evict_segments(self: &Arc<Self>) -> io::Result<()> {
        let end_index = self.get_purgeable_end_index();
        if self.archive.list_segments().first().is_none_or(|range| range.start >= end_index) {
            return Ok(());
        }
        // This needs no disk space, unlike the cut.
        self.run_job(move |store| store.archive.delete_before(end_index)).await?;
        self.execute(Operation::CutBefore(end_index)).await;
        Ok(())
    }

    /// Returns the retained ranges that this replica lacks.
    pub fn list_gaps(&self) -> Vec<Range<u64>> {
        self.archive.list_gaps(self.first_index()..self.get_checkpoint_end_index())
    }

    pub async fn refresh_free_space(self: &Arc<Self>) {
        // Read before and after, because a write may complete or be admitted during the measurement.
        let get_unwritten_bytes =
            || self.tail.lock().unwritten_bytes as u64 + self.space.get_allocated_bytes();
        let earlier_bytes = get_unwritten_bytes();
        if let Ok((free_bytes, total_bytes)) =
            self.run_job(|store| store.directory.get_space()).await
        {
            let unwritten_bytes = get_unwritten_bytes().max(earlier_bytes);
            self.space.update(free_bytes.saturating_sub(unwritten_bytes), total_bytes);
        }
    }

    /// Whether a write is waiting for disk space.
    pub fn is_stalled(&self) -> bool {
        self.is_stalled.load(Ordering::Relaxed)
    }

    /// Whether at most the reserved disk space is left.
    pub fn is_disk_full(&self) -> bool {
        self.is_stalled() || self.space.is_low()
    }

    pub fn has_backlog(&self) -> bool {
        self.tail.lock().unwritten_bytes > MAX_UNWRITTEN_BYTES
    }

    pub fn get_corruption_count(&self) -> u64 {
        self.startup_corruption_count + self.archive.get_damage_count()
    }
}
