//! The values in a difference that are valid only where its request ran. It does no I/O.
//!
//! They are the keys of rows that were inserted while the change log had stopped, and the values that a migration has
//! drawn. Each is logged with the other values of its row, by which another engine finds its own version.

use std::rc::Rc;
use std::sync::Arc;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use shadowtee_capture::{
    ColumnSchema, ColumnValue, RowChange, RowOperation, TableSchema, Timestamp,
};
use shadowtee_diff::RowDifference;

use crate::engine::patch::identify_table;
use crate::routes::hash_value;

/// A shorter value equals that of another column by chance, unless that refers to a row.
const MIN_DISTINCT_LENGTH: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(in crate::engine) enum Source {
    Migration,
    /// The control has inserted the row in the request that ended at this time.
    Insertion(Timestamp),
}

#[derive(Clone, Serialize, Deserialize)]
pub(in crate::engine) struct RowReference {
    /// It is the same whenever the request is executed.
    pub id: u64,
    pub source: Source,
    /// Its first column has the value that is referred to. The others identify the row.
    pub table: Arc<TableSchema>,
    pub values: Vec<ColumnValue>,
    /// The first of `values`, as each side has it.
    pub aliases: Vec<String>,
    /// The IDs of the references that the other `values` are aliases of.
    pub parent_ids: Vec<u64>,
    /// Production's value, if a response has shown it.
    pub known_value: Option<String>,
}

/// References by each of their aliases.
#[derive(Clone, Default)]
pub(in crate::engine) struct References(pub HashMap<String, Rc<RowReference>>);

/// Whether `column` identifies its own row or another.
pub(in crate::engine) fn is_identifier(column: &ColumnSchema) -> bool {
    column.is_key || column.is_foreign_key || column.name.ends_with("_id")
}

/// Whether every writer of a row gives `column` the same value, as far as its type shows that.
pub(in crate::engine) fn is_stable(column: &ColumnSchema) -> bool {
    !column.is_generated
        && !["time", "json", "bytea"].iter().any(|it| column.type_name.starts_with(it))
}

/// Returns the index of the key of `table`, if that has one column.
pub(in crate::engine) fn find_key(table: &TableSchema) -> Option<usize> {
    let mut indexes = (0..table.columns.len()).filter(|&index| table.columns[index].is_key);
    indexes.next().filter(|_| indexes.next().is_none())
}

fn may_be_alias(column: &ColumnSchema, value: &str) -> bool {
    is_identifier(column) || value.len() >= MIN_DISTINCT_LENGTH
}

fn list_changes(difference: &mut RowDifference) -> Vec<&mut RowChange> {
    match difference {
        RowDifference::Missing(change) | RowDifference::Extra(change) => vec![change],
        RowDifference::Columns { control, candidate, .. } => vec![control, candidate],
    }
}

/// Calls `visit` with each of `values`, which is a row of `table`, that may be an alias.
pub(in crate::engine) fn visit_row(
    table: &TableSchema,
    values: &mut [ColumnValue],
    visit: &mut impl FnMut(&mut String),
) {
    for (column, value) in table.columns.iter().zip(values) {
        value.iter_mut().filter(|value| may_be_alias(column, value)).for_each(&mut *visit);
    }
}

/// Like [`visit_row`], for all rows of `difference`.
pub(in crate::engine) fn visit_values(
    difference: &mut RowDifference,
    mut visit: impl FnMut(&mut String),
) {
    for RowChange { table, old_values, new_values, .. } in list_changes(difference) {
        visit_row(table, old_values, &mut visit);
        visit_row(table, new_values, &mut visit);
    }
}

impl RowReference {
    /// Replaces `value` with `resolved` if it is one of the aliases.
    pub fn replace_alias(&self, value: &mut String, resolved: &str) {
        if self.aliases.contains(value) {
            resolved.clone_into(value);
        }
    }

    /// Takes the values that `update` has changed in its row, which production's version then has too.
    pub fn apply_update(&mut self, update: &RowChange) {
        let changes =
            update.table.columns.iter().zip(update.old_values.iter().zip(&update.new_values));
        for (column, (_, new)) in changes.filter(|(_, (old, new))| old != new) {
            if let Some(index @ 1..) =
                self.table.columns.iter().position(|it| it.name == column.name)
            {
                self.values[index].clone_from(new);
            }
        }
    }

    /// Refers to the value at `index` of the row `values` of `table`. The columns that `is_selected` identify that row.
    pub fn new(
        source: Source,
        (table, values): (&TableSchema, &[ColumnValue]),
        index: usize,
        is_selected: impl Fn(usize) -> bool,
    ) -> Self {
        let others = (0..values.len()).filter(|&other| other != index && is_selected(other));
        let indexes = Vec::from_iter([index].into_iter().chain(others));
        let columns = indexes.iter().map(|&index| table.columns[index].clone()).collect();
        let (schema, name) = (table.schema.clone(), table.name.clone());
        let table = Arc::new(TableSchema { schema, name, columns, ..TableSchema::default() });
        let values = Vec::from_iter(indexes.iter().map(|&index| values[index].clone()));
        let (id, aliases) =
            (hash_value((identify_table(&table), &values)), Vec::from_iter(values[0].clone()));
        Self { id, source, table, values, aliases, parent_ids: Vec::new(), known_value: None }
    }

    /// Refers to the key of the control's insert `control`, which is the request's row change with `index`. Returns `None`
    /// if production's row has the same key.
    pub fn for_insertion(
        [candidate, control]: [Option<&RowChange>; 2],
        (time, index): (Timestamp, usize),
    ) -> Option<Self> {
        let RowChange { table, new_values, .. } =
            control.filter(|it| it.operation == RowOperation::Insert)?;
        let key = find_key(table)?;
        let get_candidate_value = |index: usize| {
            let name = &table.columns[index].name;
            candidate?
                .new_values
                .get(candidate?.table.columns.iter().position(|it| it.name == *name)?)
        };
        let is_equal =
            |index| get_candidate_value(index).is_none_or(|value| *value == new_values[index]);
        if !table.columns[key].is_generated && is_equal(key) {
            return None;
        }
        let is_selected = |index| {
            is_stable(&table.columns[index])
                && (is_equal(index) || table.columns[index].is_foreign_key)
        };
        let mut reference =
            Self::new(Source::Insertion(time), (table, new_values), key, is_selected);
        reference.aliases.extend(get_candidate_value(key).cloned().flatten());
        Some(Self { id: hash_value((time, identify_table(table), index)), ..reference })
    }
}

impl References {
    pub fn add_reference(&mut self, reference: RowReference) {
        let reference = Rc::new(reference);
        self.0.extend(reference.aliases.iter().map(|alias| (alias.clone(), reference.clone())));
    }

    /// Lists those that `difference` has, and those that identify their rows.
    pub fn list_references(&self, difference: &mut RowDifference) -> Vec<RowReference> {
        let (mut found, mut values) = (Vec::<RowReference>::new(), Vec::new());
        if !self.0.is_empty() {
            visit_values(difference, |value| values.extend(self.0.get(value)));
        }
        while let Some(reference) = values.pop() {
            if found.iter().all(|other| other.id != reference.id) {
                let mut reference = RowReference::clone(reference);
                visit_row(&reference.table, &mut reference.values, &mut |value| {
                    let parent = self.0.get(value).filter(|it| it.id != reference.id);
                    reference.parent_ids.extend(parent.map(|it| it.id));
                    values.extend(parent);
                });
                found.push(reference);
            }
        }
        found
    }
}
