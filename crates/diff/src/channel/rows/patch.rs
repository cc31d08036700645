//! What the candidate wrote differently from the control, in the terms of production's rows.

use std::sync::Arc;

use shadowtee_capture::{ColumnSchema, ColumnValue, RowChange, RowOperation, TableSchema};
use shadowtee_verdict::DifferenceKind;

use super::fold::Row;
use super::{list_added_values, list_common_columns};
use crate::pair::Pair;
use crate::profile::{Inputs, ReuseCheck};

/// One column of one row, in which the candidate's write differs from the control's.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RowPatch {
    /// The key columns, and then the column that differs.
    pub table: Arc<TableSchema>,
    /// The values of the key columns.
    pub key: Vec<ColumnValue>,
    /// What the control wrote, or `None` if it has no such column.
    pub control: Option<ColumnValue>,
    /// What the candidate wrote.
    pub candidate: ColumnValue,
    /// Whether production's row has that value too, so that the patch only outdates an earlier one.
    pub is_default: bool,
}

/// All that the candidate wrote differently in one execution.
#[derive(Debug, Default)]
pub struct RowPatches {
    /// The differences in the rows that both sides wrote.
    pub columns: Vec<RowPatch>,
    /// The rows that only the candidate inserted.
    pub inserts: Vec<RowChange>,
}

impl RowPatches {
    /// Whether production's rows have all of its values.
    pub fn is_default(&self) -> bool {
        self.inserts.is_empty() && self.columns.iter().all(|patch| patch.is_default)
    }
}

impl Pair<'_> {
    /// Returns a patch for each column in which `candidate` deviates from `control`, or that only
    /// the candidate has. Returns `None` if patches cannot express the difference, as for a missing
    /// row. `to_production` translates a key that the control generated.
    pub(crate) fn list_patches<'r>(
        &mut self,
        control: impl Iterator<Item = &'r RowChange>,
        candidate: impl Iterator<Item = &'r RowChange>,
        to_production: impl Fn(&str) -> String,
    ) -> Option<RowPatches> {
        let (pairs, unpaired) = self.pair_rows(control, candidate);
        // A rule decides what is a difference. The session must read its own write regardless.
        self.findings.deviations.clear();
        self.scope.notes.take();
        let new_keys = self.findings.new_keys.clone();
        let translate_value = |value: &str| {
            let keys = new_keys.iter().find(|keys| keys.1 == value);
            to_production(keys.map_or(value, |keys| &keys.0))
        };
        let inserts = unpaired.into_iter().map(|(kind, row)| {
            (kind == DifferenceKind::Extra && row.operation == RowOperation::Insert).then(|| {
                RowChange {
                    table: Arc::new(row.table.clone()),
                    operation: row.operation,
                    old_values: Vec::new(),
                    new_values: row
                        .new_values
                        .iter()
                        .map(|it| it.as_deref().map(translate_value))
                        .collect(),
                }
            })
        });
        let inserts = inserts.collect::<Option<_>>()?;
        let mut patches = Vec::new();
        for (control, candidate) in pairs {
            let added_values = list_added_values(&control, &candidate);
            let mut columns = Vec::from_iter(
                added_values.map(|(index, column, is_default)| (column, None, index, is_default)),
            );
            for (column, left, right) in list_common_columns(control.table, candidate.table) {
                let values = (control.get_value(left), candidate.get_value(right));
                self.compare_column(column, (&control, left), (&candidate, right));
                if !self.findings.deviations.is_empty() {
                    self.scope.remove_side_noise(
                        &mut self.findings,
                        Inputs::Equal,
                        None,
                        ReuseCheck::Full,
                    );
                }
                let is_different = !std::mem::take(&mut self.findings.deviations).is_empty()
                    | !self.scope.notes.take().used_rules.is_empty();
                let replaces_patch = values.0 == values.1
                    && candidate.operation == RowOperation::Update
                    && values.1 != candidate.get_old_value(right);
                if is_different || replaces_patch {
                    columns.push((column, Some(values.0.map(String::from)), right, !is_different));
                }
            }
            for (column, control_value, index, is_default) in columns {
                let value = candidate.get_value(index).map(translate_value);
                let Some((table, key)) = describe_row(&control, column, &to_production) else {
                    if is_default {
                        continue;
                    }
                    return None;
                };
                patches.push(RowPatch {
                    table,
                    key,
                    control: control_value,
                    candidate: value,
                    is_default,
                });
            }
        }
        Some(RowPatches { columns: patches, inserts })
    }
}

/// Returns the table and the key of a patch of `column`, or `None` if no update can address it.
fn describe_row(
    row: &Row,
    column: &ColumnSchema,
    to_production: impl Fn(&str) -> String,
) -> Option<(Arc<TableSchema>, Vec<ColumnValue>)> {
    let key_columns = row.table.columns.iter().enumerate().filter(|(_, column)| column.is_key);
    let key: Vec<_> =
        key_columns.clone().map(|(index, _)| row.get_value(index).map(&to_production)).collect();
    let columns = key_columns.map(|(_, column)| column).chain([column]).cloned().collect();
    let (schema, name) = (row.table.schema.clone(), row.table.name.clone());
    (!key.is_empty() && !column.is_key && row.operation != RowOperation::Delete).then(|| {
        (
            Arc::new(TableSchema {
                schema,
                name,
                columns,
                partition_name: None,
                has_unenforced_constraint: false,
            }),
            key,
        )
    })
}
