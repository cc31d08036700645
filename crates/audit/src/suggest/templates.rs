//! Infers path templates from samples.

use std::collections::{BTreeMap, BTreeSet};

use shadowtee_masking::{
    Key, Masker, Policy, has_only_state_words, is_common_name, is_dictionary_name,
};

use super::draft::Draft;
use super::keys::PersonalWords;
use crate::Sample;

/// Literal segments that often follow a collection's name.
const ACTION_WORDS: &[&str] = &[
    "batch", "comments", "count", "current", "export", "login", "logout", "me", "new", "search",
    "settings", "sign_up", "signup",
];
/// Literal segments after `webhooks` or the like.
const PROVIDER_NAMES: &[&str] = &[
    "adyen",
    "braintree",
    "github",
    "gitlab",
    "mailgun",
    "paddle",
    "paypal",
    "sendgrid",
    "shopify",
    "stripe",
    "twilio",
];
/// More unknown segments than this after one prefix are the values of a parameter.
const MAX_LITERAL_SIBLING_COUNT: usize = 12;

/// Whether `segment` is a generated ID. A name such as `ada1990` must not be called one, as IDs
/// are kept.
fn is_number(segment: &str) -> bool {
    segment.bytes().all(|byte| byte.is_ascii_digit())
        || (segment.len() >= 16
            && segment.bytes().all(|byte| byte.is_ascii_hexdigit() || byte == b'-'))
}

/// Whether `segment` is a word that programs use. A state or a table's noun, as in `/shares/info` or
/// `/user/repos`, is one unless a row or a person is called that.
fn is_common_segment(segment: &str, personal_words: &PersonalWords, draft: &Draft) -> bool {
    let is_known_word = || {
        segment.len() > 1
            && segment.bytes().all(|byte| byte.is_ascii_lowercase())
            && (has_only_state_words(segment)
                || draft.nouns.contains(segment.trim_end_matches('s')))
    };
    ACTION_WORDS.contains(&segment)
        || (is_known_word() && !is_row_key(segment, draft) && !personal_words.occur_in(segment))
        || (is_common_name(segment) && segment.bytes().filter(u8::is_ascii_digit).count() <= 1)
}

/// Whether a key column has `segment`, as a table of tenants has their slugs. A framework's table of
/// models has the nouns of the other tables.
fn is_row_key(segment: &str, draft: &Draft) -> bool {
    !draft.key_values.list_columns(segment).is_empty() && !draft.identifiers.has_table(segment)
}

/// Splits the name of the parameter from a servlet's `cart;jsessionid=ID`.
fn split_session_parameter(segment: &str) -> (&str, Option<&str>) {
    let parts =
        segment.split_once(';').and_then(|(start, rest)| Some((start, rest.split_once('=')?.0)));
    match parts {
        Some((start, name)) if name.eq_ignore_ascii_case("jsessionid") => (start, Some(name)),
        _ => (segment, None),
    }
}

/// Returns the singular of the last segment of `prefix`, as a parameter's name has it.
fn get_noun(prefix: &str) -> String {
    prefix.rsplit('/').next().unwrap_or_default().trim_end_matches('s').replace(['-', '.'], "_")
}

/// The method of a sample, the number of its path's segments, and the keys of its bodies.
type Shape = (String, usize, BTreeSet<Vec<String>>);

/// A preflight or an error has one shape on every route, and so gets `None`.
fn list_shapes(samples: &[Sample]) -> Vec<Option<Shape>> {
    let mut masker = Masker::new(&Key::generate(), &Policy::default());
    let get_shape = |Sample { direction, exchange, .. }: &Sample| {
        let method = exchange.request.method.to_string();
        let status = exchange.outcome.response()?.status;
        if !(200..300).contains(&status) || matches!(&*method, "OPTIONS" | "HEAD") {
            return None;
        }
        let mut keys = masker.list_fields(*direction, exchange).unwrap_or_default().key_paths;
        keys.retain(|keys| matches!(&*keys[0], "request" | "response"));
        Some((method, exchange.request.path().matches('/').count(), keys))
    };
    samples.iter().map(get_shape).collect()
}

/// Returns those of the unknown `siblings` at the start of a path that are the values of a parameter. A service can
/// have many resources there, also in another language, but not many with one shape.
fn list_leading_values<'a>(
    siblings: &BTreeMap<&Option<Shape>, BTreeSet<&'a str>>,
) -> BTreeSet<&'a str> {
    let is_name = |segment: &&&str| !is_dictionary_name(segment);
    let is_parameter = siblings.iter().any(|(shape, segments)| {
        shape.is_some() && segments.iter().filter(is_name).count() > MAX_LITERAL_SIBLING_COUNT
    });
    // An optional field or an error gives a value another shape.
    siblings
        .values()
        .flatten()
        .filter(|segment| is_parameter && is_name(segment))
        .copied()
        .collect()
}

/// Returns each sample's template, deciding one segment index at a time.
pub fn infer_templates(
    samples: &[Sample],
    personal_words: &PersonalWords,
    draft: &Draft,
) -> Vec<String> {
    let paths: Vec<Vec<_>> = samples
        .iter()
        .map(|sample| sample.exchange.request.path().split('/').skip(1).collect())
        .collect();
    let (mut templates, shapes) = (vec![String::new(); samples.len()], list_shapes(samples));
    for index in 0..paths.iter().map(Vec::len).max().unwrap_or(0) {
        // The segments after each prefix that are neither IDs nor words that programs use.
        let mut unknown_siblings = BTreeMap::<String, BTreeSet<&str>>::new();
        // How many of the numbers after each prefix are not keys of records, and how many are.
        let mut number_counts = BTreeMap::<String, [usize; 2]>::new();
        let mut siblings_by_shape = BTreeMap::<String, BTreeMap<_, BTreeSet<&str>>>::new();
        for ((path, prefix), shape) in paths.iter().zip(&templates).zip(&shapes) {
            if let Some(number) = path.get(index).filter(|it| !it.is_empty() && is_number(it)) {
                let is_key = draft.identifiers.is_record_key(&get_noun(prefix), number);
                number_counts.entry(prefix.clone()).or_default()[usize::from(is_key)] += 1;
            }
            let segment = path.get(index).map(|segment| split_session_parameter(segment).0);
            let segment = segment
                .filter(|it| !is_number(it) && !is_common_segment(it, personal_words, draft));
            unknown_siblings.entry(prefix.clone()).or_default().extend(segment);
            let siblings = siblings_by_shape.entry(prefix.clone()).or_default();
            siblings.entry(shape).or_default().extend(segment.filter(|_| index <= 1));
        }
        let leading_values = BTreeMap::from_iter(
            siblings_by_shape.into_iter().map(|(prefix, it)| (prefix, list_leading_values(&it))),
        );
        for (path, prefix) in paths.iter().zip(&mut templates) {
            let Some(segment) = path.get(index) else { continue };
            let (segment, session_parameter) = split_session_parameter(segment);
            let segment = &segment;
            let parent = prefix.rsplit('/').next().unwrap_or_default();
            let is_collection = parent.ends_with('s') && !parent.ends_with("ss")
                || matches!(parent, "user" | "u" | "profile");
            // Some APIs are versioned by date.
            let is_version = (segment.len() <= 3 && segment.starts_with('v'))
                || (index == 0
                    && segment.len() == 10
                    && segment.starts_with("20")
                    && segment.matches('-').count() == 2);
            let is_word =
                segment.bytes().all(|byte| byte.is_ascii_lowercase() || b"_-.".contains(&byte));
            let unknown_count = unknown_siblings[prefix.as_str()].len();
            let has_many_siblings = index > 1 && unknown_count > MAX_LITERAL_SIBLING_COUNT;
            let is_data = match is_common_segment(segment, personal_words, draft) {
                _ if segment.is_empty() || ACTION_WORDS.contains(segment) => false,
                _ if (parent.ends_with("hooks") || parent == "callbacks")
                    && PROVIDER_NAMES.contains(segment) =>
                {
                    false
                }
                // Among slugs, `gift-card` is one too.
                true => has_many_siblings || (is_collection && unknown_count > 0),
                false => {
                    !(is_word || is_version)
                        || is_collection
                        || has_many_siblings
                        || leading_values[prefix.as_str()].contains(segment)
                        || personal_words.occur_in(segment)
                        || is_row_key(segment, draft)
                }
            };
            let noun = get_noun(prefix);
            // The name `NOUN_id` makes the draft keep the parameter.
            let has_record_keys = number_counts
                .get(prefix.as_str())
                .is_some_and(|[other_count, key_count]| key_count > other_count);
            prefix.push_str(
                &match (is_data, is_collection || draft.identifiers.has_table(&noun)) {
                    (false, _) => match session_parameter {
                        Some(name) => format!("/{segment};{name}={{{name}}}"),
                        None => format!("/{segment}"),
                    },
                    (true, true)
                        if is_number(segment) && has_record_keys && session_parameter.is_none() =>
                    {
                        format!("/{{{noun}_id}}")
                    }
                    (true, _) => format!("/{{segment{}}}", index + 1),
                },
            );
        }
    }
    let choose =
        |(sample, inferred): (&Sample, String)| sample.template.clone().unwrap_or(inferred);
    unify_parameter_names(samples.iter().zip(templates).map(choose).collect())
}

/// Replaces templates that differ only in their parameters' names by the first declared or seen.
fn unify_parameter_names(templates: Vec<String>) -> Vec<String> {
    let mut first_by_shape = BTreeMap::new();
    let unify = |template: String| {
        let shape: String =
            template.split(['{', '}']).step_by(2).flat_map(|literal| [literal, "{}"]).collect();
        first_by_shape.entry(shape).or_insert(template).clone()
    };
    templates.into_iter().map(unify).collect()
}
