//! The headers and cookies of an HTTP message as a tree.

use std::borrow::Cow;

use shadowtee_capture::{
    EARLY_RETRY_HEADER, GZIP_INPUT_HEADER, Headers, PREVIOUS_SESSION_HEADER, STALLED_STREAM_HEADER,
    TURNS_HEADER, UNEXPIRED_TIMEOUT_HEADER,
};
use shadowtee_verdict::Channel;

use super::credential::hash_credential;
use crate::body::{MISDECLARED_ENCODING, MISPLACED_DECLARATION};
use crate::pair::Pair;
use crate::value::{Member, Value};

/// Follows the name of a header in the field that has a hash of its credential.
const CREDENTIAL_SUFFIX: &str = ".(credential)";
/// It counts other requests too, so it is comparable only where both sides have had the same.
const REMAINING_PREFIX: &str = "x-ratelimit-remaining";
/// Unlike other `x-forwarded-` headers, these name the user on whose behalf a call is made.
const FORWARDED_IDENTITY_HEADERS: &[&str] = &[
    "x-forwarded-email",
    "x-forwarded-groups",
    "x-forwarded-preferred-username",
    "x-forwarded-roles",
    "x-forwarded-user",
    "x-forwarded-user-id",
];
/// The header by which the caller marks a side's response in a coding that the request does not accept.
pub const UNACCEPTED_ENCODING: &str = "unaccepted-content-encoding";
/// The header in which the caller gives the compression that it has removed from a side's call.
pub const CALL_ENCODING: &str = "decoded-content-encoding";
/// The header by which the caller marks a side's call whose signature no secret of that side verifies.
pub const INVALID_SIGNATURE: &str = "invalid-signature";
/// The header in which the caller gives the signature of a side's call that a secret of that side verifies, then a
/// space and a hash of the secret.
pub const VERIFIED_SIGNATURE: &str = "x-shadowtee-verified-signature";
/// The header by which the caller marks a side's gRPC status `unavailable` that followed its headers.
pub const UNRETRYABLE_ERROR: &str = "unretryable-error";

/// Whether no side can have production's value in `field`.
pub(crate) fn is_side_only_field(field: &str) -> bool {
    field.ends_with(CREDENTIAL_SUFFIX)
        || is_request_count(field)
        || is_call_marker(field)
        || is_sequence_marker(field)
        || is_unaccepted_encoding(field)
}

/// Whether `field` is one with which a side's call or gRPC response is marked, and which the candidate may lack.
pub(crate) fn is_call_marker(field: &str) -> bool {
    [
        UNEXPIRED_TIMEOUT_HEADER,
        STALLED_STREAM_HEADER,
        UNRETRYABLE_ERROR,
        CALL_ENCODING,
        INVALID_SIGNATURE,
        MISDECLARED_ENCODING,
        MISPLACED_DECLARATION,
    ]
    .iter()
    .any(|it| field.ends_with(it))
}

/// Whether `field` marks an early retry. Either side's mark is a difference, so that a control whose backoff is random
/// shows its noise.
pub(crate) fn is_sequence_marker(field: &str) -> bool {
    field.ends_with(EARLY_RETRY_HEADER)
}

pub(crate) fn is_unaccepted_encoding(field: &str) -> bool {
    field.strip_prefix("headers.") == Some(UNACCEPTED_ENCODING)
}

pub(crate) fn is_request_count(field: &str) -> bool {
    field.strip_prefix("headers.").is_some_and(|name| name.starts_with(REMAINING_PREFIX))
}

/// Whether a header propagates a trace.
pub(super) fn is_tracing_header(name: &str) -> bool {
    const PREFIXES: &[&str] = &["x-amzn-trace", "x-b3-", "x-datadog-", "x-shadowtee-"];
    matches!(name, "b3" | "baggage" | "sentry-trace" | "traceparent" | "tracestate" | "x-trace-id")
        || (name.starts_with("x-") && PREFIXES.iter().any(|prefix| name.starts_with(prefix)))
}

/// Whether a header describes the transport, the client library or one execution, and so is not
/// behaviour of the service.
fn is_incidental(name: &str) -> bool {
    const PREFIXES: &[&str] =
        &["proxy-", "x-envoy-", "x-forwarded-", "x-ratelimit-", "x-stainless-", "x-stripe-client-"];
    matches!(
        name,
        PREVIOUS_SESSION_HEADER
            | TURNS_HEADER
            | GZIP_INPUT_HEADER
            | "accept-encoding"
            | "age"
            | "alt-svc"
            | "amz-sdk-request"
            | "connect-timeout-ms"
            | "connection"
            | "content-encoding"
            | "content-length"
            | "date"
            | "expect"
            | "forwarded"
            | "grpc-previous-rpc-attempts"
            | "grpc-tags-bin"
            | "grpc-timeout"
            | "grpc-trace-bin"
            | "host"
            | "http2-settings"
            | "keep-alive"
            | "request-id"
            | "sec-fetch-mode"
            | "server"
            | "server-timing"
            | "te"
            | "trailer"
            | "transfer-encoding"
            | "upgrade"
            | "user-agent"
            | "via"
            | "x-amz-user-agent"
            | "x-correlation-id"
            | "x-goog-api-client"
            | "x-powered-by"
            | "x-process-time"
            | "x-request-id"
            | "x-response-time"
            | "x-runtime"
            | "x-twilio-client"
            | "x-user-agent"
    ) || is_tracing_header(name)
        || ((name.starts_with("x-") || name.starts_with('p'))
            && PREFIXES.iter().any(|prefix| name.starts_with(prefix))
            && !FORWARDED_IDENTITY_HEADERS.contains(&name)
            && !name.starts_with("x-ratelimit-limit")
            && !name.starts_with(REMAINING_PREFIX))
}

/// A sandboxed service has no real credential, and a report must not show one. A key that a response
/// issues under another name is an identifier of its session.
fn is_credential(channel: Channel, name: &str) -> bool {
    let is_provider_key = name.ends_with("api-key")
        || matches!(name, "apikey" | "ocp-apim-subscription-key" | "x-amz-security-token");
    matches!(name, "authorization" | "x-api-key") || (channel == Channel::Calls && is_provider_key)
}

fn list_compared_fields(headers: &Headers) -> impl Iterator<Item = (&str, &[u8])> {
    // These wildcards mean the same as no header (RFC 9110, section 12.5).
    let is_default =
        |field: (&str, &[u8])| matches!(field, ("accept", b"*/*") | ("accept-language", b"*"));
    headers.iter().filter(move |&field| !is_incidental(field.0) && !is_default(field))
}

/// Whether the compared fields are in the same order, and equal modulo the identifiers of `pair`.
pub(super) fn are_headers_equal(pair: &Pair, reference: &Headers, actual: &Headers) -> bool {
    let mut actual_fields = list_compared_fields(actual);
    let is_equal = |(name, value)| {
        actual_fields.next().is_some_and(|field: (&str, &[u8])| {
            // A cookie that is set again is learned again.
            field == (name, value)
                || (field.0 == name
                    && name != "set-cookie"
                    && pair.is_equal_modulo_identifiers(value, field.1))
        })
    };
    pair.moved_keys.is_empty()
        && list_compared_fields(reference).all(is_equal)
        && actual_fields.next().is_none()
}

/// Returns the compared fields other than `Set-Cookie`, sorted by name. Repeated fields are joined as
/// Envoy joins them, which does not change their meaning (RFC 9110, section 5.3).
pub(super) fn build_headers(channel: Channel, headers: &Headers) -> Value<'_> {
    let fields = list_compared_fields(headers).filter(|(name, _)| *name != "set-cookie");
    let to_member = |(name, value)| {
        let value = match (name, Value::from_bytes(<[u8]>::trim_ascii(value))) {
            _ if is_credential(channel, name) => Value::String("(present)".into()),
            ("content-type", Value::String(text)) => Value::String(normalize_content_type(text)),
            (_, value) => value,
        };
        (Cow::Borrowed(name), value)
    };
    let mut members: Vec<_> = fields.map(to_member).collect();
    for (name, value) in headers.iter().filter(|(name, _)| is_credential(channel, name)) {
        members.extend(hash_credential(value).into_iter().map(|(part, hash)| {
            let field = [name, &part, CREDENTIAL_SUFFIX].concat();
            (field.into(), Value::String(format!("{hash:016x}").into()))
        }));
    }
    members.sort_by(|left, right| left.0.cmp(&right.0));
    members.dedup_by(|next, first| match (&mut first.1, &next.1) {
        (Value::String(joined), Value::String(text)) if first.0 == next.0 => {
            joined.to_mut().extend([if next.0 == "cookie" { "; " } else { "," }, text]);
            true
        }
        _ => false,
    });
    Value::Object(members)
}

/// Drops letter case, spaces, the random multipart boundary, and UTF-8 where it is the default.
fn normalize_content_type(text: Cow<'_, str>) -> Cow<'_, str> {
    if !text.contains(|character: char| character == ';' || character.is_ascii_uppercase()) {
        return text;
    }
    let text = text.to_ascii_lowercase().replace('"', "");
    let is_utf8_default = !text.starts_with("text/")
        || text.starts_with("text/event-stream")
        || text.starts_with("text/xml");
    let parts = text.split(';').map(str::trim).filter(|part| {
        !(part.starts_with("boundary=") || (is_utf8_default && *part == "charset=utf-8"))
    });
    parts.collect::<Vec<_>>().join(";").into()
}

/// Returns `NAME: {value, ATTRIBUTE...}` for each `Set-Cookie`.
pub(super) fn build_cookies(headers: &Headers) -> Value<'_> {
    let values = headers.iter().filter(|(name, _)| *name == "set-cookie");
    Value::Object(values.map(|(_, value)| build_cookie(value)).collect())
}

fn build_cookie(header_value: &[u8]) -> Member<'_> {
    let Ok(text) = std::str::from_utf8(header_value) else {
        return ("{}".into(), Value::Binary(header_value));
    };
    let mut pairs = text.split(';').map(|pair| {
        let (name, value) = pair.split_once('=').unwrap_or((pair, ""));
        (name.trim(), Value::String(value.trim().into()))
    });
    let (name, value) = pairs.next().unwrap_or(("", Value::Null));
    let attributes = pairs.filter(|(name, _)| !name.is_empty());
    let attributes = attributes.map(|(name, value)| (name.to_ascii_lowercase().into(), value));
    (name.into(), Value::Object([("value".into(), value)].into_iter().chain(attributes).collect()))
}
