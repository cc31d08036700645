//! The chunks of unfinished copies, which the background thread takes back when slow exchanges
//! would otherwise fill the ring for all others.
//!
//! Between two calls, a copy *parks* its chain here. Whoever clears the entry's token owns the chain.

use std::cmp::Reverse;
use std::num::NonZeroU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::Duration;

use super::ring::{Chain, Ring};
use crate::read_monotonic_clock;

/// The share of the ring that parked chains may keep.
const MAX_PARKED_RATIO: f64 = 0.75;
/// A younger copy is never evicted.
const MIN_EVICTION_AGE: Duration = Duration::from_millis(500);

#[derive(Default)]
struct Entry {
    /// Identifies the copy whose chain is parked, or is 0. Storing it publishes the other fields.
    token: AtomicU64,
    started_at: AtomicU64,
    last_chunk: AtomicU32,
    chunk_count: AtomicU32,
}

impl Entry {
    #[inline]
    fn clear_token(&self, token: u64) -> bool {
        self.token.compare_exchange(token, 0, Acquire, Relaxed).is_ok()
    }
}

pub(super) struct OpenCopies {
    /// Indexed by the first chunk of a chain.
    entries: Box<[Entry]>,
    /// No later entry has ever been used. The pool is a stack, so this is the ring's peak usage.
    max_index: AtomicU32,
}

impl OpenCopies {
    pub fn new(chunk_count: u32) -> Self {
        let entries = (0..chunk_count).map(|_| Entry::default()).collect();
        Self { entries, max_index: AtomicU32::new(0) }
    }

    /// Gives up `chain` until [`OpenCopies::unpark_chain`]. No other copy may ever have `token`.
    #[inline]
    pub fn park_chain(&self, chain: &Chain, token: NonZeroU64, started_at: u64) {
        let Some(entry) = self.entries.get(chain.first as usize) else { return };
        if chain.first > self.max_index.load(Relaxed) {
            self.max_index.fetch_max(chain.first, Relaxed);
        }
        entry.started_at.store(started_at, Relaxed);
        entry.last_chunk.store(chain.last, Relaxed);
        entry.chunk_count.store(chain.chunk_count, Relaxed);
        entry.token.store(token.get(), Release);
    }

    /// Takes `chain` back. Returns false if it was evicted, and its chunks belong to others.
    #[inline]
    pub fn unpark_chain(&self, chain: &Chain, token: NonZeroU64) -> bool {
        self.entries.get(chain.first as usize).is_none_or(|entry| entry.clear_token(token.get()))
    }

    /// Frees the largest slow copies while parked chains exceed `MAX_PARKED_RATIO` of the ring.
    ///
    /// Evicting the oldest would let no copy finish once all exchanges are slow.
    pub fn evict_copies(&self, ring: &Ring) {
        let used_entries = &self.entries[..=self.max_index.load(Relaxed) as usize];
        let list_parked = || {
            let tokens =
                used_entries.iter().zip(0..).map(|(it, index)| (it, index, it.token.load(Acquire)));
            tokens.filter(|&(_, _, token)| token != 0)
        };
        let count_chunks = |entry: &Entry| u64::from(entry.chunk_count.load(Relaxed));
        let parked_count: u64 = list_parked().map(|(entry, ..)| count_chunks(entry)).sum();
        let max_count = (self.entries.len() as f64 * MAX_PARKED_RATIO) as u64;
        let Some(mut excess_count) = parked_count.checked_sub(max_count) else { return };
        let max_started_at =
            read_monotonic_clock().0.saturating_sub(MIN_EVICTION_AGE.as_nanos() as u64);
        let is_slow = |entry: &Entry| entry.started_at.load(Relaxed) <= max_started_at;
        let mut candidates: Vec<_> = list_parked().filter(|(entry, ..)| is_slow(entry)).collect();
        candidates.sort_by_cached_key(|(entry, ..)| Reverse(count_chunks(entry)));
        for (entry, first_chunk, token) in candidates {
            if excess_count > 0 && entry.clear_token(token) {
                excess_count = excess_count.saturating_sub(count_chunks(entry));
                ring.push_chunks(first_chunk, entry.last_chunk.load(Relaxed));
            }
        }
    }
}
