//! Gives a session its parameters through a pooler, which refuses or ignores connection options.

use shadowtee_database::SqlContext;
use tokio_postgres::{Client, SimpleQueryMessage};

use crate::error::{Result, SnapshotError};

/// Is part of PgBouncer's refusal.
pub(super) const REFUSAL_TEXT: &str = "unsupported startup parameter";
/// Shows that the server has got the options.
pub(super) const MARKER_OPTION: &str = "-c shadowtee.has_options=on";
const PROBE_COUNT: usize = 8;

/// Uses no prepared statement, which a transaction pooler would lose.
async fn query_value(client: &Client, query: &str) -> Result<Option<String>> {
    let messages = client.simple_query(query).await.describe_sql("check production's session")?;
    Ok(messages.iter().find_map(|message| match message {
        SimpleQueryMessage::Row(row) => row.get(0).map(String::from),
        _ => None,
    }))
}

pub(super) async fn has_options(client: &Client) -> Result<bool> {
    let query = "SELECT pg_catalog.current_setting('shadowtee.has_options', true)";
    Ok(query_value(client, query).await?.is_some_and(|value| value == "on"))
}

/// Fails unless each of two `clients` keeps a server process of its own. Otherwise the parameters
/// would stay on connections that other clients use.
pub(super) async fn check_session_mode(clients: [Client; 2]) -> Result<()> {
    let mut process_ids = Vec::new();
    for client in clients.iter().cycle().take(2 * PROBE_COUNT) {
        process_ids.push(query_value(client, "SELECT pg_catalog.pg_backend_pid()").await?);
    }
    if process_ids[0] != process_ids[1]
        && process_ids.chunks(2).all(|pair| pair == &process_ids[..2])
    {
        return Ok(());
    }
    Err(SnapshotError::Refused(
        "database.source_url leads to a transaction pooler. Use the server's address, or a pool in session mode"
            .into(),
    ))
}

/// `options` has the form `-c NAME=VALUE -c NAME=VALUE`, without quotes.
pub(super) async fn set_options(client: &Client, options: &str) -> Result<()> {
    let parameters = options.split_whitespace().filter_map(|option| option.split_once('='));
    let script: String = parameters
        .map(|(name, value)| format!("SELECT pg_catalog.set_config('{name}', '{value}', false);"))
        .collect();
    Ok(client
        .batch_execute(&script)
        .await
        .describe_sql("set the parameters of production's session")?)
}
