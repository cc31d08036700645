use shadowtee_capture::{CaptureId, DropReason, Epoch, ShardId, SlotRange, Timestamp};

use super::replica::*;
use crate::outcomes::encode_outcomes;
use crate::protocol::{EncodedCommit, Management};
use crate::state::Applied;
use crate::{CommitOutcome, RunLedger, sum_ledgers};

fn open_run(replica: &mut Replica, start: Timestamp) -> Applied {
    let partitions = vec![SlotRange::ALL];
    replica.manage(Management::OpenRun { run: PARTITION.run, start, end: None, partitions })
}

/// Returns a live run with 200 closed captures, and their timestamps.
fn create_run() -> (Replica, Vec<Timestamp>) {
    let mut replica = Replica::new(ShardId(0));
    open_run(&mut replica, START);
    let timestamps = replica.fill(200).iter().map(|record| record.header.timestamp).collect();
    (replica, timestamps)
}

fn get_run_ledger(replica: &Replica) -> RunLedger {
    sum_ledgers([&replica.get_status()]).runs[&PARTITION.run].clone()
}

#[test]
fn a_repeated_commit_counts_once_even_after_fencing() {
    let (mut replica, times) = create_run();
    for _ in 0..2 {
        let applied = replica.commit(build_commit(1, START, times[9], 10));
        assert_eq!(applied, Applied::Commit(CommitOutcome::Committed));
        replica.manage(Management::RaiseEpoch(PARTITION, Epoch(2)));
    }
    let ledger = get_run_ledger(&replica);
    assert_eq!((ledger.saved, ledger.compared, ledger.pending), (200, 10, 190));
    assert_eq!(replica.index.find_commits(Some(PARTITION.run), 0, 10).unwrap().len(), 1);
}

#[test]
fn refused_commits_change_nothing() {
    let (mut replica, times) = create_run();
    replica.manage(Management::RaiseEpoch(PARTITION, Epoch(2)));
    let unclosed = build_commit(2, START, replica.now, 200);
    assert!(matches!(replica.commit(unclosed), Applied::Rejected(_)));
    replica.manage(Management::SetRunEnd(PARTITION.run, times[99]));
    for (commit, expected) in [
        (build_commit(1, START, times[9], 10), CommitOutcome::Fenced(Epoch(2))),
        (build_commit(2, times[4], times[9], 5), CommitOutcome::CursorMismatch(START)),
        (build_commit(2, START, times[100], 101), CommitOutcome::PastEnd(times[99])),
    ] {
        assert_eq!(replica.commit(commit), Applied::Commit(expected));
    }
    let ledger = get_run_ledger(&replica);
    assert_eq!((ledger.saved, ledger.compared, ledger.pending), (100, 0, 100));
    assert_eq!(replica.index.find_commits(Some(PARTITION.run), 0, 10).unwrap().len(), 0);
}

#[test]
fn a_worker_that_miscounts_unbalances_the_ledger() {
    for (verdict_count, is_balanced) in [(9, false), (10, true), (11, false)] {
        let (mut replica, times) = create_run();
        replica.commit(build_commit(1, START, times[9], verdict_count));
        assert_eq!(get_run_ledger(&replica).is_balanced(), is_balanced);
    }
}

#[test]
fn an_end_before_the_cursor_keeps_the_ledger_balanced() {
    let (mut replica, times) = create_run();
    replica.commit(build_commit(1, START, times[49], 50));
    replica.manage(Management::SetRunEnd(PARTITION.run, times[9]));
    let ledger = get_run_ledger(&replica);
    assert_eq!((ledger.saved, ledger.compared, ledger.pending), (50, 50, 0));
    assert!(replica.state.get_partition(PARTITION).unwrap().is_finished());
}

#[test]
fn retention_expires_pending_captures_and_moves_the_cursor() {
    let (mut replica, times) = create_run();
    let stale_purge = replica.build_purge(times[120]).unwrap();
    replica.commit(build_commit(1, START, times[9], 10));
    assert!(matches!(replica.apply(stale_purge), Applied::Rejected(_)));
    assert_eq!(replica.apply(replica.build_purge(times[120]).unwrap()), Applied::Done);

    let ledger = get_run_ledger(&replica);
    assert_eq!((ledger.saved, ledger.compared, ledger.pending), (200, 10, 100));
    assert_eq!(ledger.dropped.get(DropReason::RetentionExpired), 90);
    let expected = CommitOutcome::CursorMismatch(replica.state.purged_through);
    assert_eq!(replica.commit(build_commit(1, times[9], times[19], 10)), Applied::Commit(expected));
    assert_eq!(replica.get_status().health.oldest, Some(times[100]));
}

#[test]
fn a_delayed_open_does_not_revive_a_deleted_run() {
    let (mut replica, times) = create_run();
    assert!(matches!(open_run(&mut replica, times[0]), Applied::Rejected(_)));
    replica.manage(Management::DeleteRun(PARTITION.run));
    assert_eq!(open_run(&mut replica, START), Applied::Done);
    let applied = replica.commit(build_commit(1, START, times[9], 10));
    assert_eq!(applied, Applied::Commit(CommitOutcome::UnknownPartition));
}

#[test]
fn a_commit_without_verdicts_is_indexed_only_if_it_has_an_attachment() {
    let (mut replica, times) = create_run();
    let attachments = [(CaptureId::new(PRODUCER, 0), vec![1])];
    for attachment_count in [0, 1] {
        let verdicts = encode_outcomes(&[], &attachments[..attachment_count]).unwrap().into();
        let cursors = [START, times[0], times[1]];
        let commit = build_commit(1, cursors[attachment_count], cursors[attachment_count + 1], 0);
        replica.commit(EncodedCommit { verdicts, ..commit });
        let commits = replica.index.find_commits(Some(PARTITION.run), 0, 10).unwrap();
        assert_eq!(commits.len(), attachment_count);
    }
}
