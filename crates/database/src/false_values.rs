//! Samples the values of a database that are or contain a false boolean, and sets them to true.

use std::sync::Arc;

use shadowtee_capture::{ColumnSchema, RowChange, RowOperation, TableSchema};
use tokio_postgres::Client;

use crate::error::{Result, SqlContext};
use crate::{StatementError, quote_identifier};

/// How many rows of a table are searched for text and JSON with the word `false`.
const SAMPLED_ROW_COUNT: usize = 1000;
/// A value whose stored size or text is larger is not searched.
const MAX_VALUE_BYTES: usize = 16 << 10;
/// The most rows of a table in which a column is set to true.
const MAX_UPDATED_ROW_COUNT: i64 = 10_000;

/// Replaces each `false` or 0 in the only column of `table`, which is in `schema`, with `true` or 1.
pub async fn set_column_to_true(
    client: &Client,
    schema: &str,
    table: &TableSchema,
) -> Result<(), StatementError> {
    let ColumnSchema { name, type_name, .. } = &table.columns[0];
    let [schema, table, column] = [schema, &table.name, name].map(quote_identifier);
    let query = format!(
        "SELECT count(*) FROM (SELECT FROM {schema}.{table} LIMIT {MAX_UPDATED_ROW_COUNT} + 1) sample"
    );
    if client.query_typed_one(&query, &[]).await?.get::<_, i64>(0) > MAX_UPDATED_ROW_COUNT {
        return Err(StatementError::Incompatible(format!(
            "{schema}.{table} has more than {MAX_UPDATED_ROW_COUNT} rows"
        )));
    }
    let [old, new] = if type_name == "boolean" { ["false", "true"] } else { ["0", "1"] };
    let statement = format!("UPDATE {schema}.{table} SET {column} = {new} WHERE {column} = {old}");
    Ok(client.batch_execute(&statement).await?)
}

/// Calls `visit` with rows of one column: `false` for each boolean column, `0` for each numeric one,
/// and each sampled text or JSON value that contains `false`.
pub async fn visit_false_values(client: &Client, mut visit: impl FnMut(RowChange)) -> Result<()> {
    let action = "sample the false booleans";
    client.batch_execute("SET jit = off").await.describe_sql(action)?;
    let columns = client.query(include_str!("false_values.sql"), &[]).await;
    for column in columns.describe_sql(action)? {
        let [name, type_name, relation] =
            ["name", "type_name", "relation"].map(|key| column.get::<_, String>(key));
        let values = match type_name.as_str() {
            "boolean" | "boolean[]" => vec!["false".into()],
            "smallint" | "integer" | "bigint" | "numeric" => vec!["0".into()],
            _ => {
                let query = format!(
                    "SELECT DISTINCT value::text COLLATE \"C\" \
                     FROM (SELECT {} AS value FROM ONLY {relation} LIMIT {SAMPLED_ROW_COUNT}) sample \
                     WHERE CASE WHEN pg_column_size(value) > {MAX_VALUE_BYTES} THEN false \
                                WHEN octet_length(value::text) > {MAX_VALUE_BYTES} THEN false \
                                ELSE value::text COLLATE \"C\" ILIKE '%false%' END",
                    quote_identifier(&name)
                );
                let rows = client.query_typed(&query, &[]).await.describe_sql(action)?;
                rows.iter().map(|row| row.get::<_, String>(0)).collect()
            }
        };
        let table = Arc::new(TableSchema {
            schema: column.get("root_schema"),
            name: column.get("root_name"),
            columns: [ColumnSchema { name, type_name, ..ColumnSchema::default() }].into(),
            ..TableSchema::default()
        });
        for value in values {
            let row = RowChange::without_values(table.clone(), RowOperation::Insert);
            visit(RowChange { new_values: vec![Some(value)], ..row });
        }
    }
    Ok(())
}
