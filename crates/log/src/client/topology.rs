//! Keeps the client's slot table current, and requests splits.
//!
//! A client starts with the table of its configuration. A shard refuses a request that an outdated
//! table would answer incompletely, and the client then fetches that shard's table and repeats it.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use shadowtee_capture::{ShardId, SlotTable, Split};
use shadowtee_replication::Member;
use shadowtee_rpc::{CallError, LeaderClient, Role, Status};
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
}

impl ShardClient {
    pub fn new(leader: LeaderClient) -> Arc<Self> {
        Arc::new(Self { leader, is_accepting: false.into() })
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

    /// Returns a table with every split that was committed before the call. It needs every shard.
    pub async fn fetch_slot_table(&self) -> Result<SlotTable, LogError> {
        let results = self.call_every_shard(|shard| self.fetch_splits(shard)).await;
        results.into_iter().try_for_each(|result| result.map(drop))?;
        Ok(self.get_slot_table())
    }

    /// Returns the splits of `shard`. The read is linearizable.
    pub async fn fetch_splits(&self, shard: ShardId) -> Result<Vec<Split>, LogError> {
        let topology = match self.call(shard, protocol::GET_TOPOLOGY, ()).await {
            Err(LogError::Call { error, .. }) if error.is_unknown_method() => Topology::default(),
            result => result?,
        };
        self.merge_topology(&topology)?;
        Ok(topology.table.iter_splits(shard).copied().collect())
    }

    /// Adds the splits that some log node knows of, if one answers. Each call asks the next node.
    pub(crate) async fn poll_topology(&self) {
        let nodes = &self.shared.nodes;
        for _ in 0..nodes.len().min(MAX_POLLED_NODE_COUNT) {
            let node = &nodes[self.shared.poll_count.fetch_add(1, Relaxed) % nodes.len()];
            if let Ok(topology) = node.call(protocol::GET_KNOWN_TOPOLOGY, &(), POLL_TIMEOUT).await {
                return drop(self.merge_topology(&topology));
            }
        }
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

    pub(crate) fn merge_topology(&self, other: &Topology) -> Result<(), LogError> {
        let known = self.get_topology();
        let [configured, stored] =
            [&known.table, &other.table].map(|it| it.initial_map().shard_count);
        if stored != 0 && stored != configured {
            return Err(LogError::ShardCountChanged { configured, stored });
        }
        if known.includes(other) {
            return Ok(());
        }
        let mut topology = self.shared.topology.write();
        // A configuration from before the split may list none of the new shard's nodes.
        for (&shard, members) in
            other.members.iter().filter(|it| !topology.members.contains_key(it.0))
        {
            self.shared.shards.write().insert(shard, self.create_shard_client(members));
        }
        Arc::make_mut(&mut topology).merge(other);
        Ok(())
    }

    /// Forgets the splits of a log that was removed.
    pub(super) fn reset_topology(&self) {
        let mut topology = self.shared.topology.write();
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

    /// Returns each shard's result, by shard index. It includes the shards that the calls reveal.
    pub(super) async fn call_every_shard<T, F: Future<Output = T>>(
        &self,
        call: impl Fn(ShardId) -> F,
    ) -> Vec<T> {
        let mut results = Vec::new();
        loop {
            let calls: Vec<_> =
                self.get_slot_table().shards().skip(results.len()).map(&call).collect();
            if calls.is_empty() {
                return results;
            }
            results.extend(join_all(calls).await);
        }
    }

    /// Succeeds if the table is now newer than `used_table`, so that the request which failed with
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
            // The slots may have moved from a shard that is down.
            error if error.is_transient() => self.poll_topology().await,
            _ => {}
        }
        let is_newer = self.get_topology().table.shard_count() > used_table.shard_count();
        if is_newer { Ok(()) } else { Err(error) }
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
