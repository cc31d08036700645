//! Finds the control's transactions among production's. It does no I/O.

use std::cell::RefCell;
use std::ops::Range;

use foldhash::{HashMap, HashSet};
use shadowtee_capture::{ColumnValue, RowChange, RowOperation};
use shadowtee_diff::{Comparator, Round, RowAgreement};
use shadowtee_masking::{Action, ColumnType, Masker};
use shadowtee_state::{ChangeHistory, GeneratedKey, State};

use super::patch::{TableId, has_key, identify_table};
use super::search::CommitMatch;

/// How many of production's transactions are compared with one of the control's: this many of those that
/// share the most values with it, and as many of the next ones on its table.
const MAX_COUNTERPART_COUNT: usize = 8;
/// A number with more digits before its point can be a time or a generated value.
const MAX_PLAIN_DIGIT_COUNT: usize = 9;
/// How many different values production must write to a column before that counts as derived.
const DERIVED_VALUE_COUNT: usize = 3;

/// What one route's updates of kept columns have shown. A column is derived from an input that the sides lack,
/// such as a masked value or a duration, if production writes ever new numbers to it and the control none of them.
#[derive(Default)]
pub(super) struct UpdatedColumns(HashMap<(TableId, usize), ColumnHistory>);

#[derive(Default)]
struct ColumnHistory {
    is_reproduced: bool,
    production_values: Vec<ColumnValue>,
}

impl UpdatedColumns {
    fn record_reproduced_update(&mut self, row: &RowChange) {
        let table = identify_table(&row.table);
        for column in list_written_columns(row) {
            self.0.entry((table, column)).or_default().is_reproduced = true;
        }
    }
}

fn list_written_columns(update: &RowChange) -> impl Iterator<Item = usize> {
    let values = update.old_values.iter().zip(&update.new_values).enumerate();
    values.filter(|(_, (old, new))| old != new).map(|(column, _)| column)
}

impl ColumnHistory {
    /// Records that production wrote `expected` and the control another number. Returns whether it is derived.
    fn record_difference(&mut self, expected: &ColumnValue) -> bool {
        let values = &mut self.production_values;
        if values.len() < DERIVED_VALUE_COUNT && !values.contains(expected) {
            values.push(expected.clone());
        }
        !self.is_reproduced && values.len() == DERIVED_VALUE_COUNT
    }
}

fn is_plain_number(text: &str) -> bool {
    let integer_part = text.trim_start_matches('-').split('.').next().unwrap_or_default();
    integer_part.len() <= MAX_PLAIN_DIGIT_COUNT && text.parse::<f64>().is_ok_and(f64::is_finite)
}

fn is_word(text: &str) -> bool {
    text.chars().all(|it| it.is_alphabetic() || it == '_')
}

/// Production's counterparts of what the control committed.
#[derive(Clone, Debug, Default)]
pub(super) struct Counterparts {
    /// Those of the request's own transactions.
    pub own: CommitMatch,
    /// The index in the control's effects and in the history of every pair of transactions.
    pub pairs: Vec<(usize, State)>,
    /// The generated keys, as production and the control have them.
    pub keys: Vec<(String, String)>,
}

/// Where the counterparts of one round can be.
pub(super) struct CommitSearch<'a> {
    pub comparator: &'a Comparator,
    pub masker: &'a Masker,
    pub columns: RefCell<&'a mut UpdatedColumns>,
    pub history: &'a ChangeHistory,
    pub round: &'a Round,
    /// The transactions that the round's state lacks, until the end of the request's call window.
    pub indexes: Range<State>,
    /// Those that are probably the request's.
    pub likely_indexes: &'a [State],
    /// The keys that differ between production's rows and the control's already.
    pub own_keys: Vec<(String, String)>,
}

impl CommitSearch<'_> {
    /// The control's effects whose indexes `is_own` rejects may be a background job's. Production's job may
    /// have found other work, so those transactions need no counterpart.
    pub fn find_counterparts(&self, is_own: impl Fn(usize) -> bool) -> Counterparts {
        let mut found = Counterparts { keys: self.own_keys.clone(), ..Counterparts::default() };
        for (effect_index, effect) in self.round.control.effects.iter().enumerate() {
            let is_visible = |row: &&RowChange| {
                self.history.is_logged(&row.table)
                    && (row.operation != RowOperation::Update || row.old_values != row.new_values)
            };
            let rows = Vec::from_iter(effect.as_rows().iter().filter(is_visible));
            if rows.is_empty() {
                continue;
            }
            let is_own = is_own(effect_index);
            // It cannot be compared, and a state on which the service skips it must not rank higher.
            if rows.iter().any(|row| row.operation == RowOperation::Omitted)
                && let Some(index) =
                    self.history.list_transactions_on(&rows[0].table, self.indexes.clone()).next()
            {
                found.own.indexes.extend(is_own.then_some(index));
                continue;
            }
            let Some((index, agreement)) = self.find_counterpart(&rows, &found) else {
                found.own.has_unmatched_write |= is_own;
                continue;
            };
            found.pairs.push((effect_index, index));
            found.keys.extend(agreement.keys);
            // That is another writer's transaction, and production's request has seen it.
            for row in rows.iter().filter(|row| row.operation == RowOperation::Update) {
                if agreement.difference_count == 0 {
                    self.columns.borrow_mut().record_reproduced_update(row);
                } else {
                    found.own.has_unmatched_write |=
                        self.is_contradicted(row, index, &found.keys, is_own);
                }
            }
            if is_own {
                found.own.indexes.push(index);
                found.own.difference_count += agreement.difference_count;
            }
        }
        found.own.indexes.sort_unstable();
        found
    }

    /// Whether the control's update `row` sets a column in which the transaction at `index` leaves another value, and
    /// neither masking, noise nor a generated value explains that. A job's numbers depend on the work that it found.
    fn is_contradicted(
        &self,
        row: &RowChange,
        index: State,
        keys: &[(String, String)],
        is_own: bool,
    ) -> bool {
        let is_same_row = |other: &&RowChange| {
            other.operation == RowOperation::Update && has_same_key(other, row, keys)
        };
        let changes = self.history.get_transaction(index).into_iter().flat_map(|it| &it.changes);
        let Some(logged) = changes.map(|it| &it.row).rfind(is_same_row) else { return false };
        let (table, mut columns) = (&row.table, self.columns.borrow_mut());
        let is_contradicted = |&column: &usize| {
            let (actual, expected) = (&row.new_values[column], &logged.new_values[column]);
            let history = columns.0.entry((identify_table(table), column)).or_default();
            history.is_reproduced |= actual == expected;
            // The control may reach production's value with another statement.
            let mut own_rows = self.round.control.list_rows().filter(is_same_row);
            if actual == expected || own_rows.any(|it| it.new_values[column] == *expected) {
                return false;
            }
            let has_values = |test: fn(&str) -> bool| {
                [actual, expected].iter().all(|value| value.as_deref().is_some_and(test))
            };
            // A counter that started at another value shows a wrong state, which the search corrects.
            let is_comparable = is_own && row.old_values[column] == logged.old_values[column];
            let is_number = is_comparable && has_values(is_plain_number);
            let has_null = is_comparable && (actual.is_none() || expected.is_none());
            (is_number || has_null || has_values(is_word))
                && self.is_unexplained(logged, column, actual, keys)
                && !(is_number && history.record_difference(expected))
        };
        list_written_columns(row).filter(is_contradicted).count() > 0
    }

    /// Whether the policy keeps `column`, and `value` there is a difference from production's row `logged`.
    fn is_unexplained(
        &self,
        logged: &RowChange,
        column: usize,
        value: &ColumnValue,
        keys: &[(String, String)],
    ) -> bool {
        let (table, any_type) = (&logged.table, ColumnType::Other(String::new()));
        let name = &table.columns[column].name;
        if self.masker.create_column_masker(&table.schema, &table.name, name, any_type).action()
            != Action::Keep
        {
            return false;
        }
        let mut row = logged.clone();
        row.new_values[column].clone_from(value);
        let [logged_rows, rows] = [logged, &row].map(std::iter::once);
        let agreement =
            self.comparator.compare_with_logged_rows(self.round, logged_rows, rows, keys);
        agreement.is_none_or(|it| it.difference_count > 0)
    }

    fn find_counterpart(
        &self,
        rows: &[&RowChange],
        found: &Counterparts,
    ) -> Option<(State, RowAgreement)> {
        let paired = HashSet::from_iter(found.pairs.iter().map(|pair| pair.1));
        let is_unpaired = |index: &State| !paired.contains(index);
        let list_similar = || {
            let values = rows.iter().flat_map(|row| row.old_values.iter().chain(&row.new_values));
            let values = values.flatten().chain(found.keys.iter().map(|pair| &pair.0));
            let (values, indexes) = (Vec::from_iter(values.map(String::as_str)), &self.indexes);
            let limit = MAX_COUNTERPART_COUNT + paired.len();
            let ranking = self.history.rank_transactions(indexes.clone(), &values, limit);
            let ranking = ranking.into_iter().map(|entry| entry.0).filter(is_unpaired);
            let next = self.history.list_transactions_on(&rows[0].table, indexes.clone());
            (ranking.take(MAX_COUNTERPART_COUNT))
                .chain(next.filter(is_unpaired).take(MAX_COUNTERPART_COUNT))
        };
        let similar = std::iter::once_with(list_similar).flatten();
        let mut visited = paired.clone();
        // Another request's insert may differ only in a key that the clients chose.
        let rank = |agreement: &RowAgreement| (agreement.difference_count, agreement.keys.len());
        let mut best = None::<(State, RowAgreement)>;
        for index in self.likely_indexes.iter().copied().chain(similar) {
            if !visited.insert(index) {
                continue;
            }
            let logged_rows = self.history.get_transaction(index)?.changes.iter().map(|it| &it.row);
            let (comparator, rows) = (self.comparator, rows.iter().copied());
            let agreement =
                comparator.compare_with_logged_rows(self.round, logged_rows, rows, &found.keys);
            match agreement {
                Some(agreement) if rank(&agreement) == (0, 0) => return Some((index, agreement)),
                Some(agreement)
                    if best.as_ref().is_none_or(|it| rank(&agreement) < rank(&it.1)) =>
                {
                    best = Some((index, agreement));
                }
                _ => {}
            }
        }
        best
    }
}

/// Whether the update `logged` leaves the key that the control's update `row` does. `keys` are those of [`Counterparts`].
fn has_same_key(logged: &RowChange, row: &RowChange, keys: &[(String, String)]) -> bool {
    let values = row.table.columns.iter().zip(logged.new_values.iter().zip(&row.new_values));
    logged.table.name == row.table.name
        && logged.new_values.len() == row.new_values.len()
        && has_key(&row.table)
        && values.filter(|it| it.0.is_key).all(|(_, (left, right))| {
            let pair = left.as_ref().zip(right.as_ref());
            pair.is_some_and(|pair| {
                pair.0 == pair.1 || keys.iter().any(|it| (&it.0, &it.1) == pair)
            })
        })
}

/// Returns the integers that the database generated for the rows which the transactions at `indexes` inserted.
pub(super) fn list_generated_keys(history: &ChangeHistory, indexes: &[State]) -> Vec<GeneratedKey> {
    let mut keys = Vec::<GeneratedKey>::new();
    let transactions = indexes.iter().filter_map(|&index| history.get_transaction(index));
    let rows = transactions.flat_map(|it| &it.changes).map(|change| &change.row);
    for RowChange { table, new_values, .. } in
        rows.filter(|it| it.operation == RowOperation::Insert)
    {
        for (column, _) in table.columns.iter().enumerate().filter(|it| it.1.is_generated) {
            let Some(Ok(value)) = new_values[column].as_deref().map(str::parse) else { continue };
            match keys.iter_mut().find(|key| key.column == column && key.table == *table) {
                Some(key) => key.values.push(value),
                None => {
                    keys.push(GeneratedKey { table: table.clone(), column, values: vec![value] })
                }
            }
        }
    }
    keys
}
