//! `shadowtee report`

use std::collections::BTreeMap;
use std::io::{BufWriter, ErrorKind, Write};
use std::process::ExitCode;
use std::time::Duration;

use shadowtee_capture::{RunId, SlotRange};
use shadowtee_log::{LogClient, TimeRange, VerdictPageToken};
use shadowtee_logging::print_diagnostic;
use shadowtee_report::{Report, VerdictLine};
use shadowtee_verdict::Verdict;

use super::json_lines::{LineBuffer, LineWriter, split_batches};
use super::options::{Admin, ConfigOption};

/// Verdicts further apart than this are joined with their captures by separate reads.
const MAX_JOIN_GAP: Duration = Duration::from_secs(5);

/// Shows what a run found: ledger, verdicts, differences by first cause, refusals and coverage.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  shadowtee report
  shadowtee report --run 3 --check --format junit > shadowtee.xml
  shadowtee report --format html > sign-off.html
  shadowtee report --format jsonl | jq 'select(.verdict == \"mismatch\")'
  shadowtee report --calibration")]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigOption,
    /// The run. Default: the newest.
    #[arg(long, value_name = "NUMBER")]
    run: Option<RunId>,
    /// The format of the output.
    #[arg(long, value_enum, default_value = "text")]
    format: Format,
    /// The same as `--format json`.
    #[arg(long, conflicts_with = "format")]
    json: bool,
    /// Exit with 1 on an unaccepted mismatch or refusal, on too little coverage, or without any
    /// comparison. `[compare.gate]` and `accept` rules are read from the configuration as it is now.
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
    let Admin { config, controller, log } = Admin::connect(&arguments.config)?;
    let report = Report::new(&controller.get_report(arguments.run).await?, &config.compare);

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
            let slots = log.shard_map().get_slots(token.shard());
            write_joined_verdicts(log, slots, page.verdicts, &mut writer).await?;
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
    slots: SlotRange,
    verdicts: Vec<Verdict>,
    writer: &mut LineWriter,
) -> anyhow::Result<()> {
    let mut unwritten: BTreeMap<_, _> = verdicts
        .into_iter()
        .map(|verdict| ((verdict.timestamp, verdict.capture_id), verdict))
        .collect();
    let timestamps: Vec<_> = unwritten.keys().map(|key| key.0).collect();
    for timestamps in timestamps.chunk_by(|&earlier, &later| later <= earlier + MAX_JOIN_GAP) {
        let (after, through) =
            (timestamps[0] - Duration::from_nanos(1), timestamps[timestamps.len() - 1]);
        let mut reader = log.create_reader(slots, TimeRange { after, through });
        while !reader.is_finished() {
            let pairs = reader.read_chunk().await?.records.into_iter().filter_map(|record| {
                Some((unwritten.remove(&(record.header.timestamp, record.header.id))?, record))
            });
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
    }
    // Retention has purged the captures of the rest.
    write_bare_verdicts(unwritten.into_values().collect(), writer).await
}
