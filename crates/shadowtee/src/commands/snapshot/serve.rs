//! `shadowtee snapshot serve`

use std::time::{Duration, Instant};

use anyhow::Context;
use shadowtee_cluster::{ClusterStatus, ControllerClient, Generation};
use shadowtee_database::{SnapshotStore, run_blocking};
use shadowtee_rpc::{Role, Server, Transport};
use shadowtee_snapshot::{
    Generator, LossDetector, ScheduleInput, SnapshotError, find_cut_reason,
    list_expired_generations,
};
use tokio_util::sync::CancellationToken;

use super::create::{create_builder, get_database_config, register_snapshot, wait_for_replacement};
use super::heartbeat::ProblemSender;
use super::remove_generation;
use crate::commands::options::Admin;
use crate::commands::shutdown::listen_for_shutdown;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const DELETION_INTERVAL: Duration = Duration::from_secs(5);
/// After a failed cut, production gets this much rest, or `min_interval` if that is shorter.
const MAX_RETRY_INTERVAL: Duration = Duration::from_mins(1);

pub async fn serve_snapshots(admin: &Admin, problem_sender: &ProblemSender) -> anyhow::Result<()> {
    let shutdown = listen_for_shutdown()?;
    let store = SnapshotStore::new(&admin.config);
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
    tokio::spawn(delete_removed_generations(admin.controller.clone(), store.clone()));
    let Some(mut generator) = Box::pin(start_generator(admin, problem_sender, &stop)).await? else {
        return Ok(());
    };
    let run = async {
        let generator = &mut generator;
        let mut scheduler = Scheduler {
            admin,
            store: &store,
            lacks_change_log: generator.has_diverged(),
            generator,
            failed_at: None,
            loss_detector: LossDetector::new(store.clone(), config.clone()),
        };
        problem_sender.send_replace(None);
        loop {
            let problem = scheduler.run_step().await.err().map(|error| format!("{error:#}"));
            // A failed cut stays the problem while its retry waits.
            if problem.is_none() && scheduler.failed_at.is_some() {
                continue;
            }
            if problem_sender.send_replace(problem.clone()) != problem
                && let Some(problem) = problem
            {
                tracing::warn!("{problem}");
            }
        }
    };
    let _: Option<()> = stop.run_until_cancelled(Box::pin(run)).await;
    Ok(generator.stop().await?)
}

async fn start_server(admin: &Admin, store: &SnapshotStore) -> anyhow::Result<Option<Server>> {
    let config = &get_database_config(admin)?.snapshot;
    let address = config.listen.map(|address| address.to_string()).or(config.address.clone());
    let Some(address) = address else { return Ok(None) };
    let transport =
        Transport::new(Role::Admin, admin.config.cluster.credentials_directory.as_deref())?;
    Ok(Some(transport.bind(&address).await?.serve(store.create_router())))
}

/// Waits for the controller and production, or until `stop` is cancelled. Only a refusal is an error.
async fn start_generator(
    admin: &Admin,
    problem_sender: &ProblemSender,
    stop: &CancellationToken,
) -> anyhow::Result<Option<Generator>> {
    while let Some(result) = stop.run_until_cancelled(create_builder(admin)).await {
        let error = match result {
            Ok(builder) => match Generator::start_unless_cancelled(builder, stop).await {
                Ok(generator) => return Ok(Some(generator)),
                Err(SnapshotError::Cancelled) => break,
                Err(error @ SnapshotError::Refused(_)) => return Err(error.into()),
                Err(error) => error.into(),
            },
            Err(error) => error,
        };
        tracing::warn!("waiting to start: {error:#}");
        problem_sender.send_replace(Some(format!("waiting to start: {error:#}")));
        stop.run_until_cancelled(tokio::time::sleep(4 * POLL_INTERVAL)).await;
    }
    Ok(None)
}

struct Scheduler<'a> {
    admin: &'a Admin,
    store: &'a SnapshotStore,
    generator: &'a mut Generator,
    /// The node has started without a change log to continue, and has not cut a generation yet.
    lacks_change_log: bool,
    failed_at: Option<Instant>,
    loss_detector: LossDetector,
}

impl Scheduler<'_> {
    async fn run_step(&mut self) -> anyhow::Result<()> {
        let admin = self.admin;
        let read_cluster = async {
            tokio::time::sleep(POLL_INTERVAL).await;
            let (status, generations) = tokio::try_join!(
                admin.controller.get_status(),
                admin.controller.list_generations()
            )?;
            remove_expired_generations(admin, &status, &generations).await;
            anyhow::Ok((status, generations))
        };
        let (status, generations) = self.generator.follow_during(read_cluster).await?;
        if let Some(fingerprint) = status.fingerprint {
            self.generator.discard_if_replaced(fingerprint).await;
        }
        let config = &get_database_config(admin)?.snapshot;
        let retry_interval = config.get_min_interval().min(MAX_RETRY_INTERVAL);
        let is_requested = self.store.is_cut_requested();
        let is_resting =
            self.failed_at.is_some_and(|failed_at| failed_at.elapsed() < retry_interval);
        if !is_requested && (!status.is_capture_enabled || is_resting) {
            return Ok(());
        }
        let workers = status.workers.iter().filter(|worker| worker.is_alive);
        let fingerprint = status.fingerprint.context("no policy is active")?;
        let newest = generations.iter().rfind(|generation| generation.fingerprint == fingerprint);
        let input = ScheduleInput {
            now: status
                .shards
                .iter()
                .flatten()
                .map(|shard| shard.now)
                .max()
                .context("no shard has a leader")?,
            fingerprint,
            generations: &generations,
            partitions: workers.flat_map(|worker| &worker.heartbeat.partitions).collect(),
            has_diverged: self.generator.has_diverged()
                || newest.is_some_and(|newest| self.generator.is_superseded_by(newest.timestamp)),
            is_requested: is_requested || self.lacks_change_log,
            lost_generation: newest
                .filter(|newest| self.loss_detector.is_lost(newest))
                .map(|newest| newest.id),
        };
        self.failed_at = None;
        let Some(reason) = find_cut_reason(config, &input) else { return Ok(()) };
        tracing::info!("cutting a generation, because {reason}");
        let result = self.cut_generation().await;
        self.failed_at = result.is_err().then(Instant::now);
        self.lacks_change_log &= result.is_err();
        if is_requested {
            self.store
                .answer_cut_request(result.as_ref().err().map(|error| format!("{error:#}")))?;
        }
        result.context("cannot cut a generation")
    }

    async fn cut_generation(&mut self) -> anyhow::Result<()> {
        let snapshot = loop {
            let builder = create_builder(self.admin).await?;
            let replacement = wait_for_replacement(self.admin, builder.masker.fingerprint());
            self.generator.replace_builder(builder).await;
            tokio::select! {
                result = Box::pin(self.generator.create_snapshot()) => break result?,
                fingerprint = replacement => self.generator.discard_if_replaced(fingerprint).await,
            }
            tracing::info!("starting the generation again, because the key or policy has changed");
        };
        let generation =
            self.generator.follow_during(register_snapshot(self.admin, &snapshot)).await?;
        tracing::info!("generation {} is {}", generation.id, snapshot.name());
        Ok(())
    }
}

/// Deletes the files of the generations that were removed from any host. Never returns.
async fn delete_removed_generations(controller: ControllerClient, store: SnapshotStore) {
    let mut last_deleted = None;
    loop {
        let delete = async {
            let removed = controller.list_removed_generations().await?;
            let (store, last_removed) = (store.clone(), removed.last().cloned());
            if last_removed != last_deleted {
                let remaining = controller.list_generations().await?;
                run_blocking(move || store.remove_generations(&removed, &remaining)).await?;
                last_deleted = last_removed;
            }
            anyhow::Ok(())
        };
        if let Err(error) = delete.await {
            tracing::warn!("cannot delete the removed generations yet: {error:#}");
        }
        tokio::time::sleep(DELETION_INTERVAL).await;
    }
}

async fn remove_expired_generations(
    admin: &Admin,
    status: &ClusterStatus,
    generations: &[Generation],
) {
    let purge_times =
        status.shards.iter().map(|shard| shard.as_ref().map(|shard| shard.purged_through));
    let Some(purged_through) = purge_times.min().flatten() else { return };
    for generation in
        list_expired_generations(generations, purged_through, admin.config.replay.max_age)
    {
        match remove_generation(admin, generation).await {
            Ok(()) => {
                tracing::info!("removed generation {}, whose captures have expired", generation.id)
            }
            Err(error) => tracing::debug!("keeping generation {}: {error:#}", generation.id),
        }
    }
    // A snapshot that a restored controller lacks expires by the same rule.
    let max_age = admin.config.replay.max_age;
    if let Some(successor) = generations.iter().rfind(|it| it.timestamp + max_age <= purged_through)
    {
        let store = SnapshotStore::new(&admin.config);
        let (generations, successor) = (generations.to_vec(), successor.clone());
        let remove = move || store.remove_unlisted_snapshots(&generations, &successor);
        if let Err(error) = run_blocking(remove).await {
            tracing::debug!("cannot delete the unlisted snapshots yet: {error:#}");
        }
    }
}
