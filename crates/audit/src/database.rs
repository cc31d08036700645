//! Production's schema, with the first rows of each table in memory.

use std::collections::HashMap;
use std::ops::RangeInclusive;

use shadowtee_config::DatabaseConfig;
use shadowtee_database::SqlContext;
use shadowtee_masking::{
    ColumnMasker, ColumnType, Masker, SampledFields, format_table_name, is_dictionary_name,
    qualify_schema,
};
use shadowtee_snapshot::{
    Column, ConstraintKind, QualifiedName, Source, Table, ValueType, quote_identifier, read_schema,
};
use tokio_postgres::{Client, Row};

use crate::AuditError;

/// Bounds the memory that a table with large values takes.
const MAX_ROW_BYTES: usize = 64 << 10;
/// Bounds the bytes that a sample reads from all databases.
const MAX_SAMPLE_BYTES: usize = 1 << 30;

/// A first word that this many tables share is the name of an application.
const MIN_PREFIXED_TABLE_COUNT: usize = 5;

/// Unmasked rows from production.
pub struct DatabaseSample {
    /// One for each database.
    pub(crate) sources: Vec<Source>,
    /// Every table that is not a partition.
    pub(crate) tables: Vec<TableSample>,
}

pub(crate) struct TableSample {
    /// Its names are those of the policy, which include the name of a named database.
    pub table: Table,
    /// The index of its database in `sources`, and its name there.
    pub origin: (usize, QualifiedName),
    /// [`Table::format_local_rows`], with the names that its database has.
    pub local_rows: String,
    /// The values of each column, in the order of `table.columns`.
    pub values: Vec<Vec<Option<String>>>,
    /// The range of all values of its primary key, if that is one integer.
    pub key_range: Option<RangeInclusive<i64>>,
    /// The checks of its columns' domains, each with the name of its column.
    pub domain_checks: Vec<(String, ConstraintKind)>,
    /// The length of the prefix that a framework gives to the tables of one application.
    prefix_length: usize,
}

impl DatabaseSample {
    /// Reads the schema, and up to `row_count` rows of each table, of every PostgreSQL database.
    /// A table has fewer rows if they exceed its share of `MAX_SAMPLE_BYTES`.
    pub async fn read(config: &DatabaseConfig, row_count: usize) -> Result<Self, AuditError> {
        let mut sample = Self { sources: Vec::new(), tables: Vec::new() };
        let servers = config.list_servers();
        let database_count = servers.iter().flatten().count();
        for config in servers.iter().flatten() {
            sample.add_database(config, row_count, MAX_SAMPLE_BYTES / database_count).await?;
        }
        Ok(sample)
    }

    async fn add_database(
        &mut self,
        config: &DatabaseConfig,
        row_count: usize,
        mut remaining_bytes: usize,
    ) -> Result<(), AuditError> {
        let source = Source::new(config)?;
        let mut client = source.connect_for_rows().await?;
        let mut tables = read_schema(config).await?.tables;
        tables.retain(|table| !table.is_partition());
        let check_rows =
            read_domain_checks(&mut client).await.describe_sql("read the checks of domains")?;
        let prefix_lengths = list_prefix_lengths(&tables);
        let tables = tables.into_iter().zip(prefix_lengths);
        for (remaining_table_count, (mut table, prefix_length)) in
            (1..=tables.len()).rev().zip(tables)
        {
            let max_bytes = remaining_bytes / remaining_table_count;
            let result = read_values(&mut client, &table, row_count, max_bytes).await;
            let (values, byte_count) = result.describe_sql(format!("sample {}", table.name))?;
            remaining_bytes = remaining_bytes.saturating_sub(byte_count);
            // The range is optional, so a timeout does not fail the sample.
            let key_range = read_key_range(&mut client, &table).await.unwrap_or_default();
            let origin = (self.sources.len(), table.name.clone());
            let local_rows = table.format_local_rows();
            let domain_checks = (check_rows.iter())
                .filter(|row| table.name.schema == row.get::<_, &str>(0))
                .filter(|row| table.name.name == row.get::<_, &str>(1))
                .map(|row| (row.get(2), ConstraintKind::Check { expression: row.get(3) }))
                .collect();
            config.name.iter().for_each(|name| qualify_names(name, &mut table));
            self.tables.push(TableSample {
                table,
                origin,
                local_rows,
                values,
                key_range,
                domain_checks,
                prefix_length,
            });
        }
        self.sources.push(source);
        Ok(())
    }
}

/// Returns for each of `tables` the length of its first word and the `_` after it, if many tables share
/// that word and no dictionary has it, and otherwise 0.
fn list_prefix_lengths(tables: &[Table]) -> Vec<usize> {
    let prefixes = Vec::from_iter(tables.iter().map(|table| {
        let name = &table.name.name;
        &name[..name.find('_').map_or(0, |index| index + 1)]
    }));
    let mut counts = HashMap::<&str, usize>::new();
    prefixes.iter().for_each(|prefix| *counts.entry(prefix).or_default() += 1);
    let is_label =
        |prefix: &str| counts[prefix] >= MIN_PREFIXED_TABLE_COUNT && !is_dictionary_name(prefix);
    prefixes.iter().map(|prefix| if is_label(prefix) { prefix.len() } else { 0 }).collect()
}

/// Returns a query of the first `row_count` rows of `table`, without those above `MAX_ROW_BYTES`.
fn format_sample_query(table: &Table, row_count: usize) -> String {
    let names = Vec::from_iter(table.columns.iter().map(|column| quote_identifier(&column.name)));
    // `format` uses the type's output function, as `COPY` does. A cast to text does not.
    let values = Vec::from_iter(names.iter().map(|name| {
        format!(
            "CASE WHEN pg_catalog.num_nulls({name}) = 0 THEN pg_catalog.format('%s', {name}) END"
        )
    }));
    // The size of a whole row would fetch its TOAST values. That of a column reads only the pointer.
    let sizes =
        names.iter().map(|name| format!(" + COALESCE(pg_catalog.pg_column_size({name}), 0)"));
    format!(
        "SELECT {} FROM (SELECT * FROM {} AS stored LIMIT {row_count}) AS sampled_row \
         WHERE 0::pg_catalog.int8{} <= {MAX_ROW_BYTES}",
        values.join(", "),
        table.format_local_rows(),
        String::from_iter(sizes),
    )
}

/// Returns the values of each column of `table`, and their total length. It stops after `row_count`
/// rows, or with the fetch that reaches `max_bytes`.
async fn read_values(
    client: &mut Client,
    table: &Table,
    row_count: usize,
    max_bytes: usize,
) -> Result<(Vec<Vec<Option<String>>>, usize), tokio_postgres::Error> {
    let transaction = client.transaction().await?;
    let portal = transaction.bind(&format_sample_query(table, row_count), &[]).await?;
    let mut values = vec![Vec::new(); table.columns.len()];
    // The text of a compressed row can exceed `MAX_ROW_BYTES`.
    let (mut byte_count, mut largest_row_bytes, mut fetch_count) = (0, MAX_ROW_BYTES, 1);
    loop {
        let rows = transaction.query_portal(&portal, fetch_count as i32).await?;
        for row in &rows {
            let mut row_bytes = 0;
            for (index, column_values) in values.iter_mut().enumerate() {
                let value: Option<String> = row.get(index);
                row_bytes += value.as_ref().map_or(0, String::len);
                column_values.push(value);
            }
            byte_count += row_bytes;
            largest_row_bytes = largest_row_bytes.max(row_bytes);
        }
        if rows.len() < fetch_count || byte_count >= max_bytes {
            transaction.commit().await?;
            return Ok((values, byte_count));
        }
        fetch_count = ((max_bytes - byte_count) / largest_row_bytes).clamp(1, 2 * fetch_count);
    }
}

/// Returns the schema, table, column and expression of each check that a column has from a domain.
async fn read_domain_checks(client: &mut Client) -> Result<Vec<Row>, tokio_postgres::Error> {
    let transaction = client.transaction().await?;
    let rows = transaction.query(include_str!("domain_checks.sql"), &[]).await?;
    transaction.commit().await?;
    Ok(rows)
}

/// Returns the [`TableSample::key_range`] of `table`, from the two ends of its primary key's index.
async fn read_key_range(
    client: &mut Client,
    table: &Table,
) -> Result<Option<RangeInclusive<i64>>, tokio_postgres::Error> {
    let is_integer_key = |column: &&Column| {
        matches!(column.type_name.as_str(), "integer" | "bigint")
            && table.constraints.iter().any(|constraint| {
                matches!(constraint.kind, ConstraintKind::PrimaryKey)
                    && constraint.columns == [column.name.as_str()]
            })
    };
    let Some(column) = table.columns.iter().find(is_integer_key) else { return Ok(None) };
    let query = format!(
        "SELECT pg_catalog.min({0})::pg_catalog.int8, pg_catalog.max({0})::pg_catalog.int8 FROM {1} AS stored",
        quote_identifier(&column.name),
        table.format_local_rows(),
    );
    let transaction = client.transaction().await?;
    // A table that inherits from `table` can lack the index.
    transaction.batch_execute("SET LOCAL statement_timeout = '10s'").await?;
    let row = transaction.query_one(&query, &[]).await?;
    transaction.commit().await?;
    // A wider range is rarely that of a serial, and would contain every card number.
    let bounds = Option::<i64>::zip(row.get(0), row.get(1))
        .filter(|&(min_key, max_key)| min_key.abs_diff(max_key) <= u32::MAX.into());
    Ok(bounds.map(|(min_key, max_key)| min_key..=max_key))
}

/// Gives `table` and those that it references the names that they have in the policy.
fn qualify_names(database_name: &str, table: &mut Table) {
    let referenced =
        table.constraints.iter_mut().filter_map(|constraint| match &mut constraint.kind {
            ConstraintKind::ForeignKey { table, .. } => Some(table),
            _ => None,
        });
    let own_names = [&mut table.name, &mut table.root_name];
    for name in referenced.chain(own_names).chain(&mut table.ancestors) {
        name.schema = qualify_schema(database_name, &name.schema);
    }
}

impl TableSample {
    /// Returns the name that the policy has for the table, without its application's prefix.
    pub fn get_model_name(&self) -> String {
        format_table_name(&self.table.name.schema, &self.table.name.name[self.prefix_length..])
    }

    /// Iterates over the columns with their sampled values.
    pub fn list_columns(&self) -> impl Iterator<Item = (&Column, &Vec<Option<String>>)> {
        self.table.columns.iter().zip(&self.values)
    }

    /// Returns the masker of the column's scalars.
    pub fn create_masker(&self, masker: &Masker, column: &Column) -> ColumnMasker {
        self.table.create_column_masker(masker, &column.name, get_scalar_type(&column.value_type))
    }
}

/// Lists the fields of each of the sampled `values` of `column`, if it is not an array or the like.
pub(crate) fn list_fields(
    masker: &mut ColumnMasker,
    column: &Column,
    values: &[Option<String>],
) -> Vec<SampledFields> {
    let values = values.iter().flatten().filter(|_| {
        matches!(column.value_type, ValueType::Scalar(_) | ValueType::BoundedNumber(_))
    });
    values.filter_map(|value| masker.list_fields(value).ok()).collect()
}

pub(crate) fn get_scalar_type(value_type: &ValueType) -> ColumnType {
    match value_type {
        ValueType::Scalar(column_type) => column_type.clone(),
        ValueType::BoundedNumber(_) => ColumnType::Numeric,
        ValueType::Array { element, .. } | ValueType::Range(element) => get_scalar_type(element),
        ValueType::Composite(_) => ColumnType::Text { max_length: None },
    }
}

/// Returns the name that the policy has for a table.
pub(crate) fn get_policy_name(name: &QualifiedName) -> String {
    format_table_name(&name.schema, &name.name)
}
