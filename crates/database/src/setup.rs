//! Watches a shadow database for open writes, and keeps its rows in a reproducible order.

use tokio_postgres::{Client, Statement};

use crate::error::{Result, SqlContext};

/// The oldest running transaction ID precedes the next one only if there is one.
const FIND_OPEN_WRITE: &str =
    "SELECT age((txid_snapshot_xmin(txid_current_snapshot()) % 4294967296)::text::xid) > 0";

/// A session of the superuser. Opening it turns the server's autovacuum off.
pub struct SetupSession {
    client: Client,
    find_open_write: Statement,
}

impl SetupSession {
    pub(crate) async fn create(client: Client) -> Result<Self> {
        // Two servers vacuum at different times, and would then store equal rows in different orders.
        for statement in ["ALTER SYSTEM SET autovacuum = off", "SELECT pg_reload_conf()"] {
            client.batch_execute(statement).await.describe_sql("disable autovacuum")?;
        }
        let search_path = client.batch_execute("SET search_path = pg_catalog").await;
        search_path.describe_sql("set the search path")?;
        let statement = client.prepare(FIND_OPEN_WRITE).await;
        let find_open_write = statement.describe_sql("prepare the query for open transactions")?;
        Ok(Self { client, find_open_write })
    }

    /// Whether any transaction on the server has written or locked a row, and is still open.
    pub async fn has_uncommitted_write(&self) -> Result<bool> {
        let row = self.client.query_one(&self.find_open_write, &[]).await;
        Ok(row.describe_sql("read the open transactions")?.get(0))
    }
}
