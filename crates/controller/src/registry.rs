//! The nodes that report to this leader. Nothing here is replicated, and the caller supplies the
//! time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use shadowtee_capture::{Fingerprint, ProducerId, RunId, SlotRange, Timestamp};
use shadowtee_cluster::{
    AgentHeartbeat, Assignment, HEARTBEAT_TIMEOUT, NodeStatus, PartitionActivity, PartitionFailure,
    PartitionPhase, SnapshotHeartbeat, SnapshotState, VersionedSettings, WorkerHeartbeat, WorkerId,
};

use crate::restarts::Restarts;
use crate::snapshot_election::SnapshotElection;

/// The delay before a failed partition starts again. It doubles with each consecutive failure.
const FIRST_RESTART_DELAY: Duration = Duration::from_millis(500);
const MAX_RESTART_DELAY: Duration = Duration::from_secs(60);
/// A node that has been silent for this long is no longer listed.
const EXPIRY_TIME: Duration = Duration::from_hours(1);
/// The error with which the snapshot node exited is shown for this long, even if it runs again.
const SNAPSHOT_ERROR_LIFETIME: Duration = Duration::from_secs(30);
/// Every running agent has reported to a new leader after this time.
pub const AGENT_REPORT_TIME: Duration = Duration::from_secs(2);
/// A worker on which this many partitions have failed, and none has replayed since, gets none for `EXCLUSION_TIME`.
const MAX_FAILED_START_COUNT: u32 = 2;
const EXCLUSION_TIME: Duration = Duration::from_mins(10);
const SNAPSHOT_NODE_NAME: &str = "snapshot node";
const MAX_UNCLASSIFIED_FIELD_COUNT: usize = 1024;

struct Received<T> {
    at: Instant,
    content: T,
}

impl<T> Received<T> {
    fn is_recent(&self, now: Instant) -> bool {
        now - self.at < HEARTBEAT_TIMEOUT
    }
}

#[derive(Default)]
pub struct Registry {
    agents: BTreeMap<String, Received<AgentHeartbeat>>,
    workers: BTreeMap<String, Received<WorkerHeartbeat>>,
    gateways: BTreeMap<ProducerId, Received<()>>,
    pub snapshot_election: SnapshotElection,
    /// The active one, or one that has failed.
    snapshot_node: Option<Received<SnapshotHeartbeat>>,
    snapshot_error: Option<Received<String>>,
    /// By `ROLE NAME`.
    restarts: BTreeMap<String, Received<Restarts>>,
    /// The reason of each partition's last failure, even if it has replayed since.
    last_failures: BTreeMap<(RunId, SlotRange), String>,
    unclassified_fields: BTreeMap<Fingerprint, BTreeSet<String>>,
    failures: BTreeMap<(RunId, SlotRange), Received<PartitionFailure>>,
    /// The run of each worker's last failed partition, and how many have failed since one has replayed there.
    failed_starts: BTreeMap<WorkerId, Received<(RunId, u32)>>,
    /// Whether this leader has got the whole settings from `apply`.
    pub has_applied_settings: bool,
    /// The first and last times of the current unbroken series of worker heartbeats. Silence from
    /// all workers at once may be this node's own outage, so only silence within a series counts.
    listening_period: Option<(Instant, Instant)>,
    /// The time of the first [`Registry::prune`] or [`Registry::is_awaiting_agents`] after the election of this leader.
    started_at: Option<Instant>,
}

impl Registry {
    pub fn record_agent(&mut self, mut heartbeat: AgentHeartbeat, now: Instant) {
        if let Some(fingerprint) = heartbeat.fingerprint {
            let fields = self.unclassified_fields.entry(fingerprint).or_default();
            for field in heartbeat.unclassified_fields.drain(..) {
                if fields.len() < MAX_UNCLASSIFIED_FIELD_COUNT {
                    fields.insert(field);
                }
            }
        }
        self.record_incarnation(format!("agent {}", heartbeat.name), heartbeat.incarnation, now);
        self.agents.insert(heartbeat.name.clone(), Received { at: now, content: heartbeat });
    }

    /// Returns the time of the newest policy that an agent has, if that was applied after `active` and has another
    /// fingerprint. The controllers have then lost it.
    pub fn find_lost_policy(&self, active: &VersionedSettings) -> Option<Timestamp> {
        let agents = self.agents.values().map(|agent| &agent.content);
        let fingerprint = active.settings.policy.fingerprint;
        let others = agents.filter(|agent| agent.fingerprint.is_some_and(|it| it != fingerprint));
        others.map(|agent| agent.policy_time).max().filter(|&time| time > active.policy_time)
    }

    /// Whether an agent may yet report a policy or a kill switch that the controllers have lost.
    pub fn is_awaiting_agents(&mut self, now: Instant) -> bool {
        !self.has_applied_settings && now - *self.started_at.get_or_insert(now) < AGENT_REPORT_TIME
    }

    /// Records the `gateways` of one agent. Returns whether another gateway was reported recently.
    pub fn record_gateways(&mut self, gateways: &[ProducerId], now: Instant) -> bool {
        self.gateways.extend(gateways.iter().map(|&id| (id, Received { at: now, content: () })));
        self.gateways.iter().any(|(id, report)| report.is_recent(now) && !gateways.contains(id))
    }

    fn record_incarnation(&mut self, node: String, incarnation: u64, now: Instant) {
        let restarts = self.restarts.entry(node);
        let restarts =
            restarts.or_insert(Received { at: now, content: Restarts::new(incarnation) });
        restarts.at = now;
        restarts.content.record_heartbeat(incarnation, now);
    }

    /// Returns false if the node was stopped.
    pub fn record_snapshot_node(&mut self, heartbeat: SnapshotHeartbeat, now: Instant) -> bool {
        // A periodic heartbeat may arrive after the last one of its process.
        if let Some(Received { content: last, .. }) = &self.snapshot_node
            && last.incarnation == heartbeat.incarnation
            && !matches!(last.state, SnapshotState::Running { .. })
        {
            return !matches!(last.state, SnapshotState::Stopped);
        }
        let is_stopped = matches!(heartbeat.state, SnapshotState::Stopped);
        self.record_incarnation(SNAPSHOT_NODE_NAME.into(), heartbeat.incarnation, now);
        match &heartbeat.state {
            SnapshotState::Running { .. } => {}
            SnapshotState::Failed { error } => {
                self.snapshot_error = Some(Received { at: now, content: error.clone() });
            }
            SnapshotState::Stopped => {
                self.restarts.remove(SNAPSHOT_NODE_NAME);
                self.snapshot_error = None;
            }
        }
        self.snapshot_node = Some(Received { at: now, content: heartbeat });
        !is_stopped
    }

    /// Returns the snapshot node's problems. Its absence is one if `is_needed`, or unless it was
    /// stopped.
    pub fn list_snapshot_problems(&self, is_needed: bool, now: Instant) -> Vec<String> {
        let node =
            self.snapshot_node.as_ref().map(|node| (&node.content.state, node.is_recent(now)));
        let has_failed = matches!(node, Some((SnapshotState::Failed { .. }, _)));
        let error = (self.snapshot_error.as_ref())
            .filter(|error| has_failed || now - error.at < SNAPSHOT_ERROR_LIFETIME)
            .map(|error| format!("it exited with an error: {}", error.content));
        let problem = match node {
            Some((SnapshotState::Running { problem }, true)) => problem.clone(),
            Some((SnapshotState::Running { .. }, false)) => Some("no heartbeat".into()),
            Some((SnapshotState::Failed { .. }, _)) => None,
            None if self.started_at.is_none_or(|at| now - at < HEARTBEAT_TIMEOUT) => None,
            Some((SnapshotState::Stopped, _)) | None => is_needed.then(|| {
                "a run needs it, but it is not running: use `shadowtee snapshot serve`".into()
            }),
        };
        let problems = error.into_iter().chain(problem);
        problems.map(|problem| format!("{SNAPSHOT_NODE_NAME}: {problem}")).collect()
    }

    pub fn list_restart_problems(&self, now: Instant) -> impl Iterator<Item = String> {
        self.restarts.iter().filter_map(move |(node, restarts)| {
            Some(format!("{node}: {}", restarts.content.describe_loop(now)?))
        })
    }

    pub fn get_last_failure(&self, run: RunId, slots: SlotRange) -> Option<&str> {
        self.last_failures.get(&(run, slots)).map(String::as_str)
    }

    pub fn list_unclassified_fields(&self, fingerprint: Fingerprint) -> Vec<String> {
        self.unclassified_fields.get(&fingerprint).into_iter().flatten().cloned().collect()
    }

    pub fn record_worker(&mut self, heartbeat: WorkerHeartbeat, now: Instant) {
        let unbroken_period =
            self.listening_period.filter(|&(_, last)| now - last < HEARTBEAT_TIMEOUT / 2);
        self.listening_period = Some((unbroken_period.map_or(now, |(first, _)| first), now));
        let WorkerId { name, incarnation } = &heartbeat.worker;
        self.record_incarnation(format!("worker {name}"), *incarnation, now);
        for status in &heartbeat.partitions {
            let assignment = status.assignment;
            let key = (assignment.run, assignment.slots);
            let previous = self.failures.get(&key).map(|failure| &failure.content);
            let is_newer =
                previous.is_none_or(|failure| failure.assignment.epoch < assignment.epoch);
            match &status.phase {
                PartitionPhase::Failed(reason) if is_newer => {
                    let attempt_count = previous.map_or(0, |failure| failure.attempt_count) + 1;
                    let content =
                        PartitionFailure { assignment, attempt_count, reason: reason.clone() };
                    self.failures.insert(key, Received { at: now, content });
                    self.last_failures.insert(key, reason.clone());
                    let previous = self.failed_starts.get(&heartbeat.worker);
                    let content = (assignment.run, previous.map_or(0, |it| it.content.1) + 1);
                    self.failed_starts
                        .insert(heartbeat.worker.clone(), Received { at: now, content });
                }
                PartitionPhase::Replaying | PartitionPhase::Finished if is_newer => {
                    drop(self.failures.remove(&key))
                }
                _ => {}
            }
        }
        if heartbeat.partitions.iter().any(|it| matches!(it.phase, PartitionPhase::Replaying)) {
            self.failed_starts.remove(&heartbeat.worker);
        }
        self.workers
            .insert(heartbeat.worker.name.clone(), Received { at: now, content: heartbeat });
    }

    /// Forgets expired nodes, and the failures of runs for which `is_running` is false.
    pub fn prune(&mut self, now: Instant, is_running: impl Fn(RunId) -> bool) {
        self.started_at.get_or_insert(now);
        self.agents.retain(|_, agent| now - agent.at < EXPIRY_TIME);
        self.gateways.retain(|_, report| report.is_recent(now));
        self.workers.retain(|_, worker| now - worker.at < EXPIRY_TIME);
        self.restarts.retain(|_, restarts| now - restarts.at < EXPIRY_TIME);
        self.snapshot_node.take_if(|node| now - node.at >= EXPIRY_TIME);
        self.failures.retain(|&(run, _), _| is_running(run));
        self.failed_starts.retain(|_, it| is_running(it.content.0) && now - it.at < EXCLUSION_TIME);
    }

    /// Forgets the last failures of the runs for which `is_needed` is false.
    pub fn prune_last_failures(&mut self, is_needed: impl Fn(RunId) -> bool) {
        self.last_failures.retain(|&(run, _), _| is_needed(run));
    }

    /// Returns the workers that can take a partition. It omits those that cannot start one, as with an old key,
    /// unless none can.
    pub fn list_available_workers(&self, now: Instant) -> Vec<&WorkerId> {
        let workers =
            self.workers.values().filter(|worker| now - worker.at < HEARTBEAT_TIMEOUT / 2);
        let (excluded, others): (Vec<_>, Vec<_>) =
            workers.map(|worker| &worker.content.worker).partition(|worker| {
                let failures = self.failed_starts.get(worker);
                failures.is_some_and(|it| it.content.1 >= MAX_FAILED_START_COUNT)
            });
        if others.is_empty() { excluded } else { others }
    }

    /// Returns how many partitions the workers have processors and memory for.
    pub fn sum_partition_capacities(&self, now: Instant) -> u64 {
        let workers = self.workers.values().filter(|worker| worker.is_recent(now));
        workers.map(|worker| worker.content.partition_capacity).sum()
    }

    /// Whether `worker` was replaced by a restart, or has been silent while others were heard.
    pub fn is_lost(&self, worker: &WorkerId) -> bool {
        let received = self.workers.get(&worker.name);
        received.is_some_and(|received| received.content.worker != *worker)
            || self.listening_period.is_some_and(|(first, last)| {
                last - received.map_or(first, |received| received.at.max(first))
                    >= HEARTBEAT_TIMEOUT
            })
    }

    /// Returns the requests that `owner` has settled under `assignment`, if it is replaying that.
    pub fn get_settled_count(&self, owner: &WorkerId, assignment: Assignment) -> Option<u64> {
        self.get_activity(owner, assignment).map(|activity| activity.settled_count)
    }

    /// Returns what `owner` has done under `assignment`, if it is replaying that.
    pub fn get_activity(
        &self,
        owner: &WorkerId,
        assignment: Assignment,
    ) -> Option<&PartitionActivity> {
        let mut partitions = self.workers.get(&owner.name)?.content.partitions.iter();
        let status = partitions.find(|status| status.assignment == assignment)?;
        (status.phase == PartitionPhase::Replaying).then_some(&status.activity)
    }

    /// Whether `assignment` has failed and its restart delay has passed.
    pub fn needs_restart(&self, assignment: Assignment, now: Instant) -> bool {
        self.failures.get(&(assignment.run, assignment.slots)).is_some_and(
            |Received { at, content }| {
                let delay = FIRST_RESTART_DELAY
                    .saturating_mul(2_u32.saturating_pow(content.attempt_count - 1));
                content.assignment == assignment && now - *at >= delay.min(MAX_RESTART_DELAY)
            },
        )
    }

    pub fn list_agents(&self, now: Instant) -> Vec<NodeStatus<AgentHeartbeat>> {
        list_nodes(&self.agents, now)
    }

    pub fn list_workers(&self, now: Instant) -> Vec<NodeStatus<WorkerHeartbeat>> {
        list_nodes(&self.workers, now)
    }

    pub fn list_failures(&self) -> Vec<PartitionFailure> {
        self.failures.values().map(|failure| failure.content.clone()).collect()
    }
}

fn list_nodes<T: Clone>(nodes: &BTreeMap<String, Received<T>>, now: Instant) -> Vec<NodeStatus<T>> {
    nodes
        .values()
        .map(|node| NodeStatus { is_alive: node.is_recent(now), heartbeat: node.content.clone() })
        .collect()
}

#[cfg(test)]
mod tests {
    use serde_json::json;
    use shadowtee_capture::Epoch;

    use super::*;

    fn build_worker(name: &str, incarnation: u64) -> WorkerId {
        WorkerId { name: name.into(), incarnation }
    }

    fn record(
        registry: &mut Registry,
        worker: &WorkerId,
        partitions: serde_json::Value,
        now: Instant,
    ) {
        let heartbeat = json!({ "worker": worker, "partitions": partitions, "problems": [] });
        registry.record_worker(serde_json::from_value(heartbeat).unwrap(), now);
    }

    #[test]
    fn worker_is_lost_only_after_silence_while_another_is_heard() {
        let (a, b, start) = (build_worker("a", 1), build_worker("b", 1), Instant::now());
        let mut registry = Registry::default();
        record(&mut registry, &a, json!([]), start);
        // The controller was paused for a minute.
        for second in 60..60 + HEARTBEAT_TIMEOUT.as_secs() {
            record(&mut registry, &b, json!([]), start + Duration::from_secs(second));
            assert!(!registry.is_lost(&a));
        }
        record(&mut registry, &b, json!([]), start + Duration::from_secs(60) + HEARTBEAT_TIMEOUT);
        assert!(registry.is_lost(&a));
        assert!(!registry.is_lost(&b));
    }

    #[test]
    fn worker_whose_partitions_keep_failing_gets_none_while_another_is_available() {
        let (a, b, now) = (build_worker("a", 1), build_worker("b", 1), Instant::now());
        let mut registry = Registry::default();
        let fail = |registry: &mut Registry, worker, epoch: u64| {
            let assignment = json!({ "run": 1, "slots": SlotRange::ALL, "epoch": epoch });
            let partition = json!({
                "assignment": assignment, "phase": { "failed": "another key" }, "generations": [],
                "is_over_quota": false,
            });
            record(registry, worker, json!([partition]), now);
        };
        record(&mut registry, &b, json!([]), now);
        fail(&mut registry, &a, 1);
        assert_eq!(registry.list_available_workers(now), [&a, &b]);
        fail(&mut registry, &a, 2);
        assert_eq!(registry.list_available_workers(now), [&b]);
        (3..5).for_each(|epoch| fail(&mut registry, &b, epoch));
        assert_eq!(registry.list_available_workers(now), [&a, &b]);
        let restarted = build_worker("a", 2);
        record(&mut registry, &restarted, json!([]), now);
        assert_eq!(registry.list_available_workers(now), [&restarted]);
    }

    #[test]
    fn restarted_worker_is_lost_at_once() {
        let mut registry = Registry::default();
        record(&mut registry, &build_worker("a", 2), json!([]), Instant::now());
        assert!(registry.is_lost(&build_worker("a", 1)));
    }

    #[test]
    fn restart_delay_doubles_until_the_partition_replays() {
        let (worker, now) = (build_worker("a", 1), Instant::now());
        let mut registry = Registry::default();
        let build_assignment =
            |epoch| Assignment { run: RunId(1), slots: SlotRange::ALL, epoch: Epoch(epoch) };
        let build_partitions = |epoch, phase: PartitionPhase| json!([{ "assignment": build_assignment(epoch), "phase": phase, "generations": [], "is_over_quota": false }]);
        for epoch in [1, 1, 2] {
            record(
                &mut registry,
                &worker,
                build_partitions(epoch, PartitionPhase::Failed("crash".into())),
                now,
            );
        }
        assert!(!registry.needs_restart(build_assignment(2), now + FIRST_RESTART_DELAY));
        assert!(registry.needs_restart(build_assignment(2), now + 2 * FIRST_RESTART_DELAY));
        record(&mut registry, &worker, build_partitions(3, PartitionPhase::Replaying), now);
        assert!(registry.list_failures().is_empty());
    }
}
