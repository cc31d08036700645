//! `shadowtee snapshot`

mod create;

use std::process::ExitCode;

use bytesize::ByteSize;

use super::options::{Admin, ConfigOption};
use super::output::{print_json, print_table};

/// Creates and manages masked snapshots of production's database.
///
/// A snapshot that the controller knows is a generation. A session is replayed on the newest
/// generation that precedes its start.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  shadowtee snapshot create
  shadowtee snapshot list --json")]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    config: ConfigOption,
    /// Prints the result as JSON.
    #[arg(long, global = true)]
    json: bool,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Copies production's database through the masker, and registers it as a new generation.
    Create,
    /// Lists the generations.
    List,
}

#[tokio::main]
pub async fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let admin = Admin::connect(&arguments.config)?;
    match arguments.command {
        Command::Create => create::create_generation(&admin, arguments.json).await?,
        Command::List => list_generations(&admin, arguments.json).await?,
    }
    Ok(ExitCode::SUCCESS)
}

async fn list_generations(admin: &Admin, json: bool) -> anyhow::Result<()> {
    let generations = admin.controller.list_generations().await?;
    if json {
        return print_json(&generations);
    }
    if generations.is_empty() {
        eprintln!("There is no generation. Create one with `shadowtee snapshot create`.");
    }
    let rows = generations.iter().map(|generation| {
        [
            generation.id.to_string(),
            generation.timestamp.to_string(),
            ByteSize(generation.size_bytes).to_string(),
            generation.fingerprint.to_string(),
            generation.directory.display().to_string(),
        ]
    });
    print_table(["GENERATION", "TIMESTAMP", "SIZE", "FINGERPRINT", "DIRECTORY"], rows)
}
