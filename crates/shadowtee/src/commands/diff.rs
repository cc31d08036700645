//! `shadowtee diff`

use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use shadowtee_config::Config;
use shadowtee_diff::{Document, Format, compare_documents};
use shadowtee_verdict::Disposition;

/// Compares two response bodies as a run would. Exits with 0 if they match and 1 if they differ.
///
/// Key order, whitespace, escapes and the spelling of numbers are not differences. A value counts
/// as generated only if a rule says so or the control differs there too.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  shadowtee diff production.json candidate.json
  shadowtee diff production.json candidate.json --control control.json
  shadowtee diff --config shadowtee.toml --route 'GET /orders/{order_id}' a.json b.json
  shadowtee diff --content-type text/plain a.txt b.txt")]
pub struct Arguments {
    /// Production's body.
    #[arg(value_name = "FILE")]
    production: PathBuf,
    /// The candidate's body.
    #[arg(value_name = "FILE")]
    candidate: PathBuf,
    /// The control's body, which shows what is generated.
    #[arg(long, value_name = "FILE")]
    control: Option<PathBuf>,
    /// The bodies' media type. Default: JSON, unless the first file ends in .xml, .html or .jsonl.
    #[arg(long, value_name = "TYPE")]
    content_type: Option<String>,
    /// Apply the `[[compare.rule]]` sections of this file.
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// Also apply the rules for this route, given as `METHOD template`.
    #[arg(long, requires = "config")]
    route: Option<String>,
    /// Print the verdict and the differences as JSON.
    #[arg(long)]
    json: bool,
}

fn guess_format(path: &Path) -> Format {
    match path.extension().and_then(|extension| extension.to_str()) {
        Some("xml") => Format::Xml,
        Some("html") => Format::Html,
        Some("jsonl" | "ndjson") => Format::JsonLines,
        _ => Format::Json,
    }
}

fn read_file(path: &Path) -> anyhow::Result<(&Path, Vec<u8>)> {
    Ok((path, std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?))
}

fn decode_file<'a>(
    format: Format,
    (path, body): &'a (&Path, Vec<u8>),
) -> anyhow::Result<Document<'a>> {
    Document::decode(format, body).with_context(|| path.display().to_string())
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let config = arguments.config.as_deref().map(Config::load).transpose()?.unwrap_or_default();
    let format = arguments
        .content_type
        .as_deref()
        .map_or_else(|| guess_format(&arguments.production), Format::from_content_type);
    let (production, candidate) =
        (read_file(&arguments.production)?, read_file(&arguments.candidate)?);
    let control = arguments.control.as_deref().map(read_file).transpose()?;
    let differences = compare_documents(
        &config.compare,
        arguments.route.as_deref().unwrap_or_default(),
        &decode_file(format, &production)?,
        &decode_file(format, &candidate)?,
        control.as_ref().map(|control| decode_file(format, control)).transpose()?.as_ref(),
    );

    let dispositions = || differences.iter().map(|difference| &difference.disposition);
    let verdict = if dispositions().any(|disposition| *disposition == Disposition::Regression) {
        "mismatch"
    } else if dispositions().any(|disposition| matches!(disposition, Disposition::Unattributed(_)))
    {
        "inconclusive"
    } else {
        "match"
    };
    let output = match arguments.json {
        true => serde_json::json!({ "verdict": verdict, "differences": differences }).to_string(),
        false => shadowtee_report::render_differences(&differences) + verdict,
    };
    writeln!(std::io::stdout(), "{output}")?;
    Ok(if verdict == "match" { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
