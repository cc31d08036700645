//! The segments of one replica. Below the checkpoint there may be gaps, which are backfilled.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;

use super::segment::{self, Extent, SegmentBuilder, TEMPORARY_SUFFIX};
use crate::disk::{Directory, File};
use crate::types::Entry;

struct Segment {
    end_index: u64,
    length: u64,
    /// The file and record offsets of the segment that is being appended to.
    open_state: Option<(Arc<dyn File>, Vec<u32>)>,
    is_damaged: bool,
}

#[derive(Default)]
struct Table {
    /// By first index.
    segments: BTreeMap<u64, Segment>,
    /// Counts the changes that can make a concurrent read fail.
    version: u64,
    damage_count: u64,
}

impl Table {
    fn find_segment(&self, index: u64) -> Option<(Range<u64>, &Segment)> {
        let (first_index, segment) = self.segments.range(..=index).next_back()?;
        (index < segment.end_index).then_some((*first_index..segment.end_index, segment))
    }

    fn insert_sealed(&mut self, range: Range<u64>, length: u64, is_damaged: bool) {
        let segment = Segment { end_index: range.end, length, open_state: None, is_damaged };
        self.segments.insert(range.start, segment);
        self.version += 1;
    }
}

/// Methods that return [`io::Result`] or entries block on I/O; the others do not.
pub(crate) struct Archive {
    directory: Arc<dyn Directory>,
    table: Mutex<Table>,
    /// Held while a segment's name and its row in the table disagree.
    rename_lock: parking_lot::RwLock<()>,
}

impl Archive {
    /// Lists the segments. Open ones are cut after their last intact record, and all but the last
    /// are sealed. Returns the last for further appends, which needs no free disk space.
    pub(super) fn open(
        directory: Arc<dyn Directory>,
    ) -> io::Result<(Self, Option<SegmentBuilder>)> {
        let archive = Self { directory, table: Mutex::default(), rename_lock: Default::default() };
        let directory = &*archive.directory;
        let mut names = directory.list_files()?;
        names.sort();
        let mut open_segment = None;
        for name in names {
            if name.ends_with(TEMPORARY_SUFFIX) {
                directory.remove_file(&name)?;
            } else if let Some(range) = segment::parse_sealed_name(&name) {
                open_segment.take().map(|builder| archive.seal_segment(&builder)).transpose()?;
                let length = directory.open_file(&name, false)?.get_length()?;
                archive.table.lock().insert_sealed(range, length, false);
            } else if let Some(first_index) = segment::parse_open_name(&name) {
                open_segment.take().map(|builder| archive.seal_segment(&builder)).transpose()?;
                open_segment = archive.recover_open_segment(first_index..u64::MAX)?;
            }
        }
        directory.sync()?;
        Ok((archive, open_segment))
    }

    fn recover_open_segment(&self, range: Range<u64>) -> io::Result<Option<SegmentBuilder>> {
        let (builder, is_intact) = SegmentBuilder::recover(&*self.directory, range)?;
        if builder.range().is_empty() {
            self.directory.remove_file(builder.name())?;
            return Ok(None);
        }
        builder.file.sync()?;
        self.publish_open_segment(&builder);
        if !is_intact {
            self.mark_damaged(builder.range().start, None);
        }
        Ok(Some(builder))
    }

    pub(super) fn create_open_segment(&self, first_index: u64) -> io::Result<SegmentBuilder> {
        let name = segment::get_open_name(first_index);
        let builder = SegmentBuilder::create(&*self.directory, name, first_index)?;
        self.directory.sync()?;
        Ok(builder)
    }

    /// Starts a segment that stays invisible until [`Archive::seal_segment`].
    pub fn create_temporary_segment(&self, first_index: u64) -> io::Result<SegmentBuilder> {
        SegmentBuilder::create(&*self.directory, format!("backfill{TEMPORARY_SUFFIX}"), first_index)
    }

    /// Frees the space of a temporary segment that will not be sealed, if there is one.
    pub fn remove_temporary_segment(&self) {
        let _ = self.directory.remove_file(&format!("backfill{TEMPORARY_SUFFIX}"));
    }

    /// Makes the entries of `builder` readable.
    pub(super) fn publish_open_segment(&self, builder: &SegmentBuilder) {
        let mut table = self.table.lock();
        let segment = table.segments.entry(builder.range().start).or_insert_with(|| {
            let open_state = Some((builder.file.clone(), Vec::new()));
            Segment { end_index: 0, length: 0, open_state, is_damaged: false }
        });
        (segment.end_index, segment.length) = (builder.range().end, builder.length());
        if let Some((_, offsets)) = &mut segment.open_state {
            offsets.extend_from_slice(&builder.offsets[offsets.len()..]);
        }
    }

    /// Completes `builder`. It replaces a sealed segment with the same range.
    pub fn seal_segment(&self, builder: &SegmentBuilder) -> io::Result<()> {
        let range = builder.range();
        if range.is_empty() {
            return self.directory.remove_file(builder.name());
        }
        let length = builder.write_footer()?;
        {
            let _guard = self.rename_lock.write();
            self.directory.rename_file(builder.name(), &segment::get_sealed_name(&range))?;
            let mut table = self.table.lock();
            let previous = table.segments.get(&range.start);
            let is_damaged = previous.is_some_and(|row| row.is_damaged && row.open_state.is_some());
            table.insert_sealed(range, length, is_damaged);
        }
        self.directory.sync()
    }

    /// Durably removes the entries from `end_index` on, and the corrupt ones just before it. Returns
    /// the segment that is cut, open for appends.
    pub(super) fn truncate(
        &self,
        end_index: u64,
        open_segment: Option<SegmentBuilder>,
    ) -> io::Result<Option<SegmentBuilder>> {
        let _guard = self.rename_lock.write();
        let mut open_segment = open_segment;
        if let Some(builder) = open_segment.take_if(|builder| builder.range().is_empty()) {
            self.directory.remove_file(builder.name())?;
        }
        // Newest first, so that a crash leaves a prefix of the log.
        while let Some(range) = self.list_segments().pop().filter(|range| range.end > end_index) {
            let open_name = segment::get_open_name(range.start);
            let is_open = open_segment.take().is_some();
            let name = if is_open { open_name.clone() } else { segment::get_sealed_name(&range) };
            self.forget_segment(range.start);
            if range.start < end_index {
                self.directory.rename_file(&name, &open_name)?;
                self.directory.sync()?;
                return self.recover_open_segment(range.start..end_index);
            }
            self.directory.remove_file(&name)?;
            self.directory.sync()?;
        }
        Ok(open_segment)
    }

    /// Deletes the sealed segments that end at or before `index`.
    pub fn delete_before(&self, index: u64) -> io::Result<()> {
        for range in self.list_segments().into_iter().take_while(|range| range.end <= index) {
            if self.is_sealed(range.start) {
                self.forget_segment(range.start);
                self.directory.remove_file(&segment::get_sealed_name(&range))?;
            }
        }
        Ok(())
    }

    /// Deletes every record before `index`. The later ones of its segment, which must be sealed, move
    /// to a new segment.
    pub(super) fn cut_before(&self, index: u64) -> io::Result<()> {
        self.delete_before(index)?;
        let Some(range) = self.list_segments().into_iter().find(|range| range.start < index) else {
            return Ok(());
        };
        let entries = self.read_entries(index..range.end, usize::MAX);
        if entries.len() as u64 != range.end - index {
            // The corrupt entry may be unapplied, and is needed if this replica is added again.
            return Ok(());
        }
        let name = format!("cut{TEMPORARY_SUFFIX}");
        let mut builder = SegmentBuilder::create(&*self.directory, name, index)?;
        builder.append_entries(&entries)?;
        self.seal_segment(&builder)?;
        self.forget_segment(range.start);
        self.directory.remove_file(&segment::get_sealed_name(&range))
    }

    fn forget_segment(&self, first_index: u64) {
        let mut table = self.table.lock();
        table.segments.remove(&first_index);
        table.version += 1;
    }

    /// Reads about `max_bytes` from the start of `range`, within one segment. The result is empty
    /// if the first entry is absent or corrupt; in the latter case its segment is marked.
    pub fn read_entries(&self, range: Range<u64>, max_bytes: usize) -> Vec<Entry> {
        loop {
            let guard = self.rename_lock.read();
            let table = self.table.lock();
            let version = table.version;
            let Some((segment_range, segment)) = table.find_segment(range.start) else {
                return Vec::new();
            };
            let range = range.start..range.end.min(segment_range.end);
            let open_extent = segment.open_state.as_ref().map(|(file, offsets)| {
                let get_offset = |index: u64| offsets[(index - segment_range.start) as usize];
                (file.clone(), Extent([range.start, range.start + 1, range.end].map(get_offset)))
            });
            drop(table);
            let located = open_extent.map(Ok).unwrap_or_else(|| {
                let name = segment::get_sealed_name(&segment_range);
                let file = self.directory.open_file(&name, false)?;
                drop(guard);
                Extent::read_from_footer(&*file, &segment_range, &range).map(|found| (file, found))
            });
            let result = located
                .and_then(|(file, extent)| extent.read_entries(&*file, range.clone(), max_bytes));
            match result {
                Ok(entries) if !entries.is_empty() => return entries,
                _ if self.table.lock().version != version => continue,
                result => self.mark_damaged(range.start, result.err()),
            }
            return Vec::new();
        }
    }

    fn mark_damaged(&self, index: u64, error: Option<io::Error>) {
        let mut table = self.table.lock();
        if let Some((_, segment)) = table.segments.range_mut(..=index).next_back()
            && !std::mem::replace(&mut segment.is_damaged, true)
        {
            tracing::error!(index, ?error, "an entry is corrupt; its segment will be repaired");
            table.damage_count += 1;
        }
    }

    pub fn list_segments(&self) -> Vec<Range<u64>> {
        self.table.lock().segments.iter().map(|(first, row)| *first..row.end_index).collect()
    }

    pub fn list_damaged_segments(&self) -> Vec<Range<u64>> {
        let table = self.table.lock();
        let damaged = table.segments.iter().filter(|(_, row)| row.is_damaged);
        damaged.map(|(first, row)| *first..row.end_index).collect()
    }

    /// Returns the parts of `range` that no segment covers.
    pub fn list_gaps(&self, range: Range<u64>) -> Vec<Range<u64>> {
        let mut gaps = Vec::new();
        let mut index = range.start;
        for segment in self.list_segments().into_iter().chain(Some(range.end..range.end)) {
            gaps.extend(Some(index..segment.start.min(range.end)).filter(|gap| !gap.is_empty()));
            index = index.max(segment.end);
        }
        gaps
    }

    /// Returns the first index of the segment that is being appended to.
    pub fn find_open_segment(&self) -> Option<u64> {
        let table = self.table.lock();
        let (first_index, row) = table.segments.last_key_value()?;
        row.open_state.is_some().then_some(*first_index)
    }

    pub fn is_sealed(&self, first_index: u64) -> bool {
        self.table.lock().segments.get(&first_index).is_some_and(|row| row.open_state.is_none())
    }

    /// Returns the start of the segment that holds `index`, or `index` if none does.
    pub fn round_down_to_segment(&self, index: u64) -> u64 {
        self.table.lock().find_segment(index).map_or(index, |(range, _)| range.start)
    }

    pub fn get_stored_bytes(&self) -> u64 {
        self.table.lock().segments.values().map(|row| row.length).sum()
    }

    pub fn get_damage_count(&self) -> u64 {
        self.table.lock().damage_count
    }

    /// Returns the start of the oldest segment to keep within `max_bytes`, or `None` if all fit.
    pub fn find_retention_index(&self, max_bytes: u64) -> Option<u64> {
        let (mut total_bytes, mut kept_index) = (0, None);
        for (first_index, row) in self.table.lock().segments.iter().rev() {
            total_bytes += row.length;
            if total_bytes > max_bytes && kept_index.is_some() {
                return kept_index;
            }
            kept_index = Some(*first_index);
        }
        None
    }
}
