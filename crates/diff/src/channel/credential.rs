//! Tells whose credential a call carries, without its text.

use std::collections::BTreeMap;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use shadowtee_capture::Request;
use shadowtee_masking::jwt::find_jwts;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::message::is_tracing_header;
use crate::body::{Format, decode};
use crate::pair::decode_jwt_claims;
use crate::value::Value;

/// A scheme whose name contains one of these signs each call.
const SIGNING_SCHEME_PARTS: [&str; 7] = ["aws", "mac", "negotiate", "ntlm", "sha", "sig", "rsa"];
/// So does a credential with a parameter whose name contains one of these.
const SIGNATURE_PARAMETER_PARTS: [&str; 5] = ["digest", "hash", "mac", "response", "sig"];
/// A token's lifetime is rounded to a multiple of this, since `exp` and `iat` may be two readings of the clock.
const LIFETIME_UNIT_SECONDS: f64 = 5.0;

/// Hashes the `value` of the claim `name`. A side may have issued and cached its token at any time, so of the claims
/// that tell one issue from the next (RFC 7519, section 4.1), only a time's magnitude and the lifetime count.
fn hash_claim(name: &str, value: &Value, issue_time: Option<f64>) -> u64 {
    match (name, parse_number(value), issue_time) {
        ("jti", ..) => 0,
        ("exp", Some(time), Some(issue_time)) => {
            ((time - issue_time) / LIFETIME_UNIT_SECONDS).round().to_bits()
        }
        ("exp" | "iat" | "nbf", Some(time), _) => time.log10().floor().to_bits(),
        _ => value.compute_hash(),
    }
}

fn parse_number(value: &Value) -> Option<f64> {
    value.as_text()?.parse().ok()
}

fn hash_claims(credential: &str) -> Option<BTreeMap<String, u64>> {
    let token = &credential[find_jwts(credential).next()?];
    let text = decode_jwt_claims(token.as_bytes())?;
    let Value::Object(claims) = decode(Format::Json, &text).ok()? else { return None };
    let issue_time = claims.iter().find(|it| it.0 == "iat").and_then(|it| parse_number(&it.1));
    let hashes = claims
        .iter()
        .map(|(name, value)| (format!(".{name}"), hash_claim(name, value, issue_time)));
    Some(hashes.chain(hash_key_parameters(token).unwrap_or_default()).collect())
}

/// Hashes the parameters of the header of `token` that select the key which verifies it.
fn hash_key_parameters(token: &str) -> Option<BTreeMap<String, u64>> {
    let text = BASE64_URL_SAFE_NO_PAD.decode(token.split('.').next()?).ok()?;
    let Value::Object(parameters) = decode(Format::Json, &text).ok()? else { return None };
    let parameters = parameters.iter().filter(|(name, _)| matches!(&**name, "alg" | "kid"));
    Some(parameters.map(|(name, value)| (format!(".({name})"), value.compute_hash())).collect())
}

/// Returns `None` unless `credential` is a list of `NAME=VALUE` (RFC 9110, section 11.2).
fn hash_parameters(credential: &str) -> Option<BTreeMap<String, u64>> {
    let is_name_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
    let (mut hashes, mut field) = (BTreeMap::new(), None);
    for part in credential.split(',').map(str::trim) {
        // A part without a name continues a quoted value. Base64 has `=` only at its end.
        let parameter = part.trim_end_matches('=').split_once('=');
        let name = parameter.map(|(name, _)| name).filter(|name| name.bytes().all(is_name_byte));
        field = name.map(|name| format!(".{}", name.to_ascii_lowercase())).or(field);
        let hash = hashes.entry(field.clone()?).or_default();
        *hash = xxh3_64_with_seed(part.as_bytes(), *hash);
    }
    (hashes.len() > 1).then_some(hashes)
}

/// Returns the scheme of a header's value in lower case, and the credential that follows it.
fn split_scheme(text: &str) -> (String, &str) {
    let (scheme, credential) = text.trim().split_once(' ').unwrap_or(("", text.trim()));
    (scheme.to_ascii_lowercase(), credential)
}

fn is_signature_parameter(name: &str) -> bool {
    SIGNATURE_PARAMETER_PARTS.iter().any(|part| name.contains(part))
}

fn is_signature(scheme: &str, credential: &str) -> bool {
    SIGNING_SCHEME_PARTS.iter().any(|part| scheme.contains(part))
        || hash_parameters(credential)
            .is_some_and(|it| it.keys().any(|it| is_signature_parameter(it)))
}

/// Returns the part of `credential` that is the same in every call. A signature covers the call's time
/// and bytes, so of that only the key's identifier in AWS Signature Version 4 counts.
fn get_identity<'a>(scheme: &str, credential: &'a str) -> &'a str {
    if !is_signature(scheme, credential) {
        return credential.trim();
    }
    credential.strip_prefix("Credential=").and_then(|it| it.split('/').next()).unwrap_or_default()
}

/// Returns a hash of the header's `value` under the empty name. For a JSON Web Token or a list of
/// parameters, that covers the names of the claims or parameters, and each has a hash of its own under `.NAME`.
pub(super) fn hash_credential(value: &[u8]) -> BTreeMap<String, u64> {
    let text = String::from_utf8_lossy(value);
    let (scheme, credential) = split_scheme(&text);
    let identity = get_identity(&scheme, credential);
    let claims = hash_claims(identity).or_else(|| hash_parameters(identity));
    let names = claims.as_ref().map(|claims| String::from_iter(claims.keys().cloned()));
    let seed = xxh3_64(names.as_deref().unwrap_or(identity).as_bytes());
    let mut hashes = claims.unwrap_or_default();
    hashes.insert(String::new(), xxh3_64_with_seed(scheme.as_bytes(), seed));
    hashes
}

/// Returns a hash of the signature in the `authorization` header of each of `calls`, if all that it can cover
/// is equal in both. Equal keys then give equal signatures, unless the algorithm is randomized.
pub(super) fn hash_signatures(calls: [&Request; 2]) -> Option<[u64; 2]> {
    let [left, right] = calls.map(|call| call.headers.get("authorization"));
    let values = [left?, right?];
    let [left, right] = [0, 1].map(|index| {
        let (call, text) = (calls[index], String::from_utf8_lossy(values[index]));
        let (scheme, credential) = split_scheme(&text);
        let mut parameters = hash_parameters(credential).unwrap_or_default();
        // A list of the signed headers is an input.
        parameters.retain(|name, _| !is_signature_parameter(name) || name.ends_with("headers"));
        let mut headers = Vec::from_iter(call.headers.iter());
        headers.retain(|(name, _)| *name != "authorization" && !is_tracing_header(name));
        let content = (&call.method, &call.authority, &call.target, &call.body);
        is_signature(&scheme, credential).then_some((scheme, parameters, headers, content))
    });
    (left? == right?).then(|| values.map(xxh3_64))
}
