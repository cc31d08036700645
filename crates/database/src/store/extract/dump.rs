//! Creates an extract, through a sandboxed server on an overlay of the snapshot.

use std::collections::BTreeMap;
use std::path::Path;
use std::pin::pin;

use futures::TryStreamExt;
use shadowtee_cluster::Generation;
use shadowtee_config::DatabaseConfig;
use shadowtee_overlay::PathContext;
use shadowtee_sandbox::{Sandbox, SandboxSpec};
use tokio_postgres::{Client, Row};

use super::*;
use crate::error::{DatabaseError, Result, SqlContext};
use crate::{
    ADMIN_ROLE, DatabaseImage, LogicalDatabase, Programs, SEARCH_PATH_STATEMENT, ShadowDatabase,
    SnapshotStore, format_schema_prefix,
};

/// `pg_dump` omits the functions that a snapshot has added to `pg_catalog`.
const CATALOG_FUNCTIONS_QUERY: &str = "SELECT pg_get_functiondef(oid) || ';' FROM pg_proc \
    WHERE pronamespace = 'pg_catalog'::regnamespace AND oid >= 16384 AND NOT EXISTS \
    (SELECT FROM pg_depend WHERE classid = 'pg_proc'::regclass AND objid = pg_proc.oid AND deptype = 'e')";
/// The lines of a dump that only `psql` understands, other than `\connect`.
const PSQL_PREFIXES: [&str; 3] = ["\\restrict ", "\\unrestrict ", "\\encoding "];
const CONNECT_PREFIX: &str = "\\connect ";
const CLEAR_SEARCH_PATH: &str = "SELECT pg_catalog.set_config('search_path', '', false);";

/// One database, with its rows of `relations.sql` and the name of each one's root.
struct Source<'a> {
    database: LogicalDatabase<'a>,
    client: Client,
    relations: Vec<(String, Row)>,
}

impl SnapshotStore {
    /// Extracts `selection` from `generation`. `work_directory` receives the overlays.
    pub async fn create_extract(
        &self,
        generation: &Generation,
        config: &DatabaseConfig,
        selection: &ExtractSelection,
        work_directory: &Path,
    ) -> Result<SnapshotExtract> {
        let snapshot = self.get_snapshot(generation).await?;
        let description = &snapshot.manifest().description;
        let mut servers = Vec::new();
        for (index, databases) in config.list_servers().iter().enumerate() {
            let image = DatabaseImage::open(&snapshot, &databases[0], work_directory).await?;
            let (sandbox, _) = Sandbox::create(SandboxSpec::default()).await?;
            let directory = work_directory.join(index.to_string());
            servers.push((
                ShadowDatabase::start(&sandbox, &image, &directory).await?,
                image,
                sandbox,
            ));
        }
        let mut server_sources = Vec::new();
        for (server, ..) in &servers {
            let sources = server.list_databases().map(Source::open);
            server_sources.push(futures::future::try_join_all(sources).await?);
        }

        let mut extract =
            SnapshotExtract::select_tables(server_sources.iter().flatten(), selection);
        extract.description = serde_json::to_string(description).expect("its keys are strings");
        let mut budget = SizeBudget { max_bytes: selection.max_total_bytes, used_bytes: 0 };
        for ((_, image, _), sources) in servers.iter().zip(&server_sources) {
            let mut databases = Vec::new();
            for source in sources {
                let mut database = source.dump_schema(image.programs()).await?;
                source.dump_rows(&extract, &mut database, &mut budget).await?;
                databases.push(database);
            }
            let role_script = sources[0].dump_roles(image.programs()).await?;
            let name = sources[0].database.name.map(Into::into);
            extract.servers.push(ServerExtract { name, role_script, databases });
        }
        let relations = server_sources.iter().flatten().flat_map(|source| &source.relations);
        let views = relations.filter(|(_, row)| row.get::<_, &str>("kind") == "m");
        let materialized_views = BTreeSet::from_iter(views.map(|(name, _)| name.clone()));
        drop(server_sources);
        for (server, _, _sandbox) in servers {
            server.discard().await;
        }

        for name in &description.redis_stores {
            let path = snapshot.get_store_path(name);
            let byte_count = path.metadata().describe_path("read", &path)?.len();
            budget.add_bytes(&format!("the Redis store {name}"), byte_count)?;
            let content = std::fs::read(&path).describe_path("read", &path)?;
            extract.redis_stores.push((name.clone(), content.into()));
        }
        let scratch_store = self.create_local_store(work_directory.to_owned());
        for (name, _) in description.list_change_logs() {
            let reader = self.open_merged_reader(generation, std::slice::from_ref(&name))?;
            let store = scratch_store.for_database(name.as_deref());
            let range = generation.timestamp..=selection.through;
            let segment = extract.copy_changes(reader, &store, range, &mut budget).await?;
            extract.change_logs.push((name, segment));
        }
        // The remaining ones of size 0 have no change either.
        let empty_tables = extract.omitted_tables.extract_if(.., |_, size| *size == 0);
        extract.complete_tables.extend(empty_tables.map(|(name, _)| name));
        // The restore computes a materialized view again, so it is complete if every table is.
        if extract.omitted_tables.keys().all(|name| materialized_views.contains(name)) {
            extract.complete_tables.extend(std::mem::take(&mut extract.omitted_tables).into_keys());
        }
        Ok(extract)
    }
}

impl SnapshotExtract {
    /// Assigns each relation of `sources` to `complete_tables` or `omitted_tables`.
    fn select_tables<'a>(
        sources: impl Iterator<Item = &'a Source<'a>>,
        selection: &ExtractSelection,
    ) -> Self {
        let mut roots = BTreeMap::<&String, (&str, u64)>::new();
        for (name, row) in sources.flat_map(|source| &source.relations) {
            let (_, byte_count) = roots.entry(name).or_insert((row.get("kind"), 0));
            *byte_count += row.get::<_, i64>("byte_count").unsigned_abs();
        }
        let selected_names = (selection.tables.as_ref())
            .filter(|names| names.iter().all(|name| roots.contains_key(name)));
        let mut extract = Self::default();
        for (name, (kind, byte_count)) in roots {
            let is_selected = selected_names.is_none_or(|names| names.contains(name));
            match kind {
                // No statement can load the rows of a materialized view.
                "m" => drop(extract.omitted_tables.insert(name.clone(), byte_count.max(1))),
                "r" | "p" if !is_selected || byte_count > selection.max_table_bytes => {
                    extract.omitted_tables.insert(name.clone(), byte_count);
                }
                _ => drop(extract.complete_tables.insert(name.clone())),
            }
        }
        extract
    }
}

impl<'a> Source<'a> {
    async fn open(database: LogicalDatabase<'a>) -> Result<Self> {
        let client = database.connect_as_admin().await?;
        let rows = client.query(include_str!("relations.sql"), &[]).await;
        let prefix = format_schema_prefix(database.name);
        let relations = rows.describe_sql("list the relations")?.into_iter().map(|row| {
            let name =
                SnapshotExtract::format_table_name(row.get("root_schema"), row.get("root_name"));
            (format!("{prefix}{name}"), row)
        });
        Ok(Self { database, client, relations: relations.collect() })
    }

    /// Returns the lines that `program` prints, without [`PSQL_PREFIXES`].
    async fn run_dump(
        &self,
        programs: &Programs,
        program: &'static str,
        arguments: &[&str],
    ) -> Result<Vec<String>> {
        let path = programs.get_path(program);
        let mut command = self.database.create_client_command(&path);
        let output = command.arg("--encoding=UTF8").args(arguments).output().await;
        let output = output.describe_path("run", &path)?;
        if !output.status.success() {
            let outcome = format!("failed ({})", output.status);
            let output = String::from_utf8_lossy(&output.stderr).trim().into();
            return Err(DatabaseError::Program { program, outcome, output });
        }
        let script = String::from_utf8_lossy(&output.stdout);
        let is_sql = |line: &&str| !PSQL_PREFIXES.iter().any(|prefix| line.starts_with(prefix));
        Ok(script.split('\n').filter(is_sql).map(String::from).collect())
    }

    async fn dump_roles(&self, programs: &Programs) -> Result<String> {
        let mut lines = self.run_dump(programs, "pg_dumpall", &["--roles-only"]).await?;
        lines.retain(|line| *line != format!("CREATE ROLE {ADMIN_ROLE};"));
        Ok(lines.join("\n"))
    }

    async fn dump_schema(&self, programs: &Programs) -> Result<DatabaseExtract> {
        let lines = self.run_dump(programs, "pg_dump", &["--create", "--schema-only"]).await?;
        let mut sections = lines.split(|line| line.starts_with(CONNECT_PREFIX));
        let header = sections.next().unwrap_or_default().iter();
        let creation_statements =
            header.filter(|line| line.ends_with(';') && !line.starts_with("--"));

        let functions = self.client.query(CATALOG_FUNCTIONS_QUERY, &[]).await;
        let functions = functions.describe_sql("list the functions in pg_catalog")?;
        let query = format!("SELECT format('SET search_path = %s;', ({SEARCH_PATH_STATEMENT}))");
        let row = self.database.connect_as_admin().await?.query_one(&query, &[]).await;
        let row = row.describe_sql("list the schemas")?;
        // An index or a constraint can call a function that names something without its schema.
        let definitions = sections.flatten().map(|line| match &**line {
            CLEAR_SEARCH_PATH => row.get(0),
            line => line,
        });
        let statements = functions.iter().map(|row| row.get::<_, &str>(0)).chain(definitions);
        Ok(DatabaseExtract {
            name: self.database.database_name.into(),
            creation_statements: creation_statements.cloned().collect(),
            schema_script: Vec::from_iter(statements).join("\n"),
            ..DatabaseExtract::default()
        })
    }

    async fn dump_rows(
        &self,
        extract: &SnapshotExtract,
        database: &mut DatabaseExtract,
        budget: &mut SizeBudget,
    ) -> Result<()> {
        for (name, relation) in &self.relations {
            let (quoted_name, column_list): (String, String) =
                (relation.get("quoted_name"), relation.get("column_list"));
            let action = &format!("read {quoted_name}");
            match relation.get("kind") {
                "r" if extract.complete_tables.contains(name) => {
                    let statement = format!("COPY {quoted_name} {column_list} TO STDOUT");
                    let chunks = self.client.copy_out(&statement).await.describe_sql(action)?;
                    let (mut chunks, mut rows) = (pin!(chunks), Vec::new());
                    while let Some(chunk) = chunks.try_next().await.describe_sql(action)? {
                        budget.add_bytes(&format!("the table {name}"), chunk.len() as u64)?;
                        rows.extend_from_slice(&chunk);
                    }
                    database.tables.push(TableRows { quoted_name, column_list, rows: rows.into() });
                }
                "S" => {
                    let query = format!(
                        "SELECT format('SELECT setval(%L, %s, %L);', $1::text, last_value, is_called) \
                         FROM {quoted_name}"
                    );
                    let row = self.client.query_one(&query, &[&quoted_name]).await;
                    database.final_script += row.describe_sql(action)?.get(0);
                }
                "m" if relation.get("is_populated") => {
                    database.final_script += &format!("REFRESH MATERIALIZED VIEW {quoted_name};");
                }
                _ => {}
            }
        }
        Ok(())
    }
}
