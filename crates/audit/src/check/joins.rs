//! Finds fields that hold the same data but have different actions.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use heck::ToSnakeCase;
use shadowtee_masking::{Action, has_sensitive_value};

/// Shorter values, such as small integers, coincide by chance.
const MIN_VALUE_LENGTH: usize = 8;
const MIN_SHARED_VALUE_COUNT: usize = 3;

/// The names of the kept fields, and of the tokenized ones.
type Sides = [BTreeSet<String>; 2];

#[derive(Default)]
pub struct JoinIndex {
    /// By names such as `customer_id`.
    by_identifier: BTreeMap<String, Sides>,
    by_value: HashMap<String, Sides>,
}

fn add_to_side(sides: &mut Sides, field: &str, action: Action) {
    if action != Action::Redact {
        sides[usize::from(action == Action::Tokenize)].insert(field.into());
    }
}

impl JoinIndex {
    /// Records the name of `field`. `keys` ends with its own key, after its object's or table's.
    pub fn add_field(&mut self, field: &str, keys: &[String], action: Action) {
        let identifier = match keys {
            [.., owner, key] if key == "id" => {
                format!("{}_id", owner.trim_end_matches('s').to_snake_case())
            }
            [.., key] => key.to_snake_case().trim_start_matches("x_").into(),
            [] => return,
        };
        let is_root = ["request_id", "response_id", "path_id", "query_id", "item_id", "data_id"]
            .contains(&identifier.as_str());
        if identifier.ends_with("_id") && !is_root {
            add_to_side(self.by_identifier.entry(identifier).or_default(), field, action);
        }
    }

    pub fn add_value(&mut self, field: &str, value: &str, action: Action) {
        // A detected value has the same token in a kept field.
        if value.len() >= MIN_VALUE_LENGTH && !has_sensitive_value(value) {
            add_to_side(self.by_value.entry(value.into()).or_default(), field, action);
        }
    }

    /// Describes each tokenized field that is joined with a kept one.
    pub fn list_broken_joins(&self) -> Vec<String> {
        let mut shared_counts = BTreeMap::<_, usize>::new();
        for [kept, tokenized] in self.by_value.values() {
            for pair in
                kept.iter().flat_map(|left| tokenized.iter().map(move |right| (left, right)))
            {
                *shared_counts.entry(pair).or_default() += 1;
            }
        }
        let mut messages = BTreeMap::new();
        for ((kept, tokenized), count) in
            shared_counts.into_iter().filter(|(_, count)| *count >= MIN_SHARED_VALUE_COUNT)
        {
            messages.insert(tokenized, format!("{tokenized} is tokenized and {kept} is kept, but they share {count} sampled values"));
        }
        for (identifier, [kept, tokenized]) in &self.by_identifier {
            for (kept, tokenized) in kept
                .iter()
                .take(1)
                .flat_map(|left| tokenized.iter().map(move |right| (left, right)))
            {
                messages.insert(tokenized, format!("{tokenized} is tokenized and {kept} is kept, but both are named like a {identifier}"));
            }
        }
        messages.into_values().collect()
    }
}
