//! A masked cluster that follows production through logical decoding, with one stream for each database.
//!
//! A generation is a copy of its files, so production's tables are read only once. The follower
//! repeats the simple changes of production's schema. Whatever else it cannot follow makes it [diverge](SnapshotError::Diverged), and
//! it is loaded again.

mod applier;
mod backup;
mod batch;
mod changes;
mod confirmation;
mod cut;
mod deferral;
mod definitions;
mod history;
mod migration;
mod overlap;
pub(crate) mod preconditions;
mod replica;
mod sampler;
mod session;
pub(crate) mod slot;
pub(crate) mod slot_records;
mod state;
mod stream;
mod table_versions;
mod watermark;
pub(crate) mod withdrawal;

use std::path::{Path, PathBuf};

use futures::future::{join_all, try_join_all};
use shadowtee_capture::{Fingerprint, Timestamp};
use shadowtee_database::{Programs, SnapshotStore, run_blocking};
use shadowtee_overlay::OwnedDirectory;
use tokio_util::sync::CancellationToken;

pub(crate) use self::cut::{ClusterCopy, copy_clusters};
pub(crate) use self::replica::{Replica, adopt_slots};
use self::state::{STATE_FORMAT_VERSION, State};
use self::stream::{DatabaseStream, SourceTables};
use crate::build::Target;
use crate::error::{Result, SnapshotError};
use crate::{SnapshotBuilder, Source};

const DATA_DIRECTORY: &str = "data";
const SCRATCH_DIRECTORY: &str = "scratch";

pub(crate) struct Follower {
    /// The first is that of the database which the server is named after.
    streams: Vec<DatabaseStream>,
    target: Target,
    storage: OwnedDirectory,
}

impl Follower {
    /// Creates a slot for each of `databases`, which share a server, and copies every table. If it fails,
    /// the caller drops the slots.
    pub(crate) async fn load(databases: &[SnapshotBuilder]) -> Result<Self> {
        for builder in databases {
            slot::drop_recorded_slot(builder).await?;
            slot::drop_slot(&builder.config, &builder.config.snapshot.slot_name).await?;
        }
        let first = &databases[0];
        let programs = first.select_programs(&Source::new(&first.config)?).await?;
        let storage = replace_directory(first).await?;
        let (mut target, mut loads) =
            (start_target(first, programs, storage.path()).await?, vec![]);
        for builder in databases {
            loads.push(Box::pin(stream::load_database(builder, &mut target)).await?);
        }
        target.restart_as_follower().await?;
        let streams = (databases.iter().zip(loads)).map(|(builder, (state, tables))| {
            DatabaseStream::new(builder, state, &tables, &target, None)
        });
        Ok(Self { streams: streams.collect::<Result<_>>()?, target, storage })
    }

    /// Continues from where [`stop`](Self::stop) left the follower, if it did and no other node has continued
    /// its change log. Dropping the future can lose the follower, and cancelling `stop` does not.
    pub(crate) async fn resume(
        databases: &[SnapshotBuilder],
        stop: &CancellationToken,
    ) -> Result<Option<Self>> {
        let (first, directory) = (&databases[0], databases[0].store.get_follower_directory());
        let Some(states) = State::read_file(&directory, databases) else { return Ok(None) };
        let (programs, tables) = read_production(databases, stop).await?;
        for ((builder, state), tables) in databases.iter().zip(&states).zip(&tables) {
            let SnapshotBuilder { config, store, .. } = builder;
            builder.check_empty_tables(&tables.schema, &state.list_table_names())?;
            if !state.is_resumable(builder, &programs, &tables.versions)
                || store.read_slot_name(config)? != config.snapshot.slot_name
                || state.get_log_segment(store).is_some_and(|it| !store.is_segment_paused(&it))
            {
                return Ok(None);
            }
            slot_records::add_record(store, config, &state.wal_identity)?;
        }
        State::remove_file(&directory)?;
        let storage = OwnedDirectory::adopt(directory);
        let mut target = start_target(first, programs, storage.path()).await?;
        target.restart_as_follower().await?;
        let mut streams = Vec::new();
        for ((builder, state), tables) in databases.iter().zip(states).zip(&tables) {
            let (store, segment) = (&builder.store, state.get_log_segment(&builder.store));
            let log = segment.map(|it| store.open_segment_writer(it, store.epoch())).transpose()?;
            streams.push(DatabaseStream::resume(builder, state, tables, &target, log)?);
        }
        Ok(Some(Self { streams, target, storage }))
    }

    /// Returns the timestamp of the generation whose change log it writes.
    pub(crate) fn get_log_timestamp(&self) -> Option<Timestamp> {
        self.streams[0].get_log_timestamp()
    }

    /// Whether overlays get no changes until the next generation.
    pub(crate) fn is_log_interrupted(&self) -> bool {
        self.streams.iter().any(DatabaseStream::is_log_interrupted)
    }

    /// Whether its newest generation lacks a change of production's schema, other than of partitions.
    pub(crate) fn is_generation_outdated(&self) -> bool {
        self.streams.iter().any(DatabaseStream::is_generation_outdated)
    }

    /// Whether its newest generation has a definition that production has altered or removed.
    pub(crate) fn is_generation_incompatible(&self) -> bool {
        self.streams.iter().any(DatabaseStream::is_generation_incompatible)
    }

    /// Whether another process has saved it, and production's schema has yet to be compared with it.
    pub(crate) fn is_unverified(&self) -> bool {
        self.streams.iter().any(DatabaseStream::is_unverified)
    }

    /// Returns why a database has got no changes for some time.
    pub(crate) fn describe_stall(&self) -> Option<String> {
        self.streams.iter().find_map(DatabaseStream::describe_stall)
    }

    /// Returns why a database no longer has production's content. The follower must then be discarded.
    pub(crate) fn find_divergence(&self) -> Option<SnapshotError> {
        self.streams.iter().find_map(|stream| stream.check_divergence().err())
    }

    /// Stops the cluster and keeps it, and the slots, for [`resume`](Self::resume). If that fails, it leaves the
    /// change log of `store` to the next epoch.
    pub(crate) async fn stop(self, store: &SnapshotStore) -> Result<()> {
        let Self { mut streams, mut target, storage } = self;
        let abandon_log = |error: &SnapshotError| {
            if !matches!(error, SnapshotError::Diverged(_)) {
                store.abandon_change_log(error);
            }
        };
        let result = try_join_all(streams.iter_mut().map(DatabaseStream::disconnect)).await;
        result.inspect_err(abandon_log)?;
        target.stop().await.inspect_err(abandon_log)?;
        drop(target);
        run_blocking(move || {
            let mut states = streams.into_iter().map(DatabaseStream::pause);
            let (_, mut first) = states.next().expect("a follower has a database")?;
            for result in states {
                let (name, state) = result?;
                first.further_states.insert(name.unwrap_or_default(), state);
            }
            first.write_file(storage.path())?;
            storage.keep();
            Ok(())
        })
        .await
        .inspect_err(abandon_log)
    }

    /// Kills the cluster and deletes it.
    pub(crate) async fn discard(self) {
        let Self { streams, target, storage } = self;
        drop((streams, target));
        run_blocking(move || drop(storage)).await;
    }
}

/// Whether `store` has a stopped follower whose state has the format of an earlier release.
pub fn has_earlier_follower(store: &SnapshotStore) -> bool {
    let directories = store.list_follower_directories().unwrap_or_default();
    let mut states = directories.iter().filter_map(|directory| State::read_first(directory));
    states.any(|state| state.format_version < STATE_FORMAT_VERSION)
}

/// Deletes the rows of each follower that an earlier process has left in `store`, unless it can be resumed and
/// masks with `fingerprint`.
pub(crate) async fn remove_replaced_followers(
    store: &SnapshotStore,
    fingerprint: Fingerprint,
) -> Result<()> {
    let store = store.clone();
    run_blocking(move || {
        for directory in store.list_follower_directories()? {
            if State::read_first(&directory).is_none_or(|state| state.fingerprint != fingerprint) {
                State::remove_file(&directory)?;
                // The directory stays, since it is an earlier release's only marker of the slot.
                drop(OwnedDirectory::adopt(directory.join(DATA_DIRECTORY)));
                drop(OwnedDirectory::adopt(directory.join(SCRATCH_DIRECTORY)));
            }
        }
        Ok(())
    })
    .await
}

/// Applies the changes of `followers` while `future` runs. The first result is an error only if one of them
/// has diverged, which ends its log at once.
pub(crate) async fn follow_during<T>(
    followers: &mut [&mut Follower],
    future: impl Future<Output = T>,
) -> (Result<()>, T) {
    let stop = CancellationToken::new();
    let run_future = async {
        let _stop_guard = stop.drop_guard_ref();
        future.await
    };
    let follows =
        join_all(list_streams(followers).into_iter().map(|it| Box::pin(it.follow(&stop))));
    let (results, output) = tokio::join!(follows, run_future);
    (results.into_iter().collect(), output)
}

fn list_streams<'a>(followers: &'a mut [&mut Follower]) -> Vec<&'a mut DatabaseStream> {
    followers.iter_mut().flat_map(|follower| &mut follower.streams).collect()
}

/// Returns the programs for the server of `databases`, and the tables of each.
async fn read_production(
    databases: &[SnapshotBuilder],
    stop: &CancellationToken,
) -> Result<(Programs, Vec<SourceTables>)> {
    let read = async {
        let programs = databases[0].select_programs(&Source::new(&databases[0].config)?).await?;
        Ok((programs, try_join_all(databases.iter().map(SourceTables::read_current)).await?))
    };
    stop.run_until_cancelled(read).await.ok_or(SnapshotError::Cancelled)?
}

/// Returns the empty directory of the follower whose first database is that of `builder`.
async fn replace_directory(builder: &SnapshotBuilder) -> Result<OwnedDirectory> {
    let directory = builder.store.get_follower_directory();
    let replace = move || {
        drop(OwnedDirectory::adopt(directory.clone()));
        OwnedDirectory::create(&directory)
    };
    Ok(run_blocking(replace).await?)
}

async fn start_target(
    builder: &SnapshotBuilder,
    programs: Programs,
    directory: &Path,
) -> Result<Target> {
    let [data_directory, scratch_directory]: [PathBuf; 2] =
        [DATA_DIRECTORY, SCRATCH_DIRECTORY].map(|name| directory.join(name));
    let source = Source::new(&builder.config)?;
    builder.create_target(&source, programs, &data_directory, &scratch_directory).await
}

fn flush_path(path: &Path) -> std::io::Result<()> {
    std::fs::File::open(path)?.sync_all()
}
