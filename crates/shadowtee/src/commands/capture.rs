//! `shadowtee capture`

use std::io::ErrorKind;
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::ensure;
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde::Serialize;
use shadowtee_capture::{
    Capture, CaptureId, CaptureKind, Failure, Headers, Scheme, SessionId, Slot, Timestamp,
};
use shadowtee_log::TimeRange;
use shadowtee_logging::print_diagnostic;

use super::json_lines::{LineBuffer, LineWriter, split_batches};
use super::options::{Admin, ConfigOption};

/// Reads saved captures.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    Export(ExportArguments),
}

/// Writes saved captures to stdout as JSON Lines, masked, in timestamp order.
///
/// It waits until the end of the range has closed, which takes storage.closing_lag by default. The
/// exit status is 1 if a record cannot be decoded.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  shadowtee capture export > captures.jsonl
  shadowtee capture export --from 2027-01-07T12:00:00Z --to 2027-01-07T12:05:00Z --inbound-only")]
struct ExportArguments {
    #[command(flatten)]
    config: ConfigOption,
    /// Exports the captures after this RFC 3339 time in UTC. Default: all that are retained.
    #[arg(long, value_name = "TIME")]
    from: Option<Timestamp>,
    /// Exports the captures through this time. Default: now.
    #[arg(long, value_name = "TIME")]
    to: Option<Timestamp>,
    /// Omits outbound calls.
    #[arg(long)]
    inbound_only: bool,
    /// Exports only the inbound requests of this session, as a verdict names it.
    #[arg(long, value_name = "ID")]
    session: Option<SessionId>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let Command::Export(arguments) = arguments.command;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(export_captures(arguments)).or_else(|error| {
        let kind = error.downcast_ref::<std::io::Error>().map(std::io::Error::kind);
        if kind == Some(ErrorKind::BrokenPipe) { Ok(ExitCode::SUCCESS) } else { Err(error) }
    })
}

async fn export_captures(arguments: ExportArguments) -> anyhow::Result<ExitCode> {
    let admin = Admin::connect(&arguments.config)?;
    let log = &admin.log;
    let now = log.get_cluster_time().await?;
    let (after, through) =
        (arguments.from.unwrap_or_default(), arguments.to.unwrap_or(now).min(now));
    ensure!(after < through, "--from {after} must be before --to or the present, {through}");

    let mut reader = log.create_merged_reader(TimeRange { after, through });
    let (mut writer, has_failed) = (LineWriter::default(), Arc::new(AtomicBool::new(false)));
    while let Some(mut records) = reader.read_records().await? {
        records.retain(|record| arguments.selects(record.header.kind));
        for batch in split_batches(records, |record| record) {
            let (mut decoder, has_failed) = (log.create_decoder()?, has_failed.clone());
            let format = move |lines: &mut LineBuffer| {
                for record in &batch {
                    match decoder.decode(record) {
                        Ok(capture) => lines.push_line(&CaptureLine::new(&capture))?,
                        Err(error) => {
                            print_diagnostic!(
                                "cannot decode capture {}: {error}",
                                record.header.id
                            );
                            has_failed.store(true, Ordering::Relaxed);
                        }
                    }
                }
                Ok(())
            };
            writer.write_batch(format).await?;
        }
    }
    writer.finish().await?;
    admin.check_read_shards().await?;
    if let Some(purged_through) = reader.purged_through() {
        print_diagnostic!("retention has purged captures through {purged_through}");
    }
    Ok(if has_failed.load(Ordering::Relaxed) { ExitCode::FAILURE } else { ExitCode::SUCCESS })
}

impl ExportArguments {
    fn selects(&self, kind: CaptureKind) -> bool {
        match kind {
            CaptureKind::Inbound { session, .. } => self.session.is_none_or(|id| id == session),
            _ => !self.inbound_only && self.session.is_none(),
        }
    }
}

#[derive(Serialize)]
struct CaptureLine<'a> {
    id: CaptureId,
    #[serde(serialize_with = "Timestamp::serialize_as_text")]
    time: Timestamp,
    timestamp: Timestamp,
    kind: &'a str,
    slot: Slot,
    session: Option<SessionId>,
    parent: Option<CaptureId>,
    route: &'a str,
    latency_us: u64,
    request: RequestView<'a>,
    response: Option<ResponseView<'a>>,
    failure: Option<Failure>,
}

#[derive(Serialize)]
struct RequestView<'a> {
    method: &'a str,
    scheme: &'a str,
    authority: &'a str,
    target: &'a str,
    headers: Vec<(&'a str, Content<'a>)>,
    body: Content<'a>,
}

#[derive(Serialize)]
struct ResponseView<'a> {
    status: u16,
    headers: Vec<(&'a str, Content<'a>)>,
    body: Content<'a>,
    trailers: Vec<(&'a str, Content<'a>)>,
}

#[derive(Serialize)]
#[serde(untagged)]
enum Content<'a> {
    Text(&'a str),
    Binary { base64: String },
}

impl<'a> Content<'a> {
    fn new(bytes: &'a [u8]) -> Self {
        str::from_utf8(bytes)
            .map_or_else(|_| Self::Binary { base64: STANDARD.encode(bytes) }, Self::Text)
    }
}

fn list_fields(headers: &Headers) -> Vec<(&str, Content<'_>)> {
    headers.iter().map(|(name, value)| (name, Content::new(value))).collect()
}

impl<'a> CaptureLine<'a> {
    fn new(capture: &'a Capture) -> Self {
        let (header, request) = (capture.header, &capture.exchange.request);
        let (kind, session, parent) = match header.kind {
            CaptureKind::Inbound { session, .. } => ("inbound", Some(session), None),
            CaptureKind::Call { parent } => ("call", None, Some(parent)),
            CaptureKind::ContextFreeCall => ("context_free_call", None, None),
            CaptureKind::UncorrelatedCall => ("uncorrelated_call", None, None),
        };
        let outcome = &capture.exchange.outcome;
        Self {
            id: header.id,
            time: header.timestamp,
            timestamp: header.timestamp,
            kind,
            slot: header.slot,
            session,
            parent,
            route: &capture.route,
            latency_us: capture.latency.as_micros() as u64,
            request: RequestView {
                method: &request.method,
                scheme: if request.scheme == Scheme::Https { "https" } else { "http" },
                authority: &request.authority,
                target: &request.target,
                headers: list_fields(&request.headers),
                body: Content::new(&request.body),
            },
            response: outcome.received_response().map(|response| ResponseView {
                status: response.status,
                headers: list_fields(&response.headers),
                body: Content::new(&response.body),
                trailers: list_fields(&response.trailers),
            }),
            failure: outcome.failure(),
        }
    }
}
