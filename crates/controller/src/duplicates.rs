//! Keeps the cluster off a shard that emptied log nodes have formed a second time.
//!
//! A shard saves nothing until the controller has activated a fingerprint on it. One that lacks a
//! fingerprint although the log has had one belongs to a replaced log, or is a duplicate. Only the
//! other log nodes can tell which.

use shadowtee_cluster::{ReplicaListing, list_log_nodes};
use shadowtee_log::{LogError, ShardStatus};
use shadowtee_rpc::Role;

use crate::state::State;
use crate::{Controller, LOG_TIMEOUT};

impl Controller {
    /// Replaces the status of each shard that may be a duplicate with an error.
    pub(crate) async fn reject_duplicate_shards(
        &self,
        results: &mut [Result<ShardStatus, LogError>],
    ) {
        let is_new = |status: &ShardStatus| status.active_fingerprint.is_none();
        if !results.iter().flatten().any(is_new)
            || !self.group.read_state(State::has_confirmed_policy)
        {
            return;
        }
        let nodes = list_log_nodes(&self.config);
        let listing = ReplicaListing::fetch(&self.transport, Role::Log, nodes, LOG_TIMEOUT).await;
        let silences = (listing.unreachable.into_keys())
            .map(|name| format!("log node {name}, which may hold an earlier one, does not answer"));
        let Some(obstacle) = listing.conflicts.into_iter().chain(silences).next() else { return };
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
