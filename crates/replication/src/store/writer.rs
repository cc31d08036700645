//! Executes a replica's writes in order, with one fsync for all appends that are waiting.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use super::Store;
use super::envelope::{SyncedValue, write_value};
use super::marker::{Marker, Position};
use super::segment::{SegmentBuilder, get_record_bytes};
use crate::disk::{File, is_out_of_space, run_job};
use crate::types::{Entry, LogId, Vote, get_end_index};

pub(super) const DISK_FULL_RETRY_DELAY: Duration = Duration::from_millis(200);

/// The most that one fsync covers, which bounds the latency of the first append in a batch.
const MAX_BATCH_BYTES: usize = 8 << 20;

pub(super) enum Operation {
    Append(Vec<Entry>),
    SaveVote(Vote),
    TruncateAfter(Option<LogId>),
    /// Seals the open segment, so that it can be repaired or deleted.
    Seal,
    /// Deletes every record before this index.
    CutBefore(u64),
    /// Notes that a durable checkpoint covers the log up to this entry.
    SkipTo(Option<LogId>),
    EnableMarker,
    Barrier,
}

/// An operation and what to call once it and all earlier ones are durable.
pub(super) type Request = (Operation, Box<dyn FnOnce() + Send>);

pub(super) struct Writer {
    pub store: Arc<Store>,
    pub open_segment: Option<SegmentBuilder>,
    pub vote_file: Arc<dyn File>,
    pub marker: Marker,
    /// The end index of the synced entries, if this replica is the only voter.
    pub acknowledged_end: SyncedValue<Option<u64>>,
    /// The last synced entry, if the group has other voters.
    pub synced_id: SyncedValue<Option<LogId>>,
    pub position: Position,
    pub backlog: VecDeque<Request>,
}

impl Writer {
    pub async fn run(mut self) {
        let store = self.store.clone();
        loop {
            if self.backlog.is_empty() {
                store.request_queued.notified().await;
            }
            let result;
            (self, result) = run_job(&*store.disk, move || {
                let result = self.execute_requests();
                (self, result)
            })
            .await;
            let is_stalled = result.as_ref().is_err_and(is_out_of_space);
            if store.is_stalled.swap(is_stalled, Ordering::Relaxed) != is_stalled {
                tracing::warn!(is_disk_full = is_stalled, "the disk's state changed");
            }
            match result {
                Ok(()) => {}
                Err(_) if is_stalled => tokio::time::sleep(DISK_FULL_RETRY_DELAY).await,
                Err(error) => return store.disk.abort_node(&format!("a write failed: {error}")),
            }
        }
    }

    /// Runs until no request is left. A request that fails stays in the backlog.
    fn execute_requests(&mut self) -> io::Result<()> {
        loop {
            self.backlog.extend(self.store.requests.lock().drain(..));
            let Some((operation, _)) = self.backlog.front() else { return Ok(()) };
            let mut request_count = 1;
            match *operation {
                Operation::Append(_) => request_count = self.append_batch()?,
                Operation::SaveVote(vote) => {
                    write_value(&*self.vote_file, &vote)?;
                    self.vote_file.sync()?;
                    self.position.term = vote.term;
                }
                Operation::TruncateAfter(last_id) => self.truncate_after(last_id)?,
                Operation::Seal => self.seal_open_segment()?,
                Operation::CutBefore(index) => {
                    self.seal_open_segment()?;
                    self.store.archive.cut_before(index)?;
                }
                Operation::SkipTo(id) => self.position.last_id = self.position.last_id.max(id),
                Operation::EnableMarker => {
                    *self.store.lost_id.lock() = None;
                    self.marker.enable(self.position);
                }
                Operation::Barrier => {}
            }
            self.publish_position()?;
            self.backlog.drain(..request_count).for_each(|(_, on_durable)| on_durable());
        }
    }

    /// Records `position` where recovery can compare it with the segments.
    fn publish_position(&mut self) -> io::Result<()> {
        self.marker.update(self.position);
        let is_sole_voter =
            self.store.is_sole_voter() && self.store.detached_ids.borrow().is_empty();
        let synced_id = self.position.last_id.max(*self.store.lost_id.lock());
        self.synced_id.update(synced_id.filter(|_| !is_sole_voter))?;
        self.acknowledged_end.update(is_sole_voter.then(|| get_end_index(self.position.last_id)))
    }

    /// Writes and syncs the appends at the front of the backlog, and returns how many they are.
    fn append_batch(&mut self) -> io::Result<usize> {
        let (mut entries, mut batch_bytes, mut request_count) = (Vec::<Entry>::new(), 0, 0);
        for (operation, _) in &self.backlog {
            let Operation::Append(appended) = operation else { break };
            let is_consecutive =
                entries.last().is_none_or(|last| last.id.index + 1 == appended[0].id.index);
            if batch_bytes >= MAX_BATCH_BYTES || !is_consecutive {
                break;
            }
            batch_bytes += appended.iter().map(get_record_bytes).sum::<usize>();
            entries.extend_from_slice(appended);
            request_count += 1;
        }
        let first_index = entries[0].id.index;
        if self.open_segment.as_ref().is_some_and(|segment| {
            segment.range().end != first_index || segment.length() >= self.store.segment_bytes
        }) {
            self.seal_open_segment()?;
        }
        let segment = match &mut self.open_segment {
            Some(segment) => segment,
            absent => absent.insert(self.store.archive.create_open_segment(first_index)?),
        };
        segment.append_entries(&entries)?;
        segment.file.sync()?;
        self.store.archive.publish_open_segment(segment);
        self.position.last_id = entries.last().map(|entry| entry.id);
        self.store.tail.lock().mark_written(segment.range().end, batch_bytes);
        Ok(request_count)
    }

    fn seal_open_segment(&mut self) -> io::Result<()> {
        if let Some(segment) = &self.open_segment {
            self.store.archive.seal_segment(segment)?;
        }
        self.open_segment = None;
        Ok(())
    }

    fn truncate_after(&mut self, last_id: Option<LogId>) -> io::Result<()> {
        self.position.last_id = last_id;
        self.publish_position()?;
        let end_index = get_end_index(last_id);
        let archive = &self.store.archive;
        let get_stored_end = || archive.list_segments().last().map_or(0, |range| range.end);
        let is_cut = archive.round_down_to_segment(end_index) < end_index;
        // The archive is half changed after an error, so no error may look retryable.
        self.open_segment =
            archive.truncate(end_index, self.open_segment.take()).map_err(io::Error::other)?;
        if is_cut && get_stored_end() != end_index {
            return Err(io::Error::other(format!("an entry before index {end_index} is corrupt")));
        }
        Ok(())
    }
}
