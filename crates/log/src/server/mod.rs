//! A log node: one replica of each shard that it is a member of, behind one RPC server.

mod dictionary;
mod dictionary_copies;
mod file_upkeep;
mod files;
mod indexer;
mod leader;
mod losses;
mod lost_splits;
mod node_clock;
mod object_upkeep;
mod objects;
mod read;
mod read_cache;
mod readiness;
mod retirement;
mod shard;
mod shard_set;
mod split;
mod split_search;
mod tier_counts;
mod tiering;
mod verdicts;

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::SystemTime;

use serde::Serialize;
use serde::de::DeserializeOwned;
use shadowtee_allocator::Thresholds;
use shadowtee_capture::ShardId;
use shadowtee_config::{Config, LogNodeConfig, StorageConfig};
use shadowtee_replication::{GroupOptions, Member, Node, StartError};
use shadowtee_rpc::{
    BindError, CredentialsError, Message, Role, Router, Server, Status, Transport, WithPayloads,
};
use tokio::task::JoinSet;

use self::node_clock::NodeClock;
use self::objects::NodeContext;
use self::readiness::ShardDiscovery;
use self::shard::Shard;
use self::shard_set::{ShardSet, ShardStarter, load_topology};
use self::split_search::SplitSearch;
use crate::protocol::{self, AppendRequest, AppendResponse, ShardMethod};
use crate::tier::{SpanStore, TierError, TierReader};
use crate::{AppendHeader, LogClient};

const REPLICA_COUNT: usize = 3;
/// No user waits for an append, so latency is traded for fewer rounds of messages and fsyncs.
const COMMIT_INTERVAL: std::time::Duration = std::time::Duration::from_millis(50);
/// Covers the indexer, which is the last reader of a recent entry. Ordered reads come a closing lag later.
const CACHE_DURATION: std::time::Duration = std::time::Duration::from_millis(400);
/// Retention frees whole segments and whole index spans, so each is at most this share of it.
const RETENTION_STEP_COUNT: u32 = 16;
const MAX_RETENTION_STEP: std::time::Duration = std::time::Duration::from_hours(1);
/// Deleting a segment costs a checkpoint.
const MIN_SEGMENT_DURATION: std::time::Duration = std::time::Duration::from_secs(5);

/// Returns the longest period that a span or a segment covers.
fn get_retention_step(storage: &StorageConfig) -> std::time::Duration {
    MAX_RETENTION_STEP.min(storage.retention_age / RETENTION_STEP_COUNT)
}

/// Returns how long a Raft group writes to one segment, which is the unit in which it deletes entries.
pub fn get_segment_duration(storage: &StorageConfig) -> std::time::Duration {
    get_retention_step(storage).max(MIN_SEGMENT_DURATION)
}

/// A log node cannot start.
#[derive(Debug, thiserror::Error)]
pub enum ServerError {
    /// The configuration has no such node.
    #[error("the configuration has no [log.{0}] section")]
    UnknownNode(String),
    /// The data directory belongs to a cluster with another number of shards.
    #[error(
        "{} holds data of {stored} shards, but cluster.shard_count is {configured}; restore the \
         setting and add shards with `shadowtee shard split`, or remove all data with `shadowtee teardown`",
        path.display()
    )]
    ShardCountChanged {
        /// The node's directory.
        path: PathBuf,
        /// The number of shards with which the directory was created.
        stored: String,
        /// The setting.
        configured: u16,
    },
    /// A file of the node is unusable.
    #[error("cannot use {}: {error}", path.display())]
    Storage {
        /// The file or directory.
        path: PathBuf,
        /// The cause.
        error: io::Error,
    },
    /// The node's certificate is unusable.
    #[error(transparent)]
    Credentials(#[from] CredentialsError),
    /// The node's address is unusable.
    #[error(transparent)]
    Bind(#[from] BindError),
    /// `[storage.object_store]` is unusable.
    #[error("[storage.object_store]: {0}")]
    ObjectStore(#[from] TierError),
    /// A replica cannot start.
    #[error(transparent)]
    Start(#[from] StartError),
}

/// A running log node.
pub struct LogServer {
    node: Node,
    server: Server,
    tasks: JoinSet<()>,
}

impl LogServer {
    /// Keeps the process's memory flat. Call it before any thread starts. See `journal/log-memory.md`.
    pub fn configure_allocator() {
        shadowtee_allocator::limit_arena_count(2);
        shadowtee_allocator::set_thresholds(&Thresholds {
            mmap_bytes: 2 << 20,
            trim_bytes: 2 << 20,
            padding_bytes: 128 << 10,
        });
    }

    /// Returns the number of shards that the node `[log.NAME]` knew of when it last ran.
    pub fn count_known_shards(config: &Config, name: &str) -> usize {
        let topology = load_topology(&config.get_node_directory("log", name));
        usize::from(config.cluster.shard_count) + topology.members.len()
    }

    /// Starts the node `[log.NAME]`. It does not wait for its peers.
    /// `should_trust_disk` is [`GroupOptions::should_trust_disk`].
    pub async fn start(
        config: &Config,
        name: &str,
        should_trust_disk: bool,
    ) -> Result<Self, ServerError> {
        let node_config =
            config.log_nodes.get(name).ok_or_else(|| ServerError::UnknownNode(name.into()))?;
        let transport = Transport::new(Role::Log, config.cluster.credentials_directory.as_deref())?;
        let address = node_config.listen.map_or(node_config.address.clone(), |a| a.to_string());
        let listener = transport.bind(&address).await?;
        let directory = config.get_node_directory("log", name);
        let node = Node::open(name, &directory, &transport)?;
        check_shard_count(&directory, config.cluster.shard_count)?;

        let clock = Arc::new(NodeClock::load(directory.join("clock")));
        let peers = config.log_nodes.iter().filter(|(peer_name, _)| *peer_name != name);
        let peers: Vec<_> =
            peers.map(|(_, peer)| transport.get_client(Role::Log, &peer.address)).collect();
        let (client, shards) = (LogClient::new(&transport, config), ShardSet::default());
        _ = client.merge_topology(&load_topology(&directory));
        let object_store = config.storage.object_store.as_ref().map(SpanStore::connect);
        let context = NodeContext {
            name: name.into(),
            directory: directory.clone(),
            transport: transport.clone(),
            log: client.clone(),
            log_nodes: list_nodes(config),
            object_store: object_store.transpose()?,
            section_cache: TierReader::create_cache(),
            build_lock: Arc::default(),
            missing_block_count: Arc::default(),
            split_search: Arc::new(SplitSearch::new(&directory)),
            should_trust_disk,
        };
        let mut starter = ShardStarter {
            config: config.clone(),
            directory,
            context: context.clone(),
            node: node.clone(),
            clock: clock.clone(),
            log: client.clone(),
            shards: shards.clone(),
            tasks: JoinSet::new(),
        };
        starter.start_shards().await?;

        let mut tasks = JoinSet::new();
        let is_disk_current = shards.is_disk_current();
        if !is_disk_current && let Err(error) = context.split_search.require_answers() {
            tracing::warn!(%error, "cannot record that the node's splits are unconfirmed");
        }
        tasks.spawn(context.clone().search_splits(is_disk_current));
        tasks.spawn(starter.follow_topology());
        tasks.spawn(shadowtee_allocator::run_trimming());
        tasks.spawn(shards.get_first_shard().run_dictionary_training());
        tasks.spawn(shards.get_first_shard().run_retirement(client.clone()));
        tasks.spawn(clock.clone().synchronize(shards.clone(), client.clone(), peers));

        let discovery = ShardDiscovery::new(&client, shards.clone());
        tasks.spawn(discovery.clone().verify_splits());

        let mut router = build_router(&shards, &clock, context);
        router
            .add(protocol::CHECK_SHARDS, move |(), _| std::future::ready(discovery.list_groups()));
        node.add_methods(&mut router);
        files::FileReplica::start(shards.get_first_shard(), &mut router, &mut tasks)?;
        Ok(Self { node, server: listener.serve(router), tasks })
    }

    /// Returns only if a background task has panicked. The node must then exit.
    pub async fn wait_for_failure(&mut self) -> tokio::task::JoinError {
        loop {
            match self.tasks.join_next().await {
                Some(Err(error)) => return error,
                Some(Ok(())) => {}
                None => std::future::pending().await,
            }
        }
    }

    /// Hands over the node's leaderships and stops it.
    pub async fn shutdown(mut self) {
        self.node.shutdown().await;
        self.tasks.shutdown().await;
        self.server.shutdown().await;
    }
}

/// Slots map to shards by the shard count, so another count would misplace every session.
fn check_shard_count(directory: &std::path::Path, configured: u16) -> Result<(), ServerError> {
    let path = directory.join("shard-count");
    match std::fs::read_to_string(&path).unwrap_or_default().trim() {
        stored if stored == configured.to_string() => Ok(()),
        stored if stored.parse::<u16>().is_ok() => {
            let (path, stored) = (directory.into(), stored.into());
            Err(ServerError::ShardCountChanged { path, stored, configured })
        }
        _ => std::fs::write(&path, format!("{configured}\n"))
            .map_err(|error| ServerError::Storage { path, error }),
    }
}

pub(crate) fn list_nodes(config: &Config) -> Vec<Member> {
    let to_member = |(name, node): (&String, &LogNodeConfig)| Member {
        name: name.clone(),
        address: node.address.clone(),
    };
    config.log_nodes.iter().map(to_member).collect()
}

/// Returns the name of the Raft group of `shard`.
pub fn get_group_name(shard: ShardId) -> String {
    format!("shard-{shard}")
}

/// Returns the replicas with which `shard` forms, and its preferred leader.
///
/// Consecutive shards get consecutive triples of the nodes, which are ordered by name. Each is led
/// by the member that leads the fewest earlier shards.
pub fn build_group_options(config: &Config, shard: ShardId) -> GroupOptions {
    let mut nodes = list_nodes(config);
    let (node_count, replica_count) = (nodes.len(), REPLICA_COUNT.min(nodes.len()));
    let (mut leader_counts, mut leader) = (BTreeMap::<String, u32>::new(), None);
    for shard_index in 0..=shard.0 {
        if shard_index > 0 && node_count > 0 {
            nodes.rotate_left(REPLICA_COUNT % node_count);
        }
        let names = nodes[..replica_count].iter().map(|member| &member.name);
        leader = names.min_by_key(|&name| leader_counts.get(name)).cloned();
        *leader_counts.entry(leader.clone().unwrap_or_default()).or_default() += 1;
    }
    let other_nodes = nodes.split_off(replica_count);
    let defaults = GroupOptions::new(get_group_name(shard), nodes);
    let retention_step = config.storage.retention_bytes.as_u64() / u64::from(RETENTION_STEP_COUNT);
    let segment_bytes = defaults.segment_bytes.min(retention_step);
    GroupOptions {
        other_nodes,
        preferred_leader: leader,
        segment_bytes,
        segment_duration: get_segment_duration(&config.storage),
        commit_interval: COMMIT_INTERVAL,
        cache_duration: CACHE_DURATION,
        ..defaults
    }
}

fn build_router(shards: &ShardSet, clock: &Arc<NodeClock>, context: NodeContext) -> Router {
    let mut routes = ShardRoutes { router: Router::new(), shards: shards.clone() };
    routes.add(protocol::READ, Shard::read);
    routes.add(protocol::LOOK_UP, Shard::look_up);
    routes.add(protocol::READ_VERDICTS, Shard::read_verdicts);
    routes.add(protocol::FIND_COMMIT, Shard::find_commit_index);
    routes.add(protocol::FIND_VERDICTS, Shard::find_verdicts);
    routes.add(protocol::FOLLOW_COMMITS, Shard::follow_commits);
    routes.add(protocol::GET_STATUS, |shard, ()| async move {
        let status = shard.clone().get_status(()).await?;
        shard.check_lost_splits()?;
        Ok((status, shard.read_topology()))
    });
    routes.add(protocol::GET_SUMMARY, Shard::get_summary);
    routes.add(protocol::GET_DROPS, |shard, (run, range)| async move {
        shard.read_latest(|state| state.get_drops(run, range)).await
    });
    routes.add(protocol::GET_HISTORY, |shard, ()| async move {
        shard.read_latest(|state| state.get_history()).await
    });
    routes.add(protocol::GET_PARTITION, Shard::get_partition);
    routes.add(protocol::GET_DICTIONARY, Shard::get_dictionary);
    routes.add(protocol::GET_FALLBACK_TIME, |shard, ()| {
        std::future::ready(shard.check_leader().map(|()| shard.clock.take_fallback_sample()))
    });
    routes.add(protocol::COMMIT, Shard::commit);
    routes.add(protocol::MANAGE, Shard::manage);
    routes.add(protocol::REPORT_EXIT, Shard::report_exit);
    routes.add(protocol::EXPECT_PRODUCERS, Shard::expect_producers);
    routes.add(protocol::RETIRE, Shard::retire_producers);
    routes.add(protocol::FIND_DICTIONARY, Shard::find_dictionary);
    routes.add(protocol::LIMIT_DICTIONARIES, Shard::limit_dictionaries);
    routes.add(protocol::GET_TOPOLOGY, Shard::get_topology);
    routes.add(protocol::SPLIT, Shard::request_split);
    routes.add(protocol::READ_OBJECT, |shard, (id, range)| async move {
        shard.objects.directory.read_range(id, range).await.map_err(|error| match error {
            TierError::Damaged { .. } => Status::Rejected(error.to_string()),
            error => error.into(),
        })
    });
    routes.add(protocol::ACQUIRE_OBJECT, |shard, object| async move {
        Ok(shard.objects.acquire_object(&object).await?)
    });
    routes.add(protocol::CHECK_COPIES, Shard::check_copies);
    routes.add(protocol::CHECK_REPLICAS, Shard::check_replicas);
    let ShardRoutes { mut router, shards } = routes;

    let activated_shards = shards.clone();
    router.add(protocol::ACTIVATE, move |(id, snapshot), _| {
        let shard = activated_shards.find_shard(id);
        async move { shard?.activate(snapshot).await }
    });
    router.add(protocol::GET_KNOWN_TOPOLOGY, move |(), _| {
        let is_confirmed = context.split_search.check_finished().is_ok();
        std::future::ready(Ok((is_confirmed, context.log.get_topology().as_ref().clone())))
    });
    let (reference, clock) = (shards.get_first_shard(), clock.clone());
    let offer_clock = clock.clone();
    router.add(protocol::OFFER_TIME, move |offer, _| {
        std::future::ready(Ok(offer_clock.receive_offer(offer)))
    });
    let relay_clock = clock.clone();
    router.add(protocol::GET_RELAYED_TIME, move |(), _| {
        std::future::ready(relay_clock.take_relayed_sample())
    });
    router.add(protocol::GET_TIME, move |(), _| std::future::ready(clock.take_sample()));
    router.add(protocol::GET_WALL_TIME, |(), _| std::future::ready(Ok(SystemTime::now().into())));
    router.add(protocol::GET_REFERENCE_TIME, move |(), _| {
        std::future::ready(reference.check_leader().and_then(|()| reference.clock.take_sample()))
    });
    add_append_method(&mut router, shards);
    router
}

fn add_append_method(router: &mut Router, shards: ShardSet) {
    router.add(protocol::APPEND, move |request, _| {
        let WithPayloads { header: request, mut payloads } = request;
        let AppendRequest { shard, header, last_split_time, origin_time } = request;
        let header = AppendHeader { last_split_time, origin_time, ..header };
        let shard = shards.find_active_shard(shard);
        async move {
            let shard = shard?;
            let reply = shard.append(header, payloads.pop().unwrap_or_default()).await?;
            let topology = reply.has_other_splits().then(|| shard.read_topology());
            Ok(AppendResponse { reply, topology })
        }
    });
}

struct ShardRoutes {
    router: Router,
    shards: ShardSet,
}

impl ShardRoutes {
    fn add<Request, Response, F>(
        &mut self,
        method: ShardMethod<Request, Response>,
        handler: fn(Arc<Shard>, Request) -> F,
    ) where
        Request: Serialize + DeserializeOwned + Send + 'static,
        Response: Message,
        F: Future<Output = Result<Response, Status>> + Send + 'static,
    {
        let shards = self.shards.clone();
        self.router.add(method, move |(id, request), _| {
            let response = shards.find_active_shard(id).map(|shard| handler(shard, request));
            async move { response?.await }
        });
    }
}
