//! HMAC signatures of webhooks and cookies, and content digests. See `docs/credentials.md`.
//!
//! A `[signature.NAME]` section of the policy compiles to a [`Scheme`]. Masking erases the signature
//! and masks a cookie's payload by field. The worker signs the result with a secret of its own.

pub mod digest;
mod encoding;
pub(crate) mod encryption;
mod mask;
mod payload;
mod settings;
mod sign;
mod template;
mod timestamp;

use shadowtee_capture::Request;
pub(crate) use sign::DJANGO_AUTH_HASH_KEY;

use self::encoding::Encoding;
use self::encryption::DecryptionKeys;
use self::payload::PayloadEncoding;
pub(crate) use self::settings::compile_schemes;
use self::settings::{Algorithm, KeyDerivation};
pub use self::sign::{Signing, SigningKey};
use self::template::Template;
use self::timestamp::TimestampEncoding;
use crate::Policy;
use crate::policy::RoutePattern;

/// Where a signed value is.
#[derive(Debug, PartialEq, Eq)]
enum Carrier {
    Header(String),
    Cookie(String),
}

/// How one header or cookie is signed.
#[derive(Debug)]
pub struct Scheme {
    carrier: Carrier,
    /// If not empty, the scheme applies only to the requests that match one of these.
    routes: Vec<RoutePattern>,
    /// The cookie that holds the signature, if `layout` has none.
    signature_cookie: Option<String>,
    timestamp_header: Option<String>,
    layout: Template,
    message: Template,
    algorithm: Algorithm,
    encoding: Encoding,
    payload_encoding: PayloadEncoding,
    timestamp_encoding: TimestampEncoding,
    is_percent_encoded: bool,
    key_derivation: KeyDerivation,
    salt: String,
    origin: Option<String>,
    body_digest_parameter: Option<String>,
    password_hash: Option<String>,
    /// Present for an encrypted cookie.
    decryption_keys: Option<DecryptionKeys>,
    /// The environment variable from which the service reads the secret.
    pub secret_variable: String,
    /// The text with which the service expects its secret to start.
    pub secret_prefix: String,
    /// The statuses with which the service answers an invalid signature.
    pub rejection_statuses: Vec<u16>,
    /// The settings that affect masking, for the policy's fingerprint.
    pub(crate) description: String,
}

impl Scheme {
    /// Whether `headers` have the one that carries this scheme's signature.
    pub fn has_header_in(&self, headers: &shadowtee_capture::Headers) -> bool {
        matches!(&self.carrier, Carrier::Header(name) if headers.get(name).is_some())
    }

    pub(crate) fn list_cookie_names(&self) -> impl Iterator<Item = &String> {
        let name = match &self.carrier {
            Carrier::Cookie(name) => Some(name),
            Carrier::Header(_) => None,
        };
        name.into_iter().chain(&self.signature_cookie)
    }

    fn matches_request(&self, request: &Request) -> bool {
        self.routes.is_empty() || self.routes.iter().any(|route| route.matches_request(request))
    }
}

impl Policy {
    /// The compiled `[signature.NAME]` sections.
    pub fn get_signature_schemes(&self) -> &[Scheme] {
        &self.0.signature_schemes
    }
}
