//! A split of one shard, at the level of the two state machines.

use std::time::Duration;

use shadowtee_capture::{
    DropReason, Record, ShardId, ShardMap, SlotRange, SlotTable, Split, Timestamp,
};

use super::replica::*;
use crate::batch::BatchItem;
use crate::command::Command;
use crate::protocol::{EncodedCommit, Management};
use crate::state::{Applied, ShardState, SplitStep};
use crate::topology::Topology;
use crate::{AppendHeader, CommitOutcome, PartitionId, ProducerReport, TimeRange, sum_ledgers};

const CHILD: ShardId = ShardId(1);
const KEPT_SLOTS: SlotRange = SlotRange { start: 0, end: 2048 };
const MOVED_SLOTS: SlotRange = SlotRange { start: 2048, end: 4096 };
/// Sessions whose slots are in these ranges.
const KEPT_SESSION: u64 = 1;
const MOVED_SESSION: u64 = 3;

fn apply_step(replica: &mut Replica, step: SplitStep) -> Applied {
    replica.apply(Command::Split(Box::new(step)))
}

pub fn plan_split(parent: &mut Replica) -> Applied {
    let table = SlotTable::from(ShardMap { shard_count: 1 });
    apply_step(parent, SplitStep::Plan(Topology { table, members: [].into() }, Vec::new()))
}

/// Splits `parent` as early as it allows, and returns the split and the active child.
fn split_shard(parent: &mut Replica) -> (Split, Replica) {
    assert_eq!(plan_split(parent), Applied::Done);
    assert_eq!(apply_step(parent, SplitStep::Commit(CHILD, parent.now)), Applied::Done);
    parent.restart();
    let mut child = Replica::new(CHILD);
    (child.state, child.now) = (ShardState::new(CHILD), parent.now);
    child.storage = parent.storage.clone();
    apply_step(
        &mut child,
        SplitStep::Activate(parent.state.splits.child_snapshots[&CHILD].clone()),
    );
    (parent.state.slot_table().splits()[0], child)
}

fn open_run(replica: &mut Replica, partitions: Vec<SlotRange>) -> Applied {
    replica.manage(Management::OpenRun { run: PARTITION.run, start: START, end: None, partitions })
}

fn build_routed_header(split: Split, first_sequence: u64, record_count: usize) -> AppendHeader {
    AppendHeader { last_split_time: split.after, ..build_header(first_sequence, record_count) }
}

fn build_later_record(split: Split, sequence: u64, session_index: u64) -> Record {
    build_record(sequence, split.after + Duration::from_millis(1), session_index)
}

#[test]
fn a_split_is_after_every_saved_record_and_its_steps_can_be_repeated() {
    let mut parent = Replica::new(ShardId(0));
    let record = build_record(0, START + Duration::from_millis(900), MOVED_SESSION);
    parent.append(build_header(0, 1), std::slice::from_ref(&record));
    let (split, mut child) = split_shard(&mut parent);
    assert!(split.slots == MOVED_SLOTS && split.after >= record.header.timestamp);

    child.append(build_header(0, 1), &[build_later_record(split, 1, MOVED_SESSION)]);
    let snapshot = parent.state.splits.child_snapshots[&CHILD].clone();
    apply_step(&mut child, SplitStep::Activate(snapshot));
    assert_eq!(child.producer().inbound.saved, 1);
    plan_split(&mut parent);
    apply_step(&mut parent, SplitStep::Commit(CHILD, Timestamp::MAX));
    assert_eq!(
        (parent.state.slot_table().splits(), parent.state.get_planned_split()),
        (&[split][..], None)
    );
}

#[test]
fn the_parent_ignores_an_append_that_was_routed_without_the_split() {
    let mut parent = Replica::new(ShardId(0));
    parent.fill(3);
    // The leader screens the batch before the split is applied.
    let record = build_record(3, parent.now + Duration::from_millis(500), MOVED_SESSION);
    let entry = parent.screen(build_header(3, 1), &[record]);
    let (split, _) = split_shard(&mut parent);
    let Applied::Append(reply) = parent.apply_entry(entry) else { panic!("not an append") };
    assert_eq!((reply.next_sequence, reply.splits), (3, vec![split]));

    let reply = parent
        .append(build_routed_header(split, 3, 1), &[build_later_record(split, 4, KEPT_SESSION)]);
    assert_eq!((reply.next_sequence, reply.splits.len()), (4, 0));
    parent.advance(CLOSING_LAG * 2);
    parent.restart();
    assert_eq!((parent.read_all().len(), parent.producer().inbound.saved), (4, 4));

    let mut batch = Vec::new();
    BatchItem::from_record(&build_later_record(split, 5, MOVED_SESSION)).append_to(&mut batch);
    let screening = parent.state.build_screening(STAMP, SlotRange::ALL, STAMP.timeline, parent.now);
    assert!(screening.unwrap().screen(&batch).unwrap_err().contains("is not in this shard"));
    let header = AppendHeader { last_split_time: START, ..build_header(4, 0) };
    let reply = parent.append(header, &[]);
    assert!(reply.has_undone_split && !reply.is_from_previous_log);
}

#[test]
fn the_child_waits_for_a_producer_that_has_not_learned_of_the_split() {
    let mut parent = Replica::new(ShardId(0));
    parent.storage.max_closing_delay = PRODUCER_TIMEOUT;
    parent.advance(CLOSING_LAG);
    let report = ProducerReport { version: 1, copied: 1, enqueued: vec![1], ..Default::default() };
    let header =
        AppendHeader { report: Some(report), complete_through: parent.now, ..build_header(0, 0) };
    parent.append(header, &[]);
    let (split, mut child) = split_shard(&mut parent);
    child.advance(CLOSING_LAG * 2);

    let report =
        ProducerReport { version: 2, copied: 1, enqueued: vec![0, 1], ..Default::default() };
    let header = AppendHeader { report: Some(report), ..build_header(0, 1) };
    child.append(header, &[build_later_record(split, 0, MOVED_SESSION)]);
    let ledger = sum_ledgers(&[parent.get_status(), child.get_status()]).cluster;
    assert_eq!((ledger.copied, ledger.saved, ledger.in_flight), (1, 1, 0));
}

#[test]
fn a_late_request_from_before_the_split_is_reported_for_the_child() {
    let mut parent = Replica::new(ShardId(0));
    let (split, _) = split_shard(&mut parent);
    parent.advance(CLOSING_LAG * 2);
    for (sequence, session_index, expected_count) in [(0, KEPT_SESSION, 0), (1, MOVED_SESSION, 1)] {
        let record = build_record(sequence, split.after, session_index);
        let reply = parent.append(build_routed_header(split, sequence, 1), &[record]);
        assert_eq!(reply.moved_drop_count, expected_count);
    }
    assert_eq!(parent.producer().inbound.dropped.get(DropReason::Late), 2);
}

#[test]
fn each_capture_of_a_run_is_in_one_partition_whether_it_opens_before_or_after_the_split() {
    for is_opened_before in [true, false] {
        let mut parent = Replica::new(ShardId(0));
        parent.span_row_count = 1;
        if is_opened_before {
            open_run(&mut parent, vec![SlotRange::ALL]);
        }
        parent.fill(10);
        let (split, mut child) = split_shard(&mut parent);
        if !is_opened_before {
            open_run(&mut parent, vec![SlotRange::ALL]);
            open_run(&mut child, vec![MOVED_SLOTS]);
        }
        parent.append(
            build_routed_header(split, 10, 1),
            &[build_later_record(split, 10, KEPT_SESSION)],
        );
        child.append(build_header(0, 1), &[build_later_record(split, 11, MOVED_SESSION)]);
        parent.advance(CLOSING_LAG * 2);

        let statuses = [parent.get_status(), child.get_status()];
        let partitions = statuses.iter().flat_map(|status| &status.runs[&PARTITION.run].partitions);
        let expected = [
            (KEPT_SLOTS, split.after, None, 1),
            (SlotRange::ALL, START, Some(split.after), 10),
            (MOVED_SLOTS, split.after, None, 1),
        ];
        assert_eq!(
            Vec::from_iter(partitions.map(|it| (
                it.slots,
                it.state.cursor,
                it.state.end,
                it.pending
            ))),
            expected
        );

        let closed = parent.state.closed;
        let outcome = parent.commit(build_commit(1, START, closed, 11));
        assert_eq!(outcome, Applied::Commit(CommitOutcome::PastEnd(split.after)));
        let partition = PartitionId { slots: KEPT_SLOTS, ..PARTITION };
        let range = TimeRange { after: split.after, through: closed };
        let commit = EncodedCommit { partition, range, ..build_commit(1, START, START, 1) };
        assert_eq!(parent.commit(commit), Applied::Commit(CommitOutcome::Committed));
        parent.apply(parent.build_purge(Timestamp::MAX).unwrap());
        let ledger = &sum_ledgers(&[parent.get_status(), child.get_status()]).runs[&PARTITION.run];
        let expired_count = ledger.dropped.get(DropReason::RetentionExpired);
        assert_eq!((ledger.saved, ledger.compared, expired_count, ledger.pending), (12, 1, 10, 1));
    }
}

#[test]
fn a_split_is_refused_while_a_run_has_too_many_partitions() {
    let mut parent = Replica::new(ShardId(0));
    open_run(&mut parent, SlotRange::ALL.split(1025).collect());
    let Applied::Rejected(reason) = plan_split(&mut parent) else {
        panic!("the plan was accepted")
    };
    assert!(reason.contains("delete run 1 first") && reason.contains("is 1024"), "{reason}");
}

#[test]
fn a_restored_parent_can_repeat_its_split_until_it_saves_a_later_capture() {
    let mut original = Replica::new(ShardId(0));
    let (split, _) = split_shard(&mut original);
    let table = original.state.slot_table();
    assert_eq!(original.state.find_lost_split(table), None);
    assert_eq!(ShardState::new(ShardId(0)).find_lost_split(table), None);

    let mut restored = Replica::new(ShardId(0));
    assert_eq!(restored.state.find_lost_split(table), Some(split));
    plan_split(&mut restored);
    apply_step(&mut restored, SplitStep::Commit(CHILD, split.after));
    assert_eq!(restored.state.slot_table(), table);

    let mut diverged = Replica::new(ShardId(0));
    diverged.append(build_header(0, 1), &[build_later_record(split, 0, MOVED_SESSION)]);
    assert_eq!(diverged.state.find_lost_split(table), None);
}

#[test]
fn a_planned_shard_has_replicas_before_it_has_slots() {
    let mut parent = Replica::new(ShardId(0));
    plan_split(&mut parent);
    let topology = &parent.state.splits.topology;
    assert_eq!(topology.table.shard_count(), 1);
    assert_eq!(Vec::from_iter(topology.iter_replicated_shards()), [ShardId(0), CHILD]);
}

fn divide_partitions(replica: &mut Replica, partition_count: u16, factor: u16) -> Applied {
    replica.manage(Management::DividePartitions { run: PARTITION.run, partition_count, factor })
}

#[test]
fn a_division_ends_a_partition_at_its_cursor_and_counts_each_capture_once() {
    let mut replica = Replica::new(ShardId(0));
    open_run(&mut replica, vec![SlotRange::ALL]);
    let times = Vec::from_iter(replica.fill(200).iter().map(|record| record.header.timestamp));
    replica.commit(build_commit(1, START, times[49], 50));
    assert!(matches!(divide_partitions(&mut replica, 1, 257), Applied::Rejected(_)));
    for _ in 0..2 {
        assert_eq!(divide_partitions(&mut replica, 1, 3), Applied::Done);
    }
    replica.restart();
    let outcome = replica.commit(build_commit(1, times[49], times[59], 10));
    assert_eq!(outcome, Applied::Commit(CommitOutcome::PastEnd(times[49])));

    let partitions = replica.get_status().runs[&PARTITION.run].partitions.clone();
    let open = Vec::from_iter(partitions.into_iter().filter(|it| !it.state.is_finished()));
    assert!(open.iter().map(|it| it.slots).eq(SlotRange::ALL.split(3)));
    let partition = PartitionId { slots: open[0].slots, ..PARTITION };
    let commit = build_commit(1, times[49], times[199], open[0].pending);
    assert_eq!(
        replica.commit(EncodedCommit { partition, ..commit }),
        Applied::Commit(CommitOutcome::Committed)
    );
    // The three now have different cursors.
    assert_eq!(divide_partitions(&mut replica, 3, 2), Applied::Done);
    let compared_count = 50 + open[0].pending;
    let ledger = &sum_ledgers([&replica.get_status()]).runs[&PARTITION.run];
    assert_eq!(
        (ledger.saved, ledger.compared, ledger.pending),
        (200, compared_count, 200 - compared_count)
    );
    replica.apply(replica.build_purge(Timestamp::MAX).unwrap());
    let ledger = &sum_ledgers([&replica.get_status()]).runs[&PARTITION.run];
    let expired_count = ledger.dropped.get(DropReason::RetentionExpired);
    assert_eq!((ledger.saved, expired_count, ledger.pending), (200, 200 - compared_count, 0));
}

#[test]
fn a_split_after_divisions_reuses_the_slots_of_no_partition() {
    for (first_factor, second_factor) in [(2, 2), (3, 5), (7, 36), (128, 2)] {
        let mut parent = Replica::new(ShardId(0));
        open_run(&mut parent, vec![SlotRange::ALL]);
        divide_partitions(&mut parent, 1, first_factor);
        divide_partitions(&mut parent, first_factor, second_factor);
        let (_, child) = split_shard(&mut parent);
        let statuses = [parent.get_status(), child.get_status()];
        let partitions = statuses.iter().flat_map(|status| &status.runs[&PARTITION.run].partitions);
        let slots = std::collections::BTreeSet::from_iter(partitions.map(|it| it.slots));
        assert_eq!(slots.len(), usize::from(1 + first_factor + 3 * first_factor * second_factor));
    }
}
