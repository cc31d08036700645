//! Turns a capture into the request that each side gets.

use std::borrow::Cow;
use std::panic::{AssertUnwindSafe, catch_unwind};

use shadowtee_capture::{CallContext, Capture, Request, Response};
use shadowtee_diff::{SessionState, Sides};

use crate::content_coding::restore_gzip;
use crate::context::RunContext;
use crate::credentials::{AssumedSignature, SignatureChoice, restore_expired_tokens};
use crate::http_client::WireRequest;

#[derive(Clone)]
pub(crate) struct PreparedRequest {
    /// The candidate's, then the control's.
    pub sides: Vec<(Request, WireRequest)>,
    pub signature: SignatureChoice,
    /// What was assumed about a token that production refused.
    pub assumed_signature: Option<AssumedSignature>,
}

impl RunContext {
    /// Returns `request`, a rewritten request of `capture`, with its encoding, unless it cannot be sent.
    pub fn encode_request(
        &self,
        request: Request,
        capture: &Capture,
    ) -> Option<(Request, WireRequest)> {
        let call_context = CallContext { parent: capture.header.id, slot: capture.header.slot };
        let call = self.masker.policy().detect_call(&request);
        let mut sent = Cow::Borrowed(&request);
        // A signature was computed without the coding.
        let is_signed = self
            .masker
            .policy()
            .get_signature_schemes()
            .iter()
            .any(|it| it.has_header_in(&request.headers));
        if call.is_none()
            && !is_signed
            && capture.exchange.outcome.response().is_some_and(Response::has_gzip_input)
        {
            let Request { headers, body, .. } = sent.to_mut();
            restore_gzip(headers, body);
        }
        let mut encoded = WireRequest::new(&sent, call, call_context).ok()?;
        encoded
            .turns
            .extend(capture.exchange.outcome.response().iter().flat_map(|it| it.get_turns()));
        Some((request, encoded))
    }

    /// Gives the request each side's `identifiers` and new signatures. Returns `None` if it cannot be sent.
    pub fn prepare_request(
        &self,
        capture: &Capture,
        identifiers: &mut SessionState,
        signature: SignatureChoice,
    ) -> Option<PreparedRequest> {
        let prepare = || {
            let Sides { candidate, control } =
                self.comparator.rewrite_request(identifiers, capture);
            let time = self.get_replay_time(capture);
            let mut assumed_signature = None;
            let sign_request = |mut request: Request| {
                restore_expired_tokens(&mut request, capture, &self.run.spec.replay.jwt);
                assumed_signature =
                    self.signer.sign_request(&mut request, capture, time, signature);
                self.encode_request(request, capture)
            };
            let sides =
                [candidate, control].into_iter().map(sign_request).collect::<Option<_>>()?;
            Some(PreparedRequest { sides, signature, assumed_signature })
        };
        catch_unwind(AssertUnwindSafe(prepare)).ok().flatten()
    }
}
