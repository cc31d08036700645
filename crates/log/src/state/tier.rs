//! The move of spans to the second tier, and the counts that keep a run's ledger independent of it.

use shadowtee_capture::Timestamp;

use super::ShardState;
use crate::command::TierChange;
use crate::{PartitionId, TimeRange};

impl ShardState {
    /// The Raft log has every saved record after this timestamp.
    pub fn get_log_start(&self) -> Timestamp {
        self.purged_through.max(self.catalog.through)
    }

    /// Returns the ranges through `through` that each partition has passed, and whose captures its
    /// run has not counted yet.
    pub fn list_uncounted_ranges(&self, through: Timestamp) -> Vec<(PartitionId, TimeRange)> {
        let ranges = self.list_partitions().map(|(id, counted_through, state)| {
            let after = counted_through.max(self.purged_through);
            (id, TimeRange { after, through: state.cursor.min(through) })
        });
        ranges.filter(|(_, range)| !range.is_empty()).collect()
    }

    pub(super) fn apply_tier_change(&mut self, change: TierChange) -> Result<(), String> {
        if let Some(object) = change.object {
            let (start, first_index) = (self.get_log_start(), self.first_retained_index);
            if (object.range.after, object.entry_indexes.start) != (start, first_index) {
                return Err(format!("the log now starts after {start}, at entry {first_index}"));
            }
            self.release_entries(object.entry_indexes.end);
            self.catalog.push(object);
        }
        let uncounted_ranges = self.list_uncounted_ranges(self.catalog.through);
        for (id, range, count) in change.counts {
            let is_current = |&(other_id, uncounted): &(PartitionId, TimeRange)| {
                other_id == id
                    && uncounted.after == range.after
                    && range.through <= uncounted.through
            };
            if uncounted_ranges.iter().any(is_current) {
                self.runs.entry(id.run).and_modify(|run| run.counted_saved += count);
                self.counted_through.insert(id, range.through);
            }
        }
        Ok(())
    }

    /// Lets the replicas delete the entries before `end_index`.
    pub(super) fn release_entries(&mut self, end_index: u64) {
        self.first_retained_index = self.first_retained_index.max(end_index);
        self.exclusions = self.exclusions.split_off(&self.first_retained_index);
    }
}
