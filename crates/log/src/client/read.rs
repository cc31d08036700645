//! Reads of saved captures.

use futures::future::try_join_all;
use futures::{StreamExt, stream};
use shadowtee_capture::{
    CaptureId, Dictionaries, DictionaryId, FormatError, Ownership, PayloadDecoder, Record,
    SessionId, ShardId, Slot, SlotRange, SlotTable, Timestamp,
};

use super::{LogClient, LogError};
use crate::protocol::{self, LookupKey, LookupRequest, PageHeader, ReadRequest, RecordPage};
use crate::{SessionGap, ShardGaps, TimeRange};

/// Bounds the work of one lookup request on the server.
const MAX_KEYS_PER_REQUEST: usize = 256;
const MAX_CONCURRENT_LOOKUP_COUNT: usize = 16;

/// Reads a slot range in `(timestamp, id)` order, from whichever shards store it.
pub struct Reader {
    client: LogClient,
    request: ReadRequest,
    /// If set, the records of other shards are left out.
    only_shard: Option<ShardId>,
}

/// The next part of a [`Reader`]'s range.
#[derive(Clone, Debug)]
pub struct Chunk {
    /// The slots' inbound captures and calls, and the shard's calls without a parent, in order.
    /// Their payloads total about 4 MiB at most, and share one allocation.
    pub records: Vec<Record>,
    /// The slots' gaps in the same time range, in order.
    pub session_gaps: Vec<SessionGap>,
    /// The shard's gaps, over its whole retention.
    pub shard_gaps: ShardGaps,
    /// The reader has now returned every record at or before this timestamp.
    pub through: Timestamp,
    /// The shard's closed timestamp. It is after `through` while the reader is behind.
    pub closed: Timestamp,
    /// The cluster time of the shard's latest tick.
    pub now: Timestamp,
    /// Set if retention purged records that the reader had not returned yet, through this
    /// timestamp. The shard has then counted them as `retention_expired`, and has moved the cursor
    /// of each affected partition here. `records` continues after it.
    pub purged_through: Option<Timestamp>,
}

/// The result of a lookup by session or parent.
#[derive(Clone, Debug, Default)]
pub struct Lookup {
    /// The matches of all keys, in `(timestamp, id)` order.
    pub records: Vec<Record>,
    /// The gaps of the sessions that were looked up, in no order.
    pub session_gaps: Vec<SessionGap>,
    /// Set if retention purged the start of the time range, through this timestamp.
    pub purged_through: Option<Timestamp>,
}

impl Chunk {
    /// Combines the chunks of two shards from the same position. What the slower one has not reached
    /// is discarded, and read again with the next chunk.
    fn merge(mut self, other: Self) -> Self {
        let through = self.through.min(other.through);
        self.records.extend(other.records);
        self.records.retain(|record| record.header.timestamp <= through);
        sort_records(&mut self.records);
        self.session_gaps.extend(other.session_gaps);
        self.session_gaps.retain(|gap| gap.timestamp <= through);
        self.session_gaps.sort_by_key(|gap| gap.timestamp);
        self.shard_gaps.untraced.merge(other.shard_gaps.untraced);
        self.shard_gaps.unreported.merge(other.shard_gaps.unreported);
        Self {
            through,
            closed: self.closed.min(other.closed),
            now: self.now.max(other.now),
            purged_through: self.purged_through.max(other.purged_through),
            ..self
        }
    }
}

/// Sorts the records of several shards, each of which has every call without a parent.
fn sort_records(records: &mut Vec<Record>) {
    records.sort_by_key(|record| (record.header.timestamp, record.header.id));
    records.dedup_by_key(|record| record.header.id);
}

impl Reader {
    /// Returns the next chunk. It waits up to a second for the closed timestamp to advance, which
    /// it does every 200 ms, so a chunk may be empty. After an error or a cancellation, the next
    /// call continues from the same position.
    pub async fn read_chunk(&mut self) -> Result<Chunk, LogError> {
        loop {
            let topology = self.client.get_topology();
            let table = &topology.table;
            // Another process may have named a shard that this client does not know yet.
            if self.only_shard.is_some_and(|shard| shard.0 >= table.shard_count())
                && self.client.fetch_slot_table().await? != *table
            {
                continue;
            }
            match self.read_parts(table).await {
                Ok(chunk) => {
                    self.request.range.after = chunk.through;
                    return Ok(chunk);
                }
                Err(error) => self.client.recover_from(error, table).await?,
            }
        }
    }

    /// Reads from each shard that stores some of the slots just after the reader's position.
    async fn read_parts(&self, table: &SlotTable) -> Result<Chunk, LogError> {
        let ReadRequest { slots, range } = self.request;
        let position = Timestamp(range.after.0.min(u64::MAX - 1) + 1);
        let parts = table.iter_ownerships().filter(|ownership| {
            self.only_shard.is_none_or(|shard| shard == ownership.shard)
                && ownership.slots.overlaps(slots)
                && TimeRange::from(*ownership).contains(position)
        });
        let reads: Vec<_> = parts.map(|part| self.read_part(part)).collect();
        try_join_all(reads)
            .await?
            .into_iter()
            .reduce(Chunk::merge)
            .ok_or(LogError::InvalidSlots(slots))
    }

    async fn read_part(&self, part: Ownership) -> Result<Chunk, LogError> {
        let ReadRequest { slots, range } = self.request;
        let request =
            ReadRequest { slots: slots.intersect(part.slots), range: range.intersect(part.into()) };
        let page = self.client.call_read(part.shard, protocol::READ, request).await?;
        let (records, header) = self.client.open_page(part.shard, page).await?;
        let purged_through = header.purged_through.min(part.through);
        Ok(Chunk {
            records,
            session_gaps: header.session_gaps,
            shard_gaps: header.shard_gaps,
            through: header.through,
            closed: header.closed,
            now: header.now,
            purged_through: (purged_through > range.after).then_some(purged_through),
        })
    }

    /// Whether the reader has returned its whole time range.
    pub fn is_finished(&self) -> bool {
        self.request.range.is_empty()
    }
}

impl LogClient {
    /// Creates a decoder for the records that this client and its clones return. It shares their
    /// compression dictionaries, which a plain [`PayloadDecoder`] lacks.
    pub fn create_decoder(&self) -> Result<PayloadDecoder, FormatError> {
        PayloadDecoder::with_dictionaries(self.shared.dictionaries.clone())
    }

    /// Creates a reader of `slots`. To follow live traffic, end `range` at [`Timestamp::MAX`].
    pub fn create_reader(&self, slots: SlotRange, range: TimeRange) -> Reader {
        Reader { client: self.clone(), request: ReadRequest { slots, range }, only_shard: None }
    }

    /// Creates a reader of everything in `shard`. `range` must not start before the shard does.
    pub(super) fn create_shard_reader(&self, shard: ShardId, range: TimeRange) -> Reader {
        Reader { only_shard: Some(shard), ..self.create_reader(SlotRange::ALL, range) }
    }

    /// Returns the inbound captures of `sessions`. Waits until `range` is closed.
    pub async fn get_session_captures(
        &self,
        sessions: &[(Slot, SessionId)],
        range: TimeRange,
    ) -> Result<Lookup, LogError> {
        let keys = sessions.iter().map(|&(slot, id)| (slot, LookupKey::Session(slot, id)));
        self.look_up(keys.collect(), range).await
    }

    /// Returns the calls of `parents`, each given as its `call_slot` and ID. They may be in any
    /// shard. Waits until `range` is closed.
    pub async fn get_calls(
        &self,
        parents: &[(Slot, CaptureId)],
        range: TimeRange,
    ) -> Result<Lookup, LogError> {
        let keys = parents.iter().map(|&(slot, id)| (slot, LookupKey::Parent(slot, id)));
        self.look_up(keys.collect(), range).await
    }

    /// Returns the newest `max_count` context-free calls at or before `through`, oldest first.
    /// They total about 4 MiB at most. Waits until `shard` has closed `through`. A shard that a
    /// split added lacks the earlier calls.
    pub async fn get_context_free_calls(
        &self,
        shard: ShardId,
        through: Timestamp,
        max_count: u32,
    ) -> Result<Vec<Record>, LogError> {
        self.get_context_free_calls_except(shard, through, max_count, &[]).await
    }

    /// Like [`Self::get_context_free_calls`], without the routes whose calls have one of `skipped_slots`.
    pub async fn get_context_free_calls_except(
        &self,
        shard: ShardId,
        through: Timestamp,
        max_count: u32,
        skipped_slots: &[Slot],
    ) -> Result<Vec<Record>, LogError> {
        let slots = (0..shadowtee_capture::SLOT_COUNT).map(|index| Slot::from_hash(index.into()));
        let route_keys =
            slots.filter(|slot| !skipped_slots.contains(slot)).map(LookupKey::ContextFreeRoute);
        let request = LookupRequest {
            keys: match skipped_slots {
                [] => vec![LookupKey::ContextFree],
                _ => route_keys.collect(),
            },
            range: TimeRange { through, ..TimeRange::ALL },
            newest_count: Some(max_count),
        };
        Ok(self.look_up_in_shard(shard, request, Timestamp::MAX).await?.records)
    }

    async fn look_up(
        &self,
        keys: Vec<(Slot, LookupKey)>,
        range: TimeRange,
    ) -> Result<Lookup, LogError> {
        loop {
            let topology = self.get_topology();
            match self.look_up_in_table(&keys, range, &topology.table).await {
                Ok(lookup) => return Ok(lookup),
                Err(error) => self.recover_from(error, &topology.table).await?,
            }
        }
    }

    async fn look_up_in_table(
        &self,
        keys: &[(Slot, LookupKey)],
        range: TimeRange,
        table: &SlotTable,
    ) -> Result<Lookup, LogError> {
        let mut lookups = Vec::new();
        for part in table.iter_ownerships() {
            let keys = keys.iter().filter(|(slot, _)| part.slots.contains(*slot));
            let keys: Vec<_> = keys.map(|&(_, key)| key).collect();
            for keys in keys.chunks(MAX_KEYS_PER_REQUEST) {
                let (keys, range) = (keys.to_vec(), range.intersect(part.into()));
                let request = LookupRequest { keys, range, newest_count: None };
                lookups.push(self.look_up_in_shard(part.shard, request, part.through));
            }
        }
        let mut result = Lookup::default();
        let mut lookups = stream::iter(lookups).buffer_unordered(MAX_CONCURRENT_LOOKUP_COUNT);
        while let Some(lookup) = lookups.next().await.transpose()? {
            result.records.extend(lookup.records);
            result.session_gaps.extend(lookup.session_gaps);
            result.purged_through = result.purged_through.max(lookup.purged_through);
        }
        sort_records(&mut result.records);
        Ok(result)
    }

    async fn look_up_in_shard(
        &self,
        shard: ShardId,
        mut request: LookupRequest,
        period_end: Timestamp,
    ) -> Result<Lookup, LogError> {
        let mut result = Lookup::default();
        while !request.range.is_empty() {
            let page = self.call_read(shard, protocol::LOOK_UP, request.clone()).await?;
            let (records, header) = self.open_page(shard, page).await?;
            result.records.extend(records);
            result.session_gaps.extend(header.session_gaps);
            if header.purged_through > request.range.after {
                result.purged_through = Some(header.purged_through.min(period_end));
            }
            request.range.after = header.through;
        }
        Ok(result)
    }

    /// Adds those of `ids` that `dictionaries` lacks.
    pub(crate) async fn load_dictionaries(
        &self,
        mut ids: Vec<DictionaryId>,
        dictionaries: &Dictionaries,
    ) -> Result<(), LogError> {
        ids.sort_unstable();
        ids.dedup();
        for id in ids.into_iter().filter(|&id| !dictionaries.contains(id)) {
            // A record that names an unknown dictionary fails alone, when it is decoded.
            dictionaries.insert(&self.get_dictionary(id).await?.unwrap_or_default());
        }
        Ok(())
    }

    async fn open_page(
        &self,
        shard: ShardId,
        page: RecordPage,
    ) -> Result<(Vec<Record>, PageHeader), LogError> {
        let RecordPage { mut header, payloads } = page;
        let records = std::mem::take(&mut header.headers).into_iter().zip(payloads);
        let records: Vec<_> = records.map(|(header, payload)| Record { header, payload }).collect();
        let mut ids: Vec<_> = records.iter().filter_map(Record::get_dictionary_id).collect();
        ids.dedup();
        {
            let mut uses = self.shared.dictionary_uses.lock();
            ids.iter().for_each(|&id| uses.record_use(id, shard, header.through));
            for id in uses.take_unused(shard, header.purged_through) {
                self.shared.dictionaries.remove(id);
            }
        }
        self.load_dictionaries(ids, &self.shared.dictionaries).await?;
        Ok((records, header))
    }
}
