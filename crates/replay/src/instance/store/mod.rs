//! What a replay needs from a server that holds a service's state.
//!
//! `crates/shadowtee/tests/database/conformance.rs` checks every implementation against this contract.

mod postgresql;
pub(crate) mod redis;

use std::any::Any;
use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;

use async_trait::async_trait;
use shadowtee_capture::Timestamp;
use shadowtee_database::{ConnectionCount, MigrationEffect};
use shadowtee_diff::Effect;
use shadowtee_masking::Masker;
use shadowtee_sandbox::Sandbox;

pub use self::postgresql::PostgresqlImage;
pub(crate) use self::postgresql::{MAX_WRITE_ATTEMPT_COUNT, PostgresqlStore};
pub use self::redis::RedisImage;
use crate::error::format_error_chain;

/// Why a store cannot be used any further. The text is not scrubbed.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// The disk under the store is full or has failed, so a write may be lost.
    #[error("{0}")]
    Storage(String),
    /// Any other failure.
    #[error("{0}")]
    Failed(String),
}

impl StoreError {
    fn from_cause(cause: impl std::error::Error) -> Self {
        Self::Failed(format_error_chain(&cause))
    }
}

/// What a service has written to a store.
#[derive(Debug, Default)]
pub struct Commits {
    /// The writes, in commit order.
    pub effects: Vec<Effect>,
    /// The statements that changed the schema. They are neither compared nor undone.
    pub schema_changes: Vec<String>,
}

/// The writes that a store has had since its baseline.
pub struct SavedWrites {
    /// How many rows or elements it holds.
    pub row_count: usize,
    content: Box<dyn Any>,
}

impl SavedWrites {
    fn into_content<T: Any>(self) -> T {
        *self.content.downcast().expect("only the store that saved the writes gets them")
    }
}

/// The immutable state from which copies of a store start. Partitions share it.
#[async_trait(?Send)]
pub trait StoreImage: Send + Sync {
    /// Starts a private copy at production's addresses in `sandbox`. Its files are in `directory`,
    /// which must not exist.
    async fn start_copy(
        &self,
        sandbox: &Sandbox,
        directory: &Path,
    ) -> Result<Box<dyn Store>, StoreError>;

    /// Like `start_copy`, but for a migration whose result becomes another image.
    async fn start_migration(
        &self,
        sandbox: &Sandbox,
        directory: &Path,
    ) -> Result<Box<dyn StoreMigration>, StoreError>;

    /// What the migration did, if the image is the result of one.
    fn migration_effects(&self) -> &[MigrationEffect];
}

/// A copy of a store that a migration is changing.
#[async_trait(?Send)]
pub trait StoreMigration {
    /// Stops the copy, and returns its state.
    async fn freeze(self: Box<Self>) -> Result<Arc<dyn StoreImage>, StoreError>;
}

/// A private copy of a store in one sandbox. Dropping it ends the server and deletes its files.
#[async_trait(?Send)]
pub trait Store: Any {
    /// Returns every write that the server has acknowledged since the last call, except those of
    /// `undo_writes` and `redo_writes`. Success also proves that the server works.
    async fn read_commits(&self) -> Result<Commits, StoreError>;

    /// Like `read_commits`, and makes the resulting state the one that `undo_writes` restores. A copy
    /// that needs a baseline must get its first one before any `read_commits`.
    async fn set_baseline(&self) -> Result<Commits, StoreError>;

    /// Prepares for a request that is executed alone, at the time that the sandbox's clock shows. That
    /// clock has shown at most `latest_time` since the last call. It needs a baseline.
    async fn start_execution(&self, _latest_time: Timestamp) -> Result<(), StoreError> {
        Ok(())
    }

    /// Removes from the `effects` of one execution those of this store that later ones include.
    fn fold_effects(&self, _effects: &mut Vec<Effect>) {}

    /// Whether the service may have used a named store, as far as `read_commits` has seen since
    /// `start_execution`. No named store has a change log.
    fn has_unlogged_access(&self) -> bool;

    /// Whether `read_commits` has reported a write since the baseline was set or restored.
    fn has_writes(&self) -> bool;

    /// Undoes the writes that `read_commits` has reported. It needs a baseline.
    async fn undo_writes(&self) -> Result<(), StoreError>;

    /// Returns the writes that `undo_writes` would undo.
    fn save_writes(&self) -> SavedWrites;

    /// Makes this store's saved `writes` again, on its baseline. They are undone like reported ones.
    async fn redo_writes(&self, writes: SavedWrites) -> Result<(), StoreError>;

    /// Returns false while a client has begun a write and not committed it. It needs a baseline.
    async fn is_idle(&self) -> Result<bool, StoreError>;

    /// Lists the paths of the stored booleans that `masker` clears although no rule redacts them.
    async fn list_cleared_booleans(&self, masker: Masker) -> Result<BTreeSet<String>, StoreError>;

    /// Measures the copy's size, and returns the service's connections since the last call.
    async fn update_statistics(&self) -> Result<Vec<ConnectionCount>, StoreError>;

    /// Whether the copy had grown by `database.overlay_quota` at the last `update_statistics`.
    fn is_over_quota(&self) -> bool;
}
