//! Finds the session key in headers.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use jiter::{Jiter, Peek};
use shadowtee_capture::SessionHash;
use shadowtee_config::SessionKey;

/// A token with a larger payload is treated as having no session key.
const MAX_JWT_PAYLOAD_BYTES: usize = 8192;
const TYPICAL_JWT_PAYLOAD_BYTES: usize = 1024;

/// Returns the session that the request header `name: value` identifies.
#[inline]
pub(super) fn find_in_request(key: &SessionKey, name: &[u8], value: &[u8]) -> Option<SessionHash> {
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
pub(super) fn find_in_response(key: &SessionKey, name: &[u8], value: &[u8]) -> Option<SessionHash> {
    let SessionKey::Cookie(cookie_name) = key else { return None };
    if !name.eq_ignore_ascii_case(b"set-cookie") {
        return None;
    }
    let mut parts = value.split(|&byte| byte == b';');
    let session = hash_cookie(parts.next()?, cookie_name)?;
    (!parts.any(is_deletion_attribute)).then_some(session)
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
