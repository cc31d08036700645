//! Executes a request after the earlier requests of its session, on the session's generation.
//!
//! A pass runs a session on two pairs of sandboxes at once, which gives each target two rounds. Its rows
//! are undone before another session runs, and written again if it continues. Memory cannot be undone,
//! so the sandboxes never execute a request twice: a further pass needs new ones.

use std::rc::Rc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use shadowtee_capture::{CaptureId, GenerationId, SessionId};
use shadowtee_diff::{Caveat, Observation, Reexecution, RoundLimits, SessionIdentifiers};
use shadowtee_verdict::{InconclusiveReason, VerdictKind};

use super::Subject;
use super::executor::{Execution, Executor, RoundOptions, SuspendedWrites, lacks_response};
use super::own_row_trial::OwnRowTrial;
use super::session_job::{Position, SessionJob, Step};
use crate::ReplayError;
use crate::context::RunContext;
use crate::error::format_error_chain;
use crate::run_log::RunLog;

const MAX_ROUND_COUNT: usize = 64;
/// A longer pass is not made.
const MAX_STEP_COUNT: usize = 8192;
/// How much of production's time between two requests is reproduced.
const MAX_THINK_TIME: Duration = Duration::from_secs(1);
/// New sandboxes start with their sequences moved by a multiple of the first, below the second. That
/// shows the values that follow from a sequence.
const SEQUENCE_STEP_COUNT: u64 = 1000;
const MAX_SEQUENCE_STEP_COUNT: u64 = 16_000;
/// Above either limit, the older half of the checkpoints is dropped.
const MAX_CHECKPOINT_COUNT: usize = 2048;
const MAX_SUSPENDED_ROW_COUNT: usize = 1 << 16;
/// Sandboxes are replaced after this many sessions.
const MAX_SESSION_COUNT: usize = 1 << 18;

/// How far a session has been replayed.
#[derive(Default)]
struct Checkpoint {
    position: Option<Position>,
    /// Its executed requests that outlasted `call_window`, which `position` does not cover.
    slow_requests: Vec<CaptureId>,
    identifiers: [SessionIdentifiers; 2],
    /// What its requests have left imperfect.
    caveats: Vec<Caveat>,
    has_inexact_clock: bool,
    /// Empty while its rows are in the databases.
    writes: [SuspendedWrites; 2],
    /// The number of its last pass on these sandboxes.
    pass_number: u64,
}

/// Two pairs of sandboxes that have executed the same requests.
struct Sandboxes {
    executors: [Executor; 2],
    input_id: u64,
    pass_count: u64,
    /// Whether a request has lacked a response for the first time or has followed an accepted forgery, so
    /// that nothing further counts.
    is_discarded: bool,
    /// Whether the services' memory may have a write that production refused.
    has_accepted_forgery: bool,
    seen_sessions: HashSet<SessionId>,
    checkpoints: HashMap<SessionId, Checkpoint>,
    suspended_row_count: usize,
    /// The session whose rows are in the databases.
    current_session: Option<SessionId>,
    /// Those of the current pass, each with the index of its target.
    own_row_trials: Vec<(usize, OwnRowTrial)>,
}

/// Makes one pass at a time.
pub(crate) struct SessionReplayer {
    context: Rc<RunContext>,
    log: RunLog,
    /// For the two newest generations at most.
    sandboxes: std::collections::BTreeMap<Option<GenerationId>, Sandboxes>,
}

fn get_generation_id(job: &SessionJob) -> Option<GenerationId> {
    job.generation.as_ref().map(|generation| generation.id)
}

impl SessionReplayer {
    pub fn new(context: Rc<RunContext>, log: RunLog) -> Self {
        Self { context, log, sandboxes: Default::default() }
    }

    /// Whether the next pass of `job` would replace running sandboxes.
    pub fn needs_restart(&self, job: &SessionJob) -> bool {
        self.sandboxes.get(&get_generation_id(job)).is_some_and(|sandboxes| {
            let session = job.get_session();
            let checkpoint = sandboxes.checkpoints.get(&session);
            // A further pass must show what remains without the memory of other sessions.
            job.pass_count > 0
                || sandboxes.has_accepted_forgery
                || sandboxes.seen_sessions.contains(&session)
                    && checkpoint
                        .is_none_or(|found| found.position >= Some(job.get_first_position()))
        })
    }

    /// Makes the next pass of `job`, which is not finished. Calls `on_started` when the sandboxes run.
    pub async fn make_pass(
        &mut self,
        job: &mut SessionJob,
        on_started: impl FnOnce(),
    ) -> Result<(), ReplayError> {
        let (id, needs_restart) = (get_generation_id(job), self.needs_restart(job));
        let running = self.sandboxes.remove(&id).filter(|found| !needs_restart && found.has_room());
        if self.sandboxes.len() > 1 {
            self.sandboxes.pop_first();
        }
        let pass = Pass { context: &self.context, log: &self.log };
        let result = async {
            let mut sandboxes = match running {
                Some(sandboxes) => sandboxes,
                None => pass.start_sandboxes(job).await?,
            };
            on_started();
            if sandboxes.switch_session(job.get_session()).await.is_err() {
                // The previous session did what cannot be undone, such as DDL.
                drop(sandboxes);
                sandboxes = pass.start_sandboxes(job).await?;
            }
            pass.replay_session(&mut sandboxes, job).await?;
            if sandboxes.is_discarded {
                job.record_discarded_pass();
                return Ok::<_, ReplayError>(None);
            }
            job.pass_count += 1;
            let has_trial = pass.run_own_row_trials(&mut sandboxes, job).await?;
            Ok(pass.probe_background_jobs(sandboxes, job).await?.filter(|_| !has_trial))
        };
        match Box::pin(result).await {
            Ok(sandboxes) => self.sandboxes.extend(sandboxes.map(|sandboxes| (id, sandboxes))),
            Err(error) if error.is_sandbox_failure() => {
                tracing::warn!("a session replay failed: {}", format_error_chain(&error));
                job.record_failure();
            }
            Err(error) => return Err(error),
        }
        job.update_decisions(&self.context);
        Ok(())
    }

    /// Adds what the sandboxes have counted to the summary, and discards them if one has failed.
    pub async fn collect_statistics(&mut self) {
        let executors = self.sandboxes.values_mut().flat_map(|found| &mut found.executors);
        let collections = executors.map(Executor::collect_statistics);
        if futures::future::try_join_all(collections).await.is_err() {
            self.sandboxes.clear();
        }
    }
}

impl Sandboxes {
    fn has_room(&self) -> bool {
        self.seen_sessions.len() < MAX_SESSION_COUNT
            && !self.executors.iter().any(Executor::is_over_quota)
    }

    /// Gives the databases the generation's rows and those that `session` has written.
    async fn switch_session(&mut self, session: SessionId) -> Result<(), ReplayError> {
        let [first, second] = &mut self.executors;
        let Some(previous) = self.current_session.filter(|&current| current != session) else {
            return Ok(());
        };
        let writes = futures::try_join!(first.suspend_writes(), second.suspend_writes())?;
        if let Some(mut checkpoint) = self.checkpoints.remove(&previous) {
            checkpoint.writes = writes.into();
            self.suspended_row_count += checkpoint.count_rows();
            self.checkpoints.insert(previous, checkpoint);
        }
        if let Some(checkpoint) = self.checkpoints.get_mut(&session) {
            self.suspended_row_count -= checkpoint.count_rows();
            let [left, right] = std::mem::take(&mut checkpoint.writes);
            futures::try_join!(first.resume_writes(left), second.resume_writes(right))?;
        }
        if self.checkpoints.len() > MAX_CHECKPOINT_COUNT
            || self.suspended_row_count > MAX_SUSPENDED_ROW_COUNT
        {
            let mut numbers = Vec::from_iter(self.checkpoints.values().map(|it| it.pass_number));
            let middle = numbers.len() / 2;
            let median = *numbers.select_nth_unstable(middle).1;
            self.checkpoints.retain(|&id, found| id == session || found.pass_number > median);
            self.suspended_row_count = self.checkpoints.values().map(Checkpoint::count_rows).sum();
        }
        Ok(())
    }
}

impl Checkpoint {
    fn count_rows(&self) -> usize {
        self.writes.iter().map(SuspendedWrites::count_rows).sum()
    }

    /// Returns the caveats of the request of `execution`, and keeps those that outlast it.
    fn add_caveats(&mut self, execution: &Execution) -> Vec<Caveat> {
        // The service handled a failure that production may not have had.
        let unrecorded_call = (execution.round.has_unrecorded_call())
            .then_some(Caveat::Shared(InconclusiveReason::IncompleteRecording));
        let unrecorded_write = (execution.round.may_have_unrecorded_write())
            .then_some(Caveat::Shared(InconclusiveReason::ProductionFailed));
        for &caveat in execution.caveats.iter().chain(&unrecorded_call).chain(&unrecorded_write) {
            let is_transient = matches!(
                caveat,
                Caveat::Unverified(_) | Caveat::Shared(InconclusiveReason::AmbiguousCall)
            );
            if !is_transient && !self.caveats.contains(&caveat) {
                self.caveats.push(caveat);
            }
        }
        [&execution.caveats[..], &self.caveats].concat()
    }
}

struct Pass<'a> {
    context: &'a Rc<RunContext>,
    log: &'a RunLog,
}

impl Pass<'_> {
    async fn start_sandboxes(&self, job: &SessionJob) -> Result<Sandboxes, ReplayError> {
        let input_id = self.context.session_sandbox_count.get();
        self.context.session_sandbox_count.set(input_id + 1);
        tracing::debug!("starting sandboxes for pass {} of a session", job.pass_count + 1);
        let step_count = input_id * SEQUENCE_STEP_COUNT % MAX_SEQUENCE_STEP_COUNT;
        let start_executor = async || {
            let (generation, time) = (job.generation.as_ref(), job.get_first_position().0);
            let executor = Executor::start(self.context, generation, time, "-session").await?;
            executor.set_sequences(&executor.read_sequences().await?, step_count as i64).await?;
            Ok::<_, ReplayError>(executor)
        };
        Ok(Sandboxes {
            executors: futures::try_join!(start_executor(), start_executor())?.into(),
            input_id,
            pass_count: 0,
            is_discarded: false,
            has_accepted_forgery: false,
            seen_sessions: HashSet::default(),
            checkpoints: HashMap::default(),
            suspended_row_count: 0,
            current_session: None,
            own_row_trials: Vec::new(),
        })
    }

    /// Gives some of the undecided targets of `job` two further rounds.
    async fn replay_session(
        &self,
        sandboxes: &mut Sandboxes,
        job: &mut SessionJob,
    ) -> Result<(), ReplayError> {
        let (context, session, target_indexes) =
            (self.context, job.get_session(), job.select_targets());
        let mut checkpoint = sandboxes.checkpoints.remove(&session).unwrap_or_default();
        sandboxes.current_session = Some(session);
        let (mut steps, has_missing_history) =
            job.fetch_steps(context, self.log, &target_indexes, checkpoint.position).await?;
        steps.retain(|step| {
            step.target_index.is_some()
                || !checkpoint.slow_requests.contains(&step.request.record.header.id)
        });
        if steps.len() > MAX_STEP_COUNT {
            job.stop_reason = Some(InconclusiveReason::Budget);
            return Ok(());
        }
        let (number, step_count) = (job.pass_count + 1, steps.len());
        tracing::debug!(
            "pass {number} has {step_count} steps for {} targets",
            target_indexes.len()
        );
        sandboxes.seen_sessions.insert(session);
        let gap = has_missing_history.then_some(Caveat::Shared(InconclusiveReason::SessionGap));
        checkpoint.caveats.extend(gap);
        for index in 0..steps.len() {
            self.execute_step(sandboxes, &mut checkpoint, job, &steps[index..]).await?;
        }
        for reexecution in target_indexes.iter().flat_map(|&index| &job.reexecutions[index]) {
            reexecution.record_failure(&context.comparator);
            tracing::debug!(
                "in a session replay: {}",
                context.scrub_text(&reexecution.to_string())
            );
        }
        sandboxes.pass_count += 1;
        checkpoint.pass_number = sandboxes.pass_count;
        if !context.is_keyless(&job.targets[0].request) {
            sandboxes.checkpoints.insert(session, checkpoint);
        }
        Ok(())
    }

    /// Executes the first of `steps` on both pairs.
    async fn execute_step(
        &self,
        sandboxes: &mut Sandboxes,
        checkpoint: &mut Checkpoint,
        job: &mut SessionJob,
        steps: &[Step],
    ) -> Result<(), ReplayError> {
        let (context, step) = (self.context, &steps[0]);
        let follows_requests = checkpoint
            .position
            .is_some_and(|(_, end)| step.position.0 < end + self.log.call_window);
        checkpoint.position = checkpoint.position.max(Some(step.position));
        checkpoint.slow_requests.extend(
            (step.position.0 + self.log.call_window < step.position.1)
                .then_some(step.request.record.header.id),
        );
        let mut executions = None;
        if let Some(subject) = Subject::load(context, self.log, &step.request).await? {
            let options = self.plan_round(&subject, job, steps, sandboxes.input_id);
            if let Some(index) = step.target_index.filter(|&index| job.may_need_own_rows(index)) {
                let (executor, identifiers) = (&sandboxes.executors[1], &checkpoint.identifiers[1]);
                let trial = OwnRowTrial::new(executor, identifiers, options);
                sandboxes.own_row_trials.push((index, trial));
            }
            let execute = async |executor: &mut Executor, identifiers: &SessionIdentifiers| {
                if step.target_index.is_some() {
                    executor.set_sequences(&executor.read_sequences().await?, 0).await?;
                }
                executor.execute_round(&subject, identifiers.clone(), options).await
            };
            let ([first, second], [left, right]) =
                (&mut sandboxes.executors, &checkpoint.identifiers);
            let (left, right) = futures::try_join!(execute(first, left), execute(second, right))?;
            executions = left.zip(right);
        }
        let Some((left, right)) = executions else {
            if step.target_index.is_some() {
                job.stop_reason = Some(InconclusiveReason::SandboxFailed);
            }
            return Ok(());
        };
        // Later steps may lack this one's writes. They run only to find all such steps at once.
        sandboxes.is_discarded |= (lacks_response(&left.round) || lacks_response(&right.round))
            && job.unanswered_requests.insert(step.request.record.header.id);
        // A restart erases what the other sessions have left in memory.
        if [&left, &right]
            .iter()
            .any(|it| it.round.list_observations().any(Observation::has_failed))
        {
            sandboxes.checkpoints.clear();
            sandboxes.suspended_row_count = 0;
        }
        sandboxes.is_discarded |= sandboxes.has_accepted_forgery;
        if left.has_accepted_forgery || right.has_accepted_forgery {
            sandboxes.has_accepted_forgery = true;
            job.forged_requests.insert(step.request.record.header.id);
        }
        checkpoint.has_inexact_clock |= !left.round.is_clock_exact || !right.round.is_clock_exact;
        for (pair_index, execution) in [left, right].into_iter().enumerate() {
            let (mut caveats, mut round) = (checkpoint.add_caveats(&execution), execution.round);
            (round.has_new_processes, round.is_clock_exact) = (true, !checkpoint.has_inexact_clock);
            round.follows_requests = follows_requests;
            checkpoint.identifiers[pair_index] = context.comparator.learn_identifiers(&round);
            let Some(index) = step.target_index.filter(|_| !sandboxes.is_discarded) else {
                continue;
            };
            let target = &mut job.targets[index];
            target.min_wait = target.min_wait.max(execution.required_wait);
            match &mut job.reexecutions[index] {
                Some(reexecution) => {
                    reexecution.add_caveats(caveats);
                    reexecution.add_round(&context.comparator, round);
                }
                reexecution => {
                    caveats.extend(target.discontinuity.map(Caveat::Shared));
                    let limits = RoundLimits {
                        max_round_count: MAX_ROUND_COUNT,
                        measuring: target.measuring,
                        shown_fields: Vec::new(),
                        were_sides_equal: target.were_sides_equal,
                    };
                    *reexecution =
                        Some(Reexecution::new(&context.comparator, round, caveats, limits));
                }
            }
        }
        Ok(())
    }

    /// Returns how to execute `subject`, which is the first of `steps`.
    fn plan_round(
        &self,
        subject: &Subject,
        job: &SessionJob,
        steps: &[Step],
        input_id: u64,
    ) -> RoundOptions {
        let (end, call_window) = (subject.get_end(), self.log.call_window);
        let mut near_steps = steps[1..].iter().take_while(|it| it.position.0 <= end + call_window);
        let is_before_target = near_steps.any(|later| later.target_index.is_some());
        // Work that stays in memory cannot be observed, so it gets production's time once a first pass
        // has left doubt.
        let has_late_work = job.pass_count > 0
            || !subject.get_last_call_delay().is_zero()
            || !self.context.routes.borrow().get_settle_time(subject.route).is_zero();
        let think_time = match steps.get(1).filter(|_| is_before_target && has_late_work) {
            Some(next) => next.position.0.duration_since(end).min(MAX_THINK_TIME),
            None => Duration::ZERO,
        };
        let own_wait = steps[0].target_index.map(|index| {
            match job.reexecutions[index].as_ref().and_then(Reexecution::get_repetition) {
                None => job.targets[index].first_wait.max(job.targets[index].min_wait),
                Some(repetition) if repetition.needs_full_wait => call_window,
                Some(_) => job.targets[index].min_wait,
            }
        });
        let reexecution = steps[0].target_index.and_then(|index| job.reexecutions[index].as_ref());
        RoundOptions {
            has_running_clock: (reexecution.and_then(Reexecution::get_repetition))
                .is_some_and(|repetition| repetition.needs_running_clock),
            tries_both_signatures: !job
                .forged_requests
                .contains(&steps[0].request.record.header.id),
            delays_slow_calls: steps[0].target_index.is_some(),
            time: steps[0].position.0,
            input_id,
            min_wait: think_time.max(own_wait.unwrap_or_default()),
            // A target may read what a slower side has yet to do.
            awaits_late_calls: is_before_target && job.pass_count > 0,
        }
    }

    /// Runs the trials of the targets that have matched. Returns whether that has used up `sandboxes`.
    async fn run_own_row_trials(
        &self,
        sandboxes: &mut Sandboxes,
        job: &mut SessionJob,
    ) -> Result<bool, ReplayError> {
        let (context, mut has_trial) = (self.context, false);
        for (index, trial) in std::mem::take(&mut sandboxes.own_row_trials) {
            let is_match = |found: &&Reexecution| {
                found.get_repetition().is_none()
                    && found.get_verdict(&context.comparator) == VerdictKind::Match
            };
            let Some(result) = job.reexecutions[index].as_ref().filter(is_match) else { continue };
            let target = &mut job.targets[index];
            let is_due = |subject: &Subject| {
                context.routes.borrow_mut().get_mut(subject.route).own_row_trials.try_acquire()
            };
            let subject = Subject::load(context, self.log, &target.request).await?;
            let Some(subject) = subject.filter(is_due) else { continue };
            has_trial = true;
            let executor = &mut sandboxes.executors[1];
            let is_repeated = match trial.repeat_match(context, executor, &subject, result).await {
                // The candidate's schema may refuse the control's rows.
                Err(error) if error.is_sandbox_failure() => false,
                result => result?,
            };
            target.may_need_own_rows = !is_repeated;
            let mut routes = context.routes.borrow_mut();
            routes.get_mut(subject.route).own_row_trials.record_attempt(is_repeated);
        }
        Ok(has_trial)
    }

    /// Looks for a background job if a second pass has left an effect of `job` unexplained. Returns
    /// `sandboxes` unless that has restarted some of them.
    async fn probe_background_jobs(
        &self,
        mut sandboxes: Sandboxes,
        job: &SessionJob,
    ) -> Result<Option<Sandboxes>, ReplayError> {
        let is_unexplained = |found: &&Reexecution| {
            job.pass_count == 2 && found.get_repetition().is_some() && found.has_effect_deviation()
        };
        let Some(reexecution) = job.reexecutions.iter().flatten().find(is_unexplained) else {
            return Ok(Some(sandboxes));
        };
        let executor = &mut sandboxes.executors[0];
        if executor.undo_writes().await.is_ok() {
            executor.probe_background_jobs(Some(reexecution.get_deciding_round())).await?;
        }
        Ok(None)
    }
}
