//! Verdict counts over time, in a bounded number of buckets.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shadowtee_capture::Timestamp;

use crate::{VerdictCounts, VerdictKind};

const MAX_BUCKET_COUNT: usize = 256;
const NANOSECONDS_PER_SECOND: u64 = 1_000_000_000;

/// Verdict counts by capture time. Buckets double in width whenever there are more than 256.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timeline {
    /// A bucket is `2^width_exponent` seconds wide.
    width_exponent: u8,
    /// Counts by the Unix time, in seconds, at which the bucket starts.
    buckets: BTreeMap<u64, VerdictCounts>,
}

impl Timeline {
    /// Counts one verdict.
    pub fn add(&mut self, timestamp: Timestamp, kind: VerdictKind) {
        self.get_bucket(timestamp.0 / NANOSECONDS_PER_SECOND).add(kind);
        self.enforce_limit();
    }

    /// Adds every count of `other`.
    pub fn merge(&mut self, other: &Self) {
        if other.width_exponent > self.width_exponent {
            self.set_width_exponent(other.width_exponent);
        }
        self.add_buckets(&other.buckets);
        self.enforce_limit();
    }

    /// The width of each bucket.
    pub fn bucket_width(&self) -> Duration {
        Duration::from_secs(1 << self.width_exponent)
    }

    /// Iterates over the start and counts of each bucket that is not empty, in order.
    pub fn iter(&self) -> impl Iterator<Item = (Timestamp, VerdictCounts)> {
        self.buckets
            .iter()
            .map(|(&seconds, &counts)| (Timestamp(0) + Duration::from_secs(seconds), counts))
    }

    fn get_bucket(&mut self, seconds: u64) -> &mut VerdictCounts {
        self.buckets.entry(seconds >> self.width_exponent << self.width_exponent).or_default()
    }

    fn add_buckets(&mut self, buckets: &BTreeMap<u64, VerdictCounts>) {
        for (&seconds, counts) in buckets {
            self.get_bucket(seconds).merge(counts);
        }
    }

    fn set_width_exponent(&mut self, width_exponent: u8) {
        self.width_exponent = width_exponent;
        let narrow_buckets = std::mem::take(&mut self.buckets);
        self.add_buckets(&narrow_buckets);
    }

    fn enforce_limit(&mut self) {
        while self.buckets.len() > MAX_BUCKET_COUNT {
            self.set_width_exponent(self.width_exponent + 1);
        }
    }
}
