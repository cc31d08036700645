//! Assembles a snapshot from all of production's stores.
//!
//! The state of a store that is not followed is fixed just before the snapshot's timestamp. A store that was
//! read later could hold the writes of a request that is replayed, and both sides would then skip them.

use std::collections::BTreeMap;

use shadowtee_capture::Timestamp;
use shadowtee_config::DatabaseConfig;
use shadowtee_database::{
    ClusterDescription, PartialSnapshot, Snapshot, SnapshotDescription, run_blocking,
};
use shadowtee_overlay::PathContext;
use xxhash_rust::xxh3::xxh3_64;

use super::{SnapshotBuilder, SourceView};
use crate::error::Result;
use crate::follower::ClusterCopy;
use crate::{Phase, RedisSource, Source};

const MAX_SLOT_NAME_BYTES: usize = 63;

#[derive(Default)]
pub(crate) struct UnfollowedStores {
    /// Its data directory has the file of each Redis store. Absent without one.
    files: Option<PartialSnapshot>,
    /// The open transaction of each database, by its configured name.
    views: BTreeMap<Option<String>, SourceView>,
}

/// Returns the databases of each server in `config`. A named one is followed like the unnamed one, through
/// the slot `SLOT_NAME_NAME`.
pub fn list_source_servers(config: &DatabaseConfig) -> Vec<Vec<DatabaseConfig>> {
    let mut servers = config.list_servers();
    for DatabaseConfig { name, snapshot, .. } in servers.iter_mut().flatten() {
        let (Some(name), shared) = (name, &config.snapshot) else { continue };
        (snapshot.method, snapshot.interval) = (shared.method, shared.interval);
        snapshot.min_interval = shared.min_interval;
        snapshot.slot_name = format!("{}_{name}", shared.slot_name);
        if snapshot.slot_name.len() > MAX_SLOT_NAME_BYTES {
            let hash = format!("_{:016x}", xxh3_64(snapshot.slot_name.as_bytes()));
            snapshot.slot_name.replace_range(MAX_SLOT_NAME_BYTES - hash.len().., &hash);
        }
    }
    servers
}

impl SnapshotBuilder {
    /// Returns a builder for each database of each server.
    pub(crate) fn list_servers(&self) -> Vec<Vec<Self>> {
        let select_database = |config: DatabaseConfig| {
            let name = config.name.as_deref();
            let masker =
                name.map_or_else(|| self.masker.clone(), |it| self.masker.for_database(it));
            Self { store: self.store.for_database(name), config, masker, ..self.clone() }
        };
        let servers = list_source_servers(&self.config).into_iter();
        servers.map(|server| server.into_iter().map(select_database).collect()).collect()
    }

    async fn create_partial(&self) -> Result<PartialSnapshot> {
        let store = self.store.clone();
        Ok(run_blocking(move || store.create_partial()).await?)
    }

    /// Copies each Redis store, and then opens a transaction snapshot of each database that is not among
    /// `followed_names`.
    pub(crate) async fn read_unfollowed_stores(
        &self,
        followed_names: &[Option<String>],
    ) -> Result<UnfollowedStores> {
        let mut stores = UnfollowedStores::default();
        if !self.config.redis_stores.is_empty() {
            let directory = stores.files.insert(self.create_partial().await?).get_data_directory();
            std::fs::create_dir(&directory).describe_path("create", &directory)?;
            for (name, config) in &self.config.redis_stores {
                let (source, now) = (RedisSource::new(name, config)?, self.read_clock().await?);
                let path = directory.join(name);
                source.copy_keys(self.masker.clone(), now, &self.progress, &path).await?;
            }
        }
        for config in self.config.list_servers().into_iter().flatten() {
            if !followed_names.contains(&config.name) {
                stores.views.insert(config.name.clone(), SourceView::open_current(&config).await?);
            }
        }
        Ok(stores)
    }

    /// Adds a snapshot to the store, with the followers' `copies` and the other `stores`.
    pub(crate) async fn publish_snapshot(
        &self,
        timestamp: Timestamp,
        mut copies: Vec<ClusterCopy>,
        mut stores: UnfollowedStores,
    ) -> Result<Snapshot> {
        let (mut unnamed, mut named_partials) = (None, Vec::new());
        let mut named_clusters = BTreeMap::new();
        for server in self.list_servers() {
            let name = server[0].config.name.clone();
            let copy = copies.extract_if(.., |copy| copy.change_logs.contains_key(&name)).next();
            let (partial, cluster) = Box::pin(build_server(&server, copy, &mut stores)).await?;
            match name {
                None => unnamed = Some((partial, cluster)),
                Some(name) => {
                    named_clusters.insert(name.clone(), cluster);
                    named_partials.push((name, partial));
                }
            }
        }
        let (partial, cluster) = match unnamed {
            Some((partial, cluster)) => (partial, Some(cluster)),
            None => (self.create_partial().await?, None),
        };
        let description = SnapshotDescription {
            timestamp,
            fingerprint: self.masker.fingerprint(),
            cluster,
            named_clusters,
            redis_stores: self.config.redis_stores.keys().cloned().collect(),
        };
        self.progress.start_phase(Phase::Checksums);
        let publish = move || {
            for (name, named_partial) in named_partials {
                partial.add_named_store(&name, &named_partial.get_data_directory())?;
            }
            if let Some(files) = stores.files {
                for name in &description.redis_stores {
                    partial.add_named_store(name, &files.get_data_directory().join(name))?;
                }
            }
            partial.publish(description)
        };
        Ok(run_blocking(publish).await?)
    }
}

/// Returns the stopped cluster of the databases of `server`. Those that `copy` lacks are read from `stores`.
async fn build_server(
    server: &[SnapshotBuilder],
    copy: Option<ClusterCopy>,
    stores: &mut UnfollowedStores,
) -> Result<(PartialSnapshot, ClusterDescription)> {
    let (first, source) = (&server[0], Source::new(&server[0].config)?);
    let ClusterCopy { partial, programs, settings, mut change_logs } = match copy {
        Some(copy) => copy,
        None => ClusterCopy {
            programs: first.select_programs(&source).await?,
            partial: first.create_partial().await?,
            settings: BTreeMap::new(),
            change_logs: BTreeMap::new(),
        },
    };
    let mut description = ClusterDescription {
        database_name: source.database_name().into(),
        major_version: programs.major_version,
        settings,
        change_log: change_logs.remove(&first.config.name),
        further_databases: BTreeMap::new(),
        further_change_logs: change_logs.into_iter().filter_map(|it| Some((it.0?, it.1))).collect(),
    };
    let directories = (partial.get_data_directory(), partial.get_scratch_directory());
    let mut target = first.create_target(&source, programs, &directories.0, &directories.1).await?;
    for (index, builder) in server.iter().enumerate() {
        let (name, source) = (&builder.config.name, Source::new(&builder.config)?);
        target.database_name = source.database_name().into();
        if let Some(view) = stores.views.remove(name) {
            let settings = builder.load_database(view, &target).await?;
            if index == 0 {
                description.settings = settings;
            }
        }
        builder.finish_database(&source, &target).await?;
        let further_name = name.clone().filter(|_| index > 0);
        description.further_databases.extend(further_name.zip(Some(target.database_name.clone())));
    }
    target.stop().await?;
    Ok((partial, description))
}
