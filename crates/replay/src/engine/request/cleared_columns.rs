//! Compares the sides with a boolean column set to `true` that masking has made `false`.
//!
//! Production's messages, cache writes and stubbed calls are not captured, so nothing else shows that they
//! depend on such a column.

use std::collections::BTreeSet;

use shadowtee_diff::{CallAnswer, Caveat, Effect};
use shadowtee_verdict::InconclusiveReason;

use super::{Outcome, RequestReplay};
use crate::ReplayError;
use crate::cleared_booleans::ClearedColumn;
use crate::engine::pool::AllowedHistory;
use crate::engine::search::View;

fn is_uncaptured(effect: &Effect) -> bool {
    effect.as_write().is_some()
        || effect.as_call().is_some_and(|call| call.answer == CallAnswer::StubbedWrite)
}

impl RequestReplay<'_> {
    /// Counts each cleared column as uncompared that `outcome` has read, and with which the sides differ.
    pub(super) async fn check_cleared_columns(&self, outcome: &Outcome) -> Result<(), ReplayError> {
        let (context, execution) = (&self.engine.context, &outcome.execution);
        let columns = (context.cleared_booleans.borrow_mut())
            .take_due_columns(self.subject.route, &execution.reads.tables);
        for column in columns {
            let known_fields = context.comparator.list_side_differences(&execution.round);
            let is_uncompared = match self.list_differences_with(&column, &outcome.view).await? {
                None => execution.round.control.effects.iter().any(is_uncaptured),
                Some(fields) if fields.is_subset(&known_fields) => false,
                // A difference by chance is not repeated.
                Some(fields) => (self.list_differences_with(&column, &outcome.view).await?)
                    .is_none_or(|repeated| !(&fields & &repeated).is_subset(&known_fields)),
            };
            if is_uncompared {
                context.count_cleared_booleans(vec![column.path]);
            }
        }
        Ok(())
    }

    /// Returns the fields in which the sides differ if `column` is true, or `None` if it cannot be set.
    async fn list_differences_with(
        &self,
        column: &ClearedColumn,
        view: &View,
    ) -> Result<Option<BTreeSet<String>>, ReplayError> {
        let view = View { early_view: None, ..view.clone() };
        let (engine, mut input) = (self.engine, self.build_input(&view, 0));
        for branch in &mut input.branches {
            branch.true_column = Some(column.table.clone());
        }
        let execute =
            engine.pool.execute_on_spare_pair(&engine.production, AllowedHistory::Any, input);
        let mut execution = Box::pin(execute).await?;
        self.remove_job_effects(&view, &mut execution).await?;
        let is_refused = execution.caveats.contains(&Caveat::Unequal(InconclusiveReason::State));
        Ok((!is_refused).then(|| engine.context.comparator.list_side_differences(&execution.round)))
    }
}
