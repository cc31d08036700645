//! Tells whose credential a call carries, without its text.

use std::collections::BTreeMap;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use shadowtee_masking::jwt::find_jwts;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::body::{Format, decode};
use crate::pair::decode_jwt_claims;
use crate::value::Value;

/// A scheme whose name contains one of these signs each call.
const SIGNING_SCHEME_PARTS: [&str; 7] = ["aws", "mac", "negotiate", "ntlm", "sha", "sig", "rsa"];
/// So does a credential with a parameter whose name contains one of these.
const SIGNATURE_PARAMETER_PARTS: [&str; 5] = ["digest", "hash", "mac", "response", "sig"];
/// The claims that tell one issue of a token from the next (RFC 7519, section 4.1).
const ISSUE_CLAIMS: [&str; 4] = ["exp", "iat", "jti", "nbf"];

fn hash_claims(credential: &str) -> Option<BTreeMap<String, u64>> {
    let token = &credential[find_jwts(credential).next()?];
    let text = decode_jwt_claims(token.as_bytes())?;
    let Value::Object(claims) = decode(Format::Json, &text).ok()? else { return None };
    let claims = claims.iter().filter(|(name, _)| !ISSUE_CLAIMS.contains(&&**name));
    let hashes = claims.map(|(name, value)| (format!(".{name}"), value.compute_hash()));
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

/// Returns the part of `credential` that is the same in every call. A signature covers the call's time
/// and bytes, so of that only the key's identifier in AWS Signature Version 4 counts.
fn get_identity<'a>(scheme: &str, credential: &'a str) -> &'a str {
    let has_signature_parameter = (hash_parameters(credential).iter().flat_map(BTreeMap::keys))
        .any(|name| SIGNATURE_PARAMETER_PARTS.iter().any(|part| name.contains(part)));
    if !has_signature_parameter && !SIGNING_SCHEME_PARTS.iter().any(|part| scheme.contains(part)) {
        return credential.trim();
    }
    credential.strip_prefix("Credential=").and_then(|it| it.split('/').next()).unwrap_or_default()
}

/// Returns a hash of the header's `value` under the empty name. For a JSON Web Token or a list of
/// parameters, that covers the names of the claims or parameters, and each has a hash of its own under `.NAME`.
pub(super) fn hash_credential(value: &[u8]) -> BTreeMap<String, u64> {
    let text = String::from_utf8_lossy(value);
    let (scheme, credential) = text.trim().split_once(' ').unwrap_or(("", text.trim()));
    let scheme = scheme.to_ascii_lowercase();
    let identity = get_identity(&scheme, credential);
    let claims = hash_claims(identity).or_else(|| hash_parameters(identity));
    let names = claims.as_ref().map(|claims| String::from_iter(claims.keys().cloned()));
    let seed = xxh3_64(names.as_deref().unwrap_or(identity).as_bytes());
    let mut hashes = claims.unwrap_or_default();
    hashes.insert(String::new(), xxh3_64_with_seed(scheme.as_bytes(), seed));
    hashes
}
