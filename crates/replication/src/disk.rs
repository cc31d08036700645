//! The storage under a node, which a simulator replaces.

use std::fs::{self, DirBuilder, OpenOptions};
use std::io::{self, IoSlice};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::oneshot;

use crate::VmGeneration;

const MARKER_ROOT: &str = "/dev/shm";
const TMPFS_MAGIC: u64 = 0x0102_1994;

/// A symbolic link from a marker directory to the data directory that it describes.
const ORIGIN_LINK_NAME: &str = "origin";
/// An empty file in each marker directory whose markers get an owner. Release versions 1 and 2 record none.
const OWNER_FLAG_NAME: &str = "records-owners";

/// A node's storage.
pub trait Disk: Send + Sync + 'static {
    /// Opens or creates the directory of `group`.
    fn open_directory(&self, group: &str) -> io::Result<Arc<dyn Directory>>;

    /// Opens a directory that survives a process restart, but neither a reboot nor a restore of
    /// the disk. Without one, every restart consults the peers.
    fn open_volatile_directory(&self) -> Option<Arc<dyn Directory>>;

    /// Declares that the volatile file `name` describes the replica `owner`. If this directory had
    /// it for another owner, it is removed. So is that of every other data directory with this owner,
    /// which is a former copy of the replica, or of a release that records no owner, which may be one.
    fn claim_volatile_file(&self, _name: &str, _owner: &str) -> io::Result<()> {
        Ok(())
    }

    /// Whether [`Disk::abort_if_restored`] notices every restore of the volatile files.
    fn can_detect_restore(&self) -> bool {
        false
    }

    /// Stops the node if the disk and this process have been restored from a snapshot since it
    /// started. The next process finds no volatile file from before the restore.
    fn abort_if_restored(&self) {}

    /// Runs `job`, which blocks on I/O, off the async runtime.
    fn spawn_job(&self, job: Box<dyn FnOnce() + Send>);

    /// Stops the node after an error that leaves the disk's state unknown, such as a failed fsync.
    fn abort_node(&self, reason: &str);
}

/// A flat directory. Changes to its names are durable only after [`Directory::sync`].
pub trait Directory: Send + Sync + 'static {
    /// Returns the names of all files.
    fn list_files(&self) -> io::Result<Vec<String>>;
    /// Opens `name` for reading and writing, and creates it if `should_create` is set.
    fn open_file(&self, name: &str, should_create: bool) -> io::Result<Arc<dyn File>>;
    /// Renames a file, replacing `new_name`.
    fn rename_file(&self, name: &str, new_name: &str) -> io::Result<()>;
    /// Removes a file.
    fn remove_file(&self, name: &str) -> io::Result<()>;
    /// Makes creations, renames and removals durable.
    fn sync(&self) -> io::Result<()>;
    /// Returns the available and the total bytes of the file system.
    fn get_space(&self) -> io::Result<(u64, u64)>;
}

/// An open file. Changes are durable only after [`File::sync`].
pub trait File: Send + Sync + 'static {
    /// Reads exactly `length` bytes.
    fn read_at(&self, offset: u64, length: usize) -> io::Result<Bytes>;
    /// Writes all of `slices`.
    fn write_at(&self, offset: u64, slices: &mut [IoSlice]) -> io::Result<()>;
    /// Returns the file's length.
    fn get_length(&self) -> io::Result<u64>;
    /// Truncates the file.
    fn set_length(&self, length: u64) -> io::Result<()>;
    /// Makes the content durable.
    fn sync(&self) -> io::Result<()>;
}

/// Runs `job` through [`Disk::spawn_job`] and returns its result.
pub(crate) async fn run_job<T: Send + 'static>(
    disk: &dyn Disk,
    job: impl FnOnce() -> T + Send + 'static,
) -> T {
    let (sender, receiver) = oneshot::channel();
    disk.spawn_job(Box::new(move || drop(sender.send(job()))));
    match receiver.await {
        Ok(result) => result,
        // The runtime is shutting down, or the job panicked and the node is aborting.
        Err(_) => std::future::pending().await,
    }
}

pub(crate) fn is_out_of_space(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// A locked directory of the operating system's file system.
pub(crate) struct SystemDisk {
    path: PathBuf,
    vm_generation: Option<VmGeneration>,
    _lock: fs::File,
}

impl SystemDisk {
    pub fn open(path: &Path) -> io::Result<Self> {
        create_durable_directory(&std::path::absolute(path)?)?;
        let lock = fs::File::open(path)?;
        lock.try_lock().map_err(|error| match error {
            fs::TryLockError::WouldBlock => io::Error::other("another process is using it"),
            fs::TryLockError::Error(error) => error,
        })?;
        Ok(Self {
            path: path.canonicalize()?,
            vm_generation: VmGeneration::open().ok(),
            _lock: lock,
        })
    }

    fn create_marker_directory(&self) -> io::Result<PathBuf> {
        let user_id = rustix::process::geteuid().as_raw();
        let root = Path::new(MARKER_ROOT).join(format!("shadowtee-replication-{user_id}"));
        DirBuilder::new().recursive(true).mode(0o700).create(&root)?;
        let metadata = fs::symlink_metadata(&root)?;
        let is_tmpfs = rustix::fs::statfs(&root)?.f_type as u64 == TMPFS_MAGIC;
        if !is_tmpfs || !metadata.is_dir() || metadata.uid() != user_id {
            return Err(io::Error::other(format!("{} is not our own tmpfs", root.display())));
        }
        for entry in fs::read_dir(&root)?.flatten() {
            let link = entry.path().join(ORIGIN_LINK_NAME);
            if link.is_symlink() && !link.exists() {
                let _ = fs::remove_dir_all(entry.path());
            }
        }
        let path_bytes = self.path.as_os_str().as_encoded_bytes();
        let hash = crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, path_bytes);
        let path = root.join(match &self.vm_generation {
            Some(generation) => format!("{hash:016x}-{}", generation.initial_counter),
            None => format!("{hash:016x}"),
        });
        fs::create_dir_all(&path)?;
        fs::File::create(path.join(OWNER_FLAG_NAME))?;
        let _ = std::os::unix::fs::symlink(&self.path, path.join(ORIGIN_LINK_NAME));
        Ok(path)
    }
}

fn create_durable_directory(path: &Path) -> io::Result<()> {
    if let (false, Some(parent)) = (path.is_dir(), path.parent()) {
        create_durable_directory(parent)?;
        fs::create_dir_all(path)?;
        fs::File::open(parent)?.sync_all()?;
    }
    Ok(())
}

impl Disk for SystemDisk {
    fn open_directory(&self, group: &str) -> io::Result<Arc<dyn Directory>> {
        let path = self.path.join(group);
        create_durable_directory(&path)?;
        Ok(Arc::new(SystemDirectory(path)))
    }

    fn open_volatile_directory(&self) -> Option<Arc<dyn Directory>> {
        let result = self.create_marker_directory().inspect_err(|error| {
            tracing::warn!(%error, "no restart marker; every restart will wait for all peers");
        });
        Some(Arc::new(SystemDirectory(result.ok()?)))
    }

    fn claim_volatile_file(&self, name: &str, owner: &str) -> io::Result<()> {
        // Without the directory, no marker is read either.
        let Ok(own_path) = self.create_marker_directory() else { return Ok(()) };
        let owner_name = format!("{name}.owner");
        for entry in fs::read_dir(own_path.join(".."))? {
            let path = own_path.with_file_name(entry?.file_name());
            let is_stale = match fs::read_to_string(path.join(&owner_name)) {
                Ok(stored_owner) => (stored_owner == owner) != (path == own_path),
                // In this order, because a starting node creates the flag before its marker.
                Err(_) => path.join(name).exists() && !path.join(OWNER_FLAG_NAME).exists(),
            };
            if is_stale {
                match fs::remove_file(path.join(name)) {
                    Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                    _ => {}
                }
            }
        }
        fs::write(own_path.join(owner_name), owner)
    }

    fn can_detect_restore(&self) -> bool {
        self.vm_generation.is_some()
    }

    fn abort_if_restored(&self) {
        if self.vm_generation.as_ref().is_some_and(VmGeneration::has_changed) {
            self.abort_node(
                "the virtual machine was restored; this node rejoins at its next start",
            );
        }
    }

    fn spawn_job(&self, job: Box<dyn FnOnce() + Send>) {
        tokio::task::spawn_blocking(|| {
            if std::panic::catch_unwind(std::panic::AssertUnwindSafe(job)).is_err() {
                shadowtee_logging::abort_process();
            }
        });
    }

    fn abort_node(&self, reason: &str) {
        tracing::error!(directory = %self.path.display(), reason, "aborting");
        shadowtee_logging::abort_process();
    }
}

struct SystemDirectory(PathBuf);

impl Directory for SystemDirectory {
    fn list_files(&self) -> io::Result<Vec<String>> {
        let entries = fs::read_dir(&self.0)?;
        entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    fn open_file(&self, name: &str, should_create: bool) -> io::Result<Arc<dyn File>> {
        let mut options = OpenOptions::new();
        Ok(Arc::new(options.read(true).write(true).create(should_create).open(self.0.join(name))?))
    }

    fn rename_file(&self, name: &str, new_name: &str) -> io::Result<()> {
        fs::rename(self.0.join(name), self.0.join(new_name))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.0.join(name))
    }

    fn sync(&self) -> io::Result<()> {
        fs::File::open(&self.0)?.sync_all().map_err(wrap_sync_error)
    }

    fn get_space(&self) -> io::Result<(u64, u64)> {
        let statistics = rustix::fs::statvfs(&self.0)?;
        Ok((statistics.f_bavail * statistics.f_frsize, statistics.f_blocks * statistics.f_frsize))
    }
}

/// Hides the error's kind: after a failed fsync the kernel may have dropped the dirty pages, so
/// not even "no space" may be retried.
fn wrap_sync_error(error: io::Error) -> io::Error {
    io::Error::other(format!("fsync failed: {error}"))
}

impl File for fs::File {
    fn read_at(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        let mut buffer = vec![0; length];
        self.read_exact_at(&mut buffer, offset)?;
        Ok(buffer.into())
    }

    fn write_at(&self, mut offset: u64, mut slices: &mut [IoSlice]) -> io::Result<()> {
        IoSlice::advance_slices(&mut slices, 0);
        while !slices.is_empty() {
            let length = rustix::io::retry_on_intr(|| rustix::io::pwritev(self, slices, offset))?;
            if length == 0 {
                return Err(io::ErrorKind::WriteZero.into());
            }
            offset += length as u64;
            IoSlice::advance_slices(&mut slices, length);
        }
        Ok(())
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.set_len(length)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data().map_err(wrap_sync_error)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_claim_removes_the_marker_of_a_release_that_records_no_owner() {
        let (root, name) =
            (tempfile::tempdir().unwrap(), format!("{}.marker", rand::random::<u64>()));
        let [earlier, starting, own] = ["earlier", "starting", "own"].map(|directory| {
            let disk = SystemDisk::open(&root.path().join(directory)).unwrap();
            let marker_path = disk.create_marker_directory().unwrap().join(&name);
            fs::write(&marker_path, "").unwrap();
            (disk, marker_path)
        });
        fs::remove_file(earlier.1.with_file_name(OWNER_FLAG_NAME)).unwrap();
        own.0.claim_volatile_file(&name, "owner").unwrap();
        assert_eq!([earlier, starting, own].map(|(_, path)| path.exists()), [false, true, true]);
    }
}
