//! `shadowtee mask`

use std::io::{Read, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, bail};
use shadowtee_capture::{Exchange, Headers, Outcome, Request, Response};
use shadowtee_logging::print_diagnostic;
use shadowtee_masking::{Direction, Key, MAX_BODY_BYTES, Masker, Policy};

/// Masks a body from stdin to stdout, as an agent would.
///
/// The output has no content coding. If the capture would be dropped, nothing is written and the
/// exit status is 1.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  shadowtee mask --key-file masking.key --content-type application/json < order.json
  shadowtee mask --key-file masking.key --content-type application/json --content-encoding gzip \\
      --policy policy.toml --route 'GET /orders/7' --response < order.json.gz")]
pub struct Arguments {
    /// The masking key.
    #[arg(long, value_name = "FILE")]
    key_file: PathBuf,
    /// The body's Content-Type, with any charset or boundary.
    #[arg(long, value_name = "TYPE")]
    content_type: String,
    /// The body's Content-Encoding: gzip, deflate, br or zstd.
    #[arg(long, value_name = "NAME")]
    content_encoding: Option<String>,
    /// The masking policy. Without it, no value is kept.
    #[arg(long, value_name = "FILE")]
    policy: Option<PathBuf>,
    /// Applies the rules of the route that matches this request, besides the shared ones.
    #[arg(long, value_name = "METHOD [HOST]/PATH", requires = "policy")]
    route: Option<String>,
    /// Masks the body as a response, not as a request.
    #[arg(long)]
    response: bool,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let key = Key::load(&arguments.key_file)?;
    let policy = arguments.policy.as_deref().map(Policy::load).transpose()?.unwrap_or_default();
    let (direction, mut request) = match &arguments.route {
        Some(route) => build_request(&policy, route)?,
        None => (Direction::Inbound, Request::default()),
    };

    let mut body = Vec::new();
    let mut input = std::io::stdin().take(MAX_BODY_BYTES as u64 + 1);
    input.read_to_end(&mut body).context("cannot read stdin")?;
    let mut headers = Headers::from_iter([("content-type", &arguments.content_type)]);
    if let Some(coding) = &arguments.content_encoding {
        headers.push("content-encoding", coding.as_bytes());
    }
    let mut response = Response::default();
    match arguments.response {
        true => (response.headers, response.body) = (headers, body.into()),
        false => (request.headers, request.body) = (headers, body.into()),
    }

    let exchange = Exchange { request, outcome: Outcome::Response(response) };
    match Masker::new(&key, &policy).mask_exchange(direction, &exchange) {
        Ok(masked) => {
            let response = masked.outcome.response().filter(|_| arguments.response);
            let mut output = std::io::stdout();
            output.write_all(response.map_or(&masked.request.body, |response| &response.body))?;
            output.flush()?;
            Ok(ExitCode::SUCCESS)
        }
        Err(error) => {
            print_diagnostic!("the capture would be dropped as {error}");
            Ok(ExitCode::FAILURE)
        }
    }
}

fn build_request(policy: &Policy, route: &str) -> anyhow::Result<(Direction, Request)> {
    let parts = route
        .split_once(' ')
        .and_then(|(method, location)| Some((method, location.split_at(location.find('/')?))));
    let Some((method, (authority, target))) = parts else {
        bail!("--route is {route:?}, but it must be `METHOD [HOST]/PATH`");
    };
    let request = Request {
        method: method.to_ascii_uppercase(),
        authority: authority.into(),
        target: target.into(),
        ..Request::default()
    };
    let directions = match authority {
        "" => [Direction::Inbound, Direction::Outbound],
        _ => [Direction::Outbound, Direction::Inbound],
    };
    let direction =
        directions.into_iter().find(|&direction| policy.is_declared(direction, &request));
    Ok((
        direction.with_context(|| {
            format!("--route is {route:?}, but no route of the policy matches it")
        })?,
        request,
    ))
}
