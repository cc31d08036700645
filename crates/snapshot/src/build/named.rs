//! The stores of `[database.postgresql.NAME]` and `[database.redis.NAME]` in a snapshot.
//!
//! Their state is fixed just before the snapshot's timestamp. A store that was read later could hold
//! the writes of a request that is replayed, and both sides would then skip them.

use std::collections::BTreeMap;

use shadowtee_capture::Timestamp;
use shadowtee_config::DatabaseConfig;
use shadowtee_database::{
    ClusterDescription, PartialSnapshot, Snapshot, SnapshotDescription, run_blocking,
};
use shadowtee_overlay::PathContext;

use super::{LoadedCluster, SnapshotBuilder, SourceView, Target};
use crate::error::Result;
use crate::{Phase, RedisSource, Source};

#[derive(Default)]
pub(crate) struct NamedStores {
    /// Its data directory gets an entry for each server, and becomes a part of the snapshot. Absent
    /// without named stores.
    files: Option<PartialSnapshot>,
    /// The open transaction of each named database.
    views: BTreeMap<String, SourceView>,
}

impl SnapshotBuilder {
    /// Copies each Redis store, and then opens a transaction snapshot of each named database.
    pub(crate) async fn read_named_stores(&self) -> Result<NamedStores> {
        if self.config.named_databases.is_empty() && self.config.redis_stores.is_empty() {
            return Ok(NamedStores::default());
        }
        let store = self.store.clone();
        let files = run_blocking(move || store.create_partial()).await?;
        let directory = files.get_data_directory();
        std::fs::create_dir(&directory).describe_path("create", &directory)?;
        for (name, config) in &self.config.redis_stores {
            let (source, now) = (RedisSource::new(name, config)?, self.read_clock().await?);
            source
                .copy_keys(self.masker.clone(), now, &self.progress, &directory.join(name))
                .await?;
        }
        let mut views = BTreeMap::new();
        for config in self.config.list_servers().into_iter().flatten() {
            if let Some(name) = &config.name {
                views.insert(name.clone(), SourceView::open(&Source::new(&config)?, None).await?);
            }
        }
        Ok(NamedStores { files: Some(files), views })
    }

    /// Returns the builder of the named database in `config`, and takes its view from `stores`.
    fn select_database(
        &self,
        config: &DatabaseConfig,
        stores: &mut NamedStores,
    ) -> (Self, SourceView) {
        let name = config.name.as_deref().expect("only a server's first database can be unnamed");
        let masker = self.masker.for_database(name);
        let view = stores.views.remove(name).expect("each named database has a view");
        (Self { config: config.clone(), masker, ..self.clone() }, view)
    }

    /// Adds the further databases of `server` to `target`, which has its first one, and stops `target`.
    pub(super) async fn finish_server(
        &self,
        server: &[DatabaseConfig],
        mut target: Target,
        settings: BTreeMap<String, String>,
        stores: &mut NamedStores,
    ) -> Result<ClusterDescription> {
        let mut description = ClusterDescription {
            database_name: target.database_name.clone(),
            major_version: target.programs.major_version,
            settings,
            ..ClusterDescription::default()
        };
        for config in &server[1..] {
            let (builder, view) = self.select_database(config, stores);
            let source = view.source.clone();
            target.database_name = source.database_name().into();
            target = builder.load_cluster(view, target).await?.target;
            builder.finish_database(&source, &target).await?;
            let name = config.name.clone().unwrap_or_default();
            description.further_databases.insert(name, target.database_name.clone());
        }
        target.stop().await?;
        Ok(description)
    }

    /// Builds the named servers, and adds them and `cluster`, which is in `partial`, to the store.
    pub(super) async fn publish_snapshot(
        &self,
        timestamp: Timestamp,
        cluster: Option<ClusterDescription>,
        mut stores: NamedStores,
        partial: PartialSnapshot,
    ) -> Result<Snapshot> {
        let mut named_clusters = BTreeMap::new();
        for server in self.config.list_servers() {
            let Some(name) = &server[0].name else { continue };
            let (builder, view) = self.select_database(&server[0], &mut stores);
            let source = view.source.clone();
            let programs = builder.select_programs(&source).await?;
            let files = stores.files.as_ref().expect("a named server has a directory");
            let directory = files.get_data_directory().join(name);
            let scratch_directory = files.get_scratch_directory();
            let target =
                builder.create_target(&source, programs, &directory, &scratch_directory).await?;
            let LoadedCluster { target, settings, .. } = builder.load_cluster(view, target).await?;
            builder.finish_database(&source, &target).await?;
            let description = self.finish_server(&server, target, settings, &mut stores).await?;
            named_clusters.insert(name.clone(), description);
        }
        let description = SnapshotDescription {
            timestamp,
            fingerprint: self.masker.fingerprint(),
            cluster,
            named_clusters,
            redis_stores: self.config.redis_stores.keys().cloned().collect(),
        };
        self.progress.start_phase(Phase::Checksums);
        let publish = move || {
            if let Some(files) = stores.files {
                partial.add_named_stores(&files.get_data_directory())?;
            }
            partial.publish(description)
        };
        Ok(run_blocking(publish).await?)
    }
}
