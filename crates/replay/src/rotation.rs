//! Joins the sessions of a cookie and of the cookie that replaced it, as at a login.
//!
//! The log stores the two under different slots. The capture that replaced the cookie is the first of
//! the new session and names the previous one, which has a marker with that capture's timestamp. See
//! `journal/cookie-rotation.md`.

use std::time::Duration;

use foldhash::HashMap;
use shadowtee_capture::{PayloadDecoder, SessionId, SlotRange, Timestamp};
use shadowtee_log::{SessionGap, TimeRange};

use crate::ReplayError;
use crate::history::{SessionHistory, fetch_key_histories};
use crate::intake::{RecordedRequest, SessionLogKey};
use crate::run_log::{RunLog, retry_call};
use crate::session_table::SessionLimits;

/// Each rotation can repeat all earlier requests, so a session with more has a gap instead.
const MAX_ROTATION_COUNT: usize = 8;

fn find_previous_key(
    decoder: &mut PayloadDecoder,
    request: &RecordedRequest,
) -> Option<SessionLogKey> {
    decoder.decode(&request.record).ok()?.exchange.outcome.response()?.get_previous_session()
}

/// Returns the times in `range` at which the cookie of each of `keys` was replaced.
async fn fetch_rotation_times(
    log: &RunLog,
    keys: impl Iterator<Item = SessionLogKey>,
    range: TimeRange,
) -> Result<HashMap<SessionId, Vec<Timestamp>>, ReplayError> {
    let sessions = HashMap::from_iter(
        keys.map(|(slot, session)| ((slot, SessionGap::derive_rotation_marker(session)), session)),
    );
    let lookup =
        log.fetch_session_captures(&Vec::from_iter(sessions.keys().copied()), range).await?;
    let mut times = HashMap::<_, Vec<_>>::default();
    for marker in lookup.session_gaps {
        times.entry(sessions[&(marker.slot, marker.session)]).or_default().push(marker.timestamp);
    }
    Ok(times)
}

/// Returns the history that each of `rotations` continues, whose `log_key` is its previous session's.
///
/// A cookie is continued only once within `idle_timeout`. Otherwise a value that many users get, such
/// as that of an empty cart, would join all their sessions.
async fn fetch_previous_histories(
    log: &RunLog,
    limits: SessionLimits,
    rotations: &[RecordedRequest],
) -> Result<Vec<Option<SessionHistory>>, ReplayError> {
    let timestamps = rotations.iter().map(RecordedRequest::timestamp);
    let (first, through) = timestamps.clone().min().zip(timestamps.max()).unwrap_or_default();
    let range = TimeRange { after: first - limits.idle_timeout, through };
    let times = fetch_rotation_times(log, rotations.iter().map(|it| it.log_key), range).await?;
    let mut continuations = HashMap::default();
    for rotation in rotations {
        let (session, timestamp) = (rotation.log_key.1, rotation.timestamp());
        let is_earlier =
            |&time: &Timestamp| time < timestamp && timestamp < time + limits.idle_timeout;
        if !times.get(&session).into_iter().flatten().any(is_earlier) {
            continuations.entry(session).or_insert(rotation);
        }
    }
    let next_requests = Vec::from_iter(continuations.values().copied());
    let mut histories = fetch_key_histories(log, limits, &next_requests, through).await?;
    let take_history = |rotation: &RecordedRequest| {
        let continuation = continuations.get(&rotation.log_key.1)?;
        (continuation.record.header.id == rotation.record.header.id)
            .then(|| histories.remove(&rotation.log_key.1).unwrap_or_default())
    };
    Ok(rotations.iter().map(take_history).collect())
}

/// The search for the earlier cookies of one session.
struct Search<'a> {
    next: &'a RecordedRequest,
    oldest_request: RecordedRequest,
    /// Newest first.
    previous_histories: Vec<SessionHistory>,
}

impl Search<'_> {
    /// Adds what was found to `histories`. Unless `is_complete`, an earlier cookie's requests are missing.
    fn finish(
        self,
        limits: SessionLimits,
        is_complete: bool,
        histories: &mut HashMap<SessionId, SessionHistory>,
    ) {
        if is_complete && self.previous_histories.is_empty() {
            return;
        }
        let history = histories.entry(self.next.log_key.1).or_default();
        for previous in self.previous_histories {
            let is_recent = |&start: &Timestamp| self.next.timestamp() <= start + limits.max_age;
            history.started_at = previous.started_at.filter(is_recent).or(history.started_at);
            history.first_session =
                previous.requests.first().map(|it| it.session).or(history.first_session);
            history.requests.splice(..0, previous.requests);
            history.last_gap_at = history.last_gap_at.max(previous.last_gap_at);
            history.missing_through = history.missing_through.max(previous.missing_through);
        }
        if !is_complete {
            let oldest_request = history.requests.first().unwrap_or(self.next);
            history.last_gap_at = history.last_gap_at.max(oldest_request.timestamp());
        }
        if let Some(session) = history.first_session {
            history.requests.iter_mut().for_each(|request| request.set_session(session));
        }
    }
}

/// Extends the `histories` of `next_requests` by the requests with each client's earlier cookies.
pub(crate) async fn add_previous_sessions(
    log: &RunLog,
    limits: SessionLimits,
    next_requests: &[&RecordedRequest],
    histories: &mut HashMap<SessionId, SessionHistory>,
) -> Result<(), ReplayError> {
    let mut searches = Vec::from_iter(next_requests.iter().map(|&next| {
        let oldest_request = histories.get(&next.log_key.1).and_then(|it| it.requests.first());
        let oldest_request = oldest_request.unwrap_or(next).clone();
        Search { next, oldest_request, previous_histories: Vec::new() }
    }));
    while !searches.is_empty() {
        let (mut decoder, mut rotations) = (log.client.create_decoder()?, Vec::new());
        for mut search in std::mem::take(&mut searches) {
            match find_previous_key(&mut decoder, &search.oldest_request) {
                None => search.finish(limits, true, histories),
                Some(_) if search.previous_histories.len() == MAX_ROTATION_COUNT => {
                    search.previous_histories.clear();
                    search.finish(limits, false, histories);
                }
                Some(log_key) => {
                    rotations.push(RecordedRequest { log_key, ..search.oldest_request.clone() });
                    searches.push(search);
                }
            }
        }
        let found = fetch_previous_histories(log, limits, &rotations).await?;
        for (mut search, previous) in std::mem::take(&mut searches).into_iter().zip(found) {
            let oldest_request = previous.as_ref().and_then(|it| it.requests.first().cloned());
            let is_continued = previous.is_some();
            search.previous_histories.extend(previous);
            match oldest_request {
                Some(oldest_request) => searches.push(Search { oldest_request, ..search }),
                None => search.finish(limits, is_continued, histories),
            }
        }
    }
    Ok(())
}

/// Returns the session of the cookie that first replaced the cookie of `key` in `range`.
async fn find_next_key(
    log: &RunLog,
    key: SessionLogKey,
    range: TimeRange,
) -> Result<Option<SessionLogKey>, ReplayError> {
    let times = fetch_rotation_times(log, [key].into_iter(), range).await?;
    let Some(through) = times.into_values().flatten().min() else { return Ok(None) };
    let instant = TimeRange { after: through - Duration::from_nanos(1), through };
    let (mut reader, mut records) = (log.client.create_reader(SlotRange::ALL, instant), Vec::new());
    while !reader.is_finished() {
        records.extend(retry_call(async || reader.read_chunk().await).await?.records);
    }
    let mut decoder = log.client.create_decoder()?;
    let mut requests = records.into_iter().filter_map(RecordedRequest::from_record);
    Ok(requests.find(|it| find_previous_key(&mut decoder, it) == Some(key)).map(|it| it.log_key))
}

/// Adds to the `requests` of one cookie those of the client's earlier and later cookies in `range`,
/// without their calls.
pub(crate) async fn add_rotated_requests(
    log: &RunLog,
    requests: &mut Vec<RecordedRequest>,
    range: TimeRange,
) -> Result<(), ReplayError> {
    let mut decoder = log.client.create_decoder()?;
    for _ in 0..MAX_ROTATION_COUNT {
        let Some((first, last)) = requests.first().zip(requests.last()) else { break };
        let earlier = TimeRange { through: first.timestamp() - Duration::from_nanos(1), ..range };
        let later = TimeRange { after: last.timestamp(), ..range };
        let next_key = find_next_key(log, last.log_key, later).await?;
        let request_count = requests.len();
        for (key, range) in [(find_previous_key(&mut decoder, first), earlier), (next_key, later)] {
            let records = log.fetch_session_captures(key.as_slice(), range).await?.records;
            requests.extend(records.into_iter().filter_map(RecordedRequest::from_record));
        }
        if requests.len() == request_count {
            break;
        }
        requests.sort_by_key(RecordedRequest::timestamp);
        let session = requests[0].session;
        requests.iter_mut().for_each(|request| request.set_session(session));
    }
    Ok(())
}

/// The first sessions of the rotated cookies that a partition has seen within `idle_timeout`.
pub(crate) struct SessionAliases {
    idle_timeout: Duration,
    /// By the session in the log: the first session, and the timestamp of the last request.
    entries: HashMap<SessionId, (SessionId, Timestamp)>,
    next_sweep_at: Timestamp,
}

impl SessionAliases {
    pub fn new(idle_timeout: Duration) -> Self {
        Self { idle_timeout, entries: HashMap::default(), next_sweep_at: Timestamp(0) }
    }

    /// Returns the session of `request` by the aliases so far.
    pub fn get_session(&self, request: &RecordedRequest) -> SessionId {
        let entry = self.entries.get(&request.log_key.1);
        let entry = entry.filter(|entry| request.timestamp() <= entry.1 + self.idle_timeout);
        entry.map_or(request.log_key.1, |entry| entry.0)
    }

    /// Moves `request` to its first session, which its `history` or an earlier request has shown.
    pub fn join_request(&mut self, request: &mut RecordedRequest, history: &SessionHistory) {
        let timestamp = request.timestamp();
        request.set_session(history.first_session.unwrap_or_else(|| self.get_session(request)));
        if request.session != request.log_key.1 {
            self.entries.insert(request.log_key.1, (request.session, timestamp));
        }
        if timestamp > self.next_sweep_at {
            self.entries.retain(|_, entry| timestamp <= entry.1 + self.idle_timeout);
            self.next_sweep_at = timestamp + self.idle_timeout;
        }
    }
}
