//! A request with all that production recorded for it.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use shadowtee_capture::{CaptureId, CaptureKind, Failure, Outcome, Timestamp};
use shadowtee_diff::{CallAnswer, Caveat, Production, Round};
use shadowtee_log::TimeRange;
use shadowtee_verdict::InconclusiveReason;

use crate::ReplayError;
use crate::context::RunContext;
use crate::credentials::AssumedSignature;
use crate::engine::{Engine, PendingRequests, RequestPhases};
use crate::history::restore_payload;
use crate::intake::RecordedRequest;
use crate::recordings::{RecordingSearch, UncorrelatedRecordings};
use crate::routes::{RouteKey, get_operation_key};
use crate::run_log::RunLog;
use crate::values::Words;

pub(crate) struct Subject {
    /// Without its calls.
    pub request: RecordedRequest,
    /// The requests of its partition that have not been executed yet.
    pub pending_requests: PendingRequests,
    pub phases: RequestPhases,
    /// The requests of its partition that must not be executed.
    pub poison_requests: Vec<CaptureId>,
    /// The engine that has production's states of its time, even if another one executes it.
    pub following_engine: Option<Rc<Engine>>,
    pub production: Production,
    pub route: RouteKey,
    pub caveats: Vec<Caveat>,
    /// Whether a wait for earlier requests' rows or keys has timed out, so that its executions may lack those.
    pub has_missed_writes: Cell<bool>,
    /// The calls without context of its time, if the run has such calls.
    pub uncorrelated: Option<(Rc<RefCell<UncorrelatedRecordings>>, RecordingSearch)>,
}

impl Subject {
    /// Returns `None` if the request cannot be decoded.
    pub async fn load(
        context: &RunContext,
        log: &RunLog,
        request: &RecordedRequest,
    ) -> Result<Option<Self>, ReplayError> {
        let request = &*restore_payload(log, request).await?;
        let Ok(production) = context.decode_request(request) else { return Ok(None) };
        let capture = &production.capture;
        // Production may have used bytes before a reset that masking could not keep.
        let is_incomplete = production.calls.len() < request.calls.len()
            || request.purged_through > request.timestamp() - capture.latency
            || production.calls.iter().any(|call| {
                matches!(&call.exchange.outcome, Outcome::Partial(partial) if partial.failure == Failure::Reset)
            });
        let caveat =
            is_incomplete.then_some(Caveat::Shared(InconclusiveReason::IncompleteRecording));
        let mut uncorrelated = None;
        if context.has_uncorrelated_calls.get() {
            let tokenize = |word: &str| context.masker.tokenize_text(word);
            let search = RecordingSearch::for_request(
                capture,
                log.call_window,
                Words::WithTokens(&tokenize),
            );
            context.decode_uncorrelated_recordings(request.timestamp());
            let mut recordings = context.uncorrelated_recordings.clone();
            if *search.window.start() <= recordings.borrow().removed_through() {
                recordings = Rc::default();
                let range = TimeRange {
                    after: *search.window.start(),
                    through: request.timestamp() + log.call_window,
                };
                let records = log.fetch_shared_calls(request.record.header.slot, range).await?;
                let records = records
                    .iter()
                    .filter(|record| record.header.kind == CaptureKind::UncorrelatedCall);
                for recording in records.filter_map(|record| context.decode_record(record).ok()) {
                    recordings.borrow_mut().add_recording(recording);
                }
            }
            uncorrelated = Some((recordings, search));
        }
        let (route, caveats) = (get_operation_key(capture), Vec::from_iter(caveat));
        Ok(Some(Self {
            request: RecordedRequest {
                calls: Vec::new(),
                record: request.record.clone(),
                ..*request
            },
            pending_requests: PendingRequests::default(),
            phases: RequestPhases::default(),
            poison_requests: Vec::new(),
            following_engine: None,
            production,
            route,
            caveats,
            has_missed_writes: Cell::default(),
            uncorrelated,
        }))
    }

    /// When production received it.
    pub fn get_start(&self) -> Timestamp {
        self.get_end() - self.production.capture.latency
    }

    /// When production answered it.
    pub fn get_end(&self) -> Timestamp {
        self.production.capture.header.timestamp
    }

    /// How long after the response production's last call for it ended. Zero if that preceded it.
    pub fn get_last_call_delay(&self) -> Duration {
        let delays = self
            .production
            .calls
            .iter()
            .map(|call| call.header.timestamp.duration_since(self.get_end()));
        delays.max().unwrap_or_default()
    }
}

/// Returns why the result of `round` may not be what `subject` would have had in production.
pub(crate) fn list_caveats(
    subject: &Subject,
    round: &Round,
    signature: Option<AssumedSignature>,
) -> Vec<Caveat> {
    let mut caveats = subject.caveats.clone();
    let reference = &round.control;
    let [expected_status, status] =
        [&round.production.capture.exchange.outcome, &reference.outcome]
            .map(|outcome| outcome.response().map(|response| response.status));
    let is_signature_in_doubt = match signature {
        Some(AssumedSignature::Valid) => status != expected_status,
        // Production may have refused a valid token, with another message.
        Some(AssumedSignature::Invalid) => {
            status.is_some_and(|status| (300..500).contains(&status))
        }
        Some(AssumedSignature::Expired) | None => false,
    };
    caveats.extend(
        is_signature_in_doubt.then_some(Caveat::Shared(InconclusiveReason::UnknownSignature)),
    );
    if subject.uncorrelated.is_some()
        && round.production.calls.len() > subject.production.calls.len()
        && reference.list_calls().all(|call| call.answer != CallAnswer::Unanswered)
    {
        caveats.push(Caveat::Shared(InconclusiveReason::AmbiguousCall));
    }
    caveats
}
