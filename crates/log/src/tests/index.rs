use std::path::PathBuf;

use shadowtee_capture::{Record, ShardId, SlotRange, Timestamp};

use super::replica::*;
use crate::TimeRange;
use crate::batch::BatchItem;
use crate::index::{Index, KeySet, Selection};
use crate::protocol::LookupKey;

fn list_spans(replica: &Replica) -> Vec<PathBuf> {
    let files = std::fs::read_dir(replica.directory.path()).unwrap();
    let mut paths: Vec<_> = files.map(|file| file.unwrap().path()).collect();
    paths.sort();
    paths
}

#[test]
fn finds_a_session_across_spans_blocks_and_the_tail() {
    let mut replica = Replica::new(ShardId(0));
    replica.span_row_count = 1200;
    let records = replica.fill(3000);
    assert_eq!(list_spans(&replica).len(), 2);
    let get_key = |record: &Record| LookupKey::from_item(&BatchItem::from_record(record)).unwrap();
    let keys = [get_key(&records[3]), get_key(&records[4])];
    let range =
        TimeRange { after: records[103].header.timestamp, through: records[2903].header.timestamp };
    let mut expected = records[104..=2903].to_vec();
    expected.retain(|record| keys.contains(&get_key(record)));
    assert_eq!(replica.read(&Selection::Keys(KeySet::new(&keys)), range), expected);

    let newest = replica.index.select_newest(Some(&KeySet::new(&keys)), range, 100).unwrap();
    let expected_timestamps = expected.iter().rev().take(100).map(|record| record.header.timestamp);
    assert!(newest.iter().map(|row| row.timestamp).eq(expected_timestamps));
}

#[test]
fn a_page_never_splits_one_timestamp() {
    let mut replica = Replica::new(ShardId(0));
    let records: Vec<_> =
        (0..100).map(|sequence| build_record(sequence, START, sequence)).collect();
    replica.append(build_header(0, 100), &records);
    replica.advance(CLOSING_LAG);
    assert_eq!(replica.read_all().len(), 100);
}

#[test]
fn a_damaged_span_is_never_served_and_is_rebuilt() {
    let mut replica = Replica::new(ShardId(0));
    let records = replica.fill(200);
    let path = list_spans(&replica).remove(1);
    let intact = std::fs::read(&path).unwrap();
    let session = LookupKey::from_item(&BatchItem::from_record(&records[0])).unwrap();
    let selections = [Selection::Slots(SlotRange::ALL), Selection::Keys(KeySet::new(&[session]))];
    for offset in (0..intact.len()).step_by(61) {
        let mut damaged = intact.clone();
        damaged[offset] ^= 1;
        std::fs::write(&path, damaged).unwrap();
        replica.restart();
        let results = selections
            .iter()
            .map(|selection| replica.index.select(selection, TimeRange::ALL, usize::MAX).map(drop));
        let commits = replica.index.find_commits(Some(PARTITION.run), 0, 1).map(drop);
        if let Some(error) = results.chain([commits]).find_map(Result::err) {
            replica.index.rewind(error.after);
            replica.update_index();
        }
        assert!(std::fs::read(&path).unwrap() == intact, "offset {offset}");
        assert_eq!(replica.read_all(), records, "offset {offset}");
    }
}

#[test]
fn retention_by_bytes_keeps_the_newest_spans() {
    let mut replica = Replica::new(ShardId(0));
    replica.fill(400);
    let total_bytes: u64 = replica.entries.iter().map(|entry| entry.len() as u64).sum();
    assert_eq!(replica.index.find_expired_span(Timestamp(0), 2 * total_bytes), None);
    let extent = replica.index.find_expired_span(Timestamp(0), total_bytes / 2).unwrap();
    let retained = &replica.entries[extent.resume_index as usize - 1..];
    let retained_bytes: u64 = retained.iter().map(|entry| entry.len() as u64).sum();
    assert!((total_bytes / 5..total_bytes / 2).contains(&retained_bytes), "{retained_bytes}");
}

#[test]
fn spans_of_truncated_entries_are_rebuilt_from_the_new_ones() {
    let mut replica = Replica::new(ShardId(0));
    let mut records = replica.fill(120);
    let (state, entry_count, now) = (replica.state.clone(), replica.entries.len(), replica.now);
    replica.fill(300);
    (replica.state, replica.now) = (state, now);
    replica.entries.truncate(entry_count);
    replica.index = Index::open(replica.directory.path()).unwrap();
    replica.index.truncate(entry_count as u64 + 1).unwrap();
    records.extend(replica.fill(70));
    assert_eq!(replica.read_all(), records);
}

#[test]
fn a_missing_span_whose_records_are_purged_is_noticed() {
    let mut replica = Replica::new(ShardId(0));
    replica.fill(300);
    let extent = replica.index.find_span_after(Timestamp(0)).unwrap();
    replica.apply(replica.build_purge(extent.range.through).unwrap());
    let (after, first_index) = (replica.state.get_log_start(), replica.state.first_retained_index);
    assert!(after == extent.range.through && first_index < extent.next_index);
    replica.restart();
    assert!(replica.index.covers(after, first_index));
    std::fs::remove_file(&list_spans(&replica)[0]).unwrap();
    replica.restart();
    assert!(!replica.index.covers(after, first_index));
    replica.index.rewind(Timestamp(0));
    replica.update_index();
    assert!(replica.index.covers(after, first_index));
}
