//! `shadowtee controller`

use std::process::ExitCode;

use super::options::ConfigOption;
use super::shutdown::listen_for_shutdown;

/// Runs one controller, which holds the policy and the runs, and assigns work to workers.
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  shadowtee controller --config shadowtee.toml --name controller-1"
)]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigOption,
    /// The node's [controller.NAME] section.
    #[arg(long)]
    name: String,
}

#[tokio::main(worker_threads = 2)]
pub async fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    shadowtee_controller::run(arguments.config.load()?, &arguments.name, listen_for_shutdown()?)
        .await?;
    Ok(ExitCode::SUCCESS)
}
