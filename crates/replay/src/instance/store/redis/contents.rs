//! What a copy holds, as far as its writes have been read: the snapshot and the changes to it.
//!
//! It keeps the keys that have expired, because the clock can go back to a time when they existed.

use std::ops::RangeInclusive;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use shadowtee_redis::{Entry, Key, RedisError, SnapshotFile};

/// A key's entry, or `None` if it does not exist.
pub(super) type KeyState = Option<Arc<Entry>>;
type Listed = Result<(Key, KeyState), RedisError>;

#[derive(Clone)]
pub(super) struct Contents {
    file: Arc<SnapshotFile>,
    pub changes: HashMap<Key, KeyState>,
    /// The databases in which no key of the file is left.
    flushed_indexes: HashSet<u8>,
}

impl Contents {
    pub fn new(file: SnapshotFile) -> Self {
        Self { file: file.into(), changes: HashMap::default(), flushed_indexes: HashSet::default() }
    }

    pub fn get_state(&self, key: &Key) -> Result<KeyState, RedisError> {
        match self.changes.get(key) {
            Some(state) => Ok(state.clone()),
            None if self.flushed_indexes.contains(&key.database_index) => Ok(None),
            None => Ok(self.file.read_entry(key)?.map(Arc::new)),
        }
    }

    /// Empties the databases with these `indexes`.
    pub fn flush_databases(&mut self, indexes: RangeInclusive<u8>) {
        self.changes.retain(|key, _| !indexes.contains(&key.database_index));
        self.flushed_indexes.extend(indexes);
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
        let is_replaced = |key: &Key| {
            self.changes.contains_key(key) || self.flushed_indexes.contains(&key.database_index)
        };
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
