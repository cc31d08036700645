//! Adapts logged differences to the rows of one engine, by looking up the rows that they refer to.

use std::cell::RefCell;
use std::cmp::Reverse;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use shadowtee_capture::{ColumnValue, RowChange, RowOperation, TableSchema, Timestamp};
use shadowtee_database::RowLookup;
use shadowtee_diff::RowDifference;
use shadowtee_verdict::Side;
use tokio::sync::Mutex;

use crate::ReplayError;
use crate::engine::differences::DatedDifference;
use crate::engine::differences::references::{
    References, RowReference, Source, find_key, is_identifier, is_stable, visit_row, visit_values,
};
use crate::engine::patch::{
    Backfill, RowId, TableId, get_change, get_row_values, has_drawn_key, identify_row,
    identify_table,
};
use crate::engine::production::ProductionState;
use crate::routes::hash_value;

/// How many stored rows are considered for a reference, besides one for each that is looked up with it.
const MAX_CANDIDATE_COUNT: usize = 256;
/// How many references one statement looks up.
const BATCH_SIZE: usize = 1024;

#[derive(Default)]
pub(in crate::engine) struct Resolver {
    /// Two calls must not give one stored row to different references.
    lock: Mutex<()>,
    /// The value of each reference here, by its ID.
    values: RefCell<HashMap<u64, String>>,
    /// The keys that production's inserts are known to have.
    taken_keys: RefCell<HashSet<(TableId, String)>>,
    /// The values of this engine's migration that its requests have written.
    pub migrated_values: RefCell<References>,
    /// The patched rows that may contradict what this engine's migration has written.
    pub uncertain_rows: RefCell<HashSet<(TableId, RowId)>>,
}

/// What a lookup has found for one reference.
enum Finding {
    Value(String),
    /// Only rows with the same identifiers, of which none is certainly the right one.
    Ambiguous,
}

/// Returns the key of the row that `change` inserts, if that has one column.
fn find_inserted_key(change: &RowChange) -> Option<&String> {
    change
        .new_values
        .get(find_key(&change.table)?)?
        .as_ref()
        .filter(|_| change.operation == RowOperation::Insert)
}

/// Whether the migration of the generation at `snapshot_time` may have written its own version of the row that `dated`
/// inserts. That has another key.
fn may_be_backfilled(dated: &DatedDifference, snapshot_time: Timestamp) -> bool {
    matches!(&dated.difference, RowDifference::Extra(change) if find_inserted_key(change).is_some())
        && dated.date.get_time() <= snapshot_time
}

/// A write before the generation must leave its values, whether or not that generation's migration has them already.
fn mark_backfill(production: &ProductionState, dated: &mut DatedDifference) {
    let precedes_generation =
        production.generation.as_ref().is_some_and(|it| dated.date.get_time() <= it.timestamp);
    if !precedes_generation && dated.first_difference.is_none() {
        return;
    }
    let backfill = match production.has_table(Side::Control, &get_change(&dated.difference).table) {
        true => Backfill::AddedColumns,
        false => Backfill::AddedTable,
    };
    if let Some(first) = dated.first_difference.take() {
        dated.base = dated.base.take().map(|base| base.make_absolute(backfill, &first, true));
    }
    if precedes_generation {
        dated.backfill = backfill;
    }
}

impl Resolver {
    /// Takes account of the keys that an earlier engine has found. Their rows may have changed since.
    pub fn add_resolved_keys(&self, keys: impl IntoIterator<Item = (u64, String)>) {
        self.values.borrow_mut().extend(keys);
    }

    /// Replaces the references in `differences`, which `production` must cover, and appends those that delete the
    /// migration's versions of their rows. Returns the keys of production's inserts that it has looked up.
    pub async fn resolve_differences(
        &self,
        production: &ProductionState,
        differences: &mut Vec<DatedDifference>,
    ) -> Result<Vec<(u64, String)>, ReplayError> {
        let _guard = self.lock.lock().await;
        let (mut pending, mut deleted_ids) = (HashMap::default(), HashSet::default());
        let mut updates = Vec::new();
        for DatedDifference { difference, references, .. } in differences.iter() {
            let change = get_change(difference);
            let key = find_key(&change.table)
                .and_then(|index| get_row_values(change).get(index)?.as_ref());
            let own = references.iter().find(|it| key.is_some_and(|key| it.aliases.contains(key)));
            let table = identify_table(&change.table);
            match (own, difference) {
                (Some(own), RowDifference::Columns { .. } | RowDifference::Missing(_))
                    if change.operation == RowOperation::Delete =>
                {
                    _ = deleted_ids.insert(own.id)
                }
                (Some(own), RowDifference::Columns { control, .. })
                    if control.operation == RowOperation::Update
                        && own.source != Source::Migration =>
                {
                    updates.push((own.id, control))
                }
                (None, RowDifference::Columns { .. } | RowDifference::Missing(_)) => self
                    .taken_keys
                    .borrow_mut()
                    .extend(find_inserted_key(change).map(|it| (table, it.clone()))),
                _ => {}
            }
            pending.extend(references.iter().map(|it| (it.id, it.clone())));
        }
        for (id, update) in updates {
            pending.entry(id).and_modify(|reference| reference.apply_update(update));
        }
        pending.retain(|id, _| !deleted_ids.contains(id));
        let keys = self.resolve_references(production, pending).await?;
        for dated in differences.iter_mut() {
            for reference in std::mem::take(&mut dated.references) {
                let values = self.values.borrow();
                let Some(value) = values.get(&reference.id) else {
                    match reference.source {
                        _ if deleted_ids.contains(&reference.id) => {}
                        Source::Insertion(_) => dated.is_keyed = false,
                        Source::Migration => self.mark_uncertain(get_change(&dated.difference)),
                    }
                    continue;
                };
                visit_values(&mut dated.difference, |it| reference.replace_alias(it, value));
            }
        }
        self.remove_backfilled_rows(production, differences).await?;
        differences.iter_mut().for_each(|dated| mark_backfill(production, dated));
        Ok(keys)
    }

    fn mark_uncertain(&self, change: &RowChange) {
        self.uncertain_rows
            .borrow_mut()
            .insert((identify_table(&change.table), identify_row(change)));
    }

    /// Looks up each row of `pending` after those whose values identify it.
    async fn resolve_references(
        &self,
        production: &ProductionState,
        references: HashMap<u64, RowReference>,
    ) -> Result<Vec<(u64, String)>, ReplayError> {
        let (mut keys, mut pending) = (Vec::new(), Vec::new());
        for reference in references.values() {
            let mut values = self.values.borrow_mut();
            values.extend(reference.known_value.clone().map(|it| (reference.id, it)));
            match values.get(&reference.id) {
                Some(value) => {
                    _ = self
                        .taken_keys
                        .borrow_mut()
                        .insert((identify_table(&reference.table), value.clone()))
                }
                None => pending.push(reference.clone()),
            }
        }
        while !pending.is_empty() {
            let pending_ids = HashSet::from_iter(pending.iter().map(|it| it.id));
            let is_ready =
                |it: &mut RowReference| it.parent_ids.iter().all(|id| !pending_ids.contains(id));
            let mut ready = Vec::from_iter(pending.extract_if(.., is_ready));
            if ready.is_empty() {
                ready = std::mem::take(&mut pending);
            }
            for RowReference { table, values, parent_ids, .. } in &mut ready {
                for parent in parent_ids.iter().filter_map(|id| references.get(id)) {
                    if let Some(resolved) = self.values.borrow().get(&parent.id) {
                        visit_row(table, values, &mut |it| parent.replace_alias(it, resolved));
                    }
                }
            }
            // Of equal rows, the newest insert has the highest key.
            ready.sort_by_key(|it| Reverse((it.source, it.id)));
            let mut findings = self.find_values(production, &ready).await?;
            for reference in &ready {
                if let Some(Finding::Value(value)) = findings.remove(&reference.id) {
                    keys.extend(
                        (reference.source != Source::Migration)
                            .then(|| (reference.id, value.clone())),
                    );
                    self.values.borrow_mut().insert(reference.id, value);
                }
            }
        }
        Ok(keys)
    }

    /// Looks for rows with all values of `references`, and then for those that another writer has changed.
    async fn find_values(
        &self,
        production: &ProductionState,
        references: &[RowReference],
    ) -> Result<HashMap<u64, Finding>, ReplayError> {
        let mut groups = HashMap::<(&Arc<TableSchema>, bool), Vec<&RowReference>>::default();
        for reference in references {
            groups
                .entry((&reference.table, reference.source == Source::Migration))
                .or_default()
                .push(reference);
        }
        let mut findings = HashMap::default();
        for ((table, is_migrated), mut references) in groups {
            let side = if is_migrated { Side::Candidate } else { Side::Control };
            let all = Vec::from_iter(1..table.columns.len());
            let identifiers =
                Vec::from_iter(all.iter().copied().filter(|&it| is_identifier(&table.columns[it])));
            let mut passes = vec![all, identifiers];
            passes.dedup();
            for indexes in passes.iter().filter(|it| !it.is_empty()) {
                references.retain(|it| !findings.contains_key(&it.id));
                for batch in references.chunks(BATCH_SIZE) {
                    let rows = Vec::from_iter(batch.iter().map(|it| &it.values[..]));
                    let lookup = RowLookup {
                        table,
                        rows: &rows,
                        indexes,
                        limit: MAX_CANDIDATE_COUNT + batch.len(),
                    };
                    let found = production.find_rows(side, &lookup).await?;
                    for (reference, rows) in batch.iter().zip(found) {
                        findings.extend(
                            self.choose_row(production, reference, rows)
                                .map(|it| (reference.id, it)),
                        );
                    }
                }
            }
        }
        Ok(findings)
    }

    /// Takes one of `rows` that equals `reference`, or else the only one that agrees best, and in half of the values.
    fn choose_row(
        &self,
        production: &ProductionState,
        reference: &RowReference,
        rows: Vec<Vec<ColumnValue>>,
    ) -> Option<Finding> {
        let (table, mut taken_keys) =
            (identify_table(&reference.table), self.taken_keys.borrow_mut());
        // Many differences can refer to one row of the migration, but each insert has one stored version.
        let is_exclusive = reference.aliases.is_empty() || reference.source != Source::Migration;
        let rank_row = |row: Vec<ColumnValue>| {
            let equal_count =
                row.iter().zip(&reference.values).skip(1).filter(|it| it.0 == it.1).count();
            let value = row.into_iter().next()??;
            let is_preferred = match reference.source {
                Source::Migration => reference.aliases.contains(&value),
                Source::Insertion(time) => {
                    !is_inserted_after(production, &reference.table, &value, time)
                }
            };
            (!is_exclusive || !taken_keys.contains(&(table, value.clone()))).then_some((
                equal_count,
                is_preferred,
                value,
            ))
        };
        let mut rows = Vec::from_iter(rows.into_iter().filter_map(rank_row));
        rows.sort_by_key(|it| Reverse((it.0, it.1)));
        let (column_count, (equal_count, is_preferred, value)) =
            (reference.values.len() - 1, rows.first()?.clone());
        let is_unique = rows.get(1).is_none_or(|it| (it.0, it.1) != (equal_count, is_preferred));
        if equal_count < column_count && !(is_unique && equal_count * 2 >= column_count) {
            return Some(Finding::Ambiguous);
        }
        if is_exclusive {
            taken_keys.insert((table, value.clone()));
        }
        Some(Finding::Value(value))
    }

    /// A generation's migration may have backfilled a table that only the candidate has, for rows of production whose
    /// requests have written that table themselves.
    async fn remove_backfilled_rows(
        &self,
        production: &ProductionState,
        differences: &mut Vec<DatedDifference>,
    ) -> Result<(), ReplayError> {
        let snapshot_time =
            production.generation.as_ref().map(|it| it.timestamp).unwrap_or_default();
        let mut rows = HashMap::<RowId, (DatedDifference, RowChange)>::default();
        for dated in differences.iter().filter(|it| it.date.get_time() <= snapshot_time) {
            let (change, id) =
                (get_change(&dated.difference), identify_row(get_change(&dated.difference)));
            if may_be_backfilled(dated, snapshot_time)
                && !production.has_table(Side::Control, &change.table)
            {
                rows.insert(id, (dated.clone(), change.clone()));
            } else if let Some(row) =
                rows.get_mut(&id).filter(|_| change.operation == RowOperation::Update)
            {
                row.1 = change.clone();
            }
        }
        // Two sessions can draw the same key.
        let rows = HashMap::from_iter(
            rows.into_iter().map(|(id, row)| (hash_value((id, row.0.date.get_time())), row)),
        );
        let mut references = Vec::new();
        for (&id, (_, RowChange { table, new_values, .. })) in &rows {
            let (key, is_selected) =
                (find_key(table).unwrap_or_default(), |index| is_stable(&table.columns[index]));
            // With a key that is taken from another row, the insert replaces the migration's row.
            if has_drawn_key(table) {
                let reference =
                    RowReference::new(Source::Migration, (table, new_values), key, is_selected);
                references.push(RowReference { id, aliases: Vec::new(), ..reference });
            }
        }
        let unknown = Vec::from_iter(
            references.iter().filter(|it| !self.values.borrow().contains_key(&it.id)).cloned(),
        );
        for (id, finding) in self.find_values(production, &unknown).await? {
            match finding {
                Finding::Value(key) => _ = self.values.borrow_mut().insert(id, key),
                Finding::Ambiguous => self.mark_uncertain(&rows[&id].1),
            }
        }
        for (id, (insert, RowChange { table, mut new_values, .. })) in rows {
            let (index, key) =
                (find_key(&table).unwrap_or_default(), self.values.borrow().get(&id).cloned());
            if key.is_some() && key != new_values[index] {
                new_values[index] = key;
                let change = RowChange {
                    old_values: new_values,
                    ..RowChange::without_values(table, RowOperation::Delete)
                };
                differences.push(DatedDifference::new(
                    insert.date,
                    RowDifference::Extra(change),
                    insert.is_shared,
                ));
            }
        }
        Ok(())
    }
}

/// Whether the retained transactions show that production has inserted the row with `key` after `time`.
fn is_inserted_after(
    production: &ProductionState,
    table: &TableSchema,
    key: &str,
    time: Timestamp,
) -> bool {
    production.read_history(|history| {
        let indexes = history.find_row_changes(
            table,
            &[Some(key.into())],
            history.find_state(time)..history.last_state(),
        );
        let transactions = indexes.into_iter().filter_map(|index| history.get_transaction(index));
        let mut rows = transactions
            .filter(|it| it.timestamp > time + it.time_error)
            .flat_map(|it| &it.changes);
        rows.any(|it| {
            identify_table(&it.row.table) == identify_table(table)
                && find_inserted_key(&it.row).is_some_and(|it| it == key)
        })
    })
}
