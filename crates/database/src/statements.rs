//! Executes masked changes of production as SQL statements.

use std::collections::HashMap;
use std::error::Error;

use bytes::BytesMut;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio_postgres::types::{Format, IsNull, ToSql, Type, to_sql_checked};
use tokio_postgres::{Client, Statement};

use crate::describe_sql_error;
use crate::error::{Result, SqlContext};

const MAX_PREPARED_STATEMENT_COUNT: usize = 2000;

/// A masked value that the server parses as whatever type the statement needs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TextParameter(pub Option<String>);

impl ToSql for TextParameter {
    fn to_sql(
        &self,
        _: &Type,
        output: &mut BytesMut,
    ) -> Result<IsNull, Box<dyn Error + Sync + Send>> {
        let Some(text) = &self.0 else { return Ok(IsNull::Yes) };
        output.extend_from_slice(text.as_bytes());
        Ok(IsNull::No)
    }

    fn accepts(_: &Type) -> bool {
        true
    }

    fn encode_format(&self, _: &Type) -> Format {
        Format::Text
    }

    to_sql_checked!();
}

/// One masked change of production.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MaskedStatement {
    /// The SQL, which contains no value.
    pub text: String,
    /// The values of its placeholders.
    pub parameters: Vec<TextParameter>,
    /// Whether it must affect exactly one row.
    pub changes_one_row: bool,
}

/// Why a change was not applied.
#[derive(Debug, thiserror::Error)]
pub enum StatementError {
    /// The server refused it, or the connection failed.
    #[error("a change was refused: {}", describe_sql_error(.0))]
    Sql(#[from] tokio_postgres::Error),
    /// The table's rows are not production's.
    #[error("`{text}` affected {row_count} rows")]
    RowCount {
        /// The statement.
        text: String,
        /// How many rows it affected instead of one.
        row_count: u64,
    },
}

/// A session that runs no triggers. Dropping it rolls back what it has not committed.
pub struct StatementExecutor {
    client: Client,
    prepared_statements: HashMap<String, Statement>,
    has_open_transaction: bool,
}

impl StatementExecutor {
    /// `client` must be a superuser's.
    pub async fn create(client: Client) -> Result<Self> {
        // Production has already run the triggers and checked the foreign keys. Functions in
        // constraints and indexes often name things without their schema.
        let settings =
            "SET session_replication_role = replica; SET search_path = pg_catalog, public";
        client.batch_execute(settings).await.describe_sql("disable triggers")?;
        Ok(Self { client, prepared_statements: HashMap::new(), has_open_transaction: false })
    }

    /// Executes `statements` as one pipeline, and begins a transaction if none is open.
    pub async fn execute(&mut self, statements: &[MaskedStatement]) -> Result<(), StatementError> {
        if statements.is_empty() {
            return Ok(());
        }
        if !std::mem::replace(&mut self.has_open_transaction, true) {
            self.client.batch_execute("BEGIN").await?;
        }
        if self.prepared_statements.len() > MAX_PREPARED_STATEMENT_COUNT {
            self.prepared_statements.clear();
        }
        for statement in statements {
            if !self.prepared_statements.contains_key(&statement.text) {
                let prepared = self.client.prepare(&statement.text).await?;
                self.prepared_statements.insert(statement.text.clone(), prepared);
            }
        }
        let (client, prepared_statements) = (&self.client, &self.prepared_statements);
        // Each execution is sent when it is first polled, which happens in order.
        let executions = statements.iter().map(|statement| async move {
            let prepared = &prepared_statements[&statement.text];
            match client.execute_raw(prepared, &statement.parameters).await? {
                row_count if statement.changes_one_row && row_count != 1 => {
                    Err(StatementError::RowCount { text: statement.text.clone(), row_count })
                }
                _ => Ok(()),
            }
        });
        try_join_all(executions).await.map(drop)
    }

    /// Commits the open transaction, if there is one.
    pub async fn commit(&mut self) -> Result<(), StatementError> {
        self.end_transaction("COMMIT").await
    }

    /// Rolls back the open transaction, if there is one.
    pub async fn roll_back(&mut self) -> Result<(), StatementError> {
        self.end_transaction("ROLLBACK").await
    }

    async fn end_transaction(&mut self, command: &str) -> Result<(), StatementError> {
        if std::mem::take(&mut self.has_open_transaction) {
            self.client.batch_execute(command).await?;
        }
        Ok(())
    }
}

impl StatementError {
    /// Whether the statement only waited too long for a lock, and may succeed later.
    pub fn is_lock_timeout(&self) -> bool {
        let code = Some(&tokio_postgres::error::SqlState::LOCK_NOT_AVAILABLE);
        matches!(self, Self::Sql(error) if error.code() == code)
    }
}
