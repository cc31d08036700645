//! `shadowtee worker`

use std::process::ExitCode;

use shadowtee_rpc::{Role, Transport};

use super::options::ConfigOption;
use super::shutdown::listen_for_shutdown;

/// Runs a worker, which replays the partitions that the controller assigns to it.
///
/// The scrubbed output of each candidate and control is in DATA_DIRECTORY/worker/NAME/logs.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  shadowtee worker --config shadowtee.toml --name worker-1")]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigOption,
    /// The name of a [worker.NAME] section.
    #[arg(long)]
    name: String,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let config = arguments.config.load()?;
    let _lock = super::teardown::lock_data_directory(&config)?;
    match shadowtee_sandbox::prepare_cgroups() {
        Ok(directory) => tracing::info!(?directory, "each service gets a cgroup"),
        Err(reason) => tracing::warn!(reason, "limits.memory_bytes is only sampled"),
    }
    let transport = Transport::new(Role::Worker, config.cluster.credentials_directory.as_deref())?;
    let shutdown = listen_for_shutdown()?;
    let config_path = std::path::absolute(&arguments.config.config)?;
    shadowtee_replay::run_worker(&config, &config_path, &transport, &arguments.name, shutdown)
        .await?;
    Ok(ExitCode::SUCCESS)
}
