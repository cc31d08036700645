//! Answers the outbound calls of both sides, and records them for the comparison.

use std::sync::Arc;

use shadowtee_capture::{Capture, Outcome, Request};
use shadowtee_diff::{CallAnswer, ObservedCall, echo_generated_values};
use shadowtee_interceptor::{
    InterceptorEvent, PendingCall, Refusal, RefusalReason, Responder, find_recording,
};
use shadowtee_verdict::Side;

use super::{Environment, OpenRequest};
use crate::content_coding::decode_body;

impl OpenRequest {
    /// Returns the index of the recording that corresponds to `call`, if it has answered no other.
    fn find_unused_recording(&self, side: Side, call: &Request) -> Option<usize> {
        let calls = &self.effects[side as usize].calls;
        let is_used = |index| calls.iter().any(|call| call.answer == CallAnswer::Recording(index));
        let recordings = self.recordings.iter().enumerate();
        find_recording(call, recordings.map(|(index, recording)| (recording, is_used(index))))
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
        let answer = if let Some(index) = parent.find_unused_recording(side, &request) {
            self.send_recording(side, parent, index, &request, responder);
            CallAnswer::Recording(index)
        } else if let Some(recording) = self.find_context_free(&request) {
            self.send_context_free(&recording, responder);
            return;
        } else {
            responder.refuse(RefusalReason::NoRecording);
            CallAnswer::Unanswered
        };
        parent.add_call(side, ObservedCall { request, answer });
    }

    /// Answers a call that names no open request.
    fn answer_orphan_call(&self, side: Side, request: Request, responder: Responder) {
        if let Some(recording) = self.find_context_free(&request) {
            return self.send_context_free(&recording, responder);
        }
        responder.refuse(RefusalReason::NoRecording);
        self.context.count_refusals(side, &request.authority, 1);
    }

    fn find_context_free(&self, call: &Request) -> Option<Arc<Capture>> {
        let context = &self.context;
        context.shared_recordings.borrow().find_context_free(call, context.replay_position.get())
    }

    fn send_context_free(&self, recording: &Capture, responder: Responder) {
        let mut outcome = recording.exchange.outcome.clone();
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
        match refusal.context.and_then(|context| open_requests.get_mut(&context.parent)) {
            Some(parent) => parent.add_refusal(side, self.context.scrub_text(&refusal.destination)),
            None => self.context.count_refusals(side, &refusal.destination, 1),
        }
    }
}
