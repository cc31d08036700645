//! The texts of a request that the rows which it wrote are likely to share.

use std::borrow::Cow;

use percent_encoding::percent_decode;
use shadowtee_capture::Capture;
use shadowtee_diff::Production;

/// Only this prefix of a body is searched, and only the first calls.
const MAX_TEXT_BYTES: usize = 4 << 10;
const MAX_CALL_COUNT: usize = 8;

/// Returns the targets, header values and bodies of the request, of its response and of its calls.
pub(super) fn list_texts(production: &Production) -> Vec<Cow<'_, str>> {
    let mut texts = Vec::new();
    let calls = production.calls.iter().take(MAX_CALL_COUNT);
    for Capture { exchange, .. } in [&production.capture].into_iter().chain(calls) {
        let request = &exchange.request;
        texts.push(request.target.as_bytes());
        let response = exchange.outcome.response().map(|it| (&it.headers, &*it.body));
        for (headers, body) in response.into_iter().chain([(&request.headers, &*request.body)]) {
            // A length equals some row's key by chance.
            let values = headers.iter().filter(|(name, _)| *name != "content-length");
            texts.extend(values.map(|(_, value)| value).chain([body]));
        }
    }
    decode_prefixes(texts)
}

/// Returns the target, header values and body of the request alone.
pub(super) fn list_request_texts(production: &Production) -> Vec<Cow<'_, str>> {
    let request = &production.capture.exchange.request;
    let values = request.headers.iter().map(|(_, value)| value);
    let texts = Vec::from_iter(values.chain([request.target.as_bytes(), &request.body]));
    // An identifier may itself be percent-encoded.
    let encoded = texts.iter().filter(|text| text.contains(&b'%'));
    let encoded = Vec::from_iter(encoded.map(|text| String::from_utf8_lossy(text)));
    [decode_prefixes(texts), encoded].concat()
}

fn decode_prefixes(texts: Vec<&[u8]>) -> Vec<Cow<'_, str>> {
    let prefixes = texts.into_iter().map(|text| &text[..text.len().min(MAX_TEXT_BYTES)]);
    prefixes.map(|text| percent_decode(text).decode_utf8_lossy()).collect()
}
