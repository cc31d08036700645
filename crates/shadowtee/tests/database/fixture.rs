//! What the tests share.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use shadowtee_config::{Config, DatabaseConfig};
use shadowtee_database::{
    DatabaseImage, LoggedTransaction, Programs, ShadowDatabase, Snapshot, SnapshotStore,
    find_programs,
};
use shadowtee_masking::{Key, Masker, Policy};
use shadowtee_sandbox::{Sandbox, SandboxSpec};
use shadowtee_snapshot::SnapshotBuilder;
pub use shadowtee_testing::{allocate_address, assert_contains, wait_until_ok};
use tempfile::TempDir;
use tokio_postgres::{Client, NoTls, SimpleQueryMessage};

use crate::production::Production;

pub const BINARY: &str = env!("CARGO_BIN_EXE_shadowtee");
/// Where the service expects its database. It exists only in the sandboxes.
pub const DATABASE_ADDRESS: &str = "db.shop.test:6432";
/// Keeps every column.
pub const KEEP_ALL_POLICY: &str = "table.'*'.keep = ['*']";

/// Returns the directory `name` of what `make test-dependencies` installs.
pub fn get_tools_path(name: &str) -> PathBuf {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../.tools").join(name);
    path.canonicalize().expect("run `make test-dependencies`")
}

/// Returns the system's release of PostgreSQL.
pub fn find_system_programs() -> Programs {
    find_programs(None, Some(15..=u32::MAX)).unwrap()
}

/// Returns the release that `make test-dependencies` installs from conda-forge.
pub fn find_newest_programs() -> Programs {
    find_programs(Some(&get_tools_path("postgresql").join("bin")), None).unwrap()
}

/// Returns the rows of `query` as lines of values that are separated by `|`.
pub async fn query_text(client: &Client, query: &str) -> String {
    let messages =
        client.simple_query(query).await.unwrap_or_else(|error| panic!("{query}: {error:?}"));
    let rows = messages.iter().filter_map(|message| {
        let SimpleQueryMessage::Row(row) = message else { return None };
        Some(
            (0..row.len())
                .map(|index| row.get(index).unwrap_or("NULL"))
                .collect::<Vec<_>>()
                .join("|"),
        )
    });
    rows.collect::<Vec<_>>().join("\n")
}

/// Returns the files below `directory` that contain `needle`.
pub fn find_files_containing(directory: &Path, needle: &str) -> Vec<PathBuf> {
    let entries = walkdir::WalkDir::new(directory).into_iter().map(Result::unwrap);
    let paths = entries.filter(|entry| entry.file_type().is_file()).map(|entry| entry.into_path());
    paths
        .filter(|path| {
            memchr::memmem::find(&std::fs::read(path).unwrap(), needle.as_bytes()).is_some()
        })
        .collect()
}

/// Returns a builder, and the directory that has its snapshots.
pub fn create_builder(config: DatabaseConfig, policy: &str) -> (SnapshotBuilder, TempDir) {
    let directory = TempDir::with_prefix("shadowtee-database-").unwrap();
    let mut cluster_config = Config::default();
    cluster_config.cluster.data_directory = directory.path().into();
    let masker = Masker::new(&Key::from_bytes([7; 32]), &Policy::parse(policy).unwrap());
    let fingerprint = masker.fingerprint();
    let builder = SnapshotBuilder {
        config,
        masker,
        fingerprint_reader: Arc::new(move || Box::pin(std::future::ready(Some(fingerprint)))),
        store: SnapshotStore::new(&cluster_config),
        clock: Arc::new(|| Box::pin(async { Ok(SystemTime::now().into()) })),
        helper_program: BINARY.into(),
        progress: Default::default(),
    };
    (builder, directory)
}

/// A production database and what takes snapshots of it.
pub struct Fixture {
    pub production: Production,
    pub builder: SnapshotBuilder,
    pub directory: TempDir,
}

impl Fixture {
    /// Runs `script` in a new production as the superuser.
    pub async fn create(script: &str, policy: &str) -> Self {
        Self::create_with_programs(&find_system_programs(), script, policy).await
    }

    pub async fn create_with_programs(programs: &Programs, script: &str, policy: &str) -> Self {
        // This process serves the overlays of every test, as a worker would.
        rlimit::increase_nofile_limit(u64::MAX).unwrap();
        let production = Production::start(programs).await;
        production.execute(script).await;
        let config = DatabaseConfig {
            source_url: Some(production.format_url("reader")),
            addresses: vec![DATABASE_ADDRESS.into()],
            bin_directory: Some(programs.bin_directory.clone()),
            ..DatabaseConfig::default()
        };
        let (builder, directory) = create_builder(config, policy);
        Self { production, builder, directory }
    }

    pub async fn open_image(&self, snapshot: &Snapshot) -> DatabaseImage {
        DatabaseImage::open(snapshot, &self.builder.config, self.directory.path()).await.unwrap()
    }

    /// Creates a snapshot and starts a shadow database on it.
    pub async fn start_shadow(&self) -> Shadow {
        self.start_shadow_on(&self.builder.create_snapshot().await.unwrap()).await
    }

    pub async fn start_shadow_on(&self, snapshot: &Snapshot) -> Shadow {
        Shadow::start(&self.open_image(snapshot).await, self.directory.path()).await
    }
}

/// A shadow database in its own sandbox.
pub struct Shadow {
    pub database: ShadowDatabase,
    pub sandbox: Sandbox,
    pub directory: PathBuf,
}

pub async fn create_sandbox() -> Sandbox {
    let store_addresses = [("database.addresses".into(), vec![DATABASE_ADDRESS.into()])].into();
    let spec =
        SandboxSpec { helper_program: BINARY.into(), store_addresses, ..SandboxSpec::default() };
    Sandbox::create(spec).await.unwrap().0
}

/// Connects over TCP as a service would.
pub async fn connect_in_sandbox(
    sandbox: &Sandbox,
    role: &str,
) -> Result<Client, tokio_postgres::Error> {
    let stream =
        sandbox.connect(sandbox.get_store_address("database.addresses").unwrap()).await.unwrap();
    let mut config = tokio_postgres::Config::new();
    config.user(role).password("any password").dbname("shop");
    let (client, connection) = config.connect_raw(stream, NoTls).await?;
    tokio::spawn(connection);
    Ok(client)
}

impl Shadow {
    pub async fn start(image: &DatabaseImage, parent_directory: &Path) -> Self {
        let sandbox = create_sandbox().await;
        let directory = parent_directory.join(format!("shadow-{}", rand::random::<u64>()));
        let database = ShadowDatabase::start(&sandbox, image, &directory).await.unwrap();
        Self { database, sandbox, directory }
    }

    pub async fn connect_as(&self, role: &str) -> Result<Client, tokio_postgres::Error> {
        connect_in_sandbox(&self.sandbox, role).await
    }

    pub async fn connect(&self) -> Client {
        self.connect_as("app").await.unwrap()
    }

    pub async fn apply_logged(&self, transactions: &[LoggedTransaction]) {
        let mut writer = self.database.get_first_database().open_row_writer().await.unwrap();
        writer.apply_logged(transactions).await.unwrap();
    }

    /// Runs `query` as `app` on a new connection.
    pub async fn query(&self, query: &str) -> String {
        query_text(&self.connect().await, query).await
    }
}
