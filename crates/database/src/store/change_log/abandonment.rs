//! Lets the snapshot node stop writing the change log without ending it.

use super::SnapshotStore;

impl SnapshotStore {
    /// Leaves the change log to the writer of the next epoch, because this one has failed for `reason`. Nothing
    /// is sealed or becomes durable from now on. It has no effect on a store without an uploader.
    pub fn abandon_change_log(&self, reason: impl std::fmt::Display) {
        if let Some(sender) = &self.abandonment {
            sender.send_modify(|first| _ = first.get_or_insert_with(|| reason.to_string()));
        }
    }

    /// Returns the first argument of [`abandon_change_log`](Self::abandon_change_log).
    pub fn get_abandonment_reason(&self) -> Option<String> {
        self.abandonment.as_ref()?.borrow().clone()
    }

    /// Returns once [`abandon_change_log`](Self::abandon_change_log) has had an effect.
    pub async fn wait_until_abandoned(&self) {
        match &self.abandonment {
            Some(sender) => _ = sender.subscribe().wait_for(Option::is_some).await,
            None => std::future::pending().await,
        }
    }
}
