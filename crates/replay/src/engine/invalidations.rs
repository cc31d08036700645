//! The writes by which the candidate invalidates the Redis keys that it alone maintains. It does no I/O.
//!
//! Each engine has its own copy of Redis, so it lacks the writes of other partitions, other generations and its
//! partition's earlier owners. Each commit therefore has its partition's invalidations, by which any engine can tell an
//! outdated copy from a candidate that omits an invalidation. See `journal/own-version.md`.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use shadowtee_capture::{CaptureId, TableSchema, Timestamp};
use shadowtee_masking::Key;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::keys::StoreKey;

/// A commit's invalidations are stored as the attachment of this capture.
pub(super) const INVALIDATIONS_ID: CaptureId = CaptureId([u8::MAX - 1; 16]);
const FORMAT_VERSION: u8 = 1;
/// They take about 4 MiB of a commit.
const MAX_BATCH_LENGTH: usize = 1 << 17;
/// Beyond this many, an index loses the older half.
const MAX_INDEX_LENGTH: usize = 1 << 20;
/// A partition counts as waiting for this long after a request has polled the log.
const POLL_VALIDITY: Duration = Duration::from_millis(500);

/// A Bloom filter of tables.
pub(super) type TableMask = u64;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Invalidation {
    pub key_hash: u64,
    /// When production answered its request.
    pub end: Timestamp,
    /// When production received it.
    pub start: Timestamp,
    /// It invalidates only a value that derives from one of these tables.
    pub tables: TableMask,
}

/// A version of a key that the candidate has read in place of rows.
#[derive(Clone, Debug)]
pub(super) struct CachedKey {
    pub key: StoreKey,
    /// When production received the request that wrote it, and when it answered.
    pub written: [Timestamp; 2],
}

#[derive(Default, Serialize, Deserialize)]
struct Batch {
    invalidations: Vec<Invalidation>,
    /// It lacks some whose requests ended through this time.
    incomplete_through: Timestamp,
}

/// What one partition has not committed yet.
#[derive(Default)]
pub(crate) struct PendingInvalidations {
    batch: RefCell<Batch>,
    polled_at: Cell<Option<Instant>>,
}

/// The invalidations of a run that one host knows.
#[derive(Default)]
pub(crate) struct InvalidationIndex {
    invalidations: BTreeSet<Invalidation>,
    incomplete_through: Timestamp,
}

pub(super) fn hash_key((store_index, key): &StoreKey) -> u64 {
    xxh3_64_with_seed(&key.name, (*store_index as u64) << 8 | u64::from(key.database_index))
}

pub(super) fn build_table_mask<'a>(tables: impl Iterator<Item = &'a TableSchema>) -> TableMask {
    tables.fold(0, |mask, table| mask | 1 << (xxh3_64(table.name.as_bytes()) % 64))
}

impl PendingInvalidations {
    pub(super) fn add_invalidation(&self, invalidation: Invalidation) {
        let batch = &mut *self.batch.borrow_mut();
        match batch.invalidations.len() < MAX_BATCH_LENGTH {
            true => batch.invalidations.push(invalidation),
            false => batch.incomplete_through = batch.incomplete_through.max(invalidation.end),
        }
    }

    /// Returns the attachment for the next commit, if there is any invalidation.
    pub fn take_attachment(&self, key: &Key) -> Option<(CaptureId, Vec<u8>)> {
        let batch = Some(self.batch.take()).filter(|it| !it.invalidations.is_empty())?;
        let bytes = postcard::to_stdvec(&(FORMAT_VERSION, batch)).expect("a Vec takes every write");
        Some((INVALIDATIONS_ID, key.encrypt_bytes(bytes)))
    }

    pub(super) fn record_poll(&self) {
        self.polled_at.set(Some(Instant::now()));
    }

    /// Whether a request waits for another partition's commit.
    pub(super) fn is_awaited(&self) -> bool {
        self.polled_at.get().is_some_and(|time| time.elapsed() < POLL_VALIDITY)
    }
}

impl InvalidationIndex {
    pub(super) fn add_invalidation(&mut self, invalidation: Invalidation) {
        self.invalidations.insert(invalidation);
        if self.invalidations.len() > MAX_INDEX_LENGTH {
            let mut ends = Vec::from_iter(self.invalidations.iter().map(|it| it.end));
            let median = *ends.select_nth_unstable(MAX_INDEX_LENGTH / 2).1;
            self.invalidations.retain(|it| it.end > median);
            self.record_loss(median);
        }
    }

    /// `bytes` are a result of [`PendingInvalidations::take_attachment`].
    pub(super) fn add_attachment(&mut self, key: &Key, bytes: Vec<u8>) {
        let decode =
            |bytes: Vec<u8>| postcard::from_bytes(bytes.strip_prefix(&[FORMAT_VERSION])?).ok();
        let Some(Batch { invalidations, incomplete_through }) =
            key.decrypt_bytes(bytes).and_then(decode)
        else {
            return self.record_loss(Timestamp::MAX);
        };
        self.record_loss(incomplete_through);
        invalidations.into_iter().for_each(|it| self.add_invalidation(it));
    }

    /// Records that it may lack the invalidations whose requests ended through `time`.
    pub(super) fn record_loss(&mut self, time: Timestamp) {
        self.incomplete_through = self.incomplete_through.max(time);
    }

    /// Whether it may lack an invalidation of `cached`, although it has read every commit.
    pub(super) fn may_lack_invalidation(&self, cached: &CachedKey) -> bool {
        self.incomplete_through > cached.written[0]
    }

    /// Whether a request may have invalidated `cached`, which derives from `tables`, before `time`.
    pub(super) fn is_invalidated(
        &self,
        cached: &CachedKey,
        tables: TableMask,
        time: Timestamp,
    ) -> bool {
        let (key_hash, [start, end]) = (hash_key(&cached.key), cached.written);
        let later =
            self.invalidations.range(Invalidation { key_hash, end: start, ..Default::default() }..);
        later.take_while(|it| it.key_hash == key_hash).any(|it| {
            it.start < time
                && it.end != end
                && (it.tables == TableMask::MAX || it.tables & tables != 0)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_key(name: &'static str) -> StoreKey {
        (0, shadowtee_redis::Key { database_index: 0, name: name.into() })
    }

    fn build_invalidation(
        name: &'static str,
        [start, end]: [u64; 2],
        tables: TableMask,
    ) -> Invalidation {
        Invalidation {
            key_hash: hash_key(&build_key(name)),
            start: Timestamp(start),
            end: Timestamp(end),
            tables,
        }
    }

    #[test]
    fn only_a_write_between_the_fill_and_the_read_invalidates_a_key() {
        let cached = CachedKey { key: build_key("price"), written: [20, 30].map(Timestamp) };
        for (name, times, tables, expected) in [
            ("price", [40, 45], TableMask::MAX, true),
            ("price", [15, 25], TableMask::MAX, true),
            ("price", [49, 60], 0b01, true),
            ("price", [40, 45], 0b10, false),
            ("price", [10, 19], TableMask::MAX, false),
            ("price", [18, 30], TableMask::MAX, false),
            ("price", [50, 60], TableMask::MAX, false),
            ("stock", [40, 45], TableMask::MAX, false),
        ] {
            let (key, pending) = (Key::from_bytes([7; 32]), PendingInvalidations::default());
            pending.add_invalidation(build_invalidation(name, times, tables));
            let mut index = InvalidationIndex::default();
            index.add_attachment(&key, pending.take_attachment(&key).unwrap().1);
            assert_eq!(
                index.is_invalidated(&cached, 0b01, Timestamp(50)),
                expected,
                "{name} {times:?}"
            );
            assert!(
                !index.may_lack_invalidation(&cached) && pending.take_attachment(&key).is_none()
            );
        }
    }

    #[test]
    fn an_invalidation_beyond_a_limit_is_known_to_be_lost() {
        let (key, pending) = (Key::from_bytes([7; 32]), PendingInvalidations::default());
        let [mut from_batch, mut full] = <[InvalidationIndex; 2]>::default();
        let build = |time: usize| build_invalidation("stock", [time as u64; 2], 1);
        (1..=MAX_BATCH_LENGTH + 1).for_each(|time| pending.add_invalidation(build(time)));
        from_batch.add_attachment(&key, pending.take_attachment(&key).unwrap().1);
        (1..=MAX_INDEX_LENGTH + 1).for_each(|time| full.add_invalidation(build(time)));
        for (index, lost_time) in
            [(from_batch, MAX_BATCH_LENGTH + 1), (full, MAX_INDEX_LENGTH / 2 + 1)]
        {
            let results = [lost_time - 1, lost_time].map(|time| {
                let written = [Timestamp(time as u64); 2];
                index.may_lack_invalidation(&CachedKey { key: build_key("price"), written })
            });
            assert_eq!(results, [true, false]);
        }
    }
}
