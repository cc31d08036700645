//! The branch of one database: its patch, its sequences and its changes.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use shadowtee_branch::{
    Branch, BranchError, Extension, Fallback, FallbackReason, SequenceDraw, Summary, View,
};
use shadowtee_capture::TableSchema;
use shadowtee_capture::TransactionIdentity;
use shadowtee_database::{DatabaseEvent, PatchOperation, mark_transaction_ids};

use super::catalog::Catalog;
use super::omitted_rows::OmittedRows;
use crate::error::Result;
use crate::patches::PatchLoader;
use crate::{BranchCommits, BranchSpec, FetchedRows, GeneratedKey, StateError};

pub(super) struct DatabaseBranch {
    branch: Branch,
    catalog: Arc<Catalog>,
    patch_loader: PatchLoader,
    omitted_rows: OmittedRows,
    /// By OID: the furthest value that the service has ever drawn from a reserved range.
    furthest_values: HashMap<u32, i64>,
    /// The OID of each sequence that the last reset has supplied with values, and its table and column.
    supplied_columns: Vec<(u32, Arc<TableSchema>, usize)>,
}

/// Whether another view, and not a private database, avoids `fallback`.
fn is_view_error(fallback: &Fallback) -> bool {
    matches!(fallback.reason, FallbackReason::StateExpired | FallbackReason::InvalidSplitView)
}

impl DatabaseBranch {
    pub async fn open(
        extension: &Arc<Extension>,
        index: usize,
        catalog: &Arc<Catalog>,
    ) -> Result<Self> {
        let branch = extension.open_branch(index, &catalog.admin_config).await?;
        branch.set_clock(None);
        let ranges = catalog.sequences.iter();
        let ranges = ranges.map(|(&id, range)| (id, range.get_value(0), range.count_offsets()));
        branch.set_sequence_ranges(&Vec::from_iter(ranges))?;
        Ok(Self {
            patch_loader: PatchLoader::create(branch.get_client(), catalog.prefix.clone()).await?,
            branch,
            catalog: catalog.clone(),
            omitted_rows: OmittedRows::default(),
            furthest_values: HashMap::default(),
            supplied_columns: Vec::new(),
        })
    }

    pub async fn reset(
        &mut self,
        view: View,
        spec: &BranchSpec,
        startup_patch: &[PatchOperation],
    ) -> Result<()> {
        let draws = self.branch.get_summary().sequence_draws;
        self.record_draws(&draws);
        match self.branch.reset(view).await {
            Err(BranchError::StateUnavailable { .. }) => {
                return Err(StateError::StateUnavailable(spec.state));
            }
            result => result?,
        }
        self.branch.set_sequence_offset(spec.sequence_offset)?;
        self.supplied_columns.clear();
        for GeneratedKey { table, column, values } in &spec.generated_keys {
            if let Some(id) = self.catalog.find_sequence(table, *column).await? {
                self.branch.supply_sequence_values(id, values)?;
                self.supplied_columns.push((id, table.clone(), *column));
            }
        }
        let omitted_indexes =
            self.omitted_rows.select_omissions(&self.branch, &self.catalog, spec).await?;
        let client = self.branch.get_client();
        self.patch_loader.load_patches(client, startup_patch, spec, &omitted_indexes).await
    }

    pub async fn apply_with_triggers(&mut self, operations: &[PatchOperation]) -> Result<()> {
        let (client, statement) =
            (self.branch.get_client(), "SELECT shadowtee_branch.report_transaction()");
        self.patch_loader.apply_with_triggers(client, operations, Some(statement)).await
    }

    /// Adds this database's part to `rows`. Returns whether the service may have read a row since the last call whose
    /// operation the reset has omitted.
    pub async fn check_omitted_rows(&mut self, rows: &mut FetchedRows) -> Result<bool> {
        let has_read = self.omitted_rows.check_reads(&mut self.branch, &self.catalog).await?;
        rows.extend(self.omitted_rows.get_fetched_rows());
        Ok(has_read)
    }

    pub fn find_unsupported(&self) -> Option<String> {
        self.branch.get_summary().fallback.filter(|it| !is_view_error(it)).map(|it| it.detail)
    }

    /// Adds this database's part to `commits`.
    pub async fn read_commits(&mut self, commits: &mut BranchCommits) -> Result<Summary> {
        let transactions = self.branch.read_transactions().await?;
        let mut summary = self.branch.get_summary();
        let drawn_count = self.record_draws(&summary.sequence_draws);
        commits.drawn_sequence_count = commits.drawn_sequence_count.max(drawn_count);
        commits.drawn_keys.extend(self.supplied_columns.iter().map(|(id, table, column)| {
            let draws = summary.sequence_draws.iter().filter(|draw| draw.sequence_id == *id);
            GeneratedKey {
                table: table.clone(),
                column: *column,
                values: draws.map(|it| it.value).collect(),
            }
        }));
        let draws = summary.sequence_draws.iter().filter(|draw| draw.is_supplied);
        let supplied_values = HashSet::from_iter(draws.map(|draw| (draw.sequence_id, draw.value)));
        let has_produced = |id, value| {
            let is_reserved = |&last| self.catalog.sequences[&id].has_produced(value, last);
            supplied_values.contains(&(id, value))
                || self.furthest_values.get(&id).is_some_and(is_reserved)
        };
        for transaction in transactions {
            let mut rows = Vec::with_capacity(transaction.changes.len());
            for change in transaction.changes {
                let table_id = change.partition_id.unwrap_or(change.table_id);
                let (table, values) = (
                    self.catalog.get_table(table_id).await?,
                    [change.old_values, change.new_values],
                );
                rows.push(table.create_change(change.operation, values, has_produced));
            }
            mark_transaction_ids(&mut rows, transaction.id);
            commits.transaction_ids.push(TransactionIdentity::new(transaction.id, &rows));
            commits.transactions.extend(Some(rows).filter(|rows| !rows.is_empty()));
            let notifications = transaction.notifications.into_iter();
            commits.events.extend(
                notifications
                    .map(|it| DatabaseEvent::from_notification(it.channel, Some(it.payload))),
            );
        }
        for &id in &summary.read_table_ids {
            commits.read_tables.push(self.catalog.get_table(id).await?.schema().clone());
        }
        if let Some(fallback) = summary.fallback.take() {
            commits.has_stale_transaction |= fallback.reason == FallbackReason::OpenTransaction;
            match is_view_error(&fallback) {
                true => commits.view_error.get_or_insert(fallback.detail),
                false => commits.unsupported.get_or_insert(fallback.detail),
            };
        }
        Ok(summary)
    }

    /// Returns the most of `draws` that are from the reserved range of one sequence.
    fn record_draws(&mut self, draws: &[SequenceDraw]) -> u64 {
        let mut counts = HashMap::<u32, u64>::default();
        for draw in draws.iter().filter(|draw| !draw.is_supplied) {
            let Some(range) = self.catalog.sequences.get(&draw.sequence_id) else { continue };
            let furthest_value = self.furthest_values.entry(draw.sequence_id).or_insert(draw.value);
            if !range.has_produced(draw.value, *furthest_value) {
                *furthest_value = draw.value;
            }
            *counts.entry(draw.sequence_id).or_default() += 1;
        }
        counts.into_values().max().unwrap_or(0)
    }
}
