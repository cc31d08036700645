//! `shadowtee ready`

use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use shadowtee_cluster::{Replica, list_controllers, list_log_nodes};
use shadowtee_log::CHECK_SHARDS;
use shadowtee_logging::print_status;
use shadowtee_replication::{GroupStatus, ReplicaPhase, admin};
use shadowtee_rpc::{Role, Transport};

use super::options::ConfigOption;

const STATUS_TIMEOUT: Duration = Duration::from_secs(3);

/// Exits with 0 if a log node or controller counts toward all its quorums and has every retained
/// entry, and otherwise with 1.
///
/// Stop the next node only once the previous one is ready. It needs only that role's credentials.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  shadowtee ready log --name log-1")]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigOption,
    /// The node's role.
    #[arg(value_enum)]
    role: ReplicatedRole,
    /// The node's name in the configuration file.
    #[arg(long)]
    name: String,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum ReplicatedRole {
    Log,
    Controller,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Arguments { config, role, name }: Arguments) -> anyhow::Result<ExitCode> {
    let config = config.load()?;
    let (role, nodes) = match role {
        ReplicatedRole::Log => (Role::Log, list_log_nodes(&config)),
        ReplicatedRole::Controller => (Role::Controller, list_controllers(&config)),
    };
    let node = nodes.iter().find(|node| node.name == name);
    let node = node.with_context(|| format!("the configuration has no [{role}.{name}] section"))?;
    let transport = Transport::new(role, config.cluster.credentials_directory.as_deref())?;
    let client = transport.get_client(role, &node.address);
    // First, so that the list has every shard.
    let groups = match role {
        Role::Log => Some(client.call(CHECK_SHARDS, &(), STATUS_TIMEOUT).await),
        _ => None,
    };
    let is_used =
        |status: &&GroupStatus| groups.iter().flatten().all(|it| it.contains(&status.group));
    let obstacle = match client.call(admin::LIST_GROUPS, &(), STATUS_TIMEOUT).await {
        Ok(statuses) => {
            statuses.iter().filter(is_used).find(|status| !is_ready(status)).map(|status| {
                let state = Replica { node_name: &name, status }.describe_state();
                format!(
                    "{}: {state}, {} entries to backfill",
                    status.group, status.missing_entry_count
                )
            })
        }
        Err(error) => Some(error.to_string()),
    };
    let shard_error = groups.and_then(Result::err);
    let obstacle = obstacle.or(shard_error.map(|error| error.to_string()));
    let Some(obstacle) = obstacle else { return Ok(ExitCode::SUCCESS) };
    print_status!("{role} {name} is not ready: {obstacle}");
    Ok(ExitCode::FAILURE)
}

fn is_ready(status: &GroupStatus) -> bool {
    match status.phase {
        ReplicaPhase::Idle => true,
        ReplicaPhase::Active => {
            status.leadership.leader.is_some() && status.missing_entry_count == 0
        }
        ReplicaPhase::Consulting | ReplicaPhase::CatchingUp => false,
    }
}

#[cfg(test)]
mod tests {
    use shadowtee_replication::{Leadership, Member};

    use super::*;

    #[test]
    fn a_voter_is_not_ready_until_it_has_every_retained_entry() {
        let leadership = Leadership { term: 1, leader: Some(Member::default()), is_leader: false };
        let status = GroupStatus { phase: ReplicaPhase::Active, leadership, ..Default::default() };
        assert!(is_ready(&status));
        assert!(is_ready(&GroupStatus { is_disk_full: true, ..status.clone() }));
        assert!(!is_ready(&GroupStatus { missing_entry_count: 1, ..status }));
    }
}
