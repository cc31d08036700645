//! The one logical replication slot in production. It is all that the follower creates there.

use std::time::{Duration, Instant};

use shadowtee_config::DatabaseConfig;
use shadowtee_database::SqlContext;
use shadowtee_database::replication::Lsn;
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use crate::Source;
use crate::error::{Result, SnapshotError};
use crate::schema::Table;

/// A slot with this name but another plugin or database is somebody else's.
const OWN_SLOT: &str = "FROM pg_replication_slots \
    WHERE slot_name = $1 AND plugin = 'test_decoding' AND database = current_database()";
/// How long the server may take to notice that the follower has disconnected.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(10);
const RELEASE_POLL_INTERVAL: Duration = Duration::from_millis(50);
const MAX_LISTED_TABLE_COUNT: usize = 10;

/// Refuses unless a stalled follower is harmless to production, and the WAL describes every change
/// of `tables`. The error lists every problem.
pub(super) async fn check_preconditions(client: &Client, tables: &[&Table]) -> Result<()> {
    let row = client.query_one(include_str!("preconditions.sql"), &[]).await;
    let row = row.describe_sql("check production's replication settings")?;
    let mut problems: Vec<String> = [
        ("has_logical_wal", "wal_level is not logical"),
        (
            "limits_retained_wal",
            "max_slot_wal_keep_size is not set, so a stalled slot could fill production's disk",
        ),
        ("may_replicate", "the role in database.source_url lacks REPLICATION"),
        ("can_decode", "a standby can decode only from PostgreSQL 16"),
        ("is_utf8", "the database's encoding is not UTF8"),
    ]
    .into_iter()
    .filter(|(column, _)| !row.get::<_, bool>(column))
    .map(|(_, problem)| problem.into())
    .collect();
    let mut check_tables = |has_problem: fn(&Table) -> bool, problem: &str| {
        let names =
            tables.iter().filter(|table| has_problem(table)).map(|table| table.name.to_string());
        let names: Vec<_> = names.take(MAX_LISTED_TABLE_COUNT).collect();
        if !names.is_empty() {
            problems.push(format!(
                "{problem}, and are not in database.snapshot.empty_tables: {}",
                names.join(", ")
            ));
        }
    };
    check_tables(
        |table| !table.has_replica_identity,
        "these tables have no primary key or replica identity",
    );
    check_tables(|table| table.is_unlogged, "these tables are unlogged");
    // The follower would run it, and then also apply the rows that it wrote in production.
    check_tables(
        |table| table.has_replica_trigger,
        "these tables have a trigger or rule that is enabled ALWAYS or REPLICA",
    );
    if problems.is_empty() {
        return Ok(());
    }
    Err(SnapshotError::Refused(format!(
        "database.snapshot.method = \"follow\" is refused. Use \"copy\", or fix this in production:\n  - {}",
        problems.join("\n  - ")
    )))
}

/// Returns the position through which the slot `name` has been consumed, or `None` if it does not
/// exist or the server has invalidated it.
pub(super) async fn read_confirmed_position(client: &Client, name: &str) -> Result<Option<Lsn>> {
    let query = format!("SELECT confirmed_flush_lsn::text {OWN_SLOT} AND wal_status <> 'lost'");
    let row = client.query_opt(&query, &[&name]).await.describe_sql("read the replication slot")?;
    Ok(row.and_then(|row| row.get::<_, Option<&str>>(0).map(str::parse)).transpose()?)
}

/// Whether production has the follower's replication slot.
pub async fn has_slot(config: &DatabaseConfig) -> Result<bool> {
    let client = Source::new(config)?.connect().await?;
    let row = client.query_opt(&format!("SELECT {OWN_SLOT}"), &[&config.snapshot.slot_name]).await;
    Ok(row.describe_sql("read the replication slot")?.is_some())
}

/// Drops the follower's replication slot, if production has it. It fails while a follower uses it.
pub async fn drop_slot(config: &DatabaseConfig) -> Result<()> {
    let (client, name) = (Source::new(config)?.connect().await?, &config.snapshot.slot_name);
    let statement = format!("SELECT pg_drop_replication_slot(slot_name) {OWN_SLOT}");
    let deadline = Instant::now() + RELEASE_TIMEOUT;
    loop {
        match client.execute(&statement, &[name]).await {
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
