//! Answers the outbound calls of both sides, and records them for the comparison.

use std::sync::Arc;
use std::time::Instant;

use shadowtee_capture::{Capture, Outcome, Request};
use shadowtee_diff::{CallAnswer, ObservedCall, echo_generated_values, get_idempotency_key};
use shadowtee_interceptor::{
    InterceptorEvent, PendingCall, Refusal, RefusalReason, Responder, find_recording,
};
use shadowtee_verdict::Side;

use super::{Environment, OpenRequest};
use crate::attribution::CallResult;
use crate::content_coding::decode_body;

impl OpenRequest {
    pub(super) fn has_used_recording(&self, side: Side, index: usize) -> bool {
        self.effects[side as usize]
            .calls
            .iter()
            .any(|call| call.answer == CallAnswer::Recording(index))
    }

    /// Returns the index of the unused recording that corresponds to `call`. Without one, a retry
    /// with the same idempotency key gets the same answer again, as it would from the provider.
    fn find_recording_index(&self, side: Side, call: &Request) -> Option<usize> {
        let calls = &self.effects[side as usize].calls;
        let recordings = self.recordings.iter().enumerate();
        let recordings =
            recordings.map(|(index, recording)| (recording, self.has_used_recording(side, index)));
        find_recording(call, recordings).or_else(|| {
            let key = get_idempotency_key(call)?;
            calls.iter().rev().find_map(|earlier| {
                let CallAnswer::Recording(index) = earlier.answer else { return None };
                let is_retry = get_idempotency_key(&earlier.request) == Some(key)
                    && earlier.request.target == call.target;
                is_retry.then_some(index)
            })
        })
    }
}

impl Environment {
    pub(super) fn handle_event(&self, side: Side, event: InterceptorEvent) {
        match event {
            InterceptorEvent::Call(call) => self.answer_call(side, call),
            InterceptorEvent::Refused(refusal) => self.record_refusal(side, refusal),
            InterceptorEvent::Stubbed { .. } => {}
        }
    }

    fn answer_call(&self, side: Side, call: PendingCall) {
        let PendingCall { mut request, context, responder } = call;
        decode_body(&mut request.headers, &mut request.body);
        let mut open_requests = self.open_requests.borrow_mut();
        let parent = context.and_then(|context| open_requests.get_mut(&context.parent));
        let Some(parent) = parent else {
            drop(open_requests);
            return self.answer_orphan_call(side, request, responder);
        };
        let answer = if let Some(index) = parent.find_recording_index(side, &request) {
            self.send_recording(side, parent, index, &request, responder);
            CallAnswer::Recording(index)
        } else if let Some(recording) = self.find_context_free(side, &request) {
            return self.send_shared_recording(&recording, &request, responder);
        } else if side == Side::Candidate
            && !self.context.has_correlated_calls.get()
            && let Some(recording) = self.take_uncorrelated(side, &request)
        {
            // The candidate propagates a context and production does not. Where production does, a
            // call without one was made for another request.
            self.send_shared_recording(&recording, &request, responder);
            return parent.correlated_calls.push((side, request, recording));
        } else {
            responder.refuse(RefusalReason::NoRecording);
            CallAnswer::Unanswered
        };
        parent.add_call(side, ObservedCall { request, answer });
    }

    /// Answers a call that names no open request, and leaves it to attribution.
    fn answer_orphan_call(&self, side: Side, request: Request, responder: Responder) {
        if let Some(recording) = self.find_context_free(side, &request) {
            return self.send_shared_recording(&recording, &request, responder);
        }
        let result = match self.take_uncorrelated(side, &request) {
            Some(recording) => {
                self.send_shared_recording(&recording, &request, responder);
                CallResult::Answered(recording)
            }
            None => {
                responder.refuse(RefusalReason::NoRecording);
                CallResult::Unanswered
            }
        };
        self.add_orphan_call(side, request, result);
    }

    fn add_orphan_call(&self, side: Side, request: Request, result: CallResult) {
        self.context.has_uncorrelated_calls.set(true);
        self.attribution.borrow_mut().add_call(side, Instant::now(), request, result);
    }

    fn take_uncorrelated(&self, side: Side, call: &Request) -> Option<Arc<Capture>> {
        let mask_word = |word: &str| self.context.masker.tokenize_text(word);
        self.context.shared_recordings[side as usize]
            .borrow_mut()
            .take_uncorrelated(call, mask_word)
    }

    fn find_context_free(&self, side: Side, call: &Request) -> Option<Arc<Capture>> {
        let recordings = self.context.shared_recordings[side as usize].borrow();
        recordings.find_context_free(call, self.context.replay_position.get())
    }

    fn send_shared_recording(&self, recording: &Capture, call: &Request, responder: Responder) {
        let mut outcome = recording.exchange.outcome.clone();
        if let Outcome::Response(response) = &mut outcome {
            echo_generated_values(&recording.exchange.request, call, response);
        }
        self.sign_answer(&mut outcome, recording);
        responder.answer(&outcome, recording.latency);
    }

    /// Answers with a recording of `parent`, in which production's identifiers become the side's.
    fn send_recording(
        &self,
        side: Side,
        parent: &OpenRequest,
        index: usize,
        call: &Request,
        responder: Responder,
    ) {
        let recording = &parent.recordings[index];
        let mut exchange = recording.exchange.clone();
        let state = parent.session.comparison_state.borrow();
        self.context.comparator.rewrite_recording(&state, side, &mut exchange);
        if let Outcome::Response(response) = &mut exchange.outcome {
            echo_generated_values(&exchange.request, call, response);
        }
        self.sign_answer(&mut exchange.outcome, recording);
        responder.answer(&exchange.outcome, recording.latency);
        if let Some(window) = parent.window {
            let mut attribution = self.attribution.borrow_mut();
            attribution.add_request(window, side, call);
            if let Some(response) = exchange.outcome.response() {
                attribution.add_answer(window, side, response);
            }
        }
    }

    fn sign_answer(&self, outcome: &mut Outcome, recording: &Capture) {
        if let (Some(signer), Outcome::Response(response)) = (&self.context.signer, outcome) {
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
        match (parent, refusal.request) {
            (Some(parent), _) => parent.add_refusal(side, destination),
            (None, Some(request)) => {
                self.add_orphan_call(side, request, CallResult::Refused(destination));
            }
            (None, None) => self.context.count_refusals(side, &destination, 1),
        }
    }
}
