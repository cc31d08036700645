//! Relates a compared field to the selector by which the masking policy names it.

use shadowtee_capture::{Headers, Request};
use shadowtee_masking::Direction;
use shadowtee_verdict::Channel;

use crate::body::{Format, get_message_format};
use crate::channel::format_label;
use crate::input::{Production, TextMasker};
use crate::value::Value;
use crate::walk::Delta;

/// Whether the policy keeps `field` of `production`, so that its recorded value is no token.
pub(crate) fn is_field_kept(
    masker: &dyn TextMasker,
    production: &Production,
    channel: Channel,
    field: &str,
) -> bool {
    // A column's policy is not known here. Its value is compared both as it is and as a token.
    if !channel.is_captured() {
        return false;
    }
    test_captured_field(production, channel, field, |direction, request, keys| {
        // No policy tokenizes this cookie attribute.
        matches!(keys, ["cookie", _, "max-age"])
            || (!keys.is_empty() && masker.is_kept(direction, request, keys))
    })
}

/// Whether `delta` is from production's false to a side's true, in a field whose booleans masking clears.
pub(crate) fn is_cleared_boolean(
    masker: &dyn TextMasker,
    production: &Production,
    channel: Channel,
    delta: &Delta,
) -> bool {
    let is_any =
        |text: &str, words: [&str; 3]| words.iter().any(|it| it.eq_ignore_ascii_case(text));
    let value = match (delta.reference.as_deref(), delta.actual.as_deref(), delta.as_texts()) {
        (Some(Value::Bool(false)), Some(Value::Bool(true)), _) => "true",
        (None, Some(Value::Bool(true)), _)
            if channel.is_captured() && !delta.field.ends_with(']') =>
        {
            "true"
        }
        (.., Some((reference, actual)))
            if is_any(reference, ["false", "f", "0"]) && is_any(actual, ["true", "t", "1"]) =>
        {
            actual
        }
        _ => return false,
    };
    if !channel.is_captured() {
        let keys = Vec::from_iter(delta.field.split(['.', '[', ']']).skip(1));
        return masker.clears_boolean(None, &keys, value);
    }
    test_captured_field(production, channel, &delta.field, |direction, request, keys| {
        (delta.reference.is_some() || masker.is_rpc(request))
            && masker.clears_boolean(Some((direction, request)), keys, value)
    })
}

/// Applies `test` to the exchange of `production` that has `field`, and to the keys of its selector.
fn test_captured_field(
    production: &Production,
    channel: Channel,
    field: &str,
    test: impl Fn(Direction, &Request, &[&str]) -> bool,
) -> bool {
    if channel == Channel::Response {
        let exchange = &production.capture.exchange;
        let Some(response) = exchange.outcome.response() else { return false };
        let keys = list_selector_keys(field, "response", &response.headers, &response.body);
        return test(Direction::Inbound, &exchange.request, &keys);
    }
    production.calls.iter().any(|call| {
        let request = &call.exchange.request;
        let test_keys = |keys: &[&str]| test(Direction::Outbound, request, keys);
        let label = format_label(request, &call.route);
        match field.strip_prefix(&label).and_then(|part| part.strip_prefix(' ')) {
            None => false,
            Some("path") => (call.route.split(['{', '}']).skip(1).step_by(2))
                .all(|parameter| test_keys(&["path", parameter.trim_start_matches('*')])),
            Some(part) => {
                test_keys(&list_selector_keys(part, "request", &request.headers, &request.body))
            }
        }
    })
}

/// Returns the keys of the selector for `field` of a message whose body is `body_root`, or none if it has no selector.
fn list_selector_keys<'a>(
    field: &'a str,
    body_root: &'a str,
    headers: &Headers,
    body: &[u8],
) -> Vec<&'a str> {
    let is_key = |key: &&str| {
        !key.bytes().all(|byte| byte.is_ascii_digit()) && !matches!(*key, "#text" | "#text-after")
    };
    let mut keys: Vec<_> = field.split(['.', '[', ']']).filter(is_key).collect();
    match &mut keys[..] {
        [root @ ("headers" | "trailers"), ..] => *root = "header",
        [root @ "cookies", ..] => {
            *root = "cookie";
            keys.pop_if(|attribute| *attribute == "value");
        }
        [root @ "body", ..] => {
            *root = body_root;
            match get_message_format(headers, body) {
                Format::Html | Format::Text | Format::Binary => keys.truncate(1),
                // No rule selects a part's headers, whose file name is always a token.
                Format::Multipart if keys.len() == 3 && keys[2] == "headers" => keys.clear(),
                Format::Multipart => drop(keys.pop_if(|part| *part == "content")),
                _ => {}
            }
        }
        _ => {}
    }
    keys
}
