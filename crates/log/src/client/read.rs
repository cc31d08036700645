//! Reads of saved captures.

use std::collections::BTreeMap;

use futures::{StreamExt, stream};
use shadowtee_capture::{
    CaptureId, FormatError, PayloadDecoder, Record, SessionId, ShardId, Slot, SlotRange, Timestamp,
};

use super::{LogClient, LogError};
use crate::protocol::{self, LookupKey, LookupRequest, PageHeader, ReadRequest, RecordPage};
use crate::{SessionGap, ShardGaps, TimeRange};

/// Bounds the work of one lookup request on the server.
const MAX_KEYS_PER_REQUEST: usize = 256;
const MAX_CONCURRENT_LOOKUP_COUNT: usize = 16;

/// Reads a slot range in `(timestamp, id)` order.
pub struct Reader {
    client: LogClient,
    request: ReadRequest,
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

impl Reader {
    /// Returns the next chunk. It waits up to a second for the closed timestamp to advance, which
    /// it does every 200 ms, so a chunk may be empty. After an error or a cancellation, the next
    /// call continues from the same position.
    pub async fn read_chunk(&mut self) -> Result<Chunk, LogError> {
        let shard = self.client.find_shard(self.request.slots)?;
        let page = self.client.call(shard, protocol::READ, self.request).await?;
        let (records, header) = self.client.open_page(shard, page).await?;
        let after = std::mem::replace(&mut self.request.range.after, header.through);
        Ok(Chunk {
            records,
            session_gaps: header.session_gaps,
            shard_gaps: header.shard_gaps,
            through: header.through,
            closed: header.closed,
            now: header.now,
            purged_through: (header.purged_through > after).then_some(header.purged_through),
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

    /// Creates a reader of `slots`, which must be inside one shard. To follow live traffic, end
    /// `range` at [`Timestamp::MAX`].
    pub fn create_reader(&self, slots: SlotRange, range: TimeRange) -> Reader {
        Reader { client: self.clone(), request: ReadRequest { slots, range } }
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
    /// They total about 4 MiB at most. Waits until `shard` has closed `through`.
    pub async fn get_context_free_calls(
        &self,
        shard: ShardId,
        through: Timestamp,
        max_count: u32,
    ) -> Result<Vec<Record>, LogError> {
        let request = LookupRequest {
            keys: vec![LookupKey::ContextFree],
            range: TimeRange { through, ..TimeRange::ALL },
            newest_count: Some(max_count),
        };
        Ok(self.look_up_in_shard(shard, request).await?.records)
    }

    async fn look_up(
        &self,
        keys: Vec<(Slot, LookupKey)>,
        range: TimeRange,
    ) -> Result<Lookup, LogError> {
        let mut keys_by_shard: BTreeMap<ShardId, Vec<LookupKey>> = BTreeMap::new();
        for (slot, key) in keys {
            keys_by_shard.entry(self.shard_map().get_shard(slot)).or_default().push(key);
        }
        let mut lookups = Vec::new();
        for (&shard, keys) in &keys_by_shard {
            for keys in keys.chunks(MAX_KEYS_PER_REQUEST) {
                let request = LookupRequest { keys: keys.to_vec(), range, newest_count: None };
                lookups.push(self.look_up_in_shard(shard, request));
            }
        }
        let mut result = Lookup::default();
        let mut lookups = stream::iter(lookups).buffer_unordered(MAX_CONCURRENT_LOOKUP_COUNT);
        while let Some(lookup) = lookups.next().await.transpose()? {
            result.records.extend(lookup.records);
            result.session_gaps.extend(lookup.session_gaps);
            result.purged_through = result.purged_through.max(lookup.purged_through);
        }
        result.records.sort_by_key(|record| (record.header.timestamp, record.header.id));
        result.records.dedup_by_key(|record| record.header.id);
        Ok(result)
    }

    async fn look_up_in_shard(
        &self,
        shard: ShardId,
        mut request: LookupRequest,
    ) -> Result<Lookup, LogError> {
        let mut result = Lookup::default();
        while !request.range.is_empty() {
            let page = self.call(shard, protocol::LOOK_UP, request.clone()).await?;
            let (records, header) = self.open_page(shard, page).await?;
            result.records.extend(records);
            result.session_gaps.extend(header.session_gaps);
            if header.purged_through > request.range.after {
                result.purged_through = Some(header.purged_through);
            }
            request.range.after = header.through;
        }
        Ok(result)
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
        for id in ids {
            if !self.shared.dictionaries.contains(id) {
                // A record that names an unknown dictionary fails alone, when it is decoded.
                let dictionary = self.get_dictionary(id).await?.unwrap_or_default();
                self.shared.dictionaries.insert(&dictionary);
            }
        }
        Ok((records, header))
    }
}
