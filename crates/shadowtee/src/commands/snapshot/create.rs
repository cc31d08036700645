//! `shadowtee snapshot create`

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use bytesize::ByteSize;
use serde_json::json;
use shadowtee_capture::Fingerprint;
use shadowtee_cluster::{ControllerClient, ControllerError, Generation};
use shadowtee_config::DatabaseConfig;
use shadowtee_database::{Snapshot, SnapshotStore, SnapshotUploader, run_blocking};
use shadowtee_log::LogClient;
use shadowtee_logging::print_status;
use shadowtee_masking::{Key, Masker, Policy};
use shadowtee_sandbox::SandboxSpec;
use shadowtee_snapshot::{Progress, SnapshotBuilder};

use super::check_followers;
use crate::commands::options::Admin;
use crate::commands::output::print_json;
use crate::commands::ownership::check_user;
use crate::commands::shutdown::listen_for_shutdown;

const REPLACEMENT_MESSAGE: &str = "the key or policy has changed, so there is no new generation";
const REGISTRATION_RETRY_INTERVAL: Duration = Duration::from_secs(2);
const POLICY_POLL_INTERVAL: Duration = Duration::from_millis(500);
const CONTROLLER_TIMEOUT: Duration = Duration::from_millis(500);
/// A snapshot that takes less than this shows no progress.
const PROGRESS_DELAY: Duration = Duration::from_secs(3);
const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);

pub async fn create_generation(admin: &Admin, json: bool) -> anyhow::Result<()> {
    let shutdown = listen_for_shutdown()?;
    let started_at = Instant::now();
    let store = SnapshotStore::new(&admin.config);
    // Only the node's follower gives a generation with a change log.
    if store.has_served()
        && store.is_served()
        && check_followers(&admin.config).await?.can_follow_any
    {
        store.request_cut()?;
        tokio::select! {
            result = wait_for_cut(&store) => result?,
            () = shutdown => bail!("interrupted; the snapshot node still cuts the generation"),
            () = async { while store.is_served() { tokio::time::sleep(PROGRESS_INTERVAL).await } } => {
                bail!("the snapshot node has ended; it cuts the generation when it starts again")
            }
        }
        let generations = admin.controller.list_generations().await?;
        let generation = generations.last().context("the new generation has been removed")?;
        let seconds = started_at.elapsed().as_secs_f64();
        if json {
            return print_json(&json!({ "generation": generation, "seconds": seconds }));
        }
        let Generation { id, timestamp, size_bytes, .. } = generation;
        let size = ByteSize(*size_bytes);
        print_status!(
            "Generation {id} at {timestamp}, from the follower: {size} on disk, {seconds:.1} s."
        );
        return Ok(());
    }
    check_user(&admin.config.cluster.data_directory)?;
    let builder = create_builder(admin, &store).await?;
    let create = async {
        let snapshot = tokio::select! {
            snapshot = Box::pin(builder.create_snapshot()) => snapshot?,
            _ = wait_for_replacement(admin, builder.masker.fingerprint()) => {
                bail!("{REPLACEMENT_MESSAGE}. Run the command again")
            }
        };
        register_snapshot(admin, &store, &snapshot).await
    };
    let generation = tokio::select! {
        generation = Box::pin(create) => generation?,
        () = show_progress(&builder.progress) => unreachable!("the progress bar never ends"),
        () = shutdown => bail!("interrupted, so there is no new generation"),
    };
    let (report, seconds) = (builder.progress.get_report(), started_at.elapsed().as_secs_f64());
    if json {
        return print_json(&json!({
            "generation": generation,
            "table_count": report.table_count,
            "row_count": report.row_count,
            "copied_bytes": report.byte_count,
            "seconds": seconds,
        }));
    }
    print_status!(
        "Generation {} at {}: {} rows in {} tables, {} on disk, {seconds:.1} s.",
        generation.id,
        generation.timestamp,
        report.row_count,
        report.table_count,
        ByteSize(generation.size_bytes),
    );
    Ok(())
}

/// Waits until the snapshot node has answered the request for a generation.
pub async fn wait_for_cut(store: &SnapshotStore) -> anyhow::Result<()> {
    while store.is_cut_requested() {
        tokio::time::sleep(PROGRESS_INTERVAL).await;
    }
    store.read_cut_error()?.map_or(Ok(()), |error| bail!("cannot create a snapshot: {error}"))
}

pub fn get_database_config(admin: &Admin) -> anyhow::Result<&DatabaseConfig> {
    admin.config.database.as_ref().context("the configuration has no [database] section")
}

/// Returns a builder that masks with the cluster's active policy.
pub async fn create_builder(
    admin: &Admin,
    store: &SnapshotStore,
) -> anyhow::Result<SnapshotBuilder> {
    let config = get_database_config(admin)?.clone();
    let key_file = &admin.config.masking.key_file;
    let key = Key::load(key_file)?;
    let settings = admin.controller.get_settings().await?;
    let policy = settings.context("no policy is active yet: run `shadowtee apply`")?.policy;
    let masker = Masker::new(&key, &Policy::parse_stored(&policy.text)?);
    ensure!(
        masker.fingerprint() == policy.fingerprint,
        "masking.key_file = {key_file:?} gives the fingerprint {}, but the cluster's is {}. Use the \
         cluster's key and the same release of shadowtee",
        masker.fingerprint(),
        policy.fingerprint,
    );
    check_log_fingerprint(&admin.log, policy.fingerprint).await?;
    let (log, shard_client) = (admin.log.clone(), admin.log.clone());
    let controller = admin.controller.clone();
    Ok(SnapshotBuilder {
        config,
        masker,
        store: store.clone(),
        clock: Arc::new(move || {
            let log = log.clone();
            Box::pin(async move { log.get_cluster_time().await.map_err(|error| error.to_string()) })
        }),
        fingerprint_reader: Arc::new(move || {
            Box::pin(read_active_fingerprint(controller.clone(), shard_client.clone()))
        }),
        helper_program: SandboxSpec::default().helper_program,
        progress: Progress::default(),
    })
}

/// Asks the shards if the controller does not answer, since capture and replay continue without it.
async fn read_active_fingerprint(
    controller: ControllerClient,
    log: LogClient,
) -> Option<Fingerprint> {
    if let Ok(Ok(settings)) =
        tokio::time::timeout(CONTROLLER_TIMEOUT, controller.get_settings()).await
    {
        return Some(settings?.policy.fingerprint);
    }
    read_log_fingerprint(&log).await.ok()?
}

/// Asks the first shard that answers.
async fn read_log_fingerprint(log: &LogClient) -> anyhow::Result<Option<Fingerprint>> {
    let table = log.get_slot_table();
    let calls = table.shards().map(|shard| Box::pin(log.get_shard_status(shard)));
    let (shard, _) = futures::future::select_ok(calls).await?;
    Ok(shard.active_fingerprint.map(|it| it.fingerprint))
}

/// Fails unless the log accepts the controller's `fingerprint`. A restored controller can have a withdrawn policy.
pub async fn check_log_fingerprint(
    log: &LogClient,
    fingerprint: Fingerprint,
) -> anyhow::Result<()> {
    ensure!(
        read_log_fingerprint(log).await?.is_none_or(|it| it == fingerprint),
        "the log has another fingerprint than the controller's {fingerprint}; use `shadowtee apply`"
    );
    Ok(())
}

/// Waits until the active fingerprint is not `fingerprint`, and returns it.
pub async fn wait_for_replacement(admin: &Admin, fingerprint: Fingerprint) -> Fingerprint {
    loop {
        tokio::time::sleep(POLICY_POLL_INTERVAL).await;
        if let Ok(Some(settings)) = admin.controller.get_settings().await
            && settings.policy.fingerprint != fingerprint
        {
            return settings.policy.fingerprint;
        }
    }
}

/// Stores `snapshot` in the log, and then registers it. It waits for the log and the controller, since
/// the snapshot may have taken hours. One that either of them refuses is deleted.
pub async fn register_snapshot(
    admin: &Admin,
    store: &SnapshotStore,
    snapshot: &Snapshot,
) -> anyhow::Result<Generation> {
    let generation = snapshot.to_generation(get_database_config(admin)?.snapshot.address.clone());
    let uploader = SnapshotUploader::new(&admin.log);
    super::unlisted::mark_pending(&generation);
    let upload = async {
        // A reader that finds the snapshot in the log stops waiting for earlier segments.
        while let Err(error) = store.flush_change_log().await {
            wait_for_retry(snapshot, &error).await;
        }
        anyhow::Ok(uploader.upload_snapshot(snapshot).await?)
    };
    let register = async {
        tokio::select! {
            result = upload => result?,
            _ = wait_for_replacement(admin, generation.fingerprint) => bail!(REPLACEMENT_MESSAGE),
        }
        let add_generation = async || {
            let id = super::unlisted::find_last_id(admin, store, generation.timestamp).await?;
            admin.controller.add_generation(Generation { id, ..generation.clone() }).await
        };
        loop {
            match add_generation().await {
                Err(error @ ControllerError::Unavailable(_)) => {
                    wait_for_retry(snapshot, &error).await;
                }
                result => return Ok(result?),
            }
        }
    };
    let error = match Box::pin(register).await {
        Ok(id) => {
            let generation = Generation { id, ..generation };
            super::unlisted::mark_registered(&generation);
            return Ok(generation);
        }
        Err(error) => error,
    };
    if let Err(error) = uploader.remove_snapshot(&generation).await {
        tracing::warn!("cannot delete {} yet: {error}", snapshot.name());
    }
    let store = store.clone();
    run_blocking(move || store.remove_snapshot(&generation)).await?;
    Err(error)
}

async fn wait_for_retry(snapshot: &Snapshot, error: &impl std::fmt::Display) {
    tracing::warn!("waiting to register {}: {error}", snapshot.name());
    tokio::time::sleep(REGISTRATION_RETRY_INTERVAL).await;
}

/// Shows `progress` until the future is dropped.
async fn show_progress(progress: &Progress) {
    tokio::time::sleep(PROGRESS_DELAY).await;
    let mut display = crate::commands::progress::Progress::new();
    loop {
        let report = progress.get_report();
        let (done_bytes, total_bytes) = (report.finished_table_bytes, report.total_table_bytes);
        let (phase, row_count) = (report.phase, report.row_count);
        let sizes = format!("{} of {}", ByteSize(done_bytes), ByteSize(total_bytes));
        let message = format!("Snapshot: {phase}, {sizes}, {row_count} rows");
        display.update(done_bytes, total_bytes, &message, &[]);
        tokio::time::sleep(PROGRESS_INTERVAL).await;
    }
}
