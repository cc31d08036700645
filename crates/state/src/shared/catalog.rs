//! What all branches need to know about the tables and sequences of one database.

use foldhash::HashMap;
use shadowtee_capture::TableSchema;
use shadowtee_database::{CatalogTable, LogicalDatabase, SqlContext};
use tokio::sync::OnceCell;
use tokio_postgres::{Client, Config};

use crate::StateError;
use crate::error::Result;
use crate::patches::SchemaPrefix;
use crate::sequences::{ReservedRanges, read_reserved_ranges};

const TABLES_QUERY: &str = "SELECT pg_class.oid, nspname::text, relname::text \
    FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace \
    WHERE relkind NOT IN ('i', 'I', 't')";

pub(super) struct Catalog {
    pub prefix: SchemaPrefix,
    pub admin_config: Config,
    pub sequences: ReservedRanges,
    /// Outside every branch, so it must not write.
    pub client: Client,
    /// By schema and by name.
    table_ids: HashMap<String, HashMap<String, u32>>,
    /// By OID. Each is read at its first use.
    tables: HashMap<u32, OnceCell<CatalogTable>>,
}

impl Catalog {
    pub async fn read(database: LogicalDatabase<'_>) -> Result<Self> {
        let client = database.connect_as_admin().await?;
        let (mut table_ids, mut tables) =
            (HashMap::<_, HashMap<_, _>>::default(), HashMap::default());
        for row in client.query(TABLES_QUERY, &[]).await.describe_sql("list the tables")? {
            table_ids.entry(row.get(1)).or_default().insert(row.get(2), row.get(0));
            tables.insert(row.get(0), OnceCell::new());
        }
        Ok(Self {
            prefix: SchemaPrefix::new(database),
            admin_config: database.create_admin_config(),
            sequences: read_reserved_ranges(&client).await?,
            client,
            table_ids,
            tables,
        })
    }

    pub async fn get_table(&self, id: u32) -> Result<&CatalogTable> {
        let get_error = || StateError::Failed(format!("a branch has used the unknown table {id}"));
        let read = || CatalogTable::read(&self.client, id, &self.prefix.0);
        Ok(self.tables.get(&id).ok_or_else(get_error)?.get_or_try_init(read).await?)
    }

    /// Returns the OID of the sequence that fills the column at `index`, if `table` is this database's.
    pub async fn find_sequence(&self, table: &TableSchema, index: usize) -> Result<Option<u32>> {
        let find_id = || self.table_ids.get(self.prefix.strip_from(table)?)?.get(&table.name);
        let (Some(&id), Some(column)) = (find_id(), table.columns.get(index)) else {
            return Ok(None);
        };
        Ok(self.get_table(id).await?.find_sequence(&column.name))
    }
}
