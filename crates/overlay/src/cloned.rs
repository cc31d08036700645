//! The backends whose overlay is an ordinary directory: reflink and plain copy.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use shadowtee_config::OverlayBackend;

use crate::*;

const FILES_DIRECTORY: &str = "files";

pub(crate) struct ClonedImage {
    files_directory: PathBuf,
    size_bytes: u64,
    method: CopyMethod,
    /// Present if the image is a frozen overlay.
    _storage: Option<OwnedDirectory>,
}

impl ClonedImage {
    pub(crate) fn open(base_directory: &Path, method: CopyMethod) -> Result<Self, OverlayError> {
        let size_bytes = get_directory_size(base_directory)?;
        Ok(Self { files_directory: base_directory.into(), size_bytes, method, _storage: None })
    }
}

impl Image for ClonedImage {
    fn backend(&self) -> OverlayBackend {
        match self.method {
            CopyMethod::Reflink => OverlayBackend::Reflink,
            CopyMethod::Copy => OverlayBackend::Copy,
        }
    }

    fn create_overlay(
        self: Arc<Self>,
        directory: &Path,
        owner: Owner,
    ) -> Result<Box<dyn Overlay>, OverlayError> {
        let storage = OwnedDirectory::create(directory)?;
        if self.method == CopyMethod::Copy {
            check_free_space(directory, self.size_bytes)?;
        }
        let files_directory = storage.path().join(FILES_DIRECTORY);
        copy_directory(&self.files_directory, &files_directory, None, self.method, owner)?;
        Ok(Box::new(ClonedOverlay { image: self, files_directory, storage }))
    }
}

struct ClonedOverlay {
    image: Arc<ClonedImage>,
    files_directory: PathBuf,
    storage: OwnedDirectory,
}

impl Overlay for ClonedOverlay {
    fn get_mount_source(&self) -> MountSource<'_> {
        MountSource::Directory(&self.files_directory)
    }

    fn get_size(&self) -> Result<u64, OverlayError> {
        Ok(get_directory_size(&self.files_directory)?.saturating_sub(self.image.size_bytes))
    }

    fn freeze(self: Box<Self>) -> Result<Arc<dyn Image>, OverlayError> {
        let image = ClonedImage::open(&self.files_directory, self.image.method)?;
        Ok(Arc::new(ClonedImage { _storage: Some(self.storage), ..image }))
    }
}
