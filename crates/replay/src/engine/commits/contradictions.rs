//! Tells another writer's transaction from production's version of the control's, which agrees with it in every
//! deterministic column.

use std::collections::BTreeSet;

use foldhash::HashMap;
use shadowtee_capture::{ColumnValue, RowChange, RowOperation};
use shadowtee_masking::{Action, ColumnType};

use super::CommitSearch;
use crate::engine::patch::{TableId, has_key, identify_table};
use crate::engine::words::list_request_texts;
use crate::routes::hash_value;

/// A number with more digits before its point can be a time or a generated value.
const MAX_PLAIN_DIGIT_COUNT: usize = 9;
/// How many different values production must write to a column before that counts as derived.
const DERIVED_VALUE_COUNT: usize = 3;
/// A masked column has this many of the control's values remembered, which suffices for its constants.
const MAX_REPRODUCED_VALUE_COUNT: usize = 16;
/// A shorter value occurs in a request by chance.
const MIN_COPIED_BYTES: usize = 4;
/// This many rows of a transaction are searched for what its comparison with production's does not show.
const MAX_SEARCHED_ROW_COUNT: usize = 32;

/// What one route's writes have shown about each column.
#[derive(Default)]
pub(in crate::engine) struct UpdatedColumns(HashMap<(TableId, usize), ColumnHistory>);

/// A column is derived from an input that the sides lack, such as a masked value or a duration, if production writes
/// ever new values to it and the control none of them.
#[derive(Default)]
struct ColumnHistory {
    /// Hashes of the first values of the control's updates that were production's.
    reproduced_values: Vec<u64>,
    production_values: Vec<String>,
    /// Whether the control and production have inserted a value of the request there.
    is_copied: bool,
}

impl UpdatedColumns {
    fn get_history(&mut self, row: &RowChange, column: usize) -> &mut ColumnHistory {
        self.0.entry((identify_table(&row.table), column)).or_default()
    }
}

impl ColumnHistory {
    fn has_reproduced(&self, value: &ColumnValue) -> bool {
        self.reproduced_values.contains(&hash_value(value))
    }

    fn record_agreement(&mut self, value: &ColumnValue) {
        if self.reproduced_values.len() < MAX_REPRODUCED_VALUE_COUNT && !self.has_reproduced(value)
        {
            self.reproduced_values.push(hash_value(value));
        }
    }

    /// Records that production wrote `expected` and the control another value. Returns whether it is derived.
    fn record_difference(&mut self, expected: &str) -> bool {
        let values = &mut self.production_values;
        if values.len() < DERIVED_VALUE_COUNT && !values.iter().any(|it| it == expected) {
            values.push(expected.into());
        }
        self.reproduced_values.is_empty() && values.len() == DERIVED_VALUE_COUNT
    }
}

fn list_written_columns(update: &RowChange) -> impl Iterator<Item = usize> {
    let values = update.old_values.iter().zip(&update.new_values).enumerate();
    values.filter(|(_, (old, new))| old != new).map(|(column, _)| column)
}

fn is_plain_number(text: &str) -> bool {
    let integer_part = text.trim_start_matches('-').split('.').next().unwrap_or_default();
    integer_part.len() <= MAX_PLAIN_DIGIT_COUNT && text.parse::<f64>().is_ok_and(f64::is_finite)
}

fn is_word(text: &str) -> bool {
    text.chars().all(|it| it.is_alphabetic() || it == '_')
}

/// Lists the words of a sentence or of JSON, which no generated value is.
fn list_words(text: &str) -> BTreeSet<&str> {
    let terms = text.split(|it: char| it.is_whitespace() || "\",{}[]".contains(it));
    terms.map(|it| it.trim_end_matches(['.', ':'])).filter(|it| is_word(it)).collect()
}

/// Whether the update `logged` leaves the key that the control's update `row` does. `keys` are those of
/// [`super::Counterparts`].
fn has_same_key(logged: &RowChange, row: &RowChange, keys: &[(String, String)]) -> bool {
    let values = row.table.columns.iter().zip(logged.new_values.iter().zip(&row.new_values));
    logged.operation == RowOperation::Update
        && logged.table.name == row.table.name
        && logged.new_values.len() == row.new_values.len()
        && has_key(&row.table)
        && values.filter(|it| it.0.is_key).all(|(_, (left, right))| {
            let pair = left.as_ref().zip(right.as_ref());
            pair.is_some_and(|pair| {
                pair.0 == pair.1 || keys.iter().any(|it| (&it.0, &it.1) == pair)
            })
        })
}

impl CommitSearch<'_> {
    /// Whether the control's `rows` insert a value of the request that `logged_rows` lack, in a kept column to which
    /// production copies such values.
    pub(super) fn is_insert_contradicted(
        &self,
        rows: &[&RowChange],
        logged_rows: &[&RowChange],
    ) -> bool {
        let texts = std::cell::LazyCell::new(|| list_request_texts(&self.round.production));
        let is_sent = |value: &String| {
            value.len() >= MIN_COPIED_BYTES && texts.iter().any(|it| it.contains(value))
        };
        let (mut columns, mut is_contradicted) = (self.columns.borrow_mut(), false);
        let inserts = rows.iter().filter(|row| row.operation == RowOperation::Insert);
        for row in inserts.take(MAX_SEARCHED_ROW_COUNT) {
            let values = row.new_values.iter().enumerate();
            for (column, value) in values.filter(|it| it.1.as_ref().is_some_and(is_sent)) {
                // The control may change that value with another statement.
                let has_value = |it: &&RowChange| {
                    it.table.name == row.table.name && it.new_values.contains(value)
                };
                let history = columns.get_history(row, column);
                match logged_rows.iter().any(has_value) {
                    true => history.is_copied = true,
                    false => is_contradicted |= history.is_copied && self.is_kept(row, column),
                }
            }
        }
        is_contradicted
    }

    /// Whether an update in the control's `rows` sets a column in which `logged_rows` leave another value, and neither
    /// masking, noise nor a generated value explains that. `has_difference` is the result of their comparison.
    pub(super) fn are_updates_contradicted(
        &self,
        (rows, is_own): (&[&RowChange], bool),
        (logged_rows, has_difference): (&[&RowChange], bool),
        keys: &[(String, String)],
    ) -> bool {
        let (mut columns, mut is_contradicted) = (self.columns.borrow_mut(), false);
        let updates = rows.iter().filter(|row| row.operation == RowOperation::Update);
        for row in updates.take(if has_difference { usize::MAX } else { MAX_SEARCHED_ROW_COUNT }) {
            let is_same_row = |other: &&RowChange| has_same_key(other, row, keys);
            let Some(logged) = logged_rows.iter().copied().rfind(is_same_row) else { continue };
            for column in list_written_columns(row) {
                let (actual, expected) = (&row.new_values[column], &logged.new_values[column]);
                let history = columns.get_history(row, column);
                // The comparison of rows tolerates any time, because their policy may tokenize it.
                let is_other_time = || {
                    let times = expected.as_deref().zip(actual.as_deref());
                    times.is_some_and(|it| self.comparator.is_other_time(self.round, it.0, it.1))
                        && self.is_kept(row, column)
                };
                if actual == expected
                    || !(has_difference && self.is_unexplained(logged, column, actual, keys)
                        || is_other_time())
                {
                    history.record_agreement(actual);
                    continue;
                }
                // The control may reach production's value with another statement.
                let mut own_rows = self.round.control.list_rows().filter(is_same_row);
                is_contradicted |= !own_rows.any(|it| it.new_values[column] == *expected)
                    && self.is_value_deterministic([row, logged], column, history, is_own);
            }
        }
        is_contradicted
    }

    /// Whether production's request would have written the control's value of `column` in the update `row`, where
    /// `logged` has another. A job's values depend on the work that it found, unless they are words.
    fn is_value_deterministic(
        &self,
        [row, logged]: [&RowChange; 2],
        column: usize,
        history: &mut ColumnHistory,
        is_own: bool,
    ) -> bool {
        let (actual, expected) = (&row.new_values[column], &logged.new_values[column]);
        if !self.is_kept(row, column) {
            // A duration equals the control's now and then.
            return is_own
                && history.has_reproduced(actual)
                && !actual.as_deref().is_some_and(is_plain_number);
        }
        // A counter that started at another value shows a wrong state, which the search corrects.
        let is_comparable = is_own && row.old_values[column] == logged.old_values[column];
        let Some((actual, expected)) = actual.as_deref().zip(expected.as_deref()) else {
            return is_comparable;
        };
        let has_candidate_written = || {
            let rows =
                self.round.candidate.list_rows().filter(|it| it.table.name == row.table.name);
            // The sides' times differ slightly in a round whose clock runs.
            let is_other_time =
                |left, right| self.comparator.is_other_time(self.round, left, right);
            let mut values = rows.flat_map(|it| &it.new_values).filter_map(|it| it.as_deref());
            values
                .any(|it| it == actual || is_other_time(expected, it) && !is_other_time(actual, it))
        };
        match () {
            () if is_word(actual) && is_word(expected) => true,
            () if !is_comparable => false,
            () if is_plain_number(actual) && is_plain_number(expected) => {
                !history.record_difference(expected)
            }
            // It may be noise that is not known yet.
            () if !has_candidate_written() => false,
            () if list_words(actual) != list_words(expected) => {
                !history.record_difference(expected)
            }
            // It may follow from the exact time, or from the host's time zone.
            () => !history.reproduced_values.is_empty(),
        }
    }

    fn is_kept(&self, RowChange { table, .. }: &RowChange, column: usize) -> bool {
        let (name, any_type) = (&table.columns[column].name, ColumnType::Other(String::new()));
        self.masker.create_column_masker(&table.schema, &table.name, name, any_type).action()
            == Action::Keep
    }

    /// Whether `value` in `column` is a difference from production's row `logged`.
    fn is_unexplained(
        &self,
        logged: &RowChange,
        column: usize,
        value: &ColumnValue,
        keys: &[(String, String)],
    ) -> bool {
        let mut row = logged.clone();
        row.new_values[column].clone_from(value);
        let [logged_rows, rows] = [logged, &row].map(std::iter::once);
        let agreement =
            self.comparator.compare_with_logged_rows(self.round, logged_rows, rows, keys);
        agreement.is_none_or(|it| !it.differing_fields.is_empty())
    }
}
