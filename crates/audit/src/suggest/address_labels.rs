//! The labels below a personal field, which services validate, so that a token would be refused.

use std::collections::BTreeMap;

use shadowtee_masking::{
    Action, Sensitivity, classify_path, has_only_state_words, split_name_words,
};

use super::classify::{COUNTRY, PERSONAL, Suggestion};
use super::draft::{Draft, Field};

/// A constant must occur this often in the sample, so that it is not the value of one exchange.
const MIN_CONSTANT_COUNT: usize = 8;
const CONSTANT: Suggestion =
    Suggestion(Action::Redact, "part of personal data, and a token would be invalid");

impl Draft {
    /// Whether `field` is personal only for a name above it.
    fn is_below_personal_field(&self, field: &Field) -> bool {
        self.suggestions[field] == PERSONAL
            && classify_path(&[field.get_name()]) == Sensitivity::Unknown
    }

    /// Keeps the code of an address's country. One constant for all would hide a candidate that loses it.
    pub fn keep_country_codes(&mut self) {
        let is_code =
            |value: &str| value.len() == 2 && value.bytes().all(|it| it.is_ascii_uppercase());
        for (field, values) in &self.summaries {
            if self.is_below_personal_field(field)
                && split_name_words(field.get_name()).any(|it| it.eq_ignore_ascii_case("country"))
                && values.has_only(is_code)
            {
                self.suggestions.insert(field.clone(), COUNTRY);
            }
        }
    }

    /// Replaces a common word that never varies with that word as a constant.
    pub fn replace_fixed_labels(&mut self) {
        // A redacted foreign key would redact the key that it references.
        let candidates = self.summaries.iter().filter(|(field, _)| {
            self.is_below_personal_field(field)
                && !self.foreign_keys.iter().any(|fields| fields.contains(field))
        });
        let is_word = |value: &str| {
            value.bytes().all(|byte| byte.is_ascii_lowercase()) && has_only_state_words(value)
        };
        // The fields of each name and the frequency of their values.
        let mut groups = BTreeMap::<&str, (Vec<&Field>, BTreeMap<&str, usize>)>::new();
        for (field, values) in candidates {
            let (fields, counts) = groups.entry(field.get_name()).or_default();
            fields.push(field);
            for (value, count) in values.list_value_counts() {
                *counts.entry(value).or_default() += count;
            }
        }
        for (fields, counts) in groups.into_values() {
            if let [(value, MIN_CONSTANT_COUNT..)] = Vec::from_iter(counts)[..]
                && is_word(value)
            {
                for field in fields {
                    self.constants.insert(field.clone(), value.into());
                    self.suggestions.insert(field.clone(), CONSTANT);
                }
            }
        }
    }
}
