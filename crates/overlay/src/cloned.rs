//! The backends whose overlay is an ordinary directory: reflink and plain copy.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use fiemap::FiemapExtentFlags;
use shadowtee_config::OverlayBackend;
use walkdir::WalkDir;

use crate::directory::sum_over_files;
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
        copy_directory(&self.files_directory, &files_directory, &[], self.method, owner)?;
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
        match self.image.method {
            CopyMethod::Reflink => {
                sum_over_files(&self.files_directory, |entry| count_unshared_bytes(entry.path()))
            }
            CopyMethod::Copy => {
                Ok(get_directory_size(&self.files_directory)?.saturating_sub(self.image.size_bytes))
            }
        }
    }

    fn freeze(self: Box<Self>) -> Result<Arc<dyn Image>, OverlayError> {
        let image = ClonedImage::open(&self.files_directory, self.image.method)?;
        Ok(Arc::new(ClonedImage { _storage: Some(self.storage), ..image }))
    }
}

/// A changed block counts once the kernel has written it back. What XFS preallocates past the end
/// of a file does not count, since XFS takes it back.
fn count_unshared_bytes(path: &Path) -> io::Result<u64> {
    let (size, mut byte_count) = (path.metadata()?.len(), 0);
    for extent in fiemap::fiemap(path)? {
        let extent = extent?;
        if !extent.fe_flags.contains(FiemapExtentFlags::SHARED) {
            byte_count += extent.fe_length.min(size.saturating_sub(extent.fe_logical));
        }
    }
    Ok(byte_count)
}

/// Clones one file of `base_directory` into `work_directory`.
pub(crate) fn check_reflink(
    base_directory: &Path,
    work_directory: &Path,
) -> Result<(), OverlayError> {
    let mut entries = WalkDir::new(base_directory).into_iter().flatten();
    let Some(entry) = entries.find(|entry| entry.file_type().is_file()) else { return Ok(()) };
    let source = File::open(entry.path()).describe_path("open", entry.path())?;
    tempfile::tempfile_in(work_directory)
        .and_then(|target| CopyMethod::Reflink.copy_content(&source, &target))
        .describe_path("clone a file of the snapshot into", work_directory)
}
