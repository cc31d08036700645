//! Turns changes into groups of rows that one statement can write. It does no I/O.

use std::hash::{BuildHasher, Hash, Hasher};

use foldhash::quality::FixedState;
use foldhash::{HashMap, HashSet};
use shadowtee_capture::{ColumnValue, RowChange, RowOperation};

use super::StatementError;
use super::sql::Shape;
use super::target::Target;

/// One change, in the direction in which it is written.
#[derive(Clone, Copy)]
pub(super) struct Write<'a> {
    /// The index of its [`Target`].
    pub(super) target_index: usize,
    pub(super) operation: RowOperation,
    pub(super) old_values: &'a [ColumnValue],
    pub(super) new_values: &'a [ColumnValue],
    pub(super) unchanged_columns: &'a [u16],
}

/// Which columns an update sets.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum UpdateScope {
    /// Those whose old and new values differ.
    ChangedColumns,
    /// All that have a new value, because the old values are unknown.
    AllColumns,
}

/// Rows that do not depend on each other, or consecutive truncations.
pub(super) struct Group {
    pub(super) target_index: usize,
    pub(super) shape: Shape,
    /// Indexes into the list of writes.
    pub(super) write_indexes: Vec<usize>,
}

impl<'a> Write<'a> {
    pub(super) fn new(
        target_index: usize,
        row: &'a RowChange,
        unchanged_columns: &'a [u16],
    ) -> Self {
        let RowChange { operation, old_values, new_values, .. } = row;
        Self { target_index, operation: *operation, old_values, new_values, unchanged_columns }
    }

    pub(super) fn reverse(self) -> Self {
        let operation = match self.operation {
            RowOperation::Insert => RowOperation::Delete,
            RowOperation::Delete => RowOperation::Insert,
            RowOperation::Update => RowOperation::Update,
            RowOperation::Truncate | RowOperation::Omitted => RowOperation::Omitted,
        };
        Self { operation, old_values: self.new_values, new_values: self.old_values, ..self }
    }

    /// Checks that the write has the values that its operation needs.
    pub(super) fn validate(&self, target: &Target) -> Result<(), StatementError> {
        let is_complete = |values: &[ColumnValue]| values.len() == target.columns.len();
        let is_valid = match self.operation {
            RowOperation::Insert => is_complete(self.new_values),
            RowOperation::Update => is_complete(self.old_values) && is_complete(self.new_values),
            RowOperation::Delete => is_complete(self.old_values),
            RowOperation::Truncate => true,
            RowOperation::Omitted => false,
        };
        let error = || format!("a change of {} lacks its row images", target.quoted_name);
        if is_valid { Ok(()) } else { Err(StatementError::Incompatible(error())) }
    }

    /// No `UPDATE` can set a `GENERATED ALWAYS AS IDENTITY` column, so such a change of a whole row
    /// becomes a delete and an insert.
    pub(super) fn split_identity_change(
        self,
        target: &Target,
    ) -> impl Iterator<Item = Self> + use<'a> {
        let is_split = self.operation == RowOperation::Update
            && self.unchanged_columns.is_empty()
            && (0..target.columns.len()).any(|index| {
                target.has_column_that(index, |column| column.is_always_identity)
                    && self.old_values[index] != self.new_values[index]
            });
        let first = Self {
            operation: if is_split { RowOperation::Delete } else { self.operation },
            ..self
        };
        [first]
            .into_iter()
            .chain(is_split.then_some(Self { operation: RowOperation::Insert, ..self }))
    }

    /// Returns `None` if there is nothing to set.
    fn compute_shape(&self, target: &Target, scope: UpdateScope) -> Option<Shape> {
        let is_stored = |&index: &usize| {
            !target.has_column_that(index, |column| column.is_computed)
                && !self.unchanged_columns.contains(&(index as u16))
        };
        let stored_columns = (0..target.columns.len()).filter(is_stored);
        let is_fixed = |index| target.has_column_that(index, |column| column.is_always_identity);
        let mut assigned_columns: Vec<_> = match (self.operation, scope) {
            (RowOperation::Insert, _) => stored_columns.clone().collect(),
            (RowOperation::Update, UpdateScope::ChangedColumns) => (stored_columns.clone())
                .filter(|&index| self.old_values[index] != self.new_values[index])
                .collect(),
            (RowOperation::Update, UpdateScope::AllColumns) => (stored_columns.clone())
                .filter(|&index| {
                    let old_value = &self.old_values[index];
                    !is_fixed(index) || old_value.is_some() && *old_value != self.new_values[index]
                })
                .collect(),
            _ => Vec::new(),
        };
        if self.operation == RowOperation::Update && assigned_columns.is_empty() {
            // Setting a key to its own value checks that the row exists, and moves it as the
            // original update did.
            assigned_columns
                .push(*target.key.iter().find(|&index| is_stored(index) && !is_fixed(*index))?);
        }
        let matched_columns = match self.operation {
            RowOperation::Insert | RowOperation::Truncate => Vec::new(),
            _ if target.is_key_unique => target.key.clone(),
            _ => stored_columns.filter(|&index| target.columns[index].is_some()).collect(),
        };
        let omitted_columns = match scope {
            UpdateScope::AllColumns => self.unchanged_columns.to_vec(),
            UpdateScope::ChangedColumns => Vec::new(),
        };
        Some(Shape {
            operation: self.operation,
            assigned_columns,
            matched_columns,
            omitted_columns,
        })
    }

    /// Returns hashes of the row's key before and after the write.
    pub(super) fn hash_keys(&self, target: &Target) -> [u64; 2] {
        let images = match self.operation {
            RowOperation::Insert => [self.new_values; 2],
            RowOperation::Delete => [self.old_values; 2],
            _ => [self.old_values, self.new_values],
        };
        images.map(|values| {
            let mut hasher = FixedState::default().build_hasher();
            target.quoted_name.hash(&mut hasher);
            target.key.iter().for_each(|&index| values[index].hash(&mut hasher));
            hasher.finish()
        })
    }
}

/// Returns one group for each write, in order.
pub(super) fn plan_serially(
    writes: &[Write<'_>],
    targets: &[Target],
    scope: UpdateScope,
) -> Vec<Group> {
    let mut groups: Vec<Group> = Vec::new();
    for (index, write) in writes.iter().enumerate() {
        let target_index = write.target_index;
        let Some(shape) = write.compute_shape(&targets[target_index], scope) else { continue };
        match groups.last_mut() {
            // Tables that reference each other can only be truncated together.
            Some(last) if shape.operation == RowOperation::Truncate && last.shape == shape => {
                last.write_indexes.push(index);
            }
            _ => groups.push(Group { target_index, shape, write_indexes: vec![index] }),
        }
    }
    groups
}

/// Returns few, large groups, which keep the order of the writes of each row. They can violate a
/// unique constraint that the original order does not.
pub(super) fn plan_batches(
    writes: &[Write<'_>],
    targets: &[Target],
    scope: UpdateScope,
) -> Vec<Group> {
    if writes.iter().any(|write| write.operation == RowOperation::Truncate) {
        return plan_serially(writes, targets, scope);
    }
    // Groups are executed by stage. These hold the first stage after the last write of a row, and
    // of a table without a unique key.
    let mut row_stages = HashMap::<u64, usize>::default();
    let mut table_stages = HashMap::<&str, usize>::default();
    // The shape and the new rows of the last stage of a table without any key, unless it inserts.
    let mut last_stages = HashMap::<&str, (Shape, HashSet<&[ColumnValue]>)>::default();
    let mut groups = HashMap::<(usize, usize, Shape), Vec<usize>>::default();
    for (index, write) in writes.iter().enumerate() {
        let target = &targets[write.target_index];
        let Some(shape) = write.compute_shape(target, scope) else { continue };
        let stage = if target.is_key_unique {
            let keys = write.hash_keys(target);
            let stage =
                keys.iter().filter_map(|key| row_stages.get(key).copied()).max().unwrap_or(0);
            row_stages.extend(keys.map(|key| (key, stage + 1)));
            stage
        } else {
            let stage = table_stages.entry(&target.quoted_name).or_default();
            let last_stage = last_stages.remove(&*target.quoted_name);
            // Consecutive inserts share a stage. So do independent writes that one scan can locate.
            if write.operation == RowOperation::Insert {
                *stage
            } else {
                let last_stage = last_stage.filter(|(last_shape, new_rows)| {
                    target.key.is_empty()
                        && *last_shape == shape
                        && !new_rows.contains(write.old_values)
                });
                let mut last_stage = last_stage.unwrap_or_else(|| {
                    *stage += 2;
                    (shape.clone(), HashSet::default())
                });
                last_stage.1.insert(write.new_values);
                last_stages.insert(&target.quoted_name, last_stage);
                *stage - 1
            }
        };
        groups.entry((stage, write.target_index, shape)).or_default().push(index);
    }
    let mut groups: Vec<_> = groups.into_iter().collect();
    // Deletes and updates free the unique values that inserts take.
    groups.sort_by_key(|((stage, _, shape), indexes)| {
        (*stage, std::cmp::Reverse(shape.operation), indexes[0])
    });
    let to_group =
        |((_, target_index, shape), write_indexes)| Group { target_index, shape, write_indexes };
    groups.into_iter().map(to_group).collect()
}
