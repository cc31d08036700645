//! What a side has written that production's rows lack. It does no I/O.

mod row;
mod row_history;
#[cfg(test)]
mod tests;
mod trigger_effects;

use std::hash::BuildHasher;
use std::sync::Arc;

use foldhash::quality::FixedState;
use foldhash::{HashMap, HashSet};
use shadowtee_capture::{RowChange, RowOperation, TableSchema, Timestamp};
use shadowtee_diff::RowDifference;
use shadowtee_state::{PatchOperation, State};

pub(super) use self::row::{
    Backfill, RowPatch, get_row_values, has_drawn_key, has_key, subtract_values,
};
use self::row_history::RowHistory;
pub(super) use self::trigger_effects::{AppliedTransaction, subtract_trigger_effects};

/// The most memory of one patch. Each execution of a session loads all of its rows, so this also bounds that cost.
pub(super) const MAX_PATCH_BYTES: usize = 128 << 20;
/// How many kinds of update a patch remembers as those with which the candidate writes an added column.
const MAX_UPDATE_KIND_COUNT: usize = 1024;

/// A hash of a row's table and key. Without a key, it covers all values.
pub(super) type RowId = u64;
/// A hash of a table's schema and name.
pub(super) type TableId = u64;

/// The first execution that sees a difference.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Position {
    pub state: State,
    /// Orders the requests on one state by their responses. It is zero for a difference from the
    /// transaction that leads to `state`.
    pub time: Timestamp,
}

#[derive(Clone, Default)]
pub(super) struct Patch {
    rows: HashMap<RowId, RowHistory>,
    next_sequence: u64,
    /// That of the newest version of each row.
    byte_count: usize,
    /// The results of [`identify_update`] for the control's updates with which the candidate has written an added column.
    extended_updates: HashSet<u64>,
}

pub(super) fn identify_table(table: &TableSchema) -> TableId {
    FixedState::default().hash_one((&table.schema, &table.name))
}

/// Returns the candidate's change, if it has made one.
pub(super) fn get_change(difference: &RowDifference) -> &RowChange {
    let (RowDifference::Missing(change)
    | RowDifference::Extra(change)
    | RowDifference::Columns { candidate: change, .. }) = difference;
    change
}

pub(super) fn identify_row(change: &RowChange) -> RowId {
    let (table, has_key) = (&change.table, has_key(&change.table));
    let values = table.columns.iter().zip(get_row_values(change));
    let key = Vec::from_iter(values.filter(|it| it.0.is_key || !has_key).map(|it| it.1));
    FixedState::default().hash_one((&table.schema, &table.name, key))
}

/// Returns a hash of the table of `change`, and of the names of the columns that it changes.
fn identify_update(change: &RowChange) -> u64 {
    let values = change.old_values.iter().zip(&change.new_values);
    let columns = change.table.columns.iter().zip(values).filter(|(_, (old, new))| old != new);
    let names = Vec::from_iter(columns.map(|(column, _)| &column.name));
    FixedState::default().hash_one((identify_table(&change.table), names))
}

/// Lists the names of the columns whose write in `difference` is an increment.
pub(super) fn list_counter_columns(difference: &RowDifference) -> Vec<String> {
    let columns = get_change(difference).table.columns.iter();
    columns.filter(|column| column.is_counter).map(|column| column.name.clone()).collect()
}

/// Declares that the writes of `difference` are increments in the columns whose names `is_counter` accepts.
pub(super) fn mark_counter_columns(
    difference: &mut RowDifference,
    is_counter: impl Fn(&str) -> bool,
) {
    let (RowDifference::Missing(change)
    | RowDifference::Extra(change)
    | RowDifference::Columns { candidate: change, .. }) = difference;
    for index in 0..change.table.columns.len() {
        if subtract_values(change, index).is_some() && is_counter(&change.table.columns[index].name)
        {
            Arc::make_mut(&mut change.table).columns[index].is_counter = true;
        }
    }
}

/// Returns the update `change` as a delete and an insert.
pub(super) fn split_update(change: RowChange) -> [RowChange; 2] {
    let RowChange { table, old_values, new_values, .. } = change;
    let delete = RowChange::without_values(table.clone(), RowOperation::Delete);
    let insert = RowChange::without_values(table, RowOperation::Insert);
    [RowChange { old_values, ..delete }, RowChange { new_values, ..insert }]
}

/// Returns `change` as a delete and an insert if it makes its row another row.
fn split_change(change: RowChange) -> Vec<RowChange> {
    if change.changes_identity() {
        return split_update(change).into();
    }
    let is_unchanged = !has_key(&change.table) && change.operation == RowOperation::Update;
    if is_unchanged { Vec::new() } else { vec![change] }
}

/// Lists the columns in which the row after `candidate` differs from production's: those at `indexes`, the added
/// ones, and those that differed before.
fn list_own_columns(
    [control, candidate]: [&RowChange; 2],
    indexes: &[(Option<usize>, usize)],
) -> Vec<(Option<usize>, usize)> {
    let columns = candidate.table.columns.iter().enumerate().map(|(index, column)| {
        (control.table.columns.iter().position(|other| other.name == column.name), index)
    });
    let is_own = |pair @ &(left, right): &(Option<usize>, usize)| {
        indexes.contains(pair)
            || left.is_none_or(|left| control.old_values[left] != candidate.old_values[right])
    };
    columns.filter(is_own).collect()
}

/// Returns equivalent differences, each of which concerns one row.
pub(super) fn split_difference(difference: RowDifference) -> Vec<RowDifference> {
    let split = |change, wrap: fn(_) -> _| split_change(change).into_iter().map(wrap);
    match difference {
        RowDifference::Missing(change) => split(change, RowDifference::Missing).collect(),
        RowDifference::Extra(change) => split(change, RowDifference::Extra).collect(),
        RowDifference::Columns { control, candidate, indexes }
            if !has_key(&candidate.table)
                || indexes.iter().any(|pair| candidate.table.columns[pair.1].is_key) =>
        {
            let missing = split(control, RowDifference::Missing);
            missing.chain(split(candidate, RowDifference::Extra)).collect()
        }
        // The row's differences move to its new key.
        RowDifference::Columns { control, candidate, indexes } if candidate.changes_identity() => {
            let indexes = [Vec::new(), list_own_columns([&control, &candidate], &indexes)];
            let changes = split_update(control).into_iter().zip(split_update(candidate));
            let to_difference = |((control, candidate), indexes)| RowDifference::Columns {
                control,
                candidate,
                indexes,
            };
            changes.zip(indexes).map(to_difference).collect()
        }
        difference => vec![difference],
    }
}

impl Patch {
    pub fn row_count(&self) -> usize {
        self.rows.len()
    }

    /// Whether it has reached [`MAX_PATCH_BYTES`].
    pub fn is_full(&self) -> bool {
        self.byte_count >= MAX_PATCH_BYTES
    }

    pub fn byte_count(&self) -> usize {
        self.byte_count
    }

    /// Iterates over the rows of `table`, each with the differences that make it equal to production's.
    pub fn list_resets(&self, table: TableId) -> impl Iterator<Item = (RowId, Vec<RowDifference>)> {
        self.rows.iter().filter_map(move |(&id, row)| {
            let patch = row.get_newest_patch();
            (identify_table(&patch.get_row()?.table) == table).then(|| (id, patch.list_resets()))
        })
    }

    /// Whether the row `id` has a difference that production's rows before `state` lack. Only those after the last
    /// horizon count.
    pub fn has_difference_since(&self, id: RowId, state: State) -> bool {
        self.rows
            .get(&id)
            .and_then(RowHistory::get_last_position)
            .is_some_and(|it| it.state >= state)
    }

    /// Whether the candidate has written an added column with an update of the same columns as production's `change`.
    pub fn is_extended_update(&self, change: &RowChange) -> bool {
        self.extended_updates.contains(&identify_update(change))
    }

    pub fn has_row(&self, id: RowId) -> bool {
        self.rows.contains_key(&id)
    }

    /// Whether the side has the row `id` at `position`, and production has not.
    pub fn has_extra_row(&self, id: RowId, position: Position) -> bool {
        let row = self.rows.get(&id).map(|row| row.get_patch(position));
        matches!(row, Some(RowPatch::Surplus(_, 1..)))
    }

    /// Lists the rows in the order of their first differences.
    pub fn list_row_ids(&self) -> Vec<RowId> {
        let mut ids = Vec::from_iter(self.rows.keys().copied());
        ids.sort_unstable_by_key(|id| self.rows[id].sequence);
        ids
    }

    /// Returns what turns production's rows into the side's at `position`. A row of `overrides` replaces
    /// this patch's.
    pub fn list_operations(&self, overrides: &Self, position: Position) -> Vec<PatchOperation> {
        let ids = self.list_row_ids().into_iter().filter(|&id| !overrides.has_row(id));
        let rows = ids.map(|id| &self.rows[&id]);
        let rows = rows.chain(overrides.list_row_ids().into_iter().map(|id| &overrides.rows[&id]));
        let mut operations =
            Vec::from_iter(rows.flat_map(|row| row.get_patch(position).list_operations()));
        // A deleted or updated row may release a unique value.
        operations.sort_by_key(|operation| match operation {
            PatchOperation::Delete { .. } => 0,
            PatchOperation::Update { .. } => 1,
            PatchOperation::Upsert { .. } => 2,
        });
        operations
    }

    /// Calls `edit` with the row `id`, which it adds if necessary.
    fn edit_row(&mut self, id: RowId, edit: impl FnOnce(&mut RowHistory)) {
        let row = self.rows.entry(id).or_insert_with(|| {
            self.next_sequence += 1;
            RowHistory::new(self.next_sequence)
        });
        self.byte_count -= row.get_newest_patch().count_bytes();
        edit(row);
        self.byte_count += row.get_newest_patch().count_bytes();
    }

    /// Replaces the row `id` with that of `source`, if that has one.
    pub fn copy_row(&mut self, source: &Self, id: RowId) {
        if let Some(source) = source.rows.get(&id) {
            self.edit_row(id, |row| row.copy_from(source));
        }
    }

    /// Returns the fold of the differences of the row `id` through `position`.
    pub fn get_row(&self, id: RowId, position: Position) -> Option<&RowPatch> {
        Some(self.rows.get(&id)?.get_patch(position))
    }

    /// Gives the row `id` the fold `patch` at every position.
    pub fn set_row(&mut self, id: RowId, patch: RowPatch) {
        self.edit_row(id, |row| row.reset(patch));
    }

    /// Whether [`Self::list_operations`] has the same result for `other`, apart from the order and the operations
    /// that `is_relevant` rejects.
    pub fn has_same_rows(
        &self,
        other: &Self,
        (overrides, position): (&Self, Position),
        is_relevant: impl Fn(&PatchOperation) -> bool,
    ) -> bool {
        let further_ids = other.rows.keys().filter(|&&id| !self.has_row(id));
        self.rows.keys().chain(further_ids).filter(|&&id| !overrides.has_row(id)).all(|id| {
            let [own, other] = [self, other].map(|it| Some(it.rows.get(id)?.get_patch(position)));
            let list_operations = |patch: Option<&RowPatch>| {
                let mut operations = patch.map(RowPatch::list_operations).unwrap_or_default();
                operations.retain(&is_relevant);
                operations
            };
            own.zip(other).is_some_and(|(own, other)| std::ptr::eq(own, other))
                || list_operations(own) == list_operations(other)
        })
    }

    pub fn remove_row(&mut self, id: RowId) {
        let row = self.rows.remove(&id);
        self.byte_count -= row.map_or(0, |row| row.get_newest_patch().count_bytes());
    }

    /// Folds the differences that every execution from `horizon` on sees.
    pub fn remove_obsolete(&mut self, horizon: Position) {
        self.rows.retain(|_, row| {
            row.fold_through(horizon);
            !row.is_empty()
        });
    }

    /// Adds a write of the side that production's rows will never have. If it is the first of its row, it
    /// continues that row of `loaded`, as it was at `position`.
    pub fn add_write(&mut self, change: &RowChange, loaded: &Self, position: Position) {
        for difference in split_difference(RowDifference::Extra(change.clone())) {
            let id = identify_row(get_change(&difference));
            let source = self.rows.get(&id).or(loaded.rows.get(&id));
            let patch = source.map(|row| row.get_patch(position).clone()).unwrap_or_default();
            match patch.add_difference(&difference) {
                RowPatch::Equal if !loaded.has_row(id) => self.remove_row(id),
                patch => self.edit_row(id, |row| row.reset(patch)),
            }
        }
    }

    /// Adds a result of [`split_difference`]. Returns false if it leaves equal rows equal.
    pub fn add_difference(&mut self, position: Position, difference: &RowDifference) -> bool {
        self.add_logged_difference(position, difference, Backfill::None)
    }

    /// Like [`Self::add_difference`], for a write that may precede the engine's generation.
    pub fn add_logged_difference(
        &mut self,
        position: Position,
        difference: &RowDifference,
        backfill: Backfill,
    ) -> bool {
        let id = identify_row(get_change(difference));
        if !self.has_row(id)
            && matches!(RowPatch::Equal.add_difference(difference), RowPatch::Equal)
        {
            return false;
        }
        if let RowDifference::Columns { control, indexes, .. } = difference
            && control.operation == RowOperation::Update
            && indexes.iter().any(|pair| pair.0.is_none())
            && self.extended_updates.len() < MAX_UPDATE_KIND_COUNT
        {
            self.extended_updates.insert(identify_update(control));
        }
        self.edit_row(id, |row| row.add_difference(position, difference, backfill));
        true
    }
}
