//! Measures replicated appends with fsync and mutual TLS, then reads every acknowledged entry back
//! from every replica. It prints one JSON object, and fails if an entry is missing.
//!
//! `local` runs three node processes on this machine. `credentials`, `node` and `load` do the same
//! on separate machines, where nodes may also be killed or lose power during the load.

#![allow(clippy::print_stdout, clippy::print_stderr, reason = "a benchmark")]

mod load;
mod node;

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use clap::Parser;
use shadowtee_rpc::{Method, Role, WithPayloads};

/// Appends the payload to a group and returns its index.
const APPEND: Method<WithPayloads<usize>, u64> = Method::new("bench.append", &[Role::Admin]);
/// Returns the (index, serial number) of a group's intact entries from an index on.
const READ_SERIALS: Method<(usize, u64), Vec<(u64, u64)>> =
    Method::new("bench.read", &[Role::Admin]);
/// Returns the user and system CPU seconds of the node's process.
const GET_CPU_SECONDS: Method<(), (f64, f64)> = Method::new("bench.cpu", &[Role::Admin]);

#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// Added by `cargo bench`.
    #[arg(long, global = true, hide = true)]
    bench: bool,
    /// The nodes' `HOST:PORT`.
    #[arg(long, global = true, value_delimiter = ',')]
    addresses: Vec<String>,
    #[arg(long, global = true, default_value = "credentials")]
    credentials_directory: PathBuf,
    #[arg(long, global = true, default_value_t = 3)]
    group_count: usize,
    #[arg(long, global = true, default_value_t = 20)]
    commit_interval_ms: u64,
    /// Per group and replica.
    #[arg(long, global = true, default_value_t = 256)]
    retention_mib: u64,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Runs the nodes and the load on this machine.
    Local {
        /// Pins node `i` to the two CPUs from `FIRST_CPU + 2 i`.
        #[arg(long)]
        first_cpu: Option<usize>,
        #[command(flatten)]
        load: load::Options,
    },
    /// Writes the credentials directory.
    Credentials,
    /// Runs the node at `index` in `--addresses`.
    Node { index: usize, directory: PathBuf },
    /// Runs the load against `--addresses`.
    Load(load::Options),
}

#[tokio::main]
async fn main() -> anyhow::Result<ExitCode> {
    let filter = tracing_subscriber::EnvFilter::from_default_env();
    tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr).init();
    let mut arguments = Arguments::parse();
    match std::mem::replace(&mut arguments.command, Command::Credentials) {
        Command::Credentials => {
            shadowtee_rpc::write_credentials_directory(&arguments.credentials_directory)?;
            Ok(ExitCode::SUCCESS)
        }
        Command::Node { index, directory } => node::run_node(&arguments, index, &directory).await,
        Command::Load(options) => load::run_load(&arguments, options).await,
        Command::Local { first_cpu, load } => {
            let directory = tempfile::tempdir()?;
            arguments.credentials_directory = directory.path().join("credentials");
            shadowtee_rpc::write_credentials_directory(&arguments.credentials_directory)?;
            let probes = [(); 3].map(|()| std::net::TcpListener::bind("127.0.0.1:0"));
            for probe in probes {
                arguments.addresses.push(probe?.local_addr()?.to_string());
            }
            let mut children = Vec::new();
            for index in 0..3 {
                children.push(spawn_node(&arguments, index, first_cpu, directory.path())?);
            }
            let result = load::run_load(&arguments, load).await;
            for child in &mut children {
                child.kill().await?;
            }
            result
        }
    }
}

fn spawn_node(
    arguments: &Arguments,
    index: usize,
    first_cpu: Option<usize>,
    directory: &Path,
) -> std::io::Result<tokio::process::Child> {
    let mut command = tokio::process::Command::new("env");
    if let Some(cpu) = first_cpu.map(|first_cpu| first_cpu + 2 * index) {
        command.args(["taskset", "-c", &format!("{cpu},{}", cpu + 1)]);
    }
    command
        .arg(std::env::current_exe()?)
        .args(["node", &index.to_string()])
        .arg(directory.join(index.to_string()))
        .args(["--addresses", &arguments.addresses.join(",")])
        .args(["--group-count", &arguments.group_count.to_string()])
        .args(["--retention-mib", &arguments.retention_mib.to_string()])
        .args(["--commit-interval-ms", &arguments.commit_interval_ms.to_string()])
        .arg("--credentials-directory")
        .arg(&arguments.credentials_directory)
        .kill_on_drop(true)
        .spawn()
}
