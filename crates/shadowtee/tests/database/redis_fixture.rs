//! A Redis or Valkey server on the host that plays production, and copies of it in sandboxes.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};
use std::time::SystemTime;

use redis::aio::MultiplexedConnection;
use redis::{AsyncConnectionConfig, FromRedisValue, RedisConnectionInfo};
use shadowtee_config::{DatabaseConfig, RedisConfig};
use shadowtee_replay::{RedisImage, RedisStore};
use shadowtee_sandbox::{Sandbox, SandboxSpec};
use shadowtee_snapshot::SnapshotBuilder;
use tempfile::TempDir;

use crate::cluster::build_command;
use crate::fixture::{BINARY, allocate_address, create_builder, get_tools_path, wait_until_ok};

pub const STORE_NAME: &str = "cache";
const STORE_ADDRESS: &str = "cache.shop.test:6379";
/// What `docs/redis.md` grants.
const READER_RULES: &str = "on >reader-password allkeys +@read -keys +@connection +info";

/// Returns the system's Redis, and the Valkey that `make test-dependencies` installs.
pub fn list_server_programs() -> [PathBuf; 2] {
    ["/usr/bin/redis-server".into(), get_tools_path("valkey").join("bin/valkey-server")]
}

/// Runs `line`, whose arguments are separated by spaces.
pub async fn run_command<T: FromRedisValue>(client: &mut MultiplexedConnection, line: &str) -> T {
    let result = redis::Cmd::new().arg(Vec::from_iter(line.split(' '))).query_async(client).await;
    result.unwrap_or_else(|error| panic!("{line}: {error}"))
}

/// Runs each line of `script`.
pub async fn run_script(client: &mut MultiplexedConnection, script: &str) {
    for line in script.lines().map(str::trim).filter(|line| !line.is_empty()) {
        run_command::<()>(client, line).await;
    }
}

fn build_options() -> AsyncConnectionConfig {
    AsyncConnectionConfig::new().set_response_timeout(None).set_connection_timeout(None)
}

pub struct RedisProduction {
    pub address: SocketAddr,
    pub client: MultiplexedConnection,
    process: Child,
}

impl RedisProduction {
    pub async fn start(program: &Path, script: &str) -> Self {
        let (address, mut command) = (allocate_address(), build_command(program));
        command.args(["--bind", &address.ip().to_string(), "--port", &address.port().to_string()]);
        command.args(["--save", "", "--protected-mode", "no"]).current_dir("/");
        let process = command.stdout(Stdio::null()).spawn().unwrap();
        let client = redis::Client::open(format!("redis://{address}")).unwrap();
        let mut client = wait_until_ok(async || {
            let result =
                client.get_multiplexed_async_connection_with_config(&build_options()).await;
            result.map_err(|error| error.to_string())
        })
        .await;
        run_script(&mut client, &format!("ACL SETUSER reader {READER_RULES}\n{script}")).await;
        Self { address, client, process }
    }

    pub fn format_source_url(&self) -> String {
        format!("redis://reader:reader-password@{}", self.address)
    }
}

impl Drop for RedisProduction {
    fn drop(&mut self) {
        _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

pub struct RedisFixture {
    pub production: RedisProduction,
    pub builder: SnapshotBuilder,
    pub directory: TempDir,
}

/// A copy in its own sandbox, with a service's connection to it.
pub struct RedisCopy {
    pub store: RedisStore,
    pub client: MultiplexedConnection,
    pub sandbox: Sandbox,
}

/// Creates a sandbox on a virtual clock.
pub async fn create_redis_sandbox() -> Sandbox {
    let key = RedisConfig::format_addresses_key(STORE_NAME);
    let spec = SandboxSpec {
        helper_program: BINARY.into(),
        store_addresses: [(key, vec![STORE_ADDRESS.into()])].into(),
        clock_start: Some(SystemTime::now()),
        ..SandboxSpec::default()
    };
    Sandbox::create(spec).await.unwrap().0
}

pub async fn connect_to_copy(sandbox: &Sandbox) -> MultiplexedConnection {
    let address = sandbox.get_store_address(&RedisConfig::format_addresses_key(STORE_NAME));
    let (login, stream) =
        (RedisConnectionInfo::default(), sandbox.connect(address.unwrap()).await.unwrap());
    let result = MultiplexedConnection::new_with_config(&login, stream, build_options()).await;
    let (client, driver) = result.unwrap();
    tokio::spawn(driver);
    client
}

impl RedisFixture {
    pub async fn create(program: &Path, script: &str, policy: &str) -> Self {
        let production = RedisProduction::start(program, script).await;
        let store = RedisConfig {
            source_url: Some(production.format_source_url()),
            addresses: vec![STORE_ADDRESS.into()],
            program: Some(program.into()),
            ..RedisConfig::default()
        };
        let config = DatabaseConfig {
            redis_stores: [(STORE_NAME.into(), store)].into(),
            ..Default::default()
        };
        let (builder, directory) = create_builder(config, policy);
        Self { production, builder, directory }
    }

    pub fn config_mut(&mut self) -> &mut RedisConfig {
        self.builder.config.redis_stores.get_mut(STORE_NAME).unwrap()
    }

    /// Creates a snapshot and opens it.
    pub async fn create_image(&self) -> RedisImage {
        let (snapshot, stores) =
            (self.builder.create_snapshot().await.unwrap(), &self.builder.config.redis_stores);
        RedisImage::open(&snapshot, STORE_NAME, &stores[STORE_NAME], self.builder.masker.policy())
            .await
            .unwrap()
    }

    pub async fn start_copy(&self, image: &RedisImage) -> RedisCopy {
        let sandbox = create_redis_sandbox().await;
        let directory = self.directory.path().join(rand::random::<u64>().to_string());
        let store = image.start_copy(&sandbox, &directory).await.unwrap();
        RedisCopy { store, client: connect_to_copy(&sandbox).await, sandbox }
    }
}
