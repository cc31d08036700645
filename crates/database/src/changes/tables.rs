//! Completes decoded rows with what the catalog knows about their tables.

use std::borrow::Cow;
use std::collections::HashMap;
use std::sync::Arc;

use shadowtee_capture::{ColumnSchema, ColumnValue, RowChange, RowOperation, TableSchema};
use tokio_postgres::Client;

use super::sequences::{SequenceColumn, Sequences, read_sequence_columns};
use crate::decoding::{Field, RowMessage, TableName, Value};
use crate::error::{Result, SqlContext};

const COLUMNS_QUERY: &str = include_str!("columns.sql");
/// The cache is emptied at this size, in case a service keeps creating tables.
const MAX_TABLE_COUNT: usize = 10_000;

pub(super) struct Tables {
    /// Keyed by the name of the table or partition in the stream.
    tables: HashMap<TableName<'static>, Table>,
    sequences: Sequences,
}

#[derive(Clone)]
pub(super) struct Table {
    pub schema: Arc<TableSchema>,
    sequence_columns: Arc<[SequenceColumn]>,
    /// `schema` for an insert in which each of `sequence_columns` has a value of its sequence.
    insert_schema: Arc<TableSchema>,
    /// The type of each column as the stream names it, which differs for a domain.
    declared_types: Arc<[String]>,
    /// A concurrent refresh writes rows, but they only repeat the changes of other tables.
    is_materialized_view: bool,
}

impl Tables {
    pub(super) async fn create(client: &Client) -> Result<Self> {
        Ok(Self { tables: HashMap::new(), sequences: Sequences::read(client).await? })
    }

    pub(super) fn end_transaction(&mut self) {
        self.sequences.end_transaction();
    }

    pub(super) async fn convert_row(
        &mut self,
        client: &Client,
        row: RowMessage<'_>,
    ) -> Result<Option<RowChange>> {
        let tables: &HashMap<TableName<'_>, Table> = &self.tables;
        let table = match tables.get(&row.table).filter(|table| table.matches(&row)) {
            Some(table) => table.clone(),
            None => {
                let mut table = Table::read(client, &row.table).await?.adapt(&row);
                table.sequence_columns = read_sequence_columns(client, &table.schema).await?.into();
                table.insert_schema = table.mark_sequence_values(table.sequence_columns.iter());
                if self.tables.len() == MAX_TABLE_COUNT {
                    self.tables.clear();
                }
                self.tables.insert(row.table.to_static(), table.clone());
                table
            }
        };
        let mut change = convert_values(table.schema.clone(), row);
        if change.operation == RowOperation::Insert {
            change.table = self.describe_insert(client, &table, &change.new_values).await?;
        }
        Ok((!table.is_materialized_view).then_some(change))
    }

    /// Returns the schema of `table`, with `is_sequence_value` set for a new row that has `values`.
    async fn describe_insert(
        &mut self,
        client: &Client,
        table: &Table,
        values: &[ColumnValue],
    ) -> Result<Arc<TableSchema>> {
        let mut filled_columns = Vec::new();
        for column in &*table.sequence_columns {
            let index = table.schema.columns.iter().position(|other| other.name == column.name);
            let value = index.and_then(|index| values.get(index)?.as_ref()?.parse().ok());
            if let Some(value) = value
                && self.sequences.has_produced(client, column, value).await?
            {
                filled_columns.push(column);
            }
        }
        Ok(match filled_columns.len() {
            0 => table.schema.clone(),
            count if count == table.sequence_columns.len() => table.insert_schema.clone(),
            _ => table.mark_sequence_values(filled_columns.into_iter()),
        })
    }

    pub(super) async fn convert_truncation(
        &self,
        client: &Client,
        names: &[TableName<'_>],
    ) -> Result<Vec<RowChange>> {
        let mut changes = Vec::new();
        for name in names {
            let mut table = Table::read(client, name).await?.schema;
            if !names.iter().any(|other| other.schema == table.schema && other.name == table.name) {
                // Only this partition of the table was emptied.
                let partition = Arc::make_mut(&mut table);
                (partition.schema, partition.name) =
                    (name.schema.to_string(), name.name.to_string());
            }
            changes.push(RowChange::without_values(table, RowOperation::Truncate));
        }
        // A partitioned table is listed together with its partitions.
        changes
            .dedup_by(|a, b| (&a.table.schema, &a.table.name) == (&b.table.schema, &b.table.name));
        Ok(changes)
    }
}

/// Returns the table or partition `name` as the stream reports it. The search path of `client` must
/// be `pg_catalog`.
pub(crate) async fn read_table_schema(
    client: &Client,
    name: &TableName<'_>,
) -> Result<Arc<TableSchema>, tokio_postgres::Error> {
    Ok(Table::query(client, name).await?.schema)
}

/// Sets the `default_value` of the columns of `schema` that have no default, or a literal one.
async fn read_defaults(
    client: &Client,
    name: &TableName<'_>,
    schema: &mut TableSchema,
) -> Result<(), tokio_postgres::Error> {
    let rows = client.query(include_str!("defaults.sql"), &[&name.schema, &name.name]).await?;
    for row in rows {
        let column = schema.columns.iter_mut().find(|column| column.name == row.get::<_, &str>(0));
        let Some(column) = column else { continue };
        column.default_value = match row.get::<_, Option<&str>>(1) {
            None => Some(None),
            Some(literal) => {
                let result =
                    client.query_typed_one(&format!("SELECT ({literal})::text"), &[]).await;
                result.ok().map(|row| row.get(0))
            }
        };
    }
    Ok(())
}

impl Table {
    /// A table that no longer exists has no columns.
    pub async fn read(client: &Client, name: &TableName<'_>) -> Result<Self> {
        let result = Self::query(client, name).await;
        let mut table = result.describe_sql(format_args!("read the columns of {}", name.name))?;
        let schema = Arc::make_mut(&mut table.schema);
        let is_partition = schema.schema != name.schema || schema.name != name.name;
        schema.partition_name = is_partition.then(|| format!("{}.{}", name.schema, name.name));
        let comment = crate::UNENFORCED_CONSTRAINT_COMMENT;
        let result = client
            .query_one(include_str!("has_comment.sql"), &[&name.schema, &name.name, &comment])
            .await;
        schema.has_unenforced_constraint =
            result.describe_sql(format_args!("read the comment of {}", name.name))?.get(0);
        let result = read_defaults(client, name, schema).await;
        result.describe_sql(format_args!("read the defaults of {}", name.name))?;
        let rows = client.query(include_str!("references.sql"), &[&name.schema, &name.name]).await;
        for row in rows.describe_sql(format_args!("read the foreign keys of {}", name.name))? {
            let column = schema.columns.iter_mut().find(|it| it.name == row.get::<_, &str>(0));
            column.into_iter().for_each(|column| column.referenced_table = row.get(1));
        }
        Ok(table)
    }

    async fn query(client: &Client, name: &TableName<'_>) -> Result<Self, tokio_postgres::Error> {
        let rows = client.query(COLUMNS_QUERY, &[&name.schema, &name.name]).await?;
        let columns = rows.iter().map(|row| ColumnSchema {
            name: row.get("name"),
            type_name: row.get("base_type"),
            is_key: row.get("is_key"),
            is_foreign_key: row.get("is_foreign_key"),
            is_generated: row.get("is_generated"),
            ..ColumnSchema::default()
        });
        let first_row = rows.first();
        let schema = TableSchema {
            schema: first_row.map_or_else(|| name.schema.to_string(), |row| row.get("root_schema")),
            name: first_row.map_or_else(|| name.name.to_string(), |row| row.get("root_name")),
            columns: columns.collect(),
            partition_name: None,
            has_unenforced_constraint: false,
        };
        Ok(Self {
            schema: Arc::new(schema),
            sequence_columns: Arc::default(),
            insert_schema: Arc::default(),
            declared_types: rows.iter().map(|row| row.get("declared_type")).collect(),
            is_materialized_view: first_row.is_some_and(|row| row.get("is_materialized_view")),
        })
    }

    fn mark_sequence_values<'a>(
        &self,
        columns: impl Iterator<Item = &'a SequenceColumn> + Clone,
    ) -> Arc<TableSchema> {
        let mut schema = (*self.schema).clone();
        for column in &mut schema.columns {
            column.is_sequence_value = columns.clone().any(|other| other.name == column.name);
        }
        Arc::new(schema)
    }

    fn list_columns(&self) -> impl Iterator<Item = (&str, &str)> {
        let names = self.schema.columns.iter().map(|column| column.name.as_str());
        names.zip(self.declared_types.iter().map(String::as_str))
    }

    fn matches(&self, row: &RowMessage<'_>) -> bool {
        if row.operation == RowOperation::Delete {
            let mut columns = self.list_columns();
            let mut fields = row.old_fields.iter().flatten();
            fields.all(|field| columns.any(|column| column == (&field.name, field.type_name)))
        } else {
            self.list_columns()
                .eq(row.new_fields.iter().map(|field| (&*field.name, field.type_name)))
        }
    }

    /// Takes the columns from `row` if the table was altered or dropped after it was written.
    fn adapt(self, row: &RowMessage<'_>) -> Self {
        if self.matches(row) {
            return self;
        }
        let old_fields = row.old_fields.as_deref().unwrap_or_default();
        let fields =
            if row.operation == RowOperation::Delete { old_fields } else { &row.new_fields };
        let columns = fields.iter().map(|field| {
            let column = self.schema.columns.iter().find(|column| column.name == field.name);
            let (name, type_name) = (field.name.to_string(), field.type_name.into());
            ColumnSchema { name, type_name, ..column.cloned().unwrap_or_default() }
        });
        let schema = TableSchema { columns: columns.collect(), ..(*self.schema).clone() };
        let declared_types = fields.iter().map(|field| field.type_name.into()).collect();
        Self { schema: Arc::new(schema), declared_types, ..self }
    }
}

fn convert_values(table: Arc<TableSchema>, row: RowMessage<'_>) -> RowChange {
    let mut old_values = Vec::new();
    if row.operation != RowOperation::Insert {
        let mut fields = row.old_fields.unwrap_or_default().into_iter().peekable();
        old_values.extend(table.columns.iter().map(|column| {
            convert_value(column, fields.next_if(|field| field.name == column.name)?)
        }));
    }
    let new_fields = row.new_fields.into_iter().zip(&table.columns).enumerate();
    let new_values = new_fields
        .map(|(index, (field, column))| match field.value {
            Value::Unchanged => old_values.get(index).cloned().flatten(),
            _ => convert_value(column, field),
        })
        .collect();
    RowChange { table, operation: row.operation, old_values, new_values }
}

fn convert_value(column: &ColumnSchema, field: Field<'_>) -> ColumnValue {
    let Value::Text(text) = field.value else { return None };
    Some(spell_value(column, text))
}

/// A domain over boolean arrives in PostgreSQL's own text form.
pub(super) fn spell_value(column: &ColumnSchema, text: Cow<'_, str>) -> String {
    match (&*text, &*column.type_name) {
        ("t", "boolean") => "true".into(),
        ("f", "boolean") => "false".into(),
        _ => text.into_owned(),
    }
}
