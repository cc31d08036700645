//! Turns a capture into the request that each side gets.

use std::panic::{AssertUnwindSafe, catch_unwind};

use shadowtee_capture::{CallContext, Capture, Request};
use shadowtee_diff::{SessionState, Sides};

use crate::context::RunContext;
use crate::credentials::{AssumedSignature, restore_expired_tokens};
use crate::http_client::WireRequest;

pub(crate) struct PreparedRequest {
    /// The candidate's, then the control's if the run has one.
    pub sides: Vec<(Request, WireRequest)>,
    /// What was assumed about a token that production refused.
    pub assumed_signature: Option<AssumedSignature>,
}

impl RunContext {
    /// Gives the request each side's `identifiers` and new signatures. Returns `None` if it cannot be sent.
    ///
    /// Production refuses a revoked token as it does a forged one. So a refused request gets a valid
    /// signature first, if `allows_acceptance` and a control can show which of the two it was.
    pub fn prepare_request(
        &self,
        capture: &Capture,
        identifiers: &mut SessionState,
        allows_acceptance: bool,
    ) -> Option<PreparedRequest> {
        let tries_valid = self.run.spec.control.is_some() && allows_acceptance;
        self.rewrite_and_sign(capture, identifiers, tries_valid)
    }

    /// Like [`Self::prepare_request`], with an invalid signature. Returns `None` unless production may
    /// have refused the request for its signature.
    pub fn prepare_invalid_request(
        &self,
        capture: &Capture,
        identifiers: &mut SessionState,
    ) -> Option<PreparedRequest> {
        self.rewrite_and_sign(capture, identifiers, false)
            .filter(|prepared| prepared.assumed_signature == Some(AssumedSignature::Invalid))
    }

    fn rewrite_and_sign(
        &self,
        capture: &Capture,
        identifiers: &mut SessionState,
        tries_valid: bool,
    ) -> Option<PreparedRequest> {
        let prepare = || {
            let Sides { candidate, control } =
                self.comparator.rewrite_request(identifiers, capture);
            let call_context = CallContext { parent: capture.header.id, slot: capture.header.slot };
            let time = self.get_replay_time(capture);
            let mut assumed_signature = None;
            let sign_request = |mut request: Request| {
                restore_expired_tokens(&mut request, capture, &self.run.spec.replay.jwt);
                assumed_signature =
                    self.signer.sign_request(&mut request, capture, time, tries_valid);
                let call = self.masker.policy().detect_call(&request);
                WireRequest::new(&request, call, call_context)
                    .map(|encoded| (request, encoded))
                    .ok()
            };
            let requests =
                [candidate].into_iter().chain(self.run.spec.control.as_ref().map(|_| control));
            let sides = requests.map(sign_request).collect::<Option<_>>()?;
            Some(PreparedRequest { sides, assumed_signature })
        };
        catch_unwind(AssertUnwindSafe(prepare)).ok().flatten()
    }
}
