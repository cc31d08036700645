//! Replaces erased signatures with new ones.

use std::collections::BTreeSet;
use std::num::NonZeroU32;
use std::ops::Range;

use ring::aead::LessSafeKey;
use ring::{digest, hmac, pbkdf2};
use shadowtee_capture::{Headers, Request, Response, Scheme as UrlScheme};

use super::encoding::{Quoting, decode_base64};
use super::encryption::{create_key, encrypt_cookie};
use super::mask::ERASED_PREFIX;
use super::payload::Payload;
use super::settings::{Algorithm, KeyDerivation};
use super::template::{Field, Parts};
use super::{Carrier, Scheme};

const RAILS_ITERATION_COUNT: NonZeroU32 = NonZeroU32::new(1000).unwrap();
const RAILS_KEY_BYTES: usize = 64;
/// The signer looks this key up in a masked payload, so every policy with a signature knows it.
pub(crate) const DJANGO_AUTH_HASH_KEY: &str = "_auth_user_hash";
const DJANGO_AUTH_HASH_SALT: &str =
    "django.contrib.auth.models.AbstractBaseUser.get_session_auth_hash";

/// What one scheme derives from its secret.
pub struct SigningKey {
    key: hmac::Key,
    /// Present for an encrypted cookie.
    encryption_key: Option<LessSafeKey>,
    /// The HMAC of the user's password hash, which Django checks in every session.
    django_auth_hash: Option<String>,
}

/// The parameters for signing one message.
pub struct Signing<'s> {
    /// From [`Scheme::derive_key`].
    pub key: &'s SigningKey,
    /// Added to every timestamp.
    pub shift_seconds: i64,
    /// Receives each erased signature, and returns whether its replacement must be valid.
    pub choose_validity: &'s mut dyn FnMut(&str) -> bool,
}

/// What a signature may cover, besides the signed value.
#[derive(Clone, Copy)]
struct Message<'m> {
    /// `None` for a response.
    request: Option<&'m Request>,
    headers: &'m Headers,
    body: &'m [u8],
}

impl Scheme {
    /// Derives the key from `secret`, the value of `secret_variable`.
    pub fn derive_key(&self, secret: &str) -> SigningKey {
        let algorithm = match self.algorithm {
            Algorithm::Sha1 => hmac::HMAC_SHA1_FOR_LEGACY_USE_ONLY,
            Algorithm::Sha256 => hmac::HMAC_SHA256,
            Algorithm::Sha384 => hmac::HMAC_SHA384,
            Algorithm::Sha512 => hmac::HMAC_SHA512,
        };
        let hash_secret = |salt: &str| {
            digest::digest(algorithm.digest_algorithm(), [salt, secret].concat().as_bytes())
        };
        let compute_hmac = |key: &[u8], message: &str| {
            hmac::sign(&hmac::Key::new(algorithm, key), message.as_bytes()).as_ref().to_vec()
        };
        let stretch_secret = |algorithm| {
            let (salt, mut key) = (self.salt.as_bytes(), vec![0; RAILS_KEY_BYTES]);
            pbkdf2::derive(algorithm, RAILS_ITERATION_COUNT, salt, secret.as_bytes(), &mut key);
            key
        };
        let encoded = secret.strip_prefix(&self.secret_prefix).unwrap_or(secret);
        let key = match self.key_derivation {
            KeyDerivation::None => secret.into(),
            KeyDerivation::Base64 => decode_base64(encoded).unwrap_or(secret.into()),
            KeyDerivation::Hex => hex::decode(encoded).unwrap_or(secret.into()),
            KeyDerivation::Hmac => compute_hmac(secret.as_bytes(), &self.salt),
            KeyDerivation::Hash => hash_secret(&self.salt).as_ref().into(),
            KeyDerivation::Pbkdf2Sha1 => stretch_secret(pbkdf2::PBKDF2_HMAC_SHA1),
            KeyDerivation::Pbkdf2Sha256 => stretch_secret(pbkdf2::PBKDF2_HMAC_SHA256),
        };
        let django_auth_hash = self.password_hash.as_ref().map(|password_hash| {
            hex::encode(compute_hmac(hash_secret(DJANGO_AUTH_HASH_SALT).as_ref(), password_hash))
        });
        let encryption_key = self.decryption_keys.as_ref().and_then(|_| create_key(&key));
        SigningKey { key: hmac::Key::new(algorithm, &key), encryption_key, django_auth_hash }
    }

    /// Signs this scheme's header or cookie in `request`, if its signature is erased. A value that
    /// the sandboxed service issued itself is unchanged.
    pub fn sign_request(&self, request: &mut Request, signing: &mut Signing) {
        if !self.matches_request(request) {
            return;
        }
        if let (Carrier::Header(name), Some(parameter)) =
            (&self.carrier, &self.body_digest_parameter)
            && request.headers.get(name).is_some()
        {
            update_digest_parameter(request, parameter);
        }
        let message =
            Message { request: Some(request), headers: &request.headers, body: &request.body };
        let new_headers = match &self.carrier {
            Carrier::Header(name) => self.sign_header(name, message, signing),
            Carrier::Cookie(name) => self.sign_cookie(name, message, signing),
        };
        if let Some(headers) = new_headers {
            request.headers = headers;
        }
    }

    /// Signs this scheme's header in the recorded `response`, if its signature is erased.
    pub fn sign_response(&self, response: &mut Response, signing: &mut Signing) {
        let message = Message { request: None, headers: &response.headers, body: &response.body };
        if let (Carrier::Header(name), []) = (&self.carrier, &self.routes[..])
            && let Some(headers) = self.sign_header(name, message, signing)
        {
            response.headers = headers;
        }
    }

    fn sign_header(&self, name: &str, message: Message, signing: &mut Signing) -> Option<Headers> {
        let parts = self.split_value(get_text(message.headers, name)?)?;
        if !parts.signature.starts_with(ERASED_PREFIX) {
            return None;
        }
        let timestamp_header = self.timestamp_header.as_deref();
        let header_value = timestamp_header.and_then(|name| get_text(message.headers, name));
        let timestamp = header_value.unwrap_or(parts.timestamp);
        let shifted = self.timestamp_encoding.shift(timestamp, signing.shift_seconds);
        let parts = Parts { timestamp: shifted.as_deref().unwrap_or(timestamp), ..parts };
        let headers = &replace_values(message.headers, |_, other_name| {
            (Some(other_name) == timestamp_header).then_some(parts.timestamp.as_bytes())
        });
        let signature =
            &self.compute_signature(name, parts, Message { headers, ..message }, signing);
        let value = self.layout.join(Parts { signature, ..parts });
        Some(replace_values(headers, |_, other| (other == name).then_some(value.as_bytes())))
    }

    fn sign_cookie(&self, name: &str, message: Message, signing: &mut Signing) -> Option<Headers> {
        let cookie = find_cookie(message.headers, name)?;
        let (quoting, value) = Quoting::decode(cookie.value, self.is_percent_encoded)?;
        let mut parts = self.split_value(&value)?;
        if let Some(signature_name) = &self.signature_cookie {
            parts.signature = find_cookie(message.headers, signature_name)?.value;
        }
        if !parts.signature.starts_with(ERASED_PREFIX) {
            return None;
        }
        let payload = self.update_payload(name, parts.payload, signing);
        let timestamp = self.timestamp_encoding.shift(parts.timestamp, signing.shift_seconds);
        parts.payload = payload.as_deref().unwrap_or(parts.payload);
        parts.timestamp = timestamp.as_deref().unwrap_or_default();
        if let Some(key) = &signing.key.encryption_key {
            let value =
                encrypt_cookie(key, parts.payload, (signing.choose_validity)(parts.signature))?;
            return Some(cookie.replace_value(message.headers, &quoting.encode(&value)));
        }
        let signature = &self.compute_signature(name, parts, message, signing);
        let value = quoting.encode(&self.layout.join(Parts { signature, ..parts }));
        let headers = cookie.replace_value(message.headers, &value);
        Some(match &self.signature_cookie {
            Some(name) => find_cookie(&headers, name)?.replace_value(&headers, signature),
            None => headers,
        })
    }

    /// Returns `encoded` with its expiry and Django's hash updated, or `None` if it has neither.
    fn update_payload(&self, name: &str, encoded: &str, signing: &Signing) -> Option<String> {
        let mut payload = Payload::decode(encoded, self.payload_encoding, name)?;
        let mut is_changed = payload.shift_expiry(signing.shift_seconds);
        if let Some(auth_hash) = &signing.key.django_auth_hash {
            let session: serde_json::Value = serde_json::from_str(&payload.content).ok()?;
            let masked_hash = session.get(DJANGO_AUTH_HASH_KEY)?.to_string();
            payload.content = payload.content.replace(&masked_hash, &format!("\"{auth_hash}\""));
            is_changed = true;
        }
        is_changed.then(|| payload.encode())
    }

    fn compute_signature(
        &self,
        name: &str,
        parts: Parts,
        message: Message,
        signing: &mut Signing,
    ) -> String {
        let mut context = hmac::Context::with_key(&signing.key.key);
        let write = |context: &mut hmac::Context, text: &str| context.update(text.as_bytes());
        self.message.render(&mut context, write, |context, field| match (field, message.request) {
            (Field::Payload, _) => write(context, parts.payload),
            (Field::Timestamp, _) => write(context, parts.timestamp),
            (Field::Name, _) => write(context, name),
            (Field::Body, _) => context.update(message.body),
            (Field::Header(name), _) => {
                context.update(message.headers.get(name).unwrap_or_default())
            }
            (Field::Form, _) => write(context, &concatenate_form(message)),
            (Field::Method, Some(request)) => write(context, &request.method),
            (Field::Target, Some(request)) => write(context, &request.target),
            (Field::Url, Some(request)) => write(context, &self.format_url(request)),
            (Field::Signature, _) | (_, None) => {}
        });
        let mut signature = context.sign().as_ref().to_vec();
        signature[0] ^= u8::from(!(signing.choose_validity)(parts.signature));
        self.encoding.encode(&signature)
    }

    /// Returns the URL to which the sender addressed `request`.
    fn format_url(&self, request: &Request) -> String {
        if let Some(origin) = &self.origin {
            return [origin.trim_end_matches('/'), &request.target].concat();
        }
        let get_forwarded = |name| get_text(&request.headers, name)?.split(',').next();
        let own_scheme = if request.scheme == UrlScheme::Https { "https" } else { "http" };
        let scheme = get_forwarded("x-forwarded-proto").unwrap_or(own_scheme);
        let authority = get_forwarded("x-forwarded-host").unwrap_or(&request.authority);
        format!("{scheme}://{authority}{}", request.target)
    }
}

fn get_text<'h>(headers: &'h Headers, name: &str) -> Option<&'h str> {
    str::from_utf8(headers.get(name)?).ok()
}

/// Copies `headers`, with the values that `get_replacement` returns for an index and a name.
fn replace_values<'v>(
    headers: &Headers,
    get_replacement: impl Fn(usize, &str) -> Option<&'v [u8]>,
) -> Headers {
    let fields = headers.iter().enumerate();
    fields
        .map(|(index, (name, value))| (name, get_replacement(index, name).unwrap_or(value)))
        .collect()
}

/// The position of a cookie's value in a request's headers.
struct Cookie<'h> {
    header_index: usize,
    header_value: &'h [u8],
    range: Range<usize>,
    value: &'h str,
}

impl Cookie<'_> {
    fn replace_value(&self, headers: &Headers, value: &str) -> Headers {
        let Range { start, end } = self.range;
        let header_value =
            [&self.header_value[..start], value.as_bytes(), &self.header_value[end..]].concat();
        replace_values(headers, |index, _| (index == self.header_index).then_some(&header_value))
    }
}

fn find_cookie<'h>(headers: &'h Headers, name: &str) -> Option<Cookie<'h>> {
    let mut fields = headers.iter().enumerate().filter(|(_, (name, _))| *name == "cookie");
    fields.find_map(|(header_index, (_, header_value))| {
        let mut next_start = 0;
        header_value.split(|&byte| byte == b';').find_map(|pair| {
            let end = next_start + pair.trim_ascii_end().len();
            next_start += pair.len() + 1;
            let value = pair.trim_ascii().strip_prefix(name.as_bytes())?.strip_prefix(b"=")?;
            let (range, value) = (end - value.len()..end, str::from_utf8(value).ok()?);
            Some(Cookie { header_index, header_value, range, value })
        })
    })
}

/// Returns the distinct names and values of a form body, sorted and concatenated.
fn concatenate_form(message: Message) -> String {
    let content_type = get_text(message.headers, "content-type").unwrap_or_default();
    if !content_type.to_ascii_lowercase().starts_with("application/x-www-form-urlencoded") {
        return String::new();
    }
    let pairs: BTreeSet<_> = form_urlencoded::parse(message.body).collect();
    pairs.into_iter().flat_map(|(name, value)| [name, value]).collect()
}

/// Sets the query parameter `name` of `request`, if it has one, to the SHA-256 of the body.
fn update_digest_parameter(request: &mut Request, name: &str) {
    let Some(query) = request.query() else { return };
    let pairs = query.split('&').map(|pair| match pair.split_once('=') {
        Some((own_name, _)) if own_name == name => {
            format!("{name}={}", hex::encode(digest::digest(&digest::SHA256, &request.body)))
        }
        _ => pair.into(),
    });
    request.target = format!("{}?{}", request.path(), Vec::from_iter(pairs).join("&"));
}
