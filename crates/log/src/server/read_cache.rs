//! The entries that ordered reads have just fetched from disk.
//!
//! An entry has half a second of one agent's records, of every slot. So each partition of the shard
//! needs it, and for several reads in a row.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use shadowtee_replication::LogEntry;
use tokio::sync::{Mutex, MutexGuard};
use tokio::time::Instant;

const MAX_CACHED_BYTES: usize = 64 << 20;
const LIFETIME: Duration = Duration::from_millis(1200);

#[derive(Default)]
pub(super) struct ReadCache(Mutex<CachedEntries>);

#[derive(Default)]
pub(super) struct CachedEntries {
    commands: BTreeMap<u64, Bytes>,
    /// The expiry time and the index of each command, oldest first.
    expiries: VecDeque<(Instant, u64)>,
    byte_count: usize,
}

impl ReadCache {
    /// Hold the guard while reading missing entries, so that the partitions which one tick wakes do
    /// not all read them.
    pub async fn lock(&self) -> MutexGuard<'_, CachedEntries> {
        self.0.lock().await
    }

    pub fn expire_entries(&self) {
        if let Ok(mut entries) = self.0.try_lock() {
            entries.evict();
        }
    }
}

impl CachedEntries {
    /// Returns the cached entries from `first_index` on, up to the first absent one or `last_index`.
    pub fn get_run(&self, first_index: u64, last_index: u64) -> Vec<LogEntry> {
        (self.commands.range(first_index..=last_index).zip(first_index..))
            .take_while(|((index, _), expected_index)| *index == expected_index)
            .map(|((&index, command), _)| LogEntry { index, command: command.clone() })
            .collect()
    }

    /// Returns the end of the absent entries that start at `first_index`, at most `last_index`.
    pub fn find_last_absent(&self, first_index: u64, last_index: u64) -> u64 {
        let next_cached = self.commands.range(first_index..=last_index).next();
        next_cached.map_or(last_index, |(index, _)| index - 1)
    }

    /// Adds `entries`, which must be absent.
    pub fn insert(&mut self, entries: &[LogEntry]) {
        let expires_at = Instant::now() + LIFETIME;
        for LogEntry { index, command } in entries {
            self.commands.insert(*index, command.clone());
            self.expiries.push_back((expires_at, *index));
            self.byte_count += command.len();
        }
        self.evict();
    }

    fn evict(&mut self) {
        let now = Instant::now();
        while let Some((_, index)) = self
            .expiries
            .pop_front_if(|(time, _)| *time <= now || self.byte_count > MAX_CACHED_BYTES)
        {
            self.byte_count -= self.commands.remove(&index).map_or(0, |command| command.len());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn returns_consecutive_entries_until_they_expire_or_are_displaced() {
        let build_entry = |index, length| LogEntry { index, command: vec![0; length].into() };
        let mut cache = CachedEntries::default();
        let entries = [3, 4, 7].map(|index| build_entry(index, 10));
        cache.insert(&entries);
        assert_eq!(cache.get_run(3, 9), entries[..2]);
        assert_eq!((cache.get_run(5, 9), cache.find_last_absent(5, 9)), (vec![], 6));
        cache.insert(&[build_entry(8, MAX_CACHED_BYTES - 10)]);
        assert_eq!([4, 7].map(|index| cache.get_run(index, 9).len()), [0, 2]);
        tokio::time::advance(LIFETIME).await;
        cache.evict();
        assert!(cache.commands.is_empty() && cache.byte_count == 0);
    }
}
