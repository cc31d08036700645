//! One replica's state and index over an in-memory log, and builders of its commands.

use std::time::Duration;

use bytes::Bytes;
use shadowtee_capture::{
    CaptureId, CaptureKind, DropCounts, Epoch, Fingerprint, ProducerId, Record, RecordHeader,
    RunId, SessionId, ShardId, Slot, SlotRange, Timestamp,
};
use shadowtee_config::StorageConfig;
use shadowtee_verdict::RunSummary;
use tempfile::TempDir;

use crate::batch::BatchItem;
use crate::command::{Command, Purge};
use crate::index::{Index, Selection, SpanLimits};
use crate::protocol::{EncodedCommit, Management};
use crate::state::{Applied, ShardState};
use crate::{
    ActiveFingerprint, AppendHeader, AppendReply, PartitionId, ProducerStatus, ShardHealth,
    ShardStatus, Stamp, TimeRange,
};

pub const START: Timestamp = Timestamp(1_800_000_000_000_000_000);
pub const TICK: Duration = Duration::from_millis(100);
pub const CLOSING_LAG: Duration = Duration::from_secs(1);
pub const PRODUCER_TIMEOUT: Duration = Duration::from_secs(3);
pub const STAMP: Stamp = Stamp { fingerprint: Fingerprint([1; 16]), timeline: 1 };
pub const PRODUCER: ProducerId = ProducerId([7; 8]);
pub const PARTITION: PartitionId = PartitionId { run: RunId(1), slots: SlotRange::ALL };

pub struct Replica {
    pub state: ShardState,
    pub index: Index,
    pub directory: TempDir,
    /// The entry at index `i + 1`.
    pub entries: Vec<Bytes>,
    pub span_row_count: usize,
    /// The leader's clock.
    pub timeline: u64,
    pub now: Timestamp,
    pub storage: StorageConfig,
}

/// Returns settings under which no producer delays closing.
pub fn build_storage_config() -> StorageConfig {
    StorageConfig {
        closing_lag: CLOSING_LAG,
        max_closing_delay: Duration::ZERO,
        producer_timeout: PRODUCER_TIMEOUT,
        ..StorageConfig::default()
    }
}

pub fn build_record(sequence: u64, timestamp: Timestamp, session_index: u64) -> Record {
    let slot = Slot::from_hash(session_index * 977);
    let session = SessionId(u128::from(session_index).to_le_bytes());
    let kind = CaptureKind::Inbound { session, call_slot: slot };
    let header = RecordHeader {
        timestamp,
        clock_error_us: 0,
        id: CaptureId::new(PRODUCER, sequence),
        slot,
        kind,
    };
    Record { header, payload: format!("payload {sequence}").into() }
}

pub fn build_header(first_sequence: u64, record_count: usize) -> AppendHeader {
    let inbound_sequence = first_sequence + record_count as u64;
    AppendHeader {
        producer: PRODUCER,
        stamp: STAMP,
        first_sequence,
        inbound_sequence,
        ..AppendHeader::default()
    }
}

pub fn build_commit(epoch: u64, after: Timestamp, through: Timestamp, count: u64) -> EncodedCommit {
    EncodedCommit {
        partition: PARTITION,
        epoch: Epoch(epoch),
        range: TimeRange { after, through },
        verdict_count: count,
        verdicts: Bytes::new(),
        summary: RunSummary::default(),
        drops: DropCounts::default(),
    }
}

impl Replica {
    /// Returns a replica with an active fingerprint, at time `START`.
    pub fn new(shard: ShardId) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let mut replica = Self {
            state: ShardState::new(shard),
            index: Index::open(directory.path()).unwrap(),
            directory,
            entries: Vec::new(),
            span_row_count: 50,
            timeline: STAMP.timeline,
            now: START,
            storage: build_storage_config(),
        };
        replica.activate(1, STAMP.fingerprint);
        replica.tick();
        replica
    }

    pub fn apply_entry(&mut self, entry: Bytes) -> Applied {
        self.entries.push(entry.clone());
        let (command, batch) = Command::decode(&entry).unwrap();
        let applied = self.state.apply(self.entries.len() as u64, command, batch);
        self.update_index();
        applied
    }

    pub fn apply(&mut self, command: Command) -> Applied {
        self.apply_entry(command.encode(&[]))
    }

    pub fn manage(&mut self, change: Management) -> Applied {
        self.apply(Command::Manage(change))
    }

    pub fn commit(&mut self, commit: EncodedCommit) -> Applied {
        self.apply(Command::Commit(Box::new(commit)))
    }

    pub fn activate(&mut self, version: u64, fingerprint: Fingerprint) {
        self.manage(Management::ActivateFingerprint(ActiveFingerprint { version, fingerprint }));
    }

    pub fn update_index(&mut self) {
        self.index.purge(self.state.get_log_start(), self.state.first_retained_index);
        self.index.skip_to(self.state.first_retained_index.max(1));
        let limits = SpanLimits {
            row_count: self.span_row_count,
            entry_bytes: u64::MAX,
            duration: Duration::MAX,
        };
        for entry_index in self.index.next_index()..=self.entries.len() as u64 {
            let exclusion = self.state.exclusions.get(&entry_index).copied();
            let entry = &self.entries[entry_index as usize - 1];
            self.index.add_entry(entry_index, entry, exclusion).unwrap();
            if self.index.is_tail_full(limits) {
                self.index.replace_tail(self.index.write_tail().unwrap());
            }
        }
    }

    /// Restores the state from its snapshot, and the index from its files.
    pub fn restart(&mut self) {
        let restored = ShardState::decode_snapshot(&self.state.encode_snapshot()).unwrap();
        assert_eq!(restored, self.state);
        self.index = Index::open(self.directory.path()).unwrap();
        self.update_index();
    }

    pub fn tick(&mut self) {
        let tick = self.state.build_tick(self.timeline, self.now, &self.storage);
        self.apply(Command::Tick(tick));
    }

    /// Advances the clock by `duration`, with a tick every 100 ms.
    pub fn advance(&mut self, duration: Duration) {
        for _ in 0..duration.as_millis() / TICK.as_millis() {
            self.now = self.now + TICK;
            self.tick();
        }
    }

    /// Returns the entry that the leader would propose now.
    pub fn screen(&self, header: AppendHeader, records: &[Record]) -> Bytes {
        let mut batch = Vec::new();
        records.iter().for_each(|record| BatchItem::from_record(record).append_to(&mut batch));
        let screening =
            self.state.build_screening(header.stamp, SlotRange::ALL, self.timeline, self.now);
        Command::Append(Box::new(header)).encode(&screening.unwrap().screen(&batch).unwrap())
    }

    pub fn append(&mut self, header: AppendHeader, records: &[Record]) -> AppendReply {
        match self.apply_entry(self.screen(header, records)) {
            Applied::Append(reply) => reply,
            other => panic!("{other:?}"),
        }
    }

    /// Saves `count` records of 20 sessions, one per 10 ms, and closes them.
    pub fn fill(&mut self, count: u64) -> Vec<Record> {
        let first_sequence = self.state.producers.get(&PRODUCER).map_or(0, |p| p.next_sequence);
        let mut records = Vec::new();
        for sequence in first_sequence..first_sequence + count {
            let timestamp = self.now + Duration::from_millis(1 + sequence % 10 * 10);
            records.push(build_record(sequence, timestamp, sequence % 20));
            self.append(build_header(sequence, 1), &records[records.len() - 1..]);
            if sequence % 10 == 9 {
                self.advance(TICK);
            }
        }
        self.advance(CLOSING_LAG + TICK);
        records
    }

    /// Returns the command that purges every span that ends at or before `cutoff`.
    pub fn build_purge(&self, cutoff: Timestamp) -> Option<Command> {
        let extent = self.index.find_expired_span(cutoff, u64::MAX)?;
        let ranges = self.state.get_purged_ranges(extent.range.through);
        let counts = self.index.count_purged(self.state.get_log_start(), ranges).unwrap();
        let (through, first_retained_index) = (extent.range.through, extent.resume_index);
        Some(Command::Purge(Purge { through, first_retained_index, counts }))
    }

    /// Returns the closed, retained records of `selection`, read in small pages.
    pub fn read(&self, selection: &Selection, range: TimeRange) -> Vec<Record> {
        let to_record = |item| match item {
            BatchItem::Record(header, payload) => {
                Some(Record { header, payload: Bytes::copy_from_slice(payload) })
            }
            _ => None,
        };
        self.read_items(selection, range).into_iter().filter_map(to_record).collect()
    }

    pub fn read_items(&self, selection: &Selection, mut range: TimeRange) -> Vec<BatchItem<'_>> {
        range.after = range.after.max(self.state.purged_through);
        range.through = range.through.min(self.index.closed());
        let mut items = Vec::new();
        while !range.is_empty() {
            let (rows, through) = self.index.select(selection, range, 500).unwrap();
            range.after = through;
            items.extend(rows.iter().map(|row| {
                assert!(row.entry_index >= self.state.first_retained_index);
                row.decode_item(&self.entries[row.entry_index as usize - 1]).unwrap()
            }));
        }
        assert!(items.is_sorted_by_key(|item| item.get_position().unwrap().0));
        items
    }

    pub fn read_all(&self) -> Vec<Record> {
        self.read(&Selection::Slots(SlotRange::ALL), TimeRange::ALL)
    }

    pub fn get_status(&self) -> ShardStatus {
        let mut status = self.state.get_partial_status(ShardHealth::default());
        self.index.complete_status(&mut status).unwrap();
        status
    }

    pub fn producer(&self) -> &ProducerStatus {
        &self.state.producers[&PRODUCER]
    }

    pub fn has_stored(&self, bytes: &[u8]) -> bool {
        self.entries.iter().any(|entry| entry.windows(bytes.len()).any(|window| window == bytes))
    }
}
