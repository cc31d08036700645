//! Executes a request on production's rows as they were at its time.
//!
//! A lane's two overlays follow the change log, forward and back. After each round they are undone.

use std::collections::VecDeque;
use std::rc::Rc;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use shadowtee_capture::{GenerationId, RowChange, Timestamp};
use shadowtee_cluster::Generation;
use shadowtee_database::{ChangeLogDescription, ChangeLogReader, SequenceValues};
use shadowtee_diff::{
    Caveat, Measuring, OTHER_STATUS_DISTANCE, Reexecution, Repetition, Round, RoundLimits,
    RowPatch, RowPatches, SessionIdentifiers, is_safe_method,
};
use shadowtee_verdict::{InconclusiveReason, Side, VerdictKind};

use super::Subject;
use super::added_columns::{IncompleteRow, MAX_INCOMPLETE_ROW_COUNT};
use super::change_window::{ChangeWindow, State};
use super::executor::{Execution, Executor, RoundOptions, SuspendedWrites, UndoableSide};
use super::omitted_tables::{OmittedTables, OmittedValues};
use super::state_search::{Attempt, RowEvidence, StateRange, StateSearch};
use crate::ReplayError;
use crate::context::RunContext;
use crate::instance::LANE_LOG_SUFFIX;
use crate::instance::store::{MAX_WRITE_ATTEMPT_COUNT, PostgresqlStore, Store, StoreError};
use crate::patches::{Patches, has_sandbox_value};
use crate::routes::add_wait_margin;

const MAX_ROUND_COUNT: usize = 64;
/// A change log that has not advanced for this long is not waited for.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// A lane that was used this recently is not checked for writes that no request made.
const MAX_UNREAD_TIME: Duration = Duration::from_millis(20);
/// After looking for the state of a stale read, a lane does other work for this many times as long.
const STALE_SEARCH_PAUSE_FACTOR: u32 = 4;
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How many transactions are applied at once.
const MAX_STEP_COUNT: usize = 4096;
/// How often a step is repeated in one transaction with the undo of a background job's writes.
const MAX_COMBINED_ATTEMPT_COUNT: usize = 16;
/// How many of production's transactions are compared with one of the control's.
const MAX_COUNTERPART_COUNT: usize = 1024;
/// The same for those that differ from it only in their keys.
const MAX_EQUAL_COUNTERPART_COUNT: usize = 8;
/// How many executions of a route wait for a later commit, which is usually the session's next request's.
const MAX_AWAITED_COMMIT_COUNT: u32 = 2;

pub(crate) struct LaneResult {
    pub reexecution: Reexecution,
    /// What the candidate wrote differently, or `None` if patches cannot express that.
    pub patches: Option<RowPatches>,
    /// The lane's sequences, if those have an insert.
    pub sequences: SequenceValues,
    /// When production began to commit its rows, or else the time of its state.
    pub committed_at: Timestamp,
    /// Whether it may have used a store without a change log or an omitted table, which a lane has as
    /// the snapshot has it.
    pub has_unlogged_access: bool,
}

/// The best attempt of a search.
struct ChosenState {
    state: State,
    time: Timestamp,
    execution: Execution,
    is_exact: bool,
    /// A state that may be the right one, once its noise is known.
    unmeasured_state: Option<State>,
}

pub(crate) struct Lane {
    context: Rc<RunContext>,
    pub generation: (GenerationId, Timestamp),
    executor: Executor,
    reader: ChangeLogReader,
    window: ChangeWindow,
    /// Those that were known when it started.
    omitted_tables: OmittedTables,
    omitted_values: OmittedValues,
    /// When `window` last grew, or was long enough.
    advanced_at: Instant,
    /// Whether the last request had no state only because the change log, which has not ended, was behind.
    is_stalled: bool,
    /// Whether it has sent a request since it last applied production's changes.
    has_sent_request: bool,
    /// Indexed by side.
    states: [State; 2],
    input_id: u64,
    /// The earliest time at which it looks for the state of a stale read again.
    next_stale_search_at: Instant,
    /// Whether the services may have cached the rows of such a state, or a write that production refused.
    has_stale_memory: bool,
    /// What the subject's `earlier_writes` left in the stores that have no change log.
    session_writes: Option<SuspendedWrites>,
    /// Those that precede `window`, newest first.
    incomplete_rows: VecDeque<IncompleteRow>,
    /// Values for such rows in the next round.
    substitutes: Vec<RowPatch>,
}

impl Lane {
    pub async fn start(
        context: &Rc<RunContext>,
        generation: &Generation,
        time: Timestamp,
    ) -> Result<Self, ReplayError> {
        let executor = Executor::start(context, Some(generation), time, LANE_LOG_SUFFIX).await?;
        let reader = context.host.snapshots.open_change_log_reader(generation);
        Ok(Self {
            context: context.clone(),
            generation: (generation.id, generation.timestamp),
            reader: reader.map_err(|error| executor.sides[0].instance.to_error(&error))?,
            executor,
            window: ChangeWindow::new(generation.timestamp),
            omitted_tables: context.routes.borrow().omitted_tables.clone(),
            omitted_values: OmittedValues::default(),
            advanced_at: Instant::now(),
            is_stalled: false,
            has_sent_request: false,
            states: [0; 2],
            input_id: 0,
            next_stale_search_at: Instant::now(),
            has_stale_memory: false,
            session_writes: None,
            incomplete_rows: VecDeque::new(),
            substitutes: Vec::new(),
        })
    }

    pub fn has_change_log(&self) -> bool {
        self.get_change_log().is_some()
    }

    fn get_change_log(&self) -> Option<&ChangeLogDescription> {
        self.executor.sides[0].instance.stores.find_followed_database()?.change_log()
    }

    /// After an error, whether a request may have caused it.
    pub fn has_sent_request(&self) -> bool {
        self.has_sent_request
    }

    /// Whether a new lane would omit a table that this one applies.
    pub fn is_outdated(&self) -> bool {
        self.omitted_tables != self.context.routes.borrow().omitted_tables
    }

    pub fn is_stalled(&self) -> bool {
        self.is_stalled
    }

    pub fn is_over_quota(&self) -> bool {
        self.executor.is_over_quota()
    }

    pub async fn collect_statistics(&mut self) -> Result<(), ReplayError> {
        self.executor.collect_statistics().await
    }

    /// Executes `subject` until its verdict is decided, with the session's earlier `patches`. Returns
    /// `None` if the change log does not cover it. After an error the lane is unusable.
    pub async fn execute(
        &mut self,
        subject: &Subject,
        patches: &Patches,
    ) -> Result<Option<LaneResult>, ReplayError> {
        if !self.has_change_log() {
            return Ok(None);
        }
        let Some(range) = self.load_states(subject).await? else { return Ok(None) };
        if !self.omitted_tables.is_empty() {
            if self.omitted_values.intersects(&subject.list_values()) {
                return Ok(None);
            }
            self.context.routes.borrow_mut().get_mut(subject.route).has_unlogged_access = true;
        }
        if std::mem::take(&mut self.has_stale_memory) {
            self.executor.restart_services().await?;
        }
        if self.executor.take_unexplained_strays()
            && self.context.routes.borrow_mut().background_probes.try_acquire()
        {
            self.executor.probe_background_jobs(None).await?;
        }
        self.execute_earlier_requests(subject, range.earliest).await?;
        if !patches.sequences.is_empty() {
            self.executor.advance_sequences(&patches.sequences).await?;
        }
        let commit_wait = self.plan_commit_wait(subject, range);
        subject.next_wait.update(|wait| wait.max(commit_wait.unwrap_or_default()));
        let (mut measuring, mut has_measured_write) = (Measuring::IfDue, false);
        loop {
            let job_version = self.get_job_version();
            let profile_version = self.context.comparator.profile_version();
            let Some(chosen) = self.search_state(subject, patches, range).await? else {
                return Ok(None);
            };
            if let Some(state) = chosen.unmeasured_state.filter(|_| !has_measured_write) {
                has_measured_write = true;
                self.measure_noise(subject, patches, state).await?;
                if self.context.comparator.profile_version() != profile_version {
                    continue;
                }
            }
            let (state, time, is_exact) = (chosen.state, chosen.time, chosen.is_exact);
            let mut reexecution = self.repeat_rounds(subject, patches, chosen, measuring).await?;
            // The rounds may have had the effects of a background job that has just been found.
            if self.get_job_version() != job_version {
                continue;
            }
            // What has just been found to be noise may have hidden the right state.
            let verdict = reexecution.get_verdict(&self.context.comparator);
            if !is_exact
                && (!reexecution.is_reproduced() || matches!(verdict, VerdictKind::Inconclusive(_)))
                && measuring == Measuring::IfDue
                && self.context.comparator.profile_version() != profile_version
            {
                measuring = Measuring::Never;
                continue;
            }
            self.test_uncertain_values(subject, patches, (state, time), &mut reexecution).await?;
            let round = reexecution.get_deciding_round();
            let (rows, keys) = self.find_own_transactions(subject, round, state);
            let committed_at = match rows {
                // A later transaction of another request can have the same values.
                RowEvidence::Found { next_state, .. } if subject.min_wait.get().is_zero() => {
                    self.window.get_timestamp(range.latest.min(next_state + 1))
                }
                RowEvidence::Found { next_state, .. } => self.window.get_timestamp(next_state + 1),
                _ => self.window.get_timestamp(state),
            };
            let patches = self.context.comparator.list_row_patches(round, &keys);
            let patches =
                patches.filter(|it| !has_sandbox_value(&it.inserts, round, subject, &keys));
            let sequences = match patches.as_ref().is_some_and(|it| !it.inserts.is_empty()) {
                true => self.executor.read_sequences().await?,
                false => SequenceValues::new(),
            };
            let has_unlogged_access =
                self.executor.take_unlogged_access() || !self.omitted_tables.is_empty();
            let mut routes = self.context.routes.borrow_mut();
            routes.get_mut(subject.route).awaited_commit_count += u32::from(commit_wait.is_some());
            let control_rows = round.get_reference().1.list_rows();
            routes
                .added_columns
                .add_samples(control_rows, patches.as_ref().map_or(&[], |it| &it.columns));
            return Ok(Some(LaneResult {
                reexecution,
                patches,
                sequences,
                committed_at,
                has_unlogged_access,
            }));
        }
    }

    /// Keeps `reexecution` from deciding if the candidate's result depends on a value that another
    /// session may have written: in a new column, or in a row that only the candidate has.
    async fn test_uncertain_values(
        &mut self,
        subject: &Subject,
        patches: &Patches,
        inputs: (State, Timestamp),
        reexecution: &mut Reexecution,
    ) -> Result<(), ReplayError> {
        let context = self.context.clone();
        let is_unfounded_match = subject.may_lack_own_values
            && reexecution.get_verdict(&context.comparator) == VerdictKind::Match;
        if !is_unfounded_match && !reexecution.contradicts_screening(&context.comparator) {
            return Ok(());
        }
        let (recent_rows, values) = (self.list_incomplete_rows(inputs.0), subject.list_values());
        let mut column_patches = patches.clone();
        let mut trials = Vec::from_iter(column_patches.remove_inserts().then_some((
            Vec::new(),
            &column_patches,
            true,
        )));
        for is_insert in [true, false] {
            let rows = recent_rows.iter().chain(&self.incomplete_rows);
            let rows = rows.filter(|row| row.is_insert == is_insert);
            let sets = context.routes.borrow().added_columns.list_substitutes(rows, &values);
            let sets = sets.into_iter().filter(|set| !set.is_empty());
            trials.extend(sets.map(|substitutes| (substitutes, patches, is_insert)));
        }
        let mut is_changed_by = async |substitutes, patches: &Patches| {
            (self.substitutes, self.input_id) = (substitutes, self.input_id + 1);
            let execution =
                self.execute_round(subject, patches, inputs, Repetition::default()).await?;
            let is_changed =
                |it: Execution| reexecution.is_changed_in(&context.comparator, &it.round);
            Ok::<_, ReplayError>(execution.is_some_and(is_changed))
        };
        for (substitutes, trial_patches, is_insert) in trials {
            // A random value changes without any trial.
            if is_changed_by(substitutes, trial_patches).await?
                && !is_changed_by(Vec::new(), patches).await?
            {
                reexecution.record_unequal_state(&context.comparator);
                // The concurrent replay can match without an update, and then shows nothing.
                if !is_insert {
                    reexecution.withhold_verdict(InconclusiveReason::State);
                }
                break;
            }
        }
        Ok(())
    }

    /// Returns those of `window` that precede `state`, newest first.
    fn list_incomplete_rows(&self, state: State) -> Vec<IncompleteRow> {
        let added_columns = &self.context.routes.borrow().added_columns;
        let transactions = self.window.list_transactions(self.window.first_state()..state).rev();
        let transactions = transactions.take_while(|_| !added_columns.is_empty());
        let changes = transactions.flat_map(|(_, transaction)| &transaction.changes);
        let rows = changes.filter_map(|change| added_columns.describe_row(&change.row));
        rows.take(MAX_INCOMPLETE_ROW_COUNT).collect()
    }

    /// Returns how long to wait for the commits that production made after its response, and that share
    /// an identifier with `subject`. Writes that pair in the concurrent replay give no settle time.
    fn plan_commit_wait(&self, subject: &Subject, range: StateRange) -> Option<Duration> {
        let mut routes = self.context.routes.borrow_mut();
        let history = routes.get_mut(subject.route);
        if history.awaited_commit_count >= MAX_AWAITED_COMMIT_COUNT
            || is_safe_method(&subject.production.capture.exchange.request.method)
        {
            return None;
        }
        let (end, call_window) = (subject.get_end(), self.context.run.spec.replay.call_window);
        let states = range.latest..self.window.find_state(end + call_window).max(range.latest);
        let state =
            self.window.find_linked_states(states, &subject.request_values).into_iter().max()?;
        let delay = self.window.get_timestamp(state + 1).duration_since(end);
        (delay > history.settle_time).then(|| add_wait_margin(delay).min(call_window))
    }

    /// Executes the requests whose traces `subject` needs, each on its own state or else on `default_state`.
    /// Processes that have not served its route cannot show what one request leaves for the next.
    async fn execute_earlier_requests(
        &mut self,
        subject: &Subject,
        default_state: State,
    ) -> Result<(), ReplayError> {
        self.session_writes = None;
        let predecessor = subject
            .predecessor
            .as_deref()
            .filter(|_| !self.executor.has_served_route(subject.route));
        let own_requests = subject.earlier_writes.iter().map(|request| (request, true));
        for (other, is_own) in predecessor.map(|it| (it, false)).into_iter().chain(own_requests) {
            let state = self.find_states(other).map_or(default_state, |range| range.earliest);
            let inputs = (state.min(default_state), other.get_start().min(subject.get_start()));
            self.input_id += 1;
            self.execute_without_undo(
                other,
                &Patches::default(),
                inputs,
                Repetition::default(),
                false,
            )
            .await?;
            self.session_writes = is_own.then(|| self.executor.save_unlogged_writes());
            self.executor.undo_writes().await?;
            self.executor.take_unlogged_access();
        }
        Ok(())
    }

    /// Repeats `subject` on `state` only to learn which of its values vary.
    async fn measure_noise(
        &mut self,
        subject: &Subject,
        patches: &Patches,
        state: State,
    ) -> Result<(), ReplayError> {
        let time = self.window.get_timestamp(state).clamp(subject.get_start(), subject.get_end());
        self.input_id += 1;
        let execution =
            self.execute_round(subject, patches, (state, time), Repetition::default()).await?;
        let Some(mut execution) = execution else { return Ok(()) };
        // Production may not have been in this state, so the rounds must not blame the candidate.
        execution.caveats.push(Caveat::Unequal(InconclusiveReason::State));
        let chosen =
            ChosenState { state, time, execution, is_exact: false, unmeasured_state: None };
        let reexecution = self.repeat_rounds(subject, patches, chosen, Measuring::IfDue).await?;
        reexecution.record_failure(&self.context.comparator);
        Ok(())
    }

    fn get_job_version(&self) -> usize {
        self.context.routes.borrow().background_jobs.version()
    }

    /// Reads the change log past the request, and applies what lies well before it.
    async fn load_states(&mut self, subject: &Subject) -> Result<Option<StateRange>, ReplayError> {
        let (start, end) = (subject.get_start(), subject.get_end());
        self.is_stalled = false;
        loop {
            let oldest = self.window.find_oldest_needed(start);
            if self.states[0] < oldest {
                self.move_to_state(oldest).await?;
            }
            for row in self.list_incomplete_rows(oldest).into_iter().rev() {
                self.incomplete_rows.push_front(row);
            }
            self.incomplete_rows.truncate(MAX_INCOMPLETE_ROW_COUNT);
            self.window.remove_before(oldest);
            if !self.window.needs_batch(end + self.context.run.spec.replay.call_window) {
                self.advanced_at = Instant::now();
                break;
            }
            let complete_through = self.window.complete_through();
            let batch = self.reader.read_batch().await;
            let has_transactions = batch.as_ref().is_ok_and(|batch| !batch.transactions.is_empty());
            // A saved range has time to wait for the snapshot node.
            let timeout = match batch.is_err() && !self.context.run.is_live {
                true => self.context.run.spec.replay.max_lag,
                false => STALL_TIMEOUT,
            };
            if let Ok(mut batch) = batch {
                self.omitted_values.remove_changes(&self.omitted_tables, &mut batch.transactions);
                self.window.add_batch(batch);
            }
            if has_transactions || self.window.complete_through() > complete_through {
                self.advanced_at = Instant::now();
            } else if self.advanced_at.elapsed() < timeout {
                tokio::time::sleep(POLL_INTERVAL).await;
            } else {
                let range = self.find_states(subject);
                self.is_stalled = range.is_none();
                return Ok(range);
            }
        }
        Ok(self.find_states(subject))
    }

    fn find_states(&self, subject: &Subject) -> Option<StateRange> {
        let clock_error =
            Duration::from_micros(subject.production.capture.header.clock_error_us.into());
        let interval = subject.get_start()..subject.get_end();
        self.window.find_states(interval, subject.previous_write_at, clock_error, self.states[0])
    }

    async fn move_to_state(&mut self, target: State) -> Result<(), ReplayError> {
        let has_jobs = !self.context.routes.borrow().background_jobs.is_empty();
        self.has_sent_request = false;
        let (context, window) = (&*self.context, &self.window);
        let moves =
            self.executor.sides.iter_mut().zip(&mut self.states).map(async |(side, state)| {
                let origin = *state;
                // A write since then is no likelier than one during the round.
                if has_jobs || side.executed_at.elapsed() > MAX_UNREAD_TIME {
                    side.has_stray_writes().await?;
                }
                for _ in 0..MAX_WRITE_ATTEMPT_COUNT {
                    side.undo_writes().await?;
                    apply_transition(context, side, window, state, target).await?;
                    let can_repeat =
                        has_jobs && origin != target && window.can_return(origin, target);
                    if !can_repeat || !side.has_stray_writes().await? {
                        return Ok(());
                    }
                    // Undoing a write that preceded production's would also undo production's.
                    apply_transition(context, side, window, state, origin).await?;
                }
                side.undo_writes().await?;
                apply_transition(context, side, window, state, target).await
            });
        try_join_all(moves).await.map(drop)
    }

    async fn execute_round(
        &mut self,
        subject: &Subject,
        patches: &Patches,
        inputs: (State, Timestamp),
        repetition: Repetition,
    ) -> Result<Option<Execution>, ReplayError> {
        let execution =
            self.execute_without_undo(subject, patches, inputs, repetition, true).await?;
        self.executor.undo_writes().await?;
        Ok(execution)
    }

    async fn execute_without_undo(
        &mut self,
        subject: &Subject,
        patches: &Patches,
        (state, time): (State, Timestamp),
        repetition: Repetition,
        is_target: bool,
    ) -> Result<Option<Execution>, ReplayError> {
        self.move_to_state(state).await?;
        if let Some(writes) = self.session_writes.take() {
            self.executor.resume_writes(writes).await?;
            self.session_writes = Some(self.executor.save_unlogged_writes());
        }
        let substitutes = std::mem::take(&mut self.substitutes);
        self.executor
            .apply_patches(&substitutes, patches, self.window.get_timestamp(state))
            .await?;
        let min_wait = match repetition.needs_full_wait {
            true => self.context.run.spec.replay.call_window,
            false => Duration::ZERO,
        };
        let options = RoundOptions {
            has_running_clock: repetition.needs_running_clock,
            time,
            input_id: self.input_id,
            min_wait: min_wait.max(subject.next_wait.take()).max(subject.min_wait.get()),
            awaits_late_calls: false,
            tries_both_signatures: is_target,
            delays_slow_calls: true,
        };
        self.has_sent_request = true;
        let execution =
            self.executor.execute_round(subject, SessionIdentifiers::default(), options).await?;
        if let Some(execution) = &execution {
            subject.min_wait.update(|wait| wait.max(execution.required_wait));
            self.has_stale_memory |= execution.has_executed_forgery;
        }
        Ok(execution)
    }

    async fn search_state(
        &mut self,
        subject: &Subject,
        patches: &Patches,
        range: StateRange,
    ) -> Result<Option<ChosenState>, ReplayError> {
        let exchange = &subject.production.capture.exchange;
        let may_write = !is_safe_method(&exchange.request.method)
            && exchange.outcome.response().is_some_and(|response| response.status < 400);
        let states = range.earliest..if may_write { range.latest } else { range.earliest };
        let linked_states = self.window.find_linked_states(states, &subject.request_values);
        let (mut search, mut best) = (StateSearch::new(range, may_write, &linked_states), None);
        let (start, end) = (subject.get_start(), subject.get_end());
        while let Some(state) = search.take_next_state() {
            if search.is_narrow_search_over()
                && !self
                    .context
                    .routes
                    .borrow_mut()
                    .get_mut(subject.route)
                    .wide_searches
                    .try_acquire()
            {
                break;
            }
            // The clock is never behind a row that the request sees.
            let time = match best.is_some() && state == range.latest {
                true => end,
                false => self.window.get_timestamp(state).clamp(start, end),
            };
            self.input_id += 1;
            let Some(execution) =
                self.execute_round(subject, patches, (state, time), Repetition::default()).await?
            else {
                return Ok(None);
            };
            let distance = self.context.comparator.measure_distance(&execution.round);
            let (rows, _) = self.find_own_transactions(subject, &execution.round, state);
            tracing::debug!("state {state} of {range:?} has distance {distance} and {rows:?}");
            if search.add_attempt(state, Attempt { distance, rows }) {
                best = Some(ChosenState {
                    state,
                    time,
                    execution,
                    is_exact: false,
                    unmeasured_state: None,
                });
            }
        }
        let Some(mut best) = best else { return Ok(None) };
        // A rule about the time may have read the clock late in the request.
        if !search.is_reproduced() && best.time != end {
            let state = best.state;
            self.try_inputs(subject, patches, &mut best, (state, end)).await?;
        }
        let is_read = is_safe_method(&exchange.request.method);
        let is_stale_read = is_read
            && !search.is_reproduced()
            && self.find_stale_state(subject, patches, &mut best).await?;
        if let Some(was_useful) = search.was_wide_search_useful() {
            self.context
                .routes
                .borrow_mut()
                .get_mut(subject.route)
                .wide_searches
                .record_attempt(was_useful);
        }
        let caveats = &mut best.execution.caveats;
        caveats.push(Caveat::Shared(InconclusiveReason::State));
        caveats.extend(
            (!search.are_writes_verified())
                .then_some(Caveat::Unverified(InconclusiveReason::State)),
        );
        let is_exact = search.is_exact() || is_stale_read;
        Ok(Some(ChosenState { is_exact, unmeasured_state: search.find_unmeasured_state(), ..best }))
    }

    /// Replaces `best` if `inputs` give a result that is closer to production's. Returns whether they
    /// reproduce it.
    async fn try_inputs(
        &mut self,
        subject: &Subject,
        patches: &Patches,
        best: &mut ChosenState,
        inputs: (State, Timestamp),
    ) -> Result<bool, ReplayError> {
        self.input_id += 1;
        let execution = self.execute_round(subject, patches, inputs, Repetition::default()).await?;
        let Some(execution) = execution else { return Ok(false) };
        let [distance, best_distance] = [&execution, &best.execution]
            .map(|found| self.context.comparator.measure_distance(&found.round));
        if distance < best_distance {
            ((best.state, best.time), best.execution) = (inputs, execution);
        }
        Ok(distance == 0)
    }

    /// Tries the state before the updates that production's response lacks, since it may have come
    /// from a cache or a replica. Returns whether that state reproduces it.
    async fn find_stale_state(
        &mut self,
        subject: &Subject,
        patches: &Patches,
        best: &mut ChosenState,
    ) -> Result<bool, ReplayError> {
        let (started_at, time) = (Instant::now(), best.time);
        let values = self.context.comparator.list_changed_values(&best.execution.round);
        let state = self.window.find_state_before_updates(best.state, values);
        let Some(state) = state.filter(|_| started_at >= self.next_stale_search_at) else {
            return Ok(false);
        };
        let mut is_reproduced = self.try_inputs(subject, patches, best, (state, time)).await?;
        if !is_reproduced {
            // The earlier attempts have filled the services' own caches.
            self.executor.restart_services().await?;
            self.has_stale_memory = true;
            is_reproduced = self.try_inputs(subject, patches, best, (state, time)).await?;
        }
        self.next_stale_search_at =
            Instant::now() + started_at.elapsed() * STALE_SEARCH_PAUSE_FACTOR;
        Ok(is_reproduced)
    }

    /// Finds the reference side's transactions in `round` among those that production committed after
    /// `state`. Also returns the keys that both generated.
    fn find_own_transactions(
        &self,
        subject: &Subject,
        round: &Round,
        state: State,
    ) -> (RowEvidence, Vec<(String, String)>) {
        let logged_tables = self.get_change_log().map_or(&[][..], |log| &log.tables);
        let is_logged = |row: &&RowChange| {
            logged_tables
                .iter()
                .any(|(schema, name)| (schema, name) == (&row.table.schema, &row.table.name))
                && !self.omitted_tables.contains(&row.table)
        };
        let last_state = self
            .window
            .find_state(subject.get_end() + self.context.run.spec.replay.call_window)
            .max(state);
        let (mut evidence, mut keys) = (RowEvidence::NoWrites, Vec::new());
        for effect in &round.get_reference().1.effects {
            let rows = || effect.as_rows().iter().filter(is_logged);
            let Some(first_row) = rows().next() else { continue };
            let counterparts =
                self.window.list_transactions(state..last_state).filter(|(_, logged)| {
                    logged
                        .changes
                        .iter()
                        .any(|change| change.row.table.name == first_row.table.name)
                });
            let (mut best, mut equal_count) = (None::<(usize, State, Vec<_>)>, 0);
            for (next_state, logged) in counterparts.take(MAX_COUNTERPART_COUNT) {
                let logged_rows = logged.changes.iter().map(|change| &change.row);
                let agreement = self.context.comparator.compare_with_logged_rows(
                    round,
                    logged_rows,
                    rows(),
                    &keys,
                );
                let Some(agreement) = agreement else { continue };
                let difference_count = agreement.difference_count;
                // Another request's insert may differ only in a key that the clients chose.
                let rank = (difference_count, agreement.keys.len());
                if best.as_ref().is_none_or(|(count, _, keys)| rank < (*count, keys.len())) {
                    best = Some((difference_count, next_state, agreement.keys));
                }
                equal_count += usize::from(difference_count == 0);
                if rank == (0, 0) || equal_count == MAX_EQUAL_COUNTERPART_COUNT {
                    break;
                }
            }
            let Some((new_count, state, new_keys)) = best else {
                return (RowEvidence::NotFound, keys);
            };
            keys.extend(new_keys);
            evidence = match evidence {
                RowEvidence::Found { difference_count, next_state } => RowEvidence::Found {
                    difference_count: difference_count + new_count,
                    next_state,
                },
                _ => RowEvidence::Found { difference_count: new_count, next_state: state },
            };
        }
        (evidence, keys)
    }

    /// Repeats the chosen attempt until the verdict is decided. Each two further rounds have equal inputs.
    async fn repeat_rounds(
        &mut self,
        subject: &Subject,
        patches: &Patches,
        chosen: ChosenState,
        measuring: Measuring,
    ) -> Result<Reexecution, ReplayError> {
        let context = self.context.clone();
        let ChosenState { state, mut time, execution: Execution { round, caveats, .. }, .. } =
            chosen;
        // No attempt of the search had production's status, so restarts would not show noise.
        let has_other_status = context.comparator.measure_distance(&round) >= OTHER_STATUS_DISTANCE;
        let measuring = if has_other_status { Measuring::Never } else { measuring };
        let (had_rows, limits) = (
            round.has_reference_rows(),
            RoundLimits {
                max_round_count: MAX_ROUND_COUNT,
                measuring,
                shown_fields: subject.shown_fields.clone(),
                were_sides_equal: subject.were_sides_equal,
            },
        );
        let mut reexecution = Reexecution::new(&context.comparator, round, caveats, limits);
        subject.has_deviated.set(!reexecution.are_sides_equal());
        let (mut sequences, mut round_count) = (SequenceValues::new(), 1);
        let (mut needs_restart, mut restart_guard, job_version) =
            (false, None, self.get_job_version());
        while let Some(repetition) =
            reexecution.get_repetition().filter(|_| self.get_job_version() == job_version)
        {
            if repetition.needs_new_processes && restart_guard.is_none() {
                let lock = context.routes.borrow_mut().get_mut(subject.route).restart_lock.clone();
                restart_guard = Some(lock.lock_owned().await);
                reexecution.update_decision(&context.comparator);
                if reexecution.get_repetition().is_some()
                    && reexecution.has_effect_deviation()
                    && self.get_job_version() == job_version
                {
                    self.executor
                        .probe_background_jobs(Some(reexecution.get_deciding_round()))
                        .await?;
                }
                continue;
            }
            if round_count % 2 == 1 {
                sequences = self.executor.read_sequences().await?;
                self.input_id += 1;
            }
            // A value that follows from the time shows that only at another time.
            if round_count == 5 && !reexecution.is_reproduced() {
                time =
                    if time == subject.get_end() { subject.get_start() } else { subject.get_end() };
            }
            let is_restarted = repetition.needs_new_processes || needs_restart;
            if is_restarted {
                self.executor.restart_services().await?;
            }
            self.executor.set_sequences(&sequences, 0).await?;
            let Some(execution) =
                self.execute_round(subject, patches, (state, time), repetition).await?
            else {
                break;
            };
            // The service remembers the request in memory, and has skipped its logic.
            if had_rows && !execution.round.has_reference_rows() && !is_restarted {
                needs_restart = true;
                continue;
            }
            reexecution.add_caveats(execution.caveats);
            reexecution.add_round(&context.comparator, execution.round);
            round_count += 1;
        }
        Ok(reexecution)
    }
}

/// Moves `database` from `state` toward `target`, and returns its new state.
async fn apply_step(
    database: &PostgresqlStore,
    window: &ChangeWindow,
    state: State,
    target: State,
) -> Result<State, StoreError> {
    let get_index = |state: State| if state < target { state } else { state - 1 };
    let get_transaction = |index| window.list_transactions(index..index + 1).next().map(|it| it.1);
    let mut next = state;
    while next != target && next.abs_diff(state) < MAX_STEP_COUNT {
        let transaction = get_transaction(get_index(next)).expect("the window has both states");
        if !database.needs_stored_rows(transaction).await? {
            next = if next < target { next + 1 } else { next - 1 };
        } else if next != state {
            break;
        } else {
            database.undo_writes().await?;
            if state > target {
                return database.reverse_applied(state - 1).await.map(|()| state - 1);
            }
            database.apply_reversibly(transaction, state, window.first_state()).await?;
            return Ok(state + 1);
        }
    }
    database.apply_logged(&window.plan_transition(state, next)).await?;
    Ok(next)
}

/// Applies production's transactions to `side`, or reverses them, until its `state` is `target`.
async fn apply_transition(
    context: &RunContext,
    side: &mut UndoableSide,
    window: &ChangeWindow,
    state: &mut State,
    target: State,
) -> Result<(), ReplayError> {
    let mut failure_count = 0;
    while *state != target {
        let database = side.instance.stores.find_followed_database();
        let database = database.expect("a lane has a change log");
        match apply_step(database, window, *state, target).await {
            Ok(next) => (*state, failure_count) = (next, 0),
            Err(error) if failure_count == MAX_COMBINED_ATTEMPT_COUNT + MAX_WRITE_ATTEMPT_COUNT => {
                if side.instance.side == Side::Candidate
                    && !context.run.spec.candidate.config.migration_command.is_empty()
                    && *state < target
                {
                    let transactions =
                        window.plan_transition(*state, target.min(*state + MAX_STEP_COUNT));
                    let tables = OmittedTables::find_refused(database, &transactions).await;
                    context.routes.borrow_mut().omitted_tables.add_tables(tables);
                }
                return Err(side
                    .instance
                    .to_error(&format_args!("cannot apply production's changes: {error}")));
            }
            Err(_) => {
                failure_count += 1;
                side.has_stray_writes().await?;
                // An undo of its own gives a background job its work back, such as a row to delete.
                if failure_count > MAX_COMBINED_ATTEMPT_COUNT {
                    side.undo_writes().await?;
                }
            }
        }
    }
    Ok(())
}
