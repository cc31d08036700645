//! What a shard knows about the requests that were copied but not saved. See `journal/session-gaps.md`.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shadowtee_capture::{SessionId, Slot, Timestamp};

use crate::TimeRange;

/// A late [`SessionGap`] is moved this far past the closed timestamp, so that a tick which commits
/// before it does not make it late again.
pub(crate) const LATE_GAP_MARGIN: Duration = Duration::from_millis(250);
const MAX_RANGE_COUNT: usize = 256;

/// A request of `session` was dropped at or before `timestamp`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionGap {
    /// The gap's position among the shard's records.
    pub timestamp: Timestamp,
    /// The session's slot.
    pub slot: Slot,
    /// The session.
    pub session: SessionId,
}

impl SessionGap {
    /// Returns the `session` of the gaps that mark each replacement of the cookie of `session`. Such a
    /// marker has the timestamp of the capture that replaced the cookie, and affects no request.
    pub fn derive_rotation_marker(session: SessionId) -> SessionId {
        SessionId(session.0.map(|byte| !byte))
    }
}

/// The periods in which any session of a shard may lack a request. They are final up to the closed
/// timestamp.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardGaps {
    /// Requests were dropped, and their sessions will never be known.
    pub untraced: RangeSet,
    /// A gateway's agent was behind the closed timestamp. By the end of such a range, each of its
    /// drops is a [`SessionGap`] or in `untraced`.
    pub unreported: RangeSet,
}

/// Disjoint time ranges in order. Beyond 256 ranges, the two closest ones are merged.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeSet(Vec<TimeRange>);

impl RangeSet {
    /// Adds the timestamps of `range`.
    pub fn insert(&mut self, mut range: TimeRange) {
        if range.is_empty() {
            return;
        }
        let ranges = &mut self.0;
        let start_index = ranges.partition_point(|other| other.through < range.after);
        let end_index = ranges.partition_point(|other| other.after <= range.through);
        for other in ranges.drain(start_index..end_index) {
            range.after = range.after.min(other.after);
            range.through = range.through.max(other.through);
        }
        ranges.insert(start_index, range);
        if ranges.len() > MAX_RANGE_COUNT {
            let get_distance = |&index: &usize| ranges[index].after.0 - ranges[index - 1].through.0;
            let index = (1..ranges.len()).min_by_key(get_distance).expect("there are two ranges");
            ranges[index - 1].through = ranges.remove(index).through;
        }
    }

    /// Returns the newest timestamp of the set that is at or before `through`.
    pub fn find_last(&self, through: Timestamp) -> Option<Timestamp> {
        let earlier_count = self.0.partition_point(|range| range.after < through);
        self.0[..earlier_count].last().map(|range| range.through.min(through))
    }

    /// Whether `timestamp` is in the set.
    pub fn contains(&self, timestamp: Timestamp) -> bool {
        self.find_last(timestamp) == Some(timestamp)
    }

    pub(crate) fn merge(&mut self, other: Self) {
        other.0.into_iter().for_each(|range| self.insert(range));
    }

    pub(crate) fn purge(&mut self, through: Timestamp) {
        self.0.retain(|range| range.through > through);
    }
}
