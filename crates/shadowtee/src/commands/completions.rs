//! `shadowtee completions`

use std::io::Write;
use std::process::ExitCode;

use clap::CommandFactory;

/// Prints a completion script for a shell.
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  shadowtee completions bash > ~/.local/share/bash-completion/completions/shadowtee"
)]
pub struct Arguments {
    /// The shell.
    shell: clap_complete::Shell,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let mut script = Vec::new();
    clap_complete::generate(arguments.shell, &mut crate::Cli::command(), "shadowtee", &mut script);
    std::io::stdout().write_all(&script)?;
    Ok(ExitCode::SUCCESS)
}
