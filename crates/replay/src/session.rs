//! The state of one live session.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use shadowtee_capture::{DropReason, GenerationId};
use shadowtee_diff::{Caveats, SessionState};

use crate::attribution::WriteHistory;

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
            predates_snapshot,
        }
    }

    pub fn get_caveats(&self) -> Caveats {
        Caveats {
            session_gap: self.has_gap.get(),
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
