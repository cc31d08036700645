//! The content of a Raft log entry.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shadowtee_capture::Timestamp;

use crate::protocol::{AppendHeader, EncodedCommit, Management};
use crate::state::SplitStep;
use crate::tier::ObjectInfo;
use crate::{ActiveDictionary, ExitReport, PartitionId, RetiredProducers, TimeRange};

/// The first byte of an entry, which continues with a postcard-encoded [`Command`] and a batch.
/// From version 2, a commit's summary has a version of its own. Version 3 adds splits and tiering,
/// and an append is followed by [`AppendHeader::last_split_time`]. Version 4 adds the kill switch, and
/// version 5 [`Management::DividePartitions`] and a second frame for a commit's attachments. Version 6 adds
/// the purge that expires examples.
const ENTRY_VERSION: u8 = 6;

/// A change to a shard. It carries every time and setting that it depends on, so replicas with
/// different clocks or configurations still agree.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Command {
    /// The entry continues with the records.
    Append(Box<AppendHeader>),
    Tick(Tick),
    Commit(Box<EncodedCommit>),
    Manage(Management),
    /// The purge of entries before version 6, which leaves the values in the runs' summaries.
    PurgeCaptures(Purge),
    /// Without content, it only lowers the expiry of a stored dictionary.
    AddDictionary(ActiveDictionary, Bytes),
    /// Removes the dictionaries that expired at or before this timestamp.
    PurgeDictionaries(Timestamp),
    Retire(Box<RetiredProducers>),
    ReportExit(Box<ExitReport>),
    Split(Box<SplitStep>),
    Tier(Box<TierChange>),
    Purge(Purge),
}

/// Advances a shard's time.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Tick {
    pub timeline: u64,
    pub now: Timestamp,
    pub closed: Timestamp,
    pub producer_timeout: Duration,
}

/// Removes the captures at or before `through`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Purge {
    pub through: Timestamp,
    /// No earlier entry has a capture after `through`.
    pub first_retained_index: u64,
    /// The leader's counts for each range of `ShardState::get_purged_ranges`.
    pub counts: Vec<(PurgedRanges, PurgedCounts)>,
}

/// The parts of one partition that a purge removes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct PurgedRanges {
    pub partition: PartitionId,
    pub saved: TimeRange,
    pub pending: TimeRange,
}

/// The inbound captures in [`PurgedRanges`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct PurgedCounts {
    pub saved: u64,
    pub pending: u64,
}

/// Replaces the oldest entries with a verified object, and counts tiered captures.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct TierChange {
    pub object: Option<ObjectInfo>,
    /// The inbound captures in the first part of some `ShardState::list_uncounted_ranges`.
    pub counts: Vec<(PartitionId, TimeRange, u64)>,
}

/// An entry or a snapshot that this release cannot read.
#[derive(Debug, thiserror::Error)]
pub(crate) enum DecodeError {
    #[error("unsupported format version {0:?}; upgrade this node")]
    UnsupportedVersion(Option<u8>),
    #[error(transparent)]
    Postcard(#[from] postcard::Error),
}

/// Encodes `value` after a version byte, with room for `extra_capacity` more bytes.
pub(crate) fn encode_versioned(
    version: u8,
    value: &impl Serialize,
    extra_capacity: usize,
) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(256 + extra_capacity);
    bytes.push(version);
    postcard::to_io(value, bytes).expect("writing to a Vec cannot fail")
}

/// Reverses [`encode_versioned`] for any version up to `max_version`, all of which `T` must be
/// able to decode. Also returns the bytes after the value.
pub(crate) fn decode_versioned<'a, T: Deserialize<'a>>(
    max_version: u8,
    bytes: &'a [u8],
) -> Result<(T, &'a [u8]), DecodeError> {
    match bytes.split_first() {
        Some((version, rest)) if (1..=max_version).contains(version) => {
            Ok(postcard::take_from_bytes(rest)?)
        }
        _ => Err(DecodeError::UnsupportedVersion(bytes.first().copied())),
    }
}

impl Command {
    /// Encodes an entry. `batch` is empty unless the command is an append.
    pub fn encode(&self, batch: &[u8]) -> Bytes {
        let mut entry = match self {
            Self::Append(header) => {
                encode_versioned(ENTRY_VERSION, &(self, header.last_split_time), batch.len())
            }
            _ => encode_versioned(ENTRY_VERSION, self, batch.len()),
        };
        entry.extend_from_slice(batch);
        entry.into()
    }

    /// Returns the command and the batch of `entry`.
    pub fn decode(entry: &[u8]) -> Result<(Self, &[u8]), DecodeError> {
        let (mut command, mut batch) = decode_versioned(ENTRY_VERSION, entry)?;
        if let (Self::Append(header), 2..) = (&mut command, entry[0]) {
            (header.last_split_time, batch) = postcard::take_from_bytes(batch)?;
        }
        Ok((command, batch))
    }
}
