//! The values that a lane lacks: production's rows have none for a column that only the candidate has.
//!
//! Only the writer's session has them as patches. For other sessions, a round with substitute values
//! shows whether a result depends on them.

use foldhash::HashMap;
use shadowtee_capture::{ColumnValue, RowChange, RowOperation};
use shadowtee_diff::RowPatch;

use crate::background::hash_value;
use crate::values::Values;

/// Of two different values, one differs from the value that a row has.
pub(super) const SAMPLE_COUNT: usize = 2;
const MAX_SHAPE_COUNT: usize = 1024;
/// How many of production's rows are searched, and how many of them get substitute values.
pub(super) const MAX_INCOMPLETE_ROW_COUNT: usize = 1 << 14;
const MAX_SUBSTITUTED_ROW_COUNT: usize = 16;

/// Samples of what the candidate wrote to such columns, by the shape of the control's change of the row.
#[derive(Debug, Default)]
pub(crate) struct AddedColumns(HashMap<u64, [Vec<RowPatch>; SAMPLE_COUNT]>);

/// A row that production changed in a way for which the candidate writes such a column.
pub(super) struct IncompleteRow {
    pub is_insert: bool,
    shape: u64,
    key: Vec<ColumnValue>,
    values: Values,
}

/// Hashes the table, the operation, and the columns that an update changes.
fn hash_shape(row: &RowChange) -> u64 {
    let columns = row.table.columns.iter().zip(row.old_values.iter().zip(&row.new_values));
    let names = columns.filter(|(_, (old, new))| old != new).map(|(column, _)| &column.name);
    hash_value((&row.table.schema, &row.table.name, row.operation, Vec::from_iter(names)))
}

impl AddedColumns {
    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Takes samples from the `patches` of a round in which the control wrote `rows`.
    pub(super) fn add_samples<'a>(
        &mut self,
        rows: impl Iterator<Item = &'a RowChange>,
        patches: &[RowPatch],
    ) {
        let patches =
            Vec::from_iter(patches.iter().filter(|it| it.control.is_none() && !it.is_default));
        let rows = rows.take_while(|_| !patches.is_empty());
        for (shape, table) in HashMap::from_iter(rows.map(|row| (hash_shape(row), &row.table))) {
            for &patch in &patches {
                if (&patch.table.schema, &patch.table.name) != (&table.schema, &table.name)
                    || self.0.len() == MAX_SHAPE_COUNT
                {
                    continue;
                }
                for samples in self.0.entry(shape).or_default() {
                    match samples.iter().find(|sample| sample.table == patch.table) {
                        Some(sample) if sample.candidate != patch.candidate => continue,
                        Some(_) => {}
                        None => samples.push(patch.clone()),
                    }
                    break;
                }
            }
        }
    }

    /// Returns `None` unless the candidate has written such a column with a change like `row`.
    pub(super) fn describe_row(&self, row: &RowChange) -> Option<IncompleteRow> {
        let shape = (!self.is_empty()).then(|| hash_shape(row))?;
        let (_, key_columns) = self.0.get(&shape)?[0].first()?.table.columns.split_last()?;
        let key = key_columns.iter().map(|column| {
            let index = row.table.columns.iter().position(|other| other.name == column.name)?;
            row.new_values.get(index).cloned()
        });
        let mut values = Values::default();
        values.add_rows([row].into_iter());
        Some(IncompleteRow {
            is_insert: row.operation == RowOperation::Insert,
            shape,
            key: key.collect::<Option<_>>()?,
            values,
        })
    }

    /// Returns sets of substitute values for the `rows` that share the most of `values`. Among equals,
    /// the first ones are taken.
    pub(super) fn list_substitutes<'a>(
        &self,
        rows: impl Iterator<Item = &'a IncompleteRow>,
        values: &Values,
    ) -> [Vec<RowPatch>; SAMPLE_COUNT] {
        let mut rows = Vec::from_iter(rows.take(MAX_INCOMPLETE_ROW_COUNT));
        rows.sort_by_cached_key(|row| {
            std::cmp::Reverse(row.values.iter().filter(|&hash| values.contains(hash)).count())
        });
        rows.truncate(MAX_SUBSTITUTED_ROW_COUNT);
        std::array::from_fn(|index| {
            let patches = rows.iter().flat_map(|row| {
                let samples = self.0[&row.shape][index].iter();
                samples.map(|sample| RowPatch { key: row.key.clone(), ..sample.clone() })
            });
            patches.collect()
        })
    }
}
