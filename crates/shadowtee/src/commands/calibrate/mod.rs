//! `shadowtee calibrate`

mod directory;
mod experiments;
mod proposal;
mod search;
mod sessions;

use std::cell::Cell;
use std::io::Write;
use std::process::ExitCode;

use anyhow::{Context, bail, ensure};
use shadowtee_audit::DatabaseSample;
use shadowtee_capture::RunId;
use shadowtee_cluster::Run;
use shadowtee_masking::{Key, Masker, Policy};
use shadowtee_replay::ExperimentRunner;
use shadowtee_rpc::{Role, Transport};
use tokio::signal::unix::{SignalKind, signal};

pub(super) use self::directory::{ExperimentDirectory, list_abandoned_directories};
use self::experiments::{Experiments, Findings};
use self::proposal::Proposal;
pub(super) use self::search::find_needed_changes;
use self::sessions::SessionSelection;
pub(super) use self::sessions::read_first_verdicts;
use super::options::{Admin, ConfigOption};
use super::output::print_json;
use super::setup::read_document;
use super::shutdown::listen_for_shutdown;

/// An experiment can unmask only the values of this many rows of each table.
const SAMPLED_ROW_COUNT: usize = 10_000;
/// Starts the name of each calibration's directory in `calibrate`, under the data directory.
pub const OVERLAY_PREFIX: &str = "run-";

/// Finds by experiment what spoils a run's verdicts, and writes a change to review.
///
/// It replays a few of the spoiled sessions on this machine, with production's version on both
/// sides, while it unmasks different sets of inputs. Those never include a field that is named like
/// personal data, or that holds free text or a credential. It needs the masking key, and reads
/// production's rows.
///
/// The change is written to policy.proposed.toml and shadowtee.proposed.toml. No run is changed.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  shadowtee calibrate\n  shadowtee calibrate --run 3 --json")]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigOption,
    /// The run, which may be live. Default: the newest.
    #[arg(long, value_name = "NUMBER")]
    run: Option<RunId>,
    /// Also proposes the fields whose names are not known to be safe. Without it, they are only listed.
    #[arg(long)]
    keep_unknown: bool,
    /// Prints the result as JSON.
    #[arg(long)]
    json: bool,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let admin = Admin::connect(&arguments.config)?;
    shadowtee_agent::protect_memory(admin.config.capture.allow_swap)?;
    let run = admin.controller.get_run(arguments.run).await?;
    let control = run.spec.control.as_ref().with_context(|| {
        format!(
            "run {} has no control: set replay.control to the version that production runs",
            run.id
        )
    })?;
    let verdicts = read_first_verdicts(&admin.log, run.id).await?;
    ensure!(!verdicts.is_empty(), "run {} has no verdict yet: see `shadowtee status`", run.id);
    let selection = SessionSelection::new(verdicts, control.config == run.spec.candidate.config);
    // The overlays have unmasked values, so a closed terminal must also remove them.
    let mut hangup = signal(SignalKind::hangup())?;
    let findings = match selection.sessions.is_empty() {
        true => Findings::default(),
        false => tokio::select! {
            findings = run_experiments(&admin, &arguments, run, &selection) => findings?,
            () = listen_for_shutdown()? => bail!("interrupted"),
            _ = hangup.recv() => bail!("interrupted"),
        },
    };
    let mut proposal = Proposal::new(&selection, findings);
    let paths = [&*admin.config.masking.policy_file, &arguments.config.config];
    proposal.write_files(paths, arguments.keep_unknown)?;
    if arguments.json {
        print_json(&proposal)?;
    } else {
        write!(std::io::stdout(), "{}", proposal.render_text()?)?;
    }
    Ok(ExitCode::SUCCESS)
}

async fn run_experiments(
    Admin { config, controller, .. }: &Admin,
    arguments: &Arguments,
    run: Run,
    selection: &SessionSelection,
) -> anyhow::Result<Findings> {
    let policy_path = &config.masking.policy_file;
    let (key, policy) = (Key::load(&config.masking.key_file)?, Policy::load(policy_path)?);
    ensure!(
        Masker::new(&key, &policy).fingerprint() == run.policy.fingerprint,
        "run {} has another key or policy than {}: calibrate a run that was started with this one",
        run.id,
        policy_path.display()
    );
    let database = match &config.database {
        Some(database) => Some(DatabaseSample::read(database, SAMPLED_ROW_COUNT).await?),
        None => None,
    };
    let directory = ExperimentDirectory::create(config)?;
    let transport = Transport::new(Role::Admin, config.cluster.credentials_directory.as_deref())?;
    let host = (config, &*std::path::absolute(&arguments.config.config)?, &transport);
    let generations = controller.list_generations().await?;
    let paths = directory.get_runner_paths();
    let experiments = Experiments {
        runner: ExperimentRunner::load(host, run, &generations, &selection.sessions, paths).await?,
        selection,
        key,
        policy,
        policy_document: read_document(policy_path)?,
        database,
        finished_count: Cell::new(0),
        started_count: Cell::new(0),
    };
    tokio::select! {
        findings = directory.limit_size(experiments.find_changes()) => findings,
        () = experiments.show_progress() => unreachable!("the progress bar never ends"),
    }
}
