//! What all partitions of one process share.

use std::fs::{self, File, TryLockError};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use bytesize::ByteSize;
use shadowtee_cluster::ControllerClient;
use shadowtee_config::Config;
use shadowtee_database::SnapshotStore;
use shadowtee_log::LogClient;
use shadowtee_masking::Key;
use shadowtee_rpc::Transport;
use shadowtee_sandbox::{CertificateAuthority, SandboxSpec};

use crate::ReplayError;
use crate::engine::StateServers;
use crate::instance::ImageCache;
use crate::measurements::MeasurementRegistry;

const OVERLAY_DIRECTORY: &str = "overlays";
const LOG_DIRECTORY: &str = "logs";
const LOCK_FILE: &str = "lock";

/// A container sees its own cgroup here. The content is `max` if that has no limit.
const MEMORY_LIMIT_PATH: &str = "/sys/fs/cgroup/memory.max";

/// Returns the bytes of the machine's memory, or the container's limit if that is lower.
pub fn read_memory_size() -> u64 {
    let system = rustix::system::sysinfo();
    let limit = fs::read_to_string(MEMORY_LIMIT_PATH).ok().and_then(|it| it.trim().parse().ok());
    limit.unwrap_or(u64::MAX).min(system.totalram * u64::from(system.mem_unit))
}

pub(crate) struct Host {
    pub key: Key,
    pub key_file: PathBuf,
    pub(crate) max_clock_error: std::time::Duration,
    pub retention_age: std::time::Duration,
    /// Whether a cookie is a session key. A new cookie moves its session to another slot.
    pub has_cookie_sessions: bool,
    pub log: LogClient,
    pub controller: ControllerClient,
    pub snapshots: SnapshotStore,
    pub images: ImageCache,
    pub state_servers: StateServers,
    pub measurements: MeasurementRegistry,
    /// Every executor trusts it, since a state server has one certificate for all of them.
    pub executor_authority: CertificateAuthority,
    /// The parts of a sandbox's specification that do not depend on the run.
    pub sandbox_spec: SandboxSpec,
    directory: PathBuf,
    _directory_lock: File,
    overlay_count: AtomicU64,
    buffer_bytes: usize,
    memory_bytes: u64,
    partition_count: AtomicUsize,
}

/// Entitles a partition to a share of the buffer.
pub(crate) struct BufferShare<'a>(&'a AtomicUsize);

impl Drop for BufferShare<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

impl Host {
    /// Locks `directory`, and deletes the overlays that an earlier process left in it.
    pub fn open(
        config: &Config,
        config_path: &Path,
        transport: &Transport,
        directory: PathBuf,
        buffer_bytes: ByteSize,
    ) -> Result<Self, ReplayError> {
        let key = Key::load(&config.masking.key_file)?;
        let to_error = |source| ReplayError::Directory { path: directory.clone(), source };
        fs::create_dir_all(&directory).map_err(to_error)?;
        let directory_lock = File::create(directory.join(LOCK_FILE)).map_err(to_error)?;
        directory_lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => ReplayError::DirectoryInUse(directory.clone()),
            TryLockError::Error(source) => to_error(source),
        })?;
        let overlay_root = directory.join(OVERLAY_DIRECTORY);
        if overlay_root.exists() {
            fs::remove_dir_all(&overlay_root).map_err(to_error)?;
        }
        let mut builder = fs::DirBuilder::new();
        builder
            .recursive(true)
            .mode(0o700)
            .create(directory.join(LOG_DIRECTORY))
            .map_err(to_error)?;
        Ok(Self {
            key,
            key_file: config.masking.key_file.clone(),
            max_clock_error: config.storage.max_clock_error,
            has_cookie_sessions: config.capture.session_key.iter().any(|key| key.is_cookie()),
            retention_age: config.storage.retention_age,
            log: LogClient::new(transport, config),
            controller: ControllerClient::new(config, transport),
            snapshots: SnapshotStore::new(config),
            images: ImageCache::default(),
            state_servers: StateServers::default(),
            measurements: MeasurementRegistry::default(),
            executor_authority: CertificateAuthority::generate()
                .map_err(|error| ReplayError::Authority(error.to_string()))?,
            sandbox_spec: SandboxSpec {
                image_directory: Some(directory.join("images")),
                ..SandboxSpec::from_config(config, config_path)
            },
            directory,
            _directory_lock: directory_lock,
            overlay_count: AtomicU64::new(0),
            buffer_bytes: buffer_bytes.as_u64().try_into().unwrap_or(usize::MAX),
            memory_bytes: read_memory_size(),
            partition_count: AtomicUsize::new(0),
        })
    }

    pub fn get_overlay_root(&self) -> PathBuf {
        self.directory.join(OVERLAY_DIRECTORY)
    }

    /// Returns a path that does not exist yet.
    pub fn allocate_overlay_directory(&self) -> PathBuf {
        self.get_overlay_root().join(self.overlay_count.fetch_add(1, Ordering::Relaxed).to_string())
    }

    pub fn get_log_path(&self, name: &str) -> PathBuf {
        self.directory.join(LOG_DIRECTORY).join(format!("{name}.log"))
    }

    /// Deletes the service logs that are older than `retention_age`, except those of `runs`.
    pub fn remove_expired_logs(&self, runs: &[shadowtee_capture::RunId]) -> std::io::Result<()> {
        for entry in std::fs::read_dir(self.directory.join(LOG_DIRECTORY))? {
            let entry = entry?;
            let (name, age) = (entry.file_name(), entry.metadata()?.modified()?.elapsed());
            let is_closed =
                name.to_str().and_then(parse_log_run).is_some_and(|run| !runs.contains(&run));
            if is_closed && age.is_ok_and(|age| age > self.retention_age) {
                std::fs::remove_file(entry.path())?;
            }
        }
        Ok(())
    }

    pub fn register_partition(&self) -> BufferShare<'_> {
        self.partition_count.fetch_add(1, Ordering::Relaxed);
        BufferShare(&self.partition_count)
    }

    /// Returns the memory for the processes of one partition's pairs. The other half is for the worker and its databases.
    pub fn get_partition_pair_bytes(&self) -> u64 {
        self.memory_bytes / 2 / self.partition_count.load(Ordering::Relaxed).max(1) as u64
    }

    pub fn get_partition_buffer_bytes(&self) -> usize {
        self.buffer_bytes / self.partition_count.load(Ordering::Relaxed).max(1)
    }
}

/// Returns the run of the service log `file_name`, or `None` for any other file.
fn parse_log_run(file_name: &str) -> Option<shadowtee_capture::RunId> {
    let (id, _) = file_name.strip_prefix("run-")?.split_once("-slot-")?;
    id.parse().ok().map(shadowtee_capture::RunId)
}

#[cfg(test)]
mod tests {
    #[test]
    fn only_a_service_log_has_a_run() {
        let file_names = ["run-12-slot-0-control.log", "backup.log", "run-1-notes.log"];
        let run_ids = file_names.map(|name| super::parse_log_run(name).map(|run| run.0));
        assert_eq!(run_ids, [Some(12), None, None]);
    }
}
