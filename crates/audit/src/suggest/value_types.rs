//! Declares the types and constants that keep masked values valid.

use std::collections::{BTreeMap, HashSet};

use shadowtee_masking::{
    Action, Sensitivity, classify_path, has_only_state_words, split_name_words,
};

use super::classify::{IDENTIFIER, PERSONAL, Suggestion};
use super::draft::{Draft, Field};
use super::value_summary::ValueSummary;

/// A shorter number is never taken for a card's.
const MIN_CARD_LENGTH: usize = 13;
/// A constant must occur this often in the sample, so that it is not the value of one exchange.
const MIN_CONSTANT_COUNT: usize = 8;
const CONSTANT: Suggestion =
    Suggestion(Action::Redact, "part of personal data, and a token would be invalid");

fn is_digits(value: &str) -> bool {
    value.bytes().all(|byte| byte.is_ascii_digit())
}

fn is_country_code(field: &Field, values: &ValueSummary) -> bool {
    let is_code = |value: &str| value.len() == 2 && value.bytes().all(|it| it.is_ascii_uppercase());
    split_name_words(field.get_name()).any(|word| word.eq_ignore_ascii_case("country"))
        && values.has_only(is_code)
}

impl Draft {
    /// Declares `id` for identifiers as long as a card number, and `phone` for digits that another
    /// field has after a `+`.
    pub fn declare_number_types(&mut self) {
        let all_values = self.summaries.values().flat_map(ValueSummary::list_values);
        let phone_numbers =
            HashSet::<String>::from_iter(all_values.filter_map(|value| {
                Some(value.strip_prefix('+')?.replace([' ', '-', '(', ')'], ""))
            }));
        for (field, values) in &self.summaries {
            let has_value = |test: &dyn Fn(&str) -> bool| {
                values.list_values().any(|value| is_digits(value) && test(value))
            };
            let names_card = field.keys.iter().any(|key| key.to_lowercase().contains("card"));
            let name = match self.suggestions[field] {
                IDENTIFIER if !names_card && has_value(&|it| it.len() >= MIN_CARD_LENGTH) => "id",
                Suggestion(Action::Tokenize, _) if has_value(&|it| phone_numbers.contains(it)) => {
                    "phone"
                }
                _ => continue,
            };
            self.value_types.insert(field.clone(), name);
        }
    }

    /// Replaces a label below a personal field with a constant, since services validate such labels:
    /// a country's code with the most frequent one, and a word that never varies with that word.
    pub fn replace_validated_labels(&mut self) {
        let candidates = self.summaries.iter().filter(|(field, _)| {
            self.suggestions[field] == PERSONAL
                && classify_path(&[field.get_name()]) == Sensitivity::Unknown
        });
        let is_word = |value: &str| {
            value.bytes().all(|byte| byte.is_ascii_lowercase()) && has_only_state_words(value)
        };
        // The fields of each name and the frequency of their values. All countries have one name.
        let mut groups = BTreeMap::<Option<&str>, (Vec<&Field>, BTreeMap<&str, usize>)>::new();
        for (field, values) in candidates {
            let name = (!is_country_code(field, values)).then(|| field.get_name());
            let (fields, counts) = groups.entry(name).or_default();
            fields.push(field);
            for (value, count) in values.list_value_counts() {
                *counts.entry(value).or_default() += count;
            }
        }
        for (name, (fields, counts)) in groups {
            let Some((&value, &count)) = counts.iter().max_by_key(|(_, count)| **count) else {
                continue;
            };
            if count >= MIN_CONSTANT_COUNT
                && (name.is_none() || (counts.len() == 1 && is_word(value)))
            {
                for field in fields {
                    self.constants.insert(field.clone(), value.into());
                    self.suggestions.insert(field.clone(), CONSTANT);
                }
            }
        }
    }
}
