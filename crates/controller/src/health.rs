//! Collects the cluster's status, and names its problems.

use std::collections::BTreeSet;
use std::time::Instant;

use shadowtee_capture::Fingerprint;
use shadowtee_cluster::ClusterStatus;
use shadowtee_config::Config;
use shadowtee_log::{Ledger, ProducerState, ShardHealth, sum_ledgers};
use shadowtee_rpc::Status;

use crate::Controller;

/// A replica that lacks more entries than this is reported.
const MAX_REPLICA_LAG: u64 = 10_000;

impl Controller {
    pub(crate) async fn get_status(&self) -> Result<ClusterStatus, Status> {
        let shards = self.read_shards().await;
        let (settings_version, fingerprint, is_enabled) = self
            .read_state(|state| match &state.settings {
                Some(active) => (
                    active.version,
                    Some(active.settings.policy.fingerprint)
                        .filter(|_| state.is_policy_confirmed()),
                    active.settings.capture.enabled,
                ),
                None => (0, None, false),
            })
            .await?;
        let mut problems = Vec::new();
        for (index, shard) in shards.iter().enumerate() {
            match shard {
                Ok(status) => problems.extend(
                    find_shard_problems(&status.health)
                        .map(|problem| format!("shard {index}: {problem}")),
                ),
                Err(error) => problems.push(error.to_string()),
            }
        }
        let ledger = sum_ledgers(shards.iter().flatten());
        let (registry, now) = (self.registry.lock(), Instant::now());
        let mut status = ClusterStatus {
            controller: self.name.clone(),
            settings_version,
            fingerprint,
            is_capture_enabled: is_enabled,
            shards: shards.into_iter().map(|shard| Some(shard.ok()?.health)).collect(),
            agents: registry.list_agents(now),
            workers: registry.list_workers(now),
            failures: registry.list_failures(),
            unclassified_fields: fingerprint
                .map_or(Vec::new(), |fingerprint| registry.list_unclassified_fields(fingerprint)),
            masking_drops: ledger.cluster.masking_drops.clone(),
            problems: Vec::new(),
        };
        if fingerprint.is_none() {
            problems.push("cluster: no masking policy is active; use `shadowtee apply`".into());
        }
        problems.extend(find_agent_problems(&self.config, &status));
        problems.extend(find_silent_mismatches(&ledger, &status));
        problems.extend(find_worker_problems(&self.config, &status));
        status.problems = problems;
        Ok(status)
    }
}

fn find_shard_problems(health: &ShardHealth) -> impl Iterator<Item = String> {
    let replica_problems =
        health.replicas.iter().filter_map(|replica| match replica.lag_entry_count {
            None => Some(format!("the replica on {} does not answer", replica.node_name)),
            Some(lag) => (lag > MAX_REPLICA_LAG)
                .then(|| format!("the replica on {} is {lag} entries behind", replica.node_name)),
        });
    replica_problems
        .chain(health.is_full.then(|| "the disk is full, so captures are dropped".into()))
}

fn find_agent_problems(config: &Config, status: &ClusterStatus) -> Vec<String> {
    let alive_agents =
        || status.agents.iter().filter(|agent| agent.is_alive).map(|agent| &agent.heartbeat);
    let known_names =
        config.agents.keys().chain(status.agents.iter().map(|agent| &agent.heartbeat.name));
    let mut problems =
        find_silent_nodes("agent", known_names, alive_agents().map(|agent| &agent.name));
    for agent in alive_agents() {
        let name = &agent.name;
        let gateway_agents = config.gateways.values().map(|gateway| &gateway.agent);
        let recorder_agents = config.recorders.values().map(|recorder| &recorder.agent);
        let expected_tee_count =
            gateway_agents.chain(recorder_agents).filter(|agent| *agent == name).count();
        let own_problems = [
            describe_fingerprint_problem(agent.fingerprint, agent.settings_version, status),
            ((agent.tee_count as usize) < expected_tee_count).then(|| {
                format!("{} of its {expected_tee_count} tees are copying", agent.tee_count)
            }),
        ];
        let all_problems = own_problems.iter().flatten().chain(&agent.problems);
        problems.extend(all_problems.map(|problem| format!("agent {name}: {problem}")));
    }
    problems
}

/// An agent that cannot reach the controller still reports its fingerprint to the log.
fn find_silent_mismatches(ledger: &Ledger, status: &ClusterStatus) -> BTreeSet<String> {
    let is_alive =
        |name| status.agents.iter().any(|agent| agent.is_alive && agent.heartbeat.name == name);
    let producers = ledger.producers.values().filter(|producer| {
        producer.state == ProducerState::Active && !is_alive(producer.node_name.as_str())
    });
    let problems = producers.filter_map(|producer| {
        let (own, active) = producer.fingerprint.zip(status.fingerprint)?;
        (own != active).then(|| {
            format!(
                "agent {}: its fingerprint is {own}, not {active}, so its captures are refused: it \
                 has an old policy or another masking key",
                producer.node_name
            )
        })
    });
    problems.collect()
}

fn describe_fingerprint_problem(
    fingerprint: Option<Fingerprint>,
    settings_version: u64,
    status: &ClusterStatus,
) -> Option<String> {
    let active = status.fingerprint?;
    let is_current = settings_version == status.settings_version;
    match fingerprint {
        Some(fingerprint) if fingerprint != active => Some(format!(
            "its fingerprint is {fingerprint}, not {active}, so its captures are refused: it has {}",
            if is_current { "another masking key or shadowtee release" } else { "an old policy" }
        )),
        _ => (!is_current).then(|| {
            format!("it has settings version {settings_version}, not {}", status.settings_version)
        }),
    }
}

fn find_worker_problems(config: &Config, status: &ClusterStatus) -> Vec<String> {
    let alive_workers =
        || status.workers.iter().filter(|worker| worker.is_alive).map(|worker| &worker.heartbeat);
    let known_names = config
        .workers
        .keys()
        .chain(status.workers.iter().map(|worker| &worker.heartbeat.worker.name));
    let mut problems =
        find_silent_nodes("worker", known_names, alive_workers().map(|worker| &worker.worker.name));
    for worker in alive_workers() {
        problems.extend(
            worker
                .problems
                .iter()
                .map(|problem| format!("worker {}: {problem}", worker.worker.name)),
        );
    }
    for failure in &status.failures {
        problems.push(format!(
            "run {}, slots {}: {}",
            failure.assignment.run, failure.assignment.slots, failure.reason
        ));
    }
    problems
}

fn find_silent_nodes<'a>(
    role: &str,
    known_names: impl Iterator<Item = &'a String>,
    alive_names: impl Iterator<Item = &'a String>,
) -> Vec<String> {
    let (known_names, alive_names) =
        (known_names.collect::<std::collections::BTreeSet<_>>(), alive_names.collect());
    known_names
        .difference(&alive_names)
        .map(|name| format!("{role} {name}: no heartbeat"))
        .collect()
}
