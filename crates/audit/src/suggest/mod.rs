//! Drafts a commented policy.

mod classify;
mod routes;
mod tables;

use std::collections::{BTreeMap, BTreeSet};

use classify::Suggestion;
use shadowtee_masking::format_selector;

use crate::{DatabaseSample, Sample};

const INTRODUCTION: &str = "\
# A draft by `shadowtee policy suggest`, from names, types and sampled values. Review each line
# under `keep`: those values are stored in clear. Then run `shadowtee policy check`.
";

#[derive(Default)]
struct Draft {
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

    let format_notes = |notes: &BTreeSet<String>| {
        notes.iter().map(|note| format!("# {note}\n")).collect::<String>()
    };
    let mut text = format!("{INTRODUCTION}{}\npresets = [\"http\"]\n", format_notes(&draft.notes));
    for (name, section) in draft.sections.remove_entry("shared").into_iter().chain(draft.sections) {
        text += &format!("\n[{name}]\n{}", format_notes(&section.notes));
        for (list_name, rules) in section.lists {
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
