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
use shadowtee_state::Branch;
use shadowtee_verdict::{RunSummary, Side, UncomparedKind};

use super::images::{ImageCell, Images};
use super::launcher::Launcher;
use super::store::redis::RedisStore;
use super::store::{PostgresqlImage, RedisImage, Store, StoreError, StoreImage};
use crate::ReplayError;

/// The default has no store.
#[derive(Default)]
pub(crate) struct Stores {
    copies: Vec<RedisStore>,
    /// An executor's part of each state server.
    pub branches: Vec<Branch>,
    _images: Option<SideImages>,
}

/// The image of each store after one side's migration. The worker keeps them while this exists.
pub(crate) struct SideImages {
    pub images: Vec<Arc<dyn StoreImage>>,
    /// What the migration did outside the stores.
    pub migration_effects: Vec<Effect>,
    _cells: [Arc<ImageCell>; 2],
}

impl SideImages {
    pub(super) async fn load(
        launcher: &Launcher<'_>,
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
        let open = async || Ok((open_images(launcher, &snapshot, config).await?, Vec::new()));
        let mut content = base_cell.get_or_try_init(open).await.map_err(to_error)?;
        let service = launcher.service;
        let migrated_cell = host.images.get_cell((run, generation.id, Some(service.name.clone())));
        if !service.config.migration_command.is_empty() {
            content =
                migrated_cell.get_or_try_init(|| migrate_images(launcher, &content.0)).await?;
            let summary = &mut launcher.context.summary.borrow_mut();
            for effect in content.0.iter().flat_map(|image| image.migration_effects()) {
                add_migration_effect(summary, launcher.side, effect);
                launcher.context.local_inputs.iter().for_each(|it| it.record_reads(&[], true));
            }
        }
        let (images, migration_effects) = content.clone();
        Ok(Self { images, migration_effects, _cells: [migrated_cell.clone(), base_cell.clone()] })
    }
}

impl Stores {
    pub(super) async fn start(
        launcher: &Launcher<'_>,
        sandbox: &Sandbox,
        config: &DatabaseConfig,
        generation: &Generation,
    ) -> Result<Self, ReplayError> {
        let (host, run) = (&launcher.context.host, launcher.context.run.id);
        let images = SideImages::load(launcher, config, generation).await?;
        let branches =
            try_join_all(launcher.state_servers.iter().map(|server| server.open_branch(sandbox)));
        let branches = branches.await.map_err(|error| launcher.to_startup_error(&error))?;
        let redis_images =
            images.images.iter().filter_map(|it| (&**it as &dyn Any).downcast_ref::<RedisImage>());
        let startups = redis_images
            .map(async |image| image.start_copy(sandbox, &host.allocate_overlay_directory()).await);
        // An image may be the cause, so the next attempt makes others.
        let result = try_join_all(startups).await;
        let result = result.inspect_err(|_| host.images.remove_generation(run, generation.id));
        let copies = result.map_err(|error| launcher.to_startup_error(&error))?;
        let stores = Self { copies, branches, _images: Some(images) };
        stores.begin_startup().await.map_err(|error| launcher.to_startup_error(&error))?;
        Ok(stores)
    }

    /// Adds the cleared booleans of every store to the context of `launcher`.
    pub(super) async fn load_cleared_booleans(
        &self,
        launcher: &Launcher<'_>,
    ) -> Result<(), ReplayError> {
        let mut masker = launcher.context.masker.clone();
        for branch in &self.branches {
            let rows = branch.list_false_values().await;
            let rows = rows.map_err(|error| launcher.to_startup_error(&error))?;
            let mut booleans = launcher.context.cleared_booleans.borrow_mut();
            for row in rows {
                masker
                    .list_cleared_columns(row)
                    .into_iter()
                    .for_each(|it| booleans.add_column(it, row));
            }
        }
        for store in self.iter() {
            let paths = store.list_cleared_booleans(launcher.context.masker.clone()).await;
            for path in paths.map_err(|error| launcher.to_startup_error(&error))? {
                launcher.context.cleared_booleans.borrow_mut().add_path(path);
            }
        }
        Ok(())
    }

    pub fn iter(&self) -> impl Iterator<Item = &dyn Store> {
        self.copies.iter().map(|copy| copy as &dyn Store)
    }

    pub fn list_redis_stores(&self) -> Vec<&RedisStore> {
        self.copies.iter().collect()
    }

    /// Removes from the `effects` of one execution those that later ones include.
    pub fn fold_effects(&self, effects: &mut Vec<Effect>) {
        self.iter().for_each(|store| store.fold_effects(effects));
    }

    pub fn is_over_quota(&self) -> bool {
        self.iter().any(Store::is_over_quota)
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
        let sql = launcher.context.input_changes.borrow().sql.clone();
        if server[0].name.is_none() && !sql.is_empty() {
            let served = launcher.create_sandbox(false).await;
            let served = served.map_err(|error| StoreError::Failed(error.to_string()))?;
            let directory = launcher.context.host.allocate_overlay_directory();
            image = image.apply_sql(&sql, &served.sandbox, &directory).await?;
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

/// Runs the service's migration on a copy of `images`, in a sandbox of its own. Also returns what it did outside them.
async fn migrate_images(
    launcher: &Launcher<'_>,
    images: &Images,
) -> Result<(Images, Vec<Effect>), ReplayError> {
    // The recorder of `launcher` may be an executor's.
    let launcher = &Launcher::new(launcher.context, launcher.side, launcher.start_time);
    let to_error = |error: StoreError| launcher.to_startup_error(&error);
    let (host, started_at) = (&launcher.context.host, Instant::now());
    let served = launcher.create_sandbox(false).await?;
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
    Ok((images, launcher.recorder.take_unowned_effects()))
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
