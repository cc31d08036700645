//! Infers path templates, and the fields of each route, from samples.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use shadowtee_masking::{Action, Direction, Key, Masker, Policy, scrub_key};

use super::classify::{PERSONAL, Suggestion, ValueSummary, classify_field};
use super::draft::{Draft, Field, PRESET_REASON};
use super::quote_string;
use crate::Sample;

const PRESET_NAMES: [&str; 3] = ["http", "stripe", "twilio"];
/// Literal segments that often follow a collection's name.
const ACTION_WORDS: &[&str] = &[
    "batch", "comments", "count", "current", "export", "login", "logout", "me", "new", "search",
    "settings", "sign_up", "signup",
];
/// More distinct segments than this after one prefix are the values of a parameter.
const MAX_LITERAL_SIBLING_COUNT: usize = 12;
/// A shorter secret, such as a CVC, equals other values by chance.
const MIN_SECRET_LENGTH: usize = 6;

pub fn draft_routes(samples: &[Sample], draft: &mut Draft) {
    let personal_words = collect_personal_words(samples);
    let templates = infer_templates(samples, &personal_words);
    let mut summaries = BTreeMap::<Field, ValueSummary>::new();
    let mut maskers = BTreeMap::new();
    let providers = PRESET_NAMES.map(|name| {
        (name, Policy::parse(&format!("presets = ['{name}']")).expect("the preset exists"))
    });
    for (sample, mut template) in samples.iter().zip(templates) {
        let request = &sample.exchange.request;
        if let Some((name, policy)) =
            providers.iter().find(|(_, policy)| policy.is_declared(sample.direction, request))
        {
            template = policy.get_route_template(sample.direction, request);
            draft.presets.insert(name);
        }
        let host = if sample.direction == Direction::Outbound { &request.authority } else { "" };
        let name = format!(
            "{}.{}",
            sample.direction,
            quote_string(&format!("{} {host}{template}", request.method))
        );
        let masker = maskers.entry(name.clone()).or_insert_with(|| {
            let policy = Policy::parse(&format!("presets = {PRESET_NAMES:?}\n[{name}]")).ok()?;
            Some(Masker::new(&Key::generate(), &policy))
        });
        let Some(masker) = masker else {
            draft
                .notes
                .insert("A route was left out, because its path is not a valid template.".into());
            continue;
        };
        let notes = draft.section_notes.entry(name.clone()).or_default();
        let leaves =
            masker.list_fields(sample.direction, &sample.exchange).unwrap_or_else(|error| {
                notes.insert(format!("A sample would be dropped: {}.", error.detail));
                Vec::new()
            });
        let secrets: Vec<_> = (leaves.iter())
            .filter(|leaf| leaf.action == Action::Redact && leaf.value.len() >= MIN_SECRET_LENGTH)
            .map(|leaf| &leaf.value)
            .collect();
        for leaf in &leaves {
            let is_shared = matches!(leaf.keys[0].as_str(), "header" | "cookie" | "claim");
            let scrub = |(index, key): (usize, &String)| match index > 0
                && personal_words.contains(&key.to_lowercase())
            {
                true => "*".to_owned(),
                false => scrub_key(key).to_owned(),
            };
            let field = Field {
                section: if is_shared { "shared".into() } else { name.clone() },
                keys: leaf.keys.iter().enumerate().map(scrub).collect(),
            };
            draft.joins.add_field(&field, &leaf.keys);
            if sample.template.is_none() {
                draft.joins.add_value(&field, &leaf.value);
            }
            if leaf.is_classified {
                draft.suggestions.insert(field, Suggestion(leaf.action, PRESET_REASON));
            } else {
                let summary = summaries.entry(field).or_default();
                summary.add_value(&leaf.value);
                summary.secret_count += usize::from(secrets.contains(&&leaf.value));
            }
        }
    }
    for (field, values) in summaries {
        let suggestion = classify_field(&field.keys, values);
        // A cookie that holds an ID is often a credential.
        let is_credential = field.keys[0] == "cookie"
            && suggestion.0 == Action::Keep
            && suggestion.1 == "identifier";
        draft.suggestions.insert(field, if is_credential { PERSONAL } else { suggestion });
    }
}

/// Collects the words of short personal values, such as names, so that a path segment or key that
/// repeats one is not printed.
fn collect_personal_words(samples: &[Sample]) -> HashSet<String> {
    let mut masker = Masker::new(&Key::generate(), &Policy::default());
    let observed = samples.iter().filter(|sample| sample.template.is_none());
    let fields = observed
        .filter_map(|sample| masker.list_fields(sample.direction, &sample.exchange).ok())
        .flatten();
    let mut words = HashSet::new();
    for field in
        fields.filter(|field| classify_field(&field.keys, ValueSummary::default()) == PERSONAL)
    {
        let value = field.value.split('@').next().unwrap_or_default().to_lowercase();
        let value_words: Vec<_> =
            value.split(|symbol: char| !symbol.is_alphanumeric()).map(str::to_owned).collect();
        if value_words.len() <= 3 {
            words.extend(value_words.into_iter().filter(|word| word.len() > 2));
        }
    }
    words
}

/// Returns each sample's template, deciding one segment index at a time.
fn infer_templates(samples: &[Sample], personal_words: &HashSet<String>) -> Vec<String> {
    let paths: Vec<Vec<_>> = samples
        .iter()
        .map(|sample| sample.exchange.request.path().split('/').skip(1).collect())
        .collect();
    let mut templates = vec![String::new(); samples.len()];
    for index in 0..paths.iter().map(Vec::len).max().unwrap_or(0) {
        let mut siblings = BTreeMap::<String, BTreeSet<&str>>::new();
        for (path, prefix) in paths.iter().zip(&templates) {
            siblings.entry(prefix.clone()).or_default().extend(path.get(index));
        }
        for (path, prefix) in paths.iter().zip(&mut templates) {
            let Some(segment) = path.get(index) else { continue };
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
            let is_data = !(is_word || is_version)
                || personal_words.contains(*segment)
                || (is_collection && !segment.is_empty() && !ACTION_WORDS.contains(segment))
                || (index > 1 && siblings[prefix.as_str()].len() > MAX_LITERAL_SIBLING_COUNT);
            // A name such as `ada1990` must not be called an ID, as IDs are kept.
            let is_number = segment.bytes().all(|byte| byte.is_ascii_digit())
                || (segment.len() >= 16
                    && segment.bytes().all(|byte| byte.is_ascii_hexdigit() || byte == b'-'));
            let noun = parent.trim_end_matches('s').replace(['-', '.'], "_");
            prefix.push_str(&match (is_data, is_collection) {
                (false, _) => format!("/{segment}"),
                (true, true) if is_number => format!("/{{{noun}_id}}"),
                (true, _) => format!("/{{segment{}}}", index + 1),
            });
        }
    }
    unify_parameter_names(
        samples
            .iter()
            .zip(templates)
            .map(|(sample, inferred)| sample.template.clone().unwrap_or(inferred))
            .collect(),
    )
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
