//! `shadowtee recorder`

use std::process::ExitCode;

use anyhow::Context;
use shadowtee_proxy::{BaseUrl, Mode};

use super::proxy::{Node, ProxyArguments};

/// Runs a proxy that forwards the service's outbound calls and copies them to the agent.
///
/// With an upstream, the service uses the recorder as that provider's base URL. Without one, it
/// uses the recorder through HTTP_PROXY and HTTPS_PROXY.
///
/// The recorder is part of production: killing it fails the calls in flight. Stop it with SIGTERM,
/// and restart it with --replace.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  shadowtee recorder --config shadowtee.toml --name payments
  shadowtee recorder --listen 127.0.0.1:9100 --upstream https://api.payments.example \\
      --agent-socket /run/shadowtee/tee.sock")]
pub struct Arguments {
    #[command(flatten)]
    proxy: ProxyArguments,
    /// With --listen: the base URL of the provider.
    #[arg(long, value_name = "URL", conflicts_with = "name")]
    upstream: Option<BaseUrl>,
}

pub fn run(Arguments { proxy, upstream }: Arguments) -> anyhow::Result<ExitCode> {
    let node = match (&proxy.name, upstream) {
        (Some(name), _) => load_node(&proxy, name)?,
        (None, Some(upstream)) => proxy.build_node(Mode::Recorder(upstream))?,
        (None, None) => proxy.build_node(Mode::ForwardRecorder(Default::default()))?,
    };
    proxy.serve("recorder", node)
}

fn load_node(arguments: &ProxyArguments, name: &str) -> anyhow::Result<Node> {
    let config = arguments.config.load()?;
    let path = arguments.config.config.display();
    let recorder = (config.recorders.get(name))
        .with_context(|| format!("{path} has no [recorder.{name}] section"))?;
    let upstream = (recorder.upstream.as_deref().map(str::parse).transpose())
        .with_context(|| format!("{path}: key `recorder.{name}.upstream`"))?;
    Ok(Node {
        listen: recorder.listen,
        mode: upstream
            .map_or_else(|| Mode::ForwardRecorder(recorder.forward.clone()), Mode::Recorder),
        config: recorder.proxy.clone(),
        agent_socket: Some(config.get_agent_socket(&recorder.agent)),
    })
}
