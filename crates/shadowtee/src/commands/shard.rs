//! `shadowtee shard`

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bytesize::ByteSize;
use futures::future::join_all;
use serde::Serialize;
use shadowtee_config::Config;
use shadowtee_log::build_group_options;
use shadowtee_replication::{GroupOptions, GroupStatus, Member, ReplicaPhase, admin};
use shadowtee_rpc::{CallError, LeaderClient, Role, Status, Transport};
use tokio::time::{Instant, sleep};

use super::options::ConfigOption;
use super::output::{print_json, print_table};

const STATUS_TIMEOUT: Duration = Duration::from_secs(3);
const STEP_TIMEOUT: Duration = Duration::from_secs(15);
const POLL_INTERVAL: Duration = Duration::from_millis(500);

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

#[derive(Default, Serialize)]
struct Listing {
    /// By log node.
    replicas: BTreeMap<String, Vec<GroupStatus>>,
    /// The error of each log node that did not answer.
    unreachable: BTreeMap<String, String>,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let mut config = arguments.config.load()?;
    let transport = Transport::new(Role::Admin, config.cluster.credentials_directory.as_deref())?;
    if let Action::Rebalance { drain, timeout } = arguments.action {
        let addresses: Vec<_> =
            config.log_nodes.values().map(|node| node.address.clone()).collect();
        drain_nodes(&mut config, &drain)?;
        if let Some((name, error)) =
            list_replicas(&config, &transport).await.unreachable.pop_first()
        {
            bail!(
                "the log node {name} does not answer ({error}); start it, or pass --drain {name}"
            );
        }
        for shard in config.cluster.shard_map().shards() {
            let leader = LeaderClient::new(&transport, Role::Log, &addresses);
            let GroupOptions { name, initial_members, .. } = build_group_options(&config, shard);
            move_shard(&leader, &(name.clone(), initial_members), timeout)
                .await
                .with_context(|| format!("cannot move {name}"))?;
        }
    }
    let listing = list_replicas(&config, &transport).await;
    if arguments.json { print_json(&listing) } else { print_listing(&listing) }?;
    Ok(if listing.unreachable.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn drain_nodes(config: &mut Config, names: &[String]) -> anyhow::Result<()> {
    for name in names {
        ensure!(
            config.log_nodes.contains_key(name),
            "--drain {name}: there is no [log.{name}] section"
        );
    }
    let required_count = config.log_nodes.len().clamp(1, 3);
    config.log_nodes.retain(|name, _| !names.contains(name));
    let remaining_count = config.log_nodes.len();
    ensure!(
        remaining_count >= required_count,
        "only {remaining_count} log nodes would remain for {required_count} replicas; add a [log.NAME] first"
    );
    Ok(())
}

async fn move_shard(
    leader: &LeaderClient,
    request: &(String, Vec<Member>),
    timeout: Duration,
) -> Result<(), CallError> {
    let leader = leader.with_attempt_timeout(STEP_TIMEOUT);
    let (start_time, mut last_message) = (Instant::now(), String::new());
    loop {
        let error = match leader.call(admin::CHANGE_MEMBERS, request, STEP_TIMEOUT).await {
            Ok(None) => return Ok(()),
            Ok(Some(obstacle)) => Status::Unavailable(obstacle).into(),
            Err(error) => error,
        };
        if !error.is_transient() || start_time.elapsed() >= timeout {
            return Err(error);
        }
        let message = match error {
            CallError::Status(Status::Unavailable(obstacle)) => obstacle,
            error => error.to_string(),
        };
        if message != last_message {
            eprintln!("{}: {message}", request.0);
            last_message = message;
        }
        sleep(POLL_INTERVAL).await;
    }
}

async fn list_replicas(config: &Config, transport: &Transport) -> Listing {
    let calls = config.log_nodes.iter().map(async |(name, node)| {
        let client = transport.get_client(Role::Log, &node.address);
        (name.clone(), client.call(admin::LIST_GROUPS, &(), STATUS_TIMEOUT).await)
    });
    let mut listing = Listing::default();
    for (name, result) in join_all(calls).await {
        match result {
            Ok(mut statuses) => {
                statuses.retain(|status| status.phase != ReplicaPhase::Idle);
                listing.replicas.insert(name, statuses);
            }
            Err(error) => drop(listing.unreachable.insert(name, error.to_string())),
        }
    }
    listing
}

fn print_listing(listing: &Listing) -> anyhow::Result<()> {
    let mut replicas: Vec<(&String, &GroupStatus)> = (listing.replicas.iter())
        .flat_map(|(name, statuses)| statuses.iter().map(move |status| (name, status)))
        .collect();
    replicas.sort_by_key(|(name, status)| (status.group.len(), &status.group, *name));
    let rows = replicas.into_iter().map(|(name, status)| {
        [
            status.group.clone(),
            name.clone(),
            describe_state(name, status),
            status.leadership.term.to_string(),
            status.applied_end_index.to_string(),
            status.missing_entry_count.to_string(),
            ByteSize(status.stored_bytes).to_string(),
        ]
    });
    print_table(["Shard", "Node", "State", "Term", "Applied", "Missing", "Size"], rows)?;
    listing.unreachable.iter().for_each(|(name, error)| eprintln!("{name}: {error}"));
    Ok(())
}

fn describe_state(node_name: &str, status: &GroupStatus) -> String {
    let is_voter = status.members.iter().any(|it| it.member.name == node_name && it.is_voter);
    let state = match status.phase {
        ReplicaPhase::Consulting => "consulting peers",
        ReplicaPhase::CatchingUp => "catching up",
        _ if status.leadership.is_leader => "leader",
        _ if status.leadership.leader.is_none() => "no leader",
        _ if is_voter => "follower",
        _ => "learner",
    };
    if status.is_disk_full { format!("{state}, disk full") } else { state.into() }
}
