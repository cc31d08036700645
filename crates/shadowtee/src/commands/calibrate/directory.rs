//! Keeps the files of experiments, which have unmasked values, in memory and within a limit.

use std::fs::{self, File, Permissions};
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bytesize::ByteSize;
use shadowtee_config::Config;
use shadowtee_replay::ExperimentPaths;
use tempfile::TempDir;

use super::OVERLAY_PREFIX;

const SHARED_MEMORY_DIRECTORY: &str = "/dev/shm";
const SHARED_MEMORY_PREFIX: &str = "shadowtee-experiment-";
const TMPFS_MAGIC: u64 = 0x0102_1994;
const SIZE_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The directories of some experiments. Dropping it deletes them.
pub struct ExperimentDirectory {
    /// On a tmpfs.
    unmasked_directory: TempDir,
    image_directory: TempDir,
    /// Tells `unmasked_directory` from that of a killed process.
    _lock: File,
    initial_free_bytes: u64,
    max_bytes: u64,
}

fn is_tmpfs(path: &Path) -> bool {
    rustix::fs::statfs(path).is_ok_and(|status| status.f_type as u64 == TMPFS_MAGIC)
}

fn read_free_bytes(path: &Path) -> io::Result<u64> {
    let status = rustix::fs::statvfs(path)?;
    Ok(status.f_bavail * status.f_frsize)
}

fn read_available_memory() -> anyhow::Result<u64> {
    let text = fs::read_to_string("/proc/meminfo")?;
    let value = text.lines().find_map(|line| line.strip_prefix("MemAvailable:"));
    let value = value.context("/proc/meminfo has no MemAvailable")?;
    let kibibytes: u64 = value.trim_end_matches("kB").trim().parse()?;
    Ok((kibibytes << 10).min(shadowtee_replay::read_memory_size()))
}

/// Lists the directories in shared memory that killed processes of this user have left.
pub fn list_abandoned_directories() -> Vec<PathBuf> {
    let user = rustix::process::geteuid();
    let is_abandoned = |entry: &fs::DirEntry| {
        entry.file_name().to_string_lossy().starts_with(SHARED_MEMORY_PREFIX)
            && entry.metadata().is_ok_and(|it| it.is_dir() && it.uid() == user.as_raw())
            // An empty directory may be about to be locked.
            && fs::read_dir(entry.path()).is_ok_and(|mut entries| entries.next().is_some())
            && File::open(entry.path()).is_ok_and(|directory| directory.try_lock().is_ok())
    };
    let entries = fs::read_dir(SHARED_MEMORY_DIRECTORY).into_iter().flatten().flatten();
    entries.filter(is_abandoned).map(|entry| entry.path()).collect()
}

impl ExperimentDirectory {
    /// Uses `calibrate` in the data directory if a tmpfs is mounted there, and otherwise `/dev/shm`.
    pub fn create(config: &Config) -> anyhow::Result<Self> {
        ensure!(
            config.capture.allow_swap || !shadowtee_tee::can_swap(),
            "the unmasked files of an experiment could be swapped to disk: run the command under \
             `systemd-run --scope -p MemorySwapMax=0`, or set capture.allow_swap = true if the swap \
             is encrypted"
        );
        let own_parent = config.cluster.data_directory.join("calibrate");
        fs::create_dir_all(&own_parent)?;
        let is_mounted =
            own_parent.metadata()?.dev() != config.cluster.data_directory.metadata()?.dev();
        let (parent, prefix) = match is_mounted && is_tmpfs(&own_parent) {
            true => (&*own_parent, OVERLAY_PREFIX),
            false => (Path::new(SHARED_MEMORY_DIRECTORY), SHARED_MEMORY_PREFIX),
        };
        ensure!(
            is_tmpfs(parent),
            "an experiment needs a tmpfs for its unmasked files: mount one on {}",
            own_parent.display()
        );
        for path in list_abandoned_directories() {
            if let Err(error) = fs::remove_dir_all(&path) {
                tracing::warn!(%error, "cannot remove {}", path.display());
            }
        }
        let mut builder = tempfile::Builder::new();
        builder.prefix(prefix).permissions(Permissions::from_mode(0o700));
        let unmasked_directory = builder.tempdir_in(parent)?;
        let lock = File::open(&unmasked_directory)?;
        lock.lock()?;
        let initial_free_bytes = read_free_bytes(parent)?;
        Ok(Self {
            unmasked_directory,
            image_directory: TempDir::with_prefix_in(OVERLAY_PREFIX, &own_parent)?,
            _lock: lock,
            initial_free_bytes,
            // Production may need the other half of each.
            max_bytes: initial_free_bytes.min(read_available_memory()?) / 2,
        })
    }

    /// The directory for any file that can have an unmasked value.
    pub fn path(&self) -> &Path {
        self.unmasked_directory.path()
    }

    pub fn get_runner_paths(&self) -> ExperimentPaths {
        let image_directory = self.image_directory.path().into();
        ExperimentPaths { overlay_directory: self.path().join("replay"), image_directory }
    }

    /// Runs `future`, and cancels it if the tmpfs grows by more than `max_bytes`.
    pub async fn limit_size<T>(
        &self,
        future: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        let mut future = Box::pin(future);
        loop {
            if let Ok(result) = tokio::time::timeout(SIZE_POLL_INTERVAL, &mut future).await {
                return result;
            }
            let free_bytes = read_free_bytes(self.path())?;
            if self.initial_free_bytes.saturating_sub(free_bytes) > self.max_bytes {
                bail!(
                    "the experiments need more than {} in {}, which is half of the free memory or \
                     of that tmpfs: use a larger host, or mount a larger tmpfs on `calibrate` in \
                     cluster.data_directory",
                    ByteSize(self.max_bytes),
                    self.path().display()
                );
            }
        }
    }
}
