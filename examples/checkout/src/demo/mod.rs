//! The demo: shadows checkout v2 with a whole cluster on one machine, then checks the promises.

pub mod baseline;
mod checks;
mod environment;
mod process;
mod production;
mod report;
mod shadow;

use std::process::ExitCode;
use std::time::Duration;

use serde_json::{Value, json};

use self::checks::Check;
use self::environment::{Environment, EnvironmentOptions};
use self::process::{read_json_lines, read_output};
use self::report::{Report, Verdicts};
use crate::regression::Regression;
use crate::traffic::RequestRecord;

const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);
const INTERRUPTED_STATUS: u8 = 130;

/// Shadows an example checkout with a whole cluster on this machine, prints the report, and checks
/// the promises from the outside. Exits 0 if they held.
#[derive(clap::Args)]
pub struct Arguments {
    /// How long the traffic lasts.
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Prints the report and the checks as one JSON object.
    #[arg(long)]
    json: bool,
    /// Requests per second.
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// The seed of the traffic.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Keeps the cluster running after the report, until Ctrl-C.
    #[arg(long)]
    keep_running: bool,
    #[command(flatten)]
    environment: EnvironmentOptions,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let mut exit_code = ExitCode::from(INTERRUPTED_STATUS);
    Environment::run(&arguments.environment, async |environment, cluster| {
        let run = cluster.run.to_string();
        let requests = send_traffic(environment, &arguments, &run).await?;
        let checks = check_promises(environment, &requests, &run).await?;
        print_results(environment, &run, &checks, arguments.json).await?;
        exit_code = ExitCode::from(u8::from(checks.iter().any(|check| !check.passed)));
        if arguments.keep_running {
            let directory = environment.shadow.directory.display();
            eprintln!("\nThe cluster runs until Ctrl-C.");
            eprintln!("  Web UI:   {}", environment.ports.get_url("ui"));
            eprintln!("  Token:    {directory}/credentials/ui-admin.token");
            eprintln!("  Metrics:  {}/metrics", environment.ports.get_url("metrics"));
            eprintln!("  Commands: export SHADOWTEE_CONFIG={directory}/shadowtee.toml");
            std::future::pending::<()>().await;
        }
        Ok(())
    })
    .await?;
    Ok(exit_code)
}

/// Sends the traffic, waits until the live `run` has settled all of it, and returns the ground truth.
async fn send_traffic(
    environment: &mut Environment,
    arguments: &Arguments,
    run: &str,
) -> anyhow::Result<Vec<RequestRecord>> {
    let Arguments { duration, rate, seed, .. } = *arguments;
    eprintln!(
        "Sending {rate} requests/s for {}; checkout v2 runs in the shadow",
        humantime::format_duration(duration)
    );
    let journal_path = environment.production.directory.join("traffic.jsonl");
    let urls = environment.get_gateway_urls();
    let mut command = environment.build_traffic_command(&urls, rate, duration, seed)?;
    let traffic = async {
        read_output(command.arg("--journal").arg(&journal_path)).await?;
        environment.shadow.read_output(&["run", "stop", run, "--wait"]).await
    };
    tokio::select! {
        result = traffic => result?,
        result = print_progress(environment, run) => result?,
    };
    read_json_lines(&journal_path)
}

async fn print_progress(environment: &Environment, run: &str) -> anyhow::Result<String> {
    loop {
        tokio::time::sleep(PROGRESS_INTERVAL).await;
        let Report { ledger } = environment.shadow.read_json(&["report", "--run", run]).await?;
        eprintln!(
            "  copied {:>7}   saved {:>7}   compared {:>7}   dropped {:>5}",
            ledger.copied,
            ledger.saved,
            ledger.compared,
            ledger.dropped_count()
        );
    }
}

async fn check_promises(
    environment: &Environment,
    requests: &[RequestRecord],
    run: &str,
) -> anyhow::Result<Vec<Check>> {
    let Environment { shadow, production, .. } = environment;
    eprintln!("Replaying the same captures against the fixed v2");
    let fixed_run = shadow.replay_run(run, "v2-fixed").await?;

    eprintln!("Checking the promises");
    let Report { ledger } = shadow.read_json(&["report", "--run", run]).await?;
    let verdicts = read_verdicts(environment, run).await?;
    let fixed_verdicts = read_verdicts(environment, &fixed_run).await?;
    Ok(vec![
        checks::check_user_requests(requests),
        checks::check_provider_journals(production, requests)?,
        checks::check_production_tables(production, requests).await?,
        checks::check_masking(environment).await?,
        checks::check_read_your_writes(requests, &fixed_verdicts),
        checks::check_ledger(requests, &ledger, &verdicts),
        checks::check_verdicts("v2 verdicts", requests, &verdicts, &Regression::ALL),
        checks::check_verdicts("fixed v2", requests, &fixed_verdicts, &[]),
    ])
}

async fn read_verdicts(environment: &Environment, run: &str) -> anyhow::Result<Verdicts> {
    report::parse_verdicts(
        &environment.shadow.read_output(&["report", "--run", run, "--format", "jsonl"]).await?,
    )
}

async fn print_results(
    environment: &Environment,
    run: &str,
    checks: &[Check],
    is_json: bool,
) -> anyhow::Result<()> {
    let arguments = ["report", "--run", run];
    if is_json {
        let mut report: Value = environment.shadow.read_json(&arguments).await?;
        report["checks"] = json!(checks);
        println!("{report}");
        return Ok(());
    }
    println!("\n{}\nChecks from the outside", environment.shadow.read_output(&arguments).await?);
    for check in checks {
        println!(
            "  {:<6} {:<13} {}",
            if check.passed { "ok" } else { "FAILED" },
            check.name,
            check.detail
        );
    }
    Ok(())
}
