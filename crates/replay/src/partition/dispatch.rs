//! Starts requests as the scheduler allows, and rebuilds the sessions that predate this attempt.

use std::rc::Rc;
use std::time::{Duration, Instant};

use shadowtee_capture::{DropReason, Timestamp};
use shadowtee_diff::{Production, StoreWrite};
use shadowtee_verdict::{Side, UncomparedKind};

use super::Partition;
use super::settlement::Settlement;
use crate::ReplayError;
use crate::concurrent::Environment;
use crate::intake::{CALL_RETENTION, RecordedRequest};
use crate::scheduler::{Backlog, JobSize, Sequence, Step};
use crate::session::Session;

/// An executing request holds each body as production's and as each side's, which may be rewritten
/// and encoded too.
const BODY_COPY_COUNT: usize = 4;

/// An admitted request.
pub(super) struct Job {
    pub request: RecordedRequest,
    pub session: Rc<Session>,
    pub is_first_of_session: bool,
    /// The session's earlier requests, whose writes the overlay lacks.
    pub history: Vec<RecordedRequest>,
}

impl Job {
    pub fn estimate_size(&self) -> JobSize {
        let requests = || self.history.iter().chain([&self.request]);
        let waiting = requests().map(RecordedRequest::byte_count).sum();
        let decoded_byte_count = requests().map(RecordedRequest::get_decoded_size).max();
        JobSize { waiting, executing: waiting + decoded_byte_count.unwrap_or(0) * BODY_COPY_COUNT }
    }
}

/// The memory that an executed request holds, or why it was not executed.
type ExecutionResult = Result<usize, DropReason>;

impl Partition {
    /// Executes one request at a time. A partition runs `concurrency` of these, and one more for each
    /// slow request.
    pub(super) async fn execute_requests(self: Rc<Self>) -> Result<(), ReplayError> {
        loop {
            let step = self.scheduler.borrow_mut().poll(Instant::now());
            match step {
                Step::Start { sequence, job, is_bottleneck } => {
                    if self.scheduler.borrow().has_ready_request() {
                        self.dispatch_signal.notify_one();
                    }
                    let result = match self.find_drop_reason(&job, is_bottleneck) {
                        Some(reason) => Err(reason),
                        None => self.run_job(sequence, job).await?,
                    };
                    self.finish_job(sequence, result);
                }
                Step::WaitUntil(time) => {
                    _ = tokio::time::timeout_at(time.into(), self.dispatch_signal.notified()).await;
                }
                Step::Wait => self.dispatch_signal.notified().await,
            }
        }
    }

    /// Sheds the job's session if the run is too far behind.
    fn find_drop_reason(&self, job: &Job, is_bottleneck: bool) -> Option<DropReason> {
        let timestamp = job.request.timestamp();
        self.context.replay_position.update(|position| position.max(timestamp));
        if self.context.run.is_live {
            let is_first_of_session = job.is_first_of_session;
            let backlog =
                Backlog { lag: self.get_lag(timestamp), is_bottleneck, is_first_of_session };
            if self.lag_limit.borrow_mut().should_shed(&backlog) {
                job.session.drop_reason.update(|reason| reason.or(Some(DropReason::ShadowLag)));
            }
        }
        job.session.drop_reason.get()
    }

    fn finish_job(&self, sequence: Sequence, result: ExecutionResult) {
        let mut scheduler = self.scheduler.borrow_mut();
        scheduler.finish_execution(sequence, result.unwrap_or(0));
        if let Err(reason) = result {
            scheduler.settle(sequence, Settlement::Dropped(reason), 0);
        }
    }

    /// Keeps a long poll from delaying other sessions.
    fn exempt_if_slow(self: &Rc<Self>, sequence: Sequence, latency: Duration) {
        let mut scheduler = self.scheduler.borrow_mut();
        if scheduler.exempt_if_slow(sequence, latency) {
            self.context.spawn(self.clone().execute_requests());
        } else if scheduler.has_ready_request() {
            self.dispatch_signal.notify_one();
        }
    }

    async fn run_job(
        self: &Rc<Self>,
        sequence: Sequence,
        job: Job,
    ) -> Result<ExecutionResult, ReplayError> {
        let Job { mut request, session, history, .. } = job;
        let environment = self.generations.get_environment(&session).await;
        for earlier in history {
            // A request that cannot be sent now was not sent by the previous owner either, but a
            // poison request may have written rows before it caused the failure.
            if self.poison_detector.borrow().is_poison(earlier.record.header.id) {
                session.drop_reason.set(Some(DropReason::OverlayLost));
                return Ok(Err(DropReason::OverlayLost));
            }
            let production = self.context.decode_request(&earlier).ok();
            _ = Box::pin(self.execute_request(&environment, &session, earlier, production, None))
                .await?;
        }
        let mut production = self.context.decode_request(&request).ok();
        if let Some(started_at) = production
            .as_ref()
            .and_then(|production| self.get_call_lookup_start(&request, production))
        {
            Box::pin(self.log.fetch_calls(std::slice::from_mut(&mut request), started_at)).await?;
            production = self.context.decode_request(&request).ok();
        }
        if let Some(production) = &production {
            self.exempt_if_slow(sequence, production.capture.latency);
        }
        self.execute_request(&environment, &session, request, production, Some(sequence)).await
    }

    /// Returns when the request started, if the reader may have missed some of its calls.
    fn get_call_lookup_start(
        &self,
        request: &RecordedRequest,
        production: &Production,
    ) -> Option<Timestamp> {
        let latency = production.capture.latency;
        let started_at = request.timestamp() - latency;
        let has_all_calls = self.assignment.slots.contains(request.call_slot)
            && started_at > self.initial_cursor
            && latency < CALL_RETENTION;
        (!has_all_calls).then_some(started_at)
    }

    /// Executes a request with the isolation that it needs. `production` is `None` if it cannot be decoded.
    async fn execute_request(
        &self,
        environment: &Environment,
        session: &Rc<Session>,
        request: RecordedRequest,
        production: Option<Production>,
        sequence: Option<Sequence>,
    ) -> Result<ExecutionResult, ReplayError> {
        let (id, detector) = (request.record.header.id, &self.poison_detector);
        let Some(production) = production.filter(|_| !detector.borrow().is_poison(id)) else {
            session.has_gap.set(true);
            if let Some(side @ Side::Candidate) = detector.borrow().get_crashing_side(id) {
                let (kind, label) =
                    (UncomparedKind::UnownedWrite, StoreWrite::from_crash().format_label());
                self.context.summary.borrow_mut().add_uncompared_effect(side, kind, &label, 1);
            }
            return Ok(Err(DropReason::Unreplayable));
        };
        let runs_alone = detector.borrow().is_suspect(id);
        let _guards = match runs_alone {
            true => (None, Some(self.isolation_lock.write().await)),
            false => (Some(self.isolation_lock.read().await), None),
        };
        if runs_alone {
            let detection_time = detector.borrow().get_remaining_detection_time();
            Box::pin(environment.check_health(detection_time)).await?;
        }
        // A request that only waits for a service is not the cause of its failure.
        environment.wait_until_ready().await?;
        detector.borrow_mut().record_start(id);
        detector.borrow_mut().running_alone = runs_alone.then_some(id);
        let initial_lag = self.lag_limit.borrow().get_least_lag();
        let result =
            environment.execute(request, production, session, sequence, initial_lag).await?;
        if runs_alone {
            let detection_time = detector.borrow().get_detection_time();
            Box::pin(environment.check_health(detection_time)).await?;
            detector.borrow_mut().running_alone = None;
        }
        detector.borrow_mut().record_end(id, session.has_unanswered_request.get());
        session.has_gap.update(|has_gap| has_gap || result.is_err());
        Ok(result)
    }
}
