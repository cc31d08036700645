//! What all branches need to know about the tables and sequences of one database.

use std::sync::Arc;

use foldhash::HashMap;
use shadowtee_capture::TableSchema;
use shadowtee_database::{CatalogTable, LogicalDatabase, SqlContext};
use tokio::sync::OnceCell;
use tokio_postgres::{Client, Config};

use super::omitted_rows::ReadHistory;
use crate::StateError;
use crate::error::Result;
use crate::fetched_rows::TableLayout;
use crate::patches::SchemaPrefix;
use crate::sequences::{ReservedRanges, read_reserved_ranges};

const TABLES_QUERY: &str = "SELECT pg_class.oid, nspname::text, relname::text \
    FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace \
    WHERE relkind NOT IN ('i', 'I', 't')";

/// The columns of the table $1 on which no index depends. There are none if it has partitions or is one, or if an
/// index depends on a generated column or on the whole row, whose number is 0.
const UNINDEXED_COLUMNS_QUERY: &str = r"WITH indexed AS (
        SELECT array_remove(indkey::int2[], 0::int2) || ARRAY(
            SELECT number[1]::int2
            FROM regexp_matches(concat(indexprs, indpred), ':varattno (\d+)', 'g') AS number) AS numbers
        FROM pg_index WHERE indrelid = $1)
    SELECT attname::text FROM pg_attribute JOIN pg_class ON pg_class.oid = attrelid
    WHERE attrelid = $1 AND attnum > 0 AND relkind = 'r' AND NOT relispartition AND NOT EXISTS (
        SELECT FROM indexed WHERE numbers && (ARRAY[0::int2, attnum] || ARRAY(
            SELECT other.attnum FROM pg_attribute AS other
            WHERE other.attrelid = $1 AND other.attgenerated <> '')))";

pub(super) struct Catalog {
    pub prefix: SchemaPrefix,
    pub admin_config: Config,
    pub sequences: ReservedRanges,
    /// Whether any trigger fires for production's rows.
    pub has_triggers: bool,
    /// Outside every branch, so it must not write.
    pub client: Client,
    /// By schema and by name.
    table_ids: HashMap<String, HashMap<String, u32>>,
    /// By OID. Each is read at its first use.
    tables: HashMap<u32, TableEntry>,
    pub read_history: ReadHistory,
}

#[derive(Default)]
struct TableEntry {
    table: OnceCell<CatalogTable>,
    layout: OnceCell<Arc<TableLayout>>,
}

impl Catalog {
    pub async fn read(database: LogicalDatabase<'_>, has_triggers: bool) -> Result<Self> {
        let client = database.connect_as_admin().await?;
        let (mut table_ids, mut tables) =
            (HashMap::<_, HashMap<_, _>>::default(), HashMap::default());
        for row in client.query(TABLES_QUERY, &[]).await.describe_sql("list the tables")? {
            table_ids.entry(row.get(1)).or_default().insert(row.get(2), row.get(0));
            tables.insert(row.get(0), TableEntry::default());
        }
        Ok(Self {
            prefix: SchemaPrefix::new(database),
            admin_config: database.create_admin_config(),
            sequences: read_reserved_ranges(&client).await?,
            has_triggers,
            client,
            table_ids,
            tables,
            read_history: ReadHistory::default(),
        })
    }

    fn get_entry(&self, id: u32) -> Result<&TableEntry> {
        let get_error = || StateError::Failed(format!("a branch has used the unknown table {id}"));
        self.tables.get(&id).ok_or_else(get_error)
    }

    /// Returns the OID of `table`, if that is this database's.
    pub fn find_table_id(&self, table: &TableSchema) -> Option<u32> {
        self.table_ids.get(table.schema.strip_prefix(&self.prefix.0)?)?.get(&table.name).copied()
    }

    pub async fn get_layout(&self, id: u32) -> Result<&Arc<TableLayout>> {
        let read = async || {
            let rows = self.client.query(UNINDEXED_COLUMNS_QUERY, &[&id]).await;
            let rows = rows.describe_sql("list the unindexed columns")?;
            let unindexed_columns = rows.iter().map(|row| row.get(0)).collect();
            let table = self.get_table(id).await?.schema().clone();
            Ok(Arc::new(TableLayout { table, unindexed_columns }))
        };
        let cell = &self.get_entry(id)?.layout;
        match cell.get() {
            Some(layout) => Ok(layout),
            None => Box::pin(cell.get_or_try_init(read)).await,
        }
    }

    pub async fn get_table(&self, id: u32) -> Result<&CatalogTable> {
        let read = || CatalogTable::read(&self.client, id, &self.prefix.0);
        Ok(self.get_entry(id)?.table.get_or_try_init(read).await?)
    }

    /// Returns the OID of the sequence that fills the column at `index`, if `table` is this database's.
    pub async fn find_sequence(&self, table: &TableSchema, index: usize) -> Result<Option<u32>> {
        let (Some(id), Some(column)) = (self.find_table_id(table), table.columns.get(index)) else {
            return Ok(None);
        };
        Ok(self.get_table(id).await?.find_sequence(&column.name))
    }
}
