//! `shadowtee shard`

use std::process::ExitCode;
use std::time::Duration;

use shadowtee_cluster::list_log_nodes;
use shadowtee_log::build_group_options;
use shadowtee_rpc::Role;

use super::options::ConfigOption;
use super::replicas::ReplicaAdmin;

/// Shows the replicas of the log's shards, and moves them between log nodes.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  shadowtee shard list
  shadowtee shard rebalance                 # after adding and starting [log.log-4]
  shadowtee shard rebalance --drain log-2   # before removing [log.log-2]")]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigOption,
    /// Prints JSON.
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Shows every replica. Exits with 1 if a log node does not answer.
    List,
    /// Spreads the shards over the configured log nodes, one shard at a time, while traffic runs.
    ///
    /// A replica is removed only after its successor holds every retained capture. The command can be
    /// interrupted and repeated.
    Rebalance {
        /// Moves all replicas off this log node, which may be down. Repeatable.
        #[arg(long, value_name = "NAME")]
        drain: Vec<String>,
        /// How long one shard may take.
        #[arg(long, default_value = "6h", value_parser = humantime::parse_duration)]
        timeout: Duration,
    },
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let mut config = arguments.config.load()?;
    let admin = ReplicaAdmin::connect(&config, Role::Log, list_log_nodes(&config))?;
    if let Action::Rebalance { drain, timeout } = arguments.action {
        admin.drain_nodes(&mut config.log_nodes, &drain)?;
        admin.check_nodes(list_log_nodes(&config)).await?;
        for shard in config.cluster.shard_map().shards() {
            let options = build_group_options(&config, shard);
            admin.change_members(&options.name, options.initial_members, timeout).await?;
        }
    }
    admin.show_replicas(list_log_nodes(&config), arguments.json).await
}
