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
const CONTEXT_FREE_SEARCH_TIMEOUT: Duration = Duration::from_secs(2);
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

    /// Gives `context` the context-free recordings that were current at `through`. The log has no index by
    /// route, so it is read backward, for at most [`CONTEXT_FREE_SEARCH_TIMEOUT`] after the first page.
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
        let fetch_page = async |page_end| {
            let mut records = retry_call(async || {
                self.client.get_context_free_calls(shard, page_end, CONTEXT_FREE_PAGE_SIZE).await
            })
            .await?;
            records.retain(|record| record.header.timestamp > history_start);
            let next_end = records.first().map(|it| it.header.timestamp - Duration::from_nanos(1));
            Ok::<_, ReplayError>(next_end.map(|next_end| (records, next_end)))
        };
        let Some((records, older_through)) = fetch_page(through).await? else { return Ok(()) };
        let mut decode_usable = |record: &Record| {
            context.decode_record(record).ok().filter(|call| policies.admit_call(call))
        };
        let recordings = Vec::from_iter(records.iter().rev().filter_map(&mut decode_usable));
        recordings.into_iter().rev().for_each(|it| context.add_context_free_recording(it));
        let load_older_pages = async {
            let mut page_end = older_through;
            while let Some((records, next_end)) = fetch_page(page_end).await? {
                let mut store = context.context_free_recordings.borrow_mut();
                let mut recordings = records.iter().rev().filter_map(&mut decode_usable);
                if !recordings.all(|recording| store.try_add_older(recording.into(), older_through))
                {
                    break;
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
        let slots = SlotRange { start: slot.index(), end: slot.index() + 1 };
        let mut reader = self.client.create_reader(slots, range);
        let mut records = Vec::new();
        while !reader.is_finished() {
            let chunk = retry_call(async || reader.read_chunk().await).await?;
            records.extend(chunk.records.into_iter().filter(|record| {
                matches!(
                    record.header.kind,
                    CaptureKind::ContextFreeCall | CaptureKind::UncorrelatedCall
                )
            }));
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
