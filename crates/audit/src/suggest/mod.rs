//! Drafts a commented policy.

mod classify;
mod routes;
mod tables;

use std::collections::{BTreeMap, BTreeSet};

use classify::{FEW_VALUES, Suggestion, UNKNOWN};
use heck::ToSnakeCase;
use shadowtee_masking::format_selector;

use crate::{DatabaseSample, Sample};

const INTRODUCTION: &str = "\
# A draft by `shadowtee policy suggest`, from names, types and sampled values. Review each line
# under `keep`: those values are stored in clear. Then run `shadowtee policy check`.
";

#[derive(Default)]
struct Draft {
    /// The provider presets whose routes were seen.
    presets: BTreeSet<&'static str>,
    notes: BTreeSet<String>,
    /// By TOML key.
    sections: BTreeMap<String, Section>,
}

#[derive(Default)]
struct Section {
    notes: BTreeSet<String>,
    /// The comment of each selector, by list name.
    lists: BTreeMap<String, BTreeMap<String, &'static str>>,
}

impl Draft {
    /// Keeps each unknown field that has the name of an enum, so that a request, its response and
    /// its column agree even where one of them has too few samples.
    fn extend_enums_by_name(&mut self) {
        let get_name =
            |selector: &str| selector.rsplit('.').next().unwrap_or(selector).to_snake_case();
        let rules = self.sections.values().flat_map(|section| section.lists.values().flatten());
        let enum_names: BTreeSet<_> = rules
            .filter(|(_, reason)| **reason == FEW_VALUES.1)
            .map(|(selector, _)| get_name(selector))
            .collect();
        for section in self.sections.values_mut() {
            let Some(tokenized) = section.lists.get_mut("tokenize") else { continue };
            let is_enum = |selector: &String, reason: &mut &str| {
                *reason == UNKNOWN.1 && enum_names.contains(&get_name(selector))
            };
            for (selector, _) in tokenized.extract_if(.., is_enum).collect::<Vec<_>>() {
                section
                    .lists
                    .entry("keep".into())
                    .or_default()
                    .insert(selector, "named like an enum elsewhere");
            }
        }
    }
}

impl Section {
    fn add_field(&mut self, keys: &[String], Suggestion(action, reason): Suggestion) {
        let mut add_rule = |list_name: String, keys: &[String], reason| {
            self.lists
                .entry(list_name)
                .or_default()
                .insert(format_selector(keys.iter().map(String::as_str)), reason);
        };
        // A wildcard would also select the siblings that have names, and fields added later.
        match keys.iter().position(|key| key == "*") {
            Some(index) if index == keys.len() - 1 || index == 1 => {}
            _ => add_rule(action.to_string(), keys, reason),
        }
        if let Some(index @ 2..) = keys.iter().position(|key| key == "*") {
            add_rule("tokenize_keys".into(), &keys[..index], "its keys look like data");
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

    draft.extend_enums_by_name();

    let presets = toml::Value::from(["http"].into_iter().chain(draft.presets).collect::<Vec<_>>());
    let format_notes = |notes: &BTreeSet<String>| {
        notes.iter().map(|note| format!("# {note}\n")).collect::<String>()
    };
    let mut text = format!("{INTRODUCTION}{}\npresets = {presets}\n", format_notes(&draft.notes));
    for (name, section) in draft.sections.remove_entry("shared").into_iter().chain(draft.sections) {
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
