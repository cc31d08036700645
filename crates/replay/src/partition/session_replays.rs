//! Runs the session replays of the suspects that no lane has decided.
//!
//! A job's first pass runs on sandboxes that keep running, so that a long session continues where it
//! stopped. Further passes need new sandboxes, and have runners of their own.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use shadowtee_capture::SessionId;
use shadowtee_verdict::InconclusiveReason;

use super::Partition;
use super::runners::{RunnerId, RunnerPool};
use super::session_queue::SessionQueue;
use super::triage::{Need, Suspect};
use crate::ReplayError;
use crate::exclusive::{SessionJob, SessionReplayer, SessionTarget};

/// The limits of one job.
const MAX_TARGET_COUNT: usize = 256;
const MAX_TARGET_BYTES: usize = 16 << 20;
/// No first pass starts while this many times as much has had one, and is not settled.
const MAX_UNSETTLED_FACTOR: usize = 8;
/// A runner that has had no job for this long ends, with its sandboxes.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, PartialEq, Eq)]
enum PassKind {
    First,
    Further,
}

/// A job with its suspects.
struct PendingJob {
    /// Increases in the order of the session's jobs.
    number: u64,
    job: SessionJob,
    suspects: Vec<(Box<Suspect>, Need)>,
    /// The hashes of the deviations that it is investigating.
    claims: Vec<u64>,
}

/// The jobs that investigate one set of deviations.
#[derive(Default)]
struct Investigation {
    active_count: usize,
    finished_count: u32,
}

#[derive(Default)]
pub(super) struct SessionReplays {
    queue: RefCell<SessionQueue<Box<Suspect>>>,
    /// Indexed by `PassKind`.
    runners: [RunnerPool; 2],
    /// The jobs that need a further pass, by number, since the cursor waits for the oldest. Each has the
    /// time at which it was queued.
    further_jobs: RefCell<BTreeMap<u64, (PendingJob, Instant)>>,
    /// The jobs that wait for another with the same deviations, which usually decides them too.
    deferred_jobs: RefCell<Vec<PendingJob>>,
    investigations: RefCell<HashMap<u64, Investigation>>,
    /// The jobs that have had a first pass, by session and number. A finished one waits here for the
    /// session's earlier ones, which may have its first cause.
    unsettled_jobs: RefCell<BTreeMap<(SessionId, u64), Option<PendingJob>>>,
    /// The number and the decoded size of their suspects.
    unsettled_size: Cell<(usize, usize)>,
    job_count: Cell<u64>,
}

impl PendingJob {
    fn get_size(&self) -> (usize, usize) {
        let sizes = self.suspects.iter().map(|entry| entry.0.screened.request.get_decoded_size());
        (self.suspects.len(), sizes.sum())
    }
}

fn is_full((count, byte_count): (usize, usize), factor: usize) -> bool {
    count >= MAX_TARGET_COUNT * factor || byte_count >= MAX_TARGET_BYTES * factor
}

impl SessionReplays {
    pub fn push(&self, suspect: Box<Suspect>) {
        let (screened, order) = (&suspect.screened, suspect.get_order());
        let (session, owner) = (screened.request.session, screened.session.replayer.get());
        self.queue.borrow_mut().push(session, owner, (order, suspect), Instant::now());
        self.runners[PassKind::First as usize].notify_runners();
    }

    fn get_waiting_since(&self, kind: PassKind) -> Option<Instant> {
        match kind {
            PassKind::First if is_full(self.unsettled_size.get(), MAX_UNSETTLED_FACTOR) => None,
            PassKind::First => self.queue.borrow().get_waiting_since(),
            PassKind::Further => self.further_jobs.borrow().values().map(|entry| entry.1).min(),
        }
    }

    /// Queues `pending` for a further pass, or defers it. Each investigation that has not decided the
    /// others lets four times as many run at once.
    fn schedule_job(&self, mut pending: PendingJob) {
        if pending.claims.is_empty() {
            let mut investigations = self.investigations.borrow_mut();
            let has_room = |hash: Option<u64>| {
                hash.and_then(|hash| investigations.get(&hash)).is_none_or(|found| {
                    found.active_count < 1 << (2 * found.finished_count).min(16)
                })
            };
            if !pending.job.list_open_deviations().any(has_room) {
                return self.deferred_jobs.borrow_mut().push(pending);
            }
            pending.claims = pending.job.list_open_deviations().flatten().collect();
            pending.claims.sort_unstable();
            pending.claims.dedup();
            for &hash in &pending.claims {
                investigations.entry(hash).or_default().active_count += 1;
            }
        }
        self.further_jobs.borrow_mut().insert(pending.number, (pending, Instant::now()));
        self.runners[PassKind::Further as usize].notify_runners();
    }

    /// Returns the jobs of its session that can be settled, now that `pending` is finished.
    fn finish_job(&self, pending: PendingJob) -> Vec<PendingJob> {
        let mut investigations = self.investigations.borrow_mut();
        for hash in &pending.claims {
            investigations.entry(*hash).and_modify(|found| {
                (found.active_count, found.finished_count) =
                    (found.active_count - 1, found.finished_count.saturating_add(1).min(8));
            });
        }
        let (session, mut jobs) = (pending.job.get_session(), self.unsettled_jobs.borrow_mut());
        jobs.insert((session, pending.number), Some(pending));
        let mut finished = Vec::new();
        while let Some((&key, entry)) = jobs.range_mut((session, 0)..=(session, u64::MAX)).next()
            && let Some(pending) = entry.take()
        {
            jobs.remove(&key);
            let size = pending.get_size();
            self.unsettled_size.update(|(count, byte_count)| (count - size.0, byte_count - size.1));
            finished.push(pending);
        }
        if jobs.is_empty() {
            investigations.clear();
        }
        finished
    }
}

impl Partition {
    /// Call it several times a second.
    pub(super) fn add_session_runners(self: &Rc<Self>) {
        let replays = &self.session_replays;
        for kind in [PassKind::First, PassKind::Further] {
            let pool = &replays.runners[kind as usize];
            if let Some(id) = self.try_add_runner(pool, replays.get_waiting_since(kind), 1) {
                self.context.spawn(self.clone().run_session_replays(kind, id));
            }
        }
    }

    async fn run_session_replays(
        self: Rc<Self>,
        kind: PassKind,
        id: RunnerId,
    ) -> Result<(), ReplayError> {
        let (replays, mut used_at) = (&self.session_replays, Instant::now());
        let pool = &replays.runners[kind as usize];
        let mut replayer = SessionReplayer::new(self.context.clone(), self.log.clone());
        while used_at.elapsed() < IDLE_TIMEOUT {
            let pending = match kind {
                PassKind::First => self.take_new_job(id),
                PassKind::Further => {
                    replays.further_jobs.borrow_mut().pop_first().map(|(_, it)| it.0)
                }
            };
            let Some(mut pending) = pending else {
                if !pool.wait_for_work(id).await {
                    replayer.collect_statistics().await;
                }
                continue;
            };
            pending.job.update_decisions(&self.context);
            if self.is_over_budget(&pending.suspects[0].0.screened) {
                pending.job.stop_reason = Some(InconclusiveReason::Budget);
            }
            if !pending.job.is_finished()
                && (kind == PassKind::Further || !replayer.needs_restart(&pending.job))
            {
                replayer.make_pass(&mut pending.job, || pool.mark_started(id)).await?;
            }
            match kind {
                PassKind::First => self.finish_first_pass(pending, id),
                PassKind::Further => self.finish_further_pass(pending),
            }
            tokio::task::consume_budget().await;
            used_at = Instant::now();
        }
        pool.remove_runner();
        Ok(())
    }

    /// Reserves a session, and returns a job of its oldest suspects that still need a replay.
    fn take_new_job(&self, id: RunnerId) -> Option<PendingJob> {
        self.session_replays.get_waiting_since(PassKind::First)?;
        loop {
            let queue = &self.session_replays.queue;
            let session = queue.borrow_mut().reserve_session(id, Instant::now())?;
            let suspects = self.take_suspects(session);
            let Some((first, _)) = suspects.first() else {
                queue.borrow_mut().release_session(session, Some(id), Instant::now());
                continue;
            };
            let generation = self.generations.get_generation(&first.screened.session);
            let targets = suspects.iter().map(|(suspect, _)| SessionTarget {
                request: suspect.screened.request.clone(),
                discontinuity: suspect.screened.discontinuity,
                first_wait: self.plan_first_wait(suspect),
                were_sides_equal: !suspect.screened.may_differ(),
                is_ordered_by_end: suspect.keeps_response_order,
                min_wait: self.plan_min_wait(suspect),
                measuring: self.plan_measuring(suspect),
                has_lane_result: suspect.lane_result.is_some(),
                may_need_own_rows: self.needs_own_row_trial(suspect),
            });
            let job = SessionJob::new(&self.context, generation, targets.collect());
            let job_count = &self.session_replays.job_count;
            let number = job_count.replace(job_count.get() + 1);
            return Some(PendingJob { number, job, suspects, claims: Vec::new() });
        }
    }

    fn take_suspects(&self, session: SessionId) -> Vec<(Box<Suspect>, Need)> {
        let (mut suspects, mut byte_count) = (Vec::<(Box<Suspect>, Need)>::new(), 0);
        let mut queue = self.session_replays.queue.borrow_mut();
        // A session that reaches `max_age` continues under its ID, on another generation.
        while !is_full((suspects.len(), byte_count), 1)
            && let Some(mut suspect) = queue.pop_if(session, |next| {
                let first = suspects.first().map(|entry| &entry.0.screened.session);
                first.is_none_or(|first| Rc::ptr_eq(first, &next.screened.session))
            })
        {
            let size = suspect.screened.request.get_decoded_size();
            suspect.update_response_order(&self.context.comparator);
            let entry = match suspect.lane_result {
                Some(_) => self.check_session_backoff(suspect).map(|it| (it, Need::Suspicion)),
                None => self.triage(suspect, false),
            };
            byte_count += entry.as_ref().map_or(0, |_| size);
            suspects.extend(entry);
        }
        suspects
    }

    fn finish_first_pass(&self, pending: PendingJob, id: RunnerId) {
        let (replays, session) = (&self.session_replays, pending.job.get_session());
        pending.suspects[0].0.screened.session.replayer.set(Some(id));
        replays.queue.borrow_mut().release_session(session, Some(id), Instant::now());
        replays.unsettled_jobs.borrow_mut().insert((session, pending.number), None);
        let size = pending.get_size();
        replays.unsettled_size.update(|(count, byte_count)| (count + size.0, byte_count + size.1));
        self.advance_job(pending);
    }

    fn finish_further_pass(&self, pending: PendingJob) {
        let deferred_jobs = self.session_replays.deferred_jobs.take();
        self.advance_job(pending);
        for mut other in deferred_jobs {
            other.job.update_decisions(&self.context);
            self.advance_job(other);
        }
        self.session_replays.runners[PassKind::First as usize].notify_runners();
    }

    fn advance_job(&self, pending: PendingJob) {
        if !pending.job.is_finished() {
            return self.session_replays.schedule_job(pending);
        }
        for PendingJob { job, mut suspects, .. } in self.session_replays.finish_job(pending) {
            for (index, (suspect, _)) in suspects.iter_mut().enumerate() {
                suspect.matches_without_own_rows =
                    self.needs_own_row_trial(suspect) && !job.may_need_own_rows(index);
            }
            for ((suspect, need), result) in suspects.into_iter().zip(job.into_results()) {
                self.weigh_session_result(suspect, need, result);
            }
        }
    }
}
