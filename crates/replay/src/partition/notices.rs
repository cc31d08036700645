//! Adds a notice for the other partitions to a commit.
//!
//! The log accepts a commit only if that advances the cursor. So the cursor stays a little before the oldest
//! unsettled request, and a commit that has only a notice advances it by a nanosecond.

use std::time::Duration;

use shadowtee_capture::{SlotRange, Timestamp};

use super::settlement::Settlement;
use super::{MAX_COMMIT_BYTES, Partition};
use crate::engine::{Engine, Notice, Progress};

/// It suffices for a million notices.
const CURSOR_RESERVE: Duration = Duration::from_millis(1);
const NANOSECOND: Duration = Duration::from_nanos(1);

impl Partition {
    pub(super) fn needs_notices(&self, engine: &Engine) -> bool {
        engine.needs_notices() && self.assignment.slots != SlotRange::ALL
    }

    /// Removes the results for the commit after `previous_cursor`, and returns its cursor, which is at most
    /// `max_cursor`, with them and its notice.
    pub(super) fn take_commit(
        &self,
        previous_cursor: Timestamp,
        mut max_cursor: Timestamp,
    ) -> (Timestamp, Vec<Settlement>, Option<Notice>) {
        let (mut scheduler, mut notices) = (self.scheduler.borrow_mut(), self.notices.borrow_mut());
        let engines = self.generations.get_ready_engines();
        let needs_notices = engines.iter().any(|engine| self.needs_notices(engine));
        let unsettled = scheduler.find_first_unsettled().filter(|_| needs_notices);
        let reserved_cursor = unsettled.map(|(settled, next)| settled.max(next - CURSOR_RESERVE));
        let limit = reserved_cursor.map_or(max_cursor, |it| it.max(previous_cursor + NANOSECOND));
        let (cursor, settlements) = scheduler.take_settled(limit.min(max_cursor), MAX_COMMIT_BYTES);
        max_cursor = max_cursor.min(scheduler.admitted_through());
        let progress = Progress {
            committed: scheduler.settled_through().min(max_cursor),
            written: self.phases.writing.get_clear_time().min(max_cursor),
            finished: self.phases.unfinished.get_clear_time().min(max_cursor),
        };
        if !notices.remove_committed(progress) {
            // Without a notice, only the cursor tells the others how far this partition is.
            let cursor = if settlements.is_empty() { progress.committed } else { cursor };
            return (cursor, settlements, None);
        }
        if unsettled.is_none() || cursor <= previous_cursor {
            return (cursor, settlements, None);
        }
        let notice = notices.take_notice(self.assignment.slots, progress);
        // A stalled partition must not seem to advance.
        let is_idle = notice.is_none() && settlements.is_empty();
        (if is_idle { previous_cursor } else { cursor }, settlements, notice)
    }
}
