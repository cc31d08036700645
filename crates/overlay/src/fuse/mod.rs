//! The block-level copy-on-write filesystem.
//!
//! An overlay's directory holds one sparse file for each file that was written, named by its inode
//! number. Names, and which blocks were copied, are only in memory. Unchanged blocks are read from
//! the image, so all overlays share the image's page cache.

mod content;
mod direct_reads;
mod server;
mod tree;
mod volume;

use std::path::{Path, PathBuf};
use std::sync::Arc;

use shadowtee_config::OverlayBackend;

pub use self::direct_reads::DirectReads;
pub use self::server::FuseServer;
use self::tree::Tree;
use self::volume::Volume;
use crate::*;

pub(crate) struct FuseImage {
    tree: Tree,
    base_directory: PathBuf,
    /// If the image is a frozen overlay: its files, and the image below it.
    _layer: Option<(OwnedDirectory, Arc<FuseImage>)>,
}

impl FuseImage {
    pub(crate) fn open(base_directory: &Path) -> Result<Self, OverlayError> {
        let tree = Tree::scan(base_directory).describe_path("read", base_directory)?;
        Ok(Self { tree, base_directory: base_directory.into(), _layer: None })
    }
}

impl Image for FuseImage {
    fn backend(&self) -> OverlayBackend {
        OverlayBackend::Fuse
    }

    fn create_overlay(
        self: Arc<Self>,
        directory: &Path,
        owner: Owner,
    ) -> Result<Box<dyn Overlay>, OverlayError> {
        let storage = OwnedDirectory::create(directory)?;
        let volume = Arc::new(Volume::new(&self.tree, storage.path()));
        Ok(Box::new(FuseOverlay { volume, owner, storage, image: self }))
    }
}

struct FuseOverlay {
    volume: Arc<Volume>,
    owner: Owner,
    storage: OwnedDirectory,
    image: Arc<FuseImage>,
}

impl Overlay for FuseOverlay {
    fn get_mount_source(&self) -> MountSource<'_> {
        let base_directory = self.image.base_directory.clone();
        MountSource::Fuse(FuseServer::new(self.volume.clone(), self.owner, base_directory))
    }

    fn get_size(&self) -> Result<u64, OverlayError> {
        get_directory_size(self.storage.path())
    }

    fn freeze(self: Box<Self>) -> Result<Arc<dyn Image>, OverlayError> {
        let (tree, base_directory) = (self.volume.copy_tree(), self.image.base_directory.clone());
        Ok(Arc::new(FuseImage { tree, base_directory, _layer: Some((self.storage, self.image)) }))
    }
}
