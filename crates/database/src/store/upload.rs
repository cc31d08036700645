//! Creates and deletes the [durable copies](super::replicas) of snapshots.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use shadowtee_capture::Timestamp;
use shadowtee_cluster::Generation;
use shadowtee_log::{FILE_BLOCK_BYTES, FileClient, FileError, FileInfo, LogClient};
use shadowtee_overlay::PathContext;

use super::change_log::Segment;
use super::removal::RemovalPlan;
use super::replicas::ReplicaName;
use super::{MANIFEST_FILE, Snapshot, SnapshotStore};
use crate::error::Result;
use crate::run_blocking;

const CONCURRENT_BLOCK_COUNT: usize = 4;
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// An upload without progress for this long belongs to a process that has ended.
const ABANDONED_UPLOAD_AGE: Duration = Duration::from_mins(10);

/// Stores snapshots in the log, and deletes them and their change logs there. It needs the admin role.
pub struct SnapshotUploader {
    client: FileClient,
    /// The length of each incomplete upload without a generation, and since when it has had it.
    unlisted_uploads: BTreeMap<String, (u64, Instant)>,
    /// Whether this machine's copy was intact, for each snapshot that the log was found to lack.
    verifications: BTreeMap<String, bool>,
}

/// The content of a snapshot's replicated file.
struct SnapshotLayout {
    snapshot: Snapshot,
    /// The manifest's length, and the manifest.
    header: Vec<u8>,
    /// The start of each file, and the end of the last.
    offsets: Vec<u64>,
}

impl SnapshotLayout {
    fn read(snapshot: Snapshot) -> Result<Self> {
        let path = snapshot.directory().join(MANIFEST_FILE);
        let manifest = std::fs::read(&path).describe_path("read", &path)?;
        let header = [&(manifest.len() as u64).to_be_bytes()[..], &manifest].concat();
        let offsets = snapshot.manifest().list_file_offsets(header.len() as u64);
        Ok(Self { snapshot, header, offsets })
    }

    fn get_length(&self) -> u64 {
        self.offsets[self.offsets.len() - 1]
    }

    fn read_block(&self, index: u64) -> Result<Bytes> {
        let start = index * FILE_BLOCK_BYTES;
        let end = self.get_length().min(start + FILE_BLOCK_BYTES);
        let header = self.header.iter().skip(start as usize).take((end - start) as usize);
        let mut content = Vec::from_iter(header.copied());
        content.resize((end - start) as usize, 0);
        let first_index = self.offsets[1..].partition_point(|&file_end| file_end <= start);
        let files = self.snapshot.manifest().files.iter().zip(&self.offsets).skip(first_index);
        for (file, &file_start) in files.take_while(|&(_, &file_start)| file_start < end) {
            let (part_start, part_end) = (file_start.max(start), end.min(file_start + file.size));
            let part = &mut content[(part_start - start) as usize..(part_end - start) as usize];
            let path = self.snapshot.get_data_directory().join(&file.path);
            File::open(&path)
                .and_then(|file| file.read_exact_at(part, part_start - file_start))
                .describe_path("read", &path)?;
        }
        Ok(content.into())
    }
}

/// Repeats `call` for as long as the log is unavailable, since a snapshot may have taken hours.
pub(super) async fn retry_while_unavailable<T, F>(call: impl Fn() -> F) -> Result<T>
where
    F: Future<Output = Result<T, FileError>>,
{
    let mut has_failed = false;
    loop {
        match call().await {
            Err(FileError::Unavailable(_)) if has_failed => {}
            Err(FileError::Unavailable(cause)) => {
                tracing::warn!("waiting for the log's replicated files: {cause}");
            }
            result => return Ok(result?),
        }
        has_failed = true;
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}

fn select_live_segments(files: BTreeMap<String, FileInfo>) -> impl Iterator<Item = Segment> {
    files.into_iter().filter_map(|(name, info)| match ReplicaName::parse(&name)? {
        ReplicaName::Segment(segment) if !info.state.is_deleted() => Some(segment),
        _ => None,
    })
}

impl SnapshotUploader {
    /// Creates an uploader for `log`. It connects on demand.
    pub fn new(log: &LogClient) -> Self {
        let (unlisted_uploads, verifications) = Default::default();
        Self { client: FileClient::new(log), unlisted_uploads, verifications }
    }

    /// Returns once a majority of the replicas has `snapshot` on disk.
    pub async fn upload_snapshot(&self, snapshot: &Snapshot) -> Result<()> {
        self.upload_from(snapshot.clone(), 0).await
    }

    async fn upload_from(&self, snapshot: Snapshot, start: u64) -> Result<()> {
        let name = &ReplicaName::Snapshot(snapshot.manifest().description.timestamp).to_string();
        let layout = &Arc::new(run_blocking(|| SnapshotLayout::read(snapshot)).await?);
        let upload_block = |index| async move {
            let layout = layout.clone();
            let content = run_blocking(move || layout.read_block(index)).await?;
            retry_while_unavailable(|| self.client.write_block(name, index, content.clone(), 0))
                .await
        };
        let indexes = start / FILE_BLOCK_BYTES..layout.get_length().div_ceil(FILE_BLOCK_BYTES);
        let indexes = stream::iter(indexes).map(Ok);
        indexes.try_for_each_concurrent(CONCURRENT_BLOCK_COUNT, upload_block).await?;
        retry_while_unavailable(|| self.client.seal_file(name, layout.get_length())).await
    }

    /// Uploads those of `generations` that `store` has and the log lacks, as after an upgrade from a
    /// release without these copies, or a restore of the log.
    pub async fn upload_missing_snapshots(
        &mut self,
        store: &SnapshotStore,
        generations: &[Generation],
    ) -> Result<()> {
        // An unavailable log says nothing about the copies, and has a problem of its own in `status`.
        let Ok(files) = self.client.list_files().await else { return Ok(()) };
        for generation in generations.iter().rev() {
            let name = ReplicaName::Snapshot(generation.timestamp).to_string();
            let info = files.get(&name).copied().unwrap_or_default();
            let is_complete = info.state.is_sealed && info.readable_length == info.state.length;
            let verification = self.verifications.get(&name).copied();
            if is_complete || info.state.is_deleted() || verification == Some(false) {
                continue;
            }
            let Some(directory) = store.find_directory(generation) else { continue };
            let result = run_blocking(move || {
                let snapshot = Snapshot::open(&directory)?;
                verification.map_or_else(|| snapshot.verify(), |_| Ok(())).map(|()| snapshot)
            });
            let result = result.await;
            self.verifications.insert(name, result.is_ok());
            match result {
                Ok(snapshot) => {
                    self.upload_from(snapshot, info.readable_length).await?;
                    tracing::info!("stored generation {} in the log", generation.id);
                }
                Err(error) => tracing::warn!("cannot store generation {}: {error}", generation.id),
            }
        }
        Ok(())
    }

    /// Deletes the copy of a snapshot that will not be registered.
    pub async fn remove_snapshot(&self, generation: &Generation) -> Result<()> {
        Ok(self
            .client
            .delete_file(&ReplicaName::Snapshot(generation.timestamp).to_string())
            .await?)
    }

    /// Returns the timestamps of the snapshots that the log has whole, whether or not a generation names them.
    pub async fn list_snapshot_timestamps(&self) -> Result<BTreeSet<Timestamp>> {
        let files = self.client.list_files().await?.into_iter();
        let files = files.filter(|(_, info)| info.state.is_sealed && !info.state.is_deleted());
        let timestamps = files.filter_map(|(name, _)| match ReplicaName::parse(&name)? {
            ReplicaName::Snapshot(timestamp) => Some(timestamp),
            ReplicaName::Segment(_) => None,
        });
        Ok(timestamps.collect())
    }

    /// Returns the segments that the log or `store` has.
    pub async fn list_all_segments(&self, store: &SnapshotStore) -> Result<BTreeSet<Segment>> {
        let segments = select_live_segments(self.client.list_files().await?);
        Ok(segments.chain(store.list_segments()?).collect())
    }

    /// Returns the segments that the log has, as soon as it is available.
    pub async fn wait_for_segments(&self) -> Result<Vec<Segment>> {
        let files = retry_while_unavailable(|| self.client.list_files()).await?;
        Ok(select_live_segments(files).collect())
    }

    /// Like [`SnapshotStore::remove_segments_at`], for the log's copies.
    pub async fn remove_segments_at(&self, timestamps: &BTreeSet<Timestamp>) -> Result<()> {
        for (name, _) in self.client.list_files().await? {
            if matches!(ReplicaName::parse(&name), Some(ReplicaName::Segment(it)) if timestamps.contains(&it.timestamp))
            {
                self.client.delete_file(&name).await?;
            }
        }
        Ok(())
    }

    /// Like [`SnapshotStore::remove_generations`], for the log's copies. Repeated calls also delete the
    /// uploads that were abandoned.
    pub async fn remove_generations(
        &mut self,
        removed: &[Generation],
        remaining: &[Generation],
    ) -> Result<()> {
        let plan = RemovalPlan::new(removed, remaining);
        // An outage of the log stops every upload, so it resets their ages.
        let previous_uploads = std::mem::take(&mut self.unlisted_uploads);
        for (name, info) in self.client.list_files().await? {
            let is_removed = match ReplicaName::parse(&name).filter(|_| !info.state.is_deleted()) {
                None => false,
                Some(ReplicaName::Segment(segment)) => plan.removes_segment(segment.timestamp),
                Some(ReplicaName::Snapshot(timestamp))
                    if info.state.is_sealed
                        || remaining.iter().any(|it| it.timestamp == timestamp) =>
                {
                    plan.removes_snapshot(timestamp)
                }
                Some(ReplicaName::Snapshot(timestamp)) => {
                    let length = info.state.length;
                    let previous = previous_uploads.get(&name).filter(|upload| upload.0 == length);
                    let upload = previous.copied().unwrap_or((length, Instant::now()));
                    self.unlisted_uploads.insert(name.clone(), upload);
                    plan.removes_snapshot(timestamp) || upload.1.elapsed() > ABANDONED_UPLOAD_AGE
                }
            };
            if is_removed {
                self.client.delete_file(&name).await?;
            }
        }
        Ok(())
    }
}
