//! The state of one live session.

use std::cell::{Cell, OnceCell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use foldhash::HashMap;
use shadowtee_capture::{CaptureId, DropReason, GenerationId, Timestamp};
use shadowtee_diff::SessionState;
use shadowtee_verdict::InconclusiveReason;

use crate::engine::{RequestResult, SessionMemory};
use crate::gaps::Continuity;

/// Held by each session on a generation, which drains when the last one is dropped. The ID is
/// `None` for a service without a database.
pub(crate) type GenerationLease = Rc<Option<GenerationId>>;

#[derive(Default)]
pub(crate) struct Session {
    pub generation: GenerationLease,
    /// When its oldest known request was made.
    pub started_at: Timestamp,
    /// The first causes of its differences.
    pub identifiers: Rc<RefCell<SessionState>>,
    /// What the engine keeps.
    pub memory: RefCell<SessionMemory>,
    /// The results of the requests that were executed before their turn.
    pub early_results: RefCell<HashMap<CaptureId, RequestResult>>,
    /// The session that continues it on a newer generation.
    pub successor: OnceCell<Rc<Self>>,
    /// A newer generation that it is not to move to.
    pub rejected_generation: Cell<Option<GenerationId>>,
    /// If set, every further request of the session is dropped.
    pub drop_reason: Cell<Option<DropReason>>,
    /// Whether one of its requests was not saved or not replayed.
    pub has_gap: Cell<bool>,
    /// Whether retention may have purged some of its requests in the run, until its next request has checked that.
    pub has_purged_requests: Cell<bool>,
    /// Whether its rows were released, so that its next request must restore them from the log.
    pub is_unloaded: Cell<bool>,
    /// Whether two of its requests may have been replayed in the wrong order.
    has_uncertain_order: Cell<bool>,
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
        Self { generation, started_at, snapshot_timestamp, predates_snapshot, ..Self::default() }
    }

    /// Records that its request at `time` has no verdict, so that a restoration finds that too.
    pub fn record_drop(&self, time: Timestamp) {
        self.has_gap.set(true);
        self.memory.borrow_mut().require_attachments(time);
    }

    /// Releases its rows. All of its requests must be settled.
    pub fn unload_rows(&self) {
        self.memory.borrow_mut().forget_rows();
        self.is_unloaded.set(true);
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
