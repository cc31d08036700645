//! The log as a replay uses it. A call is repeated for as long as the log is unavailable.

use std::time::Duration;

use foldhash::HashMap;
use shadowtee_capture::{CaptureKind, Record, SessionId, Slot, SlotRange, Timestamp};
use shadowtee_log::{
    Commit, CommitOutcome, LogClient, LogError, Lookup, PartitionId, PartitionState, Reader,
    TimeRange,
};

use crate::ReplayError;
use crate::context::RunContext;
use crate::intake::RecordedRequest;
use crate::policy_history::PolicyHistory;

const RETRY_DELAY: Duration = Duration::from_millis(200);
const CONTEXT_FREE_PAGE_SIZE: u32 = 1024;
/// How long a partition's start waits for the context-free calls before the newest page.
const CONTEXT_FREE_SEARCH_TIMEOUT: Duration = Duration::from_secs(5);
/// Of the calls before the newest page, this many are read of one route.
const MAX_ROUTE_CALL_COUNT: usize = 4096;
/// A route gets this much memory for such calls even if other routes have used up their share of the store.
const MIN_ROUTE_BYTES: usize = 1 << 20;
/// Covers the difference between the clocks of a gateway and a recorder.
pub(crate) const CLOCK_MARGIN: Duration = Duration::from_secs(1);

pub(crate) async fn retry_call<T>(
    mut call: impl AsyncFnMut() -> Result<T, LogError>,
) -> Result<T, ReplayError> {
    loop {
        match call().await {
            Err(error) if error.is_transient() => tracing::warn!("retrying: {error}"),
            result => return Ok(result?),
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

#[derive(Clone)]
pub(crate) struct RunLog {
    pub client: LogClient,
    pub call_window: Duration,
}

impl RunLog {
    pub async fn fetch_partition(
        &self,
        partition: PartitionId,
    ) -> Result<PartitionState, ReplayError> {
        let state = retry_call(async || self.client.get_partition(partition).await).await?;
        state.ok_or(ReplayError::UnknownRun(partition.run))
    }

    pub fn create_reader(&self, slots: SlotRange, after: Timestamp) -> Reader {
        self.client.create_reader(slots, TimeRange { after, through: Timestamp::MAX })
    }

    /// Whether retention has passed `timestamp`.
    pub async fn is_purged(
        &self,
        slots: SlotRange,
        timestamp: Timestamp,
    ) -> Result<bool, ReplayError> {
        let range = TimeRange { after: timestamp - Duration::from_nanos(1), through: timestamp };
        let mut reader = self.client.create_reader(slots, range);
        Ok(retry_call(async || reader.read_chunk().await).await?.purged_through.is_some())
    }

    pub async fn fetch_session_captures(
        &self,
        sessions: &[(Slot, SessionId)],
        range: TimeRange,
    ) -> Result<Lookup, ReplayError> {
        retry_call(async || self.client.get_session_captures(sessions, range).await).await
    }

    /// Replaces the calls of `requests`, none of which started before `started_at`.
    pub async fn fetch_calls(
        &self,
        requests: &mut [RecordedRequest],
        started_at: Timestamp,
    ) -> Result<(), ReplayError> {
        let Some(newest) = requests.iter().map(RecordedRequest::timestamp).max() else {
            return Ok(());
        };
        let range =
            TimeRange { after: started_at - CLOCK_MARGIN, through: newest + self.call_window };
        let parents: Vec<_> =
            requests.iter().map(|request| (request.call_slot, request.record.header.id)).collect();
        let lookup = retry_call(async || self.client.get_calls(&parents, range).await).await?;
        let mut calls_by_parent: HashMap<_, Vec<Record>> = HashMap::default();
        for call in lookup.records {
            if let CaptureKind::Call { parent } = call.header.kind {
                calls_by_parent.entry(parent).or_default().push(call);
            }
        }
        for request in requests {
            let window_end = request.timestamp() + self.call_window;
            request.calls = calls_by_parent.remove(&request.record.header.id).unwrap_or_default();
            request.calls.retain(|call| call.header.timestamp <= window_end);
            request.purged_through = lookup.purged_through.unwrap_or_default();
        }
        Ok(())
    }

    /// Gives `context` the context-free recordings that were current at `through`. The log is read
    /// backward, and skips each route that has had its share, so a busy one displaces no other.
    pub async fn load_context_free_recordings(
        &self,
        context: &RunContext,
        slot: Slot,
        through: Timestamp,
    ) -> Result<(), ReplayError> {
        let shard = self.client.get_slot_table().initial_map().get_shard(slot);
        let history = retry_call(async || self.client.get_shard_history(shard).await).await?;
        let mut policies = PolicyHistory::fetch(context, &history.fingerprint_periods).await;
        let history_start = policies.start;
        // Returns a page, and the end of the preceding one.
        let fetch_page = async |page_end, skipped_slots: &[Slot]| {
            let mut records = retry_call(async || {
                let max_count = CONTEXT_FREE_PAGE_SIZE;
                self.client
                    .get_context_free_calls_except(shard, page_end, max_count, skipped_slots)
                    .await
            })
            .await?;
            records.retain(|record| record.header.timestamp > history_start);
            let next_end = records.first().map(|it| it.header.timestamp - Duration::from_nanos(1));
            Ok::<_, ReplayError>(next_end.map(|next_end| (records, next_end)))
        };
        let Some((records, older_through)) = fetch_page(through, &[]).await? else { return Ok(()) };
        let mut decode_usable = |record: &Record| {
            context.decode_record(record).ok().filter(|call| policies.admit_call(call))
        };
        let recordings = Vec::from_iter(records.iter().rev().filter_map(&mut decode_usable));
        recordings.into_iter().rev().for_each(|it| context.add_context_free_recording(it));
        let load_older_pages = async {
            let (mut page_end, mut skipped_slots) = (older_through, Vec::new());
            let mut route_totals = HashMap::<Slot, (usize, usize)>::default();
            while let Some((records, next_end)) = fetch_page(page_end, &skipped_slots).await? {
                let mut store = context.context_free_recordings.borrow_mut();
                for record in records.iter().rev() {
                    let slot = record.header.slot;
                    if skipped_slots.contains(&slot) {
                        continue;
                    }
                    let (call_count, byte_count) = route_totals.entry(slot).or_default();
                    *call_count += 1;
                    // Slot 0 has all routes that an earlier release saved.
                    let mut has_capacity = *call_count < MAX_ROUTE_CALL_COUNT || slot.index() == 0;
                    if let Some(recording) = decode_usable(record) {
                        let is_guaranteed = *byte_count < MIN_ROUTE_BYTES;
                        *byte_count += recording.estimate_size();
                        match is_guaranteed {
                            true => store.add(recording.into()),
                            false => {
                                has_capacity &= store.try_add_older(recording.into(), older_through)
                            }
                        }
                    }
                    skipped_slots.extend((!has_capacity).then_some(slot));
                }
                store.remove_before(older_through);
                page_end = next_end;
            }
            Ok(())
        };
        tokio::time::timeout(CONTEXT_FREE_SEARCH_TIMEOUT, load_older_pages).await.unwrap_or(Ok(()))
    }

    /// Returns the context-free and uncorrelated calls in `range`.
    pub async fn fetch_shared_calls(
        &self,
        slot: Slot,
        range: TimeRange,
    ) -> Result<Vec<Record>, ReplayError> {
        let is_shared =
            |kind| matches!(kind, CaptureKind::ContextFreeCall | CaptureKind::UncorrelatedCall);
        self.fetch_slot_records(slot, range, is_shared).await
    }

    /// Returns the records that a reader of `slot` gets in `range`, and whose kind `is_selected`.
    pub async fn fetch_slot_records(
        &self,
        slot: Slot,
        range: TimeRange,
        is_selected: impl Fn(CaptureKind) -> bool,
    ) -> Result<Vec<Record>, ReplayError> {
        let slots = SlotRange { start: slot.index(), end: slot.index() + 1 };
        let mut reader = self.client.create_reader(slots, range);
        let mut records = Vec::new();
        while !reader.is_finished() {
            let chunk = retry_call(async || reader.read_chunk().await).await?;
            records
                .extend(chunk.records.into_iter().filter(|record| is_selected(record.header.kind)));
        }
        Ok(records)
    }

    pub async fn commit(&self, commit: &Commit) -> Result<(), ReplayError> {
        match retry_call(async || self.client.commit(commit).await).await? {
            CommitOutcome::Committed => Ok(()),
            CommitOutcome::Fenced(current) => {
                Err(ReplayError::Fenced { own: commit.epoch, current })
            }
            CommitOutcome::CursorMismatch(timestamp) | CommitOutcome::PastEnd(timestamp) => {
                Err(ReplayError::CursorMoved(timestamp))
            }
            CommitOutcome::UnknownPartition => Err(ReplayError::UnknownRun(commit.partition.run)),
        }
    }
}
