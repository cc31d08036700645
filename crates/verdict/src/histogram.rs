//! A mergeable latency histogram.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Each power of two has `2^PRECISION_BITS` buckets, so a bucket is at most 6.25% wide.
const PRECISION_BITS: u32 = 4;

/// Counts, sorted by the lower bound of their bucket in microseconds. It has at most 464 buckets.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct LatencyHistogram(Vec<(u32, u64)>);

/// Returns the width of the bucket that contains `microseconds`.
fn get_bucket_width(microseconds: u32) -> u32 {
    1 << microseconds.max(1).ilog2().saturating_sub(PRECISION_BITS)
}

impl LatencyHistogram {
    /// Counts one latency.
    pub fn add(&mut self, latency: Duration) {
        let microseconds = u32::try_from(latency.as_micros()).unwrap_or(u32::MAX);
        self.add_count(microseconds & !(get_bucket_width(microseconds) - 1), 1);
    }

    fn add_count(&mut self, lower_bound: u32, count: u64) {
        match self.0.binary_search_by_key(&lower_bound, |bucket| bucket.0) {
            Ok(index) => self.0[index].1 += count,
            Err(index) => self.0.insert(index, (lower_bound, count)),
        }
    }

    /// Adds every count of `other`.
    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|&(lower_bound, count)| self.add_count(lower_bound, count));
    }

    /// Returns the latencies that `part` lacks.
    pub fn subtract(&self, part: &Self) -> Self {
        let buckets = self.0.iter().map(|&(lower_bound, count)| {
            let removed = part.0.iter().find(|bucket| bucket.0 == lower_bound);
            (lower_bound, count.saturating_sub(removed.map_or(0, |bucket| bucket.1)))
        });
        Self(buckets.filter(|bucket| bucket.1 > 0).collect())
    }

    /// The number of latencies.
    pub fn count(&self) -> u64 {
        self.0.iter().map(|bucket| bucket.1).sum()
    }

    /// Iterates over the midpoint and count of each bucket that is not empty, in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = (Duration, u64)> {
        self.0.iter().map(|&(lower_bound, count)| {
            let midpoint = u64::from(lower_bound) + u64::from(get_bucket_width(lower_bound) / 2);
            (Duration::from_micros(midpoint), count)
        })
    }

    /// Returns the latency at `quantile`, from 0 to 1, or `None` if the histogram is empty.
    pub fn get_quantile(&self, quantile: f64) -> Option<Duration> {
        let rank = (quantile * self.count() as f64).ceil() as u64;
        let mut cumulative_count = 0;
        self.iter().find_map(|(latency, count)| {
            cumulative_count += count;
            (cumulative_count >= rank).then_some(latency)
        })
    }
}

/// The times from the capture of a request to the commit of its verdict.
///
/// Its buckets are in milliseconds instead of microseconds, so it covers 49 days.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct DelayHistogram(LatencyHistogram);

/// Two quantiles of a [`DelayHistogram`], each within about 3%.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct DelayQuantiles {
    /// The median.
    pub p50_seconds: f64,
    /// The 99th percentile.
    pub p99_seconds: f64,
}

impl DelayHistogram {
    const SCALE: u32 = 1000;

    /// Counts one delay.
    pub fn add(&mut self, delay: Duration) {
        self.0.add(delay / Self::SCALE);
    }

    /// Adds every count of `other`.
    pub fn merge(&mut self, other: &Self) {
        self.0.merge(&other.0);
    }

    /// Returns `None` if the histogram is empty.
    pub fn get_quantiles(&self) -> Option<DelayQuantiles> {
        let get_seconds =
            |quantile| Some((self.0.get_quantile(quantile)? * Self::SCALE).as_secs_f64());
        Some(DelayQuantiles { p50_seconds: get_seconds(0.5)?, p99_seconds: get_seconds(0.99)? })
    }
}
