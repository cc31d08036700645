//! `shadowtee gateway`

use std::process::ExitCode;

use anyhow::Context;
use shadowtee_proxy::{BaseUrl, Mode};

use super::proxy::{Node, ProxyArguments};

/// Runs a reverse proxy that forwards users' requests and copies them to the agent.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  shadowtee gateway --listen 127.0.0.1:8080 --upstream http://127.0.0.1:9000
  shadowtee gateway --config shadowtee.toml --name edge-1
  shadowtee gateway --config shadowtee.toml --name edge-1 --replace")]
pub struct Arguments {
    #[command(flatten)]
    proxy: ProxyArguments,
    /// With --listen: the base URL of the production service.
    #[arg(long, value_name = "URL", required_unless_present = "name", conflicts_with = "name")]
    upstream: Option<BaseUrl>,
}

pub fn run(Arguments { proxy, upstream }: Arguments) -> anyhow::Result<ExitCode> {
    let node = match upstream {
        Some(upstream) => {
            proxy.build_node(Mode::Gateway { upstream, add_forwarded_headers: false })?
        }
        None => load_node(&proxy)?,
    };
    proxy.serve("gateway", node)
}

fn load_node(arguments: &ProxyArguments) -> anyhow::Result<Node> {
    let config = arguments.config.load()?;
    let path = arguments.config.config.display();
    let name = arguments.name.as_deref().unwrap_or_default();
    let gateway = (config.gateways.get(name))
        .with_context(|| format!("{path} has no [gateway.{name}] section"))?;
    let upstream = gateway
        .upstream
        .parse()
        .with_context(|| format!("{path}: key `gateway.{name}.upstream`"))?;
    Ok(Node {
        listen: gateway.listen,
        mode: Mode::Gateway { upstream, add_forwarded_headers: gateway.add_forwarded_headers },
        config: gateway.proxy.clone(),
        agent_socket: Some(config.get_agent_socket(&gateway.agent)),
    })
}
