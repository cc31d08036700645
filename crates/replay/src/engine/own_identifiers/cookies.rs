//! Finds the cookies that only encode stored identifiers. It does no I/O.
//!
//! If a repetition omits the rows with those identifiers, its cookie is valid only in the process that has cached it.

use base64::prelude::{BASE64_STANDARD_NO_PAD, Engine};
use serde_json::{Map, Value};
use shadowtee_capture::Headers;

/// Iterates over the name and value of each `set-cookie` in `headers`.
fn list_cookies(headers: &Headers) -> impl Iterator<Item = (&str, &str)> {
    let fields = headers.iter().filter(|(name, _)| *name == "set-cookie");
    fields.filter_map(|(_, field)| str::from_utf8(field).ok()?.split(';').next()?.split_once('='))
}

/// Returns the JSON object that the start of `value` encodes in either Base64 alphabet.
fn decode_payload(value: &str) -> Option<Map<String, Value>> {
    let payload = value.split(['.', ':', '=']).next()?.replace('-', "+").replace('_', "/");
    serde_json::from_slice(&BASE64_STANDARD_NO_PAD.decode(payload).ok()?).ok()
}

/// Whether the payloads of two cookies differ, and only in strings of `production` that `is_stored` accepts.
fn has_stored_payload([production, control]: [&str; 2], is_stored: impl Fn(&str) -> bool) -> bool {
    decode_payload(production).zip(decode_payload(control)).is_some_and(|(production, control)| {
        production != control
            && production.keys().eq(control.keys())
            && (production.iter()).all(|(name, value)| {
                control[name] == *value || value.as_str().is_some_and(&is_stored)
            })
    })
}

/// Lists the values of the cookies in the response headers `production` that differ from those in `control` only in
/// encoded strings that `is_stored` accepts. It includes a separate signature, such as `NAME.sig`.
pub(super) fn list_stored_cookies(
    [production, control]: [&Headers; 2],
    is_stored: impl Fn(&str) -> bool,
) -> Vec<&str> {
    let stored = list_cookies(production).filter(|&(name, value)| {
        list_cookies(control)
            .any(|other| other.0 == name && has_stored_payload([value, other.1], &is_stored))
    });
    let names = Vec::from_iter(stored.map(|(name, _)| name));
    let is_included = |name: &str| {
        names.contains(&name) || name.rsplit_once('.').is_some_and(|it| names.contains(&it.0))
    };
    list_cookies(production).filter(|it| is_included(it.0)).map(|(_, value)| value).collect()
}

#[cfg(test)]
mod tests {
    use base64::prelude::{BASE64_STANDARD, BASE64_URL_SAFE_NO_PAD};

    use super::*;

    const STORED_PAYLOAD: &str = r#"{"token":"stored-token???","user":7}"#;
    const CONTROL_PAYLOAD: &str = r#"{"token":"control-token","user":7}"#;

    fn build_headers(session: &str) -> Headers {
        let session = format!("session={session}; Path=/");
        let fields = [&*session, "session.sig=signature; Path=/", "csrf=other"];
        Headers::from_iter(fields.map(|field| ("set-cookie", field)))
    }

    fn list_stored_values(sessions: [&str; 2]) -> Vec<String> {
        let headers = sessions.map(build_headers);
        let values = list_stored_cookies(headers.each_ref(), |text| text.starts_with("stored"));
        values.into_iter().map(String::from).collect()
    }

    #[test]
    fn a_cookie_that_encodes_a_stored_token_is_listed_with_its_signature() {
        let payloads = [STORED_PAYLOAD, CONTROL_PAYLOAD];
        for [production, control] in [
            payloads.map(|it| BASE64_STANDARD.encode(it)),
            payloads.map(|it| BASE64_URL_SAFE_NO_PAD.encode(it) + ".time.signature"),
        ] {
            assert_eq!(list_stored_values([&production, &control]), [&production, "signature"]);
        }
    }

    #[test]
    fn a_cookie_with_any_other_generated_value_is_not_listed() {
        for payloads in [
            [r#"{"token":"only-in-memory","user":7}"#, CONTROL_PAYLOAD],
            [r#"{"token":"stored-token","user":8}"#, CONTROL_PAYLOAD],
            [r#"{"token":"stored-token"}"#, CONTROL_PAYLOAD],
            [STORED_PAYLOAD, STORED_PAYLOAD],
            ["stored-token", "control-token"],
        ] {
            let [production, control] = payloads.map(|it| BASE64_STANDARD.encode(it));
            assert_eq!(list_stored_values([&production, &control]), [""; 0], "{payloads:?}");
        }
    }
}
