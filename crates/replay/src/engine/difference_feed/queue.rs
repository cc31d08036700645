//! The shared differences that an engine has not imported yet. It does no I/O.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::rc::{Rc, Weak};

use foldhash::HashMap;
use shadowtee_capture::{CaptureId, Timestamp};
use shadowtee_diff::RowDifference;
use shadowtee_state::ChangeHistory;

use crate::engine::differences::{Attachment, DatedDifference, generates_key, place_differences};
use crate::engine::patch::{get_change, identify_row};
use crate::engine::production::include_last_transaction;
use crate::engine::shared_rows::SharedRows;

/// A partition's attempt numbers its differences from a random origin on, and has fewer than this.
const ORIGIN_COUNT: u64 = 1 << 40;

/// A difference's date and its number in the order of arrival.
type QueueKey = (Timestamp, u64);

#[derive(Default)]
pub(in crate::engine) struct DifferenceQueue {
    differences: BTreeMap<QueueKey, DatedDifference>,
    /// Those that must first be adapted to the engine's rows.
    unresolved: BTreeMap<QueueKey, DatedDifference>,
    /// That of the checkpoint that it began with.
    checkpoint_time: Option<Timestamp>,
    /// Whether that has lost differences.
    is_incomplete: bool,
    /// That of the engine's generation.
    snapshot_time: Timestamp,
    /// As in [`Attachment::resolved_keys`]: those that it has read, and those that no attachment has yet.
    pub logged_keys: Vec<(u64, String)>,
    pub unsaved_keys: Vec<(u64, String)>,
    arrival_count: u64,
    /// Above the keys that the sessions have drawn for shared rows.
    sequence_offset: u64,
    /// It gets its own partition's differences from this origin on directly, and not from the log.
    first_origin: u64,
}

/// Hands the shared differences of a partition's engines to each other before those are committed.
pub(crate) struct PartitionDifferences {
    queues: Vec<Weak<RefCell<DifferenceQueue>>>,
    /// For an engine that starts. Each has the end of its request, and its session's sequence offset.
    uncommitted: VecDeque<(Timestamp, DatedDifference, u64)>,
    next_origin: u64,
    pub committed_through: Timestamp,
    /// The attachment that the next commit is to have.
    pub checkpoint: Option<(CaptureId, Vec<u8>)>,
}

impl DifferenceQueue {
    fn add_difference(&mut self, dated: DatedDifference, sequence_offset: u64) {
        if matches!(&dated.difference, RowDifference::Extra(change) if generates_key(change)) {
            self.sequence_offset = self.sequence_offset.max(sequence_offset);
        }
        let is_resolved = dated.references.is_empty()
            && dated.first_difference.is_none()
            && dated.date.get_time() > self.snapshot_time;
        let key = self.create_key(&dated);
        if is_resolved { &mut self.differences } else { &mut self.unresolved }.insert(key, dated);
    }

    fn create_key(&mut self, dated: &DatedDifference) -> QueueKey {
        self.arrival_count += 1;
        (dated.date.get_time(), self.arrival_count)
    }

    pub fn has_unresolved(&self, time: Timestamp) -> bool {
        self.unresolved.first_key_value().is_some_and(|(key, _)| key.0 <= time)
    }

    /// Returns copies of all differences through `time` and their keys, unless all of those are resolved.
    pub fn begin_resolution(&self, time: Timestamp) -> (Vec<QueueKey>, Vec<DatedDifference>) {
        let maps =
            [&self.differences, &self.unresolved].into_iter().filter(|_| self.has_unresolved(time));
        let entries = BTreeMap::from_iter(maps.flat_map(|map| map.range(..=(time, u64::MAX))));
        entries.into_iter().map(|(&key, dated)| (key, dated.clone())).unzip()
    }

    /// Takes the result of [`Self::begin_resolution`], whose `differences` are resolved and may have grown.
    pub fn end_resolution(&mut self, keys: Vec<QueueKey>, differences: Vec<DatedDifference>) {
        let mut keys = keys.into_iter();
        for dated in differences {
            let key = match keys.next() {
                Some(key) => self.unresolved.remove(&key).map(|_| key),
                None => Some(self.create_key(&dated)),
            };
            self.differences.extend(key.map(|key| (key, dated)));
        }
    }

    /// Adds the shared differences of an `attachment` in the log.
    pub fn add_attachment(&mut self, attachment: Attachment) {
        self.logged_keys.extend(attachment.resolved_keys);
        for dated in attachment.differences {
            let is_own = dated.origin.wrapping_sub(self.first_origin) < ORIGIN_COUNT;
            if dated.is_shared && !is_own && Some(dated.date.get_time()) > self.checkpoint_time {
                self.add_difference(dated, attachment.sequence_offset);
            }
        }
    }

    /// Call it before [`Self::add_attachment`].
    pub fn add_checkpoint(&mut self, checkpoint: Attachment) {
        (self.checkpoint_time, self.is_incomplete) =
            (checkpoint.checkpoint_time, checkpoint.is_incomplete);
        self.remove_differences(|time| Some(time) <= checkpoint.checkpoint_time);
        self.logged_keys.extend(checkpoint.resolved_keys);
        let mut first_differences = HashMap::default();
        for mut dated in checkpoint.differences {
            let id = identify_row(get_change(&dated.difference));
            if dated.base.is_some() {
                dated.first_difference = first_differences.remove(&id);
            } else if dated.date.get_time() <= self.snapshot_time {
                first_differences.entry(id).or_insert_with(|| Box::new(dated.difference.clone()));
            }
            self.add_difference(dated, checkpoint.sequence_offset);
        }
    }

    fn remove_differences(&mut self, is_removed: impl Fn(Timestamp) -> bool) {
        for map in [&mut self.differences, &mut self.unresolved] {
            map.retain(|key, _| !is_removed(key.0));
        }
    }

    /// Moves the differences through `time` to `shared`, as far as `history` is complete.
    pub fn import_differences(
        &mut self,
        shared: &mut SharedRows,
        history: &ChangeHistory,
        time: Timestamp,
    ) {
        let last_time = include_last_transaction(history.complete_through());
        let range = ..=(time.min(last_time), u64::MAX);
        let differences = self.differences.extract_if(range, |_, _| true).map(|entry| entry.1);
        for (position, dated) in place_differences(history, differences.collect()) {
            if let Some(base) = dated.base {
                shared.import_base(get_change(&dated.difference), base);
            }
            shared.import_difference(position, &dated.difference, dated.backfill);
        }
        if history.has_ended() {
            self.remove_differences(|time| time > last_time);
        }
        shared.is_incomplete |= self.is_incomplete;
        shared.sequence_offset = shared.sequence_offset.max(self.sequence_offset);
    }
}

impl Default for PartitionDifferences {
    fn default() -> Self {
        let (queues, uncommitted, committed_through, checkpoint) = Default::default();
        Self { queues, uncommitted, next_origin: rand::random(), committed_through, checkpoint }
    }
}

impl PartitionDifferences {
    /// Returns the queue of an engine that starts on the generation of `snapshot_time`.
    pub(in crate::engine) fn create_queue(
        &mut self,
        snapshot_time: Timestamp,
    ) -> Rc<RefCell<DifferenceQueue>> {
        let first_origin = self.uncommitted.front().map_or(self.next_origin, |it| it.1.origin);
        let mut queue =
            DifferenceQueue { snapshot_time, first_origin, ..DifferenceQueue::default() };
        self.uncommitted.iter().for_each(|it| queue.add_difference(it.1.clone(), it.2));
        let queue = Rc::new(RefCell::new(queue));
        self.queues.retain(|queue| queue.strong_count() > 0);
        self.queues.push(Rc::downgrade(&queue));
        queue
    }

    /// Adds `dated`, of the request that ended at `time`, to all queues but `excluded`.
    pub(in crate::engine) fn publish_difference(
        &mut self,
        dated: &mut DatedDifference,
        (time, sequence_offset): (Timestamp, u64),
        excluded: Option<&Rc<RefCell<DifferenceQueue>>>,
    ) {
        dated.origin = self.next_origin;
        self.next_origin = self.next_origin.wrapping_add(1);
        for queue in self.queues.iter().filter_map(Weak::upgrade) {
            if excluded.is_none_or(|excluded| !Rc::ptr_eq(excluded, &queue)) {
                queue.borrow_mut().add_difference(dated.clone(), sequence_offset);
            }
        }
        self.uncommitted.push_back((time, dated.clone(), sequence_offset));
    }

    /// Takes account of a commit of the partition's verdicts through `cursor`.
    pub fn remove_committed(&mut self, cursor: Timestamp) {
        self.committed_through = cursor;
        while self.uncommitted.pop_front_if(|entry| entry.0 <= cursor).is_some() {}
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use shadowtee_database::ChangeLogDescription;

    use super::*;
    use crate::engine::differences::Date;
    use crate::engine::fixtures::create_change;

    #[test]
    fn only_an_insert_with_a_generated_key_raises_the_sequence_offset() {
        let (mut queue, mut shared) = (DifferenceQueue::default(), SharedRows::default());
        let history = ChangeHistory::new(Timestamp(9), Some(&ChangeLogDescription::default()));
        let inserts = [("1 0 a", true, 7), ("2 0 b", true, 1), ("3 0 c", false, 9)];
        for (row, is_generated, sequence_offset) in inserts {
            let mut change = create_change("", row);
            Arc::make_mut(&mut change.table).columns[0].is_generated = is_generated;
            let dated = DatedDifference::new(
                Date::Commit(Timestamp(1)),
                RowDifference::Extra(change),
                true,
            );
            let differences = vec![DatedDifference { origin: ORIGIN_COUNT, ..dated }];
            queue.add_attachment(Attachment {
                differences,
                sequence_offset,
                ..Attachment::default()
            });
            queue.import_differences(&mut shared, &history, Timestamp(9));
            assert_eq!((shared.sequence_offset, shared.is_incomplete), (7, false), "{row}");
        }
    }
}
