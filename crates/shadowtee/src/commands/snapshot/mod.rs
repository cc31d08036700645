//! `shadowtee snapshot`

mod create;
mod heartbeat;
mod retention;
mod scheduler;
mod serve;
mod standby;
mod unlisted;

use std::process::ExitCode;

use anyhow::Context;
use bytesize::ByteSize;
use serde_json::json;
use shadowtee_capture::GenerationId;
use shadowtee_cluster::Generation;
use shadowtee_config::{Config, SnapshotMethod};
use shadowtee_database::{Snapshot, SnapshotStore, run_blocking};
use shadowtee_logging::{print_diagnostic, print_status};
use shadowtee_masking::{Key, Masker, Policy};
use shadowtee_snapshot::{
    find_empty_table_problem, find_standby_problem, list_server_problems, list_source_servers,
};

pub use self::create::wait_for_cut;
pub use self::heartbeat::format_node_name;
use self::unlisted::Inventory;
use super::options::{Admin, ConfigOption};
use super::output::{print_json, print_table};
use super::teardown::lock_data_directory;

/// Creates and manages masked snapshots of production's database.
///
/// A snapshot that the controller knows is a generation. A session is replayed on the newest
/// generation that precedes its start.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  shadowtee snapshot create
  shadowtee snapshot list --json
  shadowtee snapshot serve
  shadowtee snapshot verify
  shadowtee snapshot remove 3")]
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
    ///
    /// If this machine's snapshot node follows production, that node cuts the generation.
    Create,
    /// Lists the generations.
    List,
    /// Runs the snapshot node, which cuts, expires and serves generations.
    ///
    /// It cuts one at each database.snapshot.interval and when an overlay exceeds its quota, removes
    /// those whose captures have expired, and stores them and their change log on the log nodes.
    Serve,
    /// Compares every generation on this machine with its checksums.
    Verify,
    /// Removes a generation that no run needs. Its captures are then replayed on an older one.
    Remove {
        /// The generation.
        id: GenerationId,
    },
}

impl Arguments {
    pub fn builds_snapshots(&self) -> bool {
        matches!(self.command, Command::Create | Command::Serve)
    }
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    if arguments.builds_snapshots() {
        shadowtee_agent::protect_memory(arguments.config.load()?.capture.allow_swap)?;
    }
    run_command(arguments)
}

#[tokio::main]
async fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let admin = Admin::connect(&arguments.config)?;
    let _lock = match arguments.command {
        Command::List => None,
        _ => Some(lock_data_directory(&admin.config)?),
    };
    match arguments.command {
        Command::Create => create::create_generation(&admin, arguments.json).await?,
        Command::List => list_generations(&admin, arguments.json).await?,
        Command::Serve => {
            let serve = async |heartbeats: &_| serve::serve_snapshots(&admin, heartbeats).await;
            heartbeat::run_with_heartbeats(&admin.controller, serve).await?;
        }
        Command::Verify => return verify_generations(&admin, arguments.json).await,
        Command::Remove { id } => {
            remove_generation(&admin, id).await?;
            if arguments.json {
                print_json(&json!({ "removed": id }))?;
            } else {
                print_status!("Removed generation {id}.");
            }
        }
    }
    Ok(ExitCode::SUCCESS)
}

/// Which of production's databases the snapshot node would follow.
#[derive(Default)]
pub struct FollowCheck {
    pub can_follow_any: bool,
    /// What is lost because a database cannot be followed, or not reliably, and how to get it.
    pub problems: Option<String>,
}

/// With `database.snapshot.method = "follow"`, a problem of the unnamed database is an error.
pub async fn check_followers(config: &Config) -> anyhow::Result<FollowCheck> {
    let (mut check, mut descriptions) = (FollowCheck::default(), Vec::new());
    for server in config.database.iter().flat_map(list_source_servers) {
        if server.iter().any(|database| database.name.is_some() && database.source_url.is_none()) {
            continue;
        }
        let policy = Policy::load(&config.masking.policy_file)?;
        let masker = Masker::new(&Key::load(&config.masking.key_file)?, &policy);
        for (database, mut problems) in
            server.iter().zip(list_server_problems(&server, &masker).await?)
        {
            if database.snapshot.method == Some(SnapshotMethod::Copy) {
                problems.insert(0, "database.snapshot.method is \"copy\"".into());
            }
            check.can_follow_any |= problems.is_empty();
            descriptions.extend(find_empty_table_problem(database).await?);
            if problems.is_empty() {
                descriptions.extend(find_standby_problem(database).await?);
            }
            let list = problems.join("\n  - ");
            let subject = match &database.name {
                _ if problems.is_empty() => continue,
                Some(name) => format!("The changes of the database {name}"),
                None if database.snapshot.method == Some(SnapshotMethod::Follow) => anyhow::bail!(
                    "database.snapshot.method = \"follow\" is refused. Use \"copy\", or fix this in production:\n  - {list}"
                ),
                None => "Production's changes".into(),
            };
            descriptions.push(format!(
                "{subject} are not followed, so a request that depends on another session's or \
                 service's writes since the snapshot gets no conclusive verdict. To follow them, fix this:\n  - {list}"
            ));
        }
    }
    check.problems = descriptions.into_iter().reduce(|text, next| format!("{text}\n{next}"));
    Ok(check)
}

async fn remove_generation(admin: &Admin, id: GenerationId) -> anyhow::Result<()> {
    let inventory = Inventory::read(admin).await?;
    if inventory.unlisted.iter().any(|generation| generation.id == id) {
        return inventory.remove_unlisted(admin, id).await;
    }
    let generation = inventory.listed.iter().find(|generation| generation.id == id);
    let generation = generation.with_context(|| format!("there is no generation {id}"))?;
    let store = SnapshotStore::new(&admin.config);
    let is_local =
        store.find_directory(generation).is_some_and(|it| it.starts_with(store.directory()));
    retention::remove_generation(admin, generation).await?;
    if !is_local {
        print_diagnostic!(
            "Its files are not on this host. `snapshot serve` deletes them on theirs."
        );
    }
    Ok(())
}

async fn verify_generations(admin: &Admin, json: bool) -> anyhow::Result<ExitCode> {
    let (store, mut results) = (SnapshotStore::new(&admin.config), Vec::new());
    let generations = admin.controller.list_generations().await?;
    // A worker fetches a generation only when it needs it.
    let is_worker = generations.iter().any(|generation| store.has_fetched(generation));
    let was_created_here = |generation: &Generation| {
        generation.directory.parent() == Some(store.directory()) && store.has_served()
    };
    for generation in generations {
        if let Some(directory) = store.find_directory(&generation) {
            let result = run_blocking(move || Snapshot::open(&directory)?.verify()).await;
            results.push((generation.id, result.err().map(|error| error.to_string())));
        } else if generation.server_address.is_none() && !is_worker || was_created_here(&generation)
        {
            let problem = format!("{} is missing", generation.directory.display());
            results.push((generation.id, Some(problem)));
        }
    }
    anyhow::ensure!(!results.is_empty(), "no generation is in {}", store.directory().display());
    if json {
        let results = results.iter().map(|(id, problem)| json!({ "id": id, "problem": problem }));
        print_json(&results.collect::<Vec<_>>())?;
    } else {
        let rows = results
            .iter()
            .map(|(id, problem)| [id.to_string(), problem.clone().unwrap_or("intact".into())]);
        print_table(["Generation", "Result"], rows)?;
    }
    Ok(ExitCode::from(u8::from(results.iter().any(|(_, problem)| problem.is_some()))))
}

async fn list_generations(admin: &Admin, json: bool) -> anyhow::Result<()> {
    let Inventory { listed, unlisted } = Inventory::read(admin).await?;
    for Generation { id, .. } in &unlisted {
        print_diagnostic!("The controllers have lost generation {id}, so no run uses it.");
    }
    let generations = [listed, unlisted].concat();
    if json {
        return print_json(&generations);
    }
    if generations.is_empty() {
        print_diagnostic!("There is no generation. Create one with `shadowtee snapshot create`.");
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
    print_table(["Generation", "Timestamp", "Size", "Fingerprint", "Directory"], rows)
}
