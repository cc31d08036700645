//! The images from which PostgreSQL's state servers start.

use std::path::Path;
use std::sync::Arc;

use async_trait::async_trait;
use shadowtee_config::DatabaseConfig;
use shadowtee_database::{
    DatabaseError, DatabaseEvent, DatabaseImage, MigrationEffect, MigrationObserver,
    ShadowDatabase, Snapshot, SqlContext,
};
use shadowtee_diff::{Effect, StoreWrite, WriteValue};
use shadowtee_sandbox::Sandbox;

use super::{StoreError, StoreImage, StoreMigration};

impl From<DatabaseError> for StoreError {
    fn from(error: DatabaseError) -> Self {
        Self::from_cause(error)
    }
}

pub(crate) fn convert_event(DatabaseEvent { operation, target, payload }: DatabaseEvent) -> Effect {
    let payload = payload.map_or(WriteValue::Null, |text| bytes::Bytes::from(text).into());
    let (source, parts) = ("database".into(), vec![("payload".into(), payload)]);
    let operation = operation.into();
    Effect::Write(
        StoreWrite { source, operation, target, key: None, order_group: 0, parts, is_no_op: false }
            .into(),
    )
}

/// A stopped PostgreSQL cluster.
#[derive(Clone)]
pub struct PostgresqlImage {
    image: DatabaseImage,
}

impl PostgresqlImage {
    /// Opens the server of `snapshot` whose first database is `config`, for copies whose directories are
    /// on the filesystem of `work_directory`.
    pub async fn open(
        snapshot: &Snapshot,
        config: &DatabaseConfig,
        work_directory: &Path,
    ) -> Result<Self, StoreError> {
        let image = DatabaseImage::open(snapshot, config, work_directory).await?;
        Ok(Self { image })
    }

    /// Returns the image that results from executing `sql` in the first database. Its files are in `directory`.
    pub(crate) async fn apply_sql(
        &self,
        sql: &str,
        sandbox: &Sandbox,
        directory: &Path,
    ) -> Result<Self, StoreError> {
        let server = ShadowDatabase::start(sandbox, &self.image, directory).await?;
        let result = server.get_first_database().connect_as_admin().await?.batch_execute(sql).await;
        result.describe_sql("unmask an experiment's columns")?;
        Ok(Self { image: server.freeze().await? })
    }

    /// The stopped cluster.
    pub fn image(&self) -> &DatabaseImage {
        &self.image
    }
}

#[async_trait(?Send)]
impl StoreImage for PostgresqlImage {
    async fn start_migration(
        &self,
        sandbox: &Sandbox,
        directory: &Path,
    ) -> Result<Box<dyn StoreMigration>, StoreError> {
        let server = ShadowDatabase::start(sandbox, &self.image, directory).await?;
        let observer = MigrationObserver::start(&server).await?;
        Ok(Box::new(PostgresqlMigration { server, observer }))
    }

    fn migration_effects(&self) -> &[MigrationEffect] {
        self.image.migration_effects()
    }
}

struct PostgresqlMigration {
    server: ShadowDatabase,
    observer: MigrationObserver,
}

#[async_trait(?Send)]
impl StoreMigration for PostgresqlMigration {
    async fn freeze(self: Box<Self>) -> Result<Arc<dyn StoreImage>, StoreError> {
        let image = self.server.freeze_migration(self.observer).await?;
        Ok(Arc::new(PostgresqlImage { image }))
    }
}
