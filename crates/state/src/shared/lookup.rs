//! Reads the stored rows outside every branch.

use shadowtee_capture::TableSchema;
use shadowtee_database::{FoundRows, RowLookup, SqlContext, StatementError};

use super::SharedServer;
use crate::State;
use crate::error::Result;

/// A lookup without an index reads a whole table.
const STATEMENT_TIMEOUT: &str = "SET statement_timeout = '60s'";

impl SharedServer {
    pub(crate) fn find_catalog(&self, table: &TableSchema) -> Option<usize> {
        self.catalogs.iter().position(|catalog| catalog.find_table_id(table).is_some())
    }

    /// Executes `lookup` on `state` or a later one.
    pub async fn find_rows(&self, lookup: &RowLookup<'_>, state: State) -> Result<FoundRows> {
        let Some(index) = self.find_catalog(lookup.table) else { return Ok(Vec::new()) };
        let catalog = &self.catalogs[index];
        self.wait_for_state(state).await;
        let client = self
            .monitor
            .connect_as_admin(catalog.admin_config.get_dbname().unwrap_or_default())
            .await?;
        client.batch_execute(STATEMENT_TIMEOUT).await.describe_sql("configure a lookup")?;
        match lookup.find_rows(&client, &lookup.table.schema[catalog.prefix.0.len()..]).await {
            Ok(found) => Ok(found),
            Err(StatementError::Sql(error)) if error.is_closed() => {
                Err(StatementError::Sql(error).into())
            }
            Err(_) => {
                tracing::warn!("cannot look up rows of {} by their values", lookup.table.name);
                Ok(Vec::new())
            }
        }
    }
}
