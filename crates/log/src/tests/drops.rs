//! Which drops before saving belong to a time range.

use std::time::Duration;

use shadowtee_capture::{DropReason, ProducerId, RunId, ShardId, SlotRange, Timestamp};

use super::replica::*;
use crate::command::Command;
use crate::protocol::Management;
use crate::{
    AppendHeader, DropScope, ExitReport, ProducerReport, RunDrops, TimeRange, sum_ledgers,
};

const ROUTE: &str = "GET /undeclared";

fn at_second(second: u64) -> Timestamp {
    START + Duration::from_secs(second)
}

fn build_range(start_second: u64, end_second: u64) -> TimeRange {
    TimeRange { after: at_second(start_second), through: at_second(end_second) }
}

fn build_report(version: u64, drop_count: u64) -> ProducerReport {
    let mut report = ProducerReport { version, copied: drop_count, ..ProducerReport::default() };
    report.dropped.add(DropReason::UndeclaredRoute, drop_count);
    report.masking_drops.insert(ROUTE.into(), report.dropped.clone());
    report
}

/// Reports `drop_count` cumulative drops of a producer that is complete through the current time.
fn report_drops(replica: &mut Replica, producer: ProducerId, drop_count: u64, tee_age: Duration) {
    let report = Some(build_report(replica.state.applied_index, drop_count));
    let complete_through = replica.now;
    let header = AppendHeader { producer, report, complete_through, tee_age, ..build_header(0, 0) };
    replica.append(header, &[]);
}

fn get_drops(shards: &[Replica], range: TimeRange) -> RunDrops {
    let shards = shards.iter().map(|shard| shard.state.get_drops(RunId(1), range));
    RunDrops::sum_shards(&Vec::from_iter(shards))
}

fn count_drops(shards: &[Replica], range: TimeRange) -> u64 {
    get_drops(shards, range).in_range.get(&DropScope::Requests).map_or(0, |drops| drops.total())
}

fn open_run(replica: &mut Replica, id: u64, range: TimeRange) {
    let (start, end, partitions) = (range.after, Some(range.through), vec![SlotRange::ALL]);
    replica.manage(Management::OpenRun { run: RunId(id), start, end, partitions });
}

#[test]
fn reported_drops_count_once_and_refusals_for_each_shard() {
    let mut shards = [0, 1].map(|index| Replica::new(ShardId(index)));
    for shard in &mut shards {
        for second in 0..10 {
            report_drops(shard, PRODUCER, if second < 5 { 0 } else { 900 }, Duration::ZERO);
            if second == 5 {
                shard.append(build_header(0, 1), &[build_record(0, START, 1)]);
            }
            shard.advance(Duration::from_secs(1));
        }
        shard.restart();
    }
    let counts =
        [(0, 4), (4, 6), (6, 10)].map(|(start, end)| count_drops(&shards, build_range(start, end)));
    assert_eq!(counts, [0, 902, 0]);
    let ledger = sum_ledgers(&shards.each_ref().map(Replica::get_status));
    assert_eq!(get_drops(&shards, build_range(0, 1)).dated, ledger.cluster.list_scoped_drops());
}

#[test]
fn the_drops_of_an_unknown_tee_are_dated_from_its_start() {
    let mut shards = [Replica::new(ShardId(0))];
    shards[0].advance(Duration::from_secs(60));
    report_drops(&mut shards[0], PRODUCER, 900, Duration::from_secs(40));
    let (producer, tee_age) = (ProducerId([8; 8]), Duration::from_secs(20));
    let exit =
        ExitReport { producer, tee_age, dropped: build_report(1, 7).dropped, ..Default::default() };
    shards[0].apply(Command::ReportExit(Box::new(exit)));
    shards[0].advance(Duration::from_secs(1));
    let counts = [(0, 20), (20, 30), (40, 50), (61, 70)]
        .map(|(start, end)| count_drops(&shards, build_range(start, end)));
    assert_eq!(counts, [0, 900, 907, 0]);
}

#[test]
fn a_late_report_does_not_date_the_drops_of_another_producer() {
    let mut shards = [Replica::new(ShardId(0))];
    let late_producer = ProducerId([8; 8]);
    report_drops(&mut shards[0], late_producer, 0, Duration::ZERO);
    shards[0].advance(Duration::from_secs(20));
    report_drops(&mut shards[0], PRODUCER, 500, Duration::from_secs(1));
    report_drops(&mut shards[0], late_producer, 1, Duration::ZERO);
    shards[0].advance(Duration::from_secs(1));
    assert_eq!(count_drops(&shards, build_range(0, 10)), 1);
}

#[test]
fn steady_drops_change_no_finished_run_and_take_bounded_space() {
    let mut replica = Replica::new(ShardId(0));
    let ranges = [(1, 2), (3, 7), (5, 6)].map(|(start, end)| build_range(start, end));
    let mut expected = None;
    for step in 1..20_000 {
        let report = Some(build_report(step, step));
        let header = AppendHeader { report, complete_through: replica.now, ..build_header(0, 0) };
        replica.now = replica.now + TICK;
        let tick = replica.state.build_tick(replica.timeline, replica.now, &replica.storage);
        for command in [Command::Append(Box::new(header)), Command::Tick(tick)] {
            replica.state.apply(replica.state.applied_index + 1, command, &[]);
        }
        if step == 100 {
            (1..).zip(ranges).for_each(|(id, range)| open_run(&mut replica, id, range));
            expected = Some(ranges.map(|range| replica.state.get_drops(RunId(1), range).in_range));
        }
    }
    assert_eq!(Some(ranges.map(|it| replica.state.get_drops(RunId(1), it).in_range)), expected);
    assert!(replica.state.encode_snapshot().len() < 200_000);
    assert_eq!(count_drops(&[replica], TimeRange::ALL), 19_999);
}

#[test]
fn a_run_knows_that_its_start_was_purged() {
    for (start_second, is_purged) in [(0, true), (100, false)] {
        let mut shards = [Replica::new(ShardId(0))];
        shards[0].fill(200);
        shards[0].apply(shards[0].build_purge(at_second(1)).unwrap());
        let range = build_range(start_second, 200);
        open_run(&mut shards[0], 1, range);
        shards[0].restart();
        let expected = is_purged.then_some(shards[0].state.purged_through);
        assert_eq!(get_drops(&shards, range).purged_through, expected);
    }
}

#[test]
fn a_silent_tee_has_an_estimate_until_its_successor_starts() {
    let mut replica = Replica::new(ShardId(0));
    for second in 0..=5 {
        report_drops(&mut replica, PRODUCER, second * 100, Duration::ZERO);
        replica.advance(Duration::from_secs(1));
    }
    replica.advance(Duration::from_secs(30));
    let list_estimates = |replica: &Replica| {
        let producer = sum_ledgers([&replica.get_status()]).producers.remove(&PRODUCER).unwrap();
        [(0, 5), (0, 25), (10, 25), (30, 40), (4000, 4010)]
            .map(|(start, end)| producer.estimate_unreported(build_range(start, end)))
    };
    assert_eq!(list_estimates(&replica), [0, 1950, 1500, 1000, 0]);
    report_drops(&mut replica, ProducerId([8; 8]), 0, Duration::ZERO);
    assert_eq!(list_estimates(&replica), [0, 1950, 1500, 600, 0]);
}

#[test]
fn the_drops_of_agents_that_reach_different_shards_are_added() {
    let mut shards = [0, 1].map(|index| Replica::new(ShardId(index)));
    let producers = [PRODUCER, ProducerId([8; 8])];
    for (shard, reachable_producer) in shards.iter_mut().zip(producers) {
        producers.iter().for_each(|&producer| report_drops(shard, producer, 0, Duration::ZERO));
        shard.advance(Duration::from_secs(2));
        report_drops(shard, reachable_producer, 100, Duration::ZERO);
        shard.advance(Duration::from_secs(2));
    }
    let statuses = shards.each_ref().map(Replica::get_status);
    for (range, expected_count) in [(build_range(1, 3), 200), (build_range(3, 4), 0)] {
        let mut drops = get_drops(&shards, range);
        drops.add_partial_reports(&statuses, 2, range);
        for scope in [DropScope::Requests, DropScope::Route(ROUTE.into())] {
            assert_eq!(drops.in_range.get(&scope).map_or(0, |it| it.total()), expected_count);
        }
    }
}
