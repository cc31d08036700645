//! Applies production's masked changes to the follower, and reads back what they stored.
//!
//! Production reports only the key of an old row, masking does not keep a value's canonical text
//! form, and a generated column must be computed from masked values. The stored rows have none of
//! these problems, so the change log gets those.

use std::sync::Arc;

use foldhash::HashMap;
use shadowtee_capture::{ColumnValue, RowChange, RowOperation, TableSchema};
use tokio_postgres::{Client, Row};

use super::StatementError;
use super::executor::Executor;
use super::plan::{Group, UpdateScope, Write, plan_batches, plan_serially};
use super::sql::Output;
use crate::changes::read_table_schema;
use crate::decoding::TableName;
use crate::error::Result;
use crate::{LoggedChange, SEARCH_PATH_STATEMENT};

/// Production reports only the keys of the rows that it replaces, whatever their size.
const MAX_IMAGE_BYTES: usize = 16 << 20;

/// The session that writes to the follower's cluster.
pub struct SourceWriter {
    executor: Executor,
    /// Each table or partition as a change stream reports it, by OID.
    reported_tables: HashMap<u32, Arc<TableSchema>>,
    has_open_transaction: bool,
}

impl SourceWriter {
    /// `client` must be a superuser's.
    pub async fn create(client: Client) -> Result<Self> {
        let executor = Executor::create(client, Output::Images).await?;
        Ok(Self { executor, reported_tables: HashMap::default(), has_open_transaction: false })
    }

    /// Applies `changes`, and begins a transaction if none is open. A change's `table` needs only
    /// names and `is_key`. Its `old_values` need only the key, or without one, the stored columns.
    ///
    /// [`StatementError::ImagesTooLarge`] has no effect, and fewer changes can be applied next. After
    /// any other error or a cancellation, call [`roll_back`](Self::roll_back).
    pub async fn apply_changes(
        &mut self,
        changes: &[LoggedChange],
    ) -> Result<StoredRows, StatementError> {
        if changes.is_empty() {
            return Ok(StoredRows(Vec::new()));
        }
        let tables = changes.iter().map(|change| &change.row.table).collect();
        let indexes = self.executor.resolve_targets(tables).await?;
        let writes = changes.iter().zip(indexes);
        let writes: Vec<_> = writes
            .map(|(change, index)| Write::new(index, &change.row, &change.unchanged_columns))
            .collect();
        let prologue = match std::mem::replace(&mut self.has_open_transaction, true) {
            true => "RELEASE batch; SAVEPOINT batch",
            false => "BEGIN; SAVEPOINT batch",
        };
        let mut groups = plan_batches(&writes, &self.executor.targets, UpdateScope::AllColumns);
        let mut result = self.execute_groups(prologue, &groups, &writes).await?;
        if result.as_ref().is_err_and(|error| !matches!(error, StatementError::ImagesTooLarge)) {
            groups = plan_serially(&writes, &self.executor.targets, UpdateScope::AllColumns);
            result = self.execute_groups("", &groups, &writes).await?;
        }
        let results = result?;
        let mut stored_rows = vec![None; changes.len()];
        for (Group { shape, write_indexes, .. }, rows) in groups.iter().zip(results) {
            if shape.operation == RowOperation::Truncate {
                for &index in write_indexes {
                    let TableSchema { schema, name, .. } = &*changes[index].row.table;
                    let name = TableName { schema: schema.into(), name: name.into() };
                    stored_rows[index] = Some((self.read_table(&name).await?, None));
                }
            }
            for (row_index, row) in rows.into_iter().enumerate() {
                let position = row.get::<_, i32>(0) as usize;
                let index = write_indexes[position.checked_sub(1).unwrap_or(row_index)];
                stored_rows[index] = Some((self.get_reported_table(row.get(1)).await?, Some(row)));
            }
        }
        Ok(StoredRows(stored_rows))
    }

    /// After an inner error, the transaction is as it was before the call.
    async fn execute_groups(
        &mut self,
        prologue: &str,
        groups: &[Group],
        writes: &[Write<'_>],
    ) -> Result<Result<Vec<Vec<Row>>, StatementError>, StatementError> {
        let executions = self.executor.prepare_groups(groups, writes).await?;
        let max_bytes = if writes.len() > 1 { MAX_IMAGE_BYTES } else { usize::MAX };
        let result = self.executor.execute_pipeline(prologue, &executions, "", max_bytes).await;
        if result.is_err() {
            self.executor.client.batch_execute("ROLLBACK TO batch").await?;
        }
        Ok(result)
    }

    async fn get_reported_table(&mut self, oid: u32) -> Result<Arc<TableSchema>, StatementError> {
        if let Some(table) = self.reported_tables.get(&oid) {
            return Ok(table.clone());
        }
        let query = "SELECT nspname::text, relname::text FROM pg_class \
                     JOIN pg_namespace ON pg_namespace.oid = relnamespace WHERE pg_class.oid = $1";
        let row = self.executor.client.query_one(query, &[&oid]).await?;
        let [schema, name] = [0, 1].map(|index| row.get::<_, &str>(index).into());
        let table = self.read_table(&TableName { schema, name }).await?;
        self.reported_tables.insert(oid, table.clone());
        Ok(table)
    }

    async fn read_table(&self, name: &TableName<'_>) -> Result<Arc<TableSchema>, StatementError> {
        let client = &self.executor.client;
        // The names of types depend on the search path.
        client.batch_execute("SET search_path = pg_catalog").await?;
        let table = read_table_schema(client, name).await?;
        client.batch_execute(SEARCH_PATH_STATEMENT).await?;
        Ok(table)
    }

    /// Commits the open transaction, if there is one. The request is sent when the future is first
    /// polled, and takes effect even if that is then cancelled.
    pub async fn commit(&mut self) -> Result<(), StatementError> {
        if std::mem::take(&mut self.has_open_transaction) {
            self.executor.client.batch_execute("COMMIT").await?;
        }
        Ok(())
    }

    /// Waits for the requests of cancelled calls, and rolls back what they have not committed.
    pub async fn roll_back(&mut self) -> Result<(), StatementError> {
        self.has_open_transaction = false;
        Ok(self.executor.client.batch_execute("ROLLBACK").await?)
    }
}

/// What each of some changes has stored: its table, and unless it is a truncation, its images.
pub struct StoredRows(Vec<Option<(Arc<TableSchema>, Option<Row>)>>);

impl StoredRows {
    /// Returns each of the applied `changes` as a change stream would report it, or `None` if it had
    /// no column to set.
    pub fn decode(self, changes: Vec<LoggedChange>) -> impl Iterator<Item = Option<LoggedChange>> {
        self.0.into_iter().zip(changes).map(|(stored, change)| match stored? {
            (table, Some(row)) => Some(convert_images(&change, table, &row)),
            (table, None) => {
                Some(LoggedChange { row: RowChange { table, ..change.row }, ..change })
            }
        })
    }
}

/// `row` has the images of `change`, in the column order of its `table`.
fn convert_images(change: &LoggedChange, table: Arc<TableSchema>, row: &Row) -> LoggedChange {
    let [mut old_values, mut new_values] =
        [2, 3].map(|index| row.get::<_, Vec<ColumnValue>>(index));
    let mut unchanged_columns = change.unchanged_columns.clone();
    let supplied_names = || change.row.table.columns.iter().map(|column| &column.name);
    // Masking can move a row to a partition whose columns are in another order.
    if !supplied_names().eq(table.columns.iter().map(|column| &column.name)) {
        let order: Vec<_> = (table.columns.iter())
            .filter_map(|column| supplied_names().position(|name| *name == column.name))
            .collect();
        for values in [&mut old_values, &mut new_values] {
            *values = order.iter().filter_map(|&index| values.get(index).cloned()).collect();
        }
        unchanged_columns = ((0..).zip(order))
            .filter(|&(_, index)| change.unchanged_columns.contains(&(index as u16)))
            .map(|pair| pair.0)
            .collect();
    }
    let row = RowChange { table, operation: change.row.operation, old_values, new_values };
    LoggedChange { row, unchanged_columns }
}
