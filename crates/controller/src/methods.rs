//! The handlers of the controller's RPC methods.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use serde::Serialize;
use serde::de::DeserializeOwned;
use shadowtee_capture::{GenerationId, RunId, Timestamp};
use shadowtee_cluster::protocol::{self, ControllerMethod, Json};
use shadowtee_cluster::{
    AgentHeartbeat, AuditEntry, Generation, Run, RunChange, RunRequest, SettingsChange,
    SnapshotHeartbeat, VersionedSettings, WorkerHeartbeat, WorkerPlan,
};
use shadowtee_log::TimeRange;
use shadowtee_rpc::{Caller, Router, Status};

use crate::fingerprints::{find_range_masking, has_lost_fingerprint};
use crate::report::find_earliest_cursor;
use crate::state::{Command, NewRun, State};
use crate::{Controller, convert_log_error};

/// How long `change_settings` waits for every shard before it asks the caller to retry.
const ACTIVATION_TIMEOUT: Duration = Duration::from_secs(2);

/// One call on the leader.
struct Call {
    controller: Arc<Controller>,
    caller: Caller,
}

pub fn add_methods(router: &mut Router, controller: &Arc<Controller>) {
    let mut methods = Methods { router, controller };
    methods.add(protocol::AGENT_HEARTBEAT, Call::handle_agent_heartbeat);
    methods.add(protocol::WORKER_HEARTBEAT, Call::handle_worker_heartbeat);
    methods.add(protocol::SNAPSHOT_HEARTBEAT, Call::handle_snapshot_heartbeat);
    methods.add(protocol::CHANGE_SETTINGS, Call::change_settings);
    methods.add(protocol::ADD_GENERATION, Call::add_generation);
    methods.add(protocol::REMOVE_GENERATION, Call::remove_generation);
    methods.add(protocol::START_RUN, Call::start_run);
    methods.add(protocol::CHANGE_RUN, Call::change_run);
    methods.add(protocol::REPORT_GATEWAYS, |call, gateways| async move {
        Ok(call.controller.registry.lock().record_gateways(&gateways, Instant::now()))
    });
    methods.add(protocol::GET_POLICY, |call, fingerprint| {
        call.read(move |state| state.get_policy(fingerprint).cloned())
    });
    methods.add(protocol::GET_SETTINGS, |call, ()| {
        call.read(|state| Some(state.settings.as_ref()?.settings.clone()))
    });
    methods
        .add(protocol::LIST_GENERATIONS, |call, ()| call.read(|state| state.generations.clone()));
    methods.add(protocol::LIST_REMOVED_GENERATIONS, |call, ()| {
        call.read(|state| state.removed_generations.clone().into())
    });
    methods.add(protocol::LIST_RUNS, |call, ()| {
        call.read(|state| state.runs.values().cloned().collect())
    });
    methods
        .add(protocol::GET_AUDIT_LOG, |call, ()| call.read(|state| state.audit_log.clone().into()));
    methods.add(protocol::GET_RUN, |call, id| async move { call.controller.get_run(id).await });
    methods
        .add(protocol::GET_REPORT, |call, id| async move { call.controller.get_report(id).await });
    methods.add(protocol::GET_STATUS, |call, ()| async move { call.controller.get_status().await });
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
        handler: fn(Call, Request) -> F,
    ) where
        Request: Serialize + DeserializeOwned + Send + 'static,
        Response: Serialize + DeserializeOwned + Send + 'static,
        F: Future<Output = Result<Response, Status>> + Send + 'static,
    {
        let controller = Arc::clone(self.controller);
        self.router.add(method, move |Json(request), caller| {
            let leadership = controller.group.watch_leadership().borrow().clone();
            let call = Call { controller: Arc::clone(&controller), caller };
            async move {
                if !leadership.is_leader {
                    return Err(Status::NotLeader {
                        leader_address: leadership.leader.map(|leader| leader.address),
                    });
                }
                handler(call, request).await.map(Json)
            }
        });
    }
}

impl Call {
    async fn read<T>(self, read: impl FnOnce(&State) -> T) -> Result<T, Status> {
        self.controller.read_state(read).await
    }

    /// Proposes an administrator's `command`, and logs it as `action`.
    async fn propose_audited(&self, action: String, command: Command) -> Result<u64, Status> {
        let actor = format!("{} at {}", self.caller.role, self.caller.address.ip());
        let entry = AuditEntry { time: SystemTime::now().into(), actor, action };
        let id =
            self.controller.propose(Command::Audited(entry.clone(), Box::new(command))).await?;
        let is_logged = |state: &State| state.audit_log.iter().any(|it| it.time == entry.time);
        if self.controller.group.read_state(is_logged) {
            tracing::info!(actor = entry.actor, action = entry.action, "audit");
        }
        Ok(id)
    }

    async fn handle_agent_heartbeat(
        self,
        heartbeat: AgentHeartbeat,
    ) -> Result<Option<VersionedSettings>, Status> {
        let (controller, agent_version) = (&self.controller, heartbeat.settings_version);
        let result = self.restore_kill_switch(&heartbeat).await;
        controller.registry.lock().record_agent(heartbeat, Instant::now());
        result?;
        let get_other_settings = |state: &State| {
            state.settings.as_ref().filter(|active| active.version != agent_version).cloned()
        };
        // Nearly every heartbeat finds no change, which needs no quorum.
        match controller.group.read_state(get_other_settings) {
            Some(_) => controller.read_state(get_other_settings).await,
            None => Ok(None),
        }
    }

    /// Turns the kill switch on if the agent has it from settings that the controllers have lost.
    async fn restore_kill_switch(&self, heartbeat: &AgentHeartbeat) -> Result<(), Status> {
        let Some(version) = heartbeat.disabled_version else { return Ok(()) };
        let is_lost = |state: &State| state.has_lost_kill_switch(version);
        if !self.controller.group.read_state(is_lost)
            || !self.controller.read_state(is_lost).await?
        {
            return Ok(());
        }
        let action = format!(
            "applied enabled = false, which agent {} has from the lost settings version {version}",
            heartbeat.name
        );
        let command = Command::ChangeSettings {
            change: SettingsChange::Adjust { enabled: Some(false), sample_ratio: None },
            closed_timestamp: Timestamp::default(),
            log_version: 0,
            has_lost_fingerprint: false,
        };
        self.propose_audited(action, command).await.map(drop)
    }

    async fn handle_worker_heartbeat(
        self,
        heartbeat: WorkerHeartbeat,
    ) -> Result<WorkerPlan, Status> {
        let worker = heartbeat.worker.clone();
        self.controller.registry.lock().record_worker(heartbeat, Instant::now());
        let build_plan = |state: &State| {
            let owned = state.iter_open_partitions().filter(|(_, owner)| *owner == Some(&worker));
            let assignments: Vec<_> = owned.map(|(assignment, _)| assignment).collect();
            let is_assigned =
                |run: &&Run| assignments.iter().any(|assignment| assignment.run == run.id);
            let runs = state.runs.values().filter(is_assigned).cloned().collect();
            WorkerPlan { assignments, runs, generations: state.generations.clone() }
        };
        self.controller.read_state(build_plan).await
    }

    async fn handle_snapshot_heartbeat(self, heartbeat: SnapshotHeartbeat) -> Result<(), Status> {
        let controller = self.controller;
        let exists = controller.registry.lock().record_snapshot_node(heartbeat, Instant::now());
        if controller.group.read_state(|state| state.has_snapshot_node != exists) {
            controller.propose(Command::RecordSnapshotNode(exists)).await?;
        }
        Ok(())
    }

    async fn change_settings(self, change: SettingsChange) -> Result<VersionedSettings, Status> {
        let controller = &self.controller;
        let active = controller.read_state(|state| state.settings.clone()).await?;
        let active_settings = active.as_ref().map(|active| &active.settings);
        // The state machine applies `change` again, to the settings that are active by then.
        let expected = change.apply_to(active_settings).map_err(Status::Rejected)?;
        let fingerprint = expected.policy.fingerprint;
        // The kill switch must work while the log is down, so only a new fingerprint needs it.
        let shards = match (active_settings.map(|it| it.policy.fingerprint), &change) {
            (current, _) if current != Some(fingerprint) => controller.read_every_shard().await?,
            (_, SettingsChange::Replace(_)) => {
                Vec::from_iter(controller.read_shards().await.into_iter().flatten())
            }
            (_, SettingsChange::Adjust { .. }) => Vec::new(),
        };
        let has_lost_fingerprint = (controller.group.read_state(State::get_fingerprint_activation))
            .is_some_and(|active| shards.iter().any(|shard| has_lost_fingerprint(shard, active)));
        if active_settings != Some(&expected) || has_lost_fingerprint {
            let closed_timestamp =
                shards.iter().map(|shard| shard.health.closed).min().unwrap_or_default();
            let versions =
                shards.iter().filter_map(|shard| Some(shard.active_fingerprint?.version));
            let log_version = versions.max().unwrap_or(0);
            let action = format!(
                "applied fingerprint {fingerprint}, enabled = {}, sample_ratio = {}",
                expected.capture.enabled, expected.capture.sample_ratio
            );
            let command = Command::ChangeSettings {
                change,
                closed_timestamp,
                log_version,
                has_lost_fingerprint,
            };
            self.propose_audited(action, command).await?;
        }

        let mut applied = controller.group.watch_applied_end_index();
        let confirmation = async {
            while !controller.group.read_state(State::is_policy_confirmed) {
                applied.changed().await.ok()?;
            }
            controller.group.read_state(|state| state.settings.clone())
        };
        let confirmed = tokio::time::timeout(ACTIVATION_TIMEOUT, confirmation).await.ok().flatten();
        confirmed.ok_or_else(|| {
            Status::Unavailable("not every shard has activated the fingerprint yet".into())
        })
    }

    async fn add_generation(self, generation: Generation) -> Result<GenerationId, Status> {
        let action = format!("added the snapshot of {}", generation.timestamp);
        self.propose_audited(action, Command::AddGeneration(generation)).await.map(GenerationId)
    }

    async fn remove_generation(self, id: GenerationId) -> Result<(), Status> {
        let shards = self.controller.read_every_shard().await?;
        let get_cursors = |state: &State| {
            state.runs.values().map(|run| (run.id, find_earliest_cursor(run, &shards))).collect()
        };
        let command = Command::RemoveGeneration {
            id,
            cursors: self.controller.read_state(get_cursors).await?,
        };
        self.propose_audited(format!("removed generation {id}"), command).await.map(drop)
    }

    async fn start_run(self, (request_id, request): (u64, RunRequest)) -> Result<Run, Status> {
        let controller = &self.controller;
        let shards = controller.read_every_shard().await?;
        let histories = controller.log.get_shard_histories().await.map_err(convert_log_error)?;
        let open_ids = shards.iter().flat_map(|shard| shard.runs.keys());
        let deleted_ids = histories.iter().flat_map(|history| &history.deleted_runs);
        let last_log_run_id = open_ids.chain(deleted_ids).max().copied().unwrap_or_default();
        let (now, slot_table) =
            (controller.get_cluster_time().await?, controller.log.get_slot_table());
        let action = format!("started a run of {}", request.spec.candidate.name);
        // A shard that a split added has had no capture before that split.
        let purge_times = shards.iter().filter_map(|shard| {
            let start = slot_table.get_origin(shard.shard).map(|split| split.after);
            Some(shard.health.purged_through).filter(|&time| Some(time) > start)
        });
        let purged_through = purge_times.max().unwrap_or_default();
        // A default start is in the period of the active policy.
        let through = request.end.unwrap_or(Timestamp::MAX);
        let range = TimeRange { after: request.start.unwrap_or(through), through };
        let is_closed = shards.iter().all(|shard| through <= shard.health.closed);
        let masking =
            Some(find_range_masking(&histories, range, is_closed).map_err(Status::Rejected)?);
        let new_run = NewRun {
            request_id,
            request,
            now,
            slot_table,
            last_log_run_id,
            purged_through,
            masking,
        };
        let id = self.propose_audited(action, Command::StartRun(Box::new(new_run))).await?;
        controller.get_run(Some(RunId(id))).await
    }

    async fn change_run(
        self,
        (run, change, user): (RunId, RunChange, Option<String>),
    ) -> Result<(), Status> {
        let mut action = match &change {
            RunChange::Stop => format!("stopped run {run}"),
            RunChange::Cancel => format!("cancelled run {run}"),
            RunChange::Delete => format!("deleted run {run}"),
            RunChange::Accept(rule) => format!(
                "added to run {run} the rule `{rule}`: {}",
                rule.reason.as_deref().unwrap_or_default()
            ),
            RunChange::Revoke(rule) => format!("removed from run {run} the rule `{rule}`"),
            RunChange::AcceptDifference(new) => format!(
                "added to run {run} the acceptance of `{} {}`{}: {}",
                new.location,
                new.kind,
                format_status_change(&new.status_change),
                new.reason
            ),
            RunChange::RevokeAcceptance(location, kind, status_change) => {
                let suffix = format_status_change(status_change);
                format!("removed from run {run} the acceptance of `{location} {kind}`{suffix}")
            }
        };
        action.extend(user.map(|user| format!(" (for {user})")));
        let now = self.controller.get_cluster_time().await?;
        self.propose_audited(action, Command::ChangeRun { run, change, now }).await.map(drop)
    }
}

fn format_status_change(status_change: &Option<String>) -> String {
    status_change.iter().map(|change| format!(" from {change}")).collect()
}
