//! Loads the part of a patch that belongs to one database.

use std::sync::Arc;

use shadowtee_capture::{RowChange, RowOperation, TableSchema};
use shadowtee_database::{
    LogicalDatabase, PatchOperation, PatchWriter, Precedence, SqlContext, set_column_to_true,
};
use shadowtee_masking::qualify_schema;
use tokio_postgres::Client;

use crate::error::{Result, is_refusal};
use crate::private::is_large_object_table;
use crate::{BranchSpec, StateError};

/// What precedes the schema of a database's tables outside that database. Empty for the unnamed one.
#[derive(Clone)]
pub(crate) struct SchemaPrefix(pub String);

impl SchemaPrefix {
    pub fn new(database: LogicalDatabase<'_>) -> Self {
        Self(database.name.map(|name| qualify_schema(name, "")).unwrap_or_default())
    }

    /// Appends the false values of the database of `client` to `rows`.
    pub async fn sample_false_values(
        &self,
        client: &Client,
        rows: &mut Vec<RowChange>,
    ) -> Result<()> {
        let add_row = |mut row: RowChange| {
            Arc::make_mut(&mut row.table).schema.insert_str(0, &self.0);
            rows.push(row);
        };
        Ok(shadowtee_database::visit_false_values(client, add_row).await?)
    }
}

/// Belongs to one session, whose client each method takes.
pub(crate) struct PatchLoader {
    prefix: SchemaPrefix,
    /// The database's schemas whose names look as if they had a prefix.
    ambiguous_schemas: Vec<String>,
    writer: PatchWriter,
}

impl PatchLoader {
    pub async fn create(client: &Client, prefix: SchemaPrefix) -> Result<Self> {
        let query = "SELECT nspname::text FROM pg_namespace WHERE strpos(nspname, ':') > 0";
        let rows = client.query_typed(query, &[]).await.describe_sql("list the schemas")?;
        let ambiguous_schemas = rows.iter().map(|row| row.get(0)).collect();
        let writer = PatchWriter::create(client, &prefix.0).await?;
        Ok(Self { prefix, ambiguous_schemas, writer })
    }

    /// Returns the database's own name for the schema of `table`, or `None` if that is another database's.
    pub fn find_schema<'a>(&self, table: &'a TableSchema) -> Option<&'a str> {
        let schema = table.schema.strip_prefix(&self.prefix.0)?;
        (!schema.contains(':') || self.ambiguous_schemas.iter().any(|it| it == schema))
            .then_some(schema)
    }

    /// Applies this database's part of `operations` with a migration's triggers, after `statement`. Does nothing if
    /// the schema refuses one.
    pub async fn apply_with_triggers(
        &mut self,
        client: &Client,
        operations: &[PatchOperation],
        statement: Option<&str>,
    ) -> Result<()> {
        let operations =
            Vec::from_iter(operations.iter().filter(|it| self.find_schema(it.table()).is_some()));
        match self.writer.apply_with_triggers(client, &operations, statement).await {
            Err(error) if !is_refusal(&error) => Err(error.into()),
            _ => Ok(()),
        }
    }

    /// Returns the deletes that have the effect of truncating `table`, or `None` if they exceed `max_bytes`. There are
    /// none if this database lacks the table.
    pub async fn list_deletes(
        &mut self,
        client: &Client,
        table: &Arc<TableSchema>,
        max_bytes: usize,
    ) -> Result<Option<Vec<RowChange>>> {
        let rows = match self.find_schema(table) {
            Some(_) => self.writer.read_rows(client, table, max_bytes).await,
            None => Ok(Some(Vec::new())),
        };
        let to_delete = |old_values| RowChange {
            old_values,
            ..RowChange::without_values(table.clone(), RowOperation::Delete)
        };
        match rows {
            Err(error) if is_refusal(&error) => Ok(Some(Vec::new())),
            rows => Ok(rows?.map(|rows| rows.into_iter().map(to_delete).collect())),
        }
    }

    /// Writes what the service wrote as it started, and then the rows of `spec` except those at the sorted
    /// `omitted_indexes`.
    pub async fn load_patches(
        &mut self,
        client: &Client,
        startup_patch: &[PatchOperation],
        spec: &BranchSpec,
        omitted_indexes: &[usize],
    ) -> Result<()> {
        let convert_error = |error| match is_refusal(&error) {
            true => StateError::PatchRefused(error.to_string()),
            false => error.into(),
        };
        for (patch, precedence, omitted_indexes) in [
            (startup_patch, Precedence::StoredRow, &[][..]),
            (&spec.patch, Precedence::Patch, omitted_indexes),
        ] {
            let operations = patch.iter().enumerate().filter(|(index, it)| {
                omitted_indexes.binary_search(index).is_err()
                    && !is_large_object_table(it.table())
                    && self.find_schema(it.table()).is_some()
            });
            let operations = Vec::from_iter(operations.map(|(_, it)| it));
            self.writer
                .apply_patch(client, &operations, precedence)
                .await
                .map_err(convert_error)?;
        }
        if let Some(table) = &spec.true_column
            && let Some(schema) = self.find_schema(table)
        {
            set_column_to_true(client, schema, table).await.map_err(convert_error)?;
        }
        Ok(())
    }
}
