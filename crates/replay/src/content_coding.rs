//! Removes the content coding from what a sandboxed service sent, as masking does for production.

use bytes::Bytes;
use shadowtee_capture::{Headers, Request};
use shadowtee_diff::{CALL_ENCODING, UNACCEPTED_ENCODING};
use shadowtee_masking::decode_content;

const CONTENT_ENCODING: &str = "content-encoding";
/// The comparison skips `Content-Encoding`, but not this field.
const UNDECODABLE_ENCODING: &str = "undecodable-content-encoding";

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

/// Marks a response with a field if it has a content coding that `request_headers` do not accept. A
/// client that sends no `Accept-Encoding` usually decodes none.
pub(crate) fn mark_unaccepted_coding(request_headers: &Headers, response_headers: &mut Headers) {
    let is_accepted = |coding: &String| {
        let offers = list_items(request_headers, "accept-encoding");
        let find_weight = |name: &str| {
            let mut offers = offers.iter().map(|it| it.split_once(";q=").unwrap_or((it, "1")));
            offers.find(|offer| offer.0 == name).map(|offer| offer.1.parse().unwrap_or(1.0))
        };
        matches!(&**coding, "" | "identity")
            || find_weight(coding).or_else(|| find_weight("*")).is_some_and(|weight| weight > 0.0)
    };
    if let Some(coding) =
        list_items(response_headers, CONTENT_ENCODING).iter().find(|it| !is_accepted(it))
    {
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
    fn a_plain_body_that_is_declared_as_gzip_is_marked() {
        let mut headers = Headers::from_iter([(CONTENT_ENCODING, "gzip")]);
        decode_body(&mut headers, &mut Bytes::from("{}"));
        assert_eq!(headers.get(UNDECODABLE_ENCODING), Some(&b"gzip"[..]));
    }
}
