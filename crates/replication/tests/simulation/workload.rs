//! The program of every host, and the checks that it makes against what all hosts have seen.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rand::Rng;
use rand::seq::IteratorRandom;
use shadowtee_replication::{
    Group, GroupOptions, GroupStatus, ProposeError, ReadError, RestoreError, StateMachine,
};
use shadowtee_simulation::{HostContext, World};
use tokio::time::sleep;

use crate::history::{History, build_command};

/// What the hosts have observed. It is outside the simulation, and survives every fault.
#[derive(Default)]
pub struct Oracle {
    /// The serial number that any host has applied at each index.
    applied: BTreeMap<u64, u64>,
    applied_serials: BTreeSet<u64>,
    refused_serials: BTreeSet<u64>,
    pub acknowledged: BTreeMap<u64, u64>,
    /// The host that led each term.
    pub leaders: BTreeMap<u64, usize>,
    next_serial: u64,
    purge_index: u64,
    pub statuses: BTreeMap<usize, GroupStatus>,
    /// For each host, the end of the acknowledged entries that it has last read back in full.
    pub verified_end_indexes: BTreeMap<usize, u64>,
    pub is_verifying: bool,
    pub should_purge: bool,
    pub should_change_members: bool,
    pub member_change_count: u64,
}

pub type SharedOracle = Arc<Mutex<Oracle>>;

struct CheckedHistory {
    history: History,
    oracle: SharedOracle,
}

impl StateMachine for CheckedHistory {
    type Reply = u64;

    fn apply(&mut self, index: u64, command: Bytes) -> u64 {
        self.history.apply(index, command);
        let (serial, mut oracle) = (self.history.0[&index], self.oracle.lock());
        let previous_index = self.history.0.range(..index).next_back().map(|(index, _)| *index);
        let expected_index = oracle.applied.range(..index).next_back().map(|(index, _)| *index);
        assert_eq!(previous_index, expected_index, "committed entry lost before index {index}");
        assert_eq!(
            *oracle.applied.entry(index).or_insert(serial),
            serial,
            "committed entry lost at {index}"
        );
        assert!(!oracle.refused_serials.contains(&serial), "a refused command was applied");
        oracle.applied_serials.insert(serial);
        index
    }

    fn snapshot(&self) -> Bytes {
        self.history.snapshot()
    }

    fn restore(&mut self, snapshot: Bytes) -> Result<(), RestoreError> {
        self.history.restore(snapshot)
    }
}

pub async fn run_host(context: HostContext, options: GroupOptions, oracle: SharedOracle) {
    let HostContext { index, node, mut rng } = context;
    let host_count = options.initial_members.len() + options.other_nodes.len();
    let state = CheckedHistory { history: History::default(), oracle: oracle.clone() };
    let group = match node.start_group(options, state).await {
        Ok(group) => group,
        Err(error) => return assert!(error.to_string().contains("no storage space"), "{error}"),
    };
    loop {
        sleep(Duration::from_millis(rng.random_range(1..40))).await;
        let status = group.get_status();
        let mut observed = oracle.lock();
        if status.leadership.is_leader {
            let leader_index = *observed.leaders.entry(status.leadership.term).or_insert(index);
            assert_eq!(leader_index, index, "two leaders in term {}", status.leadership.term);
        }
        let (group, oracle) = (group.clone(), oracle.clone());
        match rng.random_range(0..100) {
            0..5 if observed.is_verifying => {
                drop(tokio::spawn(verify_replica(index, group, oracle)))
            }
            _ if observed.is_verifying => {}
            0..75 => {
                for _ in 0..rng.random_range(1..4) {
                    observed.next_serial += 1;
                    tokio::spawn(propose_command(
                        observed.next_serial,
                        group.clone(),
                        oracle.clone(),
                    ));
                }
            }
            75..85 => drop(tokio::spawn(check_read_barrier(group, oracle))),
            85..97 => {
                let start = rng.random_range(0..=status.applied_end_index);
                tokio::spawn(async move { check_entries(start, &group, &oracle).await });
            }
            97..99 if observed.should_purge => {
                observed.purge_index = observed.purge_index.max(status.applied_end_index / 2);
                group.purge_before(observed.purge_index);
            }
            99 if observed.should_change_members => {
                let indexes = (0..host_count).choose_multiple(&mut rng, 3);
                let members: Vec<_> = indexes.into_iter().map(World::get_member).collect();
                tokio::spawn(async move {
                    for _ in 0..5 {
                        if group.change_members(&members).await.is_ok() {
                            return oracle.lock().member_change_count += 1;
                        }
                        sleep(Duration::from_millis(200)).await;
                    }
                });
            }
            _ => {}
        }
        observed.statuses.insert(index, status);
    }
}

async fn propose_command(serial: u64, group: Group<CheckedHistory>, oracle: SharedOracle) {
    let result = group.propose(build_command(serial)).await;
    let mut oracle = oracle.lock();
    match result {
        Ok(index) => {
            assert_eq!(
                oracle.applied.get(&index),
                Some(&serial),
                "a reply went to another proposer"
            );
            oracle.acknowledged.insert(index, serial);
        }
        Err(ProposeError::OutcomeUnknown) => {}
        Err(error) => {
            assert!(!oracle.applied_serials.contains(&serial), "an applied command got {error}");
            oracle.refused_serials.insert(serial);
        }
    }
}

async fn check_read_barrier(group: Group<CheckedHistory>, oracle: SharedOracle) {
    let expected_index = oracle.lock().applied.keys().next_back().copied();
    if group.wait_for_read_barrier().await.is_ok() {
        let last_index = group.read_state(|state| state.history.0.keys().next_back().copied());
        assert!(
            last_index >= expected_index,
            "committed entry lost or stale read at {last_index:?}"
        );
    }
}

/// Reads from `start`, compares the result with the oracle, and returns the next index to read.
async fn check_entries(
    start: u64,
    group: &Group<CheckedHistory>,
    oracle: &SharedOracle,
) -> Option<u64> {
    let result = group.read_entries(start..u64::MAX, 2000).await;
    let oracle = oracle.lock();
    match result {
        Ok(entries) => {
            for (entry, (index, serial)) in entries.iter().zip(oracle.applied.range(start..)) {
                assert_eq!(
                    (entry.index, &entry.command),
                    (*index, &build_command(*serial)),
                    "wrong read"
                );
            }
            Some(entries.last()?.index + 1)
        }
        Err(ReadError::Purged { first_index }) => {
            assert!(first_index <= oracle.purge_index, "entries were purged without a request");
            Some(first_index)
        }
        Err(ReadError::Unavailable { .. } | ReadError::Lost { .. }) => None,
    }
}

async fn verify_replica(index: usize, group: Group<CheckedHistory>, oracle: SharedOracle) {
    let mut end_index = 0;
    while let Some(next_index) = check_entries(end_index, &group, &oracle).await {
        end_index = next_index;
    }
    let state = group.read_state(|state| state.history.0.clone());
    let mut oracle = oracle.lock();
    assert!(
        state.iter().zip(&oracle.applied).all(|(own, expected)| own == expected),
        "wrong state"
    );
    oracle.verified_end_indexes.insert(index, end_index);
}
