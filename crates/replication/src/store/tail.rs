//! The in-memory end of the log: every entry that is not on disk yet, and the newest that are.

use std::collections::VecDeque;
use std::ops::Range;

use super::segment::get_record_bytes;
use crate::types::{Entry, LogId, LogOutline, Vote, get_end_index};

/// What an entry occupies in memory besides its record.
const ENTRY_OVERHEAD_BYTES: usize = 128;

/// The log as Raft has submitted it, ahead of the disk.
pub(crate) struct Tail {
    pub vote: Vote,
    pub outline: LogOutline,
    /// Raft no longer reads entries up to this one. They stay on disk until the user purges them.
    pub released_id: Option<LogId>,
    pub unwritten_bytes: usize,
    entries: VecDeque<Entry>,
    entry_bytes: usize,
    capacity_bytes: usize,
    /// The entries before this index can be read from disk.
    written_end_index: u64,
}

impl Tail {
    pub(super) fn new(
        vote: Vote,
        outline: LogOutline,
        released_id: Option<LogId>,
        capacity_bytes: usize,
    ) -> Self {
        Self {
            vote,
            outline,
            released_id,
            unwritten_bytes: 0,
            entries: VecDeque::new(),
            entry_bytes: 0,
            capacity_bytes,
            written_end_index: 0,
        }
    }

    pub fn last_id(&self) -> Option<LogId> {
        self.outline.last_id.max(self.released_id)
    }

    pub(super) fn push_entries(&mut self, entries: &[Entry]) {
        if self.entries.back().is_some_and(|last| last.id.index + 1 != entries[0].id.index) {
            // A snapshot has skipped ahead, after waiting for all earlier writes.
            self.entries.clear();
            self.entry_bytes = 0;
        }
        for entry in entries {
            self.outline.push_entry(entry);
            self.unwritten_bytes += get_record_bytes(entry);
            self.entry_bytes += get_record_bytes(entry) + ENTRY_OVERHEAD_BYTES;
            self.entries.push_back(entry.clone());
        }
    }

    pub(super) fn mark_written(&mut self, end_index: u64, written_bytes: usize) {
        self.unwritten_bytes -= written_bytes;
        self.written_end_index = end_index;
        self.evict_entries(end_index, self.capacity_bytes);
    }

    /// Removes the entries before `end_index` that are on disk.
    pub fn evict_before(&mut self, end_index: u64) {
        self.evict_entries(end_index.min(self.written_end_index), 0);
    }

    pub fn get_cached_bytes(&self) -> usize {
        self.entry_bytes
    }

    fn evict_entries(&mut self, end_index: u64, retained_bytes: usize) {
        while self.entry_bytes > retained_bytes
            && let Some(entry) = self.entries.pop_front_if(|entry| entry.id.index < end_index)
        {
            self.entry_bytes -= get_record_bytes(&entry) + ENTRY_OVERHEAD_BYTES;
        }
    }

    pub(super) fn truncate_after(&mut self, last_id: Option<LogId>) {
        let end_index = get_end_index(last_id);
        self.outline.truncate(end_index);
        self.written_end_index = self.written_end_index.min(end_index);
        while let Some(entry) = self.entries.pop_back_if(|entry| entry.id.index >= end_index) {
            self.entry_bytes -= get_record_bytes(&entry) + ENTRY_OVERHEAD_BYTES;
        }
    }

    /// Returns about `max_bytes` from the start of `range`, or nothing if that is not in memory.
    pub(super) fn get_entries(&self, range: &Range<u64>, max_bytes: usize) -> Vec<Entry> {
        let skipped_count =
            self.entries.front().and_then(|first| range.start.checked_sub(first.id.index));
        let Some(skipped_count) = skipped_count else { return Vec::new() };
        let mut total_bytes = 0;
        self.entries
            .range((skipped_count as usize).min(self.entries.len())..)
            .take_while(|entry| {
                total_bytes += get_record_bytes(entry);
                let index = entry.id.index;
                index < range.end && (total_bytes <= max_bytes || index == range.start)
            })
            .cloned()
            .collect()
    }
}
