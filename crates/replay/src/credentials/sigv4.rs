//! Verifies the AWS Signature Version 4 of a side's call with the secrets in that side's environment.
//!
//! SDKs sign a random header, so the signatures of two sides are never equal.

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, percent_encode};
use ring::{digest, hmac};
use shadowtee_capture::{BAGGAGE_HEADER, Request};
use shadowtee_diff::INVALID_SIGNATURE;

const ALGORITHM: &str = "AWS4-HMAC-SHA256";
const RESERVED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');
const RESERVED_IN_PATH: &AsciiSet = &RESERVED.remove(b'/');

/// Marks `call`, which must be as it was sent, if it has a signature that none of `secrets` verifies.
/// Only a mark that the control's call lacks is a difference.
pub(super) fn mark_invalid_signature<'a>(
    call: &mut Request,
    secrets: impl Iterator<Item = &'a str>,
) {
    if verify_signature(call, secrets) == Some(false) {
        call.headers.push(INVALID_SIGNATURE, b"true");
    }
}

fn hash_bytes(bytes: &[u8]) -> String {
    hex::encode(digest::digest(&digest::SHA256, bytes))
}

fn get_header(call: &Request, name: &str) -> Option<String> {
    let values = call.headers.iter().filter(|field| field.0 == name);
    let normalize =
        |value| Vec::from_iter(String::from_utf8_lossy(value).split_ascii_whitespace()).join(" ");
    values.map(|field| normalize(field.1)).reduce(|left, right| [left, right].join(","))
}

fn format_canonical_query(query: &str) -> String {
    let encode =
        |text| percent_encode(&Vec::from_iter(percent_decode_str(text)), RESERVED).to_string();
    let parameters = query
        .split('&')
        .filter(|part| !part.is_empty())
        .map(|part| <[&str; 2]>::from(part.split_once('=').unwrap_or((part, ""))).map(encode));
    let mut parameters = Vec::from_iter(parameters);
    parameters.sort_unstable();
    Vec::from_iter(parameters.iter().map(|parameter| parameter.join("="))).join("&")
}

/// Returns `None` if `call` has no such signature, or if it covers the context that the interceptor removes.
fn verify_signature<'a>(
    call: &Request,
    mut secrets: impl Iterator<Item = &'a str>,
) -> Option<bool> {
    let parameters =
        str::from_utf8(call.headers.get("authorization")?).ok()?.strip_prefix(ALGORITHM)?;
    let get_parameter = |name| parameters.split(',').find_map(|it| it.trim().strip_prefix(name));
    let (_, scope) = get_parameter("Credential=")?.split_once('/')?;
    let (names, signature) = (get_parameter("SignedHeaders=")?, get_parameter("Signature=")?);
    let time = get_header(call, "x-amz-date")?;
    let mut headers = String::new();
    for name in names.split(';') {
        let value = match name {
            BAGGAGE_HEADER => return None,
            "host" => call.authority.clone(),
            _ => get_header(call, name).unwrap_or_default(),
        };
        headers.extend([name, ":", &value, "\n"]);
    }
    // Other values of the header say that the body is unsigned, or signed in chunks.
    let body_hash = get_header(call, "x-amz-content-sha256").filter(|it| hex::decode(it).is_err());
    let body_hash = body_hash.unwrap_or_else(|| hash_bytes(&call.body));
    let query = format_canonical_query(call.query().unwrap_or_default());
    // Every service but S3 encodes the path a second time.
    let paths =
        [call.path().into(), percent_encode(call.path().as_bytes(), RESERVED_IN_PATH).to_string()];
    let messages = paths.map(|path| {
        let request = [&call.method, &path, &query, &headers, names, &body_hash].join("\n");
        [ALGORITHM, &time, scope, &hash_bytes(request.as_bytes())].join("\n")
    });
    let sign = |key: &[u8], text: &str| {
        hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), text.as_bytes()).as_ref().to_vec()
    };
    Some(secrets.any(|secret| {
        let key =
            scope.split('/').fold(format!("AWS4{secret}").into_bytes(), |key, it| sign(&key, it));
        messages.iter().any(|message| hex::encode(sign(&key, message)) == signature)
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// botocore has computed the signatures.
    #[test]
    fn a_signature_verifies_only_with_its_secret_and_its_content() {
        for (service, body_hash, signature) in [
            ("sqs", None, "1bc77fcfcaa29c58c182e42fd5c6accf234e8cf13eb89e048f5d0af3aee094f6"),
            (
                "s3",
                Some(hash_bytes(b"{}")),
                "9640accf475963ff8098dc7c05cde5ff8957a1fd93ae0765072f0db289925b23",
            ),
        ] {
            let names = if body_hash.is_some() { "x-amz-content-sha256;" } else { "" };
            let authorization = format!(
                "{ALGORITHM} Credential=key/20270107/eu-west-2/{service}/aws4_request, \
                 SignedHeaders=host;{names}x-amz-date;x-note, Signature={signature}"
            );
            let headers = [
                ("authorization", &*authorization),
                ("x-amz-date", "20270107T120000Z"),
                ("x-note", "a   b"),
            ];
            let hash_header = body_hash.as_deref().map(|hash| ("x-amz-content-sha256", hash));
            let mut call = Request {
                method: "PUT".into(),
                authority: "storage.test".into(),
                target: "/a%20b/c?z=1&acl&a=x%2Fy".into(),
                headers: headers.into_iter().chain(hash_header).collect(),
                body: "{}".into(),
                ..Request::default()
            };
            assert_eq!(verify_signature(&call, ["other", "secret"].into_iter()), Some(true));
            assert_eq!(verify_signature(&call, ["other"].into_iter()), Some(false));
            call.body = "[]".into();
            assert_eq!(verify_signature(&call, ["secret"].into_iter()), Some(false));
        }
    }
}
