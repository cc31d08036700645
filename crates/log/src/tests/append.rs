use std::time::Duration;

use bytes::Bytes;
use shadowtee_capture::{DropReason, Fingerprint, ProducerId, Record, ShardId, SlotRange};

use super::replica::*;
use crate::batch::BatchItem;
use crate::command::Command;
use crate::{ActiveDictionary, AppendHeader, ProducerReport, Stamp};

fn create_replica() -> Replica {
    Replica::new(ShardId(0))
}

#[test]
fn a_retry_after_closing_is_a_duplicate_and_not_late() {
    let mut replica = create_replica();
    let records = [build_record(0, START, 1), build_record(1, START + TICK, 1)];
    replica.append(build_header(0, 2), &records);
    replica.advance(2 * CLOSING_LAG);
    let new_record = build_record(2, replica.now, 1);
    let retry = [&records[..], std::slice::from_ref(&new_record)].concat();
    assert_eq!(replica.append(build_header(0, 3), &retry).next_sequence, 3);
    replica.advance(2 * CLOSING_LAG);
    assert_eq!(replica.read_all(), retry);
    assert_eq!(
        (replica.producer().inbound.saved, replica.producer().inbound.dropped.total()),
        (3, 0)
    );
}

#[test]
fn a_record_that_closes_between_screening_and_commit_is_late_and_unreadable() {
    let mut replica = create_replica();
    let entry = replica.screen(build_header(0, 1), &[build_record(0, START, 1)]);
    replica.advance(CLOSING_LAG);
    replica.apply_entry(entry);
    replica.restart();
    assert_eq!(replica.producer().inbound.dropped.get(DropReason::Late), 1);
    assert_eq!(replica.read_all(), []);
}

#[test]
fn an_outage_postpones_closing_and_fences_nobody() {
    let mut replica = create_replica();
    replica.append(build_header(0, 0), &[]);
    replica.advance(2 * CLOSING_LAG);
    let queued_during_outage = build_record(0, replica.now + TICK, 1);
    replica.now = replica.now + Duration::from_secs(600);
    replica.advance(CLOSING_LAG / 2);
    assert!(!replica.append(build_header(0, 1), &[queued_during_outage]).is_fenced);
    assert_eq!(replica.producer().inbound.saved, 1);
    replica.advance(CLOSING_LAG);
    assert_eq!(replica.state.closed, replica.now - CLOSING_LAG);
}

#[test]
fn a_silent_producer_postpones_closing_for_a_bounded_time() {
    let mut replica = create_replica();
    replica.storage.max_closing_delay = PRODUCER_TIMEOUT;
    let report_progress = |replica: &mut Replica, first_sequence, records: &[_]| {
        let header = build_header(first_sequence, records.len());
        replica.append(AppendHeader { complete_through: replica.now, ..header }, records);
    };
    for _ in 0..10 {
        replica.advance(3 * TICK);
        report_progress(&mut replica, 0, &[]);
    }
    assert_eq!(replica.state.closed, replica.now - CLOSING_LAG);

    // Its response body was in transfer when the producer fell silent.
    let queued = build_record(0, replica.now - 4 * TICK, 1);
    replica.advance(PRODUCER_TIMEOUT);
    report_progress(&mut replica, 0, &[queued]);
    assert_eq!(replica.producer().inbound.saved, 1);
    replica.advance(TICK);
    assert_eq!(replica.state.closed, replica.now - CLOSING_LAG);

    replica.advance(PRODUCER_TIMEOUT + CLOSING_LAG);
    assert_eq!(replica.state.closed, replica.now - CLOSING_LAG);
    assert!(replica.producer().is_fenced);
}

#[test]
fn another_fingerprint_is_counted_and_its_payload_is_never_stored() {
    let mut replica = create_replica();
    let stamp = Stamp { fingerprint: Fingerprint([2; 16]), ..STAMP };
    replica.append(AppendHeader { stamp, ..build_header(0, 1) }, &[build_record(0, START, 1)]);
    replica.append(build_header(1, 1), &[build_record(1, START, 1)]);
    assert_eq!(replica.producer().inbound.dropped.get(DropReason::MaskingMismatch), 1);
    assert!(!replica.has_stored(b"payload 0") && replica.has_stored(b"payload 1"));
}

#[test]
fn an_activation_applies_to_appends_in_flight_and_cannot_be_reverted() {
    let mut replica = create_replica();
    let entry = replica.screen(build_header(0, 1), &[build_record(0, START, 1)]);
    replica.activate(3, Fingerprint([3; 16]));
    replica.activate(2, STAMP.fingerprint);
    replica.apply_entry(entry);
    replica.advance(2 * CLOSING_LAG);
    assert_eq!(replica.producer().inbound.dropped.get(DropReason::MaskingMismatch), 1);
    assert_eq!(replica.read_all(), []);
}

#[test]
fn a_future_timestamp_is_refused() {
    let mut replica = create_replica();
    replica.append(build_header(0, 1), &[build_record(0, START + Duration::from_secs(2), 1)]);
    assert_eq!(replica.producer().inbound.dropped.get(DropReason::ClockUnsynced), 1);
}

#[test]
fn a_new_timeline_sorts_after_everything_saved_even_if_its_clock_is_behind() {
    let mut replica = create_replica();
    replica.advance(CLOSING_LAG);
    let saved = build_record(0, replica.now, 1);
    replica.append(build_header(0, 1), std::slice::from_ref(&saved));
    (replica.timeline, replica.now) = (2, replica.now - 3 * TICK);
    replica.tick();

    let stamp = Stamp { timeline: 2, ..STAMP };
    let too_early = build_record(1, replica.now, 1);
    replica.append(AppendHeader { stamp, ..build_header(1, 1) }, &[too_early]);
    replica.advance(CLOSING_LAG);
    replica.append(build_header(2, 1), &[build_record(2, replica.now, 1)]);
    let next = build_record(3, replica.now, 1);
    replica.append(AppendHeader { stamp, ..build_header(3, 1) }, std::slice::from_ref(&next));
    replica.advance(CLOSING_LAG);

    let dropped: Vec<_> = replica.producer().inbound.dropped.iter().collect();
    assert_eq!(dropped, [(DropReason::ClockUnsynced, 1), (DropReason::Late, 1)]);
    assert_eq!(replica.read_all(), [saved, next]);
}

#[test]
fn a_fenced_producer_must_report_before_it_appends() {
    let mut replica = create_replica();
    replica.append(build_header(0, 0), &[]);
    replica.advance(PRODUCER_TIMEOUT + CLOSING_LAG + TICK);
    let records = [build_record(0, replica.now, 1)];
    let reply = replica.append(build_header(0, 1), &records);
    assert!(reply.is_fenced && reply.next_sequence == 0);
    let report = Some(ProducerReport { version: 1, ..ProducerReport::default() });
    assert!(!replica.append(AppendHeader { report, ..build_header(0, 1) }, &records).is_fenced);
    replica.advance(CLOSING_LAG);
    assert_eq!(replica.read_all(), records);
}

#[test]
fn screening_rejects_truncated_batches_and_foreign_slots() {
    let replica = create_replica();
    let mut batch = Vec::new();
    BatchItem::from_record(&build_record(0, START, 1)).append_to(&mut batch);
    let build_screening = |slots| replica.state.build_screening(STAMP, slots, 1, START).unwrap();
    for length in 1..batch.len() {
        assert!(build_screening(SlotRange::ALL).screen(&batch[..length]).is_err(), "{length}");
    }
    let error = build_screening(SlotRange { start: 0, end: 8 }).screen(&batch).unwrap_err();
    assert!(error.contains("cluster.shard_count"), "{error}");
}

#[test]
fn active_producers_share_the_bytes_in_flight() {
    let mut replica = create_replica();
    for index in 1..128_u64 {
        let producer = ProducerId(index.to_be_bytes());
        replica.append(AppendHeader { producer, ..build_header(0, 0) }, &[]);
    }
    replica.append(build_header(0, 0), &[]);
    replica.advance(TICK);
    assert_eq!(replica.append(build_header(0, 0), &[]).max_batch_bytes, (1 << 20) / 128);
    // Records that the leader refused have crossed the link too.
    replica.append(AppendHeader { received_bytes: 12 << 20, ..build_header(0, 0) }, &[]);
    replica.advance(TICK);
    assert_eq!(replica.append(build_header(0, 0), &[]).max_batch_bytes, (10 << 20) / 128);
    replica.advance(PRODUCER_TIMEOUT + 2 * CLOSING_LAG);
    assert_eq!(replica.append(build_header(0, 0), &[]).max_batch_bytes, 1 << 20);
}

#[test]
fn requests_that_a_restored_log_lacks_are_dropped_and_leave_a_gap() {
    let mut replica = create_replica();
    replica.append(build_header(0, 1), &[build_record(0, START, 1)]);
    replica.advance(2 * CLOSING_LAG);
    assert_eq!(replica.state.gaps.untraced.find_last(replica.now), None);
    replica.append(build_header(5, 1), &[build_record(5, replica.now, 1)]);
    let counts = &replica.producer().inbound;
    assert_eq!((counts.saved, counts.dropped.get(DropReason::LogLost)), (2, 4));
    assert!(replica.state.gaps.untraced.contains(replica.now));
}

#[test]
fn a_shard_waits_for_a_producer_that_only_other_shards_have_heard_of() {
    for (silent_tick_count, expected_count) in [(20, 1), (50, 0)] {
        let mut replica = Replica::new(ShardId(0));
        replica.storage.max_closing_delay = PRODUCER_TIMEOUT;
        replica.advance(CLOSING_LAG);
        let mut expected = [(PRODUCER, replica.now)].into();
        let record = build_record(0, replica.now + TICK, 1);
        let mut advance = |replica: &mut Replica, tick_count| {
            for _ in 0..tick_count {
                replica.now = replica.now + TICK;
                let tick =
                    replica.state.build_tick(replica.timeline, replica.now, &replica.storage);
                let tick = replica.state.limit_tick(tick, &mut expected, &replica.storage);
                replica.apply(crate::command::Command::Tick(tick));
            }
        };
        advance(&mut replica, silent_tick_count);
        // The search for the leader precedes the backlog.
        replica.append(build_header(0, 0), &[]);
        advance(&mut replica, 2);
        replica.append(
            AppendHeader { complete_through: replica.now, ..build_header(0, 1) },
            &[record],
        );
        advance(&mut replica, 1);
        assert_eq!(replica.state.producers[&PRODUCER].inbound.saved, expected_count);
        assert!(expected.is_empty());
    }
}

#[test]
fn the_period_of_a_fingerprint_ends_only_at_the_first_capture_of_the_next() {
    let mut replica = Replica::new(ShardId(0));
    replica.advance(5 * CLOSING_LAG);
    let last_timestamp = replica.now;
    replica.append(build_header(0, 1), &[build_record(0, last_timestamp, 1)]);
    let stamp = Stamp { fingerprint: Fingerprint([2; 16]), ..STAMP };
    replica.activate(2, stamp.fingerprint);
    let get_end =
        |replica: &Replica| replica.state.get_history().fingerprint_periods[0].range.through;
    assert!(get_end(&replica) >= last_timestamp);

    for (sequence, timestamp) in [(1, last_timestamp + TICK), (2, last_timestamp - TICK)] {
        let header = AppendHeader { stamp, ..build_header(sequence, 1) };
        replica.append(header, &[build_record(sequence, timestamp, 1)]);
        assert_eq!(get_end(&replica).0, timestamp.0 - 1);
    }
}

#[test]
fn a_lowered_dictionary_expiry_covers_every_saved_record() {
    // A format version and the header of a zstd frame with the dictionary ID 7.
    let payload = Bytes::from_static(&[1, 0x28, 0xb5, 0x2f, 0xfd, 0x21, 7, 0]);
    let records = [1, 2].map(|index: u32| Record {
        payload: payload.clone(),
        ..build_record(index.into(), START + TICK * index, 1)
    });
    let id = records[0].get_dictionary_id().unwrap();
    let build_command = |expires_at, content: &'static str| {
        Command::AddDictionary(ActiveDictionary { id, expires_at }, content.into())
    };
    let mut replica = create_replica();
    replica.apply(build_command(START, ""));
    assert_eq!(replica.state.dictionaries, []);
    replica.apply(build_command(START + Duration::from_hours(12), "content"));
    replica.append(build_header(0, 1), &records[..1]);
    let delayed_entry = replica.screen(build_header(1, 1), &records[1..]);
    replica.apply(build_command(START, ""));
    assert_eq!(replica.state.dictionaries[0].0.expires_at, records[0].header.timestamp);
    replica.apply_entry(delayed_entry);
    assert_eq!(replica.state.dictionaries[0].0.expires_at, records[1].header.timestamp);
}
