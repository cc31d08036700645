//! Production without shadowtee: PostgreSQL, the providers and checkout v1.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::Context;
use tokio::process::Command;

use super::process::{Ports, Server, build_command, read_output};
use crate::database::{self, DatabaseOptions, SeedArguments};
use crate::dataset::DatasetSize;

/// PostgreSQL refuses to run as root, so a demo started by root runs it as `nobody`.
const NOBODY_USER_ID: u32 = 65534;
pub const PROVIDER_API_KEY: &str = "sk_demo_Qx7vTn2LbW9zKd4R";

pub struct Production {
    pub directory: PathBuf,
    pub database: DatabaseOptions,
    /// In the order of their start.
    servers: Vec<Server>,
}

impl Production {
    pub fn new(directory: PathBuf, ports: &mut Ports) -> Self {
        let database_url =
            format!("postgres://checkout:demo@{}/postgres", ports.get_address("database"));
        Self {
            directory,
            database: DatabaseOptions { database_url, pool_size: 16 },
            servers: Vec::new(),
        }
    }

    pub async fn start(&mut self, ports: &mut Ports, size: DatasetSize) -> anyhow::Result<()> {
        std::fs::create_dir(&self.directory)?;
        self.start_postgres(ports.get("database")).await?;
        database::seed(SeedArguments { database: self.database.clone(), size }).await?;
        for provider in ["payment", "sms"] {
            let mut command = build_example_command()?;
            command
                .arg(format!("{provider}-provider"))
                .args(["--listen", &ports.get_address(provider)]);
            command.arg("--journal").arg(self.get_journal_path(provider));
            self.start_server(&mut command, provider, ports).await?;
        }
        let environment =
            self.build_environment(ports, "checkout", "payment_recorder", "sms_recorder");
        self.start_checkout("checkout", environment, ports).await
    }

    /// Returns the checkout's environment. The parameters are the names of ports.
    pub fn build_environment(
        &self,
        ports: &mut Ports,
        checkout: &str,
        payment: &str,
        sms: &str,
    ) -> BTreeMap<&'static str, String> {
        BTreeMap::from([
            ("LISTEN_ADDRESS", ports.get_address(checkout)),
            ("DATABASE_URL", self.database.database_url.clone()),
            ("PAYMENT_URL", ports.get_url(payment)),
            ("SMS_URL", ports.get_url(sms)),
            ("PROVIDER_API_KEY", PROVIDER_API_KEY.into()),
        ])
    }

    pub async fn start_checkout(
        &mut self,
        name: &str,
        environment: BTreeMap<&str, String>,
        ports: &mut Ports,
    ) -> anyhow::Result<()> {
        let mut command = build_example_command()?;
        command.args(["checkout", "--version", "v1"]).envs(environment);
        self.start_server(&mut command, name, ports).await
    }

    /// Starts `command` and waits until it listens on the port called `name`.
    pub async fn start_server(
        &mut self,
        command: &mut Command,
        name: &str,
        ports: &mut Ports,
    ) -> anyhow::Result<()> {
        let server = Server::spawn(command, self.directory.join(format!("{name}.log")))?;
        self.servers.push_mut(server).wait_for_port(ports.get(name)).await
    }

    pub fn get_journal_path(&self, provider: &str) -> PathBuf {
        self.directory.join(format!("{provider}.jsonl"))
    }

    async fn start_postgres(&mut self, port: u16) -> anyhow::Result<()> {
        let bin_directory = find_postgres_directory()?;
        let user_id = rustix::process::geteuid().is_root().then_some(NOBODY_USER_ID);
        let data_directory = self.directory.join("postgres");
        std::fs::create_dir(&data_directory)?;
        std::os::unix::fs::chown(&data_directory, user_id, user_id)?;
        let build_postgres_command = |program| {
            let mut command = build_command(bin_directory.join(program), user_id);
            command.current_dir(&data_directory).arg("-D").arg(&data_directory);
            command
        };
        let options =
            ["--username=checkout", "--auth=trust", "--encoding=UTF8", "--locale=C", "--no-sync"];
        read_output(build_postgres_command("initdb").args(options)).await?;

        let mut command = build_postgres_command("postgres");
        // The data is thrown away at the end, so it is not worth an fsync.
        command.args([&format!("--port={port}"), "--listen_addresses=127.0.0.1", "--fsync=off"]);
        command.args(["--unix_socket_directories=", "--dynamic_shared_memory_type=mmap"]);
        // The follower needs these. Without its change log, requests run on the snapshot's rows.
        command.args(["--wal_level=logical", "--max_slot_wal_keep_size=4GB"]);
        let server = Server::spawn(&mut command, self.directory.join("postgres.log"))?;
        let pool = self.database.create_pool()?;
        self.servers.push_mut(server).wait_until(async || pool.get().await.is_ok()).await
    }

    pub async fn stop(self) {
        for server in self.servers.into_iter().rev() {
            server.stop().await;
        }
    }
}

/// Builds a command that runs this executable.
pub fn build_example_command() -> anyhow::Result<Command> {
    Ok(build_command(std::env::current_exe()?, None))
}

/// Finds the programs of the newest release in Debian's layout.
fn find_postgres_directory() -> anyhow::Result<PathBuf> {
    let releases = Path::new("/usr/lib/postgresql").read_dir().into_iter().flatten().flatten();
    releases
        .map(|release| release.path().join("bin"))
        .filter(|directory| directory.join("initdb").exists())
        .max()
        .context("/usr/lib/postgresql has no server: install the Debian package postgresql")
}
