//! The PostgreSQL with the branch extension, as its branches and its applier share it.

mod applier;
mod branch;
mod catalog;
mod connections;
mod database_branch;
mod library;
mod lookup;
mod omitted_rows;
mod process;
mod timeline;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use shadowtee_branch::Extension;
use shadowtee_database::ServerMonitor;
use shadowtee_sandbox::ProcessTable;
use tokio::sync::watch;

pub(crate) use self::branch::SharedBranch;
use self::catalog::Catalog;
pub use self::library::check_branch_support;
pub(crate) use self::process::ServerProcess;
use self::timeline::Timeline;
use crate::error::Result;
use crate::{State, StateError};

/// How many executors one server can have.
pub const MAX_SLOT_COUNT: usize = 256;

pub(crate) struct SharedServer {
    extension: Arc<Extension>,
    /// The extension's paths lead through this descriptor.
    _library_directory: std::fs::File,
    /// One for each database.
    catalogs: Vec<Arc<Catalog>>,
    /// The configuration keys of the addresses of the server and of its replicas.
    address_keys: [String; 2],
    process_table: ProcessTable,
    pub monitor: ServerMonitor,
    timeline: watch::Sender<Timeline>,
    /// The latest state that any branch has waited for.
    requested_state: watch::Sender<State>,
    used_slots: Mutex<BTreeSet<usize>>,
    failure: OnceLock<StateError>,
}

/// Reserves one branch index for each database until it is dropped.
struct BranchSlot {
    server: Arc<SharedServer>,
    first_index: usize,
}

impl SharedServer {
    /// Fails once the server's end, or a failure of its disk, has been noticed.
    pub fn check_health(&self) -> Result<()> {
        self.monitor.check_log()?;
        self.failure.get().cloned().map_or(Ok(()), Err)
    }

    pub fn has_killed_process(&self) -> bool {
        self.extension.has_killed_process()
    }

    pub fn record_failure(&self, error: StateError) {
        _ = self.failure.set(error.clone());
        self.timeline.send_modify(|timeline| timeline.end = Some(error));
    }

    /// Waits until `state` has been applied, or never will be. The history must have reached it.
    async fn wait_for_state(&self, state: State) {
        self.requested_state.send_if_modified(|it| std::mem::replace(it, state.max(*it)) < state);
        let is_decided = |it: &Timeline| it.last_state() >= state || it.end.is_some();
        _ = self.timeline.subscribe().wait_for(is_decided).await;
    }

    /// For a change that no branch waits for.
    fn update_timeline<T>(&self, update: impl FnOnce(&mut Timeline) -> T) -> T {
        let mut result = None;
        self.timeline.send_if_modified(|timeline| result.replace(update(timeline)).is_some());
        result.expect("the closure has been called")
    }

    fn allocate_slot(self: &Arc<Self>) -> Result<BranchSlot> {
        let (mut used_slots, extension) = (self.used_slots.lock(), &self.extension);
        // A connection of an earlier executor would share the branch.
        let first_index =
            (0..MAX_SLOT_COUNT).map(|slot| slot * self.catalogs.len()).find(|&index| {
                !used_slots.contains(&index)
                    && !extension.has_busy_backend(index)
                    && extension.list_backend_ids(index).is_empty()
            });
        let first_index = first_index.ok_or_else(|| {
            StateError::Failed(format!("the database already has {MAX_SLOT_COUNT} branches"))
        })?;
        used_slots.insert(first_index);
        Ok(BranchSlot { server: self.clone(), first_index })
    }
}

impl BranchSlot {
    fn list_indexes(&self) -> Range<usize> {
        self.first_index..self.first_index + self.server.catalogs.len()
    }
}

impl Drop for BranchSlot {
    fn drop(&mut self) {
        self.server.used_slots.lock().remove(&self.first_index);
    }
}
