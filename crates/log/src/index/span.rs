//! An immutable index file for one time range.
//!
//! The file is a sequence of blocks, each followed by its CRC-32C: the rows in timestamp order,
//! the key buckets, the commits, and the header. The last four bytes are the header's length.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, Write};
use std::ops::{ControlFlow, Range};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shadowtee_capture::{RunId, SLOT_COUNT, Slot, SlotRange, Timestamp};

use super::row::{KeySet, ROW_SIZE, Row};
use crate::TimeRange;
use crate::command::{decode_versioned, encode_versioned};

/// From version 2, the header is followed by [`Extent::first_index`].
const SPAN_VERSION: u8 = 2;
pub(super) const SPAN_EXTENSION: &str = "span";
const ROWS_PER_BLOCK: usize = 512;
const KEYS_PER_BUCKET: usize = 512;
const KEY_SIZE: usize = 8;
const CHECKSUM_SIZE: usize = 4;
const MAX_CACHED_COUNT_COUNT: usize = 256;

/// Returns about the size of a span file with `row_count` rows.
pub(crate) fn estimate_span_bytes(row_count: usize) -> u64 {
    // The header has up to 4 bytes for each slot that has a row.
    (row_count * (ROW_SIZE + KEY_SIZE + 1) + 4 * row_count.min(SLOT_COUNT.into())) as u64
}

/// The part of the log that a span covers.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Extent {
    pub range: TimeRange,
    /// No earlier entry has a record after `range`.
    pub resume_index: u64,
    /// The span has the commits before this entry.
    pub next_index: u64,
    /// The size of the span's records, and of all else in the entries since the previous span.
    pub entry_bytes: u64,
    /// The span has no commit before this entry. It is 0 in a file of version 1.
    #[serde(skip)]
    pub first_index: u64,
}

#[derive(Debug, Serialize, Deserialize)]
struct Header {
    extent: Extent,
    /// The start of each block before the header, and the start of the header.
    block_offsets: Vec<u32>,
    /// The last timestamp of each row block.
    block_timestamps: Vec<Timestamp>,
    bucket_count: usize,
    inbound_counts: Vec<(Slot, u32)>,
}

pub(crate) struct Span {
    path: PathBuf,
    header: Header,
    /// A run's start is counted again for every status request.
    cached_counts: Mutex<HashMap<(SlotRange, Timestamp, Timestamp), u64>>,
}

fn get_checksum(bytes: &[u8]) -> [u8; CHECKSUM_SIZE] {
    (crc_fast::checksum(crc_fast::CrcAlgorithm::Crc32Iscsi, bytes) as u32).to_le_bytes()
}

pub(crate) fn get_bucket(hash: u32, bucket_count: usize) -> usize {
    ((u64::from(hash) * bucket_count as u64) >> 32) as usize
}

fn read_checked(file: &File, range: Range<u64>) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; (range.end - range.start) as usize];
    file.read_exact_at(&mut bytes, range.start)?;
    let checksum = bytes.split_off(bytes.len().saturating_sub(CHECKSUM_SIZE));
    if checksum != get_checksum(&bytes) {
        return Err(io::Error::other(format!("checksum mismatch in bytes {range:?}")));
    }
    Ok(bytes)
}

/// Builds the content of a span file.
struct BlockWriter {
    bytes: Vec<u8>,
    offsets: Vec<u32>,
}

impl BlockWriter {
    fn add_block<Item: AsRef<[u8]>>(&mut self, items: impl IntoIterator<Item = Item>) {
        let start = self.bytes.len();
        self.offsets.push(start as u32);
        items.into_iter().for_each(|item| self.bytes.extend_from_slice(item.as_ref()));
        let checksum = get_checksum(&self.bytes[start..]);
        self.bytes.extend_from_slice(&checksum);
    }
}

impl Span {
    /// Writes a span durably. `rows` are in timestamp order, each with its key hash.
    pub fn create(
        directory: &Path,
        extent: Extent,
        rows: &[(Row, u32)],
        commits: &[(RunId, u64)],
    ) -> io::Result<Self> {
        let bytes = Vec::with_capacity(rows.len() * (ROW_SIZE + KEY_SIZE + 1));
        let mut writer = BlockWriter { bytes, offsets: Vec::new() };
        let mut block_timestamps = Vec::new();
        for block in rows.chunks(ROWS_PER_BLOCK) {
            writer.add_block(block.iter().map(|(row, _)| row.encode()));
            block_timestamps.extend(block.last().map(|(row, _)| row.timestamp));
        }
        let bucket_count = rows.len().div_ceil(KEYS_PER_BUCKET).max(1);
        let (mut bucket_ends, mut slot_counts) =
            (vec![0; bucket_count], vec![0; SLOT_COUNT.into()]);
        for &(row, hash) in rows {
            bucket_ends[get_bucket(hash, bucket_count)] += 1;
            slot_counts[usize::from(row.slot().index())] += u32::from(row.is_inbound());
        }
        // A counting sort: each count becomes its bucket's start, and then advances to its end.
        bucket_ends.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
        let mut keys = vec![[0; KEY_SIZE]; rows.len()];
        for (row_index, &(_, hash)) in (0..).zip(rows) {
            let end = &mut bucket_ends[get_bucket(hash, bucket_count)];
            keys[*end] = (u64::from(hash) << 32 | row_index).to_le_bytes();
            *end += 1;
        }
        let mut start = 0;
        for end in bucket_ends {
            writer.add_block([keys[std::mem::replace(&mut start, end)..end].as_flattened()]);
        }
        writer.add_block([encode_versioned(SPAN_VERSION, &commits, 0)]);

        let mut block_offsets = writer.offsets.clone();
        block_offsets.push(writer.bytes.len() as u32);
        let slot_counts = (0..).map(Slot::from_hash).zip(slot_counts);
        let inbound_counts = slot_counts.filter(|&(_, count)| count > 0).collect();
        let header =
            Header { extent, block_offsets, block_timestamps, bucket_count, inbound_counts };
        let encoded_header = encode_versioned(SPAN_VERSION, &(&header, extent.first_index), 0);
        writer.add_block([&encoded_header]);
        writer.bytes.extend(((encoded_header.len() + CHECKSUM_SIZE) as u32).to_le_bytes());

        let path = directory.join(format!("{:020}.{SPAN_EXTENSION}", extent.range.after.0));
        let mut file = File::create(&path)?;
        file.write_all(&writer.bytes)?;
        file.sync_all()?;
        File::open(directory)?.sync_all()?;
        Ok(Self { path, header, cached_counts: Mutex::default() })
    }

    pub fn open(path: PathBuf) -> io::Result<Self> {
        let file = File::open(&path)?;
        let header_end = file.metadata()?.len().saturating_sub(4);
        let mut length = [0; 4];
        file.read_exact_at(&mut length, header_end)?;
        let header_start = header_end.saturating_sub(u32::from_le_bytes(length).into());
        let bytes = read_checked(&file, header_start..header_end)?;
        // The extra byte is the `first_index` that version 1 lacks, and is not read otherwise.
        let bytes = [bytes, vec![0]].concat();
        let ((mut header, first_index), _) =
            decode_versioned::<(Header, u64)>(SPAN_VERSION, &bytes).map_err(io::Error::other)?;
        header.extent.first_index = first_index;
        Ok(Self { path, header, cached_counts: Mutex::default() })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn extent(&self) -> Extent {
        self.header.extent
    }

    /// The size of the span's entries and of its file.
    pub fn get_stored_bytes(&self) -> u64 {
        self.extent().entry_bytes + self.header.block_offsets.last().map_or(0, |&end| end.into())
    }

    fn read_block(&self, file: &File, block_index: usize) -> io::Result<Vec<u8>> {
        let offsets = &self.header.block_offsets;
        read_checked(file, offsets[block_index].into()..offsets[block_index + 1].into())
    }

    /// Visits the rows in `range`, in order.
    pub fn scan(
        &self,
        range: TimeRange,
        mut visit: impl FnMut(Row) -> ControlFlow<()>,
    ) -> io::Result<ControlFlow<()>> {
        let timestamps = &self.header.block_timestamps;
        let file = File::open(&self.path)?;
        let first_block_index = timestamps.partition_point(|&last| last <= range.after);
        for (block_index, &last) in timestamps.iter().enumerate().skip(first_block_index) {
            let block = self.read_block(&file, block_index)?;
            let rows = block.as_chunks::<ROW_SIZE>().0.iter().map(Row::decode);
            if rows.filter(|row| range.contains(row.timestamp)).try_for_each(&mut visit).is_break()
            {
                return Ok(ControlFlow::Break(()));
            }
            if last > range.through {
                break;
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    /// Returns the rows in `range`, in order.
    pub fn read_rows(&self, range: TimeRange) -> io::Result<Vec<Row>> {
        let mut rows = Vec::new();
        let _ = self.scan(range, |row| {
            rows.push(row);
            ControlFlow::Continue(())
        })?;
        Ok(rows)
    }

    /// Counts the inbound rows of `slots` in `range`.
    pub fn count_inbound(&self, slots: SlotRange, range: TimeRange) -> io::Result<u64> {
        let range = range.intersect(self.extent().range);
        if range == self.extent().range {
            let counts =
                self.header.inbound_counts.iter().filter(|(slot, _)| slots.contains(*slot));
            return Ok(counts.map(|&(_, count)| u64::from(count)).sum());
        }
        let cache_key = (slots, range.after, range.through);
        if let Some(&count) = self.cached_counts.lock().get(&cache_key) {
            return Ok(count);
        }
        let count =
            self.read_rows(range)?.iter().filter(|row| row.is_inbound_in(slots)).count() as u64;
        let mut cached_counts = self.cached_counts.lock();
        if cached_counts.len() >= MAX_CACHED_COUNT_COUNT {
            cached_counts.clear();
        }
        cached_counts.insert(cache_key, count);
        Ok(count)
    }

    /// Returns the rows in `range` whose key hash is in `keys`, in order.
    pub fn find(&self, keys: &KeySet, range: TimeRange) -> io::Result<Vec<Row>> {
        let Header { block_timestamps, bucket_count, .. } = &self.header;
        let file = File::open(&self.path)?;
        let mut buckets: Vec<_> =
            keys.hashes().iter().map(|&hash| get_bucket(hash, *bucket_count)).collect();
        buckets.dedup();
        let mut row_indexes = Vec::new();
        for bucket in buckets {
            let block = self.read_block(&file, block_timestamps.len() + bucket)?;
            let entries = block.as_chunks().0.iter().map(|&bytes| u64::from_le_bytes(bytes));
            let matches = entries.filter(|entry| keys.contains((entry >> 32) as u32));
            row_indexes.extend(matches.map(|entry| entry as u32 as usize));
        }
        row_indexes.sort_unstable();
        let mut rows = Vec::new();
        for group in row_indexes.chunk_by(|a, b| a / ROWS_PER_BLOCK == b / ROWS_PER_BLOCK) {
            let block = self.read_block(&file, group[0] / ROWS_PER_BLOCK)?;
            let encoded_rows = block.as_chunks::<ROW_SIZE>().0;
            let found =
                group.iter().map(|index| Row::decode(&encoded_rows[index % ROWS_PER_BLOCK]));
            rows.extend(found.filter(|row| range.contains(row.timestamp)));
        }
        Ok(rows)
    }

    /// Returns the run and the entry index of each commit, in order.
    pub fn read_commits(&self) -> io::Result<Vec<(RunId, u64)>> {
        let block_index = self.header.block_timestamps.len() + self.header.bucket_count;
        let block = self.read_block(&File::open(&self.path)?, block_index)?;
        Ok(decode_versioned(SPAN_VERSION, &block).map_err(io::Error::other)?.0)
    }
}
