//! Copies the follower's cluster while it keeps applying changes, so that the change log does not
//! stall. The copy recovers to the state at [`Backup::stop`].

use std::io::Write;
use std::path::{Path, PathBuf};

use shadowtee_database::{
    BACKUP_LABEL_FILE, PartialSnapshot, SnapshotStore, SqlContext, get_file_owner, run_blocking,
};
use shadowtee_overlay::{
    PathContext, check_free_space, copy_changing_directory, get_directory_size,
};
use tokio_postgres::Client;

use crate::build::Target;
use crate::error::Result;

const WAL_DIRECTORY: &str = "pg_wal";
/// These are copied without their content.
const EMPTIED_DIRECTORIES: [&str; 3] = [WAL_DIRECTORY, "pg_replslot", "pg_dynshmem"];
/// The release that renamed the backup functions.
const RENAMED_MAJOR_VERSION: u32 = 15;

/// Dropping it aborts the backup.
pub(super) struct Backup {
    client: Client,
    data_directory: PathBuf,
    major_version: u32,
}

/// Where a backup ends.
pub(super) struct BackupEnd {
    label: String,
    last_segment: String,
}

impl Backup {
    pub(super) async fn connect(target: &Target) -> Result<Self> {
        let (data_directory, major_version) =
            (target.data_directory.clone(), target.programs.major_version);
        Ok(Self { client: target.connect().await?, data_directory, major_version })
    }

    /// Starts the backup, and copies everything except the WAL into a new snapshot of `store`.
    pub(super) async fn copy_data(&self, store: SnapshotStore) -> Result<PartialSnapshot> {
        let start = match self.major_version {
            RENAMED_MAJOR_VERSION.. => "pg_backup_start('generation', true)",
            _ => "pg_start_backup('generation', true, false)",
        };
        // The temporary slot keeps the WAL for as long as the session lasts.
        let script = format!(
            "SELECT pg_create_physical_replication_slot('backup_' || pg_backend_pid(), true, true); SELECT {start}"
        );
        self.client.batch_execute(&script).await.describe_sql("start a backup of the follower")?;
        let source = self.data_directory.clone();
        run_blocking(move || {
            let partial = store.create_partial()?;
            check_free_space(store.directory(), get_directory_size(&source)?)?;
            let is_selected = |path: &Path| {
                EMPTIED_DIRECTORIES.iter().all(|name| path.parent() != Some(Path::new(name)))
            };
            copy_changing_directory(
                &source,
                &partial.get_data_directory(),
                get_file_owner(),
                is_selected,
            )?;
            Ok(partial)
        })
        .await
    }

    /// No transaction may commit meanwhile.
    pub(super) async fn stop(&self) -> Result<BackupEnd> {
        // The server starts a new segment, so no later commit is in the last one. Releases differ
        // in the segment that they name for a position at a boundary.
        let query = match self.major_version {
            RENAMED_MAJOR_VERSION.. => {
                "SELECT labelfile, pg_walfile_name(lsn - 1) FROM pg_backup_stop(false)"
            }
            _ => "SELECT labelfile, pg_walfile_name(lsn) FROM pg_stop_backup(false, false)",
        };
        let row =
            self.client.query_one(query, &[]).await.describe_sql("end a backup of the follower")?;
        Ok(BackupEnd { label: row.get(0), last_segment: row.get(1) })
    }

    /// Completes `partial` with the WAL through `end`.
    pub(super) async fn copy_wal(
        self,
        partial: PartialSnapshot,
        end: BackupEnd,
    ) -> Result<PartialSnapshot> {
        let source = self.data_directory.join(WAL_DIRECTORY);
        run_blocking(move || {
            let (target, owner) = (partial.get_data_directory(), get_file_owner());
            let is_selected =
                |path: &Path| path.extension().is_none() && path <= Path::new(&end.last_segment);
            copy_changing_directory(&source, &target.join(WAL_DIRECTORY), owner, is_selected)?;
            let label_path = target.join(BACKUP_LABEL_FILE);
            let result = owner
                .create_file(&label_path)
                .and_then(|mut file| file.write_all(end.label.as_bytes()));
            result.describe_path("write", &label_path)?;
            Ok(partial)
        })
        .await
    }
}
