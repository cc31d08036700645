//! One replica's index of its saved records, in timestamp order and by session or parent.
//!
//! The index is derived from applied entries, so it is never replicated and can always be rebuilt.
//! A row waits in memory until its timestamp closes, joins the sorted tail, and is then written to
//! a [`Span`] file. Memory depends on the capture rate and the closing lag, not on the number of
//! sessions.

mod query;
mod row;
mod span;

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use shadowtee_capture::{RunId, Timestamp};

pub(crate) use self::query::Selection;
pub(crate) use self::row::{KeySet, Row};
pub(crate) use self::span::{Extent, Span, estimate_span_bytes, get_bucket};
use crate::TimeRange;
use crate::batch::decode_batch;
use crate::command::{Command, DecodeError};
use crate::state::Exclusion;

/// Open rows are grouped by `timestamp >> OPEN_BUCKET_SHIFT`, about 34 ms.
const OPEN_BUCKET_SHIFT: u32 = 25;

/// When the tail becomes a span. Retention purges whole spans.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SpanLimits {
    pub row_count: usize,
    pub entry_bytes: u64,
    pub duration: Duration,
}

/// A span file that cannot be read. The index must be rebuilt from its start.
#[derive(Debug, thiserror::Error)]
#[error("index file {}: {error}", path.display())]
pub(crate) struct SpanError {
    pub after: Timestamp,
    path: PathBuf,
    error: io::Error,
}

pub(crate) struct Index {
    directory: PathBuf,
    /// Adjacent time ranges, oldest first.
    spans: Vec<Span>,
    tail: Tail,
    /// The rows after the closed timestamp, with their key hashes.
    open_rows: BTreeMap<u64, Vec<(Row, u32)>>,
    /// The size of the records of `open_rows`.
    open_bytes: u64,
    /// The first entry that is not indexed yet.
    next_index: u64,
}

/// The closed rows after the last span.
#[derive(Default)]
struct Tail {
    after: Timestamp,
    closed: Timestamp,
    /// The first closed timestamp after `after`, from which the tail's age is measured.
    first_closed: Option<Timestamp>,
    /// Earlier entries are counted in a span already, and are read only for their open rows.
    first_index: u64,
    rows: Vec<(Row, u32)>,
    commits: Vec<(RunId, u64)>,
    entry_bytes: u64,
}

impl Index {
    /// Loads the spans in `directory` up to the first damaged or missing one, and deletes the rest.
    pub fn open(directory: &Path) -> io::Result<Self> {
        std::fs::create_dir_all(directory)?;
        let files = std::fs::read_dir(directory)?.map(|file| file.map(|file| file.path()));
        let mut paths = files.collect::<io::Result<Vec<_>>>()?;
        paths.retain(|path| path.extension().is_some_and(|found| found == span::SPAN_EXTENSION));
        paths.sort();
        let mut spans: Vec<Span> = Vec::new();
        for path in &paths {
            let Ok(span) = Span::open(path.clone()) else { break };
            let previous_end = spans.last().map(|previous| previous.extent().range.through);
            if previous_end.is_some_and(|end| end != span.extent().range.after) {
                break;
            }
            spans.push(span);
        }
        paths[spans.len()..].iter().try_for_each(std::fs::remove_file)?;
        let mut index = Self {
            directory: directory.into(),
            spans,
            tail: Tail::default(),
            open_rows: BTreeMap::new(),
            open_bytes: 0,
            next_index: 0,
        };
        index.rewind_to_last_span();
        Ok(index)
    }

    fn rewind_to_last_span(&mut self) {
        let extent = self.spans.last().map(|span| span.extent());
        self.tail = extent.map_or_else(Tail::default, Tail::follow);
        self.open_rows.clear();
        self.open_bytes = 0;
        self.next_index = extent.map_or(0, |extent| extent.resume_index);
    }

    /// Discards everything after `after`, so that those entries are indexed again.
    pub fn rewind(&mut self, after: Timestamp) {
        let kept_count = self.spans.partition_point(|span| span.extent().range.through <= after);
        self.spans.drain(kept_count..).rev().for_each(|span| remove_span_file(&span));
        self.rewind_to_last_span();
    }

    /// Discards everything that came from an entry at or after `end_index`.
    pub fn truncate(&mut self, end_index: u64) -> io::Result<()> {
        let kept_count = self.spans.partition_point(|span| span.extent().next_index <= end_index);
        if kept_count < self.spans.len() || self.next_index > end_index {
            self.spans.drain(kept_count..).rev().for_each(|span| remove_span_file(&span));
            self.rewind_to_last_span();
            std::fs::File::open(&self.directory)?.sync_all()?;
        }
        Ok(())
    }

    pub fn next_index(&self) -> u64 {
        self.next_index
    }

    pub fn closed(&self) -> Timestamp {
        self.tail.closed
    }

    /// The index has every saved record after this timestamp.
    pub fn start(&self) -> Timestamp {
        self.spans.first().map_or(self.tail.after, |span| span.extent().range.after)
    }

    /// Whether the index has every saved record after `after`, and every commit from `first_index` on.
    /// A span that lists only such commits is needed although its records are purged.
    pub fn covers(&self, after: Timestamp, first_index: u64) -> bool {
        let own_index =
            self.spans.first().map_or(self.tail.first_index, |it| it.extent().first_index);
        self.start() <= after && own_index <= first_index
    }

    /// Records that no entry before `next_index` remains to be indexed.
    pub fn skip_to(&mut self, next_index: u64) {
        self.next_index = self.next_index.max(next_index);
    }

    /// Indexes the applied entry at `entry_index`.
    pub fn add_entry(
        &mut self,
        entry_index: u64,
        entry: &[u8],
        exclusion: Option<Exclusion>,
    ) -> Result<(), DecodeError> {
        let (command, batch) = Command::decode(entry)?;
        self.next_index = entry_index + 1;
        let is_new = entry_index >= self.tail.first_index;
        let mut row_bytes = 0;
        match command {
            Command::Append(_) => {
                let exclusion = exclusion.unwrap_or_default();
                let mut offset = entry.len() - batch.len();
                for (ordinal, (item, length)) in (0..).zip(decode_batch(batch)) {
                    if let Some((row, hash)) = Row::new(&item, entry_index, offset, length)
                        && row.timestamp > self.tail.closed
                        && !exclusion.excludes(ordinal, row.timestamp)
                    {
                        let bucket = self.open_rows.entry(row.timestamp.0 >> OPEN_BUCKET_SHIFT);
                        bucket.or_default().push((row, hash));
                        row_bytes += length as u64;
                    }
                    offset += length;
                }
            }
            Command::Tick(tick) if tick.closed > self.tail.closed => self.close(tick.closed),
            Command::Commit(commit) if is_new && exclusion.is_none() && commit.has_outcomes() => {
                self.tail.commits.push((commit.partition.run, entry_index));
            }
            _ => {}
        }
        self.open_bytes += row_bytes;
        if is_new {
            self.tail.entry_bytes += entry.len() as u64 - row_bytes;
        }
        Ok(())
    }

    fn close(&mut self, closed: Timestamp) {
        self.tail.closed = closed;
        self.tail.first_closed.get_or_insert(closed);
        while let Some(mut bucket) = self.open_rows.first_entry()
            && *bucket.key() <= closed.0 >> OPEN_BUCKET_SHIFT
        {
            let rows = bucket.get_mut();
            rows.sort_unstable_by_key(|(row, _)| row.timestamp);
            let closed_count = rows.partition_point(|(row, _)| row.timestamp <= closed);
            let byte_count: u64 =
                rows[..closed_count].iter().map(|(row, _)| u64::from(row.length)).sum();
            self.open_bytes -= byte_count;
            self.tail.entry_bytes += byte_count;
            self.tail.rows.extend(rows.drain(..closed_count));
            if !rows.is_empty() {
                break;
            }
            bucket.remove();
        }
    }

    pub fn is_tail_full(&self, limits: SpanLimits) -> bool {
        let Tail { first_closed, closed, rows, entry_bytes, .. } = &self.tail;
        first_closed.is_some_and(|first_closed| {
            rows.len() >= limits.row_count
                || *entry_bytes >= limits.entry_bytes
                || closed.duration_since(first_closed) >= limits.duration
        })
    }

    /// Returns the disk space that the rows in memory will need.
    pub fn estimate_unwritten_bytes(&self) -> u64 {
        estimate_span_bytes(
            self.tail.rows.len() + self.open_rows.values().map(Vec::len).sum::<usize>(),
        )
    }

    /// Writes the tail to a file. Queries can continue until [`Index::replace_tail`].
    pub fn write_tail(&self) -> io::Result<Span> {
        let open_indexes = self.open_rows.values().flatten().map(|(row, _)| row.entry_index);
        let extent = Extent {
            range: TimeRange { after: self.tail.after, through: self.tail.closed },
            resume_index: open_indexes.min().unwrap_or(self.next_index),
            next_index: self.next_index,
            entry_bytes: self.tail.entry_bytes,
            first_index: self.tail.first_index,
        };
        Span::create(&self.directory, extent, &self.tail.rows, &self.tail.commits)
    }

    /// Replaces the tail with `span` from [`Index::write_tail`], unless a rewind came between.
    pub fn replace_tail(&mut self, span: Span) {
        if span.extent().next_index != self.next_index {
            return remove_span_file(&span);
        }
        // The next tail is likely as long, so it reuses the allocation.
        let mut rows = std::mem::take(&mut self.tail.rows);
        rows.shrink_to_fit();
        rows.clear();
        self.tail = Tail { rows, ..Tail::follow(span.extent()) };
        self.spans.push(span);
    }

    /// Returns the newest span that retention must purge: one that ends at or before `cutoff`, or
    /// whose removal is needed to bring the log down to `max_bytes`.
    pub fn find_expired_span(&self, cutoff: Timestamp, max_bytes: u64) -> Option<Extent> {
        let mut byte_count = self.tail.entry_bytes + self.open_bytes;
        let expired = self.spans.iter().rev().find(|span| {
            byte_count += span.get_stored_bytes();
            byte_count > max_bytes || span.extent().range.through <= cutoff
        });
        expired.map(|span| span.extent())
    }

    /// Returns the size of the entries and index files that are not wholly at or before `after`.
    pub fn get_stored_bytes(&self, after: Timestamp) -> u64 {
        let spans = self.spans.iter().filter(|span| span.extent().range.through > after);
        self.tail.entry_bytes + self.open_bytes + spans.map(Span::get_stored_bytes).sum::<u64>()
    }

    /// Returns the first span that ends after `after`.
    pub fn find_span_after(&self, after: Timestamp) -> Option<Extent> {
        self.spans.iter().map(Span::extent).find(|extent| extent.range.through > after)
    }

    /// Deletes the spans that have no record after `through`, and no commit from `first_index` on.
    pub fn purge(&mut self, through: Timestamp, first_index: u64) {
        let purged_count = self.spans.partition_point(|span| {
            span.extent().range.through <= through && span.extent().next_index <= first_index
        });
        self.spans.drain(..purged_count).for_each(|span| remove_span_file(&span));
    }
}

impl Tail {
    fn follow(extent: Extent) -> Self {
        let closed = extent.range.through;
        Self { after: closed, closed, first_index: extent.next_index, ..Self::default() }
    }
}

fn remove_span_file(span: &Span) {
    if let Err(error) = std::fs::remove_file(span.path()) {
        tracing::warn!(path = %span.path().display(), %error, "cannot delete an index file");
    }
}
