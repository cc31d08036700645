//! Runs the lanes, which execute suspects on production's state.
//!
//! The concurrent replay continues meanwhile, and only the cursor waits.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use shadowtee_capture::{GenerationId, Timestamp};
use shadowtee_cluster::Generation;
use shadowtee_verdict::{InconclusiveReason, VerdictKind};

use super::Partition;
use super::runners::{RunnerId, RunnerPool};
use super::session_queue::SessionQueue;
use super::triage::{Need, Suspect};
use crate::ReplayError;
use crate::error::format_error_chain;
use crate::exclusive::{Lane, LaneResult, Subject, lacks_response};
use crate::generations::select_generation;

/// This many lanes start whatever the host's load, because one may be waiting for a restart.
const MIN_LANE_COUNT: usize = 2;
/// After this many failures in a row, a generation gets no lane for `RETRY_DELAY`.
const MAX_FAILURE_COUNT: u32 = 4;
const RETRY_DELAY: Duration = Duration::from_secs(60);

/// The failures of a generation's lanes that no request caused, since its last success.
struct LaneFailures {
    count: u32,
    failed_at: Instant,
    /// Whether the last lane did not start. Otherwise it could not apply production's changes.
    is_startup_failure: bool,
}

impl LaneFailures {
    fn is_blocking(&self) -> bool {
        self.count >= MAX_FAILURE_COUNT && self.failed_at.elapsed() < RETRY_DELAY
    }
}

#[derive(Default)]
pub(super) struct Lanes {
    /// A session's patches need its requests in order, so one lane has it at a time.
    queue: RefCell<SessionQueue<Box<Suspect>>>,
    runners: RunnerPool,
    failures: RefCell<HashMap<GenerationId, LaneFailures>>,
    /// The generation on which a lane has exceeded the overlay quota.
    pub over_quota_generation: Cell<Option<GenerationId>>,
}

impl Lanes {
    pub fn push(&self, suspect: Box<Suspect>) {
        let (session, order) = (suspect.screened.request.session, suspect.get_order());
        self.queue.borrow_mut().push(session, None, (order, suspect), Instant::now());
        self.runners.notify_runners();
    }

    /// Whether a queued request of the session of `suspect` comes first if that is ordered by its end.
    fn has_overlapping_suspect(&self, suspect: &Suspect) -> bool {
        let request = &suspect.screened.request;
        let next = self.queue.borrow().get_first_order(request.session);
        next.is_some_and(|(time, _)| time < request.timestamp())
    }
}

impl Partition {
    /// Call it several times a second.
    pub(super) fn add_lane_if_needed(self: &Rc<Self>) {
        let waiting_since = self.lanes.queue.borrow().get_waiting_since();
        if let Some(id) = self.try_add_runner(&self.lanes.runners, waiting_since, MIN_LANE_COUNT) {
            self.context.spawn(self.clone().run_lane(id));
        }
    }

    async fn run_lane(self: Rc<Self>, id: RunnerId) -> Result<(), ReplayError> {
        let (Lanes { queue, runners, .. }, mut lane) = (&self.lanes, None::<Lane>);
        loop {
            let session = queue.borrow_mut().reserve_session(id, Instant::now());
            let Some(session) = session else {
                if !runners.wait_for_work(id).await
                    && let Some(idle_lane) = &mut lane
                    && idle_lane.collect_statistics().await.is_err()
                {
                    lane = None;
                }
                continue;
            };
            let suspect = queue.borrow_mut().pop_if(session, |_| true);
            if let Some((suspect, need)) = suspect.and_then(|suspect| self.triage(suspect, true)) {
                Box::pin(self.execute_in_lane(&mut lane, suspect, need, id)).await?;
            }
            queue.borrow_mut().release_session(session, None, Instant::now());
            tokio::task::consume_budget().await;
        }
    }

    async fn execute_in_lane(
        &self,
        lane: &mut Option<Lane>,
        mut suspect: Box<Suspect>,
        need: Need,
        id: RunnerId,
    ) -> Result<(), ReplayError> {
        let (context, screened) = (&self.context, &suspect.screened);
        let subject = Subject::load(context, &self.log, &screened.request).await?;
        let generation =
            subject.as_ref().and_then(|subject| self.select_lane_generation(subject.get_start()));
        let blocking_failure = generation.as_ref().and_then(|generation| {
            let failures = self.lanes.failures.borrow();
            failures
                .get(&generation.id)
                .filter(|it| it.is_blocking())
                .map(|it| it.is_startup_failure)
        });
        let generation = generation.filter(|_| blocking_failure.is_none());
        let is_allowed = (context.routes.borrow_mut().get_mut(screened.route))
            .try_acquire_lane(screened.request.timestamp(), need == Need::Verification);
        let mut result = None;
        if let Some((mut subject, generation)) = subject.zip(generation).filter(|_| is_allowed) {
            subject.next_wait.set(self.plan_lane_wait(&suspect, &subject));
            subject.min_wait.set(self.plan_min_wait(&suspect));
            // Equal calls show that a cache is refreshed only if they are production's.
            subject.were_sides_equal =
                !screened.may_differ() && !screened.screening.has_call_deviation();
            subject.shown_fields = screened.screening.list_candidate_fields();
            subject.may_lack_own_values = screened.session.has_unreproduced_write.get()
                && !screened.screening.is_reproduced();
            subject.previous_write_at = screened.previous_write_at;
            if let Some(request) = suspect.predecessor.as_ref().filter(|_| screened.may_differ()) {
                subject.predecessor =
                    Subject::load(context, &self.log, request).await?.map(Box::new);
            }
            if suspect.first_lane_result.is_some() {
                subject.load_earlier_writes(context, &self.log, &screened.request).await?;
            }
            let patches = screened.session.patches.borrow().clone();
            let execution = async {
                // A lane cannot go back to an older generation, but its window may still reach that far.
                lane.take_if(|lane| lane.generation.1 < generation.timestamp || lane.is_outdated());
                let lane = match lane {
                    Some(lane) => lane,
                    None => {
                        lane.insert(Lane::start(context, &generation, subject.get_start()).await?)
                    }
                };
                self.lanes.runners.mark_started(id);
                lane.execute(&subject, &patches).await
            };
            let started_at = Instant::now();
            let execution = execution.await;
            if let Ok(Some(found)) = &execution {
                let verdict = found.reexecution.get_verdict(&context.comparator);
                tracing::debug!(
                    "{verdict:?} in a lane after {:?}: {}",
                    started_at.elapsed(),
                    context.scrub_text(&found.reexecution.to_string())
                );
            }
            let is_outdated = lane.as_ref().is_some_and(Lane::is_outdated);
            // A lane cannot reproduce a request whose masked token is looked up by its hash, for example.
            let was_useful = match &execution {
                Ok(Some(LaneResult { reexecution, .. })) => {
                    let has_failed = reexecution.get_deciding_round().has_unreproduced_error();
                    let is_reproduced =
                        reexecution.is_reproduced() || context.run.spec.control.is_none();
                    (!has_failed).then_some(is_reproduced)
                }
                Ok(None) => None,
                Err(_) => (!is_outdated).then_some(false),
            };
            if let Some(was_useful) = was_useful {
                context.routes.borrow_mut().get_mut(screened.route).record_lane_attempt(was_useful);
            }
            let mut failures = self.lanes.failures.borrow_mut();
            match execution {
                Ok(Some(found))
                    if !suspect.has_failed_lane
                        && lacks_response(found.reexecution.get_deciding_round()) =>
                {
                    (*lane, suspect.has_failed_lane) = (None, true);
                    self.lanes.push(suspect);
                    return Ok(());
                }
                Ok(found) => {
                    result = found;
                    failures.remove(&generation.id);
                }
                Err(error) if error.is_sandbox_failure() && is_outdated => {
                    *lane = None;
                    self.lanes.push(suspect);
                    return Ok(());
                }
                Err(error) if error.is_sandbox_failure() => {
                    tracing::warn!("a lane failed: {}", format_error_chain(&error));
                    if !lane.as_ref().is_some_and(Lane::has_sent_request) {
                        let count = failures.get(&generation.id).map_or(0, |it| it.count) + 1;
                        let (failed_at, is_startup_failure) = (Instant::now(), lane.is_none());
                        failures.insert(
                            generation.id,
                            LaneFailures { count, failed_at, is_startup_failure },
                        );
                    }
                    *lane = None;
                    suspect.has_unfinished_deviation |= subject.has_deviated.get();
                    if !std::mem::replace(&mut suspect.has_failed_lane, true) {
                        self.lanes.push(suspect);
                        return Ok(());
                    }
                }
                Err(error) => return Err(error),
            }
        }
        if let Some(lane) = lane.as_ref().filter(|lane| lane.is_over_quota()) {
            self.lanes.over_quota_generation.set(Some(lane.generation.0));
        }
        let needs_earlier_writes = |found: &mut LaneResult| {
            found.has_unlogged_access
                && !screened.is_first
                && self.is_unconfirmed_mismatch(&found.reexecution, screened)
        };
        if let Some(first) = suspect.first_lane_result.take() {
            result = Some(self.select_lane_result(*first, result));
        } else if let Some(first) = result.take_if(needs_earlier_writes) {
            suspect.first_lane_result = Some(Box::new(first));
            self.lanes.push(suspect);
            return Ok(());
        }
        let suspect = match result {
            Some(LaneResult {
                reexecution,
                patches,
                sequences,
                committed_at,
                has_unlogged_access,
            }) => {
                suspect.lacks_own_writes = has_unlogged_access && !screened.is_first;
                let session = &screened.session;
                // Where the concurrent replay lacked production's state, so would a session replay.
                suspect.lacks_own_rows = session.has_unpatched_rows.get()
                    || session.has_rejected_rows.get() && screened.screening.is_reproduced();
                suspect.had_patches = session.patches.borrow().list_tables().next().is_some();
                if let Some(time) = suspect.provisional_commit.take() {
                    session.patches.borrow_mut().remove_commit(time);
                }
                let has_patches =
                    patches.as_ref().is_some_and(|it| it.columns.len() + it.inserts.len() > 0);
                context.routes.borrow_mut().get_mut(screened.route).has_patches |=
                    patches.as_ref().is_some_and(|patches| !patches.is_default());
                session.patches.borrow_mut().sequences.extend(sequences);
                if patches.is_none() {
                    session.patches.borrow_mut().remove_inserts();
                }
                match patches {
                    Some(patches) if reexecution.is_reproduced() => {
                        let has_room = session.patches.borrow_mut().extend(patches, committed_at);
                        session.has_unpatched_rows.update(|had_them| had_them || !has_room);
                    }
                    None if reexecution.get_verdict(&context.comparator)
                        == VerdictKind::Mismatch
                        && !reexecution.is_accepted(&context.comparator) =>
                    {
                        session.has_rejected_rows.set(true);
                    }
                    Some(patches) if patches.is_default() => {}
                    _ => session.has_unpatched_rows.set(true),
                }
                // It may have read what an overlapping request of its session wrote, as a double submit
                // does. That one may in turn need its patches.
                if !suspect.is_ordered_by_end
                    && (!reexecution.get_deciding_round().has_reference_rows()
                        || reexecution.get_verdict(&context.comparator) == VerdictKind::Mismatch)
                    && self.lanes.has_overlapping_suspect(&suspect)
                {
                    suspect.is_ordered_by_end = true;
                    suspect.provisional_commit = has_patches.then_some(committed_at);
                    self.lanes.push(suspect);
                    return Ok(());
                }
                if !reexecution.is_reproduced()
                    && context.routes.borrow().has_patches(screened.route)
                {
                    session.has_unreproduced_write.set(true);
                }
                self.weigh_lane_result(suspect, need, reexecution)
            }
            None => {
                tracing::debug!(
                    "no lane has the state of a request to {}",
                    screened.screening.route()
                );
                screened.record_missing_patches();
                let is_stalled = is_allowed && lane.as_ref().is_some_and(Lane::is_stalled);
                let reason = match blocking_failure {
                    Some(true) => Some(InconclusiveReason::SandboxFailed),
                    Some(false) => Some(InconclusiveReason::State),
                    None => is_stalled.then_some(InconclusiveReason::State),
                };
                if need == Need::Verification && reason.is_some() {
                    self.settle_screened(*suspect, reason);
                    return Ok(());
                }
                if need == Need::Verification {
                    context.routes.borrow_mut().get_mut(screened.route).cancel_verification(true);
                }
                // Without a change log, session replays have their own sample of matches.
                suspect.is_verified &= suspect.has_failed_lane;
                Some(suspect)
            }
        };
        // A request that was compared before this attempt needs no verdict.
        let suspect = suspect.filter(|suspect| suspect.screened.sequence.is_some());
        suspect.into_iter().for_each(|suspect| self.session_replays.push(suspect));
        Ok(())
    }

    /// Returns the newest generation that precedes `timestamp`.
    fn select_lane_generation(&self, timestamp: Timestamp) -> Option<Generation> {
        let plan = self.plan.borrow();
        let available = plan.generations.iter().filter(|generation| self.is_available(generation));
        select_generation(available, timestamp).cloned()
    }
}
