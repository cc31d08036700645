//! The second storage tier: closed spans, recompressed across records into immutable objects.
//!
//! The shard's replicated [`Catalog`] lists the objects and has the checksum of each footer, and a
//! footer has the checksum of every other section. So a store is not trusted for any byte.

mod block;
mod bucket;
mod catalog;
mod object;
mod reader;
mod store;
mod writer;

pub(crate) use self::block::{Item, encode_items};
pub(crate) use self::catalog::{Catalog, Location, ObjectId, ObjectInfo};
pub(crate) use self::object::{Section, StoredCommit, list_sections};
pub(crate) use self::reader::{ObjectSource, SectionCache, SectionKey, TierReader};
pub use self::store::{SpanStore, StoreUse};
pub(crate) use self::store::{describe_error, get_log_prefix, get_prefix_path, get_shard_prefix};
pub(crate) use self::writer::ObjectWriter;

/// An object or its store is unusable.
#[derive(Clone, Debug, thiserror::Error)]
pub enum TierError {
    /// A request to the store failed, or the store is not configured.
    #[error("{0}")]
    Store(String),
    /// The object does not exist, or its content does not match its checksum.
    #[error("object {name} is {condition}")]
    Damaged {
        /// The object's name in its shard's directory.
        name: String,
        /// `missing`, `corrupt`, or one of them on every replica.
        condition: &'static str,
    },
    /// An object could not be encoded or decoded.
    #[error("object encoding: {0}")]
    Format(String),
}

impl TierError {
    pub(crate) fn from_format(error: impl std::fmt::Display) -> Self {
        Self::Format(error.to_string())
    }

    pub(crate) fn from_corruption(id: ObjectId) -> Self {
        Self::Damaged { name: id.to_string(), condition: "corrupt" }
    }
}

impl From<TierError> for shadowtee_rpc::Status {
    fn from(error: TierError) -> Self {
        Self::Unavailable(error.to_string())
    }
}

/// Runs `job`, which compresses or decompresses, on a blocking thread.
pub(crate) async fn run_blocking<T: Send + 'static>(
    job: impl FnOnce() -> Result<T, TierError> + Send + 'static,
) -> Result<T, TierError> {
    tokio::task::spawn_blocking(job).await.map_err(TierError::from_format)?
}
