//! Loads the part of a patch that belongs to one database.

use std::sync::Arc;

use shadowtee_capture::{RowChange, TableSchema};
use shadowtee_database::{
    LogicalDatabase, PatchOperation, PatchWriter, Precedence, set_column_to_true,
};
use shadowtee_masking::qualify_schema;
use tokio_postgres::Client;

use crate::error::{Result, is_refusal};
use crate::{BranchSpec, StateError};

/// What precedes the schema of a database's tables outside that database. Empty for the unnamed one.
#[derive(Clone)]
pub(crate) struct SchemaPrefix(pub String);

impl SchemaPrefix {
    pub fn new(database: LogicalDatabase<'_>) -> Self {
        Self(database.name.map(|name| qualify_schema(name, "")).unwrap_or_default())
    }

    /// Returns the database's own name for the schema of `table`, or `None` if that is another database's.
    pub fn strip_from<'a>(&self, table: &'a TableSchema) -> Option<&'a str> {
        let schema = table.schema.strip_prefix(&self.0)?;
        (!self.0.is_empty() || !schema.contains(':')).then_some(schema)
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
    writer: PatchWriter,
}

impl PatchLoader {
    pub async fn create(client: &Client, prefix: SchemaPrefix) -> Result<Self> {
        Ok(Self { writer: PatchWriter::create(client, &prefix.0).await?, prefix })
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
                    && self.prefix.strip_from(it.table()).is_some()
            });
            let operations = Vec::from_iter(operations.map(|(_, it)| it));
            self.writer
                .apply_patch(client, &operations, precedence)
                .await
                .map_err(convert_error)?;
        }
        if let Some(table) = &spec.true_column
            && let Some(schema) = self.prefix.strip_from(table)
        {
            set_column_to_true(client, schema, table).await.map_err(convert_error)?;
        }
        Ok(())
    }
}
