//! `shadowtee doctor`

mod cluster;
mod host;

use std::io::Write;
use std::process::ExitCode;

use serde::Serialize;

pub use self::cluster::find_listening_address;
use super::options::ConfigOption;
use super::output::print_json;

/// Checks this host, the configuration and the running cluster, and gives the fix for each problem.
///
/// Exits with 1 if a check fails. Without a configuration file, it checks only the host.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  shadowtee doctor\n  shadowtee doctor --json")]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigOption,
    /// Prints the checks as JSON.
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
enum Outcome {
    Ok,
    /// Works, but not as well as it could.
    Warning,
    Failed,
    /// Could not be checked.
    Skipped,
}

#[derive(Serialize)]
struct Check {
    name: &'static str,
    outcome: Outcome,
    /// What was found, and the fix if it is a problem.
    detail: String,
}

impl Check {
    fn new(name: &'static str, outcome: Outcome, detail: impl Into<String>) -> Self {
        Self { name, outcome, detail: detail.into() }
    }

    fn from_result(name: &'static str, result: anyhow::Result<String>) -> Self {
        match result {
            Ok(detail) => Self::new(name, Outcome::Ok, detail),
            Err(error) => Self::new(name, Outcome::Failed, format!("{error:#}")),
        }
    }
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let checks = run_checks(&arguments.config).await;
    if arguments.json {
        print_json(&checks)?;
    } else {
        for Check { name, outcome, detail } in &checks {
            let label = match outcome {
                Outcome::Ok => "ok",
                Outcome::Warning => "warning",
                Outcome::Failed => "FAILED",
                Outcome::Skipped => "skipped",
            };
            writeln!(
                std::io::stdout(),
                "{label:<8} {name:<14} {}",
                detail.trim_end().replace('\n', &format!("\n{:24}", ""))
            )?;
        }
    }
    let has_failure = checks.iter().any(|check| check.outcome == Outcome::Failed);
    Ok(if has_failure { ExitCode::FAILURE } else { ExitCode::SUCCESS })
}

async fn run_checks(option: &ConfigOption) -> Vec<Check> {
    let mut checks =
        vec![Check::from_result("sandbox", host::check_sandbox().await), host::check_cgroups()];
    let path = option.config.display();
    let config = option.load();
    let is_clock_virtual = config.as_ref().map_or(true, |config| config.replay.virtual_clock);
    checks.push(Check::from_result(
        "virtual clock",
        host::check_virtual_clock(is_clock_virtual).await,
    ));
    checks.extend(is_clock_virtual.then(host::check_virtual_timers));
    let config = match config {
        Ok(config) => config,
        Err(error) => {
            checks.push(if option.config.exists() {
                Check::from_result("configuration", Err(error.into()))
            } else {
                Check::new(
                    "configuration",
                    Outcome::Skipped,
                    format!("{path} does not exist: use `shadowtee init`"),
                )
            });
            return checks;
        }
    };
    checks.push(Check::new("configuration", Outcome::Ok, path.to_string()));
    checks.extend(host::check_setup(&config).await);
    checks.extend(cluster::check_cluster(option).await);
    checks
}
