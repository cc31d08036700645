//! `shadowtee capture`

use std::io::{BufWriter, ErrorKind, Write};
use std::process::ExitCode;

use anyhow::ensure;
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde_json::{Value, json};
use shadowtee_capture::{Capture, CaptureKind, Headers, Scheme, SessionId, Timestamp};
use shadowtee_log::{LogClient, TimeRange};
use shadowtee_rpc::{Role, Transport};

use super::options::ConfigOption;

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
    let config = arguments.config.load()?;
    let transport = Transport::new(Role::Admin, config.cluster.credentials_directory.as_deref())?;
    let log = LogClient::new(&transport, &config);
    let now = log.get_cluster_time().await?;
    let (after, through) =
        (arguments.from.unwrap_or_default(), arguments.to.unwrap_or(now).min(now));
    ensure!(after < through, "--from {after} must be before --to or the present, {through}");

    let (mut reader, mut decoder) =
        (log.create_merged_reader(TimeRange { after, through }), log.create_decoder()?);
    let (mut output, mut exit_code) = (BufWriter::new(std::io::stdout().lock()), ExitCode::SUCCESS);
    while let Some(records) = reader.read_records().await? {
        for record in records.iter().filter(|record| arguments.selects(record.header.kind)) {
            match decoder.decode(record) {
                Ok(capture) => writeln!(output, "{}", format_capture(&capture))?,
                Err(error) => {
                    eprintln!("cannot decode capture {}: {error}", record.header.id);
                    exit_code = ExitCode::FAILURE;
                }
            }
        }
        output.flush()?;
    }
    if let Some(purged_through) = reader.purged_through() {
        eprintln!("retention has purged captures through {purged_through}");
    }
    Ok(exit_code)
}

impl ExportArguments {
    fn selects(&self, kind: CaptureKind) -> bool {
        match kind {
            CaptureKind::Inbound { session, .. } => self.session.is_none_or(|id| id == session),
            _ => !self.inbound_only && self.session.is_none(),
        }
    }
}

fn format_capture(capture: &Capture) -> Value {
    let (header, request) = (capture.header, &capture.exchange.request);
    let (kind, session, parent) = match header.kind {
        CaptureKind::Inbound { session, .. } => ("inbound", Some(session), None),
        CaptureKind::Call { parent } => ("call", None, Some(parent)),
        CaptureKind::ContextFreeCall => ("context_free_call", None, None),
        CaptureKind::UncorrelatedCall => ("uncorrelated_call", None, None),
    };
    let outcome = &capture.exchange.outcome;
    json!({
        "id": header.id,
        "time": header.timestamp.to_string(),
        "timestamp": header.timestamp,
        "kind": kind,
        "slot": header.slot,
        "session": session,
        "parent": parent,
        "route": capture.route,
        "latency_us": capture.latency.as_micros() as u64,
        "request": {
            "method": request.method,
            "scheme": if request.scheme == Scheme::Https { "https" } else { "http" },
            "authority": request.authority,
            "target": request.target,
            "headers": format_headers(&request.headers),
            "body": format_bytes(&request.body),
        },
        "response": outcome.received_response().map(|response| json!({
            "status": response.status,
            "headers": format_headers(&response.headers),
            "body": format_bytes(&response.body),
            "trailers": format_headers(&response.trailers),
        })),
        "failure": outcome.failure(),
    })
}

fn format_headers(headers: &Headers) -> Value {
    headers.iter().map(|(name, value)| json!([name, format_bytes(value)])).collect()
}

/// Returns a string, or `{"base64": ...}` if `bytes` are not UTF-8.
fn format_bytes(bytes: &[u8]) -> Value {
    std::str::from_utf8(bytes)
        .map_or_else(|_| json!({ "base64": STANDARD.encode(bytes) }), Value::from)
}
