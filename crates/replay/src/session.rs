//! The state of one live session.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::time::{Duration, Instant};

use shadowtee_capture::{Capture, DropReason, GenerationId, Outcome, Timestamp};
use shadowtee_diff::{Caveats, SessionState};

use crate::attribution::{RouteKey, WriteHistory};
use crate::credentials::AssumedSignature;
use crate::gaps::Continuity;

/// Held by each session on a generation, which drains when the last one is dropped. The ID is
/// `None` for a service without a database.
pub(crate) type GenerationLease = Rc<Option<GenerationId>>;

/// How many requests after a raced write it can explain. Each of their differences needs a serial
/// replay of the whole session, which a long one cannot afford.
const MAX_RACED_REQUEST_COUNT: u8 = 16;

pub(crate) struct Session {
    pub generation: GenerationLease,
    /// The mappings of generated identifiers.
    pub comparison_state: RefCell<SessionState>,
    write_history: WriteHistory,
    /// If set, every further request of the session is dropped.
    pub drop_reason: Cell<Option<DropReason>>,
    /// Whether one of its requests was not saved or not replayed.
    pub has_gap: Cell<bool>,
    /// Whether two of its requests may have been replayed in the wrong order.
    has_uncertain_order: Cell<bool>,
    /// The snapshot has the writes of the requests up to this timestamp.
    snapshot_timestamp: Timestamp,
    /// Whether a side may have been given the wrong answer to a call without context.
    pub has_unequal_answers: Cell<bool>,
    /// Whether a side has waited for a part of a response body that is not recorded.
    pub has_missing_answer_body: Cell<bool>,
    /// Whether a re-signed token may have let a side execute a request that production refused.
    has_executed_refused_request: Cell<bool>,
    /// Whether a stall of shadowtee has changed what the candidate did.
    pub was_stalled: Cell<bool>,
    /// Whether its sides may have committed late transactions in different orders.
    pub has_unordered_commits: Cell<bool>,
    /// The route of the last request whose late commits it has not awaited, and when that was
    /// answered in production and in the replay.
    pub last_answer: Cell<Option<(RouteKey, Timestamp, Instant)>>,
    /// How many more of its requests a race in an earlier write can explain.
    raced_request_count: Cell<u8>,
    /// When its last request with an unsafe method was answered, in production and in the replay.
    pub last_write: Cell<Option<(Timestamp, Instant)>>,
    /// The time in which a task of an earlier request may have been complete on one side only.
    task_interval: Cell<Option<(Instant, Instant)>>,
    /// Whether it began before its generation's snapshot.
    predates_snapshot: bool,
}

impl Session {
    pub fn new(
        generation: GenerationLease,
        started_at: Timestamp,
        snapshot_timestamp: Timestamp,
    ) -> Self {
        Self {
            generation,
            comparison_state: RefCell::default(),
            write_history: WriteHistory::default(),
            drop_reason: Cell::new(None),
            has_gap: Cell::new(false),
            has_unequal_answers: Cell::new(false),
            has_missing_answer_body: Cell::new(false),
            was_stalled: Cell::new(false),
            has_unordered_commits: Cell::new(false),
            last_answer: Cell::new(None),
            raced_request_count: Cell::new(0),
            last_write: Cell::new(None),
            task_interval: Cell::new(None),
            has_executed_refused_request: Cell::new(false),
            has_uncertain_order: Cell::new(false),
            snapshot_timestamp,
            predates_snapshot: started_at < snapshot_timestamp,
        }
    }

    /// Returns whether `signature` can explain a difference in the request of `capture`. `outcome`
    /// is the control's, or the candidate's in a run without a control.
    pub fn check_assumed_signature(
        &self,
        signature: AssumedSignature,
        capture: &Capture,
        outcome: &Outcome,
    ) -> bool {
        let [expected_status, status] = [&capture.exchange.outcome, outcome]
            .map(|outcome| outcome.response().map(|response| response.status));
        match signature {
            AssumedSignature::Valid if status == expected_status => false,
            AssumedSignature::Valid => {
                self.has_executed_refused_request.set(true);
                true
            }
            // Production may have refused a valid token, with another message.
            AssumedSignature::Invalid => status.is_some_and(|status| (300..500).contains(&status)),
        }
    }

    /// Records the `interval` of a task whose request was answered at `answered_at`. Call it in the
    /// session's order.
    pub fn add_task_interval(&self, interval: Range<Instant>, answered_at: Instant) {
        let unfinished = self.task_interval.get().filter(|&(_, end)| end > answered_at);
        let (start, end) = unfinished.unwrap_or((interval.start, interval.end));
        self.task_interval.set(Some((start.min(interval.start), end.max(interval.end))));
    }

    /// Whether a request that was `in_flight` may have seen a task's result on one side only.
    pub fn overlaps_task(&self, in_flight: &Range<Instant>) -> bool {
        (self.task_interval.get())
            .is_some_and(|(start, end)| start < in_flight.end && in_flight.start < end)
    }

    /// Whether a task of an earlier request ended after `time`.
    pub fn has_task_after(&self, time: Instant) -> bool {
        self.task_interval.get().is_some_and(|(_, end)| time < end)
    }

    /// Records that a race has changed the result of a request with an unsafe method.
    pub fn record_raced_write(&self) {
        self.raced_request_count.set(MAX_RACED_REQUEST_COUNT);
    }

    /// Counts one request, and returns whether it closely follows a raced write.
    pub fn take_raced_write(&self) -> bool {
        self.raced_request_count.replace(self.raced_request_count.get().saturating_sub(1)) > 0
    }

    /// Takes account of the next request, which took `latency` in production, and returns its caveats.
    pub fn update_caveats(&self, continuity: Continuity, latency: Duration) -> Caveats {
        self.has_gap.update(|has_gap| has_gap || continuity.last_gap_at > self.snapshot_timestamp);
        self.has_uncertain_order
            .update(|is_uncertain| is_uncertain || latency < continuity.order_slack);
        Caveats {
            session_gap: self.has_gap.get() || continuity.has_unreported_gap,
            uncertain_order: self.has_uncertain_order.get(),
            assumed_signature: self.has_executed_refused_request.get(),
            stale_state: self.predates_snapshot,
            ..Caveats::default()
        }
    }
}

impl AsRef<WriteHistory> for Session {
    fn as_ref(&self) -> &WriteHistory {
        &self.write_history
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_raced_write_explains_only_the_next_requests() {
        let session = Session::new(Rc::new(None), Timestamp(20), Timestamp(10));
        assert!(!session.take_raced_write());
        session.record_raced_write();
        assert_eq!((0..100).filter(|_| session.take_raced_write()).count(), 16);
    }

    #[test]
    fn a_gap_after_the_snapshot_and_an_uncertain_order_last_for_the_session() {
        let session = Session::new(Rc::new(None), Timestamp(20), Timestamp(10));
        let (latency, none) = (Duration::from_micros(200), Continuity::default());
        for (continuity, expected) in [
            (
                Continuity { last_gap_at: Timestamp(10), order_slack: latency, ..none },
                [false, false],
            ),
            (Continuity { has_unreported_gap: true, ..none }, [true, false]),
            (Continuity { order_slack: latency * 2, ..none }, [false, true]),
            (Continuity { last_gap_at: Timestamp(11), ..none }, [true, true]),
            (none, [true, true]),
        ] {
            let caveats = session.update_caveats(continuity, latency);
            assert_eq!([caveats.session_gap, caveats.uncertain_order], expected, "{continuity:?}");
        }
    }
}
