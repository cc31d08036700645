//! When the drops before saving happened, so that a report counts those of its own time range.

use serde::{Deserialize, Serialize};
use shadowtee_capture::{DropCounts, Timestamp};

const MAX_SAMPLE_COUNT: usize = 8192;

/// The cumulative drop counts after each change, oldest first.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct DropHistory(Vec<(Timestamp, DropCounts)>);

impl DropHistory {
    pub fn record(&mut self, timestamp: Timestamp, drops: DropCounts) {
        if self.0.last().is_none_or(|(last, _)| *last < timestamp) {
            self.0.push((timestamp, drops));
        }
        if self.0.len() > MAX_SAMPLE_COUNT {
            // Loses the least resolution: the sample that its successor follows most closely.
            let get_gap = |&index: &usize| self.0[index + 1].0.duration_since(self.0[index].0);
            let index = (0..MAX_SAMPLE_COUNT).min_by_key(get_gap).expect("the range is not empty");
            self.0.remove(index);
        }
    }

    /// Returns the cumulative counts at `timestamp`.
    pub fn get_at(&self, timestamp: Timestamp) -> DropCounts {
        let sample_count = self.0.partition_point(|(sampled_at, _)| *sampled_at <= timestamp);
        self.0[..sample_count].last().map(|(_, drops)| drops.clone()).unwrap_or_default()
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
}
