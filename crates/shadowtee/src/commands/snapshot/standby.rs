//! What a snapshot node does while another one is active.

use std::time::{Duration, Instant};

use shadowtee_capture::Fingerprint;
use shadowtee_cluster::{Generation, HEARTBEAT_TIMEOUT};
use shadowtee_database::SnapshotStore;
use shadowtee_snapshot::Standby;

use super::create::create_builder;
use super::heartbeat::{Heartbeats, ProblemKind};
use crate::commands::options::Admin;

const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Returns the newest generation with `fingerprint`.
pub async fn find_newest_generation(
    admin: &Admin,
    fingerprint: Fingerprint,
) -> anyhow::Result<Option<Generation>> {
    let generations = admin.controller.list_generations().await?;
    Ok(generations.into_iter().rfind(|generation| generation.fingerprint == fingerprint))
}

/// Keeps `standby` current until this node is assigned an epoch, and returns that.
pub async fn wait_for_assignment(
    admin: &Admin,
    store: &SnapshotStore,
    heartbeats: &Heartbeats,
    standby: &mut Standby,
) -> u64 {
    let mut replica_count = 0;
    loop {
        if let Ok(epoch) = tokio::time::timeout(POLL_INTERVAL, heartbeats.wait_for_epoch()).await {
            heartbeats.problems.set_problem(ProblemKind::Scheduling, None);
            return epoch;
        }
        // A replica would replace a stopped follower, which is still needed if the active node is dead.
        if heartbeats.is_standby() {
            let result = Box::pin(follow_active_node(admin, store, standby)).await;
            let problem =
                result.err().map(|error| format!("cannot follow the active node: {error:#}"));
            heartbeats.problems.set_problem(ProblemKind::Scheduling, problem);
        }
        if std::mem::replace(&mut replica_count, standby.count_replicas()) < replica_count {
            tracing::info!("standing by with a copy of {replica_count} of production's servers");
        }
    }
}

async fn follow_active_node(
    admin: &Admin,
    store: &SnapshotStore,
    standby: &mut Standby,
) -> anyhow::Result<()> {
    if store.is_cut_requested() {
        let error =
            "this host's snapshot node is a standby: run the command on the active node's host";
        store.answer_cut_request(Some(error.into()))?;
    }
    // The new key may not be on this host yet.
    if let Some(settings) = admin.controller.get_settings().await? {
        standby.discard_if_replaced(store, settings.policy.fingerprint).await?;
    }
    let builder = create_builder(admin, store).await?;
    let generation = find_newest_generation(admin, builder.masker.fingerprint()).await?;
    let deadline = Instant::now() + HEARTBEAT_TIMEOUT;
    while !standby.apply_changes(&builder, generation.as_ref()).await? && Instant::now() < deadline
    {
    }
    standby.find_problem().map_or(Ok(()), |problem| anyhow::bail!("{problem}"))
}
