//! Queues the suspects, and runs the lanes and the session replays that execute them again.
//!
//! The concurrent replay continues meanwhile, and only the cursor waits.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::time::{Duration, Instant};

use foldhash::{HashMap, HashSet};
use shadowtee_capture::{GenerationId, SessionId, Timestamp};
use shadowtee_cluster::Generation;
use shadowtee_verdict::VerdictKind;
use tokio::sync::Notify;

use super::Partition;
use super::triage::{Need, Suspect};
use crate::ReplayError;
use crate::concurrent::{Contention, ScreenedRequest};
use crate::error::format_error_chain;
use crate::exclusive::{Lane, LaneResult, SessionJob, SessionTarget, Subject, replay_sessions};
use crate::generations::select_generation;
use crate::scheduler::Sequence;

/// Another lane starts when the oldest suspect has waited this long, and no lane is starting.
const MAX_QUEUE_TIME: Duration = Duration::from_secs(1);
/// This many lanes start whatever the host's load, because one may be waiting for a restart.
const MIN_LANE_COUNT: usize = 2;
/// The kernel's load averages have this many fractional bits.
const LOAD_SHIFT: u32 = 16;
/// How many suspects a lane looks at for one whose session no other lane has.
const MAX_SCAN_COUNT: usize = 1024;
/// After this many failures in a row, a generation gets no further lane.
const MAX_LANE_FAILURE_COUNT: u32 = 4;
/// The limits of one batch of session replays.
const MAX_BATCH_LENGTH: usize = 256;
const MAX_BATCH_BYTES: usize = 16 << 20;
/// A batch waits this long for further suspects.
const BATCH_DELAY: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct Suspects {
    /// Each with the time at which it was queued.
    lane_queue: RefCell<BTreeMap<Sequence, (Box<Suspect>, Instant)>>,
    lane_signal: Notify,
    /// A session's patches need its requests in order, so one lane has it at a time.
    busy_sessions: RefCell<HashSet<SessionId>>,
    lane_count: Cell<usize>,
    /// The lanes that have not executed a request yet.
    starting_lane_count: Cell<usize>,
    lane_failure_counts: RefCell<HashMap<GenerationId, u32>>,
    /// The generation on which a lane has exceeded the overlay quota.
    pub over_quota_generation: Cell<Option<GenerationId>>,
    session_queue: RefCell<VecDeque<Box<Suspect>>>,
    session_signal: Notify,
}

impl Partition {
    /// Settles `screened`, or queues it. `has_change_log` is about its session's generation.
    pub(super) fn route_screened(&self, screened: ScreenedRequest, has_change_log: bool) {
        let Some(sequence) = screened.sequence else {
            // It was compared before this attempt, and its patches are lost.
            screened.contentions.iter().for_each(Contention::excuse);
            screened
                .session
                .has_unpatched_rows
                .update(|had_them| had_them || screened.has_other_columns());
            return;
        };
        let has_lanes = has_change_log && self.context.run.spec.replay.max_lanes > 0;
        let Some((suspect, _)) = self.triage(Box::new(Suspect::new(screened)), has_lanes) else {
            return;
        };
        if has_lanes {
            self.queue_lane_suspect(sequence, suspect);
        } else {
            self.queue_session_replay(suspect);
        }
    }

    fn queue_lane_suspect(&self, sequence: Sequence, suspect: Box<Suspect>) {
        self.suspects.lane_queue.borrow_mut().insert(sequence, (suspect, Instant::now()));
        self.suspects.lane_signal.notify_one();
    }

    fn queue_session_replay(&self, suspect: Box<Suspect>) {
        self.suspects.session_queue.borrow_mut().push_back(suspect);
        self.suspects.session_signal.notify_one();
    }

    /// Starts a lane if the suspects need another. Call it several times a second.
    pub(super) fn add_lane_if_needed(self: &Rc<Self>) {
        let suspects = &self.suspects;
        let processor_count = std::thread::available_parallelism().map_or(1, usize::from);
        let (lane_count, queue) = (suspects.lane_count.get(), suspects.lane_queue.borrow());
        let is_waiting = |(suspect, queued_at): &(Box<Suspect>, Instant)| {
            (lane_count == 0 || queued_at.elapsed() >= MAX_QUEUE_TIME)
                && !suspects.busy_sessions.borrow().contains(&suspect.screened.request.session)
        };
        // On a saturated host, a further lane only slows the others.
        let has_processor =
            || rustix::system::sysinfo().loads[0] >> LOAD_SHIFT < processor_count as u64;
        if lane_count < self.context.run.spec.replay.max_lanes.min(processor_count)
            && (lane_count < MIN_LANE_COUNT || has_processor())
            && suspects.starting_lane_count.get() == 0
            && queue.values().take(MAX_SCAN_COUNT).any(is_waiting)
        {
            suspects.lane_count.set(lane_count + 1);
            suspects.starting_lane_count.set(1);
            self.context.spawn(self.clone().run_lane());
        }
    }

    fn take_lane_suspect(&self) -> Option<Box<Suspect>> {
        let (mut queue, mut busy_sessions) =
            (self.suspects.lane_queue.borrow_mut(), self.suspects.busy_sessions.borrow_mut());
        let mut waiting = queue.iter().take(MAX_SCAN_COUNT);
        let (&sequence, _) = waiting
            .find(|(_, (suspect, _))| busy_sessions.insert(suspect.screened.request.session))?;
        queue.remove(&sequence).map(|(suspect, _)| suspect)
    }

    async fn run_lane(self: Rc<Self>) -> Result<(), ReplayError> {
        let (suspects, mut lane, mut is_starting) = (&self.suspects, None, true);
        loop {
            let suspect = self.take_lane_suspect();
            let is_idle = suspect.is_none();
            if let Some(suspect) = suspect {
                suspects.lane_signal.notify_one();
                let session = suspect.screened.request.session;
                if let Some((suspect, need)) = self.triage(suspect, true) {
                    let mut on_started = || {
                        if std::mem::take(&mut is_starting) {
                            suspects.starting_lane_count.set(0);
                        }
                    };
                    Box::pin(self.execute_in_lane(&mut lane, suspect, need, &mut on_started))
                        .await?;
                }
                suspects.busy_sessions.borrow_mut().remove(&session);
                tokio::task::consume_budget().await;
            }
            if is_idle {
                if std::mem::take(&mut is_starting) {
                    suspects.starting_lane_count.set(0);
                }
                if tokio::time::timeout(MAX_QUEUE_TIME, suspects.lane_signal.notified())
                    .await
                    .is_err()
                    && let Some(idle_lane) = &mut lane
                    && idle_lane.collect_statistics().await.is_err()
                {
                    lane = None;
                }
            }
        }
    }

    async fn execute_in_lane(
        &self,
        lane: &mut Option<Lane>,
        mut suspect: Box<Suspect>,
        need: Need,
        on_started: &mut dyn FnMut(),
    ) -> Result<(), ReplayError> {
        let (context, screened) = (&self.context, &suspect.screened);
        let subject = Subject::load(context, &self.log, &screened.request).await?;
        let generation =
            subject.as_ref().and_then(|subject| self.select_lane_generation(subject.get_start()));
        let is_allowed =
            context.routes.borrow_mut().get_mut(screened.route).lane_executions.try_acquire();
        let mut result = None;
        if let Some((subject, generation)) = subject.zip(generation).filter(|_| is_allowed) {
            subject.next_wait.set(self.plan_first_wait(&suspect));
            let patches = screened.session.get_patches();
            let execution = async {
                // A lane cannot go back to an older generation, but its window may still reach that far.
                lane.take_if(|lane| lane.generation.1 < generation.timestamp);
                let lane = match lane {
                    Some(lane) => lane,
                    None => {
                        lane.insert(Lane::start(context, &generation, subject.get_start()).await?)
                    }
                };
                on_started();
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
            // A lane cannot reproduce a request whose masked token is looked up by its hash, for example.
            let is_useful = execution.as_ref().is_ok_and(|result| {
                result.as_ref().is_none_or(|found| {
                    found.reexecution.is_reproduced() || context.run.spec.control.is_none()
                })
            });
            context
                .routes
                .borrow_mut()
                .get_mut(screened.route)
                .lane_executions
                .record_attempt(is_useful);
            let mut failure_counts = self.suspects.lane_failure_counts.borrow_mut();
            match execution {
                Ok(found) => {
                    result = found;
                    failure_counts.remove(&generation.id);
                }
                Err(error) if error.is_sandbox_failure() => {
                    tracing::warn!("a lane failed: {}", format_error_chain(&error));
                    *failure_counts.entry(generation.id).or_default() += 1;
                    *lane = None;
                    if let Some(sequence) = screened.sequence.filter(|_| !suspect.has_failed_lane) {
                        suspect.has_failed_lane = true;
                        self.queue_lane_suspect(sequence, suspect);
                        return Ok(());
                    }
                }
                Err(error) => return Err(error),
            }
        }
        if let Some(lane) = lane.as_ref().filter(|lane| lane.is_over_quota()) {
            self.suspects.over_quota_generation.set(Some(lane.generation.0));
        }
        let suspect = match result {
            Some(LaneResult { reexecution, patches }) => {
                let session = &screened.session;
                match patches {
                    Some(patches) if reexecution.is_reproduced() => session.add_patches(patches),
                    // A candidate with an unaccepted extra or missing row has failed anyway.
                    None if reexecution.get_verdict(&context.comparator)
                        == VerdictKind::Mismatch
                        && !reexecution.is_accepted(&context.comparator) => {}
                    Some(patches) if patches.is_empty() => {}
                    _ => session.has_unpatched_rows.set(true),
                }
                self.weigh_lane_result(suspect, need, reexecution)
            }
            None => {
                screened
                    .session
                    .has_unpatched_rows
                    .update(|had_them| had_them || screened.has_other_columns());
                // A session replay is too dear for the lanes' sample of matches.
                suspect.is_verified = false;
                Some(suspect)
            }
        };
        suspect.into_iter().for_each(|suspect| self.queue_session_replay(suspect));
        Ok(())
    }

    /// Returns the newest generation that precedes `timestamp`, unless its lanes keep failing.
    fn select_lane_generation(&self, timestamp: Timestamp) -> Option<Generation> {
        let (plan, failure_counts) =
            (self.plan.borrow(), self.suspects.lane_failure_counts.borrow());
        let available = plan.generations.iter().filter(|generation| self.is_available(generation));
        let generation = select_generation(available, timestamp)?;
        (failure_counts.get(&generation.id) < Some(&MAX_LANE_FAILURE_COUNT))
            .then(|| generation.clone())
    }

    pub(super) async fn run_session_replays(self: Rc<Self>) -> Result<(), ReplayError> {
        loop {
            if self.suspects.session_queue.borrow().is_empty() {
                self.suspects.session_signal.notified().await;
                tokio::time::sleep(BATCH_DELAY).await;
            }
            let batch = self.take_session_batch();
            let Some(first) = batch.first().map(|session| &session[0].0.screened) else { continue };
            let generation = self.generations.get_generation(&first.session);
            let jobs =
                Vec::from_iter(batch.iter().map(|suspects| self.build_session_job(suspects)));
            let is_over_budget = |timestamp| self.is_over_budget(timestamp, Need::Suspicion);
            let results = replay_sessions(
                &self.context,
                &self.log,
                generation.as_ref(),
                &jobs,
                &is_over_budget,
            );
            let results = Box::pin(results).await?.into_iter().flatten();
            for ((suspect, need), result) in batch.into_iter().flatten().zip(results) {
                self.weigh_session_result(suspect, need, result);
            }
        }
    }

    /// Removes the oldest suspects that are on one generation, and groups them by session.
    fn take_session_batch(&self) -> Vec<Vec<(Box<Suspect>, Need)>> {
        let mut sessions = Vec::<Vec<(Box<Suspect>, Need)>>::new();
        let (mut length, mut byte_count, mut generation) = (0, 0, None);
        let mut others = Vec::new();
        while length < MAX_BATCH_LENGTH
            && byte_count < MAX_BATCH_BYTES
            && let Some(suspect) = self.suspects.session_queue.borrow_mut().pop_front()
        {
            let session = suspect.screened.session.clone();
            if *generation.get_or_insert(*session.generation) != *session.generation {
                others.push(suspect);
                continue;
            }
            let entry = match suspect.lane_result {
                Some(_) => {
                    self.check_session_backoff(suspect).map(|suspect| (suspect, Need::Suspicion))
                }
                None => self.triage(suspect, false),
            };
            let Some(entry) = entry else { continue };
            (length, byte_count) =
                (length + 1, byte_count + entry.0.screened.request.get_decoded_size());
            match sessions
                .iter_mut()
                .find(|known| Rc::ptr_eq(&known[0].0.screened.session, &session))
            {
                Some(known) => known.push(entry),
                None => sessions.push(vec![entry]),
            }
        }
        others
            .into_iter()
            .rev()
            .for_each(|suspect| self.suspects.session_queue.borrow_mut().push_front(suspect));
        sessions
            .iter_mut()
            .for_each(|suspects| suspects.sort_by_key(|entry| entry.0.screened.sequence));
        sessions
    }

    fn build_session_job(&self, suspects: &[(Box<Suspect>, Need)]) -> SessionJob {
        let targets = suspects.iter().map(|(suspect, _)| SessionTarget {
            request: suspect.screened.request.clone(),
            discontinuity: suspect.screened.discontinuity,
            first_wait: self.plan_first_wait(suspect),
            measuring: self.plan_measuring(suspect),
        });
        let snapshot_timestamp = suspects[0].0.screened.session.snapshot_timestamp;
        SessionJob { snapshot_timestamp, targets: targets.collect() }
    }
}
