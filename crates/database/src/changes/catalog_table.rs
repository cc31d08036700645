//! Describes rows that did not come from logical decoding as a change stream would.

use std::sync::Arc;

use shadowtee_capture::{ColumnValue, RowChange, RowOperation, TableSchema};
use tokio_postgres::Client;

use super::sequences::read_sequence_columns;
use super::tables::{Table, spell_value};
use crate::decoding::TableName;
use crate::error::{Result, SqlContext};

/// The schema and name of the table $1, and the columns of its root.
const NAMES_QUERY: &str = "SELECT nspname::text, relname::text, \
        ARRAY(SELECT attname::text FROM pg_attribute \
              WHERE attrelid = coalesce(pg_partition_root(pg_class.oid), pg_class.oid) \
                AND attnum > 0 AND NOT attisdropped ORDER BY attnum) \
    FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace WHERE pg_class.oid = $1";

/// One table or partition.
pub struct CatalogTable {
    schema: Arc<TableSchema>,
    /// `schema` for an insert in which each of `sequence_columns` has a value of its sequence.
    insert_schema: Arc<TableSchema>,
    /// The index of each column that a sequence fills, and the OID of that sequence.
    sequence_columns: Vec<(usize, u32)>,
    /// For each column, its index in the root table.
    root_indexes: Vec<usize>,
}

impl CatalogTable {
    /// Reads the table or partition whose OID is `table_id`, and puts `schema_prefix` before the name of
    /// its schema. The search path of `client` must be `pg_catalog`.
    pub async fn read(client: &Client, table_id: u32, schema_prefix: &str) -> Result<Self> {
        let row = client.query_one(NAMES_QUERY, &[&table_id]).await;
        let row =
            row.describe_sql(format_args!("read the name of the table with OID {table_id}"))?;
        let [schema, name] = [0, 1].map(|index| row.get::<_, &str>(index).into());
        let table = Table::read(client, &TableName { schema, name }).await?;
        let mut schema = Arc::unwrap_or_clone(table.schema);
        let columns = read_sequence_columns(client, &schema).await?;
        let sequence_columns = Vec::from_iter(columns.iter().filter_map(|column| {
            let index = schema.columns.iter().position(|other| other.name == column.name)?;
            Some((index, column.sequence_id))
        }));
        let root_names: Vec<&str> = row.get(2);
        let root_indexes = (schema.columns.iter())
            .filter_map(|column| root_names.iter().position(|name| *name == column.name))
            .collect();
        schema.schema.insert_str(0, schema_prefix);
        let insert_schema = mark_sequence_values(&schema, &sequence_columns);
        Ok(Self { schema: Arc::new(schema), insert_schema, sequence_columns, root_indexes })
    }

    /// The table as a change stream reports it for an update.
    pub fn schema(&self) -> &Arc<TableSchema> {
        &self.schema
    }

    /// Returns the OID of the sequence that fills the column `name`.
    pub fn find_sequence(&self, name: &str) -> Option<u32> {
        let mut columns = self.sequence_columns.iter();
        columns.find(|(index, _)| self.schema.columns[*index].name == name).map(|found| found.1)
    }

    /// `values` are the old and the new ones, in the order of the root table's columns. `has_produced` tells
    /// whether the sequence with an OID has produced a value.
    pub fn create_change(
        &self,
        operation: RowOperation,
        values: [Vec<ColumnValue>; 2],
        has_produced: impl Fn(u32, i64) -> bool,
    ) -> RowChange {
        let [old_values, new_values] = values.map(|mut values| {
            let columns = self.schema.columns.iter().zip(&self.root_indexes);
            Vec::from_iter(columns.filter_map(|(column, &index)| {
                Some(values.get_mut(index)?.take().map(|text| spell_value(column, text.into())))
            }))
        });
        let is_filled = |&(index, sequence_id): &(usize, u32)| {
            let value = new_values.get(index).and_then(|value| value.as_ref()?.parse().ok());
            operation == RowOperation::Insert
                && value.is_some_and(|value| has_produced(sequence_id, value))
        };
        let filled_columns =
            Vec::from_iter(self.sequence_columns.iter().copied().filter(is_filled));
        let table = match filled_columns.len() {
            0 => self.schema.clone(),
            count if count == self.sequence_columns.len() => self.insert_schema.clone(),
            _ => mark_sequence_values(&self.schema, &filled_columns),
        };
        RowChange { table, operation, old_values, new_values }
    }
}

fn mark_sequence_values(schema: &TableSchema, columns: &[(usize, u32)]) -> Arc<TableSchema> {
    let mut schema = schema.clone();
    columns.iter().for_each(|&(index, _)| schema.columns[index].is_sequence_value = true);
    Arc::new(schema)
}
