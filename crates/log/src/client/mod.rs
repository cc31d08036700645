//! The client of all shards.

mod append;
mod attachments;
mod clock;
mod dictionary_uses;
pub(crate) mod files;
mod join;
mod merge;
mod read;
mod runs;
mod topology;
mod verdict_scan;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use parking_lot::RwLock;
use serde::Serialize;
use serde::de::DeserializeOwned;
use shadowtee_capture::{Dictionaries, FormatError, ShardId, Split, Timestamp};
use shadowtee_config::Config;
use shadowtee_replication::Member;
use shadowtee_rpc::{CallError, LeaderClient, Message, Role, Transport};

pub use self::attachments::{AttachmentPage, AttachmentReader};
pub use self::clock::FallbackReference;
use self::dictionary_uses::DictionaryUses;
pub use self::join::VerdictJoin;
pub use self::merge::MergedReader;
pub use self::read::{Chunk, Lookup, Reader};
pub use self::runs::{Outcomes, VerdictPage};
use self::topology::ShardClient;
pub use self::verdict_scan::VerdictScan;
use crate::protocol::{self, ShardMethod};
use crate::server::list_nodes;
use crate::topology::Topology;
use crate::{Ledger, ShardStatus, build_group_options, sum_ledgers};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(10);
/// An attempt must outlast a long poll, and is what a paused leader costs.
const MIN_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_READ_TIMEOUT: Duration = Duration::from_mins(2);
/// A fast read multiplies the read timeout by this, since slow ones may follow it.
const READ_TIMEOUT_DECAY: f64 = 0.9;

/// A request to the log failed.
#[derive(Debug, thiserror::Error)]
pub enum LogError {
    /// No leader answered in time, or it refused the request.
    #[error("log shard {shard}: {error}")]
    Call {
        /// The shard.
        shard: ShardId,
        /// The error of the last attempt.
        error: CallError,
    },
    /// No shard has had all of these slots.
    #[error("the slot range {0} is not inside one shard")]
    InvalidSlots(shadowtee_capture::SlotRange),
    /// The configuration is not that of the log.
    #[error(
        "cluster.shard_count is {configured}, but the log was created with {stored}; restore the \
         setting, which `shadowtee shard split` does not change"
    )]
    ShardCountChanged {
        /// The setting.
        configured: u16,
        /// The number of shards before the first split.
        stored: u16,
    },
    /// The shard is new, and may be a second group beside the one that has the captures.
    #[error("log shard {shard} is new, and is not used while {obstacle}")]
    UnconfirmedShard {
        /// The shard.
        shard: ShardId,
        /// What is known about the other log nodes.
        obstacle: String,
    },
    /// No shard has enough slots for a split.
    #[error("the log has {0} shards, and none has enough slots for another split")]
    TooManyShards(u16),
    /// Verdicts or a dictionary could not be encoded or decoded.
    #[error(transparent)]
    Format(#[from] FormatError),
}

impl LogError {
    /// Whether the same request can succeed later. Every request is safe to repeat.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::Call { error, .. } if error.is_transient())
            || matches!(self, Self::UnconfirmedShard { .. })
    }
}

/// A client of the whole log. Clones share connections and known leaders.
///
/// Each method follows leader changes and retries until the client's timeout, 10 s by default.
/// Reads of captures and verdicts get more time after the leader has been slow.
/// Every method is idempotent.
#[derive(Clone)]
pub struct LogClient {
    shared: Arc<Shared>,
    timeout: Duration,
}

struct Shared {
    transport: Transport,
    /// Locked before `topology`.
    revoked_splits: parking_lot::Mutex<Vec<Split>>,
    /// Locked before `shards`.
    topology: RwLock<Arc<Topology>>,
    shards: RwLock<BTreeMap<ShardId, Arc<ShardClient>>>,
    configured_nodes: Vec<Member>,
    nodes: Vec<shadowtee_rpc::Client>,
    /// Selects the node that the next poll of the topology asks.
    poll_count: AtomicUsize,
    /// Finds any node that has cluster time.
    time_source: LeaderClient,
    dictionaries: Dictionaries,
    dictionary_uses: parking_lot::Mutex<DictionaryUses>,
}

impl LogClient {
    /// Creates a client of the `[log.NAME]` nodes in `config`. It connects on demand.
    pub fn new(transport: &Transport, config: &Config) -> Self {
        // The search for a leader starts with the nodes on which the shard was formed.
        let create_client = |shard| {
            let options = build_group_options(config, shard);
            let mut nodes = [options.initial_members, options.other_nodes].concat();
            nodes.sort_by_key(|node| Some(&node.name) != options.preferred_leader.as_ref());
            LeaderClient::new(transport, Role::Log, nodes.iter().map(|node| &node.address))
        };
        let shard_map = config.cluster.shard_map();
        let shards =
            shard_map.shards().map(|shard| (shard, ShardClient::new(create_client(shard))));
        let shared = Shared {
            transport: transport.clone(),
            revoked_splits: Default::default(),
            topology: Arc::new(Topology { table: shard_map.into(), members: [].into() }).into(),
            shards: RwLock::new(shards.collect()),
            configured_nodes: list_nodes(config),
            nodes: (config.log_nodes.values())
                .map(|node| transport.get_client(Role::Log, &node.address))
                .collect(),
            poll_count: AtomicUsize::new(0),
            time_source: create_client(ShardId(0)),
            dictionaries: Dictionaries::default(),
            dictionary_uses: Default::default(),
        };
        Self { shared: Arc::new(shared), timeout: DEFAULT_TIMEOUT }
    }

    /// Returns a clone that retries each request for at most `timeout`.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout, ..self.clone() }
    }

    /// Returns cluster time at some instant during the call.
    pub async fn get_cluster_time(&self) -> Result<Timestamp, LogError> {
        let result = self.shared.time_source.call(protocol::GET_TIME, &(), self.timeout).await;
        Ok(result.map_err(|error| LogError::Call { shard: ShardId(0), error })?.time)
    }

    /// Returns the health and ledger terms of `shard`. The read is linearizable.
    pub async fn get_shard_status(&self, shard: ShardId) -> Result<ShardStatus, LogError> {
        let earlier = self.get_topology();
        let (status, topology) = self.call(shard, protocol::GET_STATUS, ()).await?;
        self.merge_shard_topology(shard, &earlier, &topology)?;
        Ok(status)
    }

    /// Returns the status of every shard, in order.
    pub async fn get_shard_statuses(&self) -> Result<Vec<ShardStatus>, LogError> {
        self.read_shard_statuses().await.into_iter().collect()
    }

    /// Returns the status or the error of each shard, by shard index.
    pub async fn read_shard_statuses(&self) -> Vec<Result<ShardStatus, LogError>> {
        self.call_every_shard(|shard| self.get_shard_status(shard)).await
    }

    /// Makes each of `shards` wait for the running producers that only the others have heard of. Any
    /// shard's answer lets a tee copy, and its captures would be late for one that did not wait.
    pub async fn announce_producers(&self, shards: &[ShardStatus]) -> Result<(), LogError> {
        let producers = shards.iter().flat_map(|shard| &shard.producers);
        let running = producers.filter(|(_, it)| !it.is_fenced && !it.report.is_final);
        let ids = BTreeSet::from_iter(running.map(|(&id, _)| id));
        let calls = shards.iter().filter_map(|shard| {
            let unknown =
                Vec::from_iter(ids.iter().copied().filter(|id| !shard.producers.contains_key(id)));
            (!unknown.is_empty())
                .then(|| self.call(shard.shard, protocol::EXPECT_PRODUCERS, unknown))
        });
        futures::future::try_join_all(calls).await.map(drop)
    }

    /// Reads every shard and sums the ledgers.
    pub async fn get_ledger(&self) -> Result<Ledger, LogError> {
        Ok(sum_ledgers(&self.get_shard_statuses().await?))
    }

    pub(crate) async fn call<Request, Response>(
        &self,
        shard: ShardId,
        method: ShardMethod<Request, Response>,
        request: Request,
    ) -> Result<Response, LogError>
    where
        Request: Serialize + DeserializeOwned + Send + 'static,
        Response: Message,
    {
        let leader =
            self.get_shard_client(shard).leader.with_attempt_timeout(self.get_attempt_timeout());
        let result = leader.call(method, &(shard, request), self.timeout).await;
        result.map_err(|error| LogError::Call { shard, error })
    }

    /// Like [`Self::call`], for a read that costs the leader much. The leader completes a read that the
    /// client has abandoned, so a fixed timeout would keep a slow one overloaded. Instead an attempt lasts while
    /// the leader sends keepalives, up to twice the duration of recent reads.
    pub(crate) async fn call_read<Request, Response>(
        &self,
        shard: ShardId,
        method: ShardMethod<Request, Response>,
        request: Request,
    ) -> Result<Response, LogError>
    where
        Request: Serialize + DeserializeOwned + Send + 'static,
        Response: Message,
    {
        let (client, start) = (self.get_shard_client(shard), tokio::time::Instant::now());
        let timeout = self.timeout.max(*client.read_timeout.lock());
        let leader = client.leader.with_silence_timeout(self.get_attempt_timeout());
        let result = leader.call(method, &(shard, request), timeout).await;
        if matches!(result, Ok(_) | Err(CallError::Timeout { .. })) {
            let mut read_timeout = client.read_timeout.lock();
            let decayed_timeout = read_timeout.mul_f64(READ_TIMEOUT_DECAY);
            *read_timeout = decayed_timeout.max(start.elapsed() * 2).min(MAX_READ_TIMEOUT);
        }
        result.map_err(|error| LogError::Call { shard, error })
    }

    fn get_attempt_timeout(&self) -> Duration {
        (self.timeout / 2).clamp(MIN_ATTEMPT_TIMEOUT, MAX_ATTEMPT_TIMEOUT)
    }
}
