//! The sandboxed cluster that a snapshot is built in.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use futures::future::try_join_all;
use shadowtee_database::{
    Connector, Programs, SEARCH_PATH_STATEMENT, Server, ServerSpec, SqlContext, describe_sql_error,
    initialize_cluster, vacuum_database,
};
use shadowtee_overlay::OwnedDirectory;
use shadowtee_sandbox::{Sandbox, SandboxSpec};
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use crate::error::{Result, SnapshotError};
use crate::schema::UnenforcedConstraint;
use crate::{SnapshotBuilder, Source};

/// A failed build is discarded, and the finished one is flushed once, so nothing is flushed here.
const SETTINGS: [(&str, &str); 12] = [
    ("autovacuum", "off"),
    ("fsync", "off"),
    ("full_page_writes", "off"),
    ("log_checkpoints", "off"),
    ("maintenance_work_mem", "256MB"),
    ("max_locks_per_transaction", "1024"),
    ("max_wal_senders", "0"),
    ("max_wal_size", "1GB"),
    ("shared_buffers", "256MB"),
    ("wal_init_zero", "off"),
    ("wal_level", "minimal"),
    ("wal_recycle", "off"),
];

/// The SQLSTATEs of a query that needs what no snapshot has: a connection, a foreign data wrapper's options, a
/// password, a user mapping, a file, or a materialized view that needs one of them.
const EXTERNAL_DATA_STATES: [&str; 6] = ["08", "HV", "2F003", "42704", "58P01", "55000"];

pub(crate) struct Target {
    pub(crate) programs: Programs,
    pub(crate) database_name: String,
    pub(crate) data_directory: PathBuf,
    server: Server,
    pub(crate) scratch_directory: OwnedDirectory,
    sandbox: Sandbox,
    settings: BTreeMap<String, String>,
}

/// One database of a [`Target`].
pub(crate) struct TargetDatabase {
    connector: Connector,
    name: String,
}

impl TargetDatabase {
    /// Executes `script` in one transaction, without production's event triggers.
    pub(crate) async fn execute_migration(&self, script: &str) -> Result<()> {
        let script = format!("SET session_replication_role = replica;\n{script}");
        let client = self.connect().await.map_err(SnapshotError::from_connection)?;
        let result = client.batch_execute(&script).await;
        result.map_err(|error| SnapshotError::from_statement(error.into()))
    }

    pub(crate) async fn connect(&self) -> Result<Client> {
        let client = self.connector.connect(&self.name).await?;
        let result = client.batch_execute(SEARCH_PATH_STATEMENT).await;
        result.describe_sql("set the search path")?;
        Ok(client)
    }
}

impl Target {
    /// Starts the cluster in `data_directory`, after creating it if it does not exist.
    pub(crate) async fn start(
        builder: &SnapshotBuilder,
        programs: Programs,
        database_name: &str,
        data_directory: &Path,
        scratch_directory: &Path,
    ) -> Result<Self> {
        let spec = SandboxSpec {
            helper_program: builder.helper_program.clone(),
            ..SandboxSpec::default()
        };
        let (sandbox, _) = Sandbox::create(spec).await?;
        let scratch_directory = OwnedDirectory::create(scratch_directory)?;
        if !data_directory.exists() {
            initialize_cluster(&sandbox, &programs, data_directory).await?;
        }
        let mut settings: BTreeMap<_, _> =
            SETTINGS.iter().map(|&(name, value)| (name.into(), value.into())).collect();
        // An extension can need its library before its tables are loaded.
        let preloaded_libraries = builder.config.settings.get_key_value("shared_preload_libraries");
        settings.extend(preloaded_libraries.map(|(name, value)| (name.clone(), value.clone())));
        let server =
            start_server(&sandbox, &programs, data_directory, &scratch_directory, settings.clone())
                .await?;
        let (database_name, data_directory) = (database_name.into(), data_directory.into());
        Ok(Self {
            programs,
            database_name,
            data_directory,
            server,
            scratch_directory,
            sandbox,
            settings,
        })
    }

    /// Restarts the server for a long life as the follower: with autovacuum, and with the WAL that a
    /// copy of its running cluster needs.
    pub(crate) async fn restart_as_follower(&mut self) -> Result<()> {
        self.stop().await?;
        self.settings.insert("wal_level".into(), "replica".into());
        self.settings.insert("autovacuum".into(), "on".into());
        let Self { sandbox, programs, data_directory, scratch_directory, settings, .. } = &*self;
        self.server =
            start_server(sandbox, programs, data_directory, scratch_directory, settings.clone())
                .await?;
        Ok(())
    }

    pub(crate) fn connector(&self) -> &Connector {
        self.server.connector()
    }

    /// The result is valid until the server restarts.
    pub(crate) fn select_database(&self, name: &str) -> TargetDatabase {
        TargetDatabase { connector: self.connector().clone(), name: name.into() }
    }

    pub(crate) async fn connect(&self) -> Result<Client> {
        self.select_database(&self.database_name).connect().await
    }

    /// Makes logical decoding report whole rows of every present and future table.
    pub(super) async fn prepare_tables(&self) -> Result<()> {
        let client = self.connect().await?;
        for script in [include_str!("prepare_tables.sql"), include_str!("track_new_tables.sql")] {
            client.batch_execute(script).await.describe_sql("set the tables' replica identity")?;
        }
        Ok(())
    }

    /// Executes the statement that `get_statement` returns for each of `constraints`, and marks its table.
    pub(super) async fn create_placeholders(
        &self,
        constraints: &[UnenforcedConstraint],
        get_statement: fn(&UnenforcedConstraint) -> &Option<String>,
    ) -> Result<()> {
        let client = self.connect().await?;
        for constraint in constraints {
            if let Some(statement) = get_statement(constraint) {
                let result = client.batch_execute(&constraint.format_placeholder(statement)).await;
                result
                    .describe_sql(format_args!("create a placeholder for {}", constraint.name))?;
            }
        }
        Ok(())
    }

    /// Fills the materialized views that are populated in production, from the masked tables.
    pub(super) async fn refresh_materialized_views(&self, source: &Source) -> Result<()> {
        // The usual connection options would hide production's time zone.
        let source_client = source.connect_with_options("-c search_path=pg_catalog").await?;
        let row = source_client.query_one("SHOW timezone", &[]).await;
        let time_zone: String = row.describe_sql("read production's time zone")?.get(0);
        let client = self.connect().await?;
        let result =
            client.execute("SELECT set_config('timezone', $1, false)", &[&time_zone]).await;
        result.describe_sql("set production's time zone")?;
        let result = source_client.query(include_str!("materialized_views.sql"), &[]).await;
        for row in result.describe_sql("list production's materialized views")? {
            let name: &str = row.get(0);
            let result = client.query_one("SELECT to_regclass($1) IS NOT NULL", &[&name]).await;
            if result.describe_sql(format_args!("find {name}"))?.get(0) {
                let result =
                    client.batch_execute(&format!("REFRESH MATERIALIZED VIEW {name}")).await;
                let is_external = |state: &SqlState| {
                    EXTERNAL_DATA_STATES.iter().any(|it| state.code().starts_with(it))
                };
                match result {
                    Err(error) if error.code().is_some_and(is_external) => tracing::warn!(
                        "the materialized view {name} is not populated, because it reads data from outside the \
                         database: {}",
                        describe_sql_error(&error)
                    ),
                    result => {
                        result.describe_sql(format_args!("refresh the materialized view {name}"))?
                    }
                }
            }
        }
        Ok(())
    }

    pub(crate) async fn vacuum(&self, stream_count: usize) -> Result<()> {
        let clients = try_join_all((0..stream_count).map(|_| self.connect())).await?;
        Ok(vacuum_database(&clients).await?)
    }

    pub(crate) async fn stop(&mut self) -> Result<()> {
        Ok(self.server.stop().await?)
    }
}

async fn start_server(
    sandbox: &Sandbox,
    programs: &Programs,
    data_directory: &Path,
    scratch_directory: &OwnedDirectory,
    settings: BTreeMap<String, String>,
) -> Result<Server> {
    let socket_directory = &scratch_directory.path().join("socket");
    let spec = ServerSpec {
        programs,
        data_directory,
        relations: None,
        socket_directory,
        listen_address: None,
        settings,
    };
    Ok(Server::start(sandbox, spec).await?)
}
