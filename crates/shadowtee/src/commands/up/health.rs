//! Follows the cluster's list of problems for `shadowtee up`.

use std::time::Duration;

use shadowtee_capture::RunId;
use shadowtee_cluster::{ClusterStatus, ControllerClient, PartitionPhase, Run};
use shadowtee_logging::print_diagnostic;
use tokio::time::{Instant, sleep};

use super::POLL_INTERVAL;

const WATCH_INTERVAL: Duration = Duration::from_secs(1);
/// A node that `up` has just started may take this long to send its first heartbeat.
const MIN_PROBLEM_DURATION: Duration = Duration::from_secs(2);

/// Waits until every partition of the run `id` replays, or until a problem persists. Returns the
/// cluster's problems.
pub async fn wait_for_replay(controller: &ControllerClient, id: RunId) -> Vec<String> {
    let mut healthy_at = Instant::now();
    loop {
        let problems = match tokio::try_join!(controller.get_run(Some(id)), controller.get_status())
        {
            Ok((run, status)) if status.problems.is_empty() && is_replaying(&run, &status) => {
                return Vec::new();
            }
            Ok((_, status)) => status.problems,
            Err(error) => vec![error.to_string()],
        };
        if problems.is_empty() {
            healthy_at = Instant::now();
        } else if healthy_at.elapsed() >= MIN_PROBLEM_DURATION {
            return problems;
        }
        sleep(POLL_INTERVAL).await;
    }
}

fn is_replaying(run: &Run, status: &ClusterStatus) -> bool {
    let held = || status.workers.iter().flat_map(|worker| &worker.heartbeat.partitions);
    !run.is_running()
        || run.iter_due_partitions().all(|partition| {
            held().any(|held| {
                (held.assignment.run, held.assignment.slots) == (run.id, partition.slots)
                    && held.phase == PartitionPhase::Replaying
            })
        })
}

/// Prints each problem that is not among `known_problems`, and when the last one has ended.
pub async fn print_problem_changes(
    controller: &ControllerClient,
    mut known_problems: Vec<String>,
) -> anyhow::Result<()> {
    // A count or a duration that changes does not make a problem new.
    let remove_digits = |problem: &String| problem.replace(|it: char| it.is_ascii_digit(), "");
    loop {
        sleep(WATCH_INTERVAL).await;
        let problems = match controller.get_status().await {
            Ok(status) => status.problems,
            Err(error) => vec![error.to_string()],
        };
        let known_keys: Vec<_> = known_problems.iter().map(remove_digits).collect();
        for problem in problems.iter().filter(|it| !known_keys.contains(&remove_digits(it))) {
            print_diagnostic!("Problem: {problem}");
        }
        if problems.is_empty() && !known_problems.is_empty() {
            print_diagnostic!("No problem remains.");
        }
        known_problems = problems;
    }
}
