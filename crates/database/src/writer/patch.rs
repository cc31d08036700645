//! Writes a session's differences from production, whether or not their rows exist.

use std::sync::Arc;

use foldhash::HashMap;
use futures::future::join_all;
use shadowtee_capture::{ColumnValue, TableSchema};
use tokio_postgres::{Client, Statement};

use super::executor::configure_session;
use super::target::{Target, TargetColumn};
use super::{SUPPRESS_TRIGGERS, StatementError};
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

/// The prepared statements of one superuser's session, in which no trigger fires.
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

    /// Applies `operations` in order as one transaction, which takes one round trip once its statements
    /// are prepared. `client` is the one that the writer was created with.
    pub async fn apply_patch(
        &mut self,
        client: &Client,
        operations: &[&PatchOperation],
        precedence: Precedence,
    ) -> Result<(), StatementError> {
        if self.statements.len() > MAX_STATEMENT_COUNT {
            (self.targets, self.statements) = Default::default();
        }
        let mut executions = Vec::with_capacity(operations.len() + 2);
        for operation in operations {
            let table = operation.table();
            if !self.targets.contains_key(table) {
                let schema = table.schema.strip_prefix(&self.schema_prefix).unwrap_or_default();
                let local_table = TableSchema { schema: schema.into(), ..(**table).clone() };
                let target = Target::read(client, &Arc::new(local_table), true, &[]).await?;
                self.targets.insert(table.clone(), target);
            }
            let mut builder =
                Builder { target: &self.targets[table], precedence, parameters: Vec::new() };
            if let Some(text) = builder.format_operation(operation)? {
                let parameters = builder.parameters;
                executions.push((self.prepare_statement(client, &text).await?, parameters));
            }
        }
        if executions.len() > 1 {
            executions.insert(0, (self.prepare_statement(client, "BEGIN").await?, Vec::new()));
            // After an error, the server takes COMMIT as ROLLBACK.
            executions.push((self.prepare_statement(client, "COMMIT").await?, Vec::new()));
        }
        // Each request is sent when its future is first polled, which happens in this order.
        let calls =
            executions.iter().map(|(statement, values)| client.execute_raw(statement, values));
        Ok(join_all(calls).await.into_iter().try_for_each(|result| result.map(drop))?)
    }

    async fn prepare_statement(
        &mut self,
        client: &Client,
        text: &str,
    ) -> Result<Statement, StatementError> {
        if !self.statements.contains_key(text) {
            self.statements.insert(text.into(), client.prepare(text).await?);
        }
        Ok(self.statements[text].clone())
    }
}

fn is_assignable(column: &TargetColumn) -> bool {
    !column.is_computed && !column.is_always_identity
}

/// Builds one statement, in which the table is called `target`.
struct Builder<'t, 'v> {
    target: &'t Target,
    precedence: Precedence,
    parameters: Vec<Option<&'v str>>,
}

impl<'v> Builder<'_, 'v> {
    /// Returns `None` if there is nothing to write.
    fn format_operation(
        &mut self,
        operation: &'v PatchOperation,
    ) -> Result<Option<String>, StatementError> {
        let (PatchOperation::Upsert { values, .. }
        | PatchOperation::Delete { old_values: values, .. }
        | PatchOperation::Update { old_values: values, .. }) = operation;
        if values.len() != self.target.columns.len() {
            let name = &self.target.quoted_name;
            return Err(StatementError::Incompatible(format!("a row of {name} lacks values")));
        }
        match operation {
            PatchOperation::Upsert { .. } => self.format_upsert(values).map(Some),
            PatchOperation::Delete { .. } => {
                let (rows, mut lookup) = (self.target.format_rows(), self.format_lookup(values)?);
                if self.precedence == Precedence::StoredRow {
                    lookup += &format!(" AND {}", self.format_equalities(values, false)?);
                }
                Ok(Some(format!("DELETE FROM {rows} AS target WHERE {lookup}")))
            }
            PatchOperation::Update { assignments, .. } => {
                let (target, mut clauses) = (self.target, Vec::new());
                for (index, assignment) in assignments {
                    let column = target.get_column(*index)?;
                    if is_assignable(column) {
                        clauses.push(self.format_assignment(column, assignment));
                    }
                }
                self.format_update(values, &clauses)
            }
        }
    }

    fn add_parameter(&mut self, value: Option<&'v str>) -> String {
        self.parameters.push(value);
        format!("${}::text", self.parameters.len())
    }

    fn list_stored_columns(&self) -> Vec<usize> {
        let is_computed = |index| self.target.has_column_that(index, |column| column.is_computed);
        (0..self.target.columns.len()).filter(|&index| !is_computed(index)).collect()
    }

    /// Compares the key's columns if `is_key`, and otherwise all stored ones.
    fn format_equalities(
        &mut self,
        values: &'v [ColumnValue],
        is_key: bool,
    ) -> Result<String, StatementError> {
        let (target, mut condition) = (self.target, String::from("true"));
        for index in if is_key { target.key.clone() } else { self.list_stored_columns() } {
            let (column, value) =
                (target.get_column(index)?, self.add_parameter(values[index].as_deref()));
            condition += &format!(" AND {}", column.format_equality("target", &value, is_key));
        }
        Ok(condition)
    }

    /// Returns a condition that selects at most one row.
    fn format_lookup(&mut self, values: &'v [ColumnValue]) -> Result<String, StatementError> {
        let target = self.target;
        let condition = self.format_equalities(values, target.is_key_unique)?;
        Ok(match target.is_key_unique {
            true => condition,
            false => format!(
                "(tableoid, ctid) = (SELECT tableoid, ctid FROM {} AS target WHERE {condition} LIMIT 1)",
                target.format_rows()
            ),
        })
    }

    fn format_assignment(&mut self, column: &TargetColumn, assignment: &'v Assignment) -> String {
        let TargetColumn { quoted_name: name, base_type, .. } = column;
        match assignment {
            Assignment::Value(value) => {
                format!("{name} = {}::{base_type}", self.add_parameter(value.as_deref()))
            }
            Assignment::Increment(value) => {
                format!("{name} = {name} + {}::{base_type}", self.add_parameter(Some(value)))
            }
            Assignment::Replace { expected, value } => {
                let [expected, value] =
                    [expected, value].map(|it| self.add_parameter(it.as_deref()));
                let condition = column.format_equality("target", &expected, false);
                format!("{name} = CASE WHEN {condition} THEN {value}::{base_type} ELSE {name} END")
            }
        }
    }

    fn format_update(
        &mut self,
        old_values: &'v [ColumnValue],
        clauses: &[String],
    ) -> Result<Option<String>, StatementError> {
        if clauses.is_empty() {
            return Ok(None);
        }
        let (rows, lookup) = (self.target.format_rows(), self.format_lookup(old_values)?);
        Ok(Some(format!("UPDATE {rows} AS target SET {} WHERE {lookup}", clauses.join(", "))))
    }

    fn format_upsert(&mut self, values: &'v [ColumnValue]) -> Result<String, StatementError> {
        let (target, mut names, mut expressions) = (self.target, Vec::new(), Vec::new());
        let mut clauses = Vec::new();
        for index in self.list_stored_columns() {
            let (column, value) =
                (target.get_column(index)?, self.add_parameter(values[index].as_deref()));
            names.push(column.quoted_name.as_str());
            let expression = format!("{value}::{}", column.base_type);
            if is_assignable(column) && !target.key.contains(&index) {
                clauses.push(format!("{} = {expression}", column.quoted_name));
            }
            expressions.push(expression);
        }
        let insert = format!(
            "INSERT INTO {} ({}) OVERRIDING SYSTEM VALUE SELECT {}",
            target.quoted_name,
            names.join(", "),
            expressions.join(", ")
        );
        if self.precedence == Precedence::StoredRow {
            let (rows, lookup) = (target.format_rows(), self.format_lookup(values)?);
            let action = if target.has_deferrable_index { "" } else { "ON CONFLICT DO NOTHING" };
            return Ok(format!(
                "{insert} WHERE NOT EXISTS (SELECT FROM {rows} AS target WHERE {lookup}) {action}"
            ));
        }
        if !target.is_key_unique {
            return Ok(insert);
        }
        let existing = match self.format_update(values, &clauses)? {
            Some(update) => format!("{update} RETURNING 1"),
            None => {
                let (rows, lookup) = (target.format_rows(), self.format_lookup(values)?);
                format!("SELECT FROM {rows} AS target WHERE {lookup}")
            }
        };
        Ok(format!(
            "WITH existing AS ({existing}) {insert} WHERE NOT EXISTS (SELECT FROM existing)"
        ))
    }
}
