//! The state of one live session.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use shadowtee_capture::{Capture, DropReason, GenerationId, Outcome};
use shadowtee_diff::{Caveats, SessionState};

use crate::attribution::WriteHistory;
use crate::credentials::AssumedSignature;

/// Held by each session on a generation, which drains when the last one is dropped. The ID is
/// `None` for a service without a database.
pub(crate) type GenerationLease = Rc<Option<GenerationId>>;

pub(crate) struct Session {
    pub generation: GenerationLease,
    /// The mappings of generated identifiers.
    pub comparison_state: RefCell<SessionState>,
    write_history: WriteHistory,
    /// If set, every further request of the session is dropped.
    pub drop_reason: Cell<Option<DropReason>>,
    /// Whether one of its requests was not replayed.
    pub has_gap: Cell<bool>,
    /// Whether the sides have been given different recordings for calls without context.
    pub has_unequal_answers: Cell<bool>,
    /// Whether a re-signed token may have let a side execute a request that production refused.
    has_executed_refused_request: Cell<bool>,
    /// Whether it began before its generation's snapshot.
    predates_snapshot: bool,
}

impl Session {
    pub fn new(generation: GenerationLease, predates_snapshot: bool) -> Self {
        Self {
            generation,
            comparison_state: RefCell::default(),
            write_history: WriteHistory::default(),
            drop_reason: Cell::new(None),
            has_gap: Cell::new(false),
            has_unequal_answers: Cell::new(false),
            has_executed_refused_request: Cell::new(false),
            predates_snapshot,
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

    pub fn get_caveats(&self) -> Caveats {
        Caveats {
            session_gap: self.has_gap.get(),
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
