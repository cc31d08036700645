//! `shadowtee log`

use std::process::ExitCode;

use anyhow::bail;
use shadowtee_log::LogServer;

use super::options::ConfigOption;
use super::shutdown::listen_for_shutdown;

/// Runs one log node, which stores replicas of the capture log's shards.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  shadowtee log --config shadowtee.toml --name log-1")]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigOption,
    /// The node's [log.NAME] section.
    #[arg(long)]
    name: String,
    /// Starts without waiting for a replica that is lost for good, or as the only replica despite
    /// corruption. If this node's disk is old or damaged, saved captures can be lost.
    #[arg(long)]
    trust_disk: bool,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let config = arguments.config.load()?;
    let _lock = super::teardown::lock_data_directory(&config)?;
    LogServer::configure_allocator();
    // More threads than shards would only steal work from each other.
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(
            core_count.min(LogServer::count_known_shards(&config, &arguments.name)).max(2),
        )
        .enable_all()
        .build()?;
    runtime.block_on(async {
        let shutdown = listen_for_shutdown()?;
        let mut server = LogServer::start(&config, &arguments.name, arguments.trust_disk).await?;
        tokio::select! {
            () = shutdown => {}
            error = server.wait_for_failure() => bail!("a task of the log node failed: {error}"),
        }
        server.shutdown().await;
        Ok(ExitCode::SUCCESS)
    })
}
