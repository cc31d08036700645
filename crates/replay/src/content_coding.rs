//! Removes the content coding from what a sandboxed service sent, as masking does for production.

use bytes::Bytes;
use shadowtee_capture::Headers;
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_plain_body_that_is_declared_as_gzip_is_marked() {
        let mut headers = Headers::from_iter([(CONTENT_ENCODING, "gzip")]);
        decode_body(&mut headers, &mut Bytes::from("{}"));
        assert_eq!(headers.get(UNDECODABLE_ENCODING), Some(&b"gzip"[..]));
    }
}
