//! The controller's methods.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use shadowtee_capture::{Fingerprint, GenerationId, ProducerId, RunId};
use shadowtee_rpc::Role::{Admin, Agent, Controller, Worker};
use shadowtee_rpc::{CodecError, Message, Method, Role};

use crate::*;

/// A message that is encoded as JSON.
pub struct Json<T>(pub T);

impl<T: Serialize + DeserializeOwned + Send + 'static> Message for Json<T> {
    fn encode(&self, chunks: &mut Vec<Bytes>) -> Result<(), CodecError> {
        chunks.push(
            serde_json::to_vec(&self.0).map_err(|error| CodecError::Other(error.into()))?.into(),
        );
        Ok(())
    }

    fn decode(bytes: Bytes) -> Result<Self, CodecError> {
        serde_json::from_slice(&bytes).map(Self).map_err(|error| CodecError::Other(error.into()))
    }
}

/// A method of the controller. Every one may be repeated.
pub type ControllerMethod<Request, Response> = Method<Json<Request>, Json<Response>>;

const fn declare<Request, Response>(
    name: &'static str,
    roles: &[Role],
) -> ControllerMethod<Request, Response> {
    Method::new(name, roles).idempotent()
}

/// See [`ControllerClient::send_agent_heartbeat`].
pub const AGENT_HEARTBEAT: ControllerMethod<AgentHeartbeat, Option<VersionedSettings>> =
    declare("controller.agent_heartbeat", &[Agent]);
/// See [`ControllerClient::report_gateways`].
pub const REPORT_GATEWAYS: ControllerMethod<Vec<ProducerId>, bool> =
    declare("controller.report_gateways", &[Agent]);
/// See [`ControllerClient::send_worker_heartbeat`].
pub const WORKER_HEARTBEAT: ControllerMethod<WorkerHeartbeat, WorkerPlan> =
    declare("controller.worker_heartbeat", &[Worker]);
/// See [`ControllerClient::send_snapshot_heartbeat`].
pub const SNAPSHOT_HEARTBEAT: ControllerMethod<SnapshotHeartbeat, Option<u64>> =
    declare("controller.snapshot_heartbeat", &[Admin]);
/// See [`ControllerClient::get_settings`].
pub const GET_SETTINGS: ControllerMethod<(), Option<Settings>> =
    declare("controller.get_settings", &[Admin, Worker]);
/// See [`ControllerClient::get_policy`].
pub const GET_POLICY: ControllerMethod<Fingerprint, Option<ActivePolicy>> =
    declare("controller.get_policy", &[Admin, Worker]);
/// See [`ControllerClient::change_settings`].
pub const CHANGE_SETTINGS: ControllerMethod<SettingsChange, VersionedSettings> =
    declare("controller.change_settings", &[Admin]);
/// See [`ControllerClient::add_generation`].
pub const ADD_GENERATION: ControllerMethod<Generation, GenerationId> =
    declare("controller.add_generation", &[Admin]);
/// See [`ControllerClient::list_generations`].
pub const LIST_GENERATIONS: ControllerMethod<(), Vec<Generation>> =
    declare("controller.list_generations", &[Admin, Worker]);
/// See [`ControllerClient::list_removed_generations`].
pub const LIST_REMOVED_GENERATIONS: ControllerMethod<(), Vec<Generation>> =
    declare("controller.list_removed_generations", &[Admin, Worker]);
/// See [`ControllerClient::remove_generation`].
pub const REMOVE_GENERATION: ControllerMethod<GenerationId, ()> =
    declare("controller.remove_generation", &[Admin]);
/// See [`ControllerClient::start_run`]. The number is random, and makes a retry recognizable.
pub const START_RUN: ControllerMethod<(u64, RunRequest), Run> =
    declare("controller.start_run", &[Admin]);
/// See [`ControllerClient::replay_run`]. Unlike [`START_RUN`], it cannot name a new program.
pub const REPLAY_RUN: ControllerMethod<ReplayRequest, Run> =
    declare("controller.replay_run", &[Admin, Controller]);
/// See [`ControllerClient::change_run_for`].
pub const CHANGE_RUN: ControllerMethod<(RunId, RunChange, Option<String>), ()> =
    declare("controller.change_run", &[Admin, Controller]);
/// See [`ControllerClient::get_run`].
pub const GET_RUN: ControllerMethod<Option<RunId>, Run> =
    declare("controller.get_run", &[Admin, Controller, Worker]);
/// See [`ControllerClient::get_report`].
pub const GET_REPORT: ControllerMethod<Option<RunId>, RunReport> =
    declare("controller.get_report", &[Admin, Controller]);
/// See [`ControllerClient::list_runs`].
pub const LIST_RUNS: ControllerMethod<(), Vec<Run>> =
    declare("controller.list_runs", &[Admin, Controller]);
/// See [`ControllerClient::get_status`].
pub const GET_STATUS: ControllerMethod<(), ClusterStatus> =
    declare("controller.get_status", &[Admin, Controller]);
/// See [`ControllerClient::get_audit_log`].
pub const GET_AUDIT_LOG: ControllerMethod<(), Vec<AuditEntry>> =
    declare("controller.get_audit_log", &[Admin, Controller]);
/// See [`ControllerClient::record_shard_members`].
pub const RECORD_SHARD_MEMBERS: ControllerMethod<(), ()> =
    declare("controller.record_shard_members", &[Admin]);
/// See [`ControllerClient::forget_log_nodes`].
pub const FORGET_LOG_NODES: ControllerMethod<BTreeSet<String>, ()> =
    declare("controller.forget_log_nodes", &[Admin]);
