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

/// A difference that a third of all executions have is absent from this many once in 650 times.
const UNCHANGED_EXECUTION_COUNT: usize = 16;

fn is_uncaptured(effect: &Effect) -> bool {
    effect.as_write().is_some()
        || effect.as_call().is_some_and(|call| call.answer == CallAnswer::StubbedWrite)
}

/// Returns whether the sides differ in a field only while a column is true, or `None` if that cannot be set.
///
/// `list_differences` executes the request with or without the column set. `known_fields` differ without it, and
/// get those that are found to.
async fn depends_on_column(
    known_fields: &mut BTreeSet<String>,
    list_differences: impl AsyncFn(bool) -> Result<Option<BTreeSet<String>>, ReplayError>,
) -> Result<Option<bool>, ReplayError> {
    let Some(fields) = list_differences(true).await? else { return Ok(None) };
    if fields.is_subset(known_fields) {
        return Ok(Some(false));
    }
    let Some(repeated_fields) = list_differences(true).await? else { return Ok(Some(true)) };
    let fields = &fields & &repeated_fields;
    // A race between a service's processes can also make two executions in a row differ.
    for _ in 0..UNCHANGED_EXECUTION_COUNT {
        if fields.is_subset(known_fields) {
            break;
        }
        known_fields.extend(list_differences(false).await?.unwrap_or_default());
    }
    Ok(Some(!fields.is_subset(known_fields)))
}

impl RequestReplay<'_> {
    /// Counts each cleared column as uncompared that `outcome` has read, and with which the sides differ.
    pub(super) async fn check_cleared_columns(&self, outcome: &Outcome) -> Result<(), ReplayError> {
        let (context, execution) = (&self.engine.context, &outcome.execution);
        let columns = (context.cleared_booleans.borrow_mut())
            .take_due_columns(self.subject.route, &execution.reads.tables);
        if columns.is_empty() {
            return Ok(());
        }
        let mut known_fields = context.comparator.list_side_differences(&execution.round);
        for column in columns {
            let list_differences = async |is_set: bool| {
                self.list_differences_with(is_set.then_some(&column), &outcome.view).await
            };
            let is_uncompared = depends_on_column(&mut known_fields, list_differences)
                .await?
                .unwrap_or_else(|| execution.round.control.effects.iter().any(is_uncaptured));
            if is_uncompared {
                context.count_cleared_booleans(vec![column.path]);
            }
        }
        Ok(())
    }

    /// Returns the fields in which the sides differ if any given `column` is true, or `None` if it cannot be set.
    async fn list_differences_with(
        &self,
        column: Option<&ClearedColumn>,
        view: &View,
    ) -> Result<Option<BTreeSet<String>>, ReplayError> {
        let view = View { early_view: None, ..view.clone() };
        let (engine, mut input) = (self.engine, self.build_input(&view, 0));
        for branch in &mut input.branches {
            branch.true_column = column.map(|it| it.table.clone());
        }
        let execute =
            engine.pool.execute_on_spare_pair(&engine.production, AllowedHistory::Any, input);
        let mut execution = Box::pin(execute).await?;
        self.remove_job_effects(&view, &mut execution).await?;
        let is_refused = execution.caveats.contains(&Caveat::Unequal(InconclusiveReason::State));
        Ok((!is_refused).then(|| engine.context.comparator.list_side_differences(&execution.round)))
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test]
    async fn a_field_depends_on_a_column_unless_it_also_differs_without_it() {
        for (field_with_column, expected) in [("order", false), ("price", true)] {
            let unchanged_count = Cell::new(0);
            let list_differences = async |is_set: bool| {
                unchanged_count.update(|count| count + usize::from(!is_set));
                let field = match is_set {
                    true => Some(field_with_column),
                    false => (unchanged_count.get() == 5).then_some("order"),
                };
                Ok(Some(field.into_iter().map(String::from).collect()))
            };
            let actual = depends_on_column(&mut BTreeSet::new(), list_differences).await.unwrap();
            assert_eq!(actual, Some(expected), "{field_with_column}");
        }
    }
}
