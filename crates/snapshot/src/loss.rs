//! Notices that the newest generation's files are gone or damaged, as after a change of disk.

use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use shadowtee_capture::GenerationId;
use shadowtee_cluster::Generation;
use shadowtee_config::DatabaseConfig;
use shadowtee_database::{Snapshot, SnapshotStore};

const CHECK_INTERVAL: Duration = Duration::from_secs(10);

/// Watches one generation at a time, in a thread, so that reading a terabyte delays no shutdown.
pub struct LossDetector {
    store: SnapshotStore,
    config: DatabaseConfig,
    watch: Option<Watch>,
}

struct Watch {
    generation: GenerationId,
    /// Ends when the generation is lost, or after `_lease` is dropped.
    thread: JoinHandle<()>,
    _lease: Arc<()>,
}

impl LossDetector {
    /// Watches no generation yet. One that lacks a store of `config` counts as lost.
    pub fn new(store: SnapshotStore, config: DatabaseConfig) -> Self {
        Self { store, config, watch: None }
    }

    /// Whether `generation` has been found lost. The first call for it only starts the checks.
    ///
    /// Its files' lengths are checked repeatedly. The first generation predates this process, so its
    /// checksums are verified too, once.
    pub fn is_lost(&mut self, generation: &Generation) -> bool {
        if let Some(watch) = self.watch.as_ref().filter(|watch| watch.generation == generation.id) {
            return watch.thread.is_finished();
        }
        let (store, watched, lease) = (self.store.clone(), generation.clone(), Arc::new(()));
        let (weak_lease, mut needs_verification) = (Arc::downgrade(&lease), self.watch.is_none());
        let config = self.config.clone();
        let thread = std::thread::spawn(move || {
            while weak_lease.strong_count() > 0 {
                let directory = store.find_directory(&watched).unwrap_or(watched.directory.clone());
                let result = Snapshot::open(&directory).and_then(|snapshot| {
                    snapshot.check_stores(&config)?;
                    if std::mem::take(&mut needs_verification) { snapshot.verify() } else { Ok(()) }
                });
                if let Err(error) = result {
                    return tracing::warn!("generation {} is lost: {error}", watched.id);
                }
                std::thread::sleep(CHECK_INTERVAL);
            }
        });
        self.watch = Some(Watch { generation: generation.id, thread, _lease: lease });
        false
    }
}
