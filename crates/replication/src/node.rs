//! The Raft groups of one process.

use std::collections::BTreeMap;
use std::panic::AssertUnwindSafe;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, Either, FutureExt, join_all, ready};
use parking_lot::{Mutex, RwLock};
use serde::Serialize;
use serde::de::DeserializeOwned;
use shadowtee_rpc::{Message, Method, Router, Schedule, Status, Transport};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};
use tracing::Instrument;

use crate::applier::Machine;
use crate::disk::{Disk, SystemDisk};
use crate::proposals::ProposalQueue;
use crate::protocol::{Addressed, GroupMethod, Methods, Request};
use crate::replica::Replica;
use crate::store::Store;
use crate::types::{Vote, get_node_id};
use crate::{
    Group, GroupOptions, MembershipError, StartError, StateMachine, admin, log_repair, service,
};

const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);

/// The Raft groups of one process. All members of a group have the role of `transport`. The groups
/// run until [`Node::shutdown`], or until the node and all its [`Group`] handles are dropped.
#[derive(Clone)]
pub struct Node(Arc<NodeState>);

struct NodeState {
    name: String,
    node_id: u64,
    schedule: Schedule,
    directory: PathBuf,
    disk: Arc<dyn Disk>,
    transport: Transport,
    replicas: RwLock<BTreeMap<String, Arc<Replica>>>,
    tasks: Mutex<JoinSet<()>>,
    writers: Mutex<JoinSet<()>>,
    /// Dropping it ends the peers' calls, which would keep a stopped replica and its directory's lock.
    lifetime: watch::Sender<()>,
}

impl Node {
    /// Creates and locks `directory`, where the node called `name` stores its groups.
    pub fn open(name: &str, directory: &Path, transport: &Transport) -> Result<Self, StartError> {
        let disk = SystemDisk::open(directory)
            .map_err(|source| StartError::Storage { path: directory.into(), source })?;
        Ok(Self::create(name, directory, Arc::new(disk), transport))
    }

    /// Creates a node on a simulated disk.
    pub fn with_disk(name: &str, disk: Arc<dyn Disk>, transport: &Transport) -> Self {
        Self::create(name, Path::new(name), disk, transport)
    }

    fn create(name: &str, directory: &Path, disk: Arc<dyn Disk>, transport: &Transport) -> Self {
        Self(Arc::new(NodeState {
            name: name.into(),
            node_id: get_node_id(name),
            schedule: Schedule::start(),
            directory: directory.into(),
            disk,
            transport: transport.clone(),
            replicas: RwLock::default(),
            tasks: Mutex::default(),
            writers: Mutex::default(),
            lifetime: watch::Sender::new(()),
        }))
    }

    /// Adds the methods that peers and operators call. They also serve groups that start later.
    pub fn add_methods(&self, router: &mut Router) {
        let methods = Methods::new(self.0.transport.role());
        self.add_group_method(router, methods.append, service::handle_append);
        self.add_group_method(router, methods.install, service::handle_install);
        self.add_group_method(router, methods.vote, |it, body, _| service::handle_vote(it, body));
        self.add_group_method(router, methods.fetch, |it, body, _| service::handle_fetch(it, body));
        self.add_peer_method(router, methods.take_over, |it, body, _| {
            service::handle_take_over(it, body)
        });
        self.add_peer_method(router, methods.report, |it, (), _| async move {
            Ok(it.build_report().await)
        });
        self.add_peer_method(router, methods.count_missing, |it, (), _| {
            ready(Ok(it.count_missing_entries()))
        });
        self.add_peer_method(router, methods.fetch_common, |it, body, _| {
            log_repair::handle_fetch_common(it, body)
        });
        self.add_peer_method(router, methods.add_chunk, |it, body, payloads| {
            ready(it.snapshot_buffer.add_chunk(body, &payloads))
        });
        self.add_peer_method(router, methods.has_reserve, |it, (), _| {
            ready(Ok(it.has_own_reserve_space()))
        });
        self.add_peer_method(router, methods.can_connect, |it, id, _| async move {
            Ok(it.can_connect(id).await)
        });

        let node = Arc::downgrade(&self.0);
        router.add_with_state(admin::LIST_IDENTITIES, &node, |node, ()| async move {
            let replicas = upgrade_node(&node)?.replicas.read().clone();
            Ok(replicas.into_iter().map(|(name, replica)| (name, replica.get_identity())).collect())
        });
        router.add_with_state(admin::LIST_GROUPS, &node, |node, ()| async move {
            let node = upgrade_node(&node)?;
            Ok(node.replicas.read().values().map(|replica| replica.get_status()).collect())
        });
        router.add_with_state(admin::CHANGE_MEMBERS, &node, |node, (group, members)| async move {
            let replica = upgrade_node(&node)?.find_replica(&group)?;
            match replica.change_members(&members).await {
                Ok(()) => Ok(None),
                Err(MembershipError::Pending(obstacle)) => Ok(Some(obstacle)),
                Err(MembershipError::Propose(error)) => Err(error.into()),
                Err(MembershipError::Invalid(reason)) => Err(Status::Rejected(reason)),
            }
        });
    }

    fn add_group_method<Body, Response: Message, F>(
        &self,
        router: &mut Router,
        method: GroupMethod<Body, Response>,
        handler: fn(Arc<Replica>, Body, Vec<Bytes>) -> F,
    ) where
        Body: Serialize + DeserializeOwned + Send + 'static,
        F: Future<Output = Result<Response, Status>> + Send + 'static,
    {
        self.add_peer_method(router, method, move |it, (identity, body), payloads| {
            match it.check_sender(&identity) {
                Ok(()) => Either::Left(handler(it, body, payloads)),
                Err(status) => {
                    it.abort_if_group_is_duplicate(Vote::NOBODY);
                    Either::Right(ready(Err(status)))
                }
            }
        });
    }

    fn add_peer_method<Body, Response: Message, F>(
        &self,
        router: &mut Router,
        method: Method<Request<Body>, Response>,
        handler: impl Fn(Arc<Replica>, Body, Vec<Bytes>) -> F + Send + Sync + 'static,
    ) where
        Request<Body>: Message,
        F: Future<Output = Result<Response, Status>> + Send + 'static,
    {
        router.add_with_state(method, &Arc::downgrade(&self.0), move |node, request| {
            let Addressed { group, node_id, body } = request.header;
            let replica = upgrade_node(&node).and_then(|node| match node_id == node.node_id {
                true => Ok((node.find_replica(&group)?, node.lifetime.subscribe())),
                false => Err(Status::Rejected(format!("this address belongs to {}", node.name))),
            });
            match replica {
                Ok((replica, lifetime)) => {
                    replica.store.disk.abort_if_restored();
                    Either::Left(run_until_stopped(
                        handler(replica, body, request.payloads),
                        lifetime,
                    ))
                }
                Err(status) => Either::Right(ready(Err(status))),
            }
        });
    }

    /// Opens a group's store and restores `state_machine`, which must be in its initial state. It
    /// does not wait for peers: the group forms or rejoins in the background. On a node that is not
    /// a member, the replica stays idle until [`Group::change_members`] adds it.
    pub async fn start_group<S: StateMachine>(
        &self,
        options: GroupOptions,
        state_machine: S,
    ) -> Result<Group<S>, StartError> {
        let node = &self.0;
        let name = options.name.clone();
        let to_invalid = |reason| StartError::Invalid { group: name.clone(), reason };
        options.validate().map_err(to_invalid)?;
        if node.replicas.read().contains_key(&name) {
            return Err(to_invalid("it is already running".into()));
        }
        let (store, writer) =
            Store::open(node.disk.clone(), options.clone(), node.node_id).await.map_err(
                |source| StartError::Storage { path: node.directory.join(&name), source },
            )?;
        let state = Arc::new(RwLock::new(state_machine));
        let machine = Machine::new(state.clone());
        machine
            .restore_checkpoint(store.get_checkpoint())
            .map_err(|error| to_invalid(format!("cannot restore its checkpoint: {error}")))?;
        let replica = Arc::new(Replica {
            is_preferred_leader: options.preferred_leader.as_ref() == Some(&node.name),
            options,
            schedule: node.schedule,
            node_id: node.node_id,
            transport: node.transport.clone(),
            methods: Methods::new(node.transport.role()),
            store,
            machine,
            proposals: ProposalQueue::new(),
            raft: Default::default(),
            floor: Default::default(),
            is_outsider: false.into(),
            is_removed: false.into(),
            is_unused: false.into(),
            external_storage: Default::default(),
            leadership: Default::default(),
            state_changed: Default::default(),
            purge_index: Default::default(),
            is_installing_snapshot: Default::default(),
            snapshot_buffer: Default::default(),
            election_pause_end: Mutex::new(Instant::now()),
            follower_conditions: Default::default(),
            first_commit_end_index: Default::default(),
            is_complete: false.into(),
            last_commit: Mutex::new((0, Instant::now())),
            is_quorum_exhausted: false.into(),
            fetch_peer_id: Default::default(),
        });
        let span = tracing::info_span!("replica", group = name);
        let supervise = |task: BoxFuture<'static, ()>| {
            abort_on_panic(task, node.disk.clone(), name.clone()).instrument(span.clone())
        };
        node.writers.lock().spawn(supervise(writer.boxed()));
        let mut tasks = node.tasks.lock();
        tasks.spawn(supervise(replica.clone().run().boxed()));
        tasks.spawn(supervise(replica.clone().maintain_storage().boxed()));
        tasks.spawn(supervise(replica.clone().repair_segments().boxed()));
        node.replicas.write().insert(name, replica.clone());
        Ok(Group { replica, state, _node: self.clone() })
    }

    /// Hands over leaderships and stops all groups.
    pub async fn shutdown(&self) {
        let replicas: Vec<_> = self.0.replicas.read().values().cloned().collect();
        join_all(replicas.iter().map(|replica| replica.hand_over_leadership(|_| true))).await;
        self.0.replicas.write().clear();
        let mut tasks = std::mem::take(&mut *self.0.tasks.lock());
        tasks.shutdown().await;
        join_all(replicas.iter().map(|replica| {
            replica.leadership.send_replace(Default::default());
            timeout(SHUTDOWN_TIMEOUT, async {
                if let Some(raft) = replica.raft.get() {
                    let _ = raft.shutdown().await;
                }
                replica.store.close().await;
            })
        }))
        .await;
        let mut writers = std::mem::take(&mut *self.0.writers.lock());
        writers.shutdown().await;
    }
}

impl NodeState {
    fn find_replica(&self, group: &str) -> Result<Arc<Replica>, Status> {
        let replica = self.replicas.read().get(group).cloned();
        replica.ok_or_else(|| Status::Unavailable(format!("{} does not run {group}", self.name)))
    }
}

/// A replica cannot recover from the loss of a task, and its node would keep answering without it.
async fn abort_on_panic(task: BoxFuture<'static, ()>, disk: Arc<dyn Disk>, group: String) {
    if AssertUnwindSafe(task).catch_unwind().await.is_err() {
        disk.abort_node(&format!("a task of the replica of {group} panicked"));
    }
}

async fn run_until_stopped<T>(
    call: impl Future<Output = Result<T, Status>>,
    mut lifetime: watch::Receiver<()>,
) -> Result<T, Status> {
    tokio::select! {
        biased;
        result = call => result,
        _ = lifetime.changed() => Err(build_stopped_status()),
    }
}

fn build_stopped_status() -> Status {
    Status::Unavailable("the node has stopped".into())
}

fn upgrade_node(node: &Weak<NodeState>) -> Result<Arc<NodeState>, Status> {
    node.upgrade().ok_or_else(build_stopped_status)
}
