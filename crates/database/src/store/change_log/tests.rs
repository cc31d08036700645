use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use shadowtee_capture::{ColumnSchema, Fingerprint, GenerationId};
use shadowtee_cluster::Generation;

use super::*;

fn create_transaction(time: u64, byte_count: usize) -> LoggedTransaction {
    let column =
        ColumnSchema { name: "note".into(), type_name: "text".into(), ..Default::default() };
    let table = TableSchema {
        schema: "public".into(),
        name: "items".into(),
        columns: vec![column; 2],
        partition_name: None,
        has_unenforced_constraint: false,
    };
    let row = RowChange {
        table: Arc::new(table),
        operation: RowOperation::Update,
        old_values: vec![Some("old".into()), None],
        new_values: vec![Some("x".repeat(byte_count)), None],
    };
    let changes = vec![LoggedChange { row, unchanged_columns: vec![1] }];
    LoggedTransaction { timestamp: Timestamp(time), time_error: Duration::from_micros(70), changes }
}

fn open_store(directory: &Path) -> SnapshotStore {
    SnapshotStore { directory: directory.into(), ..SnapshotStore::new(&Default::default()) }
}

fn build_generation(store: &SnapshotStore, time: u64) -> Generation {
    Generation {
        id: GenerationId(1),
        timestamp: Timestamp(time),
        fingerprint: Fingerprint::default(),
        directory: store.directory.join(format!("name-{time}")),
        server_address: None,
        size_bytes: 0,
    }
}

fn open_reader(store: &SnapshotStore, time: u64) -> ChangeLogReader {
    store.open_change_log_reader(&build_generation(store, time)).unwrap()
}

fn append_transactions(writer: &mut ChangeLogWriter, times: &[u64], byte_count: usize) {
    for &time in times {
        writer.append_transaction(&create_transaction(time, byte_count)).unwrap();
        writer.publish(Timestamp(time)).unwrap();
    }
}

/// Returns the timestamps of the transactions, `complete_through` and `has_ended`.
async fn read_to_end(reader: &mut ChangeLogReader) -> (Vec<u64>, u64, bool) {
    let mut times = Vec::new();
    loop {
        let batch = reader.read_batch().await.unwrap();
        if batch.transactions.is_empty() {
            return (times, batch.complete_through.0, batch.has_ended);
        }
        times.extend(batch.transactions.iter().map(|transaction| transaction.timestamp.0));
    }
}

#[tokio::test]
async fn a_segment_of_format_1_is_a_log_that_has_ended() {
    let store = open_store(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/format-1"));
    for time in [10, 20] {
        let mut reader = open_reader(&store, time);
        assert_eq!(read_to_end(&mut reader).await, (vec![], 0, true));
    }
}

#[tokio::test]
async fn reads_a_segment_of_format_2() {
    let store = open_store(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/format-2"));
    let transactions = vec![create_transaction(21, 3)];
    let expected =
        ChangeLogBatch { transactions, complete_through: Timestamp(21), has_ended: true };
    assert_eq!(open_reader(&store, 10).read_batch().await.unwrap(), expected);
}

#[tokio::test]
async fn reads_across_chunks_and_segments_and_stops_at_a_torn_or_damaged_record() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path());
    let mut first = store.open_change_log_writer(Timestamp(10)).unwrap();
    let mut reader = open_reader(&store, 10);
    assert_eq!(read_to_end(&mut reader).await, (vec![], 0, false));
    for (time, byte_count) in [(11, 10), (12, 3 << 20), (13, 10)] {
        append_transactions(&mut first, &[time], byte_count);
    }
    let mut second = store.open_change_log_writer(Timestamp(20)).unwrap();
    first.link_to(&second).unwrap();
    append_transactions(&mut second, &[21, 22, 23], 10);

    let path = directory.path().join("changes/20");
    let (content, file) = (fs::read(&path).unwrap(), File::create(&path).unwrap());
    file.write_all_at(&content[..content.len() - 20], 0).unwrap();
    assert_eq!(read_to_end(&mut reader).await, (vec![11, 12, 13, 21, 22], 22, false));
    file.write_all_at(&content, 0).unwrap();
    assert_eq!(read_to_end(&mut reader).await, (vec![23], 23, false));

    store.remove_changes_before(Timestamp(20)).unwrap();
    assert_eq!(read_to_end(&mut open_reader(&store, 10)).await, (vec![], 0, true));
    let mut values = content.iter().enumerate().filter(|(_, byte)| **byte == b'x');
    file.write_all_at(b"y", values.nth(15).unwrap().0 as u64).unwrap();
    assert_eq!(read_to_end(&mut open_reader(&store, 20)).await, (vec![21], 21, true));
}

#[tokio::test]
async fn a_log_ends_with_its_writer_unless_that_has_paused() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path());
    let mut writer = store.open_change_log_writer(Timestamp(10)).unwrap();
    let mut reader = open_reader(&store, 10);
    append_transactions(&mut writer, &[11], 1);
    writer.pause().unwrap();
    assert_eq!(read_to_end(&mut reader).await, (vec![11], 11, false));
    let mut writer = store.open_change_log_writer(Timestamp(10)).unwrap();
    append_transactions(&mut writer, &[12], 1);
    drop(writer);
    assert_eq!(read_to_end(&mut reader).await, (vec![12], 12, true));

    store.open_change_log_writer(Timestamp(20)).unwrap().pause().unwrap();
    store.end_paused_changes().unwrap();
    assert_eq!(read_to_end(&mut open_reader(&store, 20)).await, (vec![], 0, true));
}

#[tokio::test]
async fn staged_parts_form_one_transaction_with_the_timestamp_of_their_commit() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path());
    let mut writer = store.open_change_log_writer(Timestamp(10)).unwrap();
    writer.stage_changes(&create_transaction(0, 9).changes).unwrap();
    writer.discard_staged_changes();
    for byte_count in [1, 2] {
        writer.stage_changes(&create_transaction(0, byte_count).changes).unwrap();
    }
    append_transactions(&mut writer, &[11], 3);
    let batch = open_reader(&store, 10).read_batch().await.unwrap();
    let changes = [1, 2, 3].map(|byte_count| create_transaction(11, byte_count).changes).concat();
    assert_eq!(batch.transactions, [LoggedTransaction { changes, ..create_transaction(11, 0) }]);
}

#[tokio::test]
async fn a_transaction_above_the_record_limit_is_split_and_loses_no_change() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path());
    let mut writer = store.open_change_log_writer(Timestamp(10)).unwrap();
    for _ in 0..5 {
        writer.stage_changes(&create_transaction(0, 8 << 20).changes).unwrap();
    }
    append_transactions(&mut writer, &[11], 3);
    let (mut reader, mut change_counts) = (open_reader(&store, 10), Vec::new());
    while let transactions @ [_, ..] = &reader.read_batch().await.unwrap().transactions[..] {
        change_counts.extend(transactions.iter().map(|it| it.changes.len()));
    }
    assert_eq!(change_counts, [4, 2]);
}

#[test]
fn a_removed_generation_keeps_its_segment_only_while_an_earlier_one_remains() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path());
    let generations = [10, 20].map(|time| build_generation(&store, time));
    let get_path =
        |it: &Generation| directory.path().join(store.get_first_segment(it.timestamp).get_path());
    fs::create_dir(directory.path().join(CHANGES_DIRECTORY)).unwrap();
    for generation in &generations {
        fs::create_dir(&generation.directory).unwrap();
        fs::write(get_path(generation), "").unwrap();
    }
    for remaining_count in [1, 0] {
        let (remaining, removed) = generations.split_at(remaining_count);
        store.remove_generations(removed, remaining).unwrap();
        for generation in &generations {
            assert_eq!(generation.directory.exists(), remaining.contains(generation));
            assert_eq!(get_path(generation).exists(), remaining_count > 0);
        }
    }
}

#[test]
fn a_worker_that_missed_the_last_removal_deletes_its_copy() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path());
    let path = build_generation(&store, 10).directory;
    fs::create_dir(&path).unwrap();
    fs::write(path.join(crate::store::FETCHED_MARKER_FILE), "").unwrap();
    store.remove_unlisted_copies(&[], &[build_generation(&store, 20)]).unwrap();
    assert!(path.exists(), "the copy of a generation that was not removed is deleted");
    store.remove_unlisted_copies(&[], &[build_generation(&store, 10)]).unwrap();
    assert!(!path.exists(), "the copy remains");
}

#[test]
fn a_snapshot_that_the_catalog_lacks_expires_before_its_successor() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path());
    let generations = [10, 20, 30, 40, 50].map(|time| build_generation(&store, time));
    let get_path =
        |it: &Generation| directory.path().join(store.get_first_segment(it.timestamp).get_path());
    fs::create_dir(directory.path().join(CHANGES_DIRECTORY)).unwrap();
    for generation in &generations {
        fs::create_dir_all(generation.directory.join("data")).unwrap();
        for name in ["manifest.json", "data/PG_VERSION"] {
            fs::write(generation.directory.join(name), "").unwrap();
        }
        fs::write(get_path(generation), "").unwrap();
    }
    let listed = [1, 3].map(|index| generations[index].clone());
    store.remove_unlisted_snapshots(&listed, &listed[1]).unwrap();
    let generations = generations.each_ref();
    assert_eq!(generations.map(|it| it.directory.exists()), [false, true, false, true, true]);
    assert_eq!(generations.map(|it| get_path(it).exists()), [false, true, true, true, true]);
}

#[tokio::test]
async fn merges_databases_by_time_as_far_as_each_is_complete() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path());
    let names = [None, Some("billing".to_owned())];
    let [mut first, mut second] = names.each_ref().map(|name| {
        store.for_database(name.as_deref()).open_change_log_writer(Timestamp(10)).unwrap()
    });
    let open_reader = || store.open_merged_reader(&build_generation(&store, 10), &names).unwrap();
    let mut reader = open_reader();
    append_transactions(&mut first, &[11, 14, 17], 1);
    assert_eq!(read_to_end(&mut reader).await, (vec![], 0, false));
    append_transactions(&mut second, &[12, 14], 1);
    assert_eq!(read_to_end(&mut reader).await, (vec![11, 12, 14, 14], 14, false));
    append_transactions(&mut second, &[15, 19], 1);
    drop(first);
    assert_eq!(read_to_end(&mut reader).await, (vec![15, 17], 17, true));

    let batch = open_reader().read_batch().await.unwrap();
    let schemas = batch.transactions.iter().map(|it| it.changes[0].row.table.schema.as_str());
    let [own, named] = ["public", "billing:public"];
    assert_eq!(Vec::from_iter(schemas), [own, named, own, named, named, own]);
}

#[test]
fn a_segment_has_one_name() {
    for name in ["10", "10_2", "10-1_2", "10_2-billing"] {
        assert_eq!(Segment::parse(name).unwrap().to_string(), name);
    }
    assert_eq!(Segment::parse("10-billing.paused"), None);
}

#[tokio::test]
async fn a_repeated_transaction_must_have_the_changes_that_were_returned() {
    for (part_count, expected) in [(1, (vec![13], 13, false)), (2, (vec![], 12, true))] {
        let directory = tempfile::tempdir().unwrap();
        let store = open_store(directory.path());
        let mut writer = store.open_change_log_writer(Timestamp(10)).unwrap();
        let mut reader = open_reader(&store, 10);
        append_transactions(&mut writer, &[11, 12], 1);
        assert_eq!(read_to_end(&mut reader).await, (vec![11, 12], 12, false));
        writer.append_continuation(0).unwrap();
        writer.append_migration("CREATE TABLE added ()").unwrap();
        for _ in 1..part_count {
            writer.stage_changes(&create_transaction(0, 1).changes).unwrap();
        }
        append_transactions(&mut writer, &[11, 12, 13], 1);
        assert_eq!(read_to_end(&mut reader).await, expected);
    }
}
