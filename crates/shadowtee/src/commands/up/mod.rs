//! `shadowtee up`

mod health;
mod nodes;
mod retry;

use std::fs::File;
use std::path::Path;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use serde_json::json;
use shadowtee_capture::RunId;
use shadowtee_cluster::{ControllerError, Settings};
use shadowtee_config::SnapshotMethod;
use shadowtee_database::SnapshotStore;
use shadowtee_logging::{print_diagnostic, print_status};
use tokio::time::{Instant, sleep};

use self::health::{print_problem_changes, wait_for_replay};
pub use self::nodes::Nodes;
use self::nodes::build_own_command;
use self::retry::PendingStart;
use super::apply::{build_replacement, load_settings};
use super::options::{Admin, ConfigOption};
use super::run::{StartArguments, start_run};
use super::shutdown::listen_for_shutdown;
use super::snapshot::check_followers;

const STARTUP_TIMEOUT: Duration = Duration::from_secs(90);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Starts every configured node on this machine, and keeps them running until Ctrl-C.
///
/// It activates the policy. If replay.candidate is set and no run is live, it also creates a
/// snapshot and starts a live run. If that fails, it exits, unless a gateway or a recorder has had a
/// client. The nodes, gateways included, end with this command, so run each under a service manager
/// where real users depend on them.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  shadowtee up\n  shadowtee up --no-run")]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigOption,
    /// Only captures: creates no snapshot and starts no run.
    #[arg(long)]
    no_run: bool,
    /// Once the run replays or has a problem, prints one line of JSON with the run, each node's
    /// process ID and the problems.
    #[arg(long)]
    json: bool,
}

// One thread, because the nodes' lives are tied to the thread that spawns them.
#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let admin = Admin::connect(&arguments.config)?;
    let config_path = std::path::absolute(&arguments.config.config)?;
    for (role, is_missing) in [
        ("log", admin.config.log_nodes.is_empty()),
        ("controller", admin.config.controllers.is_empty()),
    ] {
        ensure!(!is_missing, "{} has no [{role}.NAME] section", config_path.display());
    }
    let settings = load_settings(&admin.config)?;
    let _lock = lock_output_directory(&admin.config.cluster.data_directory.join("output"))?;
    let shutdown = listen_for_shutdown()?;
    let mut nodes = Nodes::spawn(&admin.config, &config_path, admin.config.list_nodes())?;
    let supervise = async {
        let (mut run, mut problems, mut pending_start) = (None, Vec::new(), None);
        let start = (settings, arguments.no_run);
        match start_cluster(&admin, &mut nodes, &config_path, start, &mut pending_start).await {
            Ok(live_run) => run = live_run,
            Err(error) if nodes.has_clients() => {
                problems.push(format!("{error:#}"));
                if admin.config.database.is_some()
                    && starts_run(&admin, arguments.no_run)
                    && let Err(error) = nodes.spawn_snapshot_node(&admin.config)
                {
                    problems.push(format!("{error:#}"));
                }
            }
            Err(error) => return Err(error),
        }
        if let Some(run) = run {
            tokio::select! {
                found = wait_for_replay(&admin.controller, run) => problems = found,
                never = nodes.restart_forever() => match never {},
            }
        }
        if arguments.json {
            let line = json!({ "run": run, "nodes": nodes.describe(), "problems": problems });
            print_status!("{line}");
        }
        let print_readiness = async {
            let Some(run) = run else {
                if let Some(pending_start) = pending_start {
                    print_diagnostic!(
                        "The start failed, but the nodes keep running, because a gateway or a \
                         recorder has clients. The run starts once the problem is fixed. Ctrl-C \
                         stops every node.\nProblem: {}",
                        problems.join("\nProblem: ")
                    );
                    return pending_start.start_run_when_possible(&admin).await;
                }
                if !problems.is_empty() {
                    return print_diagnostic!(
                        "The start failed, but the nodes keep running, because a gateway or a \
                         recorder has clients. Fix the problem, then use `shadowtee apply` and \
                         `shadowtee run start`. Ctrl-C stops every node.\nProblem: {}",
                        problems.join("\nProblem: ")
                    );
                }
                return print_diagnostic!(
                    "Ready, capturing without a run. Ctrl-C stops every node."
                );
            };
            if !problems.is_empty() {
                print_diagnostic!(
                    "Started run {run}, but not ready. Ctrl-C stops every node.\nProblem: {}",
                    problems.join("\nProblem: ")
                );
                while !wait_for_replay(&admin.controller, run).await.is_empty() {}
            }
            print_diagnostic!(
                "Ready. Run {run} is live: see `shadowtee report`. Ctrl-C stops every node."
            );
        };
        // A failed start is not among the controller's problems.
        let known_problems = if run.is_some() { problems.clone() } else { Vec::new() };
        let print_changes = print_problem_changes(&admin.controller, known_problems);
        tokio::select! {
            never = nodes.restart_forever() => match never {},
            ((), result) = async { tokio::join!(print_readiness, print_changes) } => result,
        }
    };
    let result = tokio::select! {
        result = supervise => result,
        () = shutdown => Ok(()),
    };
    nodes.stop().await;
    result.map(|()| ExitCode::SUCCESS)
}

/// A second `up` would take the first one's healthy nodes for its own.
fn lock_output_directory(directory: &Path) -> anyhow::Result<File> {
    let file = std::fs::create_dir_all(directory).and_then(|()| File::open(directory));
    let file = file.with_context(|| format!("cannot create {}", directory.display()))?;
    file.try_lock().with_context(|| {
        format!("cannot lock {}; is another `shadowtee up` running?", directory.display())
    })?;
    Ok(file)
}

fn starts_run(admin: &Admin, no_run: bool) -> bool {
    !no_run && admin.config.replay.candidate.is_some()
}

/// Activates `settings`, and returns the live run, which it starts if necessary. It sets `pending_start`
/// before that.
async fn start_cluster(
    admin: &Admin,
    nodes: &mut Nodes,
    config_path: &Path,
    (settings, no_run): (Settings, bool),
    pending_start: &mut Option<PendingStart>,
) -> anyhow::Result<Option<RunId>> {
    let run = nodes.watch_during(prepare_cluster(admin, settings)).await?;
    if run.is_none() && starts_run(admin, no_run) {
        *pending_start = Some(nodes.watch_during(PendingStart::read(admin)).await?);
        start_snapshots(admin, nodes, config_path).await?;
        return Ok(Some(
            nodes.watch_during(start_run(admin, &StartArguments::default())).await?.id,
        ));
    }
    if run.is_some() && admin.config.database.is_some() {
        nodes.spawn_snapshot_node(&admin.config)?;
    }
    Ok(run)
}

/// Returns the live run, if there is one.
async fn prepare_cluster(admin: &Admin, settings: Settings) -> anyhow::Result<Option<RunId>> {
    let Admin { config, controller, .. } = admin;
    print_diagnostic!(
        "Starting {} nodes; their output is in {}/output",
        config.list_nodes().count(),
        config.cluster.data_directory.display()
    );
    wait_until_healthy(admin, settings).await?;
    let live_run = controller
        .list_runs()
        .await?
        .into_iter()
        .rfind(|run| run.is_running() && run.end.is_none());
    Ok(live_run.map(|run| run.id))
}

/// Creates a generation for a new run, and starts the snapshot node.
async fn start_snapshots(
    admin: &Admin,
    nodes: &mut Nodes,
    config_path: &Path,
) -> anyhow::Result<()> {
    let Some(database) = &admin.config.database else { return Ok(()) };
    print_diagnostic!("Creating a masked snapshot");
    // Only the node's follower gives a generation with a change log.
    if database.snapshot.method != Some(SnapshotMethod::Copy)
        && nodes.watch_during(can_follow(admin)).await?
    {
        let store = SnapshotStore::new(&admin.config);
        store.request_cut()?;
        nodes.spawn_snapshot_node(&admin.config)?;
        return nodes.watch_during(super::snapshot::wait_for_cut(&store)).await;
    }
    let mut command = build_own_command(&["snapshot", "create"], config_path);
    let create = async { Ok(command.stdout(std::io::stderr()).status().await?) };
    let status = nodes.watch_during(create).await?;
    ensure!(status.success(), "`shadowtee snapshot create` ended with {status}");
    nodes.spawn_snapshot_node(&admin.config)
}

/// Prints why production cannot be followed, or fails with that if `follow` is the configured method.
async fn can_follow(admin: &Admin) -> anyhow::Result<bool> {
    let check = check_followers(&admin.config).await?;
    check.problems.iter().for_each(|problems| print_diagnostic!("{problems}"));
    Ok(check.can_follow_any)
}

async fn wait_until_healthy(admin: &Admin, settings: Settings) -> anyhow::Result<()> {
    let deadline = Instant::now() + STARTUP_TIMEOUT;
    let mut pending_change = Some(settings);
    let mut find_problems = async || {
        if let Some(settings) = pending_change.clone() {
            let activation = async {
                let change = build_replacement(&admin.config, &admin.controller, settings).await?;
                admin.controller.change_settings(change).await
            };
            match activation.await {
                // The remedy is a command that needs the nodes.
                Err(error @ ControllerError::Refused(_)) => {
                    print_diagnostic!(
                        "Problem: the previous policy and [capture] stay active: {error}"
                    );
                }
                result => drop(result?),
            }
            pending_change = None;
        }
        let status = admin.controller.get_status().await?;
        // An earlier run whose candidate fails must not keep the cluster from starting.
        Ok(status.node_problems)
    };
    loop {
        let problems: Vec<String> = match find_problems().await {
            Ok(problems) => problems,
            Err(error @ ControllerError::Refused(_)) => return Err(error.into()),
            Err(error) => vec![error.to_string()],
        };
        if problems.is_empty() {
            return Ok(());
        }
        if Instant::now() > deadline {
            bail!("the cluster is not healthy after {STARTUP_TIMEOUT:?}:\n{}", problems.join("\n"));
        }
        sleep(POLL_INTERVAL).await;
    }
}
