//! The methods for replicated files. Each log node answers for itself, except for [`LIST_VOTERS`].

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shadowtee_replication::Member;
use shadowtee_rpc::{Client, Method, Role, WithPayloads};

use super::{BlockId, FileError, FileInfo, FileState, Frames};
use crate::protocol::ShardMethod;

/// For the calls that do not wait for a disk.
pub(crate) const METADATA_TIMEOUT: Duration = Duration::from_secs(2);
/// Exceeds the timeout of a read from the object store.
pub(crate) const TRANSFER_TIMEOUT: Duration = Duration::from_secs(30);

const READER_ROLES: &[Role] = &[Role::Admin, Role::Worker, Role::Log];

/// The voters of shard 0 are the replicas of every file.
pub(crate) const LIST_VOTERS: ShardMethod<(), Vec<Member>> =
    Method::new("log.list_voters", READER_ROLES).idempotent();
pub(crate) const LIST_FILES: Method<(), FileListing> =
    Method::new("log.list_files", READER_ROLES).idempotent();
/// Describes the named file, and the byte at the offset.
pub(crate) const PROBE_FILE: Method<(String, u64), FileProbe> =
    Method::new("log.probe_file", READER_ROLES).idempotent();
/// Returns the frames that overlap the range, as far as the node has them.
pub(crate) const READ_FRAMES: Method<(BlockId, Range<u32>), WithPayloads<()>> =
    Method::new("log.read_frames", READER_ROLES).idempotent();
/// See [`FileStore::write_frames`](super::FileStore::write_frames).
pub(crate) const WRITE_FRAMES: Method<WithPayloads<BlockId>, Result<bool, FileError>> =
    Method::new("log.write_frames", &[Role::Admin]).idempotent();
/// Seals or deletes the named file.
pub(crate) const MERGE_FILE_STATE: Method<(String, FileState), Result<(), FileError>> =
    Method::new("log.merge_file_state", &[Role::Admin]).idempotent();

/// What one node knows of a file.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct FileProbe {
    pub state: Option<FileState>,
    /// Whether the node can supply the requested byte.
    pub has_byte: bool,
    /// Whether the node knows every file whose write it has ever acknowledged, even on a disk that
    /// it has lost since.
    pub knows_all_files: bool,
}

/// The files that one node knows, tombstones included.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct FileListing {
    /// Identifies the node's log, if it has a replica of shard 0.
    pub first_timeline: Option<u64>,
    pub files: BTreeMap<String, FileInfo>,
}

/// Returns the intact frames of `node` that overlap `range`, if they include its start.
pub(crate) async fn fetch_frames(
    node: &Client,
    block: &BlockId,
    range: Range<u32>,
) -> Result<Option<Frames>, FileError> {
    let response = node.call(READ_FRAMES, &(block.clone(), range.clone()), TRANSFER_TIMEOUT).await;
    let encoded = response.map_err(FileError::from_cause)?.payloads.pop().unwrap_or_default();
    Ok(Some(Frames::parse_prefix(block, &encoded)).filter(|it| it.range.contains(&range.start)))
}
