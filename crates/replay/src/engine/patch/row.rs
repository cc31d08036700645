//! How one row of a side differs from production's, folded from the differences of its writes.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shadowtee_capture::{ColumnSchema, ColumnValue, RowChange, RowOperation, TableSchema};
use shadowtee_diff::RowDifference;
use shadowtee_state::{Assignment, PatchOperation};

use super::get_change;

/// The memory of one column of a patched row besides its text, which is mostly that of its schema.
const COLUMN_OVERHEAD_BYTES: usize = 256;
const ABSOLUTE_COUNT: i64 = 2;

#[derive(Clone, Serialize, Deserialize)]
pub(in crate::engine) struct Row {
    pub table: Arc<TableSchema>,
    pub values: Vec<ColumnValue>,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
enum ColumnPatch {
    /// Production's table lacks the column.
    Added(ColumnValue),
    /// The side's integer is production's plus this, whatever other writers add.
    Increment(i128),
    /// It applies until another writer changes production's value.
    Replace { production: ColumnValue, side: ColumnValue },
    /// Like `Replace`, for an added table whose migration may have this write or a later one already. So a further
    /// write cannot rely on `production`.
    Backfilled { production: ColumnValue, side: ColumnValue },
}

/// The columns that differ, by name, since the sides' tables may order them differently.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(in crate::engine) struct ColumnPatches(Vec<(String, ColumnPatch)>);

/// It is a part of the stored format of an `Attachment`.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(in crate::engine) enum RowPatch {
    #[default]
    Equal,
    /// Both have the row. Only the key is read from `Row`, whose table has all patched columns.
    Columns(Row, ColumnPatches),
    /// The side has this many more copies of the row than production. With a key, that is 1 or -1. It is
    /// [`ABSOLUTE_COUNT`] times that if a migration may or may not have inserted the row.
    Surplus(Row, i64),
}

/// Which of a write's values the engine's migration may have already, because it ran on rows with production's version
/// of that write.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(in crate::engine) enum Backfill {
    #[default]
    None,
    AddedColumns,
    AddedTable,
}

/// Who made a change that the other did not make.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Writer {
    Production = -1,
    Side = 1,
}

impl Row {
    /// Returns the row after `change`, or before it if that deletes the row.
    pub fn from_change(change: &RowChange) -> Self {
        Self { table: change.table.clone(), values: get_row_values(change).to_vec() }
    }

    /// Returns the values that identify the row, and `None` for the others.
    fn copy_key(&self) -> Vec<ColumnValue> {
        let (values, has_key) = (self.table.columns.iter().zip(&self.values), has_key(&self.table));
        let to_key_value = |(column, value): (&ColumnSchema, &ColumnValue)| {
            value.as_ref().filter(|_| column.is_key || !has_key).cloned()
        };
        values.map(to_key_value).collect()
    }

    /// Returns the row after `change`, whose execution may have lacked another session's increment.
    fn apply_update(self, change: &RowChange) -> Self {
        let mut row = Self::from_change(change);
        for (index, new) in row.values.iter_mut().enumerate() {
            let name = &change.table.columns[index].name;
            let Some(current) = self.find_column(name).map(|it| &self.values[it]) else { continue };
            if let Some((number, step)) =
                parse_integer(current).zip(compute_increment(change, index))
            {
                *new = Some((number + step).to_string());
            }
        }
        row
    }

    fn find_column(&self, name: &str) -> Option<usize> {
        self.table.columns.iter().position(|column| column.name == name)
    }
}

pub fn get_row_values(change: &RowChange) -> &[ColumnValue] {
    if change.operation == RowOperation::Delete { &change.old_values } else { &change.new_values }
}

pub fn has_key(table: &TableSchema) -> bool {
    table.columns.iter().any(|column| column.is_key)
}

/// Whether each writer draws its own key for a row of `table`, instead of taking that from another row.
pub fn has_drawn_key(table: &TableSchema) -> bool {
    let mut keys = table.columns.iter().filter(|column| column.is_key);
    keys.any(|it| it.is_generated || it.type_name == "uuid" && !it.is_foreign_key)
}

fn parse_integer(value: &ColumnValue) -> Option<i128> {
    value.as_ref()?.parse::<i64>().ok().map(i128::from)
}

/// Returns by how much `change` changes the integer at `index`, unless that identifies or refers to a row.
pub fn subtract_values(change: &RowChange, index: usize) -> Option<i128> {
    let column = &change.table.columns[index];
    let is_number = matches!(&*column.type_name, "smallint" | "integer" | "bigint" | "numeric");
    let old_value = parse_integer(change.old_values.get(index)?)?;
    (is_number && !column.is_key && !column.is_foreign_key)
        .then_some(parse_integer(change.new_values.get(index)?)? - old_value)
}

/// Returns what `change` adds to the column at `index`, if that is a counter.
fn compute_increment(change: &RowChange, index: usize) -> Option<i128> {
    subtract_values(change, index).filter(|_| change.table.columns[index].is_counter)
}

impl ColumnPatches {
    /// Returns what turns `production` into `side`.
    fn compare_rows(production: &Row, side: &Row) -> Self {
        let mut patches = Self::default();
        for (column, value) in side.table.columns.iter().zip(side.values.iter().cloned()) {
            let patch = match production.find_column(&column.name) {
                Some(index) => ColumnPatch::Replace {
                    production: production.values[index].clone(),
                    side: value,
                },
                None => ColumnPatch::Added(value),
            };
            patches.update_column(&column.name, |_| patch);
        }
        patches
    }

    fn update_column(
        &mut self,
        name: &str,
        update: impl FnOnce(Option<ColumnPatch>) -> ColumnPatch,
    ) {
        let index = self.0.iter().position(|entry| entry.0 == name);
        match update(index.map(|index| self.0.remove(index).1)) {
            ColumnPatch::Increment(0) => {}
            ColumnPatch::Replace { production, side } if production == side => {}
            patch => self.0.push((name.into(), patch)),
        }
    }

    /// Adds an update that only `writer` made.
    fn add_update(&mut self, writer: Writer, change: &RowChange) {
        let values = change.old_values.iter().zip(&change.new_values).enumerate();
        for (index, (old, new)) in values.filter(|(_, (old, new))| old != new) {
            let increment = compute_increment(change, index).map(|it| it * writer as i128);
            let (old, new) = (old.clone(), new.clone());
            self.update_column(&change.table.columns[index].name, |current| {
                use ColumnPatch::{Added, Backfilled, Increment, Replace};
                match (writer, current, increment) {
                    (Writer::Side, Some(Added(value)), Some(step)) if value.is_some() => {
                        Added(add_increment(value, Some(Increment(step)), 1))
                    }
                    (Writer::Side, Some(Added(_) | Backfilled { .. }), _) => Added(new),
                    (Writer::Production, Some(Added(value)), _) => Added(value),
                    // The execution may have lacked another session's increment.
                    (Writer::Side, Some(Replace { production, side }), Some(step))
                        if production == old && side.is_some() =>
                    {
                        Replace { production, side: add_increment(side, Some(Increment(step)), 1) }
                    }
                    (Writer::Side, Some(Replace { production, side }), _) if side == old => {
                        Replace { production, side: new }
                    }
                    (Writer::Production, Some(Replace { production, side }), _)
                        if production == old =>
                    {
                        Replace { production: new, side }
                    }
                    (_, Some(Increment(sum)), Some(step)) => Increment(sum + step),
                    (_, _, Some(step)) => Increment(step),
                    (Writer::Side, current, None) => {
                        Replace { production: add_increment(old, current, -1), side: new }
                    }
                    (Writer::Production, current, None) => {
                        Replace { production: new, side: add_increment(old, current, 1) }
                    }
                }
            });
        }
    }

    /// Adds the columns at `indexes` of a row that both wrote.
    fn add_columns(
        &mut self,
        [control, candidate]: [&RowChange; 2],
        indexes: &[(Option<usize>, usize)],
    ) {
        for &(control_index, index) in indexes {
            let side = candidate.new_values[index].clone();
            self.update_column(&candidate.table.columns[index].name, |current| {
                let Some(control_index) = control_index else {
                    // The execution may have lacked another session's increment.
                    return match (current, compute_increment(candidate, index)) {
                        (Some(ColumnPatch::Added(value @ Some(_))), Some(step)) => {
                            let increment = Some(ColumnPatch::Increment(step));
                            ColumnPatch::Added(add_increment(value, increment, 1))
                        }
                        (Some(ColumnPatch::Increment(sum)), Some(step)) => {
                            ColumnPatch::Increment(sum + step)
                        }
                        (None, Some(step)) => ColumnPatch::Increment(step),
                        _ => ColumnPatch::Added(side),
                    };
                };
                let production = control.new_values[control_index].clone();
                let steps = compute_increment(candidate, index)
                    .zip(subtract_values(control, control_index));
                let distance = parse_integer(&side).zip(parse_integer(&production));
                match (steps.and(distance), steps, current) {
                    // The execution may have lacked another session's increment.
                    (
                        Some((left, right)),
                        Some((own, other)),
                        Some(ColumnPatch::Increment(sum)),
                    ) if left != right => ColumnPatch::Increment(sum + own - other),
                    (Some((left, right)), ..) => ColumnPatch::Increment(left - right),
                    (None, ..) => ColumnPatch::Replace { production, side },
                }
            });
        }
    }

    /// Returns the other's version of `row`, which is that of `owner`.
    fn convert_row(&self, owner: Writer, mut row: Row) -> Row {
        for (name, patch) in &self.0 {
            let Some(index) = row.find_column(name) else { continue };
            if matches!((owner, patch), (Writer::Side, ColumnPatch::Added(_))) {
                Arc::make_mut(&mut row.table).columns.remove(index);
                row.values.remove(index);
                continue;
            }
            let value = row.values[index].take();
            row.values[index] = match (owner, patch) {
                (Writer::Production, ColumnPatch::Replace { production: from, side: to })
                | (Writer::Side, ColumnPatch::Replace { production: to, side: from })
                    if *from == value =>
                {
                    to.clone()
                }
                _ => add_increment(value, Some(patch.clone()), -(owner as i128)),
            };
        }
        row
    }

    fn list_assignments(&self, row: &Row) -> Vec<(usize, Assignment)> {
        let assignments = self.0.iter().filter_map(|(name, patch)| {
            let assignment = match patch.clone() {
                ColumnPatch::Added(value) => Assignment::Value(value),
                ColumnPatch::Increment(step) => Assignment::Increment(step.to_string()),
                ColumnPatch::Replace { production, side }
                | ColumnPatch::Backfilled { production, side } => {
                    Assignment::Replace { expected: production, value: side }
                }
            };
            Some((row.find_column(name)?, assignment))
        });
        assignments.collect()
    }
}

/// Returns `value` plus `factor` times the increment of `patch`, if that is one.
fn add_increment(value: ColumnValue, patch: Option<ColumnPatch>, factor: i128) -> ColumnValue {
    match (parse_integer(&value), patch) {
        (Some(number), Some(ColumnPatch::Increment(step))) => {
            Some((number + factor * step).to_string())
        }
        _ => value,
    }
}

impl RowPatch {
    /// Returns the patch after `difference`, whose changes keep the row's identity.
    pub fn add_difference(self, difference: &RowDifference) -> Self {
        let patch = match difference {
            RowDifference::Missing(change) => self.add_change(Writer::Production, change),
            RowDifference::Extra(change) => self.add_change(Writer::Side, change),
            RowDifference::Columns { candidate, .. }
                if candidate.operation == RowOperation::Delete =>
            {
                Self::Equal
            }
            RowDifference::Columns { control, candidate, indexes } => {
                let mut columns = match self {
                    Self::Columns(_, columns) if candidate.operation == RowOperation::Update => {
                        columns
                    }
                    _ => ColumnPatches::default(),
                };
                columns.add_columns([control, candidate], indexes);
                Self::Columns(Row::from_change(candidate), columns)
            }
        };
        match patch {
            Self::Columns(_, columns) if columns.0.is_empty() => Self::Equal,
            Self::Surplus(_, 0) => Self::Equal,
            patch => patch,
        }
    }

    /// Like [`Self::add_difference`], for a write that may precede the engine's generation.
    pub fn add_logged_difference(mut self, difference: &RowDifference, backfill: Backfill) -> Self {
        if backfill == Backfill::None {
            return self.add_difference(difference);
        }
        // The migration has both of the writes or neither.
        if let Self::Columns(_, columns) = &mut self {
            for (_, patch) in &mut columns.0 {
                if let ColumnPatch::Backfilled { production, side } = patch.clone() {
                    *patch = ColumnPatch::Replace { production, side };
                }
            }
        }
        self.add_difference(difference).make_absolute(backfill, difference, false)
    }

    /// Returns a patch that holds whether or not a migration has the values of `backfill`. `difference` is
    /// the first that it has if `is_first`, and otherwise the last.
    pub fn make_absolute(
        self,
        backfill: Backfill,
        difference: &RowDifference,
        is_first: bool,
    ) -> Self {
        let change = get_change(difference);
        let is_added = |name: &str| match (backfill, difference) {
            (Backfill::AddedColumns, RowDifference::Columns { control, .. }) => {
                control.table.columns.iter().all(|column| column.name != name)
            }
            _ => backfill == Backfill::AddedTable,
        };
        match self {
            Self::Columns(row, mut columns) => {
                for (name, patch) in columns.0.iter_mut().filter(|it| is_added(&it.0)) {
                    let index = change.table.columns.iter().position(|it| it.name == *name);
                    let values = if is_first { &change.old_values } else { &change.new_values };
                    *patch = match (patch.clone(), index.and_then(|it| values.get(it))) {
                        (ColumnPatch::Replace { production, side }, _) => {
                            ColumnPatch::Backfilled { production, side }
                        }
                        (step @ ColumnPatch::Increment(_), Some(value)) => ColumnPatch::Added(
                            add_increment(value.clone(), Some(step), is_first.into()),
                        ),
                        _ => continue,
                    };
                }
                Self::Columns(row, columns)
            }
            Self::Surplus(row, count)
                if backfill == Backfill::AddedTable
                    && has_key(&row.table)
                    && !has_drawn_key(&row.table) =>
            {
                Self::Surplus(row, count.signum() * ABSOLUTE_COUNT)
            }
            patch => patch,
        }
    }

    fn add_change(self, writer: Writer, change: &RowChange) -> Self {
        let (row, sign) = (Row::from_change(change), writer as i64);
        match (change.operation, self) {
            (operation, Self::Surplus(_, count)) if !has_key(&change.table) => {
                let step = if operation == RowOperation::Delete { -sign } else { sign };
                Self::Surplus(row, count + step)
            }
            (RowOperation::Insert, Self::Surplus(_, count)) if count.abs() == ABSOLUTE_COUNT => {
                Self::Surplus(row, sign * ABSOLUTE_COUNT)
            }
            (RowOperation::Delete, Self::Surplus(_, count)) if count.abs() == ABSOLUTE_COUNT => {
                Self::Surplus(row, -sign * ABSOLUTE_COUNT)
            }
            (RowOperation::Insert, Self::Surplus(other, count)) if count == -sign => {
                let [production, side] =
                    if writer == Writer::Side { [other, row] } else { [row, other] };
                let columns = ColumnPatches::compare_rows(&production, &side);
                Self::Columns(side, columns)
            }
            (RowOperation::Insert, _) => Self::Surplus(row, sign),
            (RowOperation::Delete, Self::Surplus(_, count)) if count == sign => Self::Equal,
            (RowOperation::Delete, Self::Columns(_, columns)) => {
                Self::Surplus(columns.convert_row(writer, row), -sign)
            }
            (RowOperation::Delete, _) => Self::Surplus(row, -sign),
            (_, Self::Surplus(old, count)) if count.signum() == sign => {
                Self::Surplus(old.apply_update(change), count)
            }
            (_, patch) => {
                let (row, mut columns) = match patch {
                    Self::Columns(key, columns) if writer == Writer::Production => (key, columns),
                    Self::Columns(_, columns) => (row, columns),
                    _ => (row, ColumnPatches::default()),
                };
                columns.add_update(writer, change);
                Self::Columns(row, columns)
            }
        }
    }

    pub fn get_row(&self) -> Option<&Row> {
        let (Self::Columns(row, _) | Self::Surplus(row, _)) = self else { return None };
        Some(row)
    }

    /// Returns the deletes after which it is [`Self::Equal`].
    pub fn list_resets(&self) -> Vec<RowDifference> {
        let Some(Row { table, values }) = self.get_row().cloned() else { return Vec::new() };
        let has_key = has_key(&table);
        let delete = RowChange {
            old_values: values,
            ..RowChange::without_values(table, RowOperation::Delete)
        };
        match *self {
            Self::Surplus(_, count) if !has_key => {
                let wrap = if count > 0 { RowDifference::Extra } else { RowDifference::Missing };
                vec![wrap(delete); count.unsigned_abs() as usize]
            }
            _ => vec![RowDifference::Columns {
                control: delete.clone(),
                candidate: delete,
                indexes: Vec::new(),
            }],
        }
    }

    /// Estimates its memory, with that of the difference which has led to it.
    pub fn count_bytes(&self) -> usize {
        let count_value_bytes =
            |value: &ColumnValue| COLUMN_OVERHEAD_BYTES + 2 * value.as_ref().map_or(0, String::len);
        self.get_row().iter().flat_map(|row| &row.values).map(count_value_bytes).sum()
    }

    /// Returns what turns production's row into the side's.
    pub fn list_operations(&self) -> Vec<PatchOperation> {
        match self {
            Self::Equal => Vec::new(),
            Self::Columns(row, columns) => {
                let (table, assignments) = (row.table.clone(), columns.list_assignments(row));
                vec![PatchOperation::Update { table, old_values: row.copy_key(), assignments }]
            }
            Self::Surplus(row, count) => {
                let Row { table, values } = row.clone();
                let operation_count =
                    if has_key(&table) { 1 } else { count.unsigned_abs() as usize };
                let operation = match *count > 0 {
                    true => PatchOperation::Upsert { table, values },
                    false => PatchOperation::Delete { table, old_values: values },
                };
                vec![operation; operation_count]
            }
        }
    }
}
