//! Reads of captures, from the Raft log through the index or from objects.
//!
//! Closed records never change, so reading them needs no quorum.

use std::collections::HashSet;
use std::sync::Arc;

use bytes::BytesMut;
use shadowtee_capture::{Record, Timestamp};
use shadowtee_replication::LogEntry;
use shadowtee_rpc::Status;

use super::shard::Shard;
use crate::batch::BatchItem;
use crate::index::{Index, KeySet, Row, Selection};
use crate::protocol::{LookupKey, LookupRequest, PageHeader, ReadRequest, RecordPage};
use crate::tier::{Catalog, Item, encode_items};
use crate::{PartitionId, ReplicaStatus, SessionGap, ShardHealth, ShardStatus, TimeRange};

pub(super) const PAGE_BYTES: usize = 4 << 20;
const ENTRY_READ_BYTES: usize = 1 << 20;
/// Entries this close together are read in one call, with those between them.
const MAX_ENTRY_GAP: u64 = 3;

pub(super) fn report_damage(entry_index: u64) -> Status {
    Status::Unavailable(format!("entry {entry_index} does not match the index"))
}

/// Whether other reads are about to need the same entries.
#[derive(Clone, Copy)]
pub(super) enum Access {
    Sequential,
    Random,
}

/// Limits a lookup to its newest records.
struct Newest {
    count: usize,
    /// Whether it looks up only context-free calls, which most objects lack.
    is_context_free: bool,
}

impl Shard {
    pub async fn read(self: Arc<Self>, request: ReadRequest) -> Result<RecordPage, Status> {
        let ReadRequest { slots, range } = request;
        let first_timestamp = Timestamp(range.after.0.saturating_add(1)).min(range.through);
        self.wait_until_closed(first_timestamp).await?;
        let page = self.read_page(Selection::Slots(slots), range, None, |_| true).await?;
        self.check_ownership(slots, page.header.through)?;
        Ok(page)
    }

    pub async fn look_up(self: Arc<Self>, request: LookupRequest) -> Result<RecordPage, Status> {
        let LookupRequest { keys, range, newest_count } = request;
        self.wait_until_closed(range.through).await?;
        let selection = Selection::Keys(KeySet::new(&keys));
        let keys: HashSet<_> = keys.into_iter().collect();
        let is_match = |item: &BatchItem| match (LookupKey::from_item(item), item) {
            (Some(key), _) if keys.contains(&key) => true,
            (Some(LookupKey::ContextFree), BatchItem::Record(header, _)) => {
                keys.contains(&LookupKey::ContextFreeRoute(header.slot))
            }
            _ => false,
        };
        let newest = newest_count.map(|count| Newest {
            count: count as usize,
            is_context_free: keys.iter().all(|key| key.get_slot().is_none()),
        });
        let page = self.read_page(selection, range, newest, is_match).await?;
        let mut slots = keys.iter().filter_map(|key| key.get_slot());
        slots.try_for_each(|slot| self.check_ownership(slot.into(), page.header.through))?;
        Ok(page)
    }

    /// Waits briefly for `timestamp` to close. If it does not, confirms that this is still the
    /// leader, so that a client never polls a replica that is cut off.
    async fn wait_until_closed(&self, timestamp: Timestamp) -> Result<(), Status> {
        self.check_leader()?;
        if !self.wait_for_index(|progress| progress.closed >= timestamp).await {
            self.group.wait_for_read_barrier().await?;
        }
        Ok(())
    }

    /// A page comes from one tier, unless it has the `newest` records.
    async fn read_page(
        &self,
        selection: Selection,
        range: TimeRange,
        newest: Option<Newest>,
        is_match: impl Fn(&BatchItem) -> bool,
    ) -> Result<RecordPage, Status> {
        let (purged_through, log_start, catalog) = self.group.read_state(|state| {
            (state.purged_through, state.get_log_start(), state.catalog.clone())
        });
        let retained = TimeRange { after: range.after.max(purged_through), ..range };
        let in_log = TimeRange { after: range.after.max(log_start), ..range };
        let is_item_match = |item: &Item| is_match(&item.as_batch_item());
        let ((mut records, mut session_gaps), through) = match (selection, newest) {
            (Selection::Keys(keys), Some(Newest { count, is_context_free })) => {
                let keys = Arc::new(keys);
                let index_keys = keys.clone();
                let select = move |index: &Index| match index.closed() < in_log.through {
                    true => Ok(None),
                    false => index.select_newest(Some(&index_keys), in_log, count).map(Some),
                };
                match self.query_index(log_start, select).await? {
                    None => (Default::default(), range.after),
                    Some(mut rows) => {
                        let mut byte_count = 0;
                        rows.retain(|row| {
                            byte_count += row.length as usize;
                            byte_count - (row.length as usize) < PAGE_BYTES
                        });
                        let limits = (count - rows.len(), PAGE_BYTES.saturating_sub(byte_count));
                        let objects = catalog.get_objects(retained).iter();
                        let objects =
                            objects.filter(|it| it.has_context_free_call || !is_context_free);
                        let older = self.tier.select_newest(
                            objects.collect(),
                            &keys,
                            retained,
                            limits,
                            is_item_match,
                        );
                        let mut page = encode_items(older.await?).await?;
                        let (records, gaps) =
                            self.read_rows(rows, Access::Random, &is_match).await?;
                        page.0.extend(records);
                        page.1.extend(gaps);
                        (page, range.through)
                    }
                }
            }
            (selection, _) if retained.after < catalog.through => {
                let (items, through) =
                    self.tier.select(&catalog, &selection, retained, is_item_match).await?;
                (encode_items(items).await?, through)
            }
            (selection, _) => {
                let is_sequential = matches!(selection, Selection::Slots(_));
                let access = if is_sequential { Access::Sequential } else { Access::Random };
                let select = move |index: &Index| index.select(&selection, in_log, PAGE_BYTES);
                let (rows, through) = self.query_index(log_start, select).await?;
                (self.read_rows(rows, access, &is_match).await?, through)
            }
        };
        session_gaps.sort_unstable_by_key(|gap| gap.timestamp);
        records.sort_unstable_by_key(|record| (record.header.timestamp, record.header.id));
        let (closed, now, mut shard_gaps) =
            self.group.read_state(|state| (state.closed, state.now, state.gaps.clone()));
        shard_gaps.untraced.merge(self.losses.lock().periods.clone());
        let (headers, payloads) =
            records.into_iter().map(|record| (record.header, record.payload)).unzip();
        let through = through.min(range.through).max(range.after);
        let header =
            PageHeader { headers, session_gaps, shard_gaps, through, closed, now, purged_through };
        Ok(RecordPage { header, payloads })
    }

    /// Reads the records and gaps of `rows` that match, in log order. The payloads share one allocation.
    pub async fn read_rows(
        &self,
        mut rows: Vec<Row>,
        access: Access,
        is_match: impl Fn(&BatchItem) -> bool,
    ) -> Result<(Vec<Record>, Vec<SessionGap>), Status> {
        rows.sort_unstable_by_key(|row| (row.entry_index, row.offset));
        let mut buffer = BytesMut::with_capacity(rows.iter().map(|row| row.length as usize).sum());
        let (mut records, mut gaps) = (Vec::with_capacity(rows.len()), Vec::new());
        for mut group in rows.chunk_by(|a, b| b.entry_index - a.entry_index <= MAX_ENTRY_GAP) {
            while let [first, ..] = group {
                let last_index = group[group.len() - 1].entry_index;
                let entries = match access {
                    Access::Sequential => {
                        self.read_through_cache(first.entry_index, last_index).await?
                    }
                    Access::Random => self.read_entries(first.entry_index, last_index).await?,
                };
                for entry in entries {
                    let row_count = group.partition_point(|row| row.entry_index <= entry.index);
                    for row in group.split_off(..row_count).unwrap_or_default() {
                        if entry.command.is_empty() && entry.index == row.entry_index {
                            self.losses.lock().add_record(entry.index, row.timestamp);
                            continue;
                        }
                        let item = row.decode_item(&entry.command);
                        match item.ok_or_else(|| report_damage(row.entry_index))? {
                            item @ BatchItem::Record(header, payload) if is_match(&item) => {
                                buffer.extend_from_slice(payload);
                                records.push(Record { header, payload: buffer.split().freeze() });
                            }
                            item @ BatchItem::Gap { gap, .. } if is_match(&item) => gaps.push(gap),
                            _ => {}
                        }
                    }
                }
            }
        }
        Ok((records, gaps))
    }

    async fn read_through_cache(
        &self,
        first_index: u64,
        last_index: u64,
    ) -> Result<Vec<LogEntry>, Status> {
        let mut cache = self.read_cache.lock().await;
        let mut entries = cache.get_run(first_index, last_index);
        if entries.is_empty() {
            let last_index = cache.find_last_absent(first_index, last_index);
            entries = self.read_entries(first_index, last_index).await?;
            cache.insert(&entries);
        }
        Ok(entries)
    }

    /// Reads the entry at `first_index`, and some of those through `last_index`.
    pub(super) async fn read_entries(
        &self,
        first_index: u64,
        last_index: u64,
    ) -> Result<Vec<LogEntry>, Status> {
        let result = self.group.read_entries(first_index..last_index + 1, ENTRY_READ_BYTES).await;
        // After a purge, a retry starts from the new retention boundary.
        let entries = result.map_err(|error| Status::Unavailable(error.to_string()))?;
        let is_first = entries.first().is_some_and(|entry| entry.index == first_index);
        if is_first { Ok(entries) } else { Err(report_damage(first_index)) }
    }

    /// Returns the status without the tiered captures that the state has not counted, and the
    /// catalog and uncounted ranges of the same state.
    pub(super) async fn get_untiered_status(
        &self,
    ) -> Result<(ShardStatus, Catalog, Vec<(PartitionId, TimeRange)>), Status> {
        let health = self.get_replication_health();
        let read = self.read_latest(|state| {
            let uncounted_ranges = state.list_uncounted_ranges(state.catalog.through);
            (
                state.get_partial_status(health),
                state.applied_index,
                state.catalog.clone(),
                uncounted_ranges,
            )
        });
        let (mut status, applied_index, catalog, uncounted_ranges) = read.await?;
        self.catch_up_index(applied_index).await?;
        let log_start = status.health.purged_through.max(catalog.through);
        let complete = move |index: &Index| index.complete_status(&mut status).map(|()| status);
        Ok((self.query_index(log_start, complete).await?, catalog, uncounted_ranges))
    }

    pub async fn get_status(self: Arc<Self>, (): ()) -> Result<ShardStatus, Status> {
        let (mut status, catalog, uncounted_ranges) = self.get_untiered_status().await?;
        self.add_tiered_counts(&mut status, &catalog, &uncounted_ranges).await;
        let first_index = self.group.read_state(|state| {
            catalog
                .objects()
                .first()
                .map_or(state.first_retained_index, |it| it.entry_indexes.start)
        });
        status.tier.problems.extend(self.losses.lock().describe_problem(first_index));
        let problems = self.tier_problems.lock();
        let problems = [
            problems.upload.clone(),
            problems.deletion.clone(),
            problems.files.clone(),
            self.objects.get_read_problem(),
        ];
        status.tier.problems.extend(problems.into_iter().flatten());
        Ok(status)
    }

    fn get_replication_health(&self) -> ShardHealth {
        let status = self.group.get_status();
        let replicas = status.members.into_iter().map(|replica| ReplicaStatus {
            node_name: replica.member.name,
            lag_entry_count: replica.lag_entry_count,
        });
        ShardHealth {
            leader: status.leadership.leader.map(|leader| leader.name).unwrap_or_default(),
            stored_bytes: status.stored_bytes,
            is_full: !self.group.has_disk_space(),
            replicas: replicas.collect(),
            ..ShardHealth::default()
        }
    }
}
