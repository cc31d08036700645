//! Keeps the client's slot table current, and requests splits.
//!
//! A client starts with the table of its configuration. A shard refuses a request that an outdated
//! table would answer incompletely, and the client then fetches that shard's table and repeats it.
//!
//! Restoring a backup can undo a split. A split is *revoked* once its parent has denied it, and is then
//! not taken from any other source.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use shadowtee_capture::{ShardId, SlotTable, Split};
use shadowtee_replication::Member;
use shadowtee_rpc::{CallError, Client, LeaderClient, Role, Status};
use tokio::time::sleep;

use super::{LogClient, LogError};
use crate::protocol::{self, MOVED_PREFIX};
use crate::topology::Topology;

const POLL_INTERVAL: Duration = Duration::from_secs(5);
const POLL_TIMEOUT: Duration = Duration::from_millis(500);
/// One poll ends after this many nodes have failed. The next one continues after them.
const MAX_POLLED_NODE_COUNT: usize = 4;

/// The client of one shard.
pub(super) struct ShardClient {
    pub leader: LeaderClient,
    /// Whether the last append succeeded.
    pub is_accepting: AtomicBool,
    /// Follows the duration of recent reads. The client's own timeout applies if it is longer.
    pub read_timeout: parking_lot::Mutex<Duration>,
}

impl ShardClient {
    pub fn new(leader: LeaderClient) -> Arc<Self> {
        Arc::new(Self { leader, is_accepting: false.into(), read_timeout: Default::default() })
    }
}

/// Returns where to search for the leader of a shard that was formed by `founders`. Their stored
/// addresses come last, and only for names that are not `configured`: the nodes may have been moved or
/// removed since, and the log may be a restored copy.
fn list_addresses<'a>(founders: &'a [Member], configured: &'a [Member]) -> Vec<&'a str> {
    let has_name = |nodes: &[Member], node: &Member| nodes.iter().any(|it| it.name == node.name);
    let mut nodes: Vec<_> = configured.iter().collect();
    nodes.sort_by_key(|node| !has_name(founders, node));
    nodes.extend(founders.iter().filter(|node| !has_name(configured, node)));
    nodes.into_iter().map(|node| node.address.as_str()).collect()
}

impl LogClient {
    /// Returns the slot table as far as this client and its clones know it.
    pub fn get_slot_table(&self) -> SlotTable {
        self.get_topology().table.clone()
    }

    /// Returns the known shards that have replicas: those of the slot table, and then any planned one.
    pub fn list_replicated_shards(&self) -> Vec<ShardId> {
        self.get_topology().iter_replicated_shards().collect()
    }

    /// Returns a table with every split that was committed before the call. It needs every shard.
    pub async fn fetch_slot_table(&self) -> Result<SlotTable, LogError> {
        let results = self.call_every_shard(|shard| self.fetch_splits(shard)).await;
        results.into_iter().try_for_each(|result| result.map(drop))?;
        Ok(self.get_slot_table())
    }

    /// Returns the splits of `shard`. The read is linearizable.
    pub async fn fetch_splits(&self, shard: ShardId) -> Result<Vec<Split>, LogError> {
        let earlier = self.get_topology();
        let topology = self.call(shard, protocol::GET_TOPOLOGY, ()).await?;
        self.merge_shard_topology(shard, &earlier, &topology)?;
        Ok(topology.table.iter_splits(shard).copied().collect())
    }

    /// Adds the splits that some log node knows of, if one answers. Each call asks the next node.
    pub(crate) async fn poll_topology(&self) {
        let nodes = &self.shared.nodes;
        for _ in 0..nodes.len().min(MAX_POLLED_NODE_COUNT) {
            let node = &nodes[self.shared.poll_count.fetch_add(1, Relaxed) % nodes.len()];
            if self.poll_node(node).await.is_ok() {
                return;
            }
        }
    }

    async fn poll_node(&self, node: &Client) -> Result<(), CallError> {
        let (_, topology) = node.call(protocol::GET_KNOWN_TOPOLOGY, &(), POLL_TIMEOUT).await?;
        _ = self.merge_topology(&topology);
        Ok(())
    }

    /// Finds the added shards and their nodes, even while their parents are down.
    pub async fn follow_topology(self) -> Infallible {
        loop {
            self.poll_topology().await;
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Requests the split that follows `table`, with `members` as the new shard's replicas. Returns
    /// what it waits for, or `None` once the new shard is active. The log completes a requested
    /// split by itself.
    pub async fn request_split(
        &self,
        table: &SlotTable,
        members: Vec<Member>,
    ) -> Result<Option<String>, LogError> {
        let parent = table.plan_split().ok_or(LogError::TooManyShards(table.shard_count()))?.parent;
        let mut topology =
            Topology { table: table.clone(), ..Topology::clone(&self.get_topology()) };
        topology.members.retain(|&shard, _| table.get_origin(shard).is_some());
        self.call(parent, protocol::SPLIT, (topology, members)).await
    }

    pub(crate) fn get_topology(&self) -> Arc<Topology> {
        self.shared.topology.read().clone()
    }

    /// Merges what `shard` has committed by some time after this client had the topology `earlier`.
    pub(crate) fn merge_shard_topology(
        &self,
        shard: ShardId,
        earlier: &Topology,
        stated: &Topology,
    ) -> Result<(), LogError> {
        let is_stated = |split: &Split| stated.table.splits().contains(split);
        {
            let mut revoked_splits = self.shared.revoked_splits.lock();
            revoked_splits.retain(|split| split.parent != shard || !is_stated(split));
            if let Some(&split) = earlier.table.iter_splits(shard).find(|split| !is_stated(split))
                && let mut topology = self.shared.topology.write()
                && topology.table.splits().contains(&split)
            {
                tracing::warn!(%shard, child = %split.child, "the log was restored to before a split");
                revoked_splits.push(split);
                Arc::make_mut(&mut topology).remove_shards_from(split.child);
            }
        }
        self.merge_topology(stated)
    }

    pub(crate) fn merge_topology(&self, other: &Topology) -> Result<(), LogError> {
        let known = self.get_topology();
        let [configured, stored] =
            [&known.table, &other.table].map(|it| it.initial_map().shard_count);
        if stored != 0 && stored != configured {
            return Err(LogError::ShardCountChanged { configured, stored });
        }
        let mut revoked_splits = self.shared.revoked_splits.lock();
        if other.table.splits().iter().any(|split| revoked_splits.contains(split)) {
            return Ok(());
        }
        let mut topology = self.shared.topology.write();
        let mut pairs = topology.table.splits().iter().zip(other.table.splits());
        // Of two splits that add one shard, the later was made after a restore.
        match pairs.find(|(own, new)| own.child == new.child && own != new) {
            Some((own, new)) if own.after > new.after => return Ok(()),
            Some((&own, _)) => {
                revoked_splits.push(own);
                Arc::make_mut(&mut topology).remove_shards_from(own.child);
            }
            None if topology.includes(other) => return Ok(()),
            None => {}
        }
        // A configuration from before the split may list none of the new shard's nodes.
        for (&shard, members) in
            other.members.iter().filter(|it| !topology.members.contains_key(it.0))
        {
            self.shared.shards.write().insert(shard, self.create_shard_client(members));
        }
        Arc::make_mut(&mut topology).merge(other);
        Ok(())
    }

    /// Revokes the splits of a log that was removed.
    pub(super) fn reset_topology(&self) {
        let mut revoked_splits = self.shared.revoked_splits.lock();
        let mut topology = self.shared.topology.write();
        revoked_splits.extend(topology.table.splits());
        *topology =
            Topology { table: topology.table.initial_map().into(), members: [].into() }.into();
    }

    pub(super) fn get_shard_client(&self, shard: ShardId) -> Arc<ShardClient> {
        let known = self.shared.shards.read().get(&shard).cloned();
        known.unwrap_or_else(|| {
            let mut shards = self.shared.shards.write();
            shards.entry(shard).or_insert_with(|| self.create_shard_client(&[])).clone()
        })
    }

    fn create_shard_client(&self, members: &[Member]) -> Arc<ShardClient> {
        let addresses = list_addresses(members, &self.shared.configured_nodes);
        ShardClient::new(LeaderClient::new(&self.shared.transport, Role::Log, addresses))
    }

    /// Returns each shard's result, by shard index. It includes the shards that the calls reveal, and
    /// none that they revoke.
    pub(super) async fn call_every_shard<T, F: Future<Output = T>>(
        &self,
        call: impl Fn(ShardId) -> F,
    ) -> Vec<T> {
        let mut results = Vec::new();
        loop {
            let table = self.get_slot_table();
            results.truncate(table.shard_count().into());
            let calls: Vec<_> = table.shards().skip(results.len()).map(&call).collect();
            if calls.is_empty() {
                return results;
            }
            results.extend(join_all(calls).await);
        }
    }

    /// Succeeds if the table now differs from `used_table`, so that the request which failed with
    /// `error` should be repeated. Otherwise it returns the error.
    pub(super) async fn recover_from(
        &self,
        error: LogError,
        used_table: &SlotTable,
    ) -> Result<(), LogError> {
        match &error {
            LogError::Call { shard, error: CallError::Status(Status::Rejected(reason)) }
                if reason.starts_with(MOVED_PREFIX) =>
            {
                self.fetch_splits(*shard).await?;
            }
            // The slots may have moved from a shard that is down, or a restore has removed the shard.
            LogError::Call { shard, .. } if error.is_transient() => {
                self.poll_topology().await;
                if let Some(split) = used_table.get_origin(*shard) {
                    _ = self.with_timeout(POLL_TIMEOUT).fetch_splits(split.parent).await;
                }
            }
            _ => {}
        }
        if self.get_topology().table != *used_table { Ok(()) } else { Err(error) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_configuration_overrides_the_addresses_that_a_split_stored() {
        let build_nodes = |names: [&str; 3], host: &str| {
            names.map(|name| Member { name: name.into(), address: format!("{host}-{name}") })
        };
        let founders = build_nodes(["a", "c", "d"], "old");
        let configured = build_nodes(["b", "c", "d"], "new");
        assert_eq!(list_addresses(&founders, &configured), ["new-c", "new-d", "new-b", "old-a"]);
    }
}
