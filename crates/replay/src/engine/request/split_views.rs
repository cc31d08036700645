//! Keeps a split view from blaming a correct candidate. The view changes its state after a number of the control's
//! statements, which says nothing about a candidate that has merged, divided or reordered them.
//!
//! A candidate that has lost a guard against concurrent writers differs only on a split view too. It keeps the positions
//! of its statements, or the control's guard shows in a path that no whole state has.

use std::collections::BTreeSet;

use foldhash::HashSet;
use shadowtee_diff::OTHER_PATH_DISTANCE;

use super::{Outcome, RequestReplay};
use crate::ReplayError;
use crate::engine::search::View;

/// The differences that only the split of a view has caused.
pub(super) struct SplitArtifacts {
    pub fields: BTreeSet<String>,
    /// An execution on one of the two whole states, if the request writes rows. The candidate's are its later input.
    pub whole_outcome: Option<Outcome>,
}

/// Whether the control has not reacted to the commit within the view of `split`, as by refusing, omitting or retrying a
/// write that it makes in `whole`.
fn has_path_of(split: &Outcome, whole: &Outcome) -> bool {
    let [split_writes, whole_writes] = [split, whole].map(|it| {
        HashSet::from_iter(
            it.execution.round.control.list_rows().map(|row| (&row.table.name, row.operation)),
        )
    });
    split.distance / OTHER_PATH_DISTANCE == whole.distance / OTHER_PATH_DISTANCE
        && split_writes == whole_writes
        && split.execution.reads.statement_count <= whole.execution.reads.statement_count
}

impl RequestReplay<'_> {
    /// Returns the fields in which the sides of `best` differ, if that is on a split view, and on neither of its two states.
    pub(super) async fn find_split_artifacts(
        &self,
        best: &Outcome,
    ) -> Result<Option<SplitArtifacts>, ReplayError> {
        let Some((early_state, _)) = best.view.early_view else { return Ok(None) };
        let [candidate, control] = &best.execution.costs;
        if candidate.has_statement_positions_of(control) {
            return Ok(None);
        }
        let (comparator, round) = (&self.engine.context.comparator, &best.execution.round);
        let split_fields = BTreeSet::from_iter(comparator.list_regressions(round));
        let (mut fields, mut whole_outcome) = (split_fields.clone(), None);
        for state in [early_state, best.view.state] {
            if fields.is_empty() {
                return Ok(None);
            }
            let view = View { state, early_view: None, ..best.view.clone() };
            let execution = Box::pin(self.execute_attempt(&view, best)).await?;
            for field in comparator.list_regressions(&execution.round) {
                // One error can show in other fields on other rows.
                if !split_fields.contains(&field) {
                    return Ok(None);
                }
                fields.remove(&field);
            }
            let outcome = self.assess_execution(view, execution).1;
            if has_path_of(best, &outcome) {
                whole_outcome = Some(outcome);
            }
        }
        let Some(outcome) = whole_outcome.filter(|_| !fields.is_empty()) else { return Ok(None) };
        Ok(Some(SplitArtifacts {
            fields,
            whole_outcome: round.has_control_rows().then_some(outcome),
        }))
    }
}
