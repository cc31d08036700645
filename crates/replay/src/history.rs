//! Finds the requests that a session made before a cursor, through the log's per-session index.

use std::borrow::Cow;
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use shadowtee_capture::{SessionId, Timestamp};
use shadowtee_log::TimeRange;

use crate::ReplayError;
use crate::intake::RecordedRequest;
use crate::rotation::add_previous_sessions;
use crate::run_log::RunLog;
use crate::session_table::SessionLimits;

/// A session with more history than this keeps only the headers of its requests in memory.
const MAX_HISTORY_BYTES: usize = 32 << 20;
/// A step of the search is at least this fraction of the earlier ones, which limits their number.
const MIN_STEP_DIVISOR: u32 = 8;

#[derive(Default)]
pub(crate) struct SessionHistory {
    /// When the session began, if that was before the cursor.
    pub started_at: Option<Timestamp>,
    /// The session's earlier requests with their calls, in order. If it began because its
    /// predecessor reached `max_age`, they include that one's last `idle_timeout`.
    pub requests: Vec<RecordedRequest>,
    /// That predecessor's requests before those, for up to `max_age`.
    pub older_requests: Vec<RecordedRequest>,
    /// The session may have made further requests up to this timestamp, which are not available.
    pub missing_through: Timestamp,
    /// The newest time at which a request of the session was dropped before it was saved.
    pub last_gap_at: Timestamp,
    /// The session of the client's first cookie, if the history reaches back past a rotation.
    pub first_session: Option<SessionId>,
}

impl SessionHistory {
    /// Returns `requests`, after those of `older_requests` that follow `time`.
    pub fn list_requests_after(self, time: Timestamp) -> Vec<RecordedRequest> {
        self.older_requests
            .into_iter()
            .filter(|it| it.timestamp() > time)
            .chain(self.requests)
            .collect()
    }
}

/// Returns, for the session of each of `next_requests`, its requests at or before `cursor`, and those
/// with the client's earlier cookies. The keys are the sessions in [`RecordedRequest::log_key`].
pub(crate) async fn fetch_histories(
    log: &RunLog,
    limits: SessionLimits,
    next_requests: &[&RecordedRequest],
    cursor: Timestamp,
) -> Result<HashMap<SessionId, SessionHistory>, ReplayError> {
    let is_near = |next: &&RecordedRequest| next.timestamp() <= cursor + limits.idle_timeout;
    let near_requests = Vec::from_iter(next_requests.iter().copied().filter(is_near));
    let mut histories = fetch_key_histories(log, limits, &near_requests, cursor).await?;
    Box::pin(add_previous_sessions(log, limits, next_requests, &mut histories)).await?;
    Ok(histories)
}

/// Like [`fetch_histories`], without following rotations.
pub(crate) async fn fetch_key_histories(
    log: &RunLog,
    limits: SessionLimits,
    next_requests: &[&RecordedRequest],
    cursor: Timestamp,
) -> Result<HashMap<SessionId, SessionHistory>, ReplayError> {
    let mut histories: HashMap<SessionId, SessionHistory> = HashMap::default();
    let mut unfinished = next_requests.to_vec();
    let ends =
        HashMap::from_iter(next_requests.iter().map(|next| (next.log_key.1, next.timestamp())));
    // The search goes little further back than a request can be, since older spans may be in a store
    // that is down. `needed_from` is the oldest time that can continue an unfinished session.
    let first_timestamp = next_requests.iter().map(|next| next.timestamp()).min();
    let (mut through, mut needed_from) =
        (cursor, first_timestamp.unwrap_or(cursor) - limits.idle_timeout);
    while !unfinished.is_empty() && through > cursor - limits.max_age {
        let range = plan_step(cursor, through, needed_from);
        let keys = Vec::from_iter(unfinished.iter().map(|next| next.log_key));
        let lookup = log.fetch_session_captures(&keys, range).await?;
        let requests = lookup.records.into_iter().rev().filter_map(RecordedRequest::from_record);
        for request in requests.filter(|request| request.timestamp() <= ends[&request.session]) {
            histories.entry(request.session).or_default().requests.push(request);
        }
        histories.values_mut().for_each(|history| remove_payloads(&mut history.requests));
        for gap in lookup.session_gaps.iter().filter(|gap| gap.timestamp <= ends[&gap.session]) {
            let history = histories.entry(gap.session).or_default();
            history.last_gap_at = history.last_gap_at.max(gap.timestamp);
        }
        // A purge that has passed `cursor` has removed nothing after it that is looked for here.
        let searched_after = lookup.purged_through.map_or(range.after, |time| time.min(through));
        unfinished.retain(|next| {
            let newest_first =
                histories.get(&next.log_key.1).map_or(&[][..], |found| &found.requests);
            let mut started_at = next.timestamp();
            for request in newest_first {
                if request.timestamp() + limits.idle_timeout < started_at {
                    return false;
                }
                started_at = request.timestamp();
            }
            let may_continue = searched_after + limits.idle_timeout >= started_at;
            let is_cut_off = may_continue && lookup.purged_through.is_some();
            if is_cut_off {
                histories.entry(next.log_key.1).or_default().missing_through = searched_after;
            }
            if may_continue && !is_cut_off {
                needed_from = needed_from.min(started_at - limits.idle_timeout);
            }
            may_continue && !is_cut_off
        });
        through = range.after;
    }

    let mut requests = Vec::new();
    for next in next_requests {
        let Some(history) = histories.get_mut(&next.log_key.1) else { continue };
        let timestamps: Vec<_> =
            history.requests.iter().rev().map(RecordedRequest::timestamp).collect();
        let start_index = limits.find_session_start(&timestamps, next.timestamp());
        history.started_at = timestamps.get(start_index).copied();
        let oldest = history.started_at.unwrap_or(next.timestamp()) - limits.idle_timeout;
        if history.last_gap_at < oldest {
            history.last_gap_at = Timestamp(0);
        }
        mark_uncertain_order(&mut history.requests, next);
        // The search can have passed the end of an idle time.
        let mut later = next.timestamp();
        let is_continued = |request: &RecordedRequest| {
            request.timestamp() + limits.idle_timeout
                >= std::mem::replace(&mut later, request.timestamp())
        };
        let continued = Vec::from_iter(history.requests.drain(..).take_while(is_continued));
        requests.extend(
            continued.into_iter().rev().map(|request| (request.timestamp() < oldest, request)),
        );
    }
    let (are_older, mut requests): (Vec<_>, Vec<_>) = requests.into_iter().unzip();
    if let Some(oldest) = requests.iter().map(RecordedRequest::timestamp).min() {
        log.fetch_calls(&mut requests, oldest - MAX_LATENCY).await?;
    }
    for (request, is_older) in requests.into_iter().zip(are_older) {
        let history = histories.entry(request.session).or_default();
        if is_older { &mut history.older_requests } else { &mut history.requests }.push(request);
    }
    Ok(histories)
}

/// The oldest request keeps its payload, which names the client's previous cookie.
fn remove_payloads(newest_first: &mut [RecordedRequest]) {
    if newest_first.iter().map(RecordedRequest::byte_count).sum::<usize>() > MAX_HISTORY_BYTES
        && let Some((oldest, others)) = newest_first.split_last_mut()
    {
        // It shares an allocation with the others.
        oldest.record.payload = Bytes::copy_from_slice(&oldest.record.payload);
        others.iter_mut().for_each(|request| request.record.payload = Bytes::new());
    }
}

/// Returns `request` with its payload, unless retention has purged that.
pub(crate) async fn restore_payload<'a>(
    log: &RunLog,
    request: &'a RecordedRequest,
) -> Result<Cow<'a, RecordedRequest>, ReplayError> {
    let mut request = Cow::Borrowed(request);
    if request.record.payload.is_empty() {
        let (id, through) = (request.record.header.id, request.timestamp());
        let instant = TimeRange { after: through - Duration::from_nanos(1), through };
        let records =
            Box::pin(log.fetch_session_captures(&[request.log_key], instant)).await?.records;
        let record = records.into_iter().find(|record| record.header.id == id);
        request.to_mut().record.payload = record.map(|record| record.payload).unwrap_or_default();
    }
    Ok(request)
}

/// Returns the next range of a search that has got from `cursor` back to `through`, and needs `needed_from`.
fn plan_step(cursor: Timestamp, through: Timestamp, needed_from: Timestamp) -> TimeRange {
    let min_step_length = cursor.duration_since(through) / MIN_STEP_DIVISOR;
    TimeRange {
        after: needed_from.min(through - min_step_length) - Duration::from_nanos(1),
        through,
    }
}

fn mark_uncertain_order(newest_first: &mut [RecordedRequest], next: &RecordedRequest) {
    let mut later_headers = vec![next.record.header];
    let mut max_error_us = next.record.header.clock_error_us;
    for request in newest_first {
        max_error_us = max_error_us.max(request.record.header.clock_error_us);
        let newest = request.timestamp() + Duration::from_micros(max_error_us.into()) * 2;
        for later in later_headers.iter().rev().take_while(|later| later.timestamp < newest) {
            request.add_later_request(later);
        }
        later_headers.push(request.record.header);
    }
}

/// The calls that a request made longer than this before its response are not rebuilt.
pub(crate) const MAX_LATENCY: Duration = Duration::from_mins(5);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_step_includes_the_needed_time_and_little_before_it() {
        let cursor = Timestamp(0) + Duration::from_hours(24);
        let count_minutes = |searched: u64, needed: u64| {
            let [through, needed_from] =
                [searched, needed].map(|it| cursor - Duration::from_mins(it));
            let range = plan_step(cursor, through, needed_from);
            assert!(range.after < needed_from && range.through == through);
            cursor.duration_since(range.after).as_secs() / 60
        };
        assert_eq!(
            [count_minutes(0, 30), count_minutes(90, 110), count_minutes(80, 81)],
            [30, 110, 90]
        );
    }
}
