//! Drafts a commented policy.

mod classify;
mod draft;
mod routes;
mod tables;

use std::collections::{BTreeMap, BTreeSet};

use classify::Suggestion;
use draft::{Draft, Field, PRESET_REASON};
use shadowtee_masking::format_selector;

use crate::{DatabaseSample, Sample};

const INTRODUCTION: &str = "\
# A draft by `shadowtee policy suggest`, from names, types and sampled values. Review each line
# under `keep`: those values are stored in clear. Then run `shadowtee policy check`.
";

#[derive(Default)]
struct Section {
    notes: BTreeSet<String>,
    /// The comment of each selector, by list name.
    lists: BTreeMap<String, BTreeMap<String, &'static str>>,
}

impl Section {
    fn add_field(&mut self, field: &Field, Suggestion(action, reason): Suggestion) {
        let mut add_rule = |list_name: String, keys: &[String], reason| {
            self.lists
                .entry(list_name)
                .or_default()
                .insert(format_selector(keys.iter().map(String::as_str)), reason);
        };
        if field.is_selectable() {
            add_rule(action.to_string(), &field.keys, reason);
        }
        if let Some(index @ 2..) = field.find_wildcard() {
            add_rule("tokenize_keys".into(), &field.keys[..index], "its keys look like data");
        }
    }
}

/// Returns the text of a policy for `samples` and `database`. It contains no sampled value.
pub fn suggest_policy(samples: &[Sample], database: Option<&DatabaseSample>) -> String {
    let mut draft = Draft::default();
    routes::draft_routes(samples, &mut draft);
    if let Some(database) = database {
        tables::draft_tables(database, &mut draft);
    }
    draft.extend_enums();
    draft.extend_identifiers();
    draft.unify_joined_fields();

    let mut sections: BTreeMap<_, _> = (draft.section_notes.into_iter())
        .map(|(name, notes)| (name, Section { notes, ..Section::default() }))
        .collect();
    for (field, suggestion) in draft.suggestions {
        if suggestion.1 != PRESET_REASON {
            sections.entry(field.section.clone()).or_default().add_field(&field, suggestion);
        }
    }
    let presets = toml::Value::from(["http"].into_iter().chain(draft.presets).collect::<Vec<_>>());
    let format_notes = |notes: &BTreeSet<String>| {
        notes.iter().map(|note| format!("# {note}\n")).collect::<String>()
    };
    let mut text = format!("{INTRODUCTION}{}\npresets = {presets}\n", format_notes(&draft.notes));
    for (name, section) in sections.remove_entry("shared").into_iter().chain(sections) {
        text += &format!("\n[{name}]\n{}", format_notes(&section.notes));
        for (list_name, rules) in section.lists.into_iter().filter(|(_, rules)| !rules.is_empty()) {
            text += &format!("{list_name} = [\n");
            for (selector, reason) in rules {
                text += &format!("    {:<44} # {reason}\n", quote_string(&selector) + ",");
            }
            text += "]\n";
        }
    }
    text
}

fn quote_string(text: &str) -> String {
    toml::Value::from(text).to_string()
}
