//! The database that a service sees in its sandbox.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use shadowtee_config::{DatabaseConfig, OverlayBackend};
use shadowtee_overlay::{
    CopyMethod, Image, Overlay, OwnedDirectory, PathContext, copy_directory, get_directory_size,
};
use shadowtee_sandbox::{Process, Sandbox};

use crate::error::{DatabaseError, Result};
use crate::server::RELATIONS_DIRECTORY;
use crate::server_log::ServerLog;
use crate::standby::{Standby, add_primary_settings};
use crate::store::STORES_DIRECTORY;
use crate::*;

const DATA_DIRECTORY: &str = "data";
const OVERLAY_DIRECTORY: &str = "overlay";
const SOCKET_DIRECTORY: &str = "socket";

/// `database.settings` can override these. An overlay is recomputed after a crash, so it is not
/// flushed to disk.
const DEFAULT_SETTINGS: [(&str, &str); 13] = [
    // A write through FUSE waits for two wake-ups, which should not be in a service's transaction.
    ("bgwriter_delay", "10ms"),
    ("bgwriter_lru_maxpages", "1000"),
    ("bgwriter_lru_multiplier", "10"),
    ("fsync", "off"),
    ("full_page_writes", "off"),
    ("log_checkpoints", "off"),
    ("checkpoint_timeout", "30min"),
    ("max_connections", "500"),
    ("max_wal_size", "512MB"),
    ("shared_buffers", "256MB"),
    // Otherwise the rows of an unordered `LIMIT` depend on where an earlier scan of the table stopped.
    ("synchronize_seqscans", "off"),
    // Recycled segments of a migration would be copied for every overlay of its image.
    ("wal_init_zero", "off"),
    ("wal_recycle", "off"),
];
/// The change stream depends on these.
const REQUIRED_SETTINGS: [(&str, &str); 4] = [
    ("log_connections", "on"),
    ("synchronous_commit", "on"),
    ("wal_level", "logical"),
    ("wal_sender_timeout", "0"),
];

/// The immutable state from which shadow databases start. Cloning is cheap.
#[derive(Clone)]
pub struct DatabaseImage(Arc<ImageState>);

struct ImageState {
    snapshot: Snapshot,
    programs: Programs,
    /// The configured name and the name in production of each database.
    databases: Vec<(Option<String>, String)>,
    /// The configuration keys of the addresses of the server and of its standby.
    address_keys: [String; 2],
    settings: BTreeMap<String, String>,
    quota_bytes: u64,
    /// By the configured name of each followed database, including those of the snapshot's other servers.
    change_logs: BTreeMap<Option<String>, Arc<ChangeLogDescription>>,
    /// Each shadow database copies this, except the tables and indexes.
    data_directory: PathBuf,
    relations: Arc<dyn Image>,
    /// Present if the image is a frozen shadow database.
    storage: Option<OwnedDirectory>,
    migration_effects: Vec<MigrationEffect>,
}

impl DatabaseImage {
    /// Opens the server of `snapshot` whose first database is `config`, for shadow databases whose
    /// directories will be on the filesystem of `work_directory`, which is created if it does not exist.
    pub async fn open(
        snapshot: &Snapshot,
        config: &DatabaseConfig,
        work_directory: &Path,
    ) -> Result<Self> {
        let name = config.name.as_deref();
        let description = snapshot.manifest().description.get_cluster(name).cloned();
        let description = description.ok_or_else(|| DatabaseError::InvalidSnapshot {
            directory: snapshot.directory().into(),
            reason: format!("it has no server for {}", config.format_key("addresses")),
        })?;
        let data_directory = name
            .map_or_else(|| snapshot.get_data_directory(), |name| snapshot.get_store_path(name));
        let address_keys = ["addresses", "replica_addresses"].map(|key| config.format_key(key));
        let (snapshot, config, work_directory) =
            (snapshot.clone(), config.clone(), work_directory.to_owned());
        run_blocking(move || {
            let major_versions = description.major_version..=description.major_version;
            let programs = find_programs(config.bin_directory.as_deref(), Some(major_versions))?;
            std::fs::create_dir_all(&work_directory).describe_path("create", &work_directory)?;
            let relations = shadowtee_overlay::open_image(
                &data_directory.join(RELATIONS_DIRECTORY),
                &work_directory,
                config.overlay_backend,
            )?;
            let to_owned = |(name, value): (&str, &str)| (name.to_owned(), value.to_owned());
            let settings = (DEFAULT_SETTINGS.map(to_owned).into_iter())
                .chain(description.settings)
                .chain(config.settings)
                .chain(REQUIRED_SETTINGS.map(to_owned))
                .map(|(name, value)| (name.to_ascii_lowercase(), value))
                .collect();
            let change_logs = snapshot.manifest().description.list_change_logs().into_iter();
            let change_logs =
                change_logs.map(|(name, log)| (name, Arc::new(log.clone()))).collect();
            Ok(Self(Arc::new(ImageState {
                snapshot,
                programs,
                databases: std::iter::once((config.name, description.database_name))
                    .chain(description.further_databases.into_iter().map(|it| (Some(it.0), it.1)))
                    .collect(),
                address_keys,
                settings,
                quota_bytes: config.overlay_quota.as_u64(),
                change_logs,
                data_directory,
                relations,
                storage: None,
                migration_effects: Vec::new(),
            })))
        })
        .await
    }

    /// The backend of the image's overlays.
    pub fn overlay_backend(&self) -> OverlayBackend {
        self.0.relations.backend()
    }

    /// What the migration did, if the image is from [`ShadowDatabase::freeze_migration`].
    pub fn migration_effects(&self) -> &[MigrationEffect] {
        &self.0.migration_effects
    }

    /// The server parameters of the image's shadow databases.
    pub fn settings(&self) -> &BTreeMap<String, String> {
        &self.0.settings
    }

    /// Describes the log of the unnamed database's later changes, if this is its server and there is one.
    pub fn change_log(&self) -> Option<&Arc<ChangeLogDescription>> {
        self.0.change_logs.get(&None).filter(|_| self.0.databases[0].0.is_none())
    }

    pub(crate) fn find_change_log(
        &self,
        name: &Option<String>,
    ) -> Option<&Arc<ChangeLogDescription>> {
        self.0.change_logs.get(name)
    }

    /// Returns the configured name of each followed database on any of the snapshot's servers.
    pub fn list_followed_names(&self) -> Vec<Option<String>> {
        self.0.change_logs.keys().cloned().collect()
    }

    /// Returns the schema and name of each table in the merged change log of those databases.
    pub fn list_logged_tables(&self) -> Vec<(String, String)> {
        let tables = self.0.change_logs.iter().flat_map(|(database, log)| {
            let prefix = crate::format_schema_prefix(database.as_deref());
            log.tables.iter().map(move |(schema, name)| (format!("{prefix}{schema}"), name.clone()))
        });
        tables.collect()
    }

    /// Iterates over the configured names of this server's databases.
    pub fn list_database_names(&self) -> impl Iterator<Item = Option<&str>> {
        self.0.databases.iter().map(|(name, _)| name.as_deref())
    }

    /// The configuration keys of the addresses of the server and of its replicas.
    pub fn address_keys(&self) -> &[String; 2] {
        &self.0.address_keys
    }

    /// How many of production's databases the server has.
    pub fn database_count(&self) -> usize {
        self.0.databases.len()
    }

    /// The value of `database.overlay_quota`.
    pub fn quota_bytes(&self) -> u64 {
        self.0.quota_bytes
    }

    /// The release of PostgreSQL that runs the image.
    pub fn programs(&self) -> &Programs {
        &self.0.programs
    }
}

/// The files of one shadow database. Dropping it deletes them.
struct Files {
    overlay: Box<dyn Overlay>,
    storage: OwnedDirectory,
    image: DatabaseImage,
    standby: Option<Box<Files>>,
}

impl Files {
    fn create(image: DatabaseImage, directory: &Path) -> Result<Self> {
        let storage = OwnedDirectory::create(directory)?;
        copy_directory(
            &image.0.data_directory,
            &storage.path().join(DATA_DIRECTORY),
            &[RELATIONS_DIRECTORY, STORES_DIRECTORY].map(Path::new),
            CopyMethod::Copy,
            get_file_owner(),
        )?;
        let overlay_directory = storage.path().join(OVERLAY_DIRECTORY);
        let overlay =
            image.0.relations.clone().create_overlay(&overlay_directory, get_file_owner())?;
        Ok(Self { overlay, storage, image, standby: None })
    }

    fn get_size(&self) -> Result<u64> {
        let data_size = get_directory_size(&self.storage.path().join(DATA_DIRECTORY))?;
        let standby_size = self.standby.as_deref().map_or(Ok(0), Self::get_size)?;
        Ok(data_size + self.overlay.get_size()? + standby_size)
    }

    /// Starts a server on these files, as the standby of `primary` if there is one.
    async fn start_server(
        &self,
        sandbox: &Sandbox,
        primary: Option<&Server>,
        library: Option<&ServerLibrary>,
    ) -> Result<Server> {
        let (image, mut settings) = (&self.image.0, self.image.0.settings.clone());
        if self.standby.is_some() {
            add_primary_settings(&mut settings);
        }
        let spec = ServerSpec {
            programs: &image.programs,
            data_directory: &self.storage.path().join(DATA_DIRECTORY),
            relations: Some(&*self.overlay),
            socket_directory: &self.storage.path().join(SOCKET_DIRECTORY),
            listen_address: sandbox
                .get_store_address(&image.address_keys[usize::from(primary.is_some())]),
            settings,
        };
        Server::start_as(sandbox, spec, primary, library).await.inspect_err(|error| {
            if matches!(error, DatabaseError::Program { .. } | DatabaseError::Sql { .. }) {
                image.snapshot.mark_suspect();
            }
        })
    }

    fn freeze(self) -> Result<DatabaseImage> {
        let image = &self.image.0;
        Ok(DatabaseImage(Arc::new(ImageState {
            snapshot: image.snapshot.clone(),
            programs: image.programs.clone(),
            databases: image.databases.clone(),
            address_keys: image.address_keys.clone(),
            settings: image.settings.clone(),
            quota_bytes: image.quota_bytes,
            change_logs: image.change_logs.clone(),
            data_directory: self.storage.path().join(DATA_DIRECTORY),
            relations: self.overlay.freeze()?,
            storage: Some(self.storage),
            migration_effects: image.migration_effects.clone(),
        })))
    }
}

/// A server on a private overlay, at production's addresses in one sandbox. It has production's
/// roles and database names, and accepts any password.
///
/// Dropping it kills the server and deletes the overlay, which blocks; [`discard`](Self::discard)
/// does not block. No mount is visible on the host, so what a killed process leaves behind is a
/// plain directory.
pub struct ShadowDatabase {
    server: Server,
    standby: Option<Standby>,
    /// Locked while it is measured.
    files: Arc<parking_lot::Mutex<Option<Files>>>,
    databases: Vec<(Option<String>, String)>,
    change_logs: BTreeMap<Option<String>, Arc<ChangeLogDescription>>,
    snapshot: Snapshot,
}

/// Observes a [`ShadowDatabase`].
#[derive(Clone)]
pub struct ServerMonitor {
    log: ServerLog,
    connector: Connector,
    files: Weak<parking_lot::Mutex<Option<Files>>>,
}

impl ServerMonitor {
    /// See [`ShadowDatabase::get_size`].
    pub async fn get_size(&self) -> Result<u64> {
        let Some(files) = self.files.upgrade() else { return Ok(0) };
        run_blocking(move || files.lock().as_ref().map_or(Ok(0), Files::get_size)).await
    }

    /// See [`ShadowDatabase::take_connection_counts`].
    pub fn take_connection_counts(&self) -> Vec<ConnectionCount> {
        self.log.take_connection_counts()
    }

    /// See [`ShadowDatabase::find_storage_failure`].
    pub fn find_storage_failure(&self) -> Option<String> {
        self.log.find_storage_failure()
    }

    /// Fails once the log has reported a full or failed disk, or a crash.
    pub fn check_log(&self) -> Result<()> {
        self.log.check_failures()
    }

    /// Returns the end of the server's log.
    pub fn get_last_log_lines(&self) -> String {
        self.log.get_last_lines()
    }

    /// Connects to `database` as the superuser.
    pub async fn connect_as_admin(&self, database: &str) -> Result<tokio_postgres::Client> {
        self.connector.connect(database).await
    }

    /// Fails unless the server accepts a new connection.
    pub async fn check_connection(&self) -> Result<()> {
        self.connector.connect("template1").await.map(drop)
    }

    /// Waits until the log has been read through every error that a client has received.
    pub async fn wait_for_log(&self) {
        self.log.wait_until_read().await;
    }
}

impl Drop for ShadowDatabase {
    fn drop(&mut self) {
        if self.server.log().has_corruption() {
            self.snapshot.mark_suspect();
        }
    }
}

impl ShadowDatabase {
    /// Creates an overlay of `image` in `directory`, which must not exist, starts a server on it
    /// and waits until that accepts connections. If `sandbox` has a replica address, it also starts
    /// a standby, in directories that have the name of `directory` with an extension.
    pub async fn start(sandbox: &Sandbox, image: &DatabaseImage, directory: &Path) -> Result<Self> {
        Self::start_with_library(sandbox, image, directory, None).await
    }

    /// Like [`start`](Self::start). A server with a `library` has no standby.
    pub async fn start_with_library(
        sandbox: &Sandbox,
        image: &DatabaseImage,
        directory: &Path,
        library: Option<&ServerLibrary>,
    ) -> Result<Self> {
        let create_files = async |image: &DatabaseImage, extension: &str| {
            let (image, directory) = (image.clone(), directory.with_added_extension(extension));
            run_blocking(move || Files::create(image, &directory)).await
        };
        let (mut image, has_standby) = (
            image.clone(),
            library.is_none() && sandbox.get_store_address(&image.0.address_keys[1]).is_some(),
        );
        // A standby cannot start from a cluster that last ran with wal_level=minimal.
        if has_standby && image.0.storage.is_none() {
            let files = create_files(&image, "base").await?;
            files.start_server(sandbox, None, None).await?.stop().await?;
            image = run_blocking(move || files.freeze()).await?;
        }
        let mut files = create_files(&image, "").await?;
        if has_standby {
            files.standby = Some(Box::new(create_files(&image, "standby").await?));
        }
        let server = files.start_server(sandbox, None, library).await?;
        let mut standby = None;
        if let Some(files) = &files.standby {
            let standby_server = files.start_server(sandbox, Some(&server), None).await?;
            standby = Some(Standby::watch(standby_server, server.connector().clone()));
        }
        Ok(Self {
            server,
            standby,
            files: Arc::new(parking_lot::Mutex::new(Some(files))),
            databases: image.0.databases.clone(),
            change_logs: image.0.change_logs.clone(),
            snapshot: image.0.snapshot.clone(),
        })
    }

    /// Iterates over the server's databases.
    pub fn list_databases(&self) -> impl Iterator<Item = LogicalDatabase<'_>> {
        self.databases.iter().map(|(name, database_name)| LogicalDatabase {
            name: name.as_deref(),
            server: &self.server,
            database_name,
            change_log: self.change_logs.get(name),
        })
    }

    /// Returns the database that the server is named after.
    pub fn get_first_database(&self) -> LogicalDatabase<'_> {
        self.list_databases().next().expect("a server has a database")
    }

    /// Returns the disk space of the overlay and the WAL in bytes, for `database.overlay_quota`. It
    /// walks a directory, so call it every few seconds at most.
    pub async fn get_size(&self) -> Result<u64> {
        self.get_monitor().get_size().await
    }

    /// Returns a handle that observes the server from other tasks.
    pub fn get_monitor(&self) -> ServerMonitor {
        ServerMonitor {
            connector: self.server.connector().clone(),
            log: self.server.log().clone(),
            files: Arc::downgrade(&self.files),
        }
    }

    /// The server's process tree.
    pub fn process(&self) -> &Process {
        self.server.process()
    }

    /// Returns the service's connections since the last call.
    pub fn take_connection_counts(&self) -> Vec<ConnectionCount> {
        self.server.take_connection_counts()
    }

    /// Returns the server's first report of a full or failed disk. The server keeps running after
    /// one, but has refused a write that the service expected to succeed.
    pub fn find_storage_failure(&self) -> Option<String> {
        self.server.find_storage_failure()
    }

    /// Waits until the server has ended, and describes how. It never restarts. Cancel safe.
    pub async fn wait_for_exit(&mut self) -> DatabaseError {
        self.server.wait_for_exit().await
    }

    /// Shuts the server down and returns its state as an image, which keeps using the directory
    /// until its last clone and shadow database are dropped. Drop any change stream first.
    pub async fn freeze(mut self) -> Result<DatabaseImage> {
        self.server.stop().await?;
        self.stop_standby().await;
        let files = self.files.clone();
        run_blocking(move || files.lock().take().expect("only consumers take the files").freeze())
            .await
    }

    /// Like [`freeze`](Self::freeze), but the image also has what `observer` has seen.
    pub async fn freeze_migration(self, observer: MigrationObserver) -> Result<DatabaseImage> {
        let effects = observer.finish().await?;
        let mut image = self.freeze().await?;
        Arc::get_mut(&mut image.0).expect("a new image has no clone").migration_effects = effects;
        Ok(image)
    }

    /// Kills the server and deletes its files.
    pub async fn discard(mut self) {
        self.server.kill().await;
        self.stop_standby().await;
        let files = self.files.clone();
        run_blocking(move || drop(files.lock().take())).await;
    }

    async fn stop_standby(&mut self) {
        if let Some(standby) = self.standby.take() {
            standby.kill().await;
        }
    }
}
