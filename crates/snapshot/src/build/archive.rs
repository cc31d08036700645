//! Carries the schema from production to the target with `pg_dump` and `pg_restore`.
//!
//! Both are clients, so they run on the host. The archive holds the passwords of user mappings, so
//! it stays in memory.

use std::collections::HashMap;
use std::fs::File;
use std::io::Write;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::process::Stdio;
use std::sync::Arc;

use rustix::fs::{MemfdFlags, memfd_create};
use shadowtee_database::{
    ADMIN_OPTIONS, DatabaseError, Programs, SEARCH_PATH_STATEMENT, SqlContext,
};
use shadowtee_masking::Masker;
use shadowtee_overlay::PathContext;
use tokio::process::Command;
use tokio_postgres::Client;

use super::contents::{Entry, remove_with_dependents};
use super::dump_relay::DumpRelay;
use super::{Globals, SourceView, Target};
use crate::error::{Result, SnapshotError};
use crate::schema::UnenforcedConstraint;

/// The archive is standard input. Parallel jobs open it by name.
const ARCHIVE_PATH: &str = "/proc/self/fd/0";
/// Extensions that replicate, schedule or audit, and that cannot be created without their library.
const OPERATIONAL_EXTENSIONS: [&str; 5] =
    ["pg_cron", "pg_net", "pg_squeeze", "pgaudit", "pglogical"];
const EXIT_ON_ERROR: &str = "--exit-on-error";
const ENTRY_HEADER: &str = "\n--\n-- TOC entry ";
/// The lines for `psql`, which have a random key.
const RESTRICTION_PREFIXES: [&str; 2] = ["\\restrict ", "\\unrestrict "];
const CLEAR_SEARCH_PATH: &str = "SELECT pg_catalog.set_config('search_path', '', false);";

pub(super) struct SchemaArchive {
    file: File,
    /// What is restored.
    pub(super) entries: Vec<Entry>,
    /// Grants and policies that are restored if their objects exist.
    optional_entries: Vec<Entry>,
    /// The connection option that gives `pg_restore` every schema on its search path.
    search_path_option: String,
}

impl SchemaArchive {
    pub(super) async fn dump(
        view: &SourceView,
        programs: &Programs,
        masker: &Masker,
    ) -> Result<Self> {
        let monitor = view.start_monitor().await?;
        let file = monitor.run_read(|client| dump_schema(client, view, programs, masker)).await?;
        drop(monitor);
        let row = view.source.connect().await?.query_one(SEARCH_PATH_STATEMENT, &[]).await;
        let search_path: String = row.describe_sql("list production's schemas")?.get(0);
        let search_path = search_path.replace('\\', "\\\\").replace(' ', "\\ ");
        let mut archive = Self {
            file,
            entries: Vec::new(),
            optional_entries: Vec::new(),
            search_path_option: format!("-c search_path={search_path}"),
        };
        let mut command = Command::new(programs.get_path("pg_restore"));
        command
            .args(["--list", "--verbose", ARCHIVE_PATH])
            .stdin(archive.clone_file()?)
            .stdout(Stdio::piped());
        let contents = run_program("pg_restore", &mut command).await?;
        archive.entries = Entry::parse_list(&contents);
        archive.entries.retain(|entry| !entry.get_description().starts_with("USER MAPPING "));
        Ok(archive)
    }

    /// Returns the SQL that `pg_restore` prints with `arguments`.
    async fn read_script(&self, programs: &Programs, arguments: &[&str]) -> Result<Vec<String>> {
        let mut command = Command::new(programs.get_path("pg_restore"));
        command
            .arg("--file=-")
            .args(arguments)
            .arg(ARCHIVE_PATH)
            .stdin(self.clone_file()?)
            .stdout(Stdio::piped());
        let script = run_program("pg_restore", &mut command).await?;
        let is_sql =
            |line: &&str| !RESTRICTION_PREFIXES.iter().any(|prefix| line.starts_with(prefix));
        Ok(script.lines().filter(is_sql).map(String::from).collect())
    }

    /// Returns the archive's SQL, without the lines that differ between dumps of one schema.
    pub(super) async fn list_definitions(&self, programs: &Programs) -> Result<Vec<String>> {
        let mut lines = self.read_script(programs, &[]).await?;
        lines.retain(|line| !line.starts_with("-- Dumped "));
        Ok(lines)
    }

    /// Returns the lines of each entry's own SQL, by the entry's ID.
    pub(super) async fn list_statements(
        &self,
        programs: &Programs,
    ) -> Result<HashMap<String, Vec<String>>> {
        let script =
            self.read_script(programs, &["--verbose", "--no-tablespaces"]).await?.join("\n");
        let (script, _) = script.rsplit_once("\n-- Completed on ").unwrap_or((&script, ""));
        let parts = script.split(ENTRY_HEADER).skip(1).map(|part| {
            let lines = part.lines().skip_while(|line| !line.is_empty());
            // That statement precedes whichever table is the first.
            let lines = lines
                .filter(|it| !it.is_empty() && !it.starts_with("SET default_table_access_method"));
            (part.split(' ').next().unwrap_or_default().into(), lines.map(String::from).collect())
        });
        Ok(parts.collect())
    }

    /// Returns the SQL that restores `entries`, with the search path of the session that executes it.
    pub(super) async fn format_script(
        &self,
        programs: &Programs,
        entries: &[Entry],
    ) -> Result<String> {
        if entries.is_empty() {
            return Ok(String::new());
        }
        let write_list = || {
            let mut file = tempfile::NamedTempFile::new()?;
            entries.iter().try_for_each(|entry| writeln!(file, "{}", entry.line)).map(|()| file)
        };
        let list = write_list().describe_path("write", &std::env::temp_dir())?;
        let arguments = ["--no-tablespaces", "--use-list", &list.path().to_string_lossy()];
        let lines = self.read_script(programs, &arguments).await?.into_iter();
        Ok(lines.filter(|line| line != CLEAR_SEARCH_PATH).map(|line| line + "\n").collect())
    }

    /// Creates everything that must exist before the rows are loaded. The entries of `unenforced` are
    /// never restored.
    pub(super) async fn restore_definitions(
        mut self,
        target: &Target,
        globals: &Globals,
        unenforced: &[UnenforcedConstraint],
    ) -> Result<Self> {
        let client = target.connect().await?;
        let result = client.query("SELECT name::text FROM pg_available_extensions", &[]).await;
        let available_extensions = result.describe_sql("list the installed extensions")?;
        self.optional_entries = remove_with_dependents(&mut self.entries, |entry| {
            entry.get_description().strip_prefix("EXTENSION - ").is_some_and(|name| {
                OPERATIONAL_EXTENSIONS.contains(&name)
                    || available_extensions.iter().all(|row| row.get::<_, &str>(0) != name)
            }) || unenforced.iter().any(|constraint| entry.is_constraint_or_index(constraint.oid))
        });
        self.keep_search_path().describe_path("edit", ARCHIVE_PATH.as_ref())?;

        // A foreign server is replaced by one without options, for its tables to belong to.
        let is_server = |entry: &Entry| entry.get_description().starts_with("SERVER ");
        let first_server = self.entries.iter().position(is_server).unwrap_or(self.entries.len());
        self.entries.retain(|entry| !is_server(entry));
        let (before_servers, after_servers) = self.entries.split_at(first_server);
        self.restore_entries(target, before_servers, &[EXIT_ON_ERROR, "--section=pre-data"])
            .await?;
        if !globals.foreign_server_statements.is_empty() {
            let result = client.batch_execute(&globals.foreign_server_statements).await;
            result.describe_sql("create the placeholders of foreign servers")?;
            self.restore_entries(target, after_servers, &[EXIT_ON_ERROR, "--section=pre-data"])
                .await?;
        }
        Ok(self)
    }

    /// Creates the indexes, constraints and triggers.
    pub(super) async fn restore_constraints(
        &self,
        target: &Target,
        job_count: usize,
    ) -> Result<()> {
        let jobs = format!("--jobs={job_count}");
        self.restore_entries(target, &self.entries, &[EXIT_ON_ERROR, "--section=post-data", &jobs])
            .await?;
        if self.optional_entries.is_empty() {
            return Ok(());
        }
        let has_only_missing_objects = |output: &str| {
            let mut errors = output.lines().filter(|line| line.contains(" error: ")).peekable();
            errors.peek().is_some()
                && errors.all(|line| {
                    line.ends_with("\" does not exist") || line.ends_with(") does not exist")
                })
        };
        match self.restore_entries(target, &self.optional_entries, &[]).await {
            Err(SnapshotError::Database(DatabaseError::Program { output, .. }))
                if has_only_missing_objects(&output) =>
            {
                Ok(())
            }
            result => result,
        }
    }

    /// `pg_restore` empties the search path, which fails an index or a generated column whose
    /// function names something without its schema. No option prevents that, so this makes the
    /// archive's statement restore the connection's path.
    fn keep_search_path(&self) -> std::io::Result<()> {
        let content = std::fs::read(format!("/proc/self/fd/{}", self.file.as_raw_fd()))?;
        let offset = memchr::memmem::find(&content, CLEAR_SEARCH_PATH.as_bytes());
        // The archive stores the length of each statement.
        let statement = format!("{:1$}", "RESET search_path;", CLEAR_SEARCH_PATH.len());
        offset.map_or(Ok(()), |offset| self.file.write_all_at(statement.as_bytes(), offset as u64))
    }

    async fn restore_entries(
        &self,
        target: &Target,
        entries: &[Entry],
        arguments: &[&str],
    ) -> Result<()> {
        let list_path = target.scratch_directory.path().join("contents");
        let lines: Vec<_> = entries.iter().map(|entry| entry.line.as_str()).collect();
        std::fs::write(&list_path, lines.join("\n")).describe_path("write", &list_path)?;
        let program = target.programs.get_path("pg_restore");
        let mut command = target.connector().create_client_command(&program, &target.database_name);
        command.env("PGOPTIONS", format!("{ADMIN_OPTIONS} {}", self.search_path_option));
        // An empty --dbname makes it connect to PGDATABASE, which is never parsed as a URL.
        command
            .args(["--dbname=", "--no-tablespaces", "--use-list"])
            .arg(&list_path)
            .args(arguments)
            .arg(ARCHIVE_PATH)
            .stdin(self.clone_file()?);
        run_program("pg_restore", &mut command).await.map(drop)
    }

    fn clone_file(&self) -> Result<File> {
        Ok(self.file.try_clone().describe_path("open", ARCHIVE_PATH.as_ref())?)
    }
}

/// Returns the archive. `client` is a session in production.
async fn dump_schema(
    client: Arc<Client>,
    view: &SourceView,
    programs: &Programs,
    masker: &Masker,
) -> Result<File> {
    let file = memfd_create("schema", MemfdFlags::CLOEXEC);
    let file = File::from(file.describe_path("create", ARCHIVE_PATH.as_ref())?);
    let mut command = Command::new(programs.get_path("pg_dump"));
    command
        .env_clear()
        .env("PGDATABASE", view.source.database_name())
        .args(["--format=custom", "--schema-only", "--no-password"])
        .args(["--no-comments", "--no-publications", "--no-subscriptions", "--no-security-labels"])
        .stdout(file.try_clone().describe_path("open", ARCHIVE_PATH.as_ref())?)
        .kill_on_drop(true);
    let relay = DumpRelay::bind(&mut command).await?;
    // Production's error comes first, since `pg_dump` only sees a closed connection.
    tokio::try_join!(
        biased;
        relay.serve_queries(&client, view, masker),
        run_program("pg_dump", &mut command),
    )?;
    Ok(file)
}

/// Returns the program's standard output, if that is a pipe.
async fn run_program(program: &'static str, command: &mut Command) -> Result<String> {
    let run = async { command.stderr(Stdio::piped()).spawn()?.wait_with_output().await };
    let output = run.await.describe_path("run", program.as_ref())?;
    if !output.status.success() {
        let outcome = format!("failed ({})", output.status);
        let output = String::from_utf8_lossy(&output.stderr).trim().into();
        return Err(DatabaseError::Program { program, outcome, output }.into());
    }
    Ok(String::from_utf8_lossy(&output.stdout).into())
}
