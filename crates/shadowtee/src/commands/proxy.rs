//! What `shadowtee gateway` and `shadowtee recorder` share.

use std::net::SocketAddr;
use std::num::NonZeroU16;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use rustix::process::{Signal, getppid, kill_process};
use shadowtee_config::ProxyConfig;
use shadowtee_proxy::{Mode, Proxy, ProxyOptions};
use shadowtee_tee::{Tee, TeeOptions};

use super::options::ConfigOption;
use super::shutdown::listen_for_shutdown;

#[derive(clap::Args)]
pub struct ProxyArguments {
    #[command(flatten)]
    pub config: ConfigOption,
    /// The node's name in the configuration file.
    #[arg(long, required_unless_present = "listen", conflicts_with = "listen")]
    pub name: Option<String>,
    /// Listens on this IP:PORT, and reads no configuration file.
    #[arg(long, value_name = "ADDRESS")]
    listen: Option<SocketAddr>,
    /// With --listen: the agent's socket. Without it, nothing is copied.
    #[arg(long, value_name = "FILE", conflicts_with = "name")]
    agent_socket: Option<PathBuf>,
    /// The number of event loops [default: one per core, up to 8].
    #[arg(long, value_name = "COUNT")]
    threads: Option<NonZeroU16>,
    /// Takes the listener from the proxy that runs on the same address, which then drains and
    /// exits. No connection is refused.
    #[arg(long)]
    replace: bool,
    /// For `up` and `setup`: sends SIGUSR1 to the parent process at the first connection.
    #[arg(long, hide = true)]
    notify_parent: bool,
}

/// One proxy, from the configuration file or the command line.
pub struct Node {
    pub listen: SocketAddr,
    pub mode: Mode,
    pub config: ProxyConfig,
    pub agent_socket: Option<PathBuf>,
}

impl ProxyArguments {
    /// Returns the proxy that `--listen` describes.
    pub fn build_node(&self, mode: Mode) -> anyhow::Result<Node> {
        Ok(Node {
            listen: self.listen.context("--listen or --name is required")?,
            mode,
            config: ProxyConfig::default(),
            agent_socket: self.agent_socket.clone(),
        })
    }

    #[tokio::main(flavor = "current_thread")]
    pub async fn serve(self, role: &str, node: Node) -> anyhow::Result<ExitCode> {
        let Node { listen, mode, mut config, agent_socket } = node;
        let shutdown = listen_for_shutdown()?;
        config.thread_count = self.threads.or(config.thread_count);
        let name = self.name.unwrap_or_else(|| format!("{role}-{}", listen.port()));
        let ring_bytes = config.ring_bytes.as_u64();
        let tee = agent_socket.and_then(|agent_socket| {
            Tee::start(TeeOptions { name, agent_socket, ring_bytes })
                .inspect_err(|error| tracing::error!(%error, "no tee; requests are not copied"))
                .ok()
        });
        let proxy = Proxy::bind(ProxyOptions { listen, replace: self.replace, mode, config, tee })?;
        tracing::info!("{role} listening on {}", proxy.local_address()?);
        if self.notify_parent {
            let first_connection = proxy.wait_for_connection();
            tokio::spawn(async {
                first_connection.await;
                getppid().map(|parent| kill_process(parent, Signal::USR1))
            });
        }
        proxy.serve(shutdown).await?;
        Ok(ExitCode::SUCCESS)
    }
}
