//! Finds the change log that a cut has started under a key or policy which was replaced before its generation existed.

use std::collections::{BTreeMap, BTreeSet};

use shadowtee_capture::{Fingerprint, Timestamp};
use shadowtee_cluster::Generation;
use shadowtee_database::{SnapshotStore, SnapshotUploader, run_blocking};

use super::state::State;
use crate::error::Result;

/// Deletes, from `store` and from the log of `uploader`, the segments of each fingerprint that is not `active`
/// and has no snapshot. Nothing could read or remove them. Their followers must have been discarded.
pub async fn remove_withdrawn_segments(
    store: &SnapshotStore,
    uploader: &SnapshotUploader,
    generations: &[Generation],
    active: Fingerprint,
) -> Result<()> {
    // Restored controllers can lack a generation that the log has.
    let snapshot_timestamps = uploader.list_snapshot_timestamps().await?;
    let (mut kept_fingerprints, mut fingerprints) = (vec![active], BTreeMap::new());
    kept_fingerprints.extend(generations.iter().map(|generation| generation.fingerprint));
    for segment in uploader.list_all_segments(store).await? {
        if generations.iter().all(|generation| generation.timestamp != segment.timestamp)
            && !fingerprints.contains_key(&segment.timestamp)
            && let Some(checkpoint) = store.read_first_checkpoint(&segment).await?
            && let Some(state) = State::from_checkpoint(&checkpoint)
        {
            fingerprints.insert(segment.timestamp, state.fingerprint);
        }
    }
    kept_fingerprints.extend(snapshot_timestamps.iter().filter_map(|it| fingerprints.get(it)));
    fingerprints.retain(|_, fingerprint| !kept_fingerprints.contains(fingerprint));
    let timestamps: BTreeSet<Timestamp> = fingerprints.into_keys().collect();
    let (store, own_timestamps) = (store.clone(), timestamps.clone());
    run_blocking(move || store.remove_segments_at(&own_timestamps)).await?;
    Ok(uploader.remove_segments_at(&timestamps).await?)
}
