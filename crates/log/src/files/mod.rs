//! Append-only files that the voters of shard 0 replicate: production's snapshots and change logs.
//!
//! A file has one writer, so every copy of a block is a prefix of the same bytes, and replicas need no
//! consensus on its content. A write is durable once a majority has flushed it. Every field of
//! [`FileState`] only grows, so replicas converge by merging their states and copying what they lack.

mod bucket;
mod frame;
pub(crate) mod protocol;
mod store;
#[cfg(test)]
mod tests;

use std::time::SystemTime;

use serde::{Deserialize, Serialize};

pub(crate) use self::bucket::{BLOCK_EXTENSION, BlockBucket};
pub(crate) use self::frame::Frames;
pub(crate) use self::store::FileStore;

/// The unit in which a replicated file is stored, repaired and tiered, before compression.
pub const FILE_BLOCK_BYTES: u64 = 4 << 20;

/// An operation on a replicated file failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum FileError {
    /// The file was deleted, or every replica has answered and none has the bytes.
    #[error("no log node has {0}")]
    Missing(String),
    /// The file takes no further bytes from this writer.
    #[error("{0} is sealed, is deleted or has other content")]
    Closed(String),
    /// The write would leave too little disk space for captures.
    #[error("a log node lacks the disk space for {0}")]
    OutOfSpace(String),
    /// The operation may succeed later.
    #[error("{0}")]
    Unavailable(String),
}

impl FileError {
    pub(crate) fn from_cause(cause: impl std::fmt::Display) -> Self {
        Self::Unavailable(cause.to_string())
    }
}

/// What is known about a replicated file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileState {
    /// The end of the last write.
    pub length: u64,
    /// Whether the writer has finished.
    pub is_sealed: bool,
    /// This many blocks at the start are in `[storage.object_store]`.
    pub tiered_block_count: u64,
    /// Makes the state a tombstone, which keeps a returning replica from restoring the file.
    pub deleted_at: Option<SystemTime>,
}

impl FileState {
    pub(crate) fn merge(self, other: Self) -> Self {
        Self {
            length: self.length.max(other.length),
            is_sealed: self.is_sealed || other.is_sealed,
            tiered_block_count: self.tiered_block_count.max(other.tiered_block_count),
            deleted_at: self.deleted_at.max(other.deleted_at),
        }
    }

    /// Whether the file has been deleted.
    pub fn is_deleted(&self) -> bool {
        self.deleted_at.is_some()
    }
}

/// An entry in a list of replicated files.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileInfo {
    /// The file's state.
    pub state: FileState,
    /// The length of the prefix that can be read.
    pub readable_length: u64,
}

/// Names one block of a file.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct BlockId {
    pub file_name: String,
    pub index: u64,
}

impl BlockId {
    /// Returns the block that has the byte at `offset`, and that byte's offset in the block.
    pub fn locate_offset(file_name: &str, offset: u64) -> (Self, u32) {
        let block = Self { file_name: file_name.into(), index: offset / FILE_BLOCK_BYTES };
        (block, (offset % FILE_BLOCK_BYTES) as u32)
    }
}

impl std::fmt::Display for BlockId {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "block {} of {}", self.index, self.file_name)
    }
}

/// Runs `job`, which uses the disk or compresses, on a blocking thread.
pub(crate) async fn run_blocking<T: Send + 'static>(
    job: impl FnOnce() -> Result<T, FileError> + Send + 'static,
) -> Result<T, FileError> {
    tokio::task::spawn_blocking(job).await.map_err(FileError::from_cause)?
}
