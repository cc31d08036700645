//! The values that the sides wrote where production's rows have others.
//!
//! Such values can compare as equal, but one is no substitute for another: a ciphertext, a signed or compressed
//! value and a hash have content that only a later request shows.

use std::sync::Arc;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use shadowtee_capture::{ColumnSchema, ColumnValue, RowChange, RowOperation, TableSchema};

use super::fold::Row;
use super::key_order::list_reordered_rows;
use super::{is_numeric, list_common_columns};
use crate::pair::{MIN_DISTINCTIVE_LENGTH, Pair};
use crate::value::is_digits;

/// A shorter value has no room for content beside its random part, so the comparison of its write is complete.
const MIN_OPAQUE_LENGTH: usize = 8;

/// One of production's rows, with what the sides wrote to it instead.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnRow {
    /// Production's table.
    pub table: Arc<TableSchema>,
    /// Production's values. If the table has a key, only those of the key and of `columns` are present.
    pub values: Vec<ColumnValue>,
    /// The columns in which a side differs.
    pub columns: Vec<OwnColumn>,
}

/// One column of an [`OwnRow`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnColumn {
    /// An index into the columns of production's table.
    pub index: usize,
    /// Indexed by side. `None` if the side has not written the row, or lacks the column.
    pub values: [Option<ColumnValue>; 2],
    /// Whether it is a random key, or a copy of one. Other sessions' rows refer to production's.
    pub is_key: bool,
}

fn is_time(column: &ColumnSchema) -> bool {
    column.type_name.starts_with("time") || matches!(&*column.type_name, "date" | "interval")
}

fn is_written(row: &Row, index: usize) -> bool {
    row.operation == RowOperation::Insert || row.get_value(index) != row.get_old_value(index)
}

/// Replaces the second value of each pair in `keys` with the first, wherever `text` contains it.
fn replace_keys(text: &str, keys: &[(String, String)]) -> String {
    let keys = keys.iter().filter(|key| key.0 != key.1 && key.1.len() >= MIN_DISTINCTIVE_LENGTH);
    keys.fold(text.into(), |text, key| match text.contains(&key.1) {
        true => text.replace(&key.1, &key.0),
        false => text,
    })
}

/// What the sides wrote in one round, where production's rows have other values.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnRows {
    /// The rows with such values.
    pub rows: Vec<OwnRow>,
    /// The identifiers in those values, as production, the control and the candidate have them.
    pub mappings: Vec<[String; 3]>,
    /// The rows whose serial keys the sides drew in different orders, and those that refer to them. Their columns have
    /// unused keys, in each side's order.
    pub reordered_rows: Vec<OwnRow>,
}

impl OwnRow {
    pub(super) fn new(logged: &Row, columns: Vec<OwnColumn>) -> Option<Self> {
        columns.first()?;
        let has_key = logged.table.columns.iter().any(|column| column.is_key);
        let values = logged.table.columns.iter().zip(logged.new_values).enumerate();
        let values = values.map(|(index, (column, value))| {
            let is_own = columns.iter().any(|it| it.index == index);
            value.as_ref().filter(|_| is_own || column.is_key || !has_key).cloned()
        });
        let (table, values) = (Arc::new(logged.table.clone()), values.collect());
        Some(Self { table, values, columns })
    }
}

/// One row as production, the control and the candidate have written it.
pub(super) type RowTriple<'r> = (Row<'r>, Row<'r>, Option<Row<'r>>);

/// Compares the rows of one round with production's.
pub(crate) struct RowVersions<'a> {
    /// Between production and the control.
    pub(crate) production: Pair<'a>,
    /// Between the control and the candidate.
    pub(crate) sides: Pair<'a>,
    /// The generated keys, as production and the control have them.
    pub(crate) keys: &'a [(String, String)],
}

impl RowVersions<'_> {
    /// Returns the `logged` rows to which a side wrote other values. The findings of both pairs then have the
    /// deviations in those values.
    pub(crate) fn list_own_rows(
        &mut self,
        logged: &[&RowChange],
        [candidate, control]: [&[&RowChange]; 2],
    ) -> OwnRows {
        self.production.new_keys.extend(self.keys);
        let (pairs, _) = self.production.pair_rows(logged.iter().copied(), control.iter().copied());
        let (side_pairs, _) =
            self.sides.pair_rows(control.iter().copied(), candidate.iter().copied());
        self.production.findings.deviations.clear();
        self.sides.findings.deviations.clear();
        let candidates =
            HashMap::from_iter(side_pairs.iter().map(|it| (it.0.new_values.as_ptr(), &it.1)));
        let pairs = pairs.into_iter().filter(|(logged, control)| {
            !logged.new_values.is_empty() && is_same_row(&self.production, logged, control)
        });
        let triples = Vec::from_iter(pairs.map(|(logged, control)| {
            let candidate = candidates.get(&control.new_values.as_ptr()).map(|it| **it);
            (logged, control, candidate.filter(|it| is_same_row(&self.sides, &control, it)))
        }));
        let rows = triples.iter().filter_map(|(logged, control, candidate)| {
            let columns = list_common_columns(logged.table, control.table);
            let columns = columns.filter_map(|(_, left, right)| {
                self.find_own_column((logged, left), (control, right), candidate.as_ref())
            });
            OwnRow::new(logged, columns.collect())
        });
        let rows = rows.collect();
        OwnRows { rows, reordered_rows: list_reordered_rows(&triples), mappings: Vec::new() }
    }

    fn find_own_column(
        &mut self,
        (logged, index): (&Row, usize),
        (control, control_index): (&Row, usize),
        candidate: Option<&Row>,
    ) -> Option<OwnColumn> {
        let column = &logged.table.columns[index];
        let candidate = candidate.and_then(|row| {
            let is_same =
                |it: &ColumnSchema| it.name == column.name && it.type_name == column.type_name;
            Some((row, row.table.columns.iter().position(is_same)?))
        });
        // A null has no content, and a difference from it is no noise.
        let (expected, actual) = logged.get_value(index).zip(control.get_value(control_index))?;
        let other = candidate.map(|(row, index)| row.get_value(index));
        if is_time(column)
            || !is_written(control, control_index)
            || actual == expected && other.is_none_or(|other| other == Some(expected))
        {
            return None;
        }
        if column.is_key || self.production.check_key(expected, actual) == Some(true) {
            let values = [other.map(|it| it.map(String::from)), Some(Some(actual.into()))];
            let is_random =
                actual != expected && actual.len() >= MIN_OPAQUE_LENGTH && !is_digits(actual);
            return is_random.then_some(OwnColumn { index, values, is_key: true });
        }
        let scope = self.production.scope;
        let is_opaque = actual.len() >= MIN_OPAQUE_LENGTH && !is_numeric(column);
        // The service does not recognize the token of its own constant.
        let is_masked_constant = || {
            actual != expected
                && other.is_none_or(|other| other == Some(actual))
                && scope.masker().mask_text(actual) == expected
        };
        if !is_opaque && !is_masked_constant() || scope.compare_times(expected, actual).is_some() {
            return None;
        }
        let own = replace_keys(actual, self.keys);
        let other_own = other.map(|other| {
            Some(replace_keys(&replace_keys(other?, &self.sides.findings.new_keys), self.keys))
        });
        if own == expected && other_own.as_ref().is_none_or(|it| it.as_deref() == Some(expected)) {
            return None;
        }
        let count_deviations = |it: &Self| {
            it.production.findings.deviations.len() + it.sides.findings.deviations.len()
        };
        let deviation_count = count_deviations(self);
        self.production.findings.generated_fields.clear();
        scope.notes.take();
        self.production.compare_values(logged.table, column, (Some(expected), Some(actual)));
        if let Some(other) = other {
            self.sides.compare_values(control.table, column, (Some(actual), other));
        }
        let differs_only_in_times = count_deviations(self) == deviation_count
            && !self.production.findings.generated_fields.is_empty()
            && scope.notes.take().used_rules.is_empty()
            && !scope.masker().is_redacted(expected);
        let values = [other_own, Some(Some(own))];
        (!differs_only_in_times).then_some(OwnColumn { index, values, is_key: false })
    }
}

/// Two updates are paired also if they concern different rows.
fn is_same_row(pair: &Pair, reference: &Row, actual: &Row) -> bool {
    let mut columns = list_common_columns(reference.table, actual.table).filter(|it| it.0.is_key);
    reference.operation == RowOperation::Insert
        || columns.all(|(_, left, right)| {
            reference.get_value(left).zip(actual.get_value(right)).is_some_and(|(left, right)| {
                left == right
                    || pair.check_key(left, right) == Some(true)
                    || pair.is_mapped(left, right)
            })
        })
}
