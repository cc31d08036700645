//! Lets the snapshot node stop writing the change log without ending it.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;

use super::SnapshotStore;
use crate::replication::Lsn;

/// By a database's name, the applied position and the error of the last statement that its follower has failed at.
pub(in crate::store) type StatementFailures = Arc<Mutex<BTreeMap<Option<String>, (Lsn, String)>>>;

impl SnapshotStore {
    /// Leaves the change log to the writer of the next epoch, because this one has failed for `reason`. Nothing
    /// is sealed or becomes durable from now on. It has no effect on a store without an uploader.
    pub fn abandon_change_log(&self, reason: impl std::fmt::Display) {
        if let Some(sender) = &self.abandonment {
            sender.send_modify(|first| _ = first.get_or_insert_with(|| reason.to_string()));
        }
    }

    /// Records the applied position and the error at which the follower of `database_name` has failed, and
    /// returns the previous ones of this process.
    pub fn replace_statement_failure(
        &self,
        database_name: Option<String>,
        failure: (Lsn, String),
    ) -> Option<(Lsn, String)> {
        self.statement_failures.lock().insert(database_name, failure)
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
