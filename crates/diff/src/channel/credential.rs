//! Tells whose credential a call carries, without its text.

use shadowtee_masking::jwt::find_jwts;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::body::{Format, decode};
use crate::pair::decode_jwt_claims;
use crate::value::Value;

/// The schemes whose credential is the same in every call.
const STATIC_SCHEMES: [&str; 6] = ["", "apikey", "basic", "bearer", "key", "token"];
/// The claims that tell one issue of a token from the next (RFC 7519, section 4.1).
const ISSUE_CLAIMS: [&str; 4] = ["exp", "iat", "jti", "nbf"];

fn hash_claims(credential: &str) -> Option<u64> {
    let text = decode_jwt_claims(credential[find_jwts(credential).next()?].as_bytes())?;
    let Value::Object(mut claims) = decode(Format::Json, &text).ok()? else { return None };
    claims.retain(|(name, _)| !ISSUE_CLAIMS.contains(&&**name));
    Some(Value::Object(claims).compute_hash())
}

/// Hashes the header's `value`. Any other scheme signs the call's time and bytes, so only its name
/// counts, and the key's identifier in AWS Signature Version 4.
pub(super) fn hash_credential(value: &[u8]) -> String {
    let text = String::from_utf8_lossy(value);
    let (scheme, credential) = text.trim().split_once(' ').unwrap_or(("", text.trim()));
    let scheme = scheme.to_ascii_lowercase();
    let identity = match STATIC_SCHEMES.contains(&&*scheme) {
        true => credential.trim(),
        false => credential
            .strip_prefix("Credential=")
            .and_then(|it| it.split('/').next())
            .unwrap_or_default(),
    };
    let hash = hash_claims(identity).unwrap_or_else(|| xxh3_64(identity.as_bytes()));
    format!("{:016x}", xxh3_64_with_seed(scheme.as_bytes(), hash))
}
