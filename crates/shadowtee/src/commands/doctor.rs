//! `shadowtee doctor`

use std::process::ExitCode;

use super::options::ConfigOption;

/// Checks this host and the configuration.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigOption,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    arguments.config.load()?;
    println!("ok  configuration");
    Ok(ExitCode::SUCCESS)
}
