//! The one logical replication slot in production. It is all that the follower creates there.

use std::time::{Duration, Instant};

use shadowtee_config::DatabaseConfig;
use shadowtee_database::replication::Lsn;
use shadowtee_database::{SnapshotStore, SqlContext};
use shadowtee_overlay::PathContext;
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use super::confirmation::read_position;
use super::flush_path;
use super::slot_records::{forget_slot, remove_record};
use super::state::State;
use crate::error::{Result, SnapshotError};
use crate::source::SourceLocation;
use crate::{SnapshotBuilder, Source};

/// A slot with this name but another plugin or database is somebody else's.
const OWN_SLOT: &str = "FROM pg_replication_slots \
    WHERE slot_name = $1 AND plugin = 'test_decoding' AND database = current_database()";
/// How long the server may take to notice that the follower has disconnected.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(10);
const RELEASE_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The fencing epoch of a cluster's first snapshot node.
const FIRST_EPOCH: u64 = 1;

/// Returns the position through which the slot `name` has been consumed, or `None` if it does not
/// exist or the server has invalidated it.
pub(super) async fn read_confirmed_position(client: &Client, name: &str) -> Result<Option<Lsn>> {
    let query = format!("SELECT confirmed_flush_lsn::text {OWN_SLOT} AND wal_status <> 'lost'");
    let row = client.query_opt(&query, &[&name]).await.describe_sql("read the replication slot")?;
    Ok(row.and_then(|row| row.get::<_, Option<&str>>(0).map(str::parse)).transpose()?)
}

pub(super) fn create_loss_error(name: &str) -> SnapshotError {
    SnapshotError::Diverged(format!("the replication slot {name} is lost"))
}

/// Fails with a divergence if production lacks the slot of `config`, or has invalidated it.
pub(crate) async fn check_slot(config: &DatabaseConfig) -> Result<()> {
    let (client, name) = (Source::new(config)?.connect().await?, &config.snapshot.slot_name);
    read_confirmed_position(&client, name).await?.map(drop).ok_or_else(|| create_loss_error(name))
}

/// Whether production has the follower's replication slot `name`.
pub async fn has_slot(config: &DatabaseConfig, name: &str) -> Result<bool> {
    let client = Source::new(config)?.connect().await?;
    let row = client.query_opt(&format!("SELECT {OWN_SLOT}"), &[&name]).await;
    Ok(row.describe_sql("read the replication slot")?.is_some())
}

/// Whether another node has consumed the slot of `config` since the follower in `store` last did.
pub async fn is_slot_taken_over(config: &DatabaseConfig, store: &SnapshotStore) -> Result<bool> {
    let stopped_follower = State::read_first(&store.get_follower_directory());
    let own_position = stopped_follower.map(|it| it.applied.position).max(read_position(store));
    let client = Source::new(config)?.connect().await?;
    let position = read_confirmed_position(&client, &store.read_slot_name(config)?).await?;
    Ok(own_position.is_some() && position > own_position)
}

/// Drops the slot that the store of `builder` has recorded, if any, and then the record. It fails unless the
/// cluster confirms that this node is still in charge, since the slot may be another node's by now. An abandoned
/// change log needs the slot too.
pub(crate) async fn drop_recorded_slot(builder: &SnapshotBuilder) -> Result<()> {
    let SnapshotBuilder { config, store, fingerprint_reader, .. } = builder;
    if let Some(reason) = store.get_abandonment_reason() {
        return Err(SnapshotError::Refused(format!(
            "the replication slot is kept, because {reason}"
        )));
    }
    fingerprint_reader().await.ok_or(SnapshotError::UnconfirmedPolicy)?;
    if store.may_have_slot() {
        drop_slot(config, &store.read_slot_name(config)?).await?;
        forget_slot(store, config)?;
    }
    Ok(())
}

/// Fails if a valid slot with the configured name, which the store has not recorded, existed before the cluster's
/// first snapshot node. Another cluster's change log may need it.
pub(crate) async fn check_slot_owner(builder: &SnapshotBuilder) -> Result<()> {
    let SnapshotBuilder { config, store, .. } = builder;
    let (client, name) = (Source::new(config)?.connect().await?, &config.snapshot.slot_name);
    let marker_path = store.get_foreign_slot_path();
    if (store.epoch() == FIRST_EPOCH || marker_path.exists())
        && !store.may_have_slot()
        && read_confirmed_position(&client, name).await?.is_some()
    {
        let write =
            || std::fs::write(&marker_path, "").and_then(|()| flush_path(store.directory()));
        write().describe_path("write", &marker_path)?;
        return Err(SnapshotError::Refused(format!(
            "production already has the replication slot {name}, which this cluster did not create. Set \
             another database.snapshot.slot_name, or use pg_drop_replication_slot if no cluster needs it"
        )));
    }
    remove_record(&marker_path)
}

/// Drops the follower's replication slot `name`, if production has it. It fails while a follower uses it.
pub async fn drop_slot(config: &DatabaseConfig, name: &str) -> Result<()> {
    drop_slot_on(&Source::new(config)?.connect().await?, name).await
}

/// Drops the slot `name` at `location`, unless that is another address of one of `databases` with that slot.
/// It sends the credentials of a database there only if its server has the system identifier `system`.
pub(super) async fn drop_unused_slot(
    databases: &[DatabaseConfig],
    location: &SourceLocation,
    system: Option<&str>,
    name: &str,
) -> Result<()> {
    let (mut relatives, mut users) = (Vec::new(), Vec::new());
    for config in databases {
        let source = Source::new(config)?;
        let identity = identify_database(&source.connect().await?).await?;
        relatives.extend((system == Some(&identity.0)).then_some(source));
        users.extend((config.snapshot.slot_name == name).then_some(identity));
    }
    let reason = "no current source is that server or one of its replicas";
    let relative = relatives.first().ok_or_else(|| SnapshotError::Refused(reason.into()))?;
    let former = relative.with_location(location).connect().await?;
    match users.contains(&identify_database(&former).await?) {
        true => Ok(()),
        false => drop_slot_on(&former, name).await,
    }
}

/// Returns the system identifier, and a text that differs between a database and that of a standby.
async fn identify_database(client: &Client) -> Result<(String, String)> {
    let query = "SELECT system_identifier, \
        extract(epoch FROM pg_postmaster_start_time()) || current_database() FROM pg_control_system()";
    let row = client.query_one(query, &[]).await.describe_sql("identify production's server")?;
    Ok(((row.get::<_, i64>(0) as u64).to_string(), row.get(1)))
}

async fn drop_slot_on(client: &Client, name: &str) -> Result<()> {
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
