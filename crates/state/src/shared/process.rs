//! Starts a shared server in a sandbox of its own, and runs it until it fails.

use std::sync::Arc;
use std::time::Duration;

use shadowtee_branch::{install, run_self_test};
use shadowtee_database::{DEFAULT_PORT, LogicalDatabase, RowWriter, ShadowDatabase, SqlContext};
use shadowtee_sandbox::{Sandbox, SandboxSpec};
use tokio::sync::watch;

use super::applier::{Applier, mark_state};
use super::catalog::Catalog;
use super::library::{Library, convert_startup_error, to_unsupported};
use super::timeline::Timeline;
use super::{MAX_SLOT_COUNT, SharedServer};
use crate::error::Result;
use crate::follower::{ApplierLink, Follower};
use crate::router::DatabaseRouter;
use crate::sequences::set_sequences;
use crate::server::add_default_partitions;
use crate::{StateError, StateServerSpec};

/// After the applier or the self-test has failed, how long to wait for the server's own account of why.
const EXIT_TIMEOUT: Duration = Duration::from_secs(1);
/// All executors together would reach a limit that one of them does not.
const REMOVE_CONNECTION_LIMITS: &str = "\
    UPDATE pg_authid SET rolconnlimit = -1 WHERE rolconnlimit > 0; \
    UPDATE pg_database SET datconnlimit = -1 WHERE datconnlimit > 0";
const DATABASE_ID_QUERY: &str = "SELECT oid FROM pg_database WHERE datname = current_database()";

pub(crate) struct ServerProcess {
    pub server: Arc<SharedServer>,
    applier: Option<Applier>,
    database: ShadowDatabase,
    _sandbox: Sandbox,
}

impl ServerProcess {
    /// `spec.directory` must exist.
    pub async fn start(spec: &StateServerSpec) -> Result<(Self, ApplierLink)> {
        let SandboxSpec { helper_program, store_addresses, hidden_paths, authority, .. } =
            spec.sandbox.clone();
        let sandbox_spec = SandboxSpec {
            helper_program,
            store_addresses,
            hidden_paths,
            authority,
            ..Default::default()
        };
        let (sandbox, image) = (Sandbox::create(sandbox_spec).await?.0, &spec.image);
        let address = sandbox.get_store_address(&image.address_keys()[0]);
        let mut library = Library::create(
            image.programs(),
            spec.directory.join("library"),
            MAX_SLOT_COUNT * image.database_count(),
            address.map_or(DEFAULT_PORT, |address| address.port()),
        )?;
        library.raise_connection_limit(image.settings());
        let directory = spec.directory.join("shared");
        let start =
            ShadowDatabase::start_with_library(&sandbox, image, &directory, Some(&library.spec));
        let mut database = start.await.map_err(convert_startup_error)?;
        library.extension.unlink_memory()?;
        let monitor = database.get_monitor();
        let result = async {
            add_default_partitions(spec, &database).await?;
            prepare_server(&database, &library).await
        };
        let mut result = result.await;
        if let Err(StateError::Unsupported(cause)) = &mut result {
            *cause += &match tokio::time::timeout(EXIT_TIMEOUT, database.wait_for_exit()).await {
                Ok(exit) => format!("; {exit}"),
                Err(_) => format!("; postgres logged:\n{}", monitor.get_last_log_lines()),
            };
        }
        // A full disk says nothing about the library.
        monitor.wait_for_log().await;
        if let Some(cause) = monitor.find_storage_failure() {
            return Err(StateError::Storage(cause));
        }
        let (catalogs, writers) = result?;
        let initial_id = mark_state(writers[0].client()).await?;
        let (applier, link) = Applier::new(writers, DatabaseRouter::new(image), initial_id);
        let server = Arc::new(SharedServer {
            extension: library.extension,
            _library_directory: library.directory_handle,
            catalogs,
            address_keys: image.address_keys().clone(),
            process_table: database.process().get_process_table(),
            monitor,
            timeline: watch::Sender::new(Timeline::new(initial_id)),
            requested_state: watch::Sender::new(0),
            used_slots: Default::default(),
            failure: Default::default(),
        });
        Ok((Self { server, applier: Some(applier), database, _sandbox: sandbox }, link))
    }

    /// Applies the follower's transactions until the server fails, and then tells the branches why.
    pub async fn run(&mut self, follower: &Follower) {
        let Some(applier) = self.applier.take() else { return };
        let error = tokio::select! {
            error = self.database.wait_for_exit() => error.into(),
            Err(error) = applier.run(&self.server, follower) => {
                let exit = tokio::time::timeout(EXIT_TIMEOUT, self.database.wait_for_exit()).await;
                exit.map_or(error, StateError::from)
            }
        };
        self.server.record_failure(error);
    }

    pub async fn discard(self) {
        self.database.discard().await;
    }
}

/// Returns the catalog of each database, and the applier's session in it.
async fn prepare_server(
    server: &ShadowDatabase,
    library: &Library,
) -> Result<(Vec<Arc<Catalog>>, Vec<RowWriter>)> {
    let (mut catalogs, mut database_ids, mut writers) = (Vec::new(), Vec::new(), Vec::new());
    for database in server.list_databases() {
        let (catalog, writer) = prepare_database(database).await?;
        let row = writer.client().query_one(DATABASE_ID_QUERY, &[]).await;
        database_ids.push(row.describe_sql("read the database's OID")?.get(0));
        catalogs.push(Arc::new(catalog));
        writers.push(writer);
    }
    library.extension.set_databases(&database_ids)?;
    let client = server.get_first_database().connect_as_admin().await?;
    let result = client.batch_execute(REMOVE_CONNECTION_LIMITS).await;
    result.describe_sql("remove the connection limits")?;
    let result = run_self_test(&library.extension, &client, &catalogs[0].admin_config).await;
    result.map_err(to_unsupported)?;
    Ok((catalogs, writers))
}

async fn prepare_database(database: LogicalDatabase<'_>) -> Result<(Catalog, RowWriter)> {
    database.remove_change_reporting().await?;
    let mut writer = database.open_applier().await?;
    // This alters triggers and constraints, which must precede the first state.
    let catalog = Catalog::read(database, writer.has_triggers().await?).await?;
    set_sequences(writer.client(), &catalog.sequences, |range| range.get_applier_value(0)).await?;
    install(writer.client()).await.map_err(to_unsupported)?;
    writer.set_clock_function("shadowtee_branch.set_time");
    Ok((catalog, writer))
}
