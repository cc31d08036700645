//! Prepares a shadow database for one execution of a request: its sequences, and single values.

use std::collections::BTreeMap;

use postgres_protocol::escape::{escape_identifier, escape_literal};
use shadowtee_capture::{ColumnValue, TableSchema};
use tokio_postgres::Client;

use crate::error::{Result, SqlContext};

/// The last value of each ascending sequence that does not cycle, by its quoted name.
pub type SequenceValues = BTreeMap<String, i64>;

/// A session that runs no triggers. The change stream reports its writes, so they can be undone.
pub struct SetupSession(Client);

impl SetupSession {
    pub(crate) async fn create(client: Client) -> Result<Self> {
        let settings = "SET session_replication_role = replica; SET lock_timeout = '1s'; \
                        SET search_path = pg_catalog, public";
        client.batch_execute(settings).await.describe_sql("disable triggers")?;
        Ok(Self(client))
    }

    /// Returns the positions of the sequences that have one.
    pub async fn read_sequences(&self) -> Result<SequenceValues> {
        let query = "SELECT format('%I.%I', schemaname, sequencename), last_value FROM pg_sequences \
                     WHERE last_value IS NOT NULL AND increment_by > 0 AND NOT cycle";
        let rows = self.0.query_typed(query, &[]).await.describe_sql("read the sequences")?;
        Ok(rows.iter().map(|row| (row.get(0), row.get(1))).collect())
    }

    /// Moves the sequences in `values` that exist here, and then by `step_count` increments if that
    /// is within their limits.
    pub async fn set_sequences(&self, values: &SequenceValues, step_count: i64) -> Result<()> {
        let (names, values): (Vec<_>, Vec<i64>) = values.iter().unzip();
        let statement = "SELECT setval(seqrelid, value + CASE WHEN (seqmax - value) / seqincrement \
                         / 2 > $3 THEN seqincrement * $3 ELSE 0 END) \
                         FROM unnest($1::text[], $2::int8[]) AS position (name, value) \
                         JOIN pg_sequence ON seqrelid = to_regclass(name) \
                         WHERE value BETWEEN seqmin AND seqmax";
        let result = self.0.execute(statement, &[&names, &values, &step_count]).await;
        result.map(drop).describe_sql("set the sequences")
    }

    /// Sets the last column of `table` to `new_value` in the row whose other columns are `key`. Does
    /// nothing if there is no such row, or if `old_value` is given and the column has another value.
    pub async fn update_column(
        &self,
        table: &TableSchema,
        key: &[ColumnValue],
        old_value: Option<&ColumnValue>,
        new_value: &ColumnValue,
    ) -> Result<()> {
        let quote = |value: &ColumnValue| value.as_deref().map_or("NULL".into(), escape_literal);
        let names: Vec<_> =
            table.columns.iter().map(|column| escape_identifier(&column.name)).collect();
        let Some((column, key_names)) = names.split_last() else { return Ok(()) };
        let conditions: Vec<_> = (key_names.iter().zip(key))
            .map(|(name, value)| format!("{name} = {}", quote(value)))
            .chain(
                old_value
                    .map(|value| format!("{column}::text IS NOT DISTINCT FROM {}", quote(value))),
            )
            .collect();
        let statement = format!(
            "UPDATE {}.{} SET {column} = {} WHERE {}",
            escape_identifier(&table.schema),
            escape_identifier(&table.name),
            quote(new_value),
            conditions.join(" AND ")
        );
        match self.0.batch_execute(&statement).await {
            // A generated column follows from the others.
            Err(error)
                if error.code() == Some(&tokio_postgres::error::SqlState::GENERATED_ALWAYS) =>
            {
                Ok(())
            }
            result => result.describe_sql(format_args!("update a column of {}", table.name)),
        }
    }
}
