//! The state of one live session.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::{Duration, Instant};

use shadowtee_capture::{DropReason, GenerationId, Timestamp};
use shadowtee_diff::SessionState;
use shadowtee_verdict::InconclusiveReason;

use crate::gaps::Continuity;
use crate::partition::RunnerId;
use crate::patches::Patches;
use crate::routes::RouteKey;

/// Held by each session on a generation, which drains when the last one is dropped. The ID is
/// `None` for a service without a database.
pub(crate) type GenerationLease = Rc<Option<GenerationId>>;

#[derive(Default)]
pub(crate) struct Session {
    pub generation: GenerationLease,
    /// The identifiers that the concurrent replay generated, and the first causes of differences.
    pub identifiers: Rc<RefCell<SessionState>>,
    pub patches: RefCell<Patches>,
    /// Whether production's rows and `patches` may lack something that the candidate wrote.
    pub has_unpatched_rows: Cell<bool>,
    /// Whether that is so because no lane has executed a write.
    pub has_write_without_lane: Cell<bool>,
    /// Whether such a write was over budget.
    pub has_skipped_write: Cell<bool>,
    /// The same for a row that is a mismatch already, so that the gate has failed.
    pub has_rejected_rows: Cell<bool>,
    /// Whether no lane has reproduced one of its requests to a route whose writes need patches.
    pub has_unreproduced_write: Cell<bool>,
    /// If set, every further request of the session is dropped.
    pub drop_reason: Cell<Option<DropReason>>,
    /// Whether one of its requests was not saved or not replayed.
    pub has_gap: Cell<bool>,
    /// Whether a side gave one of its requests no response in the concurrent replay.
    pub has_unanswered_request: Cell<bool>,
    /// Whether two of its requests may have been replayed in the wrong order.
    has_uncertain_order: Cell<bool>,
    /// Its last request that left work running after its response.
    pub last_late_work_at: Cell<Timestamp>,
    /// When that work is expected to have ended in the concurrent replay.
    pub late_work_ends_at: Cell<Option<Instant>>,
    /// When a side last made a call there for one of its closed requests.
    pub last_call_at: Cell<Option<Instant>>,
    /// When production answered its last request that may have written.
    pub last_write_at: Cell<Timestamp>,
    /// When production answered its last executed request, and that request's route.
    pub last_answer: Cell<(Timestamp, RouteKey)>,
    /// The runner that last replayed it.
    pub replayer: Cell<Option<RunnerId>>,
    /// The snapshot has the writes of the requests up to this timestamp.
    snapshot_timestamp: Timestamp,
    /// Whether it began before its generation's snapshot.
    predates_snapshot: bool,
}

impl Session {
    pub fn new(
        generation: GenerationLease,
        started_at: Timestamp,
        snapshot_timestamp: Timestamp,
    ) -> Self {
        let predates_snapshot = started_at < snapshot_timestamp;
        Self { generation, snapshot_timestamp, predates_snapshot, ..Self::default() }
    }

    /// Takes account of the next request, which took `latency` in production. Returns why the
    /// session's earlier requests may not rebuild its state.
    pub fn check_continuity(
        &self,
        continuity: Continuity,
        latency: Duration,
    ) -> Option<InconclusiveReason> {
        self.has_gap.update(|has_gap| has_gap || continuity.last_gap_at > self.snapshot_timestamp);
        self.has_uncertain_order
            .update(|is_uncertain| is_uncertain || latency < continuity.order_slack);
        let reasons = [
            (self.has_gap.get() || continuity.has_unreported_gap, InconclusiveReason::SessionGap),
            (self.has_uncertain_order.get(), InconclusiveReason::UncertainOrder),
            (self.predates_snapshot, InconclusiveReason::StaleState),
        ];
        reasons.into_iter().find_map(|(applies, reason)| applies.then_some(reason))
    }
}

#[cfg(test)]
mod tests {
    use InconclusiveReason::{SessionGap, UncertainOrder};

    use super::*;

    #[test]
    fn a_gap_after_the_snapshot_and_an_uncertain_order_last_for_the_session() {
        let session = Session::new(Rc::new(None), Timestamp(20), Timestamp(10));
        let (latency, none) = (Duration::from_micros(200), Continuity::default());
        for (continuity, expected) in [
            (Continuity { last_gap_at: Timestamp(10), order_slack: latency, ..none }, None),
            (Continuity { has_unreported_gap: true, ..none }, Some(SessionGap)),
            (Continuity { order_slack: latency * 2, ..none }, Some(UncertainOrder)),
            (none, Some(UncertainOrder)),
            (Continuity { last_gap_at: Timestamp(11), ..none }, Some(SessionGap)),
            (none, Some(SessionGap)),
        ] {
            assert_eq!(session.check_continuity(continuity, latency), expected, "{continuity:?}");
        }
    }
}
