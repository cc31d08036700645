//! Verifies an HMAC over the body of a side's call, as a webhook has one, with the secrets in that side's
//! environment.
//!
//! Bodies are compared after decoding, and a signature covers their bytes. So equal signatures can be wrong,
//! and different ones right.

use base64::prelude::{BASE64_STANDARD, Engine};
use ring::hmac;
use shadowtee_capture::Request;
use shadowtee_diff::VERIFIED_SIGNATURE;
use xxhash_rust::xxh3::xxh3_64;

const ALGORITHMS: [hmac::Algorithm; 3] =
    [hmac::HMAC_SHA256, hmac::HMAC_SHA512, hmac::HMAC_SHA1_FOR_LEGACY_USE_ONLY];
const NAME_PARTS: [&str; 2] = ["hmac", "signature"];

/// Adds a header [`VERIFIED_SIGNATURE`] to `call`, which must be as it was sent, for each signature by one of `secrets`.
pub(super) fn mark_verified_signature<'a>(
    call: &mut Request,
    secrets: impl Iterator<Item = &'a str>,
) {
    let headers =
        call.headers.iter().filter(|(name, _)| NAME_PARTS.iter().any(|it| name.contains(it)));
    let values = Vec::from_iter(headers.filter_map(|(_, value)| str::from_utf8(value).ok()));
    if values.is_empty() {
        return;
    }
    let mut marks = Vec::new();
    for secret in secrets {
        let signatures = values.iter().flat_map(|value| list_signatures(value, &call.body, secret));
        marks.extend(signatures.map(|it| format!("{it} {:016x}", xxh3_64(secret.as_bytes()))));
    }
    for mark in marks {
        call.headers.push(VERIFIED_SIGNATURE, mark.as_bytes());
    }
}

/// Returns each part of a header's `value` that is an HMAC of `body` with `secret`. If `value` has the
/// parameter `t=TIME`, the signed content starts with `TIME.`.
fn list_signatures(value: &str, body: &[u8], secret: &str) -> Vec<String> {
    let time = value.split(',').find_map(|part| part.trim().strip_prefix("t="));
    let prefix = time.map(|time| format!("{time}.")).unwrap_or_default();
    let signatures = ALGORITHMS.into_iter().filter_map(|algorithm| {
        let mut context = hmac::Context::with_key(&hmac::Key::new(algorithm, secret.as_bytes()));
        context.update(prefix.as_bytes());
        context.update(body);
        let tag = context.sign();
        [hex::encode(tag), BASE64_STANDARD.encode(tag)].into_iter().find(|it| value.contains(it))
    });
    signatures.collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_signature_verifies_only_with_its_secret_and_its_bytes() {
        let sign =
            |text: &str| hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, b"secret"), text.as_bytes());
        for value in [
            format!("sha256={}", hex::encode(sign("[1, 2]"))),
            BASE64_STANDARD.encode(sign("[1, 2]")),
            format!("t=17,v1={}", hex::encode(sign("17.[1, 2]"))),
        ] {
            for (body, secret, is_valid) in
                [("[1, 2]", "secret", true), ("[1,2]", "secret", false), ("[1, 2]", "other", false)]
            {
                let headers = [("x-signature", &*value)].into_iter().collect();
                let mut call = Request { headers, body: body.into(), ..Request::default() };
                mark_verified_signature(&mut call, ["unrelated", secret].into_iter());
                assert_eq!(call.headers.get(VERIFIED_SIGNATURE).is_some(), is_valid, "{value}");
            }
        }
    }
}
