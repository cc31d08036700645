//! The worker node: reports to the controller, and runs the partitions that it is assigned.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use shadowtee_cluster::{
    Assignment, ControllerClient, Generation, HEARTBEAT_INTERVAL, WorkerHeartbeat, WorkerId,
    WorkerPlan,
};
use shadowtee_config::Config;
use shadowtee_rpc::Transport;

use crate::error::format_error_chain;
use crate::generations::filter_generations;
use crate::partition::{PartitionPlan, PartitionThread};
use crate::{Host, ReplayError};

const LOG_EXPIRY_INTERVAL: Duration = Duration::from_secs(30);

/// Runs the worker called `name` until `shutdown` resolves, then removes its sandboxes and overlays.
///
/// The file at `config_path` is hidden from the sandboxes.
///
/// While the controller is unreachable, the worker continues with the partitions that it has.
pub async fn run_worker(
    config: &Config,
    config_path: &Path,
    transport: &Transport,
    name: &str,
    shutdown: impl Future<Output = ()>,
) -> Result<(), ReplayError> {
    let settings =
        config.workers.get(name).ok_or_else(|| ReplayError::UnknownWorker(name.into()))?;
    shadowtee_allocator::set_thresholds(&crate::allocator::THRESHOLDS);
    let directory = config.get_node_directory("worker", name);
    let mut worker = Worker {
        id: WorkerId { name: name.into(), incarnation: rand::random() },
        controller: ControllerClient::new(config, transport),
        host: Arc::new(Host::open(
            config,
            config_path,
            transport,
            directory,
            settings.buffer_bytes,
        )?),
        partitions: BTreeMap::new(),
        stopping_threads: Vec::new(),
        problems: Vec::new(),
    };
    tracing::info!("worker {name} started");
    tokio::select! {
        () = shutdown => {}
        () = worker.follow_controller() => {}
        () = shadowtee_allocator::run_trimming() => {}
    }
    worker.apply_plan(&WorkerPlan::default());
    for thread in worker.stopping_threads {
        _ = tokio::task::spawn_blocking(|| thread.join()).await;
    }
    Ok(())
}

struct Worker {
    id: WorkerId,
    controller: ControllerClient,
    host: Arc<Host>,
    partitions: BTreeMap<Assignment, PartitionThread>,
    stopping_threads: Vec<JoinHandle<()>>,
    problems: Vec<String>,
}

/// A partition occupies its own thread and two executors in turn, and has spare pairs.
fn measure_partition_capacity() -> u64 {
    const PROCESSOR_COUNT: u64 = 2;
    const MEMORY_BYTES: u64 = 4 << 30;
    let processor_count = std::thread::available_parallelism().map_or(1, usize::from) as u64;
    (processor_count / PROCESSOR_COUNT).min(crate::host::read_memory_size() / MEMORY_BYTES)
}

impl Worker {
    async fn follow_controller(&mut self) {
        let partition_capacity = measure_partition_capacity();
        let mut known_generations = None;
        let mut was_reachable = true;
        let mut log_expiry_time = Instant::now();
        loop {
            let heartbeat = WorkerHeartbeat {
                worker: self.id.clone(),
                partition_capacity,
                partitions: self.partitions.values().map(PartitionThread::get_status).collect(),
                problems: self.problems.clone(),
            };
            let result = self.controller.send_worker_heartbeat(heartbeat).await;
            match &result {
                Ok(plan) => {
                    self.apply_plan(plan);
                    self.remove_unused_images(plan);
                    if Instant::now() >= log_expiry_time {
                        log_expiry_time = Instant::now() + LOG_EXPIRY_INTERVAL;
                        self.remove_expired_logs(plan);
                    }
                    if known_generations.as_ref() != Some(&plan.generations) {
                        // A generation also leaves the catalog if the controllers lose their state.
                        let removed = self.controller.list_removed_generations().await;
                        known_generations = removed.is_ok().then(|| plan.generations.clone());
                        self.remove_expired_snapshots(
                            plan.generations.clone(),
                            removed.unwrap_or_default(),
                        );
                    }
                }
                Err(error) if was_reachable => {
                    tracing::warn!("heartbeat failed: {}", format_error_chain(error));
                }
                Err(_) => {}
            }
            was_reachable = result.is_ok();
            tokio::time::sleep(HEARTBEAT_INTERVAL).await;
        }
    }

    fn remove_unused_images(&self, plan: &WorkerPlan) {
        let is_assigned = |id| plan.runs.iter().any(|run| run.id == id);
        let images = self.host.images.take_unused(Instant::now(), is_assigned);
        if !images.is_empty() {
            tokio::task::spawn_blocking(move || drop(images));
        }
    }

    fn remove_expired_logs(&self, plan: &WorkerPlan) {
        let (host, runs) = (self.host.clone(), Vec::from_iter(plan.runs.iter().map(|run| run.id)));
        tokio::task::spawn_blocking(move || {
            if let Err(error) = host.remove_expired_logs(&runs) {
                tracing::warn!("cannot remove an expired service log: {error}");
            }
        });
    }

    /// Deletes, in the background, the fetched snapshots that are not among `generations`.
    fn remove_expired_snapshots(&self, generations: Vec<Generation>, removed: Vec<Generation>) {
        let store = self.host.snapshots.clone();
        tokio::task::spawn_blocking(move || {
            if let Err(error) = store.remove_unlisted_copies(&generations, &removed) {
                tracing::warn!("cannot remove an expired snapshot: {error}");
            }
        });
    }

    fn apply_plan(&mut self, plan: &WorkerPlan) {
        self.problems.clear();
        self.stopping_threads.retain(|thread| !thread.is_finished());
        let revoked =
            self.partitions.extract_if(.., |assignment, _| !plan.assignments.contains(assignment));
        self.stopping_threads.extend(revoked.map(|(_, partition)| partition.stop()));
        for &assignment in &plan.assignments {
            let Some(run) = plan.runs.iter().find(|run| run.id == assignment.run) else { continue };
            let generations = filter_generations(run, &plan.generations).unwrap_or_default();
            let partition_plan = PartitionPlan {
                end: run.get_partition_end(assignment.slots),
                generations,
                withdrawn_routes: run.withdrawn_routes.clone(),
            };
            if let Some(partition) = self.partitions.get(&assignment) {
                partition.update_plan(partition_plan);
                continue;
            }
            match PartitionThread::spawn(self.host.clone(), run.clone(), assignment, partition_plan)
            {
                Ok(partition) => _ = self.partitions.insert(assignment, partition),
                Err(error) => self.problems.push(format!(
                    "cannot start a thread for slots {} of run {}: {error}",
                    assignment.slots, assignment.run
                )),
            }
        }
    }
}
