//! Production's schema, with the first rows of each table in memory.

use shadowtee_config::DatabaseConfig;
use shadowtee_database::SqlContext;
use shadowtee_masking::{ColumnMasker, ColumnType, Masker, SampledFields, format_table_name};
use shadowtee_snapshot::{
    Column, QualifiedName, Source, Table, ValueType, quote_identifier, read_schema,
};

use crate::AuditError;

/// Bounds the memory that a table with large values takes.
const MAX_ROW_BYTES: usize = 64 << 10;

/// Unmasked rows from production.
pub struct DatabaseSample {
    pub(crate) source: Source,
    /// Every table that is not a partition.
    pub(crate) tables: Vec<TableSample>,
}

pub(crate) struct TableSample {
    pub table: Table,
    /// The values of each column, in the order of `table.columns`.
    pub values: Vec<Vec<Option<String>>>,
}

impl DatabaseSample {
    /// Reads the schema, and up to `row_count` rows of each table.
    pub async fn read(config: &DatabaseConfig, row_count: usize) -> Result<Self, AuditError> {
        let source = Source::new(config)?;
        let client = source.connect_for_rows().await?;
        let mut tables = Vec::new();
        for table in
            read_schema(config).await?.tables.into_iter().filter(|table| !table.is_partition())
        {
            // `format` uses the type's output function, as `COPY` does. A cast to text does not.
            let select_column = |column: &Column| {
                format!(
                    "CASE WHEN pg_catalog.num_nulls({0}) = 0 THEN pg_catalog.format('%s', {0}) END",
                    quote_identifier(&column.name)
                )
            };
            let columns: Vec<_> = table.columns.iter().map(select_column).collect();
            let query = format!(
                "SELECT {} FROM (SELECT * FROM {} LIMIT {row_count}) AS sampled_row \
                 WHERE pg_catalog.pg_column_size(sampled_row.*) <= {MAX_ROW_BYTES}",
                columns.join(", "),
                table.name.quote(),
            );
            let rows =
                client.query(&query, &[]).await.describe_sql(format!("sample {}", table.name))?;
            let values = (0..columns.len())
                .map(|index| rows.iter().map(|row| row.get(index)).collect())
                .collect();
            tables.push(TableSample { table, values });
        }
        Ok(Self { source, tables })
    }
}

impl TableSample {
    /// Iterates over the columns with their sampled values.
    pub fn list_columns(&self) -> impl Iterator<Item = (&Column, &Vec<Option<String>>)> {
        self.table.columns.iter().zip(&self.values)
    }

    /// Returns the masker of the column's scalars.
    pub fn create_masker(&self, masker: &Masker, column: &Column) -> ColumnMasker {
        let QualifiedName { schema, name } = &self.table.name;
        masker.create_column_masker(schema, name, &column.name, get_scalar_type(&column.value_type))
    }
}

/// Lists the fields of each of the sampled `values` of `column`, if it is not an array or the like.
pub(crate) fn list_fields(
    masker: &mut ColumnMasker,
    column: &Column,
    values: &[Option<String>],
) -> Vec<SampledFields> {
    let values =
        values.iter().flatten().filter(|_| matches!(column.value_type, ValueType::Scalar(_)));
    values.filter_map(|value| masker.list_fields(value).ok()).collect()
}

pub(crate) fn get_scalar_type(value_type: &ValueType) -> ColumnType {
    match value_type {
        ValueType::Scalar(column_type) => column_type.clone(),
        ValueType::Array { element, .. } | ValueType::Range(element) => get_scalar_type(element),
        ValueType::Composite(_) => ColumnType::Text { max_length: None },
    }
}

/// Returns the name that the policy has for a table.
pub(crate) fn get_policy_name(name: &QualifiedName) -> String {
    format_table_name(&name.schema, &name.name)
}
