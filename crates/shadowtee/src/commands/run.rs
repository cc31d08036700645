//! `shadowtee run`

use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use serde_json::{Value, json};
use shadowtee_capture::{RunId, Timestamp};
use shadowtee_cluster::{
    ControllerClient, ControllerError, NamedService, Pace, Run, RunChange, RunProgress, RunRequest,
    RunSpec,
};
use shadowtee_config::Config;
use shadowtee_logging::print_diagnostic;
use shadowtee_masking::{Key, list_secret_arguments};
use shadowtee_report::{describe_progress, format_delay, format_progress_line};

use super::apply::has_other_key;
use super::options::{Admin, ConfigOption};
use super::output::{print_json, print_table};
use super::progress::Progress;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// `--wait` gives up when a partition fails again, and has then failed this many times in a row.
const MAX_ATTEMPT_COUNT: u32 = 3;

/// Starts, stops and lists runs. A run replays a time range of captures against one candidate.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  shadowtee run start
  shadowtee run start --replace 1 --candidate v2-fixed
  shadowtee run stop --wait
  shadowtee run start --range-of 1 --candidate v2-fixed --wait
  shadowtee run start --mismatches-of 1 --candidate v2-fixed --wait
  shadowtee run start --from 2027-01-07T12:00:00Z --to 2027-01-07T13:00:00Z --speed 2")]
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
    /// Starts a live run, or a replay of a saved time range.
    Start(StartArguments),
    /// Ends a run's time range now. Its pending captures are still replayed.
    Stop {
        /// The run. Default: the newest.
        id: Option<RunId>,
        /// Waits until every capture is settled.
        #[arg(long)]
        wait: bool,
        /// Stops replaying at once, and leaves the rest pending.
        #[arg(long, conflicts_with = "wait")]
        cancel: bool,
    },
    /// Removes a run and its verdicts. Its captures stay.
    Delete {
        /// The run.
        id: RunId,
    },
    /// Lists the runs.
    List,
}

#[derive(Default, clap::Args)]
pub struct StartArguments {
    /// The [service.NAME] under test. Default: replay.candidate.
    #[arg(long, value_name = "NAME")]
    candidate: Option<String>,
    /// The [service.NAME] that production runs. Default: replay.control.
    #[arg(long, value_name = "NAME")]
    control: Option<String>,
    /// Replays the captures after this RFC 3339 time in UTC. Default: the newest snapshot's time.
    #[arg(long, value_name = "TIME")]
    from: Option<Timestamp>,
    /// Replays the captures through this time. Without it, the run is live.
    #[arg(long, value_name = "TIME", requires = "from")]
    to: Option<Timestamp>,
    /// Replays the same captures as this run. If it is live, its captures until now.
    #[arg(long, value_name = "RUN", conflicts_with = "from")]
    range_of: Option<RunId>,
    /// Replays only the sessions that mismatched in this run, which must have ended. That checks a
    /// fix quickly, and never passes the release gate.
    #[arg(long, value_name = "RUN", conflicts_with_all = ["from", "range_of", "replace"])]
    mismatches_of: Option<RunId>,
    /// Stops this live run, and continues from its end. Each candidate keeps its own results.
    #[arg(long, value_name = "RUN", conflicts_with_all = ["from", "range_of"])]
    replace: Option<RunId>,
    /// A multiple of the recorded pace. Default: as fast as the candidate allows.
    #[arg(long, value_name = "MULTIPLE", value_parser = parse_speed)]
    speed: Option<f64>,
    /// Replays one request at a time in each sandbox, so that no row or call is ambiguous.
    #[arg(long)]
    serial: bool,
    /// Waits until the run has finished.
    #[arg(long)]
    wait: bool,
}

fn parse_speed(text: &str) -> Result<f64, &'static str> {
    text.parse()
        .ok()
        .filter(|speed| (0.001..=1e6).contains(speed))
        .ok_or("expected a number from 0.001 to 1000000")
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let admin = Admin::connect(&arguments.config)?;
    let controller = &admin.controller;
    let (id, should_wait) = match arguments.command {
        Command::Start(start) => (start_run(&admin, &start).await?.id, start.wait),
        Command::Stop { id, wait, cancel } => {
            let id = controller.get_run(id).await?.id;
            controller
                .change_run(id, if cancel { RunChange::Cancel } else { RunChange::Stop })
                .await?;
            if !wait && !cancel {
                print_diagnostic!(
                    "Run {id} continues until its range is replayed. `--cancel` ends it at once."
                );
            }
            (id, wait)
        }
        Command::Delete { id } => {
            controller.change_run(id, RunChange::Delete).await?;
            return Ok(ExitCode::SUCCESS);
        }
        Command::List => {
            let runs = controller.list_runs().await?;
            if arguments.json {
                print_json(&runs.iter().map(describe_run).collect::<Vec<_>>())
            } else {
                print_runs(&runs)?;
                match runs.iter().any(Run::is_running) {
                    true => print_progress(&controller.get_status().await?.runs),
                    false => Ok(()),
                }
            }?;
            return Ok(ExitCode::SUCCESS);
        }
    };
    if should_wait {
        wait_for_run(controller, id).await?;
    }
    let run = controller.get_run(Some(id)).await?;
    if arguments.json { print_json(&describe_run(&run)) } else { print_runs(&[run]) }?;
    Ok(ExitCode::SUCCESS)
}

pub async fn start_run(admin: &Admin, arguments: &StartArguments) -> anyhow::Result<Run> {
    let Admin { config, controller, log, .. } = admin;
    let mut request = RunRequest {
        spec: prepare_spec(config, arguments).await?,
        start: arguments.from,
        end: arguments.to,
    };
    if arguments.from.is_some() {
        restore_printed_times(controller, &mut request).await?;
    }
    if let Some(id) = request.spec.range_of {
        let run = controller.get_run(Some(id)).await?;
        ensure!(
            !Key::load(&config.masking.key_file).is_ok_and(|key| has_other_key(&run.policy, &key)),
            "masking.key_file is not the key of run {id}: put that key here and on the workers to replay its range"
        );
        request.start = Some(run.start);
        request.end = Some(run.end.unwrap_or(Timestamp::MAX).min(log.get_cluster_time().await?));
    }
    if let Some(id) = arguments.replace {
        ensure!(
            controller.get_run(Some(id)).await?.end.is_none(),
            "run {id} is not live, so it cannot be replaced"
        );
        controller.change_run(id, RunChange::Stop).await?;
        request.start = controller.get_run(Some(id)).await?.end;
    }
    Ok(controller.start_run(request).await?)
}

/// Times are printed in milliseconds. Replaces a bound of `request` that is the printed time of a run's
/// bound or of a generation with the exact time.
async fn restore_printed_times(
    controller: &ControllerClient,
    request: &mut RunRequest,
) -> anyhow::Result<()> {
    let (runs, generations) =
        tokio::try_join!(controller.list_runs(), controller.list_generations())?;
    let bounds = runs.iter().flat_map(|run| [run.start].into_iter().chain(run.end));
    let times = bounds.chain(generations.iter().map(|generation| generation.timestamp));
    for bound in request.start.iter_mut().chain(&mut request.end) {
        let is_printed_as_bound = |time: &Timestamp| time.to_string().parse() == Ok(*bound);
        *bound = times.clone().filter(is_printed_as_bound).max().unwrap_or(*bound);
    }
    Ok(())
}

/// Returns the specification of a run with `replay.control` on both sides.
pub async fn build_control_spec(config: &Config) -> anyhow::Result<RunSpec> {
    let candidate = config.replay.control.clone();
    prepare_spec(config, &StartArguments { candidate, ..StartArguments::default() }).await
}

/// Returns the specification as a run stores it: with production's topics, and encrypted secrets.
async fn prepare_spec(config: &Config, arguments: &StartArguments) -> anyhow::Result<RunSpec> {
    let mut spec = build_spec(config, arguments)?;
    for (name, cluster) in &mut spec.egress.kafka_clusters {
        cluster.topics = shadowtee_snapshot::read_kafka_topics(name, cluster).await?;
    }
    encrypt_secrets(config, &mut spec)?;
    Ok(spec)
}

/// Encrypts the services' environments, and the arguments of their commands that can be secrets.
fn encrypt_secrets(config: &Config, spec: &mut RunSpec) -> anyhow::Result<()> {
    let load_key = || {
        Key::load(&config.masking.key_file).context(
            "a run stores its services' `environment` and `command` encrypted with the masking key",
        )
    };
    for environment in spec.iter_environments_mut().filter(|it| !it.is_empty()) {
        load_key()?.encrypt_environment(environment);
    }
    for command in spec.iter_commands_mut().filter(|it| !list_secret_arguments(it).is_empty()) {
        load_key()?.encrypt_arguments(command);
    }
    Ok(())
}

pub fn find_service(config: &Config, name: &str) -> anyhow::Result<NamedService> {
    let service = config.services.get(name).cloned();
    let config =
        service.with_context(|| format!("the configuration has no [service.{name}] section"))?;
    Ok(NamedService { name: name.into(), config })
}

fn build_spec(config: &Config, arguments: &StartArguments) -> anyhow::Result<RunSpec> {
    let candidate = arguments.candidate.as_ref().or(config.replay.candidate.as_ref());
    let candidate =
        candidate.context("no candidate is named: set replay.candidate or pass --candidate")?;
    let control = arguments.control.as_ref().or(config.replay.control.as_ref());
    let control = control.context(RunSpec::NO_CONTROL_MESSAGE)?;
    let mut replay = config.replay.clone();
    if arguments.serial {
        (replay.concurrency, replay.executor_count) = (1, 1);
    }
    Ok(RunSpec {
        candidate: find_service(config, candidate)?,
        control: Some(find_service(config, control)?),
        pace: arguments.speed.map_or(Pace::Maximum, Pace::Multiple),
        mismatches_of: arguments.mismatches_of,
        range_of: arguments.range_of.or(arguments.mismatches_of),
        replay,
        egress: config.egress.clone(),
        database: config.database.clone(),
        compare: config.compare.clone(),
    })
}

/// Shows progress until the run ends. It outlasts an outage of the controller or the log.
async fn wait_for_run(controller: &ControllerClient, id: RunId) -> anyhow::Result<()> {
    let (mut progress, mut earlier_failures) = (Progress::new(), None);
    loop {
        match tokio::try_join!(controller.get_run(Some(id)), controller.get_status()) {
            Ok((run, _)) if !run.is_running() => break,
            Ok((_, status)) => {
                // The cause of a failure from before this command may have been removed.
                let earlier_failures = earlier_failures.get_or_insert_with(|| {
                    Vec::from_iter(status.failures.iter().map(|failure| failure.assignment))
                });
                let mut failures = status.failures.iter().filter(|failure| {
                    failure.assignment.run == id && !earlier_failures.contains(&failure.assignment)
                });
                if let Some(failure) =
                    failures.find(|failure| failure.attempt_count >= MAX_ATTEMPT_COUNT)
                {
                    bail!(
                        "run {id} failed {} times, and is retried until `shadowtee run stop {id} --cancel`: {}",
                        failure.attempt_count,
                        failure.reason
                    );
                }
                let run_progress = status.runs.iter().find(|it| it.run == id);
                let (position, length, line) = run_progress.map_or_else(
                    || (0, 0, "waiting for every shard to have a leader".into()),
                    |it| (it.settled_count, it.saved_count, format_progress_line(it)),
                );
                progress.update(position, length, &format!("Run {id}: {line}"), &status.problems);
            }
            Err(error @ ControllerError::Refused(_)) => return Err(error.into()),
            Err(error) => progress.print_line(&format!("still waiting: {error}")),
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

fn describe_run(run: &Run) -> Value {
    json!({
        "id": run.id,
        "state": run.state,
        "candidate": run.spec.candidate.name,
        "control": run.spec.control.as_ref().map(|control| &control.name),
        "start": run.start.to_string(),
        "end": run.end.map(|end| end.to_string()),
    })
}

pub fn print_runs(runs: &[Run]) -> anyhow::Result<()> {
    let rows = runs.iter().map(|run| {
        [
            run.id.to_string(),
            run.describe_state(),
            run.spec.candidate.name.clone(),
            run.spec.control.as_ref().map_or("none", |control| &control.name).into(),
            run.start.to_string(),
            run.end.map_or("live".into(), |end| end.to_string()),
        ]
    });
    print_table(["Run", "State", "Candidate", "Control", "From", "To"], rows)
}

pub fn print_progress(runs: &[RunProgress]) -> anyhow::Result<()> {
    let rows = runs.iter().map(|progress| {
        [
            progress.run.to_string(),
            describe_progress(progress),
            progress.verdict_delay.map_or("-".into(), format_delay),
            progress.waiting_for.clone(),
        ]
    });
    print_table(["Run", "Progress", "Verdict delay", "Waiting for"], rows)
}
