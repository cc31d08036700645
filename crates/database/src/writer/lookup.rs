//! Finds stored rows by some of their values.

use std::sync::Arc;

use shadowtee_capture::{ColumnValue, TableSchema};
use tokio_postgres::Client;
use tokio_postgres::types::{ToSql, Type};

use super::StatementError;
use super::target::Target;
use crate::SEARCH_PATH_STATEMENT;

/// These have an equality operator, so an index or a hash can serve the join.
const COMPARABLE_TYPES: [&str; 6] =
    ["smallint", "integer", "bigint", "uuid", "text", "character varying"];

/// A search for the stored rows that equal each of `rows` in the columns at `indexes`.
pub struct RowLookup<'a> {
    /// It has the columns to return, which are matched with the database's by name.
    pub table: &'a TableSchema,
    /// Each has one value for each column of `table`.
    pub rows: &'a [&'a [ColumnValue]],
    /// It must not be empty.
    pub indexes: &'a [usize],
    /// The most results for each of `rows`. They are in descending order of the first column.
    pub limit: usize,
}

/// For each row of a [`RowLookup`], the values of the stored rows that it has found.
pub type FoundRows = Vec<Vec<Vec<ColumnValue>>>;

impl RowLookup<'_> {
    /// Executes it as one statement, on the table in `schema`.
    pub async fn find_rows(
        &self,
        client: &Client,
        schema: &str,
    ) -> Result<FoundRows, StatementError> {
        client.batch_execute(&format!("SET jit = off; {SEARCH_PATH_STATEMENT}")).await?;
        let table = Arc::new(TableSchema { schema: schema.into(), ..self.table.clone() });
        let target = Target::read(client, &table, true, &[]).await?;
        let (mut arrays, mut conditions, mut results) = (Vec::new(), Vec::new(), Vec::new());
        for &index in self.indexes {
            let values = Vec::from_iter(self.rows.iter().map(|row| row[index].as_deref()));
            let is_comparable = COMPARABLE_TYPES.contains(&&*table.columns[index].type_name)
                && !values.contains(&None);
            let value = format!("source.value_{}", arrays.len());
            conditions.push(target.get_column(index)?.format_equality(
                "target",
                &value,
                is_comparable,
            ));
            arrays.push(values);
        }
        for index in 0..table.columns.len() {
            let column = target.get_column(index)?;
            results.push(column.format_as_text(&format!("target.{}", column.quoted_name)));
        }
        let format_list =
            |format: fn(usize) -> String| Vec::from_iter((0..arrays.len()).map(format)).join(", ");
        let query = format!(
            "SELECT position, result FROM (SELECT source.position, ARRAY[{}] AS result, \
                 row_number() OVER (PARTITION BY source.position ORDER BY target.{} DESC) AS rank \
               FROM unnest({}) WITH ORDINALITY AS source ({}, position) JOIN {} AS target ON {}) AS found \
             WHERE rank <= {} ORDER BY position, rank",
            results.join(", "),
            target.get_column(0)?.quoted_name,
            format_list(|index| format!("${}", index + 1)),
            format_list(|index| format!("value_{index}")),
            target.format_rows(),
            conditions.join(" AND "),
            self.limit,
        );
        let parameters =
            Vec::from_iter(arrays.iter().map(|it| (it as &(dyn ToSql + Sync), Type::TEXT_ARRAY)));
        let mut found = vec![Vec::new(); self.rows.len()];
        for row in client.query_typed(&query, &parameters).await? {
            found[row.get::<_, i64>(0) as usize - 1].push(row.get(1));
        }
        Ok(found)
    }
}
