//! The problems that keep a run from producing verdicts.

use std::time::Instant;

use shadowtee_capture::SlotRange;
use shadowtee_cluster::{ClusterStatus, PartitionFailure, PartitionPhase, Run};
use shadowtee_config::{Config, SnapshotMethod};

use crate::progress::ProgressMonitor;
use crate::registry::Registry;

/// Whether a running `run` depends on `snapshot serve`, and not only on existing generations.
/// `has_node_run` says that the node was started and not stopped. A run's own `[database]` has no
/// `snapshot` section, so this takes that of `config`.
pub fn needs_snapshot_node(run: &Run, config: &Config, has_node_run: bool) -> bool {
    let snapshot = config.database.as_ref().map(|database| &database.snapshot);
    let is_configured = snapshot.is_some_and(|snapshot| {
        snapshot.address.is_some()
            || (run.end.is_none() && snapshot.method == Some(SnapshotMethod::Follow))
    });
    run.spec.database.is_some() && (is_configured || has_node_run)
}

pub fn find_run_problems(
    run: &Run,
    status: &ClusterStatus,
    registry: &Registry,
    progress: &ProgressMonitor,
    now: Instant,
) -> Vec<String> {
    let id = run.id;
    let failures = || status.failures.iter().filter(|failure| failure.assignment.run == id);
    let mut problems: Vec<_> = failures()
        .map(|PartitionFailure { assignment, reason, .. }| {
            format!("run {id}, slots {}: {reason}", assignment.slots)
        })
        .collect();
    let mut stalls = progress.list_stalls(id, now);
    stalls.retain(|(slots, _)| failures().all(|failure| failure.assignment.slots != *slots));
    if !status.workers.iter().any(|worker| worker.is_alive) {
        problems.push(format!("run {id}: no worker is running, so nothing is replayed"));
    } else if let Some(&(slots, duration)) = stalls.iter().max_by_key(|(_, duration)| *duration) {
        let mut problem = format!(
            "run {id}: {} of {} partitions make no progress, slots {slots} for {} s: {}",
            stalls.len(),
            run.partitions.iter().filter(|it| it.through.is_none()).count().max(stalls.len()),
            duration.as_secs(),
            describe_stall(run, slots, status)
        );
        let last_failure = registry.get_last_failure(id, slots);
        problem.extend(last_failure.map(|reason| format!("; their last failure: {reason}")));
        problems.push(problem);
    }
    let drops = progress.describe_drops(Some(id), now);
    problems.extend(drops.map(|drops| format!("run {id}: {drops}")));
    problems
}

fn describe_stall(run: &Run, slots: SlotRange, status: &ClusterStatus) -> String {
    let partition = run.partitions.iter().find(|partition| partition.slots == slots);
    let Some(owner) = partition.and_then(|partition| partition.owner.as_ref()) else {
        return "they have no worker".into();
    };
    let name = &owner.name;
    let worker = status.workers.iter().find(|worker| worker.heartbeat.worker == *owner);
    let Some(worker) = worker.filter(|worker| worker.is_alive) else {
        return format!("worker {name} is silent");
    };
    let partition = (worker.heartbeat.partitions.iter())
        .find(|status| (status.assignment.run, status.assignment.slots) == (run.id, slots));
    match partition.map(|partition| &partition.phase) {
        Some(PartitionPhase::Replaying) => format!(
            "their oldest request has no outcome on worker {name}; it may be repeating the request alone, or a service may hang"
        ),
        _ => format!("their sandboxes are not ready on worker {name}"),
    }
}
