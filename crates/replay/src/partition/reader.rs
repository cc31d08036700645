//! Reads the log, and admits each request to its session.

use std::rc::Rc;
use std::time::{Duration, Instant};

use foldhash::{HashMap, HashSet};
use shadowtee_capture::{CaptureKind, DropReason, SessionId, Timestamp};

use super::Partition;
use super::dispatch::Job;
use crate::ReplayError;
use crate::generations::select_generation;
use crate::history::{SessionHistory, fetch_histories};
use crate::intake::{Intake, RecordedRequest};
use crate::run_log::retry_call;
use crate::session::Session;

/// A live run that is less than this far behind does not wait for a new generation to start.
const MAX_CAUGHT_UP_LAG: Duration = Duration::from_secs(30);

impl Partition {
    pub(super) async fn read_log(self: Rc<Self>) -> Result<(), ReplayError> {
        let mut reader = self.log.create_reader(self.assignment.slots, self.initial_cursor);
        let mut intake = Intake::new(self.context.run.spec.replay.call_window);
        while intake.released_through() < self.last_timestamp.get() {
            while !self.scheduler.borrow().can_admit(intake.byte_count()) {
                self.buffer_signal.notified().await;
            }
            let chunk = retry_call(async || reader.read_chunk().await).await?;
            if let Some(purged_through) = chunk.purged_through {
                return Err(ReplayError::CursorMoved(purged_through));
            }
            self.closed_timestamp.set((chunk.closed, Instant::now()));
            for record in chunk.records {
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
            let mut histories = self.fetch_histories(&requests).await?;
            for request in requests {
                self.admit_request(request, &mut histories);
            }
            self.scheduler.borrow_mut().set_admitted_through(intake.released_through());
            self.dispatch_signal.notify_one();
        }
        Ok(())
    }

    /// Returns the earlier requests of the sessions that may have begun before the initial cursor.
    async fn fetch_histories(
        &self,
        requests: &[RecordedRequest],
    ) -> Result<HashMap<SessionId, SessionHistory>, ReplayError> {
        let idle_timeout = self.context.run.spec.replay.idle_timeout;
        let mut seen_sessions = HashSet::default();
        let first_requests: Vec<_> = (requests.iter())
            .take_while(|request| request.timestamp() <= self.initial_cursor + idle_timeout)
            .filter(|request| !self.sessions.borrow().contains(request.session))
            .filter(|request| seen_sessions.insert(request.session))
            .collect();
        let limits = (&self.context.run.spec.replay).into();
        fetch_histories(&self.log, limits, &first_requests, self.initial_cursor).await
    }

    fn admit_request(
        &self,
        request: RecordedRequest,
        histories: &mut HashMap<SessionId, SessionHistory>,
    ) {
        let (id, timestamp) = (request.session, request.timestamp());
        let session = self.sessions.borrow_mut().continue_session(id, timestamp);
        let job = match session {
            Some(session) => {
                Job { request, session, is_first_of_session: false, history: Vec::new() }
            }
            None => self.begin_session(request, histories.remove(&id).unwrap_or_default()),
        };
        let byte_count =
            job.history.iter().chain([&job.request]).map(RecordedRequest::byte_count).sum();
        self.scheduler.borrow_mut().admit(timestamp, id, byte_count, job);
    }

    fn begin_session(&self, request: RecordedRequest, history: SessionHistory) -> Job {
        let SessionHistory { requests: mut history, missing_through } = history;
        let started_at = history.first().unwrap_or(&request).timestamp();
        let is_first_of_session = history.is_empty();
        let (session, snapshot_timestamp) = self.create_session(started_at);
        // The snapshot already has the writes of the requests that precede it.
        history.retain(|request| request.timestamp() > snapshot_timestamp);
        if missing_through > snapshot_timestamp {
            session.has_gap.set(true);
            if missing_through > self.context.run.start {
                session.drop_reason.set(Some(DropReason::OverlayLost));
            }
        }
        let session = Rc::new(session);
        let mut sessions = self.sessions.borrow_mut();
        sessions.insert(request.session, started_at, request.timestamp(), session.clone());
        Job { request, session, is_first_of_session, history }
    }

    /// Returns a new session on the newest generation that precedes it, and that one's timestamp.
    pub(super) fn create_session(&self, started_at: Timestamp) -> (Session, Timestamp) {
        let is_caught_up = self.context.run.is_live && self.get_lag(started_at) < MAX_CAUGHT_UP_LAG;
        let plan = self.plan.borrow();
        let generation = select_generation(&plan.generations, started_at);
        self.generations.create_session(generation, started_at, is_caught_up)
    }
}
