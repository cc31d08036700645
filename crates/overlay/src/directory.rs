//! Creating, copying, measuring and deleting directory trees.

use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, chown, fchown};
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::fs::{Mode, OFlags, ResolveFlags, openat2};
use rustix::io::Errno;
use walkdir::WalkDir;

use crate::{OverlayError, PathContext};

/// A copy must leave this much space free.
const FREE_SPACE_RESERVE_BYTES: u64 = 256 << 20;
const REMOVAL_ATTEMPT_COUNT: u32 = 50;
const REMOVAL_RETRY_INTERVAL: Duration = Duration::from_millis(20);

/// The user and group that own files.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Owner {
    /// The user ID.
    pub uid: u32,
    /// The group ID.
    pub gid: u32,
}

impl Owner {
    /// Creates the directory `path` with mode 0700. Its parent must exist.
    pub fn create_directory(self, path: &Path) -> Result<(), OverlayError> {
        DirBuilder::new().mode(0o700).create(path).describe_path("create", path)?;
        chown(path, Some(self.uid), Some(self.gid)).describe_path("change the owner of", path)
    }

    /// Creates the file `path`, which must not exist, with mode 0600.
    pub fn create_file(self, path: &Path) -> io::Result<File> {
        let file = File::options().write(true).create_new(true).mode(0o600).open(path)?;
        fchown(&file, Some(self.uid), Some(self.gid))?;
        Ok(file)
    }
}

/// A directory that is deleted on drop.
#[derive(Debug)]
pub struct OwnedDirectory(PathBuf);

impl OwnedDirectory {
    /// Creates the directory `path`, which must not exist, with mode 0700, and its parents.
    pub fn create(path: &Path) -> Result<Self, OverlayError> {
        let path = std::path::absolute(path).describe_path("resolve", path)?;
        if let Some(parent) = path.parent() {
            fs::create_dir_all(parent).describe_path("create", parent)?;
        }
        DirBuilder::new().mode(0o700).create(&path).describe_path("create", &path)?;
        Ok(Self(path))
    }

    /// Takes over the existing directory `path`.
    pub fn adopt(path: PathBuf) -> Self {
        Self(path)
    }

    /// Gives the directory up without deleting it.
    pub fn keep(self) -> PathBuf {
        std::mem::take(&mut std::mem::ManuallyDrop::new(self).0)
    }

    /// The directory.
    pub fn path(&self) -> &Path {
        &self.0
    }
}

impl Drop for OwnedDirectory {
    fn drop(&mut self) {
        // A process that is being killed can still create files.
        for attempt in 1..=REMOVAL_ATTEMPT_COUNT {
            match fs::remove_dir_all(&self.0) {
                Ok(()) => return,
                Err(error) if error.kind() == io::ErrorKind::NotFound => return,
                Err(error) if attempt == REMOVAL_ATTEMPT_COUNT => {
                    tracing::warn!("cannot delete {}: {error}", self.0.display());
                }
                Err(_) => std::thread::sleep(REMOVAL_RETRY_INTERVAL),
            }
        }
    }
}

/// How a file's content reaches its copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CopyMethod {
    /// The copy shares the source's extents. Fails where the filesystem cannot do that.
    Reflink,
    /// `copy_file_range`, which shares extents where it can and copies the bytes elsewhere.
    Copy,
}

impl CopyMethod {
    pub(crate) fn copy_content(self, mut source: &File, mut target: &File) -> io::Result<()> {
        match self {
            Self::Reflink => Ok(rustix::fs::ioctl_ficlone(target, source)?),
            Self::Copy => io::copy(&mut source, &mut target).map(drop),
        }
    }
}

/// Copies the tree at `source` to `target`, which must not exist. The directories `emptied_paths`,
/// relative to `source`, are copied without their content. Anything but a directory or a regular file
/// is an error.
pub fn copy_directory(
    source: &Path,
    target: &Path,
    emptied_paths: &[&Path],
    method: CopyMethod,
    owner: Owner,
) -> Result<(), OverlayError> {
    let mut entries = WalkDir::new(source).into_iter();
    while let Some(entry) = entries.next() {
        let entry = entry.describe_path("read", source)?;
        let relative_path = entry.path().strip_prefix(source).expect("entry is below the root");
        let target_path: PathBuf = target.components().chain(relative_path.components()).collect();
        if entry.file_type().is_dir() {
            owner.create_directory(&target_path)?;
            if emptied_paths.contains(&relative_path) {
                entries.skip_current_dir();
            }
        } else {
            check_file_type(&entry)?;
            let source_file = File::open(entry.path()).describe_path("open", entry.path())?;
            owner
                .create_file(&target_path)
                .and_then(|target_file| method.copy_content(&source_file, &target_file))
                .describe_path("write", &target_path)?;
        }
    }
    Ok(())
}

/// Copies the files at `source` that `is_selected` accepts into `target`, and creates the missing
/// directories there. It gets paths relative to `source`. A sandboxed process may be changing the
/// tree, so what disappears is skipped, and no link is followed.
pub fn copy_changing_directory(
    source: &Path,
    target: &Path,
    owner: Owner,
    is_selected: impl Fn(&Path) -> bool,
) -> Result<(), OverlayError> {
    let root = File::open(source).describe_path("open", source)?;
    let copy_entry = |entry: &walkdir::DirEntry, relative_path: &Path| {
        let target_path: PathBuf = target.components().chain(relative_path.components()).collect();
        if entry.file_type().is_dir() {
            return if target_path.exists() {
                Ok(())
            } else {
                owner.create_directory(&target_path)
            };
        }
        let flags = OFlags::RDONLY | OFlags::CLOEXEC | OFlags::NONBLOCK;
        let resolution = ResolveFlags::BENEATH | ResolveFlags::NO_SYMLINKS;
        let file = match openat2(&root, relative_path, flags, Mode::empty(), resolution) {
            Err(Errno::NOENT) => return Ok(()),
            result => File::from(result.describe_path("open", entry.path())?),
        };
        let result = owner.create_file(&target_path);
        let result = result.and_then(|copy| CopyMethod::Copy.copy_content(&file, &copy));
        result.describe_path("write", &target_path)
    };
    let get_relative_path = |entry: &walkdir::DirEntry| {
        entry.path().strip_prefix(source).expect("entry is below the root").to_owned()
    };
    let entries = WalkDir::new(source).into_iter();
    for entry in
        entries.filter_entry(|entry| entry.depth() == 0 || is_selected(&get_relative_path(entry)))
    {
        match entry.map_err(io::Error::from) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            entry => {
                let entry = entry.describe_path("read", source)?;
                copy_entry(&entry, &get_relative_path(&entry))?;
            }
        }
    }
    Ok(())
}

/// Returns the disk space of the files below `directory`, in bytes. Files may come and go meanwhile.
pub fn get_directory_size(directory: &Path) -> Result<u64, OverlayError> {
    sum_over_files(directory, |entry| Ok(entry.metadata()?.blocks() * 512))
}

/// Adds up `measure` over the regular files below `directory`, except those that disappear.
pub(crate) fn sum_over_files(
    directory: &Path,
    measure: impl Fn(&walkdir::DirEntry) -> io::Result<u64>,
) -> Result<u64, OverlayError> {
    let mut total = 0;
    for entry in WalkDir::new(directory) {
        let size = entry
            .map_err(io::Error::from)
            .and_then(|entry| if entry.file_type().is_file() { measure(&entry) } else { Ok(0) });
        match size {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            size => total += size.describe_path("measure", directory)?,
        }
    }
    Ok(total)
}

/// Fails unless `byte_count` bytes and a reserve fit on the filesystem of `directory`.
pub fn check_free_space(directory: &Path, byte_count: u64) -> Result<(), OverlayError> {
    let status = rustix::fs::statvfs(directory).describe_path("measure", directory)?;
    let available_bytes = status.f_bavail * status.f_frsize;
    let required_bytes = byte_count.saturating_add(FREE_SPACE_RESERVE_BYTES);
    if available_bytes < required_bytes {
        let path = directory.into();
        return Err(OverlayError::InsufficientSpace { path, required_bytes, available_bytes });
    }
    Ok(())
}

/// Flushes the tree at `directory` to disk. Anything but a directory or a regular file is an error.
pub fn flush_directory(directory: &Path) -> Result<(), OverlayError> {
    for entry in WalkDir::new(directory) {
        let entry = entry.describe_path("read", directory)?;
        check_file_type(&entry)?;
        File::open(entry.path())
            .and_then(|file| file.sync_all())
            .describe_path("flush", entry.path())?;
    }
    Ok(())
}

/// A link that a sandboxed process made must not be followed on the host.
fn check_file_type(entry: &walkdir::DirEntry) -> Result<(), OverlayError> {
    if entry.file_type().is_dir() || entry.file_type().is_file() {
        return Ok(());
    }
    Err(io::Error::other("it is not a regular file")).describe_path("read", entry.path())
}
