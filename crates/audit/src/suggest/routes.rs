//! Suggests the routes, and the action on each of their fields.

use std::collections::{BTreeMap, BTreeSet};

use shadowtee_masking::{Action, Direction, Key, Masker, Policy, SampledFields, classify_section};

use super::classify::{
    GRAPHQL_DOCUMENT, PERSONAL, Suggestion, classify_field, restrict_by_owner, restrict_by_subject,
};
use super::draft::{Draft, Field, PRESET_REASON};
use super::hosts::{Provider, list_known_hosts};
use super::keys::{KeyCounts, PersonalWords};
use super::links::find_link_target;
use super::render::{format_presets, quote_string};
use super::templates::infer_templates;
use super::value_summary::ValueSummary;
use crate::Sample;
use crate::subject::Subject;

/// A shorter secret, such as a CVC, equals other values by chance.
const MIN_SECRET_LENGTH: usize = 6;
/// A cookie with this many distinct values has one name for every user.
const MIN_COOKIE_VALUE_COUNT: usize = 3;

pub fn collect_personal_words(samples: &[Sample]) -> PersonalWords {
    let mut masker = Masker::new(&Key::generate(), &Policy::default());
    let observed = samples.iter().filter(|sample| sample.template.is_none());
    PersonalWords::collect(observed.filter_map(|Sample { direction, exchange, .. }| {
        Some((exchange, masker.list_fields(*direction, exchange).ok()?))
    }))
}

pub fn draft_routes(samples: &[Sample], personal_words: &PersonalWords, draft: &mut Draft) {
    draft.known_hosts = list_known_hosts(samples, personal_words);
    let policy = declare_routes(samples, personal_words, draft);
    let mut masker = Masker::new(&Key::generate(), &policy);
    let (mut sampled, mut key_counts) = (Vec::new(), KeyCounts::default());
    for sample in samples {
        let Some(section) = policy.find_section(sample.direction, &sample.exchange.request) else {
            continue;
        };
        match masker.list_fields(sample.direction, &sample.exchange) {
            Ok(fields) => {
                key_counts.add_sample(section, &fields, sample.template.is_some());
                sampled.push((sample, section, fields));
            }
            Err(error) => {
                draft.add_note(section, format!("A sample would be dropped: {}.", error.detail))
            }
        }
    }
    let shared_cookies = list_shared_cookie_names(sampled.iter().map(|(.., fields)| fields));
    (shared_cookies.filter(|name| !personal_words.occur_in(name)))
        .for_each(|name| key_counts.declare_key(name));
    let judge = key_counts.into_judge(personal_words);

    let mut summaries = BTreeMap::<Field, ValueSummary>::new();
    let (mut undecodable_fields, mut documents) = (BTreeMap::new(), BTreeSet::new());
    let mut observed_text_fields = BTreeSet::new();
    for (sample, section, fields) in &sampled {
        let build_field = |raw_keys: &[String]| {
            let is_shared = matches!(raw_keys[0].as_str(), "header" | "cookie" | "claim");
            let section = if is_shared { "shared" } else { section };
            Field { section: section.into(), keys: judge.hide_data_keys(raw_keys) }
        };
        for raw_keys in fields.key_paths.iter().filter(|keys| keys[0] != "header") {
            draft.add_key(&build_field(raw_keys), &raw_keys[raw_keys.len() - 1]);
        }
        for (raw_keys, detail) in &fields.undecodable_fields {
            undecodable_fields.insert(build_field(raw_keys), detail);
        }
        documents.extend(fields.document_paths.iter().map(|raw_keys| build_field(raw_keys)));
        let secrets: Vec<_> = (fields.leaves.iter())
            .filter(|leaf| leaf.action == Action::Redact && leaf.value.len() >= MIN_SECRET_LENGTH)
            .map(|leaf| &leaf.value)
            .collect();
        for leaf in &fields.leaves {
            let mut field = build_field(&leaf.raw_keys);
            // A provider's preset has a rule for this header only on its own routes.
            if leaf.is_classified && draft.sections[*section].has_preset {
                field.section = section.to_string();
            }
            draft.joins.add_field(&field, &leaf.raw_keys);
            if sample.template.is_none() {
                draft.joins.add_value(&field, &leaf.value);
                observed_text_fields.extend((!leaf.value.is_empty()).then(|| field.clone()));
            }
            if leaf.is_classified {
                draft.suggestions.insert(field, Suggestion(leaf.action, PRESET_REASON));
            } else {
                let summary = summaries
                    .entry(field)
                    .or_insert_with_key(|field| ValueSummary::new(&field.keys));
                summary.add_value(&leaf.value);
                summary.is_observed |= sample.template.is_none() && !leaf.value.is_empty();
                summary.link_count += usize::from(find_link_target(sample, leaf).is_some());
                summary.secret_count += usize::from(secrets.contains(&&leaf.value));
            }
        }
    }
    // A search for `{pizza}` also parses as GraphQL, and `keep` would apply to every other search.
    documents.retain(|field| !observed_text_fields.contains(field));
    for (field, values) in &summaries {
        let field = field.clone();
        if observed_text_fields.contains(&field) && values.has_only(|it| it == "true" || it == "on")
        {
            draft.flags.insert(field.clone());
        }
        // A token's subject is the key of its user, and too short to be joined by its values.
        if field.keys == ["claim", "sub"]
            && values.has_only_generated_keys()
            && let Some(name) = draft.identifiers.find_user_identifier()
        {
            draft.joins.add_field(&field, &[name.into()]);
        }
        // Masking erases a cookie's signature, so its payload is no credential.
        if let [root, name, _, ..] = &field.keys[..]
            && root == "cookie"
            && draft.signatures.cookie_names.contains(name)
        {
            let suggestion = classify_field(&field.keys[2..], values, &draft.nouns);
            draft.suggestions.insert(field, suggestion);
            continue;
        }
        let keys = draft.resolve_reference(&field, values);
        let suggestion = classify_field(&keys, values, &draft.nouns);
        let owner = classify_section(&field.section);
        let suggestion = restrict_by_owner(owner, &keys[1..], values, suggestion);
        let names =
            draft.sections.get(&field.section).into_iter().flat_map(|section| &section.keys);
        let subject = Subject::from_section(&field.section, names.map(String::as_str));
        let suggestion = restrict_by_subject(subject, &keys[1..], values, suggestion);
        // A cookie that holds an ID or a time is often a credential.
        let is_credential =
            field.keys[0] == "cookie" && suggestion.0 == Action::Keep && !suggestion.is_enum();
        draft.suggestions.insert(field, if is_credential { PERSONAL } else { suggestion });
    }
    draft.summaries.extend(summaries);
    for field in documents {
        draft.has_graphql = true;
        draft.suggestions.insert(field, GRAPHQL_DOCUMENT);
    }
    for (field, detail) in undecodable_fields {
        if draft.list_subtree(&field).next().is_some() {
            draft.add_note(&field.section, format!("A sample would be dropped: {detail}."));
        } else {
            let reason = "cannot be decoded, so the exchange would be dropped";
            draft.suggestions.insert(field, Suggestion(Action::Redact, reason));
        }
    }
}

/// Adds the route of each sample to `draft`, and returns a policy with only those and the presets.
fn declare_routes(samples: &[Sample], personal_words: &PersonalWords, draft: &mut Draft) -> Policy {
    let (providers, mut sections) = (Provider::list_all(), BTreeMap::<_, bool>::new());
    let templates = infer_templates(samples, personal_words, draft);
    for (sample, inferred) in samples.iter().zip(templates) {
        let request = &sample.exchange.request;
        let host = match sample.direction {
            Direction::Outbound => (draft.tenant_hosts.find_pattern(&request.authority))
                .unwrap_or(&request.authority)
                .to_ascii_lowercase(),
            Direction::Inbound => String::new(),
        };
        let preset = providers.iter().find_map(|it| Some((it.name, it.find_template(sample)?)));
        if let Some((name, _)) = preset {
            draft.preset_hosts.entry(name).or_default().insert(host.clone());
        }
        let template = preset.as_ref().map_or(&inferred, |(_, template)| template);
        draft.add_nouns(template.split(['{', '}']).step_by(2));
        let route = quote_string(&format!("{} {host}{template}", request.method));
        *sections.entry(format!("{}.{route}", sample.direction)).or_default() |= preset.is_some();
    }
    let presets = format_presets(draft) + &draft.signatures.text;
    let parse_routes = |presets: &str, names: &[&String]| {
        let sections = names.iter().map(|name| format!("[{name}]\n"));
        Policy::parse(&sections.fold(presets.to_owned(), |text, section| text + &section))
    };
    let mut names = Vec::from_iter(sections.keys());
    names.retain(|name| parse_routes("presets = []\n", &[name]).is_ok());
    // Two templates can match the same requests.
    while parse_routes("presets = []\n", &names).is_err() {
        let is_valid = |count: &usize| parse_routes("presets = []\n", &names[..*count]).is_ok();
        let valid_count = Vec::from_iter(1..=names.len()).partition_point(is_valid);
        names.remove(valid_count);
    }
    if names.len() < sections.len() {
        draft
            .notes
            .insert("A route was left out, because its path is not a valid template.".into());
    }
    for &name in &names {
        let section = draft.sections.entry(name.clone()).or_default();
        // A provider's answers have more keys than a sample shows, and its SDK needs them.
        (section.has_preset, section.has_key_list) = (sections[name], !sections[name]);
    }
    parse_routes(&presets, &names).unwrap_or_default()
}

/// Lists the names of the cookies that many users have, which are not data even if they look it.
fn list_shared_cookie_names<'a>(
    samples: impl Iterator<Item = &'a SampledFields>,
) -> impl Iterator<Item = &'a String> {
    let mut values = BTreeMap::<_, BTreeSet<_>>::new();
    for leaf in samples.flat_map(|fields| &fields.leaves) {
        if let [root, name] = &leaf.raw_keys[..]
            && root == "cookie"
        {
            values.entry(name).or_default().insert(&leaf.value);
        }
    }
    let is_name =
        |name: &str| name.bytes().all(|it| it.is_ascii_alphanumeric() || b"._-".contains(&it));
    let shared = values.into_iter().filter(|(_, values)| values.len() >= MIN_COOKIE_VALUE_COUNT);
    shared.map(|(name, _)| name).filter(move |name| is_name(name))
}
