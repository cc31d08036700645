//! One of the databases of a shadow server.

use std::path::Path;
use std::sync::Arc;

use crate::error::{Result, SqlContext};
use crate::{ChangeLogDescription, ChangeStream, RowWriter, Server, SetupSession};

/// Opens the worker's sessions in one database of a [`ShadowDatabase`](crate::ShadowDatabase).
#[derive(Clone, Copy)]
pub struct LogicalDatabase<'a> {
    /// The `NAME` of its `[database.postgresql.NAME]` section.
    pub name: Option<&'a str>,
    pub(crate) server: &'a Server,
    pub(crate) database_name: &'a str,
    pub(crate) change_log: Option<&'a Arc<ChangeLogDescription>>,
}

impl LogicalDatabase<'_> {
    /// Starts reporting the transactions that commit from now on. It waits for open transactions
    /// to end, so call it before the service starts.
    pub async fn open_change_stream(self) -> Result<ChangeStream> {
        ChangeStream::open(self.server, self.database_name).await
    }

    /// Connects as the superuser, with `search_path=pg_catalog`.
    pub async fn connect_as_admin(self) -> Result<tokio_postgres::Client> {
        self.server.connector().connect(self.database_name).await
    }

    /// Returns the parameters of [`connect_as_admin`](Self::connect_as_admin), without an address.
    pub fn create_admin_config(self) -> tokio_postgres::Config {
        crate::server::create_admin_config(self.database_name)
    }

    /// Removes the event triggers and function wrappers that a change stream has installed, if any.
    pub async fn remove_change_reporting(self) -> Result<()> {
        let client = self.connect_as_admin().await?;
        let result = client.batch_execute(include_str!("changes/remove_reporting.sql")).await;
        result.describe_sql("remove the event triggers that report DDL")
    }

    /// Gives each logged table a default partition, for the rows of those that production adds later.
    pub async fn add_default_partitions(self) -> Result<()> {
        let Some(ChangeLogDescription { tables, .. }) = self.change_log.map(|it| &**it) else {
            return Ok(());
        };
        let (client, action) = (self.connect_as_admin().await?, "add the default partitions");
        let (schemas, names): (Vec<_>, Vec<_>) = tables.iter().cloned().unzip();
        let row =
            client.query_one(include_str!("default_partitions.sql"), &[&schemas, &names]).await;
        client.batch_execute(row.describe_sql(action)?.get(0)).await.describe_sql(action)
    }

    /// Opens a session that applies production's changes and undoes the service's.
    pub async fn open_row_writer(self) -> Result<RowWriter> {
        RowWriter::create(self, false).await
    }

    /// Opens a session that applies production's changes to a server without a change stream, whose past
    /// states stay readable. It truncates a table by deleting its rows. No call of it may be cancelled.
    pub async fn open_applier(self) -> Result<RowWriter> {
        RowWriter::create(self, true).await
    }

    /// Opens a session that prepares the execution of a request.
    pub async fn open_setup_session(self) -> Result<SetupSession> {
        SetupSession::create(self.connect_as_admin().await?).await
    }

    /// Returns a command that runs the client program at `path` on the host, as the superuser.
    pub fn create_client_command(self, path: &Path) -> tokio::process::Command {
        self.server.connector().create_client_command(path, self.database_name)
    }
}
