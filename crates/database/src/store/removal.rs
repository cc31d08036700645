//! Decides what the removal of generations deletes, on every machine and in the log. It does no I/O.

use std::ops::Range;

use shadowtee_capture::Timestamp;
use shadowtee_cluster::Generation;

pub(super) struct RemovalPlan<'a> {
    /// The removed generations that have not been registered again.
    pub(super) generations: Vec<&'a Generation>,
    /// No remaining generation can reach a segment with a timestamp in these.
    unreachable_ranges: Vec<Range<Timestamp>>,
}

impl<'a> RemovalPlan<'a> {
    pub(super) fn new(removed: &'a [Generation], remaining: &[Generation]) -> Self {
        let is_listed =
            |removed: &Generation| remaining.iter().any(|it| it.directory == removed.directory);
        let generations = Vec::from_iter(removed.iter().filter(|it| !is_listed(it)));
        let oldest_timestamp = remaining.iter().map(|generation| generation.timestamp).min();
        let last_timestamp = removed.iter().map(|generation| generation.timestamp).max();
        let expired_end = oldest_timestamp.or(last_timestamp).min(last_timestamp);
        let mut unreachable_ranges = Vec::from_iter(expired_end.map(|end| Timestamp(0)..end));
        for &&Generation { timestamp, fingerprint, .. } in &generations {
            let mut earlier = remaining.iter().filter(|it| it.timestamp <= timestamp);
            if !earlier.any(|it| it.fingerprint == fingerprint) {
                // A cut that failed has continued the log in a segment without a generation.
                let timestamps = removed.iter().chain(remaining).map(|it| it.timestamp);
                let next_timestamp = timestamps.filter(|&other| other > timestamp).min();
                unreachable_ranges
                    .push(timestamp..next_timestamp.unwrap_or(Timestamp(timestamp.0 + 1)));
            }
        }
        Self { generations, unreachable_ranges }
    }

    pub(super) fn removes_segment(&self, timestamp: Timestamp) -> bool {
        self.unreachable_ranges.iter().any(|range| range.contains(&timestamp))
    }

    /// Also true for a snapshot that was never registered, once its change log is removed.
    pub(super) fn removes_snapshot(&self, timestamp: Timestamp) -> bool {
        self.generations.iter().any(|generation| generation.timestamp == timestamp)
            || self.removes_segment(timestamp)
    }
}
