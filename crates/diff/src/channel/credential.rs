//! Tells whose credential a call carries, without its text.

use std::collections::BTreeMap;

use shadowtee_masking::jwt::find_jwts;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::body::{Format, decode};
use crate::pair::decode_jwt_claims;
use crate::value::Value;

/// A scheme whose name contains one of these signs each call.
const SIGNING_SCHEME_PARTS: [&str; 7] = ["aws", "mac", "negotiate", "ntlm", "sha", "sig", "rsa"];
/// The claims that tell one issue of a token from the next (RFC 7519, section 4.1).
const ISSUE_CLAIMS: [&str; 4] = ["exp", "iat", "jti", "nbf"];

fn hash_claims(credential: &str) -> Option<BTreeMap<String, u64>> {
    let text = decode_jwt_claims(credential[find_jwts(credential).next()?].as_bytes())?;
    let Value::Object(claims) = decode(Format::Json, &text).ok()? else { return None };
    let claims = claims.iter().filter(|(name, _)| !ISSUE_CLAIMS.contains(&&**name));
    Some(claims.map(|(name, value)| (format!(".{name}"), value.compute_hash())).collect())
}

/// Returns the part of `credential` that is the same in every call. A signature covers the call's time
/// and bytes, so of that only the key's identifier in AWS Signature Version 4 counts.
fn get_identity<'a>(scheme: &str, credential: &'a str) -> &'a str {
    let has_parameters = !scheme.is_empty() && credential.contains(',') && credential.contains('=');
    if !has_parameters && !SIGNING_SCHEME_PARTS.iter().any(|part| scheme.contains(part)) {
        return credential.trim();
    }
    credential.strip_prefix("Credential=").and_then(|it| it.split('/').next()).unwrap_or_default()
}

/// Returns a hash of the header's `value` under the empty name. For a JSON Web Token, that covers the
/// names of the claims, and each claim has a hash of its own under `.NAME`.
pub(super) fn hash_credential(value: &[u8]) -> BTreeMap<String, u64> {
    let text = String::from_utf8_lossy(value);
    let (scheme, credential) = text.trim().split_once(' ').unwrap_or(("", text.trim()));
    let scheme = scheme.to_ascii_lowercase();
    let identity = get_identity(&scheme, credential);
    let claims = hash_claims(identity);
    let names = claims.as_ref().map(|claims| String::from_iter(claims.keys().cloned()));
    let seed = xxh3_64(names.as_deref().unwrap_or(identity).as_bytes());
    let mut hashes = claims.unwrap_or_default();
    hashes.insert(String::new(), xxh3_64_with_seed(scheme.as_bytes(), seed));
    hashes
}
