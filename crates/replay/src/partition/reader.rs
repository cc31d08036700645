//! Reads the log, and admits each request to its session.

use std::rc::Rc;
use std::time::{Duration, Instant};

use foldhash::{HashMap, HashSet};
use shadowtee_capture::{CaptureKind, DropReason, SessionId, Timestamp};

use super::Partition;
use super::dispatch::Job;
use crate::ReplayError;
use crate::gaps::{Continuity, GapTable};
use crate::generations::select_generation;
use crate::history::{MAX_LATENCY, SessionHistory, fetch_histories};
use crate::intake::{Intake, RecordedRequest};
use crate::rotation::SessionAliases;
use crate::run_log::retry_call;
use crate::session::Session;
use crate::session_table::Continuation;

/// A live run that is less than this far behind does not wait for a new generation to start.
const MAX_CAUGHT_UP_LAG: Duration = Duration::from_secs(30);

impl Partition {
    pub(super) async fn read_log(self: Rc<Self>) -> Result<(), ReplayError> {
        let selection = self.fetch_selection().await?;
        let mut reader = self.log.create_reader(self.assignment.slots, self.initial_cursor);
        let replay = &self.context.run.spec.replay;
        let mut intake = Intake::new(replay.call_window, self.context.host.max_clock_error * 2);
        let mut gaps = GapTable::new(replay.idle_timeout);
        let mut aliases = SessionAliases::new(replay.idle_timeout);
        while intake.released_through() < self.last_timestamp.get() {
            let get_queued_bytes =
                || self.context.uncorrelated_recordings.borrow().queued_byte_count();
            while !self.scheduler.borrow().can_admit(intake.byte_count() + get_queued_bytes()) {
                self.buffer_signal.notified().await;
            }
            let chunk = retry_call(async || reader.read_chunk().await).await?;
            if let Some(purged_through) = chunk.purged_through {
                return Err(ReplayError::CursorMoved(purged_through));
            }
            self.closed_timestamp.set((chunk.closed, Instant::now()));
            gaps.add_gaps(chunk.session_gaps, chunk.shard_gaps);
            for record in chunk.records {
                if matches!(record.header.kind, CaptureKind::Call { .. }) {
                    self.context.has_correlated_calls.set(true);
                }
                if let Some(request) = RecordedRequest::from_record(record.clone()) {
                    self.lookahead.borrow_mut().add_request(request);
                }
                match record.header.kind {
                    CaptureKind::Inbound { .. } | CaptureKind::Call { .. } => {
                        intake.add_record(record)
                    }
                    CaptureKind::ContextFreeCall | CaptureKind::UncorrelatedCall => {
                        self.context.add_shared_recording(&record);
                    }
                }
            }
            let mut requests = intake.release_requests(chunk.through);
            requests.retain(|request| request.timestamp() <= self.last_timestamp.get());
            let mut histories = self.fetch_histories(&requests, &aliases).await?;
            for mut request in requests {
                let history = histories.remove(&request.session).unwrap_or_default();
                aliases.join_request(&mut request, &history);
                let is_selected = selection.as_ref().is_none_or(|it| it.contains(&request.session));
                self.admit_request(request, history, &mut gaps, is_selected).await?;
            }
            let upcoming_time =
                intake.get_next_time().filter(|&it| it <= self.last_timestamp.get());
            self.pending_requests.set_upcoming_time(upcoming_time);
            gaps.advance(intake.released_through());
            self.scheduler.borrow_mut().set_admitted_through(intake.released_through());
            self.dispatch_signal.notify_one();
        }
        Ok(())
    }

    /// Returns the earlier requests of the sessions that may have begun before the initial cursor, or
    /// with another cookie.
    async fn fetch_histories(
        &self,
        requests: &[RecordedRequest],
        aliases: &SessionAliases,
    ) -> Result<HashMap<SessionId, SessionHistory>, ReplayError> {
        let mut seen_sessions = HashSet::default();
        let first_requests: Vec<_> = (requests.iter())
            .filter(|request| !self.sessions.borrow().contains(aliases.get_session(request)))
            .filter(|request| !self.context.is_keyless(request))
            .filter(|request| seen_sessions.insert(request.session))
            .collect();
        let limits = (&self.context.run.spec.replay).into();
        fetch_histories(&self.log, limits, &first_requests, self.initial_cursor).await
    }

    async fn admit_request(
        &self,
        mut request: RecordedRequest,
        mut history: SessionHistory,
        gaps: &mut GapTable,
        is_selected: bool,
    ) -> Result<(), ReplayError> {
        gaps.mark_request(&mut request);
        if request.continuity != Continuity::default() && self.context.is_keyless(&request) {
            request.continuity = Continuity::default();
        }
        let (id, timestamp) = (request.session, request.timestamp());
        let last_seen_at = self.sessions.borrow().get_last_seen_at(id);
        let continuation = self.sessions.borrow_mut().continue_session(id, timestamp);
        let mut job = match continuation {
            Continuation::SameSession(session) => {
                // Between two rotations of its cookie, the session may have been in another partition.
                history.requests.retain(|earlier| Some(earlier.timestamp()) > last_seen_at);
                request.continuity.last_gap_at =
                    request.continuity.last_gap_at.max(history.last_gap_at);
                Job::new(request, session, history.requests)
            }
            Continuation::Rollover(previous) => Box::pin(self.roll_over(request, previous)).await?,
            Continuation::NewSession => self.begin_session(request, history),
        };
        if let Some(oldest) = job.history.first() {
            let after = oldest.timestamp() - self.context.run.spec.replay.idle_timeout;
            let last_gap_at = &mut job.request.continuity.last_gap_at;
            *last_gap_at =
                gaps.find_untraced_gap(after, timestamp).unwrap_or_default().max(*last_gap_at);
        }
        if !is_selected {
            job.session.drop_reason.set(Some(DropReason::NotSelected));
        }
        job.pending_guard = Some(self.pending_requests.add_request(&job.request.record.header));
        job.phase_guards = self.phases.add_request(&job.request.record.header);
        self.scheduler.borrow_mut().admit(timestamp, id, job.estimate_size(), job);
        Ok(())
    }

    fn begin_session(&self, request: RecordedRequest, history: SessionHistory) -> Job {
        let SessionHistory { started_at, missing_through, last_gap_at, .. } = history;
        let history = history.list_requests_after(Timestamp::default());
        let is_first_of_session = started_at.is_none();
        let started_at = started_at.unwrap_or(request.timestamp());
        let first = history.iter().find(|first| first.timestamp() == started_at);
        let (session, snapshot_timestamp) =
            self.create_session(self.get_earliest_write(first.unwrap_or(&request)));
        session.has_gap.set(last_gap_at > snapshot_timestamp);
        if missing_through > snapshot_timestamp {
            session.has_gap.set(true);
        }
        session.has_purged_requests.set(missing_through > self.context.run.start);
        let session = Rc::new(session);
        if !self.context.is_keyless(&request) {
            let mut sessions = self.sessions.borrow_mut();
            sessions.insert(request.session, started_at, request.timestamp(), session.clone());
        }
        Job { is_first_of_session, ..Job::new(request, session, history) }
    }

    /// Begins the successor of a session that has reached `max_age`. Its client may be in the middle
    /// of a checkout, so it keeps the state, or is restored on a new generation.
    async fn roll_over(
        &self,
        request: RecordedRequest,
        previous: Option<Rc<Session>>,
    ) -> Result<Job, ReplayError> {
        let timestamp = request.timestamp();
        let (session, snapshot_timestamp) = self.create_session(timestamp);
        let previous = previous.filter(|previous| previous.generation == session.generation);
        let mut history = Vec::new();
        if previous.is_none() {
            let limits = (&self.context.run.spec.replay).into();
            let cursor = timestamp - Duration::from_nanos(1);
            let histories = fetch_histories(&self.log, limits, &[&request], cursor).await?;
            let earlier = histories.into_values().next().unwrap_or_default();
            session.has_gap.set(earlier.last_gap_at > snapshot_timestamp);
            history = earlier.list_requests_after(Timestamp::default());
        }
        let was_dropped = previous.as_ref().is_some_and(|old| old.drop_reason.get().is_some());
        session.has_gap.update(|has_gap| has_gap || was_dropped);
        let session = previous.filter(|_| !was_dropped).unwrap_or_else(|| Rc::new(session));
        self.sessions.borrow_mut().insert(request.session, timestamp, timestamp, session.clone());
        Ok(Job::new(request, session, history))
    }

    /// Returns a time before all that `request` wrote. A generation that was cut while it was in flight may
    /// have its rows. Only then is it worth decoding.
    fn get_earliest_write(&self, request: &RecordedRequest) -> Timestamp {
        let (end, plan) = (request.timestamp(), self.plan.borrow());
        let mut timestamps = plan.generations.iter().map(|generation| generation.timestamp);
        let is_near = timestamps.any(|timestamp| (end - MAX_LATENCY..=end).contains(&timestamp));
        let capture = is_near.then(|| self.context.decode_record(&request.record).ok()).flatten();
        end - capture.map_or(Duration::ZERO, |capture| capture.latency)
    }

    /// Returns a new session on the newest generation that precedes it, and that one's timestamp.
    pub(super) fn create_session(&self, started_at: Timestamp) -> (Session, Timestamp) {
        let is_caught_up = self.context.run.is_live && self.get_lag(started_at) < MAX_CAUGHT_UP_LAG;
        let plan = self.plan.borrow();
        let preferred = select_generation(plan.generations.iter(), started_at);
        let available = plan.generations.iter().filter(|generation| self.is_available(generation));
        let generation = select_generation(available, started_at).or(preferred);
        let (session, snapshot_timestamp) =
            self.generations.create_session(generation, started_at, is_caught_up);
        // An older generation can replace a lost one. A newer one already has the session's writes.
        if preferred.is_some_and(|preferred| preferred.timestamp < snapshot_timestamp) {
            session.drop_reason.set(Some(DropReason::OverlayLost));
        }
        (session, snapshot_timestamp)
    }
}
