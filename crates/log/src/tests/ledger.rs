use std::time::Duration;

use shadowtee_capture::{DropReason, ProducerId, ShardId};

use super::replica::*;
use crate::command::Command;
use crate::{
    AppendHeader, ClusterLedger, ExitReport, ProducerReport, ProducerState, RetiredProducers,
    sum_ledgers,
};

fn build_report(version: u64, copied: u64, in_tee: u64, enqueued: [u64; 2]) -> ProducerReport {
    let enqueued = enqueued.into();
    ProducerReport { version, lease_limit: 100, copied, in_tee, enqueued, ..Default::default() }
}

fn send(replica: &mut Replica, sequences: std::ops::Range<u64>, report: Option<ProducerReport>) {
    let records: Vec<_> =
        sequences.clone().map(|index| build_record(index, replica.now, 1)).collect();
    replica
        .append(AppendHeader { report, ..build_header(sequences.start, records.len()) }, &records);
}

fn sum(shards: &[Replica]) -> (ProducerState, ClusterLedger) {
    let ledger = sum_ledgers(&shards.iter().map(Replica::get_status).collect::<Vec<_>>());
    (ledger.producers[&PRODUCER].state, ledger.cluster)
}

fn create_shards() -> [Replica; 2] {
    [0, 1].map(|index| Replica::new(ShardId(index)))
}

#[test]
fn balances_while_one_shard_is_behind_the_report_and_one_is_ahead() {
    let mut shards = create_shards();
    send(&mut shards[0], 0..3, Some(build_report(1, 12, 2, [5, 5])));
    send(&mut shards[1], 0..9, None);
    let (_, ledger) = sum(&shards);
    assert_eq!((ledger.copied, ledger.saved, ledger.in_flight), (14, 12, 2));
}

#[test]
fn shows_a_request_that_the_agent_or_the_log_has_lost() {
    let mut shards = create_shards();
    send(&mut shards[0], 0..3, Some(build_report(1, 4, 0, [3, 0])));
    assert!(!sum(&shards).1.is_balanced());

    let mut shards = create_shards();
    send(&mut shards[0], 1..3, Some(build_report(1, 3, 0, [3, 0])));
    let (_, ledger) = sum(&shards);
    assert_eq!((ledger.saved, ledger.dropped.get(DropReason::LogLost)), (2, 1));
    assert!(ledger.is_balanced());
}

#[test]
fn writes_off_a_lease_only_when_every_shard_has_fenced_and_a_late_report_corrects_it() {
    let mut shards = create_shards();
    for shard in &mut shards {
        send(shard, 0..3, Some(build_report(1, 10, 1, [5, 4])));
    }
    let silence = PRODUCER_TIMEOUT + CLOSING_LAG + TICK;
    shards[0].advance(silence);
    assert_eq!(sum(&shards).0, ProducerState::Active);
    shards[1].advance(silence);
    assert_eq!(sum(&shards[..1]).0, ProducerState::Active);
    let (state, ledger) = sum(&shards);
    assert_eq!((state, ledger.copied, ledger.saved), (ProducerState::Lost, 100, 6));
    assert_eq!((ledger.dropped.get(DropReason::GatewayLost), ledger.in_flight), (94, 0));

    send(&mut shards[1], 3..4, Some(build_report(2, 20, 0, [16, 4])));
    let (state, ledger) = sum(&shards);
    assert_eq!((state, ledger.copied, ledger.saved), (ProducerState::Active, 20, 7));
    assert_eq!((ledger.dropped.total(), ledger.in_flight), (0, 13));
}

#[test]
fn retirement_never_changes_the_sums() {
    let mut shards = create_shards();
    let report = ProducerReport { is_final: true, ..build_report(1, 6, 0, [3, 3]) };
    // The agent died before its final report reached shard 0.
    send(&mut shards[0], 0..3, None);
    send(&mut shards[1], 0..3, Some(report));
    let get_statuses = |shards: &[Replica; 2]| shards.each_ref().map(Replica::get_status);
    let expected = sum(&shards).1;
    assert_eq!(RetiredProducers::build_next_step(&get_statuses(&shards), START), None);
    let next = RetiredProducers::build_next_step(&get_statuses(&shards), START + TICK).unwrap();
    for index in [0, 0, 1] {
        shards[index].apply(Command::Retire(Box::new(next.clone())));
        let ledger = sum_ledgers(&get_statuses(&shards));
        assert_eq!((&ledger.cluster, ledger.producers.len()), (&expected, 0));
        assert_eq!(RetiredProducers::build_next_step(&get_statuses(&shards), START + TICK), None);
    }
    assert!(shards.iter().all(|shard| shard.state.producers.is_empty()));
}

#[test]
fn a_lost_producer_has_an_estimate_and_is_flagged_once_its_rate_exceeds_the_lease() {
    let mut shards = create_shards();
    let advance = |shards: &mut [Replica; 2], seconds| {
        shards.iter_mut().for_each(|shard| shard.advance(Duration::from_secs(seconds)));
        sum_ledgers(&shards.each_ref().map(Replica::get_status))
    };
    // 10 requests per second, and a lease of 90 more.
    shards.iter_mut().for_each(|shard| send(shard, 0..0, Some(build_report(1, 0, 0, [0, 0]))));
    advance(&mut shards, 1);
    shards.iter_mut().for_each(|shard| send(shard, 0..4, Some(build_report(2, 10, 2, [4, 4]))));
    let ledger = advance(&mut shards, 5);
    assert_eq!(ledger.cluster.dropped.get(DropReason::GatewayLost), 92);
    assert_eq!(ledger.estimate_drops().get(DropReason::GatewayLost), 2 + 5);
    assert!(!ledger.producers[&PRODUCER].is_past_lease);
    assert!(advance(&mut shards, 15).producers[&PRODUCER].is_past_lease);

    // Its successor ends the time in which it can have served.
    let report = Some(build_report(1, 0, 0, [0, 0]));
    let header = AppendHeader { producer: ProducerId([8; 8]), report, ..build_header(0, 0) };
    shards.iter_mut().for_each(|shard| _ = shard.append(header.clone(), &[]));
    let lost = advance(&mut shards, 2).producers.remove(&PRODUCER).unwrap();
    assert_eq!((lost.is_past_lease, lost.ledger.copied), (false, 10 + 200));
    assert!(lost.ledger.is_balanced());
    shards[0].restart();
}

#[test]
fn an_exit_report_replaces_the_lease_and_balances_on_any_subset_of_shards() {
    let mut shards = create_shards();
    send(&mut shards[0], 0..3, Some(build_report(1, 10, 1, [5, 4])));
    send(&mut shards[1], 0..6, Some(build_report(2, 12, 1, [5, 6])));
    let mut exit =
        ExitReport { producer: PRODUCER, copied: 130, is_exact: true, ..Default::default() };
    exit.dropped.add(DropReason::NoLease, 30);
    for index in [0, 0, 1, 1] {
        shards[index].apply(Command::ReportExit(Box::new(exit.clone())));
        let (_, ledger) = sum(&shards);
        assert!(ledger.is_balanced() && ledger.copied == 130, "{ledger:?}");
    }
    let (state, ledger) = sum(&shards);
    assert_eq!((state, ledger.saved, ledger.in_flight), (ProducerState::Lost, 9, 0));
    assert_eq!(ledger.dropped.get(DropReason::GatewayLost), 91);
    assert!(shards.iter().all(|shard| shard.state.gaps.untraced.contains(shard.now)));
}
