//! The channel of rows written.
//!
//! A field is `table.column` for a value, and `table operation` for a whole row. Only the net
//! effect on each row is compared, not the statements or transactions.

mod difference;
mod extra_keys;
mod fold;
mod key_order;
mod own_rows;
mod similarity;

use std::borrow::Cow;
use std::cell::LazyCell;

use shadowtee_capture::{ColumnSchema, RowChange, RowOperation, TableSchema};
use shadowtee_verdict::{Channel, DifferenceKind};

pub use self::difference::RowDifference;
pub use self::fold::format_table_name;
use self::fold::{Row, fold_changes};
pub(crate) use self::own_rows::RowVersions;
pub use self::own_rows::{OwnColumn, OwnRow, OwnRows};
use self::similarity::{TableKeys, find_parent_keys, hash_children};
use crate::body::parse_json;
use crate::pair::{MIN_DISTINCTIVE_LENGTH, Pair, Relation};
use crate::pairing::pair_elements;
use crate::value::{Decimal, Value, is_digits};
use crate::walk::{Delta, Operand, describe_moved_key};

/// A row of the reference, and its counterpart.
type RowPair<'r> = (Row<'r>, Row<'r>);

fn is_numeric(column: &ColumnSchema) -> bool {
    let type_names = ["smallint", "integer", "bigint", "numeric", "real", "double precision"];
    type_names.contains(&column.type_name.as_str())
}

fn build_value<'a>(column: &ColumnSchema, text: Option<&'a str>) -> Value<'a> {
    let Some(text) = text else {
        return Value::Null;
    };
    match column.type_name.as_str() {
        _ if is_numeric(column) => Value::Number(text.into()),
        // `Value::Null` is SQL's NULL.
        "json" | "jsonb" if text.trim() == "null" => Value::String("(JSON null)".into()),
        "json" | "jsonb" => parse_json(text).unwrap_or(Value::String(text.into())),
        _ if text.starts_with(['{', '[']) => parse_json(text).unwrap_or(Value::String(text.into())),
        _ => Value::String(text.into()),
    }
}

/// Whether the column is the table's own surrogate key, or otherwise filled from a generator.
fn is_generated_column(table: &TableSchema, column: &ColumnSchema) -> bool {
    let key_count = table.columns.iter().filter(|column| column.is_key).count();
    column.is_generated || (column.is_key && key_count == 1 && !column.is_foreign_key)
}

/// Whether the column says which row a change is about. Without a primary key, every column does.
fn is_identifying_column(table: &TableSchema, column: &ColumnSchema) -> bool {
    column.is_key || !table.columns.iter().any(|column| column.is_key)
}

/// Iterates over the columns that both tables have, with the index in each.
fn list_common_columns<'a>(
    control: &'a TableSchema,
    candidate: &'a TableSchema,
) -> impl Iterator<Item = (&'a ColumnSchema, usize, usize)> {
    control.columns.iter().enumerate().filter_map(|(index, column)| {
        let is_same = |other: &ColumnSchema| other.name == column.name;
        let same_index = candidate.columns.get(index).is_some_and(is_same).then_some(index);
        Some((column, index, same_index.or_else(|| candidate.columns.iter().position(is_same))?))
    })
}

/// Iterates over the columns that only the `candidate` has, and that it has written. Each comes with its
/// index, and with whether production's insert of the row would leave the same value.
fn list_added_values<'a>(
    control: &'a Row,
    candidate: &'a Row,
) -> impl Iterator<Item = (usize, &'a ColumnSchema, bool)> {
    let is_insert = candidate.operation == RowOperation::Insert;
    let columns = candidate.table.columns.iter().enumerate().filter(move |&(index, column)| {
        let is_same = |other: &ColumnSchema| other.name == column.name;
        let columns = &control.table.columns;
        (is_insert || candidate.get_value(index) != candidate.get_old_value(index))
            && candidate.operation != RowOperation::Delete
            && !columns.get(index).is_some_and(is_same)
            && !columns.iter().any(is_same)
    });
    columns.map(move |(index, column)| {
        let default = column.default_value.as_ref().map(Option::as_deref);
        (index, column, is_insert && default == Some(candidate.get_value(index)))
    })
}

/// In a table without a key, an update equals a delete and an insert. Replaces the updates with those
/// in each such table where the two executions have different numbers of them.
fn split_keyless_updates(sides: [&mut Vec<Row>; 2]) {
    let mut surplus_counts = foldhash::HashMap::<_, isize>::default();
    for (rows, step) in sides.iter().zip([1, -1]) {
        let updates = rows.iter().filter(|row| row.operation == RowOperation::Update);
        for row in updates.filter(|row| !row.table.columns.iter().any(|column| column.is_key)) {
            *surplus_counts.entry((&row.table.schema, &row.table.name)).or_default() += step;
        }
    }
    surplus_counts.retain(|_, count| *count != 0);
    for rows in sides.into_iter().filter(|_| !surplus_counts.is_empty()) {
        let is_split = |row: &mut Row| {
            row.operation == RowOperation::Update
                && surplus_counts.contains_key(&(&row.table.schema, &row.table.name))
        };
        for row in Vec::from_iter(rows.extract_if(.., is_split)) {
            rows.push(Row { operation: RowOperation::Delete, new_values: &[], ..row });
            rows.push(Row { operation: RowOperation::Insert, old_values: &[], ..row });
        }
        rows.sort_by_key(Row::get_group);
    }
}

impl Pair<'_> {
    /// Compares the rows of two executions, and maps the keys that they generated.
    pub(crate) fn compare_rows<'r>(
        &mut self,
        reference: impl Iterator<Item = &'r RowChange>,
        actual: impl Iterator<Item = &'r RowChange>,
    ) {
        for (reference, actual) in self.pair_rows(reference, actual).0 {
            self.compare_columns(&reference, &actual);
        }
    }

    /// Returns the corresponding rows, and the others, which it records as deviations.
    fn pair_rows<'r>(
        &mut self,
        reference: impl Iterator<Item = &'r RowChange>,
        actual: impl Iterator<Item = &'r RowChange>,
    ) -> (Vec<RowPair<'r>>, Vec<(DifferenceKind, Row<'r>)>) {
        let (mut reference, mut actual) =
            (fold_changes(reference, self.has_old_images()), fold_changes(actual, true));
        for rows in [&mut reference, &mut actual] {
            rows.retain(|row| !row.is_unchanged());
        }
        if self.has_old_images() {
            split_keyless_updates([&mut reference, &mut actual]);
        }
        hash_children(&mut reference);
        hash_children(&mut actual);
        let mut groups: Vec<_> = reference.iter().chain(&actual).map(Row::get_group).collect();
        groups.sort_unstable();
        groups.dedup();
        // A parent usually has fewer foreign keys than its children, whose pairing needs its key.
        groups.sort_by_cached_key(|&group| {
            let row = reference.iter().find(|row| row.get_group() == group);
            row.map(|row| row.table.columns.iter().filter(|column| column.is_foreign_key).count())
        });
        let (mut pairs, mut unpaired) = (Vec::new(), Vec::new());
        let mut table_keys = Vec::new();
        for group @ (schema, name, operation) in groups {
            if operation == RowOperation::Omitted {
                continue;
            }
            // The omitted changes may have written a row that seems to be missing, or changed one again.
            let [is_left_complete, is_right_complete] = [&reference, &actual].map(|rows| {
                let omitted_group = (schema, name, RowOperation::Omitted);
                rows.binary_search_by_key(&omitted_group, Row::get_group).is_err()
            });
            let [left, right] = [&reference, &actual].map(|rows| {
                let start = rows.partition_point(|row| row.get_group() < group);
                &rows[start..rows.partition_point(|row| row.get_group() <= group)]
            });
            if let Some((left, right)) = left.first().zip(right.first()) {
                self.note_schema_changes(left.table, right.table);
            }
            let pairing = {
                let parent_keys = LazyCell::new(|| find_parent_keys(left, &table_keys));
                let list_features = |row: &Row| {
                    let is_reference = left.as_ptr_range().contains(&std::ptr::from_ref(row));
                    row.list_features(if is_reference { &parent_keys } else { &[] })
                };
                pair_elements(left, right, list_features, |left, right| {
                    self.compute_distance(left, right)
                })
            };
            let mut keys = TableKeys::default();
            for (left, right) in pairing.pairs.iter().map(|&(from, to)| (left[from], right[to])) {
                self.map_keys(&left, &right, &mut keys);
                pairs.extend((is_left_complete && is_right_complete).then_some((left, right)));
            }
            table_keys.extend((!keys.is_empty()).then_some(keys));
            for &index in pairing.missing.iter().filter(|_| is_right_complete) {
                self.add_row(DifferenceKind::Missing, &left[index]);
                unpaired.push((DifferenceKind::Missing, left[index]));
            }
            for &index in pairing.extra.iter().filter(|_| is_left_complete) {
                self.add_row(DifferenceKind::Extra, &right[index]);
                unpaired.push((DifferenceKind::Extra, right[index]));
            }
        }
        (pairs, unpaired)
    }

    fn note_schema_changes(&self, control: &TableSchema, candidate: &TableSchema) {
        for (verb, table, other) in [("added", candidate, control), ("removed", control, candidate)]
        {
            for (index, column) in table.columns.iter().enumerate() {
                let is_same = |other: &ColumnSchema| other.name == column.name;
                if !other.columns.get(index).is_some_and(is_same)
                    && !other.columns.iter().any(is_same)
                {
                    let table_name = format_table_name(table);
                    self.scope
                        .add_schema_change(format!("{verb} column {table_name}.{}", column.name));
                }
            }
        }
    }

    /// The change log has the old values only of a row's key.
    fn has_old_images(&self) -> bool {
        !matches!(self.relation, Relation::Production(..))
    }

    /// Records a row that only one execution wrote.
    fn add_row(&mut self, kind: DifferenceKind, row: &Row) {
        let is_update = row.operation == RowOperation::Update;
        let columns = row.table.columns.iter().enumerate().filter(|&(index, column)| {
            !is_update || column.is_key || row.get_value(index) != row.get_old_value(index)
        });
        let members = columns.map(|(index, column)| {
            (Cow::from(&column.name), build_value(column, row.get_value(index)))
        });
        let value = Some(Operand::Owned(Value::Object(members.collect())));
        let (reference, actual) =
            if kind == DifferenceKind::Missing { (value, None) } else { (None, value) };
        let field = row.format_field();
        self.add_delta(Channel::Rows, &Delta { field, kind, reference, actual });
    }

    /// Maps the keys of two inserted rows, so that references to them compare equal. The keys
    /// themselves are still compared, unless both come from one of the database's sequences.
    fn map_keys(&mut self, reference: &Row, actual: &Row, keys: &mut TableKeys) {
        if reference.operation != RowOperation::Insert {
            return;
        }
        let is_between_sides = matches!(self.relation, Relation::Sides);
        for (column, left, right) in list_common_columns(reference.table, actual.table) {
            let is_sequence_value =
                column.is_sequence_value && actual.table.columns[right].is_sequence_value;
            let values = reference.get_value(left).zip(actual.get_value(right));
            let Some((left, right)) =
                values.filter(|(left, right)| left != right || is_between_sides)
            else {
                continue;
            };
            if !is_generated_column(reference.table, column) {
                continue;
            }
            if left != right
                && !is_sequence_value
                && !matches!(self.relation, Relation::Production(..))
            {
                self.compare_values(reference.table, column, (Some(left), Some(right)));
            }
            keys.insert(left.into(), right.into());
            if self.check_key(left, right) != Some(true) {
                self.new_keys.insert(left, right);
                self.findings.new_keys.push((left.into(), right.into()));
            }
            let is_short = left.len() < MIN_DISTINCTIVE_LENGTH;
            if left != right && is_between_sides && is_sequence_value && is_short {
                self.short_keys.insert(left.into());
                self.findings.needs_second_draw = true;
            }
            if left == right {
                self.moved_keys.remove(left);
            } else if is_digits(left) && self.is_moved_key(left, false) {
                self.moved_keys.insert(left, right);
            }
        }
    }

    /// Whether `value` is the key of a row of the control that has another key in the candidate.
    fn is_moved_key(&self, value: &str, is_reference: bool) -> bool {
        matches!(self.relation, Relation::Sides)
            && (is_reference
                || value.len() >= MIN_DISTINCTIVE_LENGTH
                || self.short_keys.contains(value))
            && self.check_key(value, value) == Some(false)
    }

    fn compare_columns(&mut self, reference: &Row, actual: &Row) {
        for (column, left, right) in list_common_columns(reference.table, actual.table) {
            self.compare_column(column, (reference, left), (actual, right));
        }
    }

    /// Compares what two rows, each with the index of `column`, have there.
    fn compare_column(
        &mut self,
        column: &ColumnSchema,
        (reference, left): (&Row, usize),
        (actual, right): (&Row, usize),
    ) {
        let new_values = (reference.get_value(left), actual.get_value(right));
        let old_values = (reference.get_old_value(left), actual.get_old_value(right));
        let is_update = reference.operation == RowOperation::Update;
        let is_written =
            reference.operation == RowOperation::Insert || (is_update && new_values != old_values);
        let is_identifying = column.is_key
            || (is_identifying_column(reference.table, column)
                && (!is_update || self.has_old_images()));
        if !is_written && !is_identifying {
            return;
        }
        let is_reference = column.is_key || column.is_foreign_key || column.is_generated;
        // Other sessions change a shared counter in any order, so only its increment counts.
        if is_written && !is_reference && is_numeric(column) && self.has_old_images() {
            let increment = compute_increment(old_values.0, new_values.0);
            if increment.is_some() && increment == compute_increment(old_values.1, new_values.1) {
                return;
            }
        }
        let has_old_identity = is_update && is_written && is_identifying && self.has_old_images();
        for values in [new_values].into_iter().chain(has_old_identity.then_some(old_values)) {
            let is_mapped = |(left, right)| self.check_key(left, right) == Some(true);
            if values.0 == values.1 {
                if let Some(key) = values.0.filter(|key| self.is_moved_key(key, is_reference)) {
                    self.add_moved_key(reference.table, column, key);
                } else if !self.moved_keys.is_empty() {
                    self.compare_values(reference.table, column, values);
                }
            } else if !(is_reference && values.0.zip(values.1).is_some_and(is_mapped)) {
                self.compare_values(reference.table, column, values);
            }
        }
    }

    fn add_moved_key(&mut self, table: &TableSchema, column: &ColumnSchema, key: &str) {
        let delta = Delta {
            field: format!("{}.{}", format_table_name(table), column.name),
            kind: DifferenceKind::Changed,
            reference: Some(Operand::Owned(build_value(column, Some(key)))),
            actual: Some(describe_moved_key(build_value(column, Some(key)))),
        };
        self.add_delta(Channel::Rows, &delta);
    }

    fn compare_values(
        &mut self,
        table: &TableSchema,
        column: &ColumnSchema,
        (reference, actual): (Option<&str>, Option<&str>),
    ) {
        let trees = (build_value(column, reference), build_value(column, actual));
        let field = [&*format_table_name(table), ".", &column.name];
        self.walk(Channel::Rows, |walker| {
            walker.descend(&field, |walker| walker.compare(&trees.0, &trees.1));
        });
    }
}

fn compute_increment(old_value: Option<&str>, new_value: Option<&str>) -> Option<Decimal> {
    Decimal::parse(new_value?)?.subtract(&Decimal::parse(old_value?)?)
}
