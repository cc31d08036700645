//! Makes a copy that publishes keyspace events expire keys on the virtual clock, each for the request that wrote it.
//!
//! The server's own expiry cycle runs in real time, and so in whichever execution is in progress. Keys that are
//! written again for an earlier time would also expire again.

use std::time::Duration;

use shadowtee_redis::Key;

use super::RedisStore;
use crate::instance::store::StoreError;

impl RedisStore {
    /// Lists the keys that the execution has written, with the first time at which each has expired. It is empty
    /// unless the copy publishes events.
    fn list_pending_expiries(&self) -> Vec<(u64, Key)> {
        if !self.server.has_keyspace_events() {
            return Vec::new();
        }
        self.use_tracker(|tracker, image| {
            let expiries = tracker.list_written_keys().filter_map(|key| {
                let entry = image.contents.get_state(key).ok()??;
                Some((entry.expires_at_ms? + 1, key.clone()))
            });
            expiries.filter(|expiry| expiry.0 > self.expired_until_ms.get()).collect()
        })
    }

    /// Returns the first of those times, on the monotonic clock.
    pub(super) fn find_expiry_deadline(&self) -> Option<Duration> {
        let time_ms = self.list_pending_expiries().into_iter().map(|expiry| expiry.0).min()?;
        let now = self.read_clocks();
        Some(now.monotonic + Duration::from_millis(time_ms).saturating_sub(now.wall))
    }

    /// Makes the server remove those keys that are due, and publish that.
    pub(super) async fn expire_due_keys(&self) -> Result<(), StoreError> {
        let (expiries, now_ms) = (self.list_pending_expiries(), self.read_clock_ms());
        self.expired_until_ms.set(now_ms);
        let keys = Vec::from_iter(expiries.into_iter().filter(|it| it.0 <= now_ms).map(|it| it.1));
        if !keys.is_empty() {
            self.add_name(self.server.wait_for_clock(&self.sandbox).await)?;
            // A read removes a key that has expired.
            self.add_name(self.server.read_entries(&keys).await)?;
        }
        Ok(())
    }
}
