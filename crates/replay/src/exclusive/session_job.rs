//! The requests of one session that need a verdict, and the rounds that they have had.

use std::time::Duration;

use foldhash::{HashMap, HashSet};
use shadowtee_capture::{CaptureId, SessionId, Timestamp};
use shadowtee_cluster::Generation;
use shadowtee_diff::{Measuring, Reexecution};
use shadowtee_log::TimeRange;
use shadowtee_verdict::InconclusiveReason;

use crate::ReplayError;
use crate::context::RunContext;
use crate::history::{MAX_LATENCY, fetch_histories};
use crate::intake::RecordedRequest;
use crate::run_log::RunLog;

/// A job whose sandboxes fail this often gets no verdicts.
const MAX_FAILURE_COUNT: usize = 2;
/// A job in which a further request lacks a response in this many passes gets no verdicts.
const MAX_DISCARDED_PASS_COUNT: usize = 4;
/// A request with a lane's result gets no further pass if this many have not reproduced it.
const MAX_UNREPRODUCED_PASS_COUNT: u32 = 8;

/// A request that needs a verdict.
pub(crate) struct SessionTarget {
    pub request: RecordedRequest,
    /// Why the session's earlier requests may not rebuild its state.
    pub discontinuity: Option<InconclusiveReason>,
    /// Effects are awaited at least this long in its first pass.
    pub first_wait: Duration,
    /// The same for every pass.
    pub min_wait: Duration,
    pub measuring: Measuring,
    pub has_lane_result: bool,
    /// Whether it may match only for the candidate's rows that its lane lacked. A pass can rule that out.
    pub may_need_own_rows: bool,
    /// Whether the sides did the same in the concurrent replay.
    pub were_sides_equal: bool,
    /// Whether it precedes every request that was answered after it, even one that began earlier.
    pub is_ordered_by_end: bool,
}

/// The rounds of a target, or why it has none.
pub(crate) type SessionResult = Result<Reexecution, InconclusiveReason>;

/// When production began a request and when it answered it. A session is replayed in this order.
pub(super) type Position = (Timestamp, Timestamp);

pub(super) struct Step {
    pub request: RecordedRequest,
    pub position: Position,
    /// Present if the pass gives it rounds.
    pub target_index: Option<usize>,
}

pub(crate) struct SessionJob {
    pub(super) generation: Option<Generation>,
    /// There is at least one.
    pub(super) targets: Vec<SessionTarget>,
    /// These two are indexed like `targets`.
    pub(super) reexecutions: Vec<Option<Reexecution>>,
    positions: Vec<Position>,
    /// How many passes it has had. Each gives some of the targets two rounds.
    pub(super) pass_count: u32,
    failure_count: usize,
    /// The requests that have lacked a response in some pass.
    pub(super) unanswered_requests: HashSet<CaptureId>,
    /// The refused writes that the sides have accepted with a valid signature in some pass.
    pub(super) forged_requests: HashSet<CaptureId>,
    discarded_pass_count: usize,
    /// The version of the background jobs that the rounds exclude.
    background_version: usize,
    /// Why the undecided targets get no further round.
    pub stop_reason: Option<InconclusiveReason>,
}

fn get_position(context: &RunContext, request: &RecordedRequest) -> Position {
    let capture = context.decode_record(&request.record);
    let end = request.timestamp();
    (end - capture.map_or(Duration::ZERO, |capture| capture.latency), end)
}

fn is_undecided(reexecution: &Option<Reexecution>) -> bool {
    reexecution.as_ref().is_none_or(|found| found.get_repetition().is_some())
}

impl SessionJob {
    pub fn new(
        context: &RunContext,
        generation: Option<Generation>,
        targets: Vec<SessionTarget>,
    ) -> Self {
        let positions = targets.iter().map(|target| get_position(context, &target.request));
        Self {
            generation,
            reexecutions: targets.iter().map(|_| None).collect(),
            positions: positions.collect(),
            targets,
            pass_count: 0,
            failure_count: 0,
            unanswered_requests: HashSet::default(),
            forged_requests: HashSet::default(),
            discarded_pass_count: 0,
            background_version: context.routes.borrow().background_jobs.version(),
            stop_reason: None,
        }
    }

    pub fn get_session(&self) -> SessionId {
        self.targets[0].request.session
    }

    pub fn is_finished(&self) -> bool {
        self.stop_reason.is_some() || !self.reexecutions.iter().any(is_undecided)
    }

    /// Decides again, with what other requests have shown since its last pass.
    pub fn update_decisions(&mut self, context: &RunContext) {
        let version = context.routes.borrow().background_jobs.version();
        let has_new_jobs = std::mem::replace(&mut self.background_version, version) != version;
        for (reexecution, target) in self.reexecutions.iter_mut().zip(&self.targets) {
            // The rounds may have had the effects of a background job that has just been found.
            reexecution.take_if(|found| has_new_jobs && found.has_effect_deviation());
            if let Some(found) = reexecution.as_mut().filter(|it| it.get_repetition().is_some()) {
                found.update_decision(&context.comparator);
                if target.has_lane_result
                    && self.pass_count >= MAX_UNREPRODUCED_PASS_COUNT
                    && found.get_repetition().is_some()
                    && !found.is_reproduced()
                {
                    found.withhold_verdict(InconclusiveReason::Nondeterministic);
                }
            }
        }
    }

    /// Returns the hash of each undecided target's deviations, or `None` if it has had no round.
    pub fn list_open_deviations(&self) -> impl Iterator<Item = Option<u64>> {
        let undecided = self.reexecutions.iter().filter(|found| is_undecided(found));
        undecided.map(|found| found.as_ref().map(Reexecution::hash_deviations))
    }

    /// Returns the indexes of the targets of the next pass. One request's further rounds usually
    /// decide all that deviate alike, so only a few of those are taken at first.
    pub(super) fn select_targets(&self) -> Vec<usize> {
        let max_count = 1_usize << (2 * self.pass_count.saturating_sub(3)).min(16);
        let mut counts = HashMap::<u64, usize>::default();
        let is_selected = |&index: &usize| {
            let reexecution = &self.reexecutions[index];
            is_undecided(reexecution)
                && reexecution.as_ref().is_none_or(|found| {
                    let count = counts.entry(found.hash_deviations()).or_default();
                    *count += 1;
                    *count <= max_count
                })
        };
        (0..self.targets.len()).filter(is_selected).collect()
    }

    /// Returns the position of the earliest of the targets of the next pass.
    pub(super) fn get_first_position(&self) -> Position {
        let positions = self.select_targets().into_iter().map(|index| self.positions[index]);
        positions.min().unwrap_or_default()
    }

    pub(super) fn record_failure(&mut self) {
        self.failure_count += 1;
        if self.failure_count == MAX_FAILURE_COUNT {
            self.stop_reason = Some(InconclusiveReason::SandboxFailed);
        }
    }

    pub(super) fn record_discarded_pass(&mut self) {
        self.discarded_pass_count += 1;
        if self.discarded_pass_count == MAX_DISCARDED_PASS_COUNT {
            self.stop_reason = Some(InconclusiveReason::Nondeterministic);
        }
    }

    /// See [`SessionTarget::may_need_own_rows`].
    pub fn may_need_own_rows(&self, target_index: usize) -> bool {
        self.targets[target_index].may_need_own_rows
    }

    /// Returns the result of each target.
    pub fn into_results(self) -> impl Iterator<Item = SessionResult> {
        let reason = self.stop_reason.unwrap_or(InconclusiveReason::SandboxFailed);
        (self.reexecutions.into_iter())
            .map(move |found| found.filter(|found| found.get_repetition().is_none()).ok_or(reason))
    }

    /// Returns the session's requests since the snapshot, through the last of `target_indexes`, except
    /// those of the passes that ended at `after`. Also returns whether some are no longer in the log.
    pub(super) async fn fetch_steps(
        &self,
        context: &RunContext,
        log: &RunLog,
        target_indexes: &[usize],
        after: Option<Position>,
    ) -> Result<(Vec<Step>, bool), ReplayError> {
        let mut steps = Vec::from_iter(target_indexes.iter().map(|&index| Step {
            request: self.targets[index].request.clone(),
            position: self.positions[index],
            target_index: Some(index),
        }));
        let last = steps.iter().max_by_key(|step| step.position).expect("a pass has a target");
        if context.is_keyless(&last.request) {
            return Ok((steps, false));
        }
        // The snapshot has the writes of the requests up to its timestamp.
        let snapshot_timestamp = self.generation.as_ref().map_or(Timestamp(0), |it| it.timestamp);
        let (mut history, mut missing_through) = (Vec::new(), Timestamp(0));
        let (last_position, end) = (last.position, last.request.timestamp());
        let searched_through = after.map_or(end, |(start, _)| start) - Duration::from_nanos(1);
        if after.is_none() {
            let limits = (&context.run.spec.replay).into();
            let histories =
                fetch_histories(log, limits, &[&last.request], searched_through).await?;
            let found = histories.into_values().next().unwrap_or_default();
            (history, missing_through) = (found.requests, found.missing_through);
        }
        // A request that was answered later may have begun earlier, as in a double submit.
        let range = TimeRange { after: searched_through, through: end + log.call_window };
        let key = (last.request.record.header.slot, last.request.session);
        let lookup = log.fetch_session_captures(&[key], range).await?;
        missing_through = missing_through.max(lookup.purged_through.unwrap_or_default());
        let is_needed = |request: &RecordedRequest| {
            let id = request.record.header.id;
            request.timestamp() > snapshot_timestamp
                && steps.iter().all(|step| step.request.record.header.id != id)
                && Some(get_position(context, request)).is_some_and(|position| {
                    let is_new = |after: Position| {
                        after < position || after.1 + log.call_window < position.1
                    };
                    after.is_none_or(is_new) && position <= last_position
                })
        };
        let newer = lookup.records.into_iter().filter_map(RecordedRequest::from_record);
        let mut newer = Vec::from_iter(newer.filter(is_needed));
        log.fetch_calls(&mut newer, searched_through - MAX_LATENCY).await?;
        history.retain(is_needed);
        steps.extend(history.into_iter().chain(newer).map(|request| Step {
            position: get_position(context, &request),
            request,
            target_index: None,
        }));
        steps.sort_by_key(|step| step.position);
        for index in 0..steps.len() {
            let (_, end) = steps[index].position;
            if steps[index].target_index.is_some_and(|index| self.targets[index].is_ordered_by_end)
                && let Some(first) = steps[..index].iter().position(|step| step.position.1 > end)
            {
                steps[first..=index].rotate_right(1);
            }
        }
        Ok((steps, missing_through > snapshot_timestamp))
    }
}
