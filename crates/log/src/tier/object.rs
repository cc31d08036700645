//! The layout of an object.
//!
//! An object is a sequence of sections: blocks of records in timestamp order, blocks of commits in
//! log order, the key buckets, and the footer. The last four bytes are the footer's length.

use std::ops::Range;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use shadowtee_capture::{RunId, Slot, Timestamp};

use super::TierError;
use crate::command::{decode_versioned, encode_versioned};
use crate::{PartitionId, TimeRange};

/// The first byte of the footer.
const OBJECT_VERSION: u8 = 1;
/// `journal/tiering.md` has the size and the CPU time of other levels.
const COMPRESSION_LEVEL: i32 = 6;

/// A part of an object that is read and verified alone.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Section {
    pub offset: u64,
    pub length: u32,
    /// XXH3.
    pub checksum: u64,
}

impl Section {
    pub fn get_range(self) -> Range<u64> {
        self.offset..self.offset + u64::from(self.length)
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Footer {
    /// Each block of records, with its last timestamp. A block never ends inside one timestamp.
    pub blocks: Vec<(Section, Timestamp)>,
    pub commit_blocks: Vec<CommitBlock>,
    /// By key hash, in equal parts of the hash range.
    pub key_buckets: Vec<Section>,
    /// For each block of records, the inbound ones by slot.
    pub inbound_counts: Vec<Vec<(Slot, u32)>>,
}

impl Footer {
    pub fn encode(&self) -> Result<Vec<u8>, TierError> {
        Ok(encode_versioned(OBJECT_VERSION, &Bytes::from(compress_value(self)?), 0))
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, TierError> {
        decompress_value(decode_versioned(OBJECT_VERSION, bytes).map_err(TierError::from_format)?.0)
    }

    /// Returns the indexes of the blocks that can have a timestamp in `range`.
    pub fn find_blocks(&self, range: TimeRange) -> Range<usize> {
        let start = self.blocks.partition_point(|&(_, last)| last <= range.after);
        let end = self.blocks.partition_point(|&(_, last)| last < range.through) + 1;
        start..end.min(self.blocks.len()).max(start)
    }
}

/// Returns the sections before the encoded `footer`, in order.
pub(crate) fn list_sections(footer: &[u8]) -> Result<Vec<Section>, TierError> {
    let Footer { blocks, commit_blocks, key_buckets: mut sections, .. } = Footer::decode(footer)?;
    sections.extend(blocks.iter().map(|(section, _)| section));
    sections.extend(commit_blocks.iter().map(|block| block.section));
    sections.sort_by_key(|section| section.offset);
    Ok(sections)
}

/// A compressed list of [`StoredCommit`]s.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct CommitBlock {
    pub section: Section,
    pub last_entry_index: u64,
    pub runs: Vec<RunId>,
}

/// What readers need of a commit.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct StoredCommit {
    pub entry_index: u64,
    pub partition: PartitionId,
    pub range: TimeRange,
    /// The postcard-encoded verdicts: decompressed in a block, and a zstd frame elsewhere.
    pub verdicts: Bytes,
}

/// The distinct pairs of a key hash and a block that has the key, in order.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct KeyBucket {
    pub hash_deltas: Vec<u32>,
    pub block_indexes: Vec<u32>,
}

pub(super) fn compress_value(value: &impl Serialize) -> Result<Vec<u8>, TierError> {
    let bytes = postcard::to_stdvec(value).map_err(TierError::from_format)?;
    zstd::bulk::compress(&bytes, COMPRESSION_LEVEL).map_err(TierError::from_format)
}

pub(super) fn decompress_value<T: DeserializeOwned>(frame: &[u8]) -> Result<T, TierError> {
    let size = zstd::zstd_safe::get_frame_content_size(frame).ok().flatten().unwrap_or(0);
    let bytes = zstd::bulk::decompress(frame, size as usize).map_err(TierError::from_format)?;
    postcard::from_bytes(&bytes).map_err(TierError::from_format)
}
