//! Collects the cluster's status, and names its problems. Every command and page that shows a
//! problem takes it from this one list.

mod runs;

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use shadowtee_capture::{Fingerprint, RunId};
use shadowtee_cluster::{ClusterStatus, Replica, ReplicaListing, list_controllers, list_log_nodes};
use shadowtee_config::Config;
use shadowtee_log::{Ledger, LogError, ProducerState, ShardStatus, get_group_name, sum_ledgers};
use shadowtee_replication::{Member, ReplicaPhase};
use shadowtee_rpc::{Role, Status};

use self::runs::find_run_problems;
pub(crate) use self::runs::needs_snapshot_node;
use crate::fingerprints::has_lost_fingerprint;
use crate::{Controller, LOG_TIMEOUT};

/// A replica that lacks more entries than this is reported.
const MAX_REPLICA_LAG: u64 = 10_000;
/// A group with fewer voters is reported, if there are nodes for more.
const REPLICA_COUNT: usize = 3;
/// A producer that delays a shard's closed timestamp by more than this is reported.
const MAX_SILENT_CLOSING_DELAY: Duration = Duration::from_secs(5);

impl Controller {
    pub(crate) async fn get_status(&self) -> Result<ClusterStatus, Status> {
        // The snapshot node loads its follower with the fingerprint in the status.
        self.wait_for_agents().await?;
        self.collect_status(self.read_shards(), None).await
    }

    /// With `only_run`, the problems of other runs are left out.
    pub(crate) async fn collect_status(
        &self,
        read_shards: impl Future<Output = Vec<Result<ShardStatus, LogError>>>,
        only_run: Option<RunId>,
    ) -> Result<ClusterStatus, Status> {
        let (shards, controllers, log_nodes) = tokio::join!(
            read_shards,
            self.list_replicas(Role::Controller, list_controllers(&self.config)),
            self.list_replicas(Role::Log, list_log_nodes(&self.config)),
        );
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
        // The snapshot node cuts no generation without a fingerprint.
        let policy_problem = self.check_lost_policy().err();
        let fingerprint = fingerprint.filter(|_| policy_problem.is_none());
        let mut problems = find_replica_problems(Role::Controller, &controllers);
        problems.extend(find_replica_problems(Role::Log, &log_nodes));
        problems.extend(self.find_orphaned_shards(&log_nodes).await);
        problems.extend(shards.iter().enumerate().filter_map(|(index, shard)| {
            match shard {
                Ok(status) => (status.health.is_full)
                    .then(|| format!("shard {index}: the disk is full, so captures are dropped")),
                Err(error) => Some(error.to_string()),
            }
        }));
        let is_log_ahead = self.group.read_state(|state| {
            let mut shards = shards.iter().flatten();
            state
                .get_fingerprint_activation()
                .is_some_and(|it| shards.any(|shard| has_lost_fingerprint(shard, it)))
        });
        if is_log_ahead {
            problems.push(
                "cluster: the log has a newer fingerprint than the controllers, so captures with \
                 theirs are refused; use `shadowtee apply`"
                    .into(),
            );
        }
        let ledger = sum_ledgers(shards.iter().flatten());
        let closing_lag = self.config.storage.closing_lag;
        let closing_problems: BTreeSet<_> = shards
            .iter()
            .flatten()
            .filter_map(|it| describe_closing_delay(it, closing_lag))
            .collect();
        let tier_problems: Vec<_> = (shards.iter().flatten())
            .flat_map(|it| {
                it.tier.problems.iter().map(|problem| format!("shard {}: {problem}", it.shard))
            })
            .collect();
        let runs: Vec<_> = self.group.read_state(|state| {
            let runs = state.runs.values().filter(|run| only_run.is_none_or(|id| id == run.id));
            runs.filter(|run| run.is_running()).cloned().collect()
        });
        let assignment = self.group.read_state(|state| state.snapshot_assignment.clone());
        let has_node_run = self.group.read_state(|state| state.has_snapshot_node);
        let is_node_needed =
            runs.iter().any(|run| needs_snapshot_node(run, &self.config, has_node_run));
        let (registry, now) = (self.registry.lock(), Instant::now());
        let mut status = ClusterStatus {
            snapshot_nodes: registry.snapshot_election.list_running_names(now),
            controller: self.name.clone(),
            settings_version,
            fingerprint,
            is_capture_enabled: is_enabled,
            shards: shards.iter().map(|shard| Some(shard.as_ref().ok()?.health.clone())).collect(),
            controllers,
            log_nodes,
            agents: registry.list_agents(now),
            workers: registry.list_workers(now),
            runs: Vec::new(),
            failures: registry.list_failures(),
            unclassified_fields: fingerprint
                .map_or(Vec::new(), |fingerprint| registry.list_unclassified_fields(fingerprint)),
            masking_drops: ledger.cluster.masking_drops.clone(),
            problems: Vec::new(),
            node_problems: Vec::new(),
        };
        if fingerprint.is_none() {
            let problem = policy_problem.as_deref();
            let problem = problem.unwrap_or("no masking policy is active; use `shadowtee apply`");
            problems.push(format!("cluster: {problem}"));
        }
        problems.extend(find_agent_problems(&self.config, &status));
        problems.extend(find_silent_mismatches(&ledger, &status));
        problems.extend(find_worker_problems(&self.config, &status));
        status.node_problems = problems.clone();
        let progress = self.progress.lock();
        problems.extend(closing_problems);
        problems.extend(tier_problems);
        problems.extend(progress.describe_log_loss(now));
        problems.extend(registry.list_snapshot_problems(is_node_needed, now));
        problems.extend(registry.snapshot_election.list_standby_problems(assignment.as_ref(), now));
        problems.extend(registry.list_restart_problems(now));
        problems
            .extend(progress.describe_drops(None, now).map(|drops| format!("cluster: {drops}")));
        for run in &runs {
            problems.extend(find_run_problems(run, &status, &registry, &progress, now));
        }
        if let Ok(shards) = shards.into_iter().collect::<Result<Vec<_>, _>>() {
            let build_progress = |run| progress.build_run_progress(run, &shards, &status, now);
            status.runs = runs.iter().map(build_progress).collect();
        }
        status.problems = problems;
        Ok(status)
    }

    /// Describes the shards that have data, although no shard knows of the split that added them.
    async fn find_orphaned_shards(&self, log_nodes: &ReplicaListing) -> Vec<String> {
        let list_orphans = || {
            let shards = self.log.get_slot_table().shards();
            let groups = BTreeSet::from_iter(shards.map(get_group_name));
            Vec::from_iter(log_nodes.used_groups.difference(&groups).cloned())
        };
        // A split may have finished since the shards were read.
        if list_orphans().is_empty() || self.log.fetch_slot_table().await.is_err() {
            return Vec::new();
        }
        let describe_orphan = |group| {
            format!(
                "log: the captures of {group} are unreadable, because its parent was restored to before \
                 the split; restore a later backup, or delete {group}* and `topology` on every log node"
            )
        };
        list_orphans().into_iter().map(describe_orphan).collect()
    }

    async fn list_replicas(&self, role: Role, nodes: Vec<Member>) -> ReplicaListing {
        let mut listing = ReplicaListing::fetch(&self.transport, role, nodes, LOG_TIMEOUT).await;
        listing.retain_members();
        listing
    }
}

fn find_replica_problems(role: Role, listing: &ReplicaListing) -> Vec<String> {
    let mut problems: Vec<_> = (listing.unreachable.iter())
        .map(|(name, error)| format!("{role} {name}: no answer ({error})"))
        .collect();
    problems.extend(listing.conflicts.iter().map(|conflict| format!("{role}: {conflict}")));
    let required_count = listing.iter_nodes().count().min(REPLICA_COUNT);
    for replica @ Replica { node_name, status } in listing.list_replicas() {
        let mut add_problem = |name: &str, problem: String| {
            problems.push(format!("{role} {name}: its replica of {} {problem}", status.group));
        };
        if status.phase != ReplicaPhase::Active {
            add_problem(node_name, format!("does not vote yet: {}", replica.describe_state()));
        } else if let count @ 1.. = status.missing_entry_count {
            add_problem(node_name, format!("has {count} entries left to backfill"));
        }
        let voter_count = status.members.iter().filter(|member| member.is_voter).count();
        if status.leadership.is_leader && voter_count < required_count {
            let command =
                if role == Role::Log { "shard rebalance" } else { "controller reconfigure" };
            add_problem(
                node_name,
                format!("is one of only {voter_count}; use `shadowtee {command}`"),
            );
        }
        if status.is_disk_full {
            add_problem(node_name, "is out of disk space".into());
        }
        for member in status.members.iter().filter(|_| status.leadership.is_leader) {
            let name = &member.member.name;
            let lag = member.lag_entry_count.unwrap_or_default();
            if lag > MAX_REPLICA_LAG && !listing.unreachable.contains_key(name) {
                add_problem(name, format!("is {lag} entries behind"));
            }
        }
    }
    problems
}

/// Names the producer for which `shard` keeps its timestamps open.
fn describe_closing_delay(shard: &ShardStatus, closing_lag: Duration) -> Option<String> {
    let producers = shard.producers.values().filter(|it| !it.is_fenced && !it.report.is_final);
    let awaited = producers.filter(|producer| producer.complete_through >= shard.health.closed);
    let oldest = awaited.min_by_key(|producer| producer.complete_through)?;
    let delay = shard.health.now.duration_since(oldest.complete_through);
    (delay > closing_lag / 2 + MAX_SILENT_CLOSING_DELAY).then(|| {
        format!(
            "agent {}: verdicts wait for the captures of its tee {}, which have not reached the log",
            oldest.report.node_name, oldest.report.tee_name
        )
    })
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

#[cfg(test)]
mod tests {
    use shadowtee_replication::{GroupStatus, Leadership, MemberStatus};

    use super::*;

    fn build_status(members: &[(&str, u64)]) -> GroupStatus {
        let build_member = |&(name, lag): &(&str, u64)| MemberStatus {
            member: Member { name: name.into(), address: String::new() },
            is_voter: true,
            lag_entry_count: Some(lag),
        };
        let (group, members) = ("shard-0".into(), members.iter().map(build_member).collect());
        GroupStatus { group, phase: ReplicaPhase::Active, members, ..Default::default() }
    }

    #[test]
    fn names_each_member_that_is_down_behind_or_backfilling_and_no_former_member() {
        let follower = build_status(&[("a", 0), ("b", 0), ("c", 20_000), ("d", 20_000), ("e", 0)]);
        let leadership = Leadership { term: 2, leader: None, is_leader: true };
        let statuses = [
            ("a", GroupStatus { leadership, ..follower.clone() }),
            ("b", GroupStatus { missing_entry_count: 7, ..follower.clone() }),
            ("c", GroupStatus { is_disk_full: true, ..follower }),
            ("e", GroupStatus { phase: ReplicaPhase::Consulting, ..build_status(&[]) }),
            ("removed", GroupStatus { missing_entry_count: 9, ..build_status(&[("lost", 0)]) }),
        ];
        let mut listing = ReplicaListing {
            used_groups: BTreeSet::new(),
            replicas: statuses.map(|(name, status)| (name.into(), vec![status])).into(),
            unreachable: ["d", "lost"].map(|name| (name.into(), "refused".into())).into(),
            conflicts: Vec::new(),
        };
        listing.retain_members();
        let expected = [
            "log d: no answer (refused)",
            "log c: its replica of shard-0 is 20000 entries behind",
            "log b: its replica of shard-0 has 7 entries left to backfill",
            "log c: its replica of shard-0 is out of disk space",
            "log e: its replica of shard-0 does not vote yet: consulting peers",
        ];
        assert_eq!(find_replica_problems(Role::Log, &listing), expected);
    }

    #[test]
    fn names_a_group_with_fewer_voters_than_nodes() {
        let leadership = Leadership { term: 2, leader: None, is_leader: true };
        let status = GroupStatus { leadership, ..build_status(&[("a", 0)]) };
        let replicas = [("a".into(), vec![status]), ("b".into(), Vec::new())].into();
        let problems =
            find_replica_problems(Role::Log, &ReplicaListing { replicas, ..Default::default() });
        assert_eq!(
            problems,
            ["log a: its replica of shard-0 is one of only 1; use `shadowtee shard rebalance`"]
        );
    }
}
