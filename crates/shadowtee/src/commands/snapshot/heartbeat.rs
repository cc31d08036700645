//! Tells the controller that the snapshot node runs, and what keeps it from working.

use std::time::Duration;

use shadowtee_cluster::{ControllerClient, HEARTBEAT_INTERVAL, SnapshotHeartbeat, SnapshotState};
use tokio::sync::watch;

const EXIT_REPORT_TIMEOUT: Duration = Duration::from_secs(2);

/// The node's current problem, which `shadowtee status` shows.
pub type ProblemSender = watch::Sender<Option<String>>;

/// Runs `serve` with heartbeats, and reports its result.
pub async fn run_with_heartbeats(
    controller: &ControllerClient,
    serve: impl AsyncFnOnce(&ProblemSender) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let (incarnation, (problem_sender, problem)) = (rand::random(), watch::channel(None));
    let client = controller.clone();
    // Its own task, because `serve` may block.
    let task = tokio::spawn(async move {
        loop {
            let state = SnapshotState::Running { problem: problem.borrow().clone() };
            _ = client.send_snapshot_heartbeat(SnapshotHeartbeat { incarnation, state }).await;
            tokio::time::sleep(HEARTBEAT_INTERVAL).await;
        }
    });
    let result = serve(&problem_sender).await;
    task.abort();
    let state = match &result {
        Ok(()) => SnapshotState::Stopped,
        Err(error) => SnapshotState::Failed { error: format!("{error:#}") },
    };
    let report = controller.send_snapshot_heartbeat(SnapshotHeartbeat { incarnation, state });
    _ = tokio::time::timeout(EXIT_REPORT_TIMEOUT, report).await;
    result
}
