//! Answers the calls that name no request, and adds them to the requests that may have made them.

use std::rc::Rc;
use std::time::Instant;

use shadowtee_capture::{Capture, CaptureId, Request, Timestamp};
use shadowtee_diff::{CallAnswer, ObservedCall};
use shadowtee_interceptor::{RefusalReason, Responder};
use shadowtee_verdict::Side;

use super::{AnsweredRequest, Environment, Execution, OpenRequest};
use crate::correlation::{Answer, Call, Correlation, RequestIndex};

const MAX_UNANSWERED_COUNT: usize = 16;

/// A refused attempt that was not HTTP, and that a request may have made.
struct RefusedConnection {
    side: Side,
    destination: String,
    /// Whether no other request can have made it.
    is_attributed: bool,
}

fn describe_connection(destination: &str) -> Request {
    Request { authority: destination.into(), ..Request::default() }
}

/// What correlation has found out about one request.
pub(super) struct CorrelationState {
    pub request_index: RequestIndex,
    /// No call before this time is the request's.
    pub opened_at: Instant,
    /// The index of the request's first recording without context.
    pub first_recording_index: usize,
    /// Whether a call that it has may be another request's.
    pub has_ambiguous_call: bool,
    /// Whether it may have made a call that the comparison cannot check, and so is no match.
    has_unverified_call: bool,
    /// The calls without context that it may have made, and that got no answer.
    unanswered_calls: Vec<Request>,
    refused_connections: Vec<RefusedConnection>,
    /// Whether each side was refused an answer that may have been its own.
    has_withheld_answer: [bool; 2],
}

impl CorrelationState {
    pub fn new(request_index: RequestIndex, first_recording_index: usize) -> Self {
        Self {
            request_index,
            opened_at: Instant::now(),
            first_recording_index,
            has_ambiguous_call: false,
            has_unverified_call: false,
            unanswered_calls: Vec::new(),
            refused_connections: Vec::new(),
            has_withheld_answer: [false; 2],
        }
    }

    /// Iterates over the refused connections that the report lists under this request's route.
    pub fn into_refusals(self) -> impl Iterator<Item = (Side, String)> {
        let connections = self.refused_connections.into_iter();
        connections
            .filter(|refused| refused.is_attributed)
            .map(|refused| (refused.side, refused.destination))
    }
}

impl OpenRequest {
    /// Notes a call that got no answer, of which this request is one of `owner_count` possible owners.
    fn note_unanswered_call(&mut self, side: Side, call: &Request, owner_count: usize) {
        let state = &mut self.correlation;
        match side {
            Side::Candidate => state.has_unverified_call |= owner_count > 1,
            // The candidate's equal call would otherwise count as an extra one.
            Side::Control => state.has_ambiguous_call |= owner_count > 1,
        }
        if state.unanswered_calls.len() < MAX_UNANSWERED_COUNT {
            let (headers, body) = Default::default();
            state.unanswered_calls.push(Request { headers, body, ..call.clone() });
        }
    }

    /// Returns the index of `recording` in `recordings`, to which it is added if necessary.
    fn add_recording(&mut self, recording: &Capture) -> usize {
        let index = self.recordings.iter().position(|known| known.header.id == recording.header.id);
        index.unwrap_or_else(|| {
            self.recordings.push(recording.clone());
            self.recordings.len() - 1
        })
    }

    /// Whether `side` has used a recording without context that the other side has not.
    fn has_exclusive_recording(&self, side: Side, other_side: Side) -> bool {
        (self.correlation.first_recording_index..self.recordings.len()).any(|index| {
            self.has_used_recording(side, index) && !self.has_used_recording(other_side, index)
        })
    }
}

impl Environment {
    /// Returns when the oldest request that can still make calls started in production.
    pub fn get_oldest_open_start(&self) -> Option<Timestamp> {
        self.correlator.borrow().get_oldest_start()
    }

    /// Registers a request that is about to be sent, and decodes the recordings of its time.
    pub(super) fn open_correlation(&self, execution: &mut Execution) -> RequestIndex {
        let (capture, mut correlator) =
            (&execution.production.capture, self.correlator.borrow_mut());
        if self.context.has_uncorrelated_calls.get() {
            correlator.enable_tokens();
            let mut recordings = self.context.uncorrelated_recordings.borrow_mut();
            let window_end = capture.header.timestamp + self.context.run.spec.replay.call_window;
            while let Some(record) =
                execution.fetched_calls.pop().or_else(|| recordings.dequeue_record(window_end))
            {
                // A record that cannot be decoded answers nothing.
                if let Ok(recording) = self.context.decode_record(&record) {
                    recordings.add_recording(recording);
                }
            }
            execution.caveats.incomplete_recording |=
                recordings.evicted_through() > capture.header.timestamp - capture.latency;
        }
        correlator.open_request(capture, execution.session_id, execution.get_route_key(), |word| {
            self.context.masker.tokenize_text(word)
        })
    }

    /// `parent` is the request that the call names, if production's calls name none.
    pub(super) fn answer_uncorrelated_call(
        &self,
        side: Side,
        parent: Option<RequestIndex>,
        request: Request,
        responder: Responder,
    ) {
        self.context.has_uncorrelated_calls.update(|has_calls| has_calls || parent.is_none());
        let Correlation { owners, answer } = self.correlator.borrow_mut().correlate_call(
            &mut self.context.uncorrelated_recordings.borrow_mut(),
            &Call { side, request: &request, received_at: Instant::now(), parent },
            |word| self.context.masker.tokenize_text(word),
        );
        let open_requests = self.open_requests.borrow();
        let recording = match &answer {
            Answer::Recording(recording) => Some(recording.clone()),
            Answer::Missing | Answer::Withheld => owners.iter().find_map(|id| {
                let owner = open_requests.get(id)?;
                Some(Rc::new(owner.recordings[owner.find_retried_index(side, &request)?].clone()))
            }),
        };
        drop(open_requests);
        match recording {
            Some(recording) => {
                self.send_correlated_recording(side, &owners, &recording, request, responder)
            }
            None => {
                responder.refuse(RefusalReason::NoRecording);
                self.add_unanswered_call(side, &owners, request, answer == Answer::Withheld);
            }
        }
    }

    fn send_correlated_recording(
        &self,
        side: Side,
        owners: &[CaptureId],
        recording: &Capture,
        request: Request,
        responder: Responder,
    ) {
        let mut open_requests = self.open_requests.borrow_mut();
        // The likeliest owner's identifiers are mapped. Another session has no mapping for them.
        match owners.first().and_then(|id| open_requests.get_mut(id)) {
            Some(owner) => {
                let index = owner.add_recording(recording);
                self.send_recording(side, owner, index, &request, responder);
            }
            None => self.send_shared_recording(recording, &request, responder),
        }
        for id in owners {
            let Some(owner) = open_requests.get_mut(id) else { continue };
            let answer = CallAnswer::Recording(owner.add_recording(recording));
            owner.add_call(side, ObservedCall { request: request.clone(), answer });
            owner.correlation.has_ambiguous_call |= owners.len() > 1;
        }
    }

    fn add_unanswered_call(
        &self,
        side: Side,
        owners: &[CaptureId],
        request: Request,
        is_withheld: bool,
    ) {
        if side == Side::Candidate {
            self.unanswered_calls.borrow_mut().add(&request);
        }
        let mut open_requests = self.open_requests.borrow_mut();
        for id in owners {
            let Some(owner) = open_requests.get_mut(id) else { continue };
            owner.note_unanswered_call(side, &request, owners.len());
            owner.correlation.has_unverified_call |= is_withheld;
            owner.correlation.has_withheld_answer[side as usize] |= is_withheld;
        }
        if let [id] = owners
            && let Some(owner) = open_requests.get_mut(id)
        {
            owner.add_call(side, ObservedCall { request, answer: CallAnswer::Unanswered });
        } else {
            self.context.count_refusals(side, &self.context.scrub_text(&request.authority), 1);
        }
    }

    /// Returns whether a refused call without context has been added to one request.
    pub(super) fn attribute_refused_call(
        &self,
        side: Side,
        call: &Request,
        destination: &str,
    ) -> bool {
        self.context.has_uncorrelated_calls.set(true);
        let owners = self.find_owners(side, call);
        for id in &owners {
            let mut open_requests = self.open_requests.borrow_mut();
            let Some(owner) = open_requests.get_mut(id) else { continue };
            owner.note_unanswered_call(side, call, owners.len());
            if owners.len() == 1 {
                owner.add_refusal(side, destination.into());
            }
        }
        owners.len() == 1
    }

    /// Returns whether a refused connection or datagram has been added to one request. Only its time
    /// ties it to the request, so it never causes a mismatch.
    pub(super) fn attribute_connection(&self, side: Side, destination: &str) -> bool {
        // A connection pool opens spare connections. Any call on one is refused with its own request.
        if self.correlator.borrow().is_undeclared_origin(side, destination) {
            return false;
        }
        let owners = self.find_owners(side, &describe_connection(destination));
        let mut is_attributed = false;
        for id in &owners {
            let mut open_requests = self.open_requests.borrow_mut();
            let Some(owner) = open_requests.get_mut(id) else { continue };
            let connections = &mut owner.correlation.refused_connections;
            if connections.len() < MAX_UNANSWERED_COUNT {
                is_attributed = owners.len() == 1;
                connections.push(RefusedConnection {
                    side,
                    destination: destination.into(),
                    is_attributed,
                });
            }
        }
        is_attributed
    }

    fn find_owners(&self, side: Side, request: &Request) -> Vec<CaptureId> {
        let call = Call { side, request, received_at: Instant::now(), parent: None };
        self.correlator.borrow_mut().find_owners(&call)
    }

    /// Returns the recordings without context that appear to be the request's, and that `side` lacks.
    pub(super) fn find_unused_recordings(
        &self,
        request: &OpenRequest,
        side: Side,
    ) -> Vec<Rc<Capture>> {
        let recordings = self.context.uncorrelated_recordings.borrow();
        let index = request.correlation.request_index;
        self.correlator.borrow().find_unused_recordings(&recordings, index, side)
    }

    /// Completes production's calls of a request whose call window has closed, and its caveats.
    pub(super) fn close_correlation(
        &self,
        open_request: &mut OpenRequest,
        request: &mut AnsweredRequest,
    ) {
        let [is_withheld_from_candidate, is_withheld_from_control] =
            open_request.correlation.has_withheld_answer;
        let mut has_unequal_answers = is_withheld_from_candidate != is_withheld_from_control;
        if self.context.run.spec.control.is_some() {
            // Only the control's use shows that production made a call for this request.
            let is_unconfirmed =
                open_request.has_exclusive_recording(Side::Candidate, Side::Control);
            open_request.correlation.has_unverified_call |= is_unconfirmed;
            has_unequal_answers |= is_unconfirmed
                && open_request.has_exclusive_recording(Side::Control, Side::Candidate);
        } else {
            // The recordings for a rebuilt request are fetched only once such calls are known to exist.
            has_unequal_answers |= request.sequence.is_none()
                && self.context.has_uncorrelated_calls.get()
                && !open_request.correlation.unanswered_calls.is_empty();
            for recording in self.find_unused_recordings(open_request, Side::Candidate) {
                open_request.add_recording(&recording);
                open_request.correlation.has_ambiguous_call = true;
            }
        }
        open_request.correlation.has_ambiguous_call |=
            self.context.has_uncorrelated_calls.get() && self.pair_calls(open_request);
        let (state, mut correlator) = (&mut open_request.correlation, self.correlator.borrow_mut());
        // A later call may have shown that the destination is a background job's.
        let is_background = |call| correlator.is_background_call(call);
        state.has_ambiguous_call |= state.unanswered_calls.iter().any(is_background);
        // Production's own version may make it too. Only a control shows that.
        state.has_unverified_call |= self.context.run.spec.control.is_some()
            && state.refused_connections.iter().any(|refused| {
                !correlator.is_background_call(&describe_connection(&refused.destination))
            });
        correlator.close_request(state.request_index);
        let session = &open_request.session;
        session.has_unequal_answers.update(|had_them| had_them || has_unequal_answers);
        request.caveats.unequal_answers = session.has_unequal_answers.get();
        request.caveats.ambiguous_calls = open_request.correlation.has_ambiguous_call;
        request.caveats.unverified_call = open_request.correlation.has_unverified_call;
        let Some(pending) = &mut request.pending else { return };
        for recording in &open_request.recordings[pending.production().calls.len()..] {
            pending.add_recording(recording.clone());
        }
    }
}
