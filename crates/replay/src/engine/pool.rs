//! The executor pairs of one partition and generation.
//!
//! A service's memory is state, so a session stays on one serving pair, which executes each of its
//! requests exactly once. Every further execution of a request uses a spare pair.

mod drain;
mod run_counters;
mod serving;
mod sessions;
mod startup;

use std::cell::Cell;
use std::rc::Rc;

use futures::future::try_join_all;
use shadowtee_capture::Timestamp;

use shadowtee_verdict::Side;

use self::serving::ServingPair;
pub(super) use self::serving::{ServedExecution, ServingTurn};
pub(super) use self::sessions::Processes;
use self::sessions::SessionPair;
use super::pair::{Execution, ExecutorPair, PairInput};
use super::production::ProductionState;
pub(super) use super::spares::AllowedHistory;
use super::spares::{SpareLease, SparePairs};
use super::unowned::{compare_unowned_effects, remove_equal_effects};
use crate::ReplayError;
use crate::context::RunContext;
use crate::subject::Subject;

/// How long a serving pair with open windows stays idle while a request waits for another partition.
const MAX_BLOCKED_TIME: std::time::Duration = std::time::Duration::from_millis(200);

/// A first mismatch is confirmed on this many processes of each side. Keeping as many pairs lets each
/// route's confirmation use the same ones, without a restart.
const CONFIRMATION_PAIR_COUNT: usize = 5;
/// Consecutive executions of a request need different processes.
const MIN_REPETITION_PAIR_COUNT: usize = 2;

pub(super) struct ExecutorPool {
    context: Rc<RunContext>,
    serving_pairs: Vec<ServingPair>,
    last_assigned_index: Cell<usize>,
    /// For the executions that allow any history.
    repetition_pairs: SparePairs,
    confirmation_pairs: SparePairs,
    session_pair: SessionPair,
}

impl ExecutorPool {
    /// Returns the most serving, repetition, confirmation and session pairs that a pool has together.
    pub fn count_max_pairs(executor_count: usize) -> usize {
        executor_count + (executor_count + 1) + CONFIRMATION_PAIR_COUNT + 1
    }

    /// Starts the serving pairs at `time`, and compares what the sides do as they start.
    pub async fn start(
        context: &Rc<RunContext>,
        production: &ProductionState,
        time: Timestamp,
    ) -> Result<Self, ReplayError> {
        let pair_count = context.run.spec.replay.executor_count;
        let startups = (0..pair_count).map(|_| ExecutorPair::start(context, production, time));
        let (pairs, mut effects): (Vec<_>, Vec<_>) =
            try_join_all(startups).await?.into_iter().unzip();
        let repetition_pairs = SparePairs::new(pair_count + 1);
        // A second start of the control shows which values of a start are noise.
        if pair_count == 1 && remove_equal_effects(context, &mut effects[0].clone(), time) {
            let (pair, startups) = Box::pin(ExecutorPair::start(context, production, time)).await?;
            repetition_pairs.add_pair(pair, None);
            effects.push(startups);
        }
        for [left, right] in effects.array_windows() {
            let startups = [left, right].map(|sides| &*sides[Side::Control as usize]);
            context.comparator.learn_from_startups(startups, time);
        }
        Box::pin(startup::remove_surplus_job_runs(context, production, &mut effects[0], time))
            .await?;
        compare_unowned_effects(context, effects.swap_remove(0), time);
        let executors = pairs.iter().flat_map(|pair| &pair.executors);
        executors.for_each(|executor| executor.instance.recorder.start_counting());

        let pool = Self {
            context: context.clone(),
            serving_pairs: pairs.into_iter().map(ServingPair::new).collect(),
            last_assigned_index: Cell::default(),
            repetition_pairs,
            confirmation_pairs: SparePairs::new(CONFIRMATION_PAIR_COUNT),
            session_pair: SessionPair::default(),
        };
        pool.limit_spare_pairs();
        Ok(pool)
    }

    /// Allows as many spare pairs as fit in the partition's memory, if each grows to the size of a serving pair.
    fn limit_spare_pairs(&self) {
        let executors = self.serving_pairs[0].pair.executors.iter();
        let pair_bytes: u64 = executors.map(|it| it.instance.sandbox().measure_memory()).sum();
        let pair_count = self.context.host.get_partition_pair_bytes() / pair_bytes.max(1);
        // One more is the session pair.
        let spare_count = (pair_count as usize).saturating_sub(self.serving_pairs.len() + 1);
        let repetition_count = spare_count
            .saturating_sub(1)
            .clamp(MIN_REPETITION_PAIR_COUNT, self.serving_pairs.len() + 1);
        self.repetition_pairs.set_max_count(repetition_count);
        self.confirmation_pairs.set_max_count(
            spare_count.saturating_sub(repetition_count).clamp(1, CONFIRMATION_PAIR_COUNT),
        );
    }

    pub fn list_pairs(&self) -> Vec<Rc<ExecutorPair>> {
        let serving_pairs = self.serving_pairs.iter().map(|it| it.pair.clone());
        serving_pairs
            .chain(self.repetition_pairs.list_pairs())
            .chain(self.confirmation_pairs.list_pairs())
            .chain(self.session_pair.pair.get().cloned())
            .collect()
    }

    /// Returns the index of the serving pair for a new session: the next of the least busy ones.
    pub fn assign_pair(&self) -> usize {
        let (pairs, last_index) = (&self.serving_pairs, self.last_assigned_index.get());
        let indexes = (1..=pairs.len()).map(|step| (last_index + step) % pairs.len());
        let index = indexes.min_by_key(|&index| pairs[index].turns.count_requests());
        self.last_assigned_index.set(index.expect("replay.executor_count is positive"));
        self.last_assigned_index.get()
    }

    /// Waits for the serving pair `index`.
    pub async fn wait_for_turn(
        &self,
        index: usize,
        subject: &Subject,
        held_byte_count: Option<usize>,
    ) -> ServingTurn<'_> {
        self.serving_pairs[index].wait_for_turn(&self.context, subject, held_byte_count).await
    }

    /// Waits for the serving pair `index`, unless it has no open window by then.
    pub async fn wait_for_closing_turn(&self, index: usize) -> Option<ServingTurn<'_>> {
        self.serving_pairs[index].wait_for_closing_turn().await
    }

    /// Makes the requests with open windows on the serving pair `index` execute alone.
    pub fn suspect_open_windows(&self, index: usize) {
        drop(self.serving_pairs[index].suspect_all());
    }

    /// `has_requests` tells whether the partition has further requests to execute, and `is_blocked` whether one
    /// waits for another partition, which may be waiting for these windows.
    pub fn close_abandoned_windows(&self, has_requests: bool, is_blocked: bool) {
        let call_window = self.context.run.spec.replay.call_window;
        let (memory, buffer_bytes) =
            (&self.context.execution_memory, self.context.host.get_partition_buffer_bytes());
        for serving in &self.serving_pairs {
            // The requests that hold the memory may be waiting for these windows too.
            let is_blocked =
                is_blocked || serving.turns.is_waiting_for_memory(memory, buffer_bytes);
            let is_stuck = is_blocked && serving.turns.get_idle_time() > MAX_BLOCKED_TIME;
            serving.close_abandoned_windows(call_window, has_requests && !is_stuck);
        }
    }

    /// Waits for a spare pair with the `allowed` history, to execute `subject`.
    pub async fn lease_spare_pair(
        &self,
        production: &ProductionState,
        allowed: AllowedHistory,
        subject: &Subject,
    ) -> Result<SpareLease<'_>, ReplayError> {
        let spares = match allowed {
            AllowedHistory::Any => &self.repetition_pairs,
            _ => &self.confirmation_pairs,
        };
        spares.lease_pair((&self.context, production), allowed, subject).await
    }

    /// Starts the pairs that the confirmation of a mismatch of `subject` lacks.
    pub async fn start_confirmation_pairs(
        &self,
        production: &ProductionState,
        subject: &Subject,
    ) -> Result<(), ReplayError> {
        self.confirmation_pairs.start_all_pairs((&self.context, production), subject).await
    }

    pub async fn execute_on_spare_pair(
        &self,
        production: &ProductionState,
        allowed: AllowedHistory,
        input: PairInput<'_>,
    ) -> Result<Execution, ReplayError> {
        let lease = self.lease_spare_pair(production, allowed, input.subject).await?;
        lease.pair.execute(input).await
    }

    /// Call it once their statistics have been collected.
    pub fn stop_idle_pairs(&self) {
        self.limit_spare_pairs();
        self.repetition_pairs.stop_idle_pairs();
        self.confirmation_pairs.stop_idle_pairs();
    }
}
