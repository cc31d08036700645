//! Finds out how current a standby is. By itself, a standby cannot tell an idle primary from a broken
//! link further upstream, so `database.primary_url` can name the primary.

use std::time::{Duration, Instant};

use shadowtee_config::DatabaseConfig;
use shadowtee_database::SqlContext;
use shadowtee_database::replication::Lsn;
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use super::Source;
use crate::error::{Result, SnapshotError};

/// The flushed WAL can end inside a record, which an otherwise idle primary completes within 15 s.
const REPLAY_TIMEOUT: Duration = Duration::from_secs(30);
const REPLAY_POLL_INTERVAL: Duration = Duration::from_millis(50);
const IDENTIFIER_QUERY: &str = "SELECT system_identifier FROM pg_control_system()";
/// The timeline of a primary, or no row.
const TIMELINE_QUERY: &str =
    "SELECT left(pg_walfile_name(pg_current_wal_lsn()), 8) WHERE NOT pg_is_in_recovery()";
/// A primary that does not answer in this time has failed over to the source.
const PRIMARY_TIMEOUT: Duration = Duration::from_secs(3);
/// Whether a standby keeps the primary from removing the catalog rows that its logical slot needs.
const PROTECTION_QUERY: &str = "SELECT NOT pg_is_in_recovery() OR \
    current_setting('hot_standby_feedback')::bool AND current_setting('primary_slot_name') <> ''";
/// Null unless the standby is streaming.
const RECEIVED_POSITION_QUERY: &str =
    "SELECT (SELECT pg_last_wal_receive_lsn()::text FROM pg_stat_wal_receiver)";

/// A session on the primary of the source.
pub(crate) struct Primary(Client);

impl Primary {
    /// Returns `None` without `primary_url`. `standby` is a session on the source.
    pub(crate) async fn connect(config: &DatabaseConfig, standby: &Client) -> Result<Option<Self>> {
        let (key, Some(url)) = (config.format_key("primary_url"), &config.primary_url) else {
            return Ok(None);
        };
        let client = Source::from_url(key.clone(), Some(url))?.connect().await?;
        let rows = tokio::try_join!(
            client.query_one(IDENTIFIER_QUERY, &[]),
            standby.query_one(IDENTIFIER_QUERY, &[])
        );
        let (primary_row, standby_row) =
            rows.describe_sql("read production's system identifier")?;
        if primary_row.get::<_, i64>(0) != standby_row.get::<_, i64>(0) {
            let source_key = config.format_key("source_url");
            return Err(SnapshotError::Refused(format!(
                "{key} is not the primary of {source_key}"
            )));
        }
        Ok(Some(Self(client)))
    }

    /// Returns the end of the flushed WAL. It fails if the server is a standby.
    pub(crate) async fn read_position(&self) -> Result<Lsn> {
        let row = self.0.query_one("SELECT pg_current_wal_flush_lsn()::text", &[]).await;
        Ok(row.describe_sql("read the primary's WAL position")?.get::<_, &str>(0).parse()?)
    }
}

/// Fails if `source`, a session on a primary, is on another timeline than a running primary that `primary_url` names.
/// Production's writes can then go to either.
pub(crate) async fn check_promotion(config: &DatabaseConfig, source: &Client) -> Result<()> {
    let read_timeline = async |client: &Client| {
        Some(client.query_opt(TIMELINE_QUERY, &[]).await.ok()??.get::<_, String>(0))
    };
    let read_timelines = async {
        let primary = Primary::connect(config, source).await.ok()??;
        Some((read_timeline(&primary.0).await?, read_timeline(source).await?))
    };
    match tokio::time::timeout(PRIMARY_TIMEOUT, read_timelines).await {
        Ok(Some((timeline, source_timeline))) if timeline != source_timeline => {
            let primary_key = config.format_key("primary_url");
            Err(SnapshotError::StaleStandby {
                key: config.format_key("source_url"),
                cause: format!(
                    "it is promoted, and {primary_key} names another running primary: correct either key"
                ),
            })
        }
        _ => Ok(()),
    }
}

/// Returns why the change log of `config` would stall, or would end at a restart of its source.
pub async fn find_standby_problem(config: &DatabaseConfig) -> Result<Option<String>> {
    let client = Source::new(config)?.connect().await?;
    if let Err(error) = check_promotion(config, &client).await {
        return Ok(Some(error.to_string()));
    }
    let row = client.query_one(PROTECTION_QUERY, &[]).await;
    Ok((!row.describe_sql("read the standby's settings")?.get::<_, bool>(0)).then(|| {
        format!(
            "the standby at {} needs hot_standby_feedback and a primary_slot_name. Otherwise the primary's \
             vacuum can invalidate the follower's slot, as during a restart, which ends the change log",
            config.format_key("source_url")
        )
    }))
}

/// If the source of `config` is a standby, waits until it has replayed what its primary has committed
/// so far. Without `primary_url`, it must be streaming, and have replayed what it has received.
pub(crate) async fn wait_for_replay(config: &DatabaseConfig) -> Result<()> {
    let (client, action) = (Source::new(config)?.connect().await?, "read the standby's position");
    let row = client.query_one("SELECT pg_is_in_recovery()", &[]).await.describe_sql(action)?;
    if !row.get::<_, bool>(0) {
        return check_promotion(config, &client).await;
    }
    let mut target = match Primary::connect(config, &client).await? {
        Some(primary) => Some(primary.read_position().await?.to_string()),
        None => None,
    };
    let deadline = Instant::now() + REPLAY_TIMEOUT;
    while Instant::now() < deadline {
        if target.is_none() {
            target = match client.query_one(RECEIVED_POSITION_QUERY, &[]).await {
                // A replica on shared storage receives no WAL.
                Err(error) if error.code() == Some(&SqlState::FEATURE_NOT_SUPPORTED) => {
                    return Ok(());
                }
                result => result.describe_sql(action)?.get(0),
            };
        }
        let query = "SELECT (pg_last_wal_replay_lsn() >= $1::text::pg_lsn) IS TRUE";
        if client.query_one(query, &[&target]).await.describe_sql(action)?.get(0) {
            return Ok(());
        }
        tokio::time::sleep(REPLAY_POLL_INTERVAL).await;
    }
    let cause = match target {
        Some(position) => format!("it has not replayed {position} within {REPLAY_TIMEOUT:?}"),
        None => "it is not streaming from a primary".into(),
    };
    Err(SnapshotError::StaleStandby { key: config.format_key("source_url"), cause })
}
