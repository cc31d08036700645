//! Carries the schema from production to the target with `pg_dump` and `pg_restore`.
//!
//! Both are clients, so they run on the host. The archive holds the passwords of user mappings, so
//! it stays in memory.

use std::fs::File;
use std::process::Stdio;

use rustix::fs::{MemfdFlags, memfd_create};
use shadowtee_database::{DatabaseError, Programs, SqlContext};
use shadowtee_overlay::PathContext;
use tokio::process::Command;

use super::{Globals, SourceView, Target};
use crate::error::Result;

/// The archive is standard input. Parallel jobs open it by name.
const ARCHIVE_PATH: &str = "/proc/self/fd/0";
/// Extensions that replicate, schedule or audit, and that cannot be created without their library.
const OPERATIONAL_EXTENSIONS: [&str; 5] =
    ["pg_cron", "pg_net", "pg_squeeze", "pgaudit", "pglogical"];

pub(super) struct SchemaArchive {
    file: File,
    /// The lines of its table of contents that are restored.
    entries: Vec<String>,
}

impl SchemaArchive {
    pub(super) async fn dump(view: &SourceView, programs: &Programs) -> Result<Self> {
        let file = memfd_create("schema", MemfdFlags::CLOEXEC)
            .describe_path("create", ARCHIVE_PATH.as_ref())?;
        let mut archive = Self { file: file.into(), entries: Vec::new() };
        let mut command = view.source.create_client_command(&programs.get_path("pg_dump"));
        command
            .args(["--format=custom", "--schema-only", "--no-password", "--lock-wait-timeout=60s"])
            .args([
                "--no-comments",
                "--no-publications",
                "--no-subscriptions",
                "--no-security-labels",
            ])
            .args(["--snapshot", &view.snapshot_name])
            .stdout(archive.clone_file()?);
        run_program("pg_dump", &mut command).await?;

        let mut command = Command::new(programs.get_path("pg_restore"));
        command.args(["--list", ARCHIVE_PATH]).stdin(archive.clone_file()?).stdout(Stdio::piped());
        let contents = run_program("pg_restore", &mut command).await?;
        let entries = contents.lines().filter(|line| !line.starts_with(';'));
        let entries = entries.filter(|entry| !get_description(entry).starts_with("USER MAPPING "));
        archive.entries = entries.map(String::from).collect();
        Ok(archive)
    }

    /// Returns the archive's SQL, without the lines that differ between dumps of one schema.
    pub(super) async fn list_definitions(&self, programs: &Programs) -> Result<Vec<String>> {
        let mut command = Command::new(programs.get_path("pg_restore"));
        command.args(["--file=-", ARCHIVE_PATH]).stdin(self.clone_file()?).stdout(Stdio::piped());
        let script = run_program("pg_restore", &mut command).await?;
        let is_stable = |line: &&str| {
            !["-- Dumped ", "\\restrict ", "\\unrestrict "]
                .iter()
                .any(|prefix| line.starts_with(prefix))
        };
        Ok(script.lines().filter(is_stable).map(String::from).collect())
    }

    /// Creates everything that must exist before the rows are loaded.
    pub(super) async fn restore_definitions(
        mut self,
        target: &Target,
        globals: &Globals,
    ) -> Result<Self> {
        let client = target.connect().await?;
        let result = client.query("SELECT name::text FROM pg_available_extensions", &[]).await;
        let available_extensions = result.describe_sql("list the installed extensions")?;
        self.entries.retain(|entry| {
            let Some(name) = get_description(entry).strip_prefix("EXTENSION - ") else {
                return true;
            };
            let name = name.trim_end();
            let is_restored = !OPERATIONAL_EXTENSIONS.contains(&name)
                && available_extensions.iter().any(|row| row.get::<_, &str>(0) == name);
            if !is_restored {
                tracing::warn!("the snapshot omits the extension {name}, which cannot run here");
            }
            is_restored
        });

        // A foreign server is replaced by one without options, for its tables to belong to.
        let is_server = |entry: &String| get_description(entry).starts_with("SERVER ");
        let first_server = self.entries.iter().position(is_server).unwrap_or(self.entries.len());
        self.entries.retain(|entry| !is_server(entry));
        let (before_servers, after_servers) = self.entries.split_at(first_server);
        self.restore_entries(target, before_servers, &["--section=pre-data"]).await?;
        if !globals.foreign_server_statements.is_empty() {
            let result = client.batch_execute(&globals.foreign_server_statements).await;
            result.describe_sql("create the placeholders of foreign servers")?;
            self.restore_entries(target, after_servers, &["--section=pre-data"]).await?;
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
        self.restore_entries(target, &self.entries, &["--section=post-data", &jobs]).await
    }

    async fn restore_entries(
        &self,
        target: &Target,
        entries: &[String],
        arguments: &[&str],
    ) -> Result<()> {
        let list_path = target.scratch_directory.path().join("contents");
        std::fs::write(&list_path, entries.join("\n")).describe_path("write", &list_path)?;
        let program = target.programs.get_path("pg_restore");
        let mut command = target.connector().create_client_command(&program, &target.database_name);
        // An empty --dbname makes it connect to PGDATABASE, which is never parsed as a URL.
        command
            .args(["--dbname=", "--exit-on-error", "--no-tablespaces", "--use-list"])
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

/// Returns what follows the three numbers of an entry such as `7; 3079 16385 EXTENSION - citext`.
fn get_description(entry: &str) -> &str {
    entry.splitn(4, ' ').nth(3).unwrap_or_default()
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
