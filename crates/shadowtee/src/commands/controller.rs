//! `shadowtee controller`

use std::path::Path;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, bail};
use shadowtee_cluster::{CONTROLLER_GROUP, ControllerClient, list_controllers};
use shadowtee_config::Config;
use shadowtee_log::LogClient;
use shadowtee_rpc::{Role, Transport};

use super::options::ConfigOption;
use super::replicas::ReplicaAdmin;
use super::shutdown::listen_for_shutdown;

/// Below Prometheus's default scrape timeout.
const WEB_LOG_TIMEOUT: Duration = Duration::from_secs(3);

/// Runs one controller, which holds the policy and the runs, assigns work, and serves the web UI.
#[derive(clap::Args)]
#[command(subcommand_negates_reqs = true)]
#[command(after_help = "Examples:
  shadowtee controller --config shadowtee.toml --name controller-1
  shadowtee controller list
  shadowtee controller reconfigure --drain controller-2   # after starting its successor")]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigOption,
    /// The node's [controller.NAME] section.
    #[arg(long, required = true)]
    name: Option<String>,
    /// Starts without waiting for a controller that is lost for good, or as the only one despite
    /// corruption. If this node's disk is old or damaged, settings and runs can be lost.
    #[arg(long)]
    trust_disk: bool,
    #[command(subcommand)]
    action: Option<Action>,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Shows every controller's replica, even without a quorum. Exits with 1 if one does not answer.
    List {
        /// Prints JSON.
        #[arg(long)]
        json: bool,
    },
    /// Makes the configured controllers the members, while the cluster runs.
    ///
    /// A member is removed only after the new ones have caught up. The command can be interrupted and
    /// repeated.
    Reconfigure {
        /// Removes this controller, which may be down. Repeatable.
        #[arg(long, value_name = "NAME")]
        drain: Vec<String>,
        /// How long the change may take.
        #[arg(long, default_value = "5m", value_parser = humantime::parse_duration)]
        timeout: Duration,
        /// Prints the resulting replicas as JSON.
        #[arg(long)]
        json: bool,
    },
}

impl Arguments {
    pub fn starts_node(&self) -> bool {
        self.name.is_some()
    }
}

#[tokio::main(worker_threads = 2)]
pub async fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let config = arguments.config.load()?;
    match (arguments.name, arguments.action) {
        (Some(name), None) => {
            run_node(config, &arguments.config.config, &name, arguments.trust_disk).await
        }
        (None, Some(action)) => manage_members(config, action).await,
        _ => bail!("--name starts a node, and cannot be combined with a subcommand"),
    }
}

async fn run_node(
    config: Config,
    config_path: &Path,
    name: &str,
    should_trust_disk: bool,
) -> anyhow::Result<ExitCode> {
    let _lock = super::teardown::lock_data_directory(&config)?;
    let node = config.controllers.get(name);
    let node =
        node.with_context(|| format!("the configuration has no [controller.{name}] section"))?;
    let transport =
        Transport::new(Role::Controller, config.cluster.credentials_directory.as_deref())?;
    let (client, log) =
        (ControllerClient::new(&config, &transport), LogClient::new(&transport, &config));
    let shutdown = listen_for_shutdown()?;
    let controller =
        shadowtee_controller::run(&config, name, node, should_trust_disk, &transport, shutdown);
    tokio::select! {
        result = controller => result?,
        error = shadowtee_web::serve(&config, config_path, node, client, log.with_timeout(WEB_LOG_TIMEOUT)) => return Err(error.into()),
    }
    Ok(ExitCode::SUCCESS)
}

async fn manage_members(mut config: Config, action: Action) -> anyhow::Result<ExitCode> {
    let admin = ReplicaAdmin::connect(&config, Role::Controller, list_controllers(&config))?;
    if let Action::Reconfigure { drain, timeout, .. } = &action {
        admin.drain_nodes(&mut config.controllers, drain).await?;
        admin.check_nodes(list_controllers(&config)).await?;
        admin.change_members(CONTROLLER_GROUP, list_controllers(&config), *timeout).await?;
    }
    let (Action::List { json } | Action::Reconfigure { json, .. }) = action;
    admin.show_replicas(list_controllers(&config), json).await
}
