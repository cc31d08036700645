//! Writes a session's differences from production, whether or not their rows exist.

use std::pin::pin;
use std::sync::Arc;

use foldhash::HashMap;
use futures::TryStreamExt;
use futures::future::join_all;
use shadowtee_capture::{ColumnValue, TableSchema};
use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, Row, Statement};

use super::executor::configure_session;
use super::patch_sql::{Builder, Query};
use super::target::Target;
use super::{BEGIN_WITH_TRIGGERS, SUPPRESS_TRIGGERS, StatementError};
use crate::error::{Result, SqlContext};

/// The caches are emptied at this size.
const MAX_STATEMENT_COUNT: usize = 256;

/// One write before an execution. Each list of values has one for each of `table.columns`, which are
/// matched with the database's columns by name. `old_values` identify a row by the columns with `is_key`,
/// or by all values if there is no such column.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the type's comment describes the fields")]
pub enum PatchOperation {
    /// Inserts a row, or updates the row that has its key.
    Upsert { table: Arc<TableSchema>, values: Vec<ColumnValue> },
    /// Deletes one row.
    Delete { table: Arc<TableSchema>, old_values: Vec<ColumnValue> },
    /// Changes some columns of one row. Each is an index into `table.columns`.
    Update {
        table: Arc<TableSchema>,
        old_values: Vec<ColumnValue>,
        assignments: Vec<(usize, Assignment)>,
    },
}

/// The new value of one column.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Assignment {
    /// This value.
    Value(ColumnValue),
    /// The stored value plus this decimal number.
    Increment(String),
    /// `value` if the stored value is `expected`, and otherwise the stored value.
    #[allow(missing_docs, reason = "the variant's comment describes the fields")]
    Replace { expected: ColumnValue, value: ColumnValue },
}

/// What happens where a stored row differs from the one that an operation expects.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Precedence {
    /// An upsert updates the row with its key, and a deletion removes it.
    Patch,
    /// An upsert that conflicts with a row does nothing, and a deletion removes only an equal row.
    StoredRow,
}

impl PatchOperation {
    /// The table that it writes to.
    pub fn table(&self) -> &Arc<TableSchema> {
        match self {
            Self::Upsert { table, .. }
            | Self::Delete { table, .. }
            | Self::Update { table, .. } => table,
        }
    }
}

/// Whether `error` says that two rows conflict, which another order of the same writes may avoid.
fn is_conflict(error: &StatementError) -> bool {
    matches!(error, StatementError::Sql(error)
        if matches!(error.code(), Some(&SqlState::UNIQUE_VIOLATION | &SqlState::EXCLUSION_VIOLATION)))
}

/// The prepared statements of one superuser's session, in which no trigger fires for a patch.
pub struct PatchWriter {
    schema_prefix: String,
    targets: HashMap<Arc<TableSchema>, Target>,
    statements: HashMap<String, Statement>,
}

impl PatchWriter {
    /// Configures the session of `client`. The schemas of the operations' tables start with `schema_prefix`.
    pub async fn create(client: &Client, schema_prefix: &str) -> Result<Self> {
        configure_session(client).await?;
        client.batch_execute(SUPPRESS_TRIGGERS).await.describe_sql("disable triggers")?;
        let (targets, statements) = Default::default();
        Ok(Self { schema_prefix: schema_prefix.into(), targets, statements })
    }

    /// Applies `operations` in order as one transaction, which usually takes one round trip once its statements
    /// are prepared. Only the resulting rows must satisfy unique constraints. `client` is the one that the writer
    /// was created with.
    pub async fn apply_patch(
        &mut self,
        client: &Client,
        operations: &[&PatchOperation],
        precedence: Precedence,
    ) -> Result<(), StatementError> {
        if self.statements.len() > MAX_STATEMENT_COUNT {
            (self.targets, self.statements) = Default::default();
        }
        let (mut queries, mut sets_identity) = (Vec::with_capacity(operations.len() + 2), false);
        for operation in operations {
            let mut builder = Builder::new(self.resolve_target(client, operation.table()).await?);
            sets_identity |= builder.sets_identity(operation);
            queries.extend(builder.build_operation(operation, precedence)?);
        }
        if !sets_identity {
            if queries.len() > 1 {
                queries.insert(0, Query::from("BEGIN"));
                // After an error, the server takes COMMIT as ROLLBACK.
                queries.push(Query::from("COMMIT"));
            }
            match self.execute_queries(client, &queries).await {
                Err(error) if is_conflict(&error) => {}
                result => return result.map(drop),
            }
        }
        client.batch_execute("BEGIN").await?;
        let result = self.reinsert_rows(client, operations.to_vec(), precedence).await;
        client.batch_execute(if result.is_ok() { "COMMIT" } else { "ROLLBACK" }).await?;
        result
    }

    /// Applies `operations`, which are production's changes, as one transaction in which a migration's triggers fire.
    /// That starts with `statement`, if there is one.
    pub async fn apply_with_triggers(
        &mut self,
        client: &Client,
        operations: &[&PatchOperation],
        statement: Option<&str>,
    ) -> Result<(), StatementError> {
        let prologue = BEGIN_WITH_TRIGGERS.split(';').chain(statement);
        let mut queries = Vec::from_iter(prologue.map(Query::from));
        for operation in operations {
            // With the other precedence, an insert would also fire the triggers of an update statement.
            let is_insert = matches!(operation, PatchOperation::Upsert { .. });
            let precedence = if is_insert { Precedence::StoredRow } else { Precedence::Patch };
            let mut builder = Builder::new(self.resolve_target(client, operation.table()).await?);
            queries.extend(builder.build_operation(operation, precedence)?);
        }
        queries.push(Query::from("COMMIT"));
        self.execute_queries(client, &queries).await.map(drop)
    }

    /// Deletes every row that `operations` change, and then inserts their new versions. Unlike updates, that can
    /// set a `GENERATED ALWAYS` identity, and exchange the unique values of two rows.
    async fn reinsert_rows(
        &mut self,
        client: &Client,
        mut operations: Vec<&PatchOperation>,
        precedence: Precedence,
    ) -> Result<(), StatementError> {
        while !operations.is_empty() {
            let removals = operations.iter().map(|operation| {
                Builder::new(&self.targets[operation.table()]).build_removal(operation, precedence)
            });
            let removals: Vec<_> = removals.collect::<Result<_, _>>()?;
            let removed_rows = self.execute_queries(client, &removals).await?;
            let (mut insertions, mut unapplied) = (Vec::new(), Vec::new());
            for (operation, rows) in operations.into_iter().zip(&removed_rows) {
                let mut builder = Builder::new(&self.targets[operation.table()]);
                match (operation, rows.first()) {
                    (PatchOperation::Delete { .. }, Some(_)) => {}
                    (_, Some(row)) => {
                        insertions.push(builder.build_reinsertion(operation, row.get(0))?)
                    }
                    (PatchOperation::Upsert { .. }, None) => {
                        insertions.extend(builder.build_operation(operation, precedence)?)
                    }
                    // Its row may be one that an earlier operation has yet to insert.
                    _ => unapplied.push(operation),
                }
            }
            self.execute_queries(client, &insertions).await?;
            operations = if insertions.is_empty() { Vec::new() } else { unapplied };
        }
        Ok(())
    }

    /// Returns the rows of `table`, or `None` if they exceed `max_bytes`.
    pub async fn read_rows(
        &mut self,
        client: &Client,
        table: &Arc<TableSchema>,
        max_bytes: usize,
    ) -> Result<Option<Vec<Vec<ColumnValue>>>, StatementError> {
        let query = Builder::new(self.resolve_target(client, table).await?).build_scan()?;
        let mut stream = pin!(client.query_raw(&query.text, &query.parameters).await?);
        let (mut rows, mut byte_count) = (Vec::new(), 0);
        while let Some(row) = stream.try_next().await? {
            byte_count += row.raw_size_bytes() + table.columns.len() * size_of::<ColumnValue>();
            if byte_count > max_bytes {
                return Ok(None);
            }
            rows.push(row.get(0));
        }
        Ok(Some(rows))
    }

    async fn resolve_target(
        &mut self,
        client: &Client,
        table: &Arc<TableSchema>,
    ) -> Result<&Target, StatementError> {
        if !self.targets.contains_key(table) {
            let schema = table.schema.strip_prefix(&self.schema_prefix).unwrap_or_default();
            let local_table = TableSchema { schema: schema.into(), ..(**table).clone() };
            let target = Target::read(client, &Arc::new(local_table), true, &[]).await?;
            self.targets.insert(table.clone(), target);
        }
        Ok(&self.targets[table])
    }

    /// Sends `queries` without waiting, and returns the rows of each or the first error.
    async fn execute_queries(
        &mut self,
        client: &Client,
        queries: &[Query<'_>],
    ) -> Result<Vec<Vec<Row>>, StatementError> {
        for Query { text, .. } in queries {
            if !self.statements.contains_key(text) {
                self.statements.insert(text.clone(), client.prepare(text).await?);
            }
        }
        // Each request is sent when its future is first polled, which happens in this order.
        let calls = queries.iter().map(async |Query { text, parameters }| {
            client.query_raw(&self.statements[text], parameters).await?.try_collect().await
        });
        Ok(join_all(calls).await.into_iter().collect::<Result<_, _>>()?)
    }
}
