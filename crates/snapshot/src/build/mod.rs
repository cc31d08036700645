//! Builds a masked cluster from one transaction snapshot of production.

mod archive;
mod contents;
mod definition;
mod dump_relay;
mod empty_tables;
mod globals;
mod objects;
mod rows;
mod sequences;
mod servers;
mod table_parts;
mod target;
mod view;
mod violations;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use futures::future::BoxFuture;
use shadowtee_capture::{Fingerprint, Timestamp};
use shadowtee_config::DatabaseConfig;
use shadowtee_database::{Programs, Snapshot, SnapshotStore, find_programs, run_blocking};
use shadowtee_masking::Masker;
use tokio_postgres::Client;

use self::archive::SchemaArchive;
pub(crate) use self::definition::SchemaDefinition;
pub(crate) use self::empty_tables::match_empty_tables;
use self::globals::Globals;
pub(crate) use self::objects::{
    DEFINITION_KINDS, EntryDigest, STAMP_QUERY, SchemaObjects, TableDigest,
};
use self::sequences::Sequences;
pub(crate) use self::servers::UnfollowedStores;
pub use self::servers::list_source_servers;
pub(crate) use self::target::{Target, TargetDatabase};
pub(crate) use self::view::SourceView;
use crate::error::{Result, SnapshotError};
use crate::schema::{DatabaseSchema, Table, read_major_version};
use crate::source::LockMonitor;
use crate::{Phase, Progress, Source};

/// How often a snapshot is started if each attempt fails with [`SnapshotError::SessionEnded`].
const MAX_ATTEMPT_COUNT: u32 = 3;

/// Returns the current cluster time, or the reason why it cannot.
pub type ClusterClock =
    Arc<dyn Fn() -> BoxFuture<'static, Result<Timestamp, String>> + Send + Sync>;

/// Returns the cluster's active fingerprint, or `None` if the cluster does not answer.
pub type FingerprintReader = Arc<dyn Fn() -> BoxFuture<'static, Option<Fingerprint>> + Send + Sync>;

/// Everything that building a snapshot needs. It must run on a multi-threaded runtime.
#[derive(Clone)]
pub struct SnapshotBuilder {
    /// `[database]`
    pub config: DatabaseConfig,
    /// Masks every row.
    pub masker: Masker,
    /// Where the snapshot goes.
    pub store: SnapshotStore,
    /// Stamps the snapshot.
    pub clock: ClusterClock,
    /// The follower stores changes only while this confirms the fingerprint of `masker`.
    pub fingerprint_reader: FingerprintReader,
    /// The `shadowtee` binary, for the sandbox's helpers.
    pub helper_program: PathBuf,
    /// Reports how far the snapshot has got.
    pub progress: Progress,
}

impl SnapshotBuilder {
    /// Builds a snapshot and adds it to the store. If it fails, is cancelled or is killed, the store
    /// gains nothing.
    pub async fn create_snapshot(&self) -> Result<Snapshot> {
        let mut attempt_count = 1;
        loop {
            match Box::pin(self.try_create_snapshot()).await {
                Err(error @ SnapshotError::SessionEnded(_))
                    if attempt_count < MAX_ATTEMPT_COUNT =>
                {
                    attempt_count += 1;
                    tracing::warn!(
                        "starting attempt {attempt_count} of {MAX_ATTEMPT_COUNT}: {error}"
                    );
                }
                result => return result,
            }
        }
    }

    async fn try_create_snapshot(&self) -> Result<Snapshot> {
        self.progress.update(|report| *report = Default::default());
        let stores = self.read_unfollowed_stores(&[]).await?;
        // Read after the transaction snapshots were taken, so a request that starts later has no write in them.
        self.publish_snapshot(self.read_clock().await?, Vec::new(), stores).await
    }

    pub(crate) async fn select_programs(&self, source: &Source) -> Result<Programs> {
        let major_versions = read_major_version(&source.connect().await?).await?..=u32::MAX;
        let bin_directory = self.config.bin_directory.clone();
        Ok(run_blocking(move || find_programs(bin_directory.as_deref(), Some(major_versions)))
            .await?)
    }

    pub(crate) async fn create_target(
        &self,
        source: &Source,
        programs: Programs,
        data_directory: &Path,
        scratch_directory: &Path,
    ) -> Result<Target> {
        let database_name = source.database_name();
        Target::start(self, programs, database_name, data_directory, scratch_directory).await
    }

    /// Copies the schema and rows that `view` sees into a new database of `target`. Returns production's
    /// server parameters.
    pub(crate) async fn load_database(
        &self,
        view: SourceView,
        target: &Target,
    ) -> Result<BTreeMap<String, String>> {
        let result = self.copy_database(view, target).await;
        result.inspect_err(|error| _ = self.record_violation(&error.to_string()))
    }

    async fn copy_database(
        &self,
        view: SourceView,
        target: &Target,
    ) -> Result<BTreeMap<String, String>> {
        let load = Box::pin(async {
            let (schema, mut globals, archive) = tokio::try_join!(
                DatabaseSchema::read(&view.client),
                Globals::read(&view),
                SchemaArchive::dump(&view, &target.programs, &self.masker),
            )?;
            match_empty_tables(&self.config, &schema, self.read_matches())?;
            let tables = select_tables(&self.config, &schema);
            let copies = rows::plan_copies(self, &view, &schema, &tables, target).await?;
            let unenforced = self.list_placeholders(&view.client, &schema).await?;
            globals.remove_missing_locales(target).await?;
            globals.create_database(target).await?;
            let archive = archive.restore_definitions(target, &globals, &unenforced).await?;
            target.create_placeholders(&unenforced, |it| &it.constraint_statement).await?;
            target.prepare_tables().await?;

            self.progress.start_phase(Phase::Rows);
            rows::copy_tables(self, &view, target, copies).await?;
            Ok((schema, globals, archive, unenforced))
        });
        let (schema, globals, archive, unenforced) = view.detect_session_end(load).await?;
        // An open snapshot holds back production's vacuum.
        drop(view);

        self.progress.start_phase(Phase::Indexes);
        archive.restore_constraints(target, self.config.snapshot.stream_count).await?;
        target.create_placeholders(&unenforced, |it| &it.index_statement).await?;
        globals.apply_role_settings(target).await?;
        self.check_empty_tables(&schema, &[])?;
        Ok(globals.server_settings)
    }

    /// Makes the loaded database of `target` ready for shadow databases.
    async fn finish_database(&self, source: &Source, target: &Target) -> Result<()> {
        // Reading a sequence locks it until the statement ends.
        let monitor = LockMonitor::start(source).await?;
        let read = |client: Arc<Client>| async move {
            Sequences::read(&client, &self.config.snapshot).await
        };
        let sequences = monitor.run_read(read).await?;
        drop(monitor);
        sequences.apply(target).await?;
        target.refresh_materialized_views(source).await?;
        self.progress.start_phase(Phase::Vacuum);
        target.vacuum(self.config.snapshot.stream_count).await
    }

    pub(crate) async fn read_clock(&self) -> Result<Timestamp> {
        (self.clock)().await.map_err(SnapshotError::Clock)
    }
}

/// Returns the tables and partitions whose rows are copied.
pub(crate) fn select_tables<'a>(
    config: &DatabaseConfig,
    schema: &'a DatabaseSchema,
) -> Vec<&'a Table> {
    let is_emptied = |table: &Table| {
        let mut patterns = config.snapshot.empty_tables.iter();
        patterns.any(|pattern| table.name.matches(pattern) || table.root_name.matches(pattern))
    };
    schema.tables.iter().filter(|table| table.has_storage && !is_emptied(table)).collect()
}
