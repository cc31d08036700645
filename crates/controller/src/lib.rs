//! The controller: replicated metadata, and the assignment of partitions to workers.
//!
//! It is on no per-request path. Agents, workers and the log keep working while it is down.

mod duplicates;
mod fingerprints;
mod health;
mod kill_switch;
mod load;
mod lost_verdicts;
mod methods;
mod partition_count;
mod placement;
mod progress;
mod reconcile;
mod registry;
mod report;
mod restarts;
mod run_progress;
mod scaling;
mod snapshot_election;
mod state;

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use shadowtee_capture::{RunId, Timestamp};
use shadowtee_cluster::{AuditEntry, CONTROLLER_GROUP, Run, list_controllers};
use shadowtee_config::{Config, ControllerConfig};
use shadowtee_log::{LogClient, LogError, ShardStatus};
use shadowtee_replication::{Group, GroupOptions, Node};
use shadowtee_rpc::{Router, Status, Transport};
use tokio::sync::Notify;

pub use crate::duplicates::check_duplicate_shards;
use crate::load::LoadMonitor;
use crate::progress::ProgressMonitor;
use crate::registry::Registry;
use crate::state::{Command, State};

/// Short enough that one shard without a leader delays neither the others nor a caller for long.
const LOG_TIMEOUT: Duration = Duration::from_secs(2);

/// The controller could not start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// The address is unusable.
    #[error(transparent)]
    Bind(#[from] shadowtee_rpc::BindError),
    /// The data directory is unusable.
    #[error(transparent)]
    Replication(#[from] shadowtee_replication::StartError),
}

struct Controller {
    name: String,
    config: Config,
    group: Group<State>,
    log: LogClient,
    transport: Transport,
    registry: Mutex<Registry>,
    /// Locked after `registry`.
    progress: Mutex<ProgressMonitor>,
    /// Locked after `registry`.
    load: Mutex<LoadMonitor>,
    /// Wakes the reconciler after a change of the metadata.
    changed: Notify,
}

/// Runs the controller called `name` until `shutdown` completes. For `should_trust_disk`, see
/// [`GroupOptions::should_trust_disk`].
pub async fn run(
    config: &Config,
    name: &str,
    node_config: &ControllerConfig,
    should_trust_disk: bool,
    transport: &Transport,
    shutdown: impl Future<Output = ()>,
) -> Result<(), StartError> {
    let listen =
        node_config.listen.map_or_else(|| node_config.address.clone(), |listen| listen.to_string());
    let listener = transport.bind(&listen).await?;

    let node = Node::open(name, &config.get_node_directory("controller", name), transport)?;
    let defaults = GroupOptions::new(CONTROLLER_GROUP, list_controllers(config));
    let options = GroupOptions { should_trust_disk, ..defaults };
    let group = node.start_group(options, State::default()).await?;
    let controller = Arc::new(Controller {
        name: name.into(),
        log: LogClient::new(transport, config).with_timeout(LOG_TIMEOUT),
        config: config.clone(),
        group,
        transport: transport.clone(),
        registry: Mutex::default(),
        progress: Mutex::default(),
        load: Mutex::default(),
        changed: Notify::new(),
    });

    let mut router = Router::new();
    node.add_methods(&mut router);
    methods::add_methods(&mut router, &controller);
    let _server = listener.serve(router);
    tracing::info!(name, listen, "controller started");
    tokio::select! {
        () = controller.reconcile_forever() => {}
        () = controller.purge_entries_forever() => {}
        () = shutdown => {}
    }
    node.shutdown().await;
    Ok(())
}

impl Controller {
    async fn propose(&self, command: Command) -> Result<u64, Status> {
        let reply = self.group.propose(command.encode()).await?.map_err(Status::Rejected)?;
        self.changed.notify_one();
        Ok(reply)
    }

    /// Proposes `command`, and records `action` by `actor` in the audit log.
    async fn propose_audited(
        &self,
        actor: String,
        action: String,
        command: Command,
    ) -> Result<u64, Status> {
        let entry = AuditEntry { time: SystemTime::now().into(), actor, action };
        let id = self.propose(Command::Audited(entry.clone(), Box::new(command))).await?;
        let is_logged = |state: &State| state.audit_log.iter().any(|it| it.time == entry.time);
        if self.group.read_state(is_logged) {
            tracing::info!(actor = entry.actor, action = entry.action, "audit");
        }
        Ok(id)
    }

    /// Reads the latest state. Fails unless this node is the leader.
    async fn read_state<T>(&self, read: impl FnOnce(&State) -> T) -> Result<T, Status> {
        self.group.wait_for_read_barrier().await?;
        Ok(self.group.read_state(read))
    }

    async fn get_run(&self, id: Option<RunId>) -> Result<Run, Status> {
        self.read_state(|state| state.find_run(id).cloned()).await?.map_err(Status::Rejected)
    }

    async fn get_cluster_time(&self) -> Result<Timestamp, Status> {
        self.log.get_cluster_time().await.map_err(convert_log_error)
    }

    /// Returns each shard's status, by shard index.
    async fn read_shards(&self) -> Vec<Result<ShardStatus, LogError>> {
        let mut results = self.log.read_shard_statuses().await;
        self.reject_duplicate_shards(&mut results).await;
        results
    }

    async fn read_every_shard(&self) -> Result<Vec<ShardStatus>, Status> {
        self.read_shards().await.into_iter().collect::<Result<_, _>>().map_err(convert_log_error)
    }
}

fn convert_log_error(error: LogError) -> Status {
    if error.is_transient() {
        Status::Unavailable(error.to_string())
    } else {
        Status::Rejected(error.to_string())
    }
}
