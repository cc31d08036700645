//! `shadowtee policy`

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, ensure};
use serde_json::json;
use shadowtee_audit::{
    DatabaseSample, Sample, check_policy, list_variables, read_har, read_openapi, suggest_policy,
};
use shadowtee_masking::{Direction, Policy};

use super::options::ConfigOption;
use super::output::print_json;
use super::sampling::{bind_sampler, record_samples};

/// Drafts and checks the masking policy. No personal value is stored or printed.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    config: ConfigOption,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Writes a commented draft of a policy to stdout.
    #[command(after_help = "Examples:
  shadowtee policy suggest --openapi api.yaml --database > policy.toml
  shadowtee policy suggest --har browser.har --outbound-har providers.har > policy.toml
  shadowtee policy suggest --live-socket /run/shadowtee/sample.sock --duration 1m > policy.toml")]
    Suggest(Sources),
    /// Finds kept personal data, violated constraints, broken joins, undeclared routes and rules
    /// that never match.
    ///
    /// The exit status is 1 if it finds any. Without a source, it checks the syntax and the
    /// names under `keep`.
    #[command(after_help = "Examples:
  shadowtee policy check --database --har browser.har
  shadowtee policy check --policy draft.toml --openapi api.yaml --json")]
    Check {
        /// The policy. Default: masking.policy_file of the configuration.
        #[arg(long, value_name = "FILE")]
        policy: Option<PathBuf>,
        #[command(flatten)]
        sources: Sources,
        /// Prints the findings as JSON.
        #[arg(long)]
        json: bool,
    },
}

#[derive(clap::Args)]
struct Sources {
    /// Reads the schema and the first rows of each table at database.source_url.
    #[arg(long)]
    database: bool,
    /// The service's OpenAPI description, in JSON or YAML. May be repeated.
    #[arg(long, value_name = "FILE")]
    openapi: Vec<PathBuf>,
    /// An HTTP Archive of requests to the service. May be repeated.
    #[arg(long, value_name = "FILE")]
    har: Vec<PathBuf>,
    /// An HTTP Archive of the service's own calls. May be repeated.
    #[arg(long, value_name = "FILE")]
    outbound_har: Vec<PathBuf>,
    /// Samples the tees that have this as their agent socket. No agent may be listening there.
    #[arg(long, value_name = "SOCKET")]
    live_socket: Option<PathBuf>,
    /// The longest time to sample live traffic.
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// The most rows per table, and the most live exchanges.
    #[arg(long, value_name = "COUNT", default_value_t = 1000)]
    sample_size: usize,
}

impl Sources {
    async fn read(
        &self,
        config: &ConfigOption,
    ) -> anyhow::Result<(Vec<Sample>, Option<DatabaseSample>)> {
        // The other sources are files, which are on disk already.
        let reads_production = self.database || self.live_socket.is_some();
        let has_config = reads_production && config.config.exists();
        let settings = if has_config { config.load()? } else { Default::default() };
        shadowtee_agent::harden_process(settings.capture.allow_swap || !reads_production)?;
        let mut samples = Vec::new();
        for path in &self.openapi {
            samples.extend(read_openapi(path)?);
        }
        for (paths, direction) in
            [(&self.har, Direction::Inbound), (&self.outbound_har, Direction::Outbound)]
        {
            for path in paths {
                samples.extend(read_har(path, direction)?);
            }
        }
        if let Some(socket) = &self.live_socket {
            let mut samplers = [bind_sampler(socket, &settings)?];
            let never = std::future::pending();
            let captures =
                record_samples(&mut samplers, self.duration, self.sample_size, never).await?;
            samples.extend(captures.iter().map(Sample::from));
        }
        if !self.database {
            return Ok((samples, None));
        }
        let database = config
            .load()?
            .database
            .context("--database needs a [database] section in the configuration")?;
        Ok((samples, Some(DatabaseSample::read(&database, self.sample_size).await?)))
    }
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    shadowtee_agent::lower_thread_priority(false)?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let config = &arguments.config;
    match arguments.command {
        Command::Suggest(sources) => {
            let (samples, database) = runtime.block_on(sources.read(config))?;
            let has_input = !samples.is_empty() || database.is_some();
            ensure!(
                has_input,
                "no samples: pass --database, --openapi, --har, --outbound-har or --live-socket"
            );
            let variables = config.load().map(|config| list_variables(&config)).unwrap_or_default();
            let draft =
                runtime.block_on(suggest_policy(&samples, database.as_ref(), &variables))?;
            write!(std::io::stdout(), "{draft}")?;
            Ok(ExitCode::SUCCESS)
        }
        Command::Check { policy, sources, json } => {
            let path = policy
                .map_or_else(|| config.load().map(|config| config.masking.policy_file), Ok)?;
            runtime.block_on(run_check(&Policy::load(&path)?, &sources, config, json))
        }
    }
}

async fn run_check(
    policy: &Policy,
    sources: &Sources,
    config: &ConfigOption,
    is_json: bool,
) -> anyhow::Result<ExitCode> {
    let (samples, database) = sources.read(config).await?;
    let findings = check_policy(policy, &samples, database.as_ref()).await?;
    let error_count = findings.iter().filter(|finding| finding.kind.is_error()).count();
    if is_json {
        print_json(&json!({ "error_count": error_count, "findings": findings }))?;
    } else {
        let mut output = std::io::stdout();
        for finding in &findings {
            let severity = finding.kind.get_severity();
            writeln!(
                output,
                "{severity} ({}): {}",
                json!(finding.kind).as_str().unwrap_or_default(),
                finding.message
            )?;
        }
        let database = if database.is_some() { "the database" } else { "no database" };
        writeln!(
            output,
            "Checked against {} exchanges and {database}. Errors: {error_count}.",
            samples.len()
        )?;
    }
    Ok(if error_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
