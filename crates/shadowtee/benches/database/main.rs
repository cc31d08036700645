//! Measures snapshots and overlays. It runs as root and prints one JSON object per measurement.
//!
//! `cargo bench -p shadowtee --bench database -- overlay --scale 1400`

#![allow(clippy::print_stdout, clippy::print_stderr, reason = "a benchmark")]

mod follower;
mod overlay;
#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../../tests/database/production.rs"]
mod production;
mod snapshot;

use clap::Parser;

const BINARY: &str = env!("CARGO_BIN_EXE_shadowtee");

#[derive(Parser)]
struct Arguments {
    /// Default: all, at small sizes.
    #[command(subcommand)]
    command: Option<Command>,
    /// Passed by `cargo bench`.
    #[arg(long, global = true, hide = true)]
    bench: bool,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Compares the overlay backends with a plain directory, under pgbench.
    Overlay(overlay::Options),
    /// Measures the follower, and an overlay that applies its change log.
    Follower(follower::Options),
    /// Measures `snapshot create`.
    Snapshot(snapshot::Options),
}

/// Returns a numeric field of a file in `/proc`.
fn read_proc_field(path: &str, name: &str) -> u64 {
    let text = std::fs::read_to_string(path).unwrap();
    let line = text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':'));
    line.unwrap().split_whitespace().next().unwrap().parse().unwrap()
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    match Arguments::parse().command {
        Some(Command::Overlay(options)) => overlay::run_benchmark(options).await,
        Some(Command::Snapshot(options)) => snapshot::run_benchmark(options).await,
        Some(Command::Follower(options)) => follower::run_benchmark(options).await,
        None => {
            follower::run_benchmark(Parser::parse_from([""])).await?;
            snapshot::run_benchmark(Parser::parse_from([""])).await?;
            overlay::run_benchmark(Parser::parse_from([""])).await
        }
    }
}
