//! Groups with little disk space, a slow disk or slow links.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use shadowtee_replication::{GroupOptions, GroupStatus, RestoreError, StateMachine};
use shadowtee_simulation::{World, run_seeds};
use tokio::time::sleep;

use crate::RECOVERY_TIMEOUT;

const RESERVED_BYTES: u64 = 128 << 20;
const PURGE_COMMAND: &[u8] = b"purge";

/// The index of the last purge command.
#[derive(Default)]
struct PurgeIndex(u64);

impl StateMachine for PurgeIndex {
    type Reply = ();

    fn apply(&mut self, index: u64, command: Bytes) {
        if command == PURGE_COMMAND {
            self.0 = index;
        }
    }

    fn snapshot(&self) -> Bytes {
        Bytes::copy_from_slice(&self.0.to_le_bytes())
    }

    fn restore(&mut self, snapshot: Bytes) -> Result<(), RestoreError> {
        self.0 = u64::from_le_bytes(snapshot[..].try_into()?);
        Ok(())
    }
}

#[derive(Default)]
struct Workload {
    /// The leader proposes a command of this length from the reserve every 20 ms.
    command_bytes: usize,
    /// The leader proposes this once, as a purge.
    next_command: Option<Bytes>,
    statuses: BTreeMap<usize, GroupStatus>,
    terms: BTreeSet<u64>,
}

/// Returns once a host leads. Host 0 is the preferred leader.
fn start_world(seed: u64) -> (World, Arc<Mutex<Workload>>) {
    let workload = Arc::new(Mutex::new(Workload { command_bytes: 100, ..Default::default() }));
    let host_workload = workload.clone();
    let mut world = World::new(seed, 3, move |context| {
        let workload = host_workload.clone();
        let options = GroupOptions {
            preferred_leader: Some(World::get_member(0).name),
            segment_bytes: 8000,
            ..GroupOptions::new("group", (0..3).map(World::get_member).collect())
        };
        async move {
            let group = context.node.start_group(options, PurgeIndex::default()).await.unwrap();
            loop {
                sleep(Duration::from_millis(20)).await;
                group.purge_before(group.read_state(|state| state.0));
                let (status, mut workload, group) =
                    (group.get_status(), workload.lock(), group.clone());
                if status.leadership.is_leader {
                    let (command, next_command) =
                        (vec![0; workload.command_bytes].into(), workload.next_command.take());
                    tokio::spawn(async move {
                        match next_command {
                            Some(command) => group.propose_purge(command).await,
                            None => group.propose_from_reserve(command).await,
                        }
                    });
                }
                workload.terms.insert(status.leadership.term);
                workload.statuses.insert(context.index, status);
            }
        }
    });
    let has_leader = || workload.lock().statuses.values().any(|it| it.leadership.is_leader);
    assert!(world.run_until(RECOVERY_TIMEOUT, has_leader));
    (world, workload)
}

/// Waits until every host has applied `entry_count` more entries than any has now.
fn wait_for_entries(world: &mut World, workload: &Mutex<Workload>, entry_count: u64) {
    let list_ends =
        || Vec::from_iter(workload.lock().statuses.values().map(|it| it.applied_end_index));
    let end_index = list_ends().into_iter().max().unwrap() + entry_count;
    let has_applied = || list_ends().iter().all(|index| *index >= end_index);
    assert!(world.run_until(RECOVERY_TIMEOUT, has_applied), "{:#?}", workload.lock().statuses);
}

#[test]
fn full_replicas_keep_space_for_a_purge() {
    run_seeds(4, |seed| {
        let (mut world, workload) = start_world(seed);
        let (full_indexes, floor_bytes) = [
            (0..3, RESERVED_BYTES / 2),
            (1..3, RESERVED_BYTES / 2),
            (2..3, RESERVED_BYTES / 2),
            (1..3, RESERVED_BYTES / 4),
        ][seed as usize % 4]
            .clone();
        workload.lock().command_bytes = 1000;
        wait_for_entries(&mut world, &workload, 200);
        full_indexes.clone().for_each(|index| world.set_free_bytes(index, floor_bytes + 5000));
        // Without a limit, this would write 1.5 MB.
        world.run_for(Duration::from_secs(30));
        for index in full_indexes.clone() {
            assert!(world.get_free_bytes(index) > Some(floor_bytes - 100_000), "host {index}");
        }
        workload.lock().command_bytes = 10;
        workload.lock().next_command = Some(PURGE_COMMAND.into());
        let has_purged = || workload.lock().statuses.values().all(|it| it.first_index > 200);
        assert!(world.run_until(RECOVERY_TIMEOUT, has_purged), "{:#?}", workload.lock().statuses);
        // In the last case, the majority still lacks half of its reserve.
        if seed % 4 < 3 {
            wait_for_entries(&mut world, &workload, 20);
        }
        format!("trace {:016x}", world.get_trace_hash())
    });
}

#[test]
fn a_burst_does_not_overrun_the_reserve() {
    run_seeds(1, |seed| {
        let (mut world, workload) = start_world(seed);
        (0..3).for_each(|index| world.set_free_bytes(index, RESERVED_BYTES / 2 + 1_000_000));
        world.run_for(Duration::from_secs(1));
        workload.lock().command_bytes = 600_000;
        world.run_for(Duration::from_secs(2));
        let free_bytes = (0..3).filter_map(|index| world.get_free_bytes(index)).min().unwrap();
        assert!((RESERVED_BYTES / 2..RESERVED_BYTES / 2 + 400_000).contains(&free_bytes));
        format!("trace {:016x}", world.get_trace_hash())
    });
}

#[test]
fn an_entry_that_takes_long_to_send_is_committed() {
    run_seeds(1, |seed| {
        let (mut world, workload) = start_world(seed);
        world.set_link_rate(100_000);
        workload.lock().next_command = Some(vec![0; 800_000].into());
        wait_for_entries(&mut world, &workload, 100);
        format!("trace {:016x}", world.get_trace_hash())
    });
}

#[test]
fn a_preferred_leader_that_trails_the_quorum_causes_no_election() {
    run_seeds(2, |seed| {
        let (mut world, workload) = start_world(seed);
        world.crash_host(0, false, Duration::from_secs(3));
        world.run_for(Duration::from_secs(4));
        world.set_disk_latency(0, Duration::from_millis(450));
        let terms = workload.lock().terms.clone();
        world.run_for(Duration::from_secs(30));
        assert_eq!(workload.lock().terms, terms);
        world.set_disk_latency(0, Duration::ZERO);
        let is_leader = || workload.lock().statuses[&0].leadership.is_leader;
        assert!(world.run_until(RECOVERY_TIMEOUT, is_leader));
        format!("trace {:016x}", world.get_trace_hash())
    });
}
