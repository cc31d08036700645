//! A PostgreSQL server on the host that plays production.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::os::unix::fs::chown;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use rustix::process::{Pid, Signal, kill_process};
use shadowtee_database::{Programs, get_file_owner};
use shadowtee_testing::{allocate_address, run_expecting, wait_until_ok};
use tempfile::TempDir;
use tokio_postgres::{Client, NoTls};

pub const PASSWORD: &str = "production-password";

/// It has the database `shop`, and the roles `postgres`, `app` (the owner) and `reader` (read-only,
/// with replication). Each needs [`PASSWORD`].
pub struct Production {
    pub programs: Programs,
    pub address: SocketAddr,
    process: Child,
    directory: TempDir,
}

/// PostgreSQL refuses to run as root.
fn create_command(programs: &Programs, name: &str, directory: &Path) -> Command {
    let owner = get_file_owner();
    let mut command = Command::new("setpriv");
    command.args([format!("--reuid={}", owner.uid), format!("--regid={}", owner.gid)]);
    // The capability lets it run a release that is installed under root's home directory.
    command.args(["--inh-caps=+dac_read_search", "--ambient-caps=+dac_read_search"]);
    command.args(["--securebits=+no_setuid_fixup", "--clear-groups", "--pdeathsig=QUIT"]);
    command.arg(programs.get_path(name)).current_dir(directory).env("PGPASSWORD", PASSWORD);
    command
}

fn create_directory() -> TempDir {
    let directory = TempDir::with_prefix_in("shadowtee-production-", "/tmp").unwrap();
    chown(directory.path(), Some(get_file_owner().uid), Some(get_file_owner().gid)).unwrap();
    directory
}

fn spawn_server(programs: &Programs, directory: &Path, address: SocketAddr) -> Child {
    create_command(programs, "postgres", directory)
        .args(["-D", "data", "--fsync=off", "--wal_level=logical", "--unix_socket_directories="])
        .args(["--dynamic_shared_memory_type=mmap", "--hot_standby_feedback=on"])
        .args([
            format!("--listen_addresses={}", address.ip()),
            format!("--port={}", address.port()),
        ])
        .stderr(File::create(directory.join("log")).unwrap())
        .spawn()
        .unwrap()
}

impl Production {
    pub async fn start(programs: &Programs) -> Self {
        let directory = create_directory();
        fs::write(directory.path().join("password"), PASSWORD).unwrap();
        run_expecting(
            0,
            create_command(programs, "initdb", directory.path()).args([
                "--pgdata=data",
                "--username=postgres",
                "--pwfile=password",
                "--auth=scram-sha-256",
                "--encoding=UTF8",
                "--locale=C.UTF-8",
                "--no-sync",
            ]),
        );
        let production = Self::spawn(programs, directory).await;
        let client = production.connect_to("postgres").await.unwrap();
        let roles = format!(
            "CREATE ROLE app LOGIN PASSWORD '{PASSWORD}';
             CREATE ROLE reader LOGIN REPLICATION BYPASSRLS PASSWORD '{PASSWORD}'
                 IN ROLE pg_read_all_data"
        );
        client.batch_execute(&roles).await.unwrap();
        client.batch_execute("CREATE DATABASE shop OWNER app").await.unwrap();
        production
    }

    /// Starts a streaming standby of this server.
    pub async fn start_standby(&self) -> Self {
        let directory = create_directory();
        let mut command = create_command(&self.programs, "pg_basebackup", directory.path());
        command.args(["--pgdata=data", "--write-recovery-conf", "--checkpoint=fast", "--no-sync"]);
        run_expecting(0, command.arg("--dbname").arg(self.format_url("postgres")));
        Self::spawn(&self.programs, directory).await
    }

    async fn spawn(programs: &Programs, directory: TempDir) -> Self {
        let address = allocate_address();
        let rules = "host all all 127.0.0.0/8 scram-sha-256\nhost replication all 127.0.0.0/8 scram-sha-256\n";
        fs::write(directory.path().join("data/pg_hba.conf"), rules).unwrap();
        let process = spawn_server(programs, directory.path(), address);
        let production = Self { programs: programs.clone(), address, process, directory };
        production.wait_until_ready().await;
        production
    }

    /// Stops the server with `signal`, calls `action` with its data directory, and starts it again.
    pub async fn restart(&mut self, signal: Signal, action: impl FnOnce(&Path)) {
        kill_process(Pid::from_child(&self.process), signal).unwrap();
        self.process.wait().unwrap();
        action(&self.get_data_directory());
        self.process = spawn_server(&self.programs, self.directory.path(), self.address);
        self.wait_until_ready().await;
    }

    async fn wait_until_ready(&self) {
        wait_until_ok(async || {
            self.connect_to("postgres").await.map_err(|error| error.to_string())
        })
        .await;
    }

    pub fn get_data_directory(&self) -> PathBuf {
        self.directory.path().join("data")
    }

    pub fn format_url(&self, role: &str) -> String {
        format!("postgresql://{role}:{PASSWORD}@{}/shop", self.address)
    }

    pub async fn connect_to(&self, database: &str) -> Result<Client, tokio_postgres::Error> {
        let mut config: tokio_postgres::Config = self.format_url("postgres").parse()?;
        let (client, connection) = config.dbname(database).connect(NoTls).await?;
        tokio::spawn(connection);
        Ok(client)
    }

    /// Connects to `shop` as the superuser.
    pub async fn connect(&self) -> Client {
        self.connect_to("shop").await.unwrap()
    }

    /// Runs `script` as one transaction of the superuser.
    pub async fn execute(&self, script: &str) {
        self.connect().await.batch_execute(script).await.unwrap();
    }

    /// Changes a parameter, and waits until new sessions have it.
    pub async fn set_parameter(&self, name: &str, value: &str) {
        self.execute(&format!("ALTER SYSTEM SET {name} = '{value}'")).await;
        self.execute("SELECT pg_reload_conf()").await;
        wait_until_ok(async || {
            let row = self.connect().await.query_one("SELECT current_setting($1)", &[&name]).await;
            let current_value: String = row.unwrap().get(0);
            (current_value == value).then_some(()).ok_or(current_value)
        })
        .await;
    }
}

impl Drop for Production {
    fn drop(&mut self) {
        let _ = kill_process(Pid::from_child(&self.process), Signal::QUIT);
        let _ = self.process.wait();
    }
}
