//! `shadowtee report`

use std::io::{BufWriter, ErrorKind, Write};
use std::process::ExitCode;
use std::time::Duration;

use shadowtee_capture::{RunId, ShardId};
use shadowtee_log::{LogClient, VerdictPageToken};
use shadowtee_logging::print_diagnostic;
use shadowtee_report::{Report, VerdictLine};
use shadowtee_verdict::Verdict;

use super::json_lines::{LineBuffer, LineWriter, split_batches};
use super::options::{Admin, ConfigOption};

/// A loaded leader can need far more than the default timeout for a page, and an export cannot be resumed.
const EXPORT_READ_TIMEOUT: Duration = Duration::from_mins(2);

/// Shows what a run found: ledger, verdicts, differences by first cause, refusals and coverage.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  shadowtee report
  shadowtee report --run 3 --check --format junit > shadowtee.xml
  shadowtee report --run 4 --baseline 3
  shadowtee report --format html > sign-off.html
  shadowtee report --format jsonl | jq 'select(.verdict == \"mismatch\")'
  shadowtee report --calibration")]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigOption,
    /// The run. Default: the newest.
    #[arg(long, value_name = "NUMBER")]
    run: Option<RunId>,
    /// Also shows what went away and what is new since this run. Default: the run of `--mismatches-of`.
    #[arg(long, value_name = "NUMBER")]
    baseline: Option<RunId>,
    /// The format of the output.
    #[arg(long, value_enum, default_value = "text")]
    format: Format,
    /// The same as `--format json`.
    #[arg(long, conflicts_with = "format")]
    json: bool,
    /// Exit with 1 on a run that is in progress, an unaccepted mismatch or refusal, an uncompared effect without a waiver, a
    /// concurrency regression, or too little coverage. `[compare.gate]` and `accept` rules are read from the configuration as it is now.
    #[arg(long)]
    check: bool,
    /// Show the fields that spoil verdicts, and the change that would fix each.
    #[arg(long, conflicts_with_all = ["format", "json"])]
    calibration: bool,
    /// With `--format jsonl`, writes only the requests of this route, such as "POST /carts".
    #[arg(long, value_name = "ROUTE")]
    route: Option<String>,
    /// With `--format jsonl`, omits each request's target and headers, and so reads no capture.
    #[arg(long)]
    verdicts_only: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    /// A summary for a terminal.
    Text,
    /// The whole report as one object.
    Json,
    /// One object for each compared request, with its masked headers.
    Jsonl,
    /// The release gate as JUnit XML.
    Junit,
    /// The sign-off report as one file.
    Html,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    anyhow::ensure!(
        matches!(arguments.format, Format::Jsonl)
            || arguments.route.is_none() && !arguments.verdicts_only,
        "--route and --verdicts-only need --format jsonl"
    );
    let Admin { config, controller, log, .. } = Admin::connect(&arguments.config)?;
    let mut report = Report::new(&controller.get_report(arguments.run).await?, &config.compare);
    let mut baseline = arguments.baseline;
    if let (None, Some(id)) = (baseline, report.run.mismatches_of) {
        baseline = controller.list_runs().await?.iter().map(|run| run.id).find(|&it| it == id);
    }
    if let Some(id) = baseline {
        report.compare_with(&Report::new(&controller.get_report(Some(id)).await?, &config.compare));
    }

    // A reader that closes the pipe early, such as `head`, does not change the gate's result.
    if let Err(error) = write_report(&arguments, &report, &log).await
        && error
            .downcast_ref::<std::io::Error>()
            .is_none_or(|error| error.kind() != ErrorKind::BrokenPipe)
    {
        return Err(error);
    }
    Ok(if arguments.check && !report.gate.passed { ExitCode::FAILURE } else { ExitCode::SUCCESS })
}

async fn write_report(
    arguments: &Arguments,
    report: &Report,
    log: &LogClient,
) -> anyhow::Result<()> {
    let mut output = BufWriter::new(std::io::stdout());
    let format = if arguments.json { Format::Json } else { arguments.format };
    let document = match format {
        Format::Text if arguments.calibration => shadowtee_report::render_calibration(report),
        Format::Text => shadowtee_report::render_text(report),
        Format::Json => serde_json::to_string_pretty(report)? + "\n",
        Format::Junit => shadowtee_report::render_junit(report),
        Format::Html => shadowtee_report::render_html(report),
        Format::Jsonl => {
            let log = &log.with_timeout(EXPORT_READ_TIMEOUT);
            write_verdicts(arguments, log, report.run.id).await.map(|()| String::new())?
        }
    };
    output.write_all(document.as_bytes())?;
    match format {
        _ if !arguments.check => {}
        Format::Text => write!(output, "\n{}", shadowtee_report::render_gate(report))?,
        _ => print_diagnostic!("{}", shadowtee_report::render_gate(report).trim_end()),
    }
    Ok(output.flush()?)
}

async fn write_verdicts(arguments: &Arguments, log: &LogClient, run: RunId) -> anyhow::Result<()> {
    let mut writer = LineWriter::default();
    let mut next_page = Some(VerdictPageToken::default());
    while let Some(token) = next_page {
        let mut page = log.read_verdicts(run, token).await?;
        next_page = page.next_page;
        if let Some(route) = &arguments.route {
            page.verdicts.retain(|verdict| verdict.route == *route);
        }
        if arguments.verdicts_only {
            write_bare_verdicts(page.verdicts, &mut writer).await?;
        } else {
            write_joined_verdicts(log, token.shard(), page.verdicts, &mut writer).await?;
        }
    }
    writer.finish().await
}

async fn write_bare_verdicts(
    mut verdicts: Vec<Verdict>,
    writer: &mut LineWriter,
) -> anyhow::Result<()> {
    writer
        .write_batch(move |lines| {
            verdicts.sort_by_key(|verdict| (verdict.timestamp, verdict.capture_id));
            verdicts
                .iter()
                .try_for_each(|verdict| lines.push_line(&VerdictLine::new(verdict, None)))
        })
        .await
}

/// Writes each of `verdicts` with its request from the log.
async fn write_joined_verdicts(
    log: &LogClient,
    shard: ShardId,
    verdicts: Vec<Verdict>,
    writer: &mut LineWriter,
) -> anyhow::Result<()> {
    let mut join = log.join_verdicts(shard, verdicts);
    while let Some(pairs) = join.read_pairs().await? {
        for batch in split_batches(pairs, |pair| &pair.1) {
            let mut decoder = log.create_decoder()?;
            let format = move |lines: &mut LineBuffer| {
                batch.iter().try_for_each(|(verdict, record)| {
                    let request = decoder.decode(record)?.exchange.request;
                    lines.push_line(&VerdictLine::new(verdict, Some(&request)))
                })
            };
            writer.write_batch(format).await?;
        }
    }
    write_bare_verdicts(join.into_purged(), writer).await
}
