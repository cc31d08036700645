//! Queries over the spans and the tail.

use std::io;
use std::ops::ControlFlow;

use shadowtee_capture::{RunId, SlotRange, Timestamp};

use super::{Index, KeySet, Row, Span, SpanError};
use crate::command::{PurgedCounts, PurgedRanges};
use crate::{PartitionStatus, ShardStatus, TimeRange};

/// Bounds the rows that one page examines, and so the entries that it reads.
const MAX_EXAMINED_ROW_COUNT: usize = 65_536;

/// Which rows of a time range to return.
pub(crate) enum Selection {
    /// The rows of these slots, and the calls without a parent.
    Slots(SlotRange),
    /// The rows with these key hashes.
    Keys(KeySet),
}

/// Collects rows in timestamp order up to a limit. A page never ends inside one timestamp.
struct Page {
    rows: Vec<Row>,
    remaining_bytes: usize,
    examined_count: usize,
    last_timestamp: Timestamp,
}

impl Page {
    fn add(&mut self, row: Row, is_selected: bool) -> ControlFlow<()> {
        let is_full = self.remaining_bytes == 0 || self.examined_count >= MAX_EXAMINED_ROW_COUNT;
        if is_full && row.timestamp > self.last_timestamp {
            return ControlFlow::Break(());
        }
        self.last_timestamp = row.timestamp;
        self.examined_count += 1;
        if is_selected {
            self.remaining_bytes = self.remaining_bytes.saturating_sub(row.length as usize);
            self.rows.push(row);
        }
        ControlFlow::Continue(())
    }
}

fn blame(span: &Span) -> impl Fn(io::Error) -> SpanError {
    |error| SpanError { after: span.extent().range.after, path: span.path().into(), error }
}

impl Index {
    fn get_spans(&self, range: TimeRange) -> impl DoubleEndedIterator<Item = &Span> {
        self.spans.iter().filter(move |span| !span.extent().range.intersect(range).is_empty())
    }

    fn get_tail_rows(&self, range: TimeRange) -> &[(Row, u32)] {
        let rows = &self.tail.rows;
        let rows = &rows[..rows.partition_point(|(row, _)| row.timestamp <= range.through)];
        &rows[rows.partition_point(|(row, _)| row.timestamp <= range.after)..]
    }

    /// Returns the first closed rows of `selection` in `range`, about `max_bytes` of records at
    /// most, and the timestamp through which they are complete.
    pub fn select(
        &self,
        selection: &Selection,
        range: TimeRange,
        max_bytes: usize,
    ) -> Result<(Vec<Row>, Timestamp), SpanError> {
        let mut page = Page {
            rows: Vec::new(),
            remaining_bytes: max_bytes,
            examined_count: 0,
            last_timestamp: range.after,
        };
        for span in self.get_spans(range) {
            let flow = match selection {
                Selection::Slots(slots) => {
                    span.scan(range, |row| page.add(row, row.is_read_by(*slots)))
                }
                Selection::Keys(keys) => span
                    .find(keys, range)
                    .map(|rows| rows.into_iter().try_for_each(|row| page.add(row, true))),
            };
            if flow.map_err(blame(span))?.is_break() {
                return Ok((page.rows, page.last_timestamp));
            }
        }
        let flow = self.get_tail_rows(range).iter().try_for_each(|&(row, hash)| match selection {
            Selection::Slots(slots) => page.add(row, row.is_read_by(*slots)),
            Selection::Keys(keys) if keys.contains(hash) => page.add(row, true),
            Selection::Keys(_) => ControlFlow::Continue(()),
        });
        let through = match flow {
            ControlFlow::Break(()) => page.last_timestamp,
            ControlFlow::Continue(()) => range.through.min(self.tail.closed).max(range.after),
        };
        Ok((page.rows, through))
    }

    /// Returns the newest `max_count` closed rows in `range`, newest first: those of `keys`, or any.
    pub fn select_newest(
        &self,
        keys: Option<&KeySet>,
        range: TimeRange,
        max_count: usize,
    ) -> Result<Vec<Row>, SpanError> {
        let tail_rows = self.get_tail_rows(range).iter().rev();
        let matches = tail_rows.filter(|(_, hash)| keys.is_none_or(|keys| keys.contains(*hash)));
        let has_route = |row: &Row| keys.is_none_or(|keys| keys.admits_route(row.slot()));
        let mut rows: Vec<_> =
            matches.map(|&(row, _)| row).filter(has_route).take(max_count).collect();
        for span in self.get_spans(range).rev() {
            if rows.len() == max_count {
                break;
            }
            let found = keys.map_or_else(|| span.read_rows(range), |keys| span.find(keys, range));
            let found = found.map_err(blame(span))?;
            rows.extend(found.into_iter().rev().filter(has_route).take(max_count - rows.len()));
        }
        Ok(rows)
    }

    /// Adds the captures in the Raft log to a status from `ShardState::get_partial_status`.
    pub fn complete_status(&self, status: &mut ShardStatus) -> Result<(), SpanError> {
        let retained = TimeRange {
            after: status.health.purged_through.max(status.tier.through),
            ..TimeRange::ALL
        };
        let (oldest_rows, _) = self.select(&Selection::Slots(SlotRange::ALL), retained, 1)?;
        status.health.oldest = oldest_rows.first().map(|row| row.timestamp);
        for run in status.runs.values_mut() {
            for PartitionStatus { slots, state, pending, start, .. } in &mut run.partitions {
                let count_after = |after| {
                    self.count_inbound(*slots, state.get_range_after(after).intersect(retained))
                };
                run.saved += count_after(*start)?;
                *pending = count_after(state.cursor)?;
            }
        }
        Ok(())
    }

    /// Counts the captures after `log_start` in each of `ranges`.
    pub fn count_purged(
        &self,
        log_start: Timestamp,
        ranges: Vec<PurgedRanges>,
    ) -> Result<Vec<(PurgedRanges, PurgedCounts)>, SpanError> {
        let retained = TimeRange { after: log_start, ..TimeRange::ALL };
        let mut counts = Vec::new();
        for ranges in ranges {
            let count =
                |range| self.count_inbound(ranges.partition.slots, retained.intersect(range));
            let (saved, pending) = (count(ranges.saved)?, count(ranges.pending)?);
            counts.push((ranges, PurgedCounts { saved, pending }));
        }
        Ok(counts)
    }

    /// Counts the saved inbound captures of `slots` in `range`, closed or not.
    pub fn count_inbound(&self, slots: SlotRange, range: TimeRange) -> Result<u64, SpanError> {
        let mut count = 0;
        for span in self.get_spans(range) {
            count += span.count_inbound(slots, range).map_err(blame(span))?;
        }
        let open_rows = self.open_rows.values().filter(|_| range.through > self.tail.closed);
        let open_rows = open_rows.flatten().filter(|(row, _)| range.contains(row.timestamp));
        let rows = self.get_tail_rows(range).iter().chain(open_rows);
        Ok(count + rows.filter(|(row, _)| row.is_inbound_in(slots)).count() as u64)
    }

    /// Returns the entry indexes of the first `max_count` commits from `first_index` on: those of
    /// `run`, or any.
    pub fn find_commits(
        &self,
        run: Option<RunId>,
        first_index: u64,
        max_count: usize,
    ) -> Result<Vec<u64>, SpanError> {
        let select = |commits: &[(RunId, u64)]| -> Vec<u64> {
            let matches = commits
                .iter()
                .filter(|commit| run.is_none_or(|run| commit.0 == run) && commit.1 >= first_index);
            matches.map(|&(_, entry_index)| entry_index).take(max_count).collect()
        };
        for span in self.spans.iter().filter(|span| span.extent().next_index > first_index) {
            let entry_indexes = select(&span.read_commits().map_err(blame(span))?);
            if !entry_indexes.is_empty() {
                return Ok(entry_indexes);
            }
        }
        Ok(select(&self.tail.commits))
    }
}
