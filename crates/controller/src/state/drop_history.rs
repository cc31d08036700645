//! When the drops happened that a log of release version 1 or 2 counted. Later ones are dated by
//! the shards, and nothing is added here.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shadowtee_capture::{DropCounts, DropReason, Timestamp};
use shadowtee_log::TimeRange;

/// When the drops were counted, the cumulative counts, and a time before the drops that are new in
/// this sample. Format 1 lacks the last.
#[derive(Debug, Serialize, Deserialize)]
struct Sample(Timestamp, DropCounts, #[serde(default)] Option<Timestamp>);

/// The cumulative drop counts after each change, oldest first.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct DropHistory(Vec<Sample>);

impl DropHistory {
    pub fn record(&mut self, timestamp: Timestamp, drops: DropCounts, earliest: Option<Timestamp>) {
        if self.0.last().is_none_or(|Sample(last, ..)| *last < timestamp) {
            self.0.push(Sample(timestamp, drops, earliest));
        }
    }

    /// Of the cluster's first `limit` drops, returns those that can have happened in `range`.
    /// Those of format 1 are taken to have happened up to `closing_lag` before they were counted.
    pub fn count_between(
        &self,
        range: TimeRange,
        closing_lag: Duration,
        limit: &DropCounts,
    ) -> DropCounts {
        let (mut sums, mut previous) =
            (BTreeMap::<DropReason, i128>::new(), &DropCounts::default());
        for Sample(counted_at, drops, earliest) in &self.0 {
            let earliest = earliest.unwrap_or(*counted_at - closing_lag);
            if *counted_at > range.after && earliest <= range.through {
                for (sign, counts) in [(1, drops), (-1, previous)] {
                    for (reason, count) in counts.iter() {
                        let count = count.min(limit.get(reason));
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
