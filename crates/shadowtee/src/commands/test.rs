//! `shadowtee test`

use std::collections::BTreeMap;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, bail};
use shadowtee_cluster::{Pace, ReportLedger, RunReport, RunSpec};
use shadowtee_config::Config;
use shadowtee_replay::{RequestOutcome, TestFile, TestResults, replay_test_file};
use shadowtee_report::{Check, GateStatus, Report, render_comparison, render_gate, render_junit};
use shadowtee_verdict::VerdictKind;

use super::options::ConfigOption;
use super::output::print_json;
use super::run::find_service;
use super::shutdown::listen_for_shutdown;

/// The output shows what each side did for this many failed requests.
const MAX_SHOWN_REQUEST_COUNT: usize = 3;
/// The name of the check that fails for an inconclusive request.
const VERDICT_CHECK_NAME: &str = "conclusive verdicts";

/// Replays a file from `shadowtee export` against a local build. It needs no cluster and no masking key.
///
/// The services, [database], [egress], [replay] and [compare] come from the configuration file. It
/// exits with 1 on whatever fails `report --check` other than coverage, and on an inconclusive request
/// that the control reproduced when the file was exported.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  shadowtee test double-charge.shadowtee
  shadowtee test checkout.shadowtee --candidate pull-request --control main --junit shadowtee.xml")]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigOption,
    /// The exported file.
    #[arg(value_name = "FILE")]
    file: PathBuf,
    /// The [service.NAME] under test. Default: replay.candidate.
    #[arg(long, value_name = "NAME")]
    candidate: Option<String>,
    /// The [service.NAME] that behaves as production did. Default: replay.control.
    #[arg(long, value_name = "NAME")]
    control: Option<String>,
    /// Also writes the result to this file as JUnit XML.
    #[arg(long, value_name = "FILE")]
    junit: Option<PathBuf>,
    /// Prints the result as `report --json` does.
    #[arg(long)]
    json: bool,
    /// Prints the services' output to standard error.
    #[arg(long)]
    show_output: bool,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let file = TestFile::read(&arguments.file)?;
    let config = arguments.config.load()?;
    let spec = build_spec(&config, &arguments)?;
    let directory = tempfile::TempDir::with_prefix("shadowtee-test-")?;
    let node = (&config, &*std::path::absolute(&arguments.config.config)?);
    let results = tokio::select! {
        results = Box::pin(replay_test_file(node, &file, spec, directory.path())) => results,
        () = listen_for_shutdown()? => bail!("interrupted"),
    };
    if arguments.show_output {
        super::replay::print_service_output(directory.path(), "test");
    }
    let results = results?;
    let report = build_report(&results);
    if let Some(path) = &arguments.junit {
        let result = std::fs::write(path, render_junit(&report));
        result.with_context(|| format!("cannot write {}", path.display()))?;
    }
    match arguments.json {
        true => print_json(&report)?,
        false => print_text(&arguments.file, &results, &report)?,
    }
    Ok(if report.gate.passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn build_spec(config: &Config, arguments: &Arguments) -> anyhow::Result<RunSpec> {
    let find_side = |side: &str, option: &Option<String>, default: &Option<String>| {
        let name = option.as_ref().or(default.as_ref());
        let name = name
            .with_context(|| format!("no {side} is named: set replay.{side} or pass --{side}"))?;
        find_service(config, name)
    };
    Ok(RunSpec {
        candidate: find_side("candidate", &arguments.candidate, &config.replay.candidate)?,
        control: Some(find_side("control", &arguments.control, &config.replay.control)?),
        pace: Pace::Maximum,
        mismatches_of: None,
        range_of: None,
        replay: config.replay.clone(),
        egress: config.egress.clone(),
        database: config.database.clone(),
        compare: config.compare.clone(),
    })
}

/// Returns why `outcome` has no conclusive verdict, unless that was expected at the export.
fn describe_missing_verdict(outcome: &RequestOutcome, results: &TestResults) -> Option<String> {
    match &outcome.result {
        _ if outcome.lacks_rows => Some(format!(
            "the file lacks the rows of {}, which a side may have read; export it again with --table or --all-tables",
            Vec::from_iter(results.missing_tables.iter().cloned()).join(", ")
        )),
        _ if !outcome.is_verifiable => None,
        Err(reason) => Some(reason.description().into()),
        Ok(comparison) => match comparison.verdict.kind {
            VerdictKind::Inconclusive(reason) => Some(format!(
                "{reason} on {}, which the control reproduced at the export",
                comparison.verdict.route
            )),
            _ => None,
        },
    }
}

/// Evaluates the release gate, with a check of each request's verdict instead of those of coverage.
fn build_report(results: &TestResults) -> Report {
    let TestResults { run, summary, outcomes, .. } = results;
    let mut compare = run.spec.compare.clone();
    (compare.gate.min_comparisons_per_route, compare.gate.min_conclusive_ratio) = (0, 0.0);
    let (count, end) = (summary.verdicts.total(), run.end.unwrap_or_default());
    let run_report = RunReport {
        run: run.clone(),
        created_at: end,
        replayed_until: end,
        ledger: ReportLedger { copied: count, saved: count, compared: count, ..Default::default() },
        masking_drops: BTreeMap::new(),
        dropped_call_count: 0,
        summary: summary.clone(),
        unclassified_fields: Vec::new(),
        problems: Vec::new(),
        progress: None,
    };
    let mut report = Report::new(&run_report, &compare);

    let mut counts = BTreeMap::<String, usize>::new();
    for cause in outcomes.iter().filter_map(|outcome| describe_missing_verdict(outcome, results)) {
        *counts.entry(cause).or_default() += 1;
    }
    let failures =
        counts.iter().map(|(cause, count)| format!("{count} requests are inconclusive: {cause}"));
    let check = Check::new(VERDICT_CHECK_NAME, failures);
    let gate = &mut report.gate;
    for route in report.routes.iter().filter(|route| route.verdicts.conclusive() == 0) {
        let checks = gate.checks.iter_mut().filter(|check| check.name == route.route);
        checks.for_each(|check| check.is_skipped = check.failures.is_empty());
    }
    gate.reasons.extend(check.failures.iter().cloned());
    if !check.failures.is_empty() {
        (gate.passed, gate.status) = (false, GateStatus::Failed);
    }
    gate.checks.insert(0, check);
    report
}

fn print_text(path: &Path, results: &TestResults, report: &Report) -> anyhow::Result<()> {
    let failures =
        results.outcomes.iter().filter(|outcome| !outcome.lacks_rows).filter_map(|outcome| {
            let comparison = outcome.result.as_ref().ok()?;
            let is_mismatch = comparison.verdict.kind == VerdictKind::Mismatch;
            (is_mismatch || describe_missing_verdict(outcome, results).is_some())
                .then_some(comparison)
        });
    let mut output = std::io::stdout();
    for comparison in failures.take(MAX_SHOWN_REQUEST_COUNT) {
        writeln!(output, "{}", render_comparison(comparison))?;
    }
    let counts = report.verdicts;
    writeln!(
        output,
        "{}: {} match, {} mismatch, {} inconclusive\n",
        path.display(),
        counts.matches,
        counts.mismatches,
        counts.inconclusive
    )?;
    Ok(write!(output, "{}", render_gate(report))?)
}
