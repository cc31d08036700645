//! The snapshots on one machine. Their durable copies are in the log: see [`replicas`].
//!
//! A snapshot is a directory with `manifest.json` and `data`, a cleanly stopped cluster. Named stores
//! are in `data/shadowtee_stores`. A snapshot is built under a name that starts with a dot and renamed when it is complete and on disk.

mod change_log;
mod cut_request;
mod extract;
mod manifest;
mod removal;
mod replicas;
mod transfer;
mod upload;

use std::fs::{self, DirBuilder, File};
use std::io::Write;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use shadowtee_capture::{GenerationId, Timestamp};
use shadowtee_cluster::Generation;
use shadowtee_config::{Config, DatabaseConfig};
use shadowtee_overlay::{CopyMethod, OwnedDirectory, PathContext, copy_directory, flush_directory};

pub use self::change_log::{
    ChangeLogBatch, ChangeLogDescription, ChangeLogReader, ChangeLogTail, ChangeLogUploader,
    ChangeLogWriter, Checkpoint, LoggedChange, LoggedTransaction, Segment,
};
pub use self::extract::{ExtractSelection, SnapshotExtract};
use self::manifest::compute_checksum;
pub use self::manifest::{ClusterDescription, Manifest, ManifestFile, SnapshotDescription};
use self::removal::RemovalPlan;
use self::replicas::ReplicaConnector;
pub use self::upload::SnapshotUploader;
use crate::error::{DatabaseError, Result};
use crate::run_blocking;

const MANIFEST_FILE: &str = "manifest.json";
const DATA_DIRECTORY: &str = "data";
/// In the data directory. It has a cluster or a file for each named server.
pub(crate) const STORES_DIRECTORY: &str = "shadowtee_stores";
const PARTIAL_PREFIX: &str = ".partial-";
const FETCH_PREFIX: &str = ".fetch-";
const FOLLOWER_DIRECTORY: &str = ".follower";
const SLOT_MARKER_FILE: &str = ".slot";
const SLOT_POSITION_FILE: &str = ".slot.position";
const FOREIGN_SLOT_FILE: &str = ".slot.foreign";
const EMPTY_TABLES_FILE: &str = ".empty_tables";
const VIOLATIONS_FILE: &str = ".violations";
const SERVER_LOCK_FILE: &str = ".server.lock";
/// Marks a snapshot whose original is on another machine.
const FETCHED_MARKER_FILE: &str = "fetched";
/// Marks a snapshot that a server has failed on, until its checksums are verified.
const SUSPECT_MARKER_FILE: &str = "suspect";
const CHECKSUM_THREAD_COUNT: usize = 4;

/// A complete snapshot on this machine. Cloning is cheap.
#[derive(Clone, Debug)]
pub struct Snapshot {
    directory: PathBuf,
    manifest: Arc<Manifest>,
}

impl Snapshot {
    /// Whether `directory` has the layout of a complete snapshot.
    pub fn is_at(directory: &Path) -> bool {
        !get_name(directory).starts_with('.')
            && directory.join(MANIFEST_FILE).exists()
            && (["PG_VERSION", STORES_DIRECTORY].iter())
                .any(|name| directory.join(DATA_DIRECTORY).join(name).exists())
    }

    /// Opens the snapshot in `directory`, and checks its manifest and the length of every file.
    /// If a server has failed on it since the last check, it also verifies the checksums.
    pub fn open(directory: &Path) -> Result<Self> {
        let refuse =
            |reason| DatabaseError::InvalidSnapshot { directory: directory.into(), reason };
        let encoded = fs::read(directory.join(MANIFEST_FILE))
            .map_err(|error| refuse(format!("cannot read {MANIFEST_FILE}: {error}")))?;
        let manifest = Manifest::decode(&encoded, get_name(directory)).map_err(refuse)?;
        let snapshot = Self { directory: directory.into(), manifest: Arc::new(manifest) };
        snapshot.check_files(|path, expected| Ok(fs::metadata(path)?.len() == expected.size))?;
        let marker_path = directory.join(SUSPECT_MARKER_FILE);
        if marker_path.exists() {
            snapshot.verify()?;
            // A marker that remains only causes another verification.
            let _ = fs::remove_file(marker_path);
        }
        Ok(snapshot)
    }

    /// Makes the next [`open`](Self::open), in any process, verify the checksums.
    pub(crate) fn mark_suspect(&self) {
        if let Err(error) = File::create(self.directory.join(SUSPECT_MARKER_FILE)) {
            tracing::warn!("cannot mark the snapshot {} for verification: {error}", self.name());
        }
    }

    /// Fails if the snapshot lacks a store of `config`.
    pub fn check_stores(&self, config: &DatabaseConfig) -> Result<()> {
        let Some(key) = self.manifest.description.find_missing_store(config) else { return Ok(()) };
        let reason = format!("it was created before {key} was configured");
        Err(DatabaseError::InvalidSnapshot { directory: self.directory.clone(), reason })
    }

    /// Reads every file and compares it with its checksum.
    pub fn verify(&self) -> Result<()> {
        self.check_files(|path, expected| {
            Ok(compute_checksum(&File::open(path)?)?.1 == expected.checksum)
        })
    }

    fn check_files(
        &self,
        is_intact: impl Fn(&Path, &ManifestFile) -> std::io::Result<bool>,
    ) -> Result<()> {
        let data_directory = self.get_data_directory();
        for file in &self.manifest.files {
            let reason = match is_intact(&data_directory.join(&file.path), file) {
                Ok(true) => continue,
                Ok(false) => format!("{} differs from its manifest", file.path.display()),
                Err(error) => format!("cannot read {}: {error}", file.path.display()),
            };
            return Err(DatabaseError::InvalidSnapshot {
                directory: self.directory.clone(),
                reason,
            });
        }
        Ok(())
    }

    /// The timestamp and the manifest's checksum. It is the same on every machine.
    pub fn name(&self) -> &str {
        get_name(&self.directory)
    }

    /// The snapshot's directory.
    pub fn directory(&self) -> &Path {
        &self.directory
    }

    /// The manifest.
    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// Returns the cluster's data directory, which nothing may modify.
    pub fn get_data_directory(&self) -> PathBuf {
        self.directory.join(DATA_DIRECTORY)
    }

    /// Returns the cluster or the file of the server called `name`, which nothing may modify.
    pub fn get_store_path(&self, name: &str) -> PathBuf {
        self.get_data_directory().join(STORES_DIRECTORY).join(name)
    }

    /// Copies the cluster of the server whose first database is called `name` to `target`.
    pub fn copy_cluster(&self, name: Option<&str>, target: &Path) -> Result<()> {
        let source =
            name.map_or_else(|| self.get_data_directory(), |name| self.get_store_path(name));
        let (emptied_paths, owner) = (&[Path::new(STORES_DIRECTORY)], crate::get_file_owner());
        copy_directory(&source, target, emptied_paths, CopyMethod::Copy, owner)?;
        drop(OwnedDirectory::adopt(target.join(STORES_DIRECTORY)));
        Ok(())
    }

    /// Returns the entry for the controller's catalog, without an ID.
    pub fn to_generation(&self, server_address: Option<String>) -> Generation {
        Generation {
            id: GenerationId::default(),
            timestamp: self.manifest.description.timestamp,
            fingerprint: self.manifest.description.fingerprint,
            directory: self.directory.clone(),
            server_address,
            size_bytes: self.manifest.get_size(),
        }
    }
}

fn get_name(directory: &Path) -> &str {
    directory.file_name().and_then(|name| name.to_str()).unwrap_or_default()
}

/// The directory `snapshots` in `cluster.data_directory`. All nodes of a machine share it.
#[derive(Clone, Debug)]
pub struct SnapshotStore {
    directory: PathBuf,
    credentials_directory: Option<PathBuf>,
    /// Absent if the configuration has no log node.
    replicas: Option<Arc<ReplicaConnector>>,
    /// Present on the snapshot node.
    upload_progress: Option<tokio::sync::watch::Receiver<change_log::UploadProgress>>,
    /// Present on the snapshot node. It gets the argument of [`Self::abandon_change_log`].
    abandonment: Option<tokio::sync::watch::Sender<Option<String>>>,
    /// Shared by all clones, and so by the epochs of one process.
    statement_failures: change_log::StatementFailures,
    /// The snapshot node's fencing epoch.
    epoch: u64,
    /// The named database whose change log, follower and slot the methods refer to.
    database: Option<String>,
}

impl SnapshotStore {
    /// Describes the store. Its directory is created when it is first written.
    pub fn new(config: &Config) -> Self {
        Self {
            directory: config.cluster.data_directory.join("snapshots"),
            credentials_directory: config.cluster.credentials_directory.clone(),
            replicas: ReplicaConnector::from_config(config).map(Arc::new),
            upload_progress: None,
            abandonment: None,
            statement_failures: Default::default(),
            epoch: 0,
            database: None,
        }
    }

    /// Returns the same store, which reaches the log nodes through `log` and not with the worker's role.
    pub fn with_log(self, log: &shadowtee_log::LogClient) -> Self {
        Self { replicas: self.replicas.map(|connector| Arc::new(connector.with_log(log))), ..self }
    }

    /// Returns the same store, whose methods refer to the change log, follower and slot of the database `name`.
    pub fn for_database(&self, name: Option<&str>) -> Self {
        Self { database: name.map(Into::into), ..self.clone() }
    }

    /// The fencing epoch with which this process writes the change log.
    pub fn epoch(&self) -> u64 {
        self.epoch
    }

    /// Returns the path of the entry that starts with `prefix` and belongs to this store's database.
    fn get_database_entry(&self, prefix: &str) -> PathBuf {
        let suffix = String::from_iter(self.database.iter().map(|name| format!("_{name}")));
        self.directory.join(format!("{prefix}{suffix}"))
    }

    /// Deletes the followers of the named databases that are not among `names`.
    pub fn remove_other_followers(&self, names: &[&str]) -> Result<()> {
        for path in self.list_follower_directories()? {
            let suffix = get_name(&path).strip_prefix(FOLLOWER_DIRECTORY);
            if suffix.and_then(|it| it.strip_prefix('_')).is_some_and(|it| !names.contains(&it)) {
                self.remove_entry(&path)?;
            }
        }
        Ok(())
    }

    /// Returns the directory of each follower.
    pub fn list_follower_directories(&self) -> Result<Vec<PathBuf>> {
        let mut paths = list_directory(&self.directory)?;
        paths.retain(|path| get_name(path).starts_with(FOLLOWER_DIRECTORY));
        Ok(paths)
    }

    /// The store's directory.
    pub fn directory(&self) -> &Path {
        &self.directory
    }

    /// Returns the snapshot of `generation`, after fetching it if this machine has no intact copy. A
    /// cancelled fetch is resumed by the next call.
    pub async fn get_snapshot(&self, generation: &Generation) -> Result<Snapshot> {
        let Some(directory) = self.find_directory(generation) else {
            return self.fetch_snapshot(generation, self.select_source(generation).await?).await;
        };
        let (store, path) = (self.clone(), directory.clone());
        let is_copy = directory.join(FETCHED_MARKER_FILE).exists();
        let source = match run_blocking(move || store.open_or_discard(&path, is_copy)).await {
            Ok(Some(snapshot)) => return Ok(snapshot),
            Ok(None) => self.select_source(generation).await?,
            // A damaged original is replaced only if the log has a complete copy.
            Err(error) => match self.open_replicated_snapshot(generation).await {
                Err(replica_error) if replica_error.is_snapshot_lost() => return Err(error),
                result => {
                    let (source, store) = (result?, self.clone());
                    let path = self.directory.join(get_name(&directory));
                    run_blocking(move || store.open_or_discard(&path, true)).await?;
                    source
                }
            },
        };
        self.fetch_snapshot(generation, source).await
    }

    /// Like [`get_snapshot`](Self::get_snapshot), but also replaces a copy that differs from its checksums.
    pub async fn get_verified_snapshot(&self, generation: &Generation) -> Result<Snapshot> {
        let verify = async || {
            let snapshot = self.get_snapshot(generation).await?;
            let verify = move || {
                snapshot.verify().inspect_err(|_| snapshot.mark_suspect()).map(|()| snapshot)
            };
            Result::<_>::Ok(run_blocking(verify).await)
        };
        match verify().await? {
            Err(_) => verify().await?,
            result => result,
        }
    }

    /// Opens the snapshot in `directory`. With `is_replaceable`, it deletes a damaged one.
    fn open_or_discard(&self, directory: &Path, is_replaceable: bool) -> Result<Option<Snapshot>> {
        match Snapshot::open(directory) {
            Err(error) if is_replaceable => {
                tracing::warn!("fetching again: {error}");
                self.remove_entry(directory).map(|()| None)
            }
            result => result.map(Some),
        }
    }

    /// Whether this machine has fetched the snapshot of `generation`.
    pub fn has_fetched(&self, generation: &Generation) -> bool {
        self.find_directory(generation).is_some_and(|path| path.join(FETCHED_MARKER_FILE).exists())
    }

    /// Returns the directory of the snapshot of `generation`, if it is on this machine.
    pub fn find_directory(&self, generation: &Generation) -> Option<PathBuf> {
        let own_directory = self.directory.join(generation.directory.file_name()?);
        // Without a server, another data directory on this machine saves a fetch.
        let original = generation.server_address.is_none().then(|| generation.directory.clone());
        [own_directory].into_iter().chain(original).find(|directory| directory.exists())
    }

    /// Deletes the snapshot of `generation` from this store, if it is there.
    pub fn remove_snapshot(&self, generation: &Generation) -> Result<()> {
        let name = generation.directory.file_name();
        name.map_or(Ok(()), |name| self.remove_entry(&self.directory.join(name)))
    }

    /// Deletes the snapshots of `removed`, and the change logs that none of `remaining` can reach.
    pub fn remove_generations(
        &self,
        removed: &[Generation],
        remaining: &[Generation],
    ) -> Result<()> {
        let plan = RemovalPlan::new(removed, remaining);
        for generation in plan.generations.iter().filter(|it| self.find_directory(it).is_some()) {
            self.remove_snapshot(generation)?;
        }
        self.remove_segments(|segment| plan.removes_segment(segment.timestamp))
    }

    /// Deletes the segments of the change log that start at one of `timestamps`.
    pub fn remove_segments_at(
        &self,
        timestamps: &std::collections::BTreeSet<Timestamp>,
    ) -> Result<()> {
        self.remove_segments(|segment| timestamps.contains(&segment.timestamp))
    }

    /// Deletes the fetched copies, complete or not, of snapshots that have left `generations`, the
    /// controller's catalog. It keeps any that is newer than that list, unless it is among `removed`.
    pub fn remove_unlisted_copies(
        &self,
        generations: &[Generation],
        removed: &[Generation],
    ) -> Result<()> {
        let listed_names: Vec<_> =
            generations.iter().map(|generation| get_name(&generation.directory)).collect();
        for path in list_directory(&self.directory)? {
            let partial_name = get_name(&path).strip_prefix(FETCH_PREFIX);
            let name = partial_name.unwrap_or(get_name(&path));
            let is_copy = partial_name.is_some()
                || !name.starts_with('.') && path.join(FETCHED_MARKER_FILE).exists();
            if is_copy
                && !listed_names.contains(&name)
                && (listed_names.iter().any(|&listed| listed > name)
                    || removed.iter().any(|it| get_name(&it.directory) == name))
            {
                self.remove_entry(&path)?;
            }
        }
        Ok(())
    }

    /// Deletes the snapshots that precede `successor` and are not in `generations`, the catalog of a
    /// controller that may have been restored.
    pub fn remove_unlisted_snapshots(
        &self,
        generations: &[Generation],
        successor: &Generation,
    ) -> Result<()> {
        for path in list_directory(&self.directory)? {
            let name = get_name(&path);
            if name < get_name(&successor.directory)
                && generations.iter().all(|generation| get_name(&generation.directory) != name)
                && Snapshot::is_at(&path)
            {
                let timestamps = generations.iter().map(|generation| generation.timestamp);
                self.remove_changes_before(timestamps.min().unwrap_or_default())?;
                self.remove_entry(&path)?;
                tracing::info!("deleted the snapshot {name}, which no generation names");
            }
        }
        Ok(())
    }

    /// Moves `path` into a partial snapshot first, so that an interrupted removal is finished later.
    fn remove_entry(&self, path: &Path) -> Result<()> {
        let partial = self.create_partial()?;
        match fs::rename(path, partial.get_data_directory()) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
            result => Ok(result.describe_path("remove", path)?),
        }
    }

    /// Whether a store can have created the entry `name` in its directory.
    pub fn is_own_entry(name: &str) -> bool {
        let prefixes = [
            PARTIAL_PREFIX,
            FETCH_PREFIX,
            FOLLOWER_DIRECTORY,
            SLOT_MARKER_FILE,
            SERVER_LOCK_FILE,
            EMPTY_TABLES_FILE,
            VIOLATIONS_FILE,
            ".cut-",
        ];
        let is_snapshot = name.split_once("Z-").is_some_and(|(time, checksum)| {
            time.replace(|character: char| character.is_ascii_digit(), "0") == "00000000T000000"
                && checksum.bytes().all(|byte| byte.is_ascii_hexdigit())
        });
        is_snapshot
            || name == change_log::CHANGES_DIRECTORY
            || prefixes.iter().any(|prefix| name.starts_with(prefix))
    }

    /// Returns where the masked follower keeps its cluster.
    pub fn get_follower_directory(&self) -> PathBuf {
        self.get_database_entry(FOLLOWER_DIRECTORY)
    }

    /// Returns the file that says how far this host has moved the follower's replication slot.
    pub fn get_slot_position_path(&self) -> PathBuf {
        self.get_database_entry(SLOT_POSITION_FILE)
    }

    /// Returns the file that exists while production's slot with the configured name is another cluster's.
    pub fn get_foreign_slot_path(&self) -> PathBuf {
        self.get_database_entry(FOREIGN_SLOT_FILE)
    }

    /// Returns the file that says which tables `empty_tables` has matched.
    pub fn get_empty_tables_path(&self) -> PathBuf {
        self.get_database_entry(EMPTY_TABLES_FILE)
    }

    /// Returns the file that says which constraints masked rows have violated.
    pub fn get_violations_path(&self) -> PathBuf {
        self.get_database_entry(VIOLATIONS_FILE)
    }

    /// Whether production may have the follower's replication slot. Earlier releases have only the
    /// follower's directory as a marker.
    pub fn may_have_slot(&self) -> bool {
        self.get_database_entry(SLOT_MARKER_FILE).exists() || self.get_follower_directory().exists()
    }

    /// Makes [`may_have_slot`](Self::may_have_slot) true, also after a crash of the host. It keeps a
    /// name that is already recorded.
    pub fn create_slot_marker(&self, slot_name: &str) -> Result<()> {
        let (directory, path) = (self.lock()?, self.get_database_entry(SLOT_MARKER_FILE));
        let create = || {
            let mut file = File::options().append(true).create(true).open(&path)?;
            if file.metadata()?.len() == 0 {
                std::io::Write::write_all(&mut file, slot_name.as_bytes())?;
            }
            file.sync_all().and_then(|()| directory.sync_all())
        };
        Ok(create().describe_path("create", &path)?)
    }

    /// Returns the recorded name of the slot, or else that in `config`. Earlier releases record none.
    pub fn read_slot_name(&self, config: &shadowtee_config::DatabaseConfig) -> Result<String> {
        let path = self.get_database_entry(SLOT_MARKER_FILE);
        let name = match std::fs::read_to_string(&path) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => String::new(),
            result => result.describe_path("read", &path)?,
        };
        Ok(if name.is_empty() { config.snapshot.slot_name.clone() } else { name })
    }

    /// Records that the replication slot has been dropped.
    pub fn remove_slot_marker(&self) -> Result<()> {
        self.remove_entry(&self.get_database_entry(SLOT_MARKER_FILE))
    }

    /// Fails if another process holds the returned lock, and so cuts this store's generations.
    pub fn lock_for_serving(&self) -> Result<File> {
        let (_store_lock, path) = (self.lock()?, self.directory.join(SERVER_LOCK_FILE));
        let file = File::create(&path).describe_path("create", &path)?;
        let result =
            file.try_lock().map_err(|_| std::io::Error::other("another `snapshot serve` holds it"));
        result.describe_path("lock", &path)?;
        Ok(file)
    }

    /// Whether a snapshot node has ever run on this store.
    pub fn has_served(&self) -> bool {
        self.directory.join(SERVER_LOCK_FILE).exists()
    }

    /// Whether a snapshot node is running on this store.
    pub fn is_served(&self) -> bool {
        let Ok(_store_lock) = self.lock() else { return false };
        File::open(self.directory.join(SERVER_LOCK_FILE)).is_ok_and(|file| file.try_lock().is_err())
    }

    /// Starts a snapshot, and deletes what interrupted ones left behind.
    pub fn create_partial(&self) -> Result<PartialSnapshot> {
        let _store_lock = self.lock()?;
        for path in list_directory(&self.directory)? {
            let is_partial = get_name(&path).starts_with(PARTIAL_PREFIX);
            if is_partial && File::open(&path).is_ok_and(|handle| handle.try_lock().is_ok()) {
                drop(OwnedDirectory::adopt(path));
            }
        }
        let directory = tempfile::Builder::new().prefix(PARTIAL_PREFIX).tempdir_in(&self.directory);
        let path = directory.describe_path("create a directory in", &self.directory)?.keep();
        let storage = OwnedDirectory::adopt(path);
        Ok(PartialSnapshot { _lock: lock_directory(storage.path())?, storage })
    }

    /// Creates the store's directory and locks it.
    fn lock(&self) -> Result<File> {
        let result = DirBuilder::new().recursive(true).mode(0o700).create(&self.directory);
        result.describe_path("create", &self.directory)?;
        lock_directory(&self.directory)
    }
}

/// Returns the sorted entries of `directory`, or none if it does not exist.
fn list_directory(directory: &Path) -> Result<Vec<PathBuf>> {
    if !directory.exists() {
        return Ok(Vec::new());
    }
    let mut paths: Vec<_> = fs::read_dir(directory)
        .and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect())
        .describe_path("read", directory)?;
    paths.sort();
    Ok(paths)
}

fn lock_directory(path: &Path) -> Result<File> {
    let handle = File::open(path).describe_path("open", path)?;
    handle.lock().describe_path("lock", path)?;
    Ok(handle)
}

/// A snapshot that is being built. Dropping it deletes it.
pub struct PartialSnapshot {
    storage: OwnedDirectory,
    /// Tells other processes that the directory is in use.
    _lock: File,
}

impl PartialSnapshot {
    /// Returns where the cluster goes. The directory does not exist yet.
    pub fn get_data_directory(&self) -> PathBuf {
        self.storage.path().join(DATA_DIRECTORY)
    }

    /// Returns a path for a temporary directory, which is not part of the snapshot.
    pub fn get_scratch_directory(&self) -> PathBuf {
        self.storage.path().join("scratch")
    }

    /// Moves `path`, the cluster or the file of the named server `name`, into the snapshot.
    pub fn add_named_store(&self, name: &str, path: &Path) -> Result<()> {
        let directory = self.get_data_directory().join(STORES_DIRECTORY);
        let result =
            fs::create_dir_all(&directory).and_then(|()| fs::rename(path, directory.join(name)));
        Ok(result.describe_path("move", path)?)
    }

    /// Checksums the stopped cluster, flushes it to disk and makes it visible in the store.
    pub fn publish(self, description: SnapshotDescription) -> Result<Snapshot> {
        drop(OwnedDirectory::adopt(self.get_scratch_directory()));
        let data_directory = self.get_data_directory();
        // This also refuses links, before any file is read.
        flush_directory(&data_directory)?;
        let (mut directories, mut file_paths) = (Vec::new(), Vec::new());
        for entry in walkdir::WalkDir::new(&data_directory).min_depth(1).sort_by_file_name() {
            let entry = entry.describe_path("read", &data_directory)?;
            let path = entry.path().strip_prefix(&data_directory).expect("entry is below the root");
            let paths = if entry.file_type().is_dir() { &mut directories } else { &mut file_paths };
            paths.push(path.to_owned());
        }
        let files = describe_files(&data_directory, &file_paths)?;
        let format_version = description.get_format_version();
        let manifest = Manifest { format_version, description, directories, files };
        let (encoded, name) = manifest.encode().describe_path("describe", &data_directory)?;
        commit_directory(self.storage.path(), &encoded, &name)
    }
}

fn describe_files(data_directory: &Path, paths: &[PathBuf]) -> Result<Vec<ManifestFile>> {
    let describe_file = |path: &PathBuf| {
        let full_path = data_directory.join(path);
        let result = File::open(&full_path).and_then(|file| compute_checksum(&file));
        let (size, checksum) = result.describe_path("read", &full_path)?;
        Ok(ManifestFile { path: path.clone(), size, checksum })
    };
    let mut files = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..CHECKSUM_THREAD_COUNT)
            .map(|index| paths.iter().skip(index).step_by(CHECKSUM_THREAD_COUNT))
            .map(|paths| scope.spawn(|| paths.map(describe_file).collect::<Vec<Result<_>>>()))
            .collect();
        let results = threads.into_iter().flat_map(|thread| thread.join().expect("no panic"));
        results.collect::<Result<Vec<_>>>()
    })?;
    files.sort_by(|a, b| a.path.cmp(&b.path));
    Ok(files)
}

/// Adds the manifest to `directory`, flushes the tree to disk and renames it to `name`.
fn commit_directory(directory: &Path, encoded_manifest: &[u8], name: &str) -> Result<Snapshot> {
    let manifest_path = directory.join(MANIFEST_FILE);
    File::create(&manifest_path)
        .and_then(|mut file| file.write_all(encoded_manifest))
        .describe_path("write", &manifest_path)?;
    flush_directory(directory)?;
    let final_directory = directory.with_file_name(name);
    fs::rename(directory, &final_directory)
        .and_then(|()| File::open(final_directory.with_file_name(""))?.sync_all())
        .describe_path("create", &final_directory)?;
    Snapshot::open(&final_directory)
}
