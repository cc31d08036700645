//! Objects against a list of their items, and the state's part of tiering.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use shadowtee_capture::{
    CaptureId, CaptureKind, DropReason, PayloadDecoder, PayloadEncoder, ProducerId, Record,
    RecordHeader, SessionId, ShardId, Slot, SlotRange, Timestamp,
};
use shadowtee_config::ObjectStoreConfig;

use super::replica::*;
use crate::command::{Command, Purge, PurgedCounts, TierChange};
use crate::index::{KeySet, Selection};
use crate::protocol::{LookupKey, Management};
use crate::retention::find_expiry;
use crate::state::Applied;
use crate::tier::*;
use crate::{SessionGap, TimeRange};

type Predicate<'a> = &'a dyn Fn(&Item) -> bool;

struct MemorySource(HashMap<ObjectId, Bytes>);

impl ObjectSource for MemorySource {
    fn read_section<'a>(
        &'a self,
        object: &'a ObjectInfo,
        section: Section,
    ) -> BoxFuture<'a, Result<Bytes, TierError>> {
        let bytes =
            self.0[&object.id()].slice(section.offset as usize..).slice(..section.length as usize);
        std::future::ready(Ok(bytes)).boxed()
    }
}

fn create_writer() -> ObjectWriter {
    let mut writer = ObjectWriter::new(PayloadDecoder::new().unwrap());
    writer.block_bytes = 1500;
    writer
}

fn build_item(rng: &mut StdRng, timestamp: Timestamp) -> Item {
    let session_index = rng.random_range(0..30_u8);
    let (slot, session) =
        (Slot::from_hash(u64::from(session_index) * 977), SessionId([session_index; 16]));
    let id = CaptureId::new(ProducerId([rng.random_range(0..3); 8]), rng.random());
    let kind = match rng.random_range(0..20) {
        0 => return Item::Gap(SessionGap { timestamp, slot, session }),
        1 => CaptureKind::ContextFreeCall,
        2 => CaptureKind::UncorrelatedCall,
        3..6 => CaptureKind::Call { parent: CaptureId([session_index; 16]) },
        6 => CaptureKind::Inbound { session, call_slot: Slot::from_hash(rng.random()) },
        _ => CaptureKind::Inbound { session, call_slot: slot },
    };
    let header = RecordHeader { timestamp, clock_error_us: rng.random(), id, slot, kind };
    let payload: Bytes = (0..rng.random_range(0..40)).map(|_| rng.random_range(0..4)).collect();
    match rng.random_range(0..10) {
        0 => Item::Verbatim(Record { header, payload }),
        _ => Item::Decompressed(header, payload),
    }
}

/// Returns a reader of objects that cover the timestamps through 4,000, and their items.
fn build_objects(rng: &mut StdRng) -> (TierReader, Catalog, Vec<Item>) {
    let (mut catalog, mut contents, mut items) = (Catalog::default(), HashMap::new(), Vec::new());
    let mut encoder = PayloadEncoder::new().unwrap();
    for (index, item_count) in (0..40).zip([400, 0, 1, 30].into_iter().cycle()) {
        let range =
            TimeRange { after: Timestamp(index * 100), through: Timestamp(index * 100 + 100) };
        let mut timestamps =
            Vec::from_iter((0..item_count).map(|_| range.after.0 + rng.random_range(1..=100)));
        timestamps.sort_unstable();
        let mut writer = create_writer();
        for timestamp in timestamps {
            let item = build_item(rng, Timestamp(timestamp));
            let (records, gaps) = match item.clone() {
                Item::Gap(gap) => (vec![], vec![gap]),
                Item::Verbatim(record) => (vec![record], vec![]),
                Item::Decompressed(header, payload) => {
                    (vec![Record { header, payload: encoder.compress(&payload).unwrap() }], vec![])
                }
            };
            writer.add_page(records, gaps).unwrap();
            items.push(item);
        }
        let (object, bytes) = writer.finish(range, index..index + 1, Location::Replicas).unwrap();
        contents.insert(object.id(), bytes);
        catalog.push(object);
    }
    (TierReader::new(Arc::new(MemorySource(contents)), TierReader::create_cache()), catalog, items)
}

#[tokio::test]
async fn queries_return_what_a_scan_of_the_items_does() {
    let mut rng = StdRng::seed_from_u64(1);
    let (reader, catalog, items) = build_objects(&mut rng);
    let get_key = |item: &Item| LookupKey::from_item(&item.as_batch_item());
    for _ in 0..200 {
        let after = Timestamp(rng.random_range(0..4000));
        let range =
            TimeRange { after, through: Timestamp(after.0 + (4000 >> rng.random_range(0..12))) };
        let slots = SlotRange::ALL.split(3).nth(rng.random_range(0..3)).unwrap();
        let keys = Vec::from_iter(
            (0..3).filter_map(|_| get_key(&items[rng.random_range(0..items.len())])),
        );
        let has_key = |item: &Item| get_key(item).is_some_and(|key| keys.contains(&key));
        let is_read = |item: &Item| item.is_read_by(slots);
        let scan = |is_match: Predicate| -> Vec<Item> {
            items
                .iter()
                .filter(|it| range.contains(it.get_position().0) && is_match(it))
                .cloned()
                .collect()
        };
        let cases: [(_, Predicate); 2] =
            [(Selection::Slots(slots), &is_read), (Selection::Keys(KeySet::new(&keys)), &has_key)];
        for (selection, is_match) in cases {
            let (mut found, mut rest) = (Vec::new(), range);
            while rest.after < range.through.min(catalog.through) {
                let (page, through) =
                    reader.select(&catalog, &selection, rest, is_match).await.unwrap();
                assert!(through > rest.after);
                found.extend(page);
                rest.after = through;
            }
            assert!(found == scan(is_match), "{range:?}");
        }
        let (objects, key_set) = (catalog.get_objects(range).iter().collect(), KeySet::new(&keys));
        let newest = reader.select_newest(objects, &key_set, range, (7, usize::MAX), has_key).await;
        assert!(newest.unwrap().into_iter().eq(scan(&has_key).into_iter().rev().take(7)));
        let count = reader.count_inbound(&catalog, slots, range).await.unwrap();
        assert_eq!(count, scan(&|item| item.is_inbound_in(slots)).len() as u64, "{range:?}");
    }
}

#[tokio::test]
async fn an_upload_that_reads_back_differently_fails() {
    let directory = tempfile::tempdir().unwrap();
    let (object, bytes) = create_writer().finish(TimeRange::ALL, 0..1, Location::Replicas).unwrap();
    let staged_path = directory.path().join(format!("{}#1", object.id()));
    std::fs::write(&staged_path, "interrupted").unwrap();
    let (store, _) = SpanStore::open_directory(directory.path()).await.unwrap();
    assert!(!staged_path.exists());
    let error = store.put_verified(&object, bytes.slice(1..)).await.unwrap_err();
    assert!(error.to_string().ends_with("is corrupt"), "{error}");
    store.put_verified(&object, bytes).await.unwrap();
    assert_eq!(store.list_objects().await.unwrap(), [(object.id(), object.length)]);
}

#[tokio::test]
async fn a_read_past_the_end_of_a_truncated_object_reports_corruption() {
    let directory = tempfile::tempdir().unwrap();
    let (object, _) = create_writer().finish(TimeRange::ALL, 0..1, Location::Replicas).unwrap();
    std::fs::write(directory.path().join(object.id().to_string()), "").unwrap();
    let (store, _) = SpanStore::open_directory(directory.path()).await.unwrap();
    let error = store.read_range(object.id(), object.footer.get_range()).await.unwrap_err();
    assert!(matches!(error, TierError::Damaged { .. }), "{error}");
}

/// Fails every read with its error.
struct FailingSource(TierError);

impl ObjectSource for FailingSource {
    fn read_section<'a>(
        &'a self,
        _: &'a ObjectInfo,
        _: Section,
    ) -> BoxFuture<'a, Result<Bytes, TierError>> {
        std::future::ready(Err(self.0.clone())).boxed()
    }
}

#[tokio::test]
async fn a_count_is_estimated_for_a_damaged_object_and_fails_for_an_unreachable_one() {
    let (_, catalog, items) = build_objects(&mut StdRng::seed_from_u64(1));
    let inbound_count = items.iter().filter(|it| it.is_inbound_in(SlotRange::ALL)).count() as u64;
    let cases = [
        (TierError::from_corruption(catalog.objects()[0].id()), Some(inbound_count)),
        (TierError::Store("connection refused".into()), None),
    ];
    for (error, expected_count) in cases {
        let reader = TierReader::new(Arc::new(FailingSource(error)), TierReader::create_cache());
        let (slots, range) = (SlotRange::ALL, TimeRange::ALL);
        let estimate = |object: &ObjectInfo| Some(object.inbound_count);
        let count = reader.count_or_estimate_inbound(&catalog, slots, range, estimate).await;
        assert_eq!(count.ok(), expected_count);
        assert!(reader.count_inbound(&catalog, slots, range).await.is_err());
    }
}

/// Returns the command that tiers the first span, with the count of every range that it allows.
fn build_tier_change(replica: &Replica) -> TierChange {
    let state = &replica.state;
    let extent = replica.index.find_span_after(state.get_log_start()).unwrap();
    let range = TimeRange { after: state.get_log_start(), ..extent.range };
    let entry_indexes = state.first_retained_index..extent.resume_index;
    let (object, _) = create_writer().finish(range, entry_indexes, Location::Replicas).unwrap();
    let counts = state.list_uncounted_ranges(range.through).into_iter();
    let counts = counts
        .map(|(id, range)| (id, range, replica.index.count_inbound(id.slots, range).unwrap()));
    TierChange { object: Some(object), counts: counts.collect() }
}

#[test]
fn a_run_counts_each_tiered_capture_once_and_keeps_every_later_commit() {
    let mut replica = Replica::new(ShardId(0));
    let partitions = vec![PARTITION.slots];
    replica.manage(Management::OpenRun { run: PARTITION.run, start: START, end: None, partitions });
    // Commits fall between the entries of one span's closed and open records.
    let (mut cursor, mut commit_indexes) = (START, Vec::new());
    for sequence in 0..200 {
        replica.append(
            build_header(sequence, 1),
            &[build_record(sequence, replica.now + TICK, sequence)],
        );
        replica.advance(TICK);
        let range = TimeRange { after: cursor, through: replica.state.closed };
        if let count @ 1.. = replica.index.count_inbound(SlotRange::ALL, range).unwrap() {
            replica.commit(build_commit(0, cursor, range.through, count));
            commit_indexes.push(replica.state.applied_index);
            cursor = range.through;
        }
    }
    let expected_runs = replica.get_status().runs;
    for _ in 0..2 {
        let change = build_tier_change(&replica);
        let tier = |change| Command::Tier(Box::new(change));
        assert_eq!(replica.apply(tier(change.clone())), Applied::Done);
        assert!(matches!(replica.apply(tier(change.clone())), Applied::Rejected(_)));
        replica.apply(tier(TierChange { object: None, ..change }));
        replica.restart();
        assert_eq!(replica.get_status().runs, expected_runs);
        let first_index = replica.state.first_retained_index;
        commit_indexes.retain(|&index| index >= first_index);
        assert_eq!(replica.index.find_commits(None, first_index, 1).unwrap(), commit_indexes[..1]);
    }

    // The purge of the objects needs no count, and so no store.
    let through = replica.state.catalog.through;
    let counts: Vec<(_, PurgedCounts)> = Vec::new();
    let purge = Command::Purge(Purge { through, first_retained_index: 0, counts });
    assert_eq!(replica.apply(purge), Applied::Done);
    let runs = replica.get_status().runs;
    assert_eq!((&runs, replica.state.catalog.objects()), (&expected_runs, &[][..]));
    assert_eq!(runs[&PARTITION.run].dropped.get(DropReason::RetentionExpired), 0);
}

#[test]
fn spans_that_wait_for_the_object_store_displace_no_object() {
    let mut replica = Replica::new(ShardId(0));
    replica.fill(2000);
    let mut change = build_tier_change(&replica);
    let object = change.object.as_mut().unwrap();
    let (through, log_bytes) =
        (object.range.through, replica.index.get_stored_bytes(object.range.through));
    object.length = log_bytes / 2;
    replica.apply(Command::Tier(Box::new(change)));
    let mut storage = replica.storage.clone();
    (storage.tier_after, storage.retention_bytes.0) = (CLOSING_LAG, log_bytes + 1000);
    let find_end = |storage: &_| {
        find_expiry(&replica.state, &replica.index, storage, replica.state.now).map(|it| it.0)
    };
    assert_eq!(find_end(&storage), Some(through));
    let [bucket, prefix, region] = Default::default();
    let credentials_file = "unused".into();
    storage.object_store =
        Some(ObjectStoreConfig { bucket, prefix, endpoint: None, region, credentials_file });
    assert_eq!(find_end(&storage), None);
    // The limit still protects the log node's disk.
    storage.retention_bytes.0 = log_bytes - 1;
    assert!(find_end(&storage) > Some(through));
}
