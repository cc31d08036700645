//! `shadowtee replay`

use std::io::Write;
use std::process::ExitCode;

use anyhow::{bail, ensure};
use serde_json::json;
use shadowtee_capture::{RunId, SessionId};
use shadowtee_cluster::ControllerClient;
use shadowtee_logging::print_diagnostic;
use shadowtee_replay::{RequestResult, SessionReplay, SessionSelector, replay_session};
use shadowtee_report::render_comparison;
use shadowtee_rpc::{Role, Transport};
use shadowtee_verdict::VerdictKind;

use super::options::ConfigOption;
use super::output::print_json;
use super::run::find_service;
use super::shutdown::listen_for_shutdown;

/// Replays one session on this machine, and shows what each side did for each request.
///
/// It needs the masking key, and changes no run. The services' scrubbed output goes to standard
/// error. Exits with 1 unless every request matches.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  shadowtee replay --session 5f0c6e1d2b7a4c3e8f9d0a1b2c3d4e5f
  shadowtee replay --session-key 4711 --run 2 --candidate v2-fixed")]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigOption,
    /// The session's ID, as a report shows it.
    #[arg(long, value_name = "ID", required_unless_present = "session_key")]
    session: Option<SessionId>,
    /// The session's cookie, header or claim value, as production received it.
    #[arg(long, value_name = "VALUE", conflicts_with = "session")]
    session_key: Option<String>,
    /// The run whose time range, services and settings are used. Default: the newest.
    #[arg(long, value_name = "RUN")]
    run: Option<RunId>,
    /// Uses this [service.NAME] and the [compare] rules of the configuration file instead.
    #[arg(long, value_name = "NAME")]
    candidate: Option<String>,
    /// Prints one JSON object for each request.
    #[arg(long)]
    json: bool,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let config = arguments.config.load()?;
    let transport = Transport::new(Role::Admin, config.cluster.credentials_directory.as_deref())?;
    let controller = ControllerClient::new(&config, &transport);
    let mut run = controller.get_run(arguments.run).await?;
    if let Some(name) = &arguments.candidate {
        run.spec.candidate = find_service(&config, name)?;
        run.spec.compare = config.compare.clone();
    }
    let run_id = run.id;
    let parent_directory = config.cluster.data_directory.join("replay");
    std::fs::create_dir_all(&parent_directory)?;
    let directory =
        tempfile::TempDir::with_prefix_in(super::calibrate::OVERLAY_PREFIX, parent_directory)?;
    let replay = SessionReplay {
        run,
        generations: controller.list_generations().await?,
        session: match arguments.session_key {
            Some(key) => SessionSelector::Key(key),
            None => SessionSelector::Id(arguments.session.unwrap_or_default()),
        },
        directory: directory.path().into(),
    };
    let config_path = std::path::absolute(&arguments.config.config)?;
    let results = tokio::select! {
        results = replay_session(&config, &config_path, &transport, replay) => results?,
        () = listen_for_shutdown()? => bail!("interrupted"),
    };
    ensure!(!results.is_empty(), "run {run_id} has no saved request of this session");
    print_service_output(directory.path(), "debug");
    for result in &results {
        print_result(result, arguments.json)?;
    }
    let is_match = |result: &RequestResult| {
        result.as_ref().is_ok_and(|comparison| comparison.verdict.kind == VerdictKind::Match)
    };
    Ok(if results.iter().all(is_match) { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Prints the logs that the replay called `name` has written in `directory`.
pub fn print_service_output(directory: &std::path::Path, name: &str) {
    for side in ["candidate", "control"] {
        let path = directory.join(format!("logs/{name}-{side}.log"));
        for line in std::fs::read_to_string(path).unwrap_or_default().lines() {
            print_diagnostic!("{side}: {line}");
        }
    }
}

fn print_result(result: &RequestResult, is_json: bool) -> anyhow::Result<()> {
    let text = match result {
        Ok(comparison) if is_json => {
            return print_json(
                &json!({ "verdict": comparison.verdict, "evidence": comparison.evidence }),
            );
        }
        Err((id, reason)) if is_json => {
            return print_json(&json!({ "capture_id": id, "dropped": reason }));
        }
        Ok(comparison) => render_comparison(comparison),
        Err((id, reason)) => format!("capture {id} was dropped: {}", reason.description()),
    };
    Ok(writeln!(std::io::stdout(), "{text}")?)
}
