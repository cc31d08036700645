//! Shows and changes the members of the log's and the controller's Raft groups.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bytesize::ByteSize;
use shadowtee_cluster::ReplicaListing;
use shadowtee_config::Config;
use shadowtee_logging::print_diagnostic;
use shadowtee_replication::{GroupStatus, Member, admin};
use shadowtee_rpc::{CallError, LeaderClient, Role, Transport};
use tokio::time::{Instant, sleep};

use super::output::{print_json, print_table};

const STATUS_TIMEOUT: Duration = Duration::from_secs(3);
const STEP_TIMEOUT: Duration = Duration::from_secs(15);
const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Calls the nodes of one role.
pub struct ReplicaAdmin {
    role: Role,
    transport: Transport,
    /// Every configured node, since a drained one may still lead.
    nodes: Vec<Member>,
}

impl ReplicaAdmin {
    pub fn connect(config: &Config, role: Role, nodes: Vec<Member>) -> anyhow::Result<Self> {
        let credentials = config.cluster.credentials_directory.as_deref();
        Ok(Self { role, transport: Transport::new(Role::Admin, credentials)?, nodes })
    }

    pub fn transport(&self) -> &Transport {
        &self.transport
    }

    /// Removes the `drained_names` from the configured `nodes`, unless too few would remain.
    pub async fn drain_nodes<T>(
        &self,
        nodes: &mut BTreeMap<String, T>,
        drained_names: &[String],
    ) -> anyhow::Result<()> {
        let role = self.role;
        for name in drained_names {
            ensure!(
                nodes.contains_key(name),
                "--drain {name}: there is no [{role}.{name}] section"
            );
        }
        let listing = self.list_replicas(self.nodes.clone()).await;
        let count_voters =
            |status: &GroupStatus| status.members.iter().filter(|it| it.is_voter).count();
        let voter_count = listing.replicas.values().flatten().map(count_voters).max();
        let required_count = voter_count.unwrap_or(0).min(nodes.len()).clamp(1, 3);
        nodes.retain(|name, _| !drained_names.contains(name));
        let remaining_count = nodes.len();
        ensure!(
            remaining_count >= required_count,
            "only {remaining_count} {role} nodes would remain for {required_count} replicas; add a \
             [{role}.NAME] first"
        );
        Ok(())
    }

    /// Fails unless each of `nodes` answers, and all configured nodes belong to one cluster.
    pub async fn check_nodes(&self, nodes: Vec<Member>) -> anyhow::Result<()> {
        let (role, listing) = (self.role, self.list_replicas(self.nodes.clone()).await);
        if let Some(conflict) = listing.conflicts.first() {
            bail!("{conflict}");
        }
        for Member { name, .. } in nodes {
            if let Some(error) = listing.unreachable.get(&name) {
                bail!(
                    "the {role} node {name} does not answer ({error}); start it, or pass --drain {name}"
                );
            }
        }
        Ok(())
    }

    /// Makes `members` the voters of `group`, and prints what the change is waiting for.
    pub async fn change_members(
        &self,
        group: &str,
        members: Vec<Member>,
        timeout: Duration,
    ) -> anyhow::Result<()> {
        let leader = LeaderClient::new(
            &self.transport,
            self.role,
            self.nodes.iter().map(|node| &node.address),
        );
        let (leader, request) =
            (leader.with_attempt_timeout(STEP_TIMEOUT), (group.into(), members));
        let step = async || leader.call(admin::CHANGE_MEMBERS, &request, STEP_TIMEOUT).await;
        let result = repeat_step(group, timeout, step, CallError::is_transient).await;
        result.with_context(|| format!("cannot change the members of {group}"))
    }

    /// Prints the replicas on `nodes`. The exit code is 1 if a node does not answer, or is of another cluster.
    pub async fn show_replicas(&self, nodes: Vec<Member>, json: bool) -> anyhow::Result<ExitCode> {
        let listing = self.list_replicas(nodes).await;
        if json {
            print_json(&listing)?;
        } else {
            print_replicas(&listing)?;
            listing
                .unreachable
                .iter()
                .for_each(|(name, error)| print_diagnostic!("{name}: {error}"));
        }
        listing.conflicts.iter().for_each(|conflict| print_diagnostic!("{conflict}"));
        let is_healthy = listing.unreachable.is_empty() && listing.conflicts.is_empty();
        Ok(if is_healthy { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }

    async fn list_replicas(&self, nodes: Vec<Member>) -> ReplicaListing {
        ReplicaListing::fetch(&self.transport, self.role, nodes, STATUS_TIMEOUT).await
    }
}

/// Repeats `step`, which returns what it waits for, until it returns `None`. Prints each new obstacle.
pub async fn repeat_step<E: std::error::Error + Send + Sync + 'static>(
    group: &str,
    timeout: Duration,
    mut step: impl AsyncFnMut() -> Result<Option<String>, E>,
    is_transient: fn(&E) -> bool,
) -> anyhow::Result<()> {
    let (start_time, mut last_message) = (Instant::now(), String::new());
    loop {
        let message = match step().await {
            Ok(None) => return Ok(()),
            Ok(Some(obstacle)) => obstacle,
            Err(error) if is_transient(&error) => error.to_string(),
            Err(error) => return Err(error.into()),
        };
        ensure!(start_time.elapsed() < timeout, "{message}");
        if message != last_message {
            print_diagnostic!("{group}: {message}");
            last_message = message;
        }
        sleep(POLL_INTERVAL).await;
    }
}

pub fn print_replicas(listing: &ReplicaListing) -> anyhow::Result<()> {
    let rows = listing.list_replicas().into_iter().map(|replica| {
        let status = replica.status;
        [
            status.group.clone(),
            replica.node_name.into(),
            replica.describe_state(),
            status.leadership.term.to_string(),
            status.applied_end_index.to_string(),
            status.missing_entry_count.to_string(),
            ByteSize(status.stored_bytes).to_string(),
        ]
    });
    print_table(["Group", "Node", "State", "Term", "Applied", "To backfill", "Size"], rows)
}
