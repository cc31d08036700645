//! How long after production the requests of a run are replayed.

use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

/// Covers the latency of a request, and the extension of a re-signed token's validity.
const MARGIN_SECONDS: i64 = 180;

/// The least and the greatest delay so far, in seconds.
pub(crate) struct ReplayDelays {
    minimum: AtomicI64,
    maximum: AtomicI64,
}

impl Default for ReplayDelays {
    fn default() -> Self {
        Self { minimum: i64::MAX.into(), maximum: i64::MIN.into() }
    }
}

impl ReplayDelays {
    pub(crate) fn record(&self, delay_seconds: i64) {
        self.minimum.fetch_min(delay_seconds, Relaxed);
        self.maximum.fetch_max(delay_seconds, Relaxed);
    }

    /// Whether no delay explains why a side has the deadline `actual` where production, at
    /// `captured_at`, has `reference`. All three are Unix seconds.
    pub(crate) fn is_other_deadline(&self, captured_at: i64, reference: i64, actual: i64) -> bool {
        let (minimum, maximum) = (self.minimum.load(Relaxed), self.maximum.load(Relaxed));
        // A rounded time, such as the next delivery slot, does not move with the clock.
        let is_rounded = reference % 60 == 0 && actual % 60 == 0;
        minimum <= maximum
            && !is_rounded
            && (reference > captured_at + MARGIN_SECONDS
                || actual > captured_at + maximum + MARGIN_SECONDS)
            && !(minimum - MARGIN_SECONDS..=maximum + MARGIN_SECONDS)
                .contains(&(actual - reference))
    }
}
