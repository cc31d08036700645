//! `shadowtee controller`

use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use shadowtee_cluster::ControllerClient;
use shadowtee_log::LogClient;
use shadowtee_rpc::{Role, Transport};

use super::options::ConfigOption;
use super::shutdown::listen_for_shutdown;

/// Below Prometheus's default scrape timeout.
const WEB_LOG_TIMEOUT: Duration = Duration::from_secs(3);

/// Runs one controller, which holds the policy and the runs, assigns work, and serves the web UI.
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
    let config = arguments.config.load()?;
    let _lock = super::teardown::lock_data_directory(&config)?;
    let node = config.controllers.get(&arguments.name);
    let node = node.with_context(|| {
        format!("the configuration has no [controller.{}] section", arguments.name)
    })?;
    let transport =
        Transport::new(Role::Controller, config.cluster.credentials_directory.as_deref())?;
    let (client, log) =
        (ControllerClient::new(&config, &transport), LogClient::new(&transport, &config));
    tokio::select! {
        result = shadowtee_controller::run(&config, &arguments.name, node, &transport, listen_for_shutdown()?) => result?,
        error = shadowtee_web::serve(&config, node, client, log.with_timeout(WEB_LOG_TIMEOUT)) => return Err(error.into()),
    }
    Ok(ExitCode::SUCCESS)
}
