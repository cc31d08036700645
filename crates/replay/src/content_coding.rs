//! Removes the content coding from what a sandboxed service sent, as masking does for production. Restores it in
//! what the service receives.

use std::io::Write;

use bytes::Bytes;
use flate2::Compression;
use flate2::write::GzEncoder;
use shadowtee_capture::{Headers, Request};
use shadowtee_diff::{CALL_ENCODING, UNACCEPTED_ENCODING};
use shadowtee_masking::decode_content;

const CONTENT_ENCODING: &str = "content-encoding";
/// The comparison skips `Content-Encoding`, but not this field.
const UNDECODABLE_ENCODING: &str = "undecodable-content-encoding";

/// A header with one of these in its name may cover the body, and was computed without the coding.
const INTEGRITY_WORDS: [&str; 9] =
    ["checksum", "crc", "digest", "hash", "hmac", "md5", "sha1", "sha256", "sig"];

/// Gives `body` the gzip coding that masking has removed, unless one of `headers` may cover it. The data is only
/// framed, since its size does not matter.
pub(crate) fn restore_gzip(headers: &mut Headers, body: &mut Bytes) {
    let is_integrity_field = |name: &str| INTEGRITY_WORDS.iter().any(|word| name.contains(word));
    if body.is_empty()
        || headers.iter().any(|(name, _)| name == CONTENT_ENCODING || is_integrity_field(name))
    {
        return;
    }
    let mut encoder = GzEncoder::new(Vec::new(), Compression::none());
    let encoded = encoder.write_all(body).and_then(|()| encoder.finish());
    *body = encoded.expect("a write to memory succeeds").into();
    headers.push(CONTENT_ENCODING, b"gzip");
}

/// A body that cannot be decoded is left as it is, and its message is marked with a field.
pub(crate) fn decode_body(headers: &mut Headers, body: &mut Bytes) {
    if headers.get(CONTENT_ENCODING).is_none() {
        return;
    }
    let codings = headers.iter().filter(|field| field.0 == CONTENT_ENCODING);
    let codings: Vec<_> = codings.map(|field| String::from_utf8_lossy(field.1)).collect();
    let codings = codings.join(",");
    match decode_content(body, &codings) {
        Ok(decoded) => {
            *body = decoded.into_owned().into();
            *headers = headers.iter().filter(|field| field.0 != CONTENT_ENCODING).collect();
        }
        Err(_) => headers.push(UNDECODABLE_ENCODING, codings.as_bytes()),
    }
}

/// Like [`decode_body`], for a call.
pub(crate) fn decode_call_body(request: &mut Request) {
    let codings = list_items(&request.headers, CONTENT_ENCODING).join(",");
    decode_body(&mut request.headers, &mut request.body);
    if request.headers.get(UNDECODABLE_ENCODING).is_none() {
        mark_compression(&codings, &mut request.headers);
    }
}

/// Marks a call with the comma-separated `codings` that were removed from it. Nothing shows which
/// compression its provider accepts.
pub(crate) fn mark_compression(codings: &str, headers: &mut Headers) {
    // An AWS SDK uses `aws-chunked` only for the services that accept it.
    let is_compression = |coding: &&str| !matches!(*coding, "" | "identity" | "aws-chunked");
    let codings = Vec::from_iter(codings.split(',').filter(is_compression)).join(",");
    if !codings.is_empty() {
        headers.push(CALL_ENCODING, codings.as_bytes());
    }
}

/// Lists the items of the headers called `name`, in lower case.
fn list_items(headers: &Headers, name: &str) -> Vec<String> {
    let values = headers.iter().filter(|field| field.0 == name);
    let items = values.flat_map(|field| field.1.split(|&byte| byte == b','));
    items
        .map(|item| String::from_utf8_lossy(item).replace([' ', '\t'], "").to_lowercase())
        .collect()
}

/// Whether `request_headers` accept `coding`. A client that sends no `Accept-Encoding` usually decodes none.
pub(crate) fn is_coding_accepted(request_headers: &Headers, coding: &str) -> bool {
    let offers = list_items(request_headers, "accept-encoding");
    let find_weight = |name: &str| {
        let mut offers = offers.iter().map(|it| it.split_once(";q=").unwrap_or((it, "1")));
        offers.find(|offer| offer.0 == name).map(|offer| offer.1.parse().unwrap_or(1.0))
    };
    matches!(coding, "" | "identity")
        || find_weight(coding).or_else(|| find_weight("*")).is_some_and(|weight| weight > 0.0)
}

/// Marks a response with a field if it has a content coding that `request_headers` do not accept.
pub(crate) fn mark_unaccepted_coding(request_headers: &Headers, response_headers: &mut Headers) {
    let codings = list_items(response_headers, CONTENT_ENCODING);
    if let Some(coding) = codings.iter().find(|it| !is_coding_accepted(request_headers, it)) {
        response_headers.push(UNACCEPTED_ENCODING, coding.as_bytes());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_coding_that_the_request_does_not_accept_is_marked() {
        for (offer, is_marked) in [
            (Some("br, GZIP; q=0.5"), false),
            (Some("*"), false),
            (Some("gzip;q=0, *"), true),
            (Some("identity"), true),
            (None, true),
        ] {
            let request_headers = Headers::from_iter(offer.map(|it| ("accept-encoding", it)));
            let mut headers = Headers::from_iter([(CONTENT_ENCODING, "gzip")]);
            mark_unaccepted_coding(&request_headers, &mut headers);
            assert_eq!(headers.get(UNACCEPTED_ENCODING).is_some(), is_marked, "{offer:?}");
        }
    }

    #[test]
    fn gzip_is_restored_unless_a_header_may_cover_the_body() {
        for (name, is_restored) in [("content-type", true), ("x-hub-signature-256", false)] {
            let (mut headers, mut body) = (Headers::from_iter([(name, "a")]), Bytes::from("{}"));
            restore_gzip(&mut headers, &mut body);
            assert_eq!(body != "{}", is_restored, "{name}");
            decode_body(&mut headers, &mut body);
            assert_eq!(body, "{}");
        }
    }

    #[test]
    fn a_plain_body_that_is_declared_as_gzip_is_marked() {
        let mut headers = Headers::from_iter([(CONTENT_ENCODING, "gzip")]);
        decode_body(&mut headers, &mut Bytes::from("{}"));
        assert_eq!(headers.get(UNDECODABLE_ENCODING), Some(&b"gzip"[..]));
    }
}
