//! Makes the signatures and digests of a masked message as valid as they were in production.
//!
//! Masking erases every signature, and the worker rewrites identifiers. The new signatures come
//! from secrets that exist only in this partition and its sandboxes. See `docs/credentials.md`.

mod body_signature;
mod hmac;
mod jwt;
mod refusal;
mod secrets;
mod sigv4;

use shadowtee_capture::{Capture, Request, Response, Timestamp};
use shadowtee_config::{JwtConfig, ServiceConfig, Stub};
use shadowtee_masking::Policy;
use shadowtee_masking::signature::digest::update_digests;

use self::hmac::HmacSigner;
use self::jwt::JwtSigner;
pub use self::jwt::KeyGenerationError;
pub(crate) use self::jwt::restore_expired_tokens;
pub(crate) use self::refusal::{AssumedSignature, SignatureChoice};
use self::secrets::KnownSecrets;

const SECRET_BYTES: usize = 32;

/// Marks whether a variable of `service` verifies the signatures of `call`, which must be as it was sent.
pub(crate) fn mark_signatures(call: &mut Request, service: &ServiceConfig) {
    let list_secrets =
        || service.iter_environments().flat_map(|it| it.values()).map(String::as_str);
    sigv4::mark_invalid_signature(call, list_secrets());
    body_signature::mark_verified_signature(call, list_secrets());
}

/// When a message was captured, and what the service's clock shows when it is replayed.
#[derive(Clone, Copy)]
pub(crate) struct ReplayTime {
    pub captured_at: Timestamp,
    pub service_time: Timestamp,
}

impl ReplayTime {
    /// Returns what to add to a signed timestamp. It is rounded down, because libraries reject a
    /// timestamp in the future.
    fn get_shift_seconds(self) -> i64 {
        let nanoseconds = i128::from(self.service_time.0) - i128::from(self.captured_at.0);
        nanoseconds.div_euclid(1_000_000_000) as i64
    }
}

/// Returns a random secret, which is valid as text, as hexadecimal and as base64.
fn generate_secret() -> String {
    hex::encode(rand::random::<[u8; SECRET_BYTES]>())
}

/// Signs for every sandbox of one partition. A message may be signed any number of times.
pub(crate) struct TokenSigner {
    jwt: Option<JwtSigner>,
    hmac: HmacSigner,
}

impl TokenSigner {
    pub fn create(config: &JwtConfig, policy: &Policy) -> Result<Self, KeyGenerationError> {
        let jwt = JwtSigner::create(config)?;
        let hmac = HmacSigner::new(policy, jwt.as_ref().and_then(JwtSigner::get_secret));
        Ok(Self { jwt, hmac })
    }

    /// Puts the secrets and keys into the environment of `service`.
    pub fn configure_service(&self, service: &mut ServiceConfig) {
        self.jwt.iter().for_each(|jwt| jwt.configure_service(service));
        self.hmac.configure_service(service);
    }

    /// Returns [`KnownSecrets::find_secret`] for the secrets that `services` have in their sandboxes.
    pub fn create_secret_finder(
        &self,
        services: [&ServiceConfig; 2],
    ) -> impl Fn(&str) -> Option<usize> + use<> {
        let mut services = services.map(Clone::clone);
        services.iter_mut().for_each(|service| self.configure_service(service));
        let secrets = KnownSecrets::new(&services);
        move |text| secrets.find_secret(text)
    }

    /// Returns the stubs that serve the JSON Web Key Set.
    pub fn build_stubs(&self) -> impl Iterator<Item = Stub> {
        self.jwt.iter().flat_map(JwtSigner::build_stubs)
    }

    /// Signs `request`, the rewritten request of `capture`. A token or cookie that the service
    /// issued itself is unchanged. Returns what was assumed if production refused `capture`.
    pub fn sign_request(
        &self,
        request: &mut Request,
        capture: &Capture,
        time: ReplayTime,
        choice: SignatureChoice,
    ) -> Option<AssumedSignature> {
        // A digest covers the JWTs in a body, and an HMAC may cover the digest.
        let assumption =
            self.jwt.as_ref().and_then(|jwt| jwt.sign_request(request, capture, time, choice));
        update_digests(&mut request.headers, &request.body);
        assumption.max(self.hmac.sign_request(request, capture, time, choice))
    }

    /// Signs a rewritten recorded answer, such as that of an identity provider.
    pub fn sign_response(&self, response: &mut Response, time: ReplayTime) {
        self.jwt.iter().for_each(|jwt| jwt.sign_response(response, time));
        update_digests(&mut response.headers, &response.body);
        self.hmac.sign_response(response, time);
    }
}
