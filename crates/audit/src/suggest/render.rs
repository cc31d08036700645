//! Writes a draft as a commented policy.

use std::collections::{BTreeMap, BTreeSet};

use shadowtee_masking::{Action, format_selector};

use super::classify::Suggestion;
use super::draft::{Draft, MapKind, PRESET_REASON, Section};

const INTRODUCTION: &str = "\
# A draft by shadowtee, from names, types and sampled values. Review each line under `keep`:
# those values are stored in clear. After an edit, run `shadowtee policy check`.
# In a section with `known_keys`, a key that this file does not name is tokenized, unless it has
# only words that programs use.
";
/// In degrees.
const COORDINATE_GRID: &str = "0.01";

/// The rules of one section.
#[derive(Default)]
struct Rules {
    /// The comment of each selector, by list name.
    lists: BTreeMap<String, BTreeMap<String, &'static str>>,
    /// The lines of `redact_as` and `generalize`.
    entries: BTreeSet<String>,
}

pub fn quote_string(text: &str) -> String {
    toml::Value::from(text).to_string()
}

fn format_list<'a>(items: impl IntoIterator<Item = &'a String>) -> String {
    toml::Value::from(Vec::from_iter(items.into_iter().cloned())).to_string()
}

fn format_notes(notes: &BTreeSet<String>) -> String {
    notes.iter().map(|note| format!("# {}\n", note.replace(char::is_control, " "))).collect()
}

/// Returns `presets`, with the hosts of each provider.
pub fn format_presets(draft: &Draft) -> String {
    let names = ["http"].into_iter().chain(draft.preset_hosts.keys().copied());
    let mut text = format!("presets = {}\n", toml::Value::from(Vec::from_iter(names)));
    for (name, hosts) in &draft.preset_hosts {
        text += &format!("preset_hosts.{name} = {}\n", format_list(hosts));
    }
    text
}

pub fn render_policy(draft: &Draft) -> String {
    let mut rules = BTreeMap::<&str, Rules>::new();
    let mut named_keys = BTreeSet::new();
    for (field, &Suggestion(action, reason)) in &draft.suggestions {
        // `tokenize` is the default, and would override a `keep` below it.
        let is_parent = || action == Action::Tokenize && draft.list_subtree(field).nth(1).is_some();
        if reason == PRESET_REASON || !draft.is_selectable(field) || is_parent() {
            continue;
        }
        named_keys.extend(&field.keys);
        let selector = format_selector(field.keys.iter().map(String::as_str));
        let section = rules.entry(&field.section).or_default();
        let (table_name, value) = match (action, draft.constants.get(field)) {
            (Action::Generalize, _) => ("generalize", COORDINATE_GRID.into()),
            (Action::Redact, Some(constant)) => ("redact_as", quote_string(constant)),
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
            let selector = format_selector(object.keys.iter().map(String::as_str));
            lists
                .entry("tokenize_keys".into())
                .or_default()
                .insert(selector, "its keys look like data");
        }
    }

    let mut text =
        format!("{INTRODUCTION}{}\n{}", format_notes(&draft.notes), format_presets(draft));
    if !draft.known_hosts.is_empty() {
        text += &format!("known_hosts = {}\n", format_list(&draft.known_hosts));
    }
    if draft.has_graphql {
        text += "graphql_operation_routes = true\n";
    }
    text += &draft.signatures.text;
    let names = draft.sections.keys().map(String::as_str).chain(rules.keys().copied());
    let (empty_section, empty_rules) = (Section::default(), Rules::default());
    for (_, name) in BTreeSet::from_iter(names.map(|name| (name != "shared", name))) {
        let section = draft.sections.get(name).unwrap_or(&empty_section);
        let Rules { lists, entries } = rules.get(name).unwrap_or(&empty_rules);
        text += &format!("\n[{name}]\n{}", format_notes(&section.notes));
        for (list_name, selectors) in lists {
            text += &format!("{list_name} = [\n");
            for (selector, reason) in selectors {
                text += &format!("    {:<44} # {reason}\n", quote_string(selector) + ",");
            }
            text += "]\n";
        }
        text.extend(entries.iter().map(String::as_str));
        if section.has_key_list {
            let unnamed_keys = section.keys.iter().filter(|key| !named_keys.contains(key));
            text += &format!("known_keys = {}\n", format_list(unnamed_keys));
        }
    }
    text
}
