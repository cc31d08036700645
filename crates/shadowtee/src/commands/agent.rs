//! `shadowtee agent`

use std::process::ExitCode;

use anyhow::Context;
use shadowtee_agent::{Agent, harden_process, lower_thread_priority};

use super::options::ConfigOption;
use super::shutdown::listen_for_shutdown;

/// Runs one host's agent, which masks what the tees copy and appends it to the log.
///
/// To keep the ledger exact, stop a host's gateways and recorders before its agent.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  shadowtee agent --config shadowtee.toml --name edge-1")]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigOption,
    /// The node's [agent.NAME] section.
    #[arg(long)]
    name: String,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let config = arguments.config.load()?;
    let _lock = super::teardown::lock_data_directory(&config)?;
    harden_process(config.capture.allow_swap).context("cannot protect the agent's memory")?;
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let shutdown = listen_for_shutdown()?;
        let agent = Agent::start(&config, &arguments.name)?;
        lower_thread_priority(config.agents[&arguments.name].idle_priority)
            .context("cannot lower the agent's priority")?;
        agent.run(shutdown).await?;
        Ok(ExitCode::SUCCESS)
    })
}
