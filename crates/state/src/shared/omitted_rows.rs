//! Omits the updates of a patch whose rows an execution probably does not fetch, and checks afterwards that it did
//! not. See `journal/execution-cost.md`.

use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::Mutex;
use shadowtee_branch::Branch;
use shadowtee_database::PatchOperation;

use super::catalog::Catalog;
use crate::error::Result;
use crate::fetched_rows::{TableLayout, hash_key};
use crate::{BranchSpec, FetchedRows};

/// A group's first executions with unlikely rows of a table load them, since a wrong omission costs a repetition.
const TRIAL_COUNT: u32 = 32;
/// The executions of further groups load all rows.
const MAX_GROUP_COUNT: usize = 1 << 16;

/// By group and by table's OID: how many executions have had unlikely rows, or `None` once one has fetched any.
#[derive(Default)]
pub(super) struct ReadHistory(Mutex<HashMap<u64, HashMap<u32, Option<u32>>>>);

impl ReadHistory {
    /// Counts an execution that has unlikely rows in `table_ids`. Returns the tables to watch, each with whether its
    /// unlikely rows are omitted.
    fn start_execution(
        &self,
        group: u64,
        table_ids: impl Iterator<Item = u32>,
    ) -> Vec<(u32, bool)> {
        let mut groups = self.0.lock();
        if groups.len() >= MAX_GROUP_COUNT && !groups.contains_key(&group) {
            return Vec::new();
        }
        let counts = groups.entry(group).or_default();
        for id in table_ids {
            let count = counts.entry(id).or_insert(Some(0));
            *count = count.map(|count| count.saturating_add(1));
        }
        counts.iter().filter_map(|(&id, &count)| Some((id, count? > TRIAL_COUNT))).collect()
    }

    fn record_read(&self, group: u64, table_id: u32) {
        self.0.lock().entry(group).or_default().insert(table_id, None);
    }
}

struct WatchedTable {
    id: u32,
    layout: Arc<TableLayout>,
    unlikely_keys: Vec<u64>,
    fetched_keys: Vec<u64>,
    is_omitted: bool,
}

/// The unlikely rows of one execution in one database.
#[derive(Default)]
pub(super) struct OmittedRows {
    group: u64,
    /// Those whose fetched rows are all known, and are not unlikely ones.
    tables: Vec<WatchedTable>,
}

fn changes_key(operation: &PatchOperation) -> bool {
    matches!(operation, PatchOperation::Update { table, assignments, .. }
        if assignments.iter().any(|&(index, _)| table.columns[index].is_key))
}

impl OmittedRows {
    /// Makes `branch`, which has just been reset, watch the tables in which the group of `spec` has had unlikely rows.
    /// Returns the sorted indexes of the operations to omit.
    pub async fn select_omissions(
        &mut self,
        branch: &Branch,
        catalog: &Catalog,
        spec: &BranchSpec,
    ) -> Result<Vec<usize>> {
        self.tables.clear();
        let Some(unlikely) = &spec.unlikely_rows else { return Ok(Vec::new()) };
        if spec.early_view.is_some() || spec.patch.iter().any(changes_key) {
            return Ok(Vec::new());
        }
        let mut rows_by_table = HashMap::<u32, (Vec<usize>, Vec<u64>)>::default();
        for &index in &unlikely.indexes {
            if let Some(operation) = spec.patch.get(index)
                && let Some(id) = catalog.find_table_id(operation.table())
                && let Some(key) = catalog.get_layout(id).await?.hash_updated_key(operation)
            {
                rows_by_table.entry(id).or_default().extend([(index, key)]);
            }
        }
        self.group = unlikely.group;
        let mut omitted_indexes = Vec::new();
        let table_ids = rows_by_table.keys().copied();
        for (id, is_omitted) in catalog.read_history.start_execution(self.group, table_ids) {
            if branch.watch_table(id)? {
                let (indexes, unlikely_keys) = rows_by_table.remove(&id).unwrap_or_default();
                let is_omitted = is_omitted && !indexes.is_empty();
                omitted_indexes.extend(indexes.into_iter().filter(|_| is_omitted));
                let (layout, fetched_keys) = (catalog.get_layout(id).await?.clone(), Vec::new());
                self.tables.push(WatchedTable {
                    id,
                    layout,
                    unlikely_keys,
                    fetched_keys,
                    is_omitted,
                });
            }
        }
        omitted_indexes.sort_unstable();
        Ok(omitted_indexes)
    }

    /// Returns whether the service may have read an omitted row since the last call.
    pub async fn check_reads(&mut self, branch: &mut Branch, catalog: &Catalog) -> Result<bool> {
        if self.tables.is_empty() {
            return Ok(false);
        }
        let rows = branch.take_watched_rows().await?;
        let are_rows_unknown = rows.is_none();
        for row in rows.into_iter().flatten() {
            if let Some(watched) = self.tables.iter_mut().find(|it| it.id == row.table_id) {
                let table = catalog.get_table(row.table_id).await?;
                let values = [row.old_values, Vec::new()];
                let change = table.create_change(row.operation, values, |_, _| false);
                watched.fetched_keys.push(hash_key(&change.table, &change.old_values));
            }
        }
        let is_read = |table: &mut WatchedTable| {
            are_rows_unknown
                || table.fetched_keys.iter().any(|key| table.unlikely_keys.contains(key))
        };
        let mut has_read_omitted_row = false;
        for table in self.tables.extract_if(.., is_read) {
            catalog.read_history.record_read(self.group, table.id);
            has_read_omitted_row |= table.is_omitted;
        }
        Ok(has_read_omitted_row)
    }

    /// Returns what `check_reads` has found.
    pub fn get_fetched_rows(&self) -> FetchedRows {
        let tables = self.tables.iter().map(|it| (it.layout.clone(), it.fetched_keys.clone()));
        FetchedRows { tables: tables.collect() }
    }
}
