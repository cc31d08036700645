//! Signs the webhooks and cookies that the policy's `[signature.NAME]` sections describe.

use std::cell::RefCell;
use std::collections::BTreeMap;

use foldhash::HashSet;
use shadowtee_capture::{Capture, Request, Response};
use shadowtee_config::ServiceConfig;
use shadowtee_masking::Policy;
use shadowtee_masking::signature::{Scheme, Signing, SigningKey};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::refusal::{AssumedSignature, Refusal, SignatureChoice};
use super::{ReplayTime, generate_secret};

const MAX_ACCEPTANCE_COUNT: usize = 400_000;

pub(super) struct HmacSigner {
    policy: Policy,
    /// By environment variable.
    secrets: BTreeMap<String, String>,
    /// One for each scheme of `policy`.
    keys: Vec<SigningKey>,
    /// A hash of each erased signature with a route on which production accepted it.
    acceptances: RefCell<HashSet<u64>>,
}

impl HmacSigner {
    /// `jwt_secret` is a variable with its value. A scheme that names the variable shares the value.
    pub fn new(policy: &Policy, jwt_secret: Option<(String, String)>) -> Self {
        let mut secrets = BTreeMap::from_iter(jwt_secret);
        let derive_key = |scheme: &Scheme| {
            let secret = secrets.entry(scheme.secret_variable.clone());
            let create_secret = || scheme.secret_prefix.clone() + &generate_secret();
            scheme.derive_key(secret.or_insert_with(create_secret))
        };
        let keys = policy.get_signature_schemes().iter().map(derive_key).collect();
        Self { policy: policy.clone(), secrets, keys, acceptances: RefCell::default() }
    }

    pub fn configure_service(&self, service: &mut ServiceConfig) {
        service.environment.extend(self.secrets.clone());
    }

    fn list_schemes(&self) -> impl Iterator<Item = (&Scheme, &SigningKey)> {
        self.policy.get_signature_schemes().iter().zip(&self.keys)
    }

    pub fn sign_request(
        &self,
        request: &mut Request,
        capture: &Capture,
        time: ReplayTime,
        choice: SignatureChoice,
    ) -> Option<AssumedSignature> {
        let response = capture.exchange.outcome.response();
        let mut acceptances = self.acceptances.borrow_mut();
        if acceptances.len() >= MAX_ACCEPTANCE_COUNT {
            acceptances.clear();
        }
        let mut assumption = None;
        for (scheme, key) in self.list_schemes() {
            let choose_validity = &mut |signature: &str| {
                let route_hash = xxh3_64(capture.route.as_bytes());
                let hash = xxh3_64_with_seed(signature.as_bytes(), route_hash);
                let Some(refusal) = Refusal::from_capture(capture, &scheme.rejection_statuses)
                else {
                    acceptances.extend(response.filter(|own| own.status < 400).map(|_| hash));
                    return true;
                };
                let signature = refusal.assume_signature(
                    choice == SignatureChoice::Valid || acceptances.contains(&hash),
                );
                assumption = assumption.max(Some(signature));
                signature == AssumedSignature::Valid
            };
            let shift_seconds = time.get_shift_seconds();
            scheme.sign_request(request, &mut Signing { key, shift_seconds, choose_validity });
        }
        assumption
    }

    pub fn sign_response(&self, response: &mut Response, time: ReplayTime) {
        for (scheme, key) in self.list_schemes() {
            let (shift_seconds, choose_validity) = (time.get_shift_seconds(), &mut |_: &str| true);
            scheme.sign_response(response, &mut Signing { key, shift_seconds, choose_validity });
        }
    }
}

#[cfg(test)]
mod tests;
