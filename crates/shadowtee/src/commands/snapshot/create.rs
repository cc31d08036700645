//! `shadowtee snapshot create`

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use bytesize::ByteSize;
use indicatif::{ProgressBar, ProgressStyle};
use serde_json::json;
use shadowtee_cluster::{ControllerError, Generation};
use shadowtee_config::DatabaseConfig;
use shadowtee_database::{Snapshot, SnapshotStore, run_blocking};
use shadowtee_logging::print_status;
use shadowtee_masking::{Key, Masker, Policy};
use shadowtee_sandbox::SandboxSpec;
use shadowtee_snapshot::{Progress, SnapshotBuilder};

use crate::commands::options::Admin;
use crate::commands::output::print_json;
use crate::commands::shutdown::listen_for_shutdown;

const REGISTRATION_RETRY_INTERVAL: Duration = Duration::from_secs(2);
const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);

pub async fn create_generation(admin: &Admin, json: bool) -> anyhow::Result<()> {
    let shutdown = listen_for_shutdown()?;
    let started_at = Instant::now();
    let builder = create_builder(admin).await?;
    let create = async { register_snapshot(admin, &builder.create_snapshot().await?).await };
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

pub fn get_database_config(admin: &Admin) -> anyhow::Result<&DatabaseConfig> {
    admin.config.database.as_ref().context("the configuration has no [database] section")
}

/// Returns a builder that masks with the cluster's active policy.
pub async fn create_builder(admin: &Admin) -> anyhow::Result<SnapshotBuilder> {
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
    let log = admin.log.clone();
    Ok(SnapshotBuilder {
        config,
        masker,
        store: SnapshotStore::new(&admin.config),
        clock: Arc::new(move || {
            let log = log.clone();
            Box::pin(async move { log.get_cluster_time().await.map_err(|error| error.to_string()) })
        }),
        helper_program: SandboxSpec::default().helper_program,
        progress: Progress::default(),
    })
}

/// Waits for the controller, since the snapshot may have taken hours. A refused one is deleted.
pub async fn register_snapshot(admin: &Admin, snapshot: &Snapshot) -> anyhow::Result<Generation> {
    let generation = snapshot.to_generation(get_database_config(admin)?.snapshot.address.clone());
    loop {
        match admin.controller.add_generation(generation.clone()).await {
            Ok(id) => return Ok(Generation { id, ..generation }),
            Err(error @ ControllerError::Refused(_)) => {
                let store = SnapshotStore::new(&admin.config);
                run_blocking(move || store.remove_snapshot(&generation)).await?;
                return Err(error.into());
            }
            Err(error) => tracing::warn!("waiting to register {}: {error}", snapshot.name()),
        }
        tokio::time::sleep(REGISTRATION_RETRY_INTERVAL).await;
    }
}

/// Draws a bar on a terminal until the future is dropped.
async fn show_progress(progress: &Progress) {
    let template = "{elapsed_precise} {bar:30} {bytes}/{total_bytes} {msg}";
    let style = ProgressStyle::with_template(template).expect("the template is valid");
    let bar = ProgressBar::new(0).with_style(style);
    loop {
        let report = progress.get_report();
        bar.set_length(report.total_table_bytes);
        bar.set_position(report.finished_table_bytes);
        bar.set_message(format!("{} ({} rows)", report.phase, report.row_count));
        tokio::time::sleep(PROGRESS_INTERVAL).await;
    }
}
