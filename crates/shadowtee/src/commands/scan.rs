//! `shadowtee scan`

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use serde_json::json;
use shadowtee_audit::Scanner;
use shadowtee_capture::Timestamp;
use shadowtee_log::TimeRange;
use shadowtee_logging::print_diagnostic;
use shadowtee_masking::{Key, Masker, Policy};

use super::options::{Admin, ConfigOption};
use super::output::print_json;

/// Searches stored data for unmasked values.
///
/// It finds the values that --values lists, in their usual encodings, and card numbers, signed JWTs
/// and API credentials that are not tokens. Without a PATH, it searches the decoded captures and
/// verdicts of the running log, and the cluster's data directory on this machine. It reads each
/// snapshot's tables through PostgreSQL as well. The exit status is 1 if it finds a value. No value
/// is printed.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  shadowtee scan --values planted.txt
  shadowtee scan --values planted.txt --key-file masking.key report.json /var/log/shadowtee")]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigOption,
    /// Files and directories to search. Log segments are compressed, so they need --log.
    #[arg(value_name = "PATH")]
    paths: Vec<PathBuf>,
    /// Searches the log as well as the PATHs.
    #[arg(long)]
    log: bool,
    /// A file with one sensitive value per line, such as the details of a test customer.
    #[arg(long, value_name = "FILE")]
    values: Option<PathBuf>,
    /// The masking key, which tells cards from their tokens. Default: that of the configuration.
    #[arg(long, value_name = "FILE")]
    key_file: Option<PathBuf>,
    /// Prints the result as JSON.
    #[arg(long)]
    json: bool,
}

pub fn run(mut arguments: Arguments) -> anyhow::Result<ExitCode> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let _context = runtime.enter();
    let admin = (arguments.log || arguments.paths.is_empty())
        .then(|| Admin::connect(&arguments.config))
        .transpose()?;
    if let Some(Admin { config, .. }) = &admin {
        let existing = |path: &PathBuf| path.exists().then(|| path.clone());
        arguments.key_file = arguments.key_file.or_else(|| existing(&config.masking.key_file));
        if arguments.paths.is_empty() {
            let directory = existing(&config.cluster.data_directory);
            arguments.paths = directory.map_or(Ok(Vec::new()), list_data_directories)?;
        }
    }
    let key = arguments.key_file.as_deref().map(Key::load).transpose()?;
    if key.is_none() {
        print_diagnostic!(
            "Without --key-file, card numbers are found only if --values lists them."
        );
    }
    let mut scanner = Scanner::new(
        arguments.values.as_deref(),
        key.map(|key| Masker::new(&key, &Policy::default())),
    )?;

    let (mut file_count, mut capture_count, mut verdict_count) = (0, 0, 0);
    if let Some(admin) = &admin {
        capture_count = runtime.block_on(scan_captures(admin, &mut scanner))?;
        verdict_count = runtime.block_on(scan_verdicts(admin, &mut scanner))?;
    }
    let config = arguments.config.config.exists().then(|| arguments.config.load()).transpose()?;
    let database = config.and_then(|config| config.database).unwrap_or_default();
    let mut snapshot_count = 0;
    for path in &arguments.paths {
        file_count += scanner.scan_path(path, arguments.values.as_deref())?;
        snapshot_count += runtime.block_on(scanner.scan_snapshots(path, &database))?;
    }

    let (leaks, leak_count, byte_count) =
        (scanner.list_leaks(), scanner.leak_count, scanner.byte_count);
    if arguments.json {
        print_json(&json!({
            "file_count": file_count, "capture_count": capture_count, "verdict_count": verdict_count,
            "snapshot_count": snapshot_count, "byte_count": byte_count,
            "leak_count": leak_count, "leaks": leaks,
        }))?;
    } else {
        let mut output = std::io::stdout();
        for leak in leaks {
            writeln!(
                output,
                "{}: {}, at byte {} (count: {})",
                leak.location, leak.description, leak.offset, leak.count
            )?;
        }
        writeln!(
            output,
            "Searched {file_count} files, {snapshot_count} snapshots, {capture_count} captures and {verdict_count} verdicts. Unmasked values: {leak_count}."
        )?;
    }
    Ok(if leak_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

async fn scan_captures(admin: &Admin, scanner: &mut Scanner) -> anyhow::Result<u64> {
    let range =
        TimeRange { after: Timestamp::default(), through: admin.log.get_cluster_time().await? };
    let (mut reader, mut decoder) =
        (admin.log.create_merged_reader(range), admin.log.create_decoder()?);
    let mut capture_count = 0;
    while let Some(records) = reader.read_records().await? {
        for record in &records {
            let capture = decoder
                .decode(record)
                .with_context(|| format!("cannot decode capture {}", record.header.id))?;
            scanner.scan_capture(&capture);
            capture_count += 1;
        }
    }
    admin.check_read_shards().await?;
    Ok(capture_count)
}

async fn scan_verdicts(admin: &Admin, scanner: &mut Scanner) -> anyhow::Result<u64> {
    let mut verdict_count = 0;
    for run in admin.controller.list_runs().await? {
        let location = format!("verdicts of run {}", run.id);
        scanner
            .scan_bytes(&location, &serde_json::to_vec(&admin.log.get_run_summary(run.id).await?)?);
        let mut next_page = Some(Default::default());
        while let Some(token) = next_page {
            let page = admin.log.read_verdicts(run.id, token).await?;
            scanner.scan_bytes(&location, &serde_json::to_vec(&page.verdicts)?);
            verdict_count += page.verdicts.len() as u64;
            next_page = page.next_page;
        }
    }
    Ok(verdict_count)
}

/// Lists `data_directory`, and each `ROLE` or `ROLE/NAME` in it that is a link to a directory elsewhere.
fn list_data_directories(data_directory: PathBuf) -> std::io::Result<Vec<PathBuf>> {
    let mut targets = vec![data_directory.canonicalize()?];
    let entries = walkdir::WalkDir::new(&data_directory).follow_links(true).max_depth(2);
    let mut directories = vec![data_directory];
    // The scan itself reports the entries that cannot be read.
    for entry in entries.into_iter().flatten().filter(|entry| entry.file_type().is_dir()) {
        let Ok(target) = entry.path().canonicalize() else { continue };
        if !targets.iter().any(|known| target.starts_with(known)) {
            targets.push(target);
            directories.push(entry.into_path());
        }
    }
    Ok(directories)
}
