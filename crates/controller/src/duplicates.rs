//! Keeps the cluster off a shard that emptied log nodes have formed a second time.
//!
//! A shard saves nothing until the controller has activated a fingerprint on it. One that lacks a
//! fingerprint although the log has had one belongs to a replaced log, or is a duplicate. Only the
//! other log nodes can tell which. The configuration may be outdated, so the controllers remember them.

use std::collections::BTreeSet;

use shadowtee_cluster::{ReplicaListing, list_log_nodes};
use shadowtee_config::Config;
use shadowtee_log::{LogError, ShardStatus};
use shadowtee_rpc::{Role, Status, Transport};

use crate::state::{Command, State};
use crate::{Controller, LOG_TIMEOUT};

fn is_new(status: &ShardStatus) -> bool {
    status.active_fingerprint.is_none()
}

/// Returns why a new shard may be a duplicate, according to the log nodes in `config`.
async fn find_obstacle(transport: &Transport, config: &Config) -> Option<String> {
    let nodes = list_log_nodes(config);
    let listing = ReplicaListing::fetch(transport, Role::Log, nodes, LOG_TIMEOUT).await;
    let silences = (listing.unreachable.into_keys())
        .map(|name| format!("log node {name}, which may hold an earlier one, does not answer"));
    listing.conflicts.into_iter().chain(silences).next()
}

/// Fails if one of `statuses` may come from a duplicate, which lacks the shard's captures.
pub async fn check_duplicate_shards(
    transport: &Transport,
    config: &Config,
    statuses: &[ShardStatus],
) -> Result<(), LogError> {
    if let Some(status) = statuses.iter().find(|status| is_new(status))
        && let Some(obstacle) = find_obstacle(transport, config).await
    {
        return Err(LogError::UnconfirmedShard { shard: status.shard, obstacle });
    }
    Ok(())
}

impl Controller {
    /// Remembers the nodes that hold each of `shards`.
    pub(crate) async fn record_shard_members(&self, shards: &[ShardStatus]) -> Result<(), Status> {
        for status in shards.iter().filter(|status| !is_new(status)) {
            let names: BTreeSet<_> =
                status.health.replicas.iter().map(|it| it.node_name.clone()).collect();
            if self.group.read_state(|it| it.shard_members.get(&status.shard) != Some(&names)) {
                self.propose(Command::RecordShardMembers(status.shard, names)).await?;
            }
        }
        Ok(())
    }

    /// Returns why a new shard may be a duplicate, according to the remembered nodes.
    fn describe_unconfigured_members(&self) -> Option<String> {
        let mut names: BTreeSet<_> =
            self.group.read_state(|it| it.shard_members.values().flatten().cloned().collect());
        names.retain(|name| !self.config.log_nodes.contains_key(name));
        let names = Some(Vec::from_iter(names).join(" ")).filter(|names| !names.is_empty())?;
        Some(format!(
            "the controller's configuration lacks nodes that held the log: add them, or if their \
             data is gone for good, use `shadowtee shard forget {names}`"
        ))
    }

    /// Replaces the status of each shard that may be a duplicate with an error.
    pub(crate) async fn reject_duplicate_shards(
        &self,
        results: &mut [Result<ShardStatus, LogError>],
    ) {
        if !results.iter().flatten().any(is_new)
            || !self.group.read_state(State::has_confirmed_policy)
        {
            return;
        }
        let obstacle = find_obstacle(&self.transport, &self.config).await;
        let Some(obstacle) = obstacle.or(self.describe_unconfigured_members()) else { return };
        for result in results.iter_mut() {
            if let Some(status) = result.as_ref().ok().filter(|status| is_new(status)) {
                *result = Err(LogError::UnconfirmedShard {
                    shard: status.shard,
                    obstacle: obstacle.clone(),
                });
            }
        }
    }
}
