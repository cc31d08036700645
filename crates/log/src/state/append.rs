//! Decides whether each appended record is saved, dropped or a duplicate.

use std::borrow::Cow;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shadowtee_capture::{
    CaptureKind, DictionaryId, DropReason, ProducerId, RecordHeader, ShardId, SlotRange, Split,
    Timestamp,
};

use super::ShardState;
use crate::batch::{BatchItem, RecordClass, decode_batch};
use crate::gap::LATE_GAP_MARGIN;
use crate::protocol::{AppendHeader, AppendReply, Stamp};
use crate::{DropScope, ProducerReport, ProducerStatus, SessionGap, TimeRange};

/// How far a timestamp may be ahead of the leader's clock.
pub(crate) const FUTURE_TOLERANCE: Duration = Duration::from_secs(1);
/// An agent rebuilds a header after this long, so an age in it is at most this much too small.
pub(super) const MAX_APPEND_DELAY: Duration = Duration::from_secs(3);

pub(crate) const NO_POLICY_REASON: &str = "no masking policy is active; run `shadowtee apply`";

/// The records of one entry that are on disk but not saved. This happens only to a retry, or when
/// a tick or an activation is committed between the leader's screening and the append.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Exclusion {
    /// This many records at the start of the batch are duplicates.
    pub duplicate_count: u64,
    /// Records at or before this timestamp were dropped.
    pub dropped_through: Timestamp,
}

impl Exclusion {
    const ALL: Self = Self { duplicate_count: 0, dropped_through: Timestamp::MAX };

    pub fn excludes(self, ordinal: u64, timestamp: Timestamp) -> bool {
        ordinal < self.duplicate_count || timestamp <= self.dropped_through
    }
}

/// The leader's check of a batch before it is replicated.
#[derive(Clone, Debug)]
pub(crate) struct Screening {
    batch_refusal: Option<DropReason>,
    late_through: Timestamp,
    future_after: Timestamp,
    /// The shard's first slots, and the splits that have moved some since.
    slots: SlotRange,
    splits: Vec<Split>,
    lost_dictionary_ids: Vec<DictionaryId>,
}

impl Screening {
    /// Also refuses every record that would otherwise be saved.
    pub fn with_full_disk(self) -> Self {
        Self { batch_refusal: self.batch_refusal.or(Some(DropReason::LogFull)), ..self }
    }

    /// Also refuses the records that nobody could decompress.
    pub fn with_lost_dictionaries(self, lost_dictionary_ids: Vec<DictionaryId>) -> Self {
        Self { lost_dictionary_ids, ..self }
    }

    /// Returns `batch` with each refused record replaced by the reason.
    pub fn screen<'a>(&self, batch: &'a [u8]) -> Result<Cow<'a, [u8]>, String> {
        let (mut screened, mut offset) = (None::<Vec<u8>>, 0);
        for (item, length) in decode_batch(batch) {
            let Some((timestamp, slot)) = item.get_position() else { break };
            let is_moved = || self.splits.iter().any(|split| split.moves(slot, timestamp));
            if item.get_class() != RecordClass::Broadcast
                && (!self.slots.contains(slot) || is_moved())
            {
                return Err(format!(
                    "slot {} is not in this shard at {timestamp}; the agent and the log must have the \
                     same cluster.shard_count",
                    slot.index(),
                ));
            }
            let is_undecodable =
                self.lost_dictionary_ids.iter().any(|id| item.get_dictionary_id() == Some(*id));
            let refusal = self
                .get_refusal(timestamp)
                .or(is_undecodable.then_some(DropReason::LogUnavailable));
            match (refusal, &mut screened) {
                (Some(reason), screened) => self
                    .build_replacement(item, reason)
                    .append_to(screened.get_or_insert_with(|| batch[..offset].to_vec())),
                (None, Some(screened)) => item.append_to(screened),
                (None, None) => {}
            }
            offset += length;
        }
        if offset < batch.len() {
            return Err(format!("the batch has no valid record at byte {offset}"));
        }
        Ok(screened.map_or(Cow::Borrowed(batch), Cow::Owned))
    }

    /// A late request or gap still marks its session, as soon after the closed timestamp as it can.
    fn build_replacement(&self, item: BatchItem, reason: DropReason) -> BatchItem<'static> {
        let (slot, session, replaces_late_request) = match (item, reason) {
            (
                BatchItem::Record(
                    RecordHeader { slot, kind: CaptureKind::Inbound { session, .. }, .. },
                    _,
                ),
                DropReason::Late,
            ) => (slot, session, true),
            (BatchItem::Gap { gap, .. }, DropReason::Late) => (gap.slot, gap.session, false),
            _ => return BatchItem::Refused(item.get_class(), reason),
        };
        let gap = SessionGap { timestamp: self.late_through + LATE_GAP_MARGIN, slot, session };
        BatchItem::Gap { gap, replaces_late_request }
    }

    fn get_refusal(&self, timestamp: Timestamp) -> Option<DropReason> {
        self.batch_refusal
            .or((timestamp <= self.late_through).then_some(DropReason::Late))
            .or((timestamp > self.future_after).then_some(DropReason::ClockUnsynced))
    }
}

impl ShardState {
    /// Returns the check for a batch with `stamp`, given the leader's clock, or the reason why the
    /// shard cannot decide yet.
    pub fn build_screening(
        &self,
        stamp: Stamp,
        slots: SlotRange,
        timeline: u64,
        now: Timestamp,
    ) -> Result<Screening, &'static str> {
        if self.active_fingerprint.is_none() {
            return Err(NO_POLICY_REASON);
        }
        if stamp.timeline > self.timeline || timeline != self.timeline {
            return Err("the shard is changing to a new timeline");
        }
        Ok(Screening {
            batch_refusal: self.check_stamp(stamp),
            late_through: self.get_late_through(),
            future_after: now + FUTURE_TOLERANCE,
            slots,
            splits: self.slot_table().iter_splits(self.shard).copied().collect(),
            lost_dictionary_ids: Vec::new(),
        })
    }

    fn check_stamp(&self, stamp: Stamp) -> Option<DropReason> {
        if self.active_fingerprint.is_none_or(|active| active.fingerprint != stamp.fingerprint) {
            return Some(DropReason::MaskingMismatch);
        }
        (stamp.timeline != self.timeline).then_some(DropReason::ClockUnsynced)
    }

    /// Whether this log was created after the one that told a producer of `known_timeline`.
    pub fn is_successor_of(&self, known_timeline: Option<u64>) -> bool {
        known_timeline.is_some() && known_timeline < self.first_timeline
    }

    fn get_late_through(&self) -> Timestamp {
        self.closed.max(self.timeline_floor)
    }

    /// A gap in the sequence is accepted. An agent discards only acknowledged records, so a gap
    /// means that the log lost them, as by the restore of a backup. Their requests count as `log_lost`.
    pub(super) fn apply_append(&mut self, header: AppendHeader, batch: &[u8]) -> AppendReply {
        let batch_refusal = self.check_stamp(header.stamp);
        let late_through = self.get_late_through();
        self.flow.add_batch(header.received_bytes);
        let newest_dictionary = self.dictionaries.last().map(|&(dictionary, _)| dictionary);
        let splits: Vec<_> = self.slot_table().iter_splits(self.shard).copied().collect();
        let last_split_time = self.slot_table().get_last_split_time(self.shard);
        let reply = AppendReply {
            max_batch_bytes: self.flow.get_max_batch_bytes(),
            dictionary: newest_dictionary.filter(|dictionary| dictionary.expires_at > self.now),
            timeline: self.timeline,
            ..AppendReply::default()
        };
        let has_unknown_split = header.last_split_time > Timestamp(0)
            && splits.iter().all(|split| split.after != header.last_split_time);
        if self.is_successor_of(header.known_timeline) {
            self.exclusions.insert(self.applied_index, Exclusion::ALL);
            return AppendReply { is_from_previous_log: true, ..reply };
        }
        if has_unknown_split {
            self.exclusions.insert(self.applied_index, Exclusion::ALL);
            return AppendReply { has_undone_split: true, splits, ..reply };
        }
        if let Some(downtime) = header.agent_downtime {
            self.add_untraced_gap(self.now - downtime - MAX_APPEND_DELAY);
            return reply;
        }
        // So the producer knows exactly which records were settled under its earlier slot table.
        if header.last_split_time < last_split_time {
            self.exclusions.insert(self.applied_index, Exclusion::ALL);
            let next_sequence =
                self.producers.get(&header.producer).map_or(0, |it| it.next_sequence);
            return AppendReply { next_sequence, splits, ..reply };
        }
        let earliest_drop_at = (self.producers.get(&header.producer))
            .map_or(self.now - header.tee_age - MAX_APPEND_DELAY, |known| known.complete_through);
        // The agent built the header at `complete_through` or later.
        let drops_after = (self.get_earliest_drop_time(header.producer))
            .unwrap_or(earliest_drop_at.max(header.complete_through - header.tee_age));
        if let Some(report) = &header.report {
            self.record_activity(header.producer, report);
        }
        let producer = self.producers.entry(header.producer).or_insert_with(|| ProducerStatus {
            complete_through: self.now,
            ..ProducerStatus::default()
        });
        if let Some(report) = header.report {
            producer.is_fenced = false;
            if report.version > producer.report.version {
                self.drop_history.add_report(&producer.report, &report, drops_after);
                producer.report = report;
            }
        }
        if producer.is_fenced {
            self.exclusions.insert(self.applied_index, Exclusion::ALL);
            let next_sequence = producer.next_sequence;
            return AppendReply { next_sequence, is_fenced: true, ..reply };
        }
        producer.last_seen = self.now;
        let counted_through = drops_after.max(header.complete_through);
        self.drop_history.counted_through.insert(header.producer, counted_through);

        let (mut exclusion, mut has_moved_drop) = (Exclusion::default(), false);
        let mut oldest_saved = Timestamp::MAX;
        let mut has_untraced_drop = header.untraced_drop_count > producer.untraced_drop_count;
        has_untraced_drop |= header.first_sequence > producer.next_sequence;
        producer.next_sequence = producer.next_sequence.max(header.first_sequence);
        for (sequence, (item, _)) in (header.first_sequence..).zip(decode_batch(batch)) {
            if sequence < producer.next_sequence {
                exclusion.duplicate_count += 1;
                continue;
            }
            producer.next_sequence = sequence + 1;
            let mut class = item.get_class();
            let mut refusal =
                if let BatchItem::Refused(_, reason) = item { Some(reason) } else { None };
            if let Some((timestamp, slot)) = item.get_position() {
                // Only the gap of a late request can be this far past a split.
                has_moved_drop |= splits.iter().any(|split| split.moves(slot, timestamp))
                    && class == RecordClass::Gap;
                refusal = batch_refusal.or((timestamp <= late_through).then_some(DropReason::Late));
                if refusal.is_some() {
                    exclusion.dropped_through = exclusion.dropped_through.max(timestamp);
                } else if class != RecordClass::Gap {
                    self.newest = self.newest.max(timestamp);
                    oldest_saved = oldest_saved.min(timestamp);
                    // The expiry may have been lowered after the leader screened this record.
                    if let Some(id) = item.get_dictionary_id()
                        && let Some((used, _)) =
                            self.dictionaries.iter_mut().rfind(|it| it.0.id == id)
                    {
                        used.expires_at = used.expires_at.max(timestamp);
                    }
                }
            }
            has_untraced_drop |=
                refusal.is_some() && matches!(class, RecordClass::Inbound | RecordClass::Gap);
            if let BatchItem::Gap { replaces_late_request: true, .. } = item {
                (class, refusal) = (RecordClass::Inbound, Some(DropReason::Late));
            }
            let (scope, counts) = match class {
                RecordClass::Inbound => (DropScope::Requests, &mut producer.inbound),
                RecordClass::Gap => continue,
                RecordClass::Broadcast if self.shard != ShardId(0) => continue,
                RecordClass::Call | RecordClass::Broadcast => {
                    (DropScope::Calls, &mut producer.calls)
                }
            };
            match refusal {
                Some(reason) => {
                    counts.dropped.add(reason, 1);
                    self.drop_history.add_refusals(scope, reason, 1, drops_after);
                }
                None => counts.saved += 1,
            }
        }
        producer.inbound_sequence = producer.inbound_sequence.max(header.inbound_sequence);
        let settled_count = producer.inbound.saved + producer.inbound.dropped.total();
        if let lost_count @ 1.. = producer.inbound_sequence.saturating_sub(settled_count) {
            let reason = DropReason::LogLost;
            producer.inbound.dropped.add(reason, lost_count);
            self.drop_history.add_refusals(DropScope::Requests, reason, lost_count, drops_after);
        }
        producer.complete_through = producer.complete_through.max(header.complete_through);
        producer.untraced_drop_count = producer.untraced_drop_count.max(header.untraced_drop_count);
        let next_sequence = producer.next_sequence;
        self.end_earlier_periods(oldest_saved);
        if has_untraced_drop {
            self.add_untraced_gap(earliest_drop_at);
            has_moved_drop |= earliest_drop_at < last_split_time;
        }
        let moved_drop_counts = &mut self.splits.moved_drop_counts;
        if has_moved_drop {
            *moved_drop_counts.entry(header.producer).or_default() += 1;
        }
        let moved_drop_count = moved_drop_counts.get(&header.producer).copied().unwrap_or(0);
        if exclusion != Exclusion::default() {
            self.exclusions.insert(self.applied_index, exclusion);
        }
        AppendReply { next_sequence, moved_drop_count, ..reply }
    }

    fn record_activity(&mut self, id: ProducerId, report: &ProducerReport) {
        match self.producers.get(&id) {
            Some(known) if known.report.version >= report.version => return,
            Some(_) => {}
            None => {
                let predecessors = self.producers.iter().filter(|(_, other)| {
                    other.report.node_name == report.node_name
                        && other.report.tee_name == report.tee_name
                });
                for (other_id, _) in predecessors {
                    self.activity.entry(*other_id).or_default().replaced_at.get_or_insert(self.now);
                }
            }
        }
        self.activity.entry(id).or_default().record_report(self.now, report.copied);
    }

    /// Marks every timestamp after `after`, and every open one, as untraced.
    pub(super) fn add_untraced_gap(&mut self, after: Timestamp) {
        let through = self.now.max(self.closed) + LATE_GAP_MARGIN;
        self.gaps.untraced.insert(TimeRange { after: after.min(self.closed), through });
    }
}
