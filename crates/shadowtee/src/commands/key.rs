//! `shadowtee key`

use std::path::PathBuf;
use std::process::ExitCode;

use shadowtee_logging::print_diagnostic;
use shadowtee_masking::Key;

use super::ownership::inherit_owner;

/// Manages the masking key.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Writes a new random key to a file that only its owner can read.
    #[command(after_help = "Example:\n  shadowtee key generate masking.key")]
    Generate {
        /// The file to create. An existing file is never overwritten.
        file: PathBuf,
    },
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let Command::Generate { file } = arguments.command;
    Key::generate().save(&file)?;
    inherit_owner(&file)?;
    print_diagnostic!(
        "Wrote {}. Only agents, workers and the snapshot tool need it.",
        file.display()
    );
    Ok(ExitCode::SUCCESS)
}
