//! What production's response says about the tokens in its request.
//!
//! No node has production's verification key, so the response is the only evidence of whether a
//! signature was valid. See `journal/rejected-tokens.md`.

use serde_json::Value;
use shadowtee_capture::{Capture, Request, Response, Timestamp};
use shadowtee_config::JwtConfig;
use shadowtee_diff::to_unix_seconds;

use super::{decode_object, replace_request_tokens};

/// How production refused a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Refusal {
    /// With the response that the service gives to an invalid token.
    Unauthenticated,
    /// With a status that usually follows a valid token.
    Forbidden,
}

impl Refusal {
    pub fn from_response(response: &Response, config: &JwtConfig) -> Option<Self> {
        let challenge = || response.headers.get("www-authenticate").unwrap_or_default();
        if config.rejection_statuses.contains(&response.status)
            || (response.status >= 400
                && memchr::memmem::find(challenge(), b"invalid_token").is_some())
        {
            return Some(Self::Unauthenticated);
        }
        matches!(response.status, 401 | 403).then_some(Self::Forbidden)
    }
}

/// The signature that a token of a refused request was given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum AssumedSignature {
    Valid,
    Invalid,
}

/// Whether `token` has an `exp` claim that is not after `time`.
pub(super) fn is_expired(token: &str, time: Timestamp) -> bool {
    let claims = token.split('.').nth(1).and_then(decode_object);
    let expiry = claims.and_then(|claims| claims.get("exp").and_then(Value::as_f64));
    expiry.is_some_and(|expiry| expiry as i64 <= to_unix_seconds(time))
}

/// If production refused `capture`, puts its expired tokens back into the rewritten `request`. The
/// tokens that a side issued in their place are newer, and would be accepted.
pub(crate) fn restore_expired_tokens(request: &mut Request, capture: &Capture, config: &JwtConfig) {
    let response = capture.exchange.outcome.response();
    if response.and_then(|response| Refusal::from_response(response, config)).is_none() {
        return;
    }
    let mut expired_tokens = Vec::new();
    replace_request_tokens(&mut capture.exchange.request.clone(), &mut |token| {
        expired_tokens.push(is_expired(token, capture.header.timestamp).then(|| token.into()));
        None
    });
    let mut expired_tokens = expired_tokens.into_iter();
    replace_request_tokens(request, &mut |_| expired_tokens.next().flatten());
}
