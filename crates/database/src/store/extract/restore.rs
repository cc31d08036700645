//! Makes a snapshot from an extract.
//!
//! An extract is not trusted. Its SQL runs only in a sandboxed server, and never passes through `psql`.

use std::path::Path;
use std::pin::pin;

use futures::SinkExt;
use shadowtee_cluster::Generation;
use shadowtee_config::DatabaseConfig;
use shadowtee_overlay::{OwnedDirectory, PathContext};
use shadowtee_sandbox::{Sandbox, SandboxSpec};

use super::*;
use crate::error::{DatabaseError, Result, SqlContext};
use crate::store::STORES_DIRECTORY;
use crate::{
    Connector, Programs, SEARCH_PATH_STATEMENT, Server, ServerSpec, SnapshotDescription,
    SnapshotStore, find_programs, initialize_cluster, vacuum_database,
};

const SETTINGS: [(&str, &str); 7] = [
    ("autovacuum", "off"),
    ("fsync", "off"),
    ("max_locks_per_transaction", "1024"),
    ("max_wal_senders", "0"),
    ("wal_init_zero", "off"),
    ("wal_level", "minimal"),
    ("wal_recycle", "off"),
];
const COPY_CHUNK_BYTES: usize = 1 << 20;

impl SnapshotStore {
    /// Adds `extract` to this store as a snapshot and its change log. `config` names PostgreSQL's programs,
    /// which may be newer than those that created the extract.
    pub async fn restore_extract(
        &self,
        extract: &SnapshotExtract,
        config: &DatabaseConfig,
    ) -> Result<Generation> {
        extract.check_store_names()?;
        let mut description: SnapshotDescription = serde_json::from_str(&extract.description)
            .map_err(|error| {
                DatabaseError::Extract(format!("invalid snapshot description: {error}"))
            })?;
        if let Some(key) = description.find_missing_store(config) {
            let reason =
                format!("the configuration has {key}, but the exported run had no such store");
            return Err(DatabaseError::Extract(reason));
        }
        let partial = self.create_partial()?;
        let scratch_directory = OwnedDirectory::create(&partial.get_scratch_directory())?;
        // The unnamed server is the first, and its directory contains the others.
        for (index, server) in extract.servers.iter().enumerate() {
            let cluster = match &server.name {
                None => description.cluster.as_mut(),
                Some(name) => description.named_clusters.get_mut(name),
            };
            let cluster = cluster.ok_or_else(|| {
                DatabaseError::Extract(format!("server {index} has no description"))
            })?;
            let mut configs = config.list_servers().into_iter().flatten();
            let config =
                configs.find(|it| it.name == server.name).unwrap_or_else(|| config.clone());
            let versions = cluster.major_version..=u32::MAX;
            let programs = find_programs(config.bin_directory.as_deref(), Some(versions))?;
            cluster.major_version = programs.major_version;
            let directory = match &server.name {
                None => partial.get_data_directory(),
                Some(_) => scratch_directory.path().join(index.to_string()),
            };
            let socket_directory = scratch_directory.path().join("socket");
            server.restore_cluster(&programs, &config, &directory, &socket_directory).await?;
            if let Some(name) = &server.name {
                partial.add_named_store(name, &directory)?;
            }
        }
        for (name, content) in &extract.redis_stores {
            write_file(&partial.get_data_directory().join(STORES_DIRECTORY).join(name), content)?;
        }
        for (name, segment) in &extract.change_logs {
            let store = self.for_database(name.as_deref());
            write_file(&store.get_first_segment_path(description.timestamp), segment)?;
        }
        drop(scratch_directory);
        Ok(partial.publish(description)?.to_generation(None))
    }
}

fn write_file(path: &Path, content: &[u8]) -> Result<()> {
    let result = std::fs::create_dir_all(path.with_file_name(""));
    Ok(result.and_then(|()| std::fs::write(path, content)).describe_path("write", path)?)
}

impl SnapshotExtract {
    /// Each name becomes a part of a path.
    fn check_store_names(&self) -> Result<()> {
        let mut names = (self.servers.iter().flat_map(|server| &server.name))
            .chain(self.change_logs.iter().flat_map(|(name, _)| name))
            .chain(self.redis_stores.iter().map(|(name, _)| name));
        match names.find(|name| name.is_empty() || name.contains(['/', '.'])) {
            Some(name) => Err(DatabaseError::Extract(format!("invalid store name {name:?}"))),
            None => Ok(()),
        }
    }
}

impl ServerExtract {
    async fn restore_cluster(
        &self,
        programs: &Programs,
        config: &DatabaseConfig,
        data_directory: &Path,
        socket_directory: &Path,
    ) -> Result<()> {
        let (sandbox, _) = Sandbox::create(SandboxSpec::default()).await?;
        initialize_cluster(&sandbox, programs, data_directory).await?;
        let mut settings =
            BTreeMap::from(SETTINGS.map(|(name, value)| (name.into(), value.into())));
        let preloaded_libraries = config.settings.get_key_value("shared_preload_libraries");
        settings.extend(preloaded_libraries.map(|(name, value)| (name.clone(), value.clone())));
        let (relations, listen_address) = (None, None);
        let spec = ServerSpec {
            programs,
            data_directory,
            relations,
            socket_directory,
            listen_address,
            settings,
        };
        let mut server = Server::start(&sandbox, spec).await?;
        let client = server.connector().connect("template1").await?;
        client.batch_execute(&self.role_script).await.describe_sql("restore the roles")?;
        for database in &self.databases {
            let removal = (database.name == "postgres").then_some("DROP DATABASE postgres");
            let statements = database.creation_statements.iter().map(String::as_str);
            for statement in removal.into_iter().chain(statements) {
                let result = client.batch_execute(statement).await;
                result.describe_sql(format_args!("create the database {}", database.name))?;
            }
            database.restore_contents(server.connector()).await?;
        }
        drop(client);
        server.stop().await
    }
}

impl DatabaseExtract {
    async fn restore_contents(&self, connector: &Connector) -> Result<()> {
        let client = connector.connect(&self.name).await?;
        client.batch_execute(&self.schema_script).await.describe_sql("restore the schema")?;
        // A foreign key can refer to an omitted table, and the rows already have the triggers' effects.
        let script = format!("SET session_replication_role = replica; {SEARCH_PATH_STATEMENT}");
        client.batch_execute(&script).await.describe_sql("disable the triggers")?;
        let row = client.query_one(include_str!("unvalidated_constraints.sql"), &[]).await;
        let scripts = row.describe_sql("list the constraints that are NOT VALID")?;
        let result = client.batch_execute(scripts.get("drop_script")).await;
        result.describe_sql("drop the constraints that are NOT VALID")?;
        for TableRows { quoted_name, column_list, rows } in &self.tables {
            let load = async {
                // An extension fills its own tables as it is created.
                client.batch_execute(&format!("DELETE FROM ONLY {quoted_name}")).await?;
                let statement = format!("COPY {quoted_name} {column_list} FROM STDIN");
                let mut sink = pin!(client.copy_in(&statement).await?);
                for chunk in rows.chunks(COPY_CHUNK_BYTES) {
                    sink.send(rows.slice_ref(chunk)).await?;
                }
                sink.finish().await
            };
            load.await.describe_sql(format_args!("restore the rows of {quoted_name}"))?;
        }
        let result = client.batch_execute(scripts.get("create_script")).await;
        result.describe_sql("restore the constraints that are NOT VALID")?;
        let result = client.batch_execute(&self.final_script).await;
        result.describe_sql("restore the sequences and materialized views")?;
        vacuum_database(&[client]).await
    }
}
