//! Keeps the snapshot node's files and the log's copies equal to the controller's catalog.

use std::time::Duration;

use shadowtee_cluster::{ClusterStatus, ControllerClient, Generation};
use shadowtee_database::{SnapshotStore, SnapshotUploader, run_blocking};
use shadowtee_snapshot::list_expired_generations;

use super::heartbeat::{ProblemKind, Problems};
use crate::commands::options::Admin;

const UPKEEP_INTERVAL: Duration = Duration::from_secs(5);

/// Removes `generation` from the catalog, from this machine and from the log. If the log is
/// unavailable, the snapshot node deletes its copies later.
pub async fn remove_generation(admin: &Admin, generation: &Generation) -> anyhow::Result<()> {
    admin.controller.remove_generation(generation.id).await?;
    let (store, generation) = (SnapshotStore::new(&admin.config), generation.clone());
    let own_store = store.clone();
    run_blocking(move || own_store.remove_snapshot(&generation)).await?;
    let mut uploader = SnapshotUploader::new(&admin.log);
    if let Err(error) = delete_removed_files(&admin.controller, &store, &mut uploader).await {
        tracing::warn!("`snapshot serve` will delete the remaining files: {error:#}");
    }
    Ok(())
}

async fn delete_removed_files(
    controller: &ControllerClient,
    store: &SnapshotStore,
    uploader: &mut SnapshotUploader,
) -> anyhow::Result<()> {
    let removed = controller.list_removed_generations().await?;
    let remaining = controller.list_generations().await?;
    let (store, lists) = (store.clone(), (removed.clone(), remaining.clone()));
    let result = run_blocking(move || store.remove_generations(&lists.0, &lists.1)).await;
    Ok(uploader.remove_generations(&removed, &remaining).await.and(result)?)
}

/// Deletes the files of the generations that were removed from any host. Never returns.
pub async fn delete_removed_generations(
    controller: ControllerClient,
    store: SnapshotStore,
    mut uploader: SnapshotUploader,
) {
    loop {
        if let Err(error) = delete_removed_files(&controller, &store, &mut uploader).await {
            tracing::warn!("cannot delete the removed generations yet: {error:#}");
        }
        tokio::time::sleep(UPKEEP_INTERVAL).await;
    }
}

/// Uploads the generations that only this machine has. Never returns.
pub async fn upload_missing_generations(
    controller: ControllerClient,
    store: SnapshotStore,
    mut uploader: SnapshotUploader,
    problems: Problems,
) {
    loop {
        // A worker that can fetch a snapshot must find its change log too.
        if let Ok(generations) = controller.list_generations().await
            && store.flush_change_log().await.is_ok()
        {
            let result = uploader.upload_missing_snapshots(&store, &generations).await;
            let problem = result.err().map(|error| format!("a generation has one copy: {error}"));
            problems.set_problem(ProblemKind::SnapshotUpload, problem);
        }
        tokio::time::sleep(UPKEEP_INTERVAL).await;
    }
}

pub async fn remove_expired_generations(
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
