//! Names what a draft of an earlier release stores, and the present draft of the same sources does not.

use std::collections::{BTreeMap, BTreeSet};

use shadowtee_masking::{Action, Policy, format_selector};

use super::draft::Field;
use super::render::INTRODUCTION;
use super::{PolicyDraft, draft_policy};
use crate::{AuditError, DatabaseSample, Sample};

/// Whether `policy` has the introduction or the decisions of a draft, but not this release's introduction.
fn is_earlier_draft(policy: &Policy) -> bool {
    let lines = BTreeSet::from_iter(policy.text().lines());
    lines
        .iter()
        .any(|line| line.starts_with("# A draft by shadowtee") || line.starts_with("[decision."))
        && !INTRODUCTION.lines().all(|line| lines.contains(line))
}

fn build_field((section, keys): (&str, Vec<&str>)) -> Field {
    Field { section: section.into(), keys: keys.into_iter().map(String::from).collect() }
}

fn list_types(policy: &Policy) -> BTreeMap<Field, &'static str> {
    policy.list_typed_fields().map(|(field, name)| (build_field(field), name)).collect()
}

/// Describes each field that `policy`, if an earlier release drafted it, keeps without a present reason or
/// without its type, and each object whose keys it names although they are data. A field under `keep_sensitive` has been reviewed.
pub async fn list_outdated_rules(
    policy: &Policy,
    samples: &[Sample],
    database: Option<&DatabaseSample>,
) -> Result<Vec<String>, AuditError> {
    if !is_earlier_draft(policy) {
        return Ok(Vec::new());
    }
    let PolicyDraft { draft, .. } = draft_policy(samples, database, &[]).await?;
    let types = list_types(policy);
    let describe = |field: &Field, problem: &str| {
        let selector = format_selector(field.keys.iter().map(String::as_str));
        format!(
            "`{selector}` in [{}] is from an earlier release's draft, and {problem}",
            field.section
        )
    };
    let mut messages = Vec::new();
    for field in policy.list_kept_fields().map(build_field) {
        let Some(suggestion) = draft.suggestions.get(&field) else { continue };
        let problem = match draft.get_declared_type(&field) {
            _ if suggestion.0 > Action::MaskAsUrl => {
                "nothing shows that it is harmless. Remove it from `keep`, or move it to `keep_sensitive` if it is not personal".into()
            }
            Some(name) if types.get(&field).is_none_or(|own| *own == "id" && *own != name) => {
                format!("keeps other values than the sampled kind. List it under `types.{name}`")
            }
            _ => continue,
        };
        messages.push(describe(&field, &problem));
    }
    let data_maps = draft.data_keys.keys().filter(|field| types.get(field) == Some(&"id_map"));
    let problem = "has keys that are no IDs. Remove it from `types.id_map`";
    messages.extend(data_maps.map(|field| describe(field, problem)));
    let is_field_name = |key: &String| draft.sections.values().any(|it| it.keys.contains(key));
    for (object, keys) in &draft.data_keys {
        let named_keys = keys.iter().filter(|key| policy.has_named_key(key) && !is_field_name(key));
        if let count @ 1.. = named_keys.count() {
            let problem = format!(
                "the policy names {count} of its keys, which look like data and are stored. Remove the selectors and `known_keys` that name them"
            );
            messages.push(describe(object, &problem));
        }
    }
    Ok(messages)
}
