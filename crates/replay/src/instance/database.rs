//! The shadow database of one side, and the migration that precedes it.

use std::cell::Cell;
use std::sync::Arc;
use std::time::{Duration, Instant};

use shadowtee_cluster::Generation;
use shadowtee_config::{DatabaseConfig, OverlayBackend};
use shadowtee_database::{
    ChangeBatch, ChangeLogDescription, ChangeStream, ConnectionCount, DatabaseError, DatabaseImage,
    MigrationEffect, MigrationObserver, RowWriter, SetupSession, ShadowDatabase,
};
use shadowtee_sandbox::{Sandbox, Service};
use shadowtee_verdict::{RunSummary, Side, UncomparedKind};
use tokio::sync::Mutex;

use super::images::ImageCell;
use super::launcher::Launcher;
use crate::ReplayError;

/// After its change stream has failed, how long to wait for the server's own account of why.
const EXIT_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) struct InstanceDatabase {
    changes: Mutex<ChangeStream>,
    /// Is `None` only while this is dropped.
    database: Option<Mutex<ShadowDatabase>>,
    _images: [Arc<ImageCell>; 2],
    overlay_backend: OverlayBackend,
    /// Present if production's later changes are logged.
    pub change_log: Option<Arc<ChangeLogDescription>>,
    /// The size at which the overlay has grown by its quota.
    max_size: u64,
    size: Cell<u64>,
}

impl InstanceDatabase {
    pub(super) async fn start(
        launcher: &Launcher<'_>,
        sandbox: &Sandbox,
        config: &DatabaseConfig,
        generation: &Generation,
    ) -> Result<Self, ReplayError> {
        let (host, run) = (&launcher.context.host, launcher.context.run.id);
        let to_error = |error: DatabaseError| launcher.to_startup_error(&error);
        let snapshot = match host.snapshots.get_snapshot(generation).await {
            Err(error) if error.is_snapshot_lost() => {
                let (generation, cause) = (generation.id, error.to_string());
                return Err(ReplayError::GenerationLost { generation, cause });
            }
            result => result.map_err(to_error)?,
        };
        let base_cell = host.images.get_cell((run, generation.id, None));
        let open_image = async || {
            DatabaseImage::open(&snapshot, config, &host.get_overlay_root()).await.map_err(to_error)
        };
        let mut image = base_cell.get_or_try_init(open_image).await?;
        let service = launcher.service;
        let migrated_cell = host.images.get_cell((run, generation.id, Some(service.name.clone())));
        if !service.config.migration_command.is_empty() {
            image = migrated_cell.get_or_try_init(|| migrate_image(launcher, image)).await?;
            add_migration_effects(&mut launcher.context.summary.borrow_mut(), launcher.side, image);
        }
        let directory = host.allocate_overlay_directory();
        let result = ShadowDatabase::start(sandbox, image, &directory).await;
        // The image may be the cause, so the next attempt makes another.
        let result = result.inspect_err(|_| host.images.remove_generation(run, generation.id));
        let database = result.map_err(to_error)?;
        let size = database.get_size().await.map_err(to_error)?;
        Ok(Self {
            changes: Mutex::new(database.open_change_stream().await.map_err(to_error)?),
            database: Some(Mutex::new(database)),
            overlay_backend: image.overlay_backend(),
            change_log: image.change_log().cloned(),
            _images: [migrated_cell, base_cell],
            max_size: size.saturating_add(config.overlay_quota.as_u64()),
            size: Cell::new(size),
        })
    }

    pub(super) async fn read_committed(&self) -> Result<ChangeBatch, DatabaseError> {
        match self.changes.lock().await.read_committed().await {
            Ok(batch) => Ok(batch),
            Err(error) => {
                let wait_for_exit =
                    async { self.get_database().lock().await.wait_for_exit().await };
                Err(tokio::time::timeout(EXIT_TIMEOUT, wait_for_exit).await.unwrap_or(error))
            }
        }
    }

    /// Opens the sessions that prepare an execution and undo it.
    pub async fn open_writers(&self) -> Result<(RowWriter, SetupSession), DatabaseError> {
        let database = self.get_database().lock().await;
        Ok((database.open_row_writer().await?, database.open_setup_session().await?))
    }

    pub(super) async fn find_storage_failure(&self) -> Option<String> {
        self.get_database().lock().await.find_storage_failure()
    }

    /// Measures the overlay, and returns the connections since the last call.
    pub(super) async fn update_statistics(&self) -> Result<Vec<ConnectionCount>, DatabaseError> {
        let database = self.get_database().lock().await;
        self.size.set(database.get_size().await?);
        Ok(database.take_connection_counts())
    }

    pub fn get_overlay_backend(&self) -> String {
        format!("{:?}", self.overlay_backend).to_ascii_lowercase()
    }

    pub fn is_over_quota(&self) -> bool {
        self.size.get() > self.max_size
    }

    fn get_database(&self) -> &Mutex<ShadowDatabase> {
        self.database.as_ref().expect("the database is taken only on drop")
    }
}

impl Drop for InstanceDatabase {
    /// Deleting a large overlay must not block the requests of the other generations.
    fn drop(&mut self) {
        let database = self.database.take();
        tokio::task::spawn_blocking(move || drop(database));
    }
}

/// Runs the service's migration on a copy of `image`, in a sandbox of its own.
async fn migrate_image(
    launcher: &Launcher<'_>,
    image: &DatabaseImage,
) -> Result<DatabaseImage, ReplayError> {
    let to_error = |error: DatabaseError| launcher.to_startup_error(&error);
    let started_at = Instant::now();
    let served = launcher.create_sandbox().await?;
    let directory = launcher.context.host.allocate_overlay_directory();
    let database =
        ShadowDatabase::start(&served.sandbox, image, &directory).await.map_err(to_error)?;
    let observer = MigrationObserver::start(&database).await.map_err(to_error)?;
    let result = Service::migrate(&served.sandbox, &launcher.build_service_config()).await;
    result.map_err(|error| launcher.to_startup_error(&error))?;
    let image = database.freeze_migration(observer).await.map_err(to_error)?;
    tracing::info!(
        "ran the migration of `{}` in {:.1?}",
        launcher.service.name,
        started_at.elapsed()
    );
    Ok(image)
}

/// Every user of a migrated `image` calls this, as the one that migrated it may never commit.
fn add_migration_effects(summary: &mut RunSummary, side: Side, image: &DatabaseImage) {
    for effect in image.migration_effects() {
        match effect {
            MigrationEffect::Addition(change) => {
                summary.add_schema_changes([&format!("the {side}'s migration {change}")]);
            }
            MigrationEffect::SchemaChange(change) => {
                summary.add_uncompared_effect(side, UncomparedKind::MigrationSchema, change, 1);
            }
            MigrationEffect::DataChange { table, row_count } => {
                summary.add_uncompared_effect(
                    side,
                    UncomparedKind::MigrationData,
                    table,
                    *row_count,
                );
            }
        }
    }
}
