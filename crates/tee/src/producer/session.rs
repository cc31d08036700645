//! Finds the session key in headers.

use std::cmp::Reverse;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use jiter::{Jiter, Peek};
use shadowtee_capture::{RawCapture, RawOrigin, SessionHash};
use shadowtee_config::SessionKey;

/// A token with a larger payload is treated as having no session key.
const MAX_JWT_PAYLOAD_BYTES: usize = 8192;
const TYPICAL_JWT_PAYLOAD_BYTES: usize = 1024;

/// Returns the session that the request header `name: value` identifies.
#[inline]
fn find_in_request(key: &SessionKey, name: &[u8], value: &[u8]) -> Option<SessionHash> {
    match key {
        SessionKey::Header(expected) if name.eq_ignore_ascii_case(expected.as_bytes()) => {
            hash_key(value.trim_ascii())
        }
        SessionKey::Cookie(cookie_name) if name.eq_ignore_ascii_case(b"cookie") => {
            value.split(|&byte| byte == b';').find_map(|pair| hash_cookie(pair, cookie_name))
        }
        SessionKey::JwtClaim(claim) if name.eq_ignore_ascii_case(b"authorization") => {
            hash_bearer_claim(value, claim)
        }
        _ => None,
    }
}

/// Returns the session that the response header `name: value` creates.
#[inline]
fn find_in_response(key: &SessionKey, name: &[u8], value: &[u8]) -> Option<SessionHash> {
    let SessionKey::Cookie(cookie_name) = key else { return None };
    if !name.eq_ignore_ascii_case(b"set-cookie") {
        return None;
    }
    let mut parts = value.split(|&byte| byte == b';');
    let session = hash_cookie(parts.next()?, cookie_name)?;
    (!parts.any(is_deletion_attribute)).then_some(session)
}

/// Returns the session of a request with `headers`, from the first of `keys` that it has, and the number
/// of leading `keys` whose cookies its response can set. That is 0 if a header or a claim identifies it.
#[inline]
pub(super) fn find_request_session<'a>(
    keys: &[SessionKey],
    headers: impl Iterator<Item = (&'a [u8], &'a [u8])>,
) -> (Option<SessionHash>, usize) {
    let (mut found, mut key_count) = (None, keys.len());
    for (name, value) in headers {
        if let Some((index, session)) =
            find_first(&keys[..key_count], |key| find_in_request(key, name, value))
        {
            (found, key_count) = (Some(session), index);
        }
        if key_count == 0 {
            break;
        }
    }
    match found {
        Some(_) if keys[key_count].is_cookie() => (found, key_count + 1),
        None if keys.iter().any(SessionKey::is_cookie) => (None, keys.len()),
        _ => (found, 0),
    }
}

/// Returns the index of the first of `keys` for which `find_session` has a result, and that result.
#[inline]
fn find_first(
    keys: &[SessionKey],
    find_session: impl Fn(&SessionKey) -> Option<SessionHash>,
) -> Option<(usize, SessionHash)> {
    keys.iter().enumerate().find_map(|(index, key)| Some((index, find_session(key)?)))
}

/// Returns the session that a response with `headers` creates: the last value of the first of `keys` that it sets.
pub(super) fn find_response_session<'a>(
    keys: &[SessionKey],
    headers: impl Iterator<Item = (&'a [u8], &'a [u8])>,
) -> Option<SessionHash> {
    let sessions = headers
        .filter_map(|(name, value)| find_first(keys, |key| find_in_response(key, name, value)));
    sessions.max_by_key(|&(index, _)| Reverse(index)).map(|(_, session)| session)
}

/// Returns the session of the request's cookie, if the response replaced that and so began the
/// session of `capture`.
pub fn find_previous_session(keys: &[SessionKey], capture: &RawCapture) -> Option<SessionHash> {
    let has_cookie = keys.iter().any(SessionKey::is_cookie);
    let (true, RawOrigin::Inbound { session, .. }) = (has_cookie, capture.origin) else {
        return None;
    };
    let (request, response) = (&capture.exchange.request, capture.exchange.outcome.response()?);
    let [request_headers, response_headers] = [&request.headers, &response.headers]
        .map(|headers| headers.iter().map(|(name, value)| (name.as_bytes(), value)));
    let (old_session, key_count) = find_request_session(keys, request_headers);
    let new_session = find_response_session(&keys[..key_count], response_headers)?;
    old_session.filter(|&old_session| new_session == session && old_session != session)
}

fn is_deletion_attribute(attribute: &[u8]) -> bool {
    split_pair(attribute).is_some_and(|(name, value)| {
        let is_elapsed = value == b"0" || value.starts_with(b"-");
        let is_epoch = || memchr::memmem::find(value, b"1970").is_some();
        (name.eq_ignore_ascii_case(b"max-age") && is_elapsed)
            || (name.eq_ignore_ascii_case(b"expires") && is_epoch())
    })
}

fn split_pair(pair: &[u8]) -> Option<(&[u8], &[u8])> {
    let index = pair.iter().position(|&byte| byte == b'=')?;
    Some((pair[..index].trim_ascii(), pair[index + 1..].trim_ascii()))
}

fn hash_cookie(pair: &[u8], cookie_name: &str) -> Option<SessionHash> {
    let (_, value) = split_pair(pair).filter(|(name, _)| *name == cookie_name.as_bytes())?;
    hash_key(value.strip_prefix(b"\"").and_then(|rest| rest.strip_suffix(b"\"")).unwrap_or(value))
}

fn hash_key(key: &[u8]) -> Option<SessionHash> {
    (!key.is_empty()).then(|| SessionHash::from_key(key))
}

/// The signature is not verified: the claim only groups requests.
fn hash_bearer_claim(authorization: &[u8], claim: &str) -> Option<SessionHash> {
    let (scheme, token) = authorization.split_at_checked("bearer ".len())?;
    let mut dots = memchr::memchr_iter(b'.', token);
    let payload = &token[dots.next()? + 1..dots.next()?];
    if !scheme.eq_ignore_ascii_case(b"bearer ") {
        return None;
    }
    let payload = payload.strip_suffix(b"==").or(payload.strip_suffix(b"=")).unwrap_or(payload);
    if payload.len() <= TYPICAL_JWT_PAYLOAD_BYTES {
        hash_claim(payload, claim, &mut [0; TYPICAL_JWT_PAYLOAD_BYTES])
    } else {
        hash_claim(payload, claim, &mut [0; MAX_JWT_PAYLOAD_BYTES])
    }
}

fn hash_claim(payload: &[u8], claim: &str, buffer: &mut [u8]) -> Option<SessionHash> {
    let length = URL_SAFE_NO_PAD.decode_slice(payload, buffer).ok()?;
    let mut parser = Jiter::new(&buffer[..length]);
    let mut is_claim = parser.next_object().ok()?? == claim;
    while !is_claim {
        parser.next_skip().ok()?;
        is_claim = parser.next_key().ok()?? == claim;
    }
    match parser.peek().ok()? {
        Peek::String => hash_key(parser.known_str().ok()?.as_bytes()),
        _ => hash_key(parser.next_number_bytes().ok()?),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_bearer(claims: &str) -> String {
        format!("Bearer e30.{}.c2ln", URL_SAFE_NO_PAD.encode(claims))
    }

    #[test]
    fn finds_each_kind_of_key_in_a_request() {
        let cookie = SessionKey::Cookie("sid".into());
        let header = SessionKey::Header("X-Customer".into());
        let claim = SessionKey::JwtClaim("sub".into());
        let long_claims = format!(r#"{{"roles":"{}","sub":"42"}}"#, "r".repeat(3000));
        let cases = [
            (&cookie, "Cookie", "xsid=1; sid=42; b=2".into(), true),
            (&cookie, "cookie", "sid=\"42\"".into(), true),
            (&cookie, "cookie", "sid=; SID=42".into(), false),
            (&header, "x-customer", " 42".into(), true),
            (&header, "x-other", "42".into(), false),
            (&claim, "Authorization", build_bearer(r#"{"a":{"sub":"1"},"sub":"42"}"#), true),
            (&claim, "authorization", build_bearer(r#"{"sub":42}"#), true),
            (&claim, "authorization", build_bearer(&long_claims), true),
            (&claim, "authorization", build_bearer(r#"{"sub":null}"#), false),
            (&claim, "authorization", build_bearer("{}"), false),
            (&claim, "authorization", "Bearer opaque".into(), false),
        ];
        for (key, name, value, is_found) in cases {
            let expected = is_found.then(|| SessionHash::from_key(b"42"));
            assert!(find_in_request(key, name.as_bytes(), value.as_bytes()) == expected, "{value}");
        }
    }

    #[test]
    fn a_deleted_cookie_creates_no_session() {
        let key = SessionKey::Cookie("sid".into());
        let find = |value: &str| find_in_response(&key, b"Set-Cookie", value.as_bytes());
        assert!(find("sid=42; Max-Age=60; HttpOnly") == Some(SessionHash::from_key(b"42")));
        assert!(find("sid=deleted; Max-Age=0").is_none());
        assert!(find("sid=deleted; expires=Thu, 01 Jan 1970 00:00:01 GMT").is_none());
        assert!(find("other=1; sid=42").is_none());
    }
}
