//! What a partition tells the others about the requests that it has decided and cannot commit yet. It does no I/O.
//!
//! Verdicts are committed in order. If requests waited for other partitions' verdicts, each wait would delay the
//! commits that the others wait for, and the run would advance by one such request for each commit. So a commit also
//! has a notice, which is out of that order.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use shadowtee_capture::{CaptureId, RecordHeader, Slot, SlotRange, Timestamp};

use super::differences::Attachment;
use super::pending::RequestKey;

const FORMAT_VERSION: u8 = 1;
/// A larger notice is not sent. The others then wait for the verdicts.
const MAX_NOTICE_BYTES: usize = 1 << 20;

/// The times through which all of a partition's requests have passed a phase.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Progress {
    /// Their verdicts are committed.
    pub committed: Timestamp,
    /// They have left their differences, except for the late writes that only a revision finds.
    pub written: Timestamp,
    /// They have left all of their differences.
    pub finished: Timestamp,
}

/// It is stored as the attachment of the default `CaptureId`.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Notice {
    slots: SlotRange,
    /// How many notices this attempt has sent before, and the newest request in those.
    index: u64,
    previous_through: Timestamp,
    progress: Progress,
    /// The requests that have let their sessions continue, each with its encoded attachment so far.
    requests: Vec<(RequestKey, Option<Vec<u8>>)>,
}

/// What one partition has not sent yet.
#[derive(Default)]
pub(crate) struct NoticeQueue {
    requests: Vec<(RequestKey, Option<Vec<u8>>)>,
    sent_count: u64,
    previous_through: Timestamp,
    sent_progress: Progress,
}

/// A request of another partition, whose verdict was not committed when a notice named it.
pub(super) struct EarlyResult {
    slots: SlotRange,
    time: Timestamp,
    /// It grows until the request has finished.
    pub attachment: RefCell<Option<Attachment>>,
}

#[derive(Default)]
struct OtherPartition {
    progress: Progress,
    next_index: u64,
    /// The notices that were not read have requests through this time.
    incomplete_through: Timestamp,
    keys: BTreeSet<RequestKey>,
}

/// What is known of the run's other partitions that have not finished.
#[derive(Default)]
pub(super) struct OtherPartitions {
    partitions: HashMap<SlotRange, OtherPartition>,
    results: HashMap<CaptureId, Rc<EarlyResult>>,
    /// The results of partitions that have ended. After a division, others execute their requests again.
    ended_results: HashMap<CaptureId, Rc<EarlyResult>>,
}

impl Attachment {
    pub fn has_shared_difference(&self) -> bool {
        self.differences.iter().any(|dated| dated.is_shared)
    }
}

impl Notice {
    pub fn encode(&self) -> (CaptureId, Vec<u8>) {
        let bytes = postcard::to_stdvec(&(FORMAT_VERSION, self)).expect("a Vec takes every write");
        (CaptureId::default(), bytes)
    }

    /// Returns `None` if `bytes` have another format.
    pub(super) fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes.strip_prefix(&[FORMAT_VERSION])?).ok()
    }

    pub(super) fn overlaps(&self, slots: SlotRange) -> bool {
        self.slots.overlaps(slots)
    }
}

impl NoticeQueue {
    /// A further call for the same request must have all of the earlier one's differences, and in their order.
    pub fn add_request(&mut self, header: &RecordHeader, attachment: Option<Vec<u8>>) {
        self.requests.push(((header.timestamp, header.id), attachment));
    }

    /// Removes the requests that the commit with `progress` has itself. Returns whether the others fit a notice.
    pub fn remove_committed(&mut self, progress: Progress) -> bool {
        self.requests.retain(|((time, _), _)| *time > progress.committed);
        let sizes = self
            .requests
            .iter()
            .map(|it| size_of::<RequestKey>() + it.1.as_ref().map_or(0, Vec::len));
        sizes.sum::<usize>() <= MAX_NOTICE_BYTES
    }

    /// Returns the next notice, unless that would say nothing new.
    pub fn take_notice(&mut self, slots: SlotRange, progress: Progress) -> Option<Notice> {
        if std::mem::replace(&mut self.sent_progress, progress) == progress
            && self.requests.is_empty()
        {
            return None;
        }
        let (requests, previous_through) =
            (std::mem::take(&mut self.requests), self.previous_through);
        self.previous_through = requests.iter().map(|it| it.0.0).fold(previous_through, Ord::max);
        self.sent_count += 1;
        Some(Notice { slots, index: self.sent_count - 1, previous_through, progress, requests })
    }
}

impl OtherPartition {
    fn has_all_notices(&self) -> bool {
        self.incomplete_through <= self.progress.committed
    }

    fn get_progress(&self) -> Progress {
        let Progress { committed, written, finished } = self.progress;
        let [written, finished] = [written, finished]
            .map(|time| if self.has_all_notices() { time.max(committed) } else { committed });
        Progress { committed, written, finished }
    }
}

impl OtherPartitions {
    /// Returns the encoded attachments of `notice`. Pass each to [`Self::add_attachment`].
    pub fn add_notice(&mut self, notice: Notice) -> Vec<(CaptureId, Vec<u8>)> {
        let Notice { slots, index, previous_through, progress, requests } = notice;
        let partition = self.partitions.entry(slots).or_default();
        if std::mem::replace(&mut partition.next_index, index + 1) != index {
            partition.incomplete_through = partition.incomplete_through.max(previous_through);
        }
        // After a failover, the partition executes its requests again.
        let known = partition.progress;
        partition.progress = Progress {
            committed: known.committed.max(progress.committed),
            written: known.written.max(progress.written),
            finished: known.finished.max(progress.finished),
        };
        for &(key @ (time, id), _) in &requests {
            partition.keys.insert(key);
            let create_result = || {
                let attachment = self.ended_results.remove(&id).map(|it| it.attachment.clone());
                Rc::new(EarlyResult { slots, time, attachment: attachment.unwrap_or_default() })
            };
            self.results.entry(id).or_insert_with(create_result);
        }
        requests.into_iter().filter_map(|((_, id), bytes)| Some((id, bytes?))).collect()
    }

    /// Returns the part of `attachment` that no notice has had for the request `id`.
    pub fn add_attachment(&self, id: CaptureId, mut attachment: Attachment) -> Attachment {
        if let Some(result) = self.results.get(&id).or(self.ended_results.get(&id)) {
            let mut known = result.attachment.borrow_mut();
            let known_count = known.as_ref().map_or(0, |it| it.differences.len());
            attachment.differences.drain(..known_count.min(attachment.differences.len()));
            *known = Some(known.take().unwrap_or_default().merge(attachment.clone()));
        }
        attachment
    }

    /// Takes account of the `cursors` of the unfinished partitions, through which all attachments have been added.
    pub fn set_cursors(&mut self, cursors: &HashMap<SlotRange, Timestamp>) {
        for &slots in cursors.keys() {
            self.partitions.entry(slots).or_default();
        }
        self.partitions.retain(|slots, OtherPartition { progress, keys, .. }| {
            progress.committed =
                progress.committed.max(*cursors.get(slots).unwrap_or(&Timestamp::MAX));
            while let Some(&(_, id)) = keys.first().filter(|key| key.0 <= progress.committed) {
                keys.pop_first();
                let result = self.results.remove_entry(&id);
                self.ended_results.extend(result.filter(|_| !cursors.contains_key(slots)));
            }
            cursors.contains_key(slots)
        });
        let committed = self.get_progress(None).committed;
        self.ended_results.retain(|_, result| result.time > committed);
    }

    /// Returns the progress of the slowest partitions that have `slot`, or any slot.
    pub fn get_progress(&self, slot: Option<Slot>) -> Progress {
        let partitions =
            self.partitions.iter().filter(|it| slot.is_none_or(|slot| it.0.contains(slot)));
        let end = Progress {
            committed: Timestamp::MAX,
            written: Timestamp::MAX,
            finished: Timestamp::MAX,
        };
        partitions.map(|it| it.1.get_progress()).fold(end, |left, right| Progress {
            committed: left.committed.min(right.committed),
            written: left.written.min(right.written),
            finished: left.finished.min(right.finished),
        })
    }

    /// Returns the result of the request `id`, if those of its session's earlier requests in that partition are
    /// known or committed too.
    pub fn find_result(&self, id: CaptureId) -> Option<Rc<EarlyResult>> {
        let result = self.results.get(&id)?;
        self.partitions.get(&result.slots)?.has_all_notices().then(|| result.clone())
    }

    pub fn has_finished(&self, result: &EarlyResult) -> bool {
        self.partitions
            .get(&result.slots)
            .is_none_or(|it| it.get_progress().finished >= result.time)
    }
}

#[cfg(test)]
mod tests {
    use shadowtee_capture::CaptureKind;
    use shadowtee_diff::RowDifference;

    use super::*;
    use crate::engine::differences::{Date, DatedDifference};
    use crate::engine::fixtures::create_change;

    fn build_header(time: u8) -> RecordHeader {
        let (id, kind) = (CaptureId([time; 16]), CaptureKind::ContextFreeCall);
        RecordHeader {
            timestamp: Timestamp(time.into()),
            clock_error_us: 0,
            id,
            slot: Slot::default(),
            kind,
        }
    }

    fn build_progress(times: [u64; 3]) -> Progress {
        let [committed, written, finished] = times.map(Timestamp);
        Progress { committed, written, finished }
    }

    fn build_attachment(difference_count: usize) -> Attachment {
        let (date, difference) =
            (Date::Commit(Timestamp(1)), RowDifference::Extra(create_change("", "1 0 new")));
        let dated = DatedDifference::new(date, difference, true);
        Attachment { differences: vec![dated; difference_count], ..Attachment::default() }
    }

    fn send_notice(queue: &mut NoticeQueue, request_time: u8, progress: Progress) -> Notice {
        queue.add_request(&build_header(request_time), None);
        assert!(queue.remove_committed(progress));
        Notice::decode(&queue.take_notice(SlotRange::ALL, progress).unwrap().encode().1).unwrap()
    }

    fn set_cursor(others: &mut OtherPartitions, cursor: u64) {
        others.set_cursors(&HashMap::from_iter([(SlotRange::ALL, Timestamp(cursor))]));
    }

    #[test]
    fn each_difference_is_added_once_although_notices_and_the_commit_repeat_it() {
        let (mut others, id) = (OtherPartitions::default(), build_header(20).id);
        others.add_notice(send_notice(
            &mut NoticeQueue::default(),
            20,
            build_progress([9, 25, 15]),
        ));
        let result = others.find_result(id).unwrap();
        // The second is from a new owner of the partition, and the third has a late write.
        let counts = [2, 1, 3, 3]
            .map(|it| others.add_attachment(id, build_attachment(it)).differences.len());
        assert_eq!(counts, [2, 0, 1, 0]);
        assert!(!others.has_finished(&result));
        set_cursor(&mut others, 20);
        assert!(others.has_finished(&result) && others.find_result(id).is_none());
        assert_eq!(result.attachment.take().unwrap().differences.len(), 3);
    }

    #[test]
    fn a_difference_is_added_once_although_a_division_has_ended_its_partition() {
        let (mut others, id) = (OtherPartitions::default(), build_header(20).id);
        others.add_notice(send_notice(
            &mut NoticeQueue::default(),
            20,
            build_progress([9, 25, 15]),
        ));
        assert_eq!(others.add_attachment(id, build_attachment(2)).differences.len(), 2);
        let half = SlotRange::ALL.split(2).next().unwrap();
        others.set_cursors(&HashMap::from_iter([(half, Timestamp(9))]));
        assert_eq!(others.add_attachment(id, build_attachment(3)).differences.len(), 1);
        others.set_cursors(&HashMap::from_iter([(half, Timestamp(20))]));
        assert!(others.ended_results.is_empty());
    }

    #[test]
    fn a_notice_counts_only_once_the_requests_of_the_unread_ones_are_committed() {
        let (mut queue, mut others) = (NoticeQueue::default(), OtherPartitions::default());
        send_notice(&mut queue, 20, build_progress([9, 20, 15]));
        others.add_notice(send_notice(&mut queue, 30, build_progress([10, 35, 25])));
        assert_eq!(others.get_progress(None), build_progress([10; 3]));
        assert!(others.find_result(build_header(30).id).is_none());
        set_cursor(&mut others, 20);
        assert_eq!(others.get_progress(None), build_progress([20, 35, 25]));
        assert!(others.find_result(build_header(30).id).is_some());
    }

    #[test]
    fn a_large_attachment_stops_the_notices_until_it_is_committed() {
        let mut queue = NoticeQueue::default();
        queue.add_request(&build_header(20), Some(vec![0; MAX_NOTICE_BYTES]));
        assert!(!queue.remove_committed(build_progress([19, 30, 30])));
        assert!(queue.remove_committed(build_progress([20, 30, 30])));
    }
}
