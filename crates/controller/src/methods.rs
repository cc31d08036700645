//! The handlers of the controller's RPC methods.

use std::sync::Arc;
use std::time::{Duration, Instant};

use serde::Serialize;
use serde::de::DeserializeOwned;
use shadowtee_capture::{GenerationId, RunId, Timestamp};
use shadowtee_cluster::protocol::{self, ControllerMethod, Json};
use shadowtee_cluster::{
    AgentHeartbeat, Run, RunChange, RunRequest, Settings, VersionedSettings, WorkerHeartbeat,
    WorkerPlan,
};
use shadowtee_rpc::{Router, Status};

use crate::report::find_earliest_cursor;
use crate::state::{Command, NewRun, State};
use crate::{Controller, convert_log_error};

/// How long `apply_settings` waits for every shard before it asks the caller to retry.
const ACTIVATION_TIMEOUT: Duration = Duration::from_secs(2);

pub fn add_methods(router: &mut Router, controller: &Arc<Controller>) {
    let mut methods = Methods { router, controller };
    methods.add(protocol::AGENT_HEARTBEAT, |controller, heartbeat| async move {
        controller.handle_agent_heartbeat(heartbeat).await
    });
    methods.add(protocol::WORKER_HEARTBEAT, |controller, heartbeat| async move {
        controller.handle_worker_heartbeat(heartbeat).await
    });
    methods.add(protocol::GET_SETTINGS, |controller, ()| async move {
        controller.read_state(|state| Some(state.settings.as_ref()?.settings.clone())).await
    });
    methods.add(protocol::APPLY_SETTINGS, |controller, settings| async move {
        controller.apply_settings(settings).await
    });
    methods.add(protocol::ADD_GENERATION, |controller, generation| async move {
        controller.propose(Command::AddGeneration(generation)).await.map(GenerationId)
    });
    methods.add(protocol::LIST_GENERATIONS, |controller, ()| async move {
        controller.read_state(|state| state.generations.clone()).await
    });
    methods.add(protocol::REMOVE_GENERATION, |controller, id| async move {
        controller.remove_generation(id).await
    });
    methods.add(protocol::START_RUN, |controller, (request_id, request)| async move {
        controller.start_run(request_id, request).await
    });
    methods.add(protocol::CHANGE_RUN, |controller, (run, change)| async move {
        controller.change_run(run, change).await
    });
    methods.add(protocol::GET_RUN, |controller, id| async move { controller.get_run(id).await });
    methods.add(protocol::LIST_RUNS, |controller, ()| async move {
        controller.read_state(|state| state.runs.values().cloned().collect()).await
    });
    methods
        .add(protocol::GET_REPORT, |controller, id| async move { controller.get_report(id).await });
    methods
        .add(protocol::GET_STATUS, |controller, ()| async move { controller.get_status().await });
}

struct Methods<'a> {
    router: &'a mut Router,
    controller: &'a Arc<Controller>,
}

impl Methods<'_> {
    /// Serves `method` on the leader. Any other node redirects the caller.
    fn add<Request, Response, F>(
        &mut self,
        method: ControllerMethod<Request, Response>,
        handler: fn(Arc<Controller>, Request) -> F,
    ) where
        Request: Serialize + DeserializeOwned + Send + 'static,
        Response: Serialize + DeserializeOwned + Send + 'static,
        F: Future<Output = Result<Response, Status>> + Send + 'static,
    {
        self.router.add_with_state(
            method,
            self.controller,
            move |controller, Json(request)| async move {
                let leadership = controller.group.watch_leadership().borrow().clone();
                if !leadership.is_leader {
                    return Err(Status::NotLeader {
                        leader_address: leadership.leader.map(|leader| leader.address),
                    });
                }
                handler(controller, request).await.map(Json)
            },
        );
    }
}

impl Controller {
    async fn handle_agent_heartbeat(
        &self,
        heartbeat: AgentHeartbeat,
    ) -> Result<Option<VersionedSettings>, Status> {
        let agent_version = heartbeat.settings_version;
        self.registry.lock().record_agent(heartbeat, Instant::now());
        let get_other_settings = |state: &State| {
            state.settings.as_ref().filter(|active| active.version != agent_version).cloned()
        };
        // Nearly every heartbeat finds no change, which needs no quorum.
        match self.group.read_state(get_other_settings) {
            Some(_) => self.read_state(get_other_settings).await,
            None => Ok(None),
        }
    }

    async fn handle_worker_heartbeat(
        &self,
        heartbeat: WorkerHeartbeat,
    ) -> Result<WorkerPlan, Status> {
        let worker = heartbeat.worker.clone();
        self.registry.lock().record_worker(heartbeat, Instant::now());
        self.read_state(|state| {
            let owned = state.iter_open_partitions().filter(|(_, owner)| *owner == Some(&worker));
            let assignments: Vec<_> = owned.map(|(assignment, _)| assignment).collect();
            let is_assigned =
                |run: &&Run| assignments.iter().any(|assignment| assignment.run == run.id);
            let runs = state.runs.values().filter(is_assigned).cloned().collect();
            WorkerPlan { assignments, runs, generations: state.generations.clone() }
        })
        .await
    }

    async fn apply_settings(&self, settings: Settings) -> Result<u64, Status> {
        // The kill switch must work while the log is down. Only a new fingerprint needs the log.
        let fingerprint = settings.policy.fingerprint;
        let has_fingerprint = |state: &State| {
            state
                .settings
                .as_ref()
                .is_some_and(|active| active.settings.policy.fingerprint == fingerprint)
        };
        let shards = if self.read_state(has_fingerprint).await? {
            Vec::new()
        } else {
            self.read_every_shard().await?
        };
        let closed_timestamp =
            shards.iter().map(|shard| shard.health.closed).min().unwrap_or_default();
        let log_version = shards
            .iter()
            .filter_map(|shard| Some(shard.active_fingerprint?.version))
            .max()
            .unwrap_or(0);
        let version = self
            .propose(Command::ApplySettings { settings, closed_timestamp, log_version })
            .await?;

        let mut applied = self.group.watch_applied_end_index();
        let confirmation = async {
            while !self.group.read_state(State::is_policy_confirmed) {
                applied.changed().await.ok()?;
            }
            Some(version)
        };
        let confirmed_version =
            tokio::time::timeout(ACTIVATION_TIMEOUT, confirmation).await.ok().flatten();
        confirmed_version.ok_or_else(|| {
            Status::Unavailable("not every shard has activated the fingerprint yet".into())
        })
    }

    async fn remove_generation(&self, id: GenerationId) -> Result<(), Status> {
        let shards = self.read_every_shard().await?;
        let cursors = self.read_state(|state| {
            state.runs.values().map(|run| (run.id, find_earliest_cursor(run, &shards))).collect()
        });
        self.propose(Command::RemoveGeneration { id, cursors: cursors.await? }).await.map(drop)
    }

    async fn start_run(&self, request_id: u64, request: RunRequest) -> Result<Run, Status> {
        let shards = self.read_every_shard().await?;
        let last_log_run_id =
            shards.iter().flat_map(|shard| shard.runs.keys().copied()).max().unwrap_or_default();
        let (now, shard_map) = (self.get_cluster_time().await?, self.log.shard_map());
        let new_run = NewRun { request_id, request, now, shard_map, last_log_run_id };
        let id = self.propose(Command::StartRun(Box::new(new_run))).await?;
        self.get_run(Some(RunId(id))).await
    }

    async fn change_run(&self, run: RunId, change: RunChange) -> Result<(), Status> {
        let now = self.get_cluster_time().await?;
        self.propose(Command::ChangeRun { run, change, now }).await.map(drop)
    }

    pub(crate) async fn get_run(&self, id: Option<RunId>) -> Result<Run, Status> {
        self.read_state(|state| state.find_run(id).cloned()).await?.map_err(Status::Rejected)
    }

    pub(crate) async fn get_cluster_time(&self) -> Result<Timestamp, Status> {
        self.log.get_cluster_time().await.map_err(convert_log_error)
    }
}
