//! Joins outbound calls to the requests that caused them.
//!
//! Records arrive in `(timestamp, id)` order. A call precedes its parent, or follows it by at most
//! `call_window`, so a request at T is released once the log has been read through
//! T + `call_window`.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use shadowtee_capture::{CaptureId, CaptureKind, Record, SessionId, Slot, Timestamp};

use crate::gaps::Continuity;

/// A call whose parent has not arrived after this long is evicted. The parent was dropped, belongs
/// to another partition, or is slow and has its calls fetched from the log.
pub(crate) const CALL_RETENTION: Duration = Duration::from_secs(30);

/// What the log indexes a session by.
pub(crate) type SessionLogKey = (Slot, SessionId);

/// An inbound record with the records of its calls, in order.
#[derive(Clone, Debug)]
pub(crate) struct RecordedRequest {
    pub record: Record,
    /// After a rotation of the cookie, the session of the client's first cookie.
    pub session: SessionId,
    /// The session under which the log stores it.
    pub log_key: SessionLogKey,
    pub call_slot: Slot,
    pub calls: Vec<Record>,
    /// Retention has purged the calls up to this timestamp.
    pub purged_through: Timestamp,
    pub continuity: Continuity,
}

impl RecordedRequest {
    /// Returns `None` unless `record` is inbound.
    pub fn from_record(record: Record) -> Option<Self> {
        let CaptureKind::Inbound { session, call_slot } = record.header.kind else { return None };
        Some(Self {
            log_key: (record.header.slot, session),
            record,
            session,
            call_slot,
            calls: Vec::new(),
            purged_through: Timestamp(0),
            continuity: Continuity::default(),
        })
    }

    /// Makes the request, and so its verdict, a part of `session`.
    pub fn set_session(&mut self, session: SessionId) {
        self.session = session;
        self.record.header.kind = CaptureKind::Inbound { session, call_slot: self.call_slot };
    }

    pub fn timestamp(&self) -> Timestamp {
        self.record.header.timestamp
    }

    pub fn byte_count(&self) -> usize {
        get_record_size(&self.record) + self.calls.iter().map(get_record_size).sum::<usize>()
    }

    /// Returns the size of the request and its calls after decompression.
    pub fn get_decoded_size(&self) -> usize {
        self.calls.iter().chain([&self.record]).flat_map(Record::get_decoded_size).sum()
    }
}

fn get_record_size(record: &Record) -> usize {
    size_of::<RecordedRequest>() + record.payload.len()
}

pub(crate) struct Intake {
    call_window: Duration,
    release_delay: Duration,
    /// The largest clock error among the newest `requests`, in microseconds.
    max_clock_error_us: u32,
    read_through: Timestamp,
    requests: VecDeque<RecordedRequest>,
    calls: HashMap<CaptureId, Vec<Record>>,
    /// The timestamp of the first call of each entry of `calls`, oldest first.
    first_calls: VecDeque<(Timestamp, CaptureId)>,
    byte_count: usize,
}

impl Intake {
    /// Two requests that are further apart than `order_window` are certainly in order.
    pub fn new(call_window: Duration, order_window: Duration) -> Self {
        Self {
            call_window,
            release_delay: call_window.max(order_window),
            max_clock_error_us: 0,
            read_through: Timestamp(0),
            requests: VecDeque::new(),
            calls: HashMap::default(),
            first_calls: VecDeque::new(),
            byte_count: 0,
        }
    }

    /// Adds an inbound record or a call that has a parent. Other records are ignored.
    pub fn add_record(&mut self, record: Record) {
        let size = get_record_size(&record);
        if let CaptureKind::Call { parent } = record.header.kind {
            let calls = self.calls.entry(parent).or_default();
            if calls.is_empty() {
                self.first_calls.push_back((record.header.timestamp, parent));
            }
            // The payload shares an allocation with its whole chunk, which an orphan would retain.
            calls.push(Record { payload: Bytes::copy_from_slice(&record.payload), ..record });
            self.byte_count += size;
        } else if let Some(request) = RecordedRequest::from_record(record) {
            self.check_order(&request);
            self.requests.push_back(request);
            self.byte_count += size;
        }
    }

    /// Returns the timestamp of the oldest request that has not been released.
    pub fn get_next_time(&self) -> Option<Timestamp> {
        self.requests.front().map(RecordedRequest::timestamp)
    }

    /// Marks the earlier requests that `later` may have preceded in production.
    fn check_order(&mut self, later: &RecordedRequest) {
        self.max_clock_error_us = self.max_clock_error_us.max(later.record.header.clock_error_us);
        let oldest = later.timestamp() - Duration::from_micros(self.max_clock_error_us.into()) * 2;
        (self.requests.iter_mut().rev())
            .take_while(|request| request.timestamp() > oldest)
            .filter(|request| request.session == later.session)
            .for_each(|request| request.add_later_request(&later.record.header));
    }

    /// Declares that every record up to `read_through` has been added, and returns the requests
    /// whose calls are now complete.
    pub fn release_requests(&mut self, read_through: Timestamp) -> Vec<RecordedRequest> {
        self.read_through = self.read_through.max(read_through);
        let released_through = self.released_through();
        let released_count =
            self.requests.partition_point(|request| request.timestamp() <= released_through);
        let mut released: Vec<_> = self.requests.drain(..released_count).collect();
        for request in &mut released {
            request.calls = self.calls.remove(&request.record.header.id).unwrap_or_default();
            self.byte_count -= request.byte_count();
            // A batch may extend past the window. The result must not depend on batch boundaries.
            let window_end = request.timestamp() + self.call_window;
            request.calls.retain(|call| call.header.timestamp <= window_end);
        }
        let newest_first = self.requests.iter().rev().map(|request| &request.record.header);
        let oldest = self.read_through - Duration::from_micros(self.max_clock_error_us.into()) * 2;
        let recent_headers = newest_first.take_while(|header| header.timestamp > oldest);
        self.max_clock_error_us =
            recent_headers.map(|header| header.clock_error_us).max().unwrap_or(0);
        self.evict_calls(released_through - CALL_RETENTION);
        released
    }

    /// Every request up to this timestamp has been released.
    pub fn released_through(&self) -> Timestamp {
        self.read_through - self.release_delay
    }

    pub fn byte_count(&self) -> usize {
        self.byte_count
    }

    fn evict_calls(&mut self, before: Timestamp) {
        while let Some((_, parent)) = self.first_calls.pop_front_if(|entry| entry.0 < before) {
            let calls = self.calls.remove(&parent).unwrap_or_default();
            self.byte_count -= calls.iter().map(get_record_size).sum::<usize>();
        }
    }
}

#[cfg(test)]
mod tests {
    use shadowtee_capture::RecordHeader;

    use super::*;

    fn to_timestamp(seconds: u64) -> Timestamp {
        Timestamp(0) + Duration::from_secs(seconds)
    }

    fn build_record(id: u8, seconds: u64, parent: Option<u8>) -> Record {
        let slot = Slot::default();
        let kind = match parent {
            Some(parent) => CaptureKind::Call { parent: CaptureId([parent; 16]) },
            None => CaptureKind::Inbound { session: SessionId::default(), call_slot: slot },
        };
        let header = RecordHeader {
            timestamp: to_timestamp(seconds),
            clock_error_us: 0,
            id: CaptureId([id; 16]),
            slot,
            kind,
        };
        Record { header, payload: Bytes::from_static(b"payload") }
    }

    #[test]
    fn joins_the_calls_before_and_within_the_call_window() {
        let mut intake = Intake::new(Duration::from_secs(5), Duration::ZERO);
        intake.add_record(build_record(10, 99, Some(1)));
        intake.add_record(build_record(1, 100, None));
        assert!(intake.release_requests(to_timestamp(104)).is_empty());
        intake.add_record(build_record(11, 105, Some(1)));
        intake.add_record(build_record(12, 106, Some(1)));
        let released = intake.release_requests(to_timestamp(106));
        let call_ids: Vec<_> = released[0].calls.iter().map(|call| call.header.id.0[0]).collect();
        assert_eq!(call_ids, [10, 11]);
        assert_eq!(intake.released_through(), to_timestamp(101));
        assert_eq!(intake.byte_count(), 0);
    }

    #[test]
    fn evicts_a_call_whose_parent_never_arrives() {
        let mut intake = Intake::new(Duration::ZERO, Duration::ZERO);
        intake.add_record(build_record(10, 100, Some(1)));
        intake.release_requests(to_timestamp(100) + CALL_RETENTION);
        assert!(intake.byte_count() > 0);
        intake.release_requests(to_timestamp(101) + CALL_RETENTION);
        assert_eq!(intake.byte_count(), 0);
    }
}
