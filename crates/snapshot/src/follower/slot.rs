//! The one logical replication slot in production. It is all that the follower creates there.

use std::time::{Duration, Instant};

use shadowtee_config::DatabaseConfig;
use shadowtee_database::SqlContext;
use shadowtee_database::replication::Lsn;
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use crate::error::Result;
use crate::{SnapshotBuilder, Source};

/// A slot with this name but another plugin or database is somebody else's.
const OWN_SLOT: &str = "FROM pg_replication_slots \
    WHERE slot_name = $1 AND plugin = 'test_decoding' AND database = current_database()";
/// How long the server may take to notice that the follower has disconnected.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(10);
const RELEASE_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Returns the position through which the slot `name` has been consumed, or `None` if it does not
/// exist or the server has invalidated it.
pub(super) async fn read_confirmed_position(client: &Client, name: &str) -> Result<Option<Lsn>> {
    let query = format!("SELECT confirmed_flush_lsn::text {OWN_SLOT} AND wal_status <> 'lost'");
    let row = client.query_opt(&query, &[&name]).await.describe_sql("read the replication slot")?;
    Ok(row.and_then(|row| row.get::<_, Option<&str>>(0).map(str::parse)).transpose()?)
}

/// Whether production has the follower's replication slot `name`.
pub async fn has_slot(config: &DatabaseConfig, name: &str) -> Result<bool> {
    let client = Source::new(config)?.connect().await?;
    let row = client.query_opt(&format!("SELECT {OWN_SLOT}"), &[&name]).await;
    Ok(row.describe_sql("read the replication slot")?.is_some())
}

/// Drops the slot that the store of `builder` has recorded, if any, and then the record.
pub(crate) async fn drop_recorded_slot(builder: &SnapshotBuilder) -> Result<()> {
    let SnapshotBuilder { config, store, .. } = builder;
    if store.may_have_slot() {
        drop_slot(config, &store.read_slot_name(config)?).await?;
    }
    Ok(store.remove_slot_marker()?)
}

/// Drops the follower's replication slot `name`, if production has it. It fails while a follower uses it.
pub async fn drop_slot(config: &DatabaseConfig, name: &str) -> Result<()> {
    let client = Source::new(config)?.connect().await?;
    let statement = format!("SELECT pg_drop_replication_slot(slot_name) {OWN_SLOT}");
    let deadline = Instant::now() + RELEASE_TIMEOUT;
    loop {
        match client.execute(&statement, &[&name]).await {
            Err(error)
                if error.code() == Some(&SqlState::OBJECT_IN_USE) && Instant::now() < deadline =>
            {
                tokio::time::sleep(RELEASE_POLL_INTERVAL).await;
            }
            result => {
                return Ok(result
                    .map(drop)
                    .describe_sql(format_args!("drop the replication slot {name}"))?);
            }
        }
    }
}
