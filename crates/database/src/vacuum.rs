//! Prepares a loaded database for its use as a snapshot.

use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio_postgres::Client;

use crate::error::{Result, SqlContext};

/// Returns the `oid` and the `local_relations` of each table that has a foreign table among its descendants.
pub const FOREIGN_ANCESTORS_QUERY: &str = include_str!("foreign_ancestors.sql");
/// A statement that is prepared while its table is known to be empty keeps scanning all of it.
const RESET_ROW_COUNTS: &str = "UPDATE pg_class SET reltuples = -1 WHERE relkind = 'r' AND reltuples = 0 \
    AND oid >= 16384 AND current_setting('server_version_num')::int >= 140000";

/// Analyzes the database of `clients`, with one table at a time on each, and freezes every row, so that reading a
/// page never writes it to an overlay.
pub async fn vacuum_database(clients: &[Client]) -> Result<()> {
    // Analyzing a table samples its descendants, and no foreign server is reachable.
    let query = format!(
        "SELECT format(CASE WHEN relkind = 'p' THEN 'ANALYZE %s' WHEN ancestors.oid IS NULL \
                       THEN 'VACUUM (FREEZE, ANALYZE) %s' ELSE 'VACUUM (FREEZE) %s' END, oid::regclass) \
         FROM pg_class LEFT JOIN ({FOREIGN_ANCESTORS_QUERY}) ancestors USING (oid) \
         WHERE relkind IN ('r', 'm') OR relkind = 'p' AND ancestors.oid IS NULL \
         ORDER BY oid >= 16384, pg_relation_size(oid)"
    );
    let queue = Mutex::new(clients[0].query(&query, &[]).await.describe_sql("list the tables")?);
    let take_statement = || queue.lock().pop().map(|row| row.get::<_, String>(0));
    let streams = clients.iter().map(|client| async {
        while let Some(statement) = take_statement() {
            client.batch_execute(&statement).await.describe_sql(format_args!("run {statement}"))?;
        }
        Result::<()>::Ok(())
    });
    try_join_all(streams).await?;
    clients[0].batch_execute(RESET_ROW_COUNTS).await.describe_sql("reset the row counts")?;
    clients[0].batch_execute("VACUUM (FREEZE) pg_class").await.describe_sql("freeze pg_class")
}
