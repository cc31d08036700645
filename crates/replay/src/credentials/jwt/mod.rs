//! Makes masked JSON Web Tokens as valid as they were in production.
//!
//! Masking changes a token's claims and erases its signature, and the token may have expired since.
//! The replayed token has its times shifted to the service's clock, and a signature from a key
//! that the sandboxed services are configured to trust.

mod keys;

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use bytes::Bytes;
use foldhash::HashMap;
use serde_json::{Map, Value};
use shadowtee_capture::{Capture, Headers, Request, Response, Timestamp};
use shadowtee_config::{JwtConfig, ServiceConfig, Stub};
use shadowtee_diff::to_unix_seconds;
use shadowtee_masking::jwt::{find_jwts, is_erased_signature};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

pub use self::keys::KeyGenerationError;
use self::keys::{SigningKeys, format_key_id, sign_hmac};
use super::ReplayTime;
use super::refusal::{AssumedSignature, Refusal, SignatureChoice};

const TIME_CLAIMS: [&str; 4] = ["exp", "nbf", "iat", "auth_time"];
/// A token that production accepted stays valid for at least this long, since the replay may be
/// slower than production.
const MIN_VALIDITY: Duration = Duration::from_mins(2);
const MAX_CACHE_BYTES: usize = 16 << 20;
/// How every JWT starts: `{"` in base64.
const JWT_PREFIX: &[u8] = b"eyJ";

struct SignedToken {
    text: Rc<str>,
    /// `exp` before and after the shift.
    expiry: Option<(i64, i64)>,
    /// The latest of the other times after the shift, in Unix seconds.
    valid_from: i64,
    /// A Bloom filter of the routes on which production accepted the token. A public route accepts
    /// any token, so it proves nothing about another route.
    accepting_routes: u64,
}

/// Saves a signature per request, and gives a session's requests the same token, as in production.
#[derive(Default)]
struct TokenCache {
    tokens: HashMap<u128, SignedToken>,
    byte_count: usize,
}

pub(super) struct JwtSigner {
    config: JwtConfig,
    keys: SigningKeys,
    cache: RefCell<TokenCache>,
}

impl JwtSigner {
    /// Returns `None` if `config` gives the services no way to get a key.
    pub fn create(config: &JwtConfig) -> Result<Option<Self>, KeyGenerationError> {
        let variables = [&config.secret_variable, &config.public_key_variable];
        if config.jwks_urls.is_empty() && variables == [&None; 2] {
            return Ok(None);
        }
        let keys = SigningKeys::generate()?;
        Ok(Some(Self { config: config.clone(), keys, cache: RefCell::default() }))
    }

    /// Puts the keys into the environment of `service`.
    pub fn configure_service(&self, service: &mut ServiceConfig) {
        for (name, value) in [
            (&self.config.secret_variable, &self.keys.secret),
            (&self.config.public_key_variable, &self.keys.rsa_public_key_pem),
        ] {
            service.environment.extend(name.clone().map(|name| (name, value.clone())));
        }
    }

    /// Returns `secret_variable` and its value.
    pub fn get_secret(&self) -> Option<(String, String)> {
        Some((self.config.secret_variable.clone()?, self.keys.secret.clone()))
    }

    /// Returns the stubs that serve the key set.
    pub fn build_stubs(&self) -> impl Iterator<Item = Stub> {
        self.config.jwks_urls.iter().map(|url| Stub {
            method: Some("GET".into()),
            url: url.clone(),
            status: 200,
            headers: [("content-type".into(), "application/json".into())].into(),
            body: self.keys.build_key_set().to_string(),
            telemetry: Some(false),
            preset: None,
        })
    }

    /// Signs each masked token in `request`, the rewritten request of `capture`. A token that the
    /// service issued itself is unchanged. Returns what was assumed if production refused `capture`.
    pub fn sign_request(
        &self,
        request: &mut Request,
        capture: &Capture,
        time: ReplayTime,
        choice: SignatureChoice,
    ) -> Option<AssumedSignature> {
        let response = capture.exchange.outcome.response();
        let refusal = Refusal::from_capture(capture, &self.config.rejection_statuses);
        let route_bit = 1 << (xxh3_64(capture.route.as_bytes()) % u64::from(u64::BITS));
        let mut assumption = None;
        replace_request_tokens(request, &mut |token| {
            let Some(refusal) = refusal else {
                let is_accepted = response.is_some_and(|response| response.status < 400);
                return self.get_signed_token(token, time, if is_accepted { route_bit } else { 0 });
            };
            let is_trusted =
                choice == SignatureChoice::Valid || self.was_accepted(token, route_bit);
            let mut signature = refusal.assume_signature(is_trusted);
            // The token may have expired between the request and the service's check.
            let captured_at = capture.header.timestamp;
            let signed_token = if is_expired(token, captured_at) {
                let time = ReplayTime { captured_at, ..time };
                if signature == AssumedSignature::Valid {
                    return Some(self.shift_and_sign(token, time, signature)?.text);
                }
                if choice == SignatureChoice::Likeliest {
                    signature = AssumedSignature::Expired;
                }
                self.shift_and_sign(token, time, signature)?.text
            } else if signature == AssumedSignature::Valid {
                self.get_signed_token(token, time, 0)?
            } else {
                self.shift_and_sign(token, time, signature)?.text
            };
            assumption = assumption.max(Some(signature));
            Some(signed_token)
        });
        assumption
    }

    /// Signs each masked token in a recorded answer, such as that of an identity provider.
    pub fn sign_response(&self, response: &mut Response, time: ReplayTime) {
        replace_message_tokens(&mut response.headers, &mut response.body, &mut |token| {
            self.get_signed_token(token, time, u64::MAX)
        });
    }

    fn was_accepted(&self, masked_token: &str, route_bit: u64) -> bool {
        let cache = self.cache.borrow();
        let token = cache.tokens.get(&xxh3_128(masked_token.as_bytes()));
        token.is_some_and(|token| token.accepting_routes & route_bit != 0)
    }

    /// Returns `masked_token` with a valid signature, and records its `accepting_routes`.
    fn get_signed_token(
        &self,
        masked_token: &str,
        time: ReplayTime,
        mut accepting_routes: u64,
    ) -> Option<Rc<str>> {
        let key = xxh3_128(masked_token.as_bytes());
        let mut cache = self.cache.borrow_mut();
        if let Some(token) = cache.tokens.get_mut(&key) {
            token.accepting_routes |= accepting_routes;
            accepting_routes = token.accepting_routes;
            // The token may have been signed for a sandbox whose clock is later.
            if token.valid_from <= to_unix_seconds(time.service_time)
                && token.expiry.is_none_or(|(original, shifted)| {
                    original > to_unix_seconds(time.captured_at)
                        && shifted > to_unix_seconds(time.service_time + MIN_VALIDITY / 2)
                })
            {
                return Some(token.text.clone());
            }
        }
        let token = self.shift_and_sign(masked_token, time, AssumedSignature::Valid)?;
        if cache.byte_count > MAX_CACHE_BYTES {
            *cache = TokenCache::default();
        }
        let text = token.text.clone();
        cache.byte_count += text.len() + size_of::<(u128, SignedToken)>();
        cache.tokens.insert(key, SignedToken { accepting_routes, ..token });
        Some(text)
    }

    /// Returns `None` if `masked_token` is not masked. A token without a signature gets none.
    fn shift_and_sign(
        &self,
        masked_token: &str,
        time: ReplayTime,
        validity: AssumedSignature,
    ) -> Option<SignedToken> {
        let (signed_part, masked_signature) = masked_token
            .rsplit_once('.')
            .filter(|(_, signature)| is_erased_signature(signature))?;
        let (header, claims) = signed_part.split_once('.')?;
        let (mut header, mut claims) = (decode_object(header)?, decode_object(claims)?);
        let algorithm = header.get("alg")?.as_str()?.to_owned();
        if !algorithm.starts_with("HS") && !masked_signature.is_empty() {
            header.insert("kid".into(), format_key_id(&algorithm).into());
        }
        let expiry = shift_times(&mut claims, time);
        let start_claims = TIME_CLAIMS[1..].iter().filter_map(|name| claims.get(*name)?.as_i64());
        let valid_from = start_claims.max().unwrap_or(i64::MIN);
        let message = format!("{}.{}", encode_object(header), encode_object(claims));
        let mut signature = match masked_signature {
            "" => Vec::new(),
            _ => self.keys.sign(&algorithm, message.as_bytes())?,
        };
        if let (AssumedSignature::Invalid, [.., byte, _]) = (validity, &mut signature[..]) {
            *byte ^= 1;
        }
        let text = format!("{message}.{}", BASE64_URL_SAFE_NO_PAD.encode(signature)).into();
        Some(SignedToken { text, expiry, valid_from, accepting_routes: 0 })
    }
}

/// Whether `token` has the HMAC that `secret` gives.
pub(super) fn verify_token(secret: impl AsRef<[u8]>, token: &str) -> bool {
    let (message, signature) = token.rsplit_once('.').unwrap_or_default();
    let header = message.split('.').next().and_then(decode_object).unwrap_or_default();
    let algorithm = header.get("alg").and_then(Value::as_str).unwrap_or_default();
    sign_hmac(secret, algorithm, message.as_bytes())
        .is_some_and(|expected| BASE64_URL_SAFE_NO_PAD.encode(expected) == signature)
}

/// Shifts the time claims to the service's clock. Returns `exp` before and after the shift.
fn shift_times(claims: &mut Map<String, Value>, time: ReplayTime) -> Option<(i64, i64)> {
    let captured_at = to_unix_seconds(time.captured_at);
    let shift = time.get_shift_seconds();
    let mut expiry = None;
    for name in TIME_CLAIMS {
        let Some(original) = claims.get(name).and_then(Value::as_f64) else { continue };
        let original = original as i64;
        let mut shifted = original.saturating_add(shift);
        if name == "exp" {
            if original > captured_at {
                shifted = shifted.max(to_unix_seconds(time.service_time + MIN_VALIDITY));
            }
            expiry = Some((original, shifted));
        }
        claims.insert(name.into(), shifted.into());
    }
    expiry
}

/// Whether `token` has an `exp` claim that is not after `time`.
fn is_expired(token: &str, time: Timestamp) -> bool {
    let claims = token.split('.').nth(1).and_then(decode_object);
    let expiry = claims.and_then(|claims| claims.get("exp").and_then(Value::as_f64));
    expiry.is_some_and(|expiry| expiry as i64 <= to_unix_seconds(time))
}

/// If production refused `capture`, puts its expired tokens back into the rewritten `request`. The
/// tokens that a side issued in their place are newer, and would be accepted.
pub(crate) fn restore_expired_tokens(request: &mut Request, capture: &Capture, config: &JwtConfig) {
    if Refusal::from_capture(capture, &config.rejection_statuses).is_none() {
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

/// Returns the replacement of a token, or `None` to leave it.
type TokenReplacer<'a> = dyn FnMut(&str) -> Option<Rc<str>> + 'a;

fn replace_request_tokens(request: &mut Request, replace: &mut TokenReplacer) {
    if let Some(target) = replace_tokens(request.target.as_bytes(), replace) {
        request.target = target;
    }
    replace_message_tokens(&mut request.headers, &mut request.body, replace);
}

fn replace_message_tokens(headers: &mut Headers, body: &mut Bytes, replace: &mut TokenReplacer) {
    if memchr::memmem::find(headers.as_bytes(), JWT_PREFIX).is_some() {
        let mut new_headers = Headers::with_capacity(headers.as_bytes().len());
        for (name, value) in headers.iter() {
            let new_value = replace_tokens(value, replace);
            new_headers.push(name, new_value.as_ref().map_or(value, String::as_bytes));
        }
        *headers = new_headers;
    }
    if let Some(new_body) = replace_tokens(body, replace) {
        *body = new_body.into();
    }
}

/// Returns `None` if no token in `text` was replaced.
fn replace_tokens(text: &[u8], replace: &mut TokenReplacer) -> Option<String> {
    memchr::memmem::find(text, JWT_PREFIX)?;
    let text = std::str::from_utf8(text).ok()?;
    let (mut output, mut copied_length) = (String::new(), 0);
    for range in find_jwts(text) {
        if let Some(token) = replace(&text[range.clone()]) {
            output.extend([&text[copied_length..range.start], &token]);
            copied_length = range.end;
        }
    }
    (copied_length > 0).then(|| output + &text[copied_length..])
}

fn decode_object(part: &str) -> Option<Map<String, Value>> {
    serde_json::from_slice(&BASE64_URL_SAFE_NO_PAD.decode(part).ok()?).ok()
}

fn encode_object(object: Map<String, Value>) -> String {
    BASE64_URL_SAFE_NO_PAD.encode(Value::Object(object).to_string())
}

#[cfg(test)]
mod tests;
