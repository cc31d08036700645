//! Each test shows an open bug of `journal/open-bugs.md`, and is expected to fail.

use std::time::Duration;

use shadowtee_capture::{DropReason, RunId, ShardId};

use super::replica::*;
use crate::{AppendHeader, DropScope, Ledger, ProducerReport, RunDrops, TimeRange, sum_ledgers};

fn send_report(replica: &mut Replica, version: u64, drop_count: u64) {
    let mut report =
        ProducerReport { version, copied: drop_count, lease_limit: 16_384, ..Default::default() };
    report.dropped.add(DropReason::RingFull, drop_count);
    let (report, complete_through) = (Some(report), replica.now);
    replica.append(AppendHeader { report, complete_through, ..build_header(0, 0) }, &[]);
}

/// Returns the ledger of a host that was destroyed after 10 requests per second for 5 s.
fn build_ledger_of_lost_host() -> Ledger {
    let mut replica = Replica::new(ShardId(0));
    for second in 0..=5 {
        send_report(&mut replica, second + 1, 10 * second);
        replica.advance(Duration::from_secs(1));
    }
    replica.advance(PRODUCER_TIMEOUT + CLOSING_LAG);
    sum_ledgers([&replica.get_status()])
}

#[test]
#[should_panic(expected = "copied is 16384")]
fn the_count_of_a_lost_host_is_exact() {
    let copied_count = build_ledger_of_lost_host().cluster.copied;
    assert!(copied_count == 50, "copied is {copied_count}");
}

#[test]
#[should_panic(expected = "no request is estimated")]
fn a_run_counts_a_host_that_has_been_cut_off_for_hours() {
    let after = START + Duration::from_hours(2);
    let range = TimeRange { after, through: after + Duration::from_mins(1) };
    let estimate = build_ledger_of_lost_host().producers[&PRODUCER].estimate_unreported(range);
    assert!(estimate > 0, "no request is estimated");
}

#[test]
#[should_panic(expected = "the counts are [1, 1]")]
fn a_drop_counts_in_only_one_of_two_adjacent_runs() {
    let mut replica = Replica::new(ShardId(0));
    for drop_count in [0, 1] {
        send_report(&mut replica, drop_count + 1, drop_count);
        replica.advance(2 * TICK);
    }
    let (all, boundary) = (TimeRange::ALL, START + TICK);
    let ranges = [TimeRange { through: boundary, ..all }, TimeRange { after: boundary, ..all }];
    let counts = ranges.map(|range| {
        let drops = RunDrops::sum_shards(&[replica.state.get_drops(RunId(1), range)]);
        drops.in_range.get(&DropScope::Requests).map_or(0, |it| it.total())
    });
    assert!(counts[0] + counts[1] == 1, "the counts are {counts:?}");
}
