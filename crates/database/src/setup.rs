//! Prepares a shadow database for one execution of a request: its sequences, and single values.

use std::collections::BTreeMap;

use postgres_protocol::escape::{escape_identifier, escape_literal};
use shadowtee_capture::{ColumnValue, TableSchema};
use tokio_postgres::{Client, Statement};

use crate::error::{Result, SqlContext};

const READ_SEQUENCES: &str = "SELECT format('%I.%I', schemaname, sequencename), last_value \
    FROM pg_sequences WHERE last_value IS NOT NULL AND increment_by > 0 AND NOT cycle";
const SET_SEQUENCES: &str = "SELECT setval(seqrelid, value + \
    CASE WHEN (seqmax - value) / seqincrement / 2 > $3 THEN seqincrement * $3 ELSE 0 END) \
    FROM unnest($1::text[], $2::int8[]) AS position (name, value) \
    JOIN pg_sequence ON seqrelid = to_regclass(name) WHERE value BETWEEN seqmin AND seqmax";
/// The oldest running transaction ID precedes the next one only if there is one.
const FIND_OPEN_WRITE: &str =
    "SELECT age((txid_snapshot_xmin(txid_current_snapshot()) % 4294967296)::text::xid) > 0";

/// The last value of each ascending sequence that does not cycle, by its quoted name.
pub type SequenceValues = BTreeMap<String, i64>;

/// A session that runs no triggers. The change stream reports its writes, so they can be undone.
pub struct SetupSession {
    client: Client,
    read_sequences: Statement,
    set_sequences: Statement,
    find_open_write: Statement,
}

impl SetupSession {
    pub(crate) async fn create(client: Client) -> Result<Self> {
        let settings = "SET session_replication_role = replica; SET lock_timeout = '1s'; \
                        SET search_path = pg_catalog, public; \
                        SET plan_cache_mode = force_generic_plan";
        client.batch_execute(settings).await.describe_sql("disable triggers")?;
        let statements = tokio::try_join!(
            client.prepare(READ_SEQUENCES),
            client.prepare(SET_SEQUENCES),
            client.prepare(FIND_OPEN_WRITE),
        );
        let (read_sequences, set_sequences, find_open_write) =
            statements.describe_sql("prepare the setup statements")?;
        Ok(Self { client, read_sequences, set_sequences, find_open_write })
    }

    /// Returns the positions of the sequences that have one.
    pub async fn read_sequences(&self) -> Result<SequenceValues> {
        let rows = self
            .client
            .query(&self.read_sequences, &[])
            .await
            .describe_sql("read the sequences")?;
        Ok(rows.iter().map(|row| (row.get(0), row.get(1))).collect())
    }

    /// Whether any transaction on the server has written or locked a row, and is still open.
    pub async fn has_uncommitted_write(&self) -> Result<bool> {
        let row = self.client.query_one(&self.find_open_write, &[]).await;
        Ok(row.describe_sql("read the open transactions")?.get(0))
    }

    /// Moves the sequences in `values` that exist here, and then by `step_count` increments if that
    /// is within their limits.
    pub async fn set_sequences(&self, values: &SequenceValues, step_count: i64) -> Result<()> {
        let (names, values): (Vec<_>, Vec<i64>) = values.iter().unzip();
        let result =
            self.client.execute(&self.set_sequences, &[&names, &values, &step_count]).await;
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
        match self.client.batch_execute(&statement).await {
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
