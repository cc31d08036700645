//! Finds the requests whose session may be replayed with a request missing or out of order.

use std::collections::VecDeque;
use std::time::Duration;

use foldhash::HashMap;
use shadowtee_capture::{RecordHeader, SessionId, Timestamp};
use shadowtee_log::{SessionGap, ShardGaps};

use crate::intake::RecordedRequest;

/// What the log knows about the predecessors of a request.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Continuity {
    /// The newest time at which a request of the session was or may have been dropped.
    pub last_gap_at: Timestamp,
    /// An agent had not reported yet whether it dropped one.
    pub has_unreported_gap: bool,
    /// A later record of the session may be a predecessor if the request's latency is below this.
    pub order_slack: Duration,
}

impl RecordedRequest {
    /// Takes account of `later`, a request of the same session that is saved after this one.
    ///
    /// A timestamp precedes the client's next request. So `later` can be a predecessor only if the two
    /// clock errors exceed the distance of the timestamps plus this request's own latency.
    pub fn add_later_request(&mut self, later: &RecordHeader) {
        let header = &self.record.header;
        if header.id.producer() != later.id.producer() {
            let error_us = u64::from(header.clock_error_us) + u64::from(later.clock_error_us);
            let distance = later.timestamp.duration_since(header.timestamp);
            let slack = Duration::from_micros(error_us).saturating_sub(distance);
            self.continuity.order_slack = self.continuity.order_slack.max(slack);
        }
    }
}

/// The gaps of one partition that can still affect a request.
pub(crate) struct GapTable {
    idle_timeout: Duration,
    shard_gaps: ShardGaps,
    /// The gaps after the last request, in order.
    pending_gaps: VecDeque<SessionGap>,
    /// The newest gap of each session, in the current period of `idle_timeout` and the previous one.
    periods: [HashMap<SessionId, Timestamp>; 2],
    period_end: Timestamp,
}

impl GapTable {
    pub fn new(idle_timeout: Duration) -> Self {
        let (shard_gaps, pending_gaps, periods, period_end) = Default::default();
        Self { idle_timeout, shard_gaps, pending_gaps, periods, period_end }
    }

    pub fn add_gaps(&mut self, session_gaps: Vec<SessionGap>, shard_gaps: ShardGaps) {
        self.pending_gaps.extend(session_gaps);
        self.shard_gaps = shard_gaps;
    }

    /// Applies the gaps up to `timestamp`. No later call may have an earlier timestamp.
    pub fn advance(&mut self, timestamp: Timestamp) {
        if timestamp > self.period_end {
            self.periods = [HashMap::default(), std::mem::take(&mut self.periods[0])];
            self.period_end = timestamp + self.idle_timeout;
        }
        while let Some(gap) = self.pending_gaps.pop_front_if(|gap| gap.timestamp <= timestamp) {
            self.periods[0].insert(gap.session, gap.timestamp);
        }
    }

    /// Marks `request` with the gaps within `idle_timeout` before it.
    pub fn mark_request(&mut self, request: &mut RecordedRequest) {
        let timestamp = request.timestamp();
        self.advance(timestamp);
        let own_gap = self.periods.iter().find_map(|gaps| gaps.get(&request.log_key.1).copied());
        let last_gap = own_gap.max(self.shard_gaps.untraced.find_last(timestamp));
        let last_gap = last_gap.filter(|&gap_at| timestamp <= gap_at + self.idle_timeout);
        request.continuity.last_gap_at = last_gap.unwrap_or_default();
        request.continuity.has_unreported_gap = self.shard_gaps.unreported.contains(timestamp);
    }

    /// Returns the newest time in `after..=through` at which any session may have lost a request.
    pub fn find_untraced_gap(&self, after: Timestamp, through: Timestamp) -> Option<Timestamp> {
        self.shard_gaps.untraced.find_last(through).filter(|&gap_at| gap_at >= after)
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use shadowtee_capture::{CaptureId, CaptureKind, ProducerId, Record, Slot};
    use shadowtee_log::TimeRange;

    use super::*;
    use crate::intake::Intake;

    fn to_timestamp(microseconds: u64) -> Timestamp {
        Timestamp(microseconds * 1000)
    }

    fn build_record(session: u8, producer: u8, microseconds: u64, clock_error_us: u32) -> Record {
        let (slot, timestamp) = (Slot::default(), to_timestamp(microseconds));
        let kind = CaptureKind::Inbound { session: SessionId([session; 16]), call_slot: slot };
        let id = CaptureId::new(ProducerId([producer; 8]), microseconds);
        Record {
            header: RecordHeader { timestamp, clock_error_us, id, slot, kind },
            payload: Bytes::new(),
        }
    }

    #[test]
    fn a_gap_marks_the_later_requests_of_its_session_until_the_idle_timeout() {
        let mut table = GapTable::new(Duration::from_micros(100));
        let build_range = |after, through| TimeRange {
            after: to_timestamp(after),
            through: to_timestamp(through),
        };
        let mut shard_gaps = ShardGaps::default();
        shard_gaps.unreported.insert(build_range(300, 310));
        shard_gaps.untraced.insert(build_range(400, 410));
        let (slot, session) = (Slot::default(), SessionId([1; 16]));
        table
            .add_gaps(vec![SessionGap { timestamp: to_timestamp(100), slot, session }], shard_gaps);
        for (session, time, expected_gap_time, is_unreported) in [
            (1, 99, 0, false),
            (2, 101, 0, false),
            (1, 102, 100, false),
            (1, 200, 100, false),
            (1, 201, 0, false),
            (2, 305, 0, true),
            (2, 311, 0, false),
            (2, 405, 405, false),
            (3, 510, 410, false),
            (3, 511, 0, false),
        ] {
            let mut request =
                RecordedRequest::from_record(build_record(session, 1, time, 0)).unwrap();
            table.mark_request(&mut request);
            let Continuity { last_gap_at, has_unreported_gap, .. } = request.continuity;
            assert_eq!(
                (last_gap_at, has_unreported_gap),
                (to_timestamp(expected_gap_time), is_unreported),
                "{time}"
            );
        }
    }

    #[test]
    fn only_requests_of_one_session_on_two_clocks_have_an_order_slack() {
        let mut intake = Intake::new(Duration::ZERO, Duration::from_millis(1));
        for (session, producer, time, error) in [
            (1, 1, 1000, 300),
            (2, 1, 1010, 300),
            (2, 1, 1020, 300),
            (3, 2, 1030, 50),
            (1, 2, 1100, 50),
            (1, 3, 1500, 50),
        ] {
            intake.add_record(build_record(session, producer, time, error));
            assert!(intake.release_requests(to_timestamp(time)).is_empty());
        }
        let requests = intake.release_requests(to_timestamp(9000));
        let slacks: Vec<_> =
            requests.iter().map(|request| request.continuity.order_slack.as_micros()).collect();
        assert_eq!(slacks, [250, 0, 0, 0, 0, 0]);
    }
}
