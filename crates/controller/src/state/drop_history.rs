//! When the drops before saving happened, so that a report counts those of its own time range.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shadowtee_capture::{DropCounts, DropReason, Timestamp};

/// When the drops were counted, the cumulative counts, and a time before the drops that are new in
/// this sample. Format 1 lacks the last.
#[derive(Debug, Serialize, Deserialize)]
struct Sample(Timestamp, DropCounts, #[serde(default)] Option<Timestamp>);

/// The cumulative drop counts after each change, oldest first.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct DropHistory<const MAX_SAMPLE_COUNT: usize = 8192>(Vec<Sample>);

impl<const MAX_SAMPLE_COUNT: usize> DropHistory<MAX_SAMPLE_COUNT> {
    pub fn record(&mut self, timestamp: Timestamp, drops: DropCounts, earliest: Option<Timestamp>) {
        if self.0.last().is_none_or(|Sample(last, ..)| *last < timestamp) {
            self.0.push(Sample(timestamp, drops, earliest));
        }
        if self.0.len() > MAX_SAMPLE_COUNT {
            // Loses the least resolution: the sample that its successor follows most closely.
            let get_gap = |&index: &usize| self.0[index + 1].0.duration_since(self.0[index].0);
            let index = (0..MAX_SAMPLE_COUNT).min_by_key(get_gap).expect("the range is not empty");
            let Sample(_, _, earliest) = self.0.remove(index);
            self.0[index].2 = self.0[index].2.min(earliest);
        }
    }

    /// Returns the cumulative counts at `timestamp`.
    pub fn get_at(&self, timestamp: Timestamp) -> DropCounts {
        let sample_count = self.0.partition_point(|Sample(time, ..)| *time <= timestamp);
        self.0[..sample_count].last().map(|Sample(_, drops, _)| drops.clone()).unwrap_or_default()
    }

    /// Returns how much `drops` exceeds the counts at `start`.
    pub fn count_since(&self, start: Timestamp, drops: &DropCounts) -> DropCounts {
        let earlier = self.get_at(start);
        let mut difference = DropCounts::default();
        for (reason, count) in drops.iter() {
            // A late report lowers `gateway_lost`.
            difference.add(reason, count.saturating_sub(earlier.get(reason)));
        }
        difference
    }

    /// Returns the drops that can have happened in `start..=end`, however late they were counted.
    /// Those of format 1 are taken to have happened up to `closing_lag` before.
    pub fn count_between(
        &self,
        start: Timestamp,
        end: Timestamp,
        closing_lag: Duration,
    ) -> DropCounts {
        let (mut sums, mut previous) =
            (BTreeMap::<DropReason, i128>::new(), &DropCounts::default());
        for Sample(counted_at, drops, earliest) in &self.0 {
            if *counted_at > start && earliest.unwrap_or(*counted_at - closing_lag) <= end {
                for (sign, counts) in [(1, drops), (-1, previous)] {
                    for (reason, count) in counts.iter() {
                        *sums.entry(reason).or_default() += sign * i128::from(count);
                    }
                }
            }
            previous = drops;
        }
        let mut counts = DropCounts::default();
        sums.into_iter().for_each(|(reason, sum)| counts.add(reason, sum.try_into().unwrap_or(0)));
        counts
    }
}
