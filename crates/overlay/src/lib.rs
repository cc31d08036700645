//! Writable views of a directory that is never modified.
//!
//! An [`Image`] is the read-only side, and each [`Overlay`] is one private view of it. Every call
//! here blocks on the filesystem. This crate mounts nothing: a sandbox does, in a mount namespace
//! that ends with its process.

mod cloned;
mod directory;
mod error;
mod fuse;

use std::fs::File;
use std::path::Path;
use std::sync::Arc;

use shadowtee_config::OverlayBackend;

use crate::cloned::ClonedImage;
pub use crate::directory::{
    CopyMethod, OwnedDirectory, Owner, check_free_space, copy_changing_directory, copy_directory,
    flush_directory, get_directory_size,
};
pub use crate::error::{OverlayError, PathContext};
use crate::fuse::FuseImage;
pub use crate::fuse::{DirectReads, FuseServer};

const FUSE_DEVICE: &str = "/dev/fuse";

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
///
/// It supports directories and regular files, with reads, writes, truncation, holes, renaming and
/// removal. It need not keep permissions, times or links.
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
    /// A FUSE mount whose device is given to this server.
    Fuse(FuseServer),
}

/// Opens `base_directory` as an image whose overlays will be created on the filesystem of
/// `work_directory`. Without a `backend`, it uses the first that works of FUSE, reflink and copy.
pub fn open_image(
    base_directory: &Path,
    work_directory: &Path,
    backend: Option<OverlayBackend>,
) -> Result<Arc<dyn Image>, OverlayError> {
    let check_backend = |backend| match backend {
        OverlayBackend::Fuse => check_fuse(),
        OverlayBackend::Reflink => cloned::check_reflink(base_directory, work_directory),
        OverlayBackend::Copy => Ok(()),
    };
    let backend = match backend {
        Some(backend) => check_backend(backend)
            .map(|()| backend)
            .map_err(|cause| OverlayError::Unavailable { backend, cause: Box::new(cause) })?,
        None => [OverlayBackend::Fuse, OverlayBackend::Reflink]
            .into_iter()
            .find(|&backend| check_backend(backend).is_ok())
            .unwrap_or(OverlayBackend::Copy),
    };
    Ok(match backend {
        OverlayBackend::Fuse => Arc::new(FuseImage::open(base_directory)?),
        OverlayBackend::Reflink => {
            Arc::new(ClonedImage::open(base_directory, CopyMethod::Reflink)?)
        }
        OverlayBackend::Copy => Arc::new(ClonedImage::open(base_directory, CopyMethod::Copy)?),
    })
}

/// Fails unless this process may open the FUSE device.
pub fn check_fuse() -> Result<(), OverlayError> {
    let device = File::options().read(true).write(true).open(FUSE_DEVICE);
    device.map(drop).describe_path("open", FUSE_DEVICE.as_ref())
}
