//! Copies this machine's segments to the log's replicated files as they grow.
//!
//! The segment on disk is the queue, so an outage of the log does not stop the follower.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::time::Instant;

use shadowtee_log::{FILE_BLOCK_BYTES, FileClient, FileError, FileInfo, LogClient};
use tokio::sync::watch;

use super::reader::can_segment_grow;
use super::*;
use crate::run_blocking;
use crate::store::replicas::ReplicaName;

/// Each round costs an fsync on every replica, and workers trail production by seconds.
const UPLOAD_INTERVAL: Duration = Duration::from_millis(200);
/// How often the log is checked for segments that it has lost.
const LISTING_INTERVAL: Duration = Duration::from_secs(5);
/// A round uploads this many blocks of a segment at most, so that a backlog delays no other.
const ROUND_BLOCK_COUNT: usize = 8;

/// How far the change log is durable.
#[derive(Clone, Debug, Default)]
pub(in crate::store) struct UploadProgress {
    /// Every record that was published before this instant is on a majority of the replicas.
    durable_until: Option<Instant>,
    /// When the last round started and why it failed, if it did.
    failure: Option<(Instant, String)>,
    /// Whether another writer has sealed a segment of this machine. Nothing becomes durable from then on.
    is_fenced: bool,
    /// The generation whose log is being written here, if the log nodes have lost an earlier writer's part of it.
    gap_timestamp: Option<Timestamp>,
}

/// Makes the change log of one store durable. It needs the admin role, and the store's serving lock.
pub struct ChangeLogUploader {
    store: SnapshotStore,
    client: FileClient,
    uploads: BTreeMap<Segment, SegmentUpload>,
    progress: watch::Sender<UploadProgress>,
}

#[derive(Clone, Copy, Default)]
struct SegmentUpload {
    durable_length: u64,
    is_finished: bool,
}

impl SegmentUpload {
    /// Continues an earlier process's upload of the file with `info`.
    fn resume(info: FileInfo, is_finished: bool) -> Self {
        // Writes are sequential, so only the last block can have missed a majority.
        let last_offset = info.readable_length.saturating_sub(1);
        Self { durable_length: last_offset - last_offset % FILE_BLOCK_BYTES, is_finished }
    }
}

struct LocalSegment {
    length: u64,
    can_grow: bool,
}

impl SnapshotStore {
    /// Whether every record that was published before `instant` is durable. For a store without an
    /// uploader, there is nothing to wait for.
    pub fn is_change_log_durable(&self, instant: Instant) -> bool {
        let progress = self.upload_progress.as_ref();
        progress.is_none_or(|progress| progress.borrow().durable_until >= Some(instant))
    }

    /// Waits until every published record is durable, or until an attempt to upload them has failed.
    pub async fn flush_change_log(&self) -> Result<()> {
        let Some(mut progress) = self.upload_progress.clone() else { return Ok(()) };
        let now = Some(Instant::now());
        let result = progress.wait_for(|progress| {
            progress.durable_until.max(progress.failure.as_ref().map(|it| it.0)) >= now
        });
        let cause = match result.await {
            Ok(progress) => progress.failure.clone().map(|failure| failure.1),
            Err(_) => Some("the uploader has stopped".into()),
        };
        cause.map_or(Ok(()), |cause| Err(FileError::Unavailable(cause).into()))
    }

    /// Returns why the last upload failed, if nothing has become durable for `min_duration`.
    pub fn get_upload_problem(&self, min_duration: Duration) -> Option<String> {
        let progress = self.upload_progress.as_ref()?.borrow();
        let is_overdue = progress.durable_until.is_none_or(|it| it.elapsed() > min_duration);
        Some(progress.failure.clone().filter(|_| is_overdue)?.1)
    }

    /// Returns once another writer has taken over the change log.
    pub async fn wait_until_fenced(&self) {
        if let Some(mut progress) = self.upload_progress.clone()
            && progress.wait_for(|progress| progress.is_fenced).await.is_ok()
        {
            return;
        }
        std::future::pending().await
    }

    /// Whether readers of the generation at `timestamp` cannot reach the segment that this machine writes.
    pub fn has_change_log_gap(&self, timestamp: Timestamp) -> bool {
        let progress = self.upload_progress.as_ref();
        progress.is_some_and(|progress| progress.borrow().gap_timestamp == Some(timestamp))
    }

    /// Whether the newest segment that `log` has was written on another machine.
    pub async fn is_continued_elsewhere(&self, log: &LogClient) -> Result<bool> {
        let mut segments = list_replicated_segments(FileClient::new(log)).await?;
        segments.retain(|_, info| !info.state.is_deleted());
        let get_position = |segment: Segment| (segment.timestamp, segment.index);
        let own_position = self.list_segments()?.into_iter().map(get_position).max();
        Ok(segments.into_keys().map(get_position).max() > own_position)
    }

    /// Returns the segments that this machine has, of every database.
    pub fn list_segments(&self) -> Result<Vec<Segment>> {
        let paths = list_directory(&self.directory.join(CHANGES_DIRECTORY))?;
        Ok(paths.iter().filter_map(|path| Segment::parse(get_name(path))).collect())
    }

    /// Measures the segments that `is_selected`. If one names the next segment within its length, that
    /// one has a record within its own.
    fn measure_segments(
        &self,
        is_selected: impl Fn(&Segment) -> bool,
    ) -> Result<BTreeMap<Segment, LocalSegment>> {
        let measure = |path: &Path| {
            let file = File::open(path)?;
            let can_grow = can_segment_grow(&file, path)?;
            io::Result::Ok(LocalSegment { can_grow, length: file.metadata()?.len() })
        };
        loop {
            let (names, mut segments) = (self.list_segments()?, BTreeMap::new());
            for name in names.iter().filter(|it| is_selected(it)) {
                let path = self.directory.join(name.get_path());
                match measure(&path) {
                    Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                    result => {
                        _ = segments.insert(name.clone(), result.describe_path("read", &path)?)
                    }
                }
            }
            if self.list_segments()? == names {
                return Ok(segments);
            }
        }
    }
}

/// Returns the offset of the first torn or damaged record of the segment at `path`, or else its length.
fn measure_intact_records(path: &Path) -> io::Result<u64> {
    let (mut file, mut buffer, mut length) = (File::open(path)?, BytesMut::new(), 0);
    let mut chunk = vec![0; FILE_BLOCK_BYTES as usize];
    loop {
        match take_payload(&mut buffer) {
            Ok(Some(payload)) => length += (HEADER_BYTES + payload.len()) as u64,
            Ok(None) => match file.read(&mut chunk)? {
                0 => return Ok(length),
                byte_count => buffer.extend_from_slice(&chunk[..byte_count]),
            },
            Err(_) => return Ok(length),
        }
    }
}

async fn list_replicated_segments(client: FileClient) -> Result<BTreeMap<Segment, FileInfo>> {
    let files = client.list_files().await?.into_iter();
    let segments = files.filter_map(|(name, info)| match ReplicaName::parse(&name)? {
        ReplicaName::Segment(segment) => Some((segment, info)),
        ReplicaName::Snapshot(_) => None,
    });
    Ok(segments.collect())
}

impl ChangeLogUploader {
    /// Creates an uploader for the writer of `epoch`, whose progress `store` and its later clones report.
    pub fn attach(store: &mut SnapshotStore, log: &LogClient, epoch: u64) -> Self {
        let (progress, receiver) = watch::channel(UploadProgress::default());
        (store.upload_progress, store.epoch) = (Some(receiver), epoch);
        store.abandonment = Some(watch::Sender::default());
        let (store, client) = (store.clone(), FileClient::new(log));
        Self { store, client, uploads: BTreeMap::new(), progress }
    }

    /// Keeps this machine from continuing the segments that another writer has sealed, or of which its disk
    /// has an older copy than the log.
    pub async fn discard_stale_segments(&self) -> Result<()> {
        self.compare_segments().await.map(drop)
    }

    /// Like [`Self::discard_stale_segments`], and then uploads the intact records that a crashed writer has left only
    /// on this machine. Its readers may have them already, and after a restore of the log production may not. It
    /// seals nothing, and must succeed before a writer is opened.
    pub async fn upload_tails(&mut self) -> Result<()> {
        let segments = self.compare_segments().await?;
        let infos =
            BTreeMap::from_iter(segments.into_iter().map(|(segment, info, _)| (segment, info)));
        let local_segments = self.measure_segments(|_| true).await?;
        // A stopped follower continues from this machine's copy.
        if local_segments.values().any(|local| local.can_grow) {
            return Ok(());
        }
        // The newest is first, so that no reader follows a link to a segment that the log lacks.
        for (segment, local) in local_segments.into_iter().rev() {
            let info = infos.get(&segment).copied().unwrap_or_default();
            if info.state.is_sealed || info.state.is_deleted() || local.length <= info.state.length
            {
                continue;
            }
            let path = self.store.directory.join(segment.get_path());
            let measure = move || measure_intact_records(&path).describe_path("read", &path);
            let length = run_blocking(measure).await?;
            if length > info.state.length {
                self.uploads.insert(segment.clone(), SegmentUpload::resume(info, false));
                while !self.upload_blocks(&segment, length).await? {}
            }
        }
        Ok(())
    }

    /// Also returns each replicated segment, and whether this machine has nothing to add to it.
    async fn compare_segments(&self) -> Result<Vec<(Segment, FileInfo, bool)>> {
        let (local_segments, mut segments) = (self.measure_segments(|_| true).await?, Vec::new());
        for (segment, info) in list_replicated_segments(self.client.clone()).await? {
            let local_length = local_segments.get(&segment).map(|local| local.length);
            let is_finished = info.state.is_sealed
                || info.state.is_deleted()
                || local_length < Some(info.state.length);
            if is_finished && self.store.is_segment_paused(&segment) {
                self.store.for_database(segment.database.as_deref()).end_paused_changes()?;
            }
            // Its end could lead a reader to a segment that has never become durable.
            if info.state.is_sealed && local_length > Some(info.state.length) {
                self.store.remove_segments(|other| *other == segment)?;
            }
            segments.push((segment, info, is_finished));
        }
        Ok(segments)
    }

    /// Ends the segments that this machine has neither continued nor can complete. It must succeed before
    /// [`run_uploads`](Self::run_uploads).
    pub async fn recover_segments(&mut self) -> Result<()> {
        let mut segments = BTreeMap::new();
        for (segment, info, is_finished) in self.compare_segments().await? {
            segments.insert(segment.clone(), info);
            self.uploads.insert(segment, SegmentUpload::resume(info, is_finished));
        }
        self.seal_incomplete_segments(&segments).await
    }

    /// Seals those of `segments` whose writer has stopped and of which this machine has no complete copy.
    ///
    /// A writer has sealed its predecessors, so one that is open again was restored from a backup and lacks its
    /// end. It stays open, as the evidence of that gap, until the writer has moved to a new generation.
    async fn seal_incomplete_segments(&self, segments: &BTreeMap<Segment, FileInfo>) -> Result<()> {
        let local_segments = self.measure_segments(|_| true).await?;
        let is_incomplete = |segment: &Segment| {
            let state = segments.get(segment).copied().unwrap_or_default().state;
            let local_length = local_segments.get(segment).map(|local| local.length);
            !state.is_sealed && !state.is_deleted() && local_length < Some(state.length)
        };
        let mut gaps = BTreeSet::new();
        for (segment, _) in local_segments.iter().filter(|(_, local)| local.can_grow) {
            gaps.extend(
                (0..segment.index).map(|index| segment.with_index(index)).filter(is_incomplete),
            );
        }
        self.progress.send_modify(|it| it.gap_timestamp = gaps.last().map(|gap| gap.timestamp));
        for (segment, info) in segments {
            if self.uploads.get(segment).is_some_and(|upload| upload.is_finished)
                && is_incomplete(segment)
                && !gaps.contains(segment)
            {
                self.client.seal_file(&segment.format_replica_name(), info.state.length).await?;
            }
        }
        Ok(())
    }

    /// Fails once the log is abandoned, since a segment without a writer has then not ended.
    async fn measure_segments(
        &self,
        is_selected: impl Fn(&Segment) -> bool + Send + 'static,
    ) -> Result<BTreeMap<Segment, LocalSegment>> {
        let store = self.store.clone();
        let segments = run_blocking(move || store.measure_segments(is_selected)).await?;
        let reason = self.store.get_abandonment_reason();
        reason.map_or(Ok(segments), |reason| Err(FileError::Unavailable(reason).into()))
    }

    /// Never returns.
    pub async fn run_uploads(mut self) {
        loop {
            // In a task, since it waits for a replica that is paused.
            let (client, expected_uploads) = (self.client.clone(), self.uploads.clone());
            let listing = tokio::spawn(async move {
                tokio::time::sleep(LISTING_INTERVAL).await;
                list_replicated_segments(client).await
            });
            while !listing.is_finished() {
                self.run_round().await;
            }
            if let Ok(segments) = listing.await.expect("a listing does not panic") {
                self.rewind_lost_uploads(&expected_uploads, &segments);
                // The next listing repeats it.
                _ = self.seal_incomplete_segments(&segments).await;
            }
        }
    }

    /// Repeats what `segments` lack of `expected_uploads`, as after a restore of the log.
    fn rewind_lost_uploads(
        &mut self,
        expected_uploads: &BTreeMap<Segment, SegmentUpload>,
        segments: &BTreeMap<Segment, FileInfo>,
    ) {
        for (segment, expected) in expected_uploads {
            let info = segments.get(segment).copied().unwrap_or_default();
            if !self.store.directory.join(segment.get_path()).exists() {
                if !segments.contains_key(segment) || info.state.is_deleted() {
                    self.uploads.remove(segment);
                }
            } else if !info.state.is_deleted() && info.readable_length < expected.durable_length {
                let upload =
                    SegmentUpload { durable_length: info.readable_length, is_finished: false };
                self.uploads.insert(segment.clone(), upload);
            }
        }
    }

    async fn run_round(&mut self) {
        let started_at = Instant::now();
        let result = self.upload_segments().await;
        self.progress.send_modify(|progress| {
            progress.failure = result.as_ref().err().map(|error| (started_at, error.to_string()));
            if let (Ok(true), false) = (&result, progress.is_fenced) {
                progress.durable_until = Some(started_at);
            }
        });
        if !matches!(result, Ok(false)) {
            tokio::time::sleep_until((started_at + UPLOAD_INTERVAL).into()).await;
        }
    }

    /// Returns whether everything that the segments had at the call is durable.
    async fn upload_segments(&mut self) -> Result<bool> {
        let uploads = self.uploads.clone();
        let is_unfinished = move |it: &Segment| uploads.get(it).is_none_or(|it| !it.is_finished);
        let segments = self.measure_segments(is_unfinished).await?;
        let mut is_complete = true;
        // The newest is first, so that no reader follows a link to a segment that the log lacks.
        for (segment, local) in segments.into_iter().rev() {
            let name = segment.format_replica_name();
            let final_length = match self.upload_blocks(&segment, local.length).await {
                Ok(is_uploaded) => {
                    is_complete &= is_uploaded;
                    (is_uploaded && !local.can_grow).then_some(local.length)
                }
                Err(DatabaseError::Replicas(error @ FileError::Closed(_))) => {
                    self.check_fence(&name).await?;
                    tracing::warn!("{}", to_error(&segment, error));
                    // This fails the writer, if there is one.
                    self.store.remove_segments(|other| *other == segment)?;
                    Some(0)
                }
                Err(error) => return Err(error),
            };
            if let Some(length) = final_length {
                self.client.seal_file(&name, length).await?;
                self.uploads.entry(segment).or_default().is_finished = true;
            }
        }
        Ok(is_complete)
    }

    /// Fails if another writer has sealed the file `name`.
    async fn check_fence(&self, name: &str) -> Result<()> {
        match self.client.read_chunk(name, u64::MAX, 0).await {
            Ok(chunk) if chunk.state.is_sealed => {
                self.progress.send_modify(|progress| progress.is_fenced = true);
                Err(FileError::Closed(name.into()).into())
            }
            Ok(_) | Err(FileError::Missing(_)) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    /// Returns whether the first `length` bytes of `segment` are durable.
    async fn upload_blocks(&mut self, segment: &Segment, length: u64) -> Result<bool> {
        let name = &segment.format_replica_name();
        let durable_length = &mut self.uploads.entry(segment.clone()).or_default().durable_length;
        for _ in 0..ROUND_BLOCK_COUNT {
            if *durable_length >= length {
                break;
            }
            let index = *durable_length / FILE_BLOCK_BYTES;
            let (start, end) =
                (index * FILE_BLOCK_BYTES, length.min((index + 1) * FILE_BLOCK_BYTES));
            let path = self.store.directory.join(segment.get_path());
            let content = run_blocking(move || {
                let mut content = vec![0; (end - start) as usize];
                let result = File::open(&path).and_then(|it| it.read_exact_at(&mut content, start));
                result.describe_path("read", &path).map(|()| Bytes::from(content))
            });
            let written_length = (*durable_length - start) as usize;
            self.client.write_block(name, index, content.await?, written_length).await?;
            *durable_length = end;
        }
        Ok(*durable_length >= length)
    }
}
