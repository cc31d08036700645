//! Prepares a shadow database for one execution of a request: its sequences, and single values.

use std::collections::BTreeMap;

use postgres_protocol::escape::{escape_identifier, escape_literal};
use shadowtee_capture::{ColumnValue, TableSchema};
use tokio_postgres::types::ToSql;
use tokio_postgres::{Client, Statement};

use crate::error::{Result, SqlContext};
use crate::writer::SUPPRESS_TRIGGERS;

/// The complement of a descending sequence's value ascends. The next transaction ID has an empty name.
const READ_SEQUENCES: &str = "SELECT format('%I.%I', schemaname, sequencename), \
    CASE WHEN increment_by > 0 THEN last_value ELSE ~last_value END \
    FROM pg_sequences WHERE last_value IS NOT NULL \
    UNION ALL SELECT '', txid_snapshot_xmax(txid_current_snapshot())";
const SET_SEQUENCES: &str = "SELECT setval(seqrelid, value + \
    CASE WHEN seqcycle OR seqincrement < 0 THEN 0 \
         WHEN (seqmax::numeric - value) / seqincrement / 2 > $3::int8 THEN seqincrement * $3 \
         ELSE 0 END) \
    FROM unnest($1::text[], $2::int8[]) AS position (name, ascending_value) \
    JOIN pg_sequence ON seqrelid = to_regclass(nullif(name, '')), \
    LATERAL (SELECT CASE WHEN seqincrement > 0 THEN ascending_value ELSE ~ascending_value END) \
        AS decoded (value) \
    WHERE value BETWEEN seqmin AND seqmax";
/// The oldest running transaction ID precedes the next one only if there is one.
const FIND_OPEN_WRITE: &str =
    "SELECT age((txid_snapshot_xmin(txid_current_snapshot()) % 4294967296)::text::xid) > 0";

/// The position of each sequence by its quoted name, and of the transaction counter. A position rises
/// with use, until its sequence cycles.
pub type SequenceValues = BTreeMap<String, i64>;

/// A session that runs no triggers. The change stream reports its writes, so they can be undone.
/// Opening it turns the server's autovacuum off.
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
        let settings = format!("{settings}; {SUPPRESS_TRIGGERS}");
        client.batch_execute(&settings).await.describe_sql("disable triggers")?;
        // Two servers vacuum at different times, and would then store equal rows in different orders.
        for statement in ["ALTER SYSTEM SET autovacuum = off", "SELECT pg_reload_conf()"] {
            client.batch_execute(statement).await.describe_sql("disable autovacuum")?;
        }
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
    /// is within their limits. The transaction counter only moves forward.
    pub async fn set_sequences(&self, values: &SequenceValues, step_count: i64) -> Result<()> {
        let consume_ids = format!(
            "DO $$ BEGIN WHILE txid_snapshot_xmax(txid_current_snapshot()) < {} LOOP \
             PERFORM txid_current(); COMMIT; END LOOP; END $$",
            values.get("").unwrap_or(&0)
        );
        let (names, values): (Vec<_>, Vec<i64>) = values.iter().unzip();
        let parameters: [&(dyn ToSql + Sync); _] = [&names, &values, &step_count];
        // In this order, since `setval` takes a transaction ID on both sides.
        let result = tokio::try_join!(
            self.client.batch_execute(&consume_ids),
            self.client.execute(&self.set_sequences, &parameters),
        );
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
            // The casts of `char(n)` and `inet` to `text` differ from their text forms.
            .chain(old_value.map(quote).map(|value| {
                format!(
                    "({column}::text IS NOT DISTINCT FROM {value} \
                      OR {column}::text IS NOT NULL AND format('%s', {column}) = {value})"
                )
            }))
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
