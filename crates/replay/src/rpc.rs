//! Converts what a sandboxed service sends and receives over gRPC, gRPC-Web and Connect. Inside the
//! worker, a call has the decoded form that masking gave production's.

use shadowtee_capture::{Capture, Headers, Outcome, Request, Response, UNEXPIRED_TIMEOUT_HEADER};
use shadowtee_codec::CodecError;
use shadowtee_diff::UNRETRYABLE_ERROR;
use shadowtee_grpc::{Call, get_status_name, has_error_after_headers, parse_timeout};
use shadowtee_interceptor::server::TIMEOUT_MARGIN;
use shadowtee_interceptor::{PendingCall, RefusalReason, Responder};
use shadowtee_masking::Policy;

use crate::answer_delays::AnswerDelay;
use crate::content_coding::{
    decode_body, decode_call_body, is_coding_accepted, mark_compression, restore_gzip,
};

/// Answers one outbound call in its own protocol.
pub(crate) struct CallResponder {
    responder: Responder,
    call: Option<Call>,
    accepts_gzip: bool,
}

impl CallResponder {
    /// Decodes the request of `pending`, which may be any kind of HTTP request. Returns `None` if it is
    /// open and its client will send the rest without a response.
    pub fn decode_call(policy: &Policy, pending: PendingCall) -> Option<(Request, Self)> {
        let PendingCall { mut request, is_open, responder, .. } = pending;
        let call = policy.detect_call(&request);
        if is_open && !call.as_ref().is_some_and(Call::is_bidirectional) {
            responder.refuse(RefusalReason::UnsupportedProtocol);
            return None;
        }
        match call.as_ref().map_or(Ok(None), |call| call.decode_request(&request, is_open)) {
            Ok(Some(decoded)) => {
                (request.headers, request.body) = (decoded.headers, decoded.body.json.into());
                mark_compression(&decoded.compression, &mut request.headers);
            }
            Ok(None) => decode_call_body(&mut request),
            Err(error) => mark_undecodable(error, &mut request.headers),
        }
        let accepts_gzip = call.is_none() && is_coding_accepted(&request.headers, "gzip");
        Some((request, Self { responder, call, accepts_gzip }))
    }

    /// Makes the interceptor wait for `delay` on the sandbox's virtual timers, so the sandbox can be idle.
    pub fn with_virtual_delay(mut self, delay: Option<AnswerDelay>) -> Self {
        // A two-way stream is answered twice.
        let is_stream = self.call.as_ref().is_some_and(Call::is_bidirectional);
        let AnswerDelay { head, body } = delay.filter(|_| !is_stream).unwrap_or_default();
        self.responder.set_head_delay(head);
        self.responder.set_body_duration(body);
        self
    }

    /// Sends `outcome` of `recording`. A response that was redacted whole stays as it is.
    pub fn answer(self, recording: &Capture, mut outcome: Outcome) {
        if let Some((call, response)) = self.call.zip(outcome.received_response_mut())
            && let Ok(encoded) = call.encode_response(response)
        {
            *response = encoded;
        }
        // The position of a pause refers to its decoded bytes.
        if let Outcome::Response(response) = &mut outcome
            && self.accepts_gzip
            && response.has_gzip_input()
            && response.get_body_pause().is_none()
        {
            restore_gzip(&mut response.headers, &mut response.body);
        }
        self.responder.answer(recording.header.id, &outcome, recording.latency);
    }

    pub fn refuse(self, reason: RefusalReason) {
        self.responder.refuse(reason);
    }
}

/// Decodes the service's `response`, which may be to any kind of HTTP request.
pub(crate) fn decode_response(call: Option<&Call>, response: &mut Response) {
    match call.map_or(Ok(None), |call| call.decode_response(response, false)) {
        Ok(Some(mut decoded)) => {
            // That is the status which every retry policy has.
            if has_error_after_headers(response) && get_status_name(response) == Some("unavailable")
            {
                decoded.headers.push(UNRETRYABLE_ERROR, b"true");
            }
            *response = decoded.into_response();
        }
        Ok(None) => decode_body(&mut response.headers, &mut response.body),
        Err(error) => mark_undecodable(error, &mut response.headers),
    }
}

/// Marks `call` if the provider ended `recording` because of its deadline, and `call` has none or a much later one.
pub(crate) fn mark_unexpired_deadline(call: &mut Request, recording: &Capture) {
    let Capture { exchange, latency, .. } = recording;
    let Some(response) = exchange.outcome.response() else { return };
    let duration = response.get_body_interval().map_or(*latency, |interval| interval.end);
    // A provider gives up somewhat before the deadline. Long before it, the status is that of another timeout.
    if get_status_name(response) == Some("deadline_exceeded")
        && let Some(recorded) = parse_timeout(&exchange.request).filter(|&it| duration >= it / 2)
        && parse_timeout(call).is_none_or(|timeout| timeout > recorded + TIMEOUT_MARGIN)
    {
        call.headers.push(UNEXPIRED_TIMEOUT_HEADER, b"true");
    }
}

/// Adds a field that production's message cannot have, so that the difference names its cause.
fn mark_undecodable(error: CodecError, headers: &mut Headers) {
    headers.push("undecodable-message", error.to_string().as_bytes());
}
