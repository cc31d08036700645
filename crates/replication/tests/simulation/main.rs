//! The production replication code under random faults, in a deterministic simulator.

#[path = "../support/history.rs"]
mod history;
mod limits;
mod workload;

use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use shadowtee_replication::{GroupOptions, ReplicaPhase};
use shadowtee_simulation::{FaultInjector, World, find_failing_seed, run_seeds};

use crate::workload::{SharedOracle, run_host};

const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);

fn create_world(seed: u64, host_count: usize, should_trust_disk: bool) -> (World, SharedOracle) {
    let oracle = SharedOracle::default();
    let host_oracle = oracle.clone();
    let world = World::new(seed, host_count, move |mut context| {
        let rng = &mut context.rng;
        let options = GroupOptions {
            other_nodes: (3..host_count).map(World::get_member).collect(),
            preferred_leader: seed.is_multiple_of(3).then(|| World::get_member(1).name),
            segment_bytes: *[1000, 8000].choose(rng).unwrap(),
            cache_bytes: *[0, 4000].choose(rng).unwrap(),
            checkpoint_interval_bytes: 10_000,
            commit_interval: Duration::from_millis(seed % 2 * 20),
            catch_up_entry_count: *[0, 20, 10_000].choose(rng).unwrap(),
            scrub_interval: Duration::from_millis(300),
            should_trust_disk,
            ..GroupOptions::new("group", (0..3).map(World::get_member).collect())
        };
        run_host(context, options, host_oracle.clone())
    });
    (world, oracle)
}

fn wait_for_commits(world: &mut World, oracle: &SharedOracle, count: usize) {
    let expected_count = oracle.lock().acknowledged.len() + count;
    let has_committed =
        world.run_until(RECOVERY_TIMEOUT, || oracle.lock().acknowledged.len() >= expected_count);
    assert!(has_committed, "no progress without faults: {:#?}", oracle.lock().statuses);
}

/// Waits until every voter has read back every retained entry, and needs no peer for that.
fn verify_voters(world: &mut World, oracle: &SharedOracle) {
    oracle.lock().is_verifying = true;
    oracle.lock().verified_end_indexes.clear();
    oracle.lock().statuses.clear();
    let is_verified = world.run_until(RECOVERY_TIMEOUT, || {
        let oracle = oracle.lock();
        let end_index = oracle.acknowledged.keys().next_back().map_or(0, |index| index + 1);
        let leader = oracle.statuses.values().find(|status| status.leadership.is_leader);
        leader.is_some_and(|leader| {
            leader.members.iter().filter(|it| it.is_voter).all(|voter| {
                let is_voter = |index: &&usize| World::get_member(**index) == voter.member;
                oracle.statuses.keys().find(is_voter).is_some_and(|index| {
                    let status = &oracle.statuses[index];
                    (status.phase, status.missing_entry_count) == (ReplicaPhase::Active, 0)
                        && oracle.verified_end_indexes.get(index) >= Some(&end_index)
                })
            })
        })
    });
    assert!(is_verified, "the replicas did not converge: {:#?}", oracle.lock().statuses);
    oracle.lock().is_verifying = false;
}

fn simulate_faults(seed: u64, host_count: usize, should_trust_disk: bool) -> String {
    let (mut world, oracle) = create_world(seed, host_count, should_trust_disk);
    oracle.lock().should_purge = world.rng.random();
    oracle.lock().should_change_members = host_count > 3;
    let mut fault_count = 0;
    // Corruption may stay undetected for a while, so only the last victim suffers it.
    for may_corrupt in [false, true] {
        let mut injector = FaultInjector::new(&mut world, may_corrupt);
        injector.run_with_faults(&mut world, Duration::from_secs(30));
        fault_count += injector.fault_count;
        wait_for_commits(&mut world, &oracle, 20);
        verify_voters(&mut world, &oracle);
    }
    let oracle = oracle.lock();
    format!(
        "{fault_count} faults, {} commits, {} leaders, {} member changes, trace {:016x}",
        oracle.acknowledged.len(),
        oracle.leaders.len(),
        oracle.member_change_count,
        world.get_trace_hash()
    )
}

#[test]
fn three_replicas_survive_random_faults() {
    run_seeds(16, |seed| simulate_faults(seed, 3, false));
}

#[test]
fn member_changes_survive_random_faults() {
    run_seeds(8, |seed| simulate_faults(seed, 5, false));
}

#[test]
fn entries_are_lost_without_the_rejoin_protocol() {
    find_failing_seed(40, "committed entry lost", |seed| simulate_faults(seed, 3, true));
}

#[test]
fn commits_resume_within_two_seconds_of_losing_the_leader() {
    run_seeds(8, |seed| {
        let (mut world, oracle) = create_world(3 * seed + 1, 3, false);
        let mut outages = Vec::new();
        for is_paused in [false, true, false, true] {
            world.run_for(Duration::from_secs(7));
            let (start_time, leader_index) =
                (world.elapsed(), *oracle.lock().leaders.values().next_back().unwrap());
            match is_paused {
                true => world.set_paused(leader_index, true),
                false => world.crash_host(leader_index, false, Duration::from_secs(3)),
            }
            wait_for_commits(&mut world, &oracle, 1);
            outages.push(world.elapsed() - start_time);
            world.set_paused(leader_index, false);
        }
        assert!(outages.iter().all(|outage| *outage < Duration::from_secs(2)), "{outages:?}");
        format!("outages {outages:?}")
    });
}

#[test]
fn short_pauses_of_the_leader_and_long_ones_of_followers_cause_no_election() {
    run_seeds(4, |seed| {
        let (mut world, oracle) = create_world(3 * seed + 1, 3, false);
        wait_for_commits(&mut world, &oracle, 20);
        let leaders = oracle.lock().leaders.clone();
        for index in (0..3).cycle().take(12) {
            let is_leader = leaders.values().next_back() == Some(&index);
            world.set_paused(index, true);
            world.run_for(Duration::from_millis(if is_leader { 700 } else { 3000 }));
            world.set_paused(index, false);
            wait_for_commits(&mut world, &oracle, 30);
        }
        assert_eq!(oracle.lock().leaders, leaders);
        format!("trace {:016x}", world.get_trace_hash())
    });
}
