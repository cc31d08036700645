//! Whole blocks in `[storage.object_store]`, as `log-ID/files/NAME/INDEX.block`.

use std::time::Duration;

use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};

use super::{BlockId, FileError, Frames};
use crate::tier::{SpanStore, describe_error, get_log_prefix};

/// Of a whole block, in the object store and on a replica.
pub(crate) const BLOCK_EXTENSION: &str = "block";
const READ_TIMEOUT: Duration = Duration::from_secs(20);

pub(crate) struct BlockBucket(SpanStore);

fn get_path(block: &BlockId) -> Path {
    format!("{}/{}.{BLOCK_EXTENSION}", block.file_name, block.index).into()
}

fn to_file_error(error: object_store::Error) -> FileError {
    FileError::from_cause(describe_error(error))
}

impl BlockBucket {
    /// Returns the part of `store` for the files of the log with `first_timeline`.
    pub fn new(store: &SpanStore, first_timeline: u64) -> Self {
        Self(store.with_prefix(&format!("{}/files", get_log_prefix(first_timeline))))
    }

    /// Stores the whole `block`, and reads it back.
    pub async fn put_block(&self, block: &BlockId, frames: Frames) -> Result<(), FileError> {
        self.0.objects.put(&get_path(block), frames.encoded.into()).await.map_err(to_file_error)?;
        self.get_block(block).await.map(drop)
    }

    /// A missing or corrupt object is unavailable rather than lost, since it can be restored.
    pub async fn get_block(&self, block: &BlockId) -> Result<Frames, FileError> {
        let describe = |state| FileError::Unavailable(format!("{block} {state} the object store"));
        let read = async { self.0.objects.get(&get_path(block)).await?.bytes().await };
        let result = tokio::time::timeout(READ_TIMEOUT, read).await;
        let encoded = result.map_err(|_| describe("timed out in"))?.map_err(to_file_error)?;
        let frames = Some(Frames::parse_prefix(block, &encoded));
        frames.filter(Frames::is_whole_block).ok_or_else(|| describe("is corrupt in"))
    }

    /// Returns the names of the files that have a block here.
    pub async fn list_file_names(&self) -> Result<Vec<String>, FileError> {
        let listing = self.0.objects.list_with_delimiter(None).await.map_err(to_file_error)?;
        Ok(listing.common_prefixes.iter().filter_map(Path::filename).map(Into::into).collect())
    }

    pub async fn delete_file(&self, name: &str) -> Result<(), FileError> {
        let paths = self.0.objects.list(Some(&name.into())).map_ok(|object| object.location);
        let paths = paths.try_collect().await.map_err(to_file_error)?;
        self.0.delete_paths(paths).await.map_err(FileError::from_cause)
    }
}
