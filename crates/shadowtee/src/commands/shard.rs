//! `shadowtee shard`

use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, ensure};
use shadowtee_capture::{SlotTable, Split};
use shadowtee_cluster::{ControllerClient, list_log_nodes};
use shadowtee_config::Config;
use shadowtee_log::{LogClient, LogError, build_group_options};
use shadowtee_logging::print_diagnostic;
use shadowtee_rpc::Role;

use super::options::ConfigOption;
use super::replicas::{ReplicaAdmin, repeat_step};

/// Shows the replicas of the log's shards, moves them between log nodes, and adds shards.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  shadowtee shard list
  shadowtee shard rebalance                 # after adding and starting [log.log-4]
  shadowtee shard rebalance --drain log-2   # before removing [log.log-2]
  shadowtee shard split --shard-count 4     # from 2 shards to 4")]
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
    /// Adds shards while traffic and runs continue, each by halving the shard with the most slots.
    ///
    /// No stored capture moves, and no node needs a restart. Leave cluster.shard_count unchanged. The
    /// command can be interrupted and repeated; the log completes a split that it has begun.
    Split {
        /// The number of shards afterwards. A doubling keeps their slots even.
        #[arg(long, value_name = "COUNT")]
        shard_count: u16,
        /// How long one split may take.
        #[arg(long, default_value = "10m", value_parser = humantime::parse_duration)]
        timeout: Duration,
    },
    /// Declares that log nodes which held the log are gone for good, with their captures.
    ///
    /// The controller uses no new, empty shard while its configuration lacks a node that held the log.
    /// A node that `rebalance --drain` has emptied needs no such declaration.
    Forget {
        /// The names of the log nodes.
        #[arg(required = true, value_name = "NAME")]
        names: Vec<String>,
    },
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let mut config = arguments.config.load()?;
    let admin = ReplicaAdmin::connect(&config, Role::Log, list_log_nodes(&config))?;
    let log = LogClient::new(admin.transport(), &config);
    let controller = ControllerClient::new(&config, admin.transport());
    match arguments.action {
        Action::List => {}
        Action::Rebalance { drain, timeout } => {
            admin.drain_nodes(&mut config.log_nodes, &drain).await?;
            admin.check_nodes(list_log_nodes(&config)).await?;
            fetch_slot_table(&log, timeout).await?;
            for shard in log.list_replicated_shards() {
                let options = build_group_options(&config, shard);
                admin.change_members(&options.name, options.initial_members, timeout).await?;
            }
            // A controller that is down records them when it returns.
            _ = controller.record_shard_members().await;
        }
        Action::Forget { names } => {
            controller.forget_log_nodes(names.into_iter().collect()).await?
        }
        Action::Split { shard_count, timeout } => {
            split_shards(&config, &admin, &log, shard_count, timeout).await?;
        }
    }
    admin.show_replicas(list_log_nodes(&config), arguments.json).await
}

/// Waits until every shard is active.
async fn fetch_slot_table(log: &LogClient, timeout: Duration) -> anyhow::Result<SlotTable> {
    let step = async || log.fetch_slot_table().await.map(|_| None);
    repeat_step("slot table", timeout, step, LogError::is_transient).await?;
    Ok(log.get_slot_table())
}

async fn split_shards(
    config: &Config,
    admin: &ReplicaAdmin,
    log: &LogClient,
    shard_count: u16,
    timeout: Duration,
) -> anyhow::Result<()> {
    let mut table = fetch_slot_table(log, timeout).await?;
    check_shard_count(table.clone(), shard_count)?;
    if table.shard_count() < shard_count {
        admin.check_nodes(list_log_nodes(config)).await?;
    }
    while let Some(Split { parent, child, slots, .. }) =
        table.plan_split().filter(|split| split.child.0 < shard_count)
    {
        let options = build_group_options(config, child);
        let step = async || log.request_split(&table, options.initial_members.clone()).await;
        let result = repeat_step(&options.name, timeout, step, LogError::is_transient).await;
        result.with_context(|| format!("the split of shard {parent} has not finished"))?;
        print_diagnostic!("{}: has the slots {slots} of shard {parent}", options.name);
        table = fetch_slot_table(log, timeout).await?;
    }
    Ok(())
}

fn check_shard_count(mut table: SlotTable, shard_count: u16) -> anyhow::Result<()> {
    let current_count = table.shard_count();
    ensure!(
        shard_count >= current_count,
        "--shard-count {shard_count}: the log has {current_count} shards, and shards cannot be removed"
    );
    while table.shard_count() < shard_count {
        let split = table.plan_split().with_context(|| {
            format!(
                "--shard-count {shard_count}: splits give at most {} shards",
                table.shard_count()
            )
        })?;
        table.add_split(split);
    }
    Ok(())
}
