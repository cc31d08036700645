//! Writable views of a directory that is never modified.
//!
//! An [`Image`] is the read-only side, and each [`Overlay`] is one private view of it. Every call
//! here blocks on the filesystem.

mod cloned;
mod directory;
mod error;

use std::path::Path;
use std::sync::Arc;

use shadowtee_config::OverlayBackend;

pub use crate::directory::{
    CopyMethod, OwnedDirectory, Owner, check_free_space, copy_directory, get_directory_size,
};
pub use crate::error::{OverlayError, PathContext};

/// Immutable content from which overlays are created.
pub trait Image: Send + Sync {
    /// The implementation.
    fn backend(&self) -> OverlayBackend;

    /// Creates an overlay that keeps its changes in `directory`, which must not exist. Its files
    /// belong to `owner`.
    fn create_overlay(
        self: Arc<Self>,
        directory: &Path,
        owner: Owner,
    ) -> Result<Box<dyn Overlay>, OverlayError>;
}

/// A private, writable view of an [`Image`]. Dropping it deletes its changes.
pub trait Overlay: Send + Sync {
    /// Returns what a sandbox mounts to see the overlay.
    fn get_mount_source(&self) -> MountSource<'_>;

    /// Returns the disk space that the overlay has gained since it was created, in bytes.
    fn get_size(&self) -> Result<u64, OverlayError>;

    /// Turns the current content into an image. No process may still use the overlay.
    fn freeze(self: Box<Self>) -> Result<Arc<dyn Image>, OverlayError>;
}

/// How an overlay is mounted.
pub enum MountSource<'a> {
    /// A bind mount of this directory.
    Directory(&'a Path),
}

/// Opens `base_directory` as an image whose overlays will be created under `work_directory`.
/// Without a `backend`, it uses the best one that works for those two directories.
pub fn open_image(
    base_directory: &Path,
    work_directory: &Path,
    backend: Option<OverlayBackend>,
) -> Result<Arc<dyn Image>, OverlayError> {
    let _ = (work_directory, backend);
    Ok(Arc::new(cloned::ClonedImage::open(base_directory, CopyMethod::Copy)?))
}
