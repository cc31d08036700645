//! The tee's terms of the ledger.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{AcqRel, Acquire};

use serde::{Deserialize, Serialize};
use shadowtee_capture::{DropCounts, DropReason, IneligibleReason};

use crate::Direction;
use crate::memory::Segment;

/// Fixed, so that a new reason does not change the layout.
const MAX_REASON_COUNT: usize = 62;
const _: () = assert!(DropReason::ALL.len() <= MAX_REASON_COUNT);
const _: () = assert!(IneligibleReason::ALL.len() <= MAX_REASON_COUNT);

/// Cumulative counts since a tee started.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TeeCounters {
    /// Users' requests.
    pub inbound: TrafficCounters,
    /// Outbound calls.
    pub calls: TrafficCounters,
}

/// Cumulative counts for one [`Direction`]. `copied - read - dropped` are in flight.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrafficCounters {
    /// Eligible exchanges, including those that were dropped.
    pub copied: u64,
    /// Captures that the reader yielded, up to its cursor. Zero in [`Tee::read_counters`].
    ///
    /// [`Tee::read_counters`]: crate::Tee::read_counters
    pub read: u64,
    /// Eligible exchanges that the reader will never yield.
    pub dropped: DropCounts,
    /// Exchanges that were not eligible. A reason with a count of zero is absent.
    pub ineligible: BTreeMap<IneligibleReason, u64>,
}

impl TeeCounters {
    pub(crate) fn load(segment: &Segment) -> Self {
        let load = |direction: Direction| segment.header().counters[direction as usize].load();
        Self { inbound: load(Direction::Inbound), calls: load(Direction::Outbound) }
    }
}

/// The counters of one direction in shared memory.
///
/// An exchange increments `admitted` before it is dropped or published, so one that a crash
/// interrupts remains as the difference.
#[repr(C, align(64))]
pub(crate) struct SharedCounters {
    /// Eligible exchanges, except those dropped as `NoLease`.
    admitted: AtomicU64,
    dropped: [AtomicU64; MAX_REASON_COUNT],
    ineligible: [AtomicU64; MAX_REASON_COUNT],
}

impl SharedCounters {
    /// Counts an exchange as copied, unless `limit` exchanges have been admitted.
    #[inline]
    pub fn try_admit(&self, limit: u64) -> bool {
        self.admitted
            .fetch_update(AcqRel, Acquire, |count| (count < limit).then(|| count + 1))
            .is_ok()
    }

    /// Counts a drop. `NoLease` is for an exchange that was not admitted, and counts as a copy too.
    pub fn count_dropped(&self, reason: DropReason) {
        self.dropped[reason as usize].fetch_add(1, AcqRel);
    }

    pub fn count_ineligible(&self, reason: IneligibleReason) {
        self.ineligible[reason as usize].fetch_add(1, AcqRel);
    }

    fn load(&self) -> TrafficCounters {
        let mut counters = TrafficCounters::default();
        for (&reason, count) in DropReason::ALL.iter().zip(&self.dropped) {
            counters.dropped.add(reason, count.load(Acquire));
        }
        // Loaded after the drops, so that it includes every exchange that they count.
        counters.copied = self.admitted.load(Acquire) + counters.dropped.get(DropReason::NoLease);
        let counts = self.ineligible.iter().map(|count| count.load(Acquire));
        let pairs = IneligibleReason::ALL.iter().copied().zip(counts);
        counters.ineligible = pairs.filter(|&(_, count)| count > 0).collect();
        counters
    }
}
