//! Recognizes signed cookies, webhook signatures and JSON Web Tokens.

use std::collections::{BTreeMap, BTreeSet};

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use shadowtee_capture::{Exchange, Failure, Outcome, Request};
use shadowtee_masking::jwt::find_jwts;
use shadowtee_masking::{Direction, Key, Masker, Policy, is_plain_name, split_name_words};

use super::render::quote_string;
use crate::Sample;
use crate::sample::list_cookies;

/// Each format of a cookie, and the variable in which its framework usually has the secret.
const COOKIE_FORMATS: [(&str, &str); 5] = [
    ("cookie-session", "COOKIE_SECRET"),
    ("cookie-signature", "SESSION_SECRET"),
    ("django", "SECRET_KEY"),
    ("flask", "SECRET_KEY"),
    ("rails", "SECRET_KEY_BASE"),
];
/// Each format of a webhook, and its header.
const WEBHOOK_FORMATS: [(&str, &str); 6] = [
    ("github", "x-hub-signature-256"),
    ("shopify", "x-shopify-hmac-sha256"),
    ("slack", "x-slack-signature"),
    ("standard-webhooks", "webhook-signature"),
    ("stripe", "stripe-signature"),
    ("twilio", "x-twilio-signature"),
];
/// Words that say nothing about what a secret is for.
const GENERAL_WORDS: &[&str] = &["app", "base", "django", "flask", "key", "secret"];

/// The `[signature.NAME]` sections of a draft.
#[derive(Default)]
pub struct Signatures {
    pub text: String,
    /// The cookies whose payloads are masked by field.
    pub cookie_names: BTreeSet<String>,
}

/// Returns the one of `variables` with `required_word` and the earliest of `purposes`, or else one
/// that has only general words.
pub fn find_variable<'a>(
    variables: &'a [String],
    purposes: &[&str],
    required_word: &str,
) -> Option<&'a String> {
    let has_word = |name: &str, expected: &str| {
        split_name_words(name).any(|word| word.eq_ignore_ascii_case(expected))
    };
    let is_general = |name: &&String| {
        split_name_words(name).all(|word| GENERAL_WORDS.contains(&&*word.to_lowercase()))
    };
    let names = || variables.iter().filter(|name| has_word(name, required_word));
    let mut by_purpose = purposes.iter().filter_map(|it| names().find(|name| has_word(name, it)));
    by_purpose.next().or_else(|| names().find(is_general))
}

/// Returns the `alg` of the first JSON Web Token in a request's `Authorization` or `Cookie`.
pub fn find_jwt_algorithm(samples: &[Sample]) -> Option<String> {
    let inbound = samples.iter().filter(|sample| sample.direction == Direction::Inbound);
    let mut headers = inbound.flat_map(|sample| sample.exchange.request.headers.iter());
    headers.find_map(|(name, value)| {
        let text =
            str::from_utf8(value).ok().filter(|_| matches!(name, "authorization" | "cookie"))?;
        let header = text[find_jwts(text).next()?].split('.').next()?;
        let header: serde_json::Value =
            serde_json::from_slice(&URL_SAFE_NO_PAD.decode(header).ok()?).ok()?;
        header["alg"].as_str().map(String::from)
    })
}

/// Returns the section `name`. `variable` is the one that the services' environment suggests.
fn format_section(name: &str, keys: &str, variable: Option<&String>, default: &str) -> String {
    let advice = match variable {
        Some(_) => "",
        None => "  # a guess: name the variable from which the service reads this secret",
    };
    let variable = quote_string(variable.map_or(default, String::as_str));
    format!("\n[signature.{}]\n{keys}secret_variable = {variable}{advice}\n", quote_string(name))
}

/// Whether the `[signature]` `section` finds a payload in most `values` of the cookie `name`.
fn has_format(section: &str, name: &str, values: &BTreeSet<&str>) -> bool {
    let Ok(policy) = Policy::parse(section) else { return false };
    let mut masker = Masker::new(&Key::generate(), &policy);
    let has_payload = |value: &&&str| {
        let headers = [("cookie", format!("{name}={value}"))].into_iter().collect();
        let request = Request { headers, ..Request::default() };
        let exchange = Exchange { request, outcome: Outcome::Failure(Failure::Reset) };
        let fields = masker.list_fields(Direction::Inbound, &exchange).unwrap_or_default();
        !fields.leaves.is_empty() && find_jwts(value).all(|range| !is_jwt(&value[range]))
    };
    values.iter().filter(has_payload).count() * 2 >= values.len()
}

/// Whether the second of the three parts of `text` is JSON. A signed cookie has a time there.
fn is_jwt(text: &str) -> bool {
    text.split('.').nth(1).is_some_and(|claims| claims.starts_with("eyJ"))
}

/// `variables` are the names in the services' environment.
pub fn detect_signatures(samples: &[Sample], variables: &[String]) -> Signatures {
    let inbound = || samples.iter().filter(|sample| sample.direction == Direction::Inbound);
    let mut cookies = BTreeMap::<_, BTreeSet<_>>::new();
    for (name, value) in inbound().flat_map(|sample| list_cookies(&sample.exchange)) {
        cookies.entry(name).or_default().insert(value);
    }
    let mut signatures = Signatures::default();
    let variable = find_variable(variables, &["cookie", "session"], "secret");
    for (&name, values) in cookies.iter().filter(|(name, _)| is_plain_name(name)) {
        let has_signature_cookie = cookies.contains_key(&*format!("{name}.sig"));
        let formats = COOKIE_FORMATS.iter().filter(|(format, _)| match *format {
            "cookie-session" => has_signature_cookie,
            // Another cookie of these frameworks has another salt.
            "django" | "flask" => name.to_lowercase().contains("session"),
            _ => true,
        });
        let mut sections = formats.map(|(format, default)| {
            let keys = format!("format = \"{format}\"\ncookie = {}\n", quote_string(name));
            format_section(name, &keys, variable, default)
        });
        if let Some(section) = sections.find(|section| has_format(section, name, values)) {
            signatures.text += &section;
            signatures.cookie_names.insert(name.into());
        }
    }
    for (format, header) in WEBHOOK_FORMATS {
        if inbound().any(|sample| sample.exchange.request.headers.get(header).is_some()) {
            let is_own = |name: &&String| name.to_lowercase().contains(format);
            let own_variables = Vec::from_iter(variables.iter().filter(is_own).cloned());
            let variable = find_variable(&own_variables, &["signing"], "secret")
                .or_else(|| find_variable(&own_variables, &["auth"], "token"))
                .or_else(|| find_variable(&own_variables, &["webhook"], "webhook"))
                .or_else(|| find_variable(variables, &["secret"], "webhook"));
            let default = format!("{}_SECRET", format.to_uppercase().replace('-', "_"));
            let keys = format!("format = \"{format}\"\n");
            signatures.text += &format_section(format, &keys, variable, &default);
        }
    }
    signatures
}
