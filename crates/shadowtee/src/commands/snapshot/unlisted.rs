//! The generations on this machine that restored or recreated controllers have lost.

use std::fs;
use std::path::Path;

use shadowtee_capture::{Fingerprint, GenerationId, Timestamp};
use shadowtee_cluster::{ControllerError, Generation};
use shadowtee_database::{Snapshot, SnapshotStore, SnapshotUploader, run_blocking};

use crate::commands::options::Admin;

/// Tells a generation that the catalog has lost from a snapshot that is about to be registered.
const MARKER_FILE_NAME: &str = "registered";
/// Marks a snapshot that this machine has cut, before its upload. The marker above overrides it.
const PENDING_FILE_NAME: &str = "pending";

/// Records that the snapshot of `generation` is about to be uploaded and registered.
pub fn mark_pending(generation: &Generation) {
    if let Err(error) = fs::write(generation.directory.join(PENDING_FILE_NAME), "") {
        tracing::warn!(%error, "cannot mark {} as pending", generation.directory.display());
    }
}

/// Deletes, from the log and then from `store`, the snapshots whose registration was interrupted and whose
/// fingerprint is not `active`. It completes the marker of each one that is among `generations`.
pub async fn remove_withdrawn_snapshots(
    store: &SnapshotStore,
    uploader: &SnapshotUploader,
    generations: &[Generation],
    active: Fingerprint,
) -> anyhow::Result<()> {
    let entries = fs::read_dir(store.directory()).into_iter().flatten().flatten();
    let paths = entries.map(|entry| entry.path()).filter(|path| {
        path.join(PENDING_FILE_NAME).exists() && !path.join(MARKER_FILE_NAME).exists()
    });
    for snapshot in Vec::from_iter(paths.flat_map(|path| Snapshot::open(&path))) {
        let own = snapshot.to_generation(None);
        if let Some(listed) = generations.iter().find(|it| it.timestamp == own.timestamp) {
            mark_registered(&Generation { id: listed.id, ..own });
        } else if own.fingerprint != active {
            uploader.remove_snapshot(&own).await?;
            let store = store.clone();
            run_blocking(move || store.remove_snapshot(&own)).await?;
        }
    }
    Ok(())
}

/// Records that the controllers have registered `generation`, and under which ID.
pub fn mark_registered(generation: &Generation) {
    if let Err(error) =
        fs::write(generation.directory.join(MARKER_FILE_NAME), generation.id.to_string())
    {
        tracing::warn!(%error, "cannot mark {} as registered", generation.directory.display());
    }
}

/// Returns an ID that is at least that of each generation before `timestamp`. Restored controllers have lost the
/// newest ones, which workers may still use.
pub async fn find_last_id(
    admin: &Admin,
    store: &SnapshotStore,
    timestamp: Timestamp,
) -> Result<GenerationId, ControllerError> {
    let (listed, removed, status) = tokio::try_join!(
        admin.controller.list_generations(),
        admin.controller.list_removed_generations(),
        admin.controller.get_status()
    )?;
    let known = listed.iter().chain(&removed);
    let (last_id, last_timestamp) =
        (known.clone().map(|it| it.id.0).max(), known.map(|it| it.timestamp).max());
    // Each generation was in the log before it got the next ID.
    let uploader = SnapshotUploader::new(&admin.log);
    let timestamps = uploader.list_snapshot_timestamps().await.unwrap_or_default();
    let lost_count = timestamps.range(..timestamp).filter(|&&it| Some(it) > last_timestamp).count();
    let counted_id = GenerationId(last_id.unwrap_or(0) + lost_count as u64);
    // The log may be restored too. The markers of earlier releases are empty.
    let partitions = status.workers.iter().flat_map(|worker| &worker.heartbeat.partitions);
    let used_ids = partitions.flat_map(|partition| partition.generations.clone());
    let entries = fs::read_dir(store.directory()).into_iter().flatten().flatten();
    let markers = entries.flat_map(|it| fs::read_to_string(it.path().join(MARKER_FILE_NAME)));
    Ok(markers.flat_map(|text| text.parse()).chain(used_ids).fold(counted_id, Ord::max))
}

fn read_registered_generation(directory: &Path) -> Option<Generation> {
    fs::metadata(directory.join(MARKER_FILE_NAME)).ok()?;
    let generation = Snapshot::open(directory).ok()?.to_generation(None);
    // The controllers never count this far. It is exact as a JSON number.
    let microseconds = generation.timestamp.0 / 1000;
    Some(Generation { id: GenerationId(microseconds), ..generation })
}

/// The generations of the controllers' catalog, and those that only this machine still knows.
pub struct Inventory {
    pub listed: Vec<Generation>,
    pub unlisted: Vec<Generation>,
}

impl Inventory {
    pub async fn read(admin: &Admin) -> anyhow::Result<Self> {
        // Before the catalog, which so has every generation that was marked and not lost.
        let entries = fs::read_dir(SnapshotStore::new(&admin.config).directory());
        let paths = entries.into_iter().flatten().flatten().map(|entry| entry.path());
        let mut unlisted = Vec::from_iter(paths.filter_map(|it| read_registered_generation(&it)));
        let listed = admin.controller.list_generations().await?;
        if !unlisted.is_empty() {
            let removed = admin.controller.list_removed_generations().await?;
            unlisted.retain(|own| {
                listed.iter().chain(&removed).all(|it| it.timestamp != own.timestamp)
            });
            unlisted.sort_by_key(|generation| generation.timestamp);
        }
        Ok(Self { listed, unlisted })
    }

    /// Deletes the unlisted generation `id` from the log, and then from this machine.
    pub async fn remove_unlisted(self, admin: &Admin, id: GenerationId) -> anyhow::Result<()> {
        let generations = self.listed.into_iter().chain(self.unlisted);
        let (removed, remaining): (Vec<_>, Vec<_>) = generations.partition(|it| it.id == id);
        SnapshotUploader::new(&admin.log).remove_generations(&removed, &remaining).await?;
        let store = SnapshotStore::new(&admin.config);
        Ok(run_blocking(move || store.remove_generations(&removed, &remaining)).await?)
    }
}
