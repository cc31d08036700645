//! `shadowtee setup`

mod trial;

use std::fs::File;
use std::io::Write;
use std::net::TcpListener;
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, SystemTime};

use anyhow::{Context, bail, ensure};
use shadowtee_audit::{
    DatabaseSample, PolicyDraft, Sample, check_policy, complete_config, draft_policy,
    list_variables,
};
use shadowtee_capture::RawCapture;
use shadowtee_config::{Config, ConfigError};
use shadowtee_logging::{print_diagnostic, print_status};
use shadowtee_masking::{Direction, Policy};
use tempfile::NamedTempFile;
use tokio::signal::unix::{SignalKind, signal};

use super::options::ConfigOption;
use super::ownership::check_user;
use super::sampling::{bind_sampler, record_samples};
use super::shutdown::listen_for_shutdown;
use super::up::Nodes;

const SAMPLED_ROW_COUNT: usize = 1000;

/// Learns a service from its live traffic and its database, and drafts the policy.
///
/// It samples the tees of this host's agents, which must not be running, and runs the configured
/// gateways and recorders that are not running yet. It adds the session key, the origins and the key
/// of JSON Web Tokens to the configuration, unless they are set. A policy that already has rules is
/// left alone, and the draft is written beside it. No personal value is stored or printed.
///
/// If replay.control is set, it then replays some of the sampled requests against the control, and keeps
/// the labels that those need. It never keeps free text, a credential or a field below a personal one.
///
/// Ctrl-C ends the sample early, and another one ends the trial. The exit status is 1 if the draft needs an edit.
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  shadowtee setup\n  shadowtee setup --duration 10m --sample-size 20000"
)]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigOption,
    /// The longest time to sample. A route that gets no request meanwhile is not in the draft.
    #[arg(long, default_value = "2m", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// The most exchanges to sample.
    #[arg(long, value_name = "COUNT", default_value_t = 5000)]
    sample_size: usize,
    /// Does not try the draft on the control.
    #[arg(long)]
    no_trial: bool,
    /// The longest time for the trial. After it, the draft is written without repairs.
    #[arg(long, default_value = "15m", value_parser = humantime::parse_duration)]
    trial_timeout: Duration,
    /// Also keeps the needed fields whose names are not known to be safe. Without it, they are the first
    /// decisions of the draft.
    #[arg(long)]
    keep_unknown: bool,
}

// The proxies' lives are tied to the main thread, which spawns them. A snapshot needs the other threads.
#[tokio::main(worker_threads = 2)]
pub async fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let config = arguments.config.load()?;
    check_user(&config.cluster.data_directory)?;
    shadowtee_agent::harden_process(config.capture.allow_swap)?;
    // A wrong `source_url` must not cost a whole sample.
    read_database(&config, 0).await?;
    let (mut nodes, sample) = start_sampling(&config, &arguments)?;
    // Production may depend on the proxies, so they also run during the trial.
    let task = async { write_draft(&config, &arguments, sample.await?).await };
    let result = nodes.watch_during(Box::pin(task)).await;
    nodes.stop().await;
    result
}

async fn read_database(
    config: &Config,
    row_count: usize,
) -> anyhow::Result<Option<DatabaseSample>> {
    let Some(database) = &config.database else { return Ok(None) };
    Ok(Some(DatabaseSample::read(database, row_count).await?))
}

async fn write_draft(
    config: &Config,
    arguments: &Arguments,
    captures: Vec<RawCapture>,
) -> anyhow::Result<ExitCode> {
    let config_path = &arguments.config.config;
    let (samples, ended_at) =
        (Vec::from_iter(captures.iter().map(Sample::from)), SystemTime::now());
    print_diagnostic!("Drafting the policy from {} exchanges", samples.len());
    // The sampled requests have written their rows by now.
    let database = read_database(config, SAMPLED_ROW_COUNT).await?;
    let mut draft = draft_policy(&samples, database.as_ref(), &list_variables(config)).await?;

    let mut document = read_document(config_path)?;
    let notes = complete_config(config, &samples, database.as_ref(), &mut document);
    write_file(config_path, &document.to_string())?;
    print_status!("In {}:", config_path.display());
    notes.iter().for_each(|note| print_status!("  {note}"));

    let mut is_usable = true;
    if config.replay.control.is_some() && !arguments.no_trial {
        let result = run_trial(arguments, (captures, ended_at), &mut draft).await;
        print_status!("In the trial:");
        match result {
            Ok(report) => {
                report.notes.iter().for_each(|note| print_status!("  {note}"));
                is_usable = report.is_usable;
            }
            Err(error) => print_status!("  The draft is untried: {error:#}"),
        }
    }

    let text = draft.render();
    let policy = Policy::parse(&text)?;
    let mut path = config.masking.policy_file.clone();
    if path.exists() && !read_document(&path).is_ok_and(|document| document.is_empty()) {
        path = get_proposal_path(&path);
    }
    write_file(&path, &text)?;
    let [inbound_count, outbound_count] = [Direction::Inbound, Direction::Outbound]
        .map(|direction| policy.list_routes(direction).count());
    print_status!(
        "In {}:\n  {inbound_count} inbound and {outbound_count} outbound routes, and {} decisions",
        path.display(),
        draft.count_decisions()
    );
    let findings = check_policy(&policy, &samples, database.as_ref()).await?;
    let errors = Vec::from_iter(findings.iter().filter(|finding| finding.kind.is_error()));
    errors.iter().for_each(|finding| print_status!("  Needs an edit: {}", finding.message));
    if is_usable {
        print_status!(
            "Next: review the decisions at the top of the draft, then use `shadowtee up`."
        );
    } else {
        print_status!(
            "The draft is not ready: most tried requests do not get production's status, and a run would \
             have few verdicts.\nNext: find out why the control refuses the first that fails. Start with the \
             masked decisions at the top of the draft."
        );
    }
    Ok(if errors.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Runs [`trial::repair_draft`] with the completed configuration, until a timeout or Ctrl-C.
async fn run_trial(
    arguments: &Arguments,
    sample: (Vec<RawCapture>, SystemTime),
    draft: &mut PolicyDraft,
) -> anyhow::Result<trial::TrialReport> {
    let (config, config_path) =
        (arguments.config.load()?, std::path::absolute(&arguments.config.config)?);
    let repair =
        trial::repair_draft((&config, &config_path), sample, draft, arguments.keep_unknown);
    // A variant's snapshot has unmasked values, so a closed terminal must also remove it.
    let mut hangup = signal(SignalKind::hangup())?;
    tokio::select! {
        _ = hangup.recv() => bail!("interrupted"),
        result = tokio::time::timeout(arguments.trial_timeout, Box::pin(repair)) => {
            result.context("the trial exceeded --trial-timeout")?
        }
        () = listen_for_shutdown()? => bail!("interrupted"),
    }
}

/// Starts the proxies that are not running. Also returns the future that samples the tees.
fn start_sampling(
    config: &Config,
    arguments: &Arguments,
) -> anyhow::Result<(Nodes, impl Future<Output = anyhow::Result<Vec<RawCapture>>>)> {
    ensure!(!config.agents.is_empty(), "the configuration has no [agent.NAME] section");
    let shutdown = listen_for_shutdown()?;
    let sockets = config.agents.keys().map(|name| config.get_agent_socket(name));
    let mut samplers =
        sockets.map(|socket| bind_sampler(&socket, config)).collect::<Result<Vec<_>, _>>()?;
    let recorders = config.recorders.iter().map(|(name, node)| ("recorder", name, node.listen));
    let gateways = config.gateways.iter().map(|(name, node)| ("gateway", name, node.listen));
    let stopped_proxies = (recorders.chain(gateways))
        .filter(|(.., address)| TcpListener::bind(address).is_ok())
        .inspect(|(role, name, address)| print_diagnostic!("Starting {role} {name} on {address}"))
        .map(|(role, name, _)| (role, name.as_str()));
    let config_path = std::path::absolute(&arguments.config.config)?;
    let nodes = Nodes::spawn(config, &config_path, stopped_proxies)?;
    print_diagnostic!(
        "Send traffic now. The sample ends after {}, or with Ctrl-C.",
        humantime::format_duration(arguments.duration)
    );
    let Arguments { duration, sample_size, .. } = *arguments;
    Ok((nodes, async move { record_samples(&mut samplers, duration, sample_size, shutdown).await }))
}

/// Returns where a proposed version of the file at `path` is written.
pub fn get_proposal_path(path: &Path) -> PathBuf {
    path.with_extension("proposed.toml")
}

pub fn read_document(path: &Path) -> anyhow::Result<toml_edit::DocumentMut> {
    let text =
        std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    text.parse().map_err(|error: toml_edit::TomlError| {
        ConfigError::from_toml_error(path, &text, error.span(), error.message()).into()
    })
}

/// Writes the proposed version of the file at `path`, with that file's mode: it can hold a password.
pub fn write_proposal(path: &Path, text: &str) -> anyhow::Result<()> {
    let proposal_path = get_proposal_path(path);
    let write = || {
        let mut file = File::create(&proposal_path)?;
        file.set_permissions(path.metadata()?.permissions())?;
        file.write_all(text.as_bytes())
    };
    write().with_context(|| format!("cannot write {}", proposal_path.display()))
}

/// Replaces the file atomically. An existing one keeps its mode, its owner and the links to its path.
fn write_file(path: &Path, text: &str) -> anyhow::Result<()> {
    let write = || {
        File::options().append(true).create(true).open(path)?;
        let (target_path, metadata) = (path.canonicalize()?, path.metadata()?);
        let mut file = NamedTempFile::new_in(target_path.parent().unwrap_or(&target_path))?;
        // Only root may do this for another user's file.
        let _ = fchown(&file, Some(metadata.uid()), Some(metadata.gid()));
        file.as_file().set_permissions(metadata.permissions())?;
        file.write_all(text.as_bytes())?;
        file.as_file().sync_all()?;
        anyhow::Ok(file.persist(target_path)?)
    };
    write().map(drop).with_context(|| format!("cannot write {}", path.display()))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn a_file_is_replaced_and_never_truncated() {
        let directory = tempfile::tempdir().unwrap();
        let [path, link_path] = ["shadowtee.toml", "link.toml"].map(|it| directory.path().join(it));
        write_file(&path, "old").unwrap();
        std::fs::set_permissions(&path, PermissionsExt::from_mode(0o640)).unwrap();
        std::os::unix::fs::symlink(&path, &link_path).unwrap();
        let original = File::open(&path).unwrap();
        write_file(&link_path, "new").unwrap();
        assert_eq!(std::io::read_to_string(original).unwrap(), "old");
        assert_eq!(std::fs::read_to_string(&path).unwrap(), "new");
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o640);
    }

    #[test]
    fn a_proposal_has_the_mode_of_its_original() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("shadowtee.toml");
        File::create(&path).unwrap().set_permissions(PermissionsExt::from_mode(0o640)).unwrap();
        write_proposal(&path, "").unwrap();
        assert_eq!(
            get_proposal_path(&path).metadata().unwrap().permissions().mode() & 0o777,
            0o640
        );
    }
}
