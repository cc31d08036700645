//! `shadowtee export`

mod selection;

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, bail, ensure};
use bytesize::ByteSize;
use serde_json::json;
use shadowtee_capture::{RunId, SessionId, Timestamp};
use shadowtee_cluster::RunReport;
use shadowtee_logging::print_diagnostic;
use shadowtee_replay::{Export, ExportRequest, export_sessions};
use shadowtee_report::Report;

use self::selection::{Selection, select_finding, select_mismatches, select_sample};
use super::calibrate::{OVERLAY_PREFIX, read_first_verdicts};
use super::options::{Admin, ConfigOption};
use super::output::print_json;
use super::shutdown::listen_for_shutdown;

/// Exports a finding, a sample or some sessions of a run as one masked file for `shadowtee test`.
///
/// The file has the sessions, their recorded answers and the tables that they read. The sessions are
/// replayed on this machine, so it needs the masking key and the run's services, as a worker does.
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("selection").required(true), after_help = "Examples:
  shadowtee export --finding 1 --output double-charge.shadowtee
  shadowtee export --run 3 --sample 100 --all-tables --output checkout.shadowtee")]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigOption,
    /// The run. Default: the newest.
    #[arg(long, value_name = "NUMBER")]
    run: Option<RunId>,
    /// Exports up to five sessions that show this finding, as `shadowtee report` numbers it.
    #[arg(long, value_name = "NUMBER", group = "selection")]
    finding: Option<usize>,
    /// Exports this many sessions, which cover as many routes as possible.
    #[arg(long, value_name = "COUNT", group = "selection", value_parser = clap::value_parser!(u16).range(1..))]
    sample: Option<u16>,
    /// Exports this session, as a report names it. Can be repeated.
    #[arg(long, value_name = "ID", group = "selection")]
    session: Vec<SessionId>,
    /// The file to write.
    #[arg(long, short, value_name = "FILE")]
    output: PathBuf,
    /// Also exports this table, which a later build may read. Can be repeated.
    #[arg(long, value_name = "SCHEMA.TABLE")]
    table: Vec<String>,
    /// Exports every table that is within --max-table-size.
    #[arg(long, conflicts_with = "table")]
    all_tables: bool,
    /// A table that is larger on disk is omitted, and so are the requests that read it.
    #[arg(long, value_name = "SIZE", default_value = "64MiB")]
    max_table_size: ByteSize,
    /// Prints the result as JSON.
    #[arg(long)]
    json: bool,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let admin = Admin::connect(&arguments.config)?;
    let Admin { config, controller, transport, .. } = &admin;
    let results = controller.get_report(arguments.run).await?;
    let sessions = select_sessions(&admin, &arguments, &results).await?;
    let selected_count = sessions.len();
    let request = ExportRequest {
        run: results.run,
        generations: controller.list_generations().await?,
        sessions,
        extra_tables: (!arguments.all_tables).then(|| arguments.table.iter().cloned().collect()),
        max_table_bytes: arguments.max_table_size.as_u64(),
    };
    let parent_directory = config.cluster.data_directory.join("replay");
    std::fs::create_dir_all(&parent_directory)?;
    let directory = tempfile::TempDir::with_prefix_in(OVERLAY_PREFIX, parent_directory)?;
    let node = (config, &*std::path::absolute(&arguments.config.config)?, transport);
    let export = tokio::select! {
        export = Box::pin(export_sessions(node, request, directory.path())) => export?,
        () = listen_for_shutdown()? => bail!("interrupted"),
    };
    print_omissions(&export, selected_count);
    ensure!(
        arguments.finding.is_none() || export.mismatch_count > 0,
        "no exported request is a mismatch when its session is replayed alone, so the file would not \
         test the finding; export other sessions with --session or --sample"
    );
    let byte_count = export.file.write(&arguments.output)?;
    print_result(&arguments, &export, byte_count)?;
    Ok(ExitCode::SUCCESS)
}

async fn select_sessions(
    admin: &Admin,
    arguments: &Arguments,
    results: &RunReport,
) -> anyhow::Result<Selection> {
    let run = &results.run;
    if let Some(number) = arguments.finding {
        let report = Report::new(results, &admin.config.compare);
        let findings = report.list_findings();
        let finding =
            findings.iter().find(|finding| finding.number == number).with_context(|| {
                format!("run {} has no finding {number}; its report has {}", run.id, findings.len())
            })?;
        let shards = admin.controller.get_status().await?.shards;
        let purged_through = shards.iter().flatten().map(|shard| shard.purged_through).max();
        let sessions = select_finding(finding, purged_through.unwrap_or_default());
        if !sessions.is_empty() {
            return Ok(sessions);
        }
        let verdicts = read_first_verdicts(&admin.log, run.id).await?;
        return Ok(select_mismatches(verdicts, &finding.main_group().location));
    }
    if let Some(count) = arguments.sample {
        let sessions = select_sample(read_first_verdicts(&admin.log, run.id).await?, count.into());
        ensure!(!sessions.is_empty(), "run {} has no conclusive verdict yet", run.id);
        return Ok(sessions);
    }
    let through = results.replayed_until.min(run.end.unwrap_or(Timestamp::MAX));
    let sessions = std::collections::BTreeSet::from_iter(&arguments.session);
    Ok(sessions.into_iter().map(|&session| (session, through)).collect())
}

fn print_omissions(export: &Export, selected_count: usize) {
    for table in &export.unexportable_tables {
        print_diagnostic!(
            "The requests that read {table} are omitted, with the rest of their sessions. It exceeds \
             --max-table-size, or is a materialized view, which needs every table."
        );
    }
    if export.writer_count > 0 {
        print_diagnostic!(
            "{} further sessions are exported: they have written what the selected ones read in a column \
             or a table that the candidate adds.",
            export.writer_count
        );
    }
    let selected_count = selected_count + export.writer_count;
    let omitted_count = selected_count - export.file.session_count();
    if omitted_count > 0 {
        print_diagnostic!(
            "{omitted_count} of {selected_count} sessions are omitted: they need an omitted table or a \
             later snapshot, or the log does not have them."
        );
    }
}

fn print_result(arguments: &Arguments, export: &Export, byte_count: u64) -> anyhow::Result<()> {
    let Export { file, mismatch_count, .. } = export;
    let (session_count, request_count) = (file.session_count(), file.count_requests());
    let (unverifiable_count, omitted_tables) =
        (file.unverifiable_count(), file.list_omitted_tables());
    if arguments.json {
        return print_json(&json!({
            "byte_count": byte_count, "session_count": session_count, "request_count": request_count,
            "mismatch_count": mismatch_count, "unverifiable_count": unverifiable_count,
            "omitted_tables": omitted_tables,
        }));
    }
    Ok(writeln!(
        std::io::stdout(),
        "Wrote {} ({}). Sessions: {session_count}. Requests: {request_count}. Mismatches of the run's \
         candidate: {mismatch_count}. Requests that the control does not reproduce: {unverifiable_count}. \
         Tables without their rows: {}.",
        arguments.output.display(),
        ByteSize(byte_count),
        omitted_tables.len(),
    )?)
}
