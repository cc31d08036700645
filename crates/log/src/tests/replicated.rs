//! The shard state on the production Raft code, under simulated crashes, power losses, disk losses,
//! partitions and clock faults. Producers and workers learn outcomes only from Raft's replies.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rand::Rng;
use shadowtee_capture::{
    CaptureId, DropReason, Epoch, ProducerId, Record, ShardId, SlotRange, Timestamp,
};
use shadowtee_replication::{Group, GroupOptions, RestoreError, StateMachine};
use shadowtee_simulation::{FaultInjector, HostContext, World, run_seeds};
use tokio::time::{Instant, sleep};

use super::replica::*;
use crate::batch::BatchItem;
use crate::command::Command;
use crate::index::Selection;
use crate::protocol::Management;
use crate::state::{Applied, ShardState};
use crate::{AppendHeader, ProducerReport, TimeRange, sum_ledgers};

#[derive(Default)]
struct Producer {
    records: Vec<Record>,
    acknowledged_count: usize,
    report_version: u64,
}

/// The clients, and a replica outside the simulation that applies each entry when any host first does.
struct Observer {
    reference: Replica,
    /// The reference's snapshot after each entry, from `first_snapshot_index` on.
    snapshots: Vec<Bytes>,
    first_snapshot_index: usize,
    producers: [Producer; 3],
    /// The latest time on any host's clock.
    now: Timestamp,
    is_copying: bool,
}

type SharedObserver = Arc<Mutex<Observer>>;

/// A host's state, which must equal the reference's after every entry and every restore.
struct CheckedState(ShardState, SharedObserver);

impl CheckedState {
    fn assert_equals_reference(&self) {
        let observer = self.1.lock();
        let expected =
            &observer.snapshots[self.0.applied_index as usize - observer.first_snapshot_index];
        assert!(
            self.0.snapshot() == expected,
            "a replica diverged at entry {}",
            self.0.applied_index
        );
    }
}

impl StateMachine for CheckedState {
    type Reply = Applied;

    fn apply(&mut self, _index: u64, entry: Bytes) -> Applied {
        // The reference numbers its entries without the gaps of Raft's own.
        let index = self.0.applied_index + 1;
        let mut observer = self.1.lock();
        if index as usize > observer.reference.entries.len() {
            observer.reference.apply_entry(entry.clone());
            let snapshot = observer.reference.state.snapshot();
            observer.snapshots.push(snapshot);
        }
        drop(observer);
        let applied = StateMachine::apply(&mut self.0, index, entry);
        self.assert_equals_reference();
        applied
    }

    fn snapshot(&self) -> Bytes {
        self.0.snapshot()
    }

    fn restore(&mut self, snapshot: Bytes) -> Result<(), RestoreError> {
        self.0.restore(snapshot).inspect(|()| self.assert_equals_reference())
    }
}

impl Observer {
    fn build_append(&mut self, index: usize, state: &ShardState, now: Timestamp) -> Option<Bytes> {
        let producer = &mut self.producers[index];
        if self.is_copying {
            let sequence = (producer.records.len() * 10 + index) as u64;
            // Some captures take longer than the closing lag to arrive.
            let age = if sequence.is_multiple_of(7) { 2 * CLOSING_LAG } else { Duration::ZERO };
            producer.records.push(build_record(
                sequence,
                (now - age).max(START + TICK),
                sequence % 40,
            ));
        }
        producer.report_version += 1;
        let (copied, records) =
            (producer.records.len() as u64, &producer.records[producer.acknowledged_count..]);
        let report = ProducerReport {
            version: producer.report_version,
            lease_limit: copied,
            copied,
            enqueued: vec![copied],
            ..ProducerReport::default()
        };
        let header = AppendHeader {
            producer: ProducerId([index as u8; 8]),
            report: Some(report),
            ..build_header(producer.acknowledged_count as u64, records.len())
        };
        let mut batch = Vec::new();
        records.iter().for_each(|record| BatchItem::from_record(record).append_to(&mut batch));
        let screening = state.build_screening(STAMP, SlotRange::ALL, STAMP.timeline, now).ok()?;
        Some(Command::Append(Box::new(header)).encode(&screening.screen(&batch).unwrap()))
    }

    /// Compares everything between a possibly stale cursor and the closed timestamp.
    fn build_commit(&self, state: &ShardState) -> Option<Bytes> {
        let partition = state.get_partition(PARTITION)?;
        let range = Some(TimeRange { after: partition.cursor, through: state.closed })
            .filter(|it| !it.is_empty())?;
        let count = self.reference.read(&Selection::Slots(SlotRange::ALL), range).len() as u64;
        let commit = build_commit(partition.epoch.0, range.after, range.through, count);
        Some(Command::Commit(Box::new(commit)).encode(&[]))
    }
}

async fn run_host(context: HostContext, initial_state: ShardState, observer: SharedObserver) {
    let HostContext { node, mut rng, .. } = context;
    let options = GroupOptions {
        segment_bytes: 8000,
        checkpoint_interval_bytes: 20_000,
        catch_up_entry_count: 20,
        commit_interval: Duration::from_millis(20),
        ..GroupOptions::new("shard", (0..3).map(World::get_member).collect())
    };
    // Starting fails while the disk is full.
    let Ok(group) = node.start_group(options, CheckedState(initial_state, observer.clone())).await
    else {
        return;
    };
    let (boot_time, boot_instant) = (observer.lock().now, Instant::now());
    loop {
        sleep(Duration::from_millis(rng.random_range(5..60))).await;
        if !group.watch_leadership().borrow().is_leader {
            continue;
        }
        let (state, producer_index) = (group.read_state(|it| it.0.clone()), rng.random_range(0..3));
        let mut observed = observer.lock();
        observed.now = observed.now.max(boot_time + boot_instant.elapsed());
        let now = observed.now;
        let entry = match rng.random_range(0..100) {
            0..55 => observed.build_append(producer_index, &state, now),
            55..85 => {
                let tick = state.build_tick(STAMP.timeline, now, &build_storage_config());
                Some(Command::Tick(tick).encode(&[]))
            }
            85..98 => observed.build_commit(&state),
            _ => state.get_partition(PARTITION).map(|partition| {
                Command::Manage(Management::RaiseEpoch(PARTITION, Epoch(partition.epoch.0 + 1)))
                    .encode(&[])
            }),
        };
        if let Some(entry) = entry {
            tokio::spawn(propose_entry(group.clone(), entry, producer_index, observer.clone()));
        }
    }
}

async fn propose_entry(
    group: Group<CheckedState>,
    entry: Bytes,
    producer_index: usize,
    observer: SharedObserver,
) {
    if let Ok(Applied::Append(reply)) = group.propose(entry).await {
        let producer = &mut observer.lock().producers[producer_index];
        producer.acknowledged_count = producer.acknowledged_count.max(reply.next_sequence as usize);
    }
}

#[test]
fn ledger_is_exact_on_raft_under_random_faults() {
    run_seeds(6, |seed| {
        let mut reference = Replica::new(ShardId(0));
        let partitions = vec![PARTITION.slots];
        reference.manage(Management::OpenRun {
            run: PARTITION.run,
            start: START,
            end: None,
            partitions,
        });
        let initial_state = reference.state.clone();
        let observer = Arc::new(Mutex::new(Observer {
            snapshots: vec![initial_state.snapshot()],
            first_snapshot_index: reference.entries.len(),
            reference,
            producers: Default::default(),
            now: START + TICK,
            is_copying: true,
        }));
        let host_observer = observer.clone();
        let mut world = World::new(seed, 3, move |it| {
            run_host(it, initial_state.clone(), host_observer.clone())
        });
        FaultInjector::new(&mut world, true).run_with_faults(&mut world, Duration::from_secs(45));

        observer.lock().is_copying = false;
        let is_settled = world.run_until(Duration::from_secs(60), || {
            let Observer { reference, producers, .. } = &*observer.lock();
            let cursor = reference.state.get_partition(PARTITION).unwrap().cursor;
            producers.iter().all(|producer| {
                producer.acknowledged_count == producer.records.len()
                    && producer.records.iter().all(|record| record.header.timestamp <= cursor)
            })
        });
        assert!(is_settled, "the producers or the worker did not finish without faults");

        let Observer { reference, producers, .. } = &*observer.lock();
        let copied: Vec<&Record> =
            producers.iter().flat_map(|producer| &producer.records).collect();
        let saved = reference.read_all();
        let saved_ids: BTreeSet<CaptureId> = saved.iter().map(|record| record.header.id).collect();
        assert_eq!(saved_ids.len(), saved.len(), "a capture was saved twice");
        assert!(saved.iter().all(|record| copied.contains(&record)));
        let ledger = sum_ledgers([&reference.get_status()]);
        let (cluster, run) = (&ledger.cluster, &ledger.runs[&PARTITION.run]);
        assert!(cluster.is_balanced() && run.is_balanced(), "{ledger:#?}");
        let (copied_count, saved_count) = (copied.len() as u64, saved.len() as u64);
        assert_eq!(
            (cluster.copied, cluster.saved, run.compared),
            (copied_count, saved_count, saved_count)
        );
        assert_eq!(cluster.dropped.total(), copied_count - saved_count, "{ledger:#?}");
        let late_count = cluster.dropped.get(DropReason::Late);
        assert!(saved_count > 0 && late_count > 0);
        format!(
            "{copied_count} copied, {saved_count} saved, {late_count} late, trace {:016x}",
            world.get_trace_hash()
        )
    });
}
