//! `shadowtee snapshot serve`

use std::cell::Cell;
use std::sync::Arc;
use std::time::{Duration, Instant};

use shadowtee_config::DatabaseConfig;
use shadowtee_database::{ChangeLogUploader, SnapshotStore, SnapshotUploader};
use shadowtee_rpc::{Role, Server, Transport};
use shadowtee_snapshot::{
    Generator, SnapshotBuilder, SnapshotError, Standby, drop_former_slots, has_earlier_follower,
};
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use super::create::{create_builder, get_database_config};
use super::heartbeat::{Heartbeats, ProblemKind, Problems};
use super::retention::{delete_removed_generations, upload_missing_generations};
use super::scheduler::run_scheduler;
use super::standby::{find_newest_generation, wait_for_assignment};
use crate::commands::options::Admin;
use crate::commands::shutdown::listen_for_shutdown;

pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A shorter failure of the change log's upload, such as a restart of the log, is not reported.
const UPLOAD_PROBLEM_DELAY: Duration = Duration::from_secs(5);
/// What a stopping node has not uploaded in this time is uploaded at its next start.
const FINAL_UPLOAD_TIMEOUT: Duration = Duration::from_secs(3);
/// A follower that has failed twice within `min_interval` is rebuilt after this time.
const REBUILD_DELAY: Duration = Duration::from_secs(10);
/// A failed cut that has read no rows is repeated after this time, or `min_interval` if that is shorter.
pub(super) const MAX_RETRY_INTERVAL: Duration = Duration::from_mins(1);

pub async fn serve_snapshots(admin: &Admin, heartbeats: &Heartbeats) -> anyhow::Result<()> {
    let shutdown = listen_for_shutdown()?;
    let store = SnapshotStore::new(&admin.config).with_log(&admin.log);
    let _lock = store.lock_for_serving()?;
    let _server = start_server(admin, &store).await?;
    // A mistake in this host's files ends the command. An unreachable node does not.
    let config = get_database_config(admin)?;
    for database in config.list_servers().iter().flatten() {
        shadowtee_snapshot::Source::new(database)?;
    }
    for (name, store) in &config.redis_stores {
        shadowtee_snapshot::RedisSource::new(name, store)?;
    }
    shadowtee_masking::Key::load(&admin.config.masking.key_file)?;
    let stop = CancellationToken::new();
    let stop_guard = stop.clone().drop_guard();
    tokio::spawn(async move {
        let _stop_guard = stop_guard;
        shutdown.await;
    });
    let remover = SnapshotUploader::new(&admin.log);
    tokio::spawn(delete_removed_generations(admin.controller.clone(), store.clone(), remover));
    heartbeats.apply_for_assignment(&admin.config.cluster.data_directory)?;
    let mut next_rebuild_at = Instant::now();
    loop {
        let mut standby = Standby::default();
        let assignment = Box::pin(wait_for_assignment(admin, &store, heartbeats, &mut standby));
        let Some(epoch) = stop.run_until_cancelled(assignment).await else { return Ok(()) };
        tracing::info!("this snapshot node is active, with epoch {epoch}");
        // An upgrade disables capturing, and enables it once `status` has no problem.
        let settings = stop.run_until_cancelled(admin.controller.get_settings()).await;
        let is_capture_enabled = matches!(settings, Some(Ok(Some(it))) if it.capture.enabled);
        if !is_capture_enabled || has_earlier_follower(&store) {
            let problem = "checking whether the change log of the previous process can continue";
            heartbeats.problems.set_problem(ProblemKind::Upgrade, Some(problem.into()));
        }
        let mut store = store.clone();
        let uploader = ChangeLogUploader::attach(&mut store, &admin.log, epoch);
        let term = Term { admin, store, heartbeats, has_started_cut: Cell::default() };
        Box::pin(term.serve(uploader, standby, &stop)).await?;
        if stop.is_cancelled() {
            return Ok(());
        }
        if let Some(reason) = term.store.get_abandonment_reason() {
            let problem =
                format!("the change log waits until the follower is rebuilt, because {reason}");
            heartbeats.problems.set_problem(ProblemKind::Divergence, None);
            heartbeats.problems.set_problem(ProblemKind::Stall, Some(problem));
            // The failure may recur in each term, and a cut may read production's tables.
            if !term.has_started_cut.get() {
                next_rebuild_at = next_rebuild_at.min(Instant::now() + REBUILD_DELAY);
            }
            stop.run_until_cancelled(tokio::time::sleep_until(next_rebuild_at.into())).await;
            next_rebuild_at = Instant::now() + config.snapshot.get_min_interval();
        } else {
            tracing::warn!("another snapshot node has taken over from epoch {epoch}");
        }
        heartbeats.resign(epoch);
    }
}

/// The time in which this node is active under the epoch of `store`.
pub(super) struct Term<'a> {
    pub admin: &'a Admin,
    pub store: SnapshotStore,
    pub heartbeats: &'a Heartbeats,
    pub has_started_cut: Cell<bool>,
}

impl Term<'_> {
    /// Returns once `stop` is cancelled, another node has taken over, or the change log is abandoned.
    async fn serve(
        &self,
        mut uploader: ChangeLogUploader,
        mut standby: Standby,
        stop: &CancellationToken,
    ) -> anyhow::Result<()> {
        let (config, mut tasks) = (get_database_config(self.admin)?, JoinSet::new());
        let (end, store, heartbeats) =
            (stop.child_token(), self.store.clone(), self.heartbeats.clone());
        let (replaced, end_guard) = (CancellationToken::new(), end.clone().drop_guard());
        let replaced_guard = replaced.clone().drop_guard();
        tasks.spawn(async move {
            let _guards = (replaced_guard, end_guard);
            tokio::select! {
                () = heartbeats.wait_for_replacement(store.epoch()) => {}
                () = store.wait_until_fenced() => {}
                () = store.wait_until_abandoned() => {}
            }
        });
        let compare = self.retry(async || Ok(uploader.upload_tails().await?));
        if end.run_until_cancelled(compare).await.is_none() {
            return Ok(());
        }
        let Some(mut generator) = Box::pin(self.start_generator(&mut standby, &end)).await? else {
            return Ok(());
        };
        let recover = self.retry(async || Ok(uploader.recover_segments().await?));
        let mut upkeep_tasks = JoinSet::new();
        if end.run_until_cancelled(recover).await.is_some() {
            upkeep_tasks.spawn(uploader.run_uploads());
            self.start_upkeep(config, &mut upkeep_tasks);
            end.run_until_cancelled(Box::pin(run_scheduler(self, &mut generator, config))).await;
        }
        if self.store.get_abandonment_reason().is_some() {
            upkeep_tasks.shutdown().await;
            generator.delete_followers().await;
            return Ok(());
        }
        if replaced.is_cancelled() {
            upkeep_tasks.shutdown().await;
            generator.abandon().await?;
            let uploader = ChangeLogUploader::attach(&mut self.store.clone(), &self.admin.log, 0);
            // The next term repeats it.
            _ = stop.run_until_cancelled(uploader.discard_stale_segments()).await;
            return Ok(());
        }
        let result = generator.stop().await;
        _ = tokio::time::timeout(FINAL_UPLOAD_TIMEOUT, self.store.flush_change_log()).await;
        Ok(result?)
    }

    /// Returns a builder whose followers stop once the controller names another node.
    pub(super) async fn create_builder(&self) -> anyhow::Result<SnapshotBuilder> {
        let mut builder = create_builder(self.admin, &self.store).await?;
        let (read_fingerprint, heartbeats) = (builder.fingerprint_reader, self.heartbeats.clone());
        let epoch = self.store.epoch();
        builder.fingerprint_reader = Arc::new(move || {
            let (fingerprint, heartbeats) = (read_fingerprint(), heartbeats.clone());
            Box::pin(async move {
                let (fingerprint, is_replaced) =
                    tokio::join!(fingerprint, heartbeats.is_replaced(epoch));
                fingerprint.filter(|_| !is_replaced)
            })
        });
        Ok(builder)
    }

    fn start_upkeep(&self, config: &DatabaseConfig, tasks: &mut JoinSet<()>) {
        let (store, problems) = (self.store.clone(), self.heartbeats.problems.clone());
        let (controller, uploader) =
            (self.admin.controller.clone(), SnapshotUploader::new(&self.admin.log));
        tasks.spawn(upload_missing_generations(
            controller,
            store.clone(),
            uploader,
            problems.clone(),
        ));
        tasks.spawn(release_former_sources(config.clone(), store.clone(), problems.clone()));
        tasks.spawn(async move {
            loop {
                let problem = store.get_upload_problem(UPLOAD_PROBLEM_DELAY).map(|cause| {
                    format!("the change log is not durable, so production retains its WAL: {cause}")
                });
                problems.set_problem(ProblemKind::ChangeLogUpload, problem);
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        });
    }

    async fn retry(&self, mut attempt: impl AsyncFnMut() -> anyhow::Result<()>) {
        while let Err(error) = attempt().await {
            self.wait_to_start(&error).await;
        }
    }

    async fn wait_to_start(&self, error: &anyhow::Error) {
        let problem = format!("waiting to start: {error:#}");
        self.heartbeats.problems.set_problem(ProblemKind::Scheduling, Some(problem));
        tokio::time::sleep(4 * POLL_INTERVAL).await;
    }

    /// Waits for the controller and production, or until `stop` is cancelled. Only a refusal is an error.
    async fn start_generator(
        &self,
        standby: &mut Standby,
        stop: &CancellationToken,
    ) -> anyhow::Result<Option<Generator>> {
        let read_cluster = async || {
            let builder = self.create_builder().await?;
            let generation =
                find_newest_generation(self.admin, builder.masker.fingerprint()).await?;
            anyhow::Ok((builder, generation))
        };
        while let Some(result) = stop.run_until_cancelled(read_cluster()).await {
            let error = match result {
                Ok((builder, generation)) => {
                    match Generator::take_over(builder, standby, generation.as_ref(), stop).await {
                        Ok(generator) => {
                            self.heartbeats.set_blocked(false);
                            return Ok(Some(generator));
                        }
                        Err(SnapshotError::Cancelled) => break,
                        Err(_) if self.store.get_abandonment_reason().is_some() => break,
                        Err(error @ SnapshotError::Refused(_)) => return Err(error.into()),
                        Err(error) => error.into(),
                    }
                }
                Err(error) => error,
            };
            // Another host may have the key, or a route to production.
            let cause = error.downcast_ref::<SnapshotError>();
            self.heartbeats
                .set_blocked(cause.is_none_or(|it| matches!(it, SnapshotError::Connect { .. })));
            stop.run_until_cancelled(self.wait_to_start(&error)).await;
        }
        Ok(None)
    }
}

/// Returns once no server that `source_url` named earlier has the replication slot.
async fn release_former_sources(config: DatabaseConfig, store: SnapshotStore, problems: Problems) {
    while let Err(error) = drop_former_slots(&config, &store).await {
        problems.set_problem(ProblemKind::FormerSlot, Some(error.to_string()));
        tokio::time::sleep(MAX_RETRY_INTERVAL).await;
    }
    problems.set_problem(ProblemKind::FormerSlot, None);
}

async fn start_server(admin: &Admin, store: &SnapshotStore) -> anyhow::Result<Option<Server>> {
    let config = &get_database_config(admin)?.snapshot;
    let address = config.listen.map(|address| address.to_string()).or(config.address.clone());
    let Some(address) = address else { return Ok(None) };
    let transport =
        Transport::new(Role::Admin, admin.config.cluster.credentials_directory.as_deref())?;
    Ok(Some(transport.bind(&address).await?.serve(store.create_router())))
}
