//! Requests that go through the index.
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
use crate::index::{Index, KeySet, Row, Selection, SpanError};
use crate::protocol::{LookupKey, LookupRequest, PageHeader, ReadRequest, RecordPage};
use crate::{ReplicaStatus, SessionGap, ShardHealth, ShardStatus, TimeRange};

const PAGE_BYTES: usize = 4 << 20;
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

impl Shard {
    pub async fn read(self: Arc<Self>, request: ReadRequest) -> Result<RecordPage, Status> {
        let ReadRequest { slots, range } = request;
        let first_timestamp = Timestamp(range.after.0.saturating_add(1)).min(range.through);
        self.wait_until_closed(first_timestamp).await?;
        let selection = Selection::Slots(slots);
        self.read_page(
            range,
            Access::Sequential,
            |_| true,
            move |index, range| index.select(&selection, range, PAGE_BYTES),
        )
        .await
    }

    pub async fn look_up(self: Arc<Self>, request: LookupRequest) -> Result<RecordPage, Status> {
        let LookupRequest { keys, range, newest_count } = request;
        self.wait_until_closed(range.through).await?;
        let key_set = KeySet::new(&keys);
        let keys: HashSet<_> = keys.into_iter().collect();
        let is_match =
            |item: &BatchItem| LookupKey::from_item(item).is_some_and(|key| keys.contains(&key));
        self.read_page(range, Access::Random, is_match, move |index, range| match newest_count {
            None => index.select(&Selection::Keys(key_set), range, PAGE_BYTES),
            Some(_) if index.closed() < range.through => Ok((Vec::new(), range.after)),
            Some(count) => {
                let rows = index.select_newest(Some(&key_set), range, count as usize)?;
                let mut byte_count = 0;
                let fits = |row: &Row| {
                    byte_count += row.length as usize;
                    byte_count - (row.length as usize) < PAGE_BYTES
                };
                Ok((rows.into_iter().take_while(fits).collect(), range.through))
            }
        })
        .await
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

    async fn read_page(
        &self,
        range: TimeRange,
        access: Access,
        is_match: impl Fn(&BatchItem) -> bool,
        select: impl FnOnce(&Index, TimeRange) -> Result<(Vec<Row>, Timestamp), SpanError>
        + Send
        + 'static,
    ) -> Result<RecordPage, Status> {
        let purged_through = self.group.read_state(|state| state.purged_through);
        let retained = TimeRange { after: range.after.max(purged_through), ..range };
        let (rows, through) =
            self.query_index(purged_through, move |index| select(index, retained)).await?;
        let (mut records, mut session_gaps) = self.read_rows(rows, access, is_match).await?;
        session_gaps.sort_unstable_by_key(|gap| gap.timestamp);
        records.sort_unstable_by_key(|record| (record.header.timestamp, record.header.id));
        let (closed, now, shard_gaps) =
            self.group.read_state(|state| (state.closed, state.now, state.gaps.clone()));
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

    pub async fn get_status(self: Arc<Self>, (): ()) -> Result<ShardStatus, Status> {
        let health = self.get_replication_health();
        let (mut status, applied_index) = self
            .read_latest(|state| (state.get_partial_status(health), state.applied_index))
            .await?;
        self.catch_up_index(applied_index).await?;
        self.query_index(status.health.purged_through, move |index| {
            index.complete_status(&mut status)?;
            Ok(status)
        })
        .await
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
