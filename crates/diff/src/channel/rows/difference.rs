//! How the candidate's rows differ from the control's, in the terms of production's rows.

use std::sync::Arc;

use foldhash::HashSet;
use serde::{Deserialize, Serialize};
use shadowtee_capture::{ColumnSchema, RowChange, RowOperation};
use shadowtee_verdict::DifferenceKind;

use super::extra_keys::ExtraKeys;
use super::fold::Row;
use super::{is_identifying_column, is_numeric, list_added_values, list_common_columns};
use crate::pair::Pair;
use crate::profile::{Inputs, ReuseCheck};

/// One row that production's database does not have as the candidate left it. Each change is the net
/// change of one execution, with production's keys where the sides generated their own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RowDifference {
    /// Only the control made this change.
    Missing(RowChange),
    /// Only the candidate made this change.
    Extra(RowChange),
    /// Both sides wrote the row. If they deleted it or truncated its table, that ends its earlier differences. If
    /// they changed its key, those move to the new one.
    Columns {
        /// The control's change.
        control: RowChange,
        /// The candidate's change.
        candidate: RowChange,
        /// The written columns that differ, or that differed before. Each has its index in the
        /// control's table, if that has the column, and its index in the candidate's.
        indexes: Vec<(Option<usize>, usize)>,
    },
}

/// Returns the first value of the pair in `keys` whose second value is `value`, or else `value`.
fn find_counterpart<'a>(keys: &'a [(String, String)], value: &'a str) -> &'a str {
    keys.iter().find(|pair| pair.1 == value).map_or(value, |pair| &pair.0)
}

/// Returns `row` with the result of `translate` for each value.
fn translate_row(row: &Row, translate: impl Fn(&ColumnSchema, &str) -> String) -> RowChange {
    let [old_values, new_values] = [row.old_values, row.new_values].map(|values| {
        let values = row.table.columns.iter().zip(values);
        values.map(|(column, value)| Some(translate(column, value.as_deref()?))).collect()
    });
    RowChange {
        table: Arc::new(row.table.clone()),
        operation: row.operation,
        old_values,
        new_values,
    }
}

/// Whether the equal writes `control` and `candidate` end, move or confirm differences that the row had before.
fn affects_differences(control: &Row, candidate: &Row) -> bool {
    match candidate.operation {
        RowOperation::Delete | RowOperation::Truncate => true,
        // Its added columns are then known to be unchanged.
        RowOperation::Update if control.table.columns.len() < candidate.table.columns.len() => true,
        RowOperation::Update if control.old_values != candidate.old_values => {
            let mut columns = candidate.table.columns.iter().enumerate();
            columns.any(|(index, column)| {
                is_identifying_column(candidate.table, column)
                    && candidate.get_old_value(index) != candidate.get_value(index)
            })
        }
        _ => false,
    }
}

impl Pair<'_> {
    /// `production_keys` are the generated keys as production and the control have them.
    pub(crate) fn list_row_differences<'r>(
        &mut self,
        control: impl Iterator<Item = &'r RowChange>,
        candidate: impl Iterator<Item = &'r RowChange>,
        production_keys: &[(String, String)],
    ) -> Vec<RowDifference> {
        let (pairs, mut unpaired) = self.pair_rows(control, candidate);
        let deviations = self.findings.deviations.iter();
        let random_fields = HashSet::from_iter(
            deviations.filter(|found| self.scope.is_chance(found)).map(|found| &found.field),
        );
        unpaired.retain(|(_, row)| {
            random_fields.is_empty() || !random_fields.contains(&row.format_field())
        });
        let side_keys = self.findings.new_keys.clone();
        let extra_rows = unpaired.iter().filter(|it| it.0 == DifferenceKind::Extra);
        let extra_keys = ExtraKeys::new(&pairs, extra_rows.map(|it| it.1));
        let translate_control = |row: &Row| {
            translate_row(row, |_, value| find_counterpart(production_keys, value).into())
        };
        let translate_candidate = |row: &Row| {
            translate_row(row, |column, value| {
                match extra_keys.find_key(row.table, column, value) {
                    Some(key) => key.into(),
                    None => find_counterpart(production_keys, find_counterpart(&side_keys, value))
                        .into(),
                }
            })
        };
        let mut differences = Vec::from_iter(unpaired.iter().map(|(kind, row)| match kind {
            DifferenceKind::Missing => RowDifference::Missing(translate_control(row)),
            _ => RowDifference::Extra(translate_candidate(row)),
        }));
        for (control, candidate) in pairs {
            let is_deleted = candidate.operation == RowOperation::Delete;
            let indexes = if is_deleted {
                Vec::new()
            } else {
                self.list_differing_columns(&control, &candidate)
            };
            if !indexes.is_empty() || affects_differences(&control, &candidate) {
                differences.push(RowDifference::Columns {
                    control: translate_control(&control),
                    candidate: translate_candidate(&candidate),
                    indexes,
                });
            }
        }
        differences
    }

    fn list_differing_columns(
        &mut self,
        control: &Row,
        candidate: &Row,
    ) -> Vec<(Option<usize>, usize)> {
        let added_values = list_added_values(control, candidate);
        let mut indexes = Vec::from_iter(
            added_values.filter(|(.., is_default)| !is_default).map(|(index, ..)| (None, index)),
        );
        for (column, left, right) in list_common_columns(control.table, candidate.table) {
            self.findings.deviations.clear();
            self.scope.notes.take();
            self.compare_column(column, (control, left), (candidate, right));
            let findings = &mut self.findings;
            self.scope.remove_side_noise(findings, Inputs::Equal, None, ReuseCheck::Skipped);
            // A rule decides what is reported. The session must read its own write regardless.
            let is_different = !findings.deviations.iter().all(|found| self.scope.is_chance(found))
                || !self.scope.notes.take().used_rules.is_empty();
            let old_values = (control.get_old_value(left), candidate.get_old_value(right));
            let is_written = old_values != (control.get_value(left), candidate.get_value(right));
            // Two random values end no earlier difference, and each side keeps its own as an `OwnRow`.
            let is_noise =
                control.get_value(left) != candidate.get_value(right) && !is_numeric(column);
            if is_different || (is_written && old_values.0 != old_values.1 && !is_noise) {
                indexes.push((Some(left), right));
            }
        }
        indexes
    }
}
