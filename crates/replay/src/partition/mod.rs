//! Replays one partition of a run: a slot range of one shard, under one epoch.

mod dispatch;
mod lanes;
mod poison;
mod precedence;
mod purge_margin;
mod reader;
mod runners;
mod session_queue;
mod session_replays;
mod settlement;
mod supervisor;
mod triage;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::{Duration, Instant};

use shadowtee_capture::{DropCounts, GenerationId, Timestamp};
use shadowtee_cluster::{
    Assignment, Generation, Pace, PartitionPhase, PartitionStatus, WithdrawnRoutes,
};
use shadowtee_log::{Commit, PartitionId, PartitionState};
use tokio::sync::{Notify, RwLock, watch};
use tokio::time::sleep;

use self::dispatch::Job;
use self::lanes::Lanes;
use self::poison::PoisonDetector;
pub(crate) use self::runners::RunnerId;
use self::session_replays::SessionReplays;
use self::settlement::Settlement;
pub(crate) use self::supervisor::PartitionThread;
use crate::ReplayError;
use crate::context::RunContext;
use crate::generations::Generations;
use crate::instance::Stores;
use crate::run_log::RunLog;
use crate::scheduler::{LagLimit, OrderGate, Scheduler, Sequence};
use crate::session::Session;
use crate::session_table::SessionTable;

const FINALIZE_INTERVAL: Duration = Duration::from_millis(50);
const COMMIT_INTERVAL: Duration = Duration::from_millis(100);
/// A cursor that covers no request is committed this rarely.
const IDLE_COMMIT_INTERVAL: Duration = Duration::from_secs(1);
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(200);
const STATISTICS_INTERVAL: Duration = Duration::from_secs(5);
const MAX_COMMIT_BYTES: usize = 4 << 20;
/// How many sessions one round of maintenance checks for their end.
const SWEEP_SESSION_COUNT: usize = 16_384;
/// Uncorrelated recordings are kept this long after the requests that could use them.
const SHARED_RECORDING_MARGIN: Duration = Duration::from_secs(5);

/// What can change while a partition is replayed.
#[derive(Clone)]
pub(crate) struct PartitionPlan {
    /// The end of the run as the controller knows it. The log's is authoritative.
    pub end: Option<Timestamp>,
    /// The generations that the run can use. Empty for a service without a database.
    pub generations: Vec<Generation>,
    pub withdrawn_routes: WithdrawnRoutes,
}

/// One attempt at a partition, on overlays of its own.
struct Partition {
    context: Rc<RunContext>,
    assignment: Assignment,
    log: RunLog,
    plan: watch::Receiver<PartitionPlan>,
    status: watch::Sender<PartitionStatus>,
    /// The requests up to this timestamp were settled before this attempt.
    initial_cursor: Timestamp,
    /// The inclusive end of the run.
    last_timestamp: Cell<Timestamp>,
    /// The shard's closed timestamp, and when it was read.
    closed_timestamp: Cell<(Timestamp, Instant)>,
    scheduler: RefCell<Scheduler<Job, Settlement>>,
    lag_limit: RefCell<LagLimit>,
    sessions: RefCell<SessionTable<Session>>,
    generations: Generations,
    /// The generations that an earlier attempt could not get.
    lost_generations: Vec<GenerationId>,
    lanes: Lanes,
    session_replays: SessionReplays,
    poison_detector: Rc<RefCell<PoisonDetector>>,
    /// Held for writing by a request that runs alone because it may be a poison request.
    isolation_lock: RwLock<()>,
    dispatch_signal: Notify,
    buffer_signal: Notify,
}

impl Partition {
    fn new(
        context: Rc<RunContext>,
        log: RunLog,
        state: PartitionState,
        plan: watch::Receiver<PartitionPlan>,
        status: watch::Sender<PartitionStatus>,
        poison_detector: Rc<RefCell<PoisonDetector>>,
    ) -> Self {
        let replay = &context.run.spec.replay;
        let speed = match context.run.spec.pace {
            Pace::Maximum => None,
            Pace::Multiple(speed) => Some(speed),
        };
        let gate = OrderGate::new(replay.reorder_window, speed);
        let mut scheduler = Scheduler::new(state.cursor, replay.concurrency, gate);
        scheduler.set_byte_limit(context.host.get_partition_buffer_bytes());
        let assignment = status.borrow().assignment;
        context.replay_position.set(state.cursor);
        context.remove_shared_recordings(state.cursor);
        Self {
            assignment,
            log,
            plan,
            status,
            initial_cursor: state.cursor,
            last_timestamp: Cell::new(state.end.unwrap_or(Timestamp::MAX)),
            closed_timestamp: Cell::new((state.cursor, Instant::now())),
            scheduler: RefCell::new(scheduler),
            lag_limit: RefCell::new(LagLimit::new(replay.max_lag)),
            sessions: RefCell::new(SessionTable::new(replay.into())),
            generations: Generations::new(context.clone()),
            lost_generations: Vec::new(),
            lanes: Lanes::default(),
            session_replays: SessionReplays::default(),
            poison_detector,
            isolation_lock: RwLock::new(()),
            dispatch_signal: Notify::new(),
            buffer_signal: Notify::new(),
            context,
        }
    }

    /// Replays until the cursor reaches the end of the run.
    async fn replay(self: &Rc<Self>) -> Result<(), ReplayError> {
        if self.context.run.spec.database.is_some() && self.plan.borrow().generations.is_empty() {
            return Err(ReplayError::NoGeneration);
        }
        self.context.spawn(self.clone().run_maintenance());
        // A service may make context-free calls as it starts.
        let slot = self.assignment.slots.first();
        self.log.load_context_free_recordings(&self.context, slot, self.initial_cursor).await?;
        let (first_session, _) = self.create_session(self.initial_cursor + Duration::from_nanos(1));
        self.context.spawn(self.clone().read_log());
        self.generations.get_environment(&first_session).await;
        drop(first_session);
        self.status.send_modify(|status| status.phase = PartitionPhase::Replaying);
        for _ in 0..self.context.run.spec.replay.concurrency {
            self.context.spawn(self.clone().execute_requests());
        }
        self.context.spawn(self.clone().finalize_requests());
        self.commit_results().await
    }

    fn is_available(&self, generation: &Generation) -> bool {
        !self.lost_generations.contains(&generation.id)
    }

    fn get_id(&self) -> PartitionId {
        PartitionId { run: self.assignment.run, slots: self.assignment.slots }
    }

    /// Returns for how long the request at `timestamp` has been ready to replay.
    fn get_lag(&self, timestamp: Timestamp) -> Duration {
        let (closed_timestamp, read_at) = self.closed_timestamp.get();
        let ready_at = timestamp + self.context.run.spec.replay.call_window;
        (closed_timestamp + read_at.elapsed()).duration_since(ready_at)
    }

    async fn finalize_requests(self: Rc<Self>) -> Result<(), ReplayError> {
        loop {
            let ended_requests = self.poison_detector.borrow().get_ended(Instant::now());
            sleep(FINALIZE_INTERVAL).await;
            let mut is_ready = true;
            for environment in self.generations.get_ready_environments() {
                is_ready &= environment.is_ready();
                for screened in environment.close_requests().await? {
                    self.route_screened(screened, environment.has_change_log());
                }
            }
            self.add_lane_if_needed();
            self.add_session_runners();
            if is_ready {
                self.poison_detector.borrow_mut().clear(&ended_requests);
            }
            self.buffer_signal.notify_one();
            self.dispatch_signal.notify_one();
        }
    }

    /// Does nothing without a `sequence`, as for a request that only rebuilds its session's state.
    fn settle_request(&self, sequence: Option<Sequence>, settlement: Settlement) {
        let Some(sequence) = sequence else { return };
        let byte_count = settlement.estimate_size();
        self.scheduler.borrow_mut().settle(sequence, settlement, byte_count);
    }

    async fn commit_results(&self) -> Result<(), ReplayError> {
        let mut previous_cursor = self.initial_cursor;
        let (mut committed_at, mut collected_at) = (Instant::now(), None::<Instant>);
        while previous_cursor < self.last_timestamp.get() {
            if self.plan.borrow().end.is_some_and(|end| end < self.last_timestamp.get()) {
                let state = self.log.fetch_partition(self.get_id()).await?;
                self.last_timestamp.set(state.end.unwrap_or(Timestamp::MAX));
            }
            let last_timestamp = self.last_timestamp.get();
            let environments = self.generations.get_ready_environments();
            let owners = environments.into_iter().filter_map(|it| it.find_oldest_possible_owner());
            let max_cursor = owners.fold(last_timestamp, |limit, timestamp| {
                limit.min(timestamp - Duration::from_nanos(1)).max(previous_cursor)
            });
            let (cursor, settlements) =
                self.scheduler.borrow_mut().take_settled(max_cursor, MAX_COMMIT_BYTES);
            self.buffer_signal.notify_one();
            let is_due = !settlements.is_empty()
                || cursor == last_timestamp
                || committed_at.elapsed() >= IDLE_COMMIT_INTERVAL;
            let byte_count: usize = settlements.iter().map(Settlement::estimate_size).sum();
            if is_due && cursor > previous_cursor {
                if cursor == last_timestamp
                    || collected_at.is_none_or(|time| time.elapsed() >= STATISTICS_INTERVAL)
                {
                    for environment in self.generations.get_ready_environments() {
                        environment.collect_statistics().await?;
                        if cursor == last_timestamp {
                            environment.flush_effects().await;
                        }
                    }
                    collected_at = Some(Instant::now());
                } else if !settlements.is_empty() {
                    for environment in self.generations.get_ready_environments() {
                        environment.count_service_traffic().await?;
                    }
                }
                self.log.commit(&self.build_commit(previous_cursor, cursor, settlements)).await?;
                (previous_cursor, committed_at) = (cursor, Instant::now());
            }
            if byte_count < MAX_COMMIT_BYTES / 4 {
                sleep(COMMIT_INTERVAL).await;
            }
        }
        Ok(())
    }

    fn build_commit(
        &self,
        previous_cursor: Timestamp,
        cursor: Timestamp,
        settlements: Vec<Settlement>,
    ) -> Commit {
        let mut summary = self.context.summary.take();
        let mut verdicts = Vec::with_capacity(settlements.len());
        let mut drops = DropCounts::default();
        for settlement in settlements {
            match settlement {
                Settlement::Compared(request) => {
                    request.add_to_summary(&mut summary);
                    verdicts.push(request.comparison.verdict);
                }
                Settlement::Dropped(reason) => drops.add(reason, 1),
            }
        }
        let (partition, epoch) = (self.get_id(), self.assignment.epoch);
        Commit { partition, epoch, previous_cursor, cursor, verdicts, summary, drops }
    }

    async fn run_maintenance(self: Rc<Self>) -> Result<(), ReplayError> {
        let call_window = self.context.run.spec.replay.call_window;
        loop {
            sleep(MAINTENANCE_INTERVAL).await;
            self.generations.check_starting(&self.plan.borrow().generations)?;
            self.context.withdrawn_routes.replace(self.plan.borrow().withdrawn_routes.clone());
            let mut scheduler = self.scheduler.borrow_mut();
            scheduler.set_byte_limit(self.context.host.get_partition_buffer_bytes());
            let newest_generation = self.generations.get_newest_ready();
            self.sessions.borrow_mut().remove_ended(
                scheduler.admitted_through(),
                SWEEP_SESSION_COUNT,
                |session| *session.generation < newest_generation,
            );
            self.generations.remove_drained();
            let environments = self.generations.get_ready_environments();
            let oldest_usable = scheduler.settled_through() - call_window;
            self.context.remove_shared_recordings(oldest_usable - SHARED_RECORDING_MARGIN);
            environments.iter().for_each(|environment| environment.run_maintenance());
            let newest_stores =
                || environments.last().into_iter().flat_map(|last| last.list_stores());
            self.status.send_modify(|status| {
                status.generations = self.generations.get_generation_ids();
                status.overlay_backend = newest_stores().find_map(Stores::get_overlay_backend);
                status.is_over_quota = newest_stores().any(Stores::is_over_quota)
                    || newest_generation
                        .is_some_and(|id| self.lanes.over_quota_generation.get() == Some(id));
            });
        }
    }
}
