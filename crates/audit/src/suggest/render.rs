//! Writes a draft as a commented policy.

use std::collections::{BTreeMap, BTreeSet};

use shadowtee_masking::{Action, format_selector};

use super::classify::Suggestion;
use super::decisions::Decision;
use super::draft::{Draft, Field, MapKind, PRESET_REASON, Section};

pub const INTRODUCTION: &str = "\
# A draft by shadowtee, from names, types and sampled values. Review each [decision.NAME], change its
# `action` where it is wrong, and run `shadowtee policy check`. Outside the decisions, only keys, amounts,
# times and booleans with known names are kept, each under a type, and a schema's labels. Anything else is tokenized.
";
const MAX_LINE_LENGTH: usize = 120;
/// In degrees.
const COORDINATE_GRID: &str = "0.01";

/// The rules of one section.
#[derive(Default)]
struct Rules {
    /// The comment of each selector, by list name.
    lists: BTreeMap<String, BTreeMap<String, &'static str>>,
    /// The lines of `redact_as` and `generalize`.
    entries: BTreeSet<String>,
    /// The selectors of each entry of `types`.
    types: BTreeMap<&'static str, BTreeSet<String>>,
}

pub fn quote_string(text: &str) -> String {
    toml::Value::from(text).to_string()
}

/// Returns the assignment of `items` to `key`, wrapped at [`MAX_LINE_LENGTH`].
fn format_list<'a>(key: &str, items: impl IntoIterator<Item = &'a String>) -> String {
    let items = Vec::from_iter(items.into_iter().map(|item| quote_string(item)));
    let line = format!("{key} = [{}]\n", items.join(", "));
    if line.len() <= MAX_LINE_LENGTH {
        return line;
    }
    let (mut text, mut line_length) = (format!("{key} = ["), MAX_LINE_LENGTH);
    for item in items {
        if line_length + item.len() + 2 > MAX_LINE_LENGTH {
            text += "\n   ";
            line_length = 3;
        }
        text += &format!(" {item},");
        line_length += item.len() + 2;
    }
    text + "\n]\n"
}

fn get_selector(field: &Field) -> String {
    format_selector(field.keys.iter().map(String::as_str))
}

fn format_decisions(decisions: &[Decision]) -> String {
    let (mut text, mut names) = (String::new(), BTreeSet::new());
    for (rank, Decision { name, kind, fields }) in (1..).zip(decisions) {
        let name = if names.insert(name) { name.clone() } else { format!("{name}_{rank}") };
        let (description, action) = (kind.get_description(), kind.get_action());
        let name = toml_edit::Key::new(name);
        text += &format!("\n# {rank}. {description}\n[decision.{name}]\naction = \"{action}\"\n");
        let fields = Vec::from_iter(fields);
        for fields in fields.chunk_by(|left, right| left.section == right.section) {
            let selectors = Vec::from_iter(fields.iter().map(|field| get_selector(field)));
            text += &format_list(&fields[0].section, &selectors);
        }
    }
    text
}

fn format_notes(notes: &BTreeSet<String>) -> String {
    notes.iter().map(|note| format!("# {}\n", note.replace(char::is_control, " "))).collect()
}

/// Returns `presets`, with the hosts of each provider.
pub fn format_presets(draft: &Draft) -> String {
    let names = ["http"].into_iter().chain(draft.preset_hosts.keys().copied());
    let mut text = format!("presets = {}\n", toml::Value::from(Vec::from_iter(names)));
    for (name, hosts) in &draft.preset_hosts {
        text += &format_list(&format!("preset_hosts.{name}"), hosts);
    }
    text
}

/// Returns the key in `types` for `field`, which has `action`. A person can keep a decided field.
fn choose_type(
    draft: &Draft,
    field: &Field,
    action: Action,
    is_decided: bool,
    is_limited_to_words: bool,
) -> Option<&'static str> {
    match draft.value_types.get(field).copied() {
        _ if action == Action::Redact => draft.flags.contains(field).then_some("flag"),
        Some("phone") => Some("phone"),
        Some("label") if is_limited_to_words => Some("word"),
        _ => draft.get_declared_type(field).filter(|_| action == Action::Keep || is_decided),
    }
}

pub fn render_policy(draft: &Draft, decisions: &[Decision]) -> String {
    let mut rules = BTreeMap::<&str, Rules>::new();
    let mut named_keys = BTreeSet::new();
    let decided_fields = BTreeSet::from_iter(decisions.iter().flat_map(|it| &it.fields));
    let word_decisions = decisions.iter().filter(|decision| draft.is_limited_to_words(decision));
    let word_fields = BTreeSet::from_iter(word_decisions.flat_map(|it| &it.fields));
    for (field, &Suggestion(action, reason)) in &draft.suggestions {
        // `tokenize` is the default, and would override a `keep` below it.
        let is_parent = || action == Action::Tokenize && draft.list_subtree(field).nth(1).is_some();
        if reason == PRESET_REASON || !draft.is_selectable(field) || is_parent() {
            continue;
        }
        named_keys.extend(&field.keys);
        let selector = get_selector(field);
        let section = rules.entry(&field.section).or_default();
        let is_decided = decided_fields.contains(field);
        if let Some(name) =
            choose_type(draft, field, action, is_decided, word_fields.contains(field))
        {
            section.types.entry(name).or_default().insert(selector.clone());
        }
        let (table_name, value) = match (action, draft.constants.get(field)) {
            (Action::Generalize, _) => ("generalize", COORDINATE_GRID.into()),
            (Action::Redact, Some(constant)) => ("redact_as", quote_string(constant)),
            _ if is_decided => continue,
            _ => {
                section.lists.entry(action.to_string()).or_default().insert(selector, reason);
                continue;
            }
        };
        let entry = format!("{table_name}.{} = {value}", quote_string(&selector));
        section.entries.insert(format!("{entry:<48} # {reason}\n"));
    }
    for (object, _) in draft.maps.iter().filter(|(_, kind)| **kind == MapKind::DataKeys) {
        if draft.is_selectable(object) && object.keys.len() > 1 {
            let lists = &mut rules.entry(&object.section).or_default().lists;
            let selector = get_selector(object);
            lists
                .entry("tokenize_keys".into())
                .or_default()
                .insert(selector, "its keys look like data");
        }
    }
    for object in draft.id_maps.iter().filter(|object| !draft.data_keys.contains_key(object)) {
        if draft.is_selectable(object) {
            let selector = get_selector(object);
            let types = &mut rules.entry(&object.section).or_default().types;
            types.entry("id_map").or_default().insert(selector);
        }
    }

    let mut text =
        format!("{INTRODUCTION}{}\n{}", format_notes(&draft.notes), format_presets(draft));
    // Without the list, every registered domain is kept.
    if !draft.known_hosts.is_empty() || draft.tenant_hosts.count_own_domains() > 0 {
        text += &format_list("known_hosts", &draft.known_hosts);
    }
    text += "strict_keys = true\n";
    if draft.has_graphql {
        text += "graphql_operation_routes = true\n";
    }
    text += &draft.signatures.text;
    text += &format_decisions(decisions);
    let names = draft.sections.keys().map(String::as_str).chain(rules.keys().copied());
    let (empty_section, empty_rules) = (Section::default(), Rules::default());
    for (_, name) in BTreeSet::from_iter(names.map(|name| (name != "shared", name))) {
        let section = draft.sections.get(name).unwrap_or(&empty_section);
        let Rules { lists, entries, types } = rules.get(name).unwrap_or(&empty_rules);
        text += &format!("\n[{name}]\n{}", format_notes(&section.notes));
        for (list_name, selectors) in lists {
            if ["keep", "tokenize", "mask_as_url"].contains(&list_name.as_str()) {
                text += &format_list(list_name, selectors.keys());
                continue;
            }
            text += &format!("{list_name} = [\n");
            for (selector, reason) in selectors {
                text += &format!("    {:<44} # {reason}\n", quote_string(selector) + ",");
            }
            text += "]\n";
        }
        text.extend(entries.iter().map(String::as_str));
        for (name, selectors) in types {
            text += &format_list(&format!("types.{name}"), selectors);
        }
        if section.has_key_list {
            let unnamed_keys = section.keys.iter().filter(|key| !named_keys.contains(key));
            text += &format_list("known_keys", unnamed_keys);
        }
    }
    text
}
