//! Decides how much of a shard's two tiers has expired.

use shadowtee_capture::Timestamp;
use shadowtee_config::StorageConfig;

use crate::index::Index;
use crate::state::ShardState;

/// Returns the timestamp through which to purge, and the first entry that must stay.
pub(crate) fn find_expiry(
    state: &ShardState,
    index: &Index,
    storage: &StorageConfig,
    now: Timestamp,
) -> Option<(Timestamp, u64)> {
    let (cutoff, max_bytes) = (now - storage.retention_age, storage.retention_bytes.as_u64());
    let log_start = state.get_log_start();
    let span = index.find_expired_span(cutoff, max_bytes);
    if let Some(extent) = span.filter(|extent| extent.range.through > log_start) {
        return Some((extent.range.through, extent.resume_index));
    }
    // Spans that wait for the object store are on other disks, and must not displace its objects.
    let counted_after = match storage.object_store {
        Some(_) => log_start.max(now - storage.tier_after),
        None => log_start,
    };
    let max_object_bytes = max_bytes.saturating_sub(index.get_stored_bytes(counted_after));
    Some((state.catalog.find_expired_end(cutoff, max_object_bytes)?, state.first_retained_index))
}
