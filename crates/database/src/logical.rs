//! One of the databases of a shadow server.

use std::path::Path;
use std::sync::Arc;

use crate::error::Result;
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

    /// Opens a session that applies production's changes and undoes the service's.
    pub async fn open_row_writer(self) -> Result<RowWriter> {
        RowWriter::create(self.connect_as_admin().await?, self.change_log.cloned()).await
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
