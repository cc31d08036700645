//! A seeded simulation of the real queues against model shards: splits, lost and repeated appends,
//! and restarts of the agent.

use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use shadowtee_capture::{Slot, SlotTable};
use shadowtee_log::iter_records;

use super::*;
use crate::outbox::PAGES_OFFSET;

const SHARD_MAP: ShardMap = ShardMap { shard_count: 2 };
const MAX_SHARD_COUNT: u16 = 9;
const NOW: MonotonicTime = MonotonicTime(0);

type TestOutbox = Outbox<Vec<u8>, Accounts>;

#[derive(Default)]
struct ModelShard {
    next_sequence: u64,
    inbound_sequence: u64,
    complete_through: Timestamp,
    /// Each record has a timestamp of its own.
    timestamps: Vec<Timestamp>,
    inbound_count: u64,
}

struct Simulation {
    random: StdRng,
    outbox: TestOutbox,
    /// The log's table.
    table: SlotTable,
    shards: BTreeMap<ShardId, ModelShard>,
    /// The last append to each shard and its `last_split_time`, which the network may repeat.
    last_appends: BTreeMap<ShardId, (Batch, Timestamp)>,
    positions: Vec<RecordPosition>,
    now: Timestamp,
}

/// Encodes an inbound request, or a context-free call if there is no `slot`.
fn encode_test_record(timestamp: Timestamp, slot: Option<Slot>) -> Vec<u8> {
    let mut record = vec![if slot.is_some() { 0 } else { 2 }];
    record.extend(timestamp.0.to_le_bytes());
    record.extend([0; 16]);
    record.extend(slot.unwrap_or_default().index().to_le_bytes());
    record.extend([0; 26]);
    record
}

fn open_outbox(region: Vec<u8>) -> TestOutbox {
    let mut outbox = TestOutbox::open(region, SHARD_MAP.shard_count.into()).unwrap();
    assert!(outbox.check_shard_map(SHARD_MAP));
    outbox
}

impl Simulation {
    fn new(seed: u64, page_count: usize) -> Self {
        Self {
            random: StdRng::seed_from_u64(seed),
            outbox: open_outbox(vec![0; PAGES_OFFSET + (page_count << 13)]),
            table: SHARD_MAP.into(),
            shards: BTreeMap::new(),
            last_appends: BTreeMap::new(),
            positions: Vec::new(),
            now: Timestamp(0),
        }
    }

    fn drain_records(&mut self) {
        for _ in 0..self.random.random_range(1..6) {
            self.now.0 += 1;
            let slot = self.random.random_bool(0.8).then(|| Slot::from_hash(self.random.random()));
            let record = encode_test_record(self.now, slot);
            let (position, _) = iter_records(&record).next().unwrap();
            assert!(self.outbox.stage_record(position, &record));
            self.positions.push(position);
        }
        self.outbox.enqueue_records(Stamp::default(), NOW, self.now);
        self.outbox.commit();
    }

    /// Splits a shard just after its newest record, so that most of its queue is after the split.
    fn split_shard(&mut self) {
        let split = self.table.plan_split().unwrap();
        let parent = self.shards.entry(split.parent).or_default();
        let (complete_through, newest) = (parent.complete_through, parent.timestamps.iter().max());
        let period_start = self.table.list_ownerships(split.parent).last().unwrap().after;
        let earliest = period_start.max(complete_through).max(newest.copied().unwrap_or_default());
        let after = Timestamp(earliest.0 + self.random.random_range(1..20));
        self.table.add_split(Split { after, ..split });
        self.shards.insert(split.child, ModelShard { complete_through, ..ModelShard::default() });
    }

    /// Applies the last append to `id`. Returns the next sequence number and the splits of the reply.
    fn deliver_append(&mut self, id: ShardId) -> (u64, Vec<Split>) {
        let (shard, (batch, last_split_time)) =
            (self.shards.entry(id).or_default(), &self.last_appends[&id]);
        if *last_split_time < self.table.get_last_split_time(id) {
            return (shard.next_sequence, self.table.iter_splits(id).copied().collect());
        }
        assert!(batch.first_sequence <= shard.next_sequence, "a gap in the sequence of shard {id}");
        let duplicate_count = shard.next_sequence - batch.first_sequence;
        for (position, _) in iter_records(&batch.records).skip(duplicate_count as usize) {
            assert!(
                position.timestamp > shard.complete_through,
                "{position:?} is late in shard {id}"
            );
            shard.timestamps.push(position.timestamp);
            shard.next_sequence += 1;
            shard.inbound_count += u64::from(is_inbound(position));
        }
        shard.inbound_sequence = shard.inbound_sequence.max(batch.inbound_sequence);
        shard.complete_through = shard.complete_through.max(batch.complete_through.unwrap());
        assert_eq!(shard.inbound_sequence, shard.inbound_count, "shard {id}");
        (shard.next_sequence, Vec::new())
    }

    fn send_append(&mut self, shard: ShardId, is_reply_lost: bool) {
        let batch = self.outbox.build_batch(shard, self.random.random_range(0..600), self.now);
        let last_split_time = self.outbox.state.routing.table.get_last_split_time(shard);
        if self.last_appends.contains_key(&shard) {
            self.deliver_append(shard);
        }
        self.last_appends.insert(shard, (batch, last_split_time));
        let (next_sequence, splits) = self.deliver_append(shard);
        if !is_reply_lost {
            self.outbox.settle_records(shard, next_sequence, NOW);
            splits.into_iter().for_each(|split| _ = self.outbox.add_split(split));
        }
    }

    fn run_step(&mut self) {
        let shards: Vec<_> = self.outbox.state.routing.table.shards().collect();
        let shard = shards[self.random.random_range(0..shards.len())];
        match self.random.random_range(0..100) {
            0..30 => self.drain_records(),
            30..33 if self.table.shard_count() < MAX_SHARD_COUNT => self.split_shard(),
            33..36 => self.outbox = open_outbox(self.outbox.copy_region()),
            36..40 if self.outbox.get_queued_bytes(shard.0.into()) == 0 => {
                self.table.iter_splits(shard).for_each(|&split| _ = self.outbox.add_split(split));
            }
            step => self.send_append(shard, step < 55),
        }
    }

    fn flush_queues(&mut self) {
        while !self.outbox.is_empty() || self.outbox.state.routing.table != self.table {
            self.outbox
                .state
                .routing
                .table
                .shards()
                .for_each(|shard| self.send_append(shard, false));
        }
    }

    fn assert_each_record_is_in_its_shards(&mut self) {
        let enqueued_counts = self.outbox.count_enqueued_requests();
        for id in self.table.shards() {
            let start = self.table.list_ownerships(id)[0].after;
            let expected = self.positions.iter().filter(|position| match position.slot {
                Some(slot) => self.table.get_shard(slot, position.timestamp) == id,
                None => position.timestamp > start,
            });
            let shard = self.shards.entry(id).or_default();
            shard.timestamps.sort();
            assert_eq!(
                shard.timestamps,
                Vec::from_iter(expected.map(|it| it.timestamp)),
                "shard {id}"
            );
            assert_eq!(enqueued_counts[usize::from(id.0)], shard.inbound_count, "shard {id}");
        }
    }
}

#[test]
fn each_record_reaches_its_shard_once_and_in_time_across_splits_and_restarts() {
    for seed in 0..150 {
        println!("seed {seed}");
        let mut simulation = Simulation::new(seed, 64);
        (0..300).for_each(|_| simulation.run_step());
        simulation.flush_queues();
        simulation.assert_each_record_is_in_its_shards();
    }
}

#[test]
fn the_routing_that_an_outbox_of_version_1_lacks_is_zero_bytes() {
    let bytes = postcard::to_stdvec(&Routing::default()).unwrap();
    assert!(crate::outbox::STATE_PADDING.starts_with(&bytes), "{bytes:?}");
}

#[test]
fn a_moved_request_is_counted_as_dropped_if_the_child_has_no_room() {
    let mut simulation = Simulation::new(0, 64);
    (0..20).for_each(|_| simulation.drain_records());
    simulation.split_shard();
    simulation.outbox.capacity = 0;
    simulation.flush_queues();
    let saved_count: u64 = simulation.shards.values().map(|shard| shard.inbound_count).sum();
    let dropped = simulation.outbox.state.build_counters(Default::default()).dropped;
    let request_count =
        simulation.positions.iter().filter(|&&position| is_inbound(position)).count();
    assert!(dropped.get(DropReason::LogUnavailable) > 0);
    assert_eq!(saved_count + dropped.total(), request_count as u64);
    assert_eq!(simulation.outbox.count_enqueued_requests().iter().sum::<u64>(), saved_count);
    assert_eq!(simulation.outbox.count_untraced_drops(ShardId(2)), dropped.total());
}

#[test]
fn an_undone_split_returns_its_queued_requests_and_counts_its_saved_ones() {
    let (mut simulation, parent, child) = (Simulation::new(0, 64), ShardId(0), ShardId(2));
    simulation.split_shard();
    (0..40).for_each(|_| simulation.drain_records());
    simulation.flush_queues();
    simulation.positions.clear();
    (0..40).for_each(|_| simulation.drain_records());
    let lost_count = simulation.shards[&child].inbound_count;
    let request_count: u64 = simulation.outbox.count_enqueued_requests().iter().sum();
    assert!(lost_count > 0 && simulation.outbox.get_queued_bytes(child.0.into()) > 0);

    simulation.outbox.remove_splits(parent, &[], NOW);
    let mut outbox = open_outbox(simulation.outbox.copy_region());
    let dropped = outbox.state.build_counters(Default::default()).dropped;
    assert_eq!((dropped.get(DropReason::LogLost), dropped.total()), (lost_count, lost_count));
    let enqueued_counts = outbox.count_enqueued_requests();
    assert_eq!(
        (enqueued_counts.len(), enqueued_counts.iter().sum()),
        (2, request_count - lost_count)
    );
    assert_eq!(outbox.count_untraced_drops(parent), 1);
    let batch = outbox.build_batch(parent, usize::MAX, simulation.now);
    let mut timestamps = Vec::from_iter(iter_records(&batch.records).map(|it| it.0.timestamp));
    timestamps.sort();
    let expected = (simulation.positions.iter())
        .filter(|it| it.slot.is_none_or(|slot| SHARD_MAP.get_shard(slot) == parent));
    assert_eq!(timestamps, Vec::from_iter(expected.map(|it| it.timestamp)));

    assert!(outbox.add_split(Split { after: simulation.now, ..simulation.table.splits()[0] }));
    assert_eq!(outbox.build_batch(child, 0, simulation.now).first_sequence, 0);
}
