//! The handlers of the controller's RPC methods.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use serde::Serialize;
use serde::de::DeserializeOwned;
use shadowtee_capture::{GenerationId, RunId, ShardId, Timestamp};
use shadowtee_cluster::protocol::{self, ControllerMethod, Json};
use shadowtee_cluster::{
    AgentHeartbeat, Generation, Pace, ReplayRequest, Run, RunChange, RunRequest, RunSpec,
    SettingsChange, SnapshotHeartbeat, SnapshotState, VersionedSettings, WorkerHeartbeat,
    WorkerPlan,
};
use shadowtee_log::TimeRange;
use shadowtee_rpc::{Caller, Router, Status};

use crate::fingerprints::{find_range_masking, has_lost_fingerprint};
use crate::partition_count::{divide_among_shards, estimate_demand};
use crate::report::find_earliest_cursor;
use crate::state::{Command, NEW_RUN_ACTION, NewRun, State};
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
    methods.add(protocol::START_RUN, |call, (id, request)| call.start_run(id, request, None));
    methods.add(protocol::REPLAY_RUN, Call::replay_run);
    methods.add(protocol::CHANGE_RUN, Call::change_run);
    methods.add(protocol::REPORT_GATEWAYS, |call, gateways| async move {
        Ok(call.controller.registry.lock().record_gateways(&gateways, Instant::now()))
    });
    methods.add(protocol::RECORD_SHARD_MEMBERS, |Call { controller, .. }, ()| async move {
        controller.record_shard_members(&controller.read_every_shard().await?).await
    });
    methods.add(protocol::FORGET_LOG_NODES, |call, names| async move {
        let action = format!("forgot the log nodes {names:?}");
        call.propose_audited(action, Command::ForgetLogNodes(names)).await.map(drop)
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
        self.controller.propose_audited(actor, action, command).await
    }

    async fn handle_agent_heartbeat(
        self,
        heartbeat: AgentHeartbeat,
    ) -> Result<Option<VersionedSettings>, Status> {
        let (controller, agent_version) = (&self.controller, heartbeat.settings_version);
        let source = format!("agent {}", heartbeat.name);
        let result = controller.restore_kill_switch(heartbeat.disabled_version, &source).await;
        let has_policy = agent_version > 0 || heartbeat.policy_time > Timestamp::default();
        controller.registry.lock().record_agent(heartbeat, Instant::now());
        result?;
        // An agent without a cache would take a withdrawn policy or kill switch from restored controllers.
        if !has_policy
            && (controller.is_awaiting_agents() || controller.check_lost_policy().is_err())
        {
            // Only the leader may answer, since the agent would otherwise stay with this node.
            return controller.read_state(|_| None).await;
        }
        // An agent that has lost contact, or is ahead, keeps its settings until the log has shown whether they are lost.
        let is_awaiting = controller.is_awaiting_agents();
        let may_be_outdated = |active: &VersionedSettings| {
            is_awaiting
                && active.settings.capture.enabled
                && !(1..=active.version).contains(&agent_version)
        };
        if controller.group.read_state(|state| state.settings.as_ref().is_some_and(may_be_outdated))
        {
            return controller.read_state(|_| None).await;
        }
        let get_other_settings = |state: &State| {
            state.settings.as_ref().filter(|active| active.version != agent_version).cloned()
        };
        // Nearly every heartbeat finds no change, which needs no quorum.
        match controller.group.read_state(get_other_settings) {
            Some(_) => controller.read_state(get_other_settings).await,
            None => Ok(None),
        }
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

    async fn handle_snapshot_heartbeat(
        self,
        heartbeat: SnapshotHeartbeat,
    ) -> Result<Option<u64>, Status> {
        let (controller, now) = (self.controller, Instant::now());
        let read_assignment = |state: &State| state.snapshot_assignment.clone();
        let current = controller.read_state(read_assignment).await?;
        let next = controller.registry.lock().snapshot_election.record_heartbeat(
            &heartbeat,
            current.as_ref(),
            now,
        );
        if let Some(next) = next {
            controller.propose(Command::AssignSnapshotNode(next)).await?;
        }
        let current = controller.group.read_state(read_assignment);
        let epoch = current.filter(|it| it.incarnation == heartbeat.incarnation).map(|it| it.epoch);
        if epoch.is_some() || matches!(heartbeat.state, SnapshotState::Failed { .. }) {
            let exists = controller.registry.lock().record_snapshot_node(heartbeat, Instant::now());
            if controller.group.read_state(|state| state.has_snapshot_node != exists) {
                controller.propose(Command::RecordSnapshotNode(exists)).await?;
            }
        }
        Ok(epoch)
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
        let lost_time = (active.as_ref())
            .filter(|_| matches!(change, SettingsChange::Replace(_)))
            .and_then(|active| controller.registry.lock().find_lost_policy(active));
        let has_lost_fingerprint = lost_time.is_some()
            || (controller.group.read_state(State::get_fingerprint_activation)).is_some_and(
                |active| shards.iter().any(|shard| has_lost_fingerprint(shard, active)),
            );
        let is_replaced = matches!(change, SettingsChange::Replace(_));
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
                policy_time: Timestamp::from(SystemTime::now())
                    .max(lost_time.unwrap_or_default() + Duration::from_nanos(1)),
            };
            self.propose_audited(action, command).await?;
        }
        controller.registry.lock().has_applied_settings |= is_replaced;
        // If the log is down, the reconciler does this later.
        if let Ok(shard) = controller.log.get_shard_status(ShardId(0)).await {
            _ = controller.synchronize_kill_switch(&[shard]).await;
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
        self.controller.check_lost_policy().map_err(Status::Rejected)?;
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

    async fn replay_run(self, request: ReplayRequest) -> Result<Run, Status> {
        let ReplayRequest { request_id, range_of, spec_of, user, .. } = request;
        let Run { start, end, .. } = self.get_ended_run(range_of).await?;
        let mut spec = RunSpec {
            pace: Pace::Maximum,
            mismatches_of: request.is_mismatches_only.then_some(range_of),
            range_of: Some(range_of),
            ..self.controller.get_run(Some(spec_of)).await?.spec
        };
        if let Some(control) = spec.control.as_ref().filter(|_| request.is_control_candidate) {
            spec.candidate = control.clone();
        }
        if self.controller.read_state(|state| state.automatic_runs.contains(&spec_of)).await? {
            spec.replay.sandboxes_per_shard = 0;
        }
        self.start_run(request_id, RunRequest { spec, start: Some(start), end }, Some(user)).await
    }

    async fn get_ended_run(&self, id: RunId) -> Result<Run, Status> {
        let run = self.controller.get_run(Some(id)).await?;
        if run.is_running() {
            let advice = format!("use `shadowtee run stop {id} --wait` first");
            return Err(Status::Rejected(format!("run {id} is still running: {advice}")));
        }
        Ok(run)
    }

    async fn start_run(
        self,
        request_id: u64,
        mut request: RunRequest,
        user: Option<String>,
    ) -> Result<Run, Status> {
        if request.spec.control.is_none() {
            return Err(Status::Rejected(RunSpec::NO_CONTROL_MESSAGE.into()));
        }
        let controller = &self.controller;
        if request.start.is_none() && request.spec.database.is_some() {
            controller
                .read_state(State::check_newest_generation)
                .await?
                .map_err(Status::Rejected)?;
        }
        let shards = controller.read_every_shard().await?;
        let histories = controller.log.get_shard_histories().await.map_err(convert_log_error)?;
        let open_ids = shards.iter().flat_map(|shard| shard.runs.keys());
        let deleted_ids = histories.iter().flat_map(|history| &history.deleted_runs);
        let last_log_run_id = open_ids.chain(deleted_ids).max().copied().unwrap_or_default();
        let (now, slot_table) =
            (controller.get_cluster_time().await?, controller.log.get_slot_table());
        let is_partition_count_automatic = request.spec.replay.sandboxes_per_shard == 0;
        if is_partition_count_automatic {
            let demand =
                estimate_demand(&shadowtee_log::sum_ledgers(&shards), request.end.is_none());
            let capacity = controller.registry.lock().sum_partition_capacities(Instant::now());
            request.spec.replay.sandboxes_per_shard =
                divide_among_shards(demand.min(capacity), &slot_table);
        }
        let mut action = format!("{NEW_RUN_ACTION} of {}", request.spec.candidate.name);
        // Every attempt at a partition must select the same sessions.
        if let Some(id) = request.spec.mismatches_of {
            self.get_ended_run(id).await?;
            let summary = controller.log.get_run_summary(id).await.map_err(convert_log_error)?;
            if summary.verdicts.mismatches == 0 {
                return Err(Status::Rejected(format!("run {id} has no mismatch to replay")));
            }
            action += &format!(" on the mismatches of run {id}");
        }
        action.extend(user.map(|user| format!(" (for {user})")));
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
            is_partition_count_automatic,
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
            RunChange::RevokeAcceptance(location, kind, status_change, _) => {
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
