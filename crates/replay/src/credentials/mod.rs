//! Makes masked JSON Web Tokens valid again.
//!
//! Masking changes a token's claims and erases its signature, and the token may have expired since.
//! The replayed token has its times shifted by the age of the capture, and a signature from a key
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
use shadowtee_capture::{Headers, Request, Response, Timestamp};
use shadowtee_config::{JwtConfig, ServiceConfig, Stub};
use shadowtee_masking::jwt::find_jwts;

pub use self::keys::KeyGenerationError;
use self::keys::{SigningKeys, format_key_id};

const TIME_CLAIMS: [&str; 4] = ["exp", "nbf", "iat", "auth_time"];
/// A token that production accepted stays valid for at least this long, since the replay may be
/// slower than production.
const MIN_VALIDITY: Duration = Duration::from_mins(2);
const MAX_CACHE_BYTES: usize = 16 << 20;
/// How every JWT starts: `{"` in base64.
const JWT_PREFIX: &[u8] = b"eyJ";

/// Returns the claims of the token in an `Authorization: Bearer` value, as JSON text.
pub(crate) fn decode_jwt_claims(header_value: &[u8]) -> Option<Vec<u8>> {
    BASE64_URL_SAFE_NO_PAD.decode(header_value.split(|&byte| byte == b'.').nth(1)?).ok()
}

/// When a message was captured and when it is replayed.
#[derive(Clone, Copy)]
pub(crate) struct ReplayTime {
    pub captured_at: Timestamp,
    pub wall_clock: Timestamp,
}

fn to_unix_seconds(timestamp: Timestamp) -> i64 {
    timestamp.duration_since(Timestamp(0)).as_secs() as i64
}

struct SignedToken {
    text: Rc<str>,
    /// `exp` before and after the shift.
    expiry: Option<(i64, i64)>,
}

/// Saves a signature per request, and gives a session's requests the same token, as in production.
#[derive(Default)]
struct TokenCache {
    tokens: HashMap<u128, SignedToken>,
    byte_count: usize,
}

pub(crate) struct TokenSigner {
    config: JwtConfig,
    keys: SigningKeys,
    cache: RefCell<TokenCache>,
}

impl TokenSigner {
    /// Returns `None` if `config` gives the services no way to get a key.
    pub fn create(config: &JwtConfig) -> Result<Option<Self>, KeyGenerationError> {
        if *config == JwtConfig::default() {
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

    /// Returns the stubs that serve the key set.
    pub fn build_stubs(&self) -> impl Iterator<Item = Stub> {
        self.config.jwks_urls.iter().map(|url| Stub {
            method: Some("GET".into()),
            url: url.clone(),
            status: 200,
            headers: [("content-type".into(), "application/json".into())].into(),
            body: self.keys.build_key_set().to_string(),
        })
    }

    /// Signs each masked token in `request`. A token that the service issued itself is unchanged.
    pub fn sign_request(&self, request: &mut Request, time: ReplayTime) {
        if let Some(target) = self.sign_text(request.target.as_bytes(), time) {
            request.target = target;
        }
        self.sign_message(&mut request.headers, &mut request.body, time);
    }

    /// Signs each masked token in a recorded answer, such as that of an identity provider.
    pub fn sign_response(&self, response: &mut Response, time: ReplayTime) {
        self.sign_message(&mut response.headers, &mut response.body, time);
    }

    fn sign_message(&self, headers: &mut Headers, body: &mut Bytes, time: ReplayTime) {
        if memchr::memmem::find(headers.as_bytes(), JWT_PREFIX).is_some() {
            let mut signed_headers = Headers::with_capacity(headers.as_bytes().len());
            for (name, value) in headers.iter() {
                let signed_value = self.sign_text(value, time);
                signed_headers.push(name, signed_value.as_ref().map_or(value, String::as_bytes));
            }
            *headers = signed_headers;
        }
        if let Some(signed_body) = self.sign_text(body, time) {
            *body = signed_body.into();
        }
    }

    /// Returns `None` if `text` has no masked token.
    fn sign_text(&self, text: &[u8], time: ReplayTime) -> Option<String> {
        memchr::memmem::find(text, JWT_PREFIX)?;
        let text = std::str::from_utf8(text).ok()?;
        let (mut output, mut copied_length) = (String::new(), 0);
        for range in find_jwts(text) {
            if let Some(token) = self.get_signed_token(&text[range.clone()], time) {
                output.extend([&text[copied_length..range.start], &token]);
                copied_length = range.end;
            }
        }
        (copied_length > 0).then(|| output + &text[copied_length..])
    }

    fn get_signed_token(&self, masked_token: &str, time: ReplayTime) -> Option<Rc<str>> {
        let (signed_part, signature) = masked_token.rsplit_once('.')?;
        if signature.is_empty() || signature.bytes().any(|byte| byte != b'A') {
            return None;
        }
        let key = xxhash_rust::xxh3::xxh3_128(signed_part.as_bytes());
        let mut cache = self.cache.borrow_mut();
        if let Some(token) = cache.tokens.get(&key)
            && token.expiry.is_none_or(|(original, shifted)| {
                original > to_unix_seconds(time.captured_at)
                    && shifted > to_unix_seconds(time.wall_clock + MIN_VALIDITY / 2)
            })
        {
            return Some(token.text.clone());
        }
        let token = self.shift_and_sign(signed_part, time)?;
        if cache.byte_count > MAX_CACHE_BYTES {
            *cache = TokenCache::default();
        }
        let text = token.text.clone();
        cache.byte_count += text.len() + size_of::<(u128, SignedToken)>();
        cache.tokens.insert(key, token);
        Some(text)
    }

    fn shift_and_sign(&self, signed_part: &str, time: ReplayTime) -> Option<SignedToken> {
        let (header, claims) = signed_part.split_once('.')?;
        let (mut header, mut claims) = (decode_object(header)?, decode_object(claims)?);
        let algorithm = header.get("alg")?.as_str()?.to_owned();
        if !algorithm.starts_with("HS") {
            header.insert("kid".into(), format_key_id(&algorithm).into());
        }
        let captured_at = to_unix_seconds(time.captured_at);
        let shift = to_unix_seconds(time.wall_clock) - captured_at;
        let mut expiry = None;
        for name in TIME_CLAIMS {
            let Some(original) = claims.get(name).and_then(Value::as_f64) else { continue };
            let original = original as i64;
            let mut shifted = original.saturating_add(shift);
            if name == "exp" {
                if original > captured_at {
                    shifted = shifted.max(to_unix_seconds(time.wall_clock + MIN_VALIDITY));
                }
                expiry = Some((original, shifted));
            }
            claims.insert(name.into(), shifted.into());
        }
        let message = format!("{}.{}", encode_object(header), encode_object(claims));
        let signature =
            BASE64_URL_SAFE_NO_PAD.encode(self.keys.sign(&algorithm, message.as_bytes())?);
        Some(SignedToken { text: format!("{message}.{signature}").into(), expiry })
    }
}

fn decode_object(part: &str) -> Option<Map<String, Value>> {
    serde_json::from_slice(&BASE64_URL_SAFE_NO_PAD.decode(part).ok()?).ok()
}

fn encode_object(object: Map<String, Value>) -> String {
    BASE64_URL_SAFE_NO_PAD.encode(Value::Object(object).to_string())
}

#[cfg(test)]
mod tests;
