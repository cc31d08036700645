//! Answers the outbound calls of both sides, and records them for the comparison.

use std::sync::Arc;

use shadowtee_capture::{CallContext, Capture, CaptureId, Failure, Outcome, Request};
use shadowtee_diff::{
    CallAnswer, Caveats, ObservedCall, echo_generated_values, get_idempotency_key,
};
use shadowtee_interceptor::{
    InterceptorEvent, PendingCall, Refusal, RefusalReason, Responder, find_recording,
};
use shadowtee_verdict::Side;

use super::{Environment, OpenRequest};
use crate::content_coding::decode_body;

impl OpenRequest {
    pub(super) fn has_used_recording(&self, side: Side, index: usize) -> bool {
        self.effects[side as usize]
            .calls
            .iter()
            .any(|call| call.answer == CallAnswer::Recording(index))
    }

    /// Returns the index of the unused recording that corresponds to `call`, among those with context.
    fn find_recording_index(&self, side: Side, call: &Request) -> Option<usize> {
        let recordings =
            self.recordings[..self.correlation.first_recording_index].iter().enumerate();
        let recordings =
            recordings.map(|(index, recording)| (recording, self.has_used_recording(side, index)));
        find_recording(call, recordings)
    }

    /// A retry with the same idempotency key gets the same answer again, as it would from the provider.
    pub(super) fn find_retried_index(&self, side: Side, call: &Request) -> Option<usize> {
        let key = get_idempotency_key(call)?;
        self.effects[side as usize].calls.iter().rev().find_map(|earlier| {
            let CallAnswer::Recording(index) = earlier.answer else { return None };
            let is_retry = get_idempotency_key(&earlier.request) == Some(key)
                && earlier.request.target == call.target;
            is_retry.then_some(index)
        })
    }

    /// Adds the caveats that follow from recordings with only a part of their response.
    pub(super) fn add_partial_answer_caveats(&self, caveats: &mut Caveats) {
        let session_flag = &self.session.has_missing_answer_body;
        session_flag.update(|is_set| is_set || self.has_missing_answer_body);
        caveats.missing_answer_body = session_flag.get();
        // Production may have used bytes before the reset that masking could not keep.
        caveats.incomplete_recording |= self.recordings.iter().any(|recording| {
            matches!(&recording.exchange.outcome, Outcome::Partial(partial) if partial.failure == Failure::Reset)
        });
    }
}

impl Environment {
    pub(super) fn handle_event(&self, side: Side, event: InterceptorEvent) {
        match event {
            InterceptorEvent::Call(call) => self.answer_call(side, call),
            InterceptorEvent::Refused(refusal) => self.record_refusal(side, refusal),
            InterceptorEvent::PacketRefused(destination) => {
                let instance = self.get_instances().get(side as usize);
                if self.attribute_connection(side, &self.context.scrub_text(&destination)) {
                    instance.inspect(|instance| instance.discount_refusal(destination));
                }
            }
            InterceptorEvent::BodyAwaited { recording_id, context } => {
                self.record_awaited_body(recording_id, context);
            }
            InterceptorEvent::Stubbed { .. } => {}
        }
    }

    /// Marks the requests that may depend on the missing body of the recording `recording_id`.
    fn record_awaited_body(&self, recording_id: CaptureId, context: Option<CallContext>) {
        let mut open_requests = self.open_requests.borrow_mut();
        if let Some(parent) = context.and_then(|context| open_requests.get_mut(&context.parent)) {
            parent.has_missing_answer_body = true;
            return;
        }
        let is_owner = |request: &OpenRequest| {
            request.recordings.iter().any(|recording| recording.header.id == recording_id)
        };
        // Any request may depend on a context-free call, such as a token refresh.
        let is_shared = !open_requests.values().any(is_owner);
        for request in open_requests.values_mut() {
            request.has_missing_answer_body |= is_shared || is_owner(request);
        }
    }

    fn answer_call(&self, side: Side, call: PendingCall) {
        let PendingCall { mut request, context, responder } = call;
        decode_body(&mut request.headers, &mut request.body);
        let mut open_requests = self.open_requests.borrow_mut();
        let parent = context.and_then(|context| open_requests.get_mut(&context.parent));
        let index = parent.as_ref().and_then(|parent| parent.find_recording_index(side, &request));
        if index.is_none()
            && let Some(recording) = self.find_context_free(&request)
        {
            return self.send_shared_recording(&recording, &request, responder);
        }
        match parent {
            // Where production propagates a context, a call without one was another request's.
            Some(parent) if index.is_some() || self.context.has_correlated_calls.get() => {
                let index = index.or_else(|| parent.find_retried_index(side, &request));
                match index {
                    Some(index) => self.send_recording(side, parent, index, &request, responder),
                    None => responder.refuse(RefusalReason::NoRecording),
                }
                let answer = index.map_or(CallAnswer::Unanswered, CallAnswer::Recording);
                parent.add_call(side, ObservedCall { request, answer });
            }
            parent => {
                let parent = parent.map(|parent| parent.correlation.request_index);
                drop(open_requests);
                self.answer_uncorrelated_call(side, parent, request, responder);
            }
        }
    }

    fn find_context_free(&self, call: &Request) -> Option<Arc<Capture>> {
        self.context.context_free_recordings.borrow().find(call, self.context.replay_position.get())
    }

    pub(super) fn send_shared_recording(
        &self,
        recording: &Capture,
        call: &Request,
        responder: Responder,
    ) {
        let mut outcome = recording.exchange.outcome.clone();
        if let Some(response) = outcome.received_response_mut() {
            echo_generated_values(&recording.exchange.request, call, response);
        }
        self.sign_answer(&mut outcome, recording);
        responder.answer(recording.header.id, &outcome, recording.latency);
    }

    /// Answers with a recording of `parent`, in which production's identifiers become the side's.
    pub(super) fn send_recording(
        &self,
        side: Side,
        parent: &OpenRequest,
        index: usize,
        call: &Request,
        responder: Responder,
    ) {
        let recording = &parent.recordings[index];
        let state = parent.session.comparison_state.borrow();
        let mut outcome =
            self.context.comparator.rewrite_answer(&state, side, &recording.exchange, call);
        self.sign_answer(&mut outcome, recording);
        responder.answer(recording.header.id, &outcome, recording.latency);
        if let Some(window) = parent.window {
            let mut attribution = self.attribution.borrow_mut();
            attribution.add_request(window, side, call);
            if let Some(response) = outcome.received_response() {
                attribution.add_answer(window, side, response);
            }
        }
    }

    fn sign_answer(&self, outcome: &mut Outcome, recording: &Capture) {
        if let (Some(signer), Some(response)) =
            (&self.context.signer, outcome.received_response_mut())
        {
            signer.sign_response(response, super::get_replay_time(recording));
        }
    }

    fn record_refusal(&self, side: Side, refusal: Refusal) {
        let mut open_requests = self.open_requests.borrow_mut();
        let parent = refusal.context.and_then(|context| open_requests.get_mut(&context.parent));
        let destination = self.context.scrub_text(&refusal.destination);
        if refusal.reason != RefusalReason::UndeclaredDestination {
            let cause = refusal.reason.description();
            self.context.summary.borrow_mut().add_refusal_cause(side, &destination, cause);
        }
        if refusal.request.is_some() && refusal.reason == RefusalReason::UndeclaredDestination {
            self.correlator.borrow_mut().add_undeclared_origin(side, &destination);
        }
        match parent {
            Some(parent) => parent.add_refusal(side, destination),
            None => {
                drop(open_requests);
                let is_attributed = match &refusal.request {
                    Some(call) => self.attribute_refused_call(side, call, &destination),
                    None => self.attribute_connection(side, &destination),
                };
                self.context.count_refusals(side, &destination, u64::from(!is_attributed));
            }
        }
    }
}
