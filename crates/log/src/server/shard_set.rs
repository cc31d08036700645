//! The replicas of one log node. It starts one for each shard that a split adds.
//!
//! A node learns of added shards from its own replicas and from its peers, and caches them in a file,
//! so that it restarts an added shard even while the shard's parent is down.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use shadowtee_capture::ShardId;
use shadowtee_config::Config;
use shadowtee_replication::{GroupOptions, Member, Node};
use shadowtee_rpc::Status;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::node_clock::NodeClock;
use super::objects::{NodeContext, ShardObjects};
use super::shard::Shard;
use super::{ServerError, build_group_options};
use crate::index::Index;
use crate::state::ShardState;
use crate::tier::SpanStore;
use crate::topology::Topology;
use crate::{LogClient, checked_file};

const TOPOLOGY_FILE_NAME: &str = "topology";
const TOPOLOGY_FILE_VERSION: u8 = 1;
const POLL_INTERVAL: Duration = Duration::from_millis(400);

/// The running replicas, by shard.
#[derive(Clone, Default)]
pub(super) struct ShardSet(Arc<RwLock<BTreeMap<ShardId, Arc<Shard>>>>);

impl ShardSet {
    pub fn list_shards(&self) -> Vec<Arc<Shard>> {
        self.0.read().values().cloned().collect()
    }

    /// Whether the node has entries, and restart markers vouch for all of them.
    pub fn is_disk_current(&self) -> bool {
        let mut shards = self.list_shards();
        shards.retain(|shard| shard.group.get_status().log_end_index > 0);
        !shards.is_empty() && shards.iter().all(|shard| shard.group.is_disk_current())
    }

    pub fn get_first_shard(&self) -> Arc<Shard> {
        self.0.read()[&ShardId(0)].clone()
    }

    /// Another node may have the shard, since each learns of a split in its own time.
    pub fn find_shard(&self, id: ShardId) -> Result<Arc<Shard>, Status> {
        let shards = self.0.read();
        shards.get(&id).cloned().ok_or_else(|| {
            Status::Unavailable(format!(
                "no shard {id} among this node's {}; all nodes need the same cluster.shard_count",
                shards.len()
            ))
        })
    }

    pub fn find_active_shard(&self, id: ShardId) -> Result<Arc<Shard>, Status> {
        self.find_shard(id).and_then(|shard| shard.check_active().map(|()| shard))
    }
}

/// Returns the topology that the node in `directory` has cached, or an empty one.
pub(super) fn load_topology(directory: &Path) -> Topology {
    checked_file::load(&directory.join(TOPOLOGY_FILE_NAME), TOPOLOGY_FILE_VERSION)
        .unwrap_or_default()
}

pub(super) struct ShardStarter {
    pub config: Config,
    pub directory: PathBuf,
    pub context: NodeContext,
    pub node: Node,
    pub clock: Arc<NodeClock>,
    /// Holds the node's topology.
    pub log: LogClient,
    pub shards: ShardSet,
    pub tasks: JoinSet<()>,
}

impl ShardStarter {
    /// Starts a replica of each known shard that has none.
    pub async fn start_shards(&mut self) -> Result<(), ServerError> {
        let topology = self.log.get_topology();
        for id in topology.iter_replicated_shards() {
            if self.shards.find_shard(id).is_err() {
                self.start_shard(id, &topology).await?;
            }
        }
        Ok(())
    }

    async fn start_shard(&mut self, id: ShardId, topology: &Topology) -> Result<(), ServerError> {
        let options = self.build_options(id, topology);
        let path = self.directory.join(format!("{}-index", options.name));
        let index = Index::open(&path).map_err(|error| ServerError::Storage { path, error })?;
        let path = self.directory.join(format!("{}-objects", options.name));
        let opened = SpanStore::open_directory(&path).await;
        let (directory, copies) = opened.map_err(|error| ServerError::Storage { path, error })?;
        let group = self.node.start_group(options, ShardState::new(id)).await?;
        let objects =
            Arc::new(ShardObjects::new(id, group.clone(), self.context.clone(), directory, copies));
        let shard =
            Arc::new(Shard::new(id, &self.config, group, index, self.clock.clone(), objects));
        shard.group.set_external_storage(Arc::downgrade(&shard) as _);
        self.tasks.spawn(shard.clone().run_indexer());
        self.tasks.spawn(shard.clone().run_ticks());
        self.tasks.spawn(shard.clone().run_retention());
        self.tasks.spawn(shard.clone().run_splits(self.log.clone()));
        self.tasks.spawn(shard.clone().run_tiering(self.log.clone()));
        self.tasks.spawn(shard.clone().run_counting());
        self.tasks.spawn(shard.clone().run_directory_upkeep(self.log.clone()));
        self.tasks.spawn(shard.clone().run_store_upkeep());
        self.tasks.spawn(shard.clone().run_index_pinning());
        if id != ShardId(0) {
            self.tasks.spawn(shard.clone().run_dictionary_copying(self.log.clone()));
        }
        self.shards.0.write().insert(id, shard);
        Ok(())
    }

    /// An added shard forms with the planned members, since the nodes' configurations may differ.
    /// It has no data until its split is committed, so no other node needs to confirm that it is new.
    fn build_options(&self, id: ShardId, topology: &Topology) -> GroupOptions {
        let mut options = build_group_options(&self.config, id);
        options.should_trust_disk = self.context.should_trust_disk;
        if let Some(members) = topology.members.get(&id) {
            let mut nodes = [options.initial_members, options.other_nodes].concat();
            let take_configured = |member: &Member| {
                let index = nodes.iter().position(|node| node.name == member.name);
                options.unconfigured_names.extend(index.is_none().then(|| member.name.clone()));
                index.map_or_else(|| member.clone(), |index| nodes.remove(index))
            };
            options.initial_members = members.iter().map(take_configured).collect();
            options.other_nodes = topology.table.get_origin(id).map_or(Vec::new(), |_| nodes);
        }
        options
    }

    /// Never returns. It panics if a task of a replica does.
    pub async fn follow_topology(mut self) {
        let path = self.directory.join(TOPOLOGY_FILE_NAME);
        let (mut saved, mut has_failed) = (load_topology(&self.directory), false);
        loop {
            while let Some(result) = self.tasks.try_join_next() {
                result.expect("a task of a shard failed");
            }
            for shard in self.shards.list_shards() {
                _ = shard.group.read_state(|state| self.log.merge_topology(&state.splits.topology));
            }
            self.log.poll_topology().await;
            let topology = self.log.get_topology();
            if !(saved.includes(&topology) && saved.table.splits() == topology.table.splits())
                && checked_file::save(&path, TOPOLOGY_FILE_VERSION, &*topology).await.is_ok()
            {
                saved = Topology::clone(&topology);
            }
            let result = self.start_shards().await;
            if let (Err(error), false) = (&result, has_failed) {
                tracing::error!(%error, "cannot start the replica of an added shard; retrying");
            }
            has_failed = result.is_err();
            sleep(POLL_INTERVAL).await;
        }
    }
}
