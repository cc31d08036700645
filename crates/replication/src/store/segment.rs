//! A file of consecutive entries. All integers are little-endian.
//!
//! A segment is `STSG`, a `u32` format version, and records. Sealing appends the `u32` offset of
//! every record and of the records' end, and renames `FIRST.open` to `FIRST-END.segment`. The
//! offsets need no checksum, because a record states its own index.
//!
//! | Bytes of a record | Field |
//! |---|---|
//! | 0..4 | CRC-32C of the rest of the record |
//! | 4..8 | payload length |
//! | 8..16 | index |
//! | 16..24 | term |
//! | 24 | kind: 0 blank, 1 command, 2 membership |
//! | 25.. | payload |
//!
//! A blank entry with the payload `lost` replaces an entry whose loss an operator has accepted.
//! An empty command does so where no checkpoint covers the entry.

use std::io::{self, IoSlice};
use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};

use super::compute_checksum;
use crate::disk::{Directory, File};
use crate::types::{Entry, EntryKind, LogId};

const FILE_HEADER: &[u8; 8] = b"STSG\x01\0\0\0";
const RECORD_HEADER_BYTES: usize = 25;
const OFFSET_BYTES: u64 = 4;

/// Limits the search for the next intact record, so that few positions need a checksum.
const MAX_SKIPPED_ENTRY_COUNT: u64 = 1 << 26;

pub(super) const TEMPORARY_SUFFIX: &str = ".partial";

pub(super) fn get_open_name(first_index: u64) -> String {
    format!("{first_index:020}.open")
}

pub(super) fn get_sealed_name(range: &Range<u64>) -> String {
    format!("{:020}-{:020}.segment", range.start, range.end)
}

pub(super) fn parse_open_name(name: &str) -> Option<u64> {
    name.strip_suffix(".open")?.parse().ok()
}

pub(super) fn parse_sealed_name(name: &str) -> Option<Range<u64>> {
    let (start, end) = name.strip_suffix(".segment")?.split_once('-')?;
    Some(start.parse().ok()?..end.parse().ok()?)
}

/// Returns the size of `entry` in a segment.
pub(crate) fn get_record_bytes(entry: &Entry) -> usize {
    RECORD_HEADER_BYTES + entry.payload.len()
}

fn encode_record_header(entry: &Entry) -> [u8; RECORD_HEADER_BYTES] {
    let mut header = [0; RECORD_HEADER_BYTES];
    let mut fields = &mut header[4..];
    fields.put_u32_le(entry.payload.len() as u32);
    fields.put_u64_le(entry.id.index);
    fields.put_u64_le(entry.id.term);
    fields.put_u8(entry.kind as u8);
    let checksum = compute_checksum(&[&header[4..], &entry.payload]);
    header[..4].copy_from_slice(&checksum.to_le_bytes());
    header
}

/// Removes the record at the start of `bytes`, if it is complete, intact and at `expected_index`.
fn decode_record(bytes: &mut Bytes, expected_index: u64) -> Option<Entry> {
    let mut header = bytes.get(..RECORD_HEADER_BYTES)?;
    let checksum = header.get_u32_le();
    let length = RECORD_HEADER_BYTES + header.get_u32_le() as usize;
    let (index, term) = (header.get_u64_le(), header.get_u64_le());
    let kinds = [EntryKind::Blank, EntryKind::Command, EntryKind::Membership];
    let kind = *kinds.get(usize::from(header.get_u8()))?;
    if index != expected_index || compute_checksum(&[bytes.get(4..length)?]) != checksum {
        return None;
    }
    let payload = bytes.split_to(length).slice(RECORD_HEADER_BYTES..);
    Some(Entry { id: LogId { term, index }, kind, payload })
}

fn decode_records(mut bytes: Bytes, range: Range<u64>) -> Vec<Entry> {
    range.map_while(|index| decode_record(&mut bytes, index)).collect()
}

/// Returns the intact entries at the start of a segment, without using its offsets.
pub(super) fn scan_entries(file: &dyn File, range: Range<u64>) -> io::Result<Vec<Entry>> {
    let mut bytes = file.read_at(0, file.get_length()? as usize)?;
    if bytes.len() < FILE_HEADER.len() {
        return Ok(Vec::new());
    }
    // The version in the vote file guards against other formats; here a mismatch is only damage,
    // and each record is verified by itself.
    bytes.advance(FILE_HEADER.len());
    Ok(decode_records(bytes, range))
}

/// Returns the offset, index and length of the first intact record from `offset` on that is in `range`.
fn find_record(bytes: &Bytes, offset: usize, range: Range<u64>) -> Option<(usize, u64, usize)> {
    let range = range.start..range.end.min(range.start + MAX_SKIPPED_ENTRY_COUNT);
    let headers = bytes.get(offset..)?.windows(RECORD_HEADER_BYTES);
    (offset..).zip(headers).find_map(|(offset, header)| {
        let index = Some((&header[8..]).get_u64_le()).filter(|index| range.contains(index))?;
        let entry = decode_record(&mut bytes.slice(offset..), index)?;
        Some((offset, index, get_record_bytes(&entry)))
    })
}

/// Where the entries of one read are: the offsets of the first record, the second, and the end.
pub(super) struct Extent(pub [u32; 3]);

impl Extent {
    /// Looks up `range` in the offsets of the sealed segment that holds `segment_range`.
    pub fn read_from_footer(
        file: &dyn File,
        segment_range: &Range<u64>,
        range: &Range<u64>,
    ) -> io::Result<Self> {
        let file_length = file.get_length()?;
        let read_offsets = |index: u64, count: u64| {
            let distance = (segment_range.end + 1 - index) * OFFSET_BYTES;
            let position = file_length.checked_sub(distance).ok_or(io::ErrorKind::UnexpectedEof)?;
            file.read_at(position, (count * OFFSET_BYTES) as usize)
        };
        let mut offsets = read_offsets(range.start, 2)?;
        let (start, second) = (offsets.get_u32_le(), offsets.get_u32_le());
        let is_single = range.end == range.start + 1;
        let end = if is_single { second } else { read_offsets(range.end, 1)?.get_u32_le() };
        if !(start <= second && second <= end && u64::from(end) <= file_length) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "invalid record offsets"));
        }
        Ok(Self([start, second, end]))
    }

    /// Reads about `max_bytes` of `range`, and at least its first entry. It stops before a corrupt
    /// record, so the result is empty if the first one is corrupt.
    pub fn read_entries(
        &self,
        file: &dyn File,
        range: Range<u64>,
        max_bytes: usize,
    ) -> io::Result<Vec<Entry>> {
        let [start, second, end] = self.0.map(|offset| offset as usize);
        let length = max_bytes.clamp(second - start, end - start);
        Ok(decode_records(file.read_at(start as u64, length)?, range))
    }
}

/// A segment that is being written. After a failed write, repeating the call is safe.
pub(crate) struct SegmentBuilder {
    name: String,
    pub(super) file: Arc<dyn File>,
    first_index: u64,
    /// The offset of every record, then the end of the last.
    pub(super) offsets: Vec<u32>,
}

impl SegmentBuilder {
    pub(super) fn create(
        directory: &dyn Directory,
        name: String,
        first_index: u64,
    ) -> io::Result<Self> {
        let file = directory.open_file(&name, true)?;
        file.set_length(0)?;
        file.write_at(0, &mut [IoSlice::new(FILE_HEADER)])?;
        Ok(Self { name, file, first_index, offsets: vec![FILE_HEADER.len() as u32] })
    }

    /// Opens the open segment at `range.start` and cuts it after its last intact entry within `range`.
    /// Also returns whether every earlier entry is intact.
    pub(super) fn recover(
        directory: &dyn Directory,
        range: Range<u64>,
    ) -> io::Result<(Self, bool)> {
        let name = get_open_name(range.start);
        let file = directory.open_file(&name, false)?;
        let offsets = vec![FILE_HEADER.len() as u32];
        let mut builder = Self { name, file, first_index: range.start, offsets };
        let bytes = builder.file.read_at(0, builder.file.get_length()? as usize)?;
        let mut is_intact = true;
        while let Some((offset, index, length)) =
            find_record(&bytes, builder.length() as usize, builder.range().end..range.end)
        {
            is_intact &= index == builder.range().end;
            // The first corrupt entry gets the bytes before this record, and further ones get none.
            builder.offsets.resize((index - range.start) as usize + 1, offset as u32);
            builder.offsets.push((offset + length) as u32);
        }
        builder.file.set_length(builder.length())?;
        Ok((builder, is_intact))
    }

    pub(super) fn name(&self) -> &str {
        &self.name
    }

    pub fn range(&self) -> Range<u64> {
        self.first_index..self.first_index + self.offsets.len() as u64 - 1
    }

    pub fn length(&self) -> u64 {
        self.offsets.last().copied().map_or(0, u64::from)
    }

    /// Writes `entries`, which must follow the existing ones, without syncing them.
    pub fn append_entries(&mut self, entries: &[Entry]) -> io::Result<()> {
        let headers: Vec<_> = entries.iter().map(encode_record_header).collect();
        let mut slices = Vec::with_capacity(2 * entries.len());
        for (header, entry) in headers.iter().zip(entries) {
            slices.extend([IoSlice::new(header), IoSlice::new(&entry.payload)]);
        }
        self.file.write_at(self.length(), &mut slices)?;
        self.record_offsets(entries);
        Ok(())
    }

    /// Leaves the entries before `end_index` without a record, so that they read as corrupt.
    pub fn skip_to(&mut self, end_index: u64) {
        self.offsets.resize((end_index - self.first_index) as usize + 1, self.length() as u32);
    }

    /// Writes the offsets, syncs the file and returns its length.
    pub(super) fn write_footer(&self) -> io::Result<u64> {
        let footer: Vec<u8> = self.offsets.iter().flat_map(|offset| offset.to_le_bytes()).collect();
        let length = self.length() + footer.len() as u64;
        self.file.write_at(self.length(), &mut [IoSlice::new(&footer)])?;
        self.file.set_length(length)?;
        self.file.sync()?;
        Ok(length)
    }

    fn record_offsets(&mut self, entries: &[Entry]) {
        for entry in entries {
            assert_eq!(entry.id.index, self.range().end, "the entries must be consecutive");
            self.offsets.push((self.length() + get_record_bytes(entry) as u64) as u32);
        }
    }
}
