//! Starts the stores of one side from a generation, after the side's migration.

use std::any::Any;
use std::sync::Arc;
use std::time::Instant;

use futures::future::try_join_all;
use shadowtee_cluster::Generation;
use shadowtee_config::DatabaseConfig;
use shadowtee_database::{MigrationEffect, Snapshot};
use shadowtee_diff::Effect;
use shadowtee_sandbox::{Sandbox, Service};
use shadowtee_verdict::{RunSummary, Side, UncomparedKind};

use super::images::{ImageCell, Images};
use super::launcher::Launcher;
use super::store::{PostgresqlImage, PostgresqlStore, RedisImage, SavedWrites, Store, StoreError};
use crate::ReplayError;

/// The default has no store.
#[derive(Default)]
pub(crate) struct Stores {
    copies: Vec<Box<dyn Store>>,
    _images: Vec<Arc<ImageCell>>,
}

impl Stores {
    pub(super) async fn start(
        launcher: &Launcher<'_>,
        sandbox: &Sandbox,
        config: &DatabaseConfig,
        generation: &Generation,
    ) -> Result<Self, ReplayError> {
        let (host, run) = (&launcher.context.host, launcher.context.run.id);
        let to_error = |error: StoreError| launcher.to_startup_error(&error);
        let snapshot = host.snapshots.get_snapshot(generation).await;
        let snapshot = match snapshot.and_then(|found| found.check_stores(config).map(|()| found)) {
            Err(error) if error.is_snapshot_lost() => {
                let (generation, cause) = (generation.id, error.to_string());
                return Err(ReplayError::GenerationLost { generation, cause });
            }
            result => result.map_err(|error| launcher.to_startup_error(&error))?,
        };
        let base_cell = host.images.get_cell((run, generation.id, None));
        let open = async || open_images(launcher, &snapshot, config).await.map_err(to_error);
        let mut images = base_cell.get_or_try_init(open).await?;
        let service = launcher.service;
        let migrated_cell = host.images.get_cell((run, generation.id, Some(service.name.clone())));
        if !service.config.migration_command.is_empty() {
            images = migrated_cell.get_or_try_init(|| migrate_images(launcher, images)).await?;
            let summary = &mut launcher.context.summary.borrow_mut();
            for effect in images.iter().flat_map(|image| image.migration_effects()) {
                add_migration_effect(summary, launcher.side, effect);
            }
        }
        let startups = images
            .iter()
            .map(async |image| image.start_copy(sandbox, &host.allocate_overlay_directory()).await);
        // An image may be the cause, so the next attempt makes others.
        let result = try_join_all(startups).await;
        let result = result.inspect_err(|_| host.images.remove_generation(run, generation.id));
        Ok(Self { copies: result.map_err(to_error)?, _images: vec![migrated_cell, base_cell] })
    }

    /// Adds the cleared booleans of every store to the context of `launcher`.
    pub(super) async fn load_cleared_booleans(
        &self,
        launcher: &Launcher<'_>,
    ) -> Result<(), ReplayError> {
        for store in self.iter() {
            let paths = store.list_cleared_booleans(launcher.context.masker.clone()).await;
            for path in paths.map_err(|error| launcher.to_startup_error(&error))? {
                launcher.context.cleared_booleans.borrow_mut().add_path(path);
            }
        }
        Ok(())
    }

    pub fn iter(&self) -> impl Iterator<Item = &dyn Store> {
        self.copies.iter().map(|copy| &**copy)
    }

    pub fn list_databases(&self) -> impl Iterator<Item = &PostgresqlStore> {
        self.iter().filter_map(|store| (store as &dyn Any).downcast_ref())
    }

    /// Returns the database whose later changes in production are logged.
    pub fn find_followed_database(&self) -> Option<&PostgresqlStore> {
        self.list_databases().find(|database| database.change_log().is_some())
    }

    /// Returns what `undo_writes` would undo in each store, except in the followed database.
    pub fn save_unlogged_writes(&self) -> Vec<Option<SavedWrites>> {
        let followed = self.find_followed_database();
        let is_followed =
            |store: &dyn Store| followed.is_some_and(|it| std::ptr::addr_eq(it, store));
        self.iter().map(|store| (!is_followed(store)).then(|| store.save_writes())).collect()
    }

    /// Whether a write has been read since the baseline was set or restored.
    pub fn has_writes(&self) -> bool {
        self.iter().any(Store::has_writes)
    }

    /// Removes from the `effects` of one execution those that later ones include.
    pub fn fold_effects(&self, effects: &mut Vec<Effect>) {
        self.iter().for_each(|store| store.fold_effects(effects));
    }

    /// Whether the last execution may have used a named store.
    pub fn has_unlogged_access(&self) -> bool {
        self.iter().any(Store::has_unlogged_access)
    }

    pub fn is_over_quota(&self) -> bool {
        self.iter().any(Store::is_over_quota)
    }

    pub fn get_overlay_backend(&self) -> Option<String> {
        self.list_databases().next().map(PostgresqlStore::get_overlay_backend)
    }
}

async fn open_images(
    launcher: &Launcher<'_>,
    snapshot: &Snapshot,
    config: &DatabaseConfig,
) -> Result<Images, StoreError> {
    let (work_directory, mut images) = (launcher.context.host.get_overlay_root(), Images::new());
    std::fs::create_dir_all(&work_directory).map_err(|error| {
        StoreError::Failed(format!("cannot create {}: {error}", work_directory.display()))
    })?;
    for server in config.list_servers() {
        let mut image = PostgresqlImage::open(snapshot, &server[0], &work_directory).await?;
        if server[0].name.is_none() {
            image.setup_sql.clone_from(&launcher.context.input_changes.borrow().sql);
        }
        images.push(Arc::new(image));
    }
    for (name, store) in &config.redis_stores {
        images.push(Arc::new(
            RedisImage::open(snapshot, name, store, launcher.context.masker.policy()).await?,
        ));
    }
    Ok(images)
}

/// Runs the service's migration on a copy of `images`, in a sandbox of its own.
async fn migrate_images(launcher: &Launcher<'_>, images: &Images) -> Result<Images, ReplayError> {
    let to_error = |error: StoreError| launcher.to_startup_error(&error);
    let (host, started_at) = (&launcher.context.host, Instant::now());
    let served = launcher.create_sandbox().await?;
    let startups = images.iter().map(async |image| {
        image.start_migration(&served.sandbox, &host.allocate_overlay_directory()).await
    });
    let migrations = try_join_all(startups).await.map_err(to_error)?;
    let result = Service::migrate(&served.sandbox, &launcher.build_service_config()).await;
    result.map_err(|error| launcher.to_startup_error(&error))?;
    let images = try_join_all(migrations.into_iter().map(|migration| migration.freeze())).await;
    let images = images.map_err(to_error)?;
    tracing::info!(
        "ran the migration of `{}` in {:.1?}",
        launcher.service.name,
        started_at.elapsed()
    );
    Ok(images)
}

/// Every user of a migrated image calls this, as the one that migrated it may never commit.
fn add_migration_effect(summary: &mut RunSummary, side: Side, effect: &MigrationEffect) {
    match effect {
        MigrationEffect::Addition(change) => {
            summary.add_schema_changes([&format!("the {side}'s migration {change}")]);
        }
        MigrationEffect::SchemaChange(change) => {
            summary.add_uncompared_effect(side, UncomparedKind::MigrationSchema, change, 1);
        }
        MigrationEffect::DataChange { table, row_count } => {
            summary.add_uncompared_effect(side, UncomparedKind::MigrationData, table, *row_count);
        }
    }
}
