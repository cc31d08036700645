//! What a copy holds, as far as its writes have been read: the snapshot and the changes to it.
//!
//! It keeps the keys that have expired, because the clock can go back to a time when they existed.

use std::ops::RangeInclusive;
use std::sync::Arc;

use foldhash::HashMap;
use shadowtee_redis::{Entry, Key, RedisError, SnapshotFile};

/// A key's entry, or `None` if it does not exist.
pub type KeyState = Option<Arc<Entry>>;
type Listed = Result<(Key, KeyState), RedisError>;

#[derive(Clone)]
pub(super) struct Contents {
    file: Arc<SnapshotFile>,
    pub changes: HashMap<Key, KeyState>,
}

impl Contents {
    pub fn new(file: SnapshotFile) -> Self {
        Self { file: file.into(), changes: HashMap::default() }
    }

    pub fn get_state(&self, key: &Key) -> Result<KeyState, RedisError> {
        match self.changes.get(key) {
            Some(state) => Ok(state.clone()),
            None => self.read_stored_state(key),
        }
    }

    /// Returns the state of `key` in the snapshot.
    pub fn read_stored_state(&self, key: &Key) -> Result<KeyState, RedisError> {
        Ok(self.file.read_entry(key)?.map(Arc::new))
    }

    /// Iterates over all entries.
    pub fn list_entries(&self) -> impl Iterator<Item = Listed> {
        self.merge_entries(self.file.read_entries(), |_| true)
    }

    /// Iterates over the entries whose `expires_at_ms` is in `range`.
    pub fn list_expiring_entries(
        &self,
        range: RangeInclusive<u64>,
    ) -> impl Iterator<Item = Listed> {
        let stored = self.file.read_expiring_entries(range.clone());
        self.merge_entries(stored, move |entry| {
            entry.expires_at_ms.is_some_and(|time| range.contains(&time))
        })
    }

    fn merge_entries(
        &self,
        stored: impl Iterator<Item = Result<(Key, Entry), RedisError>>,
        is_selected: impl Fn(&Entry) -> bool,
    ) -> impl Iterator<Item = Listed> {
        let is_replaced = |key: &Key| self.changes.contains_key(key);
        let stored =
            stored.filter(move |result| !result.as_ref().is_ok_and(|found| is_replaced(&found.0)));
        let changed = self
            .changes
            .iter()
            .filter(move |(_, state)| state.as_deref().is_some_and(&is_selected));
        (stored.map(|result| result.map(|(key, entry)| (key, Some(entry.into())))))
            .chain(changed.map(|(key, state)| Ok((key.clone(), state.clone()))))
    }
}
