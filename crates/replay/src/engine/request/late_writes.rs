//! Gives later requests the writes that only the revision of a verdict has found.
//!
//! The revision executes the whole request again, with other random values. So the session keeps what the first
//! execution wrote, and gets only the further effects.

use std::cell::RefCell;

use shadowtee_diff::EffectSelection;
use tokio::time::timeout;

use super::session_rows::LoadedRows;
use super::{Outcome, RequestReplay};
use crate::ReplayError;
use crate::engine::pair::Execution;
use crate::engine::pool::AllowedHistory;
use crate::engine::search::View;
use crate::engine::shared_rows::Selection;
use crate::engine::timer_effects::Shape;
use crate::engine::{Engine, SessionMemory};
use crate::subject::Subject;

/// The shapes of the effects that followed a timer after the response, indexed by side.
pub(super) type LateShapes = [Vec<Shape>; 2];

/// What the first verdict of a request has left.
pub(super) struct Revision<'a> {
    /// It has continued since that verdict.
    pub session: &'a RefCell<SessionMemory>,
    /// Those whose writes `session` has.
    pub recorded_shapes: LateShapes,
}

impl Execution {
    pub(super) fn list_late_shapes(&self) -> LateShapes {
        let sides = self.timer_effects.each_ref();
        sides.map(|effects| effects.iter().filter(|it| it.is_late).map(|it| it.shape).collect())
    }
}

impl Revision<'_> {
    /// Selects the late effects of `execution` that `recorded_shapes` lacks.
    fn select_further_effects(&self, execution: &Execution) -> EffectSelection {
        EffectSelection::Indexes([0, 1].map(|side| {
            let mut shapes = self.recorded_shapes[side].clone();
            let effects = execution.timer_effects[side].iter().filter(|effect| {
                let index = shapes.iter().position(|&shape| shape == effect.shape);
                effect.is_late && index.map(|index| shapes.swap_remove(index)).is_none()
            });
            effects.map(|effect| effect.index).collect()
        }))
    }
}

impl Engine {
    /// Waits until the suspects that precede `subject` have recorded their late writes.
    pub(super) async fn wait_for_suspects(&self, subject: &Subject) {
        _ = timeout(self.get_writer_timeout(), self.suspects.wait_for_earlier(subject.get_start()))
            .await;
    }
}

impl RequestReplay<'_> {
    /// Like [`Self::record_writes`], for the effects of `outcome` that the first verdict of `revision` lacked.
    pub(super) fn record_late_writes(
        &self,
        revision: &Revision,
        outcome: &Outcome,
        has_passed: bool,
    ) {
        let Outcome { execution, .. } = outcome;
        let (session, effects) = (revision.session, revision.select_further_effects(execution));
        self.publish_late_keys(session, execution, &effects);
        self.share_unlogged_updates(&session.borrow(), (outcome, &effects), has_passed);
        self.record_unlogged_writes(session, outcome, &effects);
        self.record_own_values(&mut session.borrow_mut(), outcome, &effects);
        session.borrow_mut().add_revision(self.get_next_sequence_offset(execution));
        self.record_differences(session, outcome, &effects, has_passed);
    }

    /// Returns the first `execution`, or a repetition if its session has got late writes since.
    pub(super) async fn include_late_writes(
        &mut self,
        view: &View,
        mut execution: Execution,
    ) -> Result<Execution, ReplayError> {
        let (engine, subject) = (self.engine, self.subject);
        engine.wait_for_suspects(subject).await;
        if self.session.borrow().revision_count == self.rows.revision_count {
            return Ok(execution);
        }
        // Every further execution has the session's keys and unlogged rows.
        self.keys = engine.keys.create_view(&self.session.borrow().keys, subject.get_start());
        let other = self.execute_again(view, 0, AllowedHistory::Any).await?;
        let comparator = &engine.context.comparator;
        if comparator.measure_distance(&other.round) < comparator.measure_distance(&execution.round)
        {
            execution = other;
        }
        let rows = LoadedRows::select(engine, subject, &self.session.borrow(), Selection::Related);
        self.prefer_rows(view, execution, rows).await
    }
}
