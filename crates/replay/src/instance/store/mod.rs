//! What a replay needs from a server that holds a service's state.
//!
//! `crates/shadowtee/tests/database/conformance.rs` checks this contract.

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
pub(crate) use self::postgresql::convert_event;
pub use self::redis::{KeyChange, RedisImage, RedisStore};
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

/// The immutable state from which copies of a store start. Partitions share it.
#[async_trait(?Send)]
pub trait StoreImage: Any + Send + Sync {
    /// Starts a copy at production's addresses in `sandbox`, for a migration whose result becomes another image.
    /// Its files are in `directory`, which must not exist.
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
    /// Returns every write that the server has acknowledged since the last call.
    /// Success also proves that the server works.
    async fn read_commits(&self) -> Result<Commits, StoreError>;

    /// Like `read_commits`, and makes the resulting state the one that later changes are relative to.
    async fn set_baseline(&self) -> Result<Commits, StoreError>;

    /// Prepares for a request that is executed alone, at the time that the sandbox's clock shows. That
    /// clock has shown at most `latest_time` since the last call.
    async fn start_execution(&self, _latest_time: Timestamp) -> Result<(), StoreError> {
        Ok(())
    }

    /// Removes from the `effects` of one execution those of this store that later ones include.
    fn fold_effects(&self, _effects: &mut Vec<Effect>) {}

    /// Returns false while a client has begun a write and not committed it.
    async fn is_idle(&self) -> Result<bool, StoreError>;

    /// Lists the paths of the stored booleans that `masker` clears although no rule redacts them.
    async fn list_cleared_booleans(&self, masker: Masker) -> Result<BTreeSet<String>, StoreError>;

    /// Measures the copy's size, and returns the service's connections since the last call.
    async fn update_statistics(&self) -> Result<Vec<ConnectionCount>, StoreError>;

    /// Whether the copy had grown by `database.overlay_quota` at the last `update_statistics`.
    fn is_over_quota(&self) -> bool;
}
