//! What production's response says about the signatures in its request.
//!
//! No node has production's verification key, so the response is the only evidence of whether a
//! signature was valid. See `journal/rejected-tokens.md`.

use shadowtee_capture::Capture;

/// How production refused a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Refusal {
    /// With the response that the service gives to an invalid signature.
    Unauthenticated,
    /// With a status that usually follows a valid signature.
    Forbidden,
}

impl Refusal {
    pub fn from_capture(capture: &Capture, rejection_statuses: &[u16]) -> Option<Self> {
        let response = capture.exchange.outcome.response()?;
        let challenge = || response.headers.get("www-authenticate").unwrap_or_default();
        if rejection_statuses.contains(&response.status)
            || (response.status >= 400
                && memchr::memmem::find(challenge(), b"invalid_token").is_some())
        {
            return Some(Self::Unauthenticated);
        }
        matches!(response.status, 401 | 403).then_some(Self::Forbidden)
    }

    /// `is_trusted` is whether production has accepted the signature on the same route, or the caller
    /// has chosen a valid one.
    pub fn assume_signature(self, is_trusted: bool) -> AssumedSignature {
        match self {
            Self::Unauthenticated if !is_trusted => AssumedSignature::Invalid,
            _ => AssumedSignature::Valid,
        }
    }
}

/// The signature that a refused request was given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum AssumedSignature {
    Valid,
    /// A valid one on an expired token, although production may have refused its signature first.
    Expired,
    Invalid,
}

impl AssumedSignature {
    /// Returns the other signature that explains the refusal, if this is the likeliest one.
    pub fn get_alternative(self) -> Option<SignatureChoice> {
        match self {
            Self::Valid => None,
            Self::Expired => Some(SignatureChoice::Invalid),
            Self::Invalid => Some(SignatureChoice::Valid),
        }
    }
}

/// The signature to give a request that production may have refused for its signature or for another
/// reason, such as a revoked token.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum SignatureChoice {
    /// Valid for an expired token, and otherwise invalid.
    Likeliest,
    Valid,
    Invalid,
}
