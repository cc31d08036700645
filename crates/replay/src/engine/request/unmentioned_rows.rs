//! Checks a match against the shared rows that no message mentions.
//!
//! A sum, a range or a join reads such rows, and a fallback for `NULL` hides their absence. A sample of each route's
//! matches is repeated with altered values in them. If that changes the result, all of its requests get those rows.

use shadowtee_capture::{ColumnSchema, ColumnValue};
use shadowtee_state::{Assignment, PatchOperation};
use shadowtee_verdict::Side;

use super::session_rows::LoadedRows;
use super::unknown_rows::list_substitutes;
use super::{Outcome, RequestReplay};
use crate::ReplayError;
use crate::engine::pair::Execution;
use crate::engine::pool::AllowedHistory;
use crate::engine::shared_rows::Selection;

/// Returns another value for `column` than `value`. Where it can, it keeps unique values unique.
pub(super) fn alter_value(column: &ColumnSchema, value: &ColumnValue) -> Option<String> {
    let substitutes = list_substitutes(column)?;
    let text = value.as_deref().unwrap_or_default();
    let is_text = column.type_name == "text" || column.type_name.starts_with("character");
    Some(match (text.parse::<i64>(), text.chars().next()) {
        (Ok(number), _) => (number ^ 1).to_string(),
        (_, Some(first)) if is_text => {
            format!("{}{}", if first == 'x' { 'y' } else { 'x' }, &text[first.len_utf8()..])
        }
        _ => substitutes[usize::from(text.starts_with(substitutes[0]))].into(),
    })
}

/// Returns an update that alters what `operation` writes, except keys and references.
fn alter_operation(operation: PatchOperation) -> Option<PatchOperation> {
    let (table, old_values, assignments) = match operation {
        PatchOperation::Update { table, old_values, assignments } => {
            (table, old_values, assignments)
        }
        PatchOperation::Upsert { table, values } => {
            let assignments = values.iter().cloned().map(Assignment::Value).enumerate().collect();
            (table, values, assignments)
        }
        PatchOperation::Delete { .. } => return None,
    };
    let assignments = Vec::from_iter(assignments.into_iter().filter_map(|(index, assignment)| {
        let column = Some(&table.columns[index]).filter(|it| !it.is_key && !it.is_foreign_key)?;
        Some(match assignment {
            Assignment::Value(value) | Assignment::Replace { value, .. } => {
                (index, Assignment::Value(Some(alter_value(column, &value)?)))
            }
            Assignment::Increment(_) => (index, Assignment::Increment("1".into())),
        })
    }));
    (!assignments.is_empty()).then_some(PatchOperation::Update { table, old_values, assignments })
}

impl RequestReplay<'_> {
    /// Returns an execution of the match `best` on the newest shared rows if that has a regression.
    pub(super) async fn check_unmentioned_rows(
        &mut self,
        best: &Outcome,
    ) -> Result<Option<Execution>, ReplayError> {
        let (engine, view, tables) = (self.engine, &best.view, best.execution.list_read_tables());
        let is_known = self.use_dependence(|it| it.has_wrong_row || it.reads_unmentioned_rows);
        if !tables.iter().any(|&table| engine.shared_rows.borrow().is_large_table(table))
            || !is_known && !self.use_route(|route| route.row_checks.try_acquire())
        {
            return Ok(None);
        }
        // It counts as useless until it ends, so that concurrent requests back off too.
        self.use_route(|route| route.row_checks.record_attempt(false));
        let Some(rows) = self.select_further_rows(best, Selection::Recent) else { return Ok(None) };
        let original = std::mem::replace(&mut self.rows, rows);
        let other = self.execute_again(view, 0, AllowedHistory::Any).await?;
        let (expected, (rating, other)) =
            (self.rate_outcome(best), self.rate_execution(view, other));
        let is_valid = !other.has_refused_patch && rating.control.0 <= expected.control.0;
        let is_worse = rating.candidate_difference_count > expected.candidate_difference_count;
        if is_valid
            && !is_worse
            && !is_known
            && self.depends_on_further_rows(best, &original).await?
        {
            self.use_dependence(|it| it.reads_unmentioned_rows = true);
        }
        let rows = std::mem::replace(&mut self.rows, original);
        if !is_valid || !is_worse {
            return Ok(None);
        }
        // The spare pair may have the difference on the loaded rows too.
        let plain = self.execute_again(view, 0, AllowedHistory::Any).await?;
        if engine.context.comparator.count_regressions(&plain.round)
            >= rating.candidate_difference_count
        {
            return Ok(None);
        }
        self.use_route(|route| route.row_checks.record_attempt(true));
        self.use_dependence(|it| it.reads_unmentioned_rows = true);
        self.record_changed_fields([&best.execution, &other]);
        self.rows = rows;
        Ok(Some(other))
    }

    /// Whether the candidate has a further difference than in `best` once the loaded rows that `original` lacks are altered.
    async fn depends_on_further_rows(
        &self,
        Outcome { view, execution, .. }: &Outcome,
        original: &LoadedRows,
    ) -> Result<bool, ReplayError> {
        let (engine, side) = (self.engine, Side::Candidate as usize);
        let mut further = self.rows.patches[side].clone();
        original.patches[side].list_row_ids().into_iter().for_each(|id| further.remove_row(id));
        let operations = further.list_operations(&Default::default(), self.get_position(view));
        let mut input = self.build_input(view, 0);
        input.branches[side].patch.extend(operations.into_iter().filter_map(alter_operation));
        let execute =
            engine.pool.execute_on_spare_pair(&engine.production, AllowedHistory::Any, input);
        let mut altered = Box::pin(execute).await?;
        self.remove_job_effects(view, &mut altered).await?;
        let [old, new] = [execution, &altered]
            .map(|it| engine.context.comparator.list_side_differences(&it.round));
        // If a constraint refuses the altered values, nothing shows that the rows do not matter.
        Ok(altered.has_refused_patch || !new.is_subset(&old))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_altered_value_differs_and_fits_its_column() {
        for (type_name, value, expected) in [
            ("integer", Some("2147483647"), "2147483646"),
            ("integer", None, "1"),
            ("numeric", Some("1.50"), "2"),
            ("boolean", Some("true"), "f"),
            ("character varying", Some("écu"), "xcu"),
            ("text", Some("xy"), "yy"),
        ] {
            let column = ColumnSchema { type_name: type_name.into(), ..ColumnSchema::default() };
            assert_eq!(alter_value(&column, &value.map(String::from)).unwrap(), expected);
        }
    }
}
