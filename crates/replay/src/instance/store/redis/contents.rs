//! What a copy holds, as far as its writes have been read: the snapshot and the changes to it.
//!
//! It keeps the keys that have expired, because the clock can go back to a time when they existed.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use shadowtee_redis::{Entry, Key, RedisError, SnapshotFile};

/// A key's entry, or `None` if it does not exist.
pub type KeyState = Option<Arc<Entry>>;
type Listed = Result<(Key, KeyState), RedisError>;

#[derive(Clone)]
pub(super) struct Contents {
    file: Arc<SnapshotFile>,
    changes: HashMap<Key, KeyState>,
    /// Those of `changes` that expire.
    keys_by_expiry: ExpiryIndex,
    /// Those of `changes` that have fields which expire, under each such time.
    keys_by_field_expiry: ExpiryIndex,
}

#[derive(Clone, Default)]
struct ExpiryIndex(BTreeSet<(u64, Key)>);

impl ExpiryIndex {
    fn list_keys(&self, range: RangeInclusive<u64>) -> impl Iterator<Item = &Key> {
        let first = (*range.start(), Key { database_index: 0, name: Bytes::new() });
        self.0.range(first..).take_while(move |it| it.0 <= *range.end()).map(|it| &it.1)
    }
}

impl Contents {
    pub fn new(file: SnapshotFile) -> Self {
        let (keys_by_expiry, keys_by_field_expiry) = Default::default();
        Self {
            file: file.into(),
            changes: HashMap::default(),
            keys_by_expiry,
            keys_by_field_expiry,
        }
    }

    /// Changes `key`, and returns its previous state unless that was the snapshot's.
    pub fn set_state(&mut self, key: &Key, state: KeyState) -> Option<KeyState> {
        let old_slot = self.changes.insert(key.clone(), state.clone());
        let add_key = |time: &u64| (*time, key.clone());
        if let Some(Some(old)) = &old_slot {
            for item in old.expires_at_ms.iter().map(add_key) {
                self.keys_by_expiry.0.remove(&item);
            }
            for item in old.field_expiries.values().map(add_key) {
                self.keys_by_field_expiry.0.remove(&item);
            }
        }
        if let Some(new) = state {
            self.keys_by_expiry.0.extend(new.expires_at_ms.iter().map(add_key));
            self.keys_by_field_expiry.0.extend(new.field_expiries.values().map(add_key));
        }
        old_slot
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
        self.merge_entries(self.file.read_entries(), self.changes.keys())
    }

    /// Iterates over the entries whose `expires_at_ms` is in `range`, or that of a field in `field_range`.
    pub fn list_expiring_entries(
        &self,
        range: RangeInclusive<u64>,
        field_range: RangeInclusive<u64>,
    ) -> impl Iterator<Item = Listed> {
        let stored = self.file.read_expiring_entries(range.clone());
        let hashes = BTreeSet::from_iter(self.keys_by_field_expiry.list_keys(field_range));
        self.merge_entries(stored, self.keys_by_expiry.list_keys(range).chain(hashes))
    }

    fn merge_entries<'a>(
        &'a self,
        stored: impl Iterator<Item = Result<(Key, Entry), RedisError>>,
        changed_keys: impl Iterator<Item = &'a Key>,
    ) -> impl Iterator<Item = Listed> {
        let is_replaced = |key: &Key| self.changes.contains_key(key);
        let stored =
            stored.filter(move |result| !result.as_ref().is_ok_and(|found| is_replaced(&found.0)));
        let changed = changed_keys.map(|key| (key, &self.changes[key])).filter(|it| it.1.is_some());
        (stored.map(|result| result.map(|(key, entry)| (key, Some(entry.into())))))
            .chain(changed.map(|(key, state)| Ok((key.clone(), state.clone()))))
    }
}
