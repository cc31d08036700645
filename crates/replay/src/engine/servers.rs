//! The state servers that a worker's partitions share: for each image of a PostgreSQL cluster, as many as their
//! branches need.

use std::any::Any;
use std::sync::{Arc, Weak};

use shadowtee_capture::Timestamp;
use shadowtee_cluster::Generation;
use shadowtee_state::{
    ChangeLogOpener, HistoryHold, MAX_SLOT_COUNT, StateError, StateServer, StateServerSpec,
};
use tokio::sync::{Mutex, OnceCell, OwnedSemaphorePermit, Semaphore};

use super::fallback::StateSource;
use super::pool::ExecutorPool;
use crate::context::RunContext;
use crate::instance::store::{PostgresqlImage, StoreImage};

/// The other branches of a server are for ended executors whose backends still run.
const RESERVABLE_BRANCH_COUNT: usize = MAX_SLOT_COUNT * 7 / 8;

struct Entry {
    image: Arc<dyn StoreImage>,
    /// Whether the server ignores the change log.
    is_fixed: bool,
    /// With the reason if the server has no branches.
    server: OnceCell<(StateServer, Option<String>)>,
    /// One permit for each branch that no lease has reserved.
    free_branches: Arc<Semaphore>,
}

#[derive(Default)]
pub(crate) struct StateServers(Mutex<Vec<Weak<Entry>>>);

/// Keeps a server running, its states from some time on, and a branch for each pair of one pool.
pub(super) struct ServerLease {
    pub server: StateServer,
    pub hold: HistoryHold,
    /// The time from which `hold` first kept the states.
    pub held_from: Timestamp,
    entry: Arc<Entry>,
    _branches: OwnedSemaphorePermit,
}

impl ServerLease {
    /// Returns why the server has only private databases.
    pub fn get_private_cause(&self) -> Option<&String> {
        self.entry.server.get()?.1.as_ref()
    }
}

impl StateServers {
    /// Returns a server for `image` that has the states from the first possible of `times` on, or `None` if that is the
    /// image of another kind of store. A partition gets a further server if it trails the others, or if they may need all branches.
    pub(super) async fn lease_server(
        &self,
        context: &RunContext,
        generation: &Generation,
        image: &Arc<dyn StoreImage>,
        StateSource { is_fixed, is_private }: StateSource,
        times: [Timestamp; 2],
    ) -> Result<Option<ServerLease>, StateError> {
        let Some(database) = (&**image as &dyn Any).downcast_ref::<PostgresqlImage>() else {
            return Ok(None);
        };
        let pair_count = ExecutorPool::count_max_pairs(context.run.spec.replay.executor_count);
        let branch_count = if is_private { 0 } else { pair_count.min(RESERVABLE_BRANCH_COUNT) };
        let mut rejected = Vec::new();
        loop {
            let entry = self.find_or_add_entry(image, is_fixed, &rejected).await;
            let Ok(_branches) =
                entry.free_branches.clone().try_acquire_many_owned(branch_count as u32)
            else {
                rejected.push(entry);
                continue;
            };
            let start = || start_server(context, generation, database, is_fixed);
            let server = entry.server.get_or_try_init(start).await?.0.clone();
            let find_hold =
                |()| times.into_iter().find_map(|time| Some((server.hold_history(time)?, time)));
            if let Some((hold, held_from)) = server.check_health().ok().and_then(find_hold) {
                return Ok(Some(ServerLease { server, hold, held_from, entry, _branches }));
            }
            rejected.push(entry);
        }
    }

    async fn find_or_add_entry(
        &self,
        image: &Arc<dyn StoreImage>,
        is_fixed: bool,
        rejected: &[Arc<Entry>],
    ) -> Arc<Entry> {
        let mut entries = self.0.lock().await;
        entries.retain(|entry| entry.strong_count() > 0);
        let found = entries.iter().filter_map(Weak::upgrade).find(|entry| {
            Arc::ptr_eq(&entry.image, image)
                && entry.is_fixed == is_fixed
                && !rejected.iter().any(|it| Arc::ptr_eq(it, entry))
        });
        found.unwrap_or_else(|| {
            let entry = Arc::new(Entry {
                image: image.clone(),
                is_fixed,
                server: OnceCell::new(),
                free_branches: Arc::new(Semaphore::new(RESERVABLE_BRANCH_COUNT)),
            });
            entries.push(Arc::downgrade(&entry));
            entry
        })
    }
}

async fn start_server(
    context: &RunContext,
    generation: &Generation,
    database: &PostgresqlImage,
    is_fixed: bool,
) -> Result<(StateServer, Option<String>), StateError> {
    // Only the first server's history is searched. The others need only their own databases' changes.
    let servers = context.run.spec.database.iter().flat_map(|config| config.list_servers());
    let first_name = servers.map(|server| server[0].name.clone()).next().flatten();
    let is_first = database.image().list_database_names().next() == Some(first_name.as_deref());
    let create_spec = || {
        let (snapshots, generation) = (context.host.snapshots.clone(), generation.clone());
        let generation_timestamp = generation.timestamp;
        let image = database.image().clone();
        let open_reader: ChangeLogOpener = Arc::new(move || {
            let reader = snapshots.open_merged_reader(&generation, &image.list_followed_names())?;
            Ok(reader.with_schema_of(&image).select_changes(|name| {
                is_first || image.list_database_names().any(|it| it == name)
            }))
        });
        StateServerSpec {
            image: database.image().clone(),
            sandbox: context.build_sandbox_spec(),
            directory: context.host.allocate_overlay_directory(),
            generation_timestamp,
            change_log: (!is_fixed).then_some(open_reader),
        }
    };
    match StateServer::start(create_spec()).await {
        Err(error @ StateError::Unsupported(_)) => {
            let cause = context.scrub_text(&error.to_string());
            tracing::warn!("each executor gets a private database: {cause}");
            Ok((StateServer::start_without_branches(create_spec()).await?, Some(cause)))
        }
        result => Ok((result?, None)),
    }
}
