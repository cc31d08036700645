//! The client of the controller.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use shadowtee_capture::{Fingerprint, GenerationId, ProducerId, RunId};
use shadowtee_config::Config;
use shadowtee_rpc::{CallError, LeaderClient, Role, Status, Transport};

use crate::protocol::{self, ControllerMethod, Json};
use crate::*;

/// A paused leader may cost a heartbeat this long before the next node is tried.
const HEARTBEAT_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(1);
const HEARTBEAT_CALL_TIMEOUT: Duration = Duration::from_secs(3);
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(5);
const CALL_TIMEOUT: Duration = Duration::from_secs(15);

/// A failed call to the controller.
#[derive(Debug, thiserror::Error)]
pub enum ControllerError {
    /// The controller refused the request, for this reason.
    #[error("{0}")]
    Refused(String),
    /// No leader answered in time. The request may have taken effect.
    #[error(
        "the controller is unavailable; is `shadowtee up` or `shadowtee controller` running? {0}"
    )]
    Unavailable(CallError),
    /// The controller answers, but a log shard does not. The request may have taken effect.
    #[error("no leader of log shard {shard_index} answers: {}", node_problems.join("; "))]
    LogUnavailable {
        /// The first such shard.
        shard_index: usize,
        /// The cluster's [`node_problems`](ClusterStatus::node_problems).
        node_problems: Vec<String>,
    },
}

/// Calls the controllers' leader.
#[derive(Clone)]
pub struct ControllerClient {
    leader: LeaderClient,
}

impl ControllerClient {
    /// Creates a client for the `[controller.NAME]` nodes. It connects on first use.
    pub fn new(config: &Config, transport: &Transport) -> Self {
        let addresses = config.controllers.values().map(|controller| &controller.address);
        Self { leader: LeaderClient::new(transport, Role::Controller, addresses) }
    }

    /// Reports an agent's health. Returns the settings if their version differs from the agent's.
    pub async fn send_agent_heartbeat(
        &self,
        heartbeat: AgentHeartbeat,
    ) -> Result<Option<VersionedSettings>, ControllerError> {
        self.call_within(
            protocol::AGENT_HEARTBEAT,
            heartbeat,
            HEARTBEAT_ATTEMPT_TIMEOUT,
            HEARTBEAT_CALL_TIMEOUT,
        )
        .await
    }

    /// Reports an agent's tees that may be gateways. Returns whether any agent has recently
    /// reported another one.
    pub async fn report_gateways(
        &self,
        gateways: Vec<ProducerId>,
    ) -> Result<bool, ControllerError> {
        let method = protocol::REPORT_GATEWAYS;
        self.call_within(method, gateways, HEARTBEAT_ATTEMPT_TIMEOUT, HEARTBEAT_CALL_TIMEOUT).await
    }

    /// Reports a worker's health and returns its plan.
    pub async fn send_worker_heartbeat(
        &self,
        heartbeat: WorkerHeartbeat,
    ) -> Result<WorkerPlan, ControllerError> {
        self.call_within(
            protocol::WORKER_HEARTBEAT,
            heartbeat,
            HEARTBEAT_ATTEMPT_TIMEOUT,
            HEARTBEAT_CALL_TIMEOUT,
        )
        .await
    }

    /// Reports a snapshot node's health. Returns its fencing epoch if it is the active one.
    pub async fn send_snapshot_heartbeat(
        &self,
        heartbeat: SnapshotHeartbeat,
    ) -> Result<Option<u64>, ControllerError> {
        self.call_within(
            protocol::SNAPSHOT_HEARTBEAT,
            heartbeat,
            HEARTBEAT_ATTEMPT_TIMEOUT,
            HEARTBEAT_CALL_TIMEOUT,
        )
        .await
    }

    /// Makes the controllers remember the nodes of each shard now. They also do so periodically.
    pub async fn record_shard_members(&self) -> Result<(), ControllerError> {
        let method = protocol::RECORD_SHARD_MEMBERS;
        self.call_within(method, (), HEARTBEAT_CALL_TIMEOUT, HEARTBEAT_CALL_TIMEOUT).await
    }

    /// Declares that the log nodes `names` no longer hold any shard, so that a new log may be used.
    pub async fn forget_log_nodes(&self, names: BTreeSet<String>) -> Result<(), ControllerError> {
        self.call(protocol::FORGET_LOG_NODES, names).await
    }

    /// Returns the active settings, or `None` before the first `shadowtee apply`.
    pub async fn get_settings(&self) -> Result<Option<Settings>, ControllerError> {
        self.call(protocol::GET_SETTINGS, ()).await
    }

    /// Returns the active or earlier policy with `fingerprint`, if the controllers have it.
    pub async fn get_policy(
        &self,
        fingerprint: Fingerprint,
    ) -> Result<Option<ActivePolicy>, ControllerError> {
        self.call(protocol::GET_POLICY, fingerprint).await
    }

    /// Applies `change`, and returns the active settings once every shard accepts their fingerprint.
    /// A new fingerprint is refused while a run needs the old one.
    pub async fn change_settings(
        &self,
        change: SettingsChange,
    ) -> Result<VersionedSettings, ControllerError> {
        self.call(protocol::CHANGE_SETTINGS, change).await
    }

    /// Registers a complete snapshot. Refused unless it has the active fingerprint.
    pub async fn add_generation(
        &self,
        generation: Generation,
    ) -> Result<GenerationId, ControllerError> {
        self.call(protocol::ADD_GENERATION, generation).await
    }

    /// Returns every generation, oldest first.
    pub async fn list_generations(&self) -> Result<Vec<Generation>, ControllerError> {
        self.call(protocol::LIST_GENERATIONS, ()).await
    }

    /// Returns the generations that were removed most recently.
    pub async fn list_removed_generations(&self) -> Result<Vec<Generation>, ControllerError> {
        self.call(protocol::LIST_REMOVED_GENERATIONS, ()).await
    }

    /// Removes a generation from the catalog. Refused while a run needs it.
    pub async fn remove_generation(&self, id: GenerationId) -> Result<(), ControllerError> {
        self.call(protocol::REMOVE_GENERATION, id).await
    }

    /// Starts a run. Refused if its range spans two fingerprints or precedes every snapshot.
    pub async fn start_run(&self, request: RunRequest) -> Result<Run, ControllerError> {
        self.call_with_log(protocol::START_RUN, (rand::random(), request)).await
    }

    /// Starts a run from the stored range and settings of earlier runs.
    pub async fn replay_run(&self, request: ReplayRequest) -> Result<Run, ControllerError> {
        self.call_with_log(protocol::REPLAY_RUN, request).await
    }

    /// Stops, cancels or deletes a run.
    pub async fn change_run(&self, id: RunId, change: RunChange) -> Result<(), ControllerError> {
        self.call_with_log(protocol::CHANGE_RUN, (id, change, None)).await
    }

    /// Changes a run on behalf of `user`, whom the audit log names beside the caller.
    pub async fn change_run_for(
        &self,
        user: String,
        id: RunId,
        change: RunChange,
    ) -> Result<(), ControllerError> {
        self.call_with_log(protocol::CHANGE_RUN, (id, change, Some(user))).await
    }

    /// Returns the latest administrative changes, oldest first.
    pub async fn get_audit_log(&self) -> Result<Vec<AuditEntry>, ControllerError> {
        self.call(protocol::GET_AUDIT_LOG, ()).await
    }

    /// Returns the run `id`, or the newest run.
    pub async fn get_run(&self, id: Option<RunId>) -> Result<Run, ControllerError> {
        self.call(protocol::GET_RUN, id).await
    }

    /// Returns the results of the run `id`, or of the newest run.
    pub async fn get_report(&self, id: Option<RunId>) -> Result<RunReport, ControllerError> {
        self.call_with_log(protocol::GET_REPORT, id).await
    }

    /// Returns every run, oldest first.
    pub async fn list_runs(&self) -> Result<Vec<Run>, ControllerError> {
        self.call(protocol::LIST_RUNS, ()).await
    }

    /// Returns the health of the cluster.
    pub async fn get_status(&self) -> Result<ClusterStatus, ControllerError> {
        self.call(protocol::GET_STATUS, ()).await
    }

    /// Returns [`ControllerError::LogUnavailable`] if the controller reports a shard without a leader.
    pub async fn find_log_outage(&self) -> Option<ControllerError> {
        let status = self.call_within(protocol::GET_STATUS, (), ATTEMPT_TIMEOUT, ATTEMPT_TIMEOUT);
        let ClusterStatus { shards, node_problems, .. } = status.await.ok()?;
        let shard_index = shards.iter().position(Option::is_none)?;
        Some(ControllerError::LogUnavailable { shard_index, node_problems })
    }

    /// Like [`Self::call`], for a method that also fails while a log shard has no leader.
    async fn call_with_log<Request, Response>(
        &self,
        method: ControllerMethod<Request, Response>,
        request: Request,
    ) -> Result<Response, ControllerError>
    where
        Request: Serialize + DeserializeOwned + Send + 'static,
        Response: Serialize + DeserializeOwned + Send + 'static,
    {
        match self.call(method, request).await {
            Err(error @ ControllerError::Unavailable(_)) => {
                Err(self.find_log_outage().await.unwrap_or(error))
            }
            result => result,
        }
    }

    async fn call<Request, Response>(
        &self,
        method: ControllerMethod<Request, Response>,
        request: Request,
    ) -> Result<Response, ControllerError>
    where
        Request: Serialize + DeserializeOwned + Send + 'static,
        Response: Serialize + DeserializeOwned + Send + 'static,
    {
        self.call_within(method, request, ATTEMPT_TIMEOUT, CALL_TIMEOUT).await
    }

    async fn call_within<Request, Response>(
        &self,
        method: ControllerMethod<Request, Response>,
        request: Request,
        attempt_timeout: Duration,
        timeout: Duration,
    ) -> Result<Response, ControllerError>
    where
        Request: Serialize + DeserializeOwned + Send + 'static,
        Response: Serialize + DeserializeOwned + Send + 'static,
    {
        let leader = self.leader.with_attempt_timeout(attempt_timeout);
        match leader.call(method, &Json(request), timeout).await {
            Ok(Json(response)) => Ok(response),
            Err(CallError::Status(Status::Rejected(reason) | Status::PermissionDenied(reason))) => {
                Err(ControllerError::Refused(reason))
            }
            Err(error) => Err(ControllerError::Unavailable(error)),
        }
    }
}
