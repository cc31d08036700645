//! The sessions of the requests that the tee dropped, so that their later requests are not blamed on
//! the candidate. It is separate from the ring, because a full ring is one cause of drops.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};

use shadowtee_capture::{MonotonicTime, SessionHash};

const CAPACITY: u64 = 16_384;

/// A request that the tee dropped.
#[derive(Clone, Copy)]
pub struct DroppedRequest {
    /// The request's session.
    pub session: SessionHash,
    /// When the request head arrived.
    pub started_at: MonotonicTime,
}

#[repr(C)]
struct Entry {
    /// The entry's position plus 1. Storing it publishes the entry.
    sequence: AtomicU64,
    started_at: AtomicU64,
    session: [AtomicU64; 2],
}

/// A queue in shared memory, from any thread of the tee to the agent.
#[repr(C, align(64))]
pub(crate) struct DropQueue {
    /// The next position to reserve.
    pub tail: AtomicU64,
    /// The tee may reuse the entries before this position.
    pub released_position: AtomicU64,
    /// The dropped requests that have no entry, because the queue was full or the session unknown.
    pub untraced_count: AtomicU64,
    entries: [Entry; CAPACITY as usize],
}

impl DropQueue {
    pub fn push(&self, request: DroppedRequest) {
        let limit = self.released_position.load(Acquire).saturating_add(CAPACITY);
        let reserve = |tail: u64| (tail < limit).then(|| tail + 1);
        let Ok(position) = self.tail.fetch_update(AcqRel, Acquire, reserve) else {
            return self.count_untraced();
        };
        let entry = &self.entries[(position % CAPACITY) as usize];
        entry.started_at.store(request.started_at.0, Relaxed);
        entry.session[0].store(request.session.0 as u64, Relaxed);
        entry.session[1].store((request.session.0 >> 64) as u64, Relaxed);
        entry.sequence.store(position + 1, Release);
    }

    /// Whether an entry that is no drop may be pushed. Three quarters of the queue are reserved for drops.
    pub fn has_spare_capacity(&self) -> bool {
        self.tail.load(Relaxed) < self.released_position.load(Relaxed).saturating_add(CAPACITY / 4)
    }

    pub fn count_untraced(&self) {
        self.untraced_count.fetch_add(1, AcqRel);
    }

    /// Returns the entry at `position`, if it is published.
    pub fn get(&self, position: u64) -> Option<DroppedRequest> {
        let entry = &self.entries[(position % CAPACITY) as usize];
        (entry.sequence.load(Acquire) == position + 1).then(|| {
            let [low, high] = entry.session.each_ref().map(|word| u128::from(word.load(Relaxed)));
            let started_at = MonotonicTime(entry.started_at.load(Relaxed));
            DroppedRequest { session: SessionHash(high << 64 | low), started_at }
        })
    }
}
