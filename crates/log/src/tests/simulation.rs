//! Seeded schedules of producers, workers, retention and restarts over a network that loses,
//! duplicates, delays and reorders proposals. A failure names its seed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use shadowtee_capture::{
    CaptureId, DropReason, Epoch, Fingerprint, ProducerId, Record, RunId, ShardId, SlotRange,
};

use super::replica::*;
use crate::command::Command;
use crate::index::Selection;
use crate::protocol::{EncodedCommit, Management};
use crate::state::Applied;
use crate::{AppendHeader, PartitionId, ProducerReport, TimeRange, sum_ledgers};

const PARTITION_COUNT: u16 = 3;

#[derive(Default)]
struct Producer {
    records: Vec<Record>,
    acknowledged_count: usize,
    report_version: u64,
}

struct Simulation {
    seed: u64,
    random: StdRng,
    replica: Replica,
    producers: [Producer; 3],
    /// Entries that a leader accepted, with the captures that a commit compares.
    proposals: Vec<(Bytes, Vec<CaptureId>)>,
    /// Every record that a reader got, as it got it.
    released: Vec<Record>,
    compared: BTreeSet<CaptureId>,
    fingerprint_version: u64,
}

impl Simulation {
    fn new(seed: u64) -> Self {
        let mut replica = Replica::new(ShardId(0));
        let partitions = SlotRange::ALL.split(PARTITION_COUNT).collect();
        replica.manage(Management::OpenRun { run: RunId(1), start: START, end: None, partitions });
        Self {
            seed,
            random: StdRng::seed_from_u64(seed),
            replica,
            producers: Default::default(),
            proposals: Vec::new(),
            released: Vec::new(),
            compared: BTreeSet::new(),
            fingerprint_version: 1,
        }
    }

    fn step(&mut self) {
        let index = self.random.random_range(0..self.producers.len());
        match self.random.random_range(0..1000) {
            0..250 => self.copy_request(index),
            250..400 => self.send_append(index),
            400..480 => self.send_commit(index),
            480..850 => self.deliver_proposal(),
            850..960 => self.replica.advance(TICK),
            960..965 => self.replica.now = self.replica.now + Duration::from_secs(5),
            965..975 => {
                let purge = self.replica.build_purge(self.replica.now - Duration::from_secs(4));
                self.proposals.extend(purge.map(|purge| (purge.encode(&[]), Vec::new())));
            }
            975..985 => {
                let partition = get_partition(index);
                let epoch = self.replica.state.get_partition(partition).unwrap().epoch;
                self.replica.manage(Management::RaiseEpoch(partition, Epoch(epoch.0 + 1)));
            }
            985..995 => {
                self.replica.span_row_count = self.random.random_range(10..100);
                self.replica.restart();
            }
            _ => {
                self.fingerprint_version += 2;
                self.replica.activate(self.fingerprint_version - 1, Fingerprint([9; 16]));
                self.deliver_proposal();
                self.replica.activate(self.fingerprint_version, STAMP.fingerprint);
            }
        }
        self.check();
    }

    fn copy_request(&mut self, index: usize) {
        let records = &mut self.producers[index].records;
        let age = Duration::from_millis(self.random.random_range(0..300));
        let sequence = (records.len() * 10 + index) as u64;
        let timestamp = (self.replica.now - age).max(START + TICK);
        records.push(build_record(sequence, timestamp, self.random.random_range(0..40)));
    }

    fn send_append(&mut self, index: usize) {
        let producer = &mut self.producers[index];
        let (first, copied) = (producer.acknowledged_count, producer.records.len());
        let records = &producer.records[first..self.random.random_range(first..=copied)];
        producer.report_version += 1;
        let report = ProducerReport {
            version: producer.report_version,
            lease_limit: copied as u64 + 50,
            copied: copied as u64,
            enqueued: vec![copied as u64],
            ..ProducerReport::default()
        };
        let header = AppendHeader {
            producer: ProducerId([index as u8; 8]),
            report: (first == 0 || self.random.random_bool(0.3)).then_some(report),
            ..build_header(first as u64, records.len())
        };
        self.proposals.push((self.replica.screen(header, records), Vec::new()));
    }

    fn send_commit(&mut self, index: usize) {
        let partition = get_partition(index);
        let state = self.replica.state.get_partition(partition).unwrap();
        let lag = Duration::from_millis(self.random.random_range(0..2000));
        let range = TimeRange { after: state.cursor, through: self.replica.state.closed - lag };
        // The last partition's worker is slow, so retention overtakes it.
        if range.is_empty() || (index == 2 && self.random.random_bool(0.9)) {
            return;
        }
        let records = self.replica.read(&Selection::Slots(partition.slots), range);
        let commit = build_commit(state.epoch.0, range.after, range.through, records.len() as u64);
        let command = Command::Commit(Box::new(EncodedCommit { partition, ..commit }));
        let ids = records.iter().map(|record| record.header.id).collect();
        self.proposals.push((command.encode(&[]), ids));
    }

    fn deliver_proposal(&mut self) {
        if self.proposals.is_empty() {
            return;
        }
        let position = self.random.random_range(0..self.proposals.len());
        let (entry, compared_ids) = match self.random.random_range(0..10) {
            0 => return drop(self.proposals.remove(position)),
            1..3 => self.proposals[position].clone(),
            _ => self.proposals.remove(position),
        };
        let applied = self.replica.apply_entry(entry.clone());
        let is_excluded =
            self.replica.state.exclusions.contains_key(&self.replica.state.applied_index);
        match (Command::decode(&entry).unwrap().0, applied) {
            (Command::Append(header), Applied::Append(reply)) if self.random.random_bool(0.8) => {
                let producer = &mut self.producers[usize::from(header.producer.0[0])];
                producer.acknowledged_count = reply.next_sequence as usize;
            }
            (Command::Commit(_), _) if !is_excluded => {
                for id in compared_ids {
                    assert!(
                        self.compared.insert(id),
                        "seed {}: {id} was compared twice",
                        self.seed
                    );
                }
            }
            _ => {}
        }
    }

    fn check(&mut self) {
        let seed = self.seed;
        let after = self.released.last().map_or(START, |record| record.header.timestamp);
        let range = TimeRange { after, ..TimeRange::ALL };
        self.released.extend(self.replica.read(&Selection::Slots(SlotRange::ALL), range));
        let ledger = sum_ledgers([&self.replica.get_status()]);
        let run = &ledger.runs[&RunId(1)];
        let has_reports = self.replica.state.producers.values().all(|p| p.report.version > 0);
        assert!(ledger.cluster.is_balanced() || !has_reports, "seed {seed}: {ledger:?}");
        assert!(run.is_balanced(), "seed {seed}: {run:?}");
        assert_eq!(run.saved, ledger.cluster.saved, "seed {seed}");
        assert_eq!(run.compared, self.compared.len() as u64, "seed {seed}");
    }

    /// Returns the drops of both ledgers.
    fn finish(mut self) -> BTreeSet<DropReason> {
        let seed = self.seed;
        while self.producers.iter().any(|p| p.acknowledged_count < p.records.len()) {
            (0..self.producers.len()).for_each(|index| self.send_append(index));
            (0..10).for_each(|_| self.deliver_proposal());
            self.check();
        }
        self.replica.advance(2 * CLOSING_LAG);
        self.check();

        let ledger = sum_ledgers([&self.replica.get_status()]);
        let copied = self.producers.iter().flat_map(|producer| &producer.records);
        let mut copied: BTreeMap<_, _> = copied.map(|record| (record.header.id, record)).collect();
        assert_eq!(ledger.cluster.saved, self.released.len() as u64, "seed {seed}");
        for record in &self.released {
            assert_eq!(copied.remove(&record.header.id), Some(record), "seed {seed}");
        }
        let dropped = &ledger.cluster.dropped;
        let refused_count = dropped.total() - dropped.get(DropReason::GatewayLost);
        assert_eq!(refused_count, copied.len() as u64, "seed {seed}");

        self.replica.restart();
        let purged_through = self.replica.state.purged_through;
        self.released.retain(|record| record.header.timestamp > purged_through);
        let mut retained = self.replica.read_all();
        retained.sort_by_key(|record| record.header.id);
        self.released.sort_by_key(|record| record.header.id);
        assert_eq!(retained, self.released, "seed {seed}");
        dropped
            .iter()
            .chain(ledger.runs[&RunId(1)].dropped.iter())
            .map(|(reason, _)| reason)
            .collect()
    }
}

fn get_partition(index: usize) -> PartitionId {
    PartitionId { run: RunId(1), slots: SlotRange::ALL.split(PARTITION_COUNT).nth(index).unwrap() }
}

/// `SHADOWTEE_SEED_COUNT` runs more seeds.
#[test]
fn every_capture_has_one_outcome_and_both_ledgers_balance_after_every_step() {
    let seed_count = std::env::var("SHADOWTEE_SEED_COUNT").map_or(20, |text| text.parse().unwrap());
    let mut reasons = BTreeSet::new();
    for seed in 0..seed_count {
        let mut simulation = Simulation::new(seed);
        (0..3000).for_each(|_| simulation.step());
        reasons.extend(simulation.finish());
    }
    for reason in [DropReason::Late, DropReason::MaskingMismatch, DropReason::RetentionExpired] {
        assert!(reasons.contains(&reason), "no schedule caused {reason}");
    }
}
