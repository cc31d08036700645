//! Removes the content coding from what a sandboxed service sent, as masking does for production.

use bytes::Bytes;
use shadowtee_capture::Headers;
use shadowtee_masking::decode_content;

const CONTENT_ENCODING: &str = "content-encoding";

/// A body that cannot be decoded is left as it is, so that it differs from production's.
pub(crate) fn decode_body(headers: &mut Headers, body: &mut Bytes) {
    if headers.get(CONTENT_ENCODING).is_none() {
        return;
    }
    let codings = headers.iter().filter(|field| field.0 == CONTENT_ENCODING);
    let codings: Vec<_> = codings.map(|field| String::from_utf8_lossy(field.1)).collect();
    if let Ok(decoded) = decode_content(body, &codings.join(",")) {
        *body = decoded.into_owned().into();
        *headers = headers.iter().filter(|field| field.0 != CONTENT_ENCODING).collect();
    }
}
