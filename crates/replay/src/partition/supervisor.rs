//! The thread of one partition, which starts it again after a failure of its environment.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::thread::JoinHandle;

use shadowtee_cluster::{Assignment, PartitionPhase, PartitionStatus, Run};
use shadowtee_log::PartitionId;
use tokio::sync::watch;
use tokio::task::LocalSet;

use super::poison::PoisonDetector;
use super::purge_margin::PurgeMargin;
use super::{Partition, PartitionPlan};
use crate::context::RunContext;
use crate::error::format_error_chain;
use crate::profile::log_counters;
use crate::run_log::RunLog;
use crate::{Host, ReplayError};

/// After this many attempts without progress, the partition reports that it has failed.
const MAX_ATTEMPT_COUNT: u32 = 6;

pub(crate) struct PartitionThread {
    /// Dropping it stops the thread.
    plan: watch::Sender<PartitionPlan>,
    status: watch::Receiver<PartitionStatus>,
    thread: JoinHandle<()>,
}

impl PartitionThread {
    pub fn spawn(
        host: Arc<Host>,
        run: Run,
        assignment: Assignment,
        plan: PartitionPlan,
    ) -> std::io::Result<Self> {
        let (plan, plan_receiver) = watch::channel(plan);
        let (status_sender, status) = watch::channel(PartitionStatus {
            assignment,
            phase: PartitionPhase::Starting,
            generations: Vec::new(),
            overlay_backend: None,
            private_database_cause: None,
            is_over_quota: false,
            activity: Default::default(),
        });
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let supervisor = Supervisor { host, run, plan: plan_receiver, status: status_sender };
        let thread = std::thread::Builder::new()
            .name(format!("replay-{}", assignment.slots.start))
            .spawn(move || runtime.block_on(supervisor.supervise()))?;
        Ok(Self { plan, status, thread })
    }

    pub fn update_plan(&self, plan: PartitionPlan) {
        self.plan.send_replace(plan);
    }

    pub fn get_status(&self) -> PartitionStatus {
        let has_ended = self.thread.is_finished();
        let mut status = self.status.borrow().clone();
        if has_ended && matches!(status.phase, PartitionPhase::Starting | PartitionPhase::Replaying)
        {
            status.phase = PartitionPhase::Failed(ReplayError::Panicked.to_string());
        }
        status
    }

    /// Tells the thread to discard its sandboxes and overlays and to end.
    pub fn stop(self) -> JoinHandle<()> {
        self.thread
    }
}

struct Supervisor {
    host: Arc<Host>,
    run: Run,
    plan: watch::Receiver<PartitionPlan>,
    status: watch::Sender<PartitionStatus>,
}

impl Supervisor {
    async fn supervise(self) {
        let assignment = self.status.borrow().assignment;
        let Assignment { run, slots, epoch } = assignment;
        // The thread runs nothing else, so the span may stay entered across suspension points.
        let _span = tracing::info_span!("partition", %run, %slots, %epoch).entered();
        let _buffer_share = self.host.register_partition();
        let mut plan = self.plan.clone();
        let result = tokio::select! {
            result = self.replay_until_revoked(assignment) => Some(result),
            () = async { while plan.changed().await.is_ok() {} } => None,
        };
        log_counters();
        let Some(result) = result else { return tracing::info!("stopped") };
        let phase = match result {
            Ok(()) => {
                tracing::info!("finished");
                PartitionPhase::Finished
            }
            Err(error) => {
                let message = format_error_chain(&error);
                tracing::error!("failed: {message}");
                PartitionPhase::Failed(message)
            }
        };
        self.status.send_modify(|status| {
            status.phase = phase;
            status.generations.clear();
            status.is_over_quota = false;
        });
    }

    /// A fenced partition has moved, which is no failure. The controller revokes it, also if the move was
    /// interrupted.
    async fn replay_until_revoked(&self, assignment: Assignment) -> Result<(), ReplayError> {
        let result = self.replay_with_retries(assignment).await;
        if let Err(error @ ReplayError::Fenced { .. }) = &result {
            tracing::info!("{error}");
            self.status.send_modify(|status| status.phase = PartitionPhase::Starting);
            std::future::pending::<()>().await;
        }
        result
    }

    async fn replay_with_retries(&self, assignment: Assignment) -> Result<(), ReplayError> {
        let Assignment { run, slots, epoch } = assignment;
        let log =
            RunLog { client: self.host.log.clone(), call_window: self.run.spec.replay.call_window };
        let poison_detector = Rc::new(RefCell::new(PoisonDetector::default()));
        let (mut last_cursor, mut attempt_count) = (None, 0);
        let (id, mut purge_margin) = (PartitionId { run, slots }, PurgeMargin::default());
        let (mut lost_generations, mut overtaken_context) = (Vec::new(), None::<Rc<RunContext>>);
        loop {
            let state = log.fetch_partition(id).await?;
            if state.epoch > epoch {
                return Err(ReplayError::Fenced { own: epoch, current: state.epoch });
            }
            if state.is_finished() {
                return Ok(());
            }
            attempt_count = if last_cursor == Some(state.cursor) { attempt_count + 1 } else { 1 };
            last_cursor = Some(state.cursor);
            poison_detector.borrow_mut().begin_attempt(attempt_count);
            tracing::info!("replaying from {}", state.cursor);
            let name = format!("run-{run}-slot-{}", slots.start);
            let context = RunContext::create(self.host.clone(), self.run.clone(), &name, false)?;
            // It has kept the measurements, which could take longer than retention allows in every attempt.
            drop(overtaken_context.take());
            let (plan, status) = (self.plan.clone(), self.status.clone());
            let partition = Partition::new(
                context.clone(),
                log.clone(),
                state,
                plan,
                status,
                poison_detector.clone(),
            );
            let partition = Partition { lost_generations: lost_generations.clone(), ..partition };
            let partition = Rc::new(partition);
            // Dropping the set drops every task, and with them the sandboxes and the overlays.
            let tasks = LocalSet::new();
            let Err(error) = tasks.run_until(context.supervise(partition.replay())).await else {
                return Ok(());
            };
            if poison_detector.borrow_mut().end_attempt(&error) {
                attempt_count = 0;
            }
            if let ReplayError::GenerationLost { generation, .. } = error {
                lost_generations.push(generation);
                attempt_count = 0;
                let catalog = &self.plan.borrow().generations;
                if catalog.iter().all(|generation| lost_generations.contains(&generation.id)) {
                    return Err(error);
                }
            } else if !error.is_recoverable() || attempt_count >= MAX_ATTEMPT_COUNT {
                return Err(error);
            }
            tracing::warn!("starting again on new overlays: {}", format_error_chain(&error));
            self.status.send_modify(|status| status.phase = PartitionPhase::Starting);
            drop(tasks);
            if let ReplayError::CursorMoved(_) = error {
                overtaken_context = Some(context);
                let state = log.fetch_partition(id).await?;
                // Otherwise the run's end has moved, or a commit of the previous attempt was in flight.
                if log.is_purged(slots, state.cursor).await? {
                    purge_margin.skip_requests(&log, id, epoch, state).await?;
                }
            }
        }
    }
}
