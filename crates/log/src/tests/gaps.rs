use std::collections::BTreeSet;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use shadowtee_capture::{DropReason, Fingerprint, ShardId, Timestamp};

use super::replica::*;
use crate::batch::BatchItem;
use crate::index::{KeySet, Selection};
use crate::protocol::LookupKey;
use crate::{AppendHeader, ProducerReport, RangeSet, ShardGaps, Stamp, TimeRange};

/// Advances the clock while the producer reports that it has sent everything.
fn advance_with_heartbeats(replica: &mut Replica, duration: Duration) {
    for _ in 0..duration.as_millis() / TICK.as_millis() {
        replica.append(AppendHeader { complete_through: replica.now, ..build_header(0, 0) }, &[]);
        replica.advance(TICK);
    }
}

#[test]
fn a_paused_agent_leaves_an_unreported_range_and_then_marks_only_its_sessions() {
    let mut replica = Replica::new(ShardId(0));
    advance_with_heartbeats(&mut replica, 2 * CLOSING_LAG);
    assert_eq!(replica.state.gaps, ShardGaps::default());
    let record = build_record(0, replica.now, 7);
    replica.advance(2 * CLOSING_LAG);
    replica.append(build_header(0, 1), std::slice::from_ref(&record));
    advance_with_heartbeats(&mut replica, 2 * CLOSING_LAG);
    replica.restart();

    assert_eq!(replica.producer().inbound.dropped.get(DropReason::Late), 1);
    let key = LookupKey::from_item(&BatchItem::from_record(&record)).unwrap();
    let items = replica.read_items(&Selection::Keys(KeySet::new(&[key])), TimeRange::ALL);
    let [BatchItem::Gap { gap, .. }] = items[..] else { panic!("{items:?}") };
    let ShardGaps { untraced, unreported } = &replica.state.gaps;
    assert!(unreported.contains(record.header.timestamp) && unreported.contains(gap.timestamp));
    assert!(!unreported.contains(record.header.timestamp - TICK));
    assert!(!unreported.contains(gap.timestamp + TICK));
    assert_eq!(untraced.find_last(Timestamp::MAX), None);
}

#[test]
fn a_lost_gateway_is_an_untraced_gap_but_a_recorder_or_an_exit_is_none() {
    let gateway = ProducerReport { version: 1, copied: 5, ..ProducerReport::default() };
    let recorder = ProducerReport { copied: 0, calls_copied: 5, ..gateway.clone() };
    let exited = ProducerReport { is_final: true, ..gateway.clone() };
    for (report, is_gap) in [(gateway, true), (recorder, false), (exited, false)] {
        let mut replica = Replica::new(ShardId(0));
        replica.append(AppendHeader { report: Some(report), ..build_header(0, 0) }, &[]);
        replica.advance(2 * PRODUCER_TIMEOUT);
        let ShardGaps { untraced, unreported } = &replica.state.gaps;
        let fenced_at = START + PRODUCER_TIMEOUT + TICK;
        assert_eq!([unreported.contains(START + TICK), untraced.contains(fenced_at)], [is_gap; 2]);
        assert!(!untraced.contains(replica.state.closed));
    }
}

#[test]
fn a_drop_without_a_known_session_marks_every_open_timestamp_once() {
    let stamp = Stamp { fingerprint: Fingerprint([2; 16]), ..STAMP };
    let refused = AppendHeader { stamp, ..build_header(0, 1) };
    let counted = AppendHeader { untraced_drop_count: 1, ..build_header(0, 1) };
    for header in [refused, counted] {
        let mut replica = Replica::new(ShardId(0));
        advance_with_heartbeats(&mut replica, 2 * CLOSING_LAG);
        let (closed, records) = (replica.state.closed, [build_record(0, replica.now, 1)]);
        replica.append(header.clone(), &records);
        advance_with_heartbeats(&mut replica, 2 * CLOSING_LAG);
        replica.append(header, &records);
        let untraced = &replica.state.gaps.untraced;
        assert!(untraced.contains(closed + TICK) && untraced.contains(records[0].header.timestamp));
        assert!(!untraced.contains(closed) && !untraced.contains(replica.now));
    }
}

#[test]
fn a_range_set_is_exact_until_it_is_full_and_never_loses_a_timestamp() {
    let mut random = StdRng::seed_from_u64(1);
    let (mut ranges, mut expected) = (RangeSet::default(), BTreeSet::new());
    for range_count in 1..=600 {
        let after = random.random_range(0..5000);
        let through = after + random.random_range(0..8);
        ranges.insert(TimeRange { after: Timestamp(after), through: Timestamp(through) });
        expected.extend((after + 1..=through).map(Timestamp));
        assert!(expected.iter().all(|&timestamp| ranges.contains(timestamp)));
        if range_count == 256 {
            for timestamp in (0..5010).map(Timestamp) {
                assert_eq!(
                    ranges.find_last(timestamp),
                    expected.range(..=timestamp).last().copied()
                );
            }
        }
    }
    assert!((0..5010).filter(|&time| ranges.contains(Timestamp(time))).count() > expected.len());
}
