//! Executes a request after the earlier requests of its session, on the session's generation.
//!
//! Memory cannot be undone, so each round needs new sandboxes. A pass starts two pairs of them, and
//! runs the same sessions on both, one session after the other.

use std::rc::Rc;
use std::time::Duration;

use foldhash::HashMap;
use shadowtee_capture::Timestamp;
use shadowtee_cluster::Generation;
use shadowtee_diff::{Caveat, Measuring, Reexecution, RoundLimits, SessionIdentifiers};
use shadowtee_log::TimeRange;
use shadowtee_verdict::InconclusiveReason;

use super::Subject;
use super::executor::{Execution, Executor, RoundOptions};
use crate::ReplayError;
use crate::context::RunContext;
use crate::error::format_error_chain;
use crate::history::{MAX_LATENCY, fetch_histories};
use crate::intake::RecordedRequest;
use crate::run_log::RunLog;

const MAX_ROUND_COUNT: usize = 64;
/// A session whose sandboxes fail this often gets no verdicts.
const MAX_FAILURE_COUNT: usize = 2;
/// A longer session is not replayed again.
const MAX_REQUEST_COUNT: usize = 8192;
/// How much of production's time between two requests is reproduced.
const MAX_THINK_TIME: Duration = Duration::from_secs(1);
/// Each pass moves the sequences this far, which shows the values that follow from them.
const SEQUENCE_STEP_COUNT: i64 = 1000;

/// A request that needs a verdict.
pub(crate) struct SessionTarget {
    pub request: RecordedRequest,
    /// Why the session's earlier requests may not rebuild its state.
    pub discontinuity: Option<InconclusiveReason>,
    /// Effects are awaited at least this long in its first pass.
    pub first_wait: Duration,
    pub measuring: Measuring,
}

pub(crate) struct SessionJob {
    /// The snapshot has the writes of the requests up to this timestamp.
    pub snapshot_timestamp: Timestamp,
    /// In the session's order. There is at least one.
    pub targets: Vec<SessionTarget>,
}

/// The rounds of a target, or why it has none.
pub(crate) type SessionResult = Result<Reexecution, InconclusiveReason>;

struct Step {
    request: RecordedRequest,
    started_at: Timestamp,
    target_index: Option<usize>,
}

struct Progress<'a> {
    job: &'a SessionJob,
    /// In the order in which production began them.
    steps: Vec<Step>,
    has_missing_history: bool,
    /// Indexed like the targets.
    reexecutions: Vec<Option<Reexecution>>,
    failure_count: usize,
    /// Why the undecided targets get no further round.
    stop_reason: Option<InconclusiveReason>,
}

/// The targets of one session that a pass executes.
struct Selection {
    session_index: usize,
    target_indexes: Vec<usize>,
}

/// Returns the result of each target of each of `jobs`, which are on `generation`. `is_over_budget`
/// says whether a request with this timestamp may no longer be executed.
pub(crate) async fn replay_sessions(
    context: &Rc<RunContext>,
    log: &RunLog,
    generation: Option<&Generation>,
    jobs: &[SessionJob],
    is_over_budget: &dyn Fn(Timestamp) -> bool,
) -> Result<Vec<Vec<SessionResult>>, ReplayError> {
    let mut sessions = Vec::new();
    for job in jobs {
        sessions.push(Progress::load(context, log, job).await?);
    }
    let mut job_version = context.routes.borrow().background_jobs.version();
    for pass_index in 0.. {
        let new_job_version = context.routes.borrow().background_jobs.version();
        if std::mem::replace(&mut job_version, new_job_version) != new_job_version {
            // The rounds may have had the effects of a background job that has just been found.
            for reexecution in sessions.iter_mut().flat_map(|session| &mut session.reexecutions) {
                reexecution.take_if(|found| found.has_effect_deviation());
            }
        }
        for session in sessions.iter_mut().filter(|session| session.stop_reason.is_none()) {
            session
                .reexecutions
                .iter_mut()
                .flatten()
                .filter(|found| found.get_repetition().is_some())
                .for_each(|found| {
                    found.update_decision(&context.comparator);
                });
        }
        let selections = select_targets(&sessions, pass_index);
        if selections.is_empty() {
            break;
        }
        tracing::debug!(
            "pass {pass_index} replays {} of {} sessions",
            selections.len(),
            sessions.len()
        );
        let mut executors = None;
        for selection in selections {
            let session = &mut sessions[selection.session_index];
            if is_over_budget(session.job.targets[selection.target_indexes[0]].request.timestamp())
            {
                session.stop_reason = Some(InconclusiveReason::Budget);
                continue;
            }
            let pass = Pass { context, log, generation, index: pass_index };
            if let Err(error) =
                pass.replay_session(&mut executors, session, &selection.target_indexes).await
            {
                if !error.is_sandbox_failure() {
                    return Err(error);
                }
                tracing::warn!("a session replay failed: {}", format_error_chain(&error));
                executors = None;
                session.failure_count += 1;
                session.stop_reason = (session.failure_count == MAX_FAILURE_COUNT)
                    .then_some(InconclusiveReason::SandboxFailed);
            }
        }
        for executor in executors.iter_mut().flatten() {
            _ = executor.collect_statistics().await;
        }
    }
    let to_results = |Progress { reexecutions, stop_reason, .. }| {
        let to_result = |found: Option<Reexecution>| {
            let decided = found.filter(|found| found.get_repetition().is_none());
            decided.ok_or(stop_reason.unwrap_or(InconclusiveReason::SandboxFailed))
        };
        Vec::from_iter(reexecutions.into_iter().map(to_result))
    };
    Ok(sessions.into_iter().map(to_results).collect())
}

/// Returns the undecided targets that the pass executes. One request's further rounds usually decide
/// all that deviate alike, so only a few of those are taken at first.
fn select_targets(sessions: &[Progress], pass_index: u32) -> Vec<Selection> {
    let max_count = 1_usize << (2 * pass_index.saturating_sub(2)).min(16);
    let mut counts = HashMap::<u64, usize>::default();
    let mut is_selected = |reexecution: &Option<Reexecution>| {
        reexecution.as_ref().is_none_or(|reexecution| {
            reexecution.get_repetition().is_some() && {
                let count = counts.entry(reexecution.hash_deviations()).or_default();
                *count += 1;
                *count <= max_count
            }
        })
    };
    let active = sessions.iter().enumerate().filter(|(_, session)| session.stop_reason.is_none());
    let selections = active.map(|(session_index, session)| {
        let indexes = (0..session.reexecutions.len())
            .filter(|&index| is_selected(&session.reexecutions[index]));
        Selection { session_index, target_indexes: indexes.collect() }
    });
    selections.filter(|selection| !selection.target_indexes.is_empty()).collect()
}

impl<'a> Progress<'a> {
    async fn load(
        context: &RunContext,
        log: &RunLog,
        job: &'a SessionJob,
    ) -> Result<Self, ReplayError> {
        let last = &job.targets.last().expect("a job has a target").request;
        let (mut others, mut has_missing_history) = (Vec::new(), false);
        if !context.is_keyless(last) {
            let (limits, cursor) =
                ((&context.run.spec.replay).into(), last.timestamp() - Duration::from_nanos(1));
            let mut histories = fetch_histories(log, limits, &[last], cursor).await?;
            let history = histories.remove(&last.session).unwrap_or_default();
            has_missing_history = history.missing_through > job.snapshot_timestamp;
            // A request that was answered later may have begun earlier, as in a double submit.
            let range =
                TimeRange { after: last.timestamp(), through: last.timestamp() + log.call_window };
            let records = log
                .fetch_session_captures(&[(last.record.header.slot, last.session)], range)
                .await?
                .records;
            let get_start = |request: &RecordedRequest| get_start(context, request);
            let later = records.into_iter().filter_map(RecordedRequest::from_record);
            others = later.filter(|request| get_start(request) < get_start(last)).collect();
            log.fetch_calls(&mut others, cursor - MAX_LATENCY).await?;
            others.extend(history.requests);
        }
        let is_target = |request: &RecordedRequest| {
            job.targets
                .iter()
                .any(|target| target.request.record.header.id == request.record.header.id)
        };
        others
            .retain(|request| request.timestamp() > job.snapshot_timestamp && !is_target(request));
        let targets = job
            .targets
            .iter()
            .enumerate()
            .map(|(index, target)| (target.request.clone(), Some(index)));
        let mut steps =
            Vec::from_iter((others.into_iter().map(|request| (request, None)).chain(targets)).map(
                |(request, target_index)| Step {
                    started_at: get_start(context, &request),
                    request,
                    target_index,
                },
            ));
        steps.sort_by_key(|step| (step.started_at, step.request.timestamp()));
        Ok(Self {
            job,
            stop_reason: (steps.len() > MAX_REQUEST_COUNT).then_some(InconclusiveReason::Budget),
            steps,
            has_missing_history,
            reexecutions: job.targets.iter().map(|_| None).collect(),
            failure_count: 0,
        })
    }
}

fn get_start(context: &RunContext, request: &RecordedRequest) -> Timestamp {
    request.timestamp()
        - context.decode_record(&request.record).map_or(Duration::ZERO, |capture| capture.latency)
}

struct Pass<'a> {
    context: &'a Rc<RunContext>,
    log: &'a RunLog,
    generation: Option<&'a Generation>,
    index: u32,
}

impl Pass<'_> {
    async fn start_executor(&self, time: Timestamp) -> Result<Executor, ReplayError> {
        let executor = Executor::start(self.context, self.generation, time, "-session").await?;
        let step_count = i64::from(self.index) * SEQUENCE_STEP_COUNT;
        executor.set_sequences(&executor.read_sequences().await?, step_count).await?;
        Ok(executor)
    }

    /// Gives each of the session's `target_indexes` two further rounds.
    async fn replay_session(
        &self,
        executors: &mut Option<[Executor; 2]>,
        session: &mut Progress<'_>,
        target_indexes: &[usize],
    ) -> Result<(), ReplayError> {
        let (context, steps) = (self.context, &session.steps);
        let [first, second] = match executors {
            Some(executors) => executors,
            None => {
                let start = || self.start_executor(steps[0].started_at);
                executors.insert(futures::try_join!(start(), start())?.into())
            }
        };
        let get_target =
            |step: &Step| step.target_index.filter(|index| target_indexes.contains(index));
        let step_count =
            steps.iter().rposition(|step| get_target(step).is_some()).map_or(0, |index| index + 1);
        let mut identifiers = [(); 2].map(|()| SessionIdentifiers::default());
        // What earlier requests have left imperfect.
        let mut caveats = Vec::from_iter(
            session.has_missing_history.then_some(Caveat::Shared(InconclusiveReason::SessionGap)),
        );
        let mut is_clock_exact = true;
        for (step_index, step) in steps[..step_count].iter().enumerate() {
            let Some(subject) = Subject::load(context, self.log, &step.request).await? else {
                continue;
            };
            let target_index = get_target(step);
            let later_steps = &steps[step_index + 1..step_count];
            let is_before_target = (later_steps
                .iter()
                .take_while(|later| later.started_at <= subject.get_end() + self.log.call_window))
            .any(|later| get_target(later).is_some());
            let mut min_wait =
                self.get_think_time(&subject, later_steps.first().filter(|_| is_before_target));
            if let Some(index) = target_index {
                min_wait = min_wait.max(
                    match session.reexecutions[index].as_ref().and_then(Reexecution::get_repetition)
                    {
                        None => session.job.targets[index].first_wait,
                        Some(repetition) if repetition.needs_full_wait => self.log.call_window,
                        Some(_) => Duration::ZERO,
                    },
                );
            }
            let execute = async |executor: &mut Executor, identifiers: &SessionIdentifiers| {
                if target_index.is_some() {
                    executor.set_sequences(&executor.read_sequences().await?, 0).await?;
                }
                let options = RoundOptions {
                    time: step.started_at,
                    input_id: self.index.into(),
                    min_wait,
                    // A target may read what a slower side has yet to do.
                    awaits_late_calls: is_before_target && self.index > 0,
                };
                executor.execute_round(&subject, identifiers.clone(), options).await
            };
            let executions = futures::try_join!(
                execute(first, &identifiers[0]),
                execute(second, &identifiers[1])
            )?;
            let (Some(left), Some(right)) = executions else {
                if target_index.is_some() {
                    session.stop_reason = Some(InconclusiveReason::SandboxFailed);
                }
                continue;
            };
            is_clock_exact &= left.round.is_clock_exact && right.round.is_clock_exact;
            for (Execution { mut round, caveats: own_caveats }, identifiers) in
                [left, right].into_iter().zip(&mut identifiers)
            {
                (round.has_new_processes, round.is_clock_exact) = (true, is_clock_exact);
                *identifiers = context.comparator.learn_identifiers(&round);
                // The service handled a failure that production may not have had.
                let unrecorded_call = round
                    .has_unrecorded_call()
                    .then_some(Caveat::Shared(InconclusiveReason::IncompleteRecording));
                let new_caveats = Vec::from_iter(
                    own_caveats
                        .iter()
                        .chain(&unrecorded_call)
                        .filter(|own| is_lasting(own) && !caveats.contains(own))
                        .copied(),
                );
                caveats.extend(new_caveats);
                let Some(index) = target_index else { continue };
                let target = &session.job.targets[index];
                match &mut session.reexecutions[index] {
                    Some(reexecution) => reexecution.add_round(&context.comparator, round),
                    reexecution => {
                        let caveats = own_caveats
                            .into_iter()
                            .chain(caveats.clone())
                            .chain(target.discontinuity.map(Caveat::Shared));
                        let limits = RoundLimits {
                            max_round_count: MAX_ROUND_COUNT,
                            measuring: target.measuring,
                        };
                        *reexecution = Some(Reexecution::new(
                            &context.comparator,
                            round,
                            caveats.collect(),
                            limits,
                        ));
                    }
                }
            }
        }
        for reexecution in target_indexes.iter().flat_map(|&index| &session.reexecutions[index]) {
            reexecution.record_failure(&context.comparator);
            tracing::debug!(
                "in a session replay: {}",
                context.scrub_text(&reexecution.to_string())
            );
        }
        // The next session starts from the generation again.
        if futures::try_join!(first.undo_writes(), second.undo_writes()).is_err() {
            *executors = None;
            return Ok(());
        }
        let mut undecided = target_indexes
            .iter()
            .flat_map(|&index| &session.reexecutions[index])
            .filter(|found| found.get_repetition().is_some());
        if let Some(reexecution) =
            undecided.find(|found| found.has_effect_deviation()).filter(|_| self.index == 1)
        {
            first.probe_background_jobs(Some(reexecution.get_deciding_round())).await?;
            // The two pairs no longer have the same memory.
            *executors = None;
        }
        Ok(())
    }

    /// Returns how long to wait between `subject` and the `next` request. Work that stays in memory
    /// cannot be observed, so it gets production's time once a first pass has left doubt.
    fn get_think_time(&self, subject: &Subject, next: Option<&Step>) -> Duration {
        let has_late_work = !subject.get_last_call_delay().is_zero()
            || !self.context.routes.borrow().get_settle_time(subject.route).is_zero();
        let next = next.filter(|_| self.index > 0 || has_late_work);
        next.map_or(Duration::ZERO, |next| {
            next.started_at.duration_since(subject.get_end()).min(MAX_THINK_TIME)
        })
    }
}

/// Whether `caveat` can explain differences in the session's later requests too.
fn is_lasting(caveat: &Caveat) -> bool {
    !matches!(caveat, Caveat::Unverified(_) | Caveat::Shared(InconclusiveReason::AmbiguousCall))
}
