//! `shadowtee report`

use std::collections::HashMap;
use std::io::{BufWriter, ErrorKind, Write};
use std::process::ExitCode;
use std::time::Duration;

use shadowtee_capture::{PayloadDecoder, RunId, SlotRange};
use shadowtee_log::{LogClient, TimeRange, VerdictPageToken};
use shadowtee_report::Report;
use shadowtee_verdict::Verdict;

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
        Format::Jsonl => write_verdicts(arguments, log, report.run.id, &mut output)
            .await
            .map(|()| String::new())?,
    };
    output.write_all(document.as_bytes())?;
    match format {
        _ if !arguments.check => {}
        Format::Text => write!(output, "\n{}", shadowtee_report::render_gate(report))?,
        _ => eprint!("{}", shadowtee_report::render_gate(report)),
    }
    Ok(output.flush()?)
}

async fn write_verdicts(
    arguments: &Arguments,
    log: &LogClient,
    run: RunId,
    output: &mut impl Write,
) -> anyhow::Result<()> {
    let mut decoder = log.create_decoder()?;
    let mut next_page = Some(VerdictPageToken::default());
    while let Some(token) = next_page {
        let mut page = log.read_verdicts(run, token).await?;
        let slots = log.shard_map().get_slots(token.shard());
        next_page = page.next_page;
        if let Some(route) = &arguments.route {
            page.verdicts.retain(|verdict| verdict.route == *route);
        }
        page.verdicts.sort_by_key(|verdict| (verdict.timestamp, verdict.capture_id));
        if arguments.verdicts_only {
            for verdict in &page.verdicts {
                writeln!(output, "{}", shadowtee_report::render_verdict_line(verdict, None))?;
            }
            continue;
        }
        for verdicts in page
            .verdicts
            .chunk_by(|earlier, later| later.timestamp <= earlier.timestamp + MAX_JOIN_GAP)
        {
            write_joined_verdicts(log, slots, verdicts, &mut decoder, output).await?;
        }
    }
    Ok(())
}

/// Writes each of `verdicts`, which are sorted and not empty, with its request from the log.
async fn write_joined_verdicts(
    log: &LogClient,
    slots: SlotRange,
    verdicts: &[Verdict],
    decoder: &mut PayloadDecoder,
    output: &mut impl Write,
) -> anyhow::Result<()> {
    let after = verdicts[0].timestamp - Duration::from_nanos(1);
    let mut reader = log
        .create_reader(slots, TimeRange { after, through: verdicts[verdicts.len() - 1].timestamp });
    let mut unwritten: HashMap<_, _> =
        verdicts.iter().map(|verdict| (verdict.capture_id, verdict)).collect();
    while !reader.is_finished() {
        for record in reader.read_chunk().await?.records {
            if let Some(verdict) = unwritten.remove(&record.header.id) {
                let request = decoder.decode(&record)?.exchange.request;
                writeln!(
                    output,
                    "{}",
                    shadowtee_report::render_verdict_line(verdict, Some(&request))
                )?;
            }
        }
    }
    // Retention has purged the captures of the rest.
    for verdict in verdicts.iter().filter(|verdict| unwritten.contains_key(&verdict.capture_id)) {
        writeln!(output, "{}", shadowtee_report::render_verdict_line(verdict, None))?;
    }
    Ok(())
}
