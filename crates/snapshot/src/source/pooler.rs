//! Gives a session its parameters through a pooler, which refuses or ignores connection options.

use std::collections::BTreeSet;

use shadowtee_database::SqlContext;
use tokio_postgres::{Client, SimpleQueryMessage};

use crate::error::{Result, SnapshotError};

/// Is part of PgBouncer's refusal.
pub(super) const REFUSAL_TEXT: &str = "unsupported startup parameter";
/// Shows that the server has got the options.
pub(super) const MARKER_OPTION: &str = "-c shadowtee.has_options=on";
/// Changes nothing, and shows that a session has outlived its client.
const RESET_MARKER_OPTION: &str = "-c shadowtee.is_used=on";
const PROBE_COUNT: usize = 18;
const RESET_PROBE_COUNT: usize = 8;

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

/// Fails unless each of two clients keeps a server process of its own, and the pooler resets that
/// afterwards. Otherwise the parameters would stay on connections that other clients use.
pub(super) async fn check_pooler<F>(connect: impl Fn() -> F) -> Result<()>
where
    F: Future<Output = Result<Client>>,
{
    let clients: [Client; 2] = tokio::try_join!(connect(), connect())?.into();
    let mut process_ids = [BTreeSet::new(), BTreeSet::new()];
    // Each asks twice in a row, since a pooler can also take turns between two processes.
    for index in [0, 0, 1, 1, 0, 1].into_iter().cycle().take(PROBE_COUNT) {
        let process_id = query_value(&clients[index], "SELECT pg_catalog.pg_backend_pid()").await?;
        process_ids[index].insert(process_id);
    }
    if process_ids[0] == process_ids[1] || process_ids.iter().any(|ids| ids.len() > 1) {
        return Err(SnapshotError::Refused(
            "database.source_url leads to a transaction pooler. Use the server's address, or a pool in session mode"
                .into(),
        ));
    }
    for client in clients {
        set_options(&client, RESET_MARKER_OPTION).await?;
    }
    for _ in 0..RESET_PROBE_COUNT {
        let query = "SELECT pg_catalog.current_setting('shadowtee.is_used', true)";
        if query_value(&connect().await?, query).await?.is_some_and(|value| value == "on") {
            return Err(SnapshotError::Refused(
                "database.source_url leads to a pooler that does not reset its connections. Use the \
                 server's address, or set server_reset_query = DISCARD ALL"
                    .into(),
            ));
        }
    }
    Ok(())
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
