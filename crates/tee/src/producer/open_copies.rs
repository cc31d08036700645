//! The chunks of unfinished copies, which the background thread takes back when slow exchanges
//! would otherwise fill the ring for all others, and from streams that do not end.
//!
//! Between two calls, a copy *parks* its chain here. Whoever clears the entry's token owns the chain.

use std::cmp::Reverse;
use std::num::NonZeroU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU8, AtomicU32, AtomicU64};
use std::time::Duration;

use shadowtee_capture::{DropReason, MonotonicTime, SessionHash};

use super::ring::{Chain, Ring};
use crate::{Direction, DroppedRequest};

/// The share of the ring that parked chains may keep.
const MAX_PARKED_RATIO: f64 = 0.75;
/// A younger copy is never evicted.
const MIN_EVICTION_AGE: Duration = Duration::from_millis(500);
/// A gRPC, gRPC-Web or Connect call that is open for longer is not copied.
const MAX_STREAM_AGE: Duration = Duration::from_secs(30);

/// What is needed to count the drop of a call that may be a stream. Its owner may not run for hours, so
/// whoever evicts it counts it.
#[derive(Clone, Copy)]
pub(super) struct OpenStream {
    pub direction: Direction,
    /// The session that the drop leaves a gap in.
    pub session: Option<SessionHash>,
}

/// Returns why a stream that started at `started_at` is evicted at `now`.
pub(super) fn get_eviction_reason(started_at: u64, now: MonotonicTime) -> DropReason {
    match now.0.saturating_sub(started_at) >= MAX_STREAM_AGE.as_nanos() as u64 {
        true => DropReason::StreamTooLong,
        false => DropReason::RingFull,
    }
}

#[derive(Default)]
struct Entry {
    /// Identifies the copy whose chain is parked, or is 0. Storing it publishes the other fields.
    token: AtomicU64,
    started_at: AtomicU64,
    last_chunk: AtomicU32,
    chunk_count: AtomicU32,
    /// For an [`OpenStream`], its direction plus 1. Otherwise 0.
    stream_direction: AtomicU8,
    /// Its session, or 0.
    stream_session: [AtomicU64; 2],
}

impl Entry {
    #[inline]
    fn clear_token(&self, token: u64) -> bool {
        self.token.compare_exchange(token, 0, Acquire, Relaxed).is_ok()
    }

    /// Frees the chain that starts at `first_chunk`, unless its owner has taken it back. Returns the
    /// number of its chunks.
    fn evict_chain(&self, first_chunk: u32, token: u64, ring: &Ring, now: MonotonicTime) -> u64 {
        if !self.clear_token(token) {
            return 0;
        }
        let started_at = self.started_at.load(Relaxed);
        if let Some(direction) = self.stream_direction.load(Relaxed).checked_sub(1) {
            let header = ring.segment.header();
            let [low, high] = self.stream_session.each_ref().map(|it| u128::from(it.load(Relaxed)));
            if let hash @ 1.. = high << 64 | low {
                let (session, started_at) = (SessionHash(hash), MonotonicTime(started_at));
                header.drops.push(DroppedRequest { session, started_at });
            }
            header.counters[usize::from(direction)]
                .count_dropped(get_eviction_reason(started_at, now));
        }
        // Another copy may use this entry as soon as its chunk is free.
        let chunk_count = self.chunk_count.load(Relaxed);
        ring.push_chunks(first_chunk, self.last_chunk.load(Relaxed));
        chunk_count.into()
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
    pub fn park_chain(
        &self,
        chain: &Chain,
        token: NonZeroU64,
        started_at: u64,
        stream: Option<OpenStream>,
    ) {
        let Some(entry) = self.entries.get(chain.first as usize) else { return };
        if chain.first > self.max_index.load(Relaxed) {
            self.max_index.fetch_max(chain.first, Relaxed);
        }
        entry.started_at.store(started_at, Relaxed);
        entry.last_chunk.store(chain.last, Relaxed);
        entry.chunk_count.store(chain.chunk_count, Relaxed);
        entry.stream_direction.store(stream.map_or(0, |it| it.direction as u8 + 1), Relaxed);
        if let Some(OpenStream { session, .. }) = stream {
            let hash = session.map_or(0, |session| session.0);
            entry.stream_session[0].store(hash as u64, Relaxed);
            entry.stream_session[1].store((hash >> 64) as u64, Relaxed);
        }
        entry.token.store(token.get(), Release);
    }

    /// Takes `chain` back. Returns false if it was evicted, and its chunks belong to others.
    #[inline]
    pub fn unpark_chain(&self, chain: &Chain, token: NonZeroU64) -> bool {
        self.entries.get(chain.first as usize).is_none_or(|entry| entry.clear_token(token.get()))
    }

    /// Frees the streams that are older than `MAX_STREAM_AGE` at `now`, and then the largest slow copies
    /// while parked chains exceed `MAX_PARKED_RATIO` of the ring.
    ///
    /// Evicting the oldest would let no copy finish once all exchanges are slow.
    pub fn evict_copies(&self, ring: &Ring, now: MonotonicTime) {
        let used_entries = &self.entries[..=self.max_index.load(Relaxed) as usize];
        let list_parked = || {
            let tokens =
                used_entries.iter().zip(0..).map(|(it, index)| (it, index, it.token.load(Acquire)));
            tokens.filter(|&(_, _, token)| token != 0)
        };
        let count_chunks = |entry: &Entry| u64::from(entry.chunk_count.load(Relaxed));
        let mut parked_count = 0;
        for (entry, first_chunk, token) in list_parked() {
            let reason = get_eviction_reason(entry.started_at.load(Relaxed), now);
            if reason == DropReason::StreamTooLong && entry.stream_direction.load(Relaxed) != 0 {
                entry.evict_chain(first_chunk, token, ring, now);
            } else {
                parked_count += count_chunks(entry);
            }
        }
        let max_count = (self.entries.len() as f64 * MAX_PARKED_RATIO) as u64;
        let Some(mut excess_count) = parked_count.checked_sub(max_count) else { return };
        let max_started_at = now.0.saturating_sub(MIN_EVICTION_AGE.as_nanos() as u64);
        let is_slow = |entry: &Entry| entry.started_at.load(Relaxed) <= max_started_at;
        let mut candidates: Vec<_> = list_parked().filter(|(entry, ..)| is_slow(entry)).collect();
        candidates.sort_by_cached_key(|(entry, ..)| Reverse(count_chunks(entry)));
        for (entry, first_chunk, token) in candidates {
            if excess_count > 0 {
                let freed_count = entry.evict_chain(first_chunk, token, ring, now);
                excess_count = excess_count.saturating_sub(freed_count);
            }
        }
    }
}
