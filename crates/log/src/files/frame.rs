//! The encoding of a block, which is the same on the wire, on a replica and in the object store.
//!
//! A block is a sequence of frames, one for each write. A frame has a format version, the XXH3-64 of its
//! remainder, its start and end in the block, its compressed length, and its bytes in zstd. The checksum
//! is seeded with the block's name, so a frame is invalid in any other block.

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{BlockId, FILE_BLOCK_BYTES, FileError};

const FORMAT_VERSION: u8 = 1;
const COMPRESSION_LEVEL: i32 = 1;
/// The version and the checksum.
const PREFIX_BYTES: usize = 9;
const HEADER_BYTES: usize = PREFIX_BYTES + 12;

/// Consecutive, verified frames of one block.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Frames {
    pub encoded: Bytes,
    /// The part of the block that they hold.
    pub range: Range<u32>,
}

struct FrameHeader {
    checksum: u64,
    range: Range<u32>,
    /// Where the whole frame is among the encoded bytes.
    encoded_range: Range<usize>,
}

fn compute_checksum(block: &BlockId, bytes: &[u8]) -> u64 {
    xxh3_64_with_seed(bytes, xxh3_64_with_seed(block.file_name.as_bytes(), block.index))
}

/// Ends at the first frame that is incomplete or has another version.
fn iter_headers(encoded: &[u8]) -> impl Iterator<Item = FrameHeader> {
    let mut start = 0;
    std::iter::from_fn(move || {
        let mut header = encoded.get(start..start + HEADER_BYTES)?;
        let (version, checksum) = (header.get_u8(), header.get_u64());
        let range = header.get_u32()..header.get_u32();
        let end = start + HEADER_BYTES + header.get_u32() as usize;
        let encoded_range = std::mem::replace(&mut start, end)..end;
        let header = FrameHeader { checksum, range, encoded_range };
        (version == FORMAT_VERSION && end <= encoded.len()).then_some(header)
    })
}

impl Frames {
    /// Encodes `content`, which is at `start` in `block`, as one frame.
    pub fn encode(block: &BlockId, start: u32, content: &[u8]) -> Result<Self, FileError> {
        let compressed =
            zstd::bulk::compress(content, COMPRESSION_LEVEL).map_err(FileError::from_cause)?;
        let (range, mut encoded) = (start..start + content.len() as u32, vec![0; PREFIX_BYTES]);
        for field in [range.start, range.end, compressed.len() as u32] {
            encoded.put_u32(field);
        }
        encoded.put_slice(&compressed);
        let (mut prefix, remainder) = encoded.split_at_mut(PREFIX_BYTES);
        prefix.put_u8(FORMAT_VERSION);
        prefix.put_u64(compute_checksum(block, remainder));
        Ok(Self { encoded: encoded.into(), range })
    }

    /// Returns the longest prefix of `encoded` that consists of consecutive, intact frames of `block`.
    pub fn parse_prefix(block: &BlockId, encoded: &Bytes) -> Self {
        let mut previous_end = None;
        let headers = iter_headers(encoded).take_while(|header| {
            let (frame, range) = (&encoded[header.encoded_range.clone()], &header.range);
            previous_end.replace(range.end).is_none_or(|end| end == range.start)
                && (u64::from(range.start)..=FILE_BLOCK_BYTES).contains(&range.end.into())
                && compute_checksum(block, &frame[PREFIX_BYTES..]) == header.checksum
        });
        Self::from_headers(encoded, headers)
    }

    /// Returns the frames that overlap `range`.
    pub fn select_range(&self, range: &Range<u32>) -> Self {
        let headers = iter_headers(&self.encoded)
            .filter(|header| header.range.end > range.start && header.range.start < range.end);
        Self::from_headers(&self.encoded, headers)
    }

    fn from_headers(encoded: &Bytes, mut headers: impl Iterator<Item = FrameHeader>) -> Self {
        let Some(first) = headers.next() else { return Self::default() };
        let last = headers.last();
        let last = last.as_ref().unwrap_or(&first);
        Self {
            encoded: encoded.slice(first.encoded_range.start..last.encoded_range.end),
            range: first.range.start..last.range.end,
        }
    }

    pub fn is_whole_block(&self) -> bool {
        self.range.len() as u64 == FILE_BLOCK_BYTES
    }

    /// Returns the bytes of `range`.
    pub fn decode(&self) -> Result<Bytes, FileError> {
        let mut compressed = Vec::with_capacity(self.encoded.len());
        for header in iter_headers(&self.encoded) {
            compressed.put_slice(&self.encoded[header.encoded_range][HEADER_BYTES..]);
        }
        match zstd::bulk::decompress(&compressed, self.range.len()) {
            Ok(content) if content.len() == self.range.len() => Ok(content.into()),
            Ok(_) => Err(FileError::from_cause("a frame is shorter than its header states")),
            Err(error) => Err(FileError::from_cause(error)),
        }
    }
}
